//! A cancellation reaches every shard before it settles.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;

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
