//! Seeded runs, planted bugs and directed scenarios on whole networks.

#[cfg(feature = "planted-bugs")]
mod planted_bugs;
mod seeds;
