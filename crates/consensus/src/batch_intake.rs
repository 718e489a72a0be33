//! The batches of peers on their way into the log. One is logged once a vertex names it and its author's budget
//! allows it, and only then can that vertex get a vote.

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex};

use crate::api::Output;
use crate::batch::Batch;
use crate::context::Context;
use crate::message::MAX_BATCHES_PER_FETCH;
use crate::store::Store;
use crate::vertex::{MAX_BATCHES_PER_VERTEX, VertexId};

/// Per queue. The oldest is dropped, and fetched if it is needed after all.
const MAX_QUEUED_BATCHES: usize = 2 * MAX_BATCHES_PER_VERTEX;

#[derive(Clone)]
struct QueuedBatch {
    batch: Batch,
    weight: usize,
    /// Whether the owner of the queue has paid for it, and `Output::BatchReceived` was emitted.
    is_paid: bool,
}

/// A vertex with batches that are not logged and charged for it yet.
struct PendingVertex {
    digests: Vec<Digest>,
    /// Of its other batches.
    admitted_weight: usize,
    /// Since when it has been above the budget in the first round without a quorum.
    blocked_since: Option<Micros>,
}

pub(crate) struct BatchIntake {
    /// The batches that are only in memory: first a queue per author, and then one per peer for those that it has sent
    /// ahead of a fetched vertex.
    queues: Vec<VecDeque<QueuedBatch>>,
    pending: BTreeMap<VertexId, PendingVertex>,
}

impl BatchIntake {
    pub fn new(size: CommitteeSize) -> Self {
        Self { queues: vec![VecDeque::new(); 2 * size.0], pending: BTreeMap::new() }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.queues.iter().flatten().map(|queued| queued.batch.bytes().len()).sum()
    }

    pub fn is_pending(&self, id: VertexId) -> bool {
        self.pending.contains_key(&id)
    }

    /// Returns whether a vertex of `round` waits for an exemption from its budget.
    pub fn has_blocked_vertex(&self, round: Round) -> bool {
        self.pending
            .range(VertexId::first_of(round)..VertexId::first_of(round + 1))
            .any(|(_, vertex)| vertex.blocked_since.is_some())
    }

    pub fn is_queued(&self, digest: &Digest) -> bool {
        self.queues.iter().flatten().any(|queued| queued.batch.digest() == *digest)
    }

    /// Returns the newest batches of `author` that no vertex has claimed.
    pub fn list_queued_digests(&self, author: ValidatorIndex) -> Vec<Digest> {
        let newest = self.queues[author.index()].iter().rev().take(MAX_BATCHES_PER_FETCH);
        newest.map(|queued| queued.batch.digest()).collect()
    }

    pub fn evict_before(&mut self, floor: Round) {
        self.pending.retain(|id, _| id.round >= floor);
    }

    /// Notes the batches of a vertex that has entered the DAG. If `is_charged`, it is an own vertex or one from the
    /// log, and its logged batches are retained at once.
    pub fn insert_vertex(
        &mut self,
        id: VertexId,
        mut digests: Vec<Digest>,
        is_charged: bool,
        store: &mut Store,
        log: &mut dyn Log,
    ) {
        if !is_charged {
            store.payload_budget.forget_vertex(id);
        }
        digests.retain(|digest| !is_charged || !store.retain_batch(id.round, digest, log));
        if digests.is_empty() {
            self.pending.remove(&id);
        } else {
            self.pending.insert(id, PendingVertex { digests, admitted_weight: 0, blocked_since: None });
        }
    }

