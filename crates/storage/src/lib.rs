//! The write-ahead log, the state store and the block archive, on disk and in memory.

#[cfg(feature = "disk")]
mod disk;
pub mod memory;

#[cfg(feature = "disk")]
pub use disk::*;
pub use mojave_sync::{RowStore, StateStore};
use mojave_types::storage::Partition;

/// Returns whether `key` is in one of `partitions`, which are in ascending order.
fn is_in_partitions(key: &[u8], partitions: &[Partition]) -> bool {
    key.first_chunk()
        .is_some_and(|prefix| partitions.binary_search(&Partition(u32::from_be_bytes(*prefix))).is_ok())
}
