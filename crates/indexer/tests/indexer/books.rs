//! Statements by time, past balances, filtered feeds and the amounts of sales.

use mojave_indexer::*;
use mojave_types::Status::{Saved, Settled};
use mojave_types::*;

use crate::harness::*;

const BLOCK_COUNT: u64 = 60;

/// Block n has the time 10n. In two of three, account 1 goes from the balance 100 + n to 101 + n.
fn index_credits() -> (Harness, Indexer) {
    let harness = Harness::new(1);
    for number in 1..=BLOCK_COUNT {
        harness.ledger_time_ms.set(10 * number);
        let mut entries: Vec<_> = (0..number % 7).map(|_| build_freeze(number)).collect();
        let credit =
            build_request(number, 1, Operation::CancelEvent { event_number: number as u32 % 2 }, Settled);
        entries.extend((number % 3 > 0).then_some(Entry {
            balance_change: 1,
            balance: 101 + number,
            ..credit
        }));
        harness.append_block(0, vec![], entries);
    }
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[BLOCK_COUNT]);
    (harness, indexer)
}

fn list_credit_times() -> impl DoubleEndedIterator<Item = u64> {
    (1..=BLOCK_COUNT).filter(|number| number % 3 > 0).map(|number| 10 * number)
}

#[test]
fn statement_and_balance_follow_any_time_range() {
    let (harness, _indexer) = index_credits();
    let (reader, account) = (harness.open_reader(), build_account(1));
    for until_ms in (0..10 * BLOCK_COUNT + 20).step_by(5) {
        let since_ms = until_ms.saturating_sub(70);
        let range = TimeRange { since_ms: Some(since_ms), until_ms: Some(until_ms) };
        let (mut times, mut cursor) = (Vec::new(), None);
        loop {
            let page = reader.list_statement(account, range, cursor, 2).unwrap();
            times.extend(page.entries.iter().map(|indexed| indexed.ledger_time_ms));
            let Some(next_cursor) = page.next_cursor else { break };
            cursor = Some(next_cursor);
        }
        let expected = list_credit_times().rev().filter(|time_ms| (since_ms..=until_ms).contains(time_ms));
        assert_eq!(times, Vec::from_iter(expected));
        let expected = list_credit_times()
            .rfind(|time_ms| *time_ms <= until_ms)
            .map_or(101, |time_ms| 101 + time_ms / 10);
        assert_eq!(reader.find_balance(account, until_ms).unwrap(), Some(expected), "at {until_ms} ms");
    }
    assert_eq!(reader.find_balance(build_account(2), 100).unwrap(), None);
}

#[test]
fn filtered_feed_has_each_entry_once_at_any_page_size() {
    let (harness, _indexer) = index_credits();
    let (reader, issuer) = (harness.open_reader(), build_account(1));
    let filters = [(FeedFilter::Account(issuer), 10), (FeedFilter::Event(EventId { issuer, number: 0 }), 20)];
    for ((filter, period_ms), limit) in
        filters.into_iter().flat_map(|filter| [1, 2, 7, 1000].map(|limit| (filter, limit)))
    {
        let (mut times, mut cursor) = (Vec::new(), None);
        loop {
            let page = reader.list_filtered_changes(filter, cursor, limit).unwrap();
            assert!(page.entries.len() <= limit);
            times.extend(page.entries.iter().map(|indexed| indexed.ledger_time_ms));
            cursor = page.next_cursor;
            if page.entries.is_empty() {
                break;
            }
        }
        assert_eq!(times, Vec::from_iter(list_credit_times().filter(|time_ms| time_ms % period_ms == 0)));
        assert_eq!(cursor, Some(reader.get_status().unwrap().end_cursor));
    }
}

