//! Exactly-once delivery, acknowledgements, backlogs and congestion.

use mojave_execution::MAX_SEGMENTS_IN_FLIGHT;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;

use crate::harness::*;

/// Commits `count` transfers of 1 from wallet 0, on shard 0, to wallet 1, on shard 1, in one block.
fn send_transfers(test: &mut TestNetwork, count: usize) {
    let [sender, to] = test.get_wallets();
    let items =
        (0..count).map(|_| Item::Request(test.sign(sender, Operation::Transfer { to, amount: 1 }))).collect();
    assert_eq!(test.commit(0, items)[0].refusals, []);
}

fn get_credited_amount(test: &mut TestNetwork) -> u64 {
    test.get_balance(test.get_wallet(1)) - INITIAL_BALANCE
}

#[test]
fn early_segments_wait_for_the_gap_across_a_restart() {
    let mut test = TestNetwork::new(2);
    (0..3).for_each(|_| send_transfers(&mut test, 1));
    let [first, second, third] = [0, 1, 2].map(|sequence| test.build_bundle(0, 1, sequence, 0));
    test.commit(1, vec![third, second.clone(), second]);
    let progress = test.get_executor(1).get_channel_progress(ShardId(0));
    assert_eq!((progress.received_count, progress.next_missing, progress.has_gap), (0, 0, true));
    assert_eq!(get_credited_amount(&mut test), 0);

    test.now_ms += 60_000;
    test.commit(1, vec![Item::Tick]);
    test.sync_secondary(1);
    test.commit(1, vec![first]);
    let progress = test.get_executor(1).get_channel_progress(ShardId(0));
    assert_eq!((progress.received_count, progress.next_missing, progress.has_gap), (3, 3, false));
    assert_eq!(get_credited_amount(&mut test), 3);
    test.verify_history();
}

#[test]
fn replayed_bundle_changes_nothing_on_any_shard() {
    let mut test = TestNetwork::new(3);
    send_transfers(&mut test, 2);
    let bundle = test.build_bundle(0, 1, 0, MAX_BUNDLE_SEGMENT_BYTES);
    assert_eq!(test.commit(1, vec![bundle.clone(), bundle.clone()])[0].entries.len(), 2);
    for shard in 0..3 {
        assert!(test.commit(shard, vec![bundle.clone()])[0].entries.is_empty());
    }
    assert_eq!(get_credited_amount(&mut test), 2);
    test.verify_history();
}

#[test]
fn malformed_message_is_skipped_under_protocol_1() {
    let mut test = TestNetwork::with_protocol(2, ProtocolVersion::V1);
    (0..3).for_each(|_| send_transfers(&mut test, 2));
    let Item::Bundle(mut bundle) = test.build_bundle(0, 1, 0, MAX_BUNDLE_SEGMENT_BYTES) else {
        unreachable!()
    };
    // The tag of the first message follows the epoch and the message's length.
    bundle.run.segments[0][12] = u8::MAX;
    bundle.run.segments[1].truncate(3);
    test.commit(1, vec![Item::Bundle(bundle)]);
    assert_eq!(test.get_executor(1).get_channel_progress(ShardId(0)).received_count, 3);
    assert_eq!(get_credited_amount(&mut test), 3);
}

#[test]
fn acknowledgement_frees_the_backlog_and_is_not_acknowledged() {
    let mut test = TestNetwork::new(2);
    send_transfers(&mut test, 1);
    let old_state = test.get_executor(0).get_channel_states()[1];
    send_transfers(&mut test, 1);
    let run = test.get_executor(0).get_segments(&old_state, 0, usize::MAX).unwrap();
    assert_eq!((run.segments.len(), run.later_digests.len()), (1, 0));

    assert!(test.relay(0, 1) && test.relay(1, 0));
    assert!(!test.relay(0, 1) && !test.relay(1, 0));
    assert_eq!(test.get_executor(0).get_channel_progress(ShardId(1)).acknowledged_count, 2);
    assert_eq!(test.get_executor(0).get_segments(&old_state, 0, usize::MAX), None);
    test.verify_history();
}

#[test]
fn large_block_is_split_into_bounded_segments() {
    let mut test = TestNetwork::new(2);
    send_transfers(&mut test, 3000);
    let segments = &test.shards[0].blocks[0].sent[0].1.segments;
    let limit_bytes = ProtocolVersion::LATEST.get_config().segment_limit_bytes;
    assert!(segments.len() > 1 && segments.iter().all(|segment| segment.len() <= limit_bytes));
    test.drain();
    assert_eq!(get_credited_amount(&mut test), 3000);
    test.verify_history();
}

