//! Order, restarts and gaps.

use std::time::{Duration, Instant};

use mojave_indexer::*;
use mojave_types::testing::build_genesis;
use mojave_types::*;

use crate::harness::*;

fn build_debit(request_number: u64) -> Entry {
    build_request(request_number, 0, Operation::Transfer { to: build_account(1), amount: 5 }, Status::Saved)
}

fn build_credit(request_number: u64, status: Status) -> Entry {
    build_entry(request_number, 1, Step::Receipt(ReceiptBody::Credit { amount: 5 }), status)
}

#[test]
fn hops_of_a_request_stay_in_order_across_restarts() {
    let harness = Harness::new(2);
    let code = RejectCode::UnknownRecipient;
    let refund =
        build_entry(1, 0, Step::Receipt(ReceiptBody::Return { amount: 5, code }), Status::Rejected(code));
    let replay = build_entry(1, 0, Step::Replay, Status::Saved);
    harness.append_block(0, vec![], vec![build_debit(1), build_debit(2), build_credit(2, Status::Settled)]);
    harness.append_block(0, vec![], vec![replay, refund.clone()]);
    harness.append_block(1, vec![], vec![build_credit(1, Status::Saved)]);
    harness.set_hidden(1, true);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1, 0]);
    drop(indexer);

    harness.set_hidden(1, false);
    let _indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[2, 1]);
    let expected = [
        build_debit(1),
        build_debit(2),
        build_credit(2, Status::Settled),
        build_credit(1, Status::Saved),
        refund,
    ];
    assert_eq!(harness.list_feed(), expected);
}

#[test]
fn new_owner_follows_old_owner_across_restarts() {
    for is_activated_in_cut_block in [false, true] {
        let harness = Harness::new(2);
        let (id, bucket) = (MoveId(1), build_account(0).bucket());
        let route = BucketMove { bucket, source: ShardId(1), destination: ShardId(0) };
        let cut = ShardEvent::EpochStarted { moves: vec![(id, route)] };
        let mut events = vec![cut.clone(), ShardEvent::BucketActivated { id, bucket, size_bytes: 0 }];
        let later_events = events.split_off(usize::from(!is_activated_in_cut_block));
        harness.append_block(0, events, vec![]);
        harness.append_block(0, later_events, vec![build_freeze(2)]);
        harness.append_block(1, vec![], vec![build_freeze(1)]);
        harness.append_block(1, vec![cut], vec![]);
        harness.set_hidden(1, true);
        let indexer = harness.start_indexer(FollowerOptions::default());
        harness.wait_for_heights(&[1, 0]);
        drop(indexer);

        harness.set_hidden(1, false);
        let _indexer = harness.start_indexer(FollowerOptions::default());
        harness.wait_for_heights(&[2, 2]);
        assert_eq!(harness.list_feed(), [build_freeze(1), build_freeze(2)]);
    }
}

#[test]
fn gap_is_an_error_unless_it_is_skipped_and_listed() {
    let harness = Harness::new(2);
    let late_number = 2 * harness.network.genesis.parameters.max_id_lead_ms;
    harness.append_block(1, vec![], vec![build_debit(1)]);
    // Request 2 delays the late debit until the late credit is next on shard 0, which wins a tie of times.
    harness.append_block(1, vec![], vec![build_credit(2, Status::Settled), build_debit(late_number)]);
    harness.append_block(0, vec![], vec![build_credit(1, Status::Settled), build_debit(2)]);
    harness.append_block(0, vec![], vec![build_credit(late_number, Status::Settled)]);
    harness.prune_blocks(1, 1);
    let error = wait_for_error(&mut harness.start_indexer(FollowerOptions::default()));
    assert!(matches!(error, IndexError::Gap { shard: ShardId(1), height: Height(1) }), "{error}");
    assert_eq!(harness.list_feed(), []);

    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    harness.wait_for_heights(&[2, 2]);
    let gaps = harness.open_reader().get_status().unwrap().gaps;
    assert_eq!(gaps, [Gap { shard: ShardId(1), first_height: Height(1), last_height: Height(1) }]);
    let expected = [
        build_credit(1, Status::Settled),
        build_debit(2),
        build_credit(2, Status::Settled),
        build_debit(late_number),
        build_credit(late_number, Status::Settled),
    ];
    assert_eq!(harness.list_feed(), expected);
}