#[test]
fn sale_has_its_gross_fee_and_royalty_once_they_are_known() {
    let mut harness = Harness::new(1);
    let parameters = Parameters { fee_bps: 250, ..Parameters::default() };
    harness.network = Network::new(Genesis { parameters, ..harness.network.genesis.clone() }).unwrap();
    let event = EventId { issuer: build_account(9), number: 1 };
    // The seller, its proceeds, and the receipts that are indexed: the change of 2,000 and the royalty.
    let sales = [
        (9, 9750, true, None, Some((250, 0))),
        (9, 10_000, true, None, Some((0, 0))),
        (9, 9750, false, None, None),
        (1, 8750, true, None, Some((250, 1000))),
        (1, 0, true, None, None),
        (1, 0, true, Some(9900), Some((100, 9900))),
    ];
    let mut entries = Vec::new();
    for (number, (seller, balance_change, is_delivered, royalty, _)) in (0..).zip(sales) {
        let [purchase, ..] = build_failed_purchase(number, RejectCode::Expired);
        let build_hop = |account, body, status| build_entry(number, account, Step::Receipt(body), status);
        let order = build_hop(
            seller,
            ReceiptBody::Order { event, seats: SeatChoice::Any(1), payment: 12_000 },
            Saved,
        );
        entries.extend([purchase, Entry { seats: vec![1], balance_change, ..order }]);
        entries
            .extend(is_delivered.then(|| {
                build_hop(0, ReceiptBody::Delivery { event, seats: vec![], change: 2000 }, Settled)
            }));
        entries.extend(royalty.map(|amount| build_hop(9, ReceiptBody::Royalty { amount }, Saved)));
    }
    harness.append_block(0, vec![], entries);
    let _indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1]);
    let feed = harness.open_reader().list_changes(None, 100).unwrap().entries;
    let amounts = feed.iter().filter(|indexed| !indexed.entry.seats.is_empty()).map(|indexed| indexed.sale);
    let expected =
        sales.map(|(.., parts)| parts.map(|(fee, royalty)| SaleAmounts { gross: 10_000, fee, royalty }));
    assert_eq!(Vec::from_iter(amounts), expected);
}

/// Returns the sequence numbers of a whole statement of account 1.
fn list_period(reader: &IndexReader, since_ms: Option<u64>, until_ms: Option<u64>) -> Vec<u64> {
    let (mut sequences, mut cursor) = (Vec::new(), None);
    loop {
        let page =
            reader.list_statement(build_account(1), TimeRange { since_ms, until_ms }, cursor, 2).unwrap();
        sequences.extend(page.entries.iter().map(|indexed| indexed.sequence));
        let Some(next_cursor) = page.next_cursor else { return sequences };
        cursor = Some(next_cursor);
    }
}

#[test]
fn adjacent_periods_have_each_entry_once_after_moves_set_the_time_back() {
    let harness = Harness::new(3);
    let (mut heights, mut times_ms) = ([0; 3], Vec::new());
    // Account 1 returns to shard 0, and each owner's times overlap those of the previous one.
    for (shard, owner_times_ms) in [(0, 20..30), (1, 5..25), (2, 22..60), (0, 31..36)] {
        for time_ms in owner_times_ms {
            harness.ledger_time_ms.set(time_ms);
            times_ms.push(time_ms);
            let entry = build_request(1, 1, Operation::FreezeAccount, Settled);
            let credit = Entry { balance_change: 1, balance: times_ms.len() as u64, ..entry };
            harness.append_block(shard, vec![], vec![credit]);
            heights[usize::from(shard)] += 1;
        }
        let _indexer = harness.start_indexer(FollowerOptions::default());
        harness.wait_for_heights(&heights);
    }
    let reader = harness.open_reader();
    let assert_periods = || {
        for time_ms in 0..62 {
            let count =
                times_ms.iter().rposition(|entry_ms| *entry_ms <= time_ms).map_or(0, |index| index + 1);
            let (count, total_count) = (count as u64, times_ms.len() as u64);
            assert_eq!(
                list_period(&reader, None, Some(time_ms)),
                Vec::from_iter((0..count).rev()),
                "{time_ms}"
            );
            let later = list_period(&reader, Some(time_ms + 1), None);
            assert_eq!(later, Vec::from_iter((count..total_count).rev()), "{time_ms}");
            assert_eq!(reader.find_balance(build_account(1), time_ms).unwrap(), Some(count), "{time_ms}");
        }
    };
    assert_periods();

    // An older release writes neither that row nor the postings of buckets, each of which ends a page here.
    let connection = harness.open_sqlite();
    let sql = "DELETE FROM progress WHERE id = 1; \
               UPDATE posting_pages SET postings = substr(postings, 1, length(postings) - 25), \
               last_posting = substr(postings, -50, 25) WHERE last_posting >= X'04'";
    connection.execute_batch(sql).unwrap();
    assert_periods();
    let _indexer = harness.start_indexer(FollowerOptions::default());
    wait_until(|| connection.query_row("SELECT 1 FROM progress WHERE id = 1", [], |_| Ok(())).is_ok());
    assert_periods();
}

