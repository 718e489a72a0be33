//! Checkpoints and the local metadata that describes them.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::{Partition, SharedReader};
use mojave_types::{Certificate, FORMAT_VERSION, Height, MoveId, encode};

use crate::chunk::{ChunkRows, Selection};
use crate::{CheckpointId, Manifest, SnapshotScope, StateStore, Subject};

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
    /// The checkpoint has no rows. Each of these buckets has one chunk, and the chunks follow the label in this order.
    Chunks(Vec<StagedBucket>),
}

pub fn encode_metadata(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(FORMAT_VERSION, value))
}

/// Removes the metadata from the start of `bytes`. The store has verified their checksum and format version.
pub fn decode_metadata<T: BorshDeserialize>(bytes: &mut &[u8]) -> T {
    <(u16, T)>::deserialize(bytes).expect("local metadata was written in this format version").1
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

    /// Saves `buckets` with the only chunk of each. It needs two syncs and one file, where a checkpoint of the
    /// store needs about eight syncs and a link to every table. It blocks.
    pub fn save_chunks(
        store: &Arc<dyn StateStore>,
        id: CheckpointId,
        buckets: Vec<StagedBucket>,
        chunks: &[&[u8]],
    ) -> Arc<Self> {
        let label = encode_metadata(&Label::Chunks(buckets));
        store.create_empty_checkpoint(id, &[&[&label[..]], chunks].concat());
        Self::new(store, id)
    }

    fn open_reader(&self) -> Option<SharedReader> {
        let label = self.store.read_label(self.id)?;
        let mut chunks = label.as_slice();
        let Label::Chunks(buckets) = decode_metadata(&mut chunks) else {
            return self.store.open_checkpoint(self.id);
        };
        let take_chunk = |bucket: StagedBucket| {
            let bytes = chunks.split_off(..bucket.manifest.chunks.first()?.size_bytes as usize)?;
            Some((Subject::Move(bucket.id), Arc::new(bytes.to_vec())))
        };
        Some(Arc::new(ChunkRows(buckets.into_iter().map(take_chunk).collect::<Option<_>>()?)))
    }

    /// Opens the checkpoint at the first call, so only a job may call it. Most are never opened.
    pub fn get_reader(&self) -> Option<&SharedReader> {
        self.reader.get_or_init(|| self.open_reader()).as_ref()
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
