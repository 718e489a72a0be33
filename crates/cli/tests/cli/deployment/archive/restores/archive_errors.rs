//! Restores and snapshots on an archive that fails or has lost blocks.

use mojave_node::deployment::HostDirectory;

use super::*;

const SNAPSHOT: &str = "archive snapshot --network h1 --credential archiver.credential.key";

impl Fixture {
    pub(super) fn stop_archived_network(&mut self) {
        self.wait_until_archived();
        self.hosts.drain(..).for_each(HostProcess::stop_gracefully);
        self.archiver = None;
    }

    /// Runs `line` with the variables of the archive, and returns its JSON report or its error output.
    fn run_with_archive(&self, line: &str) -> Result<serde_json::Value, String> {
        let arguments: Vec<_> = line.split(' ').chain(["--json"]).collect();
        let output =
            create_command(&self.get_path(""), &arguments).envs(self.list_variables()).output().unwrap();
        match output.status.success() {
            true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    /// Archives a transfer from shard 1 to shard 0, stops the network, and deletes the segments of `shards` that have it.
    fn delete_segments_of_transfer(&mut self, shards: &[u16]) {
        self.settle_transfer(1, 0);
        self.wait_until_archived();
        let kept_paths = list_files(&self.get_path("storage"));
        self.settle_transfer(1, 0);
        self.stop_archived_network();
        let paths = shards.iter().flat_map(|shard| self.list_segments(*shard));
        paths.filter(|path| !kept_paths.contains(path)).for_each(|path| fs::remove_file(path).unwrap());
    }
}

#[test]
fn snapshot_that_the_store_fails_to_transfer_is_retried_and_never_skipped() {
    let _lock = lock_machine();
    let mut fixture =
        Fixture { test_store: Some(TestStore::start().unwrap()), ..Fixture::create_for_entry_replay() };
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    fixture.deployment.run_command("transfer --network h1 --from treasury --to registrar --amount 1");
    fixture.stop_archived_network();
    let fail_requests =
        |count| fixture.test_store.as_ref().unwrap().lock().faults.failing_part_request_count = count;
    // The S3 client makes three attempts.
    fail_requests(3);
    let snapshot = fixture.run_with_archive(SNAPSHOT).unwrap();
    fixture.draw_nonces();
    let restore = format!(
        "restore --nonces nonces.txt --directory h1 --snapshot-signer {}",
        snapshot["signer"].as_str().unwrap()
    );
    fail_requests(u64::MAX);
    let message = fixture.run_with_archive(&restore).unwrap_err();
    assert!(message.contains("503") && !message.contains("--max-discarded-blocks"), "{message}");
    fail_requests(3);
    assert!(fixture.run_with_archive(&restore).unwrap()["start"]["snapshot_time_ms"].is_u64());
}

#[test]
fn snapshot_fails_if_a_block_depends_on_the_lost_end_of_another_shard() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.delete_segments_of_transfer(&[1]);
    let message = fixture.run_with_archive(SNAPSHOT).unwrap_err();
    assert!(message.contains("of shard 0 depends on a block"), "{message}");
}

#[test]
fn restore_lists_a_request_of_which_only_a_later_hop_is_archived() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.delete_segments_of_transfer(&[1]);
    fixture.restore_hosts(1..=1, "--max-discarded-blocks 1000");
    let text = fs::read_to_string(fixture.get_path("h1/restore-1-discarded.jsonl")).unwrap();
    let line: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(line["entry"]["key"], serde_json::json!(fixture.requests[1].request.key));
}

#[test]
fn restore_lists_a_request_whose_next_hop_it_executes_again() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.delete_segments_of_transfer(&[0]);
    fixture.restore_hosts(1..=1, "--max-discarded-blocks 1000");
    let text = fs::read_to_string(fixture.get_path("h1/restore-1-in-transit.jsonl")).unwrap();
    let line: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert_eq!(line["key"], serde_json::json!(fixture.requests[1].request.key));
}

