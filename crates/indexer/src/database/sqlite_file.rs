//! Opens a SQLite file without the write-ahead log of a file that it has replaced.
//!
//! SQLite finds the log by name, and would apply it to any file at the path. So the indexer records in `DATABASE-files`
//! which files it uses together. A log is foreign if it is still the recorded file and the database is not. A copy of
//! all the files therefore keeps its log. A replacement that a foreign log continues gets a copy of that log.
//! A file that is overwritten in place keeps its inode, so only its contents show that the log is foreign.

use std::cell::Cell;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use mojave_types::{decode, encode};
use rusqlite::OpenFlags;
use rusqlite::config::DbConfig;

use super::sqlite_log::{
    Versions, continues_own_file, continues_state, increment_version, is_same_or_next, randomize_version,
    read_file_versions, read_versions,
};
use super::writer_lock::lock_file;
use crate::IndexError;

/// `synchronous = FULL` matters: a sequence number that a consumer has seen must survive a power loss. The query
/// creates the log.
const WRITER_SETTINGS: &str = "
    PRAGMA page_size = 16384;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = OFF;
    PRAGMA cache_size = -32768;
    PRAGMA journal_size_limit = 268435456;
    SELECT count(*) FROM sqlite_schema;";
/// The database, its log and the log's index.
const FILE_SUFFIXES: [&str; 3] = ["", "-wal", "-shm"];
const RECORD_SUFFIX: &str = "-files";
pub(super) const LOCK_SUFFIX: &str = "-lock";
/// A `user_version` that is lower by up to this is an earlier state. Another writer's is random.
const MAX_VERSION_DISTANCE: i32 = 1 << 20;
/// How long a writer that starts or closes waits for readers of the log.
pub(super) const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(1);

/// An inode number, which may be reused, and its creation time in nanoseconds, or 0 if the file system has none.
type FileId = (u64, u128);

pub(crate) struct SqliteFile {
    /// Without symbolic links, as SQLite names the log.
    resolved_path: PathBuf,
    path: PathBuf,
    id: Option<FileId>,
    /// The log when the connection was opened, if there was one.
    log_id: Option<FileId>,
    is_writer: bool,
    /// The versions in the file, without its log, at the writer's last check.
    checked_versions: Cell<Versions>,
    /// Whether an open transaction has kept the log from being emptied since the writer's start.
    is_checkpoint_pending: Cell<bool>,
    busy_timeout: Duration,
}

fn ignore_missing<T>(path: &Path, result: io::Result<T>) -> Result<Option<T>, IndexError> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some).map_err(|source| IndexError::from_io(path, source)),
    }
}

fn read_file_id(path: &Path) -> Result<Option<FileId>, IndexError> {
    Ok(ignore_missing(path, path.metadata())?.map(|metadata| {
        let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        (metadata.ino(), created.unwrap_or_default().as_nanos())
    }))
}

impl SqliteFile {
    /// Only a writer creates or configures the file.
    pub fn open_connection(
        path: &Path,
        is_writer: bool,
        timeout: Duration,
    ) -> Result<(rusqlite::Connection, Self), IndexError> {
        let mut flags = OpenFlags::default();
        flags.set(OpenFlags::SQLITE_OPEN_CREATE, is_writer);
        let previous_id = read_file_id(path)?;
        if previous_id.is_none() && !is_writer {
            let message = format!("{} does not exist; start the indexer first", path.display());
            return Err(IndexError::Database(message));
        }
        // It opens the log only for the first statement.
        let connection = rusqlite::Connection::open_with_flags(path, flags)?;
        connection.busy_timeout(timeout)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        let mut file = Self {
            resolved_path: path.canonicalize().map_err(|source| IndexError::from_io(path, source))?,
            path: path.to_owned(),
            id: if previous_id.is_some() { previous_id } else { read_file_id(path)? },
            log_id: None,
            is_writer,
            checked_versions: Cell::default(),
            is_checkpoint_pending: Cell::default(),
            busy_timeout: timeout,
        };
        if is_writer || !file.list_foreign_files()?.is_empty() {
            // The lock keeps a process from deleting the log that another has just created.
            let record = lock_file(&file.build_path(RECORD_SUFFIX))?.ok_or_else(|| {
                IndexError::Database(format!("another process holds {}{RECORD_SUFFIX}", path.display()))
            })?;
            file.require_same_file()?;
            for path in file.list_foreign_files()? {
                if path == file.build_path("-wal") && file.copy_matching_log(&path)? {
                    continue;
                }
                ignore_missing(&path, fs::remove_file(&path))?;
            }
            if is_writer {
                connection.execute_batch(WRITER_SETTINGS)?;
                // No log can be matched with a file that has the `user_version` 0.
                if file.read_own_versions()?.0 == 0 && !file.store_new_version(&connection, timeout)? {
                    let message =
                        format!("cannot upgrade {}: another process has an open transaction", path.display());
                    return Err(IndexError::Database(message));
                }
                file.write_record(record)?;
            }
        }
        file.require_same_file()?;
        file.log_id = read_file_id(&file.build_path("-wal"))?;
        Ok((connection, file))
    }

