//! A network of protocol 5 after a proposal, a handover of validator 1-3 and a restore, with its archive and its index.
//!
//! Alice made one round of purchases before the handover, one after it and one after the restore. Each has its proofs.
//! Records never expire, so no outcome depends on the date.

use std::fs;
use std::path::Path;

use mojave_fixtures::{ADVICE, FIXTURE_VERSION, get_fixture_path, list_fixture_paths};
use mojave_testbed::NetworkSpec;
use mojave_types::{ShardEvent, Status, Step};
use rustix::process::Signal;
use serde_json::Value;

use super::{
    LOCALNET_ARGUMENTS, assert_disks_were_intact, pack_directory, read_archived_blocks, run_tar,
    stop_localnet,
};
use crate::support::*;

const ARCHIVE_NAME: &str = "reconfigured-network.tar.xz";
const ROUND_COUNT: u64 = 3;
const RECORD_RETENTION_MS: u64 = 30 * 365 * 24 * 3_600_000;
const ACCOUNTS: [&str; 4] = ["alice", "carol", "promoter", "registrar"];
const NEW_MEMBER_PATH: &str = "mojave-network/validators/1-3";

fn start_command(shell: &Shell, line: &str) -> Background {
    Background::start(shell.0, &split_words(line))
}

fn start_host(shell: &Shell, directory: &str) -> Background {
    start_command(shell, &format!("host --directory {directory} --archive mojave-network/archive"))
}

#[track_caller]
fn wait_for_success(mut command: Background) {
    let (is_success, output) = command.wait();
    assert!(is_success, "{output}");
}

fn stop_host(host: Background) {
    send_signal(host.child.id(), Signal::TERM);
    wait_for_success(host);
}

fn build_top_up(round: u64) -> String {
    format!(
        "transfer --from treasury --to alice --amount 20000 --reference top-up-{round} --unique-reference"
    )
}

/// Pays Alice 20,000. Her cart buys two seats and pays Carol 500, of which the controller takes 200.
fn run_round(shell: &Shell, round: u64) {
    shell.run(&format!("{} --proof top-up-{round}.json", build_top_up(round)));
    let command = format!("cart --from alice --proof cart-{round}.json");
    let legs = ["buy promoter/1 --count 2 --max-total 12000", "pay --to carol --amount 500"];
    expect_success(shell.0, &[&split_words(&command)[..], &legs].concat());
    // The payments of the legs follow the cart's outcome.
    wait_until("the legs are paid", || {
        ["carol", "promoter"].map(|name| shell.get_balance(name)) == [round * 300 + 200, round * 9800]
    });
    shell.run(&format!("control debit carol --from registrar --amount 200 --proof debit-{round}.json"));
}

/// Returns the host of the new validator 1-3, which runs in the directory `member`.
fn replace_member(shell: &Shell) -> Background {
    let address = format!("{}.1:7400", create_random_subnet());
    let mut joining =
        start_command(shell, &format!("member join 1-3={address} --directory member --exchange exchange"));
    let output = joining.read_until("waiting");
    let candidate = output.lines().find_map(|line| line.strip_prefix("candidate ")).unwrap();
    let mut operator =
        start_command(shell, &format!("member replace {candidate} --key operator --exchange exchange"));
    let digest = operator.read_until("plan  ").split_whitespace().last().unwrap().to_owned();
    let approval = format!("member approve --directory mojave-network --exchange exchange --plan {digest}");
    wait_for_success(start_command(shell, &approval));
    wait_for_success(joining);
    let host = start_host(shell, "member");
    wait_for_success(operator);
    host
}

fn list_shard_values(report: &Value, name: &str) -> [u64; 2] {
    [0, 1].map(|shard| report["shards"][shard][name].as_u64().unwrap())
}