#[test]
fn snapshot_that_dies_at_a_write_leaves_no_files() {
    let mut fixture = Fixture::create_for_entry_replay();
    fixture.restart_archiver("");
    wait_until("the archive has its marker", || {
        list_files(&fixture.get_path("storage")).iter().any(|path| path.ends_with("format-2"))
    });
    // The first file that exceeds the limit ends the process with a signal.
    let mut process =
        fixture.start_script("snapshot", &format!(r#"ulimit -c 0; ulimit -f 1; exec "$0" {SNAPSHOT}"#));
    assert_eq!(process.child.wait().unwrap().code(), None);
    wait_until("its files are deleted", || !fixture.get_path("h1/restore.partial").exists());
}

#[test]
fn snapshot_stops_before_it_uses_the_disk_reserve_of_validators() {
    let _lock = lock_machine();
    assert_snapshot_keeps_disk_reserve(Fixture::create_for_entry_replay());
}

#[test]
fn rehearsal_stops_before_it_uses_the_disk_reserve_of_validators() {
    let _lock = lock_machine();
    assert_snapshot_keeps_disk_reserve(Fixture::create_with_settings(false, ""));
}

/// It needs user namespaces, in which it mounts a small file system.
fn assert_snapshot_keeps_disk_reserve(mut fixture: Fixture) {
    // They confirm that the empty archive lacks no block.
    for host in 2..=3 {
        fixture.hosts.push(fixture.deployment.start_host(host));
        fixture.wait_for_statuses(host);
    }
    fixture.restart_archiver("");
    wait_until("the archive has its marker", || {
        list_files(&fixture.get_path("storage")).iter().any(|path| path.ends_with("format-2"))
    });
    // The reserve is a fifth of that file system.
    for (used_mib, expected) in [(160, false), (40, true)] {
        let script = format!(
            r#"mv h1 original && mkdir h1 && unshare --map-root-user --mount sh -ec '
                mount -t tmpfs -o size=200m small h1; cp -r original/. h1; fallocate -l {used_mib}M h1/other
                exec "$0" {SNAPSHOT}' "$0"; code=$?; rmdir h1; mv original h1; exit $code"#
        );
        let is_stored = fixture.start_script("snapshot", &script).child.wait().unwrap().success();
        let log = fs::read_to_string(fixture.get_path("snapshot.log")).unwrap();
        assert_eq!((is_stored, log.contains("the validators need")), (expected, !expected), "{log}");
    }
}

#[test]
fn damaged_uncertified_block_is_not_discarded_without_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets_and_settings(&format_settings_without_snapshots());
    fixture.settle_transfer(0, 2);
    fixture.wait_until_archived();
    fixture.archiver = None;
    (0..2).for_each(|_| fixture.settle_transfer(0, 2));
    let height = fixture.client.read_shard(ShardId(0), Query::Header).wait().unwrap().height;
    wait_until("all validators of shard 0 have the transfers", || {
        fixture.list_statuses()[..4].iter().all(|status| status.certified_height >= height)
    });
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    // Without their stored blocks, the two survivors have no certificates.
    for host in 1..=2 {
        let directory = HostDirectory(fixture.get_path(&format!("h{host}")));
        let path = directory.get_data_directory(directory.list_validators().unwrap()[0]);
        fs::remove_dir_all(path.join("archive")).unwrap();
        fixture.hosts.push(fixture.deployment.start_host(host));
    }
    fixture.restart_archiver("");
    wait_until("the archiver has stored the survivors' blocks", || {
        let archive = fixture.open_archive(fixture.client.network().clone());
        archive.with_uncertified_blocks(&[]).unwrap().find_last_height(ShardId(0)).unwrap() >= height
    });
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    fixture.delete_data(3, "");
    let paths = fixture.list_segments(0);
    let path = paths.iter().find(|path| path.to_str().unwrap().contains(".uncertified-")).unwrap();
    fs::write(path, "damaged").unwrap();

    fixture
        .deployment
        .assert_command_fails(&fixture.prepare_restore("h3"), "is missing or damaged in the archive");
    fixture.restore_hosts(3..=3, "--max-discarded-blocks 1000");
    let text = fs::read_to_string(fixture.get_path("h3/restore-1-discarded.jsonl")).unwrap();
    let expected_key = serde_json::json!(fixture.requests[2].request.key);
    let mut lines = text.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    assert!(lines.any(|line| line["entry"]["key"] == expected_key), "{text}");
}

#[test]
fn verification_names_a_damaged_or_missing_object_of_the_newest_snapshot() {
    const VERIFY: &str = "archive verify --network h1 --archive storage/bucket/ledger";
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.run_with_archive(SNAPSHOT).unwrap();
    let paths = list_files(&fixture.get_path("storage"));
    for (directory, is_deleted) in [("parts", false), ("parts", true), ("manifest", false)] {
        let path = paths.iter().find(|path| path.parent().unwrap().ends_with(directory)).unwrap();
        let bytes = fs::read(path).unwrap();
        if is_deleted { fs::remove_file(path) } else { fs::write(path, "damaged") }.unwrap();
        fixture.deployment.assert_command_fails(VERIFY, path.file_name().unwrap().to_str().unwrap());
        fs::write(path, bytes).unwrap();
        fixture.deployment.run_command(VERIFY);
    }
}

#[test]
fn blocks_that_only_an_unusable_snapshot_has_are_not_discarded_without_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    let report = Shell(&fixture.get_path("")).run(&format!("{SNAPSHOT} --archive storage/bucket/ledger"));
    let signer_option = format!("--snapshot-signer {}", report["signer"].as_str().unwrap());
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    (1..=2).for_each(|host| fixture.delete_data(host, ""));
    (0..2).flat_map(|shard| fixture.list_segments(shard)).for_each(|path| fs::remove_file(path).unwrap());
    fixture.restore_hosts(2..=2, &signer_option);

    fixture.deployment.assert_command_fails(&fixture.prepare_restore("h1"), "block 1 is missing");
    let paths = list_files(&fixture.get_path("storage"));
    fs::write(paths.iter().find(|path| path.parent().unwrap().ends_with("parts")).unwrap(), "damaged")
        .unwrap();
    fixture
        .deployment
        .assert_command_fails(&fixture.prepare_restore(&format!("h1 {signer_option}")), "block 1 is missing");
    fixture.restore_hosts(1..=1, &format!("{signer_option} --max-discarded-blocks 1000"));
}

