//! `mojave restore`: rebuilds a network from its keys, genesis, the archive and whatever disks are left. `docs/restore.md` has
//! the procedure.

mod discarded_requests;
mod disk_reserve;
pub mod entry_replay;
mod generations;
mod host;
mod host_calls;
mod installation;
mod other_members;
mod plan;
mod progress;
pub mod protocol;
mod scratch_stores;

pub use self::generations::{ArchivedRestores, adopt_restores, has_checkpoints};
pub use self::host::{HostReport, restore_host};
pub use self::installation::{CLEANUP_ARGUMENTS, delete_after_input};
pub use self::plan::{
    PlanOptions, PlanReport, PlannedShard, SourceNetwork, rehearse_restore, restore_network,
};
pub use self::progress::RestoreProgress;
