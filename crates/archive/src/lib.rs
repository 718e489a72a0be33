//! The archive: certified blocks and sealed volumes in object storage, and the archiver that puts them there.
//! `docs/archive-reference.md` has the design.

mod archive;
mod archiver;
mod confirmation;
mod directory_listing;
mod handovers;
mod header_hashes;
mod header_trees;
mod input_check;
mod inputs;
mod location;
mod objects;
mod publication;
mod restores;
mod revocations;
mod s3;
mod scrubbing;
mod segments;
mod snapshots;
mod source_archives;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
mod validator_snapshots;
mod verification;
mod volumes;

pub use archive::Archive;
pub use archiver::{ArchiverExit, is_permanent_error, run_archiver};
pub use inputs::ArchivedInputs;
pub use location::ArchiveLocation;
pub use snapshots::{Snapshot, SnapshotReader, SnapshotWriter};
pub use source_archives::SourceArchive;
pub use validator_snapshots::ValidatorSnapshots;
pub use verification::{Gap, ShardReport, find_record_gaps, find_snapshot_gaps, verify_shard};
