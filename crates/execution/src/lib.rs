//! Deterministic execution of accounts, tickets, channels and moves.
//!
//! [`Executor`] turns each commit into blocks. `docs/requests.md`, `docs/channels.md` and `docs/moves.md` define
//! what it does.

#![deny(clippy::disallowed_methods)]

mod block;
mod channels;
mod config;
pub mod control;
mod executor;
pub mod genesis;
mod ledger;
mod moves;
pub mod planted_bugs;
mod prefetch;
mod query;
mod shard_state;
mod snapshot;
mod state;

pub use block::{BlockInput, EntryList, ExecutedBlock, Execution, RefusedItem, VerifiedItem};
pub use channels::{ChannelProgress, MAX_SEGMENTS_IN_FLIGHT, Message as ChannelMessage, parse_segment};
pub use config::CacheConfig;
pub use executor::Executor;
pub use prefetch::{PrefetchPlan, Prefetched};
