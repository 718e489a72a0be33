//! Follows the certified logs of all shards into SQLite or PostgreSQL, and answers queries about history.
//!
//! Fetchers download blocks, the sequencer merges them into one causal order, and the writer commits entries,
//! postings and its progress in one transaction. [`IndexReader`] works on any database that a writer fills.

mod archived_source;
mod balances;
mod books;
mod chain;
mod database;
mod entries;
mod entry_facts;
mod error;
mod fetcher;
mod follower;
mod gaps;
mod holdings;
mod key_search;
mod lookups;
mod open_carts;
mod open_requests;
mod partitions;
mod past_balances;
mod postings;
mod progress;
mod reader;
mod retention;
mod returns;
mod sale_amounts;
mod sequencer;
mod shard_changes;
mod watermark;
mod writer;

pub use archived_source::ArchivedSource;
pub use balances::{BalanceSheet, SheetPosition, SheetRow};
pub use chain::Cursor;
pub use database::{DatabaseLocation, create_backup, restore_backup};
pub use entries::IndexedEntry;
pub use error::IndexError;
pub use fetcher::BlockSource;
pub use follower::Indexer;
pub use gaps::{Gap, GapSpan};
pub use holdings::{Holding, HoldingState};
pub use partitions::DEFAULT_PARTITION_ENTRY_COUNT;
pub use postings::list_entry_tickets;
pub use progress::ShardProgress;
pub use reader::{EntryPage, FeedFilter, HoldingPage, IndexReader, IndexStatus, TimeRange};
pub use retention::RetainedRange;
pub use sale_amounts::SaleAmounts;
pub use watermark::{OpenPeriod, compute_watermark_ms};
pub use writer::IndexWriter;
