//! Computes the manifests of checkpoints in the background, and attests to their roots.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::checkpoint::{CheckpointRoot, Manifest};
use mojave_types::{Attestation, Height, Micros};

use crate::catalog::{Catalog, RootedRows};
use crate::chunk::is_manifest_complete;
use crate::config::Config;
use crate::export_order::compute_flush_delay;
use crate::message::ChunkInfo;
use crate::output::{JobQueue, JobResult, Outbox, Output};
use crate::store::DamagePolicy;

/// The reading of one job, so that no other job waits long on the bulk queue.
const STEP_COST_BYTES: usize = 8 << 20;
/// The first f+1 validators reach this rate even on a busy machine. The others wait that long, or their scans would add to the
/// load that delays the first.
const SLOW_SCAN_BYTES_PER_US: u64 = 10;
/// It bounds the growth of logs while one of the first f+1 is down.
const MAX_BACKUP_DELAY: Micros = 20_000_000;

enum Progress {
    Scanning(Vec<ChunkInfo>),
    Complete(Manifest, CheckpointRoot),
    /// The snapshot is unreadable, or has other rows than the certified ones.
    Damaged,
}

struct Scan {
    progress: Progress,
    /// A root needs only f+1 validators, so the others wait until then, and usually need not start.
    start_at: Micros,
    /// Whether a peer or an archiver has asked for the manifest.
    is_requested: bool,
    /// Whether the scan stands in for a pass of the scrubber.
    bypasses_cache: bool,
    has_attested: bool,
}

pub struct Hasher {
    config: Arc<Config>,
    scans: BTreeMap<Height, Scan>,
    has_job: bool,
    /// The newest checkpoint with other rows than the certified ones, unless a later one is right or was installed.
    differing_height: Option<Height>,
}

impl Hasher {
    pub fn new(config: Arc<Config>) -> Self {
        Self { config, scans: BTreeMap::new(), has_job: false, differing_height: None }
    }

    fn open_scan(&mut self, height: Height, start_at: Micros) -> &mut Scan {
        let progress = Progress::Scanning(Vec::new());
        self.scans.entry(height).or_insert(Scan {
            progress,
            start_at,
            is_requested: false,
            bypasses_cache: false,
            has_attested: false,
        })
    }

    /// Makes the next polls compute the manifest of the certified checkpoint at `height`, unless it exists.
    pub fn request_manifest(&mut self, height: Height) {
        self.open_scan(height, 0).is_requested = true;
    }

    /// Makes the remaining reads for the manifest at `height` verify the files.
    pub fn bypass_cache(&mut self, height: Height) {
        self.open_scan(height, 0).bypasses_cache = true;
    }

