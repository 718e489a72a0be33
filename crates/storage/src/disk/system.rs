//! The system calls that the standard library lacks. The two hints do nothing outside Linux.

#![allow(unsafe_code)]
#![cfg_attr(not(target_os = "linux"), allow(unused))]

use std::fs::File;
use std::os::fd::AsRawFd;

/// Exits without running the static destructors of RocksDB, which would race with its threads.
pub fn exit_immediately(code: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(code) }
}

/// Starts writing the dirty pages of `file` without waiting. The next sync reports any error.
pub fn start_writeback(file: &File) {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE);
    }
}