fn write_archive(archive: &Path) {
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell(directory.path());
    create_network_from_spec(shell.0, |spec| {
        *spec = NetworkSpec::for_loopback("test", 2, 4).unwrap();
        spec.hosts.parameters.record_retention_ms = RECORD_RETENTION_MS;
    });
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    shell.run("account open alice");
    shell.run("account open promoter");
    shell.run("account open carol --controller registrar --block issuing");
    shell.run("plan submit alice promoter carol --to 0");
    shell.run("plan submit alice --to 1");
    shell.run("ticket issue --from promoter --event 1 --count 20 --price 5000");
    let validator_keys = [0, 1, 2].map(|index| format!("mojave-network/validators/0-{index}/validator.key"));
    shell.run("proposal create fee.json --set fee_bps=200");
    for key in validator_keys.iter().map(String::as_str).chain(["operator"]) {
        shell.run(&format!("proposal approve fee.json --key {key}"));
    }
    shell.run("proposal submit fee.json");
    run_round(&shell, 1);
    let host = replace_member(&shell);
    run_round(&shell, 2);
    stop_localnet(localnet);
    stop_host(host);
    fs::remove_dir_all(shell.0.join(NEW_MEMBER_PATH)).unwrap();
    fs::rename(shell.0.join("member/validators/1-3"), shell.0.join(NEW_MEMBER_PATH)).unwrap();

    let restored_heights = list_shard_values(&shell.run("restore --directory mojave-network"), "height");
    remove_validator_data(&shell, "data.before-restore-1");
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    // The restore from the archive then starts from a checkpoint, and executes the last round again.
    wait_until("the archive has a checkpoint of the restored shards", || {
        let heights = list_shard_values(
            &shell.run("restore --dry-run --directory mojave-network"),
            "checkpoint_height",
        );
        heights.iter().zip(restored_heights).all(|(height, restored_height)| *height > restored_height)
    });
    run_round(&shell, ROUND_COUNT);
    for name in ACCOUNTS {
        shell.write(&format!("{name}-statement.json"), &read_statement(&shell, name).to_string());
    }
    wait_until("the network is idle and archived", || {
        let heights = list_shard_values(&shell.run("restore --dry-run --directory mojave-network"), "height");
        std::thread::sleep(std::time::Duration::from_secs(5));
        heights == list_shard_values(&shell.run("status"), "height")
    });
    stop_localnet(localnet);
    ["member", "exchange"].iter().for_each(|name| fs::remove_dir_all(shell.0.join(name)).unwrap());
    pack_directory(&shell, archive);
}

fn remove_validator_data(shell: &Shell, name: &str) {
    for entry in shell.0.join("mojave-network/validators").read_dir().unwrap() {
        fs::remove_dir_all(entry.unwrap().path().join(name)).unwrap();
    }
}

/// Returns the account's entries up to its present balance, newest first.
fn read_statement(shell: &Shell, name: &str) -> Value {
    let (balance, mut statement) = (shell.get_balance(name).to_string(), Value::Null);
    wait_until("the index has the account's balance", || {
        // The command fails while the index is migrated, or lags.
        let output = create_command(shell.0, &["statement", name, "--json"]).output().unwrap();
        statement = serde_json::from_slice(&output.stdout).unwrap_or_default();
        statement[0]["balance"] == balance.as_str()
    });
    statement
}

/// Starts the network on free addresses. That of the new member is signed, so the member has to announce another.
fn start_network(shell: &Shell) -> Background {
    let (path, subnet) = (shell.0.join("mojave-network/genesis.json"), create_random_subnet());
    let mut genesis = mojave_node::load_network(&path).unwrap().genesis.clone();
    let validators = genesis.committees.iter_mut().flat_map(|committee| &mut committee.validators);
    validators.zip(7400..).for_each(|(validator, port)| validator.address = format!("{subnet}.1:{port}"));
    mojave_node::save_genesis(&path, &genesis).unwrap();
    fs::rename(shell.0.join(NEW_MEMBER_PATH), shell.0.join("stopped")).unwrap();
    let host = start_host(shell, "mojave-network");
    wait_until("shard 0 answers", || {
        create_command(shell.0, &["plan", "show"]).output().unwrap().status.success()
    });
    shell.run(&format!("proposal announce {subnet}.2:7400 --key stopped/validator.key --timeout 120"));
    stop_host(host);
    fs::rename(shell.0.join("stopped"), shell.0.join(NEW_MEMBER_PATH)).unwrap();
    Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS)
}

/// Returns the request id of each verified proof of `round`.
fn verify_proofs(shell: &Shell, round: u64) -> [String; 3] {
    ["top-up", "cart", "debit"].map(|name| {
        let outcome = shell.run(&format!("verify {name}-{round}.json"));
        assert_eq!(outcome["status"], "settled");
        outcome["id"].as_str().unwrap().to_owned()
    })
}

