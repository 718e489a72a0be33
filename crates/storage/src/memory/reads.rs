//! Counts the reads that each thread would have made of a real disk. The simulator derives time from the counts.

use std::cell::Cell;
use std::ops::Sub;

use mojave_types::storage::assert_blocking_reads_allowed;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadCounts {
    /// System calls that read the log, the block archive or a volume.
    pub file_call_count: u64,
    pub file_bytes: u64,
    /// Point reads of the state store, and starts of scans.
    pub seek_count: u64,
    pub scanned_row_count: u64,
}

thread_local! {
    static COUNTS: Cell<ReadCounts> = Cell::default();
}

impl ReadCounts {
    /// Returns the reads of the calling thread since it started.
    pub fn get_total() -> Self {
        COUNTS.get()
    }
}

impl Sub for ReadCounts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            file_call_count: self.file_call_count - earlier.file_call_count,
            file_bytes: self.file_bytes - earlier.file_bytes,
            seek_count: self.seek_count - earlier.seek_count,
            scanned_row_count: self.scanned_row_count - earlier.scanned_row_count,
        }
    }
}

pub(super) fn count_file_read(call_count: u64, size_bytes: usize) {
    assert_blocking_reads_allowed();
    let mut counts = COUNTS.get();
    counts.file_call_count += call_count;
    counts.file_bytes += size_bytes as u64;
    COUNTS.set(counts);
}

/// Counts the reads of the header and the payload of a record of the log or the archive, and returns the payload.
pub(super) fn read_record(payload: &[u8]) -> Vec<u8> {
    count_file_read(2, payload.len());
    payload.to_vec()
}

pub(super) fn count_store_read(scanned_row_count: u64) {
    assert_blocking_reads_allowed();
    let mut counts = COUNTS.get();
    counts.seek_count += 1;
    counts.scanned_row_count += scanned_row_count;
    COUNTS.set(counts);
}
