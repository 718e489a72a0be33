//! Batches that a vertex or a decision names and the log lacks.

use std::collections::BTreeMap;
use std::ops::Range;

use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{Micros, Round, ValidatorIndex};

use super::batch_window::BatchWindow;
use super::holders::{is_recent, list_holders, list_sources, select_reachable_holders};
use super::requester::{Request, Requester, Subject};
use crate::api::Output;
use crate::batch::Batch;
use crate::batch_intake::BatchIntake;
use crate::batch_store::BatchStore;
use crate::claims::Claims;
use crate::commit_queue::CommitQueue;
use crate::context::{Context, IMMEDIATELY};
use crate::message::{MAX_BATCHES_PER_FETCH, Message};
use crate::planted::PlantedBug;
use crate::record::Decision;
use crate::store::Store;
use crate::vertex::{Node, VertexId};

/// The most decisions that one poll reads from the log in order to fetch their batches.
const MAX_PREFETCHED_DECISIONS: usize = 128;

struct BatchNeed {
    request: Request,
    /// Whether a decided block contains it.
    is_committed: bool,
}

impl BatchNeed {
    fn is_proven(&self, vertex: VertexId, store: &Store) -> bool {
        self.is_committed || store.dag.get_certified_digest(vertex).is_some()
    }
}

pub(crate) struct BatchFetcher {
    /// Each vertex that names a batch has its own sources and timer, so a faulty one cannot use up those of an honest one.
    requests: BTreeMap<(Digest, VertexId), BatchNeed>,
    /// Whether the loaded decisions may have missing batches without a request.
    needs_commit_scan: bool,
    /// The missing batches of the decisions up to this round are requested, also of those that are not loaded.
    prefetched_round: Round,
    /// With this many open requests for batches of decided blocks, those of further blocks wait.
    window: BatchWindow,
}

fn get_key_range(digest: Digest) -> Range<(Digest, VertexId)> {
    (digest, VertexId::first_of(Round(0)))..(digest, VertexId::first_of(Round(u64::MAX)))
}

impl BatchFetcher {
    pub fn new() -> Self {
        Self {
            requests: BTreeMap::new(),
            needs_commit_scan: true,
            prefetched_round: Round(0),
            window: BatchWindow::new(),
        }
    }

    pub fn evict_before(&mut self, floor: Round) {
        self.requests.retain(|(_, vertex), need| need.is_committed || vertex.round >= floor);
    }

    pub fn request_commit_scan(&mut self) {
        self.needs_commit_scan = true;
    }

    /// Drops the requests for decided blocks, after the cursor has moved past some of them.
    pub fn restart_commit_requests(&mut self) {
        self.requests.retain(|_, need| !need.is_committed);
        self.prefetched_round = Round(0);
        self.needs_commit_scan = true;
    }

    pub fn request_batches(&mut self, node: &Node, batch_store: &BatchStore, context: &mut Context) {
        for digest in node.vertex().batches.iter().filter(|digest| !batch_store.is_logged(digest)) {
            if PlantedBug::OneRequestPerBatch.is_selected()
                && self.requests.keys().any(|key| key.0 == *digest)
            {
                continue;
            }
            let need = BatchNeed { request: Request::start_after_delay(context), is_committed: false };
            self.requests.entry((*digest, node.id())).or_insert(need);
        }
    }

    /// Notes a fetched batch, before `receive_batch` takes it.
    pub fn record_reply(
        &mut self,
        sender: ValidatorIndex,
        digest: Digest,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let delay = requester.record_reply(sender, Subject::Batch(digest), context);
        if self.requests.range(get_key_range(digest)).any(|(_, need)| need.is_committed) {
            self.window.record_reply(sender, delay, context.size);
        }
    }

    /// Takes a batch from `sender`, which has sent it as its author unless `is_fetched`.
    pub fn receive_batch(
        &mut self,
        (sender, is_fetched): (ValidatorIndex, bool),
        batch: Batch,
        intake: &mut BatchIntake,
        store: &mut Store,
        context: &mut Context,
        log: &mut dyn Log,
    ) {
        let needs: Vec<_> = self.requests.extract_if(get_key_range(batch.digest()), |_, _| true).collect();
        let mut proven_author = None;
        for ((_, vertex), need) in &needs {
            if need.is_proven(*vertex, store) {
                let position = store.log_batch(&batch, log);
                store.log_index.insert_batch(vertex.round, position);
                proven_author = Some(vertex.author);
            }
        }
        if let Some(author) = proven_author {
            self.needs_commit_scan = true;
            context.request_poll();
            return context.outputs.push(Output::BatchReceived { author, batch });
        }
        // The requests have ended, so it must not be only in the queue of a faulty peer, which can displace it.
        for ((_, vertex), _) in &needs {
            intake.queue_batch(vertex.author, batch.clone(), true, store, context);
        }
        // A fetched batch may precede the fetched vertex that names it.
        if !is_fetched || needs.is_empty() {
            intake.queue_batch(sender, batch, !is_fetched, store, context);
        }
    }

