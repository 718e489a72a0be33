//! No replicated row exceeds `MAX_ROW_BYTES`, however much clients send.
//!
//! A row of a bucket has a fixed size, or a list with a limit that rejects requests. The values outside buckets that grow
//! with the load are split. `Replica::flush_snapshot` asserts the bound for every row that any test of this crate writes.

use mojave_state::MAX_ROW_BYTES;
use mojave_state::keys::RowKey;
use mojave_types::Status::{Rejected, Settled};
use mojave_types::storage::{Partition, StateReader};
use mojave_types::*;

use crate::harness::*;

fn commit_requests(
    test: &mut TestNetwork,
    shard: u16,
    requests: impl Iterator<Item = (AccountId, Operation)>,
) {
    let items = requests.map(|(sender, operation)| Item::Request(test.sign(sender, operation))).collect();
    test.commit(shard, items);
}

/// Takes a snapshot at once, and continues the second replica from it.
fn sync_from_snapshot(test: &mut TestNetwork, shard: u16) {
    let entry_count = test.network.genesis.parameters.snapshot_interval_entries;
    let sender = test.get_wallet(shard.into());
    let transfers = (0..entry_count).map(|_| (sender, Operation::Transfer { to: sender, amount: 0 }));
    commit_requests(test, shard, transfers);
    test.sync_secondary(shard);
}

fn create_network(protocol_version: ProtocolVersion, wallet_count: u32) -> TestNetwork {
    let parameters = Parameters { snapshot_interval_entries: 10, ..Parameters::default() };
    TestNetwork::from_genesis(Genesis { protocol_version, parameters, ..build_test_genesis(2, wallet_count) })
}

/// Returns the size of each stored part of the value at `key` on shard 0.
fn list_part_sizes(test: &TestNetwork, key: RowKey) -> Vec<usize> {
    let keys = std::iter::once(key).chain((1..10).map(|part_index| key.get_part_key(part_index)));
    keys.filter_map(|key| Some(test.shards[0].primary.store.get(key.as_bytes())?.len())).collect()
}

const _: () = assert!(8 * MAX_ROW_BYTES <= MAX_PEER_FRAME_BYTES);

#[test]
fn timeouts_of_many_carts_are_split_and_their_parts_are_deleted() {
    for (protocol_version, expected_part_count) in [(ProtocolVersion::V5, 1), (ProtocolVersion::LATEST, 3)] {
        let mut test = create_network(protocol_version, 4);
        let [buyer, payee] = test.get_wallets();
        let cart = Operation::Cart { legs: vec![CartLeg::Payment { to: payee, amount: 1 }] };
        let last_cart = test.sign(buyer, cart.clone());
        commit_requests(&mut test, 0, std::iter::repeat_n((buyer, cart), 15_000));
        test.submit(&last_cart).unwrap();
        sync_from_snapshot(&mut test, 0);
        let sizes = list_part_sizes(&test, RowKey::for_cart_timeouts());
        assert!(
            sizes.len() == expected_part_count && sizes.iter().sum::<usize>() > 2 * MAX_ROW_BYTES,
            "{sizes:?}"
        );

        test.now_ms += CART_TIMEOUT_MS;
        sync_from_snapshot(&mut test, 0);
        assert_eq!(test.get_final_entry(last_cart.request.key).status, Rejected(RejectCode::LegTimedOut));
        assert_eq!(list_part_sizes(&test, RowKey::for_cart_timeouts()).len(), 1);
        test.commit(0, vec![Item::Tick]);
    }
}

#[test]
fn waits_of_many_buyers_under_an_order_rate_are_split() {
    const BUYER_COUNT: u32 = 45_000;
    let mut test = create_network(ProtocolVersion::LATEST, 2 * BUYER_COUNT);
    let event = test.get_genesis_event();
    let limits = OrderLimits { orders_per_s: Some(1_000_000), max_holds_per_account: None };
    assert_eq!(test.run(event.issuer, Operation::SetOrderLimits { event_number: 0, limits }), Settled);
    let buyers = Vec::from_iter((0..BUYER_COUNT).map(|index| test.get_wallet(2 * index)));
    let purchase = build_purchase(event.issuer, event, &[1], 5000);
    commit_requests(&mut test, 0, buyers.iter().map(|buyer| (*buyer, purchase.clone())));
    sync_from_snapshot(&mut test, 0);
    assert_eq!(list_part_sizes(&test, RowKey::for_order_rates()).len(), 2);
    test.commit(0, vec![Item::Tick]);
}

#[test]
fn lists_in_the_rows_of_a_bucket_stop_growing() {
    const MAX_BUCKET_ROW_BYTES: usize = 16 << 10;
    let mut test = create_network(ProtocolVersion::LATEST, 4);
    let ([buyer, payee], event) = (test.get_wallets(), test.get_genesis_event());
    let rules = SaleRules { hold_ms: Some(60_000), ..SaleRules::default() };
    assert_eq!(test.run(event.issuer, Operation::SetSaleRules { event_number: 0, rules }), Settled);
    let until_ms = test.now_ms + 60_000;
    let build_update = |seat: u32| Operation::UpdateSeats {
        event_number: 0,
        seats: SeatSpan { first_seat: seat, seat_count: 1 },
        face_price: Some(seat.into()),
        opens_at_ms: None,
        is_withdrawn: None,
    };
    commit_requests(&mut test, 1, (0..2000).map(|seat| (event.issuer, build_update(seat))));
    let operations = (0..2000).flat_map(|seat| {
        let seats = SeatChoice::Named(vec![seat]);
        [
            Operation::HoldFunds { to: payee, amount: 1, until_ms },
            Operation::HoldSeats { event, seats, max_total: 5000 },
        ]
    });
    commit_requests(&mut test, 0, operations.map(|operation| (buyer, operation)));
    test.drain();
    for (shard, account) in [(0, buyer), (1, event.issuer)] {
        sync_from_snapshot(&mut test, shard);
        let rows = test.shards[usize::from(shard)]
            .primary
            .read_partitions(&[Partition::for_genesis(account.bucket())]);
        let max_bytes = rows.0.iter().map(|(_, value)| value.len()).max().unwrap();
        assert!(
            (1000..=MAX_BUCKET_ROW_BYTES).contains(&max_bytes),
            "shard {shard} has a row of {max_bytes} bytes"
        );
    }
}
