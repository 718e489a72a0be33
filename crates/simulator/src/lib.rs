//! Runs whole multi-shard networks on the production protocol code under a seeded scheduler.
//!
//! A seed determines the network, the workload, the faults and every delay, so a failure replays from it. Each run
//! injects faults for a while, heals the network, demands that every request resolves, and checks the history.

#![deny(clippy::disallowed_methods)]

mod agenda;
mod client_host;
mod faults;
mod links;
mod node;
mod planning;
mod scenario;
mod signature_monitor;
mod traffic;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

pub use scenario::Scenario;
pub use world::RunSummary;

/// Runs the scenario of `seed`. The error describes the violation.
pub fn simulate_seed(seed: u64) -> Result<RunSummary, String> {
    let run = catch_unwind(AssertUnwindSafe(|| world::World::new(Scenario::generate(seed)).run()));
    run.unwrap_or_else(|_| Err("the protocol code panicked".to_owned()))
}
