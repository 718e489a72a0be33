//! Tests of execution on whole multi-shard networks, without consensus.

#![allow(clippy::unwrap_used)]

mod accounts;
mod channels;
mod format;
mod genesis;
mod harness;
mod moves;
mod random_traffic;
mod reads;
mod records;
mod tickets;
