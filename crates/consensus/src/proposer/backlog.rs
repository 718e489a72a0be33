//! Own batches and vertices, from their creation until they are committed.

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::Digest;
use mojave_flow::RetryTimer;
use mojave_types::storage::{Log, allow_blocking_reads};
use mojave_types::{Round, ValidatorIndex, ValidatorSet};

use crate::api::PayloadSource;
use crate::batch::{Batch, MAX_BATCH_BYTES};
use crate::committer::Block;
use crate::context::Context;
use crate::dag::Dag;
use crate::message::Message;
use crate::payload_budget::PayloadBudget;
use crate::position::Position;
use crate::store::Store;
use crate::vertex::{MAX_BATCHES_PER_VERTEX, Vertex, VertexId};

/// Streamed and re-proposed batches leave room for this many from `PayloadSource::take_batches`.
const RESERVED_BATCH_COUNT: usize = 2;
const MAX_STAGED_BATCHES: usize = MAX_BATCHES_PER_VERTEX - RESERVED_BATCH_COUNT;
const MIN_STAGING_CREDIT: usize = MAX_BATCH_BYTES / 2;
/// Further batches are discarded.
const MAX_REQUEUED_BATCHES: usize = 1024;
/// After this many abandoned vertices in a row, no new batch joins the old ones. New items could otherwise have the
/// votes for each repetition postponed.
const MAX_ABANDONED_VERTICES: usize = 8;

#[derive(Default)]
pub(crate) struct Backlog {
    /// Batches that were sent ahead of the next vertex.
    staged: Vec<Batch>,
    /// Batches whose vertex fell below the floor uncommitted or was abandoned, or that exceeded the budget or
    /// the limit of their commit, and whether to send them again.
    requeued: VecDeque<(Digest, bool)>,
    /// The batches of the vertices that are outside a closed block.
    uncommitted: BTreeMap<Round, Vec<Digest>>,
    /// The retransmission timers of uncertified vertices.
    uncertified: BTreeMap<Round, RetryTimer>,
    /// The abandoned vertices with payload since the last one that was committed.
    abandoned_count: usize,
}

impl Backlog {
    pub fn has_unproposed_batches(&self) -> bool {
        !self.staged.is_empty() || !self.requeued.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.uncommitted.is_empty() && !self.has_unproposed_batches()
    }

    pub fn can_stage_batch(&self) -> bool {
        self.staged.len() < MAX_STAGED_BATCHES && self.requeued.is_empty() && self.accepts_new_batches()
    }

    fn accepts_new_batches(&self) -> bool {
        self.abandoned_count < MAX_ABANDONED_VERTICES || self.is_empty()
    }

    /// Returns whether the budget has room for another streamed batch.
    pub fn has_staging_credit(&self, budget: &PayloadBudget) -> bool {
        let weight: usize = self.staged.iter().map(|batch| budget.compute_weight(batch.bytes())).sum();
        weight + MIN_STAGING_CREDIT <= budget.get_own_credit()
    }

    pub fn stage_batch(&mut self, batch: Batch) {
        assert!(self.can_stage_batch(), "at most {MAX_STAGED_BATCHES} batches may be streamed per vertex");
        assert_batch_size(&batch);
        self.staged.push(batch);
    }

    /// Discards all requeued batches but the first `max_count`.
    fn truncate_requeued_batches(&mut self, max_count: usize, source: &mut dyn PayloadSource) {
        for (digest, _) in self.requeued.drain(self.requeued.len().min(max_count)..) {
            source.discard_batch(&digest);
        }
    }

    /// Logs and returns the batches of the vertex `id`, each with whether it must be sent with the vertex. Those above
    /// the budget wait for a later vertex.
    pub fn collect_batches(
        &mut self,
        id: VertexId,
        source: &mut dyn PayloadSource,
        store: &mut Store,
        log: &mut dyn Log,
    ) -> Vec<(Batch, bool)> {
        self.truncate_requeued_batches(MAX_REQUEUED_BATCHES, source);
        let accepts_new_batches = self.accepts_new_batches();
        let has_long_queue = self.requeued.len() > MAX_BATCHES_PER_VERTEX;
        let mut batches: Vec<_> = self.staged.drain(..).map(|batch| (batch, false)).collect();
        while batches.len() < MAX_STAGED_BATCHES
            && let Some((digest, is_unsent)) = self.requeued.pop_front()
        {
            match allow_blocking_reads(|| store.batches.read_batch(&digest, log)) {
                Some(batch) => batches.push((batch, is_unsent)),
                None => source.discard_batch(&digest),
            }
        }
        let weight =
            batches.iter().map(|(batch, _)| store.payload_budget.compute_weight(batch.bytes())).sum();
        if accepts_new_batches && (!has_long_queue || store.payload_budget.has_credit(id.author, weight)) {
            let max_weight = store.payload_budget.get_own_credit().saturating_sub(weight);
            let taken = source.take_batches(MAX_BATCHES_PER_VERTEX - batches.len(), max_weight);
            batches.extend(taken.into_iter().map(|batch| (batch, true)));
        }
        assert!(batches.len() <= MAX_BATCHES_PER_VERTEX, "take_batches returned more than max_count batches");
        let mut allowed_count = 0;
        for (index, (batch, _)) in batches.iter().enumerate() {
            assert_batch_size(batch);
            // A batch that waits must stay in the log too.
            let position = store.log_batch(batch, log);
            store.log_index.insert_batch(id.round, position);
            let weight = store.payload_budget.compute_weight(batch.bytes());
            if index == allowed_count && store.payload_budget.has_credit(id.author, weight) {
                store.payload_budget.charge_batch(id, weight);
                allowed_count += 1;
            }
        }
        for (batch, is_unsent) in batches.drain(allowed_count..).rev() {
            self.requeued.push_front((batch.digest(), is_unsent));
        }
        batches
    }

