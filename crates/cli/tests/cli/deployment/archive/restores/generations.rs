//! No two restores share a generation, and no block of a discarded fork is accepted or archived.

use mojave_types::archive::ArchiveReader;
use mojave_types::{Certificate, Restore};

use super::procedures::{Procedure, test_each_procedure};
use super::*;

test_each_procedure!(
    generation_without_an_archived_block_is_not_repeated,
    restore_that_is_undone_after_the_start_of_the_archiver_does_not_end_archiving,
    fork_of_old_disks_is_discarded_below_the_last_kept_height,
    archiver_with_a_new_credential_does_not_store_the_fork_of_old_disks,
    restored_validator_compares_its_clock_with_the_time_of_the_cut,
);

impl Fixture {
    pub(super) fn stop_network(&mut self) {
        self.hosts.drain(..).for_each(HostProcess::stop_gracefully);
        self.archiver = None;
    }

    pub(super) fn reconnect_client(&mut self) {
        let network = mojave_node::load_network(self.get_path("h1/genesis.json")).unwrap();
        self.client = Client::connect(network, ClientConfig::default(), None).unwrap();
    }

    /// Returns the certificate of a transfer within shard 0, which it does not add to `requests`.
    pub(super) fn settle_lost_transfer(&self) -> Certificate {
        let outcome = self.client.submit(self.sign_transfer(0, 2, 500)).wait().unwrap();
        assert_eq!(outcome.status(), Status::Settled);
        outcome.to_proof().certificate
    }

    pub(super) fn assert_discarded(&self, certificate: &Certificate) {
        assert_eq!(certificate.verify(self.client.network(), &mut rand::rng()), Err(ProofError::Discarded));
    }

    pub(super) fn run_script(&self, script: &str) {
        assert!(self.start_script("script", script).child.wait().unwrap().success(), "{script}");
    }

    fn wait_until_logged(&self, name: &str, text: &str) {
        let path = self.get_path(&format!("{name}.log"));
        wait_until(&format!("{name} logs {text:?}"), || fs::read_to_string(&path).unwrap().contains(text));
    }

    /// Starts all hosts from disks that lack archived blocks. Returns a certificate of their fork, below the archive's end.
    fn start_rolled_back_hosts(&mut self) -> Certificate {
        self.run_script("mkdir old && cp -a h1 h2 h3 h4 old");
        self.start_restored_network();
        (0..20).for_each(|_| self.settle_transfer(0, 2));
        self.wait_until_archived();
        let archived_height = self.list_statuses()[0].archived_height;
        self.stop_network();
        self.run_script("rm -r h1 h2 h3 h4 && mv old/* .");
        self.reconnect_client();
        self.restart_hosts(true);
        let certificate = self.settle_lost_transfer();
        assert!(certificate.header.height < archived_height);
        certificate
    }
}

fn generation_without_an_archived_block_is_not_repeated(procedure: Procedure) {
    let mut fixture = procedure.create_stopped();
    let original_genesis = fs::read(fixture.get_path("h1/genesis.json")).unwrap();
    fixture.restore_all_hosts("");
    fixture.reconnect_client();
    fixture.restart_hosts(true);
    let lost_certificate = fixture.settle_lost_transfer();
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    // A plan would refuse a host that knows more restores.
    for host in 1..=if procedure == Procedure::Entries { 2 } else { 4 } {
        fs::write(fixture.get_path(&format!("h{host}/genesis.json")), &original_genesis).unwrap();
    }

    // The second pass of a replay of entries repeats a restore that has not started. Each plan takes a new number.
    let generation = if procedure == Procedure::Entries { 2 } else { 3 };
    for expected in [2, generation] {
        assert_eq!(fixture.restore_all_hosts("")["generation"], expected);
    }
    fixture.start_restored_network();
    fixture.assert_discarded(&lost_certificate);
    fixture.settle_transfer(1, 2);
    fixture.assert_each_request_is_paid_once();

    // A replay crosses the generation that has no block.
    fixture.wait_until_archived();
    fixture.stop_network();
    assert_eq!(fixture.restore_all_hosts("")["generation"], generation + 1);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.index_all_blocks("index.sqlite", "");
}

