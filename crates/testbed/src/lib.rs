//! Test networks on real processes, sockets and disks: launching, load, faults and reports. Linux only.

mod background_file;
mod bench;
mod console;
mod load;
mod local;
mod replay;
mod site_links;
pub mod workload;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use bench::{
    Bench, BenchOptions, CheckPeers, ClusterBench, LiveSecond, LoadPart, ObservedMove, Recording, report,
};
pub use console::{Console, Interrupt, Progress};
pub use load::LiveCounts;
pub use local::host::raise_file_limit;
pub use local::{LaunchOptions, LocalNetwork, NetworkDirectory, NetworkSpec};
pub use replay::{Replay, ReplayedTransfer};
pub use site_links::SiteLinks;

/// A thread that panicked fails the run when it is joined, so its lock may be taken meanwhile.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