#[test]
fn long_outage_keeps_bundles_small_and_loses_nothing() {
    let mut test =
        TestNetwork::with_parameters(2, Parameters { snapshot_interval_ms: 500, ..Parameters::default() });
    let block_count = MAX_SEGMENTS_IN_FLIGHT + 300;
    (0..block_count).for_each(|_| send_transfers(&mut test, 1));
    test.restart_secondary(0);
    let Item::Bundle(bundle) = test.build_bundle(0, 1, 0, 0) else { unreachable!() };
    assert_eq!(bundle.run.later_digests.len() as u64, MAX_SEGMENTS_IN_FLIGHT - 1);
    test.drain();
    assert_eq!(get_credited_amount(&mut test), block_count);
    test.verify_history();
}

#[test]
fn congested_channel_refuses_only_the_requests_that_need_it() {
    let mut test = TestNetwork::with_parameters(
        3,
        Parameters { max_channel_backlog_bytes: 70, ..Parameters::default() },
    );
    send_transfers(&mut test, 1);
    let [sender, unreachable, reachable, local] = test.get_wallets();
    let [refused, remote, local] =
        [unreachable, reachable, local].map(|to| test.sign(sender, Operation::Transfer { to, amount: 1 }));
    assert!(matches!(test.get_executor(0).check_admission(&refused), Err(Refusal::Overloaded { .. })));
    assert!(matches!(test.submit(&refused), Err(Refusal::Overloaded { .. })));
    assert_eq!([remote, local].map(|signed| test.submit(&signed).unwrap().status), [Saved, Saved]);

    test.drain();
    assert_eq!(test.settle(&refused).status, Settled);
    test.verify_history();
}

#[test]
fn purchases_are_returned_while_the_shard_of_the_fee_account_is_down() {
    let parameters = Parameters { fee_bps: 100, max_channel_backlog_bytes: 300, ..Parameters::default() };
    let mut genesis = Genesis { parameters, ..build_test_genesis(3, 3) };
    genesis.accounts[0].id = genesis.registrar.with_bucket(BucketId(2));
    (genesis.registrar, genesis.fee_account) = (genesis.accounts[0].id, genesis.accounts[0].id);
    let mut test = TestNetwork::from_genesis(genesis);
    let ([buyer], event) = (test.get_wallets(), test.get_genesis_event());

    let statuses = [0, 1, 2, 3].map(|seat| {
        let signed = test.sign(buyer, build_purchase(event.issuer, event, &[seat], 5000));
        test.submit(&signed).unwrap();
        test.drain_shards(&[0, 1]);
        test.get_final_entry(signed.request.key).status
    });
    assert_eq!(statuses, [Settled, Settled, Settled, Rejected(RejectCode::RouteCongested)]);
    test.drain();
    assert_eq!(test.get_balance(test.network.genesis.fee_account), 1_000_150);
    test.buy_ticket(buyer, 3);
    test.verify_history();
}

#[test]
fn load_reports_do_not_fill_the_channel_to_a_stopped_control_shard() {
    for (protocol_version, is_saved) in
        [(ProtocolVersion::V3, false), (ProtocolVersion::V4, true), (ProtocolVersion::V6, true)]
    {
        let parameters = Parameters { max_channel_backlog_bytes: 3000, ..Parameters::default() };
        let mut test =
            TestNetwork::from_genesis(Genesis { parameters, protocol_version, ..build_test_genesis(2, 24) });
        let [to, sender] = test.get_wallets();
        for _ in 0..100 {
            let signed = test.sign(sender, Operation::Transfer { to: sender, amount: 1 });
            test.submit(&signed).unwrap();
            test.now_ms += 1000;
        }
        let signed = test.sign(sender, Operation::Transfer { to, amount: 1 });
        assert_eq!(test.submit(&signed).is_ok(), is_saved, "protocol {protocol_version}");
        test.verify_history();
    }
}

