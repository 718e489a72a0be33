//! Holdings and past balances after a gap are correct or refused.

use mojave_indexer::*;
use mojave_types::Status::Settled;
use mojave_types::*;

use crate::harness::*;
use crate::holdings::{ISSUER, build_sale, build_ticket};

const SKIP_GAPS: FollowerOptions = FollowerOptions { skip_gaps: true };

pub fn build_issue(event_number: u32, first_seat: u32) -> Entry {
    let range = SeatRange { first_seat, seat_count: 1, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
    let request_number = 100 * event_number + first_seat;
    build_request(request_number.into(), ISSUER, Operation::IssueTickets { event_number, range }, Settled)
}

fn count_tracked_seats(harness: &Harness, event_number: u32) -> u64 {
    harness.open_reader().count_tracked_seats(build_ticket(event_number, 0).event).unwrap()
}

fn start_epoch(harness: &Harness) {
    (0..2).for_each(|shard| {
        harness.append_block(shard, vec![ShardEvent::EpochStarted { moves: vec![] }], vec![])
    });
}

#[test]
fn only_seats_of_events_after_a_gap_are_tracked_also_in_the_database_of_an_older_indexer() {
    let harness = Harness::new(1);
    harness.append_block(0, vec![], vec![build_issue(1, 0)]);
    let indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[1]);
    drop(indexer);
    harness.append_block(0, vec![], vec![build_issue(2, 0)]);
    let issues = [(1, 1), (2, 1), (3, 0), (3, 1)].map(|(number, seat)| build_issue(number, seat));
    harness.append_block(0, vec![], [issues.to_vec(), build_sale(1, build_ticket(3, 0), ISSUER, 1)].concat());
    harness.prune_blocks(0, 2);
    let indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[3]);
    let count_seats = || [1, 2, 3].map(|number| count_tracked_seats(&harness, number));
    assert_eq!(count_seats(), [0, 1, 2]);
    drop(indexer);

    // The release with protocol 3 wrote no postings of issues, which are the last four of their run.
    let sql = "DELETE FROM books_progress WHERE id > 0; \
               UPDATE posting_pages SET postings = substr(postings, 1, length(postings) - 100), \
               last_posting = substr(postings, -125, 25) WHERE length(postings) > 125";
    harness.open_sqlite().execute_batch(sql).unwrap();
    let _indexer = harness.start_indexer(SKIP_GAPS);
    wait_until(|| harness.open_reader().count_tracked_seats(build_ticket(3, 0).event).is_ok());
    assert_eq!(count_seats(), [0, 1, 2]);
}

#[test]
fn event_that_is_issued_after_the_gap_was_found_is_tracked_without_a_receipt_from_its_shard() {
    let harness = Harness::new(2);
    start_epoch(&harness);
    harness.append_block(0, vec![], vec![]);
    harness.append_block(1, vec![], vec![build_issue(1, 0)]);
    harness.prune_blocks(0, 1);
    let indexer = harness.start_indexer(SKIP_GAPS);
    wait_for_gap_bounds(&harness);
    drop(indexer);
    harness.append_block(1, vec![], vec![build_issue(2, 0)]);
    let indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[2, 3]);
    assert_eq!([1, 2].map(|number| count_tracked_seats(&harness, number)), [0, 1]);
    drop(indexer);

    harness.append_freezes(0, 1..3);
    harness.prune_blocks(0, 3);
    let _indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[4, 3]);
    assert_eq!(count_tracked_seats(&harness, 2), 0);
}

#[test]
fn event_with_reordered_hops_is_not_tracked() {
    let harness = Harness::new(1);
    let [purchase, order, delivery] = build_sale(1, build_ticket(1, 0), ISSUER, 1).try_into().unwrap();
    harness.append_block(0, vec![], vec![]);
    // One shard's log fixes an order that the hops of two shards can get near a gap.
    harness.append_block(0, vec![], vec![build_issue(1, 0), purchase, delivery, order]);
    harness.prune_blocks(0, 1);
    let _indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[2]);
    assert_eq!(count_tracked_seats(&harness, 1), 0);
}

