//! Decides whether an entry is known not to precede any skipped block.
//!
//! Ledger times do not order the blocks of two shards, whose clocks may differ. Row 2 of table `progress` has a number of
//! gaps, and for each shard a height at or above every block that was certified when those gaps were found.

use std::collections::BTreeMap;

use foldhash::HashSet;
use mojave_types::{Height, Step, decode, encode};

use crate::database::{Connection, Parameter};
use crate::entries::{IndexedEntry, read_entry_range};
use crate::progress::Progress;
use crate::{Gap, IndexError};

const PAGE_SIZE: u64 = 1000;
/// The most entries before an entry that are searched for requests that it follows.
const MAX_SEARCHED_ENTRY_COUNT: u64 = 1_000_000;

/// Returns the heights of row 2, unless a gap was found after they were read.
fn load_gap_bounds(
    connection: &mut Connection,
    progress: &Progress,
) -> Result<Option<Vec<Height>>, IndexError> {
    let sql = "SELECT state FROM progress WHERE id = 2 AND revision = $1";
    let gap_count = Parameter::from_unsigned(progress.cut.gaps.len() as u64);
    Ok(connection.query_rows(sql, &[gap_count], |row| Ok(decode(row.get_bytes(0)?)?))?.pop())
}

pub(crate) fn save_gap_bounds(
    connection: &mut Connection,
    gap_count: usize,
    heights: &[Height],
) -> Result<(), IndexError> {
    let sql = "INSERT INTO progress VALUES (2, $1, $2) ON CONFLICT (id) DO UPDATE SET revision = $1, state = $2 \
               WHERE progress.revision < $1";
    let parameters = [Parameter::from_unsigned(gap_count as u64), Parameter::Bytes(&encode(&heights))];
    connection.execute_statement(sql, &parameters).map(drop)
}

/// Returns whether `target` was certified after `gaps` were found, or a chain of requests and their receipts leads from
/// the end of each to `target`.
pub(crate) fn is_after_gaps(
    connection: &mut Connection,
    progress: &Progress,
    target: &IndexedEntry,
    gaps: &[Gap],
) -> Result<bool, IndexError> {
    let bounds = load_gap_bounds(connection, progress)?.unwrap_or_default();
    if bounds.get(target.shard.index()).is_some_and(|bound| target.height > *bound) {
        return Ok(true);
    }
    // The highest block of each shard that is known to precede `target`, and the requests of the receipts up to there.
    let (mut heights, mut keys) = (BTreeMap::from([(target.shard, target.height)]), HashSet::default());
    let (start, mut end) = (target.sequence.saturating_sub(MAX_SEARCHED_ENTRY_COUNT), target.sequence);
    let mut searched_heights = heights.clone();
    while let Some(gap) = gaps.iter().find(|gap| heights.get(&gap.shard) <= Some(&gap.last_height)) {
        if end == start || searched_heights.get(&gap.shard).is_some_and(|height| *height < gap.first_height) {
            return Ok(false);
        }
        let page = end.saturating_sub(PAGE_SIZE).max(start)..end;
        end = page.start;
        for IndexedEntry { shard, height, entry, .. } in read_entry_range(connection, page)?.into_iter().rev()
        {
            searched_heights.insert(shard, height);
            match entry.step {
                Step::Receipt(_) if heights.contains_key(&shard) => _ = keys.insert(entry.key),
                Step::Request { .. } if keys.remove(&entry.key) => _ = heights.entry(shard).or_insert(height),
                _ => {}
            }
        }
    }
    Ok(true)
}
