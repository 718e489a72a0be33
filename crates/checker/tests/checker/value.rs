//! Money and tickets.

use mojave_checker::ViolationKind::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;

use crate::script::*;

const SEAT: Seat = Seat { number: 3, terms: DERIVED_TICKET_TERMS };

fn get_ticket() -> TicketId {
    TicketId { event: get_event(), seat: SEAT.number }
}

/// Sends a purchase of `SEAT`, and returns it with its debit and the seller's entry of a sale for `proceeds`.
fn send_purchase(
    script: &mut Script,
    buyer: AccountId,
    seller: AccountId,
    proceeds: i64,
) -> (Request, Entry, Entry) {
    let (event, seats) = (get_event(), SeatChoice::Named(vec![SEAT.number]));
    let request =
        script.send(buyer, Operation::Purchase { seller, event, seats: seats.clone(), max_total: 7000 });
    let order = ReceiptBody::Order { event, seats, payment: 7000 };
    let sale =
        Entry { seats: vec![SEAT.number], ..create_receipt_entry(&request, seller, order, Saved, proceeds) };
    (request.clone(), create_request_entry(&request, Saved, -7000), sale)
}

fn create_delivery(request: &Request, change: Amount) -> Entry {
    let body = ReceiptBody::Delivery { event: get_event(), seats: vec![SEAT], change };
    Entry {
        seats: vec![SEAT.number],
        ..create_receipt_entry(request, request.key.account, body, Settled, change as i64)
    }
}

fn create_fee(request: &Request, amount: Amount) -> Entry {
    create_receipt_entry(request, get_registrar(), ReceiptBody::Fee { amount }, Saved, amount as i64)
}

/// `buyer`, on shard 0, buys `SEAT` from the issuer for 5,000, of which 100 is the fee.
fn sell_seat(script: &mut Script, buyer: AccountId) -> BlockHandle {
    let (request, debit, sale) = send_purchase(script, buyer, get_event().issuer, 4900);
    script.commit(0, [debit]);
    script.commit(1, [sale]);
    let block = script.commit(0, [create_delivery(&request, 2000), create_fee(&request, 100)]);
    script.observe_outcome(&request, block, 0);
    block
}

#[test]
fn sale_resale_and_refund_pass() {
    let mut script = Script::new();
    let (seller, buyer, issuer) = (get_wallet(0), get_wallet(2), get_event().issuer);
    sell_seat(&mut script, seller);
    let listing = script.send(seller, Operation::ListTicket { ticket: get_ticket(), price: 6005 });
    let (resale, debit, sale) = send_purchase(&mut script, buyer, seller, 6005 - 600 - 120);
    let listed = create_request_entry(&listing, Settled, 0);
    let block =
        script.commit(0, [listed, debit, sale, create_delivery(&resale, 995), create_fee(&resale, 120)]);
    let held = Ticket { id: get_ticket(), terms: SEAT.terms, state: TicketState::Held };
    script.observe_read(
        block,
        Query::Tickets { holder: buyer, after: None, limit: 5 },
        Answer::Tickets(vec![held]),
    );
    script.observe_read(block, Query::Ticket { holder: seller, ticket: get_ticket() }, Answer::Ticket(None));

    let cancel = script.send(issuer, Operation::CancelEvent { event_number: 0 });
    let royalty = create_receipt_entry(&resale, issuer, ReceiptBody::Royalty { amount: 600 }, Saved, 600);
    let announce_at = |entry_index| [ShardEvent::EventCancelled { event: get_event(), entry_index }];
    script.commit_events(1, announce_at(2), [royalty, create_request_entry(&cancel, Saved, 0)]);
    script.commit_events(0, announce_at(0), []);
    let confirmation = ReceiptBody::Cancellation { event: get_event() };
    script.commit(1, [create_receipt_entry(&cancel, issuer, confirmation, Settled, 0)]);
    let refund = script.send(buyer, Operation::RefundTicket { ticket: get_ticket() });
    script.commit(0, [create_request_entry(&refund, Saved, 0)]);
    let claim = ReceiptBody::RefundClaim { event: get_event(), seat: SEAT };
    let block = script.commit(1, [create_receipt_entry(&refund, issuer, claim, Saved, -5000)]);
    script.commit(
        0,
        [create_receipt_entry(&refund, buyer, ReceiptBody::Refund { amount: 5000 }, Settled, 5000)],
    );

    let unsold = Query::UnsoldSeats { event: get_event(), first_seat: 2, limit: 3 };
    script.observe_read(block, unsold, Answer::UnsoldSeats(vec![2, 4, 5]));
    let accounts = vec![(issuer, create_account(issuer, 100_500))];
    let answer = Answer::Accounts { accounts, bucket_total: Value { money: 100_500, tickets: 10 } };
    script.observe_read(block, Query::Accounts { bucket: issuer.bucket(), after: None, limit: 9 }, answer);
    script.assert_violations(&[]);
    let report = script.check();
    assert_eq!((report.requests_checked, report.entries_checked, report.reads_checked), (5, 15, 4));
    assert_eq!(report.unresolved_applied_count, 4);
}

