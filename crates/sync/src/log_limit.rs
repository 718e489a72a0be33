//! The limit on the log that a validator retains beyond what consensus needs.
//!
//! No peer can make a validator retain more of the log than its free space allows. The replicated schedule of checkpoints
//! counts only committed inputs, but a log also holds the batches of vertices that never commit, and rounds without a block.
//! So each validator measures its own log, and orders what releases it.

use mojave_types::storage::LogPosition;

use crate::catalog::Catalog;

/// The limit in checkpoint intervals. It is above 1, so that the replicated schedule acts first on committed inputs.
const MAX_INTERVAL_COUNT: u64 = 2;
/// The limit is at most this fraction of the spare disk space, since the release takes about three snapshots.
const SPARE_SPACE_DIVISOR: u64 = 4;
/// The limit is at least this fraction of the interval, which bounds the hashing per released byte.
const MIN_INTERVAL_DIVISOR: u64 = 8;

/// The part of the log that the newest decision does not need, without what leases retain.
#[derive(Default)]
pub struct LogExcess {
    /// What only a new checkpoint releases.
    pub checkpoint_bytes: u64,
    /// What further snapshots release: one stores the proof of the certified checkpoint, and the newest two are kept.
    pub snapshot_bytes: u64,
}

impl LogExcess {
    /// `horizon` is the first position that the newest decision needs.
    pub fn measure(catalog: &Catalog, horizon: LogPosition) -> Self {
        let checkpoint_position = match catalog.roots.status.certified_height {
            Some(height) if height > catalog.get_flushed_height() => return Self::default(),
            Some(height) => catalog.get_replay_position(height),
            // The log is kept for the first checkpoint, which its attestations certify without further blocks.
            None if catalog.find_replay_height().is_some() => 0,
            None => horizon.0,
        };
        Self {
            checkpoint_bytes: horizon.0.saturating_sub(checkpoint_position),
            snapshot_bytes: checkpoint_position.saturating_sub(catalog.get_retained_position()),
        }
    }
}

/// Returns the limit on each part of [`LogExcess`]. `interval_bytes` is that of the replicated schedule, and `spare_bytes`
/// is the free space that the log may still take.
pub fn compute_log_limit(interval_bytes: u64, spare_bytes: u64) -> u64 {
    (spare_bytes / SPARE_SPACE_DIVISOR)
        .clamp(interval_bytes / MIN_INTERVAL_DIVISOR, interval_bytes.saturating_mul(MAX_INTERVAL_COUNT))
}
