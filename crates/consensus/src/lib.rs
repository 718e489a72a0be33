//! Asynchronous DAG consensus for one committee, without I/O. `docs/consensus.md` describes the protocol.
//!
//! [`Consensus`] takes messages, the time and a write-ahead log. It returns messages to send and committed
//! blocks of opaque batches.

#![deny(clippy::disallowed_methods)]

mod api;
mod batch;
mod batch_intake;
mod batch_store;
mod certifier;
mod claims;
mod clock;
mod coins;
mod commit_queue;
mod committer;
mod context;
mod dag;
mod decider;
mod delay_probe;
mod engine;
mod evidence;
mod fence;
mod fetcher;
mod inbox;
mod log_index;
mod log_replay;
mod message;
mod payload_budget;
pub mod planted;
mod position;
mod proposer;
mod record;
mod reputation;
mod retry;
mod server;
mod store;
mod term_log;
mod verifier;
mod vertex;
mod voter;

pub use api::{Commit, Config, Output, PayloadSource, Status, Timing};
pub use batch::{Batch, MAX_BATCH_BYTES};
pub use clock::ClockState;
pub use coins::create_coin_base;
pub use committer::shuffle_authors;
pub use engine::Consensus;
pub use log_replay::{LogReplay, SignedRecord};
pub use message::{Evidence, Message, Progress};
pub use position::{GC_DEPTH, decode_position_floor, decode_position_round, encode_first_position};
pub use record::log_prepared_certificate;
pub use term_log::{TermLog, encode_term_prefix, find_recovery_round, split_term_prefix};
pub use vertex::{MAX_BATCHES_PER_VERTEX, Proposal, Signer, Vertex, VertexId, VertexRef, Votes};