/// Stops the indexer after it has listed the gap at heights 2 and 3 of shard 0, and before it has indexed block 4.
fn stop_indexer_after_gap(restores: Vec<Restore>) -> Harness {
    let mut harness = Harness::new(2);
    harness.network = Network::new(Genesis { restores, ..harness.network.genesis.clone() }).unwrap();
    let late_number = 2 * harness.network.genesis.parameters.max_id_lead_ms;
    harness.append_freezes(0, 1..2);
    let indexer = harness.start_indexer(FollowerOptions::default());
    harness.wait_for_heights(&[1, 0]);
    drop(indexer);

    harness.append_freezes(0, 2..4);
    harness.append_block(0, vec![], vec![build_credit(late_number, Status::Settled)]);
    harness.set_epoch(0, harness.network.get_first_epoch());
    harness.prune_blocks(0, 3);
    // The commit of any empty block lists the gap once it is known. They are served one by one, and the debit is withheld.
    const EMPTY_BLOCK_COUNT: usize = 2000;
    (0..EMPTY_BLOCK_COUNT).for_each(|_| harness.append_block(1, vec![], vec![]));
    harness.append_block(1, vec![], vec![build_debit(late_number)]);
    harness.withhold_blocks(1, EMPTY_BLOCK_COUNT);
    let indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    wait_until(|| {
        let status = harness.open_reader().get_status().unwrap();
        harness.withhold_blocks(1, EMPTY_BLOCK_COUNT - status.shards[1].height.0 as usize);
        !status.gaps.is_empty()
    });
    drop(indexer);
    assert_eq!(harness.open_reader().get_status().unwrap().shards[0].height, Height(3));
    harness.withhold_blocks(1, 0);
    harness
}

fn assert_indexer_catches_up(harness: &Harness) {
    let mut indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    let reader = harness.open_reader();
    wait_until(|| {
        indexer.require_running().unwrap();
        reader.get_status().unwrap().shards[0].height == Height(4)
    });
    let gap = Gap { shard: ShardId(0), first_height: Height(2), last_height: Height(3) };
    assert_eq!(reader.get_status().unwrap().gaps, [gap]);
}

#[test]
fn restart_between_a_gap_and_its_next_block_continues() {
    for pruned_count in [3, 0] {
        let harness = stop_indexer_after_gap(vec![]);
        harness.prune_blocks(0, pruned_count);
        assert_indexer_catches_up(&harness);
    }
}

#[test]
fn false_broken_chain_of_an_older_release_is_cleared() {
    let harness = stop_indexer_after_gap(vec![]);
    let connection = harness.open_sqlite();
    let sql = "SELECT state FROM progress WHERE id = 0";
    let mut state: Vec<u8> = connection.query_row(sql, [], |row| row.get(0)).unwrap();
    let lost_block_offset = state.len() - encode(&(None::<()>, 0_u64, harness.network.id, 0_u64)).len();
    state.splice(lost_block_offset..=lost_block_offset, encode(&Some((ShardId(0), Height(3)))));
    connection.execute("UPDATE progress SET state = ? WHERE id = 0", [state]).unwrap();

    assert_indexer_catches_up(&harness);
}

#[test]
fn second_writer_is_refused_and_the_first_continues() {
    let harness = Harness::new(1);
    let _indexer = harness.start_indexer(FollowerOptions::default());
    assert!(matches!(
        IndexWriter::open(&harness.location, &harness.network),
        Err(IndexError::ConcurrentWriter)
    ));
    harness.append_freezes(0, 1..2);
    harness.wait_for_heights(&[1]);
}

