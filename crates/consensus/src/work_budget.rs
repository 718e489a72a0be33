//! The share of the protocol thread that the messages of one peer may take. Its further messages are dropped.
//!
//! Charges are estimates of CPU time. Work that adds a vertex or a certificate is free, because each round has only so
//! many of those. `server` charges replies, and `payload_budget` batches.

use mojave_types::{CommitteeSize, Micros, RateLimiter, ValidatorIndex};

use crate::message::Message;

const MICROS_PER_S: u64 = 50_000;
const BURST: Micros = 25_000;
/// Dispatch, and the poll or the small reply that a message may cause.
const MESSAGE_COST: Micros = 25;
/// Hashing and counting one fetched proposal or ballot.
const STATEMENT_COST: Micros = 2;
const SIGNATURE_COST: Micros = 40;
/// A suspect's signature may fail again, and then its whole batch is verified again in parts.
const SUSPECT_SIGNATURE_COST: Micros = 500;

pub(crate) struct WorkBudget(Vec<RateLimiter>);

impl WorkBudget {
    pub fn new(size: CommitteeSize) -> Self {
        Self(vec![RateLimiter::new(MICROS_PER_S, BURST); size.0])
    }

    /// Charges `message` if `peer` has credit, and returns whether it had.
    pub fn admit_message(
        &mut self,
        peer: ValidatorIndex,
        message: &Message,
        is_suspect: bool,
        now: Micros,
    ) -> bool {
        let signature_cost = if is_suspect { SUSPECT_SIGNATURE_COST } else { 0 };
        let cost = match message {
            Message::Proposal(_) => signature_cost,
            Message::Votes(ballot) => signature_cost + ballot.references.len() as u64,
            Message::Vertices(evidence) | Message::Rounds { evidence, .. } => {
                (evidence.proposals.len() + evidence.votes.len()) as u64 * STATEMENT_COST
            }
            // This validator paces the batches that it requests, and any other costs one lookup.
            Message::FetchedBatch { .. } => return true,
            Message::Batch(_)
            | Message::FetchVertices(_)
            | Message::FetchRounds { .. }
            | Message::FetchBatches { .. }
            | Message::Progress { .. }
            | Message::FenceQuery { .. }
            | Message::FenceReply { .. }
            | Message::Ping { .. }
            | Message::Pong { .. } => 0,
        };
        self.0[peer.index()].try_spend(MESSAGE_COST + cost, now)
    }

    /// Charges verified signatures that have added nothing.
    pub fn charge_signatures(&mut self, peer: ValidatorIndex, signature_count: usize, now: Micros) {
        self.0[peer.index()].spend(signature_count as u64 * SIGNATURE_COST, now);
    }
}
