//! Fetching single vertices, certificates and batches that did not arrive.

use std::collections::BTreeMap;

use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{CommitteeSize, Round, ValidatorIndex, ValidatorSet};

use super::{Consensus, IMMEDIATELY};
use crate::message::{MAX_BATCHES_PER_FETCH, MAX_VERTICES_PER_FETCH};
use crate::reply_times::{ReplyTimes, Subject};
use crate::retry::{PeerChooser, Request, find_deadline};
use crate::vertex::Node;
use crate::{Batch, Message, Output, Timing, VertexId};

/// The most open requests for batches of decided blocks.
const MAX_BATCH_REQUESTS: usize = 192;
/// Batches of older rounds are requested only when their block is near the cursor, and on the bulk lane.
const RECENT_ROUNDS: u64 = 8;
/// A Byzantine author can invent links in every round of the window, so those of distant rounds are not fetched.
const MAX_LINK_GAP_ROUNDS: u64 = 6;
/// Per peer. Evidence that was not requested is dropped without verification.
const MAX_EXPECTED_REPLIES: u8 = 16;

#[derive(Clone, Copy)]
struct BatchNeed {
    vertex: VertexId,
    /// Whether a decided block contains it.
    is_committed: bool,
}

pub(super) struct Fetcher {
    pub chooser: PeerChooser,
    /// With the proposers that link the vertex and must therefore know its certificate.
    vertices: BTreeMap<VertexId, (Request, ValidatorSet)>,
    batches: BTreeMap<Digest, (Request, BatchNeed)>,
    /// Missing batches that a vertex in the DAG names, with the newest such vertex.
    awaited_batches: BTreeMap<Digest, VertexId>,
    expected_reply_counts: Vec<u8>,
    pub reply_times: ReplyTimes,
    /// Whether the loaded decisions may have missing batches without a request.
    pub needs_commit_scan: bool,
}

impl Fetcher {
    pub fn new(size: CommitteeSize, peers: ValidatorSet, timing: &Timing) -> Self {
        Self {
            chooser: PeerChooser::new(peers),
            vertices: BTreeMap::new(),
            batches: BTreeMap::new(),
            awaited_batches: BTreeMap::new(),
            expected_reply_counts: vec![0; size.0],
            reply_times: ReplyTimes::new(size, timing),
            needs_commit_scan: true,
        }
    }

    pub fn expect_reply(&mut self, peer: ValidatorIndex) {
        let count = &mut self.expected_reply_counts[peer.index()];
        *count = MAX_EXPECTED_REPLIES.min(*count + 1);
    }

    /// Returns whether evidence from `peer` was requested.
    pub fn accept_reply(&mut self, peer: ValidatorIndex) -> bool {
        self.chooser.record_reply(peer);
        let count = &mut self.expected_reply_counts[peer.index()];
        std::mem::replace(count, count.saturating_sub(1)) > 0
    }

    pub fn evict_before(&mut self, floor: Round) {
        self.vertices.retain(|id, _| id.round >= floor);
        self.awaited_batches.retain(|_, id| id.round >= floor);
        self.batches.retain(|_, (_, need)| need.is_committed || need.vertex.round >= floor);
    }

    /// Drops the requests for decided blocks, after the cursor has moved past some of them.
    pub fn restart_commit_requests(&mut self) {
        self.batches.retain(|_, (_, need)| !need.is_committed);
        self.needs_commit_scan = true;
    }
}

impl Consensus {
    fn start_request(&mut self) -> Request {
        let deadline = self.now.saturating_add(self.timeouts.timing.fetch_delay);
        self.schedule_poll(Some(deadline));
        Request::start_at(deadline)
    }

    fn request_vertex(&mut self, id: VertexId, linker: Option<ValidatorIndex>) {
        let request = self.start_request();
        let linkers = &mut self.fetcher.vertices.entry(id).or_insert((request, ValidatorSet::default())).1;
        linkers.0 |= ValidatorSet::from_iter(linker).0;
    }

