//! Statements, ticket histories and cursors.

use mojave_indexer::*;
use mojave_types::*;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

fn list_statement(reader: &IndexReader, account: u64, limit: usize) -> Vec<u64> {
    let (mut sequences, mut cursor) = (Vec::new(), None);
    loop {
        let page = reader.list_account_entries(build_account(account), cursor, limit).unwrap();
        assert!(page.entries.len() == limit || page.next_cursor.is_none());
        sequences.extend(page.entries.iter().map(|indexed| indexed.sequence));
        cursor = page.next_cursor;
        if cursor.is_none() {
            return sequences;
        }
    }
}

/// Large commits start merges that the small ones after them leave unfinished, so reads see partial merges.
#[test]
fn statements_are_complete_at_every_stage_of_a_merge() {
    let harness = Harness::new(1);
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let mut accounts = Vec::new();
    for height in 1..=40 {
        let indexer = harness.start_indexer();
        let entry_count =
            if height % 2 == 0 { rng.random_range(1..200) } else { rng.random_range(1500..2500) };
        let first_sequence = accounts.len();
        accounts.extend(
            (0..entry_count).map(|_| if rng.random_bool(0.2) { 7 } else { rng.random_range(0..300) }),
        );
        let build = |account: &u64| build_request(1, *account, Operation::FreezeAccount, Status::Settled);
        harness.append_block(0, vec![], accounts[first_sequence..].iter().map(build).collect());
        harness.wait_for_heights(&[height]);
        drop(indexer);

        let reader = harness.open_reader();
        let sample = (0..300).filter(|account| height == 40 || account % 30 == height % 30);
        for account in sample.chain([7, 300]) {
            let expected: Vec<_> =
                (0..accounts.len() as u64).rev().filter(|i| accounts[*i as usize] == account).collect();
            let limit = if account == 7 { 700 } else { 37 };
            assert_eq!(
                list_statement(&reader, account, limit),
                expected,
                "account {account}, height {height}"
            );
        }
    }
}

#[test]
fn ticket_history_has_sales_and_scans_but_no_requests_of_strangers() {
    let harness = Harness::new(1);
    let event = EventId { issuer: build_account(9), number: 1 };
    let ticket = TicketId { event, seat: 4 };
    let seats = SeatChoice::Any(2);
    let sold = [4, 5].map(|number| Seat { number, terms: DERIVED_TICKET_TERMS }).to_vec();
    let order = Step::Receipt(ReceiptBody::Order { event, seats: seats.clone(), payment: 1 });
    let scan = |number, status| build_request(number, 0, Operation::RedeemTicket { ticket }, status);
    let entries = vec![
        build_issue(0, 0..9, 0, 0),
        build_request(
            1,
            0,
            Operation::Purchase { seller: event.issuer, event, seats, max_total: 1 },
            Status::Saved,
        ),
        Entry { seats: vec![4, 5], ..build_entry(1, 9, order, Status::Saved) },
        build_entry(
            1,
            0,
            Step::Receipt(ReceiptBody::Delivery { event, seats: sold, change: 0 }),
            Status::Settled,
        ),
        scan(2, Status::Rejected(RejectCode::TicketNotHeld)),
        scan(3, Status::Settled),
        scan(4, Status::Rejected(RejectCode::TicketRedeemed)),
    ];
    harness.append_block(0, vec![], entries);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[1]);
    let list_history = |seat| -> Vec<_> {
        let page = harness.open_reader().list_ticket_entries(TicketId { event, seat }, None, 10).unwrap();
        page.entries.iter().map(|indexed| indexed.sequence).collect()
    };
    assert_eq!([list_history(4), list_history(5), list_history(6)], [vec![6, 5, 3, 2], vec![3, 2], vec![]]);
}

#[test]
fn feed_cursor_continues_and_is_refused_by_another_database() {
    let harnesses = [Harness::new(1), Harness::new(1)];
    let _indexers = harnesses.each_ref().map(|harness| {
        let build = |number| build_request(number, 0, Operation::FreezeAccount, Status::Settled);
        harness.append_block(0, vec![], (0..3).map(build).collect());
        let indexer = harness.start_indexer();
        harness.wait_for_heights(&[1]);
        indexer
    });
    let [reader, other_reader] = harnesses.each_ref().map(Harness::open_reader);
    let cursor = reader.list_changes(None, 2).unwrap().next_cursor;
    let page = reader.list_changes(cursor, 2).unwrap();
    assert_eq!(page.entries.iter().map(|indexed| indexed.sequence).collect::<Vec<_>>(), [2]);
    assert_eq!(reader.list_changes(page.next_cursor, 2).unwrap().next_cursor, page.next_cursor);
    assert!(matches!(other_reader.list_changes(cursor, 2), Err(IndexError::ForeignCursor)));
    let past_end = cursor.map(|cursor| Cursor { sequence: 4, ..cursor });
    assert!(matches!(reader.list_changes(past_end, 2), Err(IndexError::ForeignCursor)));
}

