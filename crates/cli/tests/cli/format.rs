//! The network directory of each format version, which every later release must open.

mod killed_network;
mod reconfigured_network;
mod released_volumes;
mod restored_network;

use std::path::Path;
use std::process::Command;
use std::time::Duration;

use mojave_client::{Client, ClientConfig};
use mojave_fixtures::{ADVICE, get_fixture_path};
use mojave_types::{CertifiedBlock, Height, ProtocolVersion, ShardEvent, Status};
use rustix::process::Signal;

use crate::support::{Background, Shell, lock_machine, send_signal, wait_until};

const ARCHIVE_NAME: &str = "network.tar.xz";
const LOCALNET_ARGUMENTS: [&str; 3] = ["--shards", "2", "--no-planner"];
const PAYOUT_COMMAND: &str = "transfer --from treasury --file payouts.csv";

/// Returns the command that continues the batch of `payouts.csv`. A release without names called it by its id.
fn build_payout_command(shell: &Shell) -> String {
    let Ok(journal) = std::fs::read_to_string(shell.0.join("payouts.csv.journal")) else {
        return format!("{PAYOUT_COMMAND} --batch fixture --new-batch");
    };
    let header: serde_json::Value = serde_json::from_str(journal.lines().next().unwrap()).unwrap();
    let id = header["batch"]["id"].as_str().unwrap();
    shell.expect_error(PAYOUT_COMMAND, &format!("ran this file as --batch {id:?}"));
    format!("{PAYOUT_COMMAND} --batch {id}")
}

fn run_tar(directory: &Path, archive: &Path, arguments: &[&str]) {
    let status = Command::new("tar").current_dir(directory).arg("-Jf").arg(archive).args(arguments).status();
    assert!(status.unwrap().success(), "tar {arguments:?} failed on {}", archive.display());
}

fn stop_localnet(mut localnet: Background) {
    send_signal(localnet.child.id(), Signal::INT);
    assert!(localnet.wait().0);
}

/// Leaves one part of the history in the flushed state, and the other only in the logs.
fn write_archive(archive: &Path) {
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell(directory.path());
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    shell.run("account open alice --recovery-key alice-recovery");
    shell.run("account open promoter");
    shell.run("plan submit alice promoter --to 0");
    shell.run("transfer --from treasury --to alice --amount 50000 --proof proof.json");
    shell.run("ticket issue --from promoter --event 1 --count 10 --price 5000");
    shell.run("ticket buy promoter/1 --from alice --count 3 --max-total 15000");
    shell.run("plan submit alice --to 1");
    shell.run("ticket list promoter/1/2 --from alice --price 6000");
    std::thread::sleep(Duration::from_millis(mojave_types::Parameters::default().snapshot_interval_ms));
    shell.run("transfer --from alice --to promoter --amount 1");
    shell.run("ticket redeem promoter/1/3 --from alice");
    shell.write("payouts.csv", "to,amount\nalice,20\npromoter,300\n");
    shell.run(&build_payout_command(&shell));
    shell.run("audit --accounts");
    stop_localnet(localnet);
    pack_directory(&shell, archive);
}

fn pack_directory(shell: &Shell, archive: &Path) {
    std::fs::create_dir_all(archive.parent().unwrap()).unwrap();
    let exclusions = ["--exclude=logs/*", "--exclude=LOG*", "--exclude=*.spare"];
    run_tar(
        shell.0,
        archive,
        &[&exclusions[..], &["--owner=0", "--group=0", "--sort=name", "-c", "."]].concat(),
    );
}

