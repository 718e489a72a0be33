//! Makes a restored state a snapshot, so that validators with an empty disk can download it.

use std::sync::Arc;

use mojave_types::Certificate;
use mojave_types::storage::{ChangeSet, Partition, Watermarks};

use crate::history::ChangeHistory;
use crate::message::SnapshotScope;
use crate::metadata::{FlushRecord, encode_metadata};
use crate::writes::{FLUSH_RECORD_KEY, LocalRow};

/// Returns the row that marks a store as flushed at `certificate`. It follows all other rows.
pub fn build_flush_row(
    certificate: Certificate,
    position: Vec<u8>,
    live_partitions: Vec<Partition>,
    watermark_ms: u64,
) -> Box<dyn ChangeSet> {
    let height = certificate.header.height;
    let record = FlushRecord {
        history: ChangeHistory::new(live_partitions.iter().copied(), height),
        scope: SnapshotScope {
            height,
            live_partitions,
            watermarks: Arc::new(Watermarks { watermark_ms, record_watermarks_ms: Vec::new() }),
        },
        certificate,
        replay_from: 0,
        pinned_heights: Vec::new(),
        dropped_partitions: Vec::new(),
        position,
    };
    Box::new(LocalRow(FLUSH_RECORD_KEY, encode_metadata(&record)))
}
