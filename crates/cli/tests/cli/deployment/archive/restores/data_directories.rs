//! Restores on hosts whose data directories are damaged, reset or on another disk.

use mojave_node::deployment::HostDirectory;
use mojave_types::storage::Log;

use super::procedures::{Procedure, test_each_procedure};
use super::*;

test_each_procedure!(
    directory_that_has_started_empty_after_a_restore_is_restored,
    data_directory_on_another_disk_is_restored_on_that_disk,
);

type LogRecord = Vec<u8>;

impl Procedure {
    fn create_stopped_after_transfer(self) -> Fixture {
        let mut fixture = self.create_fixture("");
        fixture.settle_transfer(1, 0);
        fixture.stop_archived_network();
        fixture
    }
}

impl Fixture {
    fn wait_until_level(&self) {
        wait_until("all validators are level and idle", || {
            let statuses = self.list_statuses();
            statuses.chunks(4).all(|shard| {
                shard.iter().all(|status| {
                    (status.certified_height, status.unacknowledged_segment_count)
                        == (shard[0].executed_height, 0)
                })
            })
        });
    }

    fn stop_archiver_after_marker(&mut self) {
        wait_until("the archive has its marker", || {
            list_files(&self.get_path("storage")).iter().any(|path| path.ends_with("format-2"))
        });
        self.archiver = None;
    }

    fn get_data_path(&self, host: usize, shard: u16) -> PathBuf {
        let entries = fs::read_dir(self.get_path(&format!("h{host}/validators"))).unwrap().flatten();
        let mut entries =
            entries.filter(|entry| entry.file_name().to_str().unwrap().starts_with(&format!("{shard}-")));
        entries.next().unwrap().path().join("data")
    }
}

#[test]
fn blocks_in_a_damaged_data_directory_are_not_discarded_without_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_entry_replay();
    // Without an archive, validators write each block at once.
    fixture.restart_hosts(false);
    fixture.restart_archiver("");
    fixture.pay_until_sealed();
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    wait_until("the archive has a segment", || !fixture.list_segments(0).is_empty());
    fixture.archiver = None;
    [0, 1]
        .map(|shard| fixture.list_segments(shard))
        .concat()
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
    for (host, name) in [(1, "state"), (2, "log")] {
        (0..2).for_each(|shard| fs::remove_dir_all(fixture.get_data_path(host, shard).join(name)).unwrap());
    }
    (0..2).for_each(|shard| fs::remove_file(fixture.get_data_path(3, shard).join("identity")).unwrap());
    for host in 1..=3 {
        let restore = fixture.prepare_restore(&format!("h{host}"));
        fixture.deployment.assert_command_fails(&restore, "this host has them, but the archive does not");
    }
}

