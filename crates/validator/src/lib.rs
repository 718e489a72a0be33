//! One validator as a state machine: events and time go in, effects come out.
//!
//! [`Validator`] connects components that each own their state: consensus, state transfer, the mempool, the pipeline
//! from a commit to a certified block, the relay between shards and the client service. The same code runs in a
//! process and in the simulator.

#![deny(clippy::disallowed_methods)]

mod chain;
mod clients;
mod commit_index;
mod commit_time;
mod config;
mod confirmations;
mod demand_meter;
mod disk_reads;
mod disk_space;
mod effect;
mod execution;
mod gap_search;
mod handover_gossip;
mod local_blocks;
mod mempool;
mod message;
mod outbox;
mod payload;
mod peer_queue;
mod pipeline;
mod prepared_batch;
mod readiness;
mod recent_replays;
mod relay;
mod sealed_records;
mod statistics;
mod stored_blocks;
mod submission;
#[cfg(test)]
mod test_support;
mod validator;
mod verification;

use mojave_types::cost;

pub use commit_index::{ArchivedCommit, list_required_roots};
pub use config::{Config, Storage, Tuning};
pub use disk_space::{DiskPressure, DiskSpace};
pub use effect::{Completion, Effect, HaltCause, JobQueue};
pub use execution::{Replay, ReplayError, VerifiedCommit, start_log_replay};
pub use handover_gossip::HandoverExchange;
pub use message::{BlockSignature, BundlePurpose, ChannelPull, PeerMessage};
pub use mojave_volume::INSPECTION_INTERVAL as MAX_POLL_INTERVAL;
pub use validator::{Validator, choose_term};
