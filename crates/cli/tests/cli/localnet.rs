//! `mojave localnet`.

use std::path::Path;

use mojave_client::{Client, ClientConfig, KeyFile};
use mojave_types::{BUCKET_COUNT, BucketId, Operation, Query, Status};
use rustix::process::Signal;

use crate::support::*;

fn connect_client(network_directory: &Path) -> Client {
    let network = mojave_node::load_network(network_directory.join("genesis.json")).unwrap();
    Client::connect(network, ClientConfig::default(), None).unwrap()
}

#[test]
fn two_networks_run_at_once_and_one_resumes_after_ctrl_c() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let mut first = Background::start_localnet(directory.path(), &["--shards", "2"]);
    let _second = Background::start_localnet(directory.path(), &["--shards", "1", "--network", "second"]);
    expect_failure(directory.path(), &["localnet"], "is already running");

    let first_directory = directory.path().join("mojave-network");
    let client = connect_client(&first_directory);
    let treasury = KeyFile::load(first_directory.join("keys/treasury.key")).unwrap();
    let to = client.network().genesis.registrar;
    let request =
        client.sign(treasury.account.unwrap(), &treasury.secret_key, Operation::Transfer { to, amount: 7 });
    assert_eq!(client.submit(request).wait().unwrap().status(), Status::Settled);

    let children = first.list_children();
    assert!(children.len() >= 10, "8 validators, the archiver and the planner, got {children:?}");
    send_signal(first.child.id(), Signal::INT);
    assert!(first.wait().0);
    assert!(children.iter().all(|pid| read_process_state(*pid).is_none()));

    let _resumed = Background::start_localnet(directory.path(), &[]);
    assert_eq!(client.get_account(to).wait().unwrap().unwrap().balance, 7);
}

#[test]
fn more_scans_than_the_validators_can_queue_all_succeed_on_an_idle_shard() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let _localnet = Background::start_localnet(directory.path(), &["--shards", "1"]);
    let client = connect_client(&directory.path().join("mojave-network"));
    let start_read =
        |bucket| client.read(Query::Accounts { bucket: BucketId(bucket), after: None, limit: 64 });
    for read in (0..BUCKET_COUNT as u16).map(start_read).collect::<Vec<_>>() {
        read.wait().unwrap();
    }
}

#[test]
fn a_directory_with_other_files_is_left_alone() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("notes.txt"), "text").unwrap();
    expect_failure(directory.path(), &["localnet", "--network", "."], "is not empty");
    expect_failure(directory.path(), &["localnet", "--validators-per-shard", "5"], "must be 3f+1");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[test]
fn interrupted_first_start_is_resumed_and_a_killed_validator_is_restarted() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_network(shell.0, |_| {});
    std::fs::remove_file(shell.0.join("mojave-network/genesis.json")).unwrap();
    shell.write("mojave-network/initializing", "");
    let mut localnet = Background::start_localnet(shell.0, &["--shards", "1"]);
    // With two of the four gone, nothing would commit.
    for pid in &localnet.list_children()[..2] {
        assert_eq!(std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap(), "mojave\n");
        send_signal(*pid, Signal::KILL);
        localnet.read_until("restarts in");
    }
    shell.run("account open alice");
}
