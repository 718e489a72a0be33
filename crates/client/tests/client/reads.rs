//! Quorum reads against silent and lying validators.

use mojave_client::{ClientError, ClientEvent, ReadResult};
use mojave_types::*;

use crate::world::{Behavior, World, build_account};

fn read_account(world: &mut World, bucket: u16) -> ReadResult {
    let call = world.core.read(Query::Account(build_account(1, bucket)), world.now).unwrap();
    match world.wait(call) {
        ClientEvent::Read { result, .. } => result.unwrap(),
        event => panic!("expected Read, got {event:?}"),
    }
}

fn count_reads(world: &World) -> usize {
    world.count_sent(|_, message| matches!(message, ClientMessage::Read { .. }))
}

#[test]
fn concurrent_reads_share_one_probe_and_ask_a_weak_quorum() {
    let mut world = World::new();
    for _ in 0..300 {
        world.core.read(Query::Account(build_account(1, 0)), world.now).unwrap();
    }
    world.run_until_idle();
    assert_eq!((world.events.len(), world.sent.len(), count_reads(&world)), (300, 10 + 2 * 4, 2 * 4));
}

#[test]
fn read_never_joins_a_probe_that_started_before_it() {
    let mut world = World::new();
    world.core.read(Query::Header, world.now).unwrap();
    world.run_for(1000);
    read_account(&mut world, 0);
    assert_eq!(world.count_sent(|_, message| matches!(message, ClientMessage::ProbeHeight { .. })), 20);
}

#[test]
fn f_validators_can_neither_forge_nor_age_nor_block_a_read() {
    let behaviors = [0, 1 << 63].map(Height).map(Behavior::LieAboutState);
    for behavior in
        behaviors.into_iter().chain([Behavior::Silent, Behavior::Down, Behavior::Pruned(Height::MAX)])
    {
        let mut world = World::new();
        world.run_transfers(200);
        world.set_behavior(3, behavior);
        let (height, started_at) = (world.ledgers[0].blocks.len() as u64, world.now);
        for _ in 0..20 {
            let read = read_account(&mut world, 0);
            assert!(
                matches!(read.answer, Answer::Account(Some(account)) if account.balance == height),
                "{behavior:?}"
            );
        }
        assert!(world.now - started_at < 20 * 160_000, "{behavior:?}: {}", world.now - started_at);
    }
}

#[test]
fn read_follows_a_moved_bucket() {
    let mut world = World::new();
    world.move_bucket(0, 1);
    assert_eq!(read_account(&mut world, 0).shard, ShardId(1));
    let call = world.core.read_shard(ShardId(0), Query::Account(build_account(1, 0)), world.now).unwrap();
    let result = Err(ClientError::Refused(Refusal::WrongShard { owner: ShardId(1) }));
    assert_eq!(world.wait(call), ClientEvent::Read { call, result });
}

#[test]
fn read_outlasts_an_outage_of_the_whole_committee() {
    let mut world = World::new();
    world.set_behavior(10, Behavior::Down);
    let call = world.core.read(Query::Header, world.now).unwrap();
    world.run_for(5_000_000);
    world.behaviors.clear();
    assert!(matches!(world.wait(call), ClientEvent::Read { result: Ok(_), .. }));
}

#[test]
fn read_at_a_pruned_height_fails() {
    let mut world = World::new();
    world.set_behavior(10, Behavior::Pruned(Height(5)));
    let call = world.core.read_at(ShardId(0), Height(0), Query::Header, world.now).unwrap();
    let result = Err(ClientError::HeightUnavailable { shard: ShardId(0), height: Height(0) });
    assert_eq!(world.wait(call), ClientEvent::Read { call, result });
}

#[test]
fn look_up_and_proof_follow_the_route() {
    let mut world = World::new();
    let request = world.sign_transfer(build_account(1, 0), build_account(2, 1));
    let key = request.request.key;
    let call = world.core.look_up(key, world.now).unwrap();
    assert_eq!(world.wait(call), ClientEvent::LookedUp { call, result: Ok(None) });

    let early_proof = world.core.prove(key, world.now).unwrap();
    world.run_for(500_000);
    world.core.send_duplicate(&request, world.now);
    assert_eq!(world.wait_for_outcome(early_proof).unwrap().status(), Status::Settled);

    let call = world.core.look_up(key, world.now).unwrap();
    let ClientEvent::LookedUp { result: Ok(Some(found)), .. } = world.wait(call) else { panic!("no record") };
    assert_eq!((found.account, found.record.status), (build_account(2, 1), Status::Settled));
    let late_proof = world.core.prove(key, world.now).unwrap();
    assert_eq!(world.wait_for_outcome(late_proof).unwrap().entry().step, Step::Replay);
}

#[test]
fn answer_to_another_query_is_never_returned() {
    let mut world = World::new();
    // The model answers this query with an account.
    let call = world.core.read(Query::Reserves(build_account(1, 0)), world.now).unwrap();
    assert!(matches!(world.wait(call), ClientEvent::Read { result: Err(ClientError::Timeout { .. }), .. }));
    assert_eq!(world.core.get_invalid_reply_counts().len(), 10);
}

