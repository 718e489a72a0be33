//! Runs whole multi-shard networks on the production protocol code under a seeded scheduler.
//!
//! A seed determines the network, the workload, the faults and every delay, so a failure replays from it. Each run
//! injects faults for a while, heals the network, demands that every request resolves, and checks the history.
//! Directed tests script a [`World`] themselves. `docs/simulator.md` describes both.

#![deny(clippy::disallowed_methods)]

mod added_shards;
mod agenda;
mod attack;
mod batch_shadowing;
mod chains;
mod checkpoint_attack;
mod client_host;
mod cluster;
mod control_traffic;
mod cpu;
mod disturbances;
mod ending;
mod fault;
mod fault_injection;
mod focus;
mod generation;
mod handovers;
mod heap;
mod invariants;
mod leader_scheduler;
mod links;
mod node;
mod planning;
#[cfg(feature = "planted-bugs")]
mod planted_bugs;
mod process;
mod random_faults;
mod read_bursts;
mod restores;
mod routing;
mod scenario;
mod scripting;
mod setup;
mod step_faults;
mod summary;
mod traffic;
mod upgrade;
mod workload;
mod world;

pub use cpu::Usage;
pub use fault::{Fault, NodeIndex};
pub use heap::{CountingAllocator, measure_retained_bytes};
pub use links::Direction;
#[cfg(feature = "planted-bugs")]
pub use planted_bugs::{PlantedBug, simulate_with_bug};
pub use scenario::{Disturbance, Focus, Role, Scenario, Timers};
pub use setup::{INITIAL_BALANCE, get_account_id, get_key_name, get_wallet_id};
pub use summary::{Counter, RunSummary};
pub use world::World;

/// Runs the scenario of `seed`. The error describes the violation.
pub fn simulate_seed(seed: u64) -> Result<RunSummary, String> {
    simulate_scenario(Scenario::generate(seed))
}

/// Runs the fault phase of the scenario's focus, and the checks after it.
pub fn simulate_scenario(scenario: Scenario) -> Result<RunSummary, String> {
    let mut world = World::new(scenario);
    focus::run_focus(&mut world)?;
    if world.cluster.scenario.has_restores() {
        world.run_restores()?;
    }
    if world.cluster.scenario.has_upgrade {
        world.heal()?;
        upgrade::complete_upgrade(&mut world)?;
    }
    world.finish()
}
