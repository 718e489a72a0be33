//! Events, sales, resales, transfers, redemptions and refunds.

use mojave_types::RejectCode::*;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::*;

use crate::harness::*;

const TERMS: TicketTerms = TicketTerms { face_price: 100, royalty_bps: 1000, resale_cap: u64::MAX };

fn build_issue(first_seat: u32, seat_count: u32, opens_at_ms: u64) -> Operation {
    Operation::IssueTickets {
        event_number: 1,
        range: SeatRange { first_seat, seat_count, terms: TERMS, opens_at_ms },
    }
}

/// Returns the seats that a purchase of any `count` seats gets.
fn buy_any(test: &mut TestNetwork, buyer: AccountId, event: EventId, count: u8) -> Result<Vec<u32>, Status> {
    let operation =
        Operation::Purchase { seller: event.issuer, event, seats: SeatChoice::Any(count), max_total: 800 };
    let signed = test.sign(buyer, operation);
    let entry = test.settle(&signed);
    if entry.status == Settled { Ok(entry.seats) } else { Err(entry.status) }
}

#[test]
fn seats_are_issued_once_and_within_limits() {
    let mut test = TestNetwork::new(1);
    let [issuer] = test.get_wallets();
    for (first_seat, seat_count) in [(0, 0), (0, MAX_SEATS_PER_ISSUE + 1), (u32::MAX - 1, 2)] {
        assert_eq!(test.run(issuer, build_issue(first_seat, seat_count, 0)), Rejected(InvalidArgument));
    }
    assert_eq!(test.run(issuer, build_issue(10, 10, 0)), Settled);
    for (first_seat, seat_count) in [(10, 10), (0, 11), (19, 5), (12, 1), (0, 100)] {
        assert_eq!(test.run(issuer, build_issue(first_seat, seat_count, 0)), Rejected(SeatsAlreadyIssued));
    }
    for first_seat in (20..).take(MAX_RANGES_PER_EVENT - 1) {
        assert_eq!(test.run(issuer, build_issue(first_seat, 1, 0)), Settled);
    }
    assert_eq!(test.run(issuer, build_issue(0, 10, 0)), Rejected(RangeLimitExceeded));
    assert!(RangeLimitExceeded.to_string().contains(&MAX_RANGES_PER_EVENT.to_string()));
    let event_number = 1;
    let rows = Operation::SetRows { event_number, first_seat: 20, row_lengths: vec![1; 255] };
    assert_eq!(test.run(issuer, rows), Settled);
    assert_eq!(test.run(issuer, build_issue(0, 10, 0)), Settled);
    test.verify_history();
}

#[test]
fn purchase_sells_all_seats_or_none() {
    let mut test = TestNetwork::with_parameters(3, Parameters { fee_bps: 100, ..Parameters::default() });
    let ([buyer, _, rival], event) = (test.get_wallets(), test.get_genesis_event());
    let signed = test.sign(buyer, build_purchase(event.issuer, event, &[511, 512], 12_000));
    assert_eq!(test.settle(&signed).seats, [511, 512]);
    assert_eq!(test.submit(&signed).unwrap().seats, [511, 512]);

    for (seats, max_total, code) in [
        ([510, 511], 10_000, SeatUnavailable),
        ([1999, 2000], 10_000, SeatUnavailable),
        ([0, 1], 9999, PriceTooHigh),
    ] {
        assert_eq!(test.run(rival, build_purchase(event.issuer, event, &seats, max_total)), Rejected(code));
    }
    assert_eq!(
        test.run(rival, build_purchase(get_unknown_account(0), event, &[0], 1)),
        Rejected(UnknownRecipient)
    );
    let unknown_event = EventId { number: 9, ..event };
    assert_eq!(test.run(rival, build_purchase(event.issuer, unknown_event, &[0], 1)), Rejected(UnknownEvent));

    let balances =
        [buyer, rival, event.issuer, test.network.genesis.fee_account].map(|id| test.get_balance(id));
    assert_eq!(balances, [INITIAL_BALANCE - 10_000, INITIAL_BALANCE, INITIAL_BALANCE + 9900, 1_000_100]);
    let unsold = test.read(Query::UnsoldSeats { event, first_seat: 510, limit: 3 });
    assert_eq!(unsold, Answer::UnsoldSeats(vec![510, 513, 514]));
    test.verify_history();
}

