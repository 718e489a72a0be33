//! Following certified blocks.

use mojave_client::{ClientError, ClientEvent};
use mojave_types::{ClientMessage, Height, Micros, ServerMessage, ShardId, encode};

use crate::world::{Behavior, World};

#[test]
fn follower_gets_every_block_once_despite_faulty_validators() {
    for (count, behavior) in [
        (3, Behavior::Silent),
        (3, Behavior::Down),
        (3, Behavior::AlterEntries),
        (9, Behavior::Pruned(Height(20))),
    ] {
        let mut world = World::new();
        world.run_transfers(1500);
        world.set_behavior(count, behavior);
        world.core.follow_blocks(ShardId(1), Height(3), world.now).unwrap();
        world.run_for(20_000_000);
        let pages = world.events.drain(..).map(|(_, event)| match event {
            ClientEvent::Blocks { result, .. } => result.unwrap(),
            event => panic!("expected Blocks, got {event:?}"),
        });
        assert_eq!(pages.flatten().collect::<Vec<_>>(), world.ledgers[1].blocks[2..], "{behavior:?}");
    }
}

#[test]
fn pruned_block_is_an_error_and_never_skipped() {
    let mut world = World::new();
    world.run_transfers(500);
    world.set_behavior(10, Behavior::Pruned(Height(5)));
    let call = world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
    let result = Err(ClientError::BlocksUnavailable {
        shard: ShardId(0),
        height: Height(1),
        next_height: Some(Height(5)),
    });
    assert_eq!(world.wait(call), ClientEvent::Blocks { call, result });
}

#[test]
fn block_is_no_gap_while_more_than_f_validators_may_still_have_it() {
    let mut world = World::new();
    world.run_transfers(500);
    world.set_behavior(10, Behavior::Down);
    let pruned = world.network.validators().filter(|id| id.index.index() < 6);
    world.behaviors.extend(pruned.map(|id| (id, Behavior::Pruned(Height(5)))));
    let call = world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
    world.run_for(20_000_000);
    assert_eq!(world.events, []);

    world.set_behavior(6, Behavior::Pruned(Height(5)));
    world.run_for(20_000_000);
    let result = Ok(world.ledgers[0].blocks[..2].to_vec());
    assert_eq!(world.events[0].1, ClientEvent::Blocks { call, result });
}

#[test]
fn silent_validator_is_asked_at_most_once_across_calls() {
    let mut world = World::new();
    world.run_transfers(500);
    world.set_behavior(3, Behavior::Silent);
    for _ in 0..40 {
        world.events.clear();
        let call = world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
        while world.events.is_empty() {
            world.run_for(10_000);
        }
        world.core.cancel(call);
    }
    let silent_count = world.count_sent(|to, message| {
        matches!(message, ClientMessage::GetBlocks { first_height: Height(1), .. }) && to.index.index() < 3
    });
    assert!((1..=3).contains(&silent_count), "the 3 silent validators were asked {silent_count} times");
}

/// Follows two surviving validators, and requires one page per `page_transfer_time` plus 3 s.
fn assert_pages_are_not_delayed(page_transfer_time: Micros) {
    let mut world = World::new();
    world.run_transfers(1500);
    world.set_behavior(8, Behavior::Down);
    world.page_transfer_time = page_transfer_time;
    world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
    world.run_for(5 * (page_transfer_time + 3_000_000));
    let page_count = world.events.len();
    assert!(page_count >= 5, "duplicates delayed the next page: {page_count} of 5 pages arrived");
}

#[test]
fn duplicates_do_not_delay_pages_that_take_17_s() {
    assert_pages_are_not_delayed(17_000_000);
}

#[test]
fn slow_pages_are_requested_from_one_validator_once_their_duration_is_known() {
    let mut world = World::new();
    world.run_transfers(1500);
    world.page_transfer_time = 20_000_000;
    world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
    let count_requests =
        |world: &World| world.count_sent(|_, message| matches!(message, ClientMessage::GetBlocks { .. }));
    world.run_for(50_000_000);
    let (request_count, page_count) = (count_requests(&world), world.events.len());
    world.run_for(62_000_000);
    assert_eq!((count_requests(&world) - request_count, world.events.len() - page_count), (3, 3));
}

#[test]
fn duplicates_do_not_delay_pages_that_take_70_s() {
    assert_pages_are_not_delayed(70_000_000);
}

#[test]
fn lost_page_requests_are_repeated_after_a_timeout_or_a_disconnect() {
    for (behavior, max_delay) in [(Behavior::Silent, 21_000_000), (Behavior::Down, 1_000_000)] {
        let mut world = World::new();
        world.run_transfers(500);
        world.set_behavior(10, behavior);
        world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
        world.run_for(10_500_000);
        world.behaviors.clear();
        world.run_for(max_delay);
        assert!(!world.events.is_empty(), "no page arrived after {behavior:?}");
    }
}

#[test]
fn deferred_page_request_is_sent_when_the_duplicate_arrives() {
    let mut world = World::new();
    world.run_transfers(500);
    world.set_behavior(10, Behavior::Silent);
    let call = world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
    world.run_for(10_500_000);
    world.behaviors.clear();
    let blocks = vec![encode(&world.ledgers[0].blocks[0])];
    let frame = encode(&ServerMessage::Blocks { id: call.0, blocks });
    for validator in world.network.clone().validators().filter(|id| id.shard == ShardId(0)) {
        world.core.handle_frame(validator, &frame, world.now);
        world.run_for(2000);
    }
    let request_count = world
        .count_sent(|_, message| matches!(message, ClientMessage::GetBlocks { first_height: Height(2), .. }));
    assert_eq!(request_count, 1);
}
