//! Two archivers and the validators on an S3 server that delays, repeats, reorders and loses writes, ignores conditions
//! and ranges, and loses confirmed objects.

use std::collections::BTreeSet;
use std::process::Output;

use mojave_archive::testing::Faults;

use super::*;

pub const DELETION_DELAY_S: u64 = 20;

impl Fixture {
    fn get_store(&self) -> &TestStore {
        self.test_store.as_ref().unwrap()
    }

    fn verify_archive(&self) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_mojave"));
        command.args(["archive", "verify", "--network", "h1", "--wait", "0"]).current_dir(self.get_path(""));
        command.envs(self.list_variables()).output().unwrap()
    }

    fn wait_until_verified(&self) {
        wait_until("the archive is complete", || self.verify_archive().status.success());
    }

    fn assert_verification_fails(&self, expected_texts: &[&str]) {
        let Output { status, stdout, stderr } = self.verify_archive();
        let text = String::from_utf8([stdout, stderr].concat()).unwrap();
        assert!(!status.success() && expected_texts.iter().all(|expected| text.contains(expected)), "{text}");
    }
}

#[test]
fn store_that_reorders_and_loses_objects_costs_no_block_and_no_volume() {
    let _lock = lock_machine();
    let mut fixture = Fixture { test_store: Some(TestStore::start().unwrap()), ..Fixture::create(false) };
    fixture.get_store().lock().faults = Faults {
        late_write_share: 0.4,
        repeated_write_share: 0.4,
        max_write_delay: Duration::from_secs(10),
        lost_write_share: 0.25,
        ..Faults::default()
    };
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    let second_archiver = fixture.start_script("second", r#"exec "$0" archiver --network h1"#);
    for _ in 0..4 {
        fixture.pay_until_sealed();
        std::thread::sleep(Duration::from_secs(1));
    }
    fixture.wait_until_archived();
    // Validators confirm blocks and volumes, but not the inputs, which may follow them.
    let text = String::from_utf8(fixture.verify_archive().stdout).unwrap();
    let is_accepted = |line: &str| line.starts_with("Shard ") || line.starts_with("  inputs of blocks ");
    assert!(text.contains("Shard 1: ") && text.lines().all(is_accepted), "{text}");
    fixture.wait_until_verified();
    drop(second_archiver);
    fixture.get_store().lock().faults = Faults::default();

    // Only the second read-back and the scrub can notice this loss.
    let old_names: BTreeSet<_> = fixture.get_store().lock().objects.keys().cloned().collect();
    fixture.pay_until_sealed();
    fixture.wait_until_archived();
    fixture
        .get_store()
        .lock()
        .objects
        .retain(|name, _| old_names.contains(name) && !name.contains("/volumes/"));
    fixture.assert_verification_fails(&["  blocks ", "  volume ", ": missing"]);
    fixture.wait_until_verified();

    // Validators have deleted no block yet, because peers may need it for a minute.
    fixture.get_store().lock().objects.clear();
    fixture.wait_until_verified();

    fixture.delete_local_blocks();
    fixture.assert_history_is_complete();
    assert_eq!(fixture.get_store().lock().conflicting_names, BTreeSet::new());
}

#[test]
fn archiver_exits_if_the_location_is_unusable() {
    let deployment = Fixture::create(false).deployment;
    let prefix = "archiver --network h1 --credential archiver.credential.key --archive";
    deployment.assert_command_fails(&format!("{prefix} unmounted/archive"), "does not exist");
    deployment.assert_command_fails(&format!("{prefix} s3:/bucket"), "s3://BUCKET/PREFIX");
    deployment.assert_command_fails("archive verify --network h1 --archive storage", "no archiver");
}

#[test]
fn indexer_uses_the_validators_while_the_store_hangs() {
    let _lock = lock_machine();
    let mut fixture = Fixture { test_store: Some(TestStore::start().unwrap()), ..Fixture::create(false) };
    fixture.get_store().lock().faults.latency = Duration::from_secs(3600);
    fixture.restart_hosts(true);
    fixture.pay_until_sealed();
    fixture.index_all_blocks("index.sqlite", "");
    let log_path = &fixture.hosts[0].log_path;
    wait_until("a validator logs the cause", || {
        fs::read_to_string(log_path).unwrap().contains("is not readable")
    });
}
