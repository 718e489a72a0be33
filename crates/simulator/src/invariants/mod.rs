//! One checker per invariant. Each observes a run and returns a violation as an error.

pub mod commit_gap;
pub mod durable_replay;
pub mod fairness;
pub mod fetches;
pub mod latency;
pub mod ledger_time;
pub mod log_age;
pub mod log_size;
pub mod progress;
pub mod resources;
pub mod searches;
pub mod signatures;
#[cfg(test)]
mod tests;
