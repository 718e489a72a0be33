//! Waits for an outcome that returns to the sender's record, across moves and restores.

use mojave_client::{CallId, ClientConfig, ClientError, ClientEvent};
use mojave_types::*;

use crate::world::{Behavior, World, build_account};

const STALLED_CHANNEL: SegmentCounts = SegmentCounts { queued_count: 2, executed_count: 1 };
const DRAINED_CHANNEL: SegmentCounts = SegmentCounts { queued_count: 2, executed_count: 2 };
/// It exceeds the fixed wait that precedes the reads of segment counts.
const STALL_DURATION: Micros = 15_000_000;

/// A resend, a proof and a look-up of a saved transfer from shard 0 to shard 1, which has pruned its id.
struct WaitingCalls {
    world: World,
    key: RequestKey,
    calls: [CallId; 3],
}

impl WaitingCalls {
    fn new() -> Self {
        let mut world = World::with_shard_count(4, ClientConfig::default());
        let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
        let key = request.request.key;
        world.ownership.epoch = Epoch(3);
        world.ledger_times_ms[1] = world.now / 1000 + 48 * 3600 * 1000;
        world.set_behavior(10, Behavior::Refuse(Refusal::OutcomeUnknown));
        world.behaviors.retain(|validator, _| validator.shard == ShardId(1));
        let submission = world.core.submit(request.clone(), world.now).unwrap();
        world.run_for(1_000_000);
        world.core.cancel(submission);
        let (core, now) = (&mut world.core, world.now);
        let calls = [core.submit(request, now), core.prove(key, now), core.look_up(key, now)];
        Self { world, key, calls: calls.map(Result::unwrap) }
    }

    fn wait_for_statuses(mut self) -> [Result<Option<Status>, ClientError>; 3] {
        self.calls.map(|call| match self.world.wait(call) {
            ClientEvent::Finished { result, .. } => result.map(|outcome| Some(outcome.status())),
            ClientEvent::LookedUp { result, .. } => result.map(|found| Some(found?.record.status)),
            event => panic!("expected Finished or LookedUp, got {event:?}"),
        })
    }

    /// Returns the outcome after `STALL_DURATION`, and asserts that every call reports it.
    fn assert_outcome_is_awaited(mut self) {
        let world = &mut self.world;
        world.run_for(STALL_DURATION);
        world.segment_counts.values_mut().for_each(|counts| *counts = DRAINED_CHANNEL);
        (world.moves, world.restored_receipt_counts) = Default::default();
        let record = world.ledgers[0].records.get_mut(&(self.key, self.key.account)).unwrap();
        (record.status, record.next_hop) = (Status::Settled, None);
        assert_eq!(self.wait_for_statuses(), [const { Ok(Some(Status::Settled)) }; 3]);
    }
}

#[test]
fn calls_await_an_outcome_that_other_shards_must_forward() {
    let routes = [[0, 2, 1, 0], [2, 1, 3, 0], [0, 3, 2, 1], [3, 2, 1, 0], [1, 3, 2, 0], [2, 3, 2, 1]];
    for route in routes {
        let mut waiting = WaitingCalls::new();
        let world = &mut waiting.world;
        world.segment_counts.insert((route[0], route[1]), STALLED_CHANNEL);
        for hop in route.windows(3) {
            world.run_for(STALL_DURATION);
            world.segment_counts.insert((hop[0], hop[1]), DRAINED_CHANNEL);
            world.segment_counts.insert((hop[1], hop[2]), STALLED_CHANNEL);
            // Only in another epoch does a shard address a message to neither of the two current owners.
            world.ownership.epoch += u64::from(hop[2] > 1);
        }
        waiting.assert_outcome_is_awaited();
    }
}

#[test]
fn calls_time_out_while_a_possible_forwarder_is_stopped() {
    let mut waiting = WaitingCalls::new();
    let world = &mut waiting.world;
    let stopped = world.network.validators().filter(|validator| validator.shard == ShardId(2));
    world.behaviors.extend(stopped.map(|validator| (validator, Behavior::Silent)));
    assert_eq!(
        waiting.wait_for_statuses(),
        [const { Err(ClientError::Unreachable { shard: ShardId(2) }) }; 3]
    );
}

#[test]
fn outcome_on_the_direct_channel_needs_no_other_shard() {
    let mut waiting = WaitingCalls::new();
    let world = &mut waiting.world;
    let stopped = world.network.validators().filter(|validator| validator.shard > ShardId(1));
    world.behaviors.extend(stopped.map(|validator| (validator, Behavior::Silent)));
    world.segment_counts.insert((1, 0), STALLED_CHANNEL);
    waiting.assert_outcome_is_awaited();
}

#[test]
fn calls_end_as_outcome_unknown_if_all_channels_are_drained() {
    let expected = [const { Err(ClientError::Refused(Refusal::OutcomeUnknown)) }; 3];
    assert_eq!(WaitingCalls::new().wait_for_statuses(), expected);
}

#[test]
fn calls_await_a_message_that_is_parked_for_a_handoff() {
    for index in 0..2 {
        let mut waiting = WaitingCalls::new();
        let route = BucketMove { bucket: BucketId(index), source: ShardId(2), destination: ShardId(index) };
        let status = MoveStatus { id: MoveId(0), route, phase: MovePhase::Switched, started_at_ms: 0 };
        waiting.world.moves.push(status);
        waiting.assert_outcome_is_awaited();
    }
}

#[test]
fn calls_await_a_restored_receipt_on_any_shard() {
    for shard_index in 0..4 {
        let mut waiting = WaitingCalls::new();
        waiting.world.ownership.epoch = Epoch(1_000_000_000);
        waiting.world.restored_receipt_counts.insert(shard_index, 25_000);
        waiting.assert_outcome_is_awaited();
    }
}

#[test]
fn request_that_a_restore_discards_during_the_wait_gets_no_final_answer() {
    let mut waiting = WaitingCalls::new();
    let world = &mut waiting.world;
    world.segment_counts.insert((0, 1), STALLED_CHANNEL);
    world.run_for(STALL_DURATION);
    world.ownership.epoch = Epoch(1_000_000_000);
    world.ledgers[0].records.clear();
    world.segment_counts.insert((0, 1), DRAINED_CHANNEL);
    let timeout = Err(ClientError::Timeout { last_refusal: None });
    assert_eq!(waiting.wait_for_statuses(), [timeout.clone(), timeout, Ok(None)]);
}