#[test]
fn any_takes_the_lowest_unsold_seats_of_the_open_ranges() {
    let mut test = TestNetwork::new(2);
    let [issuer, buyer] = test.get_wallets();
    let event = EventId { issuer, number: 1 };
    let opens_at_ms = test.now_ms + 3_600_000;
    test.run(issuer, build_issue(0, 2, opens_at_ms));
    assert_eq!(buy_any(&mut test, buyer, event, 1), Err(Rejected(SaleNotOpen)));
    assert_eq!(test.run(buyer, build_purchase(issuer, event, &[0], 100)), Rejected(SaleNotOpen));

    test.run(issuer, build_issue(510, 4, 0));
    test.run(issuer, build_issue(u32::MAX - 2, 2, 0));
    assert_eq!(test.run(buyer, build_purchase(issuer, event, &[511], 100)), Settled);
    assert_eq!(buy_any(&mut test, buyer, event, 4), Ok(vec![510, 512, 513, u32::MAX - 2]));
    assert_eq!(buy_any(&mut test, buyer, event, 2), Err(Rejected(SeatUnavailable)));

    test.now_ms = opens_at_ms;
    assert_eq!(buy_any(&mut test, buyer, event, 3), Ok(vec![0, 1, u32::MAX - 1]));
    assert!(matches!(test.read(Query::Event(event)), Answer::Event(Some(Event { unsold_count: 0, .. }))));
    test.verify_history();
}

#[test]
fn resale_pays_the_royalty_and_sells_once() {
    let mut test = TestNetwork::new(3);
    let [seller, rival, buyer] = test.get_wallets();
    let ticket = test.buy_ticket(seller, 5);
    let purchase = build_purchase(seller, ticket.event, &[5], 7000);
    assert_eq!(test.run(buyer, purchase.clone()), Rejected(SeatUnavailable));
    assert_eq!(test.run(seller, Operation::CancelListing { ticket }), Rejected(TicketNotListed));
    assert_eq!(test.run(seller, Operation::ListTicket { ticket, price: 10_001 }), Rejected(AboveResaleCap));
    assert_eq!(test.run(seller, Operation::ListTicket { ticket, price: 9000 }), Settled);
    assert_eq!(test.run(seller, Operation::RedeemTicket { ticket }), Rejected(TicketListed));
    assert_eq!(test.run(buyer, purchase.clone()), Rejected(PriceTooHigh));
    assert_eq!(test.run(seller, Operation::CancelListing { ticket }), Settled);
    assert_eq!(test.run(seller, Operation::ListTicket { ticket, price: 6000 }), Settled);

    assert_eq!(test.run(buyer, purchase.clone()), Settled);
    assert_eq!(test.run(rival, purchase), Rejected(SeatUnavailable));
    let balances = [seller, buyer, ticket.event.issuer].map(|id| test.get_balance(id));
    assert_eq!(balances, [INITIAL_BALANCE + 400, INITIAL_BALANCE - 6000, INITIAL_BALANCE + 5600]);
    assert_eq!([seller, buyer].map(|id| test.get_ticket_state(id, ticket)), [None, Some(TicketState::Held)]);
    test.verify_history();
}

#[test]
fn total_price_above_64_bits_is_too_high() {
    let mut test = TestNetwork::new(1);
    let [issuer, seller, buyer] = test.get_wallets();
    let event = EventId { issuer, number: 1 };
    test.run(issuer, build_issue(0, 2, 0));
    for seat in buy_any(&mut test, seller, event, 2).unwrap() {
        assert_eq!(
            test.run(seller, Operation::ListTicket { ticket: TicketId { event, seat }, price: 1 << 63 }),
            Settled
        );
    }
    assert_eq!(test.run(buyer, build_purchase(seller, event, &[0, 1], 1000)), Rejected(PriceTooHigh));
    test.verify_history();
}

#[test]
fn ticket_is_transferred_or_returned_and_redeemed_once() {
    let mut test = TestNetwork::new(2);
    let [holder, to] = test.get_wallets();
    let ticket = test.buy_ticket(holder, 0);
    let to_unknown = Operation::TransferTicket { ticket, to: get_unknown_account(1) };
    assert_eq!(test.run(holder, to_unknown), Rejected(UnknownRecipient));
    assert_eq!(test.run(holder, Operation::TransferTicket { ticket, to: holder }), Settled);
    assert_eq!(test.run(holder, Operation::TransferTicket { ticket, to }), Settled);
    assert_eq!(test.run(holder, Operation::RedeemTicket { ticket }), Rejected(TicketNotHeld));

    let scan = test.sign(to, Operation::RedeemTicket { ticket });
    assert_eq!(test.settle(&scan).status, Settled);
    assert_eq!(test.submit(&scan).unwrap().status, Settled);
    assert_eq!(test.run(to, Operation::RedeemTicket { ticket }), Rejected(TicketRedeemed));
    assert_eq!(test.run(to, Operation::TransferTicket { ticket, to: holder }), Rejected(TicketRedeemed));
    test.verify_history();
}

