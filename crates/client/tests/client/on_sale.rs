//! The share of an on-sale's requests that lose more than a round trip in the client.

use std::collections::BTreeMap;

use mojave_client::ClientEvent;
use mojave_types::*;

use crate::links::Links;
use crate::world::{BLOCK_INTERVAL, Behavior, World, build_account};

const TURN_INTERVAL: Micros = 4000;
/// 2,000 requests/s give each of the two shards what one thread of the load generator gives each of 16.
const REQUESTS_PER_TURN: u64 = 8;
const WINDOW: Micros = 10_000_000;
const WINDOW_REQUEST_COUNT: u64 = WINDOW / TURN_INTERVAL * REQUESTS_PER_TURN;
/// Requests that reach a validator this long before it withholds are not proposed any more.
const PROPOSAL_DELAY: Micros = 25_000;

#[derive(Clone, Copy, Debug, Default)]
struct Conditions {
    is_cold: bool,
    needs_handshakes: bool,
    loss_probability: f64,
    withholder_count: usize,
    /// From the start of the measured requests.
    withholding_start: Micros,
    seed: u64,
}

/// Every third request is a purchase. All cross shards.
fn sign_request(world: &mut World, number: u64) -> SignedRequest {
    let shard = (number % 2) as u16;
    let (sender, seller) = (build_account(1, shard), build_account(2, 1 - shard));
    if !number.is_multiple_of(3) {
        return world.sign_transfer(sender, seller);
    }
    let event = EventId { issuer: seller, number: 0 };
    world.sign(sender, Operation::Purchase { seller, event, seats: SeatChoice::Any(1), max_total: 5 })
}

/// Returns the latency of each request that is sent within `duration`.
fn measure_latencies(conditions: Conditions, duration: Micros) -> Vec<Micros> {
    let mut world = World::new();
    world.links = Links::new(conditions.seed);
    (world.links.loss_probability, world.links.needs_handshakes) =
        (conditions.loss_probability, conditions.needs_handshakes);
    world.proves_from_recent_blocks = true;
    let start = world.now + if conditions.is_cold { 0 } else { 24 * BLOCK_INTERVAL };
    let withholding_start = start + conditions.withholding_start;
    let (mut start_times, mut number) = (BTreeMap::new(), 0);
    while world.now < start + duration {
        if world.now + PROPOSAL_DELAY >= withholding_start {
            let behavior =
                if world.now >= withholding_start { Behavior::Silent } else { Behavior::OnlyWatch };
            world.set_behavior(conditions.withholder_count, behavior);
        }
        for _ in 0..REQUESTS_PER_TURN {
            let request = sign_request(&mut world, number);
            start_times.insert(world.core.submit(request, world.now).unwrap(), world.now);
            number += 1;
        }
        world.run_for(TURN_INTERVAL);
    }
    world.run_until_idle();
    let mut latencies = BTreeMap::new();
    for (time, event) in &world.events {
        if let ClientEvent::Finished { call, result } = event {
            assert_eq!(result.as_ref().unwrap().status(), Status::Settled);
            latencies.extend((start_times[call] >= start).then(|| (*call, time - start_times[call])));
        }
    }
    latencies.into_values().collect()
}

/// Returns the time that each request loses against a warm client without faults, in ascending order. A request that
/// misses one block loses about a round trip.
fn measure_delays(conditions: Conditions, duration: Micros) -> Vec<Micros> {
    let ideal_latencies = measure_latencies(Conditions::default(), duration);
    let latencies = measure_latencies(conditions, duration).into_iter().zip(ideal_latencies);
    let mut delays: Vec<_> = latencies.map(|(latency, ideal)| latency.saturating_sub(ideal)).collect();
    delays.sort_unstable();
    delays
}

fn compute_window_percent(delays: &[Micros], max_delay: Micros) -> f64 {
    delays.iter().filter(|delay| **delay > max_delay).count() as f64 * 100.0 / WINDOW_REQUEST_COUNT as f64
}

#[test]
#[ignore = "prints the table in journal/decisions/client-retries.md"]
fn print_delay_table() {
    let warm = Conditions { withholding_start: 1_000_000, ..Conditions::default() };
    let cold = Conditions { is_cold: true, ..Conditions::default() };
    let lossy = Conditions { loss_probability: 0.005, ..warm };
    for (name, conditions, duration) in [
        ("2 start to withhold", Conditions { withholder_count: 2, ..warm }, WINDOW / 4),
        ("3 start to withhold", Conditions { withholder_count: 3, ..warm }, WINDOW / 4),
        ("cold, unconnected", Conditions { needs_handshakes: true, ..cold }, WINDOW / 4),
        ("cold, 3 withhold", Conditions { withholder_count: 3, ..cold }, WINDOW / 4),
        ("loss", lossy, WINDOW),
        ("loss, 3 start to withhold", Conditions { withholder_count: 3, ..lossy }, WINDOW),
    ] {
        let runs = (0..5).map(|seed| {
            let withholding_start =
                conditions.withholding_start + seed * 12_000 * u64::from(!conditions.is_cold);
            measure_delays(Conditions { seed, withholding_start, ..conditions }, duration)
        });
        let delays: Vec<_> = runs.flatten().collect();
        let percents = [1, 2, 3].map(|count| compute_window_percent(&delays, count * BLOCK_INTERVAL) / 5.0);
        println!("{name}: {percents:.2?}% over 1, 2 and 3 blocks; max {:?} us", delays.iter().max());
    }
}

#[test]
fn few_requests_of_a_window_lose_more_than_a_round_trip() {
    let warm = Conditions { withholding_start: 500_000, ..Conditions::default() };
    for (conditions, duration, max_percent) in [
        (Conditions { withholder_count: 3, ..warm }, WINDOW / 8, 0.5),
        (Conditions { is_cold: true, withholder_count: 3, ..Conditions::default() }, WINDOW / 8, 0.15),
        (Conditions { loss_probability: 0.005, ..warm }, WINDOW, 0.4),
    ] {
        let percent = compute_window_percent(&measure_delays(conditions, duration), BLOCK_INTERVAL);
        assert!(percent < max_percent, "{percent}% under {conditions:?}");
    }
}

/// Submits one transfer from bucket 0 per turn.
fn run_background(world: &mut World, duration: Micros) {
    for _ in 0..duration / TURN_INTERVAL {
        world.submit_transfer();
        world.run_for(TURN_INTERVAL);
    }
}

#[test]
fn requests_for_a_moving_bucket_avoid_withholders_and_follow_its_activation_within_a_round_trip() {
    for unavailable_duration in [200_000, 400_000, 600_000] {
        let mut world = World::new();
        world.set_behavior(3, Behavior::Silent);
        run_background(&mut world, 1_000_000);
        world.move_bucket(2, 1);
        world.migrating_bucket = Some(BucketId(2));
        let request = world.sign_transfer(build_account(1, 2), build_account(2, 2));
        let call = world.core.submit(request, world.now).unwrap();
        run_background(&mut world, unavailable_duration);
        assert_eq!(world.core.get_owner(BucketId(2)), ShardId(1), "the route is stale");
        world.migrating_bucket = None;
        let activation_time = world.now;
        world.wait_for_outcome(call).unwrap();
        let (end_time, _) = world.events.iter().rfind(|(_, event)| event.call() == call).unwrap();
        // From its arrival at a validator, a request takes at most 200 ms.
        let latency = end_time - activation_time;
        assert!(latency <= 200_000 + BLOCK_INTERVAL + 10_000, "{latency} us after {unavailable_duration} us");
    }
}
