//! Runs the `mojave` binary as a user does, on real processes, sockets and disks.

#![allow(clippy::unwrap_used)]

mod bench;
mod cluster_bench;
mod deployment;
mod format;
mod host_failures;
mod localnet;
mod long_delay;
mod payouts;
mod replay;
mod standard_output;
mod support;
mod tour;
mod user_commands;
