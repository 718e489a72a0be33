//! The holders and the listings of an event.

use mojave_indexer::HoldingState::*;
use mojave_indexer::*;
use mojave_types::Status::{Rejected, Saved, Settled};
use mojave_types::*;

use crate::harness::*;

pub const ISSUER: u64 = 9;

pub fn build_ticket(number: u32, seat: u32) -> TicketId {
    TicketId { event: EventId { issuer: build_account(ISSUER), number }, seat }
}

/// Returns the three hops in which `seller` sells `ticket` to `buyer`.
pub fn build_sale(
    request_number: u64,
    TicketId { event, seat }: TicketId,
    seller: u64,
    buyer: u64,
) -> Vec<Entry> {
    let (seats, sold) =
        (SeatChoice::Named(vec![seat]), vec![Seat { number: seat, terms: DERIVED_TICKET_TERMS }]);
    let purchase =
        Operation::Purchase { seller: build_account(seller), event, seats: seats.clone(), max_total: 1 };
    let order = Step::Receipt(ReceiptBody::Order { event, seats, payment: 1 });
    vec![
        build_request(request_number, buyer, purchase, Saved),
        Entry { seats: vec![seat], ..build_entry(request_number, seller, order, Saved) },
        build_entry(
            request_number,
            buyer,
            Step::Receipt(ReceiptBody::Delivery { event, seats: sold, change: 0 }),
            Settled,
        ),
    ]
}

/// Account 1 buys seats 0 to 4 of events 1 and 2 and lists them, and then some of event 1 change.
fn append_market(harness: &Harness) {
    let mut entries = Vec::new();
    for (index, price) in [700, u64::MAX, 300, 700, 900].repeat(2).into_iter().enumerate() {
        let ticket = build_ticket(1 + index as u32 / 5, index as u32 % 5);
        entries.extend(build_sale(index as u64, ticket, ISSUER, 1));
        entries.push(build_request(20 + index as u64, 1, Operation::ListTicket { ticket, price }, Settled));
    }
    harness.append_block(0, vec![], entries);
    let mut entries = build_sale(40, build_ticket(1, 2), 1, 2);
    entries.extend([
        build_request(41, 1, Operation::RepriceListing { ticket: build_ticket(1, 4), price: 100 }, Settled),
        build_request(
            42,
            3,
            Operation::CancelListing { ticket: build_ticket(1, 0) },
            Rejected(RejectCode::TicketNotHeld),
        ),
        build_request(
            43,
            2,
            Operation::TransferTicket { ticket: build_ticket(1, 2), to: build_account(3) },
            Saved,
        ),
    ]);
    harness.append_block(0, vec![], entries);
}

fn check_market(reader: &IndexReader) {
    let event = build_ticket(1, 0).event;
    let list_listings = |after| {
        let page = reader.list_listings(event, after, 2).unwrap();
        (
            Vec::from_iter(page.holdings.iter().map(|holding| (holding.listed_price, holding.seat))),
            page.has_more,
        )
    };
    assert_eq!(list_listings(None), (vec![(100, 4), (700, 0)], true));
    assert_eq!(list_listings(Some((700, 0))), (vec![(700, 3), (u64::MAX, 1)], false));
    let holdings = reader.list_holdings(event, Some(1), 9).unwrap().holdings;
    let rows = holdings.iter().map(|row| (row.seat, row.holder, row.state, row.face_price, row.resale_price));
    let [first, second] = [1, 2].map(build_account);
    let expected =
        [(2, second, InFlight, 5000, 300), (3, first, Listed, 5000, 0), (4, first, Listed, 5000, 0)];
    assert_eq!(Vec::from_iter(rows), expected);
}

#[test]
fn listings_are_cheapest_first_and_holdings_have_their_resale_price() {
    let harness = Harness::new(1);
    append_market(&harness);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[2]);
    check_market(&harness.open_reader());
}

