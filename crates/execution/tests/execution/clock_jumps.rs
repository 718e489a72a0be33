//! Requests between shards whose ledger times differ by more than the retention period.

use mojave_execution::{CacheConfig, Executor};
use mojave_sync::RowStore;
use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;

use crate::harness::*;
use crate::seals::{DAY_MS, SealingNetwork};

/// Makes the ledger time of `shard` jump two days ahead.
fn advance_shard(test: &mut TestNetwork, shard: u16) {
    test.now_ms += 2 * DAY_MS;
    test.commit(shard, vec![Item::Tick]);
    test.now_ms -= 2 * DAY_MS;
}

/// Returns three shards, of which shard 1 has jumped two days ahead.
fn create_network_after_jump() -> TestNetwork {
    let mut test = TestNetwork::new(3);
    advance_shard(&mut test, 1);
    test
}

/// Checks that a look-up and a resend of `signed` give the outcome of its one final entry.
fn assert_outcome(test: &mut TestNetwork, signed: &SignedRequest, expected: Status) {
    let key = signed.request.key;
    let entry = test.get_final_entry(key);
    let record = test.get_record(key, key.account).unwrap();
    assert_eq!((entry.status, record.status, record.next_hop), (expected, expected, None), "{signed:?}");
    let replay = test.submit(signed).unwrap();
    assert_eq!((replay.step, replay.status, replay.seats), (Step::Replay, expected, entry.seats));
}

#[test]
fn payment_to_a_shard_that_is_two_days_ahead_has_an_outcome() {
    let mut test = create_network_after_jump();
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.submit(&signed).unwrap();
    assert!(test.relay(0, 1) && test.relay(1, 0));
    let entries: Vec<_> = test.shards[0].blocks.last().unwrap().entries.iter().collect();
    assert!(
        matches!(entries[..], [Entry { step: Step::Replay, status: Settled, account, .. }] if account == sender)
    );
    assert_outcome(&mut test, &signed, Settled);
    test.drain();
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 7);
    test.verify_history();
}

/// Returns how many segments of shard `source` the shard `destination` has not executed.
fn count_unexecuted_segments(test: &mut TestNetwork, source: u16, destination: u16) -> u64 {
    let [outgoing, incoming] = [(source, destination), (destination, source)].map(|(shard, peer)| {
        let executor = test.get_executor(shard);
        match executor.read(executor.get_height(), &Query::SEGMENT_COUNTS) {
            Some(Answer::SegmentCounts(counts)) => counts[usize::from(peer)],
            answer => panic!("expected segment counts, got {answer:?}"),
        }
    });
    outgoing.queued_count - incoming.executed_count
}

#[test]
fn segment_counts_show_a_receipt_and_its_returned_outcome_in_transit() {
    let mut test = create_network_after_jump();
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.submit(&signed).unwrap();
    for (source, destination) in [(0, 1), (1, 0)] {
        assert!(count_unexecuted_segments(&mut test, source, destination) > 0);
        assert!(test.relay(source, destination));
        assert_eq!(count_unexecuted_segments(&mut test, source, destination), 0);
    }
    assert_outcome(&mut test, &signed, Settled);
}

/// A limit in docs/guarantees.md.
#[test]
fn jump_of_the_recipients_shard_expires_the_outcome_but_repeats_no_payment() {
    let mut test = TestNetwork::new(3);
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    assert_eq!(test.settle(&signed).status, Settled);
    advance_shard(&mut test, 1);
    test.drain();
    let answers = [sender, to].map(|account| test.read(Query::Record { key: signed.request.key, account }));
    let is_settled =
        |answer: &Answer| matches!(answer, Answer::Record(Some(record)) if record.status == Settled);
    assert!(!answers.iter().any(is_settled), "{answers:?}");
    assert_eq!(test.submit(&signed).unwrap().step, Step::Replay);
    test.drain();
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 7);
}

#[test]
fn every_operation_on_a_shard_that_is_ahead_has_an_outcome() {
    let mut test = TestNetwork::new(3);
    let ([sender, to], event) = (test.get_wallets(), test.get_genesis_event());
    let ticket = test.buy_ticket(sender, 0);
    advance_shard(&mut test, 1);
    let permit = ScanPermit { holder: to, ticket, scanner: sender, expires_at_ms: test.now_ms + 3 * DAY_MS };
    let token = Box::new(permit.sign(&test.network, &test.get_genesis_key(to)));
    let cases = [
        (Operation::Transfer { to: get_unknown_account(1), amount: 1 }, Rejected(UnknownRecipient)),
        (Operation::TransferTicket { ticket, to }, Settled),
        (Operation::ScanTicket { token: token.clone(), gate: 1 }, Settled),
        (Operation::ScanTicket { token, gate: 2 }, Rejected(TicketRedeemed)),
        (build_purchase(event.issuer, event, &[1], 5000), Settled),
    ];
    for (operation, expected) in cases {
        let signed = test.sign(sender, operation);
        test.settle(&signed);
        assert_outcome(&mut test, &signed, expected);
    }
    test.verify_history();
}