/// An indexer of an older release takes no lock.
#[test]
fn writer_stops_without_an_entry_after_a_commit_of_another() {
    let harness = Harness::new(1);
    let mut indexer = harness.start_indexer(FollowerOptions::default());
    harness.open_sqlite().execute_batch("UPDATE progress SET revision = revision + 1 WHERE id = 0").unwrap();
    harness.append_freezes(0, 1..2);
    assert!(matches!(wait_for_error(&mut indexer), IndexError::ConcurrentWriter));
    assert_eq!(harness.list_feed(), []);
}

#[test]
fn database_of_another_network_is_refused() {
    let harness = Harness::new(1);
    IndexWriter::open(&harness.location, &harness.network).unwrap();
    let other = Network::new(build_genesis(2, 4)).unwrap();
    assert!(matches!(IndexWriter::open(&harness.location, &other), Err(IndexError::WrongNetwork { .. })));
    assert!(matches!(
        IndexReader::open(harness.location.clone(), &other),
        Err(IndexError::WrongNetwork { .. })
    ));
}

#[test]
fn skipped_hop_whose_id_is_later_than_its_gap_stops_no_shard() {
    const AHEAD_MS: u64 = 1 << 40;
    let harness = Harness::new(3);
    let [skipped, later] =
        [AHEAD_MS, AHEAD_MS + 1].map(|number| build_failed_purchase(number, RejectCode::SeatUnavailable));
    harness.append_block(1, vec![], vec![skipped[1].clone()]);
    harness.append_block(1, vec![], vec![later[1].clone()]);
    harness.append_block(2, vec![], vec![]);
    harness.ledger_time_ms.set(AHEAD_MS);
    for entry in [&skipped[0], &skipped[2], &later[0], &later[2]] {
        harness.append_block(0, vec![], vec![entry.clone()]);
    }
    harness.prune_blocks(1, 1);
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    harness.wait_for_heights(&[4, 2, 1]);
    assert_eq!(harness.list_feed(), [&skipped[..1], &skipped[2..], &later].concat());
}

#[test]
fn indexed_hops_stay_in_order_right_after_a_gap() {
    let harness = Harness::new(2);
    let [request, order, refund] = build_failed_purchase(2, RejectCode::SeatUnavailable);
    harness.append_block(0, vec![], vec![build_debit(1)]);
    harness.append_block(0, vec![], vec![order.clone()]);
    // The clock of shard 1 is ahead, and its first block waits for the skipped debit.
    harness.ledger_time_ms.set(5000);
    let credit = build_credit(1, Status::Settled);
    for entry in [&credit, &request, &refund] {
        harness.append_block(1, vec![], vec![entry.clone()]);
    }
    harness.prune_blocks(0, 1);
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    harness.wait_for_heights(&[2, 3]);
    assert_eq!(harness.list_feed(), [credit, request, order, refund]);
}

/// Both shards start after a gap and wait for a hop. Shard 0, whose clock is behind, waits for a request that shard 1
/// has after `filler_count` other entries.
fn assert_order_with_clock_skew(filler_count: u64) {
    let harness = Harness::new(2);
    let [request, order, refund] = build_failed_purchase(2, RejectCode::SeatUnavailable);
    harness.append_block(0, vec![], vec![build_debit(1)]);
    harness.append_block(0, vec![], vec![order.clone()]);
    harness.ledger_time_ms.set(5000);
    harness.append_block(1, vec![], vec![]);
    harness.append_block(1, vec![], vec![build_credit(1, Status::Settled)]);
    harness.append_block(1, vec![], (10..10 + filler_count).map(build_freeze).collect());
    harness.append_block(1, vec![], vec![request.clone()]);
    harness.append_block(1, vec![], vec![refund.clone()]);
    for shard in 0..2 {
        harness.prune_blocks(shard, 1);
        harness.set_page_size(shard, 1);
    }
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    harness.wait_for_heights(&[2, 5]);
    let hops = Vec::from_iter(harness.list_feed().into_iter().filter(|entry| entry.key == request.key));
    assert_eq!(hops, [request, order, refund], "the hops are reordered");
}

