//! The times of new request ids while a shard's ledger time is ahead of the wall clock.

use mojave_client::{ClientError, ClientEvent};
use mojave_types::testing::certify_header;
use mojave_types::{BlockHeader, BucketId, Query, Refusal, SegmentCounts, ShardId, Status};

use crate::world::{Behavior, World, build_account};

const LEAD_MS: u64 = 48 * 3600 * 1000;

/// Returns how far the id time of each of the buckets 0 and 1 is ahead of the wall clock.
fn list_id_leads_ms(world: &World) -> [u64; 2] {
    let (id_clock, wall_time_ms) = (world.core.id_clock(), world.now / 1000);
    [0, 1].map(|bucket| id_clock.get_id_time_ms(Some(build_account(1, bucket)), wall_time_ms) - wall_time_ms)
}

#[test]
fn id_time_follows_the_certified_ledger_time_of_the_senders_current_shard() {
    let mut world = World::new();
    let ledger_time_ms = world.now / 1000 + LEAD_MS;
    world.ledger_times_ms = vec![ledger_time_ms, 1];
    world.run_transfers(1);
    assert_eq!(list_id_leads_ms(&world), [ledger_time_ms - world.now / 1000, 0]);
    assert_eq!(world.core.create_request_id(world.now).timestamp_ms(), world.now / 1000);
    let leads = world.core.id_clock().list_leads(world.now / 1000);
    assert_eq!(leads.len(), 1);
    assert!(leads[0].buckets.iter().all(|bucket| bucket.0 % 2 == 0) && !leads[0].buckets.is_empty());

    world.move_bucket(1, 0);
    world.run_transfers(1);
    world.run_for(500_000);
    assert_eq!(list_id_leads_ms(&world), [ledger_time_ms - world.now / 1000; 2]);
}

#[test]
fn refusal_of_a_current_id_as_too_old_makes_the_client_read_the_ledger_time() {
    let mut world = World::new();
    let ledger_time_ms = world.now / 1000 + LEAD_MS;
    world.ledger_times_ms = vec![ledger_time_ms; 2];
    world.set_behavior(10, Behavior::Refuse(Refusal::OutcomeUnknown));
    let call = world.submit_transfer();
    assert!(matches!(world.wait_for_outcome(call), Err(ClientError::Refused(Refusal::OutcomeUnknown))));
    assert_eq!(world.core.create_request_id(world.now).timestamp_ms(), ledger_time_ms);
    assert_eq!(world.events.len(), 1);
}

#[test]
fn id_time_follows_the_time_that_the_senders_bucket_has_inherited() {
    let mut world = World::new();
    let inherited_ms = world.now / 1000 + LEAD_MS;
    world.ledger_times_ms = vec![1, inherited_ms + LEAD_MS];
    world.run_transfers(1);
    world.inherited_times_ms = vec![(BucketId(0), inherited_ms)];
    world.set_behavior(10, Behavior::Refuse(Refusal::OutcomeUnknown));
    let call = world.submit_transfer();
    assert!(matches!(world.wait_for_outcome(call), Err(ClientError::Refused(Refusal::OutcomeUnknown))));
    assert_eq!(list_id_leads_ms(&world)[0], inherited_ms - world.now / 1000);
    let lead = &world.core.id_clock().list_leads(world.now / 1000)[0];
    assert_eq!(
        (lead.shard, lead.ledger_time_ms, &lead.buckets[..]),
        (ShardId(1), inherited_ms, &[BucketId(0)][..])
    );
}

#[test]
fn inherited_time_is_a_lead_without_an_answer_of_the_shard_that_was_ahead() {
    let mut world = World::new();
    let inherited_ms = world.now / 1000 + LEAD_MS;
    let header = BlockHeader { shard: ShardId(1), ledger_time_ms: inherited_ms, ..BlockHeader::default() };
    world.lead_certificate = Some(certify_header(world.core.network(), header));
    world.inherited_times_ms = vec![(BucketId(0), inherited_ms)];
    let call = world.core.read_shard(ShardId(0), Query::INHERITED_TIMES, world.now).unwrap();
    world.wait(call);
    let leads = world.core.id_clock().list_leads(world.now / 1000);
    assert!(
        leads.iter().any(|lead| lead.ledger_time_ms == inherited_ms && lead.buckets.contains(&BucketId(0)))
    );
}

