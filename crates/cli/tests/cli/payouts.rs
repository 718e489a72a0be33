//! The identity of payout batches, and output that cannot be written.

mod old_journals;

use std::process::Command;
use std::time::Duration;

use mojave_client::{Client, ClientConfig};
use mojave_types::{Height, Operation, ShardId, Step};
use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

const PAY_FILE: &str = "transfer --from treasury --file";
const LOCALNET_ARGUMENTS: [&str; 3] = ["--shards", "1", "--no-indexer"];

fn start_network(shell: &Shell) -> Background {
    let localnet = Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS);
    for name in ["a", "b", "c"] {
        shell.run(&format!("account open {name}"));
    }
    localnet
}

fn get_balances(shell: &Shell) -> [u64; 3] {
    ["a", "b", "c"].map(|name| shell.get_balance(name))
}

/// Copies the stopped network from the directory `source` to `destination`, and starts `mojave-network`.
fn copy_network(shell: &Shell, mut localnet: Background, source: &str, destination: &str) -> Background {
    send_signal(localnet.child.id(), Signal::INT);
    assert!(localnet.wait().0);
    _ = std::fs::remove_dir_all(shell.0.join(destination));
    assert!(
        Command::new("cp").args(["-a", source, destination]).current_dir(shell.0).status().unwrap().success()
    );
    Background::start_localnet(shell.0, &LOCALNET_ARGUMENTS)
}

/// Starts a network whose records expire after a few seconds.
fn start_network_with_short_retention(shell: &Shell) -> Background {
    create_network(shell.0, |parameters| parameters.record_retention_ms = 4000);
    start_network(shell)
}

fn wait_until_records_expire(shell: &Shell) {
    let probe = "transfer --from treasury --to a --amount 0";
    let resend = format!("{probe} --id {}", shell.run(probe)["id"].as_str().unwrap());
    wait_until("the records have expired", || {
        std::thread::sleep(Duration::from_millis(500));
        !create_command(shell.0, &split_words(&resend)).output().unwrap().status.success()
    });
}

#[test]
fn name_alone_identifies_a_batch() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    let march = "to,amount\na,100\nb,200\nc,300\n";
    shell.write("pay.csv", march);
    shell.expect_error(&format!("{PAY_FILE} pay.csv"), "a payout needs --batch NAME");
    assert_eq!(shell.run(&format!("{PAY_FILE} pay.csv --batch march"))["paid_count"], 3);

    shell.write("edited.csv", "to,amount\na,100\nb,210\nc,310\n");
    for (arguments, expected_message) in [
        ("--amend", "there is no batch to amend"),
        ("--amend --preview", "there is no batch to amend"),
        ("--amend --batch mrach", "there is no batch to amend"),
        ("--amend --batch march", "line 3: an earlier run paid 200 instead"),
        ("--batch march --journal-directory other", "the batch has made 3 payments"),
    ] {
        shell.expect_error(&format!("{PAY_FILE} edited.csv {arguments}"), expected_message);
    }

    // A file that is moved over the old one keeps its earlier modification time.
    shell.write("pay.csv", march);
    std::fs::File::open(shell.0.join("pay.csv")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    shell.expect_error(&format!("{PAY_FILE} pay.csv"), "a payout needs --batch NAME");
    shell.write("sorted.csv", "to,amount\nc,300\nb,200\na,100\n");
    for file in ["pay.csv", "sorted.csv"] {
        let command = format!("{PAY_FILE} {file} --batch march --journal-directory other");
        let output = create_command(shell.0, &split_words(&command)).output().unwrap();
        assert!(
            output.status.success() && String::from_utf8_lossy(&output.stderr).contains("nothing was paid")
        );
    }
    assert_eq!(get_balances(&shell), [100, 200, 300]);
    assert_eq!(shell.run(&format!("{PAY_FILE} pay.csv --batch april"))["paid_count"], 3);
    assert_eq!(get_balances(&shell), [200, 400, 600]);
}

