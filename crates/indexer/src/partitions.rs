//! The child tables of `entries` in PostgreSQL, where one table holds at most 32 TB.
//!
//! They inherit from it, so an older release's table, with its grants and views, simply is the first partition.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::IndexError;
use crate::database::Connection;

/// About 3 TB.
pub const DEFAULT_PARTITION_ENTRY_COUNT: u64 = 1 << 33;

/// The start and the end of each child's sequence numbers, in ascending order.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Partitions(Vec<(u64, u64)>);

impl Partitions {
    /// Returns the table for new entries from `sequence` on, and the sequence number at which it ends.
    pub fn prepare_table(
        &mut self,
        connection: &mut Connection,
        sequence: u64,
        entry_count: u64,
    ) -> Result<(String, u64), IndexError> {
        if !connection.is_postgres() {
            return Ok(("entries".to_owned(), u64::MAX));
        }
        let (start, end) = match self.0.last() {
            None if sequence < entry_count => return Ok(("entries".to_owned(), entry_count)),
            Some(&(start, end)) if sequence < end => (start, end),
            _ => {
                let end = sequence.saturating_add(entry_count).min(i64::MAX as u64);
                // `INHERITS` in the first statement would log a notice for each column.
                let sql = format!(
                    "CREATE TABLE entries_{sequence} (LIKE entries INCLUDING INDEXES, \
                     CHECK (sequence >= {sequence} AND sequence < {end}))"
                );
                connection.execute_statement(&sql, &[])?;
                connection
                    .execute_statement(&format!("ALTER TABLE entries_{sequence} INHERIT entries"), &[])?;
                self.0.push((sequence, end));
                (sequence, end)
            }
        };
        Ok((format!("entries_{start}"), end))
    }

    /// Returns the start of the oldest child, if it ends by `sequence` and is not the newest.
    pub fn find_empty(&self, sequence: u64) -> Option<u64> {
        if let [(start, end), _, ..] = self.0[..] { (end <= sequence).then_some(start) } else { None }
    }

    /// Drops the children that end by `sequence`, up to one that a reader has locked.
    pub fn drop_before(&mut self, connection: &mut Connection, sequence: u64) -> Result<(), IndexError> {
        while let Some(start) = self.find_empty(sequence)
            && connection.try_drop_table(&format!("entries_{start}"))?
        {
            self.0.remove(0);
        }
        Ok(())
    }
}