#[test]
fn event_with_hops_that_an_older_indexer_has_reordered_is_not_tracked() {
    let harness = Harness::new(1);
    harness.append_block(0, vec![], vec![]);
    harness.append_block(
        0,
        vec![],
        [vec![build_issue(1, 0)], build_sale(1, build_ticket(1, 0), ISSUER, 1)].concat(),
    );
    harness.prune_blocks(0, 1);
    let indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[2]);
    drop(indexer);
    // The delivery precedes the order and has no posting of an unmatched arrival, and the ticket stays in flight.
    let sql = "CREATE TEMP TABLE hops AS SELECT sequence, entry FROM entries; \
               UPDATE entries SET entry = (SELECT entry FROM hops WHERE hops.sequence = 5 - entries.sequence) \
               WHERE sequence >= 2; \
               UPDATE tickets SET state = 3, holder = issuer; DELETE FROM books_progress WHERE id > 0";
    harness.open_sqlite().execute_batch(sql).unwrap();
    let _indexer = harness.start_indexer(SKIP_GAPS);
    wait_until(|| harness.open_reader().count_tracked_seats(build_ticket(1, 0).event).is_ok());
    assert_eq!(count_tracked_seats(&harness, 1), 0, "the holding of reordered hops is served");
}

#[test]
fn migration_finds_a_departure_in_an_earlier_page() {
    let harness = Harness::new(1);
    harness.append_block(0, vec![], vec![]);
    harness.append_block(
        0,
        vec![],
        [vec![build_issue(1, 0)], build_sale(1, build_ticket(1, 0), ISSUER, 1)].concat(),
    );
    harness.prune_blocks(0, 1);
    let indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[2]);
    drop(indexer);
    // The next page starts with the delivery.
    harness.open_sqlite().execute_batch("UPDATE books_progress SET entry_count = 3 WHERE id = 1").unwrap();
    let _indexer = harness.start_indexer(SKIP_GAPS);
    wait_until(|| harness.open_reader().count_tracked_seats(build_ticket(1, 0).event).is_ok());
    assert_eq!(count_tracked_seats(&harness, 1), 1);
}

/// Returns the issue, the sale and three resales of one ticket. With `is_reordered`, the shard of accounts 2 and 4 lags,
/// so that deliveries follow the orders of other requests.
fn build_resales(is_reordered: bool) -> Vec<Entry> {
    let ticket = build_ticket(1, 0);
    let hops: Vec<_> =
        (1..=3).flat_map(|seller| build_sale(seller + 1, ticket, seller, seller + 1).split_off(1)).collect();
    let purchases = (1..=3).map(|seller| build_sale(seller + 1, ticket, seller, seller + 1).remove(0));
    let indexes = if is_reordered { [0, 3, 4, 1, 2, 5] } else { [0, 1, 2, 3, 4, 5] };
    let mut entries = [vec![build_issue(1, 0)], build_sale(1, ticket, ISSUER, 1)].concat();
    entries.extend(purchases.chain(indexes.map(|index| hops[index].clone())));
    entries
}

/// Indexes a gap, and then `entries` in one commit for each `block_size` of them.
fn index_after_gap(entries: &[Entry], block_size: usize, restarts_indexer: bool) -> Harness {
    let harness = Harness::new(1);
    (0..2).for_each(|_| harness.append_block(0, vec![], vec![]));
    harness.prune_blocks(0, 1);
    let mut indexer = None;
    for (height, block) in (3..).zip(entries.chunks(block_size)) {
        harness.append_block(0, vec![], block.to_vec());
        indexer.get_or_insert_with(|| harness.start_indexer(SKIP_GAPS));
        harness.wait_for_heights(&[height]);
        indexer.take_if(|_| restarts_indexer);
    }
    drop(indexer);
    harness
}

#[test]
fn event_is_tracked_only_if_each_arrival_follows_the_departure_of_its_request() {
    for (block_size, restarts_indexer) in [(usize::MAX, false), (2, false), (2, true)] {
        let seat_counts = [false, true].map(|is_reordered| {
            count_tracked_seats(
                &index_after_gap(&build_resales(is_reordered), block_size, restarts_indexer),
                1,
            )
        });
        assert_eq!(seat_counts, [1, 0], "block_size {block_size}, restarts_indexer {restarts_indexer}");
    }
}

#[test]
fn migration_finds_an_arrival_after_the_departure_of_another_request() {
    let harness = index_after_gap(&build_resales(false), usize::MAX, false);
    // It gives the order of `build_resales(true)`, without a posting of an unmatched arrival.
    let sql = "CREATE TEMP TABLE hops AS SELECT sequence, entry FROM entries; \
               UPDATE entries SET entry = (SELECT entry FROM hops WHERE hops.sequence = 8 + (entries.sequence + 2) % 4) \
               WHERE sequence BETWEEN 8 AND 11; DELETE FROM books_progress WHERE id > 0";
    harness.open_sqlite().execute_batch(sql).unwrap();
    let _indexer = harness.start_indexer(SKIP_GAPS);
    wait_until(|| harness.open_reader().count_tracked_seats(build_ticket(1, 0).event).is_ok());
    assert_eq!(count_tracked_seats(&harness, 1), 0, "the resale price of reordered hops is served");
}