#[test]
fn purchase_from_oneself_keeps_the_resale_price_also_in_the_database_of_an_older_indexer() {
    let (harness, ticket) = (Harness::new(1), build_ticket(1, 0));
    let mut entries = build_sale(0, ticket, ISSUER, 1);
    for (number, seller, price) in [(10, 1, 300), (20, 2, 9000)] {
        entries.push(build_request(number, seller, Operation::ListTicket { ticket, price }, Settled));
        let hops = build_sale(number + 1, ticket, seller, 2).into_iter();
        entries.extend(
            hops.map(|hop| Entry { key: RequestKey { account: build_account(2), ..hop.key }, ..hop }),
        );
    }
    harness.append_block(0, vec![], entries);
    let indexer = harness.start_indexer();
    harness.wait_for_heights(&[1]);
    let reader = harness.open_reader();
    let read_price = || reader.list_holdings(ticket.event, None, 9).map(|page| page.holdings[0].resale_price);
    assert_eq!(read_price().unwrap(), 300);
    drop(indexer);

    // The release with protocol 3 stored the price of the purchase from oneself.
    let sql = "UPDATE tickets SET resale_price = 9000";
    harness.downgrade_to_version_2(&[]);
    harness.open_sqlite().execute_batch(sql).unwrap();
    assert!(matches!(read_price(), Err(IndexError::BooksBehind { .. })));
    harness.append_freezes(0, 50..51);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[2]);
    wait_until(|| read_price().is_ok());
    assert_eq!(read_price().unwrap(), 300);
}

#[test]
fn database_of_an_older_indexer_has_no_listings_until_it_has_caught_up() {
    let harness = Harness::new(1);
    append_market(&harness);
    let indexer = harness.start_indexer();
    harness.wait_for_heights(&[2]);
    drop(indexer);
    harness.downgrade_to_version_2(&[]);
    let connection = rusqlite::Connection::open(harness.get_database_path()).unwrap();
    connection.execute_batch("DROP TABLE tickets; DROP TABLE sale_parts; DROP TABLE books_progress").unwrap();
    let (reader, event) = (harness.open_reader(), build_ticket(1, 0).event);
    assert!(reader.list_listings(event, None, 9).is_err());
    drop(IndexWriter::open(&harness.location, &harness.network).unwrap());
    let error = reader.list_listings(event, None, 9).unwrap_err();
    assert!(error.to_string().contains("0 of 46 entries"), "{error}");

    harness.append_freezes(0, 50..51);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[3]);
    wait_until(|| reader.list_listings(event, None, 9).is_ok());
    check_market(&reader);
}

#[test]
fn cancelled_event_has_no_listings_also_in_the_database_of_an_older_indexer() {
    let harness = Harness::new(1);
    append_market(&harness);
    let build_cancellation = |event_number, status| {
        build_request(50 + u64::from(event_number), ISSUER, Operation::CancelEvent { event_number }, status)
    };
    let cancellations =
        vec![build_cancellation(1, Rejected(RejectCode::Expired)), build_cancellation(2, Saved)];
    harness.append_block(0, vec![], cancellations);
    let indexer = harness.start_indexer();
    harness.wait_for_heights(&[3]);
    let reader = harness.open_reader();
    let read_listings = || reader.list_listings(build_ticket(2, 0).event, None, 9).map(|page| page.holdings);
    assert_eq!(read_listings().unwrap(), []);
    check_market(&reader);
    drop(indexer);

    // The release with protocol 3 wrote no posting of a cancellation, which is the last of its run.
    harness.downgrade_to_version_2(&[]);
    let sql = "UPDATE posting_pages SET postings = substr(postings, 1, length(postings) - 25), \
               last_posting = substr(postings, -50, 25) WHERE last_posting >= X'05'";
    harness.open_sqlite().execute_batch(sql).unwrap();
    assert!(matches!(read_listings(), Err(IndexError::BooksBehind { .. })));
    // A shard that has not heard of the cancellation still accepts this.
    let repricing = Operation::RepriceListing { ticket: build_ticket(2, 0), price: 5 };
    harness.append_block(0, vec![], vec![build_request(60, 1, repricing, Settled)]);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[4]);
    wait_until(|| read_listings().is_ok());
    assert_eq!(read_listings().unwrap(), []);
    check_market(&reader);
}

