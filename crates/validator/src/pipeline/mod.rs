//! The stages of a commit: verification, execution, certification, and the chain of certified blocks.

mod block_signatures;
mod certificate_prefetcher;
mod certificate_server;
mod certification;
mod executed_state;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use mojave_consensus::Commit;
use mojave_execution::{BlockInput, Execution, Executor};
use mojave_sync::{StateStore, SyncService};
use mojave_types::storage::BlockArchive;
use mojave_types::{Micros, MoveTask, VerifiedItems};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::certification::Certification;
pub(crate) use self::certification::{PendingBlock, PendingSnapshot};
use self::executed_state::ExecutedState;
use crate::chain::Chain;
use crate::config::Config;
use crate::outbox::Outbox;
use crate::verification::Verification;

/// One turn starts no further commit after this many items, so that a validator that catches up keeps voting.
const MAX_ITEMS_PER_TURN: usize = 4096;
/// The fixed work per batch equals that of this many items.
const BATCH_OVERHEAD_ITEMS: usize = 32;
/// Execution pauses while this many snapshots wait for the disk, since each holds its rows in memory.
const MAX_PENDING_FLUSHES: usize = 3;

pub(crate) struct Pipeline {
    config: Arc<Config>,
    pub verification: Verification,
    pub state: ExecutedState,
    pub certification: Certification,
    pub chain: Chain,
    /// The next commit to execute, while it waits for verification or for the next turn.
    commit: Option<Commit>,
    /// When to try executing `commit` again, even without an event.
    execute_at: Option<Micros>,
    /// While all stages wait for a proposal or vote to leave: the end of that wait.
    postponed_until: Option<Micros>,
    /// The items executed in this turn.
    turn_item_count: usize,
    executed_entry_count: u64,
}

impl Pipeline {
    pub fn open(
        config: Arc<Config>,
        store: Arc<dyn StateStore>,
        archive: Box<dyn BlockArchive>,
        rng: &mut ChaCha20Rng,
    ) -> Self {
        let state = ExecutedState::open(config.clone(), store);
        let height = state.executor.get_height();
        Self {
            verification: Verification::new(config.clone(), ChaCha20Rng::from_rng(rng)),
            state,
            certification: Certification::new(config.clone(), height, ChaCha20Rng::from_rng(rng)),
            chain: Chain::new(archive, config.tuning.archives_entries),
            config,
            commit: None,
            execute_at: None,
            postponed_until: None,
            turn_item_count: 0,
            executed_entry_count: 0,
        }
    }

    /// Drops all work in progress, and resumes from the snapshot that has replaced the store.
    pub fn reopen(&mut self, now: Micros) {
        self.state.reopen();
        self.discard_commit(now);
        self.certification.restart(self.executor().get_height());
    }

    pub fn discard_commit(&mut self, now: Micros) {
        if let Some(commit) = self.commit.take() {
            self.verification.release_batches(&commit.batches, now);
        }
    }

    pub fn executor(&self) -> &Executor {
        &self.state.executor
    }

    pub fn count_executed_entries(&self) -> u64 {
        self.executed_entry_count
    }

    /// Returns whether to leave all stages for a later turn. A proposal or vote that waits for its log sync would
    /// otherwise wait for that work too, and the whole committee with it. See `journal/consensus-latency.md`.
    pub fn postpone(&mut self, pending_commit_count: usize, outbox: &Outbox, now: Micros) -> bool {
        let backlog = pending_commit_count + usize::from(self.has_commit());
        let until = self.postponed_until.unwrap_or(now.saturating_add(self.config.tuning.max_pipeline_delay));
        self.postponed_until = (outbox.has_held() && backlog <= 1 && now < until).then_some(until);
        self.postponed_until.is_some()
    }

    pub fn start_turn(&mut self) {
        (self.execute_at, self.turn_item_count) = (None, 0);
    }

    pub fn can_execute(&self, sync: &SyncService) -> bool {
        self.executor().get_error().is_none()
            && !self.certification.is_full()
            && !sync.is_execution_blocked()
            && sync.count_pending_flushes() < MAX_PENDING_FLUSHES
    }

    pub fn has_commit(&self) -> bool {
        self.commit.is_some()
    }

    pub fn push_commit(&mut self, commit: Commit) {
        assert!(self.commit.replace(commit).is_none(), "the previous commit is not executed");
    }

    /// Executes the waiting commit and returns its valid items, or returns `None` if it must wait longer.
    /// With `is_replaying`, the archive may already have the certificates of its blocks.
    pub fn execute_commit(
        &mut self,
        is_replaying: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<Vec<VerifiedItems>> {
        if self.turn_item_count >= MAX_ITEMS_PER_TURN {
            self.execute_at = Some(now);
            return None;
        }
        let protocol = self.executor().get_system_config().protocol_version.get_config();
        let batches =
            self.verification.get_valid_items(&self.commit.as_ref()?.batches, protocol, outbox, now);
        let batches = batches.map_err(|retry_at| self.execute_at = retry_at).ok()?;
        let commit = self.commit.take()?;

        let mut items = Vec::with_capacity(batches.iter().map(|items| items.len()).sum());
        for ((author, _), batch) in commit.batches.iter().zip(&batches) {
            items.extend(batch.iter().map(|item| (*author, item)));
        }
        self.turn_item_count += items.len() + BATCH_OVERHEAD_ITEMS * batches.len();
        let execution = self.state.executor.execute(BlockInput {
            timestamp_ms: commit.timestamp_ms,
            eligible: commit.eligible,
            position: &commit.position,
            items: &items,
        });
        for pending in self.list_pending_blocks(execution, &commit) {
            let height = pending.block.header.height;
            self.executed_entry_count += pending.block.entries.len() as u64;
            self.certification.push_block(pending, now);
            if is_replaying && let Some(certificate) = self.chain.read_certificate(height) {
                self.certification.apply_certificate(certificate, outbox, now);
            }
        }
        self.verification.release_batches(&commit.batches, now);
        Some(batches)
    }

    fn list_pending_blocks(&self, execution: Execution, commit: &Commit) -> Vec<PendingBlock> {
        let mut snapshot = execution.snapshot.map(|changes| {
            let tasks = self.executor().list_move_tasks(self.config.id.index);
            let pinned_heights = tasks.into_iter().filter_map(|task| match task {
                MoveTask::Export { height, .. } => Some(height),
                MoveTask::Stage { .. } => None,
            });
            PendingSnapshot {
                changes,
                position: commit.position.clone(),
                replay_from: commit.replay_from,
                pinned_heights: pinned_heights.collect(),
            }
        });
        let blocks = execution.blocks.into_iter().map(|block| {
            let snapshot = snapshot.take_if(|snapshot| snapshot.changes.height == block.header.height);
            PendingBlock { block, snapshot, durable_after: commit.durable_after }
        });
        blocks.collect()
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let resume_at = self
            .postponed_until
            .or_else(|| self.execute_at.into_iter().chain(self.certification.next_deadline()).min());
        resume_at.into_iter().chain(self.verification.verdicts.next_deadline()).min()
    }
}
