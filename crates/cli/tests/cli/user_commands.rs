//! The commands of users, operators and auditors, on a network with one lying validator per committee.

use serde_json::Value;

use crate::support::{Background, Shell, lock_machine, split_words, wait_until};

#[test]
fn commands_cover_a_show_from_opening_accounts_to_the_audit() {
    let _lock = lock_machine();
    let directory = tempfile::tempdir().unwrap();
    let shell = Shell(directory.path());
    shell.expect_error("status", "start `mojave localnet`");
    let localnet =
        Background::start_localnet(shell.0, &["--shards", "2", "--no-planner", "--byzantine", "lie"]);

    shell.run("account open alice --recovery-key alice-recovery");
    shell.run("account open bob");
    shell.run("account open promoter");
    shell.expect_error("account open bob", "already belongs to account");
    check_transfers(&shell);
    check_plans(&shell);
    check_tickets(&shell);
    check_keys(&shell);
    check_payouts(&shell);

    let audit = shell.run("audit --accounts");
    assert_eq!((&audit["held"], &audit["supply"]["tickets"]), (&audit["supply"], &Value::from(10)));
    assert_eq!(shell.run("status")["shards"].as_array().unwrap().len(), 2);
    drop(localnet);
    shell.run("verify proof.json");
}

#[test]
fn purchase_refuses_options_that_its_seat_choice_would_ignore() {
    let directory = tempfile::tempdir().unwrap();
    let expect_conflict = |options: &str| {
        let command = format!("ticket buy promoter/1 --from alice --max-total 1 {options}");
        Shell(directory.path()).expect_error(&command, "cannot be used with");
    };
    for choice in ["--count 2", "--adjacent", "--within 1-2"] {
        expect_conflict(&format!("--held {choice}"));
        expect_conflict(&format!("--seller bob {choice}"));
    }
    expect_conflict("--seats 5 --within 1-2");
}

fn check_hops(shell: &Shell, outcome: &Value) {
    let command = format!("request treasury {}", outcome["id"].as_str().unwrap());
    wait_until("the index has both hops", || !shell.run(&command)["hops"][1].is_null());
    let hops = shell.run(&command)["hops"].take();
    assert_eq!(
        (&hops[0]["kind"], &hops[1]["kind"], &hops[2]),
        (&"transfer".into(), &"credit".into(), &Value::Null)
    );
    assert_eq!((&hops[1]["shard"], &hops[1]["height"]), (&outcome["shard"], &outcome["height"]));
    let unindexed = shell.run(&format!("{command} --database missing.sqlite"));
    assert_eq!((&unindexed["status"], &unindexed["hops"]), (&"settled".into(), &Value::Null));
}

fn check_transfers(shell: &Shell) {
    let command = "transfer --from treasury --to alice --amount 50000";
    let outcome = shell.run(&format!("{command} --proof proof.json"));
    let id = outcome["id"].as_str().unwrap();
    assert_eq!(shell.run(&format!("{command} --id {id}"))["status"], "settled");
    shell.expect_error(&format!("{command}1 --id {id}"), "a different request was executed");
    for prefix in [&format!("{command} --id"), "request treasury"] {
        shell.expect_error(&format!("{prefix} {:032}", 1), "must be a UUIDv7");
    }
    assert_eq!(shell.get_balance("alice"), 50_000);
    shell.expect_error("transfer --from bob --to alice --amount 1", "the balance is too low");

    assert_eq!(shell.run(&format!("request treasury {id} --proof fetched.json"))["status"], "settled");
    check_hops(shell, &outcome);
    assert_eq!(shell.run(&format!("request bob {id}"))["status"], "not_executed");
    assert_eq!(shell.run("verify fetched.json")["id"], id);
    assert_eq!(shell.run("verify proof.json")["operation"]["transfer"]["amount"], 50_000);
    for pointer in
        ["/request/operation/transfer/amount", "/proven/entry/balance", "/certificate/header/epoch"]
    {
        let mut proof: Value = serde_json::from_str(&shell.read("proof.json")).unwrap();
        *proof.pointer_mut(pointer).unwrap() = 7.into();
        shell.write("altered.json", &proof.to_string());
        shell.expect_error("verify altered.json", "NOT valid");
    }
}

