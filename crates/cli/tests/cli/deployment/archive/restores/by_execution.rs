//! `mojave restore` and `mojave restore plan` under protocol 5.

use std::io::{BufRead, BufReader, Read};
use std::process::{Output, Stdio};

use mojave_types::{DERIVED_TICKET_TERMS, SeatRange};

use super::*;

pub(super) const ARCHIVE_OPTION: &str = "--archive storage/bucket/ledger";
/// Checkpoints and seals then come every few seconds.
pub(super) const FREQUENT_SNAPSHOTS: &str = "[parameters]\nsnapshot_interval_ms = 300";

impl Fixture {
    pub(super) fn start_command(&self, line: &str) -> std::process::Child {
        let mut command = create_command(&self.get_path(""), &line.split_whitespace().collect::<Vec<_>>());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Runs the restore on `hosts`, and the plan in the directory of the first. Returns the plan's output.
    pub(super) fn run_plan(&self, hosts: &[usize], options: &str) -> Output {
        let start_host = |host| self.start_command(&format!("restore {ARCHIVE_OPTION} --directory h{host}"));
        let children: Vec<_> = hosts.iter().map(start_host).collect();
        let line = format!("restore plan {ARCHIVE_OPTION} --directory h{} {options}", hosts[0]);
        let mut plan = self.start_command(&line);
        wait_until("the plan has ended", || plan.try_wait().unwrap().is_some());
        let plan = plan.wait_with_output().unwrap();
        for child in children {
            if !plan.status.success() {
                send_signal(child.id(), Signal::TERM);
            }
            let output = child.wait_with_output().unwrap();
            assert_eq!(output.status.success(), plan.status.success(), "{output:?}, {plan:?}");
        }
        plan
    }

    pub(super) fn restore_network(&self, hosts: &[usize], options: &str) -> serde_json::Value {
        let output = self.run_plan(hosts, &format!("--json {options}"));
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Gives event 0 of wallet 0 a draw that closes at once, and waits for its seed.
    fn finish_draw(&self) {
        let issuer = self.get_wallet(0);
        let key = self.client.network().genesis.population.as_ref().unwrap().derive_secret_key(issuer);
        let range = SeatRange { first_seat: 0, seat_count: 1, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
        for operation in [
            Operation::IssueTickets { event_number: 0, range },
            Operation::ScheduleDraw { event_number: 0, schedule: Default::default() },
        ] {
            let outcome = self.client.submit(self.client.sign(issuer, &key, operation)).wait().unwrap();
            assert_eq!(outcome.status(), Status::Settled);
        }
        wait_until("the draw has its seed", || self.show_draw()["seed"].is_object());
    }

    /// The command fails unless the seed verifies.
    fn show_draw(&self) -> serde_json::Value {
        let output =
            self.start_command(&format!("ticket show-draw {}/0 --network h1 --json", self.get_wallet(0)));
        let output = output.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    pub(super) fn assert_plan_fails(&self, options: &str, expected: &str) {
        let output = self.run_plan(&[1, 2, 3, 4], options);
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && text.contains(expected), "{text}");
    }

    pub(super) fn list_inputs(&self, shard: u16, kind: &str) -> Vec<PathBuf> {
        let mut paths = list_files(&self.get_path("storage"));
        paths.retain(|path| path.to_str().unwrap().contains(&format!("/inputs/{shard}/{kind}/")));
        paths.sort();
        paths
    }
}

#[test]
fn network_without_any_disk_is_restored_twice_during_moves() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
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
            fixture.deployment.run_command(&format!("restore --dry-run {ARCHIVE_OPTION} --directory h1"));
            fixture
                .deployment
                .run_command(&format!("plan submit 4 6 --to {destination} --no-wait --network h1"));
            let plan = format!("restore plan {ARCHIVE_OPTION} --directory h1");
            fixture.deployment.assert_command_fails(&plan, "validators are running");
            fixture.kill_hosts();
        });
        (fixture.archiver, fixture.hosts) = (None, Vec::new());
        for host in 1..=4 {
            fixture.delete_data(host, "");
            fs::write(fixture.get_path(&format!("h{host}/genesis.json")), &original_genesis).unwrap();
        }
        if generation == 2 {
            fixture.assert_plan_fails("", "the archive records restore 1");
        }
        let options = "--max-discarded-blocks 100000 --archived-restores adopt --max-missing-validators 1";
        assert_eq!(fixture.restore_network(&[1, 2, 3], options)["generation"], generation);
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
    fixture.deployment.run_command(&format!("archive verify --network h1 {ARCHIVE_OPTION}"));
    fixture.index_all_blocks("direct.sqlite", "");
}

