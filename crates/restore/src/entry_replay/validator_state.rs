//! Starts a replay from the validators' snapshots, for an archive that lacks the blocks before them.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use mojave_archive::{Archive, ValidatorSnapshots};
use mojave_execution::{RowMap, StateImport};
use mojave_sync::RowCursor;
use mojave_types::archive::{ArchiveReader, SnapshotChunk};
use mojave_types::storage::Partition;
use mojave_types::volume::VolumeKey;
use mojave_types::{Certificate, ClientCredential, Height, Network, ShardId};

use super::ProgressSink;
use super::blocks::read_blocks;
use super::replayed_store::{ImportedRows, ReplayedStore};
use crate::installation::Workspace;

/// The operator has this long, and some snapshot intervals, to pause the clients.
const QUIESCENCE_TIMEOUT: Duration = Duration::from_secs(600);
const TIMEOUT_INTERVAL_COUNT: u32 = 8;
/// A shard that has no quorum at the start has this long to regain it, if a new snapshot is needed.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(30);
const ARCHIVER_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(120);
/// Validators keep a snapshot only from its first read on, so that read may come too late.
const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

fn visit_rows(chunk: &SnapshotChunk, mut visit: impl FnMut(&[u8], &[u8])) {
    let mut cursor = RowCursor::new(std::slice::from_ref(&chunk.bytes), &[]);
    while let Some((key, value)) = cursor.get_row() {
        visit(key, value);
        cursor.advance();
    }
}

/// Passes the chunks from `start_key` on to `consume`.
fn read_chunks(
    source: &mut ValidatorSnapshots,
    height: Height,
    start_key: Vec<u8>,
    mut consume: impl FnMut(SnapshotChunk) -> Result<()>,
) -> Result<()> {
    let mut next_key = Some(start_key);
    while let Some(start_key) = next_key {
        let chunk = source.read_chunk(height, &start_key, CHUNK_TIMEOUT)?;
        next_key = chunk.end_key.clone();
        consume(chunk)?;
    }
    Ok(())
}

/// Waits for quiescent snapshots from `min_heights` on. `stalled_shards` had no quorum at the start.
fn choose_snapshots(
    network: &Arc<Network>,
    sources: &mut [ValidatorSnapshots],
    mut min_heights: Vec<Height>,
    mut stalled_shards: Vec<ShardId>,
    show_progress: ProgressSink<'_>,
) -> Result<StateImport> {
    let interval = Duration::from_millis(network.genesis.parameters.snapshot_interval_ms);
    let (started_at, timeout) = (Instant::now(), QUIESCENCE_TIMEOUT + TIMEOUT_INTERVAL_COUNT * interval);
    let mut state = "waiting for a snapshot of each shard".to_owned();
    while started_at.elapsed() < timeout {
        show_progress(&state)?;
        let heights =
            sources.iter_mut().zip(&min_heights).map(|(source, height)| source.find_height(*height));
        let heights = heights.collect::<Result<Vec<_>>>()?;
        let is_overdue =
            |shard: &mut ShardId| heights[shard.index()].is_none() && started_at.elapsed() >= QUORUM_TIMEOUT;
        for shard in stalled_shards.extract_if(.., is_overdue) {
            ensure!(
                sources[shard.index()].has_quorum()?,
                "a new snapshot needs {} ready validators of shard {shard}; start more of them, or copy the missing \
                 blocks back to the archive: {state}",
                network.committee_size.quorum()
            );
        }
        let Some(heights) = heights.into_iter().collect::<Option<Vec<_>>>() else {
            std::thread::sleep(POLL_INTERVAL);
            continue;
        };
        // No attempt repeats a height, since a faulty member may list one that only one correct member keeps.
        min_heights = heights.iter().map(|height| *height + 1).collect();
        let lease_snapshot = |(source, height): (&mut ValidatorSnapshots, &Height)| {
            source.read_chunk(*height, &Partition::SHARD.end(), FIRST_CHUNK_TIMEOUT).map(drop)
        };
        if let Err(error) = sources.iter_mut().zip(&heights).try_for_each(lease_snapshot) {
            state = format!("{error:#}");
            tracing::warn!("waiting for newer snapshots: {state}");
            continue;
        }
        let mut shard_rows = vec![RowMap::new(); sources.len()];
        for ((source, height), rows) in sources.iter_mut().zip(&heights).zip(&mut shard_rows) {
            read_chunks(source, *height, Partition::SHARD.prefix().to_vec(), |chunk| {
                visit_rows(&chunk, |key, value| _ = rows.insert(key.to_vec(), value.to_vec()));
                Ok(())
            })?;
        }
        match StateImport::new(network.clone(), &shard_rows) {
            Ok(import) => return Ok(import),
            Err(error) => {
                state = format!("{error}; pause the clients and the planner until the download starts");
                tracing::warn!("{state}");
            }
        }
    }
    bail!("the validators had no usable snapshots within {} s: {state}", timeout.as_secs())
}

