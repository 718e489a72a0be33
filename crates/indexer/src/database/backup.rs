//! Copies a SQLite index with SQLite's backup API, which reads and writes through the write-ahead log in one transaction.

use std::fs::File;
use std::path::Path;
use std::time::Duration;

use mojave_types::Network;
use rusqlite::backup::{Backup, StepResult};

use super::{Backend, Connection, DatabaseLocation};
use crate::IndexError;
use crate::progress::Progress;

const BUSY_TIMEOUT: Duration = Duration::from_secs(30);

fn get_sqlite(connection: &mut Connection) -> Result<&mut rusqlite::Connection, IndexError> {
    let Backend::Sqlite(connection, _) = &mut connection.backend else {
        return Err(IndexError::Database("use pg_dump and pg_restore for a PostgreSQL database".to_owned()));
    };
    Ok(connection)
}

/// Copies one snapshot of `source`, which must be an index of `network`, and returns its number of entries.
fn copy_index(
    source: &mut Connection,
    destination: &mut rusqlite::Connection,
    network: &Network,
) -> Result<u64, IndexError> {
    source.read_snapshot(|source| {
        let (_, progress) = Progress::load(source, network)?;
        match Backup::new(get_sqlite(source)?, destination)?.step(-1)? {
            StepResult::Done => Ok(progress.cut.entry_count),
            _ => Err(IndexError::Database("another process keeps the database locked".to_owned())),
        }
    })
}

/// Writes the index at `location` to the new file `backup_path`, and returns its number of entries. An indexer may run.
pub fn create_backup(
    location: &DatabaseLocation,
    network: &Network,
    backup_path: &Path,
) -> Result<u64, IndexError> {
    let convert_error = |source| IndexError::from_io(backup_path, source);
    if backup_path.exists() {
        return Err(convert_error(std::io::ErrorKind::AlreadyExists.into()));
    }
    let mut source = Connection::open_existing(location, BUSY_TIMEOUT)?;
    let directory = std::path::absolute(backup_path).map_err(convert_error)?.with_file_name("");
    let file = tempfile::NamedTempFile::new_in(&directory).map_err(convert_error)?;
    let mut destination = rusqlite::Connection::open(file.path())?;
    let entry_count = copy_index(&mut source, &mut destination, network)?;
    // Without a write-ahead log, the backup is one file, which also opens in a read-only directory.
    destination.execute_batch("PRAGMA journal_mode = DELETE")?;
    drop(destination);
    file.persist_noclobber(backup_path).map_err(|error| convert_error(error.error))?;
    File::open(directory).and_then(|directory| directory.sync_all()).map_err(convert_error)?;
    Ok(entry_count)
}

/// Replaces or creates the index at `location`, and returns its number of entries. Readers may run, but no indexer.
pub fn restore_backup(
    location: &DatabaseLocation,
    network: &Network,
    backup_path: &Path,
) -> Result<u64, IndexError> {
    backup_path.metadata().map_err(|source| IndexError::from_io(backup_path, source))?;
    let mut source = Connection::open_existing(&DatabaseLocation::Sqlite(backup_path.into()), BUSY_TIMEOUT)?;
    let verdict: String =
        get_sqlite(&mut source)?.query_row("PRAGMA quick_check(1)", [], |row| row.get(0))?;
    if verdict != "ok" {
        return Err(IndexError::Damaged(format!("{}: {verdict}", backup_path.display())));
    }
    Progress::load(&mut source, network)?;
    let (mut destination, _lock) = Connection::open_locked(location, BUSY_TIMEOUT)?;
    // A file with any other contents may be the only copy of those.
    if get_sqlite(&mut destination)?.prepare("SELECT 1 FROM sqlite_schema")?.exists([])? {
        Progress::load(&mut destination, network)?;
    }
    copy_index(&mut source, get_sqlite(&mut destination)?, network)
}
