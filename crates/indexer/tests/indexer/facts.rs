//! The amounts, the event and the counterparty of each hop.

use mojave_indexer::*;
use mojave_types::Status::{Saved, Settled};
use mojave_types::*;

use crate::harness::*;

const PAYMENT: Amount = 100_000;

pub fn get_event() -> EventId {
    EventId { issuer: build_account(9), number: 1 }
}

fn build_receipt(request_number: u64, account: u64, body: ReceiptBody, status: Status) -> Entry {
    Entry {
        balance_change: body.get_amount() as i64,
        ..build_entry(request_number, account, Step::Receipt(body), status)
    }
}

/// Returns the purchase, the order, the delivery, and any royalty and fee.
pub fn build_sale(number: u64, seller: u64, seats: &[u32], [gross, fee, royalty]: [Amount; 3]) -> Vec<Entry> {
    let (event, choice) = (get_event(), SeatChoice::Named(seats.to_vec()));
    let purchase = Operation::Purchase {
        seller: build_account(seller),
        event,
        seats: choice.clone(),
        max_total: PAYMENT,
    };
    let order =
        build_receipt(number, seller, ReceiptBody::Order { event, seats: choice, payment: PAYMENT }, Saved);
    let sold = seats.iter().map(|&number| Seat { number, terms: DERIVED_TICKET_TERMS }).collect();
    let mut entries = vec![
        Entry { balance_change: -(PAYMENT as i64), ..build_request(number, 0, purchase, Saved) },
        Entry { balance_change: (gross - fee - royalty) as i64, seats: seats.to_vec(), ..order },
        build_receipt(
            number,
            0,
            ReceiptBody::Delivery { event, seats: sold, change: PAYMENT - gross },
            Settled,
        ),
    ];
    entries.extend(
        (royalty > 0).then(|| build_receipt(number, 9, ReceiptBody::Royalty { amount: royalty }, Saved)),
    );
    entries.extend((fee > 0).then(|| build_receipt(number, 8, ReceiptBody::Fee { amount: fee }, Saved)));
    entries
}

fn build_listing(seat: u32, price: Amount) -> Entry {
    build_request(
        50,
        1,
        Operation::ListTicket { ticket: TicketId { event: get_event(), seat }, price },
        Settled,
    )
}

fn list_event_feed(harness: &Harness) -> Vec<IndexedEntry> {
    harness.open_reader().list_filtered_changes(FeedFilter::Event(get_event()), None, 99).unwrap().entries
}

#[test]
fn order_has_its_amounts_before_any_later_hop_is_indexed() {
    let harness = Harness::new(1);
    let build_update = |first_seat, face_price, status| {
        let (seats, face_price) = (SeatSpan { first_seat, seat_count: 2 }, Some(face_price));
        let update = Operation::UpdateSeats {
            event_number: 1,
            seats,
            face_price,
            opens_at_ms: None,
            is_withdrawn: None,
        };
        build_request(51, 9, update, status)
    };
    // The entries before each sale, its seller and seats, and its gross, fee and royalty.
    let sales = [
        (
            vec![build_issue(52, 4..8, 70, 10_000), build_issue(53, 0..4, 1000, 1000)],
            9,
            vec![0, 7],
            [1070, 26, 0],
        ),
        (vec![build_update(3, 39, Settled)], 9, vec![2, 3, 4, 5], [1148, 28, 0]),
        (vec![build_update(1, 5, Status::Rejected(RejectCode::Expired))], 9, vec![1], [1000, 0, 0]),
        (vec![build_listing(2, 19), build_listing(3, 19)], 1, vec![2, 3], [38, 0, 2]),
        (vec![build_listing(0, 10), build_listing(4, 990)], 1, vec![0, 4], [1000, 9, 991]),
    ];
    for (height, (mut entries, seller, seats, amounts @ [gross, fee, royalty])) in (1..).zip(sales) {
        entries.extend(build_sale(height, seller, &seats, amounts).into_iter().take(2));
        harness.append_block(0, vec![], entries);
        harness.index_until(&[height]);
        let order = list_event_feed(&harness).pop().unwrap();
        assert_eq!(order.get_sale_amounts(), Some(SaleAmounts { gross, fee, royalty }));
    }
}