fn assert_state(shell: &Shell, round_count: u64) {
    assert_eq!(
        ACCOUNTS.map(|name| shell.get_balance(name)),
        [9500, 300, 9800, 200].map(|amount| amount * round_count)
    );
    assert_eq!(shell.run("ticket show alice").as_array().unwrap().len() as u64, 2 * round_count);
    assert_eq!(shell.run("ticket show-event promoter/1")["unsold_count"], 20 - 2 * round_count);
    let audit = shell.run("audit --accounts");
    assert_eq!(audit["held"], audit["supply"]);
}

fn check_network(shell: &Shell) {
    let request_ids = Vec::from_iter((1..=ROUND_COUNT).map(|round| verify_proofs(shell, round)));
    let localnet = start_network(shell);

    assert_state(shell, ROUND_COUNT);
    assert_eq!(shell.run("account show alice")["shard"], 1);
    assert_eq!(shell.run("proposal show")["settings"]["parameters"]["fee_bps"], 200);
    let controls = shell.run("control show carol");
    assert_eq!(controls["controller"], shell.run("account show registrar")["account"]);
    assert_eq!(controls["restrictions"]["blocks_issuing"], true);
    for name in ACCOUNTS {
        let saved: Vec<Value> = serde_json::from_str(&shell.read(&format!("{name}-statement.json"))).unwrap();
        let statement = read_statement(shell, name);
        assert_eq!(statement.as_array().unwrap().len(), saved.len(), "{statement}");
        for (index, row) in saved.iter().enumerate() {
            // A later release may add columns.
            let has_columns =
                row.as_object().unwrap().iter().all(|(key, value)| statement[index][key] == *value);
            assert!(has_columns, "expected {row}, got {}", statement[index]);
        }
    }
    let blocks = read_archived_blocks(shell);
    let entries = blocks.iter().flat_map(|block| &block.entries);
    let settled = entries.filter(|entry| entry.status == Status::Settled && entry.step != Step::Replay);
    assert_eq!(settled.count() as u64, 4 + 3 * ROUND_COUNT);
    let mut events = blocks.iter().flat_map(|block| &block.events);
    assert!(events.clone().any(|event| matches!(event, ShardEvent::CommitteeEnded(_))));
    assert!(events.any(|event| matches!(event, ShardEvent::CheckpointCertified { .. })));
    shell.run("archive verify --wait 120");

    for (round, [top_up_id, cart_id, _]) in (1..).zip(&request_ids) {
        assert_eq!(shell.run(&format!("{} --id {top_up_id}", build_top_up(round)))["status"], "settled");
        shell.expect_error(&format!("{} --json", build_top_up(round)), "duplicate_reference");
        let seats = &shell.run(&format!("request alice {cart_id}"))["seats"];
        assert_eq!(*seats, serde_json::json!([2 * round - 1, 2 * round]));
    }
    run_round(shell, ROUND_COUNT + 1);
    verify_proofs(shell, ROUND_COUNT + 1);
    assert_state(shell, ROUND_COUNT + 1);
    ACCOUNTS.iter().for_each(|name| _ = read_statement(shell, name));
    stop_localnet(localnet);
    assert_disks_were_intact(shell);
}

#[test]
fn reconfigured_network_format_is_pinned() {
    let _lock = lock_machine();
    if std::env::var_os("UPDATE_NETWORK_FIXTURE").is_some() {
        write_archive(&get_fixture_path(FIXTURE_VERSION, ARCHIVE_NAME));
    }
    for archive in list_fixture_paths(ARCHIVE_NAME) {
        for has_disks in [true, false] {
            // The test harness shows this only after a failure.
            println!("This release must open {} with has_disks = {has_disks}. {ADVICE}", archive.display());
            let directory = tempfile::tempdir().unwrap();
            let shell = Shell(directory.path());
            run_tar(shell.0, &archive, &["--no-same-owner", "-x"]);
            if !has_disks {
                remove_validator_data(&shell, "data");
                fs::remove_dir_all(shell.0.join("mojave-network/genesis-stores")).unwrap();
                assert_eq!(shell.run("restore --directory mojave-network")["generation"], 2);
            }
            check_network(&shell);
        }
    }
}
