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
    let rows: Vec<_> = rows.iter().zip(0..).map(|(progress, index)| (*progress, 10_u64.pow(index))).collect();
    write_payer_journal(shell, "treasury", name, &rows)
}

/// Like `write_journal`, with the amount of each row.
fn write_payer_journal(
    shell: &Shell,
    payer: &str,
    name: Option<&str>,
    rows: &[(Progress, u64)],
) -> Vec<String> {
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    let load_account = |name: &str| -> AccountId {
        mojave_client::KeyFile::load(shell.0.join(format!("mojave-network/keys/{name}.key")))
            .unwrap()
            .account
            .unwrap()
    };
    let (to, time_ms) = (load_account("a"), mojave_network::read_wall_clock() / 1000);
    let id = RequestId::new(time_ms, 7);
    let header = json!({"format_version": 2, "network": network.id, "sender": load_account(payer), "id": id, "name": name});
    let (mut file, mut journal) = ("to,amount\n".to_owned(), format!("{}\n", json!({"batch": header})));
    let mut commands = Vec::new();
    for (&(progress, amount), occurrence) in rows.iter().zip(0_u32..) {
        let attempt = json!({"number": 0, "time_ms": time_ms});
        file += &format!("a,{amount}\n");
        let payment = json!({"to": to, "occurrence": occurrence, "amount": amount, "attempt": attempt});
        journal += &format!("{}\n", json!({"planned": payment}));
        if matches!(progress, Progress::Confirmed | Progress::Lost) {
            journal +=
                &format!("{}\n", json!({"paid": {"to": to, "occurrence": occurrence, "amount": amount}}));
        }
        let digest = hash_value("mojave/payout:", &(id, (to, occurrence), 0_u32));
        let request_id = RequestId::new(time_ms, u128::from_be_bytes(digest.0[..16].try_into().unwrap()));
        commands.push(format!("transfer --from {payer} --to a --amount {amount} --id {request_id}"));
        if matches!(progress, Progress::Confirmed | Progress::Sent) {
            shell.run(&commands[occurrence as usize]);
        }
    }
    shell.write("pay.csv", &(file + "b,5\n"));
    shell.write("pay.csv.journal", &journal);
    commands
}

fn declare_restore(shell: &Shell) {
    // Only the command reads this genesis, and the restore has kept every block of the running network.
    let path = shell.0.join("mojave-network/genesis.json");
    let mut genesis = mojave_node::load_network(&path).unwrap().genesis.clone();
    let heights = vec![mojave_types::Height::MAX; genesis.committees.len()];
    genesis.restores.push(mojave_types::Restore {
        heights,
        ledger_time_ms: genesis.created_at_ms,
        ..Default::default()
    });
    mojave_node::save_genesis(path, &genesis).unwrap();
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
    declare_restore(&shell);
    wait_until_records_expire(&shell);
    shell.expect_error(
        &format!("{PAY_FILE} pay.csv --batch march"),
        "line 2: an older release may have paid it",
    );
    assert_eq!(get_balances(&shell), [0, 5, 0]);
}

#[test]
fn row_without_an_outcome_is_not_paid_by_a_machine_without_the_journal() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network_with_short_retention(&shell);
    write_journal(&shell, Some("march"), &[Progress::Confirmed, Progress::Sent]);
    wait_until_records_expire(&shell);
    shell.expect_error(&format!("{PAY_FILE} pay.csv --batch march"), "line 3: an older release may have");

    let other_machine = "--journal-directory other";
    for (rows, options, expected_message) in [
        ("a,1\na,10\nb,5\n", other_machine, "line 3: an older release may have"),
        ("a,10\na,1\nb,5\n", other_machine, "has in other rows"),
        ("a,10\nc,7\na,1\nb,5\n", "", "line 2: an older release may have"),
    ] {
        shell.write("copy.csv", &format!("to,amount\n{rows}"));
        shell.expect_error(&format!("{PAY_FILE} copy.csv --batch march {options}"), expected_message);
    }
    assert_eq!(get_balances(&shell), [11, 5, 7]);
}

