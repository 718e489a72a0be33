//! A database in which an older release has skipped blocks.

use mojave_indexer::*;
use mojave_types::*;

use crate::facts::{build_sale, get_event};
use crate::harness::*;

const GAP: Gap = Gap { shard: ShardId(0), first_height: Height(4), last_height: Height(5) };

/// Block n has the time 10n, and raises the balance of account 1 to n. The older release has stopped at `old_height`.
fn index_around_gap(old_height: u64, restores: Vec<Restore>) -> Harness {
    let mut harness = Harness::new(1);
    harness.network = Network::new(Genesis { restores, ..harness.network.genesis.clone() }).unwrap();
    for height in 1..=9 {
        let entry = build_request(height, 1, Operation::FreezeAccount, Status::Settled);
        let mut entries = vec![Entry { balance_change: 1, balance: height, ..entry }];
        entries.extend((height == 1).then(|| build_issue(20, 0..1, 500, 0)));
        entries.retain(|_| !(4..=5).contains(&height));
        harness.ledger_time_ms.set(10 * height);
        harness.append_block(0, vec![], entries);
        if height == 6 {
            harness.set_epoch(0, harness.network.get_first_epoch());
        }
        if height == old_height {
            harness.index_until(&[height]);
            harness.downgrade_to_version_2(&[GAP]);
            harness.prune_blocks(0, 5);
        }
    }
    harness.index_until(&[9]);
    assert_eq!(harness.open_reader().get_status().unwrap().gaps, [GAP]);
    harness
}

/// Returns `None` if the query was refused for the gap.
fn get_answer<T>(result: Result<T, IndexError>) -> Option<T> {
    result
        .inspect_err(|error| assert!(error.to_string().contains("blocks 4 to 5 of shard 0"), "{error}"))
        .ok()
}

#[test]
fn only_periods_and_balances_outside_the_gap_are_served() {
    let harness = index_around_gap(7, vec![]);
    let (reader, account) = (harness.open_reader(), build_account(1));
    for until_ms in (0..90).step_by(5) {
        let expected = (!(30..=60).contains(&until_ms)).then_some(Some(until_ms / 10));
        assert_eq!(get_answer(reader.find_balance(account, until_ms)), expected, "{until_ms}");
        for since_ms in (0..=until_ms).step_by(5) {
            let range = TimeRange { since_ms: Some(since_ms), until_ms: Some(until_ms) };
            let count =
                get_answer(reader.list_statement(account, range, None, 99)).map(|page| page.entries.len());
            let expected_count =
                (1..=9).filter(|height| (since_ms..=until_ms).contains(&(10 * height))).count();
            assert_eq!(count, (until_ms < 30 || since_ms > 60).then_some(expected_count), "{range:?}");
        }
    }
}

#[test]
fn pages_fail_where_they_reach_the_gap() {
    let harness = index_around_gap(7, vec![]);
    let (reader, account, event) = (harness.open_reader(), build_account(1), get_event());
    let cursor = reader.list_account_entries(account, None, 2).unwrap().next_cursor;
    assert!(get_answer(reader.list_account_entries(account, cursor, 2)).is_none());
    assert_eq!(reader.list_changes(cursor, 9).unwrap().entries.len(), 2);
    let cursor = reader.list_changes(None, 3).unwrap().next_cursor;
    assert!(get_answer(reader.list_changes(cursor, 1)).is_none());
    assert!(get_answer(reader.list_filtered_changes(FeedFilter::Event(event), cursor, 9)).is_none());
    assert!(get_answer(reader.list_ticket_entries(TicketId { event, seat: 0 }, None, 9)).is_none());
    assert!(get_answer(reader.list_holdings(event, None, 9)).is_none());
    assert!(get_answer(reader.list_listings(event, None, 9)).is_none());
}

#[test]
fn sale_is_refused_only_if_its_price_may_have_changed_in_the_gap() {
    let harness = index_around_gap(7, vec![]);
    let reader = harness.open_reader();
    harness.append_block(0, vec![], vec![build_issue(21, 1..2, 500, 0)]);
    for seat in 0..2_u8 {
        let cursor = reader.get_status().unwrap().end_cursor;
        harness.append_block(0, vec![], build_sale(30 + u64::from(seat), 9, &[seat.into()], [500, 0, 0]));
        harness.index_until(&[11 + u64::from(seat)]);
        let result = reader.list_changes(Some(cursor), 9);
        assert!(matches!((seat, result), (0, Err(IndexError::MissingFacts { .. })) | (1, Ok(_))));
    }
}

#[test]
fn index_that_ends_in_its_gap_continues_also_after_a_restore() {
    index_around_gap(5, vec![]);
    index_around_gap(5, vec![Restore { heights: vec![Height(5)], ..Restore::default() }]);
}
