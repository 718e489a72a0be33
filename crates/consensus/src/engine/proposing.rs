//! Proposing: when, in which round, and with which links and batches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{Micros, Round, ValidatorIndex, ValidatorSet};

use super::{Consensus, IMMEDIATELY};
use crate::position::Position;
use crate::record::Record;
use crate::retry::Backoff;
use crate::vertex::{MAX_WEAK_LINK_AGE, MAX_WEAK_LINKS, Node};
use crate::{Batch, MAX_BATCH_BYTES, MAX_BATCHES_PER_VERTEX, Message, PayloadSource, Vertex, VertexId};

/// Streamed and re-proposed batches leave room for this many from `PayloadSource::take_batches`.
const RESERVED_BATCH_COUNT: usize = 2;
const MAX_STAGED_BATCHES: usize = MAX_BATCHES_PER_VERTEX - RESERVED_BATCH_COUNT;
/// Further batches are not re-proposed. Clients and relayers send their contents again.
const MAX_REQUEUED_BATCHES: usize = 1024;

/// A time since which no round has run, and the first round whose parents are all newer.
#[derive(Clone, Copy)]
struct IdlePeriod {
    start: Option<Micros>,
    fresh_round: Round,
}

#[derive(Default)]
pub(super) struct Proposer {
    pub proposed_round: Round,
    /// The newest round in which this validator was eligible when it proposed.
    eligible_round: Round,
    /// Peers need this validator to propose up to this round.
    pub required_round: Round,
    /// Whether there was a reason to propose at the last poll.
    pub is_active: bool,
    idle_period: Option<IdlePeriod>,
    /// Vertices of lower rounds carry no payload.
    first_payload_round: Round,
    /// Batches that were sent ahead of the next vertex.
    staged: Vec<Batch>,
    /// Own batches whose vertex fell below the floor uncommitted or was abandoned, and whether to send them again.
    requeued: VecDeque<(Digest, bool)>,
    /// The batches of the own vertices that are outside a closed block.
    uncommitted_batches: BTreeMap<Round, Vec<Digest>>,
    /// Complete vertices with payload that are outside a closed block.
    pub uncommitted_vertices: BTreeSet<VertexId>,
    /// The retransmission timers of own uncertified vertices.
    uncertified: BTreeMap<Round, Backoff>,
}

impl Proposer {
    pub fn new() -> Self {
        Self { idle_period: Some(IdlePeriod { start: None, fresh_round: Round(0) }), ..Self::default() }
    }

    /// Joins the round of a valid `vertex`, and the next one if payload is on its way.
    pub fn follow_vertex(&mut self, vertex: &Vertex) {
        let has_payload = vertex.has_pending_payload || !vertex.batches.is_empty();
        self.required_round = self.required_round.max(vertex.id.round + u64::from(has_payload));
    }

    pub fn track_own_vertex(&mut self, vertex: &Vertex) {
        let round = vertex.id.round;
        self.proposed_round = self.proposed_round.max(round);
        // An empty vertex matters only while it is the newest.
        self.uncertified.retain(|round, _| self.uncommitted_batches.contains_key(round));
        self.uncertified.insert(round, Backoff::default());
        if !vertex.batches.is_empty() {
            self.uncommitted_batches.insert(round, vertex.batches.clone());
        }
    }

    /// Forgets what `position` has committed, and requeues the own batches that it never will commit.
    pub fn apply_position(&mut self, position: &Position, own_index: ValidatorIndex) {
        self.uncommitted_vertices.retain(|id| id.round >= position.floor && !position.is_committed(*id));
        self.uncertified.retain(|round, _| *round >= position.floor);
        self.uncommitted_batches.retain(|&round, digests| {
            if round < position.floor && self.requeued.len() < MAX_REQUEUED_BATCHES {
                self.requeued.extend(digests.iter().map(|digest| (*digest, true)));
            }
            round >= position.floor && !position.is_committed(VertexId { round, author: own_index })
        });
    }

    /// Stops retransmitting the own vertex of `round`. Returns whether that was the newest and still uncertified.
    pub fn confirm_certificate(&mut self, round: Round) -> bool {
        self.uncertified.remove(&round).is_some() && round == self.proposed_round
    }

    pub fn forget_batches(&mut self, round: Round) {
        self.uncommitted_batches.remove(&round);
    }

    fn has_own_backlog(&self) -> bool {
        !self.staged.is_empty() || !self.requeued.is_empty()
    }
}