#[test]
fn batch_whose_import_has_stopped_is_refused_by_a_machine_without_the_journal() {
    const DAY_S: u64 = 24 * 3600;
    const ROW_COUNT: usize = 1100;
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network_with_short_retention(&shell);
    // Once its records have expired, the journal is believed.
    write_payer_journal(&shell, "c", Some("march"), &[(Progress::Lost, 1); ROW_COUNT]);
    wait_until_records_expire(&shell);
    wait_until("the quota's day has over 100 s left", || {
        (mojave_network::read_wall_clock() / 1_000_000 - 5) % DAY_S < DAY_S - 105
    });
    // This leaves 2 state units, and the import needs one for each of 3 pages.
    for (event, seat_count) in [100_000; 6].into_iter().chain([619 * 64]).enumerate() {
        shell.run(&format!("ticket issue --from c --event {event} --count {seat_count} --price 1"));
    }
    let command = "transfer --from c --batch march --file";
    shell.expect_error(&format!("{command} pay.csv"), "daily quota");

    shell.run("transfer --from treasury --to c --amount 2000");
    shell.write("copy.csv", &shell.read("pay.csv"));
    let other_command = format!("{command} copy.csv --journal-directory other");
    shell.expect_error(&other_command, "on the machine that has the journal");
    assert_eq!(shell.run(&format!("{command} pay.csv"))["paid_count"], 1);
    assert_eq!(shell.run(&other_command)["earlier_count"], ROW_COUNT + 1);
    assert_eq!(get_balances(&shell), [0, 5, 1995]);
}

#[test]
fn row_that_an_import_found_unpaid_is_paid_after_the_record_retention() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    create_network(shell.0, |parameters| parameters.record_retention_ms = 20_000);
    let _localnet = start_network(&shell);
    shell.run("transfer --from treasury --to c --amount 6");
    write_payer_journal(&shell, "c", Some("march"), &[(Progress::Confirmed, 1), (Progress::Planned, 10)]);
    let command = "transfer --from c --batch march --file pay.csv";
    shell.expect_error(command, "line 3: rejected: the balance is too low");
    wait_until_records_expire(&shell);
    shell.run("transfer --from treasury --to c --amount 10");
    assert_eq!(shell.run(command)["paid_count"], 1);
    assert_eq!(get_balances(&shell), [11, 5, 0]);
}

#[test]
fn paid_row_whose_recipient_is_missing_after_a_restore_is_reported() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_network_with_short_retention(&shell);
    // An import marks an index as paid without its recipient, like a payout whose money has not returned yet.
    let account = shell.run("account show a")["account"].as_str().unwrap().to_owned();
    let (key_path, key_file) = ("mojave-network/keys/a.key", shell.read("mojave-network/keys/a.key"));
    shell.write(key_path, &key_file.replace(&account, &"ab".repeat(16)));
    write_journal(&shell, Some("march"), &[Progress::Lost]);
    shell.write("pay.csv", &format!("to,amount\n{},1\n", "ab".repeat(16)));
    shell.write(key_path, &key_file);
    wait_until_records_expire(&shell);
    let command = format!("{PAY_FILE} pay.csv --batch march");
    shell.run(&command);
    declare_restore(&shell);
    shell.expect_error(&command, "line 2: an earlier run sent it, but a restore has lost its recipient");
}

/// Starts a network of protocol 2, on which an older release has run `rows` as batch `march`, and upgrades it.
fn start_upgraded_network(shell: &Shell, rows: &[Progress]) -> Background {
    create_network_from_spec(shell.0, |spec| {
        spec.hosts.protocol_version = Some(mojave_types::ProtocolVersion::V2);
        spec.hosts.parameters.record_retention_ms = 4000;
    });
    let localnet = start_network(shell);
    write_journal(shell, Some("march"), rows);
    shell.write("copy.csv", &shell.read("pay.csv"));
    shell.run("protocol activate 4");
    wait_until_records_expire(shell);
    localnet
}

fn connect_client(shell: &Shell) -> Client {
    let network = mojave_node::load_network(shell.0.join("mojave-network/genesis.json")).unwrap();
    Client::connect(network, ClientConfig::default(), None).unwrap()
}

