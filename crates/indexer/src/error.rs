//! The errors of indexing and of queries.

use std::error::Error;
use std::io;
use std::path::Path;

use mojave_client::ClientError;
use mojave_crypto::Digest;
use mojave_types::{Height, ShardId};
use rusqlite::ErrorCode;
use tokio_postgres::error::SqlState;

use crate::{Gap, GapSpan, OpenPeriod, RetainedRange};

/// The `errno` of a failed device, which has no `io::ErrorKind`.
const EIO: i32 = 5;

#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    #[error("database error: {0}")]
    Database(String),
    /// `source` tells a full or failed disk, a locked file and a timeout from other errors.
    #[error("database error: {message}")]
    Io { message: String, source: io::Error },
    #[error("the caller no longer waits for the query")]
    Cancelled,
    #[error("the database is damaged: {0}")]
    Damaged(String),
    #[error("the database has format version {0}, which a newer release wrote")]
    WrongFormat(u16),
    #[error("the database indexes network {actual}, but genesis is that of network {expected}")]
    WrongNetwork { expected: Digest, actual: Digest },
    #[error(
        "the database is from an older release, and an upgraded indexer has migrated {applied_count} of \
         {entry_count} entries so far"
    )]
    BooksBehind { applied_count: u64, entry_count: u64 },
    #[error(transparent)]
    OpenPeriod(OpenPeriod),
    #[error(
        "the answer may depend on {0}, which this index has skipped; fill a new database from the archive"
    )]
    SkippedBlocks(GapSpan),
    #[error("the index lacks an earlier entry that has the price, event or counterparty of entry {sequence}")]
    MissingFacts { sequence: u64 },
    #[error(
        "the index's retention has deleted entries that the answer needs; it has all from ledger time {} and sequence {} on",
        .0.since_ms,
        .0.first_sequence
    )]
    Pruned(RetainedRange),
    #[error("another indexer writes to this database")]
    ConcurrentWriter,
    #[error("the cursor is from another database, or from entries that a restore of this one has replaced")]
    ForeignCursor,
    #[error("the database was restored or replaced while the balances were being read; read them again")]
    ReplacedBalances,
    #[error(
        "gap in the log: the index needs {0}, which the validators no longer have; pass an --archive that has them, or \
         restore a newer copy of the database"
    )]
    MissingBlocks(Gap),
    #[error(
        "broken chain: indexed block {height} of shard {shard} is not in the ledger, whose validators were probably \
         restored from a backup; use an empty database, or a copy that is older than that backup"
    )]
    BrokenChain { shard: ShardId, height: Height },
    #[error("cannot fetch blocks: {0}")]
    Source(ClientError),
}

impl IndexError {
    pub(crate) fn has_io_kind(&self, kind: io::ErrorKind) -> bool {
        matches!(self, Self::Io { source, .. } if source.kind() == kind)
    }

    pub(crate) fn from_io(path: &Path, source: io::Error) -> Self {
        Self::Io { message: format!("cannot access {}", path.display()), source }
    }
}

impl From<rusqlite::Error> for IndexError {
    fn from(error: rusqlite::Error) -> Self {
        let message = error.to_string();
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::Io { message, source: io::ErrorKind::StorageFull.into() },
            Some(ErrorCode::DatabaseBusy) => Self::Io { message, source: io::ErrorKind::ResourceBusy.into() },
            Some(ErrorCode::SystemIoFailure) => {
                Self::Io { message, source: io::Error::from_raw_os_error(EIO) }
            }
            _ => Self::Database(message),
        }
    }
}

impl From<tokio_postgres::Error> for IndexError {
    fn from(error: tokio_postgres::Error) -> Self {
        // The message of a `tokio_postgres::Error` is only its category.
        let message = error.source().map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"));
        match error.code() {
            Some(&SqlState::DISK_FULL) => Self::Io { message, source: io::ErrorKind::StorageFull.into() },
            Some(&SqlState::DUPLICATE_TABLE) => Self::Database(format!(
                "{message}; create a schema for the index, and add options=-csearch_path%3DSCHEMA to the URL"
            )),
            Some(&SqlState::QUERY_CANCELED) => Self::Io { message, source: io::ErrorKind::TimedOut.into() },
            Some(&SqlState::IO_ERROR) => Self::Io { message, source: io::Error::from_raw_os_error(EIO) },
            _ => Self::Database(message),
        }
    }
}

impl From<mojave_types::DecodeError> for IndexError {
    fn from(error: mojave_types::DecodeError) -> Self {
        Self::Damaged(error.to_string())
    }
}