impl Consensus {
    pub fn can_stream_batch(&self) -> bool {
        self.proposer.staged.len() < MAX_STAGED_BATCHES && self.proposer.requeued.is_empty()
    }

    /// Sends a batch ahead of the next vertex. Call it only if `can_stream_batch` returns true.
    pub fn stream_batch(&mut self, batch: Batch, log: &mut dyn Log) {
        assert!(self.can_stream_batch(), "at most {MAX_STAGED_BATCHES} batches may be streamed per vertex");
        assert_batch_size(&batch);
        self.batches.log_batch(&batch, log);
        self.send_to_all(self.peers, Message::Batch(batch.clone()), IMMEDIATELY);
        self.proposer.staged.push(batch);
        self.request_poll();
    }

    /// Proposes if there is a reason and nothing to wait for. Returns whether it did.
    pub(super) fn poll_proposer(&mut self, source: &mut dyn PayloadSource, log: &mut dyn Log) -> bool {
        self.retransmit_proposals();
        let has_open_lost_votes = self.has_open_lost_votes();
        let (proposer, quorum_round) = (&mut self.proposer, self.dag.quorum_round());
        self.pacer.observe_quorum(quorum_round, self.now);
        proposer.is_active = proposer.required_round.max(self.fence.state.min_round)
            > proposer.proposed_round
            || has_open_lost_votes
            || !proposer.uncommitted_vertices.is_empty()
            || !proposer.uncommitted_batches.is_empty()
            || proposer.has_own_backlog()
            || source.has_payload();
        if !proposer.is_active {
            let period = IdlePeriod { start: Some(self.now), fresh_round: proposer.proposed_round + 2 };
            proposer.idle_period.get_or_insert(period);
            return false;
        }
        let Some(round) = self.choose_round() else { return false };
        let is_ready = round <= quorum_round || self.poll_round_timers(round);
        if is_ready {
            self.propose_vertex(round, source, log);
        }
        is_ready
    }

    /// Returns the round after the newest quorum. While the committee has not moved on from that quorum's own
    /// round, a late validator proposes there first: peers may be waiting for its leader slot.
    fn choose_round(&self) -> Option<Round> {
        let quorum_round = self.dag.quorum_round();
        let is_open = |round: Round| {
            round > self.proposer.proposed_round
                && self.fence.can_sign(round)
                && if round == Round(1) {
                    self.dag.floor() == Round(1)
                } else {
                    self.dag.get_certified_authors(round - 1).len() >= self.size.quorum()
                }
        };
        if self.tracker.get_committee_round() > quorum_round + 2 {
            return None;
        }
        let late_round = Some(quorum_round).filter(|round| !self.has_round_started(*round + 1));
        late_round.into_iter().chain([quorum_round + 1]).find(|round| is_open(*round))
    }

    fn can_carry_payload(&mut self, round: Round) -> bool {
        if let Some(IdlePeriod { start, fresh_round }) = self.proposer.idle_period.take() {
            match start {
                None => self.proposer.first_payload_round = round + 1,
                Some(start) if self.now.saturating_sub(start) >= self.timeouts.timing.max_timestamp_age => {
                    self.proposer.first_payload_round = fresh_round;
                }
                Some(_) => {}
            }
        }
        // Nobody waits for an ineligible author's late vertex, so its payload is better off in the next one.
        let is_awaited =
            round > self.dag.quorum_round() || self.committer.eligible().contains(self.own_index);
        round >= self.proposer.first_payload_round && is_awaited
    }

    /// Returns the batches of the next vertex, and those of them that must be sent with it.
    fn collect_batches(&mut self, source: &mut dyn PayloadSource, log: &dyn Log) -> (Vec<Batch>, Vec<Batch>) {
        let mut batches = std::mem::take(&mut self.proposer.staged);
        let mut unsent = Vec::new();
        while batches.len() + unsent.len() < MAX_STAGED_BATCHES
            && let Some((digest, is_unsent)) = self.proposer.requeued.pop_front()
        {
            if is_unsent { &mut unsent } else { &mut batches }.extend(self.batches.read_batch(&digest, log));
        }
        unsent.extend(source.take_batches(MAX_BATCHES_PER_VERTEX - batches.len() - unsent.len()));
        batches.extend(unsent.iter().cloned());
        assert!(batches.len() <= MAX_BATCHES_PER_VERTEX, "take_batches returned more than max_count batches");
        batches.iter().for_each(assert_batch_size);
        (batches, unsent)
    }