/// Returns the verified blocks of all shards, from the first to at least the newest at the time of the call.
fn read_archived_blocks(shell: &Shell) -> Vec<CertifiedBlock> {
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let client = Client::connect(network.clone(), ClientConfig::default(), None).unwrap();
    let (status, mut all_blocks) = (shell.run("status"), Vec::new());
    for shard in network.shards() {
        let mut blocks = Vec::new();
        while (blocks.len() as u64) < status["shards"][shard.index()]["height"].as_u64().unwrap() {
            blocks.extend(client.get_blocks(shard, Height(blocks.len() as u64 + 1)).wait().unwrap());
        }
        assert!(
            blocks.iter().zip(1..).all(|(block, height)| block.certificate.header.height == Height(height))
        );
        all_blocks.extend(blocks);
    }
    all_blocks
}

fn check_activation(shell: &Shell) {
    let latest = ProtocolVersion::LATEST.0;
    shell.expect_error(&format!("protocol activate {}", latest + 1), "do not support protocol");
    shell.expect_error(&format!("protocol activate {latest} --ignore 9-9"), "must name validators");
    for _ in 0..2 {
        shell.run(&format!("protocol activate {latest}"));
    }
    wait_until("every validator runs the latest protocol", || {
        let versions = shell.run("protocol show");
        assert_eq!(versions["active_protocol"], latest);
        versions["validators"].as_array().unwrap().iter().all(|row| row["active_protocol"] == latest)
    });
    shell.expect_error("protocol activate 1", "version_not_higher");
    shell.run("plan submit promoter --to 1");
    shell.run("transfer --from promoter --to alice --amount 1");
}

fn check_archive(archive: &Path) {
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell(directory.path());
    run_tar(shell.0, archive, &["--no-same-owner", "-x"]);
    shell.run("verify proof.json");
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);

    assert_eq!(["alice", "promoter"].map(|name| shell.get_balance(name)), [35_019, 15_301]);
    assert_eq!(shell.run("account show alice")["shard"], 1);
    assert_eq!(shell.run("ticket show-event promoter/1")["unsold_count"], 7);
    let tickets = shell.run("ticket show alice");
    assert_eq!([0, 1, 2].map(|index| &tickets[index]["state"]), ["held", "listed", "redeemed"]);
    let blocks = read_archived_blocks(&shell);
    let entries = blocks.iter().flat_map(|block| &block.entries);
    assert_eq!(entries.filter(|entry| entry.status == Status::Settled).count(), 10);
    let mut events = blocks.iter().flat_map(|block| &block.events);
    assert!(events.any(|event| matches!(event, ShardEvent::MoveStarted { .. })));

    shell.run("ticket buy promoter/1 --from promoter --seller alice --seats 2 --max-total 6000");
    shell.run("plan submit alice --to 0");
    shell.run("account freeze --from alice-recovery");
    assert_eq!(["alice", "promoter"].map(|name| shell.get_balance(name)), [41_019, 9301]);
    check_activation(&shell);
    assert_eq!(shell.run(&build_payout_command(&shell))["earlier_count"], 2);
    assert_eq!(["alice", "promoter"].map(|name| shell.get_balance(name)), [41_020, 9300]);
    let audit = shell.run("audit --accounts");
    assert_eq!(audit["held"], audit["supply"]);
    stop_localnet(localnet);
    assert_disks_were_intact(&shell);
}

fn assert_disks_were_intact(shell: &Shell) {
    for entry in shell.0.join("mojave-network/logs").read_dir().unwrap() {
        let log = std::fs::read_to_string(entry.unwrap().path()).unwrap();
        assert!(!log.contains("the disk is lost") && !log.contains("the log is incomplete"), "{log}");
    }
}

#[test]
fn network_directory_format_is_pinned() {
    let _lock = lock_machine();
    if std::env::var_os("UPDATE_NETWORK_FIXTURE").is_some() {
        write_archive(&get_fixture_path(mojave_fixtures::FIXTURE_VERSION, ARCHIVE_NAME));
    }
    for archive in mojave_fixtures::list_fixture_paths(ARCHIVE_NAME) {
        // The test harness shows this only after a failure.
        println!("This release must open {}. {ADVICE}", archive.display());
        check_archive(&archive);
    }
}