fn wait_for_gap_bounds(harness: &Harness) {
    let sql = "SELECT count(*) FROM progress WHERE id = 2";
    wait_until(|| harness.open_sqlite().query_row(sql, [], |row| row.get(0)) == Ok(1));
}

/// The bug is open: `journal/upgrade-refuses-event-after-gap.md`.
#[test]
#[should_panic(expected = "the event is refused after the upgrade")]
fn event_that_is_issued_after_an_older_indexer_has_caught_up_is_tracked() {
    let harness = Harness::new(2);
    start_epoch(&harness);
    harness.append_block(0, vec![], vec![]);
    harness.prune_blocks(0, 1);
    let indexer = harness.start_indexer(SKIP_GAPS);
    wait_for_gap_bounds(&harness);
    harness.append_block(1, vec![], vec![build_issue(1, 0)]);
    harness.wait_for_heights(&[2, 2]);
    drop(indexer);
    // The release with protocol 3 did not write this row.
    harness.open_sqlite().execute_batch("DELETE FROM progress WHERE id = 2").unwrap();
    let _indexer = harness.start_indexer(SKIP_GAPS);
    wait_for_gap_bounds(&harness);
    assert_eq!(count_tracked_seats(&harness, 1), 1, "the event is refused after the upgrade");
}

#[test]
fn count_of_tracked_seats_reads_no_sale_of_the_event() {
    let harness = Harness::new(2);
    harness.append_block(
        1,
        vec![],
        [vec![build_issue(1, 0)], build_sale(1, build_ticket(1, 0), ISSUER, 1)].concat(),
    );
    (0..2).for_each(|_| harness.append_block(0, vec![], vec![]));
    harness.prune_blocks(0, 1);
    let indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[2, 1]);
    drop(indexer);
    // A read of any entry after the issue now fails.
    harness.open_sqlite().execute_batch("UPDATE entries SET entry = x'' WHERE sequence > 0").unwrap();
    assert_eq!(count_tracked_seats(&harness, 1), 0);
}

/// Appends a block at `time_ms` that raises the balance of account 0 by 1, to `balance`.
fn append_balance(harness: &Harness, shard: u16, time_ms: u64, balance: Amount) {
    harness.ledger_time_ms.set(time_ms);
    harness.append_block(shard, vec![], vec![Entry { balance_change: 1, balance, ..build_freeze(balance) }]);
}

/// Returns the balance of account 0 at `time_ms`, or `None` if it is refused.
fn read_balance(harness: &Harness, time_ms: u64, ledger_balance: Amount) -> Option<Amount> {
    match harness.open_reader().find_balance(build_account(0), time_ms) {
        Err(IndexError::SkippedBalance { .. }) => None,
        result => Some(result.unwrap().unwrap_or(ledger_balance)),
    }
}

#[test]
fn past_balance_reflects_skipped_entries_or_is_refused() {
    let harness = Harness::new(1);
    (1..=2).for_each(|balance| append_balance(&harness, 0, 10 * balance, balance));
    let indexer = harness.start_indexer(SKIP_GAPS);
    harness.wait_for_heights(&[2]);
    drop(indexer);
    append_balance(&harness, 0, 30, 3);
    harness.ledger_time_ms.set(40);
    harness.append_block(0, vec![], vec![]);
    harness.prune_blocks(0, 3);
    let _indexer = harness.start_indexer(SKIP_GAPS);
    let expected = [Some(0), Some(1), None, Some(3)];
    harness.wait_for_heights(&[4]);
    assert_eq!([5, 15, 39, 40].map(|time_ms| read_balance(&harness, time_ms, 3)), expected);
    append_balance(&harness, 0, 50, 4);
    harness.wait_for_heights(&[5]);
    assert_eq!([5, 15, 39, 40].map(|time_ms| read_balance(&harness, time_ms, 4)), expected);
}

/// The account moves from shard 1, whose clock is ahead, into the gap of shard 0.
#[test]
fn past_balance_does_not_depend_on_the_order_across_a_gap() {
    let harness = Harness::new(2);
    append_balance(&harness, 1, 61_000, 1);
    harness.ledger_time_ms.set(50_000);
    start_epoch(&harness);
    append_balance(&harness, 0, 60_000, 2);
    harness.prune_blocks(0, 1);
    // The entries are reordered only if the gap is found before the block of shard 1 is fetched.
    harness.set_hidden(1, true);
    let _indexer = harness.start_indexer(SKIP_GAPS);
    wait_until(|| harness.get_requested_height(0) == Height(3));
    harness.set_hidden(1, false);
    harness.wait_for_heights(&[2, 2]);
    assert_eq!([60_500, 62_000].map(|time_ms| read_balance(&harness, time_ms, 2)), [None, Some(2)]);
}
