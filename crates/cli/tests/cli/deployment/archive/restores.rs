//! `mojave restore`, after the loss of every disk and of one committee.

mod activation;
mod archive_errors;
mod by_execution;
mod data_directories;
mod failing_store;
mod finality;
mod foreign_objects;
mod generations;
mod handovers;
mod host_checks;
mod late_archive;
mod lost_blocks;
mod manifests;
mod procedures;
mod returned_payouts;
mod second_store;
mod shard_changes;
mod slow_survivor;
mod snapshot_interval;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use mojave_archive::testing::Faults;
use mojave_types::archive::ArchiveError;
use mojave_types::{AccountId, Network, ProofError};

use self::snapshot_interval::format_settings_without_snapshots;
use super::*;

/// The tests of `mojave restore --nonces` run under it.
const LAST_PROTOCOL_WITHOUT_CHECKPOINTS: &str = "protocol_version = 4";
const WALLET_COUNT: u32 = 16;
const INITIAL_BALANCE: u64 = 1_000_000;

impl Fixture {
    fn create_with_wallets() -> Self {
        Self::create_with_wallets_and_settings("")
    }

    /// `settings` are lines of the hosts file.
    fn create_with_wallets_and_settings(settings: &str) -> Self {
        Self::create_for_execution(&format!("{LAST_PROTOCOL_WITHOUT_CHECKPOINTS}\n{settings}"))
    }

    fn create_for_entry_replay() -> Self {
        let settings =
            format!("{LAST_PROTOCOL_WITHOUT_CHECKPOINTS}\n[parameters]\nsnapshot_interval_ms = 300");
        Self::create_with_settings(false, &settings)
    }

    /// Starts a network with wallets, and its archiver.
    fn create_for_execution(settings: &str) -> Self {
        let population =
            format!("seed = 1\nwallet_count = {WALLET_COUNT}\ninitial_balance = {INITIAL_BALANCE}");
        let mut fixture = Self::create_with_settings(
            false,
            &format!("{settings}\n[population]\n{population}\npromoter_accounts = []"),
        );
        fixture.restart_hosts(true);
        fixture.restart_archiver("");
        fixture
    }

    fn get_wallet(&self, index: u32) -> AccountId {
        self.client.network().genesis.population.as_ref().unwrap().get_wallet_id(index % WALLET_COUNT)
    }

    /// Wallets with an even and an odd index start on different shards.
    fn sign_transfer(&self, from: u32, to: u32, amount: u64) -> SignedRequest {
        let (from, to) = (self.get_wallet(from), self.get_wallet(to));
        let key = self.client.network().genesis.population.as_ref().unwrap().derive_secret_key(from);
        self.client.sign(from, &key, Operation::Transfer { to, amount })
    }

    fn settle_transfer(&mut self, from: u32, to: u32) {
        self.requests.push(self.sign_transfer(from, to, 7));
        let outcome = self.client.submit(self.requests.last().unwrap().clone()).wait().unwrap();
        assert_eq!(outcome.status(), Status::Settled);
    }

    /// Runs `action` while transfers are sent, and keeps all of those, whatever their outcome.
    fn run_under_load(&mut self, action: impl FnOnce(&Self)) {
        let should_stop = AtomicBool::new(false);
        let requests = std::thread::scope(|scope| {
            let load = scope.spawn(|| {
                let indexes = (0..).take_while(|_| !should_stop.load(Ordering::Relaxed));
                let send_transfer = |index: u32| {
                    let request = self.sign_transfer(index, index / 3, u64::from(index % 9) + 1);
                    drop(self.client.submit(request.clone()));
                    std::thread::sleep(Duration::from_millis(2));
                    request
                };
                indexes.map(send_transfer).take(20_000).collect::<Vec<_>>()
            });
            action(self);
            should_stop.store(true, Ordering::Relaxed);
            load.join().unwrap()
        });
        self.requests.extend(requests);
    }

    /// Waits until the validators of `host` answer, which needs no quorum.
    fn wait_for_statuses(&self, host: usize) {
        for id in self.client.network().validators().skip(host - 1).step_by(4) {
            wait_until("the validator answers", || self.client.get_validator_status(id).wait().is_ok());
        }
    }

