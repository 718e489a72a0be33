//! Runs a validator on sockets, threads and disks, and owns the files that describe a network.

pub mod deployment;
mod fault;
mod files;
mod keys;
mod process;
mod store;
mod supervisor;

pub use fault::FaultCommand;
pub use files::{load_network, save_genesis};
pub use keys::ValidatorKeys;
pub use mojave_byzantine::Behavior;
pub use mojave_validator::Tuning;
pub use process::{ProcessOptions, StandardInput, StopReason, run_validator};
pub use store::{build_genesis_store, build_missing_genesis_store, initialize_data_directory};
pub use supervisor::{HALT_EXIT_CODE, supervise_processes};