#[test]
fn hop_waits_for_an_emitting_entry_beyond_the_fetched_page() {
    assert_order_with_clock_skew(100_000);
}

#[test]
#[should_panic(expected = "the hops are reordered")]
fn hop_waits_for_an_emitting_entry_beyond_the_lookahead_limit() {
    assert_order_with_clock_skew(140_000);
}

#[test]
fn block_with_a_skipped_hop_waits_for_its_other_hops() {
    let harness = Harness::new(3);
    let (debit, credit) = (build_debit, |number| build_credit(number, Status::Settled));
    harness.append_block(0, vec![], vec![debit(1), debit(2)]);
    harness.append_block(0, vec![], vec![credit(3), credit(5)]);
    harness.ledger_time_ms.set(5000);
    for (shard, blocks) in [
        (1, [vec![debit(3)], vec![credit(1)], vec![credit(4), debit(5)]]),
        (2, [vec![], vec![credit(2)], vec![debit(4)]]),
    ] {
        blocks.into_iter().for_each(|entries| harness.append_block(shard, vec![], entries));
    }
    for shard in 0..3 {
        harness.prune_blocks(shard, 1);
        harness.set_page_size(shard, 1);
    }
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    harness.wait_for_heights(&[2, 3, 3]);
    let expected = [credit(1), credit(2), debit(4), credit(4), debit(5), credit(3), credit(5)];
    assert_eq!(harness.list_feed(), expected);
}

#[test]
fn later_hops_stay_in_order_after_more_receipts_ended_in_a_gap_than_the_indexer_keeps() {
    const MAX_GAP_HOP_COUNT: u64 = 1 << 18;
    let harness = Harness::new(3);
    let [request, order, refund] = build_failed_purchase(1 << 40, RejectCode::SeatUnavailable);
    let credit = |number| build_credit(number, Status::Settled);
    harness.ledger_time_ms.set(2 * MAX_GAP_HOP_COUNT);
    // Their credits were in the gap. They evict the hop of debit 2, after which all three shards wait.
    let debits = (10..10 + MAX_GAP_HOP_COUNT).map(build_debit).collect();
    for (shard, blocks) in [
        (0, vec![vec![build_debit(1)], vec![request.clone()], vec![refund.clone(), build_debit(1 << 41)]]),
        (1, vec![vec![credit(1)], vec![build_debit(2)], debits, vec![credit(1 << 41)]]),
        (2, vec![vec![credit(2)], vec![order.clone()]]),
    ] {
        blocks.into_iter().for_each(|entries| harness.append_block(shard, vec![], entries));
    }
    harness.prune_blocks(0, 1);
    harness.set_page_size(2, 1);
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    harness.wait_for_heights(&[3, 4, 2]);
    let hops = Vec::from_iter(harness.list_feed().into_iter().filter(|entry| entry.key == request.key));
    assert_eq!(hops, [request, order, refund]);
}

/// Shard 1 has an old order whose request and refund are in the gap of shard 0. Its clock is `skew_ms` ahead.
fn assert_older_block_precedes_the_end_of_a_gap(is_fetched_late: bool, skew_ms: u64) {
    let harness = Harness::new(2);
    let [request, order, refund] = build_failed_purchase(1, RejectCode::SeatUnavailable);
    harness.append_block(0, vec![], vec![request]);
    harness.ledger_time_ms.set(skew_ms);
    harness.append_block(1, vec![], vec![order.clone()]);
    harness.ledger_time_ms.set(0);
    harness.append_block(0, vec![], vec![refund]);
    harness.ledger_time_ms.set(60_000);
    harness.append_freezes(0, 2..3);
    harness.prune_blocks(0, 2);
    harness.withhold_blocks(1, is_fetched_late.into());
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    if is_fetched_late {
        std::thread::sleep(Duration::from_secs(1));
        harness.withhold_blocks(1, 0);
    }
    harness.wait_for_heights(&[3, 1]);
    assert_eq!(harness.list_feed(), [order, build_freeze(2)], "the entries are reordered");
}

