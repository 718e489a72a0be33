//! The backlog of a shard that refuses requests.

use std::collections::BTreeMap;

use mojave_client::{CallId, ClientConfig, ClientError, ClientEvent};
use mojave_types::{
    AccountId, BucketId, CartLeg, EventId, Micros, Operation, Refusal, SeatChoice, ShardId, ValidatorId,
    ValidatorIndex,
};

use crate::world::{Behavior, World, build_account};

const SECOND: Micros = 1_000_000;
const TURN_INTERVAL: Micros = 10_000;
/// 2,000 requests/s.
const BLOCK_CAPACITY: usize = 110;

#[derive(Default)]
struct Load {
    start_times: BTreeMap<CallId, Micros>,
    /// Whether each request has an account of its own.
    has_new_senders: bool,
    /// Whether every second sender is in bucket 4 instead of bucket 0.
    has_two_buckets: bool,
}

/// When a request was submitted, relative to the first, and its latency unless it timed out.
type Sample = (Micros, Option<Micros>);

impl Load {
    fn run_phase(&mut self, world: &mut World, rate_per_s: u64, duration: Micros) {
        for _ in 0..duration / TURN_INTERVAL {
            for _ in 0..rate_per_s * TURN_INTERVAL / SECOND {
                let number = if self.has_new_senders { self.start_times.len() as u128 } else { 0 };
                let bucket = if self.has_two_buckets && self.start_times.len() % 2 == 1 { 4 } else { 0 };
                let sender = AccountId((number << 64).to_be_bytes()).with_bucket(BucketId(bucket));
                let request = world.sign_transfer(sender, build_account(2, 2));
                self.start_times.insert(world.core.submit(request, world.now).unwrap(), world.now);
            }
            world.run_for(TURN_INTERVAL);
        }
    }

    fn collect_samples(&self, world: &mut World) -> Vec<Sample> {
        world.run_until_idle();
        let first_time = self.start_times.values().min().unwrap();
        let create_sample = |(time, event): &(Micros, ClientEvent)| {
            let ClientEvent::Finished { call, result } = event else { return None };
            let start_time = self.start_times[call];
            Some((start_time - first_time, result.is_ok().then(|| time - start_time)))
        };
        world.events.iter().filter_map(create_sample).collect()
    }
}

fn create_world(timeout: Micros) -> World {
    let mut world = World::with_config(ClientConfig { timeout, ..ClientConfig::default() });
    world.ledgers[0].block_capacity = BLOCK_CAPACITY;
    world
}

/// Returns the longest latency of the requests that were submitted in `seconds`, or `Micros::MAX` after a timeout.
fn find_max_latency(samples: &[Sample], seconds: std::ops::Range<u64>) -> Micros {
    let selected = samples.iter().filter(|(start_time, _)| seconds.contains(&(start_time / SECOND)));
    selected.map(|(_, latency)| latency.unwrap_or(Micros::MAX)).max().unwrap()
}

#[test]
fn backlog_drains_while_later_requests_are_slower_than_the_first_ones() {
    for later_rate_per_s in [0, 300, 1500] {
        let (mut world, mut load) = (create_world(20 * SECOND), Load::default());
        load.run_phase(&mut world, 100, SECOND);
        // Other clients load the shard from here on.
        world.ledgers[0].commit_delay = 500_000;
        load.run_phase(&mut world, 6000, SECOND);
        load.run_phase(&mut world, later_rate_per_s, 20 * SECOND);
        let max_latency = find_max_latency(&load.collect_samples(&mut world), 0..22);
        assert!(max_latency < 15 * SECOND, "{max_latency} us at {later_rate_per_s} requests/s");
    }
}

#[test]
fn backlog_drains_while_later_requests_are_of_another_class() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 100, SECOND);
    world.ledgers[0].commit_delay = 500_000;
    load.run_phase(&mut world, 6000, 2 * SECOND);
    load.has_new_senders = true;
    load.run_phase(&mut world, 1000, 20 * SECOND);
    let max_latency = find_max_latency(&load.collect_samples(&mut world), 0..23);
    assert!(max_latency < 15 * SECOND, "{max_latency} us");
}

