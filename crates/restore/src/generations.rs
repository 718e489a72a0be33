//! Which generation a restore follows, and which it starts.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use mojave_archive::{Archive, ArchiveLocation, ArchivedInputs};
use mojave_node::deployment::HostDirectory;
use mojave_recovery::{Generations, can_start_from_genesis, list_checkpoints};
use mojave_types::{Genesis, Handover, Network, Restore};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::entry_replay::blocks::read_blocks;

/// What to do with a restore that the archive records and genesis lacks. Only the operator can tell a drill from a real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchivedRestores {
    Adopt,
    Ignore,
}

pub(crate) fn replace_restores(network: &Network, restores: Vec<Restore>) -> Result<Arc<Network>> {
    Ok(Arc::new(Network::new(Genesis { restores, ..network.build_current_genesis() })?))
}

/// `network` must be the result of [`adopt_restores`], or a part of it.
pub fn open_archive(location: &ArchiveLocation, network: &Arc<Network>) -> Result<Archive> {
    Ok(Archive::open(location, network.clone())?.with_retries().without_later_restores())
}

/// Returns `previous` with `restores`, which has one more. If that cut ends with an uncertified handover, only its block has it.
fn adopt_next_restore(
    location: &ArchiveLocation,
    previous: &Network,
    restores: &[Restore],
) -> Result<Arc<Network>> {
    let network = replace_restores(previous, restores.to_vec())?;
    let (archive, mut genesis) = (open_archive(location, &network)?, network.genesis.clone());
    let restore = &restores[previous.get_generation()];
    for id in &restore.uncertified_blocks {
        if id.height == restore.get_height(id.shard)
            && previous.get_committee(id.shard).is_some()
            && !previous.is_superseded(id.shard, id.height)
            && let Some(block) = read_blocks(&archive, id.shard, id.height)?.first()
        {
            genesis.handovers.extend(Handover::from_block(&block.certificate, &block.events));
        }
    }
    Ok(Arc::new(Network::new(genesis)?))
}

/// Returns `own`, with the restores that the archive records and `choice` adopts.
pub fn adopt_restores(
    location: &ArchiveLocation,
    own: &Arc<Network>,
    choice: Option<ArchivedRestores>,
) -> Result<Arc<Network>> {
    let recorded = match choice {
        Some(ArchivedRestores::Ignore) => {
            Archive::open(location, own.clone())?.without_later_restores().read_restores()
        }
        _ => Archive::open(location, own.clone())?.read_restores(),
    };
    let recorded = recorded.with_context(|| format!("the archive {location} is not readable"))?;
    let recorded_count = recorded.len();
    ensure!(
        recorded_count <= own.get_generation() || choice.is_some(),
        "the archive records restore {recorded_count}, which genesis.json lacks. If this network has run since that restore, use \
         its genesis.json or pass --archived-restores adopt. If it was a drill, pass --archived-restores ignore"
    );
    let mut network = own.clone();
    // The record of each restore covers the last committee before it.
    for count in own.get_generation()..=recorded_count.max(own.get_generation()) {
        if count > own.get_generation() {
            network = adopt_next_restore(location, &network, &recorded[..count])?;
        }
        open_archive(location, &network)?.load_handovers()?;
    }
    // The store may have lost the record of a restore.
    if choice != Some(ArchivedRestores::Ignore)
        && let Some(generation) = open_archive(location, &network)?.find_later_generation()?
    {
        bail!(
            "the archive has blocks from after restore {generation}, which genesis.json lacks. If this network has run since that \
             restore, use its genesis.json. If it was a drill, pass --archived-restores ignore"
        );
    }
    Ok(network)
}

/// Returns the network of a host, with the proposals and the handovers that its validators have stored.
pub fn load_host_network(directory: &HostDirectory) -> Result<Arc<Network>> {
    let mut network = mojave_node::load_network(directory.get_genesis_path())?;
    let ids = directory.list_validator_directories().unwrap_or_default();
    let paths = Vec::from_iter(ids.into_iter().map(|id| directory.get_data_directory(id)));
    for path in &paths {
        network = mojave_node::load_governance(network, path);
    }
    paths.iter().for_each(|path| mojave_node::load_handovers(&network, path));
    Ok(network)
}

/// Returns the number of the restore that follows `lost`. It skips the generations that have started, but that neither
/// genesis nor an archived block knows.
pub fn find_unused_generation(archive: &Archive, lost: &Network) -> Result<usize> {
    let mut generation = lost.get_generation() + 1;
    while archive.has_start_record(generation)? {
        generation += 1;
    }
    Ok(generation)
}

/// Returns whether the archive alone gives every shard a start for a restore by execution.
pub fn has_checkpoints(location: &ArchiveLocation, network: &Arc<Network>) -> Result<bool> {
    let (archive, generations) = (open_archive(location, network)?, Generations::new(network));
    if can_start_from_genesis(&generations) {
        return Ok(true);
    }
    // Its archiver may be starting. Each caller reports an archive that stays unreadable.
    if archive.probe_reading().is_err() {
        return Ok(false);
    }
    for shard in network.live_shards() {
        let (inputs, mut rng) =
            (ArchivedInputs::new(&archive, shard), ChaCha20Rng::from_seed(rand::random()));
        if list_checkpoints(&generations, shard, &[&inputs], &mut rng)?.is_empty() {
            return Ok(false);
        }
    }
    Ok(true)
}
