//! Plans and replays a restore by ordinary execution. It does no I/O but through [`InputSource`] and the stores that it is
//! given.
//!
//! It trusts only genesis, so a faulty source can only withhold. `journal/decisions/restore-by-execution.md` has the
//! design.

mod commits;
mod first_rows;
mod generations;
mod planner;
mod shard;
mod source;

use mojave_types::archive::ArchiveError;
use mojave_types::{Height, ProtocolVersion, ShardId};
use mojave_validator::ReplayError;
pub use mojave_validator::{ArchivedCommit, list_required_roots};

pub use self::commits::Origin;
pub use self::first_rows::build_first_rows;
pub use self::generations::Generations;
pub use self::planner::{PlanEnvironment, ReplayedCommit, ShardCut, plan_restore, replay_shard};
pub use self::shard::{can_start_from_genesis, list_checkpoints};
pub use self::source::{InputSource, RowPart, Sources, download_rows};

#[derive(Clone, Debug, thiserror::Error)]
pub enum PlanError {
    #[error("no source has a checkpoint of shard {0} that is complete and consistent with the other shards")]
    NoCheckpoint(ShardId),
    #[error("the archive lacks the commit of shard {shard} after block {height}, or a bucket that it needs")]
    MissingCommit { shard: ShardId, height: Height },
    #[error("this release does not support protocol version {0}")]
    UnsupportedVersion(ProtocolVersion),
    /// Of the [`PlanEnvironment`].
    #[error("{0}")]
    Environment(String),
    #[error(transparent)]
    Source(#[from] ArchiveError),
    #[error(transparent)]
    Replay(#[from] ReplayError),
}
