//! The fault phase of a seeded run. Each focus waits for protocol progress rather than for time, so it reaches its
//! rare state whatever the delays and timers are.

use mojave_consensus::GC_DEPTH;
use mojave_types::Round;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::agenda::Event;
use crate::attack::run_attack;
use crate::checkpoint_attack::run_checkpoint_attack;
use crate::fault::Fault;
use crate::leader_scheduler::LeaderScheduler;
use crate::random_faults::start_random_faults;
use crate::scenario::Focus;
use crate::step_faults::StepFaults;
use crate::summary::Counter;
use crate::upgrade::schedule_upgrades;
use crate::world::World;

/// The fault phase ends after this many events, even if its focus is unfinished.
const MAX_FAULT_PHASE_EVENTS: u64 = 150_000;
/// Under the leader scheduler, each fallback leader is supported with a probability of at least 2/3, and there is
/// one every two rounds. Correct code therefore exceeds this with a probability below 10^-12.
const MAX_ROUNDS_WITHOUT_BLOCK: u64 = 64;

pub fn run_focus(world: &mut World) -> Result<(), String> {
    if world.cluster.scenario.focus != Focus::Checkpoints {
        world.start_traffic();
    }
    if world.cluster.scenario.focus.has_random_faults() {
        start_random_faults(&mut world.cluster);
        world.step_faults = Some(StepFaults::default());
    }
    if world.cluster.scenario.has_added_shard() {
        let delay = world.cluster.draw_duration(20);
        world.cluster.agenda.schedule_after(delay, Event::StartAddition);
    }
    if world.cluster.scenario.has_handovers() {
        let delay = world.cluster.draw_duration(20);
        world.cluster.agenda.schedule_after(delay, Event::DrawReplacement);
    }
    let has_upgrade = world.cluster.scenario.has_upgrade;
    if has_upgrade {
        schedule_upgrades(&mut world.cluster);
    }
    if has_upgrade
        || world.cluster.scenario.has_added_shard()
        || world.cluster.network.shard_count() > 1 && world.cluster.scenario.focus.has_random_faults()
    {
        world.workload.is_planning = true;
        world.cluster.agenda.schedule_after(0, Event::ReadControlState);
    }
    let is_small = world.cluster.scenario.committee_size == 4;
    match world.cluster.scenario.focus {
        Focus::Crashes => run_rounds(world, if is_small { 80 } else { 40 }),
        Focus::Moves => {
            let move_count = if is_small { world.cluster.rng.random_range(3..9) } else { 2 };
            wait_for(world, 400, |world| {
                world.cluster.records.summary.get_count(Counter::Moves) >= move_count
            })
            .map(drop)
        }
        Focus::Coalition => run_attack(world),
        Focus::Checkpoints => run_checkpoint_attack(world),
        Focus::Laggard => leave_validator_behind(world),
        Focus::DiskReplacement => replace_every_disk(world),
        Focus::ShardOutage => stop_shard(world),
        Focus::StarveLeaders | Focus::SplitViews => commit_against_leader_scheduler(world),
    }
}

/// Waits for about `round_count` rounds at most, and returns whether `is_reached` holds. Faults may prevent any
/// progress, so a timeout is no violation.
fn wait_for(
    world: &mut World,
    round_count: u64,
    is_reached: impl Fn(&World) -> bool,
) -> Result<bool, String> {
    let timeout = round_count * world.cluster.scenario.estimate_round_time();
    world.run_at_most(timeout, |world| {
        world.cluster.agenda.scheduled_count > MAX_FAULT_PHASE_EVENTS || is_reached(world)
    })?;
    Ok(is_reached(world))
}

/// Runs for between half of `round_count` rounds and all of them.
fn run_rounds(world: &mut World, round_count: u64) -> Result<(), String> {
    let round_count = world.cluster.rng.random_range(round_count / 2..=round_count);
    wait_for(world, round_count, |_| false).map(drop)
}

fn get_focus_round(world: &World) -> Round {
    world.get_round(world.cluster.scenario.focus_shard)
}

