//! Runs the `mojave` binary as a user does, on real processes, sockets and disks.

#![allow(clippy::unwrap_used)]

mod bench;
mod cluster_bench;
mod deployment;
mod format;
mod localnet;
mod replay;
mod support;
mod user_commands;
