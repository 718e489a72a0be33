//! The entries at which a bucket's history continues on another shard.
//!
//! Ledger time ascends only within one shard, so a search by time must know them. They are postings of the bucket. Row 1
//! of table `progress` has the number of entries examined and the shard of each bucket's newest one, so a database that
//! an older indexer has filled catches up by the same code.

use mojave_types::{AccountId, BUCKET_COUNT, ShardId, decode, encode};

use crate::IndexError;
use crate::database::{Connection, Parameter};
use crate::postings::{Posting, PostingKey};

/// Returns the number of entries whose changes of shard have postings.
pub(crate) fn load_examined_count(connection: &mut Connection) -> Result<u64, IndexError> {
    let sql = "SELECT revision FROM progress WHERE id = 1";
    Ok(connection.query_rows(sql, &[], |row| row.get_unsigned(0))?.pop().unwrap_or(0))
}

pub(crate) struct ShardChanges {
    pub examined_count: u64,
    /// Indexed by bucket.
    shards: Box<[Option<ShardId>; BUCKET_COUNT]>,
}

impl ShardChanges {
    pub fn load(connection: &mut Connection) -> Result<Self, IndexError> {
        let mut rows =
            connection.query_rows("SELECT revision, state FROM progress WHERE id = 1", &[], |row| {
                Ok(Self { examined_count: row.get_unsigned(0)?, shards: decode(row.get_bytes(1)?)? })
            })?;
        Ok(rows.pop().unwrap_or_else(|| Self { examined_count: 0, shards: Box::new([None; BUCKET_COUNT]) }))
    }

    /// `entries` start at `examined_count`. Returns their postings, which the caller must insert.
    pub fn examine_entries(
        &mut self,
        connection: &mut Connection,
        entries: impl Iterator<Item = (ShardId, AccountId)>,
    ) -> Result<Vec<Posting>, IndexError> {
        let (mut postings, mut has_changed) = (Vec::new(), false);
        for (shard, account) in entries {
            let bucket = account.bucket();
            let previous_shard = self.shards[bucket.index()].replace(shard);
            if previous_shard != Some(shard) {
                has_changed = true;
                postings.extend(
                    previous_shard.map(|_| PostingKey::for_bucket(bucket).build_posting(self.examined_count)),
                );
            }
            self.examined_count += 1;
        }
        let count = Parameter::from_unsigned(self.examined_count);
        if has_changed {
            let sql = "INSERT INTO progress VALUES (1, $1, $2) ON CONFLICT (id) DO UPDATE SET revision = $1, state = $2";
            connection.execute_statement(sql, &[count, Parameter::Bytes(&encode(&self.shards))])?;
        } else {
            connection.execute_statement("UPDATE progress SET revision = $1 WHERE id = 1", &[count])?;
        }
        Ok(postings)
    }
}