#[test]
fn directory_of_a_restore_without_an_archived_block_is_not_intact() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Entries.create_stopped();
    fixture.delete_data(1, "");
    fixture.restore_hosts(1..=1, "");
    fixture.hosts.push(fixture.deployment.start_host(1));
    wait_until("the archive has the start record", || {
        list_files(&fixture.get_path("storage")).iter().any(|path| path.ends_with("started-000001"))
    });
    // A validator stops gracefully only after its start.
    wait_until("both validators of host 1 have started", || {
        fs::read_to_string(&fixture.hosts[0].log_path).unwrap().matches("is_first_start").count() == 2
    });
    fixture.stop_network();
    let report = fixture.restore_hosts(1..=1, "");
    assert_eq!(report["generation"], 2);
    assert_eq!(report["shards"][0]["intact_validators"], serde_json::json!([]));
}

#[test]
fn validators_that_cannot_write_to_the_archive_certify_only_after_the_archiver_has_recorded_their_start() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Entries.create_stopped();
    fixture.restore_hosts(1..=4, "");
    fixture.reconnect_client();
    fixture.deployment.variables = Vec::new();
    fixture.hosts = (1..=4).map(|host| fixture.deployment.start_host(host)).collect();
    (1..=4).for_each(|host| fixture.wait_until_logged(&format!("h{host}"), "\"started\""));
    fixture.requests.push(fixture.sign_transfer(0, 2, 5));
    drop(fixture.client.submit(fixture.requests.last().unwrap().clone()));
    std::thread::sleep(Duration::from_secs(3));
    assert!(
        fixture.list_statuses().iter().all(|status| !status.is_ready && status.epoch.get_generation() == 0)
    );

    fixture.restart_archiver("");
    (1..=4).for_each(|host| fixture.deployment.wait_until_ready(host));
    fixture.resend_requests();
    // A validator that has a block of the generation needs no archive.
    fixture.archiver = None;
    fixture.restart_hosts(false);
    fixture.settle_transfer(1, 2);
    fixture.assert_each_request_is_paid_once();
}