#[test]
fn two_survivors_keep_every_settled_transfer_without_the_archiver() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.archiver = None;
    // It falls far behind.
    fixture.hosts.pop().unwrap().stop_gracefully();
    fixture.deployment.run_command("plan submit 0 2 --to 1 --network h1");
    (0..60).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.kill_hosts();
    fixture.hosts.clear();
    (1..=2).for_each(|host| fixture.delete_data(host, ""));

    let report = fixture.restore_network(&[1, 2, 3, 4], "");
    assert_eq!([0, 1].map(|shard| &report["shards"][shard]["may_have_later_blocks"]), [false, false]);
    // The plan has completed the archive, so a second loss needs no survivor.
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let second = fixture.restore_network(&[1, 2, 3, 4], "");
    assert_eq!(
        [0, 1].map(|shard| &second["shards"][shard]["height"]),
        [0, 1].map(|shard| &report["shards"][shard]["height"])
    );
    fixture.start_restored_network();
    fixture.settle_transfer(1, 2);
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
    fixture.deployment.run_command(&format!("archive verify --network h1 {ARCHIVE_OPTION}"));
    fixture.index_all_blocks("direct.sqlite", "");
}

#[test]
fn one_survivor_suffices_for_an_archive_without_the_first_blocks() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.archiver = None;
    (0..100).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.stop_network();
    let stored_paths =
        [0, 1].map(|shard| [fixture.list_segments(shard), fixture.list_inputs(shard, "commits")].concat());
    stored_paths.concat().iter().for_each(|path| fs::remove_file(path).unwrap());
    (1..=3).for_each(|host| fixture.delete_data(host, ""));

    let report = fixture.restore_network(&[1, 2, 3, 4], "");
    assert!(report["shards"][0]["checkpoint_height"].as_u64() > Some(0), "{report}");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn plan_fails_if_one_host_fails_and_succeeds_when_repeated() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(0, 1);
    fixture.stop_archived_network();
    // The host cannot stage its new data directory at the path of a file.
    let staging_path = fixture.get_path("h4/validators/0-3/data.partial");
    fs::write(&staging_path, "").unwrap();
    let start_host = |host| fixture.start_command(&format!("restore {ARCHIVE_OPTION} --directory h{host}"));
    let hosts = [1, 2, 3, 4].map(start_host);
    let plan = fixture.start_command(&format!("restore plan {ARCHIVE_OPTION} --directory h1"));
    let Output { status, stdout, stderr } = plan.wait_with_output().unwrap();
    assert_eq!(
        hosts.map(|host| host.wait_with_output().unwrap().status.success()),
        [true, true, true, false]
    );
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert!(!status.success() && !text.contains("Restored."), "{text}");
    assert!(text.contains("Validator 0-3 is not restored") && text.contains("on all hosts again"), "{text}");

    fs::remove_file(staging_path).unwrap();
    assert_eq!(fixture.restore_network(&[1, 2, 3, 4], "")["is_restored"], true);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn rollback_needs_consent_and_the_operators_key() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(1, 0);
    fixture.wait_until_archived();
    let kept_count = fixture.list_inputs(1, "commits").len();
    let lost_request = fixture.sign_transfer(1, 0, 500);
    fixture.client.submit(lost_request.clone()).wait().unwrap();
    let lost_proof = fixture.client.prove(lost_request.request.key).wait().unwrap().certificate().clone();
    fixture.wait_until_archived();
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, "1-"));

    // Shard 0 has the credit, and the archive has lost the commit of the debit.
    fixture.list_inputs(1, "commits")[kept_count..]
        .iter()
        .for_each(|path| fs::write(path, "damaged").unwrap());
    fixture
        .deployment
        .assert_command_fails(&format!("restore --dry-run {ARCHIVE_OPTION} --directory h1"), "would discard");
    fixture.assert_plan_fails("", "is missing or damaged in the archive");
    fixture.assert_plan_fails("", "depends on a block that another shard has lost");
    fixture.assert_plan_fails(
        "--max-discarded-blocks 1000 --credential archiver.credential.key",
        "needs the operator's key",
    );
    fixture.deployment.assert_command_fails(&fixture.prepare_restore("h1"), "omit --nonces");
    assert_eq!(mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap().get_generation(), 0);

    let report = fixture.restore_network(&[1, 2, 3, 4], "--max-discarded-blocks 1000");
    assert_eq!(report["discarded_request_count"], 1);
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    assert_eq!(lost_proof.verify(fixture.client.network(), &mut rand::rng()), Err(ProofError::Discarded));
}