    fn kill_hosts(&self) {
        let pids: Vec<_> = self.hosts.iter().flat_map(HostProcess::list_started_pids).collect();
        self.hosts.iter().for_each(|host| send_signal(host.child.id(), Signal::STOP));
        pids.iter().for_each(|pid| send_signal(*pid, Signal::KILL));
        wait_until("the validators exit", || pids.iter().all(|pid| read_process_state(*pid).is_none()));
    }

    /// Leaves the keys of those validators of `host` whose names start with `prefix`.
    fn delete_data(&self, host: usize, prefix: &str) {
        for entry in fs::read_dir(self.get_path(&format!("h{host}/validators"))).unwrap().flatten() {
            if entry.file_name().to_str().unwrap().starts_with(prefix) {
                fs::remove_dir_all(entry.path().join("data")).unwrap();
            }
        }
    }

    /// Returns the segments of `shard` in ascending order.
    fn list_segments(&self, shard: u16) -> Vec<PathBuf> {
        let mut paths = list_files(&self.get_path("storage"));
        paths.retain(|path| path.to_str().unwrap().contains(&format!("/segments/{shard}/")));
        paths.sort();
        paths
    }

    fn open_archive(&self, network: std::sync::Arc<Network>) -> Archive {
        Archive::open(&ArchiveLocation::Directory(self.get_path("storage/bucket/ledger")), network).unwrap()
    }

    /// Writes `nonces.txt`, unless every validator still has its nonce.
    fn draw_nonces(&self) {
        let list_validators = |host| {
            let directory = mojave_node::deployment::HostDirectory(self.get_path(&format!("h{host}")));
            Vec::from_iter(
                directory.list_validators().into_iter().flatten().map(|id| directory.get_key_path(id)),
            )
        };
        if !(1..=4).flat_map(list_validators).all(|path| path.with_file_name("restore-nonce.json").exists()) {
            let hosts = (1..=4).filter(|host| !list_validators(*host).is_empty());
            let draw = |host| self.deployment.run_command(&format!("restore-nonces --directory h{host}"));
            fs::write(self.get_path("nonces.txt"), hosts.map(draw).collect::<String>()).unwrap();
        }
    }

    /// Returns the command that restores the directory with which `arguments` start.
    fn prepare_restore(&self, arguments: &str) -> String {
        self.draw_nonces();
        format!("restore --nonces nonces.txt --archive storage/bucket/ledger --directory {arguments}")
    }

    fn restore_hosts(&self, hosts: std::ops::RangeInclusive<usize>, options: &str) -> serde_json::Value {
        let restore_host =
            |host| Shell(&self.get_path("")).run(&self.prepare_restore(&format!("h{host} {options}")));
        let reports: Vec<_> = hosts.map(restore_host).collect();
        assert!(
            reports.iter().all(|report| report["generation_id"] == reports[0]["generation_id"]),
            "{reports:?}"
        );
        reports[0].clone()
    }

    /// Starts the restored network, with a client that has its genesis.
    fn start_restored_network(&mut self) {
        let network = mojave_node::load_network(self.get_path("h1/genesis.json")).unwrap();
        self.client = Client::connect(network, ClientConfig::default(), None).unwrap();
        self.restart_archiver("");
        self.restart_hosts(true);
    }

    fn get_balances(&self) -> BTreeMap<AccountId, u64> {
        let wallets = (0..WALLET_COUNT).map(|index| self.get_wallet(index));
        wallets.map(|id| (id, self.client.get_account(id).wait().unwrap().unwrap().balance)).collect()
    }

    fn assert_each_request_is_paid_once(&self) {
        let wallets = (0..WALLET_COUNT).map(|index| (self.get_wallet(index), INITIAL_BALANCE));
        let mut expected_balances: BTreeMap<_, _> = wallets.collect();
        for SignedRequest { request, .. } in &self.requests {
            let Operation::Transfer { to, amount } = request.operation else { unreachable!() };
            *expected_balances.get_mut(&request.key.account).unwrap() -= amount;
            *expected_balances.get_mut(&to).unwrap() += amount;
        }
        assert_eq!(self.get_balances(), expected_balances);
        self.deployment.run_command("audit --network h1");
    }

