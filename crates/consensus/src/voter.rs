//! Voting: once per (round, author), after the share, the links and the batches have been checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::storage::Log;
use mojave_types::{Micros, Round, ValidatorSet};

use crate::batch_intake::BatchIntake;
use crate::coins::Coins;
use crate::context::Context;
use crate::dag::Dag;
use crate::message::Message;
use crate::proposer::Freshness;
use crate::record::Record;
use crate::store::Store;
use crate::vertex::{MAX_VOTES_PER_BALLOT, Node, Signer, VertexId, Votes};

/// A certified vertex this close to the newest round still gets a vote, for peers that have lost another one.
const REDUNDANT_VOTE_ROUNDS: u64 = 1;

/// Within this fraction of the round trip after a ballot, a further vote can still get its vertex linked by the next round.
const LATE_VOTE_DIVISOR: u64 = 5;

struct Candidate {
    node: Arc<Node>,
    arrival: Micros,
    is_share_verified: bool,
    /// When the vote was first postponed for a stale round time.
    outdated_since: Option<Micros>,
}

/// Compares the clock with the time that the block of a candidate can be expected to reach.
pub(crate) struct TimeCheck<'a> {
    /// `None` while the time is unknown, and nothing gets a vote.
    pub time_ms: Option<u64>,
    pub freshness: &'a Freshness,
    pub undecided_round: Round,
}

impl TimeCheck<'_> {
    fn is_outdated(&self, round: Round, context: &Context) -> bool {
        let round_time_ms = self.freshness.get_round_time_ms(round.max(self.undecided_round));
        self.time_ms > Some(round_time_ms.saturating_add(context.timeouts.get_stall_duration() / 1000))
    }
}

#[derive(Default)]
pub(crate) struct Selection {
    /// The candidates for the next ballot, in ascending order.
    pub nodes: Vec<Arc<Node>>,
    /// The highest round of a candidate that waits for a later round time, or 0. It must run without that candidate.
    pub outdated_round: Round,
}

pub(crate) struct Voter {
    signer: Signer,
    /// Proposals that this validator has not voted for yet.
    candidates: BTreeMap<VertexId, Candidate>,
    pub is_execution_behind: bool,
    /// The newest round whose eligible authors have had 2f+1 own votes, and since when.
    voted_round: (Round, Micros),
}

impl Voter {
    pub fn new(signer: Signer) -> Self {
        Self { signer, candidates: BTreeMap::new(), is_execution_behind: false, voted_round: (Round(0), 0) }
    }

    pub fn insert_candidate(&mut self, node: Arc<Node>, now: Micros) {
        let candidate = Candidate { node, arrival: now, is_share_verified: false, outdated_since: None };
        self.candidates.insert(candidate.node.id(), candidate);
    }

    pub fn has_candidate(&self, id: VertexId) -> bool {
        self.candidates.contains_key(&id)
    }

    pub fn clear_candidates(&mut self) {
        self.candidates.clear();
    }

    pub fn select_candidates(
        &mut self,
        time_check: &TimeCheck<'_>,
        eligible: ValidatorSet,
        (store, intake): (&Store, &BatchIntake),
        coins: &mut Coins,
        context: &mut Context,
    ) -> Selection {
        self.prune_candidates(store, context);
        let mut selection = Selection::default();
        if time_check.time_ms.is_none()
            || !self.candidates.values().any(|candidate| {
                (!candidate.is_share_verified || is_votable(&candidate.node, store, intake))
                    && !self.can_await_next_ballot(candidate, eligible, &store.dag, context)
            })
        {
            return selection;
        }
        self.verify_shares(&store.dag, coins, context);
        for candidate in
            self.candidates.values_mut().filter(|candidate| is_votable(&candidate.node, store, intake))
        {
            let (round, has_payload) =
                (candidate.node.id().round, !candidate.node.vertex().batches.is_empty());
            if has_payload
                && self.is_execution_behind
                && !context.poll_elapsed(candidate.arrival, context.timeouts.get_vote_postponement())
            {
                continue;
            }
            if has_payload && time_check.is_outdated(round, context) {
                selection.outdated_round = round;
                let start = *candidate.outdated_since.get_or_insert(context.now);
                // An honest vertex may just have been delayed, and then its round may depend on this vote.
                if round <= store.dag.quorum_round()
                    || !context.poll_elapsed(start, context.timeouts.get_retry_timeout(1))
                {
                    continue;
                }
            }
            if selection.nodes.len() < MAX_VOTES_PER_BALLOT {
                selection.nodes.push(candidate.node.clone());
            }
        }
        selection
    }

