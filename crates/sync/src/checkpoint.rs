//! Checkpoints and the local metadata that describes them.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::{ChangeSet, Partition, SharedReader};
use mojave_types::{Certificate, Height, MoveId, decode, encode};

use crate::chunk::Selection;
use crate::{CheckpointId, Manifest, SnapshotScope, StateStore};

/// The format of a checkpoint's metadata.
const METADATA_VERSION: u16 = 1;

/// What a flush stores with its rows. It differs between validators, so no snapshot includes it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct FlushRecord {
    pub scope: SnapshotScope,
    pub certificate: Certificate,
    pub replay_from: u64,
    /// The snapshots of the Export tasks at this height.
    pub pinned_heights: Vec<Height>,
    /// They are deleted after the flush, and again at each start.
    pub dropped_partitions: Vec<Partition>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StagedBucket {
    pub id: MoveId,
    /// A height at which the move's Stage task was listed.
    pub listed_height: Height,
    pub manifest: Arc<Manifest>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Label {
    Snapshot(Arc<FlushRecord>),
    /// The checkpoint holds these buckets as they were downloaded.
    Staged(Vec<StagedBucket>),
}

pub fn encode_metadata(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(METADATA_VERSION, value))
}

/// The store has verified the checksum of `bytes` and the version of its directory.
pub fn decode_metadata<T: BorshDeserialize>(bytes: &[u8]) -> T {
    decode::<(u16, T)>(bytes).expect("local metadata was written in this format version").1
}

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

impl Snapshot {
    pub fn select_rows(&self) -> Selection {
        let scope = &self.record.scope;
        Selection {
            partitions: scope.live_partitions.as_slice().into(),
            watermark_ms: scope.watermark_ms,
            omitted_prefix: Vec::new(),
        }
    }
}
