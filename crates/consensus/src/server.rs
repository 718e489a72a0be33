//! Replies to the requests of peers, from memory or from the log, within a budget per peer.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{Micros, RateLimiters, Round, ValidatorIndex};

use crate::context::{Context, IMMEDIATELY};
use crate::dag::{Entry, MAX_LOOKAHEAD_ROUNDS};
use crate::message::{Evidence, MAX_PROPOSALS_PER_EVIDENCE, MAX_VOTES_PER_EVIDENCE, Message, Progress};
use crate::store::Store;
use crate::vertex::VertexId;

/// Each peer may make this validator read and send this much, after a burst of `MAX_BURST_BYTES`.
const REPLY_BYTES_PER_S: u64 = 16_000_000;
const MAX_BURST_BYTES: u64 = 8 << 20;
/// What a proposal or a ballot is charged, which includes the cost of its log read.
const STATEMENT_COST_BYTES: usize = 2048;

/// A peer that catches up fetches each batch and round about once, so a repetition is charged this many times.
const REPETITION_FACTOR: usize = 8;
/// For single vertices and fence replies, of which an honest peer needs few.
const SMALL_REPLY_FACTOR: usize = 4;

/// Everything that a reply may contain.
#[derive(Clone, Copy)]
pub(crate) struct ReplySource<'a> {
    pub store: &'a Store,
    pub log: &'a dyn Log,
    pub progress: Progress,
}

pub(crate) struct Server {
    budgets: RateLimiters<ValidatorIndex>,
    /// Per peer, the highest round in a reply to `FetchRounds`.
    served_rounds: BTreeMap<ValidatorIndex, Round>,
}

fn add_certificate(evidence: &mut Evidence, entry: &Entry) {
    for ballot in &entry.certificate {
        if evidence.votes.len() < MAX_VOTES_PER_EVIDENCE
            && !evidence.votes.iter().any(|other| Arc::ptr_eq(other, ballot))
        {
            evidence.votes.push(ballot.clone());
        }
    }
}

impl Server {
    pub fn new() -> Self {
        Self {
            budgets: RateLimiters::new(REPLY_BYTES_PER_S, MAX_BURST_BYTES),
            served_rounds: BTreeMap::new(),
        }
    }

    fn charge_statements(&mut self, peer: ValidatorIndex, statement_count: usize, now: Micros) {
        self.budgets.spend(peer, ((1 + statement_count) * STATEMENT_COST_BYTES) as u64, now);
    }

    pub fn serve_vertices(
        &mut self,
        peer: ValidatorIndex,
        ids: &[VertexId],
        source: ReplySource,
        context: &mut Context,
    ) {
        let ReplySource { store, log, progress } = source;
        if !self.budgets.has_credit(&peer, context.now) {
            return;
        }
        let mut evidence = Evidence::default();
        for &id in ids {
            match store.dag.get_entry(id) {
                Some(entry) => {
                    evidence.proposals.extend(entry.node.iter().map(|node| node.proposal.clone()));
                    add_certificate(&mut evidence, entry);
                }
                None => {
                    evidence.proposals.extend(store.log_index.read_proposals(id.round, Some(id.author), log))
                }
            }
        }
        if ids.iter().any(|id| id.round < store.log_index.oldest_round()) {
            context.send_progress(peer, progress);
        }
        self.charge_statements(
            peer,
            SMALL_REPLY_FACTOR * (evidence.proposals.len() + evidence.votes.len()),
            context.now,
        );
        if evidence != Evidence::default() {
            context.send_to(peer, Message::Vertices(evidence), store.signed_end);
        }
    }

    /// Sends whole rounds. Their links prove all but the newest vertices, which come with certificates.
    pub fn serve_rounds(
        &mut self,
        peer: ValidatorIndex,
        first_round: Round,
        source: ReplySource,
        context: &mut Context,
    ) {
        let ReplySource { store: Store { dag, log_index, signed_end, .. }, log, progress } = source;
        if !self.budgets.has_credit(&peer, context.now) {
            return;
        }
        let mut evidence = Evidence::default();
        let newest_round = dag.complete_round().max(dag.quorum_round()) + 1;
        let last_round = newest_round.min(first_round + MAX_LOOKAHEAD_ROUNDS - 1);
        let is_retained = first_round >= log_index.oldest_round();
        for round in first_round.iter_through(last_round).filter(|_| is_retained) {
            if evidence.proposals.len() + 2 * context.size.0 > MAX_PROPOSALS_PER_EVIDENCE {
                break;
            }
            if round < dag.floor() {
                evidence.proposals.extend(log_index.read_proposals(round, None, log));
            }
            for (_, entry) in dag.iter_entries(round) {
                evidence.proposals.extend(entry.node.iter().map(|node| node.proposal.clone()));
                if entry.get_linkers().len() < context.size.weak_quorum() {
                    add_certificate(&mut evidence, entry);
                }
            }
        }
        evidence.proposals.truncate(MAX_PROPOSALS_PER_EVIDENCE);
        let rounds = evidence.proposals.iter().map(|proposal| proposal.vertex.id.round);
        let served_round = self.served_rounds.entry(peer).or_default();
        let proposal_count: usize =
            rounds.clone().map(|round| if round <= *served_round { REPETITION_FACTOR } else { 1 }).sum();
        *served_round = rounds.fold(*served_round, Round::max);
        self.charge_statements(peer, proposal_count + evidence.votes.len(), context.now);
        context.send_to(peer, Message::Rounds { evidence, progress }, *signed_end);
    }

    pub fn serve_batches(
        &mut self,
        peer: ValidatorIndex,
        digests: &[Digest],
        is_bulk: bool,
        source: ReplySource,
        context: &mut Context,
    ) {
        for digest in digests {
            if self.budgets.has_credit(&peer, context.now)
                && let Some(batch) = source.store.batches.read_batch(digest, source.log)
            {
                let factor =
                    if source.store.batches.record_fetch(digest, peer) { REPETITION_FACTOR } else { 1 };
                self.budgets.spend(
                    peer,
                    (factor * (STATEMENT_COST_BYTES + batch.bytes().len())) as u64,
                    context.now,
                );
                context.send_to(peer, Message::FetchedBatch { batch, is_bulk }, IMMEDIATELY);
            }
        }
        if !digests.iter().all(|digest| source.store.batches.is_logged(digest)) {
            context.send_progress(peer, source.progress);
        }
    }

    pub fn serve_fence_query(
        &mut self,
        peer: ValidatorIndex,
        nonce: [u8; 16],
        source: ReplySource,
        context: &mut Context,
    ) {
        let ReplySource { store, progress, .. } = source;
        if self.budgets.has_credit(&peer, context.now) {
            let votes = store.fence.build_reply(peer);
            self.charge_statements(peer, SMALL_REPLY_FACTOR * votes.len(), context.now);
            context.send_to(peer, Message::FenceReply { nonce, votes, progress }, store.signed_end);
        }
    }
}
