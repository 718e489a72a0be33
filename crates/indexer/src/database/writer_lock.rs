//! Refuses a second indexer at its start, before it can stop the first with a commit.
//!
//! The entries do not depend on it: each commit also checks the revision of table `progress`.

use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use super::DatabaseLocation;
use super::postgres::PostgresConnection;
use crate::IndexError;

/// The time that a stopping indexer gets to release the lock.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// PostgreSQL releases the lock of a holder that is silent for the connection's timeout.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping it releases the lock.
pub(crate) enum WriterLock {
    Sqlite { _lock_file: File, path: PathBuf, file_id: (u64, u64) },
    Postgres { _stop_sender: Sender<()> },
}

fn wait_for_lock(mut try_lock: impl FnMut() -> Result<bool, IndexError>) -> Result<(), IndexError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    while !try_lock()? {
        if Instant::now() >= deadline {
            return Err(IndexError::ConcurrentWriter);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn read_file_id(path: &Path) -> std::io::Result<(u64, u64)> {
    path.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

impl WriterLock {
    /// The database must exist.
    pub fn acquire(location: &DatabaseLocation, timeout: Duration) -> Result<Self, IndexError> {
        match location {
            DatabaseLocation::Sqlite(path) => {
                let convert_error = |error| IndexError::Database(format!("cannot lock {location}: {error}"));
                // Closing a descriptor of the database itself would release the locks of SQLite in this process.
                let mut lock_path = path.canonicalize().map_err(convert_error)?.into_os_string();
                lock_path.push("-lock");
                let file = File::create(lock_path).map_err(convert_error)?;
                wait_for_lock(|| match file.try_lock() {
                    Ok(()) => Ok(true),
                    Err(TryLockError::WouldBlock) => Ok(false),
                    Err(TryLockError::Error(error)) => Err(convert_error(error)),
                })?;
                let file_id = read_file_id(path).map_err(convert_error)?;
                Ok(Self::Sqlite { _lock_file: file, path: path.clone(), file_id })
            }
            DatabaseLocation::Postgres(location) => {
                // A session's lock would outlive this process behind a transaction pooler. At this isolation level, an
                // open transaction holds no snapshot that would stop VACUUM.
                let connection = PostgresConnection::open(location, timeout)?;
                connection.begin_transaction("BEGIN ISOLATION LEVEL READ COMMITTED")?;
                let sql = "SELECT 1 WHERE pg_try_advisory_xact_lock(hashtext('mojave'), hashtext(concat(current_schema())))";
                wait_for_lock(|| Ok(!connection.query_rows(sql, &[])?.is_empty()))?;
                let (stop_sender, stop_receiver) = channel();
                std::thread::spawn(move || {
                    while stop_receiver.recv_timeout(KEEPALIVE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                        if let Err(error) = connection.run_script("SELECT 1") {
                            return tracing::warn!(%error, "lost the lock that refuses a second indexer");
                        }
                    }
                });
                Ok(Self::Postgres { _stop_sender: stop_sender })
            }
        }
    }

    /// SQLite would go on writing to a deleted file, which no reader can open.
    pub fn require_same_file(&self) -> Result<(), IndexError> {
        let Self::Sqlite { path, file_id, .. } = self else { return Ok(()) };
        let cause = match read_file_id(path) {
            Ok(current_id) if current_id == *file_id => return Ok(()),
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => format!("cannot be read: {error}"),
            _ => "was deleted or replaced".to_owned(),
        };
        Err(IndexError::Database(format!("{} {cause}", path.display())))
    }
}