    pub fn track_vertex(&mut self, vertex: &Vertex) {
        // An empty vertex matters only while it is the newest.
        self.uncertified.retain(|round, _| self.uncommitted.contains_key(round));
        self.uncertified.insert(vertex.id.round, RetryTimer::default());
        if !vertex.batches.is_empty() {
            self.uncommitted.insert(vertex.id.round, vertex.batches.clone());
        }
    }

    /// Stops retransmitting the vertex of `round`.
    pub fn confirm_certificate(&mut self, round: Round) {
        self.uncertified.remove(&round);
    }

    /// Forgets the vertices of `block`, and requeues the batches that it omits.
    pub fn apply_block(&mut self, block: &Block, own_index: ValidatorIndex) {
        let mut included = block.batches.iter().filter(|(id, _)| id.author == own_index).peekable();
        for id in block.vertices.iter().filter(|id| id.author == own_index) {
            for digest in self.uncommitted.remove(&id.round).unwrap_or_default() {
                self.abandoned_count = 0;
                if included.next_if_eq(&&(*id, digest)).is_none() {
                    self.requeued.push_back((digest, false));
                }
            }
        }
    }

    /// Forgets what `position` has committed, and requeues the batches that it never will commit.
    pub fn apply_position(&mut self, position: &Position, own_index: ValidatorIndex) {
        self.uncertified.retain(|round, _| *round >= position.floor);
        self.uncommitted.retain(|&round, digests| {
            if round < position.floor {
                self.requeued.extend(digests.iter().map(|digest| (*digest, true)));
            }
            round >= position.floor && !position.is_committed(VertexId { round, author: own_index })
        });
    }

    /// Gives up the uncertified vertices from which peers have abstained. Honest validators abstain only from
    /// eligible authors, so after `eligible_round` faulty ones alone cannot make a slow author repeat its batches.
    pub fn requeue_abandoned_batches(&mut self, eligible_round: Round, dag: &Dag, context: &Context) {
        self.uncertified.retain(|&round, _| {
            let min_abstainer_count = if round <= eligible_round { 1 } else { context.size.weak_quorum() };
            let entry = dag.get_entry(VertexId { round, author: context.own_index });
            let is_abandoned = self.requeued.len() < MAX_REQUEUED_BATCHES
                && entry.is_some_and(|entry| {
                    entry.certified_digest.is_none() && entry.abstainers.len() >= min_abstainer_count
                });
            if is_abandoned {
                // A full link may be why the vertex was late, so its batches are only named again.
                let digests = self.uncommitted.remove(&round).unwrap_or_default();
                self.abandoned_count += usize::from(!digests.is_empty());
                self.requeued.extend(digests.into_iter().map(|digest| (digest, false)));
            }
            !is_abandoned
        });
    }

    /// Repeats each uncertified proposal to the peers whose vote is missing.
    pub fn retransmit_proposals(&mut self, store: &Store, context: &mut Context) {
        self.uncertified.retain(|&round, timer| {
            let entry = store.dag.get_entry(VertexId { round, author: context.own_index });
            let Some((entry, node)) = entry
                .filter(|entry| entry.certified_digest.is_none())
                .and_then(|entry| Some((entry, entry.node.as_ref()?)))
            else {
                return false;
            };
            if context.poll_retry(timer) {
                let missing = ValidatorSet(!entry.get_voters(node.reference.digest).0);
                context.send_to_all(missing, Message::Proposal(node.proposal.clone()), store.signed_end);
            }
            true
        });
    }
}

fn assert_batch_size(batch: &Batch) {
    let length = batch.bytes().len();
    assert!(
        length <= MAX_BATCH_BYTES,
        "an own batch must have at most {MAX_BATCH_BYTES} bytes, got {length}"
    );
}

#[cfg(test)]
mod tests {
    use mojave_storage::memory::MemoryDisk;
    use mojave_types::CommitteeSize;
    use mojave_types::storage::LogPosition;

    use super::*;

    #[derive(Default)]
    struct DiscardedBatches(Vec<Digest>);

    impl PayloadSource for DiscardedBatches {
        fn has_payload(&self) -> bool {
            false
        }

        fn take_batches(&mut self, _max_count: usize, _max_weight: usize) -> Vec<Batch> {
            Vec::new()
        }

        fn discard_batch(&mut self, digest: &Digest) {
            self.0.push(*digest);
        }
    }

    #[test]
    fn requeued_batches_that_have_left_the_log_or_exceed_the_queue_are_reported_as_discarded() {
        let (size, author) = (CommitteeSize(4), ValidatorIndex(0));
        let budget = PayloadBudget::new(size, author, <[u8]>::len);
        let mut store = Store::new(size, author, budget, LogPosition(0));
        let mut log = MemoryDisk::default().open().log;
        let mut digests: Vec<_> =
            (0..=MAX_REQUEUED_BATCHES).map(|index| Batch::new(index.to_le_bytes().into()).digest()).collect();
        let requeued = digests.iter().map(|digest| (*digest, true)).collect();
        let (mut backlog, mut source) =
            (Backlog { requeued, ..Backlog::default() }, DiscardedBatches::default());
        let id = VertexId { round: Round(1), author };
        assert!(backlog.collect_batches(id, &mut source, &mut store, &mut log).is_empty());
        digests.rotate_right(1);
        assert_eq!(source.0, digests);
        assert!(backlog.is_empty());
    }
}
