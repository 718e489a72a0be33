//! Splits bulk work into statements that each end well within the timeout, at any speed of the link.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::IndexError;

const MIN_CHUNK_SIZE: usize = 64;
/// A tenth of the writer's timeout.
const TARGET_DURATION: Duration = Duration::from_secs(3);
/// A short chunk says little about the link, whose buffers may have absorbed it.
const MAX_GROWTH_FACTOR: f64 = 8.0;

/// Calls `run_statement` for consecutive ranges that cover `0..item_count`, each sized by the duration of the last.
pub(crate) fn run_in_chunks(
    item_count: usize,
    mut run_statement: impl FnMut(Range<usize>) -> Result<(), IndexError>,
) -> Result<(), IndexError> {
    let (mut start, mut chunk_size) = (0, MIN_CHUNK_SIZE);
    while start < item_count {
        let (end, started_at) = (item_count.min(start + chunk_size), Instant::now());
        run_statement(start..end)?;
        let factor = TARGET_DURATION.div_duration_f64(started_at.elapsed()).min(MAX_GROWTH_FACTOR);
        (start, chunk_size) = (end, MIN_CHUNK_SIZE.max((chunk_size as f64 * factor) as usize));
    }
    Ok(())
}
