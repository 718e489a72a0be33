//! A host, and the operator's commands, after an interruption, a halt, an upgrade or the loss of a shard.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use mojave_types::{Network, ShardId};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

const INITIALIZE: [&str; 4] = ["host", "--directory", "mojave-network", "--initialize"];

/// Writes the keys of all validators of a test network to one host directory.
fn create_host(shell: &Shell, shard_count: usize) {
    create_host_with_settings(shell, shard_count, "");
}

fn create_host_with_settings(shell: &Shell, shard_count: usize, settings: &str) {
    let subnet = create_random_subnet();
    let hosts: String = (1..=4)
        .map(|host| format!("[[hosts]]\nname = 'h{host}'\naddress = '{subnet}.{host}'\nsite = 's{host}'\n"))
        .collect();
    shell.write(
        "hosts.toml",
        &format!("name = 'test'\nshards = {shard_count}\nvalidators_per_shard = 4\n{hosts}{settings}"),
    );
    for host in 1..=4 {
        let command =
            format!("genesis --hosts hosts.toml --test-network --directory mojave-network --host h{host}");
        expect_success(shell.0, &split_words(&command));
    }
}

fn wait_for_ready_counts(shell: &Shell, expected: &[u64]) {
    wait_until("the validators are ready", || {
        let output = create_command(shell.0, &["status", "--json"]).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        expected.iter().enumerate().all(|(shard, count)| status["shards"][shard]["ready_count"] == *count)
    });
}

#[test]
fn interrupted_initialization_is_resumed() {
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell(directory.path());
    create_host(&shell, 1);
    let get_path =
        |index: u8, name: &str| shell.0.join(format!("mojave-network/validators/0-{index}/{name}"));
    // One validator has a new volume, and another a link to one that is not mounted yet.
    fs::create_dir_all(get_path(0, "data/lost+found")).unwrap();
    std::os::unix::fs::symlink("volume", get_path(2, "data")).unwrap();
    expect_failure(shell.0, &INITIALIZE, "initialized validator 0-1");
    expect_failure(shell.0, &INITIALIZE[..3], "run it again with --initialize");
    fs::create_dir(get_path(2, "volume")).unwrap();
    // This is the state before the last step of an initialization.
    fs::rename(get_path(1, "data/identity"), get_path(1, "data/identity-pending")).unwrap();
    expect_success(shell.0, &INITIALIZE);
    assert!((0..4).all(|index| get_path(index, "data/identity").exists()));
    expect_failure(shell.0, &INITIALIZE, "first start only");
}

#[test]
fn restarted_validator_runs_the_program_of_its_host_and_a_halted_one_stays_down() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let shell = Shell(directory.path());
    create_host(&shell, 1);
    expect_success(shell.0, &INITIALIZE);
    shell.write("mojave-network/validators/0-3/data/halted", "");
    let program = shell.0.join("mojave");
    fs::hard_link(env!("CARGO_BIN_EXE_mojave"), &program).unwrap();
    let mut command = Command::new(&program);
    let host = Background::spawn(command.args(&INITIALIZE[..3]).current_dir(shell.0));
    wait_for_ready_counts(&shell, &[3]);
    wait_until("the halted validator has exited", || host.list_children().len() == 3);

    fs::remove_file(&program).unwrap();
    shell.write("mojave", "#!/bin/sh\nexit 1\n");
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    send_signal(host.list_children()[0], Signal::KILL);
    shell.run("account open alice");
}

