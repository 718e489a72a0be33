//! The retained snapshots and staged copies, and the rules for deleting them and the log.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::checkpoint::{CertifiedCheckpoint, Manifest};
use mojave_types::planted_bugs::{self, PlantedBug};
use mojave_types::storage::{LogPosition, Partition};
use mojave_types::{Height, Micros, MoveId};

use crate::certified::CertifiedRoots;
use crate::checkpoint::{Checkpoint, ServedRows, Snapshot};
use crate::config::Tuning;
use crate::download::MAX_SMALL_BUCKET_BYTES;
use crate::metadata::{FlushRecord, Label, StagedBucket, decode_label};
use crate::output::{JobQueue, JobResult, Outbox, Output};
use crate::store::{CheckpointId, StateStore};
use crate::writes;

/// The newest snapshots, which are kept with their log for peers that are behind.
const RECENT_SNAPSHOT_COUNT: usize = 2;
/// The checkpoints of staged copies that only a lease keeps.
const MAX_LEASED_CHECKPOINT_COUNT: usize = 1024;
/// The same for large buckets, whose checkpoint retains the tables of the whole store.
const MAX_LEASED_LARGE_CHECKPOINT_COUNT: usize = 32;

/// A bucket as it was downloaded, for validators of this committee that stage it late.
pub struct StagedCopy {
    pub manifest: Manifest,
    pub checkpoint: Arc<Checkpoint>,
    listed_height: Height,
    /// The executed height and the time at which its task was first missing.
    unlisted_since: Option<(Height, Micros)>,
    /// Once only a lease keeps it: the log position from which no replay needs it.
    unused_from: Option<u64>,
}

/// Rows that a manifest root identifies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RootedRows {
    Checkpoint(Height),
    StagedBucket(MoveId),
}

pub struct Catalog {
    store: Arc<dyn StateStore>,
    pub snapshots: BTreeMap<Height, Snapshot>,
    pub copies: BTreeMap<MoveId, StagedCopy>,
    pub roots: CertifiedRoots,
    /// The newest certified checkpoint whose proof was in the store at the start or after the last state sync.
    stored_proof_height: Option<Height>,
    /// Every checkpoint on disk. One that no snapshot or copy uses is deleted.
    checkpoints: BTreeMap<CheckpointId, Arc<Checkpoint>>,
    next_checkpoint_id: CheckpointId,
    /// Partitions that were staged, and are not yet known to be live.
    pub staged_partitions: BTreeSet<Partition>,
    /// When each recent flush completed, and the log position that it needs.
    flush_history: VecDeque<(Micros, u64)>,
    released_before: u64,
    /// The height of the last state sync. Earlier snapshots are of no use to a peer, and may share few tables with it.
    pub installed_height: Height,
}

impl Catalog {
    /// Blocks while it completes a flush that a crash interrupted.
    pub fn open(store: Arc<dyn StateStore>, position: Option<&[u8]>, now: Micros) -> Self {
        let mut catalog = Self {
            snapshots: BTreeMap::new(),
            copies: BTreeMap::new(),
            roots: CertifiedRoots::load(&*store),
            stored_proof_height: None,
            checkpoints: BTreeMap::new(),
            next_checkpoint_id: CheckpointId(0),
            staged_partitions: writes::list_move_partitions(&*store).into_iter().collect(),
            flush_history: VecDeque::new(),
            released_before: 0,
            installed_height: Height(0),
            store: store.clone(),
        };
        let record = writes::read_flush_record(&*store);
        let flushed_height = record.as_ref().map_or(Height(0), |record| record.scope.height);
        for (id, label) in store.list_checkpoints() {
            catalog.next_checkpoint_id = CheckpointId(id.0 + 1);
            let checkpoint = Checkpoint::new(&store, id);
            catalog.checkpoints.insert(id, checkpoint.clone());
            match decode_label(&label) {
                // A copy of the directory, made while it was in use, can have a checkpoint ahead of its store.
                Label::Snapshot(record) if record.scope.height > flushed_height => {}
                Label::Snapshot(record) => catalog.add_snapshot(Snapshot { record, checkpoint }, now),
                Label::Staged(buckets) => catalog.add_copies(buckets, checkpoint),
            }
        }
        if let Some(mut record) = record {
            // A record of version 1 lacks the position.
            position.unwrap_or_default().clone_into(&mut record.position);
            let existing = catalog.snapshots.get(&flushed_height).map(|snapshot| snapshot.checkpoint.clone());
            let snapshot =
                writes::finish_flush(&store, Arc::new(record), existing, catalog.allocate_checkpoint_id());
            catalog.add_snapshot(snapshot, now);
        }
        catalog.stored_proof_height = catalog.find_checkpoint_height();
        catalog
    }

