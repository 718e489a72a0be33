//! Replies to the requests of peers, from memory or from the log, within a budget per peer.

use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::storage::Log;
use mojave_types::{Micros, Round, ValidatorIndex, ValidatorSet};

use super::{Consensus, IMMEDIATELY};
use crate::dag::{Entry, MAX_LOOKAHEAD_ROUNDS};
use crate::message::{MAX_PROPOSALS_PER_EVIDENCE, MAX_VOTES_PER_EVIDENCE};
use crate::{Evidence, Message, VertexId};

/// Each peer may make this validator read and send 64 MB per second, after a burst of `MAX_BURST_BYTES`.
const REPLY_BYTES_PER_MICROSECOND: u64 = 64;
const MAX_BURST_BYTES: u64 = 16 << 20;
/// What a proposal or a vote bundle is charged, which includes the cost of its log read.
const STATEMENT_COST_BYTES: usize = 2048;

/// A token bucket.
#[derive(Clone, Default)]
pub(super) struct ReplyBudget {
    debt_bytes: u64,
    update_time: Micros,
}

impl ReplyBudget {
    fn has_credit(&mut self, now: Micros) -> bool {
        let repaid_bytes = now.saturating_sub(self.update_time).saturating_mul(REPLY_BYTES_PER_MICROSECOND);
        *self = Self { debt_bytes: self.debt_bytes.saturating_sub(repaid_bytes), update_time: now };
        self.debt_bytes < MAX_BURST_BYTES
    }
}

impl Evidence {
    fn add_certificate(&mut self, entry: &Entry) {
        for bundle in &entry.certificate {
            if self.votes.len() < MAX_VOTES_PER_EVIDENCE
                && !self.votes.iter().any(|other| Arc::ptr_eq(other, bundle))
            {
                self.votes.push(bundle.clone());
            }
        }
    }
}

impl Consensus {
    fn has_credit(&mut self, peer: ValidatorIndex) -> bool {
        self.reply_budgets[peer.index()].has_credit(self.now)
    }

    fn charge_statements(&mut self, peer: ValidatorIndex, statement_count: usize) {
        let cost_bytes = (1 + statement_count) * STATEMENT_COST_BYTES;
        self.reply_budgets[peer.index()].debt_bytes += cost_bytes as u64;
    }

    pub(super) fn serve_vertices(&mut self, peer: ValidatorIndex, ids: &[VertexId], log: &dyn Log) {
        if !self.has_credit(peer) {
            return;
        }
        let mut evidence = Evidence::default();
        for &id in ids {
            match self.dag.get_entry(id) {
                Some(entry) => {
                    evidence.proposals.extend(entry.node.iter().map(|node| node.proposal.clone()));
                    evidence.add_certificate(entry);
                }
                None => {
                    evidence.proposals.extend(self.log_index.read_proposals(id.round, Some(id.author), log))
                }
            }
        }
        if ids.iter().any(|id| id.round < self.log_index.oldest_round()) {
            self.send_progress(ValidatorSet::from_iter([peer]), false);
        }
        self.charge_statements(peer, evidence.proposals.len() + evidence.votes.len());
        if evidence != Evidence::default() {
            self.send_to(peer, Message::Vertices(evidence), self.signed_end);
        }
    }

    /// Sends whole rounds. Their links prove all but the newest vertices, which come with certificates.
    pub(super) fn serve_rounds(&mut self, peer: ValidatorIndex, first_round: Round, log: &dyn Log) {
        if !self.has_credit(peer) {
            return;
        }
        let mut evidence = Evidence::default();
        let newest_round = self.dag.complete_round().max(self.dag.quorum_round()) + 1;
        let last_round = newest_round.min(first_round + MAX_LOOKAHEAD_ROUNDS - 1);
        let is_retained = first_round >= self.log_index.oldest_round();
        for round in first_round.iter_through(last_round).filter(|_| is_retained) {
            if evidence.proposals.len() + 2 * self.size.0 > MAX_PROPOSALS_PER_EVIDENCE {
                break;
            }
            if round < self.dag.floor() {
                evidence.proposals.extend(self.log_index.read_proposals(round, None, log));
            }
            for (_, entry) in self.dag.iter_entries(round) {
                evidence.proposals.extend(entry.node.iter().map(|node| node.proposal.clone()));
                if entry.get_linkers().len() < self.size.weak_quorum() {
                    evidence.add_certificate(entry);
                }
            }
        }
        evidence.proposals.truncate(MAX_PROPOSALS_PER_EVIDENCE);
        self.charge_statements(peer, evidence.proposals.len() + evidence.votes.len());
        self.send_to(peer, Message::Rounds { evidence, progress: self.build_progress() }, self.signed_end);
    }

    pub(super) fn serve_batches(
        &mut self,
        peer: ValidatorIndex,
        digests: &[Digest],
        is_bulk: bool,
        log: &dyn Log,
    ) {
        for digest in digests {
            if self.has_credit(peer)
                && let Some(batch) = self.batches.read_batch(digest, log)
            {
                self.reply_budgets[peer.index()].debt_bytes +=
                    (STATEMENT_COST_BYTES + batch.bytes().len()) as u64;
                self.send_to(peer, Message::FetchedBatch { batch, is_bulk }, IMMEDIATELY);
            }
        }
        if !digests.iter().all(|digest| self.batches.is_logged(digest)) {
            self.send_progress(ValidatorSet::from_iter([peer]), false);
        }
    }

    pub(super) fn serve_fence_query(&mut self, peer: ValidatorIndex, nonce: [u8; 16]) {
        if !self.has_credit(peer) {
            return;
        }
        let (votes, progress) = (self.fence.build_reply(peer), self.build_progress());
        self.charge_statements(peer, votes.len());
        self.send_to(peer, Message::FenceReply { nonce, votes, progress }, self.signed_end);
        // The querier has just started, so it has probably missed this validator's own query.
        if let Some((nonce, _)) = self.fence.get_query().filter(|(_, repliers)| !repliers.contains(peer))
            && self.fence.note_querier(peer)
        {
            self.send_to(peer, Message::FenceQuery { nonce }, IMMEDIATELY);
        }
    }
}
