//! An archiver and validators on an archive that is in turn corrupt, slow, down and full.

mod announcements;
mod faulty_store;
mod relocation;
mod restores;

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use mojave_archive::testing::TestStore;
use mojave_archive::{Archive, ArchiveLocation};
use mojave_client::{Client, ClientConfig, ClientError};
use mojave_indexer::{DatabaseLocation, IndexReader};
use mojave_types::{Height, Operation, Query, ShardId, SignedRequest, Status, ValidatorStatus};
use rustix::process::Signal;

use super::{Deployment, HostProcess};
use crate::support::*;

/// The size of the volume without records.
const EMPTY_VOLUME_BYTES: u64 = 147;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Slow,
    Down,
    Full,
}

struct Fixture {
    client: Client,
    hosts: Vec<HostProcess>,
    archiver: Option<HostProcess>,
    s3_server: Option<HostProcess>,
    uses_s3: bool,
    /// It replaces the default value of `MOJAVE_ARCHIVE`.
    location: Option<&'static str>,
    /// It replaces the directory.
    test_store: Option<TestStore>,
    requests: Vec<SignedRequest>,
    deployment: Deployment,
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| list_files(&entry.path())).collect(),
        Err(_) => path.is_file().then(|| path.to_owned()).into_iter().collect(),
    }
}

impl Fixture {
    fn create(uses_s3: bool) -> Self {
        Self::create_with_settings(uses_s3, "[parameters]\nsnapshot_interval_ms = 300")
    }

    /// `settings` are lines of the hosts file.
    fn create_with_settings(uses_s3: bool, settings: &str) -> Self {
        let deployment = Deployment::new();
        deployment.write_hosts_file(settings);
        Self::from_hosts_file(deployment, uses_s3)
    }

    fn from_hosts_file(deployment: Deployment, uses_s3: bool) -> Self {
        deployment.run_on_hosts("genesis --hosts hosts.toml --test-network --directory HOST --host HOST");
        deployment.run_on_hosts("host --directory HOST --initialize");
        deployment.run_command("credential issue archiver --archiver --network h1");
        fs::create_dir_all(deployment.root.path().join("storage/bucket")).unwrap();
        let network = mojave_node::load_network(deployment.root.path().join("h1/genesis.json")).unwrap();
        let client = Client::connect(network, ClientConfig::default(), None).unwrap();
        let (hosts, archiver, s3_server, test_store, requests) = Default::default();
        Self { client, hosts, archiver, s3_server, uses_s3, location: None, test_store, requests, deployment }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.deployment.root.path().join(name)
    }

    fn get_s3_address(&self) -> String {
        format!("{}.1:9000", self.deployment.subnet)
    }

    fn list_variables(&self) -> Vec<(&'static str, String)> {
        if let Some(store) = &self.test_store {
            return [
                store.list_variables(),
                vec![("MOJAVE_DELETION_DELAY_S", faulty_store::DELETION_DELAY_S.to_string())],
            ]
            .concat();
        }
        let default_location = if self.uses_s3 { "s3://bucket/ledger" } else { "storage/bucket/ledger" };
        vec![
            ("MOJAVE_ARCHIVE", self.location.unwrap_or(default_location).into()),
            ("AWS_ENDPOINT", format!("http://{}", self.get_s3_address())),
            ("AWS_ALLOW_HTTP", "true".into()),
            ("AWS_ACCESS_KEY_ID", "test".into()),
            ("AWS_SECRET_ACCESS_KEY", "test-secret".into()),
            ("NO_PROXY", "127.0.0.0/8".into()),
        ]
    }

    /// Runs the shell `script`, in which `$0` is the executable.
    fn start_script(&self, name: &str, script: &str) -> HostProcess {
        let log_path = self.get_path(&format!("{name}.log"));
        let mut command = Command::new("sh");
        command.args(["-c", script, env!("CARGO_BIN_EXE_mojave")]).current_dir(self.get_path(""));
        command.envs(self.list_variables()).stderr(fs::File::create(&log_path).unwrap());
        HostProcess { child: command.spawn().unwrap(), log_path }
    }

