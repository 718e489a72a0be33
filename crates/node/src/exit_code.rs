//! The exit codes by which a supervisor tells failures apart.

use std::io;

use mojave_storage::{EXIT_CODE_IO_ERROR, StorageError};
use rustix::io::Errno;

/// The exit code of a validator that must not run again until an operator has looked at it.
pub const HALT_EXIT_CODE: i32 = 3;

/// `EX_TEMPFAIL` of `sysexits.h`.
const UNFINISHED_EXIT_CODE: u8 = 75;

/// A command has done all that it can until other operators have acted.
#[derive(Debug)]
pub struct Unfinished(pub &'static str);

impl std::fmt::Display for Unfinished {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.0)
    }
}

impl std::error::Error for Unfinished {}

/// Returns 74 if a disk is full or has failed, 75 for [`Unfinished`], and otherwise 1.
pub fn choose_exit_code(error: &anyhow::Error) -> u8 {
    if error.is::<Unfinished>() {
        return UNFINISHED_EXIT_CODE;
    }
    let is_disk_failure = |error: &io::Error| {
        matches!(Errno::from_io_error(error), Some(Errno::IO))
            || matches!(
                error.kind(),
                io::ErrorKind::StorageFull
                    | io::ErrorKind::QuotaExceeded
                    | io::ErrorKind::FileTooLarge
                    | io::ErrorKind::ReadOnlyFilesystem
            )
    };
    let has_disk_failure = error.chain().any(|cause| match cause.downcast_ref::<StorageError>() {
        Some(error) => error.get_exit_code() == EXIT_CODE_IO_ERROR,
        _ => cause.downcast_ref().is_some_and(is_disk_failure),
    });
    if has_disk_failure { EXIT_CODE_IO_ERROR as u8 } else { 1 }
}