fn directory_that_has_started_empty_after_a_restore_is_restored(procedure: Procedure) {
    let mut fixture = procedure.create_stopped_after_transfer();
    fixture.restore_all_hosts("");
    let data_paths: Vec<_> =
        (2..=4).flat_map(|host| [0, 1].map(|shard| fixture.get_data_path(host, shard))).collect();
    (2..=4).for_each(|host| fixture.delete_data(host, ""));
    let start_host = |host| {
        fixture.start_script(&format!("early-h{host}"), &format!(r#"exec "$0" host --directory h{host}"#))
    };
    let hosts = [1, 2, 3, 4].map(start_host);
    wait_until("the directories are reset", || data_paths.iter().all(|path| path.join("identity").exists()));
    wait_until("all validators answer", || {
        fixture.client.network().validators().all(|id| fixture.client.get_validator_status(id).wait().is_ok())
    });
    for mut host in hosts {
        send_signal(host.child.id(), Signal::TERM);
        host.child.wait().unwrap();
    }

    fixture.restore_all_hosts("");
    fixture.start_restored_network();
    fixture.settle_transfer(0, 1);
    fixture.assert_each_request_is_paid_once();
}

fn data_directory_on_another_disk_is_restored_on_that_disk(procedure: Procedure) {
    let mut fixture = procedure.create_stopped_after_transfer();
    let data_paths = [1, 2, 3, 4].map(|host| fixture.get_data_path(host, 0));
    for path in &data_paths {
        fs::rename(path, path.with_file_name("disk")).unwrap();
        std::os::unix::fs::symlink("disk", path).unwrap();
    }
    let old_identity = fs::read(data_paths[0].join("identity")).unwrap();
    fixture.restore_all_hosts("");
    assert!(data_paths.iter().all(|path| path.is_symlink()));
    assert_eq!(fs::read(data_paths[0].join("before-restore-1/identity")).unwrap(), old_identity);
    fixture.start_restored_network();
    fixture.settle_transfer(0, 1);
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn restore_says_for_which_shards_it_cannot_rule_out_a_loss() {
    let _lock = lock_machine();
    let fixture = Procedure::Entries.create_stopped_after_transfer();
    // Host 1 gets a second intact directory of shard 0, and an empty one of shard 1.
    for shard in 0..2 {
        let data_path = fixture.get_data_path(2, shard);
        let source = data_path.parent().unwrap();
        let destination = fixture.get_path("h1/validators").join(source.file_name().unwrap());
        fs::rename(source, &destination).unwrap();
        if shard == 1 {
            fs::remove_dir_all(destination.join("data")).unwrap();
        }
    }
    let text = fixture.deployment.run_command(&fixture.prepare_restore("h1"));
    let warnings: Vec<_> =
        text.split("Shard ").skip(1).map(|part| part.contains("cannot rule out")).collect();
    assert_eq!(warnings, [false, true], "{text}");
}

/// Returns a stopped network whose archive lacks blocks. The directories of shard 1 name theirs, so each restore changes nothing.
fn create_stopped_with_unarchived_blocks() -> Fixture {
    let mut fixture = Fixture::create_with_wallets_and_settings(&format_settings_without_snapshots());
    fixture.stop_archiver_after_marker();
    [(0, 2), (1, 3)].into_iter().for_each(|(from, to)| fixture.settle_transfer(from, to));
    fixture.wait_until_level();
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture
}

/// Returns the log records of shard 0 on `host`, and a function that replaces that data directory with one that has only the
/// given records, and returns the restore's report on the shard.
fn prepare_log_replacement(
    fixture: &Fixture,
    host: usize,
) -> (Vec<LogRecord>, impl Fn(&[LogRecord]) -> serde_json::Value) {
    let (directory, network) =
        (HostDirectory(fixture.get_path(&format!("h{host}"))), fixture.client.network());
    let id = directory.list_validators().unwrap()[0];
    let (path, genesis_store) = (directory.get_data_directory(id), directory.get_genesis_store(id.shard));
    let open_disk = move |path: &PathBuf, genesis_store: &PathBuf| {
        mojave_storage::open(path, genesis_store, network.id, id, Box::new(|| {})).unwrap()
    };
    let mut records = Vec::new();
    open_disk(&path, &genesis_store).log.replay(&mut |_, record| records.push(record.to_vec()));
    let restore_with_log = move |records: &[LogRecord]| {
        fs::remove_dir_all(&path).unwrap();
        mojave_node::initialize_data_directory(network, id, &path, &genesis_store).unwrap();
        let mut disk = open_disk(&path, &genesis_store);
        records.iter().for_each(|record| _ = disk.log.append(&[record]));
        disk.log.request_sync();
        wait_until("the log is durable", || disk.log.get_durable_end() == disk.log.get_end());
        drop(disk);
        let line = fixture.prepare_restore(&format!("h{host} --json"));
        let output = create_command(&fixture.get_path(""), &split_words(&line)).output().unwrap();
        let report: serde_json::Value = serde_json::from_slice(&output.stdout)
            .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
        assert_eq!(report["is_restored"], false);
        report["shards"][0].clone()
    };
    (records, restore_with_log)
}

/// Each prefix of a log is what a kill at that moment leaves.
#[test]
fn directory_that_may_have_signed_an_undecided_block_is_not_intact() {
    let _lock = lock_machine();
    let fixture = create_stopped_with_unarchived_blocks();

    // A decision needs 2f+1 proposals of the next round, so the first author of one cannot have made it.
    let has_excluded_prefix = (1..=4).any(|host| {
        let (records, restore_with_log) = prepare_log_replacement(&fixture, host);
        let is_intact = |record_count: usize| {
            restore_with_log(&records[..record_count])["intact_validators"] != serde_json::json!([])
        };
        assert!(is_intact(0), "a directory without a proposal is not intact");
        assert!(is_intact(records.len()), "a directory whose payload is all decided is not intact");
        (1..records.len()).any(|record_count| !is_intact(record_count))
    });
    assert!(has_excluded_prefix, "all directories count as intact after each record");
}

#[test]
fn block_that_a_directory_may_have_signed_before_its_decision_counts_as_discarded() {
    const DECISION_TAG: u8 = 7;
    let _lock = lock_machine();
    let fixture = create_stopped_with_unarchived_blocks();
    // The first author of a proposal after the first unarchived payload has signed its block, and has logged no decision on it.
    let has_counted_block = (1..=4).any(|host| {
        let (records, restore_with_log) = prepare_log_replacement(&fixture, host);
        let read_height =
            |record_count: usize| restore_with_log(&records[..record_count])["known_height"].clone();
        let archived_height = read_height(0);
        let record_count =
            Vec::from_iter(0..records.len()).partition_point(|count| read_height(*count) == archived_height);
        records[record_count - 1][0] != DECISION_TAG
    });
    assert!(has_counted_block, "no directory counts a block before its decision");
}

#[test]
fn decided_commits_whose_batches_are_not_fetched_are_not_discarded_without_consent() {
    const BATCH_TAG: u8 = 0;
    let _lock = lock_machine();
    let fixture = create_stopped_with_unarchived_blocks();
    let (mut records, restore_with_log) = prepare_log_replacement(&fixture, 1);
    // No decision names the altered digests.
    records.iter_mut().filter(|record| record[0] == BATCH_TAG).for_each(|record| record[1] ^= 1);
    let report = restore_with_log(&records);
    assert_eq!(report["intact_validators"], serde_json::json!([]));
    assert!(
        report["known_height"].as_u64().unwrap() > report["archived_height"].as_u64().unwrap(),
        "{report}"
    );
}

#[test]
fn data_directory_without_its_key_file_is_not_skipped() {
    let _lock = lock_machine();
    let fixture = Procedure::Entries.create_stopped_after_transfer();
    fs::remove_file(fixture.get_data_path(1, 0).with_file_name("validator.key")).unwrap();
    fixture.deployment.assert_command_fails(&fixture.prepare_restore("h1"), "validator.key is missing");
}

#[test]
fn restore_with_an_unwritable_standard_output_exits_with_74() {
    let _lock = lock_machine();
    let fixture = Procedure::Entries.create_stopped_after_transfer();
    let mut command = create_command(&fixture.get_path(""), &split_words(&fixture.prepare_restore("h1")));
    let output = command.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(74), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("Restore 1 has the id"), "{output:?}");
}

/// Without their stored blocks, the survivors are in the state of validators that no third signature has reached.
#[test]
fn settled_transfers_whose_certificates_no_survivor_has_are_restored() {
    let _lock = lock_machine();
    // A snapshot has a certificate, so none may follow the archived blocks.
    let mut fixture = Fixture::create_with_wallets_and_settings(&format_settings_without_snapshots());
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.archiver = None;
    (0..4).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.wait_until_level();
    let heights = [0, 4].map(|index| fixture.list_statuses()[index].certified_height);
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    for (host, shard) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        fs::remove_dir_all(fixture.get_data_path(host, shard).join("archive")).unwrap();
    }
    (3..=4).for_each(|host| fixture.delete_data(host, ""));

    fixture.hosts = [1, 2].map(|host| fixture.deployment.start_host(host)).into();
    fixture.restart_archiver("");
    wait_until("the archiver has stored the survivors' blocks", || {
        let archive =
            fixture.open_archive(fixture.client.network().clone()).with_uncertified_blocks(&[]).unwrap();
        (0..2).all(|shard| archive.find_last_height(ShardId(shard)).unwrap() >= heights[usize::from(shard)])
    });
    let archive = fixture.open_archive(fixture.client.network().clone());
    assert!(archive.find_last_height(ShardId(0)).unwrap() < heights[0]);
    let status = create_command(&fixture.get_path(""), &split_words("status --network h1")).output().unwrap();
    let text = String::from_utf8_lossy(&status.stdout);
    assert_eq!(text.matches("has no quorum; it is at round").count(), 4, "{status:?}");
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;

    // The second pass repeats the restore, and the last host downloads the state.
    (0..2).for_each(|_| assert_eq!(fixture.restore_hosts(1..=3, "")["generation"], 1));
    fs::copy(fixture.get_path("h1/genesis.json"), fixture.get_path("h4/genesis.json")).unwrap();
    fs::remove_dir_all(fixture.get_path("h4/genesis-stores")).unwrap();
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.deployment.run_command("archive verify --network h1 --archive storage/bucket/ledger");
    fixture.index_all_blocks("indirect.sqlite", "unset MOJAVE_ARCHIVE;");

    fixture.stop_archived_network();
    assert_eq!(fixture.restore_hosts(1..=4, "")["generation"], 2);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn settled_transfers_are_restored_from_one_survivor_if_the_other_is_behind_its_log() {
    let _lock = lock_machine();
    let settings = format!("{}\nsnapshot_interval_entries = 100", format_settings_without_snapshots());
    let mut fixture = Fixture::create_with_wallets_and_settings(&settings);
    fixture.hosts.remove(1).stop_gracefully();
    // Shard 0 takes a snapshot after every 50 transfers, and none among the last ones.
    (0..110).for_each(|_| fixture.settle_transfer(0, 2));
    let archive = fixture.open_archive(fixture.client.network().clone());
    let read_height =
        |fixture: &Fixture| fixture.client.read_shard(ShardId(0), Query::Header).wait().unwrap().height;
    let archived_height = read_height(&fixture);
    wait_until("the archive is level", || archive.find_last_height(ShardId(0)).unwrap() >= archived_height);
    fixture.archiver = None;
    (0..4).for_each(|_| fixture.settle_transfer(0, 2));
    let height = read_height(&fixture);
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fs::remove_dir_all(fixture.get_data_path(1, 0).join("archive")).unwrap();
    (3..=4).for_each(|host| fixture.delete_data(host, ""));

    // Host 2 could add nothing, so it stays stopped.
    fixture.hosts = vec![fixture.deployment.start_host(1)];
    fixture.restart_archiver("");
    wait_until("the archiver has stored the survivor's blocks", || {
        let archive =
            fixture.open_archive(fixture.client.network().clone()).with_uncertified_blocks(&[]).unwrap();
        archive.find_last_height(ShardId(0)).unwrap() >= height
    });
    assert!(archive.find_last_height(ShardId(0)).unwrap() < height);
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;

    fixture.restore_hosts(1..=4, "--max-discarded-blocks 100");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.deployment.run_command("archive verify --network h1 --archive storage/bucket/ledger");
}

#[test]
fn host_does_not_skip_a_data_directory_without_its_key_file() {
    let _lock = lock_machine();
    let fixture = Procedure::Execution.create_stopped_after_transfer();
    fs::remove_file(fixture.get_data_path(1, 0).with_file_name("validator.key")).unwrap();
    let command = "restore --archive storage/bucket/ledger --directory h1";
    fixture.deployment.assert_command_fails(command, "validator.key is missing");
}

#[test]
fn plan_does_not_discard_the_blocks_of_a_damaged_data_directory_without_consent() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Execution.create_fixture("");
    fixture.stop_archiver_after_marker();
    // Without an archive, validators write each block at once.
    fixture.restart_hosts(false);
    fixture.settle_transfer(0, 1);
    fixture.wait_until_level();
    fixture.stop_network();
    (2..=4).for_each(|host| fixture.delete_data(host, ""));
    fixture.run_script("cp -a h1 intact");
    for name in ["state", "log", "identity"] {
        fixture.run_script(&format!("rm -r h1 && cp -a intact h1 && rm -r h1/validators/*/data/{name}"));
        fixture.assert_restore_fails("--max-discarded-blocks");
    }
}

/// Without their stored blocks, the survivors are in the state of validators that no third signature has reached.
#[test]
fn plan_keeps_settled_transfers_whose_certificates_no_survivor_has() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Execution.create_fixture(&format_settings_without_snapshots());
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.archiver = None;
    (0..4).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.wait_until_level();
    fixture.stop_network();
    fixture.run_script("rm -r h[12]/validators/*/data/archive h[34]/validators/*/data");

    for generation in 1..=2 {
        assert_eq!(fixture.restore_all_hosts("")["generation"], generation);
        fixture.start_restored_network();
        fixture.assert_each_request_is_paid_once();
        fixture.resend_requests();
        fixture.settle_transfer(0, 1);
        fixture.wait_until_archived();
        fixture.deployment.run_command("archive verify --network h1 --archive storage/bucket/ledger");
        fixture.index_all_blocks(&format!("indirect-{generation}.sqlite"), "unset MOJAVE_ARCHIVE;");
        fixture.stop_archived_network();
    }
}
