//! Neither a drill nor a revoked key changes what production archives and restores.

use super::procedures::{Procedure, test_each_procedure};
use super::*;

test_each_procedure!(drill_on_the_production_archive_is_adopted_by_neither_the_archiver_nor_a_restore,);

fn drill_on_the_production_archive_is_adopted_by_neither_the_archiver_nor_a_restore(procedure: Procedure) {
    let mut fixture = procedure.create_stopped();
    fixture.run_script("mkdir production && cp -a h1 h2 h3 h4 production");
    fixture.restore_all_hosts("");
    fixture.start_restored_network();
    let drill_certificate = fixture.settle_lost_transfer();
    fixture.stop_archived_network();

    fixture.run_script("rm -r h1 h2 h3 h4 && mv production/* .");
    fixture.start_restored_network();
    fixture.settle_transfer(0, 1);
    fixture.stop_archived_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    fixture.assert_restore_fails("--archived-restores ignore");
    assert_eq!(fixture.restore_all_hosts("--archived-restores ignore")["generation"], 2);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.assert_discarded(&drill_certificate);
    fixture.index_all_blocks("index.sqlite", "");
}

#[test]
fn snapshot_of_a_revoked_credential_is_neither_stored_nor_restored() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.deployment.run_command("credential issue old --archiver --network h1");
    let snapshot =
        "archive snapshot --network h1 --archive storage/bucket/ledger --credential old.credential.key";
    let signer = Shell(&fixture.get_path("")).run(snapshot)["signer"].as_str().unwrap().to_owned();
    fixture.deployment.run_command("credential revoke old --network h1");
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.deployment.assert_command_fails(snapshot, "revoked");
    fixture.stop_network();
    let start = &fixture.restore_hosts(1..=1, &format!("--snapshot-signer {signer}"))["start"];
    assert!(start["snapshot_time_ms"].is_null() && start["snapshot_errors"].to_string().contains("revoked"));
}
