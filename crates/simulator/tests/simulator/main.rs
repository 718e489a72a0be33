//! Seeded runs, planted bugs and directed scenarios on whole networks.

mod certification;
mod congestion;
mod decoders;
mod limits;
mod moves;
#[cfg(feature = "planted-bugs")]
mod planted_bugs;
mod recovery;
mod relay;
mod requests;
mod seeds;
mod support;
