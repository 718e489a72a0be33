//! Journals of format version 2. The network fixtures have those of version 1.

use mojave_types::{AccountId, RequestId, hash_value};
use serde_json::json;

use super::*;

/// What an interrupted run did with a row.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Planned,
    Sent,
    Confirmed,
    /// It was confirmed, and then the ledger was restored from a backup.
    Lost,
}

/// Writes `pay.csv` and its journal, in which row `index` pays `10^index` to `a`. Returns the requests as commands.
fn write_journal(shell: &Shell, name: Option<&str>, rows: &[Progress]) -> Vec<String> {
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let load_account = |name: &str| -> AccountId {
        mojave_client::KeyFile::load(shell.0.join(format!("mojave-network/keys/{name}.key")))
            .unwrap()
            .account
            .unwrap()
    };
    let (to, time_ms) = (load_account("a"), mojave_network::read_wall_clock() / 1000);
    let id = RequestId::new(time_ms, 7);
    let header = json!({"format_version": 2, "network": network.id, "sender": load_account("treasury"), "id": id, "name": name});
    let (mut file, mut journal) = ("to,amount\n".to_owned(), format!("{}\n", json!({"batch": header})));
    let mut commands = Vec::new();
    for (progress, occurrence) in rows.iter().zip(0_u32..) {
        let (amount, attempt) = (10_u64.pow(occurrence), json!({"number": 0, "time_ms": time_ms}));
        file += &format!("a,{amount}\n");
        let payment = json!({"to": to, "occurrence": occurrence, "amount": amount, "attempt": attempt});
        journal += &format!("{}\n", json!({"planned": payment}));
        if matches!(progress, Progress::Confirmed | Progress::Lost) {
            journal +=
                &format!("{}\n", json!({"paid": {"to": to, "occurrence": occurrence, "amount": amount}}));
        }
        let digest = hash_value("mojave/payout:", &(id, (to, occurrence), 0_u32));
        let request_id = RequestId::new(time_ms, u128::from_be_bytes(digest.0[..16].try_into().unwrap()));
        commands.push(format!("transfer --from treasury --to a --amount {amount} --id {request_id}"));
        if matches!(progress, Progress::Confirmed | Progress::Sent) {
            shell.run(&commands[occurrence as usize]);
        }
    }
    shell.write("pay.csv", &(file + "b,5\n"));
    shell.write("pay.csv.journal", &journal);
    commands
}

#[test]
fn journal_is_checked_against_the_ledger_and_imported() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    let rows = [Progress::Confirmed, Progress::Sent, Progress::Planned, Progress::Lost];
    let old_requests = write_journal(&shell, Some("march"), &rows);
    let command = format!("{PAY_FILE} pay.csv --batch march --amend");
    let preview = shell.run(&format!("{command} --preview"));
    let actions: Vec<&Value> = preview.as_array().unwrap().iter().map(|row| &row["action"]).collect();
    assert_eq!(actions, ["skip", "skip", "pay", "pay", "pay"]);
    assert_eq!(shell.run(&command)["paid_count"], 3);

    // The planned request may have been in flight.
    shell.expect_error(&old_requests[2], "a different request was executed");
    std::fs::remove_file(shell.0.join("pay.csv.journal")).unwrap();
    assert_eq!(shell.run(&command)["earlier_count"], 5);
    assert_eq!(get_balances(&shell), [1111, 5, 0]);
}

#[test]
fn first_line_of_an_unnamed_journal_prevents_a_second_payment() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network(&shell);
    write_journal(&shell, None, &[Progress::Confirmed, Progress::Sent, Progress::Planned]);
    let journal = shell.read("pay.csv.journal");
    let first_line = journal.lines().next().unwrap();
    let header = &serde_json::from_str::<Value>(first_line).unwrap()["batch"];
    let [id, payer] = ["id", "sender"].map(|field| header[field].as_str().unwrap());

    std::fs::create_dir_all(shell.0.join("journals").join(payer)).unwrap();
    shell.write(&format!("journals/{payer}/{id}.journal"), &journal);
    shell.write("copy.csv", &shell.read("pay.csv"));
    for arguments in ["pay.csv", "copy.csv --journal-directory journals"] {
        shell.expect_error(&format!("{PAY_FILE} {arguments} --batch march"), &format!("pass --batch {id}"));
    }
    shell.write("pay.csv.journal", first_line);
    assert_eq!(shell.run(&format!("{PAY_FILE} pay.csv --batch {id}"))["paid_count"], 2);
    assert_eq!(get_balances(&shell), [111, 5, 0]);
}

#[test]
fn journal_protects_its_rows_after_the_record_retention() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network_with_short_retention(&shell);
    write_journal(&shell, Some("march"), &[Progress::Confirmed, Progress::Sent]);
    wait_until_records_expire(&shell);
    for _ in 0..2 {
        shell.expect_error(
            &format!("{PAY_FILE} pay.csv --batch march"),
            "line 3: an older release may have paid it",
        );
    }
    assert_eq!(get_balances(&shell), [11, 5, 0]);
}

#[test]
fn journal_without_records_is_not_believed_if_a_restore_may_have_discarded_its_payments() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network_with_short_retention(&shell);
    write_journal(&shell, Some("march"), &[Progress::Lost]);
    // Only the command reads this genesis, and the restore has kept every block of the running network.
    let path = shell.0.join("mojave-network/genesis.json");
    let mut genesis = mojave_node::load_network(&path).unwrap().genesis.clone();
    let heights = vec![mojave_types::Height::MAX; genesis.committees.len()];
    genesis.restores.push(mojave_types::Restore { heights, ledger_time_ms: genesis.created_at_ms });
    mojave_node::save_genesis(path, &genesis).unwrap();
    wait_until_records_expire(&shell);
    shell.expect_error(
        &format!("{PAY_FILE} pay.csv --batch march"),
        "line 2: an older release may have paid it",
    );
    assert_eq!(get_balances(&shell), [0, 5, 0]);
}