#[test]
fn returned_outcome_is_forwarded_and_parked_while_its_sender_moves() {
    let mut test = create_network_after_jump();
    let [_, to, sender] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.submit(&signed).unwrap();
    assert!(test.relay(2, 1));
    let parked = test.sign(sender, Operation::Transfer { to, amount: 8 });
    test.submit(&parked).unwrap();
    let bundle = test.build_missing_bundle(2, 1).unwrap();
    test.start_move(sender.bucket(), 0);
    assert!(
        test.relay(0, 2) && test.finish_exports(2) && test.relay(2, 0) && test.attest(0) && test.relay(0, 1)
    );
    test.commit(1, vec![bundle]);
    assert!(test.relay(1, 0));
    assert_eq!(
        test.get_executor(0).check_route(sender.bucket()),
        Err(Refusal::Migrating { retry_after_ms: 50 })
    );
    test.restart_secondary(0);
    test.drain();
    assert_outcome(&mut test, &signed, Settled);
    assert_outcome(&mut test, &parked, Settled);
    test.verify_history();
}

#[test]
fn returned_outcome_replaces_a_sealed_record() {
    let mut network = SealingNetwork::with_parameters(Parameters::default());
    let test = &mut network.test;
    advance_shard(test, 1);
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.submit(&signed).unwrap();
    while network.test.get_executor(0).get_record(signed.request.key, sender).is_ok() {
        network.test.now_ms += network.test.network.genesis.parameters.snapshot_interval_ms;
        network.test.commit(0, vec![Item::Tick]);
        if network.has_pending_seal(0) {
            network.finish_seal(0);
        }
    }
    assert_eq!(network.test.submit(&signed), Err(Refusal::RecordUnavailable));
    network.test.drain();
    assert_outcome(&mut network.test, &signed, Settled);
    network.test.verify_history();
}

#[test]
fn restore_keeps_an_outcome_that_was_on_its_way_to_the_sender() {
    let mut test = create_network_after_jump();
    let [sender, to] = test.get_wallets();
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.submit(&signed).unwrap();
    assert!(test.relay(0, 1));
    assert_eq!(test.get_record(signed.request.key, sender).unwrap().status, Saved);
    let replay = test.replay_blocks(&[usize::MAX; 3], |count| count - 1);
    test.restore_from(&replay);
    (0..3).for_each(|shard| _ = test.commit(shard, vec![Item::Tick]));
    assert_outcome(&mut test, &signed, Settled);
}

/// Signs a transfer of 7 from wallet 1 to wallet 0, with an id of `time_ms`.
fn sign_transfer_at(test: &mut TestNetwork, time_ms: u64) -> SignedRequest {
    let [to, sender] = test.get_wallets();
    let now_ms = std::mem::replace(&mut test.now_ms, time_ms);
    let signed = test.sign(sender, Operation::Transfer { to, amount: 7 });
    test.now_ms = now_ms;
    signed
}

fn read_inherited_times(test: &mut TestNetwork, shard: u16) -> Option<Answer> {
    let executor = test.get_executor(shard);
    executor.read(executor.get_height(), &Query::INHERITED_TIMES)
}