#[test]
fn load_is_reported_while_receipts_keep_the_channel_to_the_control_shard_half_full() {
    const LAG_SEGMENT_COUNT: u64 = 12;
    for (protocol_version, is_reported) in [(ProtocolVersion::V5, false), (ProtocolVersion::V6, true)] {
        let parameters = Parameters { max_channel_backlog_bytes: 12_000, ..Parameters::default() };
        let mut test =
            TestNetwork::from_genesis(Genesis { parameters, protocol_version, ..build_test_genesis(2, 2) });
        let [to, sender] = test.get_wallets();
        for sequence in 0..80_u64 {
            test.now_ms += 250;
            let sign_transfer = |_| Item::Request(test.sign(sender, Operation::Transfer { to, amount: 1 }));
            let mut items = Vec::from_iter((0..10).map(sign_transfer));
            if let Some(delivered_sequence) = sequence.checked_sub(LAG_SEGMENT_COUNT) {
                let bundle = test.build_bundle(1, 0, delivered_sequence, 0);
                test.commit(0, vec![bundle]);
                items.insert(0, test.build_bundle(0, 1, 0, 0));
            }
            assert_eq!(test.commit(1, items)[0].refusals, []);
            test.restart_secondary(1);
        }
        // Each commit advances the clock a little, so the rate is just below 40 requests/s.
        let expected_costs = if is_reported { 38 * REQUEST_COST..=40 * REQUEST_COST } else { 0..=0 };
        let cost = test.get_control_view().loads[sender.bucket().index()].cost_per_s;
        assert!(expected_costs.contains(&cost), "protocol {protocol_version}: cost {cost}");
        test.verify_history();
    }
}

#[test]
fn load_is_reported_once_and_an_idle_shard_sends_nothing() {
    let mut test = TestNetwork::new(2);
    send_transfers(&mut test, 10);
    test.drain();
    test.now_ms += 1000;
    assert_eq!(test.commit(1, vec![Item::Tick])[0].sent.len(), 1);
    test.drain();
    let load = test.get_control_view().loads[1];
    assert_eq!(load.cost_per_s, 10 * RECEIPT_COST);
    assert!(load.size_bytes > 5 * WALLET_ROW_BYTES);

    test.now_ms += 60_000;
    for shard in 0..2 {
        assert_eq!(test.commit(shard, vec![Item::Tick])[0].sent, []);
        assert_eq!(test.get_executor(shard).get_tick_deadline_ms(), None);
    }
    test.verify_history();
}

fn build_segment_query(peer: u16, first_sequence: u64, segment_count: u16) -> Query {
    Query::SegmentValue { peer: ShardId(peer), first_sequence, segment_count }
}

#[test]
fn segment_value_is_readable_until_the_acknowledgement() {
    let mut test = TestNetwork::new(2);
    (1..=3).for_each(|count| send_transfers(&mut test, count));
    let executor = test.get_executor(0);
    let height = executor.get_height();
    let expected = Answer::SegmentValue { value: Some(Value { money: 5, tickets: 0 }), message_count: 5 };
    assert_eq!(executor.read(height, &build_segment_query(1, 1, 2)), Some(expected));
    let absent = Some(Answer::SegmentValue { value: None, message_count: 0 });
    for query in [build_segment_query(1, 1, 3), build_segment_query(1, u64::MAX, 2)] {
        assert_eq!(executor.read(height, &query), absent);
    }
    for query in [build_segment_query(2, 0, 1), build_segment_query(1, 0, MAX_SEGMENTS_PER_QUERY + 1)] {
        assert_eq!(executor.read(height, &query), Some(Answer::Refused(Refusal::Malformed)));
    }
    test.drain();
    let (executor, query) = (test.get_executor(0), build_segment_query(1, 1, 2));
    assert_eq!(executor.read(height, &query), None);
    assert_eq!(executor.read(executor.get_height(), &query), absent);
}

#[test]
fn books_keep_the_values_of_acknowledged_segments_under_every_protocol() {
    for version in [ProtocolVersion::V1, ProtocolVersion::LATEST] {
        let mut test = TestNetwork::with_protocol(2, version);
        let read_amounts = |test: &mut TestNetwork, height| {
            let Some(Answer::Books(books)) = test.read_at(0, height, Query::BOOKS) else {
                panic!("no books")
            };
            Vec::from_iter(books.channels[1].segment_values.iter().map(|value| value.total.money))
        };
        (1..=3).for_each(|count| send_transfers(&mut test, count));
        test.restart_secondary(0);
        let height = test.get_executor(0).get_height();
        assert_eq!(read_amounts(&mut test, height), [1, 2, 3]);
        test.drain();
        assert_eq!(read_amounts(&mut test, height), [1, 2, 3]);
        send_transfers(&mut test, 4);
        let height = test.get_executor(0).get_height();
        assert_eq!(read_amounts(&mut test, height), [4]);

        (0..MAX_SEGMENTS_IN_FLIGHT + 2).for_each(|_| send_transfers(&mut test, 1));
        let height = test.get_executor(0).get_height();
        let amounts = read_amounts(&mut test, height);
        assert_eq!((amounts.len() as u64, amounts.last()), (MAX_SEGMENTS_IN_FLIGHT + 1, Some(&3)));
    }
}
