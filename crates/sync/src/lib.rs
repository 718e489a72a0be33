//! Snapshots, bucket copies and state sync, without I/O.
//!
//! [`SyncService`] flushes state, keeps checkpoints of it, serves them as chunks, and downloads chunks: a moving
//! bucket into the live store, or the changed part of a snapshot into a copy of the store. All disk work leaves as jobs.

#![deny(clippy::disallowed_methods)]

mod archiver_reads;
mod catalog;
mod certified;
mod checkpoint;
mod checkpoint_offers;
mod chunk;
mod config;
mod discovery;
mod download;
mod export_order;
mod flusher;
#[cfg(any(test, feature = "fuzzing"))]
mod fuzz_chunks;
mod hasher;
mod history;
mod ingestion;
mod log_limit;
mod message;
mod metadata;
mod output;
mod pacer;
mod restored;
mod scrubber;
mod sections;
mod server;
mod service;
mod staging;
mod state_sync;
mod store;
mod stored_inputs;
mod writes;

pub use chunk::parts::{PartVerdict, PartialChunks, select_part, split_tag};
pub use chunk::{RowCursor, decode_chunks};
pub use config::{Config, Tuning};
pub use download::DiskBudget;
pub use flusher::FlushRequest;
#[cfg(any(test, feature = "fuzzing"))]
pub use fuzz_chunks::CHUNKS;
pub use message::{ChunkInfo, Message, Offer, SnapshotId, SnapshotScope, Subject};
pub use output::{Completion, JobQueue, Output};
pub use restored::build_flush_row;
pub use sections::SectionSet;
pub use service::SyncService;
pub use store::{CheckpointId, DamagePolicy, RowStore, StateStore, find_first_key};
pub use stored_inputs::{StoredInputs, StoredRows};
pub use writes::is_unfinished_replacement;
