//! All balances at a past time.
//!
//! The writer stores a snapshot of the balances now and then. A sheet starts at the newest one before its time, and applies
//! the entries since, so its cost does not grow with the age of the index.

mod changes;
mod sheet;
mod snapshot_builder;
mod snapshots;

pub use self::sheet::{BalanceSheet, SheetPosition, SheetRow};
pub(crate) use self::snapshot_builder::SnapshotBuilder;
pub(crate) use self::snapshots::{Snapshot, delete_snapshots_before};
