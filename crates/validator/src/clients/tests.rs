//! The limits and the fairness of watches and queries.

use mojave_types::{ClientId, Height, Micros, Query, SUBSCRIPTION_LIFETIME_BLOCKS};

use super::client_query::ClientQuery;
use super::query_queue::QueryQueue;
use super::subscription::ChainTime;
use super::watches::{Watch, Watches};
use crate::cost::Cost;
use crate::test_support::{SECOND, START, create_key};

const CREATED_AT: ChainTime = ChainTime { time: START, height: Height(0) };

/// Watches the keys `numbers` until the client is refused, and returns how many were accepted.
fn watch_keys(watches: &mut Watches, client: u64, numbers: std::ops::Range<u64>) -> usize {
    let client = ClientId(client);
    let mut accepted_count = 0;
    for key in numbers.map(create_key) {
        if !watches.has_capacity(client) {
            break;
        }
        watches.insert(
            key,
            Watch {
                client,
                account: key.account,
                awaits_final: true,
                signature: None,
                created_at: CREATED_AT,
            },
        );
        accepted_count += 1;
    }
    accepted_count
}

#[test]
fn connections_that_watch_the_same_keys_share_the_global_limit() {
    let mut watches = Watches::default();
    let watch_count: usize = (0..4096).map(|client| watch_keys(&mut watches, client, 0..1000)).sum();
    assert!(watch_count < 50_000, "4,096 connections have {watch_count} watches");
    assert_eq!(watch_keys(&mut watches, 4096, 5000..5001), 1);
}

#[test]
fn light_client_is_served_while_heavy_ones_have_filled_the_table() {
    let mut watches = Watches::default();
    let counts: Vec<_> =
        (0..5).map(|client| watch_keys(&mut watches, client, client << 20..(client + 1) << 20)).collect();
    assert_eq!(counts[0], 131_072);
    assert_eq!(counts[4], 256);
}

#[test]
fn connections_of_one_credential_leave_room_for_a_heavy_client_of_another() {
    let mut watches = Watches::default();
    for connection in 0..8 {
        watch_keys(&mut watches, ClientId::new(1, connection).0, connection << 20..(connection + 1) << 20);
    }
    assert_eq!(watch_keys(&mut watches, ClientId::new(2, 8).0, 8 << 20..9 << 20), 131_072);
}

#[test]
fn flood_on_many_connections_delays_a_query_of_another_credential_by_one_turn() {
    let mut queue = QueryQueue::new();
    let flooders = (0..4000).map(|connection| ClientId::new(1, connection));
    let other = ClientId::new(2, 4000);
    for client in flooders.cycle().take(100_000).chain([other]) {
        queue.push(client, ClientQuery::Status { id: 0 }, START);
    }
    let mut served =
        std::iter::from_fn(|| queue.pop(START).inspect(|(client, _)| queue.charge(*client, 50_000, START)));
    assert_eq!(served.position(|(client, _)| client == other), Some(1));
}

#[test]
fn watch_ends_only_after_both_its_time_and_its_blocks() {
    for (elapsed, block_count, expected_count) in [
        (3600 * SECOND, SUBSCRIPTION_LIFETIME_BLOCKS - 1, 1),
        (9 * SECOND, 1000, 1),
        (10 * SECOND, SUBSCRIPTION_LIFETIME_BLOCKS, 0),
    ] {
        let mut watches = Watches::default();
        watch_keys(&mut watches, 0, 0..1);
        watches.sweep(ChainTime { time: START + elapsed, height: Height(block_count) });
        assert_eq!(watches.take_buckets(|_| true).len(), expected_count);
    }
}

#[test]
fn client_at_its_limit_regains_capacity_on_an_idle_shard() {
    let mut watches = Watches::default();
    watch_keys(&mut watches, 0, 0..1 << 20);
    watch_keys(&mut watches, 1, 0..1);
    watches.sweep(ChainTime { time: START + 10 * SECOND, ..CREATED_AT });
    assert!(watches.has_capacity(ClientId(0)));
    assert_eq!(watches.take_buckets(|_| true).len(), 1);
}

/// Serves the queries whose turn has come, each at the cost of its client. Returns the clients in order.
fn serve_queries(queue: &mut QueryQueue, costs: &[Cost], now: Micros) -> Vec<usize> {
    let mut served = Vec::new();
    while let Some((client, _)) = queue.pop(now) {
        queue.charge(client, costs[client.0 as usize], now);
        served.push(client.0 as usize);
    }
    served
}

#[test]
fn clients_get_equal_parts_of_half_of_the_thread_whatever_their_queries_cost() {
    let costs = [2_000_000, 200_000, 20_000];
    let mut queue = QueryQueue::new();
    let mut totals = [0; 3];
    for now in (START..START + SECOND).step_by(1000) {
        for client in (0..3).cycle().take(90) {
            queue.push(ClientId(client), ClientQuery::Status { id: 0 }, now);
        }
        serve_queries(&mut queue, &costs, now).into_iter().for_each(|client| totals[client] += costs[client]);
    }
    assert!(totals.iter().all(|total| (160_000_000..175_000_000).contains(total)), "{totals:?}");
}

#[test]
fn read_waits_for_its_height_however_long_that_takes_and_a_resend_replaces_it() {
    let mut queue = QueryQueue::new();
    for id in [1, 1, 2] {
        assert!(queue.push(
            ClientId(0),
            ClientQuery::Read { id, height: Height(2), queries: vec![Query::Header] },
            START
        ));
    }
    let now = START + 3600 * SECOND;
    queue.advance(ChainTime { time: now, height: Height(1) });
    assert_eq!(queue.get_turn_time(), None);
    queue.advance(ChainTime { time: now, height: Height(2) });
    assert_eq!(serve_queries(&mut queue, &[1], now), [0, 0]);
}

#[test]
fn polls_for_the_next_block_of_an_idle_shard_do_not_accumulate() {
    let mut queue = QueryQueue::new();
    for id in 0..1000 {
        assert!(queue.push(
            ClientId(0),
            ClientQuery::Blocks { id, height: Height(1) },
            START + id * 10 * SECOND
        ));
    }
    let now = START + 10_000 * SECOND;
    queue.advance(ChainTime { time: now, height: Height(1) });
    assert_eq!(serve_queries(&mut queue, &[1], now), [0]);
}
