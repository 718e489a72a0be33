//! Order, restarts and missing blocks.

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
    let indexer = harness.start_indexer();
    harness.wait_for_heights(&[1, 0]);
    drop(indexer);

    harness.set_hidden(1, false);
    let _indexer = harness.start_indexer();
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
        let indexer = harness.start_indexer();
        harness.wait_for_heights(&[1, 0]);
        drop(indexer);

        harness.set_hidden(1, false);
        let _indexer = harness.start_indexer();
        harness.wait_for_heights(&[2, 2]);
        assert_eq!(harness.list_feed(), [build_freeze(1), build_freeze(2)]);
    }
}

#[test]
fn missing_blocks_stop_the_indexer_until_they_are_served() {
    let harness = Harness::new(2);
    harness.append_block(1, vec![], vec![build_debit(1)]);
    harness.append_freezes(1, 2..4);
    harness.append_block(0, vec![], vec![build_credit(1, Status::Settled)]);
    harness.prune_blocks(1, 2);
    let error = wait_for_error(&mut harness.start_indexer());
    assert!(error.to_string().contains("needs blocks 1 to 2 of shard 1"), "{error}");
    assert_eq!(harness.list_feed(), []);

    harness.prune_blocks(1, 0);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[1, 3]);
}

#[test]
fn order_of_hops_does_not_depend_on_clocks() {
    let harness = Harness::new(2);
    let [request, order, refund] = build_failed_purchase(2, RejectCode::SeatUnavailable);
    harness.append_block(0, vec![], vec![order.clone()]);
    harness.ledger_time_ms.set(1 << 40);
    harness.append_block(1, vec![], (10..140_010).map(build_freeze).collect());
    harness.append_block(1, vec![], vec![request.clone()]);
    harness.append_block(1, vec![], vec![refund.clone()]);
    harness.set_page_size(1, 1);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[1, 3]);
    assert_eq!(harness.list_feed()[140_000..], [request, order, refund]);
}

#[test]
fn independent_blocks_are_indexed_while_another_shard_is_stopped() {
    let harness = Harness::new(2);
    harness.set_hidden(1, true);
    harness.append_block(0, vec![], (100..140_100).map(build_freeze).collect());
    harness.append_freezes(0, 2..31);
    harness.set_page_size(0, 1);
    harness.index_until(&[30, 0]);
    assert_eq!(harness.list_feed()[140_000..], Vec::from_iter((2..31).map(build_freeze)));
}

/// The first debit is in the snapshot of open requests, and the second follows it.
#[test]
fn receipts_in_transit_survive_a_restart() {
    let harness = Harness::new(2);
    for (height, filler_count) in [(1, 1000), (2, 0)] {
        let entries = [build_debit(height)].into_iter().chain((10..10 + filler_count).map(build_freeze));
        harness.append_block(0, vec![], entries.collect());
        harness.index_until(&[height, 0]);
    }
    harness.append_block(1, vec![], [1, 2].map(|number| build_credit(number, Status::Settled)).to_vec());
    harness.index_until(&[2, 1]);
}

#[test]
fn second_writer_is_refused_and_the_first_continues() {
    let harness = Harness::new(1);
    let _indexer = harness.start_indexer();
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
    let mut indexer = harness.start_indexer();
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