    pub fn allocate_checkpoint_id(&mut self) -> CheckpointId {
        self.next_checkpoint_id.0 += 1;
        CheckpointId(self.next_checkpoint_id.0 - 1)
    }

    /// Returns the record of the state in the store, or `None` at genesis.
    pub fn get_flushed(&self) -> Option<&FlushRecord> {
        self.snapshots.last_key_value().map(|(_, snapshot)| &*snapshot.record)
    }

    pub fn get_flushed_height(&self) -> Height {
        self.get_flushed().map_or(Height(0), |record| record.scope.height)
    }

    pub fn has_checkpoint(&self, id: CheckpointId) -> bool {
        self.checkpoints.contains_key(&id)
    }

    /// Returns the heights of the snapshots that are always kept, newest first.
    fn list_recent_heights(&self) -> impl Iterator<Item = Height> + '_ {
        self.snapshots
            .range(self.installed_height..)
            .rev()
            .take(RECENT_SNAPSHOT_COUNT)
            .map(|(height, _)| *height)
    }

    pub fn add_snapshot(&mut self, snapshot: Snapshot, now: Micros) {
        self.checkpoints.insert(snapshot.checkpoint.id, snapshot.checkpoint.clone());
        self.flush_history.push_back((now, snapshot.record.replay_from));
        self.snapshots.insert(snapshot.record.scope.height, snapshot);
    }

    pub fn add_installed_snapshot(&mut self, snapshot: Snapshot, now: Micros) {
        self.installed_height = snapshot.record.scope.height;
        self.add_snapshot(snapshot, now);
        self.stored_proof_height = self.find_checkpoint_height();
    }

    /// Returns the height of the newest certified checkpoint that this validator holds.
    pub fn find_checkpoint_height(&self) -> Option<Height> {
        self.roots.iter_held(&self.snapshots).next().map(|(root, _)| root.height)
    }

    pub fn describe_checkpoint(&self, height: Height) -> Option<CertifiedCheckpoint> {
        self.roots.describe_checkpoint(&self.snapshots, height)
    }

    /// Buckets with equal rows have one root, and any of them serves for the others.
    pub fn find_rooted_rows(&self, manifest_root: Digest) -> Option<RootedRows> {
        let mut roots = self.roots.iter_held(&self.snapshots).map(|(root, _)| root);
        let checkpoint = roots.find(|root| root.manifest_root == manifest_root);
        checkpoint.map(|root| RootedRows::Checkpoint(root.height)).or_else(|| {
            let (id, _) = self.copies.iter().rfind(|(_, copy)| copy.manifest.get_root() == manifest_root)?;
            Some(RootedRows::StagedBucket(*id))
        })
    }

    pub fn select_rooted_rows(&self, rows: RootedRows) -> Option<ServedRows> {
        Some(match rows {
            RootedRows::Checkpoint(height) => self.snapshots.get(&height)?.select_rows(),
            RootedRows::StagedBucket(id) => {
                ServedRows::for_staged_bucket(self.copies.get(&id)?.checkpoint.clone(), id)
            }
        })
    }

    /// Returns the highest height from which a replay may need the copy of the bucket `id`, if that from the checkpoint does.
    pub fn find_last_replay_start(&self, id: MoveId) -> Option<Height> {
        let copy = self.copies.get(&id)?;
        let height = copy.unlisted_since.map_or(Height::MAX, |(height, _)| height.max(copy.listed_height));
        (self.find_replay_height()? < height).then(|| height - 1)
    }

    pub fn find_durable_checkpoint_height(&self) -> Option<Height> {
        self.roots.find_durable_height(&self.snapshots, self.stored_proof_height)
    }

    /// Returns the height from which the disk must reproduce every block, or `None` before the shard's first checkpoint.
    pub fn find_replay_height(&self) -> Option<Height> {
        let status = &self.roots.status;
        self.find_durable_checkpoint_height()
            .or(status.certified_height.or(status.pending_height).and(Some(Height(0))))
    }

    /// Returns the oldest height whose log and staged copies are kept without a lease.
    fn get_retained_height(&self) -> Height {
        self.list_recent_heights().chain(self.find_replay_height()).min().unwrap_or_default()
    }

    /// Returns the log position from which the log is kept without a lease.
    pub fn get_retained_position(&self) -> u64 {
        self.get_replay_position(self.get_retained_height())
    }

    pub fn get_replay_position(&self, height: Height) -> u64 {
        self.snapshots.get(&height).map_or(0, |snapshot| snapshot.record.replay_from)
    }

    pub fn add_copies(&mut self, buckets: Vec<StagedBucket>, checkpoint: Arc<Checkpoint>) {
        self.checkpoints.insert(checkpoint.id, checkpoint.clone());
        for StagedBucket { id, listed_height, manifest } in buckets {
            let copy = StagedCopy {
                manifest: Manifest::new(manifest),
                checkpoint: checkpoint.clone(),
                listed_height,
                unlisted_since: None,
                unused_from: None,
            };
            self.copies.insert(id, copy);
        }
    }

    /// Notes which Stage tasks are listed at `executed_height`.
    pub fn observe_stage_tasks(
        &mut self,
        is_listed: impl Fn(MoveId) -> bool,
        executed_height: Height,
        now: Micros,
    ) {
        for (id, copy) in &mut self.copies {
            copy.unlisted_since =
                (!is_listed(*id)).then(|| copy.unlisted_since.unwrap_or((executed_height, now)));
        }
    }

    /// A restart loses the height in `unlisted_since`. Given the tasks of the flushed height, this lowers it to that of the
    /// oldest recent snapshot, except for a bucket that became live after that snapshot.
    pub fn recover_unlisted_heights(&mut self) {
        let scopes: Vec<_> =
            self.list_recent_heights().map(|height| &self.snapshots[&height].record.scope).collect();
        // The replay from a checkpoint may need a bucket whose move was aborted later.
        let ([newest, .., oldest], None) = (&scopes[..], self.find_replay_height()) else { return };
        for (id, copy) in &mut self.copies {
            let [is_live, was_live] = [newest, oldest]
                .map(|scope| scope.live_partitions.binary_search(&Partition::for_move(*id)).is_ok());
            if let Some((height, _)) = copy.unlisted_since.as_mut().filter(|_| was_live || !is_live) {
                *height = oldest.height;
            }
        }
    }

    /// Forgets a copy once the checkpoint and every recent snapshot are past its task, so that a laggard can sync past it instead.
    /// A task may also be missing because a replay has not reached it yet, which `listed_height` covers.
    /// With `has_leases`, the newest copies stay for as long as the log whose replay needs them.
    pub fn release_copies(
        &mut self,
        has_leases: bool,
        archiver_leases: &[RootedRows],
        tuning: &Tuning,
        now: Micros,
    ) {
        let oldest_height = self.get_retained_height();
        let replay_from = self.get_replay_position(oldest_height);
        let (mut leased_bytes, mut leased_ids, mut released_ids) = (0, BTreeSet::new(), BTreeSet::new());
        let mut large_ids = BTreeSet::new();
        for (id, copy) in self.copies.iter_mut().rev() {
            let is_recent = copy.unlisted_since.is_none_or(|(height, time)| {
                oldest_height < height.max(copy.listed_height)
                    || now.saturating_sub(time) < tuning.min_retention
            });
            if is_recent || archiver_leases.contains(&RootedRows::StagedBucket(*id)) {
                continue;
            }
            leased_bytes += copy.manifest.count_bytes();
            leased_ids.insert(copy.checkpoint.id);
            large_ids
                .extend((copy.manifest.count_bytes() > MAX_SMALL_BUCKET_BYTES).then_some(copy.checkpoint.id));
            let is_leased = has_leases
                && self.released_before < *copy.unused_from.get_or_insert(replay_from)
                && leased_bytes <= tuning.max_leased_log_bytes
                && leased_ids.len() <= MAX_LEASED_CHECKPOINT_COUNT
                && large_ids.len() <= MAX_LEASED_LARGE_CHECKPOINT_COUNT;
            released_ids.extend((!is_leased).then_some(*id));
        }
        self.copies.retain(|id, _| !released_ids.contains(id));
    }

    /// Forgets the snapshots that are neither recent, a current checkpoint, pinned by the last flush, nor in `used_heights`.
    pub fn release_snapshots(&mut self, mut used_heights: BTreeSet<Height>) {
        used_heights.extend(self.list_recent_heights());
        used_heights.extend(self.get_flushed().iter().flat_map(|record| &record.pinned_heights));
        used_heights.extend(self.roots.list_retained_heights(self.find_durable_checkpoint_height()));
        self.snapshots.retain(|height, _| used_heights.contains(height));
        self.roots.remove_unused_proofs(&self.snapshots);
    }

    /// The jobs follow every read of these checkpoints on the same queue.
    pub fn delete_unused_checkpoints(&mut self, outbox: &mut Outbox) {
        let snapshot_ids = self.snapshots.values().map(|snapshot| snapshot.checkpoint.id);
        let used_ids: BTreeSet<_> =
            snapshot_ids.chain(self.copies.values().map(|copy| copy.checkpoint.id)).collect();
        for (_, checkpoint) in self.checkpoints.extract_if(.., |id, _| !used_ids.contains(id)) {
            outbox.run(JobQueue::Bulk, || {
                checkpoint.delete();
                JobResult::Deleted
            });
        }
    }

    /// Deletes what aborted moves left behind. Execution uses a partition only after its copy exists, and the
    /// copy outlives the flush that makes it live, so one without a task, a copy or that flush is unused.
    pub fn delete_orphaned_partitions(
        &mut self,
        listed_ids: impl Iterator<Item = MoveId>,
        outbox: &mut Outbox,
    ) {
        let Some(record) = self.snapshots.last_key_value().map(|(_, snapshot)| snapshot.record.clone())
        else {
            return;
        };
        self.staged_partitions
            .retain(|partition| record.scope.live_partitions.binary_search(partition).is_err());
        let used: BTreeSet<_> =
            listed_ids.chain(self.copies.keys().copied()).map(Partition::for_move).collect();
        let orphans: Vec<_> =
            self.staged_partitions.extract_if(.., |partition| !used.contains(partition)).collect();
        if !orphans.is_empty() {
            let store = self.store.clone();
            outbox.run(JobQueue::Bulk, move || {
                store.delete_partitions(&orphans);
                JobResult::Deleted
            });
        }
    }

    /// Releases the log that neither the checkpoint nor a recent snapshot needs, except for its last `leased_bytes`.
    pub fn release_log(&mut self, leased_bytes: u64, tuning: &Tuning, now: Micros, outbox: &mut Outbox) {
        let is_old = |(time, _): &(Micros, u64)| now.saturating_sub(*time) >= tuning.min_retention;
        while self.flush_history.get(1).is_some_and(is_old) {
            self.flush_history.pop_front();
        }
        let Some(&(_, old_position)) = self.flush_history.front().filter(|flush| is_old(flush)) else {
            return;
        };
        let replay_height = self
            .find_replay_height()
            .filter(|_| !planted_bugs::is_selected(PlantedBug::LogPrunedBehindSnapshot));
        let before = (self.list_recent_heights().chain(replay_height))
            .map(|height| self.get_replay_position(height))
            .fold(old_position, u64::min)
            .saturating_sub(leased_bytes);
        if before > self.released_before {
            self.released_before = before;
            outbox.push(Output::ReleaseLog { before: LogPosition(before) });
        }
    }
}
