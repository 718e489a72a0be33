//! Executes the next commit, on the protocol thread if it is small and in a job otherwise, and queues its blocks.

use mojave_consensus::Commit;
use mojave_types::{BlockHeader, Height, Micros, VerifiedItems};

use super::speculation::{Stage, Tentative};
use super::{PendingBlock, Pipeline};
use crate::outbox::Outbox;

/// One turn starts no further commit after this many items, so that a validator that catches up keeps voting.
const MAX_ITEMS_PER_TURN: usize = 4096;
/// The fixed work per batch equals that of this many items.
const BATCH_OVERHEAD_ITEMS: usize = 32;

#[derive(Clone, Copy)]
enum RunKind {
    /// With `is_replaying`, the archive may already have the certificates of its blocks.
    Decided {
        is_replaying: bool,
    },
    Tentative {
        is_signable: bool,
    },
}

/// A commit that is being executed.
pub(super) struct CommitRun {
    kind: RunKind,
    commit: Commit,
    items: Vec<VerifiedItems>,
    pub previous_header: BlockHeader,
    previous_position: Option<Vec<u8>>,
}

/// A job takes the executor, so it starts only at the end of a turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Offloading {
    Forbidden,
    /// The next commit is ready, and large.
    Requested,
    Allowed,
}

impl Pipeline {
    fn is_large(&self, commit: &Commit) -> bool {
        let size_bytes: usize = commit.batches.iter().map(|(_, batch)| batch.bytes().len()).sum();
        size_bytes >= self.config.tuning.min_offloaded_commit_bytes
    }

    /// Returns whether a large commit is ready. If so, the next attempt to execute that starts its job.
    pub fn allow_offloading(&mut self) -> bool {
        let is_requested = self.offloading == Offloading::Requested;
        self.offloading = if is_requested { Offloading::Allowed } else { Offloading::Forbidden };
        is_requested
    }

    pub fn forbid_offloading(&mut self) {
        self.offloading = Offloading::Forbidden;
    }

    /// Returns the number of the job that has the executor.
    pub fn find_running_job(&self) -> Option<u64> {
        self.running.as_ref().map(|_| self.job_count)
    }

    /// Returns the valid items of `commit`, or `None` if it must wait longer.
    fn prepare_commit(
        &mut self,
        commit: &Commit,
        is_decided: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<Vec<VerifiedItems>> {
        if self.turn_item_count >= MAX_ITEMS_PER_TURN {
            self.execute_at = Some(now);
            return None;
        }
        let protocol = self.executor().get_protocol();
        self.verification.decided_height = is_decided.then(|| self.executor().get_height());
        let batches = self.verification.get_valid_items(&commit.batches, protocol, outbox, now);
        let batches = batches.map_err(|retry_at| self.execute_at = retry_at).ok()?;
        if self.is_large(commit) && self.offloading != Offloading::Allowed {
            self.offloading = Offloading::Requested;
            return None;
        }
        self.state.poll_rows(&batches, outbox).then_some(batches)
    }

    /// Returns `items`, or `None` if a job executes them.
    fn run_commit(
        &mut self,
        kind: RunKind,
        commit: Commit,
        items: Vec<VerifiedItems>,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<Vec<VerifiedItems>> {
        let executor = self.executor();
        let (previous_header, previous_position) =
            (executor.get_header().clone(), executor.get_position().map(<[u8]>::to_vec));
        let run = CommitRun { kind, commit, items, previous_header, previous_position };
        self.was_offloaded = self.is_large(&run.commit);
        if self.was_offloaded {
            self.job_count += 1;
            self.state.start_commit_job(self.job_count, run.commit.clone(), run.items.clone(), outbox);
            self.running = Some(run);
            return None;
        }
        self.turn_item_count +=
            run.items.iter().map(|items| items.len() + BATCH_OVERHEAD_ITEMS).sum::<usize>();
        let blocks = self.state.execute_commit(&run.commit, &run.items);
        Some(self.finish_run(run, blocks, outbox, now))
    }

    /// Waits for the running job, if there is one, and returns the valid items of its commit.
    pub fn finish_job(&mut self, outbox: &mut Outbox, now: Micros) -> Option<Vec<VerifiedItems>> {
        let (run, blocks) = (self.running.take()?, self.state.executor.finish_loan());
        Some(self.finish_run(run, blocks, outbox, now))
    }

    fn finish_run(
        &mut self,
        run: CommitRun,
        blocks: Vec<PendingBlock>,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Vec<VerifiedItems> {
        let CommitRun { kind, commit, items, previous_header, previous_position } = run;
        self.last_entry_count = blocks.iter().map(|pending| pending.block.entries.len()).sum();
        match kind {
            RunKind::Decided { is_replaying } => self.finish_commit(
                (&commit, &items),
                (previous_header.height, blocks),
                is_replaying,
                outbox,
                now,
            ),
            RunKind::Tentative { is_signable } => {
                // f+1 correct members must have decided the last block of a committee, since its consensus ends there.
                let is_signable = is_signable && !self.executor().has_ended_term();
                let items = items.clone();
                self.speculation.start(Tentative {
                    commit,
                    items,
                    blocks,
                    previous_header,
                    previous_position,
                    is_signable,
                });
            }
        }
        items
    }

    /// Executes the undecided `commit` and returns its valid items, unless it must wait longer or a job executes it.
    pub fn execute_tentative_commit(
        &mut self,
        commit: Commit,
        is_signable: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<Vec<VerifiedItems>> {
        self.executor().get_protocol().has_tentative_blocks.then_some(())?;
        let items = self.prepare_commit(&commit, false, outbox, now)?;
        self.run_commit(RunKind::Tentative { is_signable }, commit, items, outbox, now)
    }

    /// Executes the waiting commit and returns its valid items, unless it must wait longer or a job executes it.
    pub fn execute_commit(
        &mut self,
        is_replaying: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) -> Option<Vec<VerifiedItems>> {
        let commit = self.commit.take()?;
        if let Some(tentative) = self.speculation.resolve(Some(&commit)) {
            let Tentative { items, blocks, previous_header, .. } = *tentative;
            self.finish_commit(
                (&commit, &items),
                (previous_header.height, blocks),
                is_replaying,
                outbox,
                now,
            );
            return Some(items);
        }
        if !matches!(self.speculation.stage, Stage::Refuted(_))
            && let Some(items) = self.prepare_commit(&commit, true, outbox, now)
        {
            return self.run_commit(RunKind::Decided { is_replaying }, commit, items, outbox, now);
        }
        self.commit = Some(commit);
        None
    }

    /// Queues the `blocks` of a decided `commit`, which follow `start_height`, for their certificates.
    fn finish_commit(
        &mut self,
        (commit, batches): (&Commit, &[VerifiedItems]),
        (start_height, blocks): (Height, Vec<PendingBlock>),
        is_replaying: bool,
        outbox: &mut Outbox,
        now: Micros,
    ) {
        self.verification.release_batches(&commit.batches, now);
        self.verification.record_commit(
            (start_height, self.executor().get_height()),
            &commit.batches,
            batches,
        );
        if matches!(self.speculation.stage, Stage::Replaying(_)) {
            self.speculation.observe_replay(self.state.executor.get_header(), outbox);
            return;
        }
        self.speculation.backoff.record_commit();
        if let Some(first) = blocks.first().filter(|_| self.executor().get_protocol().has_checkpoints) {
            self.commit_index.insert_commit(first.block.header.height - 1, commit, &self.state.executor);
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
    }
}