    /// Gives up the own uncertified vertices from which peers have abstained. Honest validators abstain only from
    /// eligible authors, so faulty ones alone cannot make a slow author repeat its batches for ever.
    fn requeue_abandoned_batches(&mut self) {
        let Proposer { uncertified, uncommitted_batches, requeued, eligible_round, .. } = &mut self.proposer;
        uncertified.retain(|&round, _| {
            let min_abstainer_count = if round <= *eligible_round { 1 } else { self.size.weak_quorum() };
            let entry = self.dag.get_entry(VertexId { round, author: self.own_index });
            let is_abandoned = requeued.len() < MAX_REQUEUED_BATCHES
                && entry.is_some_and(|entry| {
                    entry.certified_digest.is_none() && entry.abstainers.len() >= min_abstainer_count
                });
            if is_abandoned {
                // A full link may be why the vertex was late, so its batches are only named again.
                let digests = uncommitted_batches.remove(&round).unwrap_or_default();
                requeued.extend(digests.into_iter().map(|digest| (digest, false)));
            }
            !is_abandoned
        });
    }

    fn propose_vertex(&mut self, round: Round, source: &mut dyn PayloadSource, log: &mut dyn Log) {
        let id = VertexId { round, author: self.own_index };
        self.requeue_abandoned_batches();
        if self.committer.eligible().contains(self.own_index) {
            self.proposer.eligible_round = round;
        }
        let (batches, unsent) = if self.can_carry_payload(round) {
            self.collect_batches(source, log)
        } else {
            Default::default()
        };
        for batch in &batches {
            self.batches.log_batch(batch, log);
        }
        let parents = self
            .dag
            .iter_entries(round - 1)
            .filter_map(|(author, entry)| Some((author, entry.certified_digest?)));
        let unlinked = self.dag.iter_unlinked(round.saturating_sub(MAX_WEAK_LINK_AGE)..round - 1);
        let vertex = Vertex {
            id,
            parents: parents.collect(),
            weak_links: unlinked.take(MAX_WEAK_LINKS).collect(),
            abstentions: self.list_abstentions(round - 1),
            batches: batches.iter().map(Batch::digest).collect(),
            timestamp_ms: self.now / 1000,
            has_pending_payload: self.proposer.has_own_backlog() || source.has_payload(),
            coin_share: self.coins.create_share(id),
        };
        let node = Node::new(Arc::new(self.signer.sign_vertex(vertex, self.fence.allocate_sequence(round))));
        self.append_record(Record::OwnProposal(node.proposal.clone()), log);
        let wait_us = if round > Round(1) { self.now.saturating_sub(self.pacer.quorum_time) } else { 0 };
        tracing::debug!(%round, parents = %format_args!("{:b}", node.parent_set.0), wait_us, batch_count = batches.len(), "proposed");
        self.proposer.track_own_vertex(node.vertex());
        self.pacer.observe_proposal(&node, self.now);
        if self.dag.insert_vertex(&node) {
            self.adopt_vertex(&node, log);
        }
        // The batches wait for the proposal's log sync, so that each peer gets one write and one wake-up.
        for batch in unsent {
            self.send_to_all(self.peers, Message::Batch(batch), self.signed_end);
        }
        self.send_to_all(self.peers, Message::Proposal(node.proposal.clone()), self.signed_end);
    }

    /// Repeats each own uncertified proposal to the peers whose vote is missing.
    fn retransmit_proposals(&mut self) {
        let mut timers = std::mem::take(&mut self.proposer.uncertified);
        timers.retain(|&round, timer| {
            let entry = self.dag.get_entry(VertexId { round, author: self.own_index });
            let Some((entry, node)) = entry
                .filter(|entry| entry.certified_digest.is_none())
                .and_then(|entry| Some((entry, entry.node.as_ref()?)))
            else {
                return false;
            };
            if timer.poll_expiry(&self.timeouts, self.now) {
                let missing = ValidatorSet(!entry.get_voters(node.reference.digest).0);
                self.send_to_all(missing, Message::Proposal(node.proposal.clone()), self.signed_end);
            }
            self.schedule_poll(timer.deadline);
            true
        });
        self.proposer.uncertified = timers;
    }
}

fn assert_batch_size(batch: &Batch) {
    let length = batch.bytes().len();
    assert!(
        length <= MAX_BATCH_BYTES,
        "an own batch must have at most {MAX_BATCH_BYTES} bytes, got {length}"
    );
}