#[test]
fn sale_is_an_error_while_its_amounts_are_not_yet_derived() {
    let harness = Harness::new(1);
    let event = EventId { issuer: build_account(9), number: 1 };
    let [purchase, order, _] = build_failed_purchase(1, RejectCode::Expired);
    let delivery = Step::Receipt(ReceiptBody::Delivery { event, seats: vec![], change: 0 });
    let order = Entry { seats: vec![1], balance_change: 1, ..order };
    harness.append_block(0, vec![], vec![purchase, order, build_entry(1, 0, delivery, Settled)]);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1]);
    drop(indexer);

    harness.open_sqlite().execute_batch("DELETE FROM sale_parts; DELETE FROM books_progress").unwrap();
    let reader = harness.open_reader();
    let read_sale = || reader.list_account_entries(event.issuer, None, 1).map(|page| page.entries[0].sale);
    assert!(matches!(read_sale(), Err(IndexError::BooksBehind { .. })));
    let _indexer = harness.start_indexer(FollowerOptions::default());
    wait_until(|| read_sale().is_ok());
    assert_eq!(read_sale().unwrap(), Some(SaleAmounts { gross: 1, fee: 0, royalty: 0 }));
}

/// The account has several runs of postings, and more pages than one step of a search probes.
#[test]
fn periods_of_a_large_account_are_exact_before_and_after_the_backfill() {
    let harness = Harness::new(2);
    let (mut heights, mut times_ms) = ([0; 2], Vec::new());
    for (shard, owner_times_ms) in [(0, 100..110), (1, 50..550), (0, 500..520), (0, 520..600)] {
        for time_ms in owner_times_ms {
            harness.ledger_time_ms.set(time_ms);
            let mut entries = vec![build_freeze(1)];
            for _ in 0..100 {
                times_ms.push(time_ms);
                let entry = build_request(1, 1, Operation::FreezeAccount, Settled);
                entries.push(Entry { balance_change: 1, balance: times_ms.len() as u64, ..entry });
            }
            harness.append_block(shard, vec![], entries);
            heights[usize::from(shard)] += 1;
        }
        let _indexer = harness.start_indexer(FollowerOptions::default());
        harness.wait_for_heights(&heights);
    }
    let reader = harness.open_reader();
    let count_until = |time_ms| {
        times_ms.iter().rposition(|entry_ms| *entry_ms <= time_ms).map_or(0, |index| index as u64 + 1)
    };
    for sql in ["", "UPDATE progress SET revision = 30000 WHERE id = 1", "DELETE FROM progress WHERE id = 1"]
    {
        harness.open_sqlite().execute_batch(sql).unwrap();
        for time_ms in (48..604).step_by(11) {
            assert_eq!(reader.find_balance(build_account(1), time_ms).unwrap(), Some(count_until(time_ms)));
            let range = TimeRange { since_ms: Some(time_ms + 1), until_ms: Some(time_ms + 2) };
            let (mut balances, mut cursor) = (Vec::new(), None);
            loop {
                let page = reader.list_statement(build_account(1), range, cursor, 1000).unwrap();
                balances.extend(page.entries.iter().map(|indexed| indexed.entry.balance));
                let Some(next_cursor) = page.next_cursor else { break };
                cursor = Some(next_cursor);
            }
            let expected = (count_until(time_ms) + 1..=count_until(time_ms + 2)).rev();
            assert_eq!(balances, Vec::from_iter(expected), "{time_ms} after {sql:?}");
        }
    }
}

#[test]
fn times_above_the_signed_range_follow_every_entry() {
    let (harness, _indexer) = index_credits();
    let reader = harness.open_reader();
    for time_ms in [1 << 63, (1 << 63) + 1, u64::MAX] {
        assert_eq!(list_period(&reader, Some(time_ms), None), [0; 0]);
        assert_eq!(list_period(&reader, None, Some(time_ms)), list_period(&reader, None, None));
        assert_eq!(reader.find_balance(build_account(1), time_ms).unwrap(), Some(100 + BLOCK_COUNT));
    }
}
