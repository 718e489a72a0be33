//! Histories and logs written to files and loaded again.

use mojave_checker::{BlockLog, CheckOptions, History, ViolationKind, check_history};

use crate::script::*;

#[test]
fn loaded_input_gives_the_same_report() {
    let mut script = Script::new();
    let (request, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), 70);
    let block = script.commit(0, [debit, credit]);
    script.observe_outcome(&request, block, 1);
    let expected = script.check();

    let (mut history_file, mut log_file) = (Vec::new(), Vec::new());
    script.history.drain_to(&mut history_file).unwrap();
    script.build_log().drain_to(&mut log_file).unwrap();
    let (mut history, mut log) = (History::default(), BlockLog::default());
    history.load(history_file.as_slice()).unwrap();
    log.load(log_file.as_slice()).unwrap();
    assert_eq!(check_history(&script.network, &history, &log, CheckOptions::default()), expected);
    assert_eq!(expected.outcomes_checked, 1);

    assert!(history.load(&history_file[..history_file.len() - 1]).is_err());
    log.push_encoded(vec![1, 2, 3]);
    let report = check_history(&script.network, &history, &log, CheckOptions::default());
    assert!(report.has_violation(ViolationKind::MalformedInput), "{report}");
}