    fn resend_requests(&self) {
        let resends: Vec<_> =
            self.requests.iter().map(|request| self.client.submit(request.clone())).collect();
        resends.into_iter().for_each(|resend| assert_eq!(resend.wait().unwrap().status(), Status::Settled));
    }
}

#[test]
fn network_without_any_disk_is_restored_twice_and_pays_each_resent_request_once() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    let original_genesis = fs::read(fixture.get_path("h1/genesis.json")).unwrap();
    for generation in 1..=2 {
        let destination = generation % 2;
        fixture.run_under_load(|fixture| {
            fixture.deployment.run_command(&format!("plan submit 0 2 --to {destination} --network h1"));
            let read_height =
                |shard| fixture.client.read_shard(ShardId(shard), Query::Header).wait().unwrap().height;
            let moved_heights = [0, 1].map(read_height);
            wait_until("that move is archived, with its dependencies", || {
                let statuses = fixture.list_statuses();
                statuses
                    .iter()
                    .step_by(4)
                    .zip(moved_heights)
                    .all(|(status, height)| status.archived_height > height)
            });
            fixture
                .deployment
                .run_command(&format!("plan submit 4 6 --to {destination} --no-wait --network h1"));
            fixture.deployment.assert_command_fails(&fixture.prepare_restore("h1"), "validators are running");
            fixture.kill_hosts();
        });
        (fixture.archiver, fixture.hosts) = (None, Vec::new());
        for host in 1..=4 {
            fixture.delete_data(host, "");
            fs::write(fixture.get_path(&format!("h{host}/genesis.json")), &original_genesis).unwrap();
        }
        let report = fixture.restore_hosts(1..=3, "--max-discarded-blocks 100000 --archived-restores adopt");
        assert_eq!(report["generation"], generation);
        // The last host starts with an empty disk, and downloads the state.
        fs::copy(fixture.get_path("h1/genesis.json"), fixture.get_path("h4/genesis.json")).unwrap();
        fs::remove_dir_all(fixture.get_path("h4/genesis-stores")).unwrap();
        fixture.start_restored_network();
        fixture.resend_requests();
        fixture.assert_each_request_is_paid_once();
        assert_eq!(fixture.client.get_control_view().wait().unwrap().ownership.owners[0].0, destination);
    }
    // Without host 1, every quorum needs host 4.
    fixture.hosts.remove(0).stop_gracefully();
    fixture.settle_transfer(0, 1);
    fixture.assert_each_request_is_paid_once();
    fixture.deployment.run_command("archive verify --network h1 --archive storage/bucket/ledger");
    fixture.index_all_blocks("direct.sqlite", "");
    fixture.index_all_blocks("indirect.sqlite", "unset MOJAVE_ARCHIVE;");
}