#[test]
fn validator_with_a_wrong_balance_halts_and_stays_down_until_its_data_is_moved_away() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let (shell, root) = (Shell(directory.path()), directory.path().join("mojave-network"));
    create_host(&shell, 1);
    expect_success(shell.0, &INITIALIZE);
    let network = mojave_node::load_network(root.join("genesis.json")).unwrap();
    let mut altered = Network::new(network.genesis.clone()).unwrap();
    altered.genesis.accounts.iter_mut().for_each(|account| account.balance = 0);
    let (store, data_directory) = (shell.0.join("altered-store"), root.join("validators/0-3/data"));
    mojave_node::build_genesis_store(&altered.into(), ShardId(0), &store).unwrap();
    fs::remove_dir_all(&data_directory).unwrap();
    mojave_node::initialize_data_directory(
        &network,
        network.validators().last().unwrap(),
        &data_directory,
        &store,
    )
    .unwrap();

    let run_host = |check: &dyn Fn(&Background)| {
        let mut host = Background::spawn(create_command(shell.0, &INITIALIZE[..3]).env("RUST_LOG", "error"));
        check(&host);
        send_signal(host.child.id(), Signal::TERM);
        host.wait().1
    };
    for expected_message in ["header", "records an earlier halt"] {
        let log = run_host(&|host| {
            wait_until("the shard has a quorum", || {
                create_command(shell.0, &["status"]).output().unwrap().status.success()
            });
            shell.run("transfer --from treasury --to registrar --amount 1");
            wait_until("the validator has halted", || {
                data_directory.join("halted").exists() && host.list_children().len() == 3
            });
        });
        assert!(log.contains(expected_message) && log.contains("will not be restarted"), "{log}");
    }
    fs::rename(&data_directory, shell.0.join("diverged-data")).unwrap();
    run_host(&|_| wait_for_ready_counts(&shell, &[4]));
}

fn start_host_without_shard_2(shell: &Shell) -> Background {
    create_host(shell, 3);
    start_host_with_partial_shard_2(shell, 0)
}

/// Starts shards 0 and 1, and the first `validator_count` validators of shard 2.
fn start_host_with_partial_shard_2(shell: &Shell, validator_count: u64) -> Background {
    (validator_count..4).for_each(|index| {
        fs::remove_dir_all(shell.0.join(format!("mojave-network/validators/2-{index}"))).unwrap()
    });
    expect_success(shell.0, &INITIALIZE);
    let host = Background::spawn(create_command(shell.0, &INITIALIZE[..3]).env("RUST_LOG", "off"));
    wait_for_ready_counts(shell, &[4, 4, validator_count]);
    host
}

/// Listens on the addresses of shard 2 and never answers, like paused validators.
fn bind_shard_2(shell: &Shell) -> Vec<TcpListener> {
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let validators = network.genesis.committees[2].validators.iter();
    validators.map(|validator| TcpListener::bind(&validator.address).unwrap()).collect()
}

#[test]
fn spread_waits_for_the_unfinished_moves_of_its_buckets() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _host = start_host_without_shard_2(&shell);
    shell.run("plan submit 0 3 6 9 --to 1 --no-wait");
    let spread = shell.run("plan spread 0 3 6 9");
    assert!(shell.run("plan show")["moves"][0].is_null());
    let destinations: Vec<_> =
        spread["moves"].as_array().unwrap().iter().map(|route| &route["destination"]).collect();
    assert_eq!(destinations, [0, 0]);
}

#[test]
fn spread_continues_after_an_earlier_move_is_aborted() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    // A move to shard 2 waits for its missing validator for the whole grace period.
    create_host_with_settings(&shell, 3, "[parameters]\nstaging_grace_ms = 3600000");
    let _host = start_host_with_partial_shard_2(&shell, 3);
    let mut submit = Background::start(shell.0, &split_words("plan submit 3 --to 2"));
    submit.read_until("moving 1 buckets");
    let mut spread = Background::start(shell.0, &split_words("plan spread 0 2 3"));
    spread.read_until("moving 1 buckets");
    shell.run("plan abort 0");
    let (is_success, output) = spread.wait();
    assert!(is_success && output.contains("moved 1 buckets"), "{output}");
    let (is_success, output) = submit.wait();
    assert!(!is_success && output.contains("were aborted"), "{output}");
}

#[test]
fn spread_subtracts_unrelated_moves_from_the_concurrency_limit() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_host_with_settings(&shell, 3, "[parameters]\nmax_concurrent_moves = 2");
    let _host = start_host_with_partial_shard_2(&shell, 0);
    shell.run("plan submit 12 --to 2 --no-wait");
    assert_eq!(shell.run("plan spread 0 3 6 9")["moves"].as_array().unwrap().len(), 2);
    assert!(shell.run("plan spread 0 3 6 9 --preview")["moves"][0].is_null());
    assert!(shell.run("plan spread 15 18 21 24 --preview")["rejection"].is_null());
}

