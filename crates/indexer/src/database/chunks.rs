//! Splits bulk work into statements that each end well within the timeout, at any speed of the link.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::IndexError;

const MIN_CHUNK_SIZE: usize = 64;
/// A tenth of the writer's timeout.
const TARGET_DURATION: Duration = Duration::from_secs(3);
/// A short chunk says little about the link, whose buffers may have absorbed it.
const MAX_GROWTH_FACTOR: f64 = 8.0;

/// The number of items in the next statement.
pub(crate) struct ChunkSize(pub usize);

impl Default for ChunkSize {
    fn default() -> Self {
        Self(MIN_CHUNK_SIZE)
    }
}

impl ChunkSize {
    /// Follows a statement for `item_count` items that took `duration`.
    pub fn adapt(&mut self, item_count: usize, duration: Duration) {
        let factor = TARGET_DURATION.div_duration_f64(duration).min(MAX_GROWTH_FACTOR);
        self.0 = MIN_CHUNK_SIZE.max((item_count as f64 * factor) as usize);
    }
}

/// Calls `run_statement` for consecutive ranges that cover `0..item_count`, each sized by the duration of the last.
pub(crate) fn run_in_chunks(
    item_count: usize,
    mut run_statement: impl FnMut(Range<usize>) -> Result<(), IndexError>,
) -> Result<(), IndexError> {
    let (mut start, mut chunk_size) = (0, ChunkSize::default());
    while start < item_count {
        let (end, started_at) = (item_count.min(start + chunk_size.0), Instant::now());
        run_statement(start..end)?;
        chunk_size.adapt(end - start, started_at.elapsed());
        start = end;
    }
    Ok(())
}
