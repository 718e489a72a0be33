//! Plans a restore by ordinary execution. It does no I/O but through [`InputSource`] and the stores that it is given.
//!
//! It trusts only genesis, so a faulty source can only withhold. `journal/restore-by-execution.md` has the design.

mod commits;
mod planner;
mod shard;
mod source;

use mojave_types::archive::ArchiveError;
use mojave_types::{ProtocolVersion, ShardId};
use mojave_validator::ReplayError;

pub use self::planner::{PlanEnvironment, ShardCut, plan_restore};
pub use self::source::{ArchivedCommit, InputSource, RowSubject};

#[derive(Clone, Debug, thiserror::Error)]
pub enum PlanError {
    #[error("no source has a checkpoint of shard {0} that is complete and consistent with the other shards")]
    NoCheckpoint(ShardId),
    #[error("this release does not support protocol version {0}")]
    UnsupportedVersion(ProtocolVersion),
    #[error(transparent)]
    Source(#[from] ArchiveError),
    #[error(transparent)]
    Replay(#[from] ReplayError),
}
