//! Calls over links whose round trip exceeds every configured timeout.

use mojave_client::{ClientConfig, ClientError, ClientEvent};
use mojave_types::*;

use crate::world::{Behavior, ONE_WAY_DELAY, World, build_account};

const LONG_DELAY: Micros = 30_000_000;

fn try_read(world: &mut World) -> bool {
    let call = world.core.read(Query::Account(build_account(1, 0)), world.now).unwrap();
    matches!(world.wait(call), ClientEvent::Read { result: Ok(_), .. })
}

/// Returns a world whose client has made one call, which ended before the first reply arrived.
fn create_slow_world(config: ClientConfig) -> World {
    let mut world = World::with_config(config);
    world.run_transfers(200);
    world.one_way_delay = LONG_DELAY;
    assert!(!try_read(&mut world));
    world
}

#[test]
fn first_read_and_transfer_finish_without_a_deadline() {
    for one_way_delay in [1_300_000, 9_000_000, LONG_DELAY] {
        let mut world = World::with_config(ClientConfig { timeout: Micros::MAX, ..ClientConfig::default() });
        world.one_way_delay = one_way_delay;
        let started_at = world.now;
        assert!(try_read(&mut world));
        assert!(world.now - started_at < 4 * one_way_delay + 100_000);
        assert!(world.run_transfers(1)[0] < 3 * one_way_delay);
    }
}

#[test]
fn default_timeout_follows_the_round_trip_up_and_down() {
    let mut world = create_slow_world(ClientConfig::default());
    world.set_behavior(3, Behavior::Silent);
    world.move_bucket(0, 1);
    assert!(try_read(&mut world));
    assert_eq!(world.run_transfers(10).len(), 10);
    assert_eq!(world.core.get_owner(BucketId(0)), ShardId(1));

    world.one_way_delay = ONE_WAY_DELAY;
    world.run_for(4 * LONG_DELAY);
    assert!(try_read(&mut world));
    assert_eq!(world.core.get_timeout(), ClientConfig::default().timeout);
}

#[test]
fn fixed_timeout_is_kept() {
    let mut world = create_slow_world(ClientConfig { scales_timeout: false, ..ClientConfig::default() });
    let started_at = world.now;
    assert!(!try_read(&mut world));
    assert!(world.now - started_at <= ClientConfig::default().timeout + 1000);
}

#[test]
fn f_validators_cannot_extend_the_timeout() {
    let mut world = World::new();
    let frame = encode(&ServerMessage::Height { id: 1 << 63, executed: Height::default() });
    for validator in world.network.clone().validators().take(3) {
        world.core.handle_frame(validator, &frame, world.now);
    }
    assert_eq!(world.core.get_timeout(), ClientConfig::default().timeout);
}

#[test]
fn gap_in_the_blocks_is_reported() {
    let mut world = create_slow_world(ClientConfig::default());
    world.set_behavior(10, Behavior::Pruned(Height(3)));
    let call = world.core.follow_blocks(ShardId(0), Height(1), world.now).unwrap();
    assert!(matches!(
        world.wait(call),
        ClientEvent::Blocks { result: Err(ClientError::BlocksUnavailable { .. }), .. }
    ));
}

#[test]
fn lost_submission_is_resent_soon_after_the_round_trip_falls() {
    let mut world = create_slow_world(ClientConfig::default());
    assert!(try_read(&mut world));
    world.run_for(8 * LONG_DELAY);
    world.one_way_delay = ONE_WAY_DELAY;
    world.behaviors = world.network.validators().map(|id| (id, Behavior::Silent)).collect();
    let (call, started_at) = (world.submit_transfer(), world.now);
    world.run_for(4 * ONE_WAY_DELAY);
    world.behaviors.clear();
    world.wait_for_outcome(call).unwrap();
    assert!(world.now - started_at < 20_000_000, "{} us", world.now - started_at);
}