    /// Writes a random `user_version` to the file and empties the log, so that the log continues no earlier copy. Returns
    /// false if an open transaction has prevented the latter for `timeout`; [`Self::retry_checkpoint`] then does it.
    pub fn store_new_version(
        &self,
        connection: &rusqlite::Connection,
        timeout: Duration,
    ) -> Result<bool, IndexError> {
        randomize_version(connection)?;
        self.truncate_log(connection, timeout)
    }

    /// Completes [`Self::store_new_version`] if no transaction prevents that any more. It does not wait.
    pub fn retry_checkpoint(&self, connection: &rusqlite::Connection) -> Result<(), IndexError> {
        if self.is_checkpoint_pending.get() {
            self.truncate_log(connection, Duration::ZERO)?;
        }
        Ok(())
    }

    fn truncate_log(&self, connection: &rusqlite::Connection, timeout: Duration) -> Result<bool, IndexError> {
        connection.busy_timeout(timeout)?;
        let is_busy: bool = connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
        connection.busy_timeout(self.busy_timeout)?;
        self.is_checkpoint_pending.set(is_busy);
        self.checked_versions.set(self.read_own_versions()?);
        if !is_busy {
            // It links the new log to the file, also if the next transaction changes the schema.
            increment_version(connection)?;
        }
        Ok(!is_busy)
    }

    /// Reads the versions in the file without its log, and fails if they may be those of a replacement.
    fn read_own_versions(&self) -> Result<Versions, IndexError> {
        let versions = read_file_versions(&self.resolved_path);
        self.require_same_file()?;
        Ok(versions?)
    }