    /// Returns whether `candidate` is too late for a strong link, and no round or leader slot needs it. The next round's ballot
    /// then gets it the same weak link as a ballot of its own, which would cost a log sync and a message to every peer.
    fn can_await_next_ballot(
        &self,
        candidate: &Candidate,
        eligible: ValidatorSet,
        dag: &Dag,
        context: &mut Context,
    ) -> bool {
        let (id, round_trip) = (candidate.node.id(), context.timeouts.round_trip());
        let (voted_round, voted_at) = self.voted_round;
        let is_late = id.round <= dag.quorum_round()
            || id.round == voted_round
                && context.now > voted_at.saturating_add(round_trip / LATE_VOTE_DIVISOR);
        is_late
            && !eligible.contains(id.author)
            && !context.poll_elapsed(candidate.arrival, round_trip.saturating_mul(2))
    }

    /// Signs, logs and sends one ballot for `nodes`, unless there is none.
    pub fn cast_ballot(
        &mut self,
        nodes: &[Arc<Node>],
        eligible: ValidatorSet,
        store: &mut Store,
        context: &mut Context,
        log: &mut dyn Log,
    ) -> Option<Arc<Votes>> {
        let highest_round = nodes.last()?.id().round;
        tracing::debug!(round = %highest_round, vote_count = nodes.len(), "voted");
        let references = nodes.iter().map(|node| node.reference).collect();
        let ballot =
            Arc::new(self.signer.sign_votes(references, store.fence.allocate_sequence(highest_round)));
        store.append_record(Record::OwnVotes(ballot.clone()), log);
        self.adopt_ballot(&ballot, &mut store.dag);
        let voted_entries = store.dag.iter_entries(highest_round).filter(|(author, entry)| {
            eligible.contains(*author)
                && (entry.own_vote.is_some() || *author == context.own_index && entry.node.is_some())
        });
        if highest_round > self.voted_round.0 && voted_entries.count() >= context.size.quorum() {
            self.voted_round = (highest_round, context.now);
        }
        context.send_to_all(context.peers, Message::Votes(ballot.clone()), store.signed_end);
        Some(ballot)
    }

    /// Notes an own ballot that is in the log.
    pub fn adopt_ballot(&mut self, ballot: &Arc<Votes>, dag: &mut Dag) {
        for reference in &ballot.references {
            self.candidates.remove(&reference.id);
            if let Some(entry) = dag.get_entry_mut(reference.id) {
                entry.own_vote = Some(ballot.clone());
            }
        }
    }

    /// Removes the candidates that need no vote or must not get one.
    fn prune_candidates(&mut self, store: &Store, context: &Context) {
        self.candidates.retain(|id, candidate| {
            let is_needed = store.dag.get_entry(*id).is_some_and(|entry| {
                entry.own_vote.is_none()
                    && !entry.abstainers.contains(context.own_index)
                    && entry.certified_digest.is_none_or(|digest| {
                        digest == candidate.node.reference.digest
                            && id.round + REDUNDANT_VOTE_ROUNDS >= store.dag.quorum_round()
                    })
            });
            is_needed && id.round >= store.fence.state.min_round
        });
    }

    /// Shares are verified before the vote is possible, because they count for the coin from then on.
    fn verify_shares(&mut self, dag: &Dag, coins: &mut Coins, context: &mut Context) {
        let mut unverified = Vec::new();
        for candidate in self.candidates.values_mut() {
            let is_certified = dag.get_certified_digest(candidate.node.id()).is_some();
            if !std::mem::replace(&mut candidate.is_share_verified, true) && !is_certified {
                unverified.push(candidate.node.clone());
            }
        }
        for id in coins.verify_shares(&unverified, &mut context.rng) {
            self.candidates.remove(&id);
            context.reputation.report_offense(id.author, "an invalid coin share");
        }
    }
}

/// Sends the own votes of the first round without a quorum to all peers again. A repeated proposal gets them only to
/// its author, while every validator needs the certificate.
pub(crate) fn repeat_ballots(store: &Store, context: &mut Context) {
    let entries = store.dag.iter_entries(store.dag.quorum_round() + 1);
    let ballots: BTreeMap<_, _> =
        entries.flat_map(|(_, entry)| &entry.own_vote).map(|ballot| (ballot.sequence, ballot)).collect();
    for ballot in ballots.into_values() {
        context.send_to_all(context.peers, Message::Votes(ballot.clone()), store.signed_end);
    }
}

/// A link below the floor cannot be checked, and rules out the vote: others infer from a certified vertex
/// that all of its links are certified.
fn is_votable(node: &Node, store: &Store, intake: &BatchIntake) -> bool {
    let vertex = node.vertex();
    store.fence.can_sign(vertex.id.round)
        && !intake.is_pending(vertex.id)
        && vertex.batches.iter().all(|digest| store.batches.is_logged(digest))
        && vertex.iter_links().all(|link| store.dag.get_certified_digest(link.id) == Some(link.digest))
}
