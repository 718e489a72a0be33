//! All balances at a past time, the decoded columns and the retention.

use std::collections::BTreeMap;
use std::time::Duration;

use mojave_indexer::*;
use mojave_types::*;

use crate::harness::*;

const SUPPLY: u64 = 1_000_000;
const PAYER: AccountId = AccountId([1; 16]);
const TRANSFER_COUNT: u64 = 40;

/// Transfer n of n units is debited at time 10n on shard 0, and credited to account n % 5 at 10n + 15 on shard 1.
fn append_transfers(harness: &Harness) {
    let mut balances = BTreeMap::from([(PAYER, SUPPLY)]);
    for number in 1..=TRANSFER_COUNT {
        let (to, key) =
            (build_account(number % 5), RequestKey { account: PAYER, id: RequestId::new(number, 0) });
        let debit = build_request(number, 0, Operation::Transfer { to, amount: number }, Status::Saved);
        let credit =
            build_entry(number, 0, Step::Receipt(ReceiptBody::Credit { amount: number }), Status::Settled);
        for (shard, account, balance_change, entry) in
            [(0, PAYER, -(number as i64), debit), (1, to, number as i64, credit)]
        {
            let balance = balances.entry(account).or_default();
            *balance = balance.wrapping_add_signed(balance_change);
            harness.ledger_time_ms.set(10 * number + 15 * u64::from(shard));
            harness.append_block(
                shard,
                vec![],
                vec![Entry { key, account, balance_change, balance: *balance, ..entry }],
            );
        }
        // The order of the shards' entries varies between runs, but none crosses this point.
        if number == 28 {
            harness.index_until(&[0, 1].map(|shard| harness.get_newest_header(shard).height.0));
        }
    }
    harness.append_ticks(500);
}

fn list_rows(reader: &IndexReader, time_ms: u64) -> Result<Vec<SheetRow>, IndexError> {
    let sheet = reader.compute_balance_sheet(time_ms)?;
    let (mut rows, mut position) = (Vec::new(), Some(SheetPosition::default()));
    while let Some(start) = position {
        let page;
        (page, position) = reader.list_sheet_rows(&sheet, start, 3)?;
        rows.extend(page);
    }
    Ok(rows)
}

fn check_sheet(reader: &IndexReader, time_ms: u64) {
    let mut expected = BTreeMap::from([((PAYER, None), i128::from(SUPPLY))]);
    for number in (1..=TRANSFER_COUNT).filter(|number| 10 * number <= time_ms) {
        let is_credited = 10 * number + 15 <= time_ms;
        let owner = if is_credited {
            (build_account(number % 5), None)
        } else {
            (PAYER, Some(RequestId::new(number, 0)))
        };
        *expected.entry(owner).or_default() += i128::from(number);
        *expected.get_mut(&(PAYER, None)).unwrap() -= i128::from(number);
    }
    let rows = list_rows(reader, time_ms).unwrap();
    assert_eq!(rows.len(), expected.len());
    let actual = BTreeMap::from_iter(rows.iter().map(|row| ((row.account, row.request_id), row.amount)));
    assert_eq!(actual, expected, "at {time_ms} ms");
}

#[test]
fn balances_and_money_in_flight_add_up_to_the_supply_at_any_time() {
    let harness = Harness::new(2);
    append_transfers(&harness);
    harness.index_until(&[TRANSFER_COUNT + 1; 2]);
    let reader = harness.open_reader();
    (0..500).step_by(7).for_each(|time_ms| check_sheet(&reader, time_ms));
    assert!(matches!(list_rows(&reader, 500), Err(IndexError::OpenPeriod(_))));
    let sql = "SELECT group_concat(concat_ws(' ', kind, status, hex(sender), hex(counterparty), balance)) \
               FROM entries WHERE request_id = ?";
    let columns: String =
        harness.open_sqlite().query_row(sql, [RequestId::new(1, 0).0], |row| row.get(0)).unwrap();
    let to = build_account(1);
    assert_eq!(columns, format!("transfer saved {PAYER} {to} 999999,credit settled {PAYER} {PAYER} 1"));
}

#[test]
fn time_before_genesis_needs_no_block() {
    let mut harness = Harness::new(2);
    harness.network = Network::new(Genesis { created_at_ms: 9, ..harness.network.genesis.clone() }).unwrap();
    harness.index_until(&[0, 0]);
    check_sheet(&harness.open_reader(), 8);
}

#[test]
fn entry_counts_at_the_time_to_which_a_move_has_set_its_account_back() {
    let harness = Harness::new(2);
    for (shard, number, time_ms) in [(0, 1, 100), (1, 2, 50)] {
        let debit =
            build_request(number, 0, Operation::Transfer { to: build_account(1), amount: 1 }, Status::Saved);
        let key = RequestKey { account: PAYER, ..debit.key };
        harness.ledger_time_ms.set(time_ms);
        let entry = Entry { key, account: PAYER, balance_change: -1, balance: SUPPLY - number, ..debit };
        harness.append_block(shard, vec![], vec![entry]);
        harness.index_until(&[1, shard.into()]);
    }
    harness.append_ticks(200);
    harness.index_until(&[2, 2]);
    let amounts = Vec::from_iter(list_rows(&harness.open_reader(), 60).unwrap().iter().map(|row| row.amount));
    assert_eq!(amounts, [i128::from(SUPPLY) - 2, 1, 1]);
}

