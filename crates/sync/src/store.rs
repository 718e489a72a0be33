//! What snapshots need from a state store. `mojave-storage` implements it on disk and in memory.
//!
//! Every method may block and is durable when it returns. An implementation stops the process on an I/O error.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::storage::{ChangeSet, Partition, SharedReader, StateReader, Watermarks};

/// Names a checkpoint within one store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckpointId(pub u64);

/// What a reader does at a block with a wrong checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamagePolicy {
    /// The current state may have the same table, so the next start treats the disk as lost.
    StopProcess,
    /// The read returns no further row. The caller must verify the result by its digest.
    EndRead,
}

/// Rows that change only by sorted ingestion.
pub trait RowStore: StateReader {
    /// Applies all of `runs` atomically. Their key ranges must not overlap. A run may read this store.
    fn ingest(&self, runs: Vec<Box<dyn ChangeSet>>);
}

/// The flushed state of one validator.
pub trait StateStore: RowStore {
    /// Deletes every row of `partitions`.
    fn delete_partitions(&self, partitions: &[Partition]);
    /// Allows the deletion of the expired rows of `live_partitions` (ascending).
    /// Checkpoints are not affected. The permission ends with a restart or a replacement.
    fn allow_expiry(&self, live_partitions: &[Partition], watermarks: &Watermarks);
    /// While `is_urgent`, a deferrable ingestion does not pause, including a running one. It does not block.
    fn set_flush_urgency(&self, is_urgent: bool);

    /// Atomically saves an immutable copy of all rows, with `label`, under an unused `id`.
    fn create_checkpoint(&self, id: CheckpointId, label: &[u8]);
    /// Ingests `rows`, and then atomically saves a checkpoint of them alone, with `label`, under an unused `id`.
    /// It is much cheaper than a checkpoint of all rows.
    fn ingest_with_checkpoint(&self, rows: Box<dyn ChangeSet>, id: CheckpointId, label: &[u8]);
    /// Returns each checkpoint with its label, in ascending order of id.
    fn list_checkpoints(&self) -> Vec<(CheckpointId, Vec<u8>)>;
    /// Returns a reader of the checkpoint, which must not be used after the checkpoint's deletion.
    fn open_checkpoint(&self, id: CheckpointId) -> Option<SharedReader>;
    /// Like [`Self::open_checkpoint`], but the reader uses no block cache, which would hide damage to the files.
    fn open_uncached_checkpoint(&self, id: CheckpointId, _policy: DamagePolicy) -> Option<SharedReader> {
        self.open_checkpoint(id)
    }
    fn delete_checkpoint(&self, id: CheckpointId);

    /// Returns a second set of rows, which state sync changes. It starts as a copy of this store unless the previous
    /// call, also before a restart, had the same `id`. Handles for another `id` must not be used any more.
    fn open_replacement(&self, id: &Digest) -> Arc<dyn RowStore>;
    /// Atomically makes the open replacement the contents of this store. Checkpoints are kept.
    fn commit_replacement(&self);
    /// Deletes the replacement, if there is one.
    fn discard_replacement(&self);
}

/// Returns the smallest key in `start..end`.
pub fn find_first_key(reader: &dyn StateReader, start: &[u8], end: &[u8]) -> Option<Vec<u8>> {
    let mut first_key = None;
    reader.scan(start, end, &mut |key, _| {
        first_key = Some(key.to_vec());
        false
    });
    first_key
}
