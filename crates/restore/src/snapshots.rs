//! `mojave archive snapshot`, and the choice of the snapshot from which a replay starts.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_crypto::PublicKey;
use mojave_types::{BlockHeader, ClientCredential, Height, Network};
use serde::Serialize;

use crate::ProgressSink;
use crate::blocks::{read_blocks, replay_blocks};
use crate::installation::Workspace;
use crate::replayed_store::ReplayedStore;

/// Where a replay has started.
#[derive(Debug, Default, Serialize)]
pub struct ReplayStart {
    /// The ledger time of the snapshot, or `None` for genesis.
    pub snapshot_time_ms: Option<u64>,
    /// Why newer snapshots of the same signer were unusable.
    pub snapshot_errors: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct SnapshotReport {
    pub start: ReplayStart,
    /// Indexed by shard.
    pub heights: Vec<Height>,
    pub size_bytes: u64,
    pub signer: PublicKey,
}

/// Loads the newest usable snapshot of `signer` that ends at or below `limits`, or else genesis.
pub fn start_replay(
    archive: &Archive,
    network: &Arc<Network>,
    workspace: &Workspace,
    signer: Option<PublicKey>,
    limits: Option<&[Height]>,
) -> Result<(ReplayedStore, ReplayStart)> {
    let is_kept = |header: &BlockHeader| {
        !network.is_discarded(header)
            && limits.is_none_or(|limits| limits.get(header.shard.index()) >= Some(&header.height))
    };
    let mut start = ReplayStart::default();
    if let Some(signer) = signer {
        for time_ms in archive.list_snapshot_times()? {
            let snapshot = archive.find_snapshot(time_ms, signer)?;
            let Some(snapshot) = snapshot.filter(|snapshot| snapshot.headers.iter().all(is_kept)) else {
                continue;
            };
            match ReplayedStore::load(network, workspace, &mut archive.open_snapshot(&snapshot)) {
                Ok(replayed) => {
                    return Ok((replayed, ReplayStart { snapshot_time_ms: Some(time_ms), ..start }));
                }
                Err(error) => {
                    start.snapshot_errors.push(format!("snapshot {time_ms} is unusable: {error:#}"))
                }
            }
        }
    }
    Ok((ReplayedStore::create(network, workspace)?, start))
}

/// Replays the archive from the last snapshot of `credential`, in `directory`, and stores a new one. No validator takes part.
pub fn store_snapshot(
    network: &Arc<Network>,
    location: &ArchiveLocation,
    credential: &ClientCredential,
    directory: &Path,
    show_progress: ProgressSink<'_>,
) -> Result<SnapshotReport> {
    let (archive, signer) = (Archive::open(location, network.clone())?, credential.secret_key.public_key());
    archive.probe_snapshot_writing(credential)?;
    let workspace = Workspace::create(directory)?;
    let (mut replayed, start) = start_replay(&archive, network, &workspace, Some(signer), None)?;
    let limits: Vec<_> =
        network.shards().map(|shard| archive.find_last_height(shard)).collect::<Result<_, _>>()?;
    replay_blocks(&archive, network, Some(&limits), &mut replayed, show_progress)?;
    let replay = replayed.finish()?;
    let headers: Vec<_> = network.shards().map(|shard| replay.get_header(shard).clone()).collect();
    for (&BlockHeader { shard, height, .. }, limit) in headers.iter().zip(limits) {
        ensure!(
            height >= limit || !read_blocks(&archive, shard, height + 1)?.is_empty(),
            "block {} of shard {shard} is missing or damaged in the archive, so a restore would end before it",
            height + 1
        );
    }
    show_progress("storing the snapshot")?;
    let heights = headers.iter().map(|header| header.height).collect();
    let mut writer = archive.create_snapshot(headers);
    let size_bytes = replayed.save(&mut writer).and_then(|()| writer.finish(credential));
    Ok(SnapshotReport {
        start,
        heights,
        size_bytes: size_bytes.context("cannot store the snapshot")?,
        signer,
    })
}
