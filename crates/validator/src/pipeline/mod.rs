//! The stages of a commit: verification, execution, certification, and the chain of certified blocks.

mod block_signatures;
mod certificate_prefetcher;
mod certificate_server;
mod certification;
mod executed_state;
mod prepare_phase;
mod rollback_backoff;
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
use mojave_types::{Height, Micros, VerifiedItems};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use self::certification::Certification;
pub(crate) use self::certification::{PendingBlock, PendingSnapshot};
use self::executed_state::ExecutedState;
use self::speculation::{Speculation, Stage, Tentative};
use crate::chain::Chain;
use crate::commit_index::CommitIndex;
use crate::config::Config;
use crate::outbox::Outbox;
use crate::verification::Verification;

/// One turn starts no further commit after this many items, so that a validator that catches up keeps voting.
const MAX_ITEMS_PER_TURN: usize = 4096;
/// The fixed work per batch equals that of this many items.
const BATCH_OVERHEAD_ITEMS: usize = 32;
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
        self.speculation.find_decided_height().unwrap_or_else(|| self.executor().get_height())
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
    /// otherwise wait for that work too, and the whole committee with it. See `journal/consensus-latency.md`.
    pub fn postpone(&mut self, pending_commit_count: usize, outbox: &Outbox, now: Micros) -> bool {
        let backlog = pending_commit_count + usize::from(self.has_commit());
        let until = self.postponed_until.unwrap_or(now.saturating_add(self.config.tuning.max_pipeline_delay));
        self.postponed_until = (outbox.has_held() && backlog <= 1 && now < until).then_some(until);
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
        (self.executor().get_error().is_none() || self.speculation.get_tentative().is_some())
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

    /// Executes `commit` and returns its valid items and its blocks, or returns `None` if it must wait longer.
    fn run_commit(
        &mut self,
        commit: &Commit,
        is_decided: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<(Vec<VerifiedItems>, Vec<PendingBlock>)> {
        if self.turn_item_count >= MAX_ITEMS_PER_TURN {
            self.execute_at = Some(now);
            return None;
        }
        let protocol = self.executor().get_protocol();
        self.verification.decided_height = is_decided.then(|| self.executor().get_height());
        let batches = self.verification.get_valid_items(&commit.batches, protocol, outbox, now);
        let batches = batches.map_err(|retry_at| self.execute_at = retry_at).ok()?;
        self.state.poll_records(&batches, outbox).then_some(())?;
        self.turn_item_count += batches.iter().map(|items| items.len() + BATCH_OVERHEAD_ITEMS).sum::<usize>();
        let blocks = self.state.execute_commit(commit, &batches);
        self.last_entry_count = blocks.iter().map(|pending| pending.block.entries.len()).sum();
        Some((batches, blocks))
    }

    /// Executes the undecided `commit`, unless it must wait longer, and returns its valid items.
    pub fn execute_tentative_commit(
        &mut self,
        commit: Commit,
        is_signable: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<&[VerifiedItems]> {
        let executor = self.executor();
        executor.get_protocol().has_tentative_blocks.then_some(())?;
        let (previous_header, previous_position) =
            (executor.get_header().clone(), executor.get_position().map(<[u8]>::to_vec));
        let (items, blocks) = self.run_commit(&commit, false, outbox, now)?;
        // f+1 correct members must have decided the last block of a committee, since its consensus ends there.
        let is_signable = is_signable && !self.executor().has_ended_term();
        self.speculation.start(Tentative {
            commit,
            items,
            blocks,
            previous_header,
            previous_position,
            is_signable,
        });
        Some(&self.speculation.get_tentative()?.items)
    }

    /// Executes the waiting commit and returns its valid items, or returns `None` if it must wait longer.
    /// With `is_replaying`, the archive may already have the certificates of its blocks.
    pub fn execute_commit(
        &mut self,
        is_replaying: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<Vec<VerifiedItems>> {
        let commit = self.commit.take()?;
        let tentative_start =
            self.speculation.get_tentative().map(|tentative| tentative.previous_header.height);
        let start_height = tentative_start.unwrap_or(self.executor().get_height());
        let result = match self.speculation.resolve(Some(&commit)) {
            Some(tentative) => Some((tentative.items, tentative.blocks)),
            None if matches!(self.speculation.stage, Stage::Refuted(_)) => None,
            None => self.run_commit(&commit, true, outbox, now),
        };
        let Some((batches, blocks)) = result else {
            self.commit = Some(commit);
            return None;
        };
        self.verification.release_batches(&commit.batches, now);
        self.verification.record_commit(
            (start_height, self.executor().get_height()),
            &commit.batches,
            &batches,
        );
        if matches!(self.speculation.stage, Stage::Replaying(_)) {
            self.speculation.observe_replay(self.state.executor.get_header(), outbox);
            return Some(batches);
        }
        self.speculation.backoff.record_commit();
        if let Some(first) = blocks.first().filter(|_| self.executor().get_protocol().has_checkpoints) {
            self.commit_index.insert_commit(first.block.header.height - 1, &commit, &self.state.executor);
        }
        for mut pending in blocks {
            pending.durable_after = commit.durable_after;
            pending.snapshot.iter_mut().for_each(|snapshot| snapshot.replay_from = commit.replay_from);
            let height = pending.block.header.height;
            self.executed_entry_count += pending.block.entries.len() as u64;
            self.certification.push_block(pending, now);
            if is_replaying && let Some(certificate) = self.chain.read_certificate(height) {
                self.certification.apply_certificate(certificate, outbox, now);
            }
        }
        Some(batches)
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