    /// Returns the manifest of `rows`. If that of a checkpoint does not exist yet, the next polls compute it.
    pub fn request_rooted_manifest<'a>(
        &'a mut self,
        rows: RootedRows,
        catalog: &'a Catalog,
    ) -> Option<&'a Manifest> {
        match rows {
            RootedRows::Checkpoint(height) => {
                self.request_manifest(height);
                self.find_manifest(height)
            }
            RootedRows::StagedBucket(id) => Some(&catalog.copies.get(&id)?.manifest),
        }
    }

    fn find_manifest(&self, height: Height) -> Option<&Manifest> {
        match &self.scans.get(&height)?.progress {
            Progress::Complete(manifest, _) => Some(manifest),
            Progress::Scanning(_) | Progress::Damaged => None,
        }
    }

    pub fn is_damaged(&self, height: Height) -> bool {
        self.scans.get(&height).is_some_and(|scan| matches!(scan.progress, Progress::Damaged))
    }

    pub fn mark_damaged(&mut self, height: Height) {
        if let Some(scan) = self.scans.get_mut(&height) {
            tracing::error!(%height, "a checkpoint is damaged");
            scan.progress = Progress::Damaged;
        }
    }

    /// Returns whether a checkpoint has shown wrong rows, which the current state may still have.
    pub fn has_wrong_state(&self) -> bool {
        self.differing_height.is_some()
    }

    pub fn handle_installed(&mut self) {
        self.differing_height = None;
    }

    /// While `is_queue_busy`, it starts no job, since a move or a download is waiting for the bulk queue.
    pub fn poll(&mut self, catalog: &Catalog, is_queue_busy: bool, now: Micros, outbox: &mut Outbox) {
        self.scans.retain(|height, _| catalog.snapshots.contains_key(height));
        let status = &catalog.roots.status;
        // The state of an installed checkpoint lists that as pending, although its proof came with it.
        let attested_height = (status.pending_height)
            .filter(|height| status.needs_attestation && catalog.roots.find_root(*height).is_none());
        if let Some(snapshot) = attested_height.and_then(|height| catalog.snapshots.get(&height)) {
            let (header, config) = (&snapshot.record.certificate.header, &self.config);
            let scan_time = (status.hashed_bytes / SLOW_SCAN_BYTES_PER_US).min(MAX_BACKUP_DELAY);
            let backup_delay = config.get_backup_export_delay().max(scan_time);
            let size = config.network.committee_size;
            let delay = compute_flush_delay(size, config.id.index, header.eligible, backup_delay);
            self.open_scan(header.height, now.saturating_add(delay));
        }
        // The pending checkpoint comes first, so that no request delays the pruning of logs.
        for (&height, scan) in self.scans.iter_mut().rev() {
            let needs_attestation = attested_height == Some(height);
            match &scan.progress {
                Progress::Scanning(chunks) => {
                    let is_due =
                        scan.is_requested || needs_attestation && outbox.poll_timer(scan.start_at, now);
                    if is_due && !is_queue_busy && !std::mem::replace(&mut self.has_job, true) {
                        let mut rows = catalog.snapshots[&height].select_rows();
                        if scan.bypasses_cache {
                            rows.checkpoint = rows.checkpoint.bypass_cache(DamagePolicy::StopProcess);
                        }
                        let start_key =
                            chunks.last().and_then(|chunk| chunk.end_key.clone()).unwrap_or_default();
                        let chunk_bytes = self.config.tuning.chunk_bytes;
                        outbox.run(JobQueue::Bulk, move || JobResult::Hashed {
                            height,
                            chunks: rows.hash_chunks(start_key, chunk_bytes, STEP_COST_BYTES),
                        });
                    }
                }
                Progress::Complete(_, root) => {
                    if needs_attestation && !std::mem::replace(&mut scan.has_attested, true) {
                        outbox.push(Output::Attest(Attestation::Checkpoint(*root)));
                    }
                    match catalog.roots.find_root(height) {
                        Some(certified) if certified != *root => {
                            tracing::error!(?root, ?certified, "a checkpoint differs from the certified one");
                            scan.progress = Progress::Damaged;
                            let is_current = height >= catalog.installed_height;
                            self.differing_height = self.differing_height.max(is_current.then_some(height));
                        }
                        Some(_) => _ = self.differing_height.take_if(|differing| *differing < height),
                        None => {}
                    }
                }
                Progress::Damaged => {}
            }
        }
    }

    /// Takes the next entries of the manifest at `height`, or `None` if its snapshot is unreadable.
    pub fn handle_job_result(
        &mut self,
        catalog: &Catalog,
        height: Height,
        next_chunks: Option<Vec<ChunkInfo>>,
    ) {
        self.has_job = false;
        let Some((scan, snapshot)) = self.scans.get_mut(&height).zip(catalog.snapshots.get(&height)) else {
            return;
        };
        let (Progress::Scanning(chunks), Some(next_chunks)) = (&mut scan.progress, next_chunks) else {
            return self.mark_damaged(height);
        };
        chunks.extend(next_chunks);
        if is_manifest_complete(chunks) {
            let (manifest, record) = (Manifest::new(std::mem::take(chunks)), &snapshot.record);
            tracing::debug!(%height, size_bytes = manifest.count_bytes(), "hashed a checkpoint");
            let root = CheckpointRoot::new(
                &record.certificate.header,
                &record.scope,
                &record.position,
                manifest.get_root(),
            );
            scan.progress = Progress::Complete(manifest, root);
        }
    }
}
