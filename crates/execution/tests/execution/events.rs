//! Events with many ranges.

use mojave_types::*;

use crate::harness::*;

/// Range `index` is one seat. The seats are issued out of order.
fn build_issue(event_number: u32, index: u32) -> Operation {
    let range = SeatRange {
        first_seat: index * 100 % 257,
        seat_count: 1,
        terms: DERIVED_TICKET_TERMS,
        opens_at_ms: 0,
    };
    Operation::IssueTickets { event_number, range }
}

fn issue_ranges(test: &mut TestNetwork, event: EventId, indexes: std::ops::Range<u32>) {
    let items = indexes
        .map(|index| Item::Request(test.sign(event.issuer, build_issue(event.number, index))))
        .collect();
    let shard = test.find_active_shard(event.issuer.bucket()).unwrap();
    assert!(test.commit(shard, items)[0].entries.iter().all(|entry| entry.status == Status::Settled));
}

#[test]
fn event_of_protocol_1_grows_in_pages_across_a_move() {
    for old_count in [1, 15, 16, 17, 255] {
        let mut test = TestNetwork::with_protocol(2, ProtocolVersion::V1);
        let [issuer, buyer] = test.get_wallets();
        let event = EventId { issuer, number: 0 };
        issue_ranges(&mut test, event, 0..old_count);
        test.start_activation();
        test.start_move(issuer.bucket(), 1);
        let old_height = test.get_executor(0).get_height();
        issue_ranges(&mut test, event, old_count..256);
        let Some(Answer::Event(Some(old))) = test.read_at(0, old_height, Query::Event(event)) else {
            panic!("expected an event")
        };
        assert_eq!(old.ranges.len(), old_count as usize);

        test.drain();
        assert_eq!(test.run(issuer, build_issue(0, 255)), Status::Rejected(RejectCode::SeatsAlreadyIssued));
        assert_eq!(test.run(issuer, build_issue(0, 256)), Status::Rejected(RejectCode::InvalidArgument));
        let purchase = test.sign(
            buyer,
            Operation::Purchase { seller: issuer, event, seats: SeatChoice::Any(8), max_total: 40_000 },
        );
        assert_eq!(test.settle(&purchase).seats, Vec::from_iter(0..8));
        assert!(matches!(
            test.read(Query::Event(event)),
            Answer::Event(Some(Event { unsold_count: 248, .. }))
        ));
        test.verify_history();
    }
}

/// The undo log keeps every overwritten row, and older heights become unreadable once it passes 32 MiB.
#[test]
fn issuing_a_range_does_not_rewrite_the_whole_event_from_protocol_2_on() {
    for (version, is_readable) in [(ProtocolVersion::V1, false), (ProtocolVersion::V2, true)] {
        let mut test = TestNetwork::with_protocol(1, version);
        let [issuer] = test.get_wallets();
        (0..40).for_each(|number| issue_ranges(&mut test, EventId { issuer, number }, 0..256));
        assert_eq!(test.read_at(0, Height(1), Query::Header).is_some(), is_readable);
    }
}
