//! The restores after which the network has not run. See [`has_generation_run`].

use std::sync::Arc;

use anyhow::{Result, ensure};
use mojave_archive::ArchiveLocation;
use mojave_recovery::{Generations, has_generation_run};
use mojave_types::{Network, Restore};

use super::cut_search::run_with_chains;
use super::hosts::{Hosts, Survivor};
use crate::generations::open_archive;

/// Fails if a host knows a restore that the plan does not, unless `network` has replaced that and the host has no block of it.
pub fn require_known_generations(hosts: &Hosts, network: &Arc<Network>) -> Result<()> {
    let (generations, restores) = (Generations::new(network), &network.genesis.restores);
    for (id, summary) in &hosts.summaries {
        let (generation, generation_id) = (summary.generation.0 as usize, summary.generation.1);
        let is_known = generations
            .find_network(generation)
            .is_some_and(|network| network.compute_generation_id() == generation_id);
        let is_skipped = (1..restores.len()).contains(&generation)
            && restores[generation - 1].manifest == restores[generation].manifest;
        let has_block =
            summary.certificate.as_ref().is_some_and(|last| last.header.epoch.get_generation() >= generation);
        ensure!(
            is_known || is_skipped && !has_block,
            "the host of validator {id} has restore {generation}, which this genesis.json lacks; use the genesis.json of that host, or --exclude if it is faulty"
        );
    }
    Ok(())
}

/// Returns the generations of `network` up to the last one that has run. `survivors` is indexed by shard.
pub fn undo_unstarted_restores(
    location: &ArchiveLocation,
    network: &Arc<Network>,
    survivors: &[Vec<Survivor<'_>>],
) -> Result<Generations> {
    let mut generations = Generations::new(network);
    while let Some(previous) = generations.undo_last_restore() {
        let archive = open_archive(location, generations.get_newest())?;
        if archive.read_restores()?.len() >= generations.get_newest().get_generation()
            || run_with_chains(&generations, (&archive, survivors), |chains, rng| {
                Ok(has_generation_run(chains, rng)?)
            })?
        {
            break;
        }
        // Its earlier generations are those of its source, whose certificates do not count under its id.
        ensure!(
            archive
                .open_source()?
                .is_none_or(|source| source.get_generation() <= previous.get_newest().get_generation()),
            "this network is a copy that has no block of its own; start it, or repeat the plan with --as-new-network"
        );
        generations = previous;
        open_archive(location, generations.get_newest())?.load_handovers()?;
        for survivor in survivors.iter().flatten() {
            _ = survivor
                .summary
                .handovers
                .iter()
                .try_for_each(|handover| generations.get_newest().add_handover(handover).map(drop));
        }
    }
    Ok(generations)
}

/// Returns the `restores` of a genesis in which `restore` has the number `generation`.
///
/// A cut limits all later ones, so `restore` replaces the undone restores that have another. Copies of it take the numbers
/// that are in use, and those generations keep no block.
pub fn list_restores(generations: &Generations, restore: Restore, generation: usize) -> Vec<Restore> {
    let has_same_cut = |undone: &&Restore| {
        let list_last_headers = |restore: &Restore| {
            Vec::from_iter(restore.manifest.iter().map(|shard| shard.kept_headers.last.header_hash))
        };
        list_last_headers(undone) == list_last_headers(&restore)
    };
    let undone = generations.get_undone_restores().iter().take_while(has_same_cut);
    let mut restores = Vec::from_iter(
        generations.get_newest().genesis.restores.iter().chain(undone).chain([&restore]).cloned(),
    );
    restores.resize(generation, Restore { uncertified_blocks: Vec::new(), ..restore });
    restores
}