#[test]
fn header_of_a_discarded_block_ends_no_read() {
    for (kept_time_ms, is_expected) in [(100, true), (99, false)] {
        let mut world = World::new();
        world.ledger_times_ms = vec![100; 2];
        let (heights, shard_times_ms) = (vec![Height(5); 2], vec![kept_time_ms; 2]);
        let restores =
            vec![Restore { heights, ledger_time_ms: kept_time_ms, shard_times_ms, ..Restore::default() }];
        let network = Network::new(Genesis { restores, ..world.network.genesis.clone() }).unwrap();
        world.core = mojave_client::ClientCore::new(network.into(), Default::default(), [7; 32]);
        let call = world.core.read_at(ShardId(0), Height(0), Query::Header, world.now).unwrap();
        assert_eq!(matches!(world.wait(call), ClientEvent::Read { result: Ok(_), .. }), is_expected);
    }
}

#[test]
fn read_finds_a_bucket_that_left_a_stopped_shard_after_one_timeout() {
    for behavior in [Behavior::Silent, Behavior::Down] {
        let mut world = World::new();
        world.move_bucket(0, 1);
        world.set_behavior(10, behavior);
        world.behaviors.retain(|id, _| id.shard == ShardId(0));
        let started_at = world.now;
        assert_eq!(read_account(&mut world, 0).shard, ShardId(1));
        assert!(world.now - started_at < 3_000_000, "{behavior:?}: {} us", world.now - started_at);
    }
}

#[test]
fn look_up_without_a_witness_blocks_no_other_read() {
    let mut world = World::new();
    world.set_behavior(10, Behavior::LacksWitness);
    let account = build_account(1, 0);
    let build_query =
        |time_ms| Query::Record { key: RequestKey { account, id: RequestId::new(time_ms, 1) }, account };
    for query in [build_query(0), Query::Account(account), build_query(1)] {
        world.core.read(query, world.now).unwrap();
    }
    let count_answers = |world: &World| {
        world
            .events
            .iter()
            .filter(|(_, event)| matches!(event, ClientEvent::Read { result: Ok(_), .. }))
            .count()
    };
    world.run_for(200_000);
    assert_eq!(count_answers(&world), 1);
    world.run_for(2_000_000);
    assert_eq!(count_answers(&world), 2);
}

#[test]
fn unanswered_refresh_of_the_routes_reaches_every_shard() {
    const SHARD_COUNT: u16 = 8;
    let network = std::sync::Arc::new(Network::new(testing::build_genesis(SHARD_COUNT, 4)).unwrap());
    let config = mojave_client::ClientConfig { timeout: 20_000_000, ..Default::default() };
    let mut core = mojave_client::ClientCore::new(network, config, [7; 32]);
    let (started_at, mut asked_shards) = (1_000_000_000, std::collections::BTreeSet::new());
    core.read(Query::Account(build_account(1, 0)), started_at).unwrap();
    for now in (started_at..started_at + 20_000_000).step_by(1000) {
        if core.next_deadline().is_some_and(|deadline| deadline <= now) {
            core.poll(now);
        }
        core.drain_frames(|to, _| _ = asked_shards.insert(to.shard));
    }
    assert_eq!(asked_shards.len(), usize::from(SHARD_COUNT));
}

#[test]
fn outdated_ownership_map_does_not_end_a_refresh_of_the_routes() {
    let (owner, former_owner) = (ShardId(0), ShardId(1));
    let account = build_account(1, 1);
    let outdated = Ownership::for_genesis(3);
    let mut current = Ownership { epoch: Epoch(1), ..outdated.clone() };
    current.owners[account.bucket().index()] = owner;
    let network = std::sync::Arc::new(Network::new(testing::build_genesis(3, 4)).unwrap());
    let mut core = mojave_client::ClientCore::new(network, Default::default(), [7; 32]);
    let mut replies = std::collections::BTreeMap::<Micros, Vec<_>>::new();
    let mut now = 1_000_000_000;
    core.read(Query::Account(account), now).unwrap();
    while !core.has_events() {
        for (from, message) in replies.remove(&now).unwrap_or_default() {
            core.handle_frame(from, &encode(&message), now);
        }
        if core.next_deadline().is_some_and(|deadline| deadline <= now) {
            core.poll(now);
        }
        core.drain_frames(|to, frame| {
            let (ownership, round_trip) =
                if to.shard == owner { (&current, 600_000) } else { (&outdated, 1000) };
            let answer_query = |query: &Query| match query {
                Query::Ownership => Answer::Ownership(ownership.clone()),
                _ => Answer::Account(None),
            };
            let reply = match decode(frame).unwrap() {
                _ if to.shard == former_owner => return,
                ClientMessage::ProbeHeight { id } => ServerMessage::Height { id, executed: Height(1) },
                ClientMessage::Read { id, queries, .. } => {
                    ServerMessage::Answers { id, answers: queries.iter().map(answer_query).collect() }
                }
                _ => return,
            };
            replies.entry(now + round_trip).or_default().push((to, reply));
        });
        now += 1000;
    }
    let Some(ClientEvent::Read { result, .. }) = core.next_event() else { panic!("expected Read") };
    assert_eq!(result.map(|read| read.shard), Ok(owner));
}

#[test]
fn read_drops_a_hint_to_a_silent_shard() {
    let mut world = World::new();
    world.set_behavior(10, Behavior::Silent);
    world.behaviors.retain(|id, _| id.shard == ShardId(1));
    // Shard 0 names the former owner, by a map that is not newer than the client's.
    world.ownership.owners[0] = ShardId(1);
    let call = world.core.read(Query::Account(build_account(1, 0)), world.now).unwrap();
    world.run_for(500_000);
    world.ownership.owners[0] = ShardId(0);
    let ClientEvent::Read { result, .. } = world.wait(call) else { panic!("expected Read") };
    assert_eq!(result.map(|read| read.shard), Ok(ShardId(0)));
}
