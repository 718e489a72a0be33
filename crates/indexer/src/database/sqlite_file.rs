//! Opens a SQLite file, limits its write-ahead log, and notices when its path no longer leads to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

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

const PAGE_BYTES: u64 = 16384;
/// Twice the size at which SQLite checkpoints by itself.
const MAX_LOG_BYTES: u64 = 32 << 20;
const LOG_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The longest pause of commits for readers of the log. A gateway's query takes at most as long.
const READER_TIMEOUT: Duration = Duration::from_secs(5);
const READER_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct SqliteFile {
    path: PathBuf,
    inode: Option<u64>,
    busy_timeout: Duration,
    log_checked_at: Instant,
    /// It doubles while a long transaction, such as a backup, reads the log.
    max_log_bytes: u64,
}

fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
    path.as_mut_os_string().push(suffix);
    path
}

/// A client of a database that was moved away from `path` still uses these files, and SQLite would share them with it.
fn remove_orphaned_files(path: &Path) -> Result<(), IndexError> {
    for path in ["-wal", "-shm"].map(|suffix| append_suffix(path, suffix)) {
        if read_inode(&path)?.is_some() {
            std::fs::remove_file(&path).map_err(|source| IndexError::from_io(&path, source))?;
        }
    }
    Ok(())
}

/// Returns whether another connection has kept the checkpoint from completing, and the size of the log.
fn run_checkpoint(connection: &rusqlite::Connection, mode: &str) -> rusqlite::Result<(bool, u64)> {
    connection.query_row(&format!("PRAGMA wal_checkpoint({mode})"), [], |row| {
        Ok((row.get(0)?, row.get::<_, i64>(1)?.max(0) as u64 * PAGE_BYTES))
    })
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
        if inode.is_none() {
            remove_orphaned_files(path)?;
        }
        let mut flags = OpenFlags::default();
        flags.set(OpenFlags::SQLITE_OPEN_CREATE, is_writer);
        let connection = rusqlite::Connection::open_with_flags(path, flags)?;
        connection.busy_timeout(timeout)?;
        if is_writer {
            connection.execute_batch(WRITER_SETTINGS)?;
        }
        let file = Self {
            path: path.to_owned(),
            inode: inode.or(read_inode(path)?),
            busy_timeout: timeout,
            log_checked_at: Instant::now(),
            max_log_bytes: MAX_LOG_BYTES,
        };
        Ok((connection, file))
    }

    /// SQLite reuses its log only at a moment without readers of it, which never comes while reads and commits overlap. So
    /// above `max_log_bytes`, commits pause until the present readers have ended. Later ones do not need the log.
    pub fn limit_log_size(&mut self, connection: &rusqlite::Connection) -> Result<(), IndexError> {
        if self.log_checked_at.elapsed() < LOG_CHECK_INTERVAL {
            return Ok(());
        }
        self.log_checked_at = Instant::now();
        // The file is at least as large as the log in it.
        if !append_suffix(&self.path, "-wal").metadata().is_ok_and(|file| file.len() >= MAX_LOG_BYTES) {
            return Ok(());
        }
        let (_, log_bytes) = run_checkpoint(connection, "PASSIVE")?;
        if log_bytes < MAX_LOG_BYTES {
            self.max_log_bytes = MAX_LOG_BYTES;
        }
        if log_bytes < self.max_log_bytes {
            return Ok(());
        }
        // SQLite's own wait is for the lock of a reader's slot, which new readers can keep for good.
        connection.busy_timeout(Duration::ZERO)?;
        let started_at = Instant::now();
        let result = loop {
            match run_checkpoint(connection, "RESTART") {
                Ok((true, _)) if started_at.elapsed() < READER_TIMEOUT => {
                    std::thread::sleep(READER_POLL_INTERVAL)
                }
                result => break result,
            }
        };
        connection.busy_timeout(self.busy_timeout)?;
        self.max_log_bytes = if result?.0 { 2 * log_bytes } else { MAX_LOG_BYTES };
        Ok(())
    }

    /// SQLite would go on using a deleted file, which no other process can open.
    pub fn require_same_file(&self) -> Result<(), IndexError> {
        if read_inode(&self.path)? == self.inode {
            return Ok(());
        }
        Err(IndexError::Database(format!("{} was deleted or replaced", self.path.display())))
    }
}

#[test]
fn log_stays_bounded_while_reads_overlap() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.sqlite");
    let open = |is_writer| SqliteFile::open_connection(&path, is_writer, Duration::from_secs(120)).unwrap();
    let (writer, mut file) = open(true);
    writer.execute_batch("PRAGMA synchronous = OFF; CREATE TABLE blobs (bytes)").unwrap();
    let begin_read = || {
        let (reader, _) = open(false);
        reader.execute_batch("BEGIN").unwrap();
        reader.query_row("SELECT count(*) FROM blobs", [], |_| Ok(())).unwrap();
        reader
    };
    let mut reader = begin_read();
    std::thread::scope(|scope| {
        let commits = scope.spawn(move || {
            for _ in 0..160 {
                writer
                    .execute_batch("DELETE FROM blobs; INSERT INTO blobs VALUES (randomblob(1 << 20))")
                    .unwrap();
                file.log_checked_at -= LOG_CHECK_INTERVAL;
                file.limit_log_size(&writer).unwrap();
            }
        });
        while !commits.is_finished() {
            std::thread::sleep(Duration::from_millis(50));
            reader = begin_read();
        }
    });
    let log_bytes = append_suffix(&path, "-wal").metadata().unwrap().len();
    assert!(log_bytes < 3 * MAX_LOG_BYTES, "the log has {log_bytes} bytes");
}
