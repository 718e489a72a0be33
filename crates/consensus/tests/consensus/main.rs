//! Whole committees in simulated time. Every run checks agreement and that no validator signs twice.

#![allow(clippy::unwrap_used)]

mod byzantine;
mod cluster;
mod keys;
mod latency;
mod links;
mod liveness;
mod random_faults;
mod recovery;
mod replica;
