//! Load reports and the control state while ledger time stands still.

use mojave_types::*;

use crate::harness::*;
use crate::seals::SealingNetwork;

const LEAD_MS: u64 = 3_600_000;

/// Returns two shards, of which `shard` has had clocks that were `LEAD_MS` fast.
fn create_network_after_correction(shard: u16) -> TestNetwork {
    correct_fast_clocks(TestNetwork::new(2), shard)
}

fn correct_fast_clocks(mut test: TestNetwork, shard: u16) -> TestNetwork {
    test.now_ms += LEAD_MS;
    test.commit(shard, vec![Item::Tick]);
    test.now_ms -= LEAD_MS;
    test.commit(shard, vec![Item::Tick]);
    test
}

/// Makes wallet 1 send a request every 100 ms for 2 s.
fn send_requests(test: &mut TestNetwork) {
    let [_, sender] = test.get_wallets();
    let start_ms = test.now_ms;
    for index in 1..=20 {
        test.now_ms = start_ms + index * 100;
        let signed = test.sign(sender, Operation::Transfer { to: sender, amount: 1 });
        test.submit(&signed).unwrap();
        test.restart_secondary(1);
    }
    test.drain();
}

fn advance_control_shard(test: &mut TestNetwork, duration_ms: u64) -> ControlView {
    test.now_ms += duration_ms;
    test.commit(0, vec![Item::Tick]);
    test.restart_secondary(0);
    test.get_control_view()
}

#[test]
fn shard_reports_its_true_load_while_its_ledger_time_stands_still() {
    let mut test = create_network_after_correction(1);
    send_requests(&mut test);
    assert_eq!(test.get_control_view().loads[1].cost_per_s, 10 * (REQUEST_COST + RECEIPT_COST));
}

#[test]
fn load_report_expires_while_the_control_shards_ledger_time_stands_still() {
    let mut test = create_network_after_correction(0);
    send_requests(&mut test);
    let costs =
        [3000, 2000].map(|duration_ms| advance_control_shard(&mut test, duration_ms).loads[1].cost_per_s);
    assert_eq!(costs, [10 * (REQUEST_COST + RECEIPT_COST), 0]);
}

#[test]
fn cooldown_ends_while_the_control_shards_ledger_time_stands_still() {
    let mut test = create_network_after_correction(0);
    test.move_bucket(BucketId(2), 1);
    let counts =
        [29_000, 2000].map(|duration_ms| advance_control_shard(&mut test, duration_ms).cooling_down.len());
    assert_eq!(counts, [1, 0]);
}

#[test]
fn move_ages_while_the_control_shards_ledger_time_stands_still() {
    let mut test = create_network_after_correction(0);
    test.start_move(BucketId(1), 0);
    let view = advance_control_shard(&mut test, 19_995);
    assert_eq!(view.ledger_time_ms - view.moves[0].started_at_ms, 20_000);
}

#[test]
fn sale_of_another_shard_is_forecast_while_the_control_shards_ledger_time_is_ahead() {
    let genesis = Genesis { protocol_version: ProtocolVersion::V4, ..build_test_genesis(2, 24) };
    let mut test = correct_fast_clocks(TestNetwork::from_genesis(genesis), 0);
    let issuer = test.get_wallet(3);
    let opens_at_ms = test.now_ms + 200_000;
    let range = SeatRange { first_seat: 0, seat_count: 6000, terms: DERIVED_TICKET_TERMS, opens_at_ms };
    assert_eq!(test.run(issuer, Operation::IssueTickets { event_number: 0, range }), Status::Settled);
    let is_forecast = [10_000, 100_000, 100_000].map(|duration_ms| {
        advance_control_shard(&mut test, duration_ms);
        send_requests(&mut test);
        test.restart_secondary(0);
        test.get_control_view().loads[issuer.bucket().index()].cost_per_s > 0
    });
    assert_eq!(is_forecast, [false, true, false]);
}

#[test]
fn announced_sale_is_forecast_after_a_restore() {
    let mut test = TestNetwork::new(2);
    let (issuer, opens_at_ms) = (test.get_wallet(3), test.now_ms + 100_000);
    let range = SeatRange { first_seat: 0, seat_count: 6000, terms: DERIVED_TICKET_TERMS, opens_at_ms };
    assert_eq!(test.run(issuer, Operation::IssueTickets { event_number: 0, range }), Status::Settled);
    let replay = test.replay_blocks(&[usize::MAX; 2], |_| 0);
    test.restore_from(&replay);
    test.commit(1, vec![Item::Tick]);
    for _ in 0..2 {
        advance_control_shard(&mut test, 10_000);
        send_requests(&mut test);
    }
    let expected =
        DemandView { upcoming_seat_counts: vec![(issuer.bucket(), 6000)], ..DemandView::default() };
    assert_eq!(test.read(Query::Demand { sale_time_ms: test.now_ms }), Answer::Demand(expected));
}

#[test]
fn new_records_are_sealed_while_ledger_time_stands_still() {
    for (protocol_version, expected_count) in [(ProtocolVersion::V5, 0), (ProtocolVersion::V6, 3)] {
        let mut sealing = SealingNetwork::from_network(correct_fast_clocks(
            TestNetwork::with_protocol(1, protocol_version),
            0,
        ));
        let first_time_ms = sealing.test.get_executor(0).get_header().ledger_time_ms;
        let mut requests = Vec::new();
        for _ in 0..30 {
            let test = &mut sealing.test;
            let [sender] = test.get_wallets();
            let mut request = test.build_request(sender, Operation::Transfer { to: sender, amount: 1 });
            request.key.id =
                RequestId::new(test.get_executor(0).get_header().ledger_time_ms, requests.len() as _);
            let signed = test.sign_with(request, &test.get_genesis_key(sender));
            assert_eq!(test.settle(&signed).status, Status::Settled);
            requests.push(signed);
            test.wait_for_snapshots();
            test.restart_secondary(0);
            if sealing.has_pending_seal(0) {
                sealing.finish_seal(0);
            }
        }
        // Only a sealed record needs a witness.
        let is_sealed =
            |index: &usize| sealing.test.submit(&requests[*index]) == Err(Refusal::RecordUnavailable);
        assert_eq!([0, 8, 16].into_iter().filter(is_sealed).count(), expected_count);
        assert!(sealing.test.get_executor(0).get_header().ledger_time_ms <= first_time_ms + 31);
        sealing.test.verify_history();
    }
}
