//! Snapshots, bucket copies and state sync, without I/O.

#![deny(clippy::disallowed_methods)]

mod store;

pub use store::{CheckpointId, RowStore, StateStore, find_first_key};