#[test]
fn feed_of_an_event_has_the_release_by_a_controller_and_its_fee() {
    for block_sizes in [[1, 1, 1], [1, 2, 0], [2, 1, 0], [3, 0, 0]] {
        let harness = Harness::new(1);
        let action = mojave_types::AccountAction::ReleaseEscrow { event_number: 1 };
        let release = build_receipt(4, 9, ReceiptBody::Control { action }, Settled);
        let mut entries = [
            build_request(4, 0, Operation::ControlAccount { account: build_account(9), action }, Saved),
            Entry { balance_change: -5, ..release },
            build_receipt(4, 8, ReceiptBody::Fee { amount: 5 }, Saved),
        ]
        .into_iter();
        for block_size in block_sizes {
            harness.append_block(0, vec![], entries.by_ref().take(block_size).collect());
        }
        harness.index_until(&[3]);
        let accounts = Vec::from_iter(list_event_feed(&harness).iter().map(|indexed| indexed.entry.account));
        assert_eq!(accounts, [0, 9, 8].map(build_account), "{block_sizes:?}");
    }
}

#[test]
fn feed_of_an_event_has_every_hop_and_each_names_its_counterparty() {
    let harness = Harness::new(1);
    let release = build_request(4, 9, Operation::ReleaseEscrow { event_number: 1 }, Settled);
    let entries = [
        vec![build_issue(1, 0..1, 500, 1000), build_listing(0, 700)],
        build_sale(2, 1, &[0], [700, 17, 70]),
        build_failed_purchase(3, RejectCode::SeatUnavailable).to_vec(),
        vec![
            Entry { balance_change: -5, ..release },
            build_receipt(4, 8, ReceiptBody::Fee { amount: 5 }, Saved),
        ],
    ]
    .concat();
    entries.iter().for_each(|entry| harness.append_block(0, vec![], vec![entry.clone()]));
    let hold = Operation::HoldFunds { to: build_account(7), amount: 777, until_ms: 1 };
    harness.append_block(0, vec![], vec![build_request(5, 0, hold, Settled)]);
    harness.index_until(&[entries.len() as u64 + 1]);
    let feed = list_event_feed(&harness);
    assert!(feed.iter().map(|indexed| &indexed.entry).eq(&entries));
    let counterparties = feed[2..10].iter().map(|indexed| indexed.get_counterparty().unwrap());
    assert_eq!(Vec::from_iter(counterparties), [1, 0, 1, 0, 0, 9, 0, 9].map(build_account));
    let hold =
        harness.open_reader().list_account_entries(build_account(0), None, 1).unwrap().entries.remove(0);
    assert_eq!((hold.get_counterparty(), hold.get_requested_amount()), (Some(build_account(7)), Some(777)));
}

#[test]
fn sale_is_refused_until_the_migration_has_derived_its_amounts() {
    let (harness, issuer) = (Harness::new(1), get_event().issuer);
    let entries = [vec![build_issue(1, 0..1, 500, 0)], build_sale(2, 9, &[0], [500, 12, 0])];
    harness.append_block(0, vec![], entries.concat());
    harness.index_until(&[1]);
    harness.downgrade_to_version_2(&[]);
    let reader = harness.open_reader();
    let read_sale =
        || reader.list_account_entries(issuer, None, 1).map(|page| page.entries[0].get_sale_amounts());
    assert!(matches!(read_sale(), Err(IndexError::BooksBehind { .. })));
    let _indexer = harness.start_indexer();
    wait_until(|| read_sale().is_ok());
    assert_eq!(read_sale().unwrap(), Some(SaleAmounts { gross: 500, fee: 12, royalty: 0 }));
}