/// Leaves alice on shard 0, and bob and the promoter on shard 1.
fn check_plans(shell: &Shell) {
    shell.run("plan submit bob promoter --to 1");
    shell.run("plan submit alice --to 0");
    assert_eq!(shell.run("account show alice")["shard"], 0);
    shell.run("plan pin alice");
    shell.expect_error("plan preview alice --to 1", "pinned");
    shell.expect_error("plan submit alice --to 1", "pinned");
    shell.run("plan unpin alice");
    shell.expect_error("plan abort 99", "not_abortable");
    shell.expect_error("plan pause --from bob", "neither operator_key nor planner_key");
    shell.run("plan pause");
    assert_eq!(shell.run("plan show")["is_planner_paused"], true);
    shell.run("plan resume");
    shell.run("plan spread 10 12 14 16 18 20");
    assert_eq!(shell.run("plan spread 10 12 14 16 18 20 --preview")["moves"], serde_json::json!([]));
}

fn check_tickets(shell: &Shell) {
    shell.run("ticket issue --from promoter --event 1 --count 10 --price 5000 --royalty-bps 1000");
    let purchase = shell.run("ticket buy promoter/1 --from alice --count 3 --max-total 20000");
    assert_eq!(purchase["seats"], serde_json::json!([1, 2, 3]));
    assert_eq!(shell.run("ticket show-event promoter/1")["unsold_count"], 7);
    shell.run("transfer --from alice --to bob --amount 60.00 --decimals 2");
    shell.run("ticket list promoter/1/1 --from alice --price 6000");
    shell.run("ticket cancel-listing promoter/1/1 --from alice");
    shell.run("ticket list promoter/1/2 --from alice --price 6000");
    shell.run("ticket buy promoter/1 --from bob --seller alice --seats 2 --max-total 6000");
    shell.run("ticket transfer promoter/1/3 --from alice --to bob");
    shell.run("ticket redeem promoter/1/3 --from bob");
    shell.expect_error("ticket redeem promoter/1/3 --from bob", "already redeemed");
    shell.run("ticket cancel-event --event 1 --from promoter");
    shell.run("ticket refund promoter/1/1 --from alice");
    let tickets = shell.run("ticket show bob");
    assert_eq!([&tickets[0]["state"], &tickets[1]["state"]], ["held", "redeemed"]);
    assert_eq!(["alice", "bob", "promoter"].map(|name| shell.get_balance(name)), [39_400, 0, 10_600]);
}

fn check_keys(shell: &Shell) {
    shell.run("account freeze --from alice");
    shell.expect_error("transfer --from alice --to bob --amount 1", "frozen");
    shell.expect_error("account rotate-key alice --from alice-recovery", "name a new key");
    shell.run("account rotate-key alice-2 --from alice-recovery");
    shell.run("account unfreeze --from alice-recovery");
    shell.expect_error("transfer --from alice --to bob --amount 1", "not executed so far");
    shell.run("transfer --from alice-2 --to alice --amount 1");
}

fn check_payouts(shell: &Shell) {
    const ROW_COUNT: u64 = 6000;
    let command = "transfer --from treasury --file payouts.csv --batch first";
    shell.write("payouts.csv", &format!("\u{feff}To;Amount\r\n{}", "bob;2\r\n".repeat(ROW_COUNT as usize)));
    let interrupted = Background::start(shell.0, &split_words(command));
    wait_until("a payment has arrived", || shell.get_balance("bob") > 0);
    drop(interrupted);
    // The ledger alone must prevent a second payment.
    std::fs::remove_dir_all(shell.0.join("mojave-network/payouts")).unwrap();
    shell.run(command);
    assert_eq!(shell.run(command)["earlier_count"], ROW_COUNT);
    assert_eq!(shell.get_balance("bob"), 2 * ROW_COUNT);

    // A rejected row is paid by a later run, and a changed amount is not paid again.
    let command = "transfer --from bob --file more.csv --batch more";
    shell.write("more.csv", "to,amount\nalice,10\n");
    shell.run(command);
    shell.write("more.csv", "to,amount\npromoter,20000\nalice,10\n");
    shell.expect_error(command, "line 2: rejected: the balance is too low");
    shell.run("transfer --from treasury --to bob --amount 8010");
    shell.write("more.csv", "to,amount\npromoter,20000\nalice,11\n");
    shell.expect_error(command, "line 3: an earlier run paid 10 instead");
    shell.write("more.csv", "to,amount\npromoter,20000\nalice,10\n");
    shell.run(command);
    assert_eq!(["alice", "bob", "promoter"].map(|name| shell.get_balance(name)), [39_410, 0, 30_600]);
}