    /// Requests the certificates that a vote for `node` needs, unless whole rounds are missing in between.
    pub(super) fn request_links(&mut self, node: &Node) {
        if node.id().round > self.dag.quorum_round() + MAX_LINK_GAP_ROUNDS {
            return;
        }
        for link in node.vertex().iter_links() {
            if link.id.round >= self.dag.floor() && self.dag.get_certified_digest(link.id).is_none() {
                self.request_vertex(link.id, Some(node.id().author));
            }
        }
    }

    pub(super) fn request_batches(&mut self, node: &Node) {
        for digest in &node.vertex().batches {
            if !self.batches.is_logged(digest) {
                let need = (self.start_request(), BatchNeed { vertex: node.id(), is_committed: false });
                self.fetcher.batches.entry(*digest).or_insert(need);
            }
        }
    }

    /// Requests whatever is missing of a vertex that an honest validator is known to hold.
    pub(super) fn request_contents(&mut self, id: VertexId) {
        match self.dag.get_node(id).cloned() {
            Some(node) if self.is_recent(id.round) => self.request_batches(&node),
            Some(_) => {}
            None => self.request_vertex(id, None),
        }
    }

    fn is_recent(&self, round: Round) -> bool {
        round + RECENT_ROUNDS >= self.tracker.get_committee_round()
    }

    /// Logs the held batches of `node`, and awaits the others.
    pub(super) fn retain_batches(&mut self, node: &Node, log: &mut dyn Log) {
        let id = node.id();
        for digest in &node.vertex().batches {
            if let Some(position) = self.batches.retain_batch(id.author, digest, log) {
                self.log_index.insert_batch(id.round, position);
            } else {
                let awaiter = self.fetcher.awaited_batches.entry(*digest).or_insert(id);
                *awaiter = id.max(*awaiter);
            }
        }
    }

    pub(super) fn receive_fetched_batch(&mut self, from: ValidatorIndex, batch: Batch, log: &mut dyn Log) {
        self.fetcher.chooser.record_reply(from);
        self.fetcher.reply_times.record_reply(from, Subject::Batch(batch.digest()), self.now);
        self.receive_batch(None, batch, log);
    }

    /// Takes a batch that `author` has sent unasked, or one that was fetched.
    pub(super) fn receive_batch(&mut self, author: Option<ValidatorIndex>, batch: Batch, log: &mut dyn Log) {
        let requested = self.fetcher.batches.remove(&batch.digest()).map(|(_, need)| need.vertex);
        if let Some(id) = self.fetcher.awaited_batches.remove(&batch.digest()).max(requested) {
            let position = self.batches.log_batch(&batch, log);
            self.log_index.insert_batch(id.round, position);
            self.fetcher.needs_commit_scan = true;
            self.request_poll();
            self.outputs.push(Output::BatchReceived { author: id.author, batch });
        } else if let Some(author) = author.filter(|author| self.batches.insert_unreferenced(*author, &batch))
        {
            self.outputs.push(Output::BatchReceived { author, batch });
        }
    }

    pub(super) fn poll_fetcher(&mut self, log: &dyn Log) {
        if self.fetcher.needs_commit_scan {
            self.request_committed_batches(log);
        }
        self.send_vertex_requests();
        self.send_batch_requests();
        self.schedule_poll(find_deadline(&self.fetcher.vertices));
        self.schedule_poll(find_deadline(&self.fetcher.batches));
    }

    fn request_committed_batches(&mut self, log: &dyn Log) {
        // Requests for undecided vertices do not count: a Byzantine author could keep the limit exhausted.
        let mut request_count = self.fetcher.batches.values().filter(|(_, need)| need.is_committed).count();
        if request_count > MAX_BATCH_REQUESTS / 2 {
            return;
        }
        self.fetcher.needs_commit_scan = false;
        let needed = self.commits.load_decisions(log).iter().flat_map(|decision| &decision.batches);
        for &(vertex, digest) in needed.filter(|(_, digest)| !self.batches.is_logged(digest)) {
            if request_count >= MAX_BATCH_REQUESTS {
                return self.fetcher.needs_commit_scan = true;
            }
            let new_request = (Request::start_at(self.now), BatchNeed { vertex, is_committed: false });
            let need = &mut self.fetcher.batches.entry(digest).or_insert(new_request).1;
            request_count += usize::from(!need.is_committed);
            *need = BatchNeed { vertex, is_committed: true };
        }
    }