#[test]
fn first_requests_do_not_time_out_under_sustained_overload() {
    let (mut world, mut load) = (create_world(20 * SECOND), Load::default());
    load.run_phase(&mut world, 2600, 30 * SECOND);
    let execution_count = world.ledgers[0].execution_count;
    let max_latency = find_max_latency(&load.collect_samples(&mut world), 0..30);
    assert!(execution_count > 57_000, "{execution_count} of 60,000 possible executions");
    assert!(max_latency < 20 * SECOND, "{max_latency}");
}

#[test]
fn goodput_holds_at_three_times_the_capacity_and_latency_recovers_within_seconds() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 400, SECOND);
    load.run_phase(&mut world, 6000, 10 * SECOND);
    let execution_count = world.ledgers[0].execution_count;
    load.run_phase(&mut world, 400, 20 * SECOND);
    let samples = load.collect_samples(&mut world);
    assert!(execution_count > 19_000, "{execution_count} of 20,400 possible executions");
    assert!(find_max_latency(&samples, 1..11) < 60 * SECOND);
    assert!(find_max_latency(&samples, 16..31) < 2 * find_max_latency(&samples, 0..1));
}

#[test]
fn backlog_follows_its_bucket_to_another_shard() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 6000, 5 * SECOND);
    [0, 2].into_iter().for_each(|bucket| world.move_bucket(bucket, 1));
    load.run_phase(&mut world, 6000, 10 * SECOND);
    let max_latency = find_max_latency(&load.collect_samples(&mut world), 0..15);
    assert!(max_latency < 9 * SECOND, "{max_latency} us");
}

#[test]
fn backlog_that_stays_is_not_slowed_by_calls_that_moved() {
    let (mut world, mut load) =
        (create_world(60 * SECOND), Load { has_two_buckets: true, ..Load::default() });
    load.run_phase(&mut world, 30_000, 2 * SECOND);
    world.move_bucket(0, 1);
    // The old shard alone would need 30 s for all calls.
    let max_latency = find_max_latency(&load.collect_samples(&mut world), 0..2);
    assert!(max_latency < 35 * SECOND, "{max_latency} us");
}

#[test]
fn cancelled_calls_do_not_delay_the_rest_of_the_backlog() {
    let (mut world, mut load) = (create_world(600 * SECOND), Load::default());
    world.ledgers[0].block_capacity = 0;
    load.run_phase(&mut world, 30_000, SECOND);
    world.run_for(2 * SECOND);
    let (last_call, _) = load.start_times.pop_last().unwrap();
    load.start_times.keys().for_each(|call| world.core.cancel(*call));
    world.ledgers[0].block_capacity = BLOCK_CAPACITY;
    let cancelled_at = world.now;
    world.wait_for_outcome(last_call).unwrap();
    assert!(world.now - cancelled_at < 2 * SECOND, "{} us", world.now - cancelled_at);
}

#[test]
fn backlog_keeps_its_order_while_the_demand_lasts() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    world.ledgers[0].block_capacity = BLOCK_CAPACITY / 4;
    load.run_phase(&mut world, 1500, 10 * SECOND);
    world.ledgers[0].block_capacity = BLOCK_CAPACITY;
    load.run_phase(&mut world, 1500, 30 * SECOND);
    // The shard has executed 5,000 requests after 10 s, which the first 3.3 s have offered. So the least is 6.7 s.
    let max_latency = find_max_latency(&load.collect_samples(&mut world), 0..40);
    assert!(max_latency < 10 * SECOND, "{max_latency} us");
}

#[test]
fn yielding_backlog_meets_its_timeouts_although_the_latency_never_recovers() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 100, 2 * SECOND);
    world.ledgers[0].commit_delay = 500_000;
    load.run_phase(&mut world, 6000, 10 * SECOND);
    load.run_phase(&mut world, 400, 60 * SECOND);
    let samples = load.collect_samples(&mut world);
    assert!(find_max_latency(&samples, 0..72) < 60 * SECOND);
    assert!(find_max_latency(&samples, 17..72) < SECOND, "{} us", find_max_latency(&samples, 17..72));
}

