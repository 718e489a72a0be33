//! The rows of a shard: caches in front of the store, the write log and the undo log.
//!
//! Invariant: a row written above `evictable_height` is in memory. Any other row is the same in the store and at
//! every readable height, so no result depends on what is cached or on how far a background flush has come.

#![deny(clippy::disallowed_methods)]

mod account_cache;
mod accounts;
mod bucket;
mod canonical_rows;
mod config;
mod cpu_cache;
mod deferred_reads;
mod evicted_records;
mod frozen_records;
mod hashed_rows;
mod journal;
pub mod keys;
mod late_sizes;
mod prefetched_records;
mod preload;
mod record_cache;
mod records;
mod row_cache;
mod row_index;
mod row_map;
mod row_scan;
#[cfg(test)]
mod row_scan_tests;
mod rows;
mod seals;
mod split_rows;
mod state;
mod undo;
mod values;
mod witnesses;
mod write_log;

pub use account_cache::AccountSlot;
pub use accounts::{AccountStore, read_stored_account};
pub use bucket::{Bucket, BucketStatus, BucketSummary, BucketTable};
pub use canonical_rows::{expand_record, visit_canonical_rows};
pub use config::{CacheConfig, PREFETCH_BATCH_SIZE};
pub use cpu_cache::{prefetch_all_lines, prefetch_value};
pub use deferred_reads::StoreReads;
pub use frozen_records::FrozenRecord;
pub use journal::Journal;
pub use prefetched_records::PrefetchedRecords;
pub use preload::BucketRows;
pub use records::RecordStore;
pub use row_scan::RangeRows;
pub use rows::RowStore;
pub use seals::{SealBounds, Seals, encode_range_row};
pub use split_rows::{MAX_ROW_BYTES, read_split_row};
pub use state::State;
pub use values::RecordValue;