/// Downloads all shards at once, since validators keep a snapshot only while it is read.
fn import_snapshots(
    sources: &mut [ValidatorSnapshots],
    import: &mut StateImport,
    rows: &mut ImportedRows,
    show_progress: ProgressSink<'_>,
) -> Result<()> {
    std::thread::scope(|scope| {
        let (sender, chunks) = sync_channel(0);
        for (shard, source) in (0..).map(ShardId).zip(sources) {
            let (sender, height) = (sender.clone(), import.get_header(shard).height);
            scope.spawn(move || {
                read_chunks(source, height, Vec::new(), |chunk| Ok(sender.send(Ok((shard, chunk)))?))
                    .or_else(|error| sender.send(Err(error)))
            });
        }
        drop(sender);
        for result in chunks {
            let (shard, chunk) = result?;
            show_progress(&format!("downloading the state of shard {shard}"))?;
            let mut result = Ok(());
            visit_rows(&chunk, |key, value| {
                if result.is_ok() {
                    result = import
                        .convert_row(shard, key, value)
                        .into_iter()
                        .try_for_each(|key| rows.insert_row(key, value));
                }
            });
            result?;
        }
        Ok(())
    })
}

fn import_volumes(
    sources: &mut [ValidatorSnapshots],
    import: &StateImport,
    rows: &mut ImportedRows,
    show_progress: ProgressSink<'_>,
) -> Result<()> {
    for (shard, root) in import.list_volumes() {
        let mut next_key = VolumeKey::MIN;
        while next_key != VolumeKey::MAX {
            show_progress(&format!("downloading volume {root}"))?;
            for node in sources[shard.index()].read_nodes(root, next_key)? {
                for page in node.iter_from(next_key) {
                    for (key, value) in page.iter_rows() {
                        let key = import.convert_sealed_key((shard, root), key);
                        key.into_iter().try_for_each(|key| rows.insert_row(key, value))?;
                    }
                    next_key = page.end;
                }
            }
        }
    }
    Ok(())
}