#[test]
fn concurrent_runs_from_several_machines_pay_each_row_once() {
    const ROW_COUNT: usize = 1500;
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    shell.write("pay.csv", &format!("to,amount\n{}", "a,1\nb,2\nc,3\n".repeat(ROW_COUNT / 3)));
    shell.write("reversed.csv", &format!("to,amount\n{}", "c,3\nb,2\na,1\n".repeat(ROW_COUNT / 3)));
    let run_concurrently = |batch: &str, files: [&str; 2]| {
        let runs = [0, 1].map(|index| {
            let arguments = format!("{} --batch {batch} --journal-directory machine-{index}", files[index]);
            Background::start(shell.0, &split_words(&format!("{PAY_FILE} {arguments}")))
        });
        runs.map(|mut run| run.wait())
    };
    let results = run_concurrently("equal", ["pay.csv", "pay.csv"]);
    assert!(results.iter().all(|(is_success, _)| *is_success), "{results:?}");
    let parse_paid_count = |(_, output): &(bool, String)| split_words(output)[1].parse::<usize>().unwrap();
    assert_eq!(results.iter().map(parse_paid_count).sum::<usize>(), ROW_COUNT, "{results:?}");
    assert_eq!(get_balances(&shell), [500, 1000, 1500]);

    let results = run_concurrently("reordered", ["pay.csv", "reversed.csv"]);
    assert!(results.iter().any(|(is_success, _)| *is_success), "{results:?}");
    assert_eq!(get_balances(&shell), [1000, 2000, 3000]);
}

/// Returns the time in the id of each payout, and the ledger time of its block.
fn read_payout_times_ms(shell: &Shell, payout_count: usize) -> Vec<(u64, u64)> {
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let client = Client::connect(network, ClientConfig::default(), None).unwrap();
    let (mut times_ms, mut height) = (Vec::new(), Height(1));
    while times_ms.len() < payout_count {
        for block in client.get_blocks(ShardId(0), height).wait().unwrap() {
            let payouts = (block.entries.iter()).filter(|entry| {
                matches!(entry.step, Step::Request { operation: Operation::Payout { .. }, .. })
            });
            let header = &block.certificate.header;
            times_ms.extend(payouts.map(|entry| (entry.key.id.timestamp_ms(), header.ledger_time_ms)));
            height = header.height + 1;
        }
    }
    times_ms
}

#[test]
fn long_payout_outlasts_a_timeout_and_its_ids_follow_the_clock() {
    const ROW_COUNT: usize = 20_000;
    const TIMEOUT_S: u64 = 5;
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let localnet = start_network(&shell);
    let children = localnet.list_children();
    shell.write("pay.csv", &format!("to,amount\n{}", "a,1\n".repeat(ROW_COUNT)));
    let command = format!("{PAY_FILE} pay.csv --batch march --timeout {TIMEOUT_S}");
    let mut run = Background::start(shell.0, &split_words(&command));
    wait_until("a payment has arrived", || shell.get_balance("a") > 0);
    children.iter().for_each(|pid| send_signal(*pid, Signal::STOP));
    std::thread::sleep(Duration::from_secs(TIMEOUT_S + 1));
    children.iter().for_each(|pid| send_signal(*pid, Signal::CONT));
    let (is_success, output) = run.wait();
    assert!(is_success && output.contains(&format!("paid      {ROW_COUNT} of")), "{output}");
    assert_eq!(shell.get_balance("a"), ROW_COUNT as u64);

    // Ids with the time of the batch would become frozen during a long run.
    let times_ms = read_payout_times_ms(&shell, ROW_COUNT);
    let (_, first_block_time_ms) = times_ms[0];
    assert!(times_ms.iter().any(|(id_time_ms, _)| *id_time_ms > first_block_time_ms));
}

#[test]
fn payments_that_a_restore_has_lost_are_made_again() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let localnet = start_network(&shell);
    let command = format!("{PAY_FILE} pay.csv --batch march --journal-directory journals");
    shell.write("pay.csv", "to,amount\na,100\n");
    shell.run(&command);
    let localnet = copy_network(&shell, localnet, "mojave-network", "backup");
    shell.write("pay.csv", "to,amount\nb,200\na,100\n");
    assert_eq!(shell.run(&command)["paid_count"], 1);

    let _localnet = copy_network(&shell, localnet, "backup", "mojave-network");
    assert_eq!(get_balances(&shell), [100, 0, 0]);
    assert_eq!(shell.run(&command)["paid_count"], 1);
    assert_eq!(get_balances(&shell), [100, 200, 0]);
}

