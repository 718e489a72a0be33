//! Opens a SQLite file, and notices when its path no longer leads to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::OpenFlags;

use crate::IndexError;

/// `synchronous = FULL` matters: a sequence number that a consumer has seen must survive a power loss.
const WRITER_SETTINGS: &str = "
    PRAGMA page_size = 16384;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = OFF;
    PRAGMA cache_size = -32768;
    PRAGMA journal_size_limit = 268435456;";

pub(crate) struct SqliteFile {
    path: PathBuf,
    inode: Option<u64>,
}

fn read_inode(path: &Path) -> Result<Option<u64>, IndexError> {
    match path.metadata() {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result.map_err(|source| IndexError::from_io(path, source))?.ino())),
    }
}

impl SqliteFile {
    /// Only a writer creates or configures the file.
    pub fn open_connection(
        path: &Path,
        is_writer: bool,
        timeout: Duration,
    ) -> Result<(rusqlite::Connection, Self), IndexError> {
        // It is read first, so that a replacement during the call is noticed.
        let inode = read_inode(path)?;
        if !is_writer && inode.is_none() {
            let message = format!("{} does not exist; start the indexer first", path.display());
            return Err(IndexError::Database(message));
        }
        let mut flags = OpenFlags::default();
        flags.set(OpenFlags::SQLITE_OPEN_CREATE, is_writer);
        let connection = rusqlite::Connection::open_with_flags(path, flags)?;
        connection.busy_timeout(timeout)?;
        if is_writer {
            connection.execute_batch(WRITER_SETTINGS)?;
        }
        Ok((connection, Self { path: path.to_owned(), inode: inode.or(read_inode(path)?) }))
    }

    /// SQLite would go on using a deleted file, which no other process can open.
    pub fn require_same_file(&self) -> Result<(), IndexError> {
        if read_inode(&self.path)? == self.inode {
            return Ok(());
        }
        Err(IndexError::Database(format!("{} was deleted or replaced", self.path.display())))
    }
}
