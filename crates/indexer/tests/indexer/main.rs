//! The indexer on SQLite, fed with generated logs. `scripts/test-sdks` runs it on PostgreSQL and a real network.

#![allow(clippy::unwrap_used)]

mod backups;
mod balances;
mod books;
mod facts;
mod following;
mod forks;
mod gaps;
mod harness;
mod holdings;
mod lookups;
mod migration;
mod queries;