#[test]
fn submit_to_the_source_of_an_unfinished_move_fails() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _host = start_host_without_shard_2(&shell);
    shell.run("plan submit 3 --to 2 --no-wait");
    shell.expect_error("plan submit 3 --to 0", "bucket 3 is moving from shard 0 to shard 2");
}

#[test]
fn spread_plans_from_the_view_after_its_wait_for_a_silent_shard() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _host = start_host_without_shard_2(&shell);
    let listeners = bind_shard_2(&shell);
    let mut spread = Background::start(shell.0, &split_words("plan spread 0 3 6 9"));
    // The command is waiting for shard 2 by then.
    std::thread::sleep(Duration::from_secs(2));
    shell.run("plan submit 0 3 6 9 --to 1");
    drop(listeners);
    let (is_success, output) = spread.wait();
    assert!(is_success && output.contains("moved 2 buckets"), "{output}");
}

#[test]
fn spread_does_not_await_a_silent_shard_for_an_unlimited_timeout() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _host = start_host_without_shard_2(&shell);
    let _listeners = bind_shard_2(&shell);
    let mut spread = Background::start(shell.0, &split_words("plan spread 0 3 6 9 --timeout 1000000"));
    wait_until("the spread exits", || spread.child.try_wait().unwrap().is_some());
    let (is_success, output) = spread.wait();
    assert!(is_success && output.contains("moved 2 buckets"), "{output}");
}

#[test]
fn plans_avoid_a_stopped_shard_and_the_planner_aborts_a_move_to_it() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _host = start_host_without_shard_2(&shell);

    let spread = shell.run("plan spread 0 3 6 9");
    let destinations: Vec<_> =
        spread["moves"].as_array().unwrap().iter().map(|route| &route["destination"]).collect();
    assert_eq!(destinations, [1, 1]);
    shell.expect_error("plan submit 12 --to 2 --timeout 8", "1 moves are still in progress");
    // A repeat waits for the same move.
    shell.expect_error("plan submit 12 --to 2 --timeout 8", "1 moves are still in progress");
    let command = "planner --genesis mojave-network/genesis.json --key mojave-network/keys/planner.key";
    let _planner = Background::start(shell.0, &split_words(command));
    wait_until("the move is aborted", || shell.run("plan show")["moves"][0].is_null());
    // The ledger time of the first view was that of genesis, and still no plan was stale.
    let view = shell.run("plan show");
    let rejections: Vec<_> =
        view["verdicts"].as_array().unwrap().iter().map(|verdict| &verdict["rejection"]).collect();
    assert_eq!(rejections, [&Value::Null; 3]);
}

#[test]
fn damaged_genesis_store_is_built_again_for_an_empty_disk() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_host(&shell, 1);
    expect_success(shell.0, &INITIALIZE);
    let paths = shell
        .0
        .join("mojave-network/genesis-stores/0")
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path());
    for path in
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "sst")).collect::<Vec<_>>()
    {
        let mut bytes = fs::read(&path).unwrap();
        bytes[..8].iter_mut().for_each(|byte| *byte ^= 0xff);
        // The other validators of this committee keep their links to the intact table, as on other hosts.
        fs::remove_file(&path).unwrap();
        fs::write(&path, bytes).unwrap();
    }
    fs::remove_dir_all(shell.0.join("mojave-network/validators/0-0/data")).unwrap();
    let _host = Background::spawn(create_command(shell.0, &INITIALIZE[..3]).env("RUST_LOG", "off"));
    wait_for_ready_counts(&shell, &[4]);
}

#[test]
fn damaged_files_stay_until_the_validator_has_recovered() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_host(&shell, 1);
    expect_success(shell.0, &INITIALIZE);
    let data_directory = shell.0.join("mojave-network/validators/0-3/data");
    fs::remove_file(data_directory.join("state/current")).unwrap();
    let keys = [0, 1].map(|index| shell.0.join(format!("mojave-network/validators/0-{index}/validator.key")));
    keys.iter().for_each(|key| fs::rename(key, key.with_extension("hidden")).unwrap());
    let start_host = || Background::spawn(create_command(shell.0, &INITIALIZE[..3]).env("RUST_LOG", "off"));
    let mut host = start_host();
    let copy_path = data_directory.join("damaged-1");
    // The copy's directory exists before the old identity has moved into it.
    wait_until("the directory is reset", || {
        [&copy_path, &data_directory].iter().all(|path| path.join("identity").exists())
    });
    send_signal(host.child.id(), Signal::TERM);
    host.wait();
    assert!(copy_path.join("log").exists());

    keys.iter().for_each(|key| fs::rename(key.with_extension("hidden"), key).unwrap());
    let _host = start_host();
    // The recovery needs rounds, and `mojave status` confirms the clocks for those.
    wait_for_ready_counts(&shell, &[4]);
    wait_until("the damaged files are deleted", || !copy_path.exists());
    assert!(!data_directory.join("unreplaced-1").exists());
}

