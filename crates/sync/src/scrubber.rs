//! Verifies in the background that this disk has what reproduces its blocks: the certified checkpoint, and the buckets that were
//! staged since. Only f+1 validators hash a checkpoint to certify it, and nothing else reads most of its rows.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use mojave_types::{Height, Micros, MoveId, Network};

use crate::catalog::{Catalog, RootedRows};
use crate::config::Config;
use crate::hasher::Hasher;
use crate::output::{JobQueue, JobResult, Outbox};
use crate::store::DamagePolicy;

/// The chunks that one job reads, so that no other job waits long on the bulk queue.
const STEP_CHUNK_COUNT: usize = 32;
/// A validator hashes one of this many checkpoints.
const CHECKPOINTS_PER_HASH: u64 = 8;
/// After a start on a flushed state, it also hashes the stored checkpoint, and the first one that has the later tables.
const INITIAL_HASH_COUNT: u64 = 2;

pub struct Scrubber {
    config: Arc<Config>,
    /// No timer is set for it, since a shell also polls an idle validator.
    next_pass_at: Micros,
    /// What the current pass has yet to verify, each with the index of its next chunk.
    unverified: VecDeque<(RootedRows, usize)>,
    has_job: bool,
    initial_hash_count: u64,
    /// The newest certified checkpoint, and how many this process has held.
    newest_checkpoint: (Option<Height>, u64),
    /// The newest certified checkpoint that was not on the disk, although no later one had replaced it.
    missing_height: Option<Height>,
    damaged_buckets: BTreeSet<MoveId>,
}

/// Returns the durable checkpoint and the newest certified one.
fn list_current_heights(catalog: &Catalog) -> BTreeSet<Height> {
    catalog.find_durable_checkpoint_height().into_iter().chain(catalog.find_checkpoint_height()).collect()
}

/// Returns the height of the certified checkpoint if the disk should have it, and does not. A restored state still names that
/// of the previous generation. A new member starts from the pending one, with which the previous committee has ended.
fn find_missing_height(catalog: &Catalog, network: &Network) -> Option<Height> {
    let (status, flushed) = (&catalog.roots.status, &catalog.get_flushed()?.certificate.header);
    status.certified_height.filter(|height| {
        flushed.epoch >= network.get_first_epoch()
            && status.pending_height.is_none()
            && (Height(1)..=flushed.height).contains(height)
            && !catalog.snapshots.contains_key(height)
            && catalog.find_checkpoint_height() < Some(*height)
    })
}

impl Scrubber {
    pub fn new(config: Arc<Config>, flushed_height: Height) -> Self {
        Self {
            config,
            next_pass_at: 0,
            unverified: VecDeque::new(),
            has_job: false,
            initial_hash_count: if flushed_height > Height(0) { INITIAL_HASH_COUNT } else { 0 },
            newest_checkpoint: (None, 0),
            missing_height: None,
            damaged_buckets: BTreeSet::new(),
        }
    }

    pub fn is_pass_due(&self, now: Micros) -> bool {
        self.next_pass_at <= now && self.unverified.is_empty()
    }

    /// Returns the height that a durable checkpoint must exceed to make the known damage harmless, or `None` without any.
    pub fn find_damaged_height(&self, catalog: &Catalog, hasher: &Hasher) -> Option<Height> {
        let missing_height =
            self.missing_height.filter(|height| catalog.find_durable_checkpoint_height() < Some(*height));
        let checkpoints =
            list_current_heights(catalog).into_iter().filter(|height| hasher.is_damaged(*height));
        let buckets = self.damaged_buckets.iter().filter_map(|id| catalog.find_last_replay_start(*id));
        checkpoints.chain(buckets).chain(missing_height).max()
    }

    /// While `is_queue_busy`, it starts no job.
    pub fn poll(
        &mut self,
        catalog: &Catalog,
        hasher: &mut Hasher,
        is_queue_busy: bool,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        self.damaged_buckets.retain(|id| catalog.copies.contains_key(id));
        if let Some(height) = find_missing_height(catalog, &self.config.network)
            && self.missing_height.replace(height) != Some(height)
        {
            tracing::error!(%height, "the certified checkpoint is missing");
        }
        let (previous_height, count) = self.newest_checkpoint;
        if let Some(height) =
            catalog.find_checkpoint_height().filter(|height| Some(*height) != previous_height)
        {
            self.newest_checkpoint = (Some(height), count + 1);
            let has_turn = (count + u64::from(self.config.id.index.0)).is_multiple_of(CHECKPOINTS_PER_HASH);
            let follows_damage =
                hasher.has_wrong_state() || previous_height.is_some_and(|height| hasher.is_damaged(height));
            if count < self.initial_hash_count || has_turn || follows_damage {
                hasher.request_manifest(height);
            }
        }
        if self.is_pass_due(now) {
            self.next_pass_at = now.saturating_add(self.config.tuning.scrub_interval);
            let buckets = catalog.copies.keys().filter(|id| catalog.find_last_replay_start(**id).is_some());
            let rows = (list_current_heights(catalog).into_iter().map(RootedRows::Checkpoint))
                .chain(buckets.map(|id| RootedRows::StagedBucket(*id)));
            self.unverified = rows.map(|rows| (rows, 0)).collect();
        }
        while !self.has_job
            && !is_queue_busy
            && let Some(&(rows, first_index)) = self.unverified.front()
        {
            self.has_job = start_job(rows, first_index, catalog, hasher, outbox).is_some();
            self.unverified.pop_front_if(|_| !self.has_job);
        }
    }

    pub fn handle_job_result(&mut self, is_intact: bool, hasher: &mut Hasher) {
        self.has_job = false;
        let Some((rows, first_index)) = self.unverified.pop_front() else { return };
        match rows {
            _ if is_intact => self.unverified.push_front((rows, first_index + STEP_CHUNK_COUNT)),
            RootedRows::Checkpoint(height) => hasher.mark_damaged(height),
            RootedRows::StagedBucket(id) => {
                tracing::error!(?id, "the copy of a staged bucket is damaged");
                self.damaged_buckets.insert(id);
            }
        }
    }
}

/// Starts the comparison of the chunks from `first_index` on with their manifest. Returns `None` if none is left, or if the
/// manifest is yet to be computed, which verifies the checkpoint too.
fn start_job(
    rows: RootedRows,
    first_index: usize,
    catalog: &Catalog,
    hasher: &mut Hasher,
    outbox: &mut Outbox,
) -> Option<()> {
    let mut served = catalog.select_rooted_rows(rows)?;
    served.checkpoint = served.checkpoint.bypass_cache(DamagePolicy::StopProcess);
    if let RootedRows::Checkpoint(height) = rows {
        hasher.bypass_cache(height);
    }
    let manifest = hasher.request_rooted_manifest(rows, catalog)?;
    let chunks = manifest.get_chunks().iter().enumerate().skip(first_index).take(STEP_CHUNK_COUNT);
    let reads: Vec<_> = chunks
        .filter_map(|(index, chunk)| Some((chunk.clone(), served.prepare_chunk_read(manifest, index)?)))
        .collect();
    (!reads.is_empty()).then(|| {
        outbox.run(JobQueue::Bulk, || JobResult::Scrubbed {
            is_intact: reads
                .into_iter()
                .all(|(chunk, read)| read().is_some_and(|bytes| chunk.matches(&bytes))),
        })
    })
}
