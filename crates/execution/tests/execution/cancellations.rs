//! A cancellation reaches every shard before it settles.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const CANCEL: Operation = Operation::CancelEvent { event_number: 0 };

fn list_ticket(test: &mut TestNetwork, holder: AccountId, seat: u32) -> Operation {
    let ticket = test.buy_ticket(holder, seat);
    assert_eq!(test.run(holder, Operation::ListTicket { ticket, price: 9000 }), Settled);
    build_purchase(holder, ticket.event, &[seat], 9000)
}

#[test]
fn cancelled_ticket_is_not_resold_listed_or_redeemed_on_any_shard() {
    for shard_count in [1, 3] {
        let mut test = TestNetwork::new(shard_count);
        let ([holders @ .., buyer], event) = (test.get_wallets::<4>(), test.get_genesis_event());
        let purchases = [0, 1, 2].map(|seat| list_ticket(&mut test, holders[seat], seat as u32));
        assert_eq!(test.run(event.issuer, CANCEL), Settled);
        test.wait_for_snapshots();
        (0..shard_count).for_each(|shard| test.sync_secondary(shard));
        for ((seat, holder), purchase) in (0..).zip(holders).zip(purchases) {
            let ticket = TicketId { event, seat };
            assert_eq!(test.run(buyer, purchase), Rejected(EventCancelled));
            assert_eq!(test.run(holder, Operation::CancelListing { ticket }), Settled);
            assert_eq!(
                test.run(holder, Operation::ListTicket { ticket, price: 1 }),
                Rejected(EventCancelled)
            );
            assert_eq!(test.run(holder, Operation::RedeemTicket { ticket }), Rejected(EventCancelled));
            assert_eq!(test.run(holder, Operation::RefundTicket { ticket }), Settled);
            assert_eq!([holder, buyer].map(|id| test.get_balance(id)), [INITIAL_BALANCE; 2]);
        }
        test.verify_history();
    }
}

#[test]
fn cancellation_applies_from_its_entry_on() {
    let mut test = TestNetwork::new(1);
    let [holder, buyer] = test.get_wallets();
    let [first, second] = [0, 1].map(|seat| list_ticket(&mut test, holder, seat));
    let requests = [(buyer, first), (test.get_genesis_event().issuer, CANCEL), (buyer, second)]
        .map(|(sender, operation)| test.sign(sender, operation));
    test.commit(0, requests.iter().cloned().map(Item::Request).collect());
    let statuses = requests.map(|signed| test.get_final_entry(signed.request.key).status);
    assert_eq!(statuses, [Settled, Settled, Rejected(EventCancelled)]);
    test.verify_history();
}

#[test]
fn cancellation_waits_for_a_stopped_shard_while_its_issuer_moves() {
    let mut test = TestNetwork::new(3);
    let issuer = test.get_genesis_event().issuer;
    test.commit(2, vec![Item::Tick]);
    let signed = test.sign(issuer, CANCEL);
    assert_eq!(test.submit(&signed).unwrap().status, Saved);
    test.start_move(issuer.bucket(), 0);
    test.drain_shards(&[0, 1]);
    assert_eq!(test.submit_to(0, &signed).unwrap().status, Saved);
    let repeated = test.sign(issuer, CANCEL);
    assert_eq!(test.submit(&repeated).unwrap().status, Rejected(EventCancelled));

    test.sync_secondary(1);
    test.drain();
    assert_eq!(test.get_final_entry(signed.request.key).status, Settled);
    assert_eq!(test.submit(&signed).unwrap().status, Settled);
    test.verify_history();
}

#[test]
fn cancellation_is_refused_while_any_channel_is_congested() {
    let mut test = TestNetwork::with_parameters(
        3,
        Parameters { max_channel_backlog_bytes: 70, ..Parameters::default() },
    );
    let ([_, sender, to], issuer) = (test.get_wallets(), test.get_genesis_event().issuer);
    let transfer = test.sign(sender, Operation::Transfer { to, amount: 1 });
    test.submit(&transfer).unwrap();
    let signed = test.sign(issuer, CANCEL);
    assert!(matches!(test.submit(&signed), Err(Refusal::Overloaded { .. })));
    test.drain();
    assert_eq!(test.settle(&signed).status, Settled);
    test.verify_history();
}

#[test]
fn event_cancelled_under_protocol_1_can_be_announced_once() {
    let mut test = TestNetwork::with_protocol(2, ProtocolVersion::V1);
    let ([holder, buyer], issuer) = (test.get_wallets(), test.get_genesis_event().issuer);
    let [first, second] = [0, 1].map(|seat| list_ticket(&mut test, holder, seat));
    assert_eq!([(); 2].map(|()| test.run(issuer, CANCEL)), [Settled, Rejected(EventCancelled)]);
    assert_eq!(test.run(buyer, first), Settled);
    test.start_activation();
    test.drain();
    assert_eq!([(); 2].map(|()| test.run(issuer, CANCEL)), [Settled, Rejected(EventCancelled)]);
    assert_eq!(test.run(buyer, second), Rejected(EventCancelled));
    test.verify_history();
}