    /// Allows the checkpoint of the last connection, unless it could write old pages into a file that was overwritten in
    /// place. A reader cannot rule that out, so it only deletes an empty log.
    pub fn prepare_close(&self, connection: &rusqlite::Connection) -> Result<(), IndexError> {
        self.require_same_contents(connection)?;
        let log_path = self.build_path("-wal");
        if self.log_id.is_some() && read_file_id(&log_path)? != self.log_id {
            return Ok(());
        }
        if self.is_writer {
            connection.busy_timeout(CHECKPOINT_TIMEOUT)?;
            connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        if self.is_writer || log_path.metadata().is_ok_and(|log| log.len() == 0) {
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
        }
        Ok(())
    }

    /// Like [`Self::require_same_file`]. For a writer it also fails if anything but a checkpoint has changed the file.
    pub fn require_same_contents(&self, connection: &rusqlite::Connection) -> Result<(), IndexError> {
        self.require_same_file()?;
        if !self.is_writer {
            return Ok(());
        }
        let (previous, versions) = (self.checked_versions.get(), self.read_own_versions()?);
        let is_earlier = (1..=MAX_VERSION_DISTANCE).contains(&previous.0.wrapping_sub(versions.0));
        if versions == previous
            || !is_earlier
                && (is_same_or_next(versions, read_versions(connection)?)
                    || self.find_logged_state(versions)? == Some(true))
        {
            self.checked_versions.set(versions);
            return Ok(());
        }
        Err(IndexError::Database(format!("{} was overwritten", self.path.display())))
    }

    fn find_logged_state(&self, versions: Versions) -> Result<Option<bool>, IndexError> {
        let path = self.build_path("-wal");
        Ok(ignore_missing(&path, File::open(&path).and_then(|log| continues_own_file(&log, versions)))?
            .flatten())
    }

    /// Returns whether no indexer runs, and the log does not continue the file. A running one changes both meanwhile.
    fn is_overwritten(&self) -> Result<bool, IndexError> {
        let has_log = self.build_path("-wal").metadata().is_ok_and(|log| log.len() > 0);
        let lock = File::open(self.build_path(LOCK_SUFFIX))
            .ok()
            .filter(|lock| has_log && lock.try_lock_shared().is_ok());
        Ok(lock.is_some() && self.find_logged_state(self.read_own_versions()?)? == Some(false))
    }

    pub fn build_path(&self, suffix: &str) -> PathBuf {
        let mut path = self.resolved_path.clone().into_os_string();
        path.push(suffix);
        path.into()
    }

    fn list_foreign_files(&self) -> Result<Vec<PathBuf>, IndexError> {
        let record_path = self.build_path(RECORD_SUFFIX);
        let record = ignore_missing(&record_path, fs::read(&record_path))?.unwrap_or_default();
        // Older releases write no record, and a crash can leave an incomplete one.
        let ids: [Option<FileId>; 3] = decode(&record).unwrap_or_default();
        // Open connections keep the index of a deleted log in use. Without a creation time, its inode may be a reused one.
        let log_id = read_file_id(&self.build_path("-wal"))?;
        let is_log_deleted = log_id != ids[1] && log_id.is_none_or(|(_, created_ns)| created_ns > 0);
        let has_other_log = ids[0] != self.id || is_log_deleted || self.is_overwritten()?;
        let mut paths = Vec::new();
        for (suffix, id) in FILE_SUFFIXES.into_iter().zip(ids).skip(1) {
            let path = self.build_path(suffix);
            if has_other_log && id.is_some() && read_file_id(&path)? == id {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    /// Replaces the log with a copy if it continues the database, and returns whether it does. A process that has the
    /// former database open may still write to the original.
    fn copy_matching_log(&self, log_path: &Path) -> Result<bool, IndexError> {
        let (versions, copy_path) = (read_file_versions(&self.resolved_path)?, self.build_path("-wal-copy"));
        let copy_log = || {
            let log = File::open(log_path)?;
            if !continues_state(&log, versions)? {
                return Ok(false);
            }
            fs::copy(log_path, &copy_path)?;
            let (copy, metadata) = (File::open(&copy_path)?, log.metadata()?);
            if !continues_state(&copy, versions)? {
                return fs::remove_file(&copy_path).map(|()| false);
            }
            // As in SQLite, it takes effect only for root.
            _ = fchown(&copy, Some(metadata.uid()), Some(metadata.gid()));
            copy.sync_all()?;
            fs::rename(&copy_path, log_path)?;
            File::open(log_path.parent().unwrap_or(log_path))?.sync_all().map(|()| true)
        };
        copy_log().map_err(|source| IndexError::from_io(log_path, source))
    }

    fn write_record(&self, mut record: File) -> Result<(), IndexError> {
        let [_, log_id, log_index_id] = FILE_SUFFIXES.map(|suffix| read_file_id(&self.build_path(suffix)));
        let bytes = encode(&[self.id, log_id?, log_index_id?]);
        let mut write_bytes = || {
            // As with the log, whoever may use the database may use the record. Its owner always may.
            let permissions = Permissions::from_mode(self.path.metadata()?.mode() | 0o600);
            if record.metadata()?.permissions() != permissions {
                record.set_permissions(permissions)?;
            }
            record.write_all(&bytes)?;
            record.set_len(bytes.len() as u64)?;
            record.sync_all()
        };
        write_bytes().map_err(|source| IndexError::from_io(&self.build_path(RECORD_SUFFIX), source))
    }

    /// SQLite would go on using a deleted file, which no other process can open.
    pub fn require_same_file(&self) -> Result<(), IndexError> {
        if read_file_id(&self.path)? == self.id {
            return Ok(());
        }
        Err(IndexError::Database(format!("{} was deleted or replaced", self.path.display())))
    }
}