#[test]
fn archiver_that_starts_late_continues_from_a_checkpoint() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    fixture.archiver = None;
    (0..100).for_each(|index| fixture.settle_transfer(index, index + 1));
    // A restarted validator serves no commit from before its last snapshot.
    fixture.restart_hosts(true);
    fixture.restart_archiver("");
    wait_until("a dry run reaches the newest blocks", || {
        fixture.settle_transfer(0, 1);
        fixture.wait_until_archived();
        let line = format!("restore --dry-run {ARCHIVE_OPTION} --directory h1");
        fixture.start_command(&line).wait_with_output().unwrap().status.success()
    });
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    let report = fixture.restore_network(&[1, 2, 3, 4], "");
    assert!(report["shards"][0]["checkpoint_height"].as_u64() > Some(0), "{report}");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn drill_copies_a_running_network_under_another_id_and_leaves_it_alone() {
    let _lock = lock_machine();
    let mut production = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    production.finish_draw();
    (0..60).for_each(|index| production.settle_transfer(index, index + 1));
    production.wait_until_archived();
    let mut drill = Fixture::create_with_settings(false, "");
    fs::remove_dir_all(drill.get_path("storage")).unwrap();
    std::os::unix::fs::symlink(production.get_path("storage"), drill.get_path("storage")).unwrap();

    let source = production.get_path("h1/genesis.json");
    drill.restore_network(&[1, 2, 3, 4], &format!("--as-new-network {}", source.display()));
    fs::remove_file(drill.get_path("archiver.credential.key")).unwrap();
    drill.deployment.run_command("credential issue archiver --archiver --network h1");
    drill.start_restored_network();
    assert_ne!(drill.client.network().id, production.client.network().id);
    assert_eq!(drill.get_balances(), production.get_balances());
    assert_eq!(drill.show_draw(), production.show_draw());
    drill.requests.clone_from(&production.requests);
    drill.settle_transfer(0, 1);
    drill.assert_each_request_is_paid_once();
    let proof = drill.client.prove(drill.requests.last().unwrap().request.key).wait().unwrap();
    let error = proof.certificate().verify(production.client.network(), &mut rand::rng()).unwrap_err();
    let message = error.to_string();
    assert!(message.contains("another network") && !message.contains("install"), "{message}");
    drill.wait_until_archived();

    production.settle_transfer(2, 3);
    production.assert_each_request_is_paid_once();
    production.deployment.run_command(&format!("archive verify --network h1 {ARCHIVE_OPTION}"));
    production.index_all_blocks("direct.sqlite", "");
}

#[test]
fn network_of_protocol_4_is_restored_by_entries_and_after_the_activation_by_execution() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_with_wallets();
    (0..4).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.wait_until_archived();
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    fixture.assert_plan_fails("", "restore it with --nonces");
    fixture.restore_hosts(1..=4, "--max-discarded-blocks 1000");
    fixture.start_restored_network();
    fixture.resend_requests();

    fixture.deployment.run_command("protocol activate 5 --network h1");
    wait_until("both shards have an archived checkpoint", || {
        (0..2).all(|shard| !fixture.list_inputs(shard, "checkpoints").is_empty())
    });
    wait_until("a dry run reaches the newest blocks", || {
        fixture.settle_transfer(0, 1);
        fixture.wait_until_archived();
        let line = format!("restore --dry-run {ARCHIVE_OPTION} --directory h1");
        fixture.start_command(&line).wait_with_output().unwrap().status.success()
    });
    fixture.stop_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    assert_eq!(fixture.restore_network(&[1, 2, 3, 4], "--max-discarded-blocks 1000")["generation"], 2);
    fixture.start_restored_network();
    fixture.settle_transfer(1, 2);
    fixture.assert_each_request_is_paid_once();
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn chain_of_hosts_that_ran_from_old_disks_is_discarded_only_with_consent() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution(FREQUENT_SNAPSHOTS);
    let run_script = |fixture: &Fixture, script: &str| {
        assert!(fixture.start_script("copy", script).child.wait().unwrap().success())
    };
    fixture.settle_transfer(0, 1);
    fixture.wait_until_archived();
    fixture.stop_network();
    run_script(&fixture, "for host in h1 h2 h3 h4; do cp -a $host/validators $host/old; done");
    fixture.start_restored_network();
    (0..4).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.stop_archived_network();
    run_script(
        &fixture,
        "for host in h1 h2 h3 h4; do rm -r $host/validators && mv $host/old $host/validators; done",
    );
    fixture.restart_hosts(true);
    // This chain is the longer one, and has the newer checkpoints.
    (0..100).for_each(|index| fixture.settle_transfer(index, index + 3));
    fixture.requests.truncate(5);
    fixture.stop_network();

    fixture.assert_plan_fails("", "contradict the archive");
    fixture.restore_network(&[1, 2, 3, 4], "--max-discarded-blocks 1000");
    fixture.start_restored_network();
    fixture.assert_each_request_is_paid_once();
    fixture.deployment.run_command(&format!("archive verify --network h1 {ARCHIVE_OPTION}"));
}

