//! The entries at which a bucket's history continues on another shard.
//!
//! Ledger time ascends only within one shard, so a search by time must know them. They are postings of the bucket. Row 3
//! of table `progress` has the shard of each bucket's newest entry.

use mojave_types::{BUCKET_COUNT, ShardId, decode, encode};

use crate::database::{Connection, Parameter};
use crate::postings::{Posting, PostingKey};
use crate::{IndexError, IndexedEntry};

/// Indexed by bucket.
pub(crate) struct ShardChanges(Box<[Option<ShardId>; BUCKET_COUNT]>);

impl ShardChanges {
    pub fn load(connection: &mut Connection) -> Result<Self, IndexError> {
        let sql = "SELECT state FROM progress WHERE id = 3";
        let mut rows = connection.query_rows(sql, &[], |row| Ok(decode(row.get_bytes(0)?)?))?;
        Ok(Self(rows.pop().unwrap_or_else(|| Box::new([None; BUCKET_COUNT]))))
    }

    /// Returns the postings of `entries`, which the caller must insert.
    pub fn examine_entries(
        &mut self,
        connection: &mut Connection,
        entries: &[IndexedEntry],
    ) -> Result<Vec<Posting>, IndexError> {
        let (mut postings, mut has_changed) = (Vec::new(), false);
        for IndexedEntry { sequence, shard, entry, .. } in entries {
            let bucket = entry.account.bucket();
            let previous_shard = self.0[bucket.index()].replace(*shard);
            if previous_shard != Some(*shard) {
                has_changed = true;
                postings
                    .extend(previous_shard.map(|_| PostingKey::for_bucket(bucket).build_posting(*sequence)));
            }
        }
        if has_changed {
            let sql = "INSERT INTO progress VALUES (3, 0, $1) ON CONFLICT (id) DO UPDATE SET state = $1";
            connection.execute_statement(sql, &[Parameter::Bytes(&encode(&self.0))])?;
        }
        Ok(postings)
    }
}