#[test]
fn account_that_leaves_a_shard_that_is_two_days_ahead_can_send_a_request() {
    let mut test = TestNetwork::new(3);
    let [to, sender] = test.get_wallets();
    let pruned = sign_transfer_at(&mut test, START_TIME_MS);
    assert_eq!(test.settle(&pruned).status, Settled);
    advance_shard(&mut test, 1);
    let time_ms = test.get_executor(1).get_header().ledger_time_ms;
    let mut sent = Vec::new();
    for shard in [2, 0] {
        test.move_bucket(sender.bucket(), shard);
        test.wait_for_snapshots();
        test.restart_secondary(shard);
        let signed = sign_transfer_at(&mut test, time_ms + 60_000);
        assert_eq!(test.settle(&signed).status, Settled);
        sent.push(signed);
        assert!(sent.iter().all(|signed| test.submit(signed).unwrap().step == Step::Replay));
        assert_eq!(test.submit(&pruned), Err(Refusal::OutcomeUnknown));
        let future = sign_transfer_at(&mut test, time_ms + 60_001);
        assert_eq!(test.submit(&future), Err(Refusal::IdInFuture));
        test.sync_secondary(shard);
        let answer = read_inherited_times(&mut test, shard);
        let secondary = &mut test.shards[usize::from(shard)].secondary.executor;
        assert_eq!(secondary.read(secondary.get_height(), &Query::INHERITED_TIMES), answer);
        let Some(Answer::InheritedTimes { times_ms, certificate: Some(certificate) }) = answer else {
            panic!("expected inherited times with a certificate, got {answer:?}")
        };
        assert_eq!(times_ms, [(sender.bucket(), time_ms)]);
        // Shard 1's time has gained 1 ms per snapshot interval since the move.
        let BlockHeader { shard, ledger_time_ms, .. } = *test.get_executor(1).get_header();
        assert_eq!(certificate.header.shard, shard);
        assert!((time_ms..=ledger_time_ms).contains(&certificate.header.ledger_time_ms));
    }
    assert_eq!(
        read_inherited_times(&mut test, 2),
        Some(Answer::InheritedTimes { times_ms: Vec::new(), certificate: None })
    );

    let replay = test.replay_blocks(&[usize::MAX; 3], |count| count - 1);
    test.restore_from(&replay);
    (0..3).for_each(|shard| _ = test.commit(shard, vec![Item::Tick]));
    assert!(sent.iter().all(|signed| test.submit(signed).unwrap().step == Step::Replay));
    assert_eq!(test.submit(&pruned), Err(Refusal::OutcomeUnknown));
    assert_eq!(test.get_balance(to), INITIAL_BALANCE + 3 * 7);
}

/// An SDK dates an id ahead only by a certificate.
#[test]
#[should_panic(expected = "the inherited time has no certificate")]
fn inherited_time_has_a_certificate_while_the_former_owner_is_down_since_a_restore() {
    let mut test = create_network_after_jump();
    test.move_bucket(test.get_wallet(1).bucket(), 2);
    let replay = test.replay_blocks(&[usize::MAX; 3], |count| count - 1);
    test.restore_from(&replay);
    test.commit(2, vec![Item::Tick]);
    let now_ms = test.now_ms;
    let signed = sign_transfer_at(&mut test, now_ms);
    let Some(Answer::InheritedTimes { times_ms, certificate }) = read_inherited_times(&mut test, 2) else {
        panic!("expected inherited times")
    };
    assert_eq!((times_ms.len(), test.submit(&signed)), (1, Err(Refusal::OutcomeUnknown)));
    assert!(certificate.is_some(), "the inherited time has no certificate");
}

#[test]
fn inherited_time_dates_ids_only_from_protocol_4() {
    for (version, expected) in
        [(ProtocolVersion::V3, Err(Refusal::IdInFuture)), (ProtocolVersion::V4, Ok(Saved))]
    {
        let mut test = TestNetwork::with_protocol(3, version);
        advance_shard(&mut test, 1);
        test.move_bucket(test.get_wallet(1).bucket(), 2);
        let signed = sign_transfer_at(&mut test, START_TIME_MS + 2 * DAY_MS);
        assert_eq!(test.submit(&signed).map(|entry| entry.status), expected);
        let is_refused = read_inherited_times(&mut test, 2) == Some(Answer::Refused(Refusal::Malformed));
        assert_eq!(is_refused, expected.is_err());
        test.verify_history();
    }
}

fn count_aborted_moves(test: &TestNetwork) -> usize {
    let events = test.shards[0].blocks.iter().flat_map(|block| &block.events);
    events.filter(|event| matches!(event, ShardEvent::MoveAborted { .. })).count()
}

#[test]
fn record_survives_an_operators_move_to_a_shard_that_is_two_days_ahead() {
    for (source, destination) in [(1, 2), (1, 0), (0, 2)] {
        let mut test = TestNetwork::new(3);
        let sender = test.get_wallet(source.into());
        let signed = test.sign(sender, Operation::Transfer { to: sender, amount: 7 });
        assert_eq!(test.settle(&signed).status, Settled);
        advance_shard(&mut test, destination);
        // The second move finds the destination's time known.
        for abort_count in 1..=2 {
            test.start_move(sender.bucket(), destination);
            test.drain();
            let entry = test.submit(&signed).unwrap_or_else(|refusal| panic!("the resend got {refusal:?}"));
            assert_eq!(entry.step, Step::Replay);
            assert_eq!(test.find_active_shard(sender.bucket()), Some(source));
            assert_eq!(count_aborted_moves(&test), abort_count);
            test.wait_for_snapshots();
            test.sync_secondary(source);
        }
        test.verify_history();
    }
}

