//! Moves of buckets between shards. `docs/moves.md` explains the protocol.

mod destination;
mod source;

pub use self::destination::MigrationDestination;
pub use self::source::MigrationSource;