#[test]
fn block_after_a_gap_waits_for_an_older_block_with_a_skipped_hop() {
    assert_older_block_precedes_the_end_of_a_gap(false, 0);
}

#[test]
fn block_after_a_gap_waits_for_an_older_block_that_is_not_fetched() {
    assert_older_block_precedes_the_end_of_a_gap(true, 0);
}

/// The bug is open: `journal/block-after-gap-overtook-older-blocks.md`.
#[test]
#[should_panic(expected = "the entries are reordered")]
fn block_after_a_gap_waits_for_an_older_block_whose_clock_is_ahead() {
    assert_older_block_precedes_the_end_of_a_gap(false, 61_000);
}

/// A bucket moves from shard 1 through the gap of shard 0 to shard 2.
#[test]
fn activation_from_a_gap_waits_for_an_older_block_with_a_skipped_hop() {
    let (harness, bucket) = (Harness::new(3), build_account(0).bucket());
    let credit = build_credit(1, Status::Settled);
    harness.append_block(0, vec![], vec![build_debit(1)]);
    harness.append_block(1, vec![], vec![credit.clone()]);
    harness.ledger_time_ms.set(30_000);
    for (id, source, destination) in [(MoveId(1), 1, 0), (MoveId(2), 0, 2)] {
        let route = BucketMove { bucket, source: ShardId(source), destination: ShardId(destination) };
        let cut = ShardEvent::EpochStarted { moves: vec![(id, route)] };
        (0..3).for_each(|shard| harness.append_block(shard, vec![cut.clone()], vec![]));
        let activation = ShardEvent::BucketActivated { id, bucket, size_bytes: 0 };
        harness.append_block(destination, vec![activation], vec![]);
    }
    harness.append_freezes(2, 2..3);
    harness.ledger_time_ms.set(60_000);
    harness.append_block(0, vec![], vec![]);
    harness.prune_blocks(0, 4);
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    harness.wait_for_heights(&[5, 3, 4]);
    assert_eq!(harness.list_feed(), [credit, build_freeze(2)]);
}

#[test]
fn gap_that_ends_at_the_cut_of_a_restore_is_no_broken_chain() {
    let restore = Restore { heights: vec![Height(3), Height::MAX], ..Restore::default() };
    assert_indexer_catches_up(&stop_indexer_after_gap(vec![restore]));
}

/// Shard 1 answers no read until the validators of shard 0 have deleted the blocks after a gap, of which the first has
/// `entry_count` entries.
fn assert_stopped_shard_causes_no_second_gap(entry_count: u64, outage_duration: Duration) {
    let harness = Harness::new(2);
    harness.append_block(0, vec![], vec![]);
    harness.append_block(0, vec![], (100..100 + entry_count).map(build_freeze).collect());
    harness.append_freezes(0, 3..31);
    harness.prune_blocks(0, 1);
    harness.set_page_size(0, 1);
    let _indexer = harness.start_indexer(FollowerOptions { skip_gaps: true });
    wait_until(|| harness.get_requested_height(0) > Height(2));
    let started_at = Instant::now();
    wait_until(|| harness.get_requested_height(0) > Height(30) || started_at.elapsed() > outage_duration);
    harness.prune_blocks(0, 29);
    harness.append_block(1, vec![], vec![]);
    harness.wait_for_heights(&[30, 1]);
    assert_eq!(harness.open_reader().get_status().unwrap().gaps.len(), 1, "the index has a second gap");
}

#[test]
fn blocks_after_a_gap_are_fetched_while_another_shard_is_stopped() {
    assert_stopped_shard_causes_no_second_gap(1, Duration::from_secs(60));
}

/// The bug is open: `journal/stopped-shard-caused-second-gap.md`.
#[test]
#[should_panic(expected = "the index has a second gap")]
fn blocks_beyond_the_lookahead_limit_are_fetched_while_another_shard_is_stopped() {
    assert_stopped_shard_causes_no_second_gap(140_000, Duration::from_secs(10));
}