    fn restart_s3_server(&mut self, options: &str) {
        if self.uses_s3 {
            self.s3_server = None;
            let address = self.get_s3_address();
            let script = format!(
                "exec rclone serve s3 storage --auth-key test,test-secret --addr {address} {options}"
            );
            self.s3_server = Some(self.start_script("s3", &script));
            wait_until("rclone listens", || TcpStream::connect(&address).is_ok());
        }
    }

    fn restart_archiver(&mut self, setup_script: &str) {
        self.archiver = None;
        let script =
            format!(r#"{setup_script} exec "$0" archiver --network h1 --credential archiver.credential.key"#);
        self.archiver = Some(self.start_script("archiver", &script));
    }

    fn restart_hosts(&mut self, has_archive: bool) {
        self.hosts.drain(..).for_each(HostProcess::stop_gracefully);
        self.deployment.variables = if has_archive { self.list_variables() } else { Vec::new() };
        self.hosts = self.deployment.start_hosts();
    }

    fn delete_local_blocks(&mut self) {
        self.hosts.drain(..).for_each(HostProcess::stop_gracefully);
        let files = (1..=4).flat_map(|host| list_files(&self.get_path(&format!("h{host}"))));
        let identities: Vec<_> = files.filter(|path| path.ends_with("data/identity")).collect();
        assert_eq!(identities.len(), 8);
        identities.iter().for_each(|path| fs::remove_dir_all(path.with_file_name("archive")).unwrap());
        self.restart_hosts(true);
    }

    fn set_fault(&mut self, fault: Fault, is_active: bool) {
        let (storage, moved_storage) = (self.get_path("storage"), self.get_path("moved"));
        match (fault, is_active) {
            (Fault::Slow, _) => {
                let process = self.s3_server.as_ref().or(self.archiver.as_ref()).unwrap();
                send_signal(process.child.id(), if is_active { Signal::STOP } else { Signal::CONT });
            }
            (_, false) if self.uses_s3 => self.restart_s3_server(""),
            (Fault::Down, true) if self.uses_s3 => self.s3_server = None,
            (Fault::Full, true) if self.uses_s3 => self.restart_s3_server("--read-only"),
            (Fault::Down, true) => {
                fs::rename(&storage, moved_storage).and_then(|()| fs::write(storage, "")).unwrap()
            }
            (Fault::Down, false) => {
                fs::remove_file(&storage).and_then(|()| fs::rename(moved_storage, storage)).unwrap()
            }
            (Fault::Full, true) => self.restart_archiver("trap '' XFSZ; ulimit -f 0;"),
            (Fault::Full, false) => self.restart_archiver(""),
        }
    }

    fn list_statuses(&self) -> Vec<ValidatorStatus> {
        let fetch_status =
            |id| (0..30).find_map(|_| self.client.get_validator_status(id).wait().ok()).unwrap();
        self.client.network().live_validators().map(fetch_status).collect()
    }

    /// Pays until every validator of a shard has a volume that is not archived.
    fn pay_until_sealed(&mut self) {
        let (treasury, to) =
            (self.deployment.load_key("h1/keys/treasury.key"), self.client.network().genesis.registrar);
        let initial_count = self.count_local_volumes();
        wait_until("a seal ends", || {
            let operation = Operation::Transfer { to, amount: 1 };
            let request = self.client.sign(treasury.account.unwrap(), &treasury.secret_key, operation);
            assert_eq!(self.client.submit(request.clone()).wait().unwrap().status(), Status::Settled);
            self.requests.push(request);
            self.list_statuses().iter().filter(|status| status.unarchived_volume_count > 0).count() >= 4
                && self.count_local_volumes() >= initial_count + 4
        });
    }

    fn count_local_volumes(&self) -> usize {
        let files = (1..=4).flat_map(|host| list_files(&self.get_path(&format!("h{host}"))));
        let has_records = |path: &PathBuf| path.metadata().is_ok_and(|file| file.len() != EMPTY_VOLUME_BYTES);
        files.filter(|path| path.parent().unwrap().ends_with("volumes")).filter(has_records).count()
    }

    fn wait_until_archived(&self) {
        let is_archived = |status: &ValidatorStatus| {
            status.archived_height == status.certified_height && status.unarchived_volume_count == 0
        };
        let volume_count = self.count_local_volumes();
        wait_until("validators have read all history back", || self.list_statuses().iter().all(is_archived));
        assert!(self.count_local_volumes() >= volume_count);
    }

    fn assert_nothing_is_released(&self) {
        std::thread::sleep(Duration::from_secs(1));
        assert!(self.list_statuses().iter().all(|status| status.archived_height == Height(0)));
        assert!(self.count_local_volumes() >= 4);
    }

    /// Archives the history so far and corrupts every object, while the validators do not read the archive.
    fn create_corrupt_archive(&mut self) {
        self.restart_s3_server("");
        self.restart_hosts(false);
        self.restart_archiver("");
        self.pay_until_sealed();
        let storage = self.get_path("storage");
        wait_until("a volume is stored", || {
            list_files(&storage).iter().any(|path| path.ends_with("manifest-2"))
        });
        self.assert_nothing_is_released();
        (self.archiver, self.s3_server) = (None, None);
        for path in list_files(&storage) {
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().rev().take(1).for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
        self.restart_s3_server("");
    }

    fn assert_history_is_complete(&self) {
        let network = self.client.network();
        let mut keys = std::collections::BTreeSet::new();
        for (shard, status) in network.shards().zip(self.list_statuses().iter().step_by(4)) {
            let (mut height, mut parent) = (Height(1), network.id);
            while height <= status.certified_height {
                for block in self.client.get_blocks(shard, height).wait().unwrap() {
                    assert_eq!(block.certificate.header.parent, parent);
                    (height, parent) = (height + 1, block.certificate.header.compute_hash());
                    keys.extend(block.entries.iter().map(|entry| entry.key));
                }
            }
        }
        assert_eq!(keys, self.requests.iter().map(|signed| signed.request.key).collect());
        assert_eq!(self.client.prove(self.requests[0].request.key).wait().unwrap().status(), Status::Settled);
        let resends: Vec<_> =
            self.requests.iter().map(|request| self.client.submit(request.clone())).collect();
        resends.into_iter().for_each(|resend| assert_eq!(resend.wait().unwrap().status(), Status::Settled));
        let recipient = self.client.get_account(network.genesis.registrar).wait().unwrap().unwrap();
        assert_eq!(recipient.balance, self.requests.len() as u64);
    }

    /// Builds a new index, which fails at a gap.
    fn index_all_blocks(&self, database: &str, setup_script: &str) {
        let expected_height = self.client.read_shard(ShardId(0), Query::Header).wait().unwrap().height;
        let options = format!("--network h1 --listen 127.0.0.1:0 --database {database}");
        let mut indexer =
            self.start_script("indexer", &format!(r#"{setup_script} exec "$0" indexer {options}"#));
        wait_until("the index is complete", || {
            assert_eq!(indexer.child.try_wait().unwrap(), None);
            let reader =
                IndexReader::open(DatabaseLocation::Sqlite(self.get_path(database)), self.client.network());
            let status = reader.and_then(|reader| reader.get_status());
            status.is_ok_and(|status| status.shards[0].height >= expected_height)
        });
    }
}

fn run_fault_sequence(uses_s3: bool) {
    let _lock = lock_machine();
    let mut fixture = Fixture::create(uses_s3);
    fixture.create_corrupt_archive();
    fixture.restart_hosts(true);
    fixture.assert_nothing_is_released();
    fixture.restart_archiver("");
    fixture.wait_until_archived();
    for fault in [Fault::Slow, Fault::Down, Fault::Full] {
        fixture.set_fault(fault, true);
        fixture.pay_until_sealed();
        assert!(
            fixture.list_statuses().iter().any(|status| status.archived_height < status.certified_height)
        );
        fixture.set_fault(fault, false);
        fixture.wait_until_archived();
    }

    fixture.delete_local_blocks();
    fixture.assert_history_is_complete();
    fixture.deployment.run_command("audit --network h1");
    fixture.index_all_blocks("direct.sqlite", "");
    fixture.index_all_blocks("indirect.sqlite", "unset MOJAVE_ARCHIVE;");

    fixture.deployment.run_command("credential revoke archiver.credential.key --network h1");
    let archiver = &mut fixture.archiver.as_mut().unwrap().child;
    wait_until("the revoked archiver exits", || {
        archiver.try_wait().unwrap().is_some_and(|status| !status.success())
    });
    fixture.restart_hosts(true);
    wait_until("no volume is missing", || {
        fixture.list_statuses().iter().all(|status| status.missing_volume_count == 0)
    });
}

#[test]
fn faulty_directory_costs_no_payment_and_no_history() {
    run_fault_sequence(false);
}

#[test]
#[ignore = "needs rclone; `scripts/test s3` installs it"]
fn faulty_s3_bucket_costs_no_payment_and_no_history() {
    run_fault_sequence(true);
}

#[test]
fn two_archivers_that_start_after_blocks_were_lost_store_all_later_ones() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create(false);
    fixture.restart_hosts(false);
    fixture.pay_until_sealed();
    fixture.delete_local_blocks();
    fixture.requests.clear();
    fixture.pay_until_sealed();
    let _second_archiver = fixture.start_script("second", r#"exec "$0" archiver --network h1"#);
    fixture.restart_archiver("");
    fixture.wait_until_archived();
    fixture.pay_until_sealed();
    fixture.wait_until_archived();

    let shard =
        fixture.client.read(Query::Account(fixture.requests[0].request.key.account)).wait().unwrap().shard;
    let result = fixture.client.get_blocks(shard, Height(1)).wait();
    let Err(ClientError::BlocksUnavailable { next_height: Some(mut height), .. }) = result else {
        panic!("expected a gap, got {result:?}")
    };
    let location = ArchiveLocation::Directory(fixture.get_path("storage/bucket/ledger"));
    let archive = Archive::open(&location, fixture.client.network().clone()).unwrap();
    while let Some(block) = archive.read_verified_blocks(shard, height).unwrap().first() {
        fixture.requests.retain(|signed| block.entries.iter().all(|entry| entry.key != signed.request.key));
        height += 1;
    }
    assert_eq!(fixture.requests.len(), 0);
}

#[test]
fn archiver_refuses_an_ordinary_credential() {
    let deployment = Fixture::create(false).deployment;
    deployment.run_command("credential issue client --network h1");
    deployment
        .assert_command_fails("archiver --network h1 --credential client.credential.key", "issue --archiver");
}

#[test]
fn status_shows_the_archive_lag_the_protocol_and_the_spare_faults() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create(false);
    let root = fixture.get_path("");
    let list_values = |field: &str| {
        let status = Shell(&root).run("status --network h1");
        [0, 1].map(|shard| status["shards"][shard][field].as_u64().unwrap())
    };
    fixture.restart_hosts(true);
    fixture.deployment.run_command("transfer --network h1 --from treasury --to registrar --amount 1");
    wait_until("both shards have a block", || !list_values("unarchived_block_count").contains(&0));
    assert_eq!(list_values("protocol_version"), [u64::from(mojave_types::ProtocolVersion::LATEST.0); 2]);
    assert_eq!(list_values("spare_fault_count"), [1, 1]);
    fixture.restart_archiver("");
    wait_until("the archive is current", || list_values("unarchived_block_count") == [0, 0]);
    fixture.hosts.remove(3).stop_gracefully();
    assert_eq!(list_values("spare_fault_count"), [0, 0]);
}