fn wait_for_certificate(
    archive: &Archive,
    (shard, height): (ShardId, Height),
    show_progress: ProgressSink<'_>,
) -> Result<Certificate> {
    let started_at = Instant::now();
    loop {
        if let Some(block) = read_blocks(archive, shard, height)?.into_iter().next() {
            return Ok(block.certificate);
        }
        ensure!(
            started_at.elapsed() < ARCHIVER_TIMEOUT,
            "the archiver has not stored block {height} of shard {shard}"
        );
        show_progress(&format!("waiting until block {height} of shard {shard} is archived"))?;
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the first archived height of `shard`. If there is none although its validators have blocks, it waits for one.
/// If `is_archive_empty`, it fails unless f+1 of them agree on whether they have any.
pub fn wait_for_first_height(
    archive: &Archive,
    network: &Arc<Network>,
    (credential, shard): (&ClientCredential, ShardId),
    is_archive_empty: bool,
    show_progress: ProgressSink<'_>,
) -> Result<Option<Height>> {
    let (mut height, started_at) = (archive.find_next_segment(shard, Height(0))?, Instant::now());
    if height.is_some() {
        return Ok(height);
    }
    let has_block =
        ValidatorSnapshots::connect(network.clone(), shard, credential.clone())?.has_certified_block()?;
    if has_block.is_none() {
        let message = format!(
            "the archive has no block of shard {shard}, and fewer than {} of its validators confirm that it has none",
            network.committee_size.weak_quorum()
        );
        // An unused shard has no block, which must not prevent a snapshot of the others.
        ensure!(!is_archive_empty, "{message}; start them and the archiver");
        tracing::warn!("{message}");
    }
    if has_block == Some(true) {
        tracing::info!("waiting for the first archived block of shard {shard}");
        while height.is_none() {
            ensure!(
                started_at.elapsed() < ARCHIVER_TIMEOUT,
                "shard {shard} has blocks, but the archiver has stored none within {} s",
                ARCHIVER_TIMEOUT.as_secs()
            );
            show_progress("waiting for the archiver")?;
            std::thread::sleep(POLL_INTERVAL);
            height = archive.find_next_segment(shard, Height(0))?;
        }
    }
    Ok(height)
}

/// Returns whether the archive has block `first_height` of `shard`, and no gap after it.
fn has_blocks_from(archive: &Archive, shard: ShardId, first_height: Height) -> Result<bool> {
    let (mut height, last_height) = (first_height, archive.find_last_height(shard)?.max(first_height));
    while height <= last_height {
        match read_blocks(archive, shard, height)?.len() {
            0 => return Ok(false),
            block_count => height += block_count as u64,
        }
    }
    Ok(true)
}

/// Returns the height after the archive's end, and so after all its gaps. A committee without a quorum makes no new block, so
/// there it is that of the newest snapshot, if no gap follows it.
fn choose_min_height(
    archive: &Archive,
    shard: ShardId,
    source: &mut ValidatorSnapshots,
    has_quorum: bool,
) -> Result<Height> {
    if !has_quorum {
        tracing::warn!("shard {shard} has no quorum, so only the last snapshot of its survivors can be used");
        if let Some(height) = source.find_height(Height(1))?
            && has_blocks_from(archive, shard, height)?
        {
            return Ok(height);
        }
    }
    Ok(archive.find_last_height(shard)? + 1)
}

/// Returns a replay at a cut of the validators' snapshots.
pub fn download_state(
    archive: &Archive,
    network: &Arc<Network>,
    (credential, workspace): (&ClientCredential, &Workspace),
    show_progress: ProgressSink<'_>,
) -> Result<ReplayedStore> {
    let connect = |shard| ValidatorSnapshots::connect(network.clone(), shard, credential.clone());
    let mut sources: Vec<_> = network.shards().map(connect).collect::<Result<_>>()?;
    let (mut min_heights, mut stalled_shards) = (Vec::new(), Vec::new());
    for (shard, source) in network.shards().zip(&mut sources) {
        let has_quorum = source.has_quorum()?;
        stalled_shards.extend((!has_quorum).then_some(shard));
        min_heights.push(choose_min_height(archive, shard, source, has_quorum)?);
    }
    let mut import = choose_snapshots(network, &mut sources, min_heights, stalled_shards, show_progress)?;
    tracing::info!("the download has started, so clients may continue");
    let mut rows = ImportedRows::create(network, workspace)?;
    import_snapshots(&mut sources, &mut import, &mut rows, show_progress)?;
    import_volumes(&mut sources, &import, &mut rows, show_progress)?;
    import.take_late_records().into_iter().try_for_each(|(key, value)| rows.insert_row(key, &value))?;
    let find_certificate =
        |shard| wait_for_certificate(archive, (shard, import.get_header(shard).height), show_progress);
    let certificates = network.shards().map(find_certificate).collect::<Result<_>>()?;
    rows.start_replay(import, certificates)
}