    pub fn request_committed_batches(
        &mut self,
        commits: &mut CommitQueue,
        batch_store: &BatchStore,
        log: &dyn Log,
        context: &mut Context,
    ) {
        if !self.needs_commit_scan {
            return;
        }
        // Requests for undecided vertices do not count: a Byzantine author could keep the limit exhausted.
        let mut request_count = self.requests.values().filter(|need| need.is_committed).count();
        let max_count = self.window.get_size();
        if request_count > max_count / 2 {
            return;
        }
        for decision in commits.load_decisions(log) {
            request_count += self.request_decided_batches(decision, batch_store, context.now);
            if request_count >= max_count {
                return;
            }
        }
        // Peers delete their copies long before a consumer that waits for a snapshot has come this far.
        for _ in 0..MAX_PREFETCHED_DECISIONS {
            let Some(decision) = commits.read_unloaded_decision(self.prefetched_round, log) else {
                if request_count == 0 {
                    self.window = BatchWindow::new();
                }
                return self.needs_commit_scan = false;
            };
            self.prefetched_round = decision.position.round;
            request_count += self.request_decided_batches(&decision, batch_store, context.now);
            if request_count >= max_count {
                return;
            }
        }
        context.request_poll();
    }

    /// Returns how many requests for decided blocks were added.
    fn request_decided_batches(
        &mut self,
        decision: &Decision,
        batch_store: &BatchStore,
        now: Micros,
    ) -> usize {
        let mut added_count = 0;
        for &(vertex, digest) in decision.batches.iter().filter(|(_, digest)| !batch_store.is_logged(digest))
        {
            let new_need = BatchNeed { request: Request::start_at(now), is_committed: false };
            let need = self.requests.entry((digest, vertex)).or_insert(new_need);
            added_count += usize::from(!std::mem::replace(&mut need.is_committed, true));
        }
        added_count
    }

    pub(super) fn send_requests(
        &mut self,
        store: &Store,
        intake: &BatchIntake,
        claims: &Claims,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let mut digests_by_peer: BTreeMap<(ValidatorIndex, bool), Vec<Digest>> = BTreeMap::new();
        let (now, mut reply_timeout) = (context.now, None);
        self.requests.retain(|&(digest, vertex), need| {
            if need.request.is_due(now) {
                need.request.extend_timeout(
                    *reply_timeout.get_or_insert_with(|| context.timeouts.compute_fetch_timeout(now)),
                );
            }
            if need.request.is_due(now) {
                let (is_proven, request) = (need.is_proven(vertex, store), &mut need.request);
                let sources =
                    if is_proven { context.peers } else { list_sources(vertex, &store.dag, context.size) };
                let is_needless = request.is_exhausted(sources, context) || intake.is_queued(&digest);
                if store.batches.is_logged(&digest) || !is_proven && is_needless {
                    return false;
                }
                let is_bulk = !is_recent(vertex.round, claims);
                // A request that only grew old has met loss or silent peers, which a steeper backoff would prolong.
                if request.timer.attempt_count == 0 {
                    request.is_bulk = is_bulk;
                }
                let mut holders = list_holders(vertex, &store.dag, claims);
                // After the loss of a quorum, most voters never reply.
                if let Some(reachable_peers) = requester.find_reachable_minority(context) {
                    holders = select_reachable_holders(vertex, holders, reachable_peers);
                }
                if let Some(peer) = requester.poll_peer(request, holders, sources, context) {
                    digests_by_peer.entry((peer, is_bulk)).or_default().push(digest);
                }
            }
            context.schedule_poll(need.request.timer.deadline);
            true
        });
        for ((peer, is_bulk), mut digests) in digests_by_peer {
            digests.dedup();
            requester.record_request(peer, digests.iter().copied().map(Subject::Batch), context);
            for chunk in digests.chunks(MAX_BATCHES_PER_FETCH) {
                context.send_to(
                    peer,
                    Message::FetchBatches { digests: chunk.to_vec(), is_bulk },
                    IMMEDIATELY,
                );
            }
        }
    }
}
