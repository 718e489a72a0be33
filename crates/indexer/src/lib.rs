//! Follows the certified logs of all shards into SQLite or PostgreSQL, and answers queries about history.
//!
//! Fetchers download blocks, the sequencer merges them into one causal order, and the writer commits entries,
//! postings and its progress in one transaction. [`IndexReader`] works on any database that a writer fills.

mod database;
mod error;
mod follower;
mod postings;
mod progress;
mod reader;
mod sequencer;
mod writer;

pub use database::DatabaseLocation;
pub use error::IndexError;
pub use follower::{BlockSource, FollowerOptions, Indexer};
pub use postings::list_entry_tickets;
pub use progress::{Gap, ShardProgress};
pub use reader::{Cursor, EntryPage, IndexReader, IndexStatus, IndexedEntry};
pub use writer::IndexWriter;