#[test]
fn retention_keeps_opening_balances_and_refuses_what_it_has_deleted() {
    let harness = Harness::new(2);
    let event = EventId { issuer: build_account(0), number: 1 };
    let cancellation = [
        build_request(0, 0, Operation::CancelEvent { event_number: 1 }, Status::Saved),
        build_entry(0, 0, Step::Receipt(ReceiptBody::Cancellation { event }), Status::Settled),
    ];
    harness.append_block(0, vec![], cancellation.to_vec());
    append_transfers(&harness);
    harness.index_until(&[TRANSFER_COUNT + 2, TRANSFER_COUNT + 1]);
    let (reader, account) = (harness.open_reader(), build_account(1));
    let (feed, old_cursor) = (harness.list_feed(), reader.list_changes(None, 1).unwrap().next_cursor);
    let old_balances = Vec::from_iter((0..500).map(|time_ms| reader.find_balance(account, time_ms).unwrap()));

    let indexer = harness.start_indexer_with(|writer| writer.set_retention(Some(Duration::from_millis(150))));
    let query_count =
        |sql: &str| harness.open_sqlite().query_row(sql, [], |row| row.get::<_, i64>(0)).unwrap() as u64;
    // The last snapshot is complete only after the retention has passed all earlier ones.
    wait_until(|| {
        query_count("SELECT coalesce(max(end_sequence), 0) FROM balance_snapshots") == feed.len() as u64
    });
    drop(indexer);
    let RetainedRange { first_sequence, since_ms } = reader.get_status().unwrap().retained;
    assert!((296..=350).contains(&since_ms), "{since_ms}");
    assert_eq!(query_count("SELECT min(sequence) FROM entries"), first_sequence);
    assert_eq!(query_count("SELECT min(end_sequence) FROM balance_pages"), first_sequence);

    // The new entry advances the merge that drops the postings of deleted ones.
    harness.append_freezes(0, 100..101);
    harness.index_until(&[TRANSFER_COUNT + 3, TRANSFER_COUNT + 1]);
    assert!(query_count("SELECT sum(length(postings)) / 25 FROM posting_pages") < feed.len() as u64);
    let retained = &feed[first_sequence as usize..];
    assert_eq!(harness.list_feed().split_last().unwrap().1, retained);
    let statement = reader.list_account_entries(account, None, 100).unwrap().entries;
    assert!(
        statement
            .iter()
            .map(|indexed| &indexed.entry)
            .eq(retained.iter().rev().filter(|entry| entry.account == account))
    );
    for time_ms in since_ms - 1..500 {
        check_sheet(&reader, time_ms);
        assert_eq!(reader.find_balance(account, time_ms).unwrap(), old_balances[time_ms as usize]);
    }
    assert!(reader.has_settled_cancellation(event).unwrap());
    let range = TimeRange { since_ms: Some(since_ms - 1), until_ms: Some(400) };
    let errors = [
        list_rows(&reader, since_ms - 2).err(),
        reader.find_balance(account, since_ms - 2).err(),
        reader.list_statement(account, range, None, 1).err(),
        reader.list_changes(old_cursor, 1).err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(IndexError::Pruned(_)))), "{errors:?}");
}

#[test]
fn sheet_is_refused_after_a_restore_of_the_database() {
    // The first backup lacks the entries of the sheet, and the second only its snapshot.
    for has_entries in [false, true] {
        let harness = Harness::new(2);
        let backup_path = harness.get_database_path().with_file_name("backup");
        let back_up = || create_backup(&harness.location, &harness.network, &backup_path).unwrap();
        harness.index_until(&[0, 0]);
        (!has_entries).then(back_up);
        append_transfers(&harness);
        harness.index_until(&[TRANSFER_COUNT + 1; 2]);
        has_entries.then(back_up);
        let indexer =
            harness.start_indexer_with(|writer| writer.set_retention(Some(Duration::from_millis(150))));
        let reader = harness.open_reader();
        wait_until(|| reader.get_status().unwrap().retained.first_sequence > 0);
        drop(indexer);
        let sheet = reader.compute_balance_sheet(490).unwrap();

        wait_until(|| restore_backup(&harness.location, &harness.network, &backup_path).is_ok());
        harness.index_until(&[TRANSFER_COUNT + 1; 2]);
        let result = reader.list_sheet_rows(&sheet, SheetPosition::default(), 100);
        assert!(matches!(result, Err(IndexError::ReplacedBalances)), "{result:?}");
        check_sheet(&reader, 490);
    }
}