#[test]
fn issuer_has_a_daily_quota_that_moves_with_it() {
    let mut test = TestNetwork::new(2);
    let [issuer] = test.get_wallets();
    let range = SeatRange { first_seat: 0, seat_count: 1, terms: DERIVED_TICKET_TERMS, opens_at_ms: 0 };
    let issues =
        (0..=MAX_CANCELLATIONS_PER_DAY).map(|event_number| Operation::IssueTickets { event_number, range });
    let cancellations =
        (1..=MAX_CANCELLATIONS_PER_DAY).map(|event_number| Operation::CancelEvent { event_number });
    let items =
        issues.chain(cancellations).map(|operation| Item::Request(test.sign(issuer, operation))).collect();
    test.commit(0, items);
    test.move_bucket(issuer.bucket(), 1);
    assert_eq!(test.run(issuer, CANCEL), Rejected(QuotaExceeded));
    assert_eq!(test.run(test.get_genesis_event().issuer, CANCEL), Settled);
    test.now_ms += 24 * 3_600_000;
    assert_eq!(test.run(issuer, CANCEL), Settled);
    test.verify_history();
}

/// Cancels the event again on shard 2, which owns the issuer before it has heard of the first cancellation. Then a resale
/// and a partial refund on shard 0 are rejected. Returns the first status of the second cancellation.
fn repeat_cancellation(test: &mut TestNetwork) -> Status {
    let ([holder, _, buyer], issuer) = (test.get_wallets(), test.get_genesis_event().issuer);
    let purchase = list_ticket(test, holder, 0);
    let signed = test.sign(issuer, CANCEL);
    assert_eq!(test.submit(&signed).unwrap().status, Saved);
    for (destination, shards) in [(0, [0, 1]), (2, [0, 2])] {
        test.start_move(issuer.bucket(), destination);
        test.drain_shards(&shards);
    }
    let repeated = test.sign(issuer, CANCEL);
    let status = test.submit_to(2, &repeated).unwrap().status;
    test.drain_shards(&[0, 2]);
    test.relay(2, 1);
    let signed = test.sign(buyer, purchase);
    assert_eq!(test.settle(&signed).status, Rejected(EventCancelled));
    let ticket = TicketId { event: test.get_genesis_event(), seat: 0 };
    let recall = Operation::RecallTicket { ticket, holder, refund: 1, premium: 0 };
    assert_eq!(test.run(issuer, recall), Rejected(InvalidArgument));
    status
}

#[test]
fn cancellation_is_not_repeated_on_a_shard_that_has_not_heard_of_it() {
    let mut test = TestNetwork::new(3);
    assert_eq!(repeat_cancellation(&mut test), Rejected(EventCancelled));
    test.verify_history();
}

#[test]
fn repeated_cancellation_of_protocol_3_is_replayed_in_any_order() {
    let parameters = Parameters { fee_bps: 250, ..Parameters::default() };
    let genesis = Genesis { parameters, protocol_version: ProtocolVersion::V3, ..build_test_genesis(3, 3) };
    let mut test = TestNetwork::from_genesis(genesis);
    assert_eq!(repeat_cancellation(&mut test), Saved);
    let expected: Vec<_> = test.shards.iter().map(|shard| Height(shard.blocks.len() as u64)).collect();
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    for _ in 0..30 {
        let replay = test.replay_blocks(&[usize::MAX; 3], |count| rng.random_range(0..count));
        assert_eq!(replay.build_restore().heights, expected);
    }
}

#[test]
fn replay_continues_from_a_snapshot_that_has_misread_a_repeated_cancellation() {
    let parameters = Parameters { fee_bps: 250, ..Parameters::default() };
    let genesis = Genesis { parameters, protocol_version: ProtocolVersion::V3, ..build_test_genesis(3, 3) };
    let mut test = TestNetwork::from_genesis(genesis);
    repeat_cancellation(&mut test);
    let event = test.get_genesis_event();
    let encode_sets =
        |partial: BTreeMap<EventId, BTreeSet<ShardId>>| encode(&(BTreeSet::from([event]), partial));
    let encode_return = |code| encode(&ReceiptBody::Return { amount: 9000, code });
    let edits = [
        (encode_sets(BTreeMap::new()), encode_sets([(event, [ShardId(2)].into())].into())),
        (encode_return(EventCancelled), encode_return(RouteCongested)),
    ];
    let expected: Vec<_> = test.shards.iter().map(|shard| Height(shard.blocks.len() as u64)).collect();
    for (correct_bytes, wrong_bytes) in edits {
        let mut edit_count = 0;
        let edit_progress = |mut progress: Vec<u8>| {
            if let Some(offset) =
                progress.windows(correct_bytes.len()).rposition(|bytes| bytes == correct_bytes)
            {
                progress.splice(offset..offset + correct_bytes.len(), wrong_bytes.iter().copied());
                edit_count += 1;
            }
            progress
        };
        let replay = test.replay_with_edited_snapshots(&[usize::MAX; 3], |_| 0, edit_progress);
        assert_eq!(replay.build_restore().heights, expected);
        assert_eq!(replay.list_receipts_in_transit().len(), 0);
        assert!(edit_count > 0);
    }
}
