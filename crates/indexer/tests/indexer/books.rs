//! Statements by time, past balances and filtered feeds.

use mojave_indexer::*;
use mojave_types::Status::Settled;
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
    let indexer = harness.start_indexer();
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
    for until_ms in (0..10 * BLOCK_COUNT).step_by(5) {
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
        let _indexer = harness.start_indexer();
        harness.wait_for_heights(&heights);
    }
    harness.append_ticks(1000);
    harness.index_until(&heights.map(|height| height + 1));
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

    // An older release does not write the postings of buckets, each of which ends a page here.
    let connection = harness.open_sqlite();
    let sql = "UPDATE posting_pages SET postings = substr(postings, 1, length(postings) - 25), \
               last_posting = substr(postings, -50, 25) WHERE last_posting >= X'04'";
    connection.execute_batch(sql).unwrap();
    harness.downgrade_to_version_2(&[]);
    assert!(matches!(reader.find_balance(build_account(1), 30), Err(IndexError::BooksBehind { .. })));
    let _indexer = harness.start_indexer();
    wait_until(|| reader.find_balance(build_account(1), 30).is_ok());
    assert_periods();
}

/// The account has several runs of postings, and more pages than one step of a search probes.
#[test]
fn periods_of_a_large_account_are_exact() {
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
        let _indexer = harness.start_indexer();
        harness.wait_for_heights(&heights);
    }
    harness.append_ticks(1000);
    harness.index_until(&heights.map(|height| height + 1));
    let reader = harness.open_reader();
    let count_until = |time_ms| {
        times_ms.iter().rposition(|entry_ms| *entry_ms <= time_ms).map_or(0, |index| index as u64 + 1)
    };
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
        assert_eq!(balances, Vec::from_iter(expected), "{time_ms}");
    }
}

#[test]
fn period_is_refused_until_every_shard_has_a_later_block() {
    let harness = Harness::new(2);
    let _indexer = harness.start_indexer();
    let (reader, account) = (harness.open_reader(), build_account(0));
    let list_refusals = |time_ms: u64| {
        let read_period = |since_ms, until_ms| {
            reader.list_statement(account, TimeRange { since_ms, until_ms }, None, 9).err()
        };
        [
            read_period(None, Some(time_ms)),
            read_period(Some(time_ms.saturating_add(1)), None),
            reader.find_balance(account, time_ms).err(),
        ]
        .map(|error| error.inspect(|error| assert!(matches!(error, IndexError::OpenPeriod(_)))).is_some())
    };
    // The next block of a shard may have the same time, and the account may move to shard 1.
    for (shard, time_ms, heights, is_refused) in
        [(0, 10, [1, 0], true), (0, 20, [2, 0], true), (1, 10, [2, 1], true), (1, 11, [2, 2], false)]
    {
        harness.ledger_time_ms.set(time_ms);
        harness.append_block(shard, vec![], vec![build_freeze(time_ms)]);
        harness.wait_for_heights(&heights);
        assert_eq!(list_refusals(10), [is_refused; 3], "{heights:?}");
    }
    assert_eq!(list_refusals(11), [true; 3]);
    // Without a start, a distant end counts as none.
    for time_ms in [1 << 63, u64::MAX] {
        assert_eq!(list_refusals(time_ms), [false, true, true]);
        let range = TimeRange { since_ms: None, until_ms: Some(time_ms) };
        assert!(!reader.list_statement(account, range, None, 9).unwrap().is_final);
        assert!(reader.list_statement(account, TimeRange { since_ms: Some(0), ..range }, None, 9).is_err());
    }
}
