//! Look-ups by request id and by reference.

use mojave_types::*;

use crate::harness::*;

const ORDER: Reference = Reference { id: ReferenceId([7; 16]), code: 1, is_unique: false };

#[test]
fn request_is_found_by_its_id_however_far_apart_its_hops_are() {
    let harness = Harness::new(1);
    let hops = build_failed_purchase(1000, RejectCode::SeatUnavailable);
    // Other ids of the same interval start spans before, at and after each hop.
    for (hop, other_count) in hops.iter().zip([255, 256, 700]) {
        let others = (0..other_count).map(|index| build_freeze(2 + index % 3 * 500));
        harness.append_block(0, vec![], others.chain([hop.clone()]).collect());
    }
    let check_lookups = || {
        let _indexer = harness.start_indexer();
        harness.wait_for_heights(&[3]);
        let (reader, key) = (harness.open_reader(), hops[0].key);
        wait_until(|| reader.list_request_entries(key).is_ok());
        let entries = reader.list_request_entries(key).unwrap().entries;
        assert!(entries.iter().map(|indexed| &indexed.entry).eq(&hops), "{entries:?}");
        assert_eq!(entries[1].return_code, Some(RejectCode::SeatUnavailable));
        assert_eq!(reader.list_request_entries(build_freeze(1002).key).unwrap().entries.len(), 85 + 85 + 233);
        for key in
            [RequestKey { account: build_account(9), ..key }, build_freeze(1001).key, build_freeze(9000).key]
        {
            assert_eq!(reader.list_request_entries(key).unwrap().entries, []);
        }
    };
    check_lookups();
    harness.downgrade_to_version_2(&[]);
    check_lookups();
}

#[test]
fn reference_finds_every_hop_of_its_sender_and_of_no_other() {
    let harness = Harness::new(1);
    let build_hops = |number| {
        build_failed_purchase(number, RejectCode::SeatUnavailable)
            .map(|entry| Entry { reference: Some(ORDER), ..entry })
    };
    let mut stranger = Entry { reference: Some(ORDER), account: build_account(5), ..build_freeze(3) };
    stranger.key.account = build_account(5);
    let expected = [build_hops(1), build_hops(2)].concat();
    harness.append_block(0, vec![], [&expected[..], &[stranger, build_freeze(4)]].concat());
    harness.index_until(&[1]);
    let list_page =
        |cursor| harness.open_reader().list_reference_entries(build_account(0), ORDER.id, cursor, 4).unwrap();
    let first = list_page(None);
    let last = list_page(first.next_cursor);
    assert!(last.next_cursor.is_none());
    assert!(
        first.entries.iter().chain(&last.entries).map(|indexed| &indexed.entry).eq(expected.iter().rev())
    );
}
