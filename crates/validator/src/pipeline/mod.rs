//! The stages of a commit: verification, execution, certification, and the chain of certified blocks.

mod block_signatures;
mod certificate_prefetcher;
mod certificate_server;
mod certification;
mod commit_run;
mod executed_state;
mod prepare_phase;
mod rollback_backoff;
mod shared_executor;
mod speculation;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;

use mojave_consensus::Commit;
use mojave_execution::{ExecutedBlock, Executor};
use mojave_sync::{FlushRequest, StateStore, SyncService};
use mojave_types::planted_bugs::{PlantedBug, is_selected};
use mojave_types::storage::{BlockArchive, LogPosition};
use mojave_types::{Height, Micros};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::certification::Certification;
pub(crate) use self::certification::{PendingBlock, PendingSnapshot};
use self::commit_run::{CommitRun, Offloading};
use self::executed_state::ExecutedState;
pub(crate) use self::shared_executor::SharedExecutor;
use self::speculation::{Speculation, Stage};
use crate::chain::Chain;
use crate::commit_index::CommitIndex;
use crate::config::Config;
use crate::outbox::Outbox;
use crate::verification::Verification;

const MAX_SMALL_BLOCK_ENTRIES: usize = 1024;
/// Execution pauses while this many snapshots wait for the disk, since each holds its rows in memory.
const MAX_PENDING_FLUSHES: usize = 3;