/// Damages the state of validator 0-3, and makes it larger than the free space by a sparse file. Returns its data directory.
fn damage_oversized_state(shell: &Shell) -> PathBuf {
    let data_directory = shell.0.join("mojave-network/validators/0-3/data");
    fs::remove_file(data_directory.join("state/current")).unwrap();
    let space = rustix::fs::statvfs(shell.0).unwrap();
    let file = fs::File::create(data_directory.join("state/sparse")).unwrap();
    file.set_len(space.f_blocks * space.f_frsize).unwrap();
    data_directory
}

#[test]
fn damaged_files_that_leave_no_space_are_deleted_once_two_peers_offer_a_later_checkpoint() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_host_with_settings(&shell, 1, "[parameters]\nsnapshot_interval_ms = 1000\n");
    expect_success(shell.0, &INITIALIZE);
    let start_host = || Background::spawn(create_command(shell.0, &INITIALIZE[..3]).env("RUST_LOG", "warn"));
    let mut host = start_host();
    wait_for_ready_counts(&shell, &[4]);
    // Each request is in another snapshot interval, so the next start writes the first blocks no more.
    for index in 0..5 {
        shell.run(&format!("account open fan{index}"));
        std::thread::sleep(Duration::from_millis(1100));
    }
    send_signal(host.child.id(), Signal::TERM);
    host.wait();

    // Validator 3 then asks for block 1, whose certificate no peer has.
    for index in 0..4 {
        let archive_directory = shell.0.join(format!("mojave-network/validators/0-{index}/data/archive"));
        fs::read_dir(archive_directory)
            .unwrap()
            .for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
    }
    let data_directory = damage_oversized_state(&shell);
    let _host = start_host();
    wait_for_ready_counts(&shell, &[4]);
    wait_until("the damaged files are deleted", || !data_directory.join("damaged-1").exists());
}

#[test]
fn damaged_files_that_leave_no_space_are_deleted_once_two_peers_have_their_blocks() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_host(&shell, 1);
    expect_success(shell.0, &INITIALIZE);
    let start_host = || Background::spawn(create_command(shell.0, &INITIALIZE[..3]).env("RUST_LOG", "warn"));
    let stop_host = |mut host: Background| {
        send_signal(host.child.id(), Signal::TERM);
        host.wait();
    };
    let host = start_host();
    wait_for_ready_counts(&shell, &[4]);
    shell.run("account open alice");
    wait_for_ready_counts(&shell, &[4]);
    stop_host(host);

    let data_directory = damage_oversized_state(&shell);
    let keys = [0, 1].map(|index| shell.0.join(format!("mojave-network/validators/0-{index}/validator.key")));
    keys.iter().for_each(|key| fs::rename(key, key.with_extension("hidden")).unwrap());
    let (host, copy_path) = (start_host(), data_directory.join("damaged-1"));
    wait_until("the state is moved aside", || copy_path.join("state").exists());
    std::thread::sleep(std::time::Duration::from_secs(3));
    stop_host(host);
    assert!(copy_path.join("state/sparse").exists(), "one peer may be faulty");

    // Validator 3 cannot recover with two peers, so only their heights permit the deletion.
    fs::rename(keys[0].with_extension("hidden"), &keys[0]).unwrap();
    let host = start_host();
    wait_until("the damaged files are deleted", || !copy_path.exists());
    stop_host(host);
    fs::rename(keys[1].with_extension("hidden"), &keys[1]).unwrap();
    let _host = start_host();
    wait_for_ready_counts(&shell, &[4]);
}
