//! Deterministic execution of accounts, tickets, channels and moves.
//!
//! [`Executor`] turns each commit into blocks. `docs/requests.md`, `docs/channels.md` and `docs/moves.md` define
//! what it does.

#![deny(clippy::disallowed_methods, clippy::wildcard_enum_match_arm)]

mod block;
mod block_builder;
mod cancellations;
mod cart_timeouts;
mod channels;
mod demand_reports;
mod draws;
mod executor;
mod expiry_ticks;
pub mod genesis;
mod hops;
mod inflows;
mod load;
mod moves;
mod prefetch;
mod query;
mod restore;
mod routing;
mod sealed_lookup;
mod segment_values;
mod shard_row;
mod shard_timer;
mod slow_sales;
mod snapshot;
mod system_row;
mod version_reports;

pub use block::{BlockInput, EntryList, ExecutedBlock, Execution, ExecutionError, RefusedItem};
pub use channels::{ChannelProgress, MAX_SEGMENTS_IN_FLIGHT, Message as ChannelMessage, parse_segment};
pub use draws::ShareTask;
pub use executor::{CommitteeRegistry, Executor};
pub use mojave_state::{CacheConfig, StoreReads};
pub use mojave_types::VerifiedItem;
pub use prefetch::{PrefetchPlan, Prefetched};
pub use query::ReadClock;
pub use restore::{Replay, ReplayError, RestoredShard, RowMap, StateImport};
pub use sealed_lookup::SealedLookup;
