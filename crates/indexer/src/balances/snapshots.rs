//! Tables `balance_snapshots` and `balance_pages`.

use mojave_types::{AccountId, Amount, BucketId, RequestKey, decode, encode};

use crate::IndexError;
use crate::database::{Connection, Parameter};

/// The balances of all accounts that an entry before `end_sequence` has changed. The default one is genesis, and has no rows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Snapshot {
    pub end_sequence: u64,
    /// The lowest ledger time of the entries since the previous snapshot.
    pub min_time_ms: u64,
    /// The highest ledger time of all its entries.
    pub max_time_ms: u64,
    pub account_count: u64,
}

impl Snapshot {
    /// Returns the complete snapshots, oldest first.
    pub fn list_all(connection: &mut Connection) -> Result<Vec<Self>, IndexError> {
        let sql = "SELECT end_sequence, min_time_ms, max_time_ms, account_count FROM balance_snapshots \
                   ORDER BY end_sequence";
        connection.query_rows(sql, &[], |row| {
            Ok(Self {
                end_sequence: row.get_unsigned(0)?,
                min_time_ms: row.get_unsigned(1)?,
                max_time_ms: row.get_unsigned(2)?,
                account_count: row.get_unsigned(3)?,
            })
        })
    }

    /// Completes the snapshot, whose pages must exist.
    pub fn insert(
        &self,
        connection: &mut Connection,
        in_flight: &[(RequestKey, i64)],
    ) -> Result<(), IndexError> {
        let [end, min, max, count] =
            [self.end_sequence, self.min_time_ms, self.max_time_ms, self.account_count]
                .map(Parameter::from_unsigned);
        let in_flight = encode(&in_flight);
        connection.insert_rows(
            "balance_snapshots",
            [[end, min, max, count, Parameter::Bytes(&in_flight)]].into_iter(),
        )
    }

    /// Returns whether the database has this snapshot, or it is genesis.
    pub fn is_stored(&self, connection: &mut Connection) -> Result<bool, IndexError> {
        let sql = "SELECT 1 FROM balance_snapshots WHERE end_sequence = $1";
        let parameters = [Parameter::from_unsigned(self.end_sequence)];
        Ok(self.end_sequence == 0 || connection.execute_statement(sql, &parameters)? > 0)
    }

    pub fn read_in_flight(&self, connection: &mut Connection) -> Result<Vec<(RequestKey, i64)>, IndexError> {
        let sql = "SELECT in_flight FROM balance_snapshots WHERE end_sequence = $1";
        let parameters = [Parameter::from_unsigned(self.end_sequence)];
        Ok(connection
            .query_rows(sql, &parameters, |row| Ok(decode(row.get_bytes(0)?)?))?
            .pop()
            .unwrap_or_default())
    }

    pub fn list_buckets(&self, connection: &mut Connection) -> Result<Vec<BucketId>, IndexError> {
        let sql = "SELECT bucket FROM balance_pages WHERE end_sequence = $1 ORDER BY bucket";
        let parameters = [Parameter::from_unsigned(self.end_sequence)];
        connection.query_rows(sql, &parameters, |row| Ok(BucketId(row.get_unsigned(0)? as u16)))
    }

    pub fn read_page(
        &self,
        connection: &mut Connection,
        bucket: BucketId,
    ) -> Result<Vec<(AccountId, Amount)>, IndexError> {
        let sql = "SELECT balances FROM balance_pages WHERE end_sequence = $1 AND bucket = $2";
        let parameters = [self.end_sequence, bucket.0.into()].map(Parameter::from_unsigned);
        Ok(connection
            .query_rows(sql, &parameters, |row| Ok(decode(row.get_bytes(0)?)?))?
            .pop()
            .unwrap_or_default())
    }

    /// It replaces the page of an interrupted attempt.
    pub fn write_page(
        &self,
        connection: &mut Connection,
        bucket: BucketId,
        balances: &[(AccountId, Amount)],
    ) -> Result<(), IndexError> {
        let sql = "INSERT INTO balance_pages VALUES ($1, $2, $3) ON CONFLICT (end_sequence, bucket) DO UPDATE SET balances = $3";
        let [end, bucket] = [self.end_sequence, bucket.0.into()].map(Parameter::from_unsigned);
        connection.execute_statement(sql, &[end, bucket, Parameter::Bytes(&encode(&balances))]).map(drop)
    }
}

/// Deletes up to `page_count` pages of the snapshots before `end_sequence`, and returns whether some may remain.
pub(crate) fn delete_snapshots_before(
    connection: &mut Connection,
    end_sequence: u64,
    page_count: u64,
) -> Result<bool, IndexError> {
    let parameters = [end_sequence, page_count].map(Parameter::from_unsigned);
    connection
        .execute_statement("DELETE FROM balance_snapshots WHERE end_sequence < $1", &parameters[..1])?;
    let sql = "DELETE FROM balance_pages WHERE (end_sequence, bucket) IN \
               (SELECT end_sequence, bucket FROM balance_pages WHERE end_sequence < $1 LIMIT $2) RETURNING bucket";
    Ok(connection.execute_statement(sql, &parameters)? as u64 == page_count)
}
