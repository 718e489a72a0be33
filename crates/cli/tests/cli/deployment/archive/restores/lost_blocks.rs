//! What a plan counts as discarded, and the requests that it lists.

use super::by_execution::{ARCHIVE_OPTION, FREQUENT_SNAPSHOTS};
use super::*;

#[test]
fn each_request_that_a_plan_discards_or_leaves_in_transit_is_listed() {
    let _lock = lock_machine();
    // A load report would make shard 0 depend on a lost block earlier.
    let mut fixture = Fixture::create_for_execution("[parameters]\nload_report_interval_ms = 86400000");
    fixture.settle_transfer(0, 2);
    fixture.wait_until_archived();
    fixture.archiver = None;
    // The cut keeps the first debit. The others follow a receipt from a lost block, and only survivors have them.
    [(0, 1), (1, 0), (0, 2), (2, 4)].into_iter().for_each(|(from, to)| fixture.settle_transfer(from, to));
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, "1-"));

    fixture.assert_plan_fails("", "cannot list the requests of the discarded blocks");
    let read_list = |name| {
        fs::read_to_string(fixture.get_path(&format!("h1/restore-1-{name}.jsonl"))).unwrap_or_default()
    };
    let text = read_list("discarded") + &read_list("in-transit");
    for (index, SignedRequest { request, .. }) in fixture.requests.iter().enumerate().skip(1) {
        assert!(text.contains(&request.key.id.to_string()), "request {index} is not in {text}");
    }
}

#[test]
fn blocks_of_a_checkpoint_without_its_rows_count_as_discarded() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    (0..100).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.restart_archiver("");
    wait_until("a checkpoint is archived", || {
        fixture.settle_transfer(0, 1);
        !fixture.list_inputs(0, "checkpoints").is_empty()
    });
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let list_objects = |shard| {
        [
            fixture.list_segments(shard),
            fixture.list_inputs(shard, "commits"),
            fixture.list_inputs(shard, "rows"),
        ]
    };
    (0..2).flat_map(list_objects).flatten().for_each(|path| fs::remove_file(path).unwrap());
    fixture.assert_plan_fails("", "that would discard");

    // The name of a damaged one still has its height.
    fixture.list_inputs(0, "checkpoints").iter().for_each(|path| fs::write(path, "damaged").unwrap());
    fixture.list_inputs(1, "checkpoints").iter().for_each(|path| fs::remove_file(path).unwrap());
    fixture.assert_plan_fails("", "that would discard");
}

#[test]
fn proposal_that_only_genesis_records_is_discarded_only_with_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(0, 2);
    fixture.wait_until_archived();
    fixture.archiver = None;
    fixture.apply_proposal("fee.json", "--set fee_bps=200", &[]);
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    fixture.assert_plan_fails("", "discards proposal 0");
    let report = fixture.restore_network(&[1, 2, 3, 4], "--max-discarded-blocks 1000");
    assert_eq!(report["undone_proposals"], serde_json::json!([0]));
}

#[test]
fn handover_that_the_archive_lacks_is_undone_only_with_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("[parameters]\nsnapshot_interval_ms = 1000");
    fixture.settle_transfer(0, 2);
    fixture.wait_until_archived();
    let old_paths = list_files(&fixture.get_path("storage"));
    fixture.replace_host(4, &[1, 2, 3]).stop_gracefully();
    fixture.stop_network();
    let new_paths =
        list_files(&fixture.get_path("storage")).into_iter().filter(|path| !old_paths.contains(path));
    new_paths.for_each(|path| fs::remove_file(path).unwrap());
    [1, 2, 3, 8].into_iter().for_each(|host| fixture.delete_data(host, ""));

    let output = fixture.run_plan(&[1, 2, 3, 8], "");
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stdout).contains("undoes the handover"),
        "{output:?}"
    );
    let start_host = |host| fixture.start_command(&format!("restore {ARCHIVE_OPTION} --directory h{host}"));
    let hosts = [1, 2, 3, 8].map(start_host);
    let line = format!("restore plan {ARCHIVE_OPTION} --directory h1 --max-discarded-blocks 1000");
    let output = fixture.start_command(&line).wait_with_output().unwrap();
    assert_eq!(hosts.map(|mut host| host.wait().unwrap().success()), [true; 4]);
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(
        output.status.success() && text.contains("0-3 is not restored: the restore undoes its handover"),
        "{output:?}"
    );
}