fn start_indexer(shell: &Shell) -> mojave_indexer::Indexer {
    let client = connect_client(shell);
    let location = mojave_indexer::DatabaseLocation::Sqlite(shell.0.join("mojave-network/index.sqlite"));
    let writer = mojave_indexer::IndexWriter::open(&location, client.network()).unwrap();
    mojave_indexer::Indexer::start(std::sync::Arc::new(client), writer)
}

/// Saves the manifest of `payments` and marks the first as paid. The release with protocol 3 recorded nothing else of a
/// batch, whether or not it imported a journal.
fn begin_unmarked_batch(shell: &Shell, name: &str, payments: &[(&str, u64)]) {
    use mojave_types::{PayoutBatchId, PayoutSlot, Status};
    let load_key =
        |name| mojave_client::KeyFile::load(shell.0.join(format!("mojave-network/keys/{name}.key"))).unwrap();
    let truncate_digest =
        |digest: mojave_crypto::Digest| u64::from_le_bytes(digest.0[..8].try_into().unwrap());
    let payments: Vec<_> =
        payments.iter().map(|(name, amount)| (load_key(*name).account.unwrap(), *amount)).collect();
    let slot = PayoutSlot {
        batch: PayoutBatchId(hash_value("mojave/payout-batch:", &name).0[..16].try_into().unwrap()),
        index: 0,
        manifest_hash: truncate_digest(hash_value("mojave/payout-manifest:", &payments)),
        base_checksum: 0,
        payment_hash: truncate_digest(hash_value("mojave/payout-payment:", &payments[0])),
    };
    let (treasury, client) = (load_key("treasury"), connect_client(shell));
    let payer = treasury.account.unwrap();
    let directory = shell.0.join(format!("mojave-network/payouts/{payer}"));
    std::fs::create_dir_all(&directory).unwrap();
    let manifest_path = directory.join(format!("{:016x}.manifest", slot.manifest_hash));
    std::fs::write(manifest_path, mojave_types::encode(&payments)).unwrap();
    let payout = client.sign(payer, &treasury.secret_key, Operation::Payout { to: payer, amount: 0, slot });
    assert_eq!(client.submit(payout).wait().unwrap().status(), Status::Settled);
}

#[test]
fn batch_that_protocol_3_may_have_imported_is_not_continued_by_another_machine() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_upgraded_network(&shell, &[Progress::Confirmed, Progress::Sent]);
    begin_unmarked_batch(&shell, "march", &[("a", 1), ("a", 10), ("b", 5)]);

    let other_command = format!("{PAY_FILE} copy.csv --amend --journal-directory other --batch");
    // The second has the manifest, but not the journal.
    for command in [format!("{other_command} march"), format!("{PAY_FILE} copy.csv --batch march")] {
        shell.expect_error(&command, "line 3: not sent: an older release began");
    }
    assert_eq!(get_balances(&shell), [11, 0, 0]);
    shell.expect_error(&format!("{PAY_FILE} pay.csv --batch march"), "line 3: an older release may have");
    shell.write("copy.csv", &(shell.read("pay.csv") + "c,7\n"));
    shell.expect_error(&format!("{other_command} march"), "line 3: an older release may have");
    assert_eq!(get_balances(&shell), [11, 5, 7]);

    // Any machine continues a batch that this release has begun.
    shell.write("april.csv", "to,amount\na,1\n");
    shell.run(&format!("{PAY_FILE} april.csv --batch april --new-batch"));
    shell.write("copy.csv", "to,amount\na,1\nb,1\n");
    assert_eq!(shell.run(&format!("{other_command} april"))["paid_count"], 1);
}

#[test]
fn row_that_is_to_be_paid_in_a_new_batch_is_not_paid_by_the_machine_with_the_journal() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_upgraded_network(&shell, &[Progress::Confirmed, Progress::Sent]);
    // The journal lacks the row `b,5`, which equals this unrelated transfer.
    shell.run("transfer --from treasury --to b --amount 5");
    begin_unmarked_batch(&shell, "march", &[("a", 1), ("a", 10), ("b", 5)]);
    let _indexer = start_indexer(&shell);
    shell.write("copy.csv", &(shell.read("pay.csv") + "c,7\n"));
    let other_command = format!("{PAY_FILE} copy.csv --batch march --journal-directory other");
    shell.expect_error(&other_command, "line 3: an older release may have");
    shell.expect_error(&other_command, "line 4: an older release may have");
    assert_eq!(get_balances(&shell), [11, 5, 7]);

    shell.write("rest.csv", "to,amount\nb,5\n");
    shell.run(&format!("{PAY_FILE} rest.csv --batch march-rest --new-batch"));
    shell.write("pay.csv", &(shell.read("copy.csv") + "c,1\n"));
    shell.expect_error(&format!("{PAY_FILE} pay.csv --batch march"), "line 4: an older release may have");
    assert_eq!(get_balances(&shell), [11, 10, 8]);
}