/// Starts a move of the bucket of wallet 1 to shard 2, and delivers its manifest.
fn start_staging(test: &mut TestNetwork) -> BucketId {
    let bucket = test.get_wallet(1).bucket();
    test.start_move(bucket, 2);
    assert!(test.relay(0, 1) && test.finish_exports(1) && test.relay(1, 2));
    bucket
}

#[test]
fn destination_that_jumps_during_the_copy_does_not_switch_without_its_source() {
    let mut test = TestNetwork::new(3);
    let bucket = start_staging(&mut test);
    advance_shard(&mut test, 2);
    test.drain_shards(&[0, 2]);
    assert_eq!(test.get_control_view().ownership.get_owner(bucket), ShardId(1));
    test.drain();
    assert_eq!((test.find_active_shard(bucket), count_aborted_moves(&test)), (Some(1), 1));
    test.verify_history();
}

#[test]
fn source_asks_a_stopped_control_shard_for_an_abort_only_once() {
    let mut test = TestNetwork::new(3);
    let bucket = start_staging(&mut test);
    advance_shard(&mut test, 2);
    test.drain_shards(&[1, 2]);
    let sent_count = test.get_executor(1).get_channel_progress(ShardId(0)).sent_count;
    for _ in 0..3 {
        test.now_ms += test.network.genesis.parameters.snapshot_interval_ms;
        test.commit(1, vec![Item::Tick]);
        test.sync_secondary(1);
    }
    assert_eq!(test.get_executor(1).get_channel_progress(ShardId(0)).sent_count, sent_count);
    test.drain();
    assert_eq!(test.find_active_shard(bucket), Some(1));
    test.verify_history();
}

#[test]
fn move_from_an_idle_source_ends_however_late_its_messages_are() {
    let mut test = TestNetwork::new(3);
    let bucket = start_staging(&mut test);
    for shards in [[0, 2], [1, 2], [0, 1]] {
        test.now_ms += 3_600_000;
        test.drain_shards(&shards);
    }
    test.drain();
    assert_eq!(test.find_active_shard(bucket), Some(2));
    test.verify_history();
}

#[test]
fn only_a_lead_above_the_clock_skew_aborts_a_move_and_only_from_protocol_4() {
    let (old, new) = (ProtocolVersion::V3, ProtocolVersion::V4);
    for (version, lead_ms, expected_shard) in [(new, 4900, 2), (new, 5100, 1), (old, 540_000, 2)] {
        let mut test = TestNetwork::with_protocol(3, version);
        test.now_ms += lead_ms;
        test.clock_lags_ms = vec![lead_ms, lead_ms, 0];
        let bucket = start_staging(&mut test);
        test.drain();
        assert_eq!(test.find_active_shard(bucket), Some(expected_shard), "a lead of {lead_ms} ms");
        test.verify_history();
    }
}

#[test]
fn outage_of_the_source_does_not_hide_a_lead() {
    for (lead_ms, outage_ms) in [(20_000, 28_000), (20_000, 20_000), (20_000, 16_000), (6000, 3_600_000)] {
        let mut test = TestNetwork::new(3);
        test.now_ms += lead_ms;
        test.clock_lags_ms = vec![lead_ms, lead_ms, 0];
        let bucket = start_staging(&mut test);
        test.drain_shards(&[2]);
        test.now_ms += outage_ms;
        assert!(test.relay(2, 1));
        test.drain_shards(&[0, 1]);
        test.sync_secondary(1);
        test.drain();
        let result = (test.find_active_shard(bucket), count_aborted_moves(&test));
        assert_eq!(result, (Some(1), 1), "a lead of {lead_ms} ms and an outage of {outage_ms} ms");
        test.verify_history();
    }
}