#[test]
fn blocks_of_a_damaged_manifest_are_not_discarded_without_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    Shell(&fixture.get_path("")).run(&format!("{SNAPSHOT} --archive storage/bucket/ledger"));
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    fixture.delete_data(1, "");
    (0..2).flat_map(|shard| fixture.list_segments(shard)).for_each(|path| fs::remove_file(path).unwrap());
    let paths = list_files(&fixture.get_path("storage"));
    fs::write(paths.iter().find(|path| path.parent().unwrap().ends_with("manifest")).unwrap(), "damaged")
        .unwrap();
    fixture.deployment.assert_command_fails(&fixture.prepare_restore("h1"), "has a damaged manifest");
    fixture.restore_hosts(1..=1, "--max-discarded-blocks 1000");
}

#[test]
fn snapshot_without_a_manifest_needs_consent_only_if_its_blocks_are_lost() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.stop_archived_network();
    fixture.run_with_archive(SNAPSHOT).unwrap();
    let paths = list_files(&fixture.get_path("storage"));
    fs::remove_file(paths.iter().find(|path| path.parent().unwrap().ends_with("manifest")).unwrap()).unwrap();
    (1..=2).for_each(|host| fixture.delete_data(host, ""));
    fixture.restore_hosts(2..=2, "");

    (0..2).flat_map(|shard| fixture.list_segments(shard)).for_each(|path| fs::remove_file(path).unwrap());
    fixture.deployment.assert_command_fails(&fixture.prepare_restore("h1"), "has a damaged manifest or none");
    fixture.restore_hosts(1..=1, "--max-discarded-blocks 2");
}

#[test]
fn snapshot_fails_if_it_would_be_behind_an_unusable_one() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(0, 1);
    fixture.stop_archived_network();
    let expected_heights = fixture.run_with_archive(SNAPSHOT).unwrap()["heights"].clone();
    (0..2).flat_map(|shard| fixture.list_segments(shard)).for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(fixture.run_with_archive(SNAPSHOT).unwrap()["heights"], expected_heights);

    let mut paths = list_files(&fixture.get_path("storage"));
    paths.retain(|path| path.parent().unwrap().ends_with("parts"));
    paths.iter().for_each(|path| fs::write(path, "damaged").unwrap());
    let message = fixture.run_with_archive(SNAPSHOT).unwrap_err();
    assert!(message.contains("block 1 of shard 0 is missing or damaged"), "{message}");
}