    /// Returns the voters of `id`, without its author if there are others: the author has already failed once.
    fn list_holders(&self, id: VertexId) -> ValidatorSet {
        let votes = self.dag.get_entry(id).into_iter().flat_map(|entry| &entry.votes);
        let mut voters: ValidatorSet = votes.map(|vote| vote.bundle.voter).collect();
        voters.remove(id.author);
        match self.is_recent(id.round) {
            _ if !voters.is_empty() => voters,
            true => ValidatorSet::from_iter([id.author]),
            false => self.tracker.list_holders(id.round),
        }
    }

    fn send_vertex_requests(&mut self) {
        let mut requests = std::mem::take(&mut self.fetcher.vertices);
        let mut ids_by_peer: BTreeMap<ValidatorIndex, Vec<VertexId>> = BTreeMap::new();
        requests.retain(|&id, (request, linkers)| {
            let is_certified = self.dag.get_certified_digest(id).is_some();
            let is_held = self.dag.get_node(id).is_some() || self.inbox.proposals.contains_key(&id);
            // An uncertified vertex may not exist, so it gets one rotation. A repeated proposal starts another.
            let is_abandoned = !is_certified && request.has_asked_all(&self.fetcher.chooser);
            if is_abandoned
                || is_held && (is_certified || linkers.is_empty()) && self.dag.get_node(id).is_some()
            {
                return false;
            }
            if is_held && linkers.is_empty() {
                // The waiting proposal decides whether the request is still needed.
                request.timer.deadline = request
                    .timer
                    .deadline
                    .max(Some(self.now.saturating_add(self.timeouts.get_vote_delay().max(1))));
                return true;
            }
            let preferred = if is_certified || linkers.is_empty() { self.list_holders(id) } else { *linkers };
            if let Some(peer) = request.poll_peer(
                preferred,
                &mut self.fetcher.chooser,
                &self.timeouts,
                &mut self.rng,
                self.now,
            ) {
                ids_by_peer.entry(peer).or_default().push(id);
            }
            true
        });
        self.fetcher.vertices = requests;
        for (peer, ids) in ids_by_peer {
            for chunk in ids.chunks(MAX_VERTICES_PER_FETCH) {
                self.fetcher.expect_reply(peer);
                self.send_to(peer, Message::FetchVertices(chunk.to_vec()), IMMEDIATELY);
            }
        }
    }

    fn send_batch_requests(&mut self) {
        let mut requests = std::mem::take(&mut self.fetcher.batches);
        let mut digests_by_peer: BTreeMap<(ValidatorIndex, bool), Vec<Digest>> = BTreeMap::new();
        let mut reply_timeout = None;
        requests.retain(|digest, (request, need)| {
            if request.timer.deadline.is_some_and(|deadline| deadline <= self.now) {
                let compute_timeout = || self.fetcher.reply_times.compute_timeout(self.now);
                request.extend_timeout(*reply_timeout.get_or_insert_with(compute_timeout));
            }
            if request.timer.deadline.is_some_and(|deadline| deadline > self.now) {
                return true;
            }
            let is_proven = need.is_committed || self.dag.get_certified_digest(need.vertex).is_some();
            if self.batches.is_logged(digest) || !is_proven && request.has_asked_all(&self.fetcher.chooser) {
                return false;
            }
            let (preferred, is_bulk) = (self.list_holders(need.vertex), !self.is_recent(need.vertex.round));
            if let Some(peer) = request.poll_peer(
                preferred,
                &mut self.fetcher.chooser,
                &self.timeouts,
                &mut self.rng,
                self.now,
            ) {
                digests_by_peer.entry((peer, is_bulk)).or_default().push(*digest);
            }
            true
        });
        self.fetcher.batches = requests;
        for ((peer, is_bulk), digests) in digests_by_peer {
            self.fetcher.reply_times.record_request(
                peer,
                digests.iter().copied().map(Subject::Batch),
                self.now,
            );
            for chunk in digests.chunks(MAX_BATCHES_PER_FETCH) {
                self.send_to(peer, Message::FetchBatches { digests: chunk.to_vec(), is_bulk }, IMMEDIATELY);
            }
        }
    }
}
