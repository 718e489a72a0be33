//! The local metadata of flushes and checkpoints, in the current format and in that of release 0.1.0.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::storage::{Partition, Watermarks};
use mojave_types::{Certificate, Height, MoveId, decode, encode};

use crate::history::ChangeHistory;
use crate::message::{ChunkInfo, SnapshotScope};

const METADATA_VERSION: u16 = 2;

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
    /// The state of consensus after the block. Version 1 lacks it.
    pub position: Vec<u8>,
    pub history: ChangeHistory,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StagedBucket {
    pub id: MoveId,
    /// A height at which the move's Stage task was listed.
    pub listed_height: Height,
    /// Complete, or empty if the copy is from version 1, whose chunks differ.
    pub manifest: Vec<ChunkInfo>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Label<Record = Arc<FlushRecord>, Bucket = StagedBucket> {
    Snapshot(Record),
    /// The checkpoint holds these buckets as they were downloaded.
    Staged(Vec<Bucket>),
}

type ScopeV1 = (Height, Vec<Partition>, u64);
type FlushRecordV1 = (ScopeV1, Certificate, u64, Vec<Height>, Vec<Partition>);
type StagedBucketV1 = (MoveId, Height, Option<ScopeV1>, Vec<(Vec<u8>, u32, Digest)>);

fn upgrade_record(record: FlushRecordV1) -> Arc<FlushRecord> {
    let (
        (height, live_partitions, watermark_ms),
        certificate,
        replay_from,
        pinned_heights,
        dropped_partitions,
    ) = record;
    let watermarks = Arc::new(Watermarks { watermark_ms, record_watermarks_ms: Vec::new() });
    let scope = SnapshotScope { height, live_partitions, watermarks };
    let history = ChangeHistory::new(scope.live_partitions.iter().copied(), scope.height);
    let position = Vec::new();
    Arc::new(FlushRecord {
        scope,
        certificate,
        replay_from,
        pinned_heights,
        dropped_partitions,
        position,
        history,
    })
}

fn upgrade_label(label: Label<FlushRecordV1, StagedBucketV1>) -> Label {
    let upgrade_bucket =
        |(id, listed_height, ..): StagedBucketV1| StagedBucket { id, listed_height, manifest: Vec::new() };
    match label {
        Label::Snapshot(record) => Label::Snapshot(upgrade_record(record)),
        Label::Staged(buckets) => Label::Staged(buckets.into_iter().map(upgrade_bucket).collect()),
    }
}

pub fn encode_metadata(value: &impl BorshSerialize) -> Vec<u8> {
    encode(&(METADATA_VERSION, value))
}

/// The store has verified the checksum of `bytes` and the version of its directory.
fn decode_metadata<Old: BorshDeserialize, New: BorshDeserialize>(
    bytes: &[u8],
    upgrade: fn(Old) -> New,
) -> New {
    let result = match bytes.strip_prefix(&1_u16.to_le_bytes()) {
        Some(body) => decode(body).map(upgrade),
        None => decode::<(u16, New)>(bytes).map(|(_, value)| value),
    };
    result.expect("local metadata has the format of its version")
}

pub fn decode_flush_record(bytes: &[u8]) -> Arc<FlushRecord> {
    decode_metadata(bytes, upgrade_record)
}

pub fn decode_label(bytes: &[u8]) -> Label {
    decode_metadata(bytes, upgrade_label)
}
