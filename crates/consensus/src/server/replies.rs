//! Replies to the requests of peers, from memory or by a job from the log, and what each costs in bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_types::storage::LogPosition;
use mojave_types::{Round, ValidatorIndex};

use super::{ReplySource, Request};
use crate::api::Output;
use crate::context::{Context, IMMEDIATELY};
use crate::dag::{Entry, MAX_LOOKAHEAD_ROUNDS};
use crate::message::{Evidence, MAX_PROPOSALS_PER_EVIDENCE, MAX_VOTES_PER_EVIDENCE, Message};
use crate::record::Record;
use crate::store::Store;
use crate::vertex::VertexId;

/// What every reply is charged for its handling and its packet.
const REPLY_COST_BYTES: usize = 8192;
/// What a proposal or a ballot is charged, which includes the cost of its log read.
const STATEMENT_COST_BYTES: usize = 2048;

/// A peer that catches up fetches each batch and round about once, so a repetition is charged this many times.
const REPETITION_FACTOR: usize = 8;
/// For single vertices and fence replies, of which an honest peer needs few.
const SMALL_REPLY_FACTOR: usize = 4;

#[derive(Default)]
pub(super) struct Replier {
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

/// Sends `evidence` after the proposals at `positions` have been read and put in front of its own.
fn send_evidence(
    peer: ValidatorIndex,
    (positions, mut evidence): (Vec<LogPosition>, Evidence),
    create_message: impl FnOnce(Evidence) -> Message + Send + 'static,
    ReplySource { store, log, .. }: ReplySource,
    context: &mut Context,
) {
    let (record_count, after) = (positions.len(), store.signed_end);
    let reads: Vec<_> = positions.into_iter().map(|position| log.prepare_read(position)).collect();
    let read_message = move || {
        let proposals = reads.into_iter().filter_map(|read| match Record::decode(&read()?) {
            Record::Proposal(proposal) | Record::OwnProposal(proposal) => Some(proposal),
            _ => None,
        });
        evidence.proposals.splice(..0, proposals);
        evidence.proposals.truncate(MAX_PROPOSALS_PER_EVIDENCE);
        create_message(evidence)
    };
    if record_count == 0 {
        return context.send_to(peer, read_message(), after);
    }
    context.outputs.push(Output::SendFromLog {
        to: peer,
        read_message: Box::new(|| Some(read_message())),
        after,
        record_count,
        size_bytes: record_count * STATEMENT_COST_BYTES,
    });
}

impl Replier {
    /// Returns the cost of the reply.
    pub fn send_reply(
        &mut self,
        peer: ValidatorIndex,
        request: Request,
        source: ReplySource,
        context: &mut Context,
    ) -> usize {
        let ReplySource { store, progress, .. } = source;
        let mut cost_bytes = REPLY_COST_BYTES;
        match request {
            Request::Ping { sent_at } => context.send_to(peer, Message::Pong { sent_at }, IMMEDIATELY),
            Request::Progress => context.send_progress(peer, progress),
            Request::Fence { nonce } => {
                let votes = store.fence.build_reply(peer);
                cost_bytes += SMALL_REPLY_FACTOR * votes.len() * STATEMENT_COST_BYTES;
                context.send_to(peer, Message::FenceReply { nonce, votes, progress }, store.signed_end);
            }
            Request::Vertices(ids) => cost_bytes += Self::send_vertices(peer, &ids, source, context),
            Request::Rounds { first_round } => {
                cost_bytes += self.send_rounds(peer, first_round, source, context)
            }
            Request::Batch { digest, is_bulk } => {
                cost_bytes += Self::send_batch(peer, &digest, is_bulk, source, context)
            }
        }
        cost_bytes
    }

    fn send_vertices(
        peer: ValidatorIndex,
        ids: &[VertexId],
        source: ReplySource,
        context: &mut Context,
    ) -> usize {
        let ReplySource { store, progress, .. } = source;
        let (mut positions, mut evidence) = (Vec::new(), Evidence::default());
        for &id in ids {
            match store.dag.get_entry(id) {
                Some(entry) => {
                    evidence.proposals.extend(entry.node.iter().map(|node| node.proposal.clone()));
                    add_certificate(&mut evidence, entry);
                }
                None => positions.extend(store.log_index.list_proposals(id.round, Some(id.author))),
            }
        }
        if ids.iter().any(|id| id.round < store.log_index.oldest_round()) {
            context.send_progress(peer, progress);
        }
        let statement_count = positions.len() + evidence.proposals.len() + evidence.votes.len();
        if statement_count > 0 {
            send_evidence(peer, (positions, evidence), Message::Vertices, source, context);
        }
        SMALL_REPLY_FACTOR * statement_count * STATEMENT_COST_BYTES
    }

    /// Sends whole rounds. Their links prove all but the newest vertices, which come with certificates.
    fn send_rounds(
        &mut self,
        peer: ValidatorIndex,
        first_round: Round,
        source: ReplySource,
        context: &mut Context,
    ) -> usize {
        let ReplySource { store: Store { dag, log_index, .. }, progress, .. } = source;
        let (mut positions, mut evidence) = (Vec::new(), Evidence::default());
        let served_round = self.served_rounds.entry(peer).or_default();
        let mut charged_count = 0;
        let newest_round = dag.complete_round().max(dag.quorum_round()) + 1;
        let last_round = newest_round.min(first_round + MAX_LOOKAHEAD_ROUNDS - 1);
        let is_retained = first_round >= log_index.oldest_round();
        for round in first_round.iter_through(last_round).filter(|_| is_retained) {
            let previous_count = positions.len() + evidence.proposals.len();
            if previous_count + 2 * context.size.0 > MAX_PROPOSALS_PER_EVIDENCE {
                break;
            }
            if round < dag.floor() {
                positions.extend(log_index.list_proposals(round, None));
            }
            for (_, entry) in dag.iter_entries(round) {
                evidence.proposals.extend(entry.node.iter().map(|node| node.proposal.clone()));
                if entry.get_linkers().len() < context.size.weak_quorum() {
                    add_certificate(&mut evidence, entry);
                }
            }
            let added_count = positions.len() + evidence.proposals.len() - previous_count;
            charged_count += added_count * if round <= *served_round { REPETITION_FACTOR } else { 1 };
            if added_count > 0 {
                *served_round = round.max(*served_round);
            }
        }
        let statement_count = charged_count + evidence.votes.len();
        let create_message = move |evidence| Message::Rounds { evidence, progress };
        send_evidence(peer, (positions, evidence), create_message, source, context);
        statement_count * STATEMENT_COST_BYTES
    }

    fn send_batch(
        peer: ValidatorIndex,
        digest: &Digest,
        is_bulk: bool,
        ReplySource { store, log, .. }: ReplySource,
        context: &mut Context,
    ) -> usize {
        let create_message = move |batch| Message::FetchedBatch { batch, is_bulk };
        let size_bytes = if let Some(batch) = store.batches.get_cached_batch(digest) {
            context.send_to(peer, create_message(batch.clone()), IMMEDIATELY);
            batch.bytes().len()
        } else {
            let Some((size_bytes, read_batch)) = store.batches.prepare_read(digest, log) else { return 0 };
            context.outputs.push(Output::SendFromLog {
                to: peer,
                read_message: Box::new(move || read_batch().map(create_message)),
                after: IMMEDIATELY,
                record_count: 1,
                size_bytes,
            });
            size_bytes
        };
        size_bytes * if store.batches.record_fetch(digest, peer) { REPETITION_FACTOR } else { 1 }
    }
}