#[test]
fn calls_beyond_a_full_backlog_are_refused_at_once_and_none_times_out() {
    let (mut world, mut load) = (create_world(20 * SECOND), Load::default());
    load.run_phase(&mut world, 6000, 25 * SECOND);
    let execution_count = world.ledgers[0].execution_count;
    assert!(execution_count > 47_500, "{execution_count} of 50,000 possible executions");
    assert!(world.core.count_in_flight() < 30_000, "{} calls in flight", world.core.count_in_flight());
    world.run_until_idle();
    for (time, event) in &world.events {
        if let ClientEvent::Finished { call, result: Err(error) } = event {
            assert!(matches!(error, ClientError::Refused(Refusal::Overloaded { .. })), "{error}");
            assert!(time - load.start_times[call] <= TURN_INTERVAL);
        }
    }
}

#[test]
fn stall_beside_a_yielding_backlog_delays_only_its_own_calls() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 5000, 10 * SECOND);
    load.run_phase(&mut world, 1000, 6 * SECOND);
    world.ledgers[0].block_capacity = 0;
    load.run_phase(&mut world, 1000, 2 * SECOND);
    world.ledgers[0].block_capacity = BLOCK_CAPACITY;
    load.run_phase(&mut world, 1000, 15 * SECOND);
    let samples = load.collect_samples(&mut world);
    let max_latencies = [15..23, 23..33].map(|seconds| find_max_latency(&samples, seconds));
    assert!(max_latencies[0] < 6 * SECOND && max_latencies[1] < SECOND, "{max_latencies:?} us");
}

#[test]
fn refused_confirmation_does_not_wait_behind_queued_orders() {
    let mut world = create_world(60 * SECOND);
    let submit_purchase = |world: &mut World, number: u128, seats| {
        let (seller, buyer) =
            (build_account(2, 2), AccountId((number << 64).to_be_bytes()).with_bucket(BucketId(0)));
        let event = EventId { issuer: seller, number: 1 };
        let request = world.sign(buyer, Operation::Purchase { seller, event, seats, max_total: 1 });
        world.core.submit(request, world.now).unwrap()
    };
    world.ledgers[0].block_capacity = 0;
    (0..10_000).for_each(|number| _ = submit_purchase(&mut world, number, SeatChoice::Any(1)));
    world.run_for(SECOND / 2);
    let confirmation = submit_purchase(&mut world, 10_000, SeatChoice::Held(vec![1]));
    world.run_for(SECOND / 10);
    world.ledgers[0].block_capacity = 10_000;
    world.run_until_idle();
    let mut finished_calls = world.events.iter().filter_map(|(_, event)| match event {
        ClientEvent::Finished { call, result: Ok(_) } => Some(*call),
        _ => None,
    });
    let index = finished_calls.position(|call| call == confirmation).unwrap();
    assert!(index < 5000, "{index} orders ended first");
}

/// Returns how many calls were refused at once, were refused later, and timed out.
fn count_failures(world: &mut World, load: &Load) -> [usize; 3] {
    world.run_until_idle();
    let mut counts = [0; 3];
    for (time, event) in &world.events {
        if let ClientEvent::Finished { call, result: Err(error) } = event {
            let is_refused = matches!(error, ClientError::Refused(Refusal::Overloaded { .. }));
            counts
                [if is_refused { usize::from(time - load.start_times[call] > TURN_INTERVAL) } else { 2 }] +=
                1;
        }
    }
    counts
}

#[test]
fn full_backlog_follows_the_sustained_rate_after_a_faster_period() {
    let (mut world, mut load) = (create_world(20 * SECOND), Load::default());
    world.ledgers[0].block_capacity = 3 * BLOCK_CAPACITY;
    load.run_phase(&mut world, 5000, 3 * SECOND);
    world.ledgers[0].block_capacity = BLOCK_CAPACITY;
    load.run_phase(&mut world, 4000, 30 * SECOND);
    let [early_count, late_count, timeout_count] = count_failures(&mut world, &load);
    assert_eq!((late_count, timeout_count), (0, 0), "{early_count} calls were refused at once");
    assert!((30_000..45_000).contains(&early_count), "{early_count} calls were refused at once");
}

#[test]
fn outage_of_a_third_of_the_timeout_fails_no_call() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 1500, 20 * SECOND);
    world.ledgers[0].block_capacity = 0;
    load.run_phase(&mut world, 1500, 20 * SECOND);
    world.ledgers[0].block_capacity = 2 * BLOCK_CAPACITY;
    load.run_phase(&mut world, 1500, 15 * SECOND);
    assert_eq!(count_failures(&mut world, &load), [0; 3]);
}

