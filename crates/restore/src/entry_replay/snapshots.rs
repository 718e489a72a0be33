//! `mojave archive snapshot`, and the choice of the snapshot from which a replay starts.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use mojave_archive::{Archive, ArchiveLocation};
use mojave_crypto::PublicKey;
use mojave_execution::{Replay, ReplayError};
use mojave_types::archive::{ArchiveError, ArchiveReader};
use mojave_types::{BlockHeader, ClientCredential, Height, Network};
use serde::Serialize;

use super::ProgressSink;
use super::blocks::{read_blocks, replay_blocks};
use super::replayed_store::ReplayedStore;
use super::stop_cause::{REPLAY_DEFECT, has_replay_defect};
use super::validator_state::{download_state, wait_for_first_height};
use crate::disk_reserve::DiskReserve;
use crate::installation::Workspace;

/// The archiver stores each shard by itself, so a block may precede its dependencies in the archive by up to this time.
const DEPENDENCY_TIMEOUT: Duration = Duration::from_secs(20);
const DEPENDENCY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Where a replay has started.
#[derive(Debug, Default, Serialize)]
pub struct ReplayStart {
    /// The ledger time of the snapshot, or `None` for genesis.
    pub snapshot_time_ms: Option<u64>,
    /// Why newer snapshots of the same signer were unusable.
    pub snapshot_errors: Vec<String>,
    /// The keys of newer snapshots, which it has skipped because it was not given those keys. The newest is first.
    pub untrusted_signers: Vec<PublicKey>,
    /// Whether it has started from the validators' snapshots instead.
    pub is_from_validators: bool,
}

impl ReplayStart {
    pub fn describe_untrusted_snapshot(&self) -> Option<String> {
        let signer = self.untrusted_signers.first()?;
        Some(format!(
            "a newer snapshot has another signer; if that key is yours, pass --snapshot-signer {signer}"
        ))
    }
}

/// The state from which `store_snapshot` continues.
#[derive(Clone, Copy)]
pub enum SnapshotSource {
    /// The last snapshot of the own credential or of `previous_signer`. If neither that nor a segment has a shard's first block,
    /// it is the validators' state.
    Archive {
        previous_signer: Option<PublicKey>,
    },
    Validators,
}

#[derive(Debug, Serialize)]
pub struct SnapshotReport {
    pub start: ReplayStart,
    /// Indexed by shard.
    pub heights: Vec<Height>,
    pub size_bytes: u64,
    pub signer: PublicKey,
}

/// Returns whether `error` shows that a snapshot is damaged or of another format. Any other error says nothing about it.
fn is_snapshot_unusable(error: &anyhow::Error) -> bool {
    let cause = error.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref()?.downcast_ref());
    matches!(cause, Some(ArchiveError::Damaged(_))) || error.is::<ReplayError>()
}

/// Loads the newest usable snapshot of any of `signers` that ends at or below `limits`, or else genesis.
pub fn start_replay(
    archive: &Archive,
    network: &Arc<Network>,
    workspace: &Workspace,
    signers: &[PublicKey],
    limits: Option<&[Height]>,
) -> Result<(ReplayedStore, ReplayStart)> {
    let is_kept = |header: &BlockHeader| {
        !network.is_discarded(header)
            && header.epoch.get_generation() <= network.get_generation()
            && limits.is_none_or(|limits| limits.get(header.shard.index()) >= Some(&header.height))
    };
    let mut start = ReplayStart::default();
    if !signers.is_empty() {
        // Its holder can date a snapshot before the revocation, so none of its snapshots counts.
        let revoked_keys = archive.list_revoked_keys()?;
        for time_ms in archive.list_snapshot_times()? {
            let snapshots = archive.list_snapshots(time_ms, |signer| {
                if revoked_keys.contains(&signer) {
                    start
                        .snapshot_errors
                        .push(format!("snapshot {time_ms} is unusable: its signer {signer} is revoked"));
                    return false;
                }
                let is_trusted = signers.contains(&signer);
                if !is_trusted && !start.untrusted_signers.contains(&signer) {
                    start.untrusted_signers.push(signer);
                }
                is_trusted
            })?;
            for snapshot in snapshots.iter().filter(|snapshot| snapshot.headers.iter().all(is_kept)) {
                match ReplayedStore::load(network, workspace, &mut archive.open_snapshot(snapshot)) {
                    Ok(replayed) => {
                        return Ok((replayed, ReplayStart { snapshot_time_ms: Some(time_ms), ..start }));
                    }
                    Err(error) if is_snapshot_unusable(&error) => {
                        start.snapshot_errors.push(format!("snapshot {time_ms} is unusable: {error:#}"))
                    }
                    Err(error) => return Err(error.context(format!("cannot load snapshot {time_ms}"))),
                }
            }
        }
    }
    Ok((ReplayedStore::create(network, workspace)?, start))
}

