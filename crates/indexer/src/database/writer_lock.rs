//! Refuses a second indexer at its start, before it can stop the first with a commit.
//!
//! The entries do not depend on it: each commit also checks the revision of table `progress`.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use super::location::PostgresLocation;
use super::postgres::PostgresConnection;
use crate::IndexError;

/// The time that a stopping indexer gets to release the lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// PostgreSQL releases the lock of a holder that is silent for the connection's timeout.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping it releases the lock.
pub(crate) enum WriterLock {
    Sqlite { _lock_file: File },
    Postgres { _stop_sender: Sender<()> },
}

/// Returns false after `LOCK_TIMEOUT`.
fn wait_for_lock(mut try_lock: impl FnMut() -> Result<bool, IndexError>) -> Result<bool, IndexError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while !try_lock()? {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(true)
}

/// Returns a connection whose open transaction holds the lock.
fn lock_postgres(location: &PostgresLocation, timeout: Duration) -> Result<PostgresConnection, IndexError> {
    // A session's lock would outlive this process behind a transaction pooler. At this isolation level, an open
    // transaction holds no snapshot that would stop VACUUM.
    let mut connection = PostgresConnection::open(location, timeout)?;
    connection.begin_transaction("BEGIN ISOLATION LEVEL READ COMMITTED")?;
    let sql =
        "SELECT 1 WHERE pg_try_advisory_xact_lock(hashtext('mojave'), hashtext(concat(current_schema())))";
    let is_locked = wait_for_lock(|| Ok(!connection.query_rows(sql, &[])?.is_empty()))?;
    is_locked.then_some(connection).ok_or(IndexError::ConcurrentWriter)
}

impl WriterLock {
    /// Locks a file beside the database: closing a descriptor of that itself would release SQLite's locks in this process.
    pub(super) fn acquire_file(database_path: &Path) -> Result<Self, IndexError> {
        let mut path =
            database_path.canonicalize().map_err(|source| IndexError::from_io(database_path, source))?;
        path.as_mut_os_string().push("-lock");
        let convert_error = |source| IndexError::from_io(&path, source);
        let file =
            File::options().write(true).create(true).truncate(false).open(&path).map_err(convert_error)?;
        let is_locked = wait_for_lock(|| match file.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(convert_error(error)),
        })?;
        is_locked.then_some(Self::Sqlite { _lock_file: file }).ok_or(IndexError::ConcurrentWriter)
    }

    /// A lost lock is acquired again. Its holder may then be this indexer's former session, so only the revision decides
    /// which of two indexers stops.
    pub(super) fn acquire_postgres(
        location: &PostgresLocation,
        timeout: Duration,
    ) -> Result<Self, IndexError> {
        let (location, mut holder) = (location.clone(), Some(lock_postgres(location, timeout)?));
        let (stop_sender, stop_receiver) = channel();
        std::thread::spawn(move || {
            while stop_receiver.recv_timeout(KEEPALIVE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if let Some(Err(error)) = holder.as_ref().map(|connection| connection.run_script("SELECT 1"))
                {
                    tracing::warn!(%error, "lost the lock that refuses a second indexer; acquiring it again");
                    holder = None;
                }
                holder = holder.or_else(|| lock_postgres(&location, timeout).ok());
            }
        });
        Ok(Self::Postgres { _stop_sender: stop_sender })
    }
}
