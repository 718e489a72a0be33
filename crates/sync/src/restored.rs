//! Makes a restored state a snapshot, so that validators with an empty disk can download it.

use mojave_types::Certificate;
use mojave_types::storage::ChangeSet;

use crate::history::ChangeHistory;
use crate::message::SnapshotScope;
use crate::metadata::{FlushRecord, encode_metadata};
use crate::writes::{FLUSH_RECORD_KEY, LocalRow};

/// Returns the row that marks a store as flushed at `certificate`. It follows all other rows.
pub fn build_flush_row(
    certificate: Certificate,
    position: Vec<u8>,
    scope: SnapshotScope,
) -> Box<dyn ChangeSet> {
    let record = FlushRecord {
        history: ChangeHistory::new(scope.live_partitions.iter().copied(), scope.height),
        scope,
        certificate,
        replay_from: 0,
        pinned_heights: Vec::new(),
        dropped_partitions: Vec::new(),
        position,
    };
    Box::new(LocalRow(FLUSH_RECORD_KEY, encode_metadata(&record)))
}
