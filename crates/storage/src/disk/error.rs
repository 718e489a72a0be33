//! Errors while opening a directory, and the stop of the process on an error after that.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use mojave_types::DISK_VERSION;

use super::system;

/// The exit code of a process that stopped on a failed read, write or sync. It is `EX_IOERR`.
pub const EXIT_CODE_IO_ERROR: i32 = 74;

pub(super) const UNPOISONED: &str = "no thread panics while it holds the lock";

pub type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("cannot {action} {path}: {error}")]
    Io { action: &'static str, path: PathBuf, error: io::Error },
    #[error("{path} is damaged: {reason}")]
    Damaged { path: PathBuf, reason: String },
    #[error("data directory {0} is in use by another process")]
    Locked(PathBuf),
    #[error("data directory {0} is already initialized")]
    AlreadyInitialized(PathBuf),
    #[error("data directory {path} belongs to {actual}, not to {expected}")]
    WrongOwner { path: PathBuf, expected: String, actual: String },
    #[error("genesis store {path} was built for {actual}, not for {expected}")]
    WrongGenesisStore { path: PathBuf, expected: String, actual: String },
    #[error("genesis store {path} must be built again: {reason}")]
    UnusableGenesisStore { path: PathBuf, reason: String },
    #[error("cannot append a record of {size_bytes} bytes to {path}: the limit is {max_bytes}")]
    OversizedRecord { path: PathBuf, size_bytes: usize, max_bytes: usize },
    #[error(
        "{path} has disk version {actual}, but this release reads versions 1 to {DISK_VERSION}; run the release that wrote it"
    )]
    UnsupportedVersion { path: PathBuf, actual: u16 },
}

impl StorageError {
    /// Returns the exit code of a process that cannot start because of this error.
    pub fn get_exit_code(&self) -> i32 {
        if matches!(self, Self::Io { .. }) { EXIT_CODE_IO_ERROR } else { 1 }
    }

    pub(super) fn damaged(path: &Path, reason: impl ToString) -> Self {
        Self::Damaged { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// Adds the failed action and its path to an error.
pub(super) trait Context<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> Context<T> for io::Result<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| StorageError::Io { action, path: path.to_owned(), error })
    }
}

impl<T> Context<T> for std::result::Result<T, rocksdb::Error> {
    fn context(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| match error.kind() {
            rocksdb::ErrorKind::Corruption => StorageError::damaged(path, error),
            _ => StorageError::Io { action, path: path.to_owned(), error: io::Error::other(error) },
        })
    }
}

/// Stops the process. A failed sync cannot be retried, because the kernel may have dropped the dirty pages.
pub(super) fn stop_process(error: &StorageError) -> ! {
    // Standard error may be a file on the same full disk, and `eprintln!` would then panic.
    let _ = writeln!(
        io::stderr(),
        "error: {error}\nThe validator has stopped. Free disk space or repair the disk, then start it again."
    );
    system::exit_immediately(EXIT_CODE_IO_ERROR)
}

pub(super) trait OrStop<T> {
    fn or_stop(self) -> T;
}

impl<T> OrStop<T> for Result<T> {
    fn or_stop(self) -> T {
        self.unwrap_or_else(|error| stop_process(&error))
    }
}

/// Stops the process on an error.
#[derive(Clone, Default)]
pub(super) struct Failure {
    pub identity_path: Option<PathBuf>,
}

impl Failure {
    /// Opening does not read every block, so damage also removes the first-start record. The next start then
    /// finds a lost disk instead of failing on the same block again.
    pub fn check<T>(&self, result: Result<T>) -> T {
        result.unwrap_or_else(|error| {
            if let (StorageError::Damaged { .. }, Some(path)) = (&error, &self.identity_path) {
                let _ = std::fs::remove_file(path);
            }
            stop_process(&error)
        })
    }
}
