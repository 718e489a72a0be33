//! Runs a validator on sockets, threads and disks, and owns the files that describe a network.

mod fault;
mod files;
mod keys;

pub use fault::{Behavior, FaultCommand};
pub use files::{load_network, save_genesis};
pub use keys::ValidatorKeys;

/// A validator prints this line to standard output once it accepts connections.
pub const LISTENING_LINE: &str = "listening";