#[test]
fn edited_row_of_an_unmarked_import_is_not_paid_again() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_upgraded_network(&shell, &[Progress::Confirmed, Progress::Sent]);
    begin_unmarked_batch(&shell, "march", &[("a", 1), ("a", 10), ("b", 5)]);
    let _indexer = start_indexer(&shell);
    shell.write("copy.csv", "to,amount\na,1\na,12\nb,5\n");
    let command = format!("{PAY_FILE} copy.csv --batch march --amend --journal-directory other");
    shell.expect_error(&command, "line 3: an older release may have");
    assert_eq!(get_balances(&shell), [11, 5, 0]);
}

#[test]
fn row_of_an_unmarked_import_that_a_new_batch_has_paid_is_not_paid_again() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_upgraded_network(&shell, &[Progress::Confirmed]);
    begin_unmarked_batch(&shell, "march", &[("a", 1), ("b", 5), ("c", 7)]);
    shell.write("rest.csv", "to,amount\nb,5\n");
    shell.run(&format!("{PAY_FILE} rest.csv --batch march-rest --new-batch"));
    let _indexer = start_indexer(&shell);
    shell.write("copy.csv", "to,amount\na,1\nb,5\nc,7\n");
    let command = format!("{PAY_FILE} copy.csv --batch march --amend --journal-directory other");
    shell.expect_error(&command, "line 3: an older release may have");
    assert_eq!(get_balances(&shell), [1, 5, 7]);

    // The batch's own payout to `c` is no payment of another row.
    shell.write("copy.csv", &(shell.read("copy.csv") + "c,7\n"));
    shell.expect_error(&command, "1 of 4 rows are not confirmed");
    assert_eq!(get_balances(&shell), [1, 5, 14]);
}

#[test]
fn unfinished_batch_of_protocol_3_continues_under_a_name_that_is_a_request_id() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    let _localnet = start_upgraded_network(&shell, &[Progress::Confirmed]);
    let name = RequestId::new(mojave_network::read_wall_clock() / 1000, 9).to_string();
    begin_unmarked_batch(&shell, &name, &[("b", 2), ("c", 3)]);
    let _indexer = start_indexer(&shell);
    shell.write("april.csv", "to,amount\nb,2\nc,3\n");
    assert_eq!(shell.run(&format!("{PAY_FILE} april.csv --batch {name}"))["paid_count"], 1);
    assert_eq!(shell.get_balance("c"), 3);
}

#[test]
fn batch_that_only_a_journal_knows_is_not_paid_again_by_another_machine() {
    let (_machine, directory) = (lock_machine(), tempfile::tempdir().unwrap());
    let shell = Shell(directory.path());
    // The release with protocol 3 sent nothing for an import whose rows all lacked an outcome.
    let _localnet = start_upgraded_network(&shell, &[Progress::Sent]);
    let _indexer = start_indexer(&shell);
    let command = format!("{PAY_FILE} copy.csv --batch march --journal-directory other");
    shell.expect_error(&command, "Otherwise pass --new-batch");
    shell.expect_error(&format!("{command} --preview"), "Otherwise pass --new-batch");
    assert_eq!(get_balances(&shell), [1, 0, 0]);

    let command = format!("{PAY_FILE} copy.csv --batch april --journal-directory other");
    for (option, paid_count) in [("--new-batch", 2), ("--new-batch", 0), ("", 0)] {
        assert_eq!(shell.run(&format!("{command} {option}"))["paid_count"], paid_count);
    }
    assert_eq!(get_balances(&shell), [2, 5, 0]);
}
