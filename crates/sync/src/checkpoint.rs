//! Handles to checkpoints, and the blocking reads of their chunks.

use std::sync::{Arc, OnceLock};

use mojave_types::MoveId;
use mojave_types::checkpoint::{ChunkInfo, Manifest};
use mojave_types::storage::{ChangeSet, Job, Partition, SharedReader};

use crate::chunk::{Chunk, KeyRange, Selection};
use crate::metadata::{FlushRecord, Label, encode_metadata};
use crate::sections::SectionSet;
use crate::store::{CheckpointId, DamagePolicy, StateStore};

pub struct Checkpoint {
    pub id: CheckpointId,
    store: Arc<dyn StateStore>,
    /// With one, the reader uses no block cache.
    uncached_policy: Option<DamagePolicy>,
    reader: OnceLock<Option<SharedReader>>,
}

impl Checkpoint {
    pub fn new(store: &Arc<dyn StateStore>, id: CheckpointId) -> Arc<Self> {
        Arc::new(Self { id, store: store.clone(), uncached_policy: None, reader: OnceLock::new() })
    }

    /// Returns another handle, which reads every block from the files.
    pub fn bypass_cache(&self, policy: DamagePolicy) -> Arc<Self> {
        let (id, store) = (self.id, self.store.clone());
        Arc::new(Self { id, store, uncached_policy: Some(policy), reader: OnceLock::new() })
    }

    /// Blocks until the checkpoint is durable.
    pub fn create(store: &Arc<dyn StateStore>, id: CheckpointId, label: &Label) -> Arc<Self> {
        store.create_checkpoint(id, &encode_metadata(label));
        Self::new(store, id)
    }

    /// Ingests `rows`, and blocks until a checkpoint of them alone is durable.
    pub fn create_from_rows(
        store: &Arc<dyn StateStore>,
        id: CheckpointId,
        label: &Label,
        rows: Box<dyn ChangeSet>,
    ) -> Arc<Self> {
        store.ingest_with_checkpoint(rows, id, &encode_metadata(label));
        Self::new(store, id)
    }

    /// Opens the checkpoint at the first call, so only a job may call it. Most are never opened.
    pub fn get_reader(&self) -> Option<&SharedReader> {
        let open_reader = || match self.uncached_policy {
            Some(policy) => self.store.open_uncached_checkpoint(self.id, policy),
            None => self.store.open_checkpoint(self.id),
        };
        self.reader.get_or_init(open_reader).as_ref()
    }

    pub fn delete(self: Arc<Self>) {
        let (store, id) = (self.store.clone(), self.id);
        drop(self);
        store.delete_checkpoint(id);
    }
}

/// The flushed state at one height.
pub struct Snapshot {
    pub record: Arc<FlushRecord>,
    pub checkpoint: Arc<Checkpoint>,
}

impl Snapshot {
    pub fn select_rows(&self) -> ServedRows {
        let scope = &self.record.scope;
        let sections = SectionSet::from_partitions(&scope.live_partitions);
        let selection = Selection::for_snapshot(sections, scope.watermarks.clone());
        ServedRows { checkpoint: self.checkpoint.clone(), selection }
    }
}

/// The rows of one subject that this validator can serve.
#[derive(Clone)]
pub struct ServedRows {
    pub checkpoint: Arc<Checkpoint>,
    pub selection: Selection,
}

impl ServedRows {
    pub fn for_staged_bucket(checkpoint: Arc<Checkpoint>, id: MoveId) -> Self {
        Self { checkpoint, selection: Selection::for_bucket(Partition::for_move(id), Default::default()) }
    }

    /// Returns the entries of the manifest from `start_key` on, until they have cost `max_cost_bytes`. It blocks.
    pub fn hash_chunks(
        &self,
        start_key: Vec<u8>,
        chunk_bytes: usize,
        max_cost_bytes: usize,
    ) -> Option<Vec<ChunkInfo>> {
        let (mut chunks, mut next_key, mut cost_bytes) = (Vec::new(), Some(start_key), 0);
        while let Some(key) = next_key.filter(|_| cost_bytes < max_cost_bytes) {
            let chunk = self.read_chunk(key, chunk_bytes)?;
            chunks.push(chunk.compute_info());
            (next_key, cost_bytes) = (chunk.end_key, cost_bytes + chunk.cost_bytes);
        }
        Some(chunks)
    }

    /// Returns the job that reads the chunk at `index` of `manifest`, which must be that of these rows.
    pub fn prepare_chunk_read(&self, manifest: &Manifest, index: usize) -> Option<Job<Option<Vec<u8>>>> {
        let size_bytes = manifest.get_chunks().get(index)?.size_bytes as usize;
        let (rows, start_key) = (self.clone(), KeyRange::for_chunk(manifest.get_chunks(), index).start);
        Some(Box::new(move || Some(rows.read_chunk(start_key, size_bytes)?.bytes)))
    }

    /// Blocks, and returns `None` if the checkpoint is damaged.
    pub fn read_chunk(&self, start_key: Vec<u8>, target_bytes: usize) -> Option<Chunk> {
        let reader = self.checkpoint.get_reader()?;
        Some(self.selection.read_chunk(&**reader, &KeyRange::starting_at(start_key), target_bytes))
    }
}
