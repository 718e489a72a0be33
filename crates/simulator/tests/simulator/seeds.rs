//! The fixed subset of seeds that CI runs.

use mojave_simulator::{Counter, Disturbance, Focus, RunSummary, Scenario, simulate_seed};
use rayon::prelude::*;

const SEED_COUNT: u64 = 400;
/// Only later seeds reach these.
const CLOCK_COUNTERS: [Counter; 2] = [Counter::ClockLags, Counter::ClockLeads];
const HANDOVER_COUNTERS: [Counter; 2] = [Counter::Handovers, Counter::RefusedPeerFrames];
const RESTORE_COUNTERS: [Counter; 2] = [Counter::Restores, Counter::RestoredUncertifiedBlocks];

const PROPOSAL_COUNTERS: [Counter; 2] = [Counter::AppliedProposals, Counter::AddedShards];

fn run_seed(seed: u64) -> RunSummary {
    simulate_seed(seed)
        .unwrap_or_else(|violation| panic!("seed {seed} failed: {violation}\n{:?}", Scenario::generate(seed)))
}

#[test]
fn first_seeds_pass_and_reach_every_counted_state() {
    let summary = (0..SEED_COUNT).par_bridge().map(run_seed).reduce(RunSummary::default, RunSummary::merge);
    for counter in Counter::ALL.iter().filter(|counter| {
        ![
            &CLOCK_COUNTERS[..],
            &RESTORE_COUNTERS,
            &HANDOVER_COUNTERS,
            &PROPOSAL_COUNTERS,
            &[Counter::RetiredShards, Counter::WithheldProofs],
        ]
        .concat()
        .contains(counter)
    }) {
        assert!(summary.get_count(*counter) > 0, "no seed reached {counter:?}:\n{summary}");
    }
    assert!(summary.get_count(Counter::Moves) > 2 * SEED_COUNT, "too few moves:\n{summary}");
    assert!(summary.get_count(Counter::StateSyncs) > SEED_COUNT / 10, "too few state syncs:\n{summary}");
}

fn run_matching_seeds(seed_count: usize, is_match: impl Fn(Scenario) -> bool) -> RunSummary {
    let seeds: Vec<_> = (0..).filter(|seed| is_match(Scenario::generate(*seed))).take(seed_count).collect();
    seeds.into_par_iter().map(run_seed).reduce(RunSummary::default, RunSummary::merge)
}

#[test]
fn first_seeds_with_clock_steps_pass() {
    let summary = run_matching_seeds(40, |scenario| scenario.has_clock_steps);
    assert!(
        CLOCK_COUNTERS.iter().all(|counter| summary.get_count(*counter) > 40),
        "too few steps:\n{summary}"
    );
}

#[test]
fn first_seeds_with_retired_shards_pass() {
    let summary = run_matching_seeds(10, |scenario| scenario.has_retired_shard());
    assert!(summary.get_count(Counter::RetiredShards) > 0, "no shard has retired:\n{summary}");
}

#[test]
fn first_seeds_with_proposals_pass() {
    let summary = run_matching_seeds(30, |scenario| scenario.has_proposals());
    assert!(
        PROPOSAL_COUNTERS.iter().all(|counter| summary.get_count(*counter) > 5),
        "too few proposals:\n{summary}"
    );
}

#[test]
fn first_seeds_with_handovers_pass() {
    let summary = run_matching_seeds(40, |scenario| scenario.has_handovers());
    assert!(
        HANDOVER_COUNTERS.iter().all(|counter| summary.get_count(*counter) > 40),
        "too few handovers:\n{summary}"
    );
}

#[test]
fn first_seeds_with_restores_pass() {
    let summary = run_matching_seeds(60, |scenario| scenario.has_restores());
    assert!(
        RESTORE_COUNTERS.iter().all(|counter| summary.get_count(*counter) > 20),
        "too few restores:\n{summary}"
    );
}

#[test]
fn first_seeds_with_shadowed_batches_or_read_bursts_pass() {
    for disturbance in [Disturbance::ShadowedBatches, Disturbance::ReadBursts] {
        run_matching_seeds(12, |scenario| scenario.disturbance == disturbance);
    }
}

#[test]
fn first_seeds_with_attacks_on_checkpoints_pass() {
    let summary = run_matching_seeds(24, |scenario| scenario.focus == Focus::Checkpoints);
    assert!(summary.get_count(Counter::WithheldProofs) > 4, "too few withheld proofs:\n{summary}");
}

#[test]
fn seed_replays_identically() {
    let run_seeds = || (0..24).into_par_iter().map(run_seed).collect::<Vec<_>>();
    let summaries = run_seeds();
    assert_eq!(summaries, run_seeds());
    assert_ne!(summaries[0].fingerprint, summaries[1].fingerprint);
}