/// Stops, pauses or isolates a correct validator until its committee is about a garbage collection depth ahead.
fn leave_validator_behind(world: &mut World) -> Result<(), String> {
    run_rounds(world, 8)?;
    let mut candidates = world.cluster.list_nodes(world.cluster.scenario.focus_shard);
    candidates.retain(|node| world.cluster.nodes[*node].role.is_none());
    let node = *candidates.choose(&mut world.cluster.rng).expect("a committee has correct validators");
    let set_absent =
        [Fault::SetStopped, Fault::SetIsolated, Fault::SetPaused][world.cluster.rng.random_range(0..3)];
    let is_small = world.cluster.scenario.committee_size == 4;
    let lag = GC_DEPTH + world.cluster.rng.random_range(0..GC_DEPTH);
    let last_round = get_focus_round(world) + lag;
    world.inject_fault(set_absent(node, true))?;
    if wait_for(world, 400, |world| get_focus_round(world) > last_round)? {
        world.cluster.count(Counter::DeepLags);
    }
    world.inject_fault(set_absent(node, false))?;
    let height = world.get_height(world.cluster.scenario.focus_shard);
    wait_for(world, if is_small { 60 } else { 15 }, |world| {
        world.get_status(node).is_some_and(|status| status.certified_height > height)
    })?;
    run_rounds(world, 6)
}

/// Wipes the validators of one committee in turn, each as soon as the previous one reports ready.
fn replace_every_disk(world: &mut World) -> Result<(), String> {
    // After a long start the logs are released, and recovery needs a snapshot.
    let is_long =
        world.cluster.rng.random_bool(if world.cluster.scenario.committee_size == 4 { 0.7 } else { 0.3 });
    let first_round = Round(if is_long { GC_DEPTH + 16 } else { 6 });
    wait_for(world, 200, |world| get_focus_round(world) > first_round)?;
    let mut nodes = world.cluster.list_nodes(world.cluster.scenario.focus_shard);
    nodes.retain(|node| world.cluster.nodes[*node].role.is_none());
    nodes.shuffle(&mut world.cluster.rng);
    for node in nodes {
        world.inject_fault(Fault::Wipe(node))?;
        world.inject_fault(Fault::Start(node))?;
        if !wait_for(world, 100 + 2 * GC_DEPTH, |world| world.is_ready(node))? {
            return Ok(());
        }
    }
    world.cluster.count(Counter::ReplacedCommittees);
    run_rounds(world, 6)
}

/// Stops a whole shard while the others fill their channels to it.
fn stop_shard(world: &mut World) -> Result<(), String> {
    let is_small = world.cluster.scenario.committee_size == 4;
    run_rounds(world, if is_small { 50 } else { 10 })?;
    let mut nodes = world.cluster.list_nodes(world.cluster.scenario.focus_shard);
    nodes.retain(|node| !world.cluster.nodes[*node].is_stopped);
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::SetStopped(*node, true)))?;
    run_rounds(world, if is_small { 80 } else { 30 })?;
    nodes.iter().try_for_each(|node| world.inject_fault(Fault::SetStopped(*node, false)))?;
    run_rounds(world, if is_small { 30 } else { 6 })
}

/// Demands blocks while the scheduler is still hostile: it only delays messages, so it must not stop commits.
fn commit_against_leader_scheduler(world: &mut World) -> Result<(), String> {
    world.leader_scheduler = Some(LeaderScheduler::start(&mut world.cluster));
    let shard = world.cluster.scenario.focus_shard;
    let last_round = Round(if world.cluster.scenario.committee_size == 4 { 150 } else { 24 });
    while get_focus_round(world) < last_round {
        let (height, round_limit) =
            (world.get_height(shard), get_focus_round(world) + MAX_ROUNDS_WITHOUT_BLOCK);
        world.run_until("a block under the leader scheduler", |world| {
            world.get_height(shard) > height || get_focus_round(world) > round_limit
        })?;
        if world.get_height(shard) == height {
            return Err(format!("the scheduler prevented any block for {MAX_ROUNDS_WITHOUT_BLOCK} rounds"));
        }
    }
    Ok(())
}
