//! A network whose archiver has started after the validators deleted their first blocks.

use super::*;

const SNAPSHOT: &str =
    "archive snapshot --network h1 --archive storage/bucket/ledger --credential archiver.credential.key";

fn create_fixture() -> Fixture {
    create_fixture_with_parameters("")
}

/// `parameters` are further lines of `[parameters]`.
fn create_fixture_with_parameters(parameters: &str) -> Fixture {
    let population = format!("seed = 1\nwallet_count = {WALLET_COUNT}\ninitial_balance = {INITIAL_BALANCE}");
    let settings = format!(
        "[parameters]\nsnapshot_interval_ms = 300\n{parameters}\n[population]\n{population}\npromoter_accounts = []"
    );
    Fixture::create_with_settings(false, &format!("{LAST_PROTOCOL_WITHOUT_CHECKPOINTS}\n{settings}"))
}

#[test]
fn late_archive_restores_balances_moves_and_sealed_and_late_records_from_a_snapshot_of_the_validators() {
    let _lock = lock_machine();
    let mut fixture = create_fixture();
    fixture.restart_hosts(false);
    let late_request = fixture.sign_transfer(4, 7, 11);
    let settle_until_sealed = |fixture: &mut Fixture| {
        let volume_count = fixture.count_local_volumes();
        wait_until("both shards have sealed twice", || {
            (0..WALLET_COUNT).for_each(|index| fixture.settle_transfer(index, index + 3));
            fixture.count_local_volumes() >= volume_count + 16
        });
    };
    settle_until_sealed(&mut fixture);
    let bucket = fixture.get_wallet(0).bucket().0;
    let destination =
        1 - fixture.client.get_control_view().wait().unwrap().ownership.owners[bucket as usize].0;
    fixture.deployment.run_command(&format!("plan submit {bucket} --to {destination} --network h1"));
    settle_until_sealed(&mut fixture);
    assert_eq!(fixture.client.submit(late_request.clone()).wait().unwrap().status(), Status::Settled);
    fixture.requests.push(late_request);
    fixture.delete_local_blocks();
    fixture.restart_archiver("");
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    let archive = fixture.open_archive(fixture.client.network().clone());
    assert!(archive.read_verified_blocks(ShardId(0), Height(1)).unwrap().is_empty());

    let root = fixture.get_path("");
    let report = Shell(&root).run(SNAPSHOT);
    assert_eq!(report["start"]["is_from_validators"], true);
    fixture.settle_transfer(1, 2);
    fixture.wait_until_archived();
    assert_eq!(Shell(&root).run(SNAPSHOT)["start"]["is_from_validators"], false);
    fixture.deployment.run_command(&format!("plan submit {bucket} --to {} --network h1", 1 - destination));
    fixture.settle_transfer(0, 5);
    fixture.stop_archived_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));

    let options =
        format!("--snapshot-signer {} --max-discarded-blocks 100", report["signer"].as_str().unwrap());
    fixture.restore_hosts(1..=4, &options);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.settle_transfer(3, 0);
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn snapshot_of_the_validators_waits_for_a_cut_without_receipts_in_transit() {
    let _lock = lock_machine();
    let mut fixture = create_fixture();
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    let mut process = None;
    fixture.run_under_load(|fixture| {
        let script = format!(r#"exec "$0" {SNAPSHOT} --from-validators --json >snapshot.json"#);
        let started = process.insert(fixture.start_script("snapshot", &script));
        wait_until("the command has rejected a cut or has ended", || {
            fs::read_to_string(&started.log_path).unwrap().contains("are in transit")
                || started.child.try_wait().unwrap().is_some()
        });
    });
    fixture.resend_requests();
    let mut process = process.unwrap();
    let exit_status = process.child.wait().unwrap();
    let log = fs::read_to_string(&process.log_path).unwrap();
    assert!(exit_status.success() && log.contains("clients may continue"), "{exit_status}: {log}");
    let report: serde_json::Value =
        serde_json::from_slice(&fs::read(fixture.get_path("snapshot.json")).unwrap()).unwrap();
    fixture.stop_archived_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));

    let options =
        format!("--snapshot-signer {} --max-discarded-blocks 100", report["signer"].as_str().unwrap());
    assert!(fixture.restore_hosts(1..=4, &options)["start"]["snapshot_time_ms"].is_u64());
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn snapshot_waits_for_the_first_segment_of_a_late_archive_also_after_an_empty_snapshot() {
    let _lock = lock_machine();
    let mut fixture = create_fixture();
    fixture.restart_archiver("");
    wait_until("the archive has its marker", || {
        list_files(&fixture.get_path("storage")).iter().any(|path| path.ends_with("format-2"))
    });
    fixture.archiver = None;
    for host in 1..=2 {
        fixture.deployment.assert_command_fails(SNAPSHOT, "the archive has no block of shard 0");
        fixture.hosts.push(fixture.deployment.start_host(host));
        fixture.wait_for_statuses(host);
    }
    assert_eq!(Shell(&fixture.get_path("")).run(SNAPSHOT)["heights"], serde_json::json!([0, 0]));
    fixture.restart_hosts(false);
    wait_until("both shards have sealed twice", || {
        (0..WALLET_COUNT).for_each(|index| fixture.settle_transfer(index, index + 3));
        fixture.count_local_volumes() >= 16
    });
    fixture.delete_local_blocks();
    fixture.settle_transfer(0, 1);

    let mut process = fixture.start_script("snapshot", &format!(r#"exec "$0" {SNAPSHOT} >&2"#));
    let read_log = || fs::read_to_string(&process.log_path).unwrap();
    wait_until("the command waits or has ended", || {
        read_log().contains("waiting for the first archived block")
            || process.child.try_wait().unwrap().is_some()
    });
    fixture.restart_archiver("");
    let (exit_status, log) = (process.child.wait().unwrap(), read_log());
    assert!(exit_status.success() && log.contains("from the validators' state"), "{exit_status}: {log}");
}

#[test]
fn snapshot_of_a_complete_archive_needs_no_validator_although_a_shard_has_no_block() {
    let _lock = lock_machine();
    let mut fixture = create_fixture();
    // The report of a newer version would make a block.
    fixture.deployment.host_options = " --max-protocol-version 4";
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    fixture.settle_transfer(0, 2);
    fixture.stop_archived_network();
    let heights = &Shell(&fixture.get_path("")).run(SNAPSHOT)["heights"];
    assert!(heights[0] != 0 && heights[1] == 0, "{heights}");
}

#[test]
fn last_snapshot_of_f_plus_1_survivors_replaces_lost_blocks() {
    let _lock = lock_machine();
    let mut fixture = create_fixture_with_parameters("load_report_interval_ms = 86400000");
    fixture.restart_hosts(false);
    // These transfers stay within their shards, so no snapshot has a receipt or a further load report in transit.
    wait_until("both shards have sealed twice", || {
        (0..WALLET_COUNT).for_each(|index| fixture.settle_transfer(index, index + 2));
        fixture.count_local_volumes() >= 16
    });
    fixture.delete_local_blocks();
    fixture.restart_archiver("");
    (0..2).for_each(|index| fixture.settle_transfer(index, index + 2));
    fixture.wait_until_archived();
    // The first run leaves the validators with snapshots that have no message in transit.
    let (root, command) = (fixture.get_path(""), format!("{SNAPSHOT} --from-validators"));
    Shell(&root).run(&command);
    fs::remove_dir_all(root.join(format!("storage/bucket/ledger/{}/snapshots", fixture.client.network().id)))
        .unwrap();
    fixture.wait_until_archived();
    fixture.hosts.drain(2..).for_each(HostProcess::stop_gracefully);

    let report = Shell(&root).run(&command);
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let options =
        format!("--snapshot-signer {} --max-discarded-blocks 100", report["signer"].as_str().unwrap());
    fixture.restore_hosts(1..=4, &options);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn last_snapshot_of_survivors_is_not_chosen_if_a_gap_follows_it() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets_and_settings(&format!(
        "{}\nsnapshot_interval_entries = 100\nload_report_interval_ms = 86400000",
        format_settings_without_snapshots()
    ));
    for transfer_count in [220, 2, 2] {
        (0..transfer_count).for_each(|index| fixture.settle_transfer(index, index + 2));
        fixture.wait_until_archived();
    }
    fixture.archiver = None;
    fixture.hosts.drain(2..).for_each(HostProcess::stop_gracefully);
    fs::remove_file(fixture.list_segments(0).iter().nth_back(1).unwrap()).unwrap();
    fixture.deployment.assert_command_fails(
        &format!("{SNAPSHOT} --from-validators"),
        "back to the archive: waiting for a snapshot of each shard",
    );
}

#[test]
#[should_panic(expected = "the state of the survivors is not stored")]
fn last_snapshot_of_f_plus_1_survivors_is_stored_with_a_receipt_in_transit() {
    let _lock = lock_machine();
    let mut fixture = create_fixture();
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    fixture.settle_transfer(0, 1);
    let command = format!("{SNAPSHOT} --from-validators");
    Shell(&fixture.get_path("")).run(&command);
    fixture.wait_until_archived();
    // Shard 0 keeps 3 validators, and shard 1 keeps 2.
    fixture.hosts.pop().unwrap().stop_gracefully();
    let paused_pid = fixture.hosts[2].list_started_pids()[1];
    send_signal(paused_pid, Signal::STOP);
    let read_balance = || fixture.client.get_account(fixture.get_wallet(2)).wait().unwrap().unwrap().balance;
    let _submission = fixture.client.submit(fixture.sign_transfer(2, 1, 5));
    wait_until("shard 0 has sent the receipt", || read_balance() < INITIAL_BALANCE);

    let mut process = fixture.start_script("snapshot", &format!(r#"exec "$0" {command}"#));
    wait_until("the command has ended", || process.child.try_wait().unwrap().is_some());
    send_signal(paused_pid, Signal::CONT);
    let (exit_status, log) = (process.child.wait().unwrap(), fs::read_to_string(&process.log_path).unwrap());
    let is_explained = log.contains("needs 3 ready validators of shard 1") && log.contains("are in transit");
    assert!(exit_status.success() || is_explained, "{log}");
    assert!(exit_status.success(), "the state of the survivors is not stored");
}

#[test]
fn only_an_archiver_gets_the_snapshots_of_validators() {
    let _lock = lock_machine();
    let mut fixture = create_fixture();
    fixture.restart_hosts(false);
    fixture.deployment.run_command("credential issue client --network h1");
    let find_height = |name: &str| {
        let credential =
            mojave_client::load_credential(fixture.get_path(&format!("{name}.credential.key"))).unwrap();
        let network = fixture.client.network().clone();
        mojave_archive::ValidatorSnapshots::connect(network, ShardId(0), credential)
            .unwrap()
            .find_height(Height(1))
    };
    wait_until("the idle shard has taken a snapshot", || find_height("archiver").unwrap().is_some());
    assert!(find_height("client").is_err());
}
