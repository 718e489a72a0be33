//! The indexer on SQLite, fed with generated logs. `scripts/test-sdks` runs it on PostgreSQL and a real network.

#![allow(clippy::unwrap_used)]

mod books;
mod following;
mod forks;
mod gap_answers;
mod harness;
mod holdings;
mod migration;
mod queries;