/// Returns each shard's greatest height in the snapshots that may be ahead of `replay`, and the newest time among them that
/// has a damaged manifest, or none although it is ahead. A snapshot that a replay cannot use still shows that its blocks have existed.
pub fn find_snapshot_heights(
    archive: &Archive,
    network: &Network,
    replay: &Replay,
) -> Result<(Vec<Height>, Option<u64>)> {
    let iter_times = || network.shards().map(|shard| replay.get_header(shard).ledger_time_ms);
    let (headers, damaged_time_ms) =
        archive.list_snapshot_headers(iter_times().min().unwrap_or(0), iter_times().max().unwrap_or(0))?;
    let find_height = |shard| {
        headers
            .iter()
            .filter(|header| header.shard == shard)
            .map(|header| header.height)
            .max()
            .unwrap_or_default()
    };
    Ok((network.shards().map(find_height).collect(), damaged_time_ms))
}

/// Replays at least every block that a segment or a snapshot of the archive has now, or fails.
fn replay_archived_blocks(
    archive: &Archive,
    network: &Network,
    replayed: &mut ReplayedStore,
    show_progress: ProgressSink<'_>,
) -> Result<()> {
    let list_last_heights =
        || network.shards().map(|shard| archive.find_last_height(shard)).collect::<Result<Vec<_>, _>>();
    let (snapshot_heights, _) = find_snapshot_heights(archive, network, &replayed.replay)?;
    let heights = list_last_heights()?.into_iter().zip(snapshot_heights);
    let (expected_heights, started_at) = (Vec::from_iter(heights.map(|(a, b)| a.max(b))), Instant::now());
    let (mut limits, mut is_last_attempt) = (expected_heights.clone(), false);
    loop {
        replay_blocks(archive, network, Some(&limits), replayed, show_progress)?;
        let mut blocked = None;
        for (shard, expected_height) in network.shards().zip(&expected_heights) {
            let height = replayed.replay.get_header(shard).height + 1;
            if height <= *expected_height {
                ensure!(
                    !read_blocks(archive, shard, height)?.is_empty(),
                    "block {height} of shard {shard} is missing or damaged in the archive, so a restore would end \
                     before it; copy it back, or pass --from-validators"
                );
                blocked.get_or_insert((shard, height));
            }
        }
        let Some((shard, height)) = blocked else { return Ok(()) };
        ensure!(
            !has_replay_defect(archive, network, &replayed.replay)?,
            "block {height} of shard {shard} is archived, but {REPLAY_DEFECT}"
        );
        ensure!(
            !is_last_attempt,
            "block {height} of shard {shard} depends on a block of another shard that the archive lacks, so a restore \
             would end before it; `mojave archive verify` names the gap"
        );
        show_progress(&format!("waiting for the dependencies of block {height} of shard {shard}"))?;
        std::thread::sleep(DEPENDENCY_POLL_INTERVAL);
        is_last_attempt = started_at.elapsed() >= DEPENDENCY_TIMEOUT;
        limits = list_last_heights()?;
    }
}

/// Replays the archive from `source`, in `directory`, and stores a new snapshot.
pub fn store_snapshot(
    network: &Arc<Network>,
    location: &ArchiveLocation,
    credential: &ClientCredential,
    directory: &Path,
    source: SnapshotSource,
    show_progress: ProgressSink<'_>,
) -> Result<SnapshotReport> {
    let archive = Archive::open(location, network.clone())?.with_retries();
    let signer = credential.secret_key.public_key();
    archive.probe_snapshot_writing(credential)?;
    ensure!(
        !archive.list_revoked_keys()?.contains(&signer),
        "the credential with the key {signer} is revoked"
    );
    let mut workspace = Workspace::create(directory)?;
    workspace.reserve = DiskReserve::find(directory)?.map(Arc::new);
    let resumed = match source {
        SnapshotSource::Archive { previous_signer } => {
            let signers = [signer, previous_signer.unwrap_or(signer)];
            Some(start_replay(&archive, network, &workspace, &signers, None)?)
        }
        SnapshotSource::Validators => None,
    };
    if let Some(text) = resumed.as_ref().and_then(|(_, start)| start.describe_untrusted_snapshot()) {
        tracing::warn!("{text}");
    }
    let lacks_first_block = |replay: &Replay| -> Result<bool> {
        let mut is_archive_empty = network.shards().all(|shard| replay.get_header(shard).height == Height(0))
            && find_snapshot_heights(&archive, network, replay)?.0.iter().all(|height| *height == Height(0));
        for shard in network.shards() {
            is_archive_empty = is_archive_empty && archive.find_next_segment(shard, Height(0))?.is_none();
        }
        for shard in network.shards().filter(|shard| replay.get_header(*shard).height == Height(0)) {
            if wait_for_first_height(&archive, network, (credential, shard), is_archive_empty, show_progress)?
                > Some(Height(1))
            {
                return Ok(true);
            }
        }
        Ok(false)
    };
    let (mut replayed, start) = match resumed {
        Some((replayed, start)) if !lacks_first_block(&replayed.replay)? => (replayed, start),
        resumed => {
            // This closes its store, whose directory the download uses.
            let start = resumed.map(|(_, start)| start).unwrap_or_default();
            let replayed = download_state(&archive, network, (credential, &workspace), show_progress)
                .context("cannot take the state from the validators, which must replace the blocks that the archive lacks")?;
            (replayed, ReplayStart { is_from_validators: true, snapshot_time_ms: None, ..start })
        }
    };
    replay_archived_blocks(&archive, network, &mut replayed, show_progress)?;
    let replay = replayed.finish()?;
    let headers: Vec<_> = network.shards().map(|shard| replay.get_header(shard).clone()).collect();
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
