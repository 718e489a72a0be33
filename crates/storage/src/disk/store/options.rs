//! The RocksDB options. journal/decisions/state-store.md has the measurements behind them.

use std::ffi::CStr;
use std::sync::{Arc, LazyLock, Mutex};

use mojave_types::storage::{Partition, Watermarks};
use rocksdb::compaction_filter::CompactionFilter;
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, CompactionDecision, DBCompressionType, InfoLogger,
    LogLevel, Options,
};

/// Options that the Rust binding has no setter for, and those that belong with them.
///
/// The partitioner ends a table before `Partition::SHARD`. The range of new moves thereby stays free in the last
/// level, and staged chunks are ingested there instead of being compacted down.
const DATABASE_OPTIONS: &str = "
    allow_fallocate=false;
    avoid_flush_during_shutdown=true;
    max_background_jobs=2;
    max_file_opening_threads=4;
    table_cache_numshardbits=2;
    stats_dump_period_sec=0;
    stats_persist_period_sec=0;
    bytes_per_sync=262144;
    writable_file_max_buffer_size=65536;
    max_manifest_file_size=1048576;
    compaction_style=kCompactionStyleUniversal;
    compaction_options_universal={size_ratio=20;min_merge_width=4;max_size_amplification_percent=100};
    level0_slowdown_writes_trigger=1000;
    level0_stop_writes_trigger=1000;
    periodic_compaction_seconds=0;
    ttl=0;
    uncache_aggressiveness=1000;
    sst_partitioner_factory={id=SstPartitionerFixedPrefixFactory;length=2}";

/// The number of sorted runs at which compaction starts. Each process draws its own, because validators flush in
/// step and would otherwise all compact at once, which stalls their committee and any disk that they share.
const COMPACTION_TRIGGERS: std::ops::RangeInclusive<i32> = 32..=56;
/// Bounds the writes of compaction, which compete with the log's syncs.
const COMPACTION_BYTES_PER_S: i64 = 64 << 20;

/// The current database, its replacement and 12 open checkpoints stay within the 4,096 descriptors that a validator
/// reserves for storage.
const MAX_DATABASE_FILE_COUNT: i32 = 1024;
const MAX_CHECKPOINT_FILE_COUNT: i32 = 128;

const BLOCK_BYTES: usize = 4096;
const FILTER_BITS_PER_KEY: f64 = 10.0;

const METADATA_BLOCK_BYTES: usize = 8192;
const BLOCK_CACHE_BYTES: usize = 192 << 20;

/// Bounds the filters and indexes of all databases in the process, at about 2 bytes per row.
static BLOCK_CACHE: LazyLock<Cache> = LazyLock::new(|| Cache::new_lru_cache(BLOCK_CACHE_BYTES));

fn create_options(has_filters: bool, cache: Option<&Cache>) -> Options {
    let mut options = Options::default()
        .get_options_from_string(DATABASE_OPTIONS.split_whitespace().collect::<String>())
        .expect("the options are constant");
    let mut table_options = BlockBasedOptions::default();
    match cache {
        Some(cache) => table_options.set_block_cache(cache),
        None => table_options.disable_cache(),
    }
    table_options.set_cache_index_and_filter_blocks(cache.is_some());
    table_options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table_options.set_partition_filters(true);
    table_options.set_metadata_block_size(METADATA_BLOCK_BYTES);
    table_options.set_block_size(BLOCK_BYTES);
    if has_filters {
        table_options.set_bloom_filter(FILTER_BITS_PER_KEY, false);
    }
    options.set_block_based_table_factory(&table_options);
    options.set_compression_type(DBCompressionType::None);
    options.set_info_logger(InfoLogger::new_callback_logger(LogLevel::Warn, |level, message| match level {
        LogLevel::Error | LogLevel::Fatal => tracing::warn!(message, "RocksDB error"),
        _ => tracing::trace!(message),
    }));
    options
}

pub fn create_table_options() -> Options {
    create_options(true, Some(&BLOCK_CACHE))
}

pub fn create_compressed_table_options() -> Options {
    let mut options = create_table_options();
    options.set_compression_type(DBCompressionType::Lz4);
    options
}

/// A checkpoint is only scanned, so its filters need no memory.
pub fn create_checkpoint_options() -> Options {
    let mut options = create_options(false, Some(&BLOCK_CACHE));
    options.set_max_open_files(MAX_CHECKPOINT_FILE_COUNT);
    options
}

/// A cache key follows from a table's unique id, so in the shared cache a checkpoint finds the blocks that any database has read.
pub fn create_uncached_checkpoint_options() -> Options {
    let mut options = create_options(false, None);
    options.set_max_open_files(MAX_CHECKPOINT_FILE_COUNT);
    options
}

pub fn create_database_options(expiry: SharedExpiry) -> Options {
    let mut options = create_table_options();
    options.set_level_zero_file_num_compaction_trigger(rand::random_range(COMPACTION_TRIGGERS));
    options.set_max_open_files(MAX_DATABASE_FILE_COUNT);
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_ratelimiter(COMPACTION_BYTES_PER_S, 10_000, 10);
    options.set_compaction_filter_factory(expiry);
    options
}

/// The rows that compaction may delete.
#[derive(Clone, Default)]
pub struct Expiry {
    pub live_partitions: Arc<[Partition]>,
    pub watermarks: Arc<Watermarks>,
}

impl CompactionFilter for Expiry {
    fn filter(&mut self, _level: u32, key: &[u8], _value: &[u8]) -> CompactionDecision {
        let is_expired =
            self.watermarks.is_expired(key) && crate::is_in_partitions(key, &self.live_partitions);
        if is_expired { CompactionDecision::Remove } else { CompactionDecision::Keep }
    }

    fn name(&self) -> &CStr {
        c"mojave-expiry"
    }
}

#[derive(Clone, Default)]
pub struct SharedExpiry(Arc<Mutex<Expiry>>);

impl SharedExpiry {
    pub fn set(&self, expiry: Expiry) {
        *self.0.lock().expect("no thread panics while it holds the lock") = expiry;
    }
}

impl CompactionFilterFactory for SharedExpiry {
    type Filter = Expiry;

    fn create(&mut self, _context: CompactionFilterContext) -> Expiry {
        self.0.lock().expect("no thread panics while it holds the lock").clone()
    }

    fn name(&self) -> &CStr {
        c"mojave-expiry"
    }
}
