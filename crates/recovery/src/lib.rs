//! Plans and replays a restore by ordinary execution. It does no I/O but through [`InputSource`] and the stores that it is
//! given.
//!
//! It trusts only genesis, so a faulty source can only withhold. `journal/decisions/restore-by-execution.md` has the
//! design.

mod chain;
mod commits;
mod cut_checks;
mod discarded_blocks;
mod finality;
mod first_rows;
mod generations;
mod planner;
mod shard;
mod source;
mod source_links;
mod starts;

use std::sync::Arc;

use mojave_types::archive::ArchiveError;
use mojave_types::{Governance, Height, ProtocolVersion, ShardId, Value};
use mojave_validator::ReplayError;
pub use mojave_validator::{ArchivedCommit, list_required_roots};

pub use self::chain::{ShardChain, ShardSources};
pub use self::commits::Origin;
pub use self::discarded_blocks::DiscardedBlocks;
pub use self::finality::has_generation_run;
pub use self::first_rows::build_first_rows;
pub use self::generations::Generations;
pub use self::planner::{
    Cut, PlanEnvironment, ReplayedCommit, ShardCut, execute_next_commit, open_chains, plan_restore,
    replay_shard,
};
pub use self::source::{CertificatePage, InputSource, RowPart, SourceTip, Sources, download_rows};
pub use self::starts::{can_start_from_genesis, find_first_generation, list_checkpoints};

#[derive(Clone, Debug, thiserror::Error)]
pub enum PlanError {
    #[error("no source has a checkpoint of shard {0} that is complete and consistent with the other shards")]
    NoCheckpoint(ShardId),
    #[error("the archive lacks the commit of shard {shard} after block {height}, or a bucket that it needs")]
    MissingCommit { shard: ShardId, height: Height },
    #[error(
        "every cut has money in flight that is on no channel, {} and {} tickets in the longest",
        .0.money.cast_signed(),
        .0.tickets.cast_signed()
    )]
    Imbalance(Value),
    #[error(
        "in every cut, shard {recipient} has received from another chain of shard {sender} than the kept one"
    )]
    ForkedChannel { recipient: ShardId, sender: ShardId },
    /// The caller must plan again with that governance, which is the control shard's.
    #[error("the ledger has added a shard that genesis.json lacks")]
    UnknownShard(Arc<Governance>),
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