#[test]
fn fee_waits_for_its_sale() {
    let harness = Harness::new(3);
    let (issue, sale) = (build_issue(1, 0..1, 500, 0), build_sale(2, 9, &[0], [500, 12, 0]));
    harness.append_block(0, vec![], vec![sale[0].clone()]);
    harness.append_block(1, vec![], vec![]);
    harness.append_block(1, vec![], vec![sale[3].clone()]);
    harness.index_until(&[1, 1, 0]);
    harness.append_block(2, vec![], vec![issue.clone(), sale[1].clone()]);
    harness.index_until(&[1, 2, 1]);
    assert!(harness.list_feed().iter().eq([&sale[0], &issue, &sale[1], &sale[3]]));
}

/// An older release did not order a fee against its sale, and may have stopped after any entry.
#[test]
fn migration_finds_the_event_of_a_fee_at_any_position() {
    for (fee_index, indexed_count) in (1..5).flat_map(|index| (2..=5).map(move |count| (index, count))) {
        // No block has a fee before its own order.
        if (fee_index, indexed_count) == (2, 2) {
            continue;
        }
        let harness = Harness::new(1);
        let mut entries = [vec![build_issue(1, 0..1, 500, 0)], build_sale(2, 9, &[0], [500, 12, 0])].concat();
        entries[fee_index..].rotate_right(1);
        harness.append_block(0, vec![], vec![build_freeze(3); indexed_count]);
        harness.index_until(&[1]);
        harness.downgrade_to_version_2(&[]);
        for (sequence, entry) in (0..).zip(&entries[..indexed_count]) {
            let sql = "UPDATE entries SET entry = ? WHERE sequence = ?";
            harness.open_sqlite().execute(sql, (encode(entry), sequence)).unwrap();
        }
        harness.append_block(0, vec![], entries[indexed_count..].to_vec());
        harness.index_until(&[2]);
        let feed = list_event_feed(&harness);
        assert!(feed.iter().map(|indexed| &indexed.entry).eq(&entries), "{fee_index} of {indexed_count}");
        let expected = SaleAmounts { gross: 500, fee: 12, royalty: 0 };
        assert_eq!(feed.iter().find_map(IndexedEntry::get_sale_amounts), Some(expected));
    }
}

#[test]
fn confirmation_has_the_price_of_the_last_hold() {
    let (harness, event) = (Harness::new(1), get_event());
    let build_update = |price| {
        let (seats, face_price) = (SeatSpan { first_seat: 0, seat_count: 4 }, Some(price));
        let update = Operation::UpdateSeats {
            event_number: 1,
            seats,
            face_price,
            opens_at_ms: None,
            is_withdrawn: None,
        };
        vec![build_request(51, 9, update, Settled)]
    };
    let build_hold = |number, numbers: &[u32]| {
        let (seats, max_total) = (SeatChoice::Named(numbers.to_vec()), PAYMENT);
        let request = Operation::HoldSeats { event, seats: seats.clone(), max_total };
        let receipt = build_receipt(number, 9, ReceiptBody::SeatHold { event, seats, max_total }, Settled);
        vec![build_request(number, 0, request, Saved), Entry { seats: numbers.to_vec(), ..receipt }]
    };
    let build_confirmation = |number, numbers: &[u32], gross| {
        let mut entries = build_sale(number, 9, numbers, [gross, 0, 0]);
        let seats = SeatChoice::Held(numbers.to_vec());
        entries[1].step = Step::Receipt(ReceiptBody::Order { event, seats, payment: PAYMENT });
        entries
    };
    let blocks = [
        vec![vec![build_issue(52, 0..4, 1000, 0)], build_hold(1, &[0, 1, 2, 3]), build_update(3000)],
        vec![build_confirmation(2, &[0], 1000), build_hold(3, &[1, 2]), build_update(400)],
        vec![build_hold(4, &[2]), build_update(5), build_confirmation(5, &[1, 2], 3400)],
        vec![build_sale(6, 9, &[3], [5, 0, 0])],
    ];
    for (height, entries) in (1..).zip(blocks) {
        harness.append_block(0, vec![], entries.concat());
        harness.index_until(&[height]);
    }
    let sales = Vec::from_iter(list_event_feed(&harness).iter().filter_map(IndexedEntry::get_sale_amounts));
    assert_eq!(sales, [1000, 3400, 5].map(|gross| SaleAmounts { gross, fee: 0, royalty: 0 }));
}