#[test]
fn rows_that_are_added_or_corrected_after_the_record_retention_are_paid() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network_with_short_retention(&shell);
    shell.run("transfer --from treasury --to a --amount 100");
    shell.write("pay.csv", "to,amount\nb,10\n");
    shell.run("transfer --from a --file pay.csv --batch march");
    let command = "transfer --from a --file pay.csv --batch march --amend";
    shell.write("pay.csv", &format!("to,amount\nb,10\nc,2000\n{},5\n", "ab".repeat(16)));
    shell.expect_error(command, "line 3: rejected: the balance is too low");
    shell.expect_error(command, "line 4: rejected: the recipient or seller does not exist");
    wait_until_records_expire(&shell);

    std::fs::remove_dir_all(shell.0.join("mojave-network/payouts")).unwrap();
    shell.write("pay.csv", "to,amount\nb,10\nc,20\nb,5\n");
    let preview = shell.run(&format!("{command} --preview"));
    let actions: Vec<&Value> = preview.as_array().unwrap().iter().map(|row| &row["action"]).collect();
    assert_eq!(actions, ["skip", "pay", "pay"]);
    shell.run(command);
    assert_eq!(get_balances(&shell), [65, 15, 20]);
}

#[test]
fn unique_reference_is_a_duplicate_after_the_record_retention() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network_with_short_retention(&shell);
    let command = "transfer --from treasury --to b --amount 7 --reference ch_1 --unique-reference --json";
    expect_success(shell.0, &split_words(command));
    wait_until_records_expire(&shell);
    shell.expect_error(command, "duplicate_reference");
    assert_eq!(get_balances(&shell), [0, 7, 0]);
}

#[test]
fn new_batch_above_the_available_balance_pays_nothing() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    shell.run("transfer --from treasury --to a --amount 1000");
    let until_ms = mojave_network::read_wall_clock() / 1000 + 3_600_000;
    shell.run(&format!("funds hold --from a --to c --amount 600 --until-ms {until_ms}"));
    let command = "transfer --from a --file pay.csv --batch march";
    shell.write("pay.csv", "to,amount\nb,300\nb,101\n");
    shell.expect_error(command, "the file pays 401, but the available balance is 400");
    assert_eq!(get_balances(&shell), [1000, 0, 0]);
    shell.write("pay.csv", "to,amount\nb,300\nb,100\n");
    assert_eq!(shell.run(command)["paid_count"], 2);
}

#[test]
fn ambiguous_file_is_paid_only_with_its_total() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    shell.write("pay.csv", "to,quantity,amount\na,2,500\nb,3,40\n");
    let command = format!("{PAY_FILE} pay.csv --batch march");
    shell.expect_error(&command, "line 2: the amount is \"500\", but \"2,500\" may be meant");
    shell.expect_error(&format!("{command} --total 2540"), "add up to 540, but --total is 2540");
    shell.expect_error("transfer --from treasury --to a --amount 1 --total 2", "cannot be used with");
    assert_eq!(get_balances(&shell), [0, 0, 0]);
    shell.run(&format!("{command} --total 540"));

    std::fs::write(shell.0.join("pay.csv"), b"to,amount\nc,\xa325.00\n").unwrap();
    let command = format!("{PAY_FILE} pay.csv --batch april");
    shell.expect_error(&command, "--encoding");
    shell.expect_error(&format!("{command} --encoding windows-1252"), "needs --decimals");
    shell.run(&format!("{command} --encoding windows-1252 --decimals 2"));
    assert_eq!(get_balances(&shell), [500, 40, 2500]);
}

#[test]
fn output_that_cannot_be_written_is_reported() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    let command = split_words("transfer --from treasury --to c --amount 1 --proof /dev/full");
    let output = create_command(shell.0, &command).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("settled"));
    assert_eq!(output.status.code(), Some(74));

    let full_device = || std::fs::File::create("/dev/full").unwrap();
    for command in ["transfer --from treasury --to c --amount 1", "account open d"] {
        let status = create_command(shell.0, &split_words(command)).stderr(full_device()).status().unwrap();
        assert_eq!(status.code(), Some(74));
    }
    shell.expect_error(
        "transfer --from a --to c --amount 1 --proof mojave-network/keys/c.key",
        "is a key file",
    );
    assert_eq!(get_balances(&shell), [0, 0, 1]);
}

#[test]
fn control_characters_of_a_cell_do_not_reach_the_terminal() {
    let directory = tempfile::tempdir().unwrap();
    Shell(directory.path()).write("pay.csv", "to,amount\n\u{1b}[2Ja,1\n");
    let output =
        create_command(directory.path(), &split_words(&format!("{PAY_FILE} pay.csv"))).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 2") && !output.stderr.contains(&0x1b));
}