/// Exchanges bundles between shards 1 and 2 until the move of `bucket` has ended. Each takes `delay_ms`, and the timestamps
/// of the first `stale_count` commits on shard 1 precede their bundle's delay and a further 7 s.
fn finish_move_slowly(test: &mut TestNetwork, bucket: BucketId, delay_ms: u64, stale_count: usize) {
    for index in 0..20 {
        let stale_ms = if index < stale_count { delay_ms + 7000 } else { 0 };
        test.now_ms += delay_ms;
        test.relay(1, 2);
        test.attest(2);
        test.now_ms += delay_ms;
        test.clock_lags_ms[1] += stale_ms;
        test.relay(2, 1);
        test.clock_lags_ms[1] -= stale_ms;
        test.relay(1, 0);
        if count_aborted_moves(test) > 0 || test.get_control_view().ownership.get_owner(bucket) == ShardId(2)
        {
            return test.drain();
        }
    }
    panic!("the move has not ended after 20 round trips with a delay of {delay_ms} ms");
}

#[test]
fn stale_timestamps_of_the_source_do_not_abort_a_move() {
    for stale_count in [1, 2, 8] {
        let mut test = TestNetwork::new(3);
        let bucket = start_staging(&mut test);
        finish_move_slowly(&mut test, bucket, 8000, stale_count);
        assert_eq!(test.find_active_shard(bucket), Some(2), "{stale_count} stale timestamps");
        test.verify_history();
    }
}

#[test]
fn move_ends_if_every_message_is_delayed_by_more_than_the_clock_skew() {
    for (delay_ms, lead_ms, expected_shard) in [(6000, 0, 2), (3_600_000, 0, 2), (6000, 12_000, 1)] {
        let mut test = TestNetwork::new(3);
        test.now_ms += lead_ms;
        test.clock_lags_ms = vec![lead_ms, lead_ms, 0];
        let bucket = start_staging(&mut test);
        finish_move_slowly(&mut test, bucket, delay_ms, 0);
        assert_eq!(test.find_active_shard(bucket), Some(expected_shard), "a delay of {delay_ms} ms");
        test.verify_history();
    }
}

/// Starts a move to shard 2, whose clocks are `lead_ms` fast.
fn start_staging_with_lead(lead_ms: u64) -> (TestNetwork, BucketId) {
    let mut test = TestNetwork::new(3);
    test.now_ms += lead_ms;
    test.clock_lags_ms = vec![lead_ms, lead_ms, 0];
    let bucket = start_staging(&mut test);
    (test, bucket)
}

/// A limit in docs/guarantees.md.
#[test]
fn move_completes_if_slow_samples_hide_a_lead() {
    let (mut test, bucket) = start_staging_with_lead(20_000);
    finish_move_slowly(&mut test, bucket, 16_000, 0);
    assert_eq!(test.find_active_shard(bucket), Some(2));
    test.verify_history();
}

/// A limit in docs/guarantees.md.
#[test]
fn move_completes_if_a_stale_timestamp_hides_a_lead() {
    let mut test = TestNetwork::new(3);
    test.now_ms += 20_000;
    // The clocks of shard 2 are 20 s fast, and its timestamps are as stale until it has sent its sample.
    test.clock_lags_ms = vec![20_000; 3];
    let bucket = start_staging(&mut test);
    assert!(test.attest(2) && test.relay(2, 1) && test.relay(1, 0));
    test.clock_lags_ms[2] = 0;
    test.commit(2, vec![Item::Tick]);
    test.drain();
    assert_eq!(test.find_active_shard(bucket), Some(2));
    test.verify_history();
}

#[test]
fn restore_by_execution_keeps_the_certificate_of_an_inherited_time_unless_it_discards_that_block() {
    for is_discarded in [false, true] {
        let mut test = create_network_after_jump();
        test.move_bucket(test.get_wallet(1).bucket(), 2);
        let mut restore = test.replay_blocks(&[usize::MAX; 3], |count| count - 1).build_restore();
        if is_discarded {
            restore.heights[1] = Height(0);
        }
        let network =
            Network::new(Genesis { restores: vec![restore], ..test.network.genesis.clone() }).unwrap();
        let replica = &mut test.shards[2].primary;
        let changes = replica.executor.begin_generation(&network, encode(&0_u64));
        replica.store.ingest(vec![changes.rows]);
        let mut executor =
            Executor::open(network.into(), ShardId(2), replica.store.clone(), CacheConfig::default());
        let Some(Answer::InheritedTimes { times_ms, certificate }) =
            executor.read(changes.height, &Query::INHERITED_TIMES)
        else {
            panic!("expected inherited times")
        };
        assert_eq!((times_ms.len(), certificate.is_none()), (1, is_discarded));
    }
}
