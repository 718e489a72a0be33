//! The restore of an archive from before protocol 5, which has outcomes but no inputs. It learns no new operation.
//!
//! The result depends only on the archive and the nonces, so the hosts need not talk to each other.

pub(crate) mod blocks;
mod replayed_store;
mod report;
mod snapshots;
mod stop_cause;
mod survivors;
mod validator_state;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_crypto::PublicKey;
use mojave_execution::{Replay, RestoredShard};
use mojave_node::deployment::{HostDirectory, RestoreNonces};
use mojave_types::checkpoint::SnapshotScope;
use mojave_types::storage::Watermarks;
use mojave_types::{BlockId, Network, Restore, ShardId, ShardManifest};

pub use self::report::{Report, ShardReport};
pub use self::snapshots::{ReplayStart, SnapshotReport, SnapshotSource, store_snapshot};
pub use self::stop_cause::REPLAY_DEFECT;
use self::survivors::Survivors;
use crate::generations::{
    ArchivedRestores, adopt_restores, find_unused_generation, has_checkpoints, open_archive, replace_restores,
};
use crate::installation::{self, Workspace};

pub struct RestoreOptions {
    pub archived_restores: Option<ArchivedRestores>,
    pub directory: HostDirectory,
    pub nonces: RestoreNonces,
    pub archive: ArchiveLocation,
    /// The key whose snapshots are trusted. Without one, the replay starts at genesis.
    pub snapshot_signer: Option<PublicKey>,
    /// With more known blocks after the cut, nothing is changed.
    pub max_discarded_block_count: u64,
}

/// Receives a description of the progress, many times per second. An error ends the work.
pub type ProgressSink<'a> = &'a dyn Fn(&str) -> Result<()>;

/// Returns the network whose blocks are to be replayed. If another host or an interrupted run has begun a restore, and no
/// validator has started from it, it also returns that one.
fn find_lost_network(
    location: &ArchiveLocation,
    own: Arc<Network>,
    choice: Option<ArchivedRestores>,
) -> Result<(Arc<Network>, Option<Restore>)> {
    let network = adopt_restores(location, &own, choice)?;
    let archive = Archive::open(location, network.clone())?.without_later_restores();
    archive.probe_reading()?;
    let (mut restores, recorded_count) = (network.genesis.restores.clone(), archive.read_restores()?.len());
    let Some(last) = restores.pop() else { return Ok((network, None)) };
    let generation = network.get_generation();
    if generation == recorded_count
        || !last.requires_start_record()
        || archive.has_start_record(generation)?
    {
        return Ok((network, None));
    }
    for (shard, height) in network.shards().zip(&last.heights) {
        if archive.find_last_height(shard)? > *height {
            return Ok((network, None));
        }
    }
    Ok((replace_restores(&own, restores)?, Some(last)))
}

/// Returns `previous` with `restore`, and further restores up to the number `generation`. Those have the same cut, since a
/// skipped generation keeps no block. It has no manifest either, so that a host whose genesis has it gets the same list.
fn append_restore(previous: &[Restore], restore: Restore, generation: usize) -> Vec<Restore> {
    let mut restores = [previous, std::slice::from_ref(&restore)].concat();
    restores.resize(generation, Restore { uncertified_blocks: Vec::new(), ..restore.clone() });
    for skipped in restores.iter_mut().rev().skip(1).take_while(|other| other.heights == restore.heights) {
        skipped.manifest.clear();
    }
    restores
}

/// Returns `lost` without its last restores, as far as the archive has no block of them. Their cuts may hide blocks that were
/// archived later.
fn find_archived_network(archive: &Archive, lost: &Network, replay: &Replay) -> Result<Arc<Network>> {
    let generations = lost.shards().map(|shard| replay.get_header(shard).epoch.get_generation());
    let generation = generations.fold(archive.read_restores()?.len(), usize::max);
    replace_restores(lost, lost.genesis.restores.iter().take(generation).cloned().collect())
}

fn write_shard_store(path: &Path, network: &Network, replay: &Replay, shard: ShardId) -> Result<()> {
    let position = mojave_consensus::encode_first_position(network);
    let RestoredShard { certificate, mut rows, live_partitions, watermark_ms } =
        replay.build_shard(shard, network.get_first_epoch(), position.clone());
    rows.extend(certificate.map(|certificate| {
        let watermarks = Arc::new(Watermarks { watermark_ms, record_watermarks_ms: Vec::new() });
        let scope = SnapshotScope { height: certificate.header.height, live_partitions, watermarks };
        mojave_sync::build_flush_row(certificate, position, scope)
    }));
    Ok(mojave_storage::write_genesis_store(path, network.compute_generation_id(), shard, rows)?)
}

