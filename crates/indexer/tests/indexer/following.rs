//! Order, restarts and gaps.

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
    harness.append_block(1, vec![], vec![build_debit(late_number)]);
    harness.append_block(0, vec![], vec![build_credit(1, Status::Settled)]);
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
        build_debit(late_number),
        build_credit(late_number, Status::Settled),
    ];
    assert_eq!(harness.list_feed(), expected);
}

#[test]
fn second_writer_stops_without_repeating_entries() {
    let harness = Harness::new(1);
    let mut indexers = [(); 2].map(|()| harness.start_indexer(FollowerOptions::default()));
    harness.append_block(0, vec![], vec![build_freeze(1)]);
    wait_until(|| {
        indexers
            .iter_mut()
            .any(|indexer| matches!(indexer.require_running(), Err(IndexError::ConcurrentWriter)))
    });
    assert_eq!(harness.list_feed(), [build_freeze(1)]);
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
