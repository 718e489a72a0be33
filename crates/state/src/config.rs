//! Local memory budgets. They affect speed and which versions can be read, never a block.

/// The number of rows that are loaded into the CPU cache together.
pub const PREFETCH_BATCH_SIZE: usize = 64;

/// Budgets for rows that are also in the store. Rows that are not flushed yet stay in memory regardless; the
/// snapshot intervals bound those.
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// `Executor::open` fills up to three quarters of this with whole buckets.
    pub account_bytes: usize,
    /// How many threads read those buckets. With 1, it starts none.
    pub preload_thread_count: usize,
    pub record_bytes: usize,
    /// A flushed record leaves memory once its id is this much older than ledger time.
    pub record_age_ms: u64,
    /// Tickets, events and seat pages.
    pub row_bytes: usize,
    /// How long a height stays readable after its successor, in ledger time.
    pub version_retention_ms: u64,
    /// The size of the undo log above which older heights become unreadable sooner.
    pub version_bytes: usize,
}

impl Default for CacheConfig {
    fn default() -> Self {
        Self {
            account_bytes: 256 << 20,
            preload_thread_count: 1,
            record_bytes: 192 << 20,
            record_age_ms: 30_000,
            row_bytes: 64 << 20,
            version_retention_ms: 5000,
            version_bytes: 32 << 20,
        }
    }
}
