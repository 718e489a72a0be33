//! Identifiers, requests, blocks, certificates, genesis and their canonical encoding. No I/O.

#![deny(clippy::disallowed_methods)]

pub mod archive;
mod availability;
mod block;
mod channel;
pub mod checkpoint;
mod committee;
mod control;
pub mod cost;
mod counters;
mod credential;
mod demand;
mod encoding;
mod entry;
mod fair_queue;
#[cfg(any(test, feature = "fuzzing"))]
mod fuzz_proofs;
pub mod fuzzing;
mod genesis;
mod header_tree;
mod ids;
mod implied_digest;
mod item;
mod lane;
mod operation_kinds;
mod pacing;
mod parameters;
mod payout;
pub mod planted_bugs;
mod population;
mod query;
mod request;
mod reserves;
mod restore;
mod sale;
mod sale_traffic;
mod scan_token;
pub mod storage;
pub mod testing;
mod verified_item;
mod version;
pub mod volume;
mod wire;

pub use availability::*;
pub use block::*;
pub use channel::*;
pub use committee::*;
pub use control::*;
pub use counters::*;
pub use credential::*;
pub use demand::*;
pub use encoding::*;
pub use entry::*;
pub use fair_queue::*;
#[cfg(any(test, feature = "fuzzing"))]
pub use fuzz_proofs::PROOFS;
pub use genesis::*;
pub use header_tree::*;
pub use ids::*;
pub use implied_digest::toggle_digest_masks;
pub use item::*;
pub use lane::*;
pub use pacing::*;
pub use parameters::Parameters;
pub use payout::*;
pub use population::*;
pub use query::*;
pub use request::*;
pub use reserves::*;
pub use restore::*;
pub use sale::*;
pub use scan_token::*;
pub use verified_item::*;
pub use version::*;
pub use wire::*;