#[test]
fn submission_and_look_up_await_the_senders_record_if_the_recipient_has_pruned_a_current_id() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
    let key = request.request.key;
    world.ledger_times_ms[1] = world.now / 1000 + LEAD_MS;
    world.set_behavior(10, Behavior::Refuse(Refusal::OutcomeUnknown));
    world.behaviors.retain(|validator, _| validator.shard == ShardId(1));
    let submission = world.core.submit(request, world.now).unwrap();
    world.run_for(1_000_000);
    let look_up = world.core.look_up(key, world.now).unwrap();
    let proof = world.core.prove(key, world.now).unwrap();
    world.run_for(5_000_000);
    let record = world.ledgers[0].records.get_mut(&(key, key.account)).unwrap();
    (record.status, record.next_hop) = (Status::Settled, None);
    for call in [submission, proof] {
        assert_eq!(world.wait_for_outcome(call).map(|outcome| outcome.status()), Ok(Status::Settled));
    }
    let ClientEvent::LookedUp { result, .. } = world.wait(look_up) else { panic!("expected LookedUp") };
    assert_eq!(result.unwrap().unwrap().record.status, Status::Settled);
}

#[test]
fn resend_and_look_up_end_as_outcome_unknown_if_the_recipient_has_pruned_the_only_final_record() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
    let key = request.request.key;
    let submission = world.core.submit(request.clone(), world.now).unwrap();
    assert_eq!(world.wait_for_outcome(submission).unwrap().status(), Status::Settled);
    world.ledger_times_ms[1] = world.now / 1000 + LEAD_MS;
    world.set_behavior(10, Behavior::Refuse(Refusal::OutcomeUnknown));
    world.behaviors.retain(|validator, _| validator.shard == ShardId(1));
    let resend = world.core.submit(request, world.now).unwrap();
    let look_up = world.core.look_up(key, world.now).unwrap();
    let proof = world.core.prove(key, world.now).unwrap();
    let expected = Some(ClientError::Refused(Refusal::OutcomeUnknown));
    for call in [resend, proof] {
        assert_eq!(world.wait_for_outcome(call).err(), expected);
    }
    let ClientEvent::LookedUp { result, .. } = world.wait(look_up) else { panic!("expected LookedUp") };
    assert_eq!(result.err(), expected);
}

#[test]
fn calls_await_a_returned_outcome_while_either_channel_is_stalled() {
    for stalled_shard in 0..2 {
        let mut world = World::new();
        let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
        let key = request.request.key;
        world.ledger_times_ms[1] = world.now / 1000 + LEAD_MS;
        world.set_behavior(10, Behavior::Refuse(Refusal::OutcomeUnknown));
        world.behaviors.retain(|validator, _| validator.shard == ShardId(1));
        let counts = SegmentCounts { queued_count: 1, executed_count: 0 };
        world.segment_counts.insert((1 - stalled_shard, stalled_shard), counts);
        let submission = world.core.submit(request.clone(), world.now).unwrap();
        // The client resends during this pause, so the first block also has a replay entry.
        world.stalled_until = world.now + 12_000_000;
        world.run_for(13_000_000);
        let resend = world.core.submit(request, world.now).unwrap();
        let look_up = world.core.look_up(key, world.now).unwrap();
        let proof = world.core.prove(key, world.now).unwrap();
        world.run_for(30_000_000);
        world.segment_counts.clear();
        let record = world.ledgers[0].records.get_mut(&(key, key.account)).unwrap();
        (record.status, record.next_hop) = (Status::Settled, None);
        for call in [submission, resend, proof] {
            assert_eq!(world.wait_for_outcome(call).map(|outcome| outcome.status()), Ok(Status::Settled));
        }
        let ClientEvent::LookedUp { result, .. } = world.wait(look_up) else { panic!("expected LookedUp") };
        assert_eq!(result.unwrap().unwrap().record.status, Status::Settled);
    }
}

#[test]
fn first_submission_ends_with_the_retention_of_its_id_if_the_recipient_has_pruned_the_outcome() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
    // Its id expires 5 s from now.
    world.now += world.network.genesis.parameters.record_retention_ms * 1000 - 5_000_000;
    world.set_behavior(10, Behavior::Refuse(Refusal::OutcomeUnknown));
    world.behaviors.retain(|validator, _| validator.shard == ShardId(1));
    let call = world.core.submit(request, world.now).unwrap();
    assert_eq!(world.wait_for_outcome(call).err(), Some(ClientError::Refused(Refusal::OutcomeUnknown)));
}

#[test]
fn bucket_of_the_sdk_test_account_is_the_one_that_the_sdks_compute() {
    assert_eq!(mojave_types::AccountId([0xa1; 16]).bucket().0, 1925);
}
