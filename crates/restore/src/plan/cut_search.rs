//! The planning run, which the plan and the rehearsal share.

use std::time::Duration;

use anyhow::{Result, anyhow};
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
use super::retired_shards::RetiredCut;

/// A running archiver normally stores the inputs of its last blocks within this time.
const ARCHIVER_DELAY: Duration = Duration::from_secs(15);
/// After this many delays, the archiver itself reports the backup as behind.
const MAX_DELAY_COUNT: usize = 4;

pub struct PlannedCut {
    /// The replayed shards in ascending order. They may include some whose addition the cut lacks.
    pub cuts: Vec<ShardCut>,
    pub retired_cuts: Vec<RetiredCut>,
    pub report: PlanReport,
}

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
            "{error}. If the network has not run protocol 5, or has only just activated it, restore it with --nonces, as docs/restore-before-protocol-5.md describes"
        ),
        PlanError::Imbalance(_) => {
            anyhow!("{error}. If `mojave audit` has reported that before, pass --allow-imbalance")
        }
        PlanError::ForkedChannel { .. } => {
            anyhow!("{error}. If the network has knowingly gone on from old disks, pass --allow-imbalance")
        }
        error => error.into(),
    }
}

/// Without survivors the network may be running. If the run then ends before a block that was archived at its start, it is
/// repeated once, and again while the archive grows.
pub fn find_cut(
    generations: &Generations,
    survivors: &[Vec<Survivor<'_>>],
    recorder: &mut Recorder<'_>,
) -> Result<PlannedCut> {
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
            for shard in cut.shards.iter_mut().filter(|_| may_be_running) {
                let first_height = first_heights[shard.get_header().shard.index()];
                shard.discarded.known_height =
                    shard.discarded.known_height.min(shard.get_header().height.max(first_height));
            }
            let read_cut = |retirement: &_| RetiredCut::read(network, archive, *retirement);
            let retired_cuts: Vec<_> = cut.retirements.iter().map(read_cut).collect::<Result<_>>()?;
            let report = PlanReport::new(generations, (&cut, &retired_cuts), chains, survivors);
            Ok((PlannedCut { cuts: cut.shards, retired_cuts, report }, recorder.known_heights.clone()))
        })
    };
    let (mut previous_heights, mut delay_count) = (Vec::new(), 0);
    loop {
        let (planned, heights) = run_planner()?;
        let may_improve = may_be_running && heights != previous_heights && delay_count < MAX_DELAY_COUNT;
        if !may_improve || planned.report.discarded_block_count == 0 {
            return Ok(planned);
        }
        drop(planned);
        (previous_heights, delay_count) = (heights, delay_count + 1);
        progress.set_stage("Waiting for the archiver, in case it runs")?;
        std::thread::sleep(ARCHIVER_DELAY);
    }
}