#[test]
fn lost_committee_is_rebuilt_without_the_loss_of_a_block() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    (0..8).for_each(|index| fixture.settle_transfer(index, index + 1));
    // Some validators are left, and the archiver gets the newest blocks from them.
    fixture.wait_until_archived();
    let expected_heights: Vec<_> =
        fixture.list_statuses().iter().step_by(4).map(|status| status.certified_height.0).collect();
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    (1..=3).for_each(|host| fixture.delete_data(host, "1-"));

    let report = fixture.restore_hosts(1..=4, "");
    assert_eq!([0, 1].map(|shard| report["shards"][shard]["height"].as_u64().unwrap())[..], expected_heights);
    assert_eq!(
        fixture.restore_hosts(1..=1, "")["generation_id"],
        report["generation_id"],
        "a repeat changes nothing"
    );
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.settle_transfer(1, 2);
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn rollback_needs_consent_and_its_blocks_are_refused_afterwards() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    fixture.settle_transfer(1, 0);
    fixture.wait_until_archived();
    let (kept_counts, old_network) =
        ([0, 1].map(|shard| fixture.list_segments(shard).len()), fixture.client.network().clone());
    let lost_request = fixture.sign_transfer(1, 0, 500);
    fixture.client.submit(lost_request.clone()).wait().unwrap();
    let lost_proof = fixture.client.prove(lost_request.request.key).wait().unwrap().certificate().clone();
    fs::write(fixture.get_path("payouts.csv"), format!("to,amount\n{},30\n", old_network.genesis.registrar))
        .unwrap();
    let payout = "transfer --network h1 --from treasury --file payouts.csv --batch march";
    fixture.deployment.run_command(payout);
    fixture.wait_until_archived();
    fixture.index_all_blocks("old.sqlite", "");
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    (1..=4).for_each(|host| fixture.delete_data(host, "1-"));

    // Shard 0 has the credit, and the archive has lost the debit.
    let restore = fixture.prepare_restore("h1");
    fixture.list_segments(1)[kept_counts[1]..].iter().for_each(|path| fs::write(path, "damaged").unwrap());
    fixture.deployment.assert_command_fails(&restore, "is missing or damaged in the archive");
    fixture.list_segments(1)[kept_counts[1]..].iter().for_each(|path| fs::remove_file(path).unwrap());
    fixture.deployment.assert_command_fails(&restore, "depends on a block that another shard has lost");
    let later_segments: Vec<_> = fixture.list_segments(0).split_off(kept_counts[0]);
    later_segments.iter().for_each(|path| fs::rename(path, path.with_extension("hidden")).unwrap());
    fixture.deployment.assert_command_fails(&restore, "this host has them, but the archive does not");
    later_segments.iter().for_each(|path| fs::rename(path.with_extension("hidden"), path).unwrap());
    assert_eq!(mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap().get_generation(), 0);

    fixture.restore_hosts(1..=4, "--max-discarded-blocks 1000");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    assert_eq!(lost_proof.verify(fixture.client.network(), &mut rand::rng()), Err(ProofError::Discarded));
    for expected_count in [1, 0] {
        assert_eq!(Shell(&fixture.get_path("")).run(payout)["paid_count"], expected_count);
    }
    assert_eq!(
        fixture.client.get_account(old_network.genesis.registrar).wait().unwrap().unwrap().balance,
        30
    );

    fixture.wait_until_archived();
    let result = fixture.open_archive(old_network).read_verified_chain(ShardId(0), Height(1));
    assert!(matches!(result, Err(ArchiveError::Unreachable(message)) if message.contains("lacks restore 1")));
    let open_index = |name| {
        IndexReader::open(DatabaseLocation::Sqlite(fixture.get_path(name)), fixture.client.network()).unwrap()
    };
    assert!(open_index("old.sqlite").get_status().unwrap_err().to_string().contains("broken chain"));
    fixture.index_all_blocks("new.sqlite", "");
    fixture.requests.push(lost_request);
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn store_that_is_slow_or_down_is_not_taken_for_the_end_of_the_history() {
    let _lock = lock_machine();
    let mut fixture =
        Fixture { test_store: Some(TestStore::start().unwrap()), ..Fixture::create_for_entry_replay() };
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    fixture.pay_until_sealed();
    fixture.wait_until_archived();
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    fixture.draw_nonces();
    let restore_host = |host: usize| {
        let mut command = create_command(
            &fixture.get_path(""),
            &["restore", "--nonces", "nonces.txt", "--directory", &format!("h{host}")],
        );
        command.envs(fixture.list_variables()).output().unwrap()
    };
    let store = fixture.test_store.as_ref().unwrap();
    store.lock().faults.refuses_listings = true;
    assert!(String::from_utf8(restore_host(1).stderr).unwrap().contains("is not readable"));
    // A full store refuses writes, which a restore does not need.
    store.lock().faults =
        Faults { latency: Duration::from_millis(100), refuses_writes: true, ..Faults::default() };
    (1..=4).for_each(|host| assert!(restore_host(host).status.success()));
    store.lock().faults = Faults::default();
    fixture.start_restored_network();
    // The restored records are sealed again, and the resends must find them there.
    fixture.pay_until_sealed();
    fixture.pay_until_sealed();
    fixture.assert_history_is_complete();
}