/// Replays the archive up to its last consistent cut, and installs that state unless it discards too many blocks.
pub fn restore_host(options: &RestoreOptions, show_progress: ProgressSink<'_>) -> Result<Report> {
    let RestoreOptions {
        directory,
        archive: location,
        snapshot_signer,
        max_discarded_block_count,
        archived_restores,
        nonces,
    } = options;
    let validators = directory.list_validators()?;
    let own = mojave_node::load_network(directory.get_genesis_path())?;
    survivors::require_stopped_network(&own)?;
    nonces.require_usable(&own, directory)?;
    let (lost, begun) = find_lost_network(location, own, *archived_restores)?;
    let archive = open_archive(location, &lost)?;
    // The first checkpoints after an activation may form no consistent cut.
    let follows_execution =
        lost.is_genesis_checkpoint() || lost.genesis.restores.last().is_some_and(Restore::is_executed);
    ensure!(
        !has_checkpoints(location, &lost)? || !follows_execution && !archive.has_cut_record()?,
        "this network runs protocol 5, so omit --nonces: run `mojave restore` on each host, and `mojave restore plan` once"
    );
    let generation = find_unused_generation(&archive, &lost)?;
    let extend_restores =
        |restore| replace_restores(&lost, append_restore(&lost.genesis.restores, restore, generation));
    let newest = begun.clone().map_or(Ok(lost.clone()), extend_restores)?;
    let workspace = Workspace::create(&directory.0)?;
    let survivors = Survivors::open(directory, &validators, &newest, lost.get_generation())?;

    let limits = begun.as_ref().map(|restore| &restore.heights[..]);
    let (mut replayed, start) =
        snapshots::start_replay(&archive, &lost, &workspace, snapshot_signer.as_slice(), limits)?;
    let start_headers = Vec::from_iter(lost.shards().map(|shard| replayed.replay.get_header(shard).clone()));
    let archive = archive.with_uncertified_blocks(&start_headers)?;
    blocks::replay_blocks(&archive, &lost, limits, &mut replayed, show_progress)?;
    let replay = replayed.finish()?;
    if limits.is_none() {
        blocks::require_longest_cut(&archive, &lost, replay)?;
    }
    let mut restore = replay.build_restore();
    let is_kept = |id: &BlockId| id.height <= replay.get_header(id.shard).height;
    restore.uncertified_blocks = archive.iter_uncertified_ids().filter(is_kept).collect();
    for shard in lost.shards() {
        let kept_headers = archive.build_header_tree(std::slice::from_ref(replay.get_header(shard)))?;
        restore.manifest.push(ShardManifest {
            kept_headers,
            is_executed: false,
            nonces: nonces.list_shard(shard),
        });
    }
    let is_repetition = begun.as_ref() == Some(&restore);
    ensure!(
        limits.is_none_or(|limits| limits == restore.heights),
        "restore {generation} ends at the heights {:?}, but this archive reaches only {:?}",
        limits.unwrap_or_default(),
        restore.heights
    );
    ensure!(
        begun.as_ref().is_none_or(|begun| begun.uncertified_blocks == restore.uncertified_blocks),
        "restore {generation} in genesis.json has other uncertified_blocks than the archive; undo it on all hosts, and restore again"
    );
    let network = extend_restores(restore)?;

    let archived = find_archived_network(&archive, &lost, replay)?;
    let archive = open_archive(location, &archived)?.with_uncertified_blocks(&start_headers)?;
    let archive = (&archive, archived.get_generation());
    let mut report = report::build_report(directory, archive, &network, (replay, start), &survivors)?;
    if report.discarded_block_count <= *max_discarded_block_count {
        survivors::require_stopped_network(&network)?;
        show_progress("writing the data directories")?;
        let outdated: Vec<_> =
            validators.into_iter().filter(|id| !(is_repetition && survivors.is_restored(*id))).collect();
        for shard in outdated.iter().map(|id| id.shard).collect::<BTreeSet<_>>() {
            write_shard_store(&workspace.get_store_path(shard), &network, replay, shard)?;
        }
        installation::install_stores(directory, &workspace, &network, &outdated)?;
        report.is_restored = true;
    }
    Ok(report)
}

#[cfg(test)]
mod tests {
    use mojave_types::BlockHeader;
    use mojave_types::testing::build_restore;

    use super::*;

    #[test]
    fn hosts_agree_whether_or_not_their_genesis_has_the_skipped_generation() {
        let uncertified_blocks = vec![BlockHeader::default().compute_id()];
        let [first, second] = [1, 2].map(|seed| Restore {
            uncertified_blocks: uncertified_blocks.clone(),
            ..build_restore(&[5], seed)
        });
        assert_eq!(append_restore(&[], second, 2), append_restore(&[first], build_restore(&[5], 2), 2));
    }
}
