//! Runs a validator on sockets, threads and disks, and owns the files that describe a network.

pub mod deployment;
mod exit_code;
mod fault;
mod files;
mod interrupt;
mod keys;
mod known_network;
mod markers;
mod own_process;
mod process;
mod store;
mod supervisor;

pub use exit_code::{HALT_EXIT_CODE, Unfinished, choose_exit_code};
pub use fault::FaultCommand;
pub use files::{load_network, save_genesis};
pub use interrupt::Interrupt;
pub use keys::{Candidacy, ValidatorKeys, load_validator_secret_key};
pub use known_network::KnownNetwork;
pub use markers::Marker;
pub use mojave_byzantine::Behavior;
pub use mojave_validator::Tuning;
pub use own_process::{
    SUPERVISED_VARIABLE, bind_lifetime_to_launcher, create_own_command, raise_file_limit,
    read_inherited_state, restart_with_state, restore_process_name,
};
pub use process::{
    ProcessOptions, StandardInput, StopReason, bind_listener, load_governance, load_handovers,
    measure_disk_space, pin_own_committee, run_validator,
};
pub use store::{
    build_genesis_store, build_missing_genesis_store, initialize_data_directory,
    initialize_missing_data_directory, remove_directory, rename_directory, repair_genesis_store,
};
pub use supervisor::{RestartBackoff, supervise_processes};