#[test]
fn refund_needs_a_cancelled_event_and_a_solvent_issuer() {
    let mut test = TestNetwork::new(2);
    let [holder, other] = test.get_wallets();
    let ticket = test.buy_ticket(holder, 0);
    let (event, issuer, refund) = (ticket.event, ticket.event.issuer, Operation::RefundTicket { ticket });
    assert_eq!(test.run(holder, refund.clone()), Rejected(EventNotCancelled));
    assert_eq!(test.run(issuer, Operation::CancelEvent { event_number: 1 }), Rejected(UnknownEvent));
    assert_eq!(test.run(issuer, Operation::CancelEvent { event_number: 0 }), Settled);
    assert_eq!(test.run(issuer, Operation::CancelEvent { event_number: 0 }), Rejected(EventCancelled));
    assert_eq!(test.run(other, build_purchase(issuer, event, &[1], 5000)), Rejected(EventCancelled));

    test.run(issuer, Operation::Transfer { to: other, amount: INITIAL_BALANCE + 1 });
    assert_eq!(test.run(holder, refund.clone()), Rejected(IssuerCannotPay));
    test.run(other, Operation::Transfer { to: issuer, amount: 1 });
    assert_eq!(test.run(holder, refund.clone()), Settled);
    assert_eq!(test.run(holder, refund), Rejected(TicketNotHeld));
    assert_eq!([holder, issuer].map(|id| test.get_balance(id)), [INITIAL_BALANCE, 0]);
    assert_eq!(test.get_ticket_state(issuer, ticket), Some(TicketState::Void));
    test.verify_history();
}

#[test]
fn failed_claim_of_a_free_ticket_lists_its_seat_from_protocol_4() {
    for (version, expected_seats) in [(ProtocolVersion::V3, vec![]), (ProtocolVersion::V4, vec![7])] {
        let mut test = TestNetwork::with_protocol(2, version);
        let [issuer, holder] = test.get_wallets();
        let ticket = TicketId { event: EventId { issuer, number: 1 }, seat: 7 };
        let terms = TicketTerms { face_price: 0, ..TERMS };
        let range = SeatRange { first_seat: 7, seat_count: 1, terms, opens_at_ms: 0 };
        assert_eq!(test.run(issuer, Operation::IssueTickets { event_number: 1, range }), Settled);
        assert_eq!(buy_any(&mut test, holder, ticket.event, 1), Ok(vec![7]));
        let claim_refund = |test: &mut TestNetwork| {
            let signed = test.sign(holder, Operation::RefundTicket { ticket });
            let outcome = test.settle(&signed);
            assert!(outcome.seats.is_empty());
            let is_claim =
                |entry: &Entry| matches!(entry.step, Step::Receipt(ReceiptBody::RefundClaim { .. }));
            (outcome.status, test.list_entries(signed.request.key).into_iter().find(is_claim).unwrap().seats)
        };
        assert_eq!(claim_refund(&mut test), (Rejected(EventNotCancelled), expected_seats));
        assert_eq!(test.run(issuer, Operation::CancelEvent { event_number: 1 }), Settled);
        assert_eq!(claim_refund(&mut test), (Settled, vec![]));
        test.verify_history();
    }
}

#[test]
fn resale_cap_follows_a_higher_face_price_for_unsold_seats_only() {
    let mut test = TestNetwork::new(2);
    let ([buyer], event) = (test.get_wallets(), test.get_genesis_event());
    let (sold, seats) = (test.buy_ticket(buyer, 1), SeatSpan { first_seat: 0, seat_count: 10 });
    let build_updates = |face_price, resale_cap| {
        let face_price = Some(face_price);
        [
            Operation::UpdateSeats {
                event_number: 0,
                seats,
                face_price,
                opens_at_ms: None,
                is_withdrawn: None,
            },
            Operation::SetResaleCap { event_number: 0, seats, resale_cap },
        ]
    };
    for operation in build_updates(12_000, 15_000) {
        assert_eq!(test.run(buyer, operation.clone()), Rejected(UnknownEvent));
        assert_eq!(test.run(event.issuer, operation), Settled);
    }
    assert_eq!(test.run(buyer, build_purchase(event.issuer, event, &[2], 12_000)), Settled);
    let repriced = TicketId { event, seat: 2 };
    for (ticket, resale_cap) in [(sold, 10_000), (repriced, 15_000)] {
        for (price, expected) in [(resale_cap + 1, Rejected(AboveResaleCap)), (resale_cap, Settled)] {
            assert_eq!(test.run(buyer, Operation::ListTicket { ticket, price }), expected);
        }
    }
    for operation in build_updates(5000, 10_000) {
        assert_eq!(test.run(event.issuer, operation), Settled);
    }
    assert!(
        matches!(test.read(Query::Event(event)), Answer::Event(Some(Event { ranges, .. })) if ranges.len() == 1)
    );
    test.verify_history();

    let mut test = TestNetwork::with_protocol(2, ProtocolVersion::V4);
    let signed = test.sign(event.issuer, Operation::SetResaleCap { event_number: 0, seats, resale_cap: 1 });
    assert_eq!(test.submit(&signed), Err(Refusal::Malformed));
}