    /// Keeps a batch in memory. If `owner` is its author and has credit, it pays now and the batch is verified early.
    pub fn queue_batch(
        &mut self,
        owner: ValidatorIndex,
        batch: Batch,
        is_author: bool,
        store: &mut Store,
        context: &mut Context,
    ) {
        let queue = &mut self.queues[owner.index() + if is_author { 0 } else { context.size.0 }];
        if store.batches.is_logged(&batch.digest()) || queue.iter().any(|queued| queued.batch == batch) {
            return;
        }
        let weight = store.payload_budget.compute_weight(batch.bytes());
        store.refill_payload_budget(context.now);
        let is_paid = is_author && store.payload_budget.has_credit(owner, weight);
        if is_paid {
            store.payload_budget.spend_credit(owner, weight);
            context.outputs.push(Output::BatchReceived { author: owner, batch: batch.clone() });
        }
        if self.pending.values().rev().any(|vertex| vertex.digests.contains(&batch.digest())) {
            context.request_poll();
        }
        queue.push_back(QueuedBatch { batch, weight, is_paid });
        if queue.len() > MAX_QUEUED_BATCHES {
            queue.pop_front();
        }
    }

    /// Logs the held batches of pending vertices that are certified, within the budget, or exempt from it.
    pub fn admit_batches(&mut self, store: &mut Store, context: &mut Context, log: &mut dyn Log) {
        // Newest first, because an old vertex may no longer get a link.
        for (&id, vertex) in self.pending.iter_mut().rev() {
            let (is_certified, mut is_incomplete) = (store.dag.get_certified_digest(id).is_some(), false);
            vertex.digests.retain(|digest| {
                // The rest of an uncertified vertex waits for its first missing batch, so invented digests cost little.
                if is_incomplete && !is_certified {
                    return true;
                }
                let location = find_queued(&self.queues, digest, id.author);
                let queued = location.map(|(owner, index)| (owner, &self.queues[owner][index]));
                let is_paid =
                    queued.is_some_and(|(owner, queued)| queued.is_paid && owner == id.author.index());
                let weight =
                    queued.map(|(_, queued)| queued.weight).or_else(|| store.batches.get_weight(digest));
                let Some(weight) = weight.filter(|weight| {
                    let is_allowed = is_certified
                        || (is_paid || store.payload_budget.has_credit(id.author, *weight))
                            && store.payload_budget.is_within_capacity(vertex.admitted_weight + weight)
                        || poll_exemption(id, &mut vertex.blocked_since, store, context);
                    is_allowed && (queued.is_some() || store.batches.poll_renewable(digest))
                }) else {
                    is_incomplete = true;
                    return true;
                };
                store.payload_budget.spend_credit(id.author, if is_paid { 0 } else { weight });
                vertex.admitted_weight += weight;
                store.payload_budget.add_vertex_weight(id, weight);
                if let Some((owner, index)) = location
                    && let Some(QueuedBatch { batch, is_paid: is_announced, .. }) =
                        self.queues[owner].remove(index)
                {
                    // Another author has taken the batch, and its owner will pay again when its own vertex names it.
                    if is_announced && !is_paid {
                        store.payload_budget.refund_credit(ValidatorIndex(owner as u8), weight);
                    }
                    store.log_batch(&batch, log);
                    context.outputs.extend(
                        (!is_announced).then_some(Output::BatchReceived { author: id.author, batch }),
                    );
                }
                !store.retain_batch(id.round, digest, log)
            });
        }
        self.pending.retain(|_, vertex| !vertex.digests.is_empty());
    }
}

/// Returns the queue of a batch and its index there, if possible in that of `author`. Several may name one batch.
fn find_queued(
    queues: &[VecDeque<QueuedBatch>],
    digest: &Digest,
    author: ValidatorIndex,
) -> Option<(usize, usize)> {
    [author.index()].into_iter().chain(0..queues.len()).find_map(|owner| {
        Some((owner, queues[owner].iter().position(|queued| queued.batch.digest() == *digest)?))
    })
}

/// Validators compute budgets at different times, so a round that stalls may be waiting for an honest vertex that is
/// above its budget here.
fn poll_exemption(
    id: VertexId,
    blocked_since: &mut Option<Micros>,
    store: &Store,
    context: &mut Context,
) -> bool {
    id.round == store.dag.quorum_round() + 1
        && context.poll_elapsed(*blocked_since.get_or_insert(context.now), context.timeouts.get_retry_limit())
}