#[test]
fn unsent_calls_that_a_yielding_backlog_cannot_serve_are_refused() {
    let (mut world, mut load) = (create_world(20 * SECOND), Load::default());
    load.run_phase(&mut world, 4000, 20 * SECOND);
    load.run_phase(&mut world, 1200, 20 * SECOND);
    let [early_count, late_count, timeout_count] = count_failures(&mut world, &load);
    assert!(
        late_count > 0 && timeout_count < late_count / 20,
        "{early_count}, {late_count}, {timeout_count}"
    );
    let failure_count = early_count + late_count + timeout_count;
    assert_eq!(world.ledgers[0].execution_count, load.start_times.len() - failure_count);
}

#[test]
fn yielding_backlog_finds_a_capacity_that_has_risen() {
    let (mut world, mut load) = (create_world(120 * SECOND), Load::default());
    load.run_phase(&mut world, 100, 2 * SECOND);
    world.ledgers[0].commit_delay = 300_000;
    load.run_phase(&mut world, 8000, 10 * SECOND);
    load.run_phase(&mut world, 100, 5 * SECOND);
    world.ledgers[0].block_capacity = 5 * BLOCK_CAPACITY;
    load.run_phase(&mut world, 100, 15 * SECOND);
    // The earlier capacity would have left over 20,000 calls.
    assert!(world.core.count_in_flight() < 100, "{} calls in flight", world.core.count_in_flight());
    let max_latency = find_max_latency(&load.collect_samples(&mut world), 17..32);
    assert!(max_latency < SECOND, "{max_latency} us");
}

#[test]
fn calls_that_waited_for_a_stalled_owner_are_sent_to_the_new_one_at_once() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 100, SECOND);
    world.ledgers[0].block_capacity = 0;
    load.run_phase(&mut world, 1000, 4 * SECOND);
    [0, 2].into_iter().for_each(|bucket| world.move_bucket(bucket, 1));
    world.run_for(SECOND);
    assert_eq!(world.core.count_in_flight(), 0);
}

#[test]
fn draining_backlog_causes_few_refusals() {
    let (mut world, mut load) = (create_world(60 * SECOND), Load::default());
    load.run_phase(&mut world, 10_000, 4 * SECOND);
    world.run_for(2 * SECOND);
    let count_events = |world: &World| (world.core.get_counters().refusals, world.ledgers[0].execution_count);
    let before = count_events(&world);
    world.run_for(10 * SECOND);
    let after = count_events(&world);
    let (refusal_count, execution_count) = (after.0 - before.0, after.1 - before.1);
    assert!(execution_count > 19_800 && refusal_count < 6000, "{refusal_count} for {execution_count}");
}

/// Returns a world in which load has raised the latency of shard 0 from 0.2 to 0.7 s.
fn create_loaded_world() -> (World, Load) {
    let (mut world, mut load) = (World::new(), Load::default());
    load.run_phase(&mut world, 1000, SECOND);
    world.ledgers[0].commit_delay = 600_000;
    load.run_phase(&mut world, 1000, 2 * SECOND);
    (world, load)
}

#[test]
fn requests_of_a_busy_validator_are_not_resent() {
    let (mut world, mut load) = create_loaded_world();
    let resend_count = world.core.get_counters().resends;
    for index in (0..10).map(ValidatorIndex) {
        world.busy_until.insert(ValidatorId { shard: ShardId(0), index }, world.now + SECOND);
        load.run_phase(&mut world, 1000, SECOND);
    }
    assert_eq!(world.core.get_counters().resends, resend_count);
}

#[test]
fn silent_validators_of_a_loaded_shard_cost_a_bounded_time() {
    for behavior in [Behavior::Silent, Behavior::OnlyProbe] {
        let (mut world, mut load) = create_loaded_world();
        world.set_behavior(3, behavior);
        load.run_phase(&mut world, 1000, 10 * SECOND);
        let samples = load.collect_samples(&mut world);
        let max_latencies = [0..13, 8..13].map(|seconds| find_max_latency(&samples, seconds));
        assert!(
            max_latencies[0] < 4 * SECOND && max_latencies[1] < SECOND,
            "{behavior:?}: {max_latencies:?} us"
        );
    }
}

