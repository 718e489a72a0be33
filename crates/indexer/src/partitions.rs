//! The child tables of `entries` in PostgreSQL, where one table holds at most 32 TB.
//!
//! They inherit from it, so an older release's table, with its grants and views, simply is the first partition.
//! That table accepts any entry, so it takes those for which no child can be added.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::IndexError;
use crate::database::Connection;

/// About 3 TB.
pub const DEFAULT_PARTITION_ENTRY_COUNT: u64 = 1 << 33;

/// After a failure to add a child, the next attempt follows after this fraction of a partition.
const ATTEMPTS_PER_PARTITION: u64 = 64;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Partitions {
    /// The start and the end of each child's sequence numbers, in ascending order.
    ranges: Vec<(u64, u64)>,
    #[borsh(skip)]
    retry_sequence: u64,
}

/// Adds the child for `start..end`. Returns the cause if it cannot.
fn add_child(connection: &mut Connection, start: u64, end: u64) -> Result<Option<&'static str>, IndexError> {
    let sql = "SELECT 1 FROM pg_publication_rel WHERE prrelid = 'entries'::regclass";
    if connection.execute_statement(sql, &[])? > 0 {
        return Ok(Some("a publication names table entries, and would omit a new table"));
    }
    let check = format!("sequence >= {start} AND sequence < {end}");
    let is_created = connection.try_create_child("entries", &format!("entries_{start}"), &check)?;
    Ok((!is_created)
        .then_some("a VACUUM or another command has locked table entries, or this role does not own it"))
}

impl Partitions {
    /// Returns the table for new entries from `sequence` on, and the sequence number at which it ends.
    pub fn prepare_table(
        &mut self,
        connection: &mut Connection,
        sequence: u64,
        entry_count: u64,
    ) -> Result<(String, u64), IndexError> {
        if !connection.is_postgres() || sequence < self.retry_sequence {
            return Ok(("entries".to_owned(), u64::MAX));
        }
        let (start, end) = match self.ranges.last() {
            None if sequence < entry_count => return Ok(("entries".to_owned(), entry_count)),
            Some(&(start, end)) if sequence < end => (start, end),
            _ => {
                let end = sequence.saturating_add(entry_count).min(i64::MAX as u64);
                if let Some(cause) = add_child(connection, sequence, end)? {
                    tracing::warn!(
                        "adding no partition for now, since {cause}; that table holds at most 32 TB"
                    );
                    self.retry_sequence = sequence + entry_count / ATTEMPTS_PER_PARTITION;
                    return Ok(("entries".to_owned(), u64::MAX));
                }
                self.ranges.push((sequence, end));
                (sequence, end)
            }
        };
        Ok((format!("entries_{start}"), end))
    }

    /// Returns the start of the oldest child, if it ends by `sequence` and is not the newest.
    pub fn find_empty(&self, sequence: u64) -> Option<u64> {
        if let [(start, end), _, ..] = self.ranges[..] { (end <= sequence).then_some(start) } else { None }
    }

    /// Drops the children that end by `sequence`, up to one that a reader has locked.
    pub fn drop_before(&mut self, connection: &mut Connection, sequence: u64) -> Result<(), IndexError> {
        while let Some(start) = self.find_empty(sequence)
            && connection.try_drop_table(&format!("entries_{start}"))?
        {
            self.ranges.remove(0);
        }
        Ok(())
    }
}