#[test]
fn host_that_keeps_running_is_excluded_from_a_plan() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    (0..4).for_each(|index| fixture.settle_transfer(index, index + 1));
    fixture.wait_until_archived();
    let running_host = fixture.hosts.pop();
    fixture.stop_network();
    let plan = format!("restore plan {ARCHIVE_OPTION} --directory h1");
    for (options, expected) in [
        ("--max-missing-validators 1", "name a faulty member in --exclude"),
        ("--exclude 0-2,0-3", "2 validators of shard 0, but the limit is 1"),
        ("--exclude 2-0", "2-0, which is no validator"),
    ] {
        fixture.deployment.assert_command_fails(&format!("{plan} {options}"), expected);
    }
    fixture.restore_network(&[1, 2, 3], "--exclude 0-3,1-3");
    running_host.into_iter().for_each(HostProcess::stop_gracefully);
    fixture.delete_data(4, "");
    fs::copy(fixture.get_path("h1/genesis.json"), fixture.get_path("h4/genesis.json")).unwrap();
    fs::remove_dir_all(fixture.get_path("h4/genesis-stores")).unwrap();
    fixture.start_restored_network();
    fixture.resend_requests();
    fixture.assert_each_request_is_paid_once();
}

#[test]
fn archive_that_is_unmounted_while_the_plan_waits_restores_nothing() {
    let _lock = lock_machine();
    let mut fixture = Fixture::create_for_execution("");
    fixture.settle_transfer(0, 1);
    fixture.stop_archived_network();
    (1..=4).for_each(|host| fixture.delete_data(host, ""));
    fs::create_dir(fixture.get_path("operator")).unwrap();
    let (mount_path, network_id) = (fixture.get_path("mount"), fixture.client.network().id.to_string());
    // An archiver on the operator's machine writes a marker to the empty mount point.
    for (has_marker, expected) in [(false, "is not mounted"), (true, "has written to another archive")] {
        fs::copy(fixture.get_path("h1/genesis.json"), fixture.get_path("operator/genesis.json")).unwrap();
        std::os::unix::fs::symlink(fixture.get_path("storage/bucket/ledger"), &mount_path).unwrap();
        let mut plan = fixture.start_command(
            "restore plan --archive mount --directory operator --credential h1/keys/operator.key",
        );
        let (mut stderr, mut text) = (BufReader::new(plan.stderr.take().unwrap()), String::new());
        while !text.contains("Waiting for") {
            assert_ne!(stderr.read_line(&mut text).unwrap(), 0, "{text}");
        }
        fs::remove_file(&mount_path).unwrap();
        fs::create_dir(&mount_path).unwrap();
        if has_marker {
            fs::create_dir(mount_path.join(&network_id)).unwrap();
            fs::write(mount_path.join(&network_id).join("format-2"), "").unwrap();
        }
        let start_host =
            |host| fixture.start_command(&format!("restore {ARCHIVE_OPTION} --directory h{host}"));
        let hosts = [1, 2, 3, 4].map(start_host);
        stderr.read_to_string(&mut text).unwrap();
        let output = plan.wait_with_output().unwrap();
        for mut host in hosts {
            send_signal(host.id(), Signal::TERM);
            host.wait().unwrap();
        }
        text += str::from_utf8(&output.stdout).unwrap();
        assert!(!output.status.success() && text.contains(expected), "{text}");
        assert_eq!(
            mojave_node::load_network(fixture.get_path("h1/genesis.json")).unwrap().get_generation(),
            0
        );
        assert_eq!(list_files(&mount_path).is_empty(), !has_marker);
        fs::remove_dir_all(&mount_path).unwrap();
    }
}
