//! The one way from a checkpoint and commits to blocks. Live operation, a rollback, a state sync and a restore all use it.
//!
//! Its input is a [`Commit`] with the valid items of each batch, and its output an [`Execution`]. Both are owned values that
//! can cross threads.

mod replay;
mod verified_commit;

use mojave_consensus::Commit;
use mojave_execution::{BlockInput, Execution, Executor};
use mojave_types::VerifiedItems;
use mojave_types::checkpoint::CommitSummary;

pub use self::replay::{Replay, ReplayError, start_log_replay};
pub use self::verified_commit::VerifiedCommit;

/// Executes `commit`. `batches` has the items of each of its batches that are valid under the executor's protocol.
pub(crate) fn execute_commit(
    executor: &mut Executor,
    commit: &Commit,
    batches: &[VerifiedItems],
) -> Execution {
    let mut items = Vec::with_capacity(batches.iter().map(|items| items.len()).sum());
    for ((author, _), batch) in commit.batches.iter().zip(batches) {
        items.extend(batch.iter().map(|item| (*author, item)));
    }
    executor.execute(BlockInput {
        timestamp_ms: commit.timestamp_ms,
        eligible: commit.eligible,
        position: &commit.position,
        summary: CommitSummary {
            digest: commit.compute_digest(),
            round: commit.round,
            size_bytes: commit.batches.iter().map(|(_, batch)| batch.bytes().len() as u64).sum(),
        },
        items: &items,
    })
}