#[test]
fn duplicated_credit_is_rejected() {
    let mut script = Script::new();
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(1), 70);
    script.commit(0, [debit]);
    script.commit(1, [credit.clone()]);
    script.assert_violations(&[]);
    script.commit(1, [credit]);
    script.assert_violations(&[DuplicateReceipt, Conservation]);
}

#[test]
fn lost_receipt_is_rejected() {
    let mut script = Script::new();
    let (_, debit, _) = script.send_transfer(get_wallet(0), get_wallet(1), 70);
    script.commit(0, [debit]);
    script.assert_violations(&[LostReceipt, Conservation]);
}

#[test]
fn credit_to_another_account_is_rejected() {
    let mut script = Script::new();
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(1), 70);
    script.commit(0, [debit]);
    script.commit(1, [Entry { account: get_wallet(3), ..credit }]);
    script.assert_violations(&[ForgedReceipt, LostReceipt]);
}

#[test]
fn overdraft_is_rejected() {
    let mut script = Script::new();
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), INITIAL_BALANCE + 1);
    script.commit(0, [debit, credit]);
    script.assert_violations(&[WrongEntry, ForgedReceipt, Conservation]);
}

#[test]
fn seat_sold_to_two_owners_is_rejected() {
    let mut script = Script::new();
    sell_seat(&mut script, get_wallet(0));
    script.assert_violations(&[]);
    sell_seat(&mut script, get_wallet(2));
    script.assert_violations(&[WrongEntry, ForgedReceipt, LostReceipt, Conservation]);
}

#[test]
fn ticket_transferred_to_two_owners_is_rejected() {
    let mut script = Script::new();
    sell_seat(&mut script, get_wallet(0));
    for (to, expected) in
        [(get_wallet(2), &[][..]), (get_wallet(4), &[WrongEntry, ForgedReceipt, Conservation])]
    {
        let request = script.send(get_wallet(0), Operation::TransferTicket { ticket: get_ticket(), to });
        let ticket = ReceiptBody::Ticket { event: get_event(), seat: SEAT };
        script.commit(
            0,
            [
                create_request_entry(&request, Saved, 0),
                create_receipt_entry(&request, to, ticket, Settled, 0),
            ],
        );
        script.assert_violations(expected);
    }
}

#[test]
fn second_redemption_must_be_rejected() {
    for (status, expected) in [(Rejected(RejectCode::TicketRedeemed), &[][..]), (Settled, &[WrongEntry])] {
        let mut script = Script::new();
        sell_seat(&mut script, get_wallet(0));
        let scans = [Settled, status].map(|status| {
            create_request_entry(
                &script.send(get_wallet(0), Operation::RedeemTicket { ticket: get_ticket() }),
                status,
                0,
            )
        });
        script.commit(0, scans);
        script.assert_violations(expected);
    }
}

#[test]
fn available_seat_may_be_returned_only_as_congested() {
    let wrong = [WrongEntry, ForgedReceipt, LostReceipt, Conservation];
    for (code, expected) in [(RejectCode::RouteCongested, &[][..]), (RejectCode::SeatUnavailable, &wrong)] {
        let mut script = Script::new();
        let (request, debit, sale) = send_purchase(&mut script, get_wallet(0), get_event().issuer, 0);
        script.commit(0, [debit]);
        script.commit(1, [Entry { seats: Vec::new(), ..sale }]);
        let body = ReceiptBody::Return { amount: 7000, code };
        script.commit(0, [create_receipt_entry(&request, get_wallet(0), body, Rejected(code), 7000)]);
        script.assert_violations(expected);
    }
}

#[test]
fn local_receipt_must_apply_at_once() {
    let mut script = Script::new();
    let (_, debit, credit) = script.send_transfer(get_wallet(0), get_wallet(2), 70);
    script.commit(0, [debit]);
    script.commit(0, [credit]);
    script.assert_violations(&[CausalOrder]);
}

#[test]
fn credits_that_precede_their_debits_are_rejected() {
    let mut script = Script::new();
    let (_, first_debit, first_credit) = script.send_transfer(get_wallet(0), get_wallet(1), 70);
    let (_, second_debit, second_credit) = script.send_transfer(get_wallet(1), get_wallet(0), 80);
    script.commit(0, [second_credit, first_debit]);
    script.commit(1, [first_credit, second_debit]);
    script.assert_violations(&[CausalOrder]);
}

#[test]
fn wrong_header_totals_are_rejected() {
    let mut script = Script::new();
    script.heads[0].totals.held.money += 1;
    script.commit(0, []);
    script.assert_violations(&[Conservation]);
}