pub(crate) struct Pipeline {
    config: Arc<Config>,
    pub verification: Verification,
    pub state: ExecutedState,
    pub speculation: Speculation,
    pub certification: Certification,
    pub chain: Chain,
    pub commit_index: CommitIndex,
    /// The certified snapshots whose commits are not durable yet, each with the end of its decision in the log.
    pub waiting_flushes: VecDeque<(LogPosition, FlushRequest)>,
    /// The first height of the committee whose commits it takes, if a handover has started that.
    pub term_start: Option<Height>,
    /// The next commit to execute, while it waits for verification or for the next turn.
    commit: Option<Commit>,
    offloading: Offloading,
    /// The commit that a job executes. Its number is `job_count`.
    running: Option<CommitRun>,
    job_count: u64,
    /// Whether a job has executed the newest commit.
    was_offloaded: bool,
    /// When to try executing `commit` again, even without an event.
    execute_at: Option<Micros>,
    /// While all stages wait for a proposal or vote to leave: the end of that wait.
    postponed_until: Option<Micros>,
    /// The items executed in this turn.
    turn_item_count: usize,
    executed_entry_count: u64,
    /// Of the newest executed commit.
    last_entry_count: usize,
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
            speculation: Speculation::default(),
            certification: Certification::new(config.clone(), height, ChaCha20Rng::from_rng(rng)),
            chain: Chain::new(archive, config.tuning.archives_entries),
            config,
            commit_index: CommitIndex::default(),
            waiting_flushes: VecDeque::new(),
            term_start: None,
            commit: None,
            offloading: Offloading::Forbidden,
            running: None,
            job_count: 0,
            was_offloaded: false,
            execute_at: None,
            postponed_until: None,
            turn_item_count: 0,
            executed_entry_count: 0,
            last_entry_count: 0,
        }
    }

    /// Drops all work in progress, and resumes from the snapshot that has replaced the store.
    pub fn reopen(&mut self, now: Micros) {
        self.state.reopen();
        self.speculation.stage = Stage::Decided;
        self.waiting_flushes.clear();
        self.discard_commit(now);
        self.certification.restart(self.executor().get_height());
    }

    /// Continues with the commits of the committee that signs from `term_start`.
    pub fn start_term(&mut self, term_start: Option<Height>, now: Micros) {
        self.term_start = term_start;
        self.discard_commit(now);
        // A leaving member may have sent these, and its index now belongs to another.
        self.verification.forget_verdicts();
        if self.chain.get_height() == self.executor().get_height() {
            self.certification.restart(self.executor().get_height());
        }
        self.chain.forget_recent_blocks();
    }

    /// Returns whether consensus runs a later term than the state has reached, so that only a snapshot can continue it.
    pub fn has_skipped_blocks(&self) -> bool {
        self.term_start > Some(self.get_decided_height() + 1)
    }

    /// Returns whether the next commit of consensus follows the decided state.
    pub fn is_in_term(&self) -> bool {
        if self.running.is_some() {
            return true;
        }
        let record = self.executor().get_committees().find_record(self.config.id.shard);
        let is_undecided = self.speculation.find_decided_height().is_some()
            || is_selected(PlantedBug::CommitsAfterHandover) && self.executor().has_ended_term();
        !self.has_skipped_blocks()
            && (is_undecided || record.map(|record| record.first_height) == self.term_start)
    }

    pub fn discard_commit(&mut self, now: Micros) {
        if let Some(commit) = self.commit.take() {
            self.verification.release_batches(&commit.batches, now);
        }
    }

    pub fn executor(&self) -> &Executor {
        &self.state.executor
    }

    /// Returns the height of the last block that is executed and decided.
    pub fn get_decided_height(&self) -> Height {
        let previous_height = self.running.as_ref().map(|run| run.previous_header.height);
        self.speculation
            .find_decided_height()
            .or(previous_height)
            .unwrap_or_else(|| self.executor().get_height())
    }

    /// Returns the consensus position from which the next commit must continue.
    pub fn get_position(&self) -> Option<&[u8]> {
        let (height, position) = match self.speculation.get_tentative() {
            Some(tentative) => (tentative.previous_header.height, tentative.previous_position.as_deref()),
            None => (self.executor().get_height(), self.executor().get_position()),
        };
        position.filter(|_| self.term_start != Some(height + 1))
    }

    pub fn count_executed_entries(&self) -> u64 {
        self.executed_entry_count
    }

    /// Returns whether to leave all stages for a later turn. A proposal or vote that waits for its log sync would
    /// otherwise wait for that work too, and the whole committee with it. See `journal/decisions/consensus-latency.md`.
    pub fn postpone(&mut self, pending_commit_count: usize, outbox: &Outbox, now: Micros) -> bool {
        let backlog = pending_commit_count + usize::from(self.has_commit());
        let until = self.postponed_until.unwrap_or(now.saturating_add(self.config.tuning.max_pipeline_delay));
        self.postponed_until =
            (outbox.has_held() && !self.was_offloaded && backlog <= 1 && now < until).then_some(until);
        self.postponed_until.is_some()
    }

    /// Writes the blocks that 2f+1 have signed, without waiting for their decision or for a postponed turn. Another shard
    /// may already depend on them, and a restore would have to discard its later blocks if they were lost.
    pub fn write_signed_blocks(&mut self) {
        let tentative = self.speculation.get_tentative().map_or(&[][..], |tentative| &tentative.blocks);
        while self.chain.blocks.has_archive
            && let Some((certificate, block)) =
                self.certification.find_signed_block(self.chain.blocks.get_newest_height() + 1, tentative)
        {
            self.chain.write_block(&certificate, &block.events, &block.entries);
            // The disk refuses an oversized block.
            if self.chain.blocks.get_newest_height() < certificate.header.height {
                return;
            }
        }
    }

    /// Returns the blocks after the certified ones that are decided or tentative, in ascending order.
    pub fn iter_uncertified_blocks(&self) -> impl Iterator<Item = &ExecutedBlock> {
        let tentative = self.speculation.get_tentative().into_iter().flat_map(|tentative| &tentative.blocks);
        self.certification.iter_pending().chain(tentative).map(|pending| &pending.block)
    }

    /// Returns whether the next commit, if it is like the last, takes about as long as a log sync at most.
    pub fn has_small_blocks(&self) -> bool {
        self.last_entry_count <= MAX_SMALL_BLOCK_ENTRIES
    }

    /// Verifies the small batches of peers between this round's vote and block signature and the next proposal, when
    /// nothing waits for this thread. Returns whether it left them only because this turn has executed a commit.
    pub fn verify_deferred_batches(&mut self, is_voting: bool, now: Micros) -> bool {
        let Some(deadline) = self.verification.get_deferred_deadline() else { return false };
        let has_executed = std::mem::take(&mut self.turn_item_count) > 0;
        if deadline <= now || !is_voting && !has_executed {
            self.verification.verify_deferred(now);
            return false;
        }
        !is_voting
    }

    pub fn start_turn(&mut self) {
        (self.execute_at, self.turn_item_count) = (None, 0);
    }

    /// With `is_stalled`, it executes as far as it could if the pending blocks were certified but not flushed. A crash may have
    /// lost those certificates, and a restore needs every block that this validator has signed before it.
    pub fn can_execute(&self, sync: &SyncService, is_stalled: bool) -> bool {
        self.running.is_none()
            && (self.executor().get_error().is_none() || self.speculation.get_tentative().is_some())
            && !matches!(self.speculation.stage, Stage::Refuted(_))
            && !self.executor().is_before_restore()
            && self.is_in_term()
            && (is_stalled || !self.certification.is_full())
            && !sync.is_execution_blocked()
            && self.count_pending_flushes(sync) + self.certification.count_excess_snapshots()
                < MAX_PENDING_FLUSHES
    }

    /// Counts the certified snapshots that the store does not hold yet.
    fn count_pending_flushes(&self, sync: &SyncService) -> usize {
        self.waiting_flushes.len() + sync.count_pending_flushes()
    }

    /// Takes the number of decided commits that wait for execution, and asks peers for what speeds them up.
    pub fn observe_backlog(&mut self, commit_count: usize, outbox: &mut Outbox, now: Micros) {
        self.certification.observe_backlog(commit_count);
        let height = self.executor().get_height();
        self.verification.range_verdicts.poll_query(height, commit_count, outbox, now);
    }

    pub fn has_commit(&self) -> bool {
        self.commit.is_some()
    }

    pub fn push_commit(&mut self, commit: Commit) {
        assert!(self.commit.replace(commit).is_none(), "the previous commit is not executed");
    }

    /// Reopens a refuted executor if the store holds the newest snapshot of its decided blocks. Returns whether it did;
    /// commits must then continue from [`Self::get_position`]. With `is_stalled`, it does not wait for their certificates,
    /// since a restore may need the blocks after them.
    pub fn start_rollback(
        &mut self,
        sync: &SyncService,
        is_stalled: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> bool {
        let Stage::Refuted(header) = &self.speculation.stage else { return false };
        if self.chain.get_height() < header.height && !is_stalled
            || self.count_pending_flushes(sync) > 0
            || sync.is_execution_blocked()
        {
            return false;
        }
        self.speculation.stage = Stage::Replaying(header.clone());
        self.state.reopen();
        self.discard_commit(now);
        self.speculation.observe_replay(self.state.executor.get_header(), outbox);
        true
    }

    /// With `is_log_pending`, a sync will cause a turn.
    pub fn next_deadline(&self, is_log_pending: bool) -> Option<Micros> {
        let resume_at = self.postponed_until.or_else(|| {
            let deadlines = [
                self.execute_at,
                self.certification.next_deadline().filter(|_| !self.speculation.is_replaying()),
                self.verification.get_deferred_deadline(),
            ];
            deadlines.into_iter().flatten().min()
        });
        resume_at
            .into_iter()
            .chain(self.verification.verdicts.next_deadline().filter(|_| !is_log_pending))
            .min()
    }
}