#[test]
fn failed_order_gets_its_code_in_statements_and_never_changes_in_the_feed() {
    let harness = Harness::new(1);
    let _indexer = harness.start_indexer();
    let [purchase, order, last_hop] = build_failed_purchase(1, RejectCode::SaleNotOpen);
    for (height, entries, code) in
        [(1, vec![purchase, order], None), (2, vec![last_hop], Some(RejectCode::SaleNotOpen))]
    {
        harness.append_block(0, vec![], entries);
        harness.ledger_time_ms.set(height);
        harness.append_block(0, vec![], vec![]);
        harness.wait_for_heights(&[2 * height]);
        let reader = harness.open_reader();
        let order = reader.list_account_entries(build_account(9), None, 1).unwrap().entries.remove(0);
        assert_eq!((order.is_returned(), order.return_code), (true, code));
        let mut feed = reader.list_changes(None, 9).unwrap().entries;
        feed.retain(IndexedEntry::is_returned);
        assert_eq!((feed.len(), &feed[0].entry, feed[0].return_code), (1, &order.entry, None));
        let range = TimeRange { since_ms: None, until_ms: Some(0) };
        match reader.list_statement(build_account(9), range, None, 9) {
            Err(IndexError::OpenPeriod(_)) => assert_eq!(code, None),
            result => assert_eq!(result.unwrap().entries[0].return_code, Some(code.unwrap())),
        }
    }
}

#[test]
fn ticket_history_has_no_rejection_but_a_second_scan() {
    let harness = Harness::new(1);
    let ticket = TicketId { event: EventId { issuer: build_account(9), number: 1 }, seat: 4 };
    let build_rejection =
        |operation| build_request(1, 0, operation, Status::Rejected(RejectCode::TicketRedeemed));
    let entries = [
        build_rejection(Operation::RedeemTicket { ticket }),
        build_rejection(Operation::ListTicket { ticket, price: 1 }),
        build_rejection(Operation::TransferTicket { ticket, to: build_account(1) }),
        build_rejection(Operation::RefundTicket { ticket }),
    ];
    // The last entry is indexed as a scan and then replaced, so it has the posting that older releases wrote.
    harness.append_block(0, vec![], [&entries[..], &entries[..1], &entries[..1]].concat());
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[1]);
    let sql = "UPDATE entries SET entry = ? WHERE sequence = 5";
    harness.open_sqlite().execute(sql, [encode(&entries[1])]).unwrap();
    let reader = harness.open_reader();
    let first_page = reader.list_ticket_entries(ticket, None, 1).unwrap();
    let second_page = reader.list_ticket_entries(ticket, first_page.next_cursor, 1).unwrap();
    assert_eq!([first_page.entries[0].sequence, second_page.entries[0].sequence], [4, 0]);
    assert_eq!(second_page.next_cursor, None);
}

#[test]
fn ticket_history_has_no_hop_of_a_rejected_recall() {
    let harness = Harness::new(1);
    let ticket = TicketId { event: EventId { issuer: build_account(9), number: 1 }, seat: 4 };
    let (code, holder) = (RejectCode::TicketNotHeld, build_account(1));
    let build_recall = |number| {
        build_request(
            number,
            9,
            Operation::RecallTicket { ticket, holder, refund: 1, premium: 0 },
            Status::Saved,
        )
    };
    let mut entries = vec![build_request(1, 0, Operation::ListTicket { ticket, price: 1 }, Status::Settled)];
    for number in 2..7 {
        let recall = ReceiptBody::Recall { ticket, refund: 1, premium: 0, escrowed: 0 };
        let recall_return = ReceiptBody::RecallReturn { event: ticket.event, amount: 1, escrowed: 0, code };
        entries.extend([
            build_recall(number),
            build_entry(number, 1, Step::Receipt(recall), Status::Saved),
            build_entry(number, 9, Step::Receipt(recall_return), Status::Rejected(code)),
        ]);
    }
    entries.push(build_recall(7));
    harness.append_block(0, vec![], entries);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[1]);
    let reader = harness.open_reader();
    let first_page = reader.list_ticket_entries(ticket, None, 1).unwrap();
    let second_page = reader.list_ticket_entries(ticket, first_page.next_cursor, 1).unwrap();
    assert_eq!([first_page.entries[0].sequence, second_page.entries[0].sequence], [16, 0]);
    assert_eq!(second_page.next_cursor, None);
}

#[test]
fn missing_row_is_an_error() {
    let harness = Harness::new(1);
    harness.append_freezes(0, 1..4);
    let _indexer = harness.start_indexer();
    harness.wait_for_heights(&[3]);
    harness.open_sqlite().execute_batch("DELETE FROM entries WHERE sequence = 1").unwrap();
    let reader = harness.open_reader();
    assert!(matches!(reader.list_changes(None, 9), Err(IndexError::Damaged(_))));
    assert!(matches!(reader.list_account_entries(build_account(0), None, 9), Err(IndexError::Damaged(_))));
}
