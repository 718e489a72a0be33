//! The planning run, which the plan and the rehearsal share.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use mojave_archive::{Archive, ArchivedInputs};
use mojave_recovery::{
    Generations, PlanError, ShardChain, ShardCut, ShardSources, can_start_from_genesis, open_chains,
    plan_restore,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::hosts::Survivor;
use super::recorder::{Recorder, Recording};
use super::report::PlanReport;

/// A running archiver stores the blocks on which its last ones depend within this time.
const ARCHIVER_DELAY: Duration = Duration::from_secs(15);

pub fn list_sources<'a>(inputs: &'a ArchivedInputs<'a>, survivors: &'a [Survivor<'a>]) -> ShardSources<'a> {
    ShardSources {
        archive: Some(inputs),
        survivors: survivors.iter().map(|survivor| survivor as _).collect(),
    }
}

/// Calls `run` with the chain of each shard, from what the sources have now. `survivors` is indexed by shard.
pub fn run_with_chains<T>(
    generations: &Generations,
    (archive, survivors): (&Archive, &[Vec<Survivor<'_>>]),
    run: impl FnOnce(&[ShardChain<'_>], &mut ChaCha20Rng) -> Result<T>,
) -> Result<T> {
    let inputs =
        Vec::from_iter(generations.get_newest().shards().map(|shard| ArchivedInputs::new(archive, shard)));
    let sources = inputs.iter().zip(survivors).map(|(inputs, survivors)| list_sources(inputs, survivors));
    let rng = &mut ChaCha20Rng::from_seed(rand::random());
    run(&open_chains(generations, sources.collect(), rng)?, rng)
}

fn explain_error(error: PlanError, generations: &Generations) -> anyhow::Error {
    match error {
        PlanError::NoCheckpoint(_) if !can_start_from_genesis(generations) => anyhow!(
            "{error}. If the network has not run protocol 5, restore it with --nonces, as docs/restore-before-protocol-5.md describes"
        ),
        PlanError::Imbalance(_) => {
            anyhow!("{error}. If `mojave audit` has reported that before, pass --allow-imbalance")
        }
        error => error.into(),
    }
}

/// Without survivors the network may be running. If the run then ends before a block that was archived at its start, it is
/// repeated once.
pub fn find_cut(
    generations: &Generations,
    survivors: &[Vec<Survivor<'_>>],
    recorder: &mut Recorder<'_>,
) -> Result<(Vec<ShardCut>, PlanReport)> {
    let (network, archive, progress) = (generations.get_newest(), recorder.archive, recorder.progress);
    let (may_be_running, mut first_heights) = (recorder.recording != Recording::Missing, None);
    let mut run_planner = || {
        progress.set_stage("Replaying all shards to find the cut")?;
        run_with_chains(generations, (archive, survivors), |chains, rng| {
            recorder.known_heights = chains.iter().map(ShardChain::get_known_height).collect();
            let first_heights = first_heights.get_or_insert_with(|| recorder.known_heights.clone());
            let mut cut =
                plan_restore(chains, &*recorder, rng).map_err(|error| explain_error(error, generations))?;
            // A running network has always certified blocks that are not archived yet.
            for (shard, first_height) in cut.shards.iter_mut().zip(first_heights).filter(|_| may_be_running) {
                shard.discarded.known_height =
                    shard.discarded.known_height.min(shard.get_header().height.max(*first_height));
            }
            let report = PlanReport::new(generations, (&cut, chains), survivors);
            Ok((cut.shards, report))
        })
    };
    let (mut cuts, mut report) = run_planner()?;
    if may_be_running && report.discarded_block_count > 0 {
        progress.set_stage("Waiting for the archiver, in case it runs")?;
        std::thread::sleep(ARCHIVER_DELAY);
        drop(cuts);
        (cuts, report) = run_planner()?;
    }
    let governance = cuts[0].replay.get_executor().get_governance();
    let [actual, expected] =
        [&network.governance, governance].map(|governance| governance.count_shard_changes());
    ensure!(
        actual == expected,
        "{expected} shards were added or retired up to the cut, but genesis.json has {actual}; use one in which \
             `mojave proposal install` has written exactly those"
    );
    Ok((cuts, report))
}
