//! The fixed subset of seeds that CI runs.

use mojave_simulator::{Counter, RunSummary, Scenario, simulate_seed};
use rayon::prelude::*;

const SEED_COUNT: u64 = 400;

fn run_seed(seed: u64) -> RunSummary {
    simulate_seed(seed)
        .unwrap_or_else(|violation| panic!("seed {seed} failed: {violation}\n{:?}", Scenario::generate(seed)))
}

#[test]
fn first_seeds_pass_and_reach_every_counted_state() {
    let summary = (0..SEED_COUNT).par_bridge().map(run_seed).reduce(RunSummary::default, RunSummary::merge);
    for counter in Counter::ALL {
        assert!(summary.get_count(*counter) > 0, "no seed reached {counter:?}:\n{summary}");
    }
    assert!(summary.get_count(Counter::Moves) > 2 * SEED_COUNT, "too few moves:\n{summary}");
    assert!(summary.get_count(Counter::StateSyncs) > SEED_COUNT / 10, "too few state syncs:\n{summary}");
}

#[test]
fn seed_replays_identically() {
    let run_seeds = || (0..24).into_par_iter().map(run_seed).collect::<Vec<_>>();
    let summaries = run_seeds();
    assert_eq!(summaries, run_seeds());
    assert_ne!(summaries[0].fingerprint, summaries[1].fingerprint);
}