#[test]
fn snapshot_of_a_trusted_key_replaces_the_blocks_before_it() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    let root = fixture.get_path("");
    let snapshot =
        "archive snapshot --network h1 --archive storage/bucket/ledger --credential archiver.credential.key";
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    let old_segments = [0, 1].map(|shard| fixture.list_segments(shard)).concat();
    let first_report = Shell(&root).run(snapshot);
    let first_objects = list_files(&fixture.get_path("storage"));
    fixture.settle_transfer(1, 2);
    fixture.wait_until_archived();
    assert!(Shell(&root).run(snapshot)["start"]["snapshot_time_ms"].is_u64());
    fixture.settle_transfer(2, 3);
    fixture.wait_until_archived();
    fixture.hosts.drain(..).for_each(HostProcess::stop_gracefully);
    fixture.archiver = None;
    (1..=4).for_each(|host| fixture.delete_data(host, ""));

    old_segments.iter().for_each(|path| fs::remove_file(path).unwrap());
    let mut second_parts = list_files(&fixture.get_path("storage"));
    second_parts.retain(|path| path.parent().unwrap().ends_with("parts") && !first_objects.contains(path));
    second_parts.iter().for_each(|path| fs::write(path, "damaged").unwrap());
    let other_key = fixture.client.network().genesis.planner_key;
    fixture.deployment.assert_command_fails(
        &fixture.prepare_restore(&format!("h1 --snapshot-signer {other_key}")),
        "block 1 is missing",
    );
    let report = fixture
        .restore_hosts(1..=4, &format!("--snapshot-signer {}", first_report["signer"].as_str().unwrap()));
    assert!(report["start"]["snapshot_errors"][0].as_str().unwrap().contains("is damaged"));
    fixture.start_restored_network();
    let balances = fixture.get_balances();
    assert_eq!(
        [0, 1, 3].map(|index| balances[&fixture.get_wallet(index)]),
        [-7, 0, 7].map(|change| INITIAL_BALANCE.strict_add_signed(change))
    );
    fixture.resend_requests();
    assert_eq!(fixture.get_balances(), balances);
}

#[test]
fn snapshot_of_a_renewed_credential_continues_from_that_of_the_previous_one() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    let root = fixture.get_path("");
    let snapshot = "archive snapshot --network h1 --archive storage/bucket/ledger --credential";
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    let first_report = Shell(&root).run(&format!("{snapshot} archiver.credential.key"));
    let signer = first_report["signer"].as_str().unwrap();
    for name in ["first", "second"] {
        fixture.deployment.run_command(&format!("credential issue {name} --archiver --network h1"));
    }
    let start = &Shell(&root).run(&format!("{snapshot} first.credential.key"))["start"];
    assert!(start["snapshot_time_ms"].is_null() && start["untrusted_signers"][0] == signer, "{start}");
    let report = Shell(&root).run(&format!("{snapshot} second.credential.key --snapshot-signer {signer}"));
    assert!(report["start"]["snapshot_time_ms"].is_u64() && report["signer"] != signer, "{report}");
}

#[test]
fn archiver_stores_the_blocks_that_it_has_fetched_when_it_is_terminated() {
    let _lock = lock_machine();
    assert_archiver_stores_fetched_blocks(Fixture::create_with_wallets(), |id| send_signal(id, Signal::TERM));
}

#[test]
fn supervised_archiver_stores_the_blocks_that_it_has_fetched_when_its_input_ends() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    let input_path = fixture.get_path("input");
    assert!(Command::new("mkfifo").arg(&input_path).status().unwrap().success());
    fixture.archiver = None;
    let script =
        r#"exec "$0" archiver --supervised --network h1 --credential archiver.credential.key < input"#;
    fixture.archiver = Some(fixture.start_script("archiver", script));
    let input = fs::File::create(input_path).unwrap();
    assert_archiver_stores_fetched_blocks(fixture, |_| drop(input));
}

/// `stop_archiver` takes the archiver's process id.
fn assert_archiver_stores_fetched_blocks(mut fixture: Fixture, stop_archiver: impl FnOnce(u32)) {
    fixture.settle_transfer(0, 2);
    wait_until("the archive has a segment", || !fixture.list_segments(0).is_empty());
    // The next segment is due 8 s after that one.
    fixture.settle_transfer(0, 2);
    let height = fixture.client.read_shard(ShardId(0), Query::Header).wait().unwrap().height;
    std::thread::sleep(Duration::from_secs(5));
    let mut archiver = fixture.archiver.take().unwrap();
    stop_archiver(archiver.child.id());
    let exit_status = archiver.child.wait().unwrap();
    let archive = fixture.open_archive(fixture.client.network().clone());
    assert!(archive.find_last_height(ShardId(0)).unwrap() >= height);
    assert!(exit_status.success(), "{exit_status}");
}
