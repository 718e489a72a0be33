//! Byzantine behaviors for test networks and the simulator.
//!
//! A faulty validator runs the correct protocol code behind an [`Adversary`]. A filtering behavior drops, delays,
//! alters and re-signs what the validator sends, and each is in a file of its own. A composing behavior signs messages
//! of its own, with tactics that a [`Coalition`] draws from its seed.

#![deny(clippy::disallowed_methods)]

mod adversary;
mod behavior;
mod coalition;
mod composing;
mod context;
mod corrupt_snapshot;
mod equivocate;
mod faulty_client;
mod forge_items;
mod mutate_messages;
mod omit_links;
mod sampling;
mod skip_signatures;
mod strategy;
mod withhold;
mod withhold_proofs;

pub use adversary::Adversary;
pub use behavior::Behavior;
pub use coalition::Coalition;
pub use composing::MessageKind;
pub use faulty_client::FaultyClient;
pub use mutate_messages::mutate_bytes;
