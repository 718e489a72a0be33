//! Counts the expensive operations of each thread. The simulator derives CPU time from the counts, which unlike
//! a clock are the same in every run. Counting is one addition to a thread-local integer.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    SingleVerification,
    /// One signature in a batch verification.
    BatchedVerification,
    Signing,
    /// One SHA-256 digest: of a request, an entry, a header, a vertex or a Merkle node.
    SmallHash,
    /// One byte of input to BLAKE3.
    BulkHashByte,
    /// One item of a batch.
    DecodedItem,
}

thread_local! {
    static COUNTS: [Cell<u64>; Work::ALL.len()] = const { [const { Cell::new(0) }; Work::ALL.len()] };
}

impl Work {
    pub const ALL: [Self; 6] = [
        Self::SingleVerification,
        Self::BatchedVerification,
        Self::Signing,
        Self::SmallHash,
        Self::BulkHashByte,
        Self::DecodedItem,
    ];

    #[inline]
    pub fn add_count(self, count: usize) {
        COUNTS.with(|counts| counts[self as usize].update(|total| total.wrapping_add(count as u64)));
    }

    /// Returns the number of these operations since the calling thread started.
    pub fn get_count(self) -> u64 {
        COUNTS.with(|counts| counts[self as usize].get())
    }
}
