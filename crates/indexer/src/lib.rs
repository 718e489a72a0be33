//! Follows the certified logs of all shards into SQLite or PostgreSQL, and answers queries about history.
//!
//! Fetchers download blocks, the sequencer merges them into one causal order, and the writer commits entries,
//! postings and its progress in one transaction. [`IndexReader`] works on any database that a writer fills.

mod archived_source;
mod arrivals;
mod books;
mod chain;
mod database;
mod entries;
mod error;
mod event_gaps;
mod fetcher;
mod follower;
mod gap_order;
mod holdings;
mod key_search;
mod past_balances;
mod postings;
mod progress;
mod reader;
mod resale_prices;
mod returns;
mod sale_amounts;
mod sequencer;
mod shard_changes;
mod shard_feed;
mod writer;

pub use archived_source::ArchivedSource;
pub use chain::Cursor;
pub use database::DatabaseLocation;
pub use entries::IndexedEntry;
pub use error::IndexError;
pub use fetcher::BlockSource;
pub use follower::{FollowerOptions, Indexer};
pub use holdings::{Holding, HoldingState};
pub use postings::list_entry_tickets;
pub use progress::{Gap, ShardProgress};
pub use reader::{EntryPage, FeedFilter, HoldingPage, IndexReader, IndexStatus, TimeRange};
pub use sale_amounts::SaleAmounts;
pub use writer::IndexWriter;