#[test]
fn refused_end_of_a_hold_is_retried_promptly_beside_a_backlog() {
    let (seller, seats) = (build_account(2, 2), vec![1]);
    let event = EventId { issuer: seller, number: 1 };
    let confirmation =
        Operation::Purchase { seller, event, seats: SeatChoice::Held(seats.clone()), max_total: 1 };
    for operation in [confirmation, Operation::ReleaseSeats { event, seats }] {
        let (mut world, mut load) =
            (create_world(60 * SECOND), Load { has_new_senders: true, ..Load::default() });
        world.ledgers[0].block_capacity = 0;
        load.run_phase(&mut world, 10_000, 2 * SECOND);
        let request = world.sign(build_account(1, 0), operation.clone());
        let call = world.core.submit(request, world.now).unwrap();
        world.run_for(3 * SECOND);
        world.ledgers[0].block_capacity = 10_000;
        world.run_for(SECOND / 2);
        let is_finished = |event: &ClientEvent| matches!(event, ClientEvent::Finished { result: Ok(_), .. });
        assert!(
            world.events.iter().any(|(_, event)| event.call() == call && is_finished(event)),
            "{operation:?}"
        );
    }
}

#[test]
fn calls_end_in_their_queue_at_its_deadline_and_the_others_settle_in_time() {
    let (mut world, mut load) = (create_world(600 * SECOND), Load::default());
    for _ in 0..20 * SECOND / TURN_INTERVAL {
        load.run_phase(&mut world, 6000, TURN_INTERVAL);
        for (call, started_at) in load.start_times.iter().rev().take(60) {
            world.core.set_queue_deadline(*call, started_at + 3 * SECOND);
        }
    }
    let execution_count = world.ledgers[0].execution_count;
    assert!(execution_count > 38_500, "{execution_count} of 40,000 possible executions");
    let [_, refused_count, refused_after_send_count] = count_failures(&mut world, &load);
    assert!(refused_count > refused_after_send_count, "{refused_count}, {refused_after_send_count}");
    assert!(world.events.iter().all(|(time, event)| time - load.start_times[&event.call()] < 4 * SECOND));
}

#[test]
fn slow_queue_drains_although_four_validators_refuse_everything() {
    let (mut world, mut load) =
        (create_world(60 * SECOND), Load { has_new_senders: true, ..Load::default() });
    let refusal = Behavior::Refuse(mojave_types::OverloadCause::ChannelBacklog.into());
    world.set_behavior(10, refusal);
    load.run_phase(&mut world, 100, 8 * SECOND);
    world.set_behavior(4, refusal);
    load.run_phase(&mut world, 100, 30 * SECOND);
    let max_latency = find_max_latency(&load.collect_samples(&mut world), 20..38);
    assert!(max_latency < 3 * SECOND, "{max_latency} us");
}

#[test]
fn carts_that_are_refused_for_a_later_leg_delay_no_purchase_from_their_first_seller() {
    let mut world =
        World::with_shard_count(3, ClientConfig { timeout: 60 * SECOND, ..ClientConfig::default() });
    world.set_behavior(10, Behavior::RefuseCarts);
    let (seller, seats) = (build_account(2, 1), SeatChoice::Any(1));
    let event = EventId { issuer: seller, number: 1 };
    let legs = vec![
        CartLeg::Purchase { seller, event, seats: seats.clone(), max_total: 1 },
        CartLeg::Payment { to: build_account(3, 2), amount: 1 },
    ];
    let mut submit_request = |number: u128, operation: Operation| {
        let request = world.sign(AccountId((number << 64).to_be_bytes()).with_bucket(BucketId(0)), operation);
        let call = world.core.submit(request, world.now).unwrap();
        world.run_for(TURN_INTERVAL);
        call
    };
    (0..1000).for_each(|number| _ = submit_request(number, Operation::Cart { legs: legs.clone() }));
    let purchase = submit_request(1000, Operation::Purchase { seller, event, seats, max_total: 1 });
    world.run_for(SECOND);
    assert!(world.events.iter().any(|(_, event)| event.call() == purchase));
}
