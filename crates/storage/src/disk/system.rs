//! The system calls that the standard library lacks. The hints do nothing outside Linux.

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

/// Writes the dirty pages of `file` and waits for them, without making them durable. The next sync on another
/// descriptor reports any error.
pub fn wait_for_writeback(file: &File) {
    // SAFETY: the descriptor is open, and the call takes no pointer.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::sync_file_range(
            file.as_raw_fd(),
            0,
            0,
            libc::SYNC_FILE_RANGE_WAIT_BEFORE
                | libc::SYNC_FILE_RANGE_WRITE
                | libc::SYNC_FILE_RANGE_WAIT_AFTER,
        );
    }
}

/// Gives the calling thread the shortest time slice, so that it preempts longer-running threads when it wakes.
/// Its share of the CPU stays the same. Kernels before 6.12 ignore it.
pub fn request_short_time_slice() {
    // SAFETY: `sched_attr` is plain data, and the kernel accesses at most `size` bytes of it.
    #[cfg(target_os = "linux")]
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<libc::sched_attr>(), 0)
            == 0
        {
            attributes.sched_runtime = 100_000;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