/// Under protocol 1, the first hop of a cancellation settles it, and resales continue.
#[test]
fn event_that_was_cancelled_under_protocol_1_keeps_its_listings() {
    let harness = Harness::new(1);
    append_market(&harness);
    let cancellation = build_request(50, ISSUER, Operation::CancelEvent { event_number: 1 }, Settled);
    harness.append_block(0, vec![], vec![cancellation]);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[3]);
    check_market(&harness.open_reader());
}

#[test]
fn ticket_of_a_failed_refund_claim_is_in_flight_until_it_returns() {
    assert_states_of_a_failed_claim(DERIVED_TICKET_TERMS.face_price, vec![], (build_account(1), InFlight));
}

#[test]
fn free_ticket_of_a_failed_refund_claim_is_in_flight_until_it_returns() {
    assert_states_of_a_failed_claim(0, vec![0], (build_account(1), InFlight));
}

/// The entry equals that of a successful claim.
#[test]
fn free_ticket_of_a_failed_refund_claim_before_protocol_4_is_returned_until_it_is_held_again() {
    assert_states_of_a_failed_claim(0, vec![], (build_account(ISSUER), Returned));
}

/// `seats` are those of the claim's entry, and `expected` is the holding between that entry and the `ReturnTicket`.
fn assert_states_of_a_failed_claim(face_price: Amount, seats: Vec<u32>, expected: (AccountId, HoldingState)) {
    let (harness, ticket) = (Harness::new(1), build_ticket(1, 0));
    let (event, mut seat) = (ticket.event, Seat { number: 0, terms: DERIVED_TICKET_TERMS });
    seat.terms.face_price = face_price;
    let mut entries = build_sale(0, ticket, ISSUER, 1);
    entries.extend([
        build_request(1, 1, Operation::RefundTicket { ticket }, Saved),
        Entry {
            seats,
            ..build_entry(1, ISSUER, Step::Receipt(ReceiptBody::RefundClaim { event, seat }), Saved)
        },
    ]);
    harness.append_block(0, vec![], vec![]);
    harness.append_block(0, vec![], entries);
    let _indexer = harness.start_indexer();
    let read_holding = |height| {
        harness.wait_for_heights(&[height]);
        let holding = harness.open_reader().list_holdings(event, None, 1).unwrap().holdings[0];
        (holding.holder, holding.state)
    };
    assert_eq!(read_holding(2), expected);
    let code = RejectCode::InsufficientFunds;
    let step = Step::Receipt(ReceiptBody::ReturnTicket { event, seat, code });
    harness.append_block(0, vec![], vec![build_entry(1, 1, step, Rejected(code))]);
    assert_eq!(read_holding(3), (build_account(1), Held));
}

#[test]
fn listings_of_a_frozen_seller_are_omitted_until_it_is_unfrozen() {
    let harness = Harness::new(1);
    append_market(&harness);
    let changes = [
        (Operation::FreezeAccount, Rejected(RejectCode::Expired), 4),
        (Operation::FreezeAccount, Settled, 0),
        (Operation::UnfreezeAccount, Rejected(RejectCode::NotAuthorized), 0),
        (Operation::UnfreezeAccount, Settled, 4),
    ];
    for (height, (operation, status, expected_count)) in (3..).zip(changes) {
        harness.append_block(0, vec![], vec![build_request(50 + height, 1, operation, status)]);
        harness.index_until(&[height]);
        let listings = harness.open_reader().list_listings(build_ticket(1, 0).event, None, 9).unwrap();
        assert_eq!(listings.holdings.len(), expected_count);
        harness.downgrade_to_version_2(&[]);
    }
}
