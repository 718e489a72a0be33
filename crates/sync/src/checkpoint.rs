//! Handles to checkpoints, and the blocking reads of their chunks.

use std::sync::{Arc, OnceLock};

use mojave_types::storage::{ChangeSet, SharedReader};

use crate::chunk::{Chunk, KeyRange, Selection};
use crate::metadata::{FlushRecord, Label, encode_metadata};
use crate::store::{CheckpointId, StateStore};

pub struct Checkpoint {
    pub id: CheckpointId,
    store: Arc<dyn StateStore>,
    reader: OnceLock<Option<SharedReader>>,
}

impl Checkpoint {
    pub fn new(store: &Arc<dyn StateStore>, id: CheckpointId) -> Arc<Self> {
        Arc::new(Self { id, store: store.clone(), reader: OnceLock::new() })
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
        self.reader.get_or_init(|| self.store.open_checkpoint(self.id)).as_ref()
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

/// The rows of one subject that this validator can serve.
#[derive(Clone)]
pub struct ServedRows {
    pub checkpoint: Arc<Checkpoint>,
    pub selection: Selection,
}

impl ServedRows {
    /// Blocks, and returns `None` if the checkpoint is damaged.
    pub fn read_chunk(&self, start_key: Vec<u8>, target_bytes: usize) -> Option<Chunk> {
        let reader = self.checkpoint.get_reader()?;
        Some(self.selection.read_chunk(&**reader, &KeyRange::starting_at(start_key), target_bytes))
    }
}