fn restore_that_is_undone_after_the_start_of_the_archiver_does_not_end_archiving(procedure: Procedure) {
    let mut fixture = procedure.create_stopped();
    fixture.run_script("cp h1/genesis.json original.json");
    fixture.restore_all_hosts("");
    fixture.restart_archiver("export RUST_LOG=info;");
    fixture.wait_until_logged("archiver", "started");
    fixture.archiver = None;
    fixture.run_script(
        "for host in h1 h2 h3 h4; do cp original.json $host/genesis.json && rm -rf $host/genesis-stores || exit; done
         for data in h?/validators/*/data; do rm -r $data && mv $data.before-restore-1 $data || exit; done",
    );

    fixture.start_restored_network();
    fixture.settle_transfer(1, 2);
    fixture.wait_until_archived();
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    // A plan writes its start record itself.
    let expected = if procedure == Procedure::Entries { 1 } else { 2 };
    assert_eq!(fixture.restore_all_hosts("")["generation"], expected);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
}

fn fork_of_old_disks_is_discarded_below_the_last_kept_height(procedure: Procedure) {
    let mut fixture = procedure.create_stopped();
    let fork_certificate = fixture.start_rolled_back_hosts();
    fixture.stop_network();
    fixture.restore_all_hosts("--max-discarded-blocks 1000");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.assert_discarded(&fork_certificate);
    let archive = fixture.open_archive(fixture.client.network().clone());
    assert!(!archive.read_verified_blocks(ShardId(0), fork_certificate.header.height).unwrap().is_empty());
}

fn archiver_with_a_new_credential_does_not_store_the_fork_of_old_disks(procedure: Procedure) {
    let mut fixture = procedure.create_stopped();
    let fork_height = fixture.start_rolled_back_hosts().header.height;
    let archive = fixture.open_archive(fixture.client.network().clone());
    let find_archiver_key = |excluded_key| {
        let segment = archive.find_blocks(ShardId(0), fork_height, &|archiver| archiver.key != excluded_key);
        segment.unwrap().and_then(|segment| segment.archiver.key)
    };
    let old_key = find_archiver_key(None);
    assert!(old_key.is_some());
    fixture.deployment.run_command("credential issue other --archiver --network h1");
    let script = r#"export RUST_LOG=info; exec "$0" archiver --network h1 --credential other.credential.key"#;
    fixture.archiver = Some(fixture.start_script("archiver", script));
    wait_until("the archiver refuses or stores the fork", || {
        let log = fs::read_to_string(fixture.get_path("archiver.log")).unwrap();
        log.lines().any(|line| line.contains("shard=0") && line.contains("not on the archived chain"))
            || find_archiver_key(old_key).is_some()
    });
    fixture.stop_network();

    assert_eq!(find_archiver_key(old_key), None);
    fixture.restore_all_hosts("--max-discarded-blocks 1000");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
}

/// The genesis of the fixture is dated 1970, and the log of a restored validator is empty.
fn restored_validator_compares_its_clock_with_the_time_of_the_cut(procedure: Procedure) {
    let mut fixture = procedure.create_stopped();
    fixture.restore_all_hosts("");
    fixture.start_restored_network();
    assert!(fixture.list_statuses().iter().all(|status| status.unconfirmed_clock_jump_ms == 0));
}

#[test]
fn restore_without_a_block_does_not_hide_the_blocks_after_its_cut() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Entries.create_stopped();
    fixture.run_script("cp h1/genesis.json original.json && cp -a storage short");
    fixture.start_restored_network();
    fixture.settle_transfer(0, 2);
    fixture.stop_archived_network();
    fixture.run_script("mv storage complete && mv short storage");
    fixture.delete_data(1, "");
    fixture.restore_hosts(1..=1, "");
    fixture.run_script("rm -r storage && mv complete storage");

    let (restore, expected) = (fixture.prepare_restore("h1"), "restore 1 in genesis.json ends before them");
    fixture.deployment.assert_command_fails(&restore, expected);
    let network = mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap();
    fixture.open_archive(network).record_start().unwrap();
    fixture.deployment.assert_command_fails(&restore, expected);

    fixture.run_script("cp original.json h1/genesis.json && rm -rf h1/genesis-stores");
    fixture.delete_data(1, "");
    assert_eq!(fixture.restore_hosts(1..=4, "")["generation"], 2);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn generation_that_the_release_with_protocol_3_has_restored_is_not_repeated() {
    let _lock = lock_machine();
    let mut fixture = Procedure::Entries.create_stopped();
    fixture.run_script("cp h1/genesis.json original.json");
    // A validator writes the record at its start, so it needs no restored state for that.
    let mut genesis = fixture.client.network().genesis.clone();
    genesis.restores = vec![Restore { heights: vec![Height(1); 2], ..Restore::default() }];
    mojave_node::save_genesis(fixture.get_path("h1/genesis.json"), &genesis).unwrap();
    fixture.delete_data(1, "");
    fixture.run_script("rm -r h1/genesis-stores");
    fixture.reconnect_client();
    let (mut host, archive) =
        (fixture.deployment.start_host(1), fixture.open_archive(fixture.client.network().clone()));
    wait_until("the start is recorded", || archive.has_start_record(1).unwrap());
    send_signal(host.child.id(), Signal::TERM);
    host.child.wait().unwrap();

    fixture.run_script("cp original.json h1/genesis.json && rm -rf h1/validators/*/data");
    assert_eq!(fixture.restore_hosts(1..=1, "")["generation"], 2);
}
