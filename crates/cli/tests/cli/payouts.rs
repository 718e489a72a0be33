//! The identity of payout batches, and output that cannot be written.

use std::time::Duration;

use serde_json::Value;

use crate::support::*;

const PAY_FILE: &str = "transfer --from treasury --file";

fn start_network(shell: &Shell) -> Background {
    let localnet = Background::start_localnet(shell.0, &["--shards", "1", "--no-indexer"]);
    for name in ["a", "b", "c"] {
        shell.run(&format!("account open {name}"));
    }
    localnet
}

fn get_balances(shell: &Shell) -> [u64; 3] {
    ["a", "b", "c"].map(|name| shell.get_balance(name))
}

#[test]
fn batch_is_paid_once_under_any_path_and_a_new_batch_is_never_skipped_silently() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    let march = "to,amount,note\na,100,March\nb,200,March\n";
    shell.write("pay.csv", march);
    let batch = shell.run(&format!("{PAY_FILE} pay.csv"))["batch"].as_str().unwrap().to_owned();

    std::os::unix::fs::symlink("pay.csv", shell.0.join("symbolic.csv")).unwrap();
    assert_eq!(shell.run(&format!("{PAY_FILE} symbolic.csv"))["earlier_count"], 2);
    std::fs::hard_link(shell.0.join("pay.csv"), shell.0.join("hard.csv")).unwrap();
    shell.write("extended-copy.csv", &format!("{march}c,1,March\n"));
    for name in ["hard.csv", "extended-copy.csv"] {
        shell.expect_error(&format!("{PAY_FILE} {name}"), "rows are payments of that batch");
    }
    let replacements = [
        ("to,amount,note\na,100,March\nc,300,March\n", "it lacks 1 of the rows"),
        (march, "it was written after"),
        (&format!("{march}c,300,March\n"), "add --amend or --batch"),
        (&march.replace("March", "April"), "line 2 differs"),
    ];
    for (text, expected_message) in replacements {
        shell.write("pay.csv", text);
        shell.expect_error(&format!("{PAY_FILE} pay.csv"), expected_message);
    }
    assert_eq!(get_balances(&shell), [100, 200, 0]);

    for (arguments, paid_count) in [("--batch april", 2), ("--batch april", 0), ("", 0)] {
        assert_eq!(shell.run(&format!("{PAY_FILE} pay.csv {arguments}"))["paid_count"], paid_count);
    }
    assert_eq!(shell.run(&format!("{PAY_FILE} extended-copy.csv --batch {batch}"))["paid_count"], 1);
    assert_eq!(get_balances(&shell), [200, 400, 1]);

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
    assert_eq!(get_balances(&shell), [200, 400, 2]);
}

#[test]
fn file_that_repeats_the_paid_rows_pays_nothing_until_its_batch_is_chosen() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    let command = format!("{PAY_FILE} pay.csv");
    let with_missing_recipient = format!("to,amount\na,100\n{},5\n", "ab".repeat(16));
    for expected_message in ["line 3: rejected", "it was written after"] {
        shell.write("pay.csv", &with_missing_recipient);
        shell.expect_error(&command, expected_message);
    }
    // A file that is moved over the old one keeps its earlier modification time.
    shell.write("pay.csv", "to,amount\na,100\nb,5\n");
    std::fs::File::open(shell.0.join("pay.csv")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    shell.expect_error(&command, "adds or changes others");
    assert_eq!(get_balances(&shell), [100, 0, 0]);
    shell.run(&format!("{command} --amend"));
    assert_eq!(shell.run(&command)["earlier_count"], 2);

    shell.write("pay.csv", "to,amount\na,100\nc,7\n");
    shell.expect_error(&format!("{command} --amend"), "it lacks 1 of the rows");
    shell.write("pay.csv", "to,amount\na,100\nb,5\nc,7\n");
    shell.expect_error(&command, "adds or changes others");
    shell.run(&format!("{command} --batch next"));
    assert_eq!(get_balances(&shell), [200, 10, 7]);
}

#[test]
fn rows_that_are_added_or_corrected_after_the_record_retention_are_paid() {
    const RETENTION_MS: u64 = 4000;
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_network(shell.0, |parameters| parameters.record_retention_ms = RETENTION_MS);
    let _localnet = start_network(&shell);
    shell.run("transfer --from treasury --to a --amount 100");
    shell.write("pay.csv", "to,amount\nb,10\n");
    let command = "transfer --from a --file pay.csv --amend";
    shell.run(command);
    shell.write("pay.csv", "to,amount\nb,10\nc,2000\n");
    shell.expect_error(command, "line 3: rejected");
    let probe = "transfer --from treasury --to a --amount 0";
    let resend = format!("{probe} --id {}", shell.run(probe)["id"].as_str().unwrap());
    wait_until("the records have expired", || {
        std::thread::sleep(Duration::from_millis(500));
        !create_command(shell.0, &split_words(&resend)).output().unwrap().status.success()
    });

    shell.write("pay.csv", "to,amount\nb,10\nc,20\nb,5\n");
    let preview = shell.run(&format!("{command} --preview"));
    let actions: Vec<&Value> = preview.as_array().unwrap().iter().map(|row| &row["action"]).collect();
    assert_eq!(actions, ["skip", "pay", "pay"]);
    shell.run(command);
    assert_eq!(get_balances(&shell), [65, 15, 20]);
}

#[test]
fn control_characters_of_a_cell_do_not_reach_the_terminal() {
    let directory = tempfile::tempdir().unwrap();
    Shell(directory.path()).write("pay.csv", "to,amount\n\u{1b}[2Ja,1\n");
    let output =
        create_command(directory.path(), &split_words(&format!("{PAY_FILE} pay.csv"))).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 2") && !output.stderr.contains(&0x1b));
}
