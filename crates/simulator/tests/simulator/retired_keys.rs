//! The word of a former member and of one other could be that of a leaked key and of one faulty member.

use std::cell::Cell;
use std::rc::Rc;

use mojave_simulator::{Fault, World};
use mojave_sync::Message;
use mojave_types::ShardId;
use mojave_validator::PeerMessage;

use crate::support::{SECOND, Script, TestResult, get_validator_id};

/// Starts a member that has missed the last block, which only the leaving member and one other serve. The flag is set once
/// it has chosen their snapshot.
fn start_lagging_member() -> Result<(Script, Rc<Cell<bool>>), String> {
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 1, 1)?;
    script.inject_fault(Fault::SetStopped(2, true))?;
    script.start_replacement(&[get_validator_id(0, 0)]);
    script.run_until("the handover", |world| world.get_network().get_newest_term(ShardId(0)).index > 0)?;
    let has_chosen_snapshot = Rc::new(Cell::new(false));
    let flag = has_chosen_snapshot.clone();
    script.set_filter(move |from, to, message| {
        flag.set(
            flag.get()
                || from.index.0 == 2 && matches!(message, PeerMessage::Sync(Message::GetManifest { .. })),
        );
        // Member 2 needs a snapshot, since it gets no vertex until it has chosen one.
        from.index.0 != 3 && (flag.get() || to.index.0 != 2 || !matches!(message, PeerMessage::Consensus(_)))
    });
    script.run_for(5 * SECOND)?;
    script.inject_fault(Fault::SetStopped(2, false))?;
    Ok((script, has_chosen_snapshot))
}

#[test]
fn member_that_has_missed_the_last_block_trusts_the_leaving_one_only_after_asking_the_next_committee()
-> TestResult {
    let (mut script, has_chosen_snapshot) = start_lagging_member()?;
    script.run_for(15 * SECOND)?;
    assert!(!has_chosen_snapshot.get());
    script.run_until("the replacement", World::is_replacement_complete)?;
    assert!(has_chosen_snapshot.get());
    script.finish()
}

/// See journal/bugs/lagging-member-trusted-retired-keys.md.
#[test]
#[should_panic(expected = "a retired key has counted toward f+1")]
fn member_that_is_cut_off_never_takes_the_word_of_a_retired_key() {
    let (mut script, has_chosen_snapshot) = start_lagging_member().expect("the handover must happen");
    script.run_for(120 * SECOND).expect("no invariant may fail");
    assert!(!has_chosen_snapshot.get(), "a retired key has counted toward f+1");
}
