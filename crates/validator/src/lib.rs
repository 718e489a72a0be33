//! One validator as a state machine: events and time go in, effects come out.
//!
//! [`Validator`] composes consensus, execution and state transfer, and adds admission, signature verification, block
//! certification, relay between shards and the client interface. The same code runs in a process and in the simulator.

#![deny(clippy::disallowed_methods)]

mod admission;
mod certification;
mod chain;
mod client_interface;
mod config;
mod credit;
mod effect;
mod inbound_relay;
mod item_check;
mod message;
mod outbound_relay;
mod outbox;
mod payload;
mod peer_interface;
mod pipeline;
mod prepared_batch;
mod query_queue;
mod statistics;
mod validator;
mod verification;
mod watches;

pub use config::{Config, Storage, Tuning};
pub use effect::{Completion, Effect, JobQueue};
pub use message::{BlockSignature, BundlePurpose, ChannelPull, PeerMessage};
pub use validator::Validator;
