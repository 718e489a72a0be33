//! Unverified proposals. They wait for the others of their round, so that all are verified and voted for together.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::{Micros, Round, ValidatorSet};

use crate::context::Context;
use crate::dag::Dag;
use crate::verifier::Verifier;
use crate::vertex::{Node, VertexId};

/// Proposals wait for a quorum of their round for at most this fraction of the round trip.
const QUORUM_WAIT_DIVISOR: u64 = 3;

#[derive(Default)]
pub(crate) struct Inbox {
    /// At most one per entry of the DAG's window.
    proposals: BTreeMap<VertexId, Arc<Node>>,
    first_arrival: Micros,
    /// Since when the proposals have waited only for the last authors of their round.
    straggler_wait_start: Option<Micros>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.proposals.is_empty()
    }

    pub fn get_node(&self, id: VertexId) -> Option<&Arc<Node>> {
        self.proposals.get(&id)
    }

    pub fn insert_node(&mut self, node: Arc<Node>, now: Micros) {
        if self.proposals.is_empty() {
            self.first_arrival = now;
        }
        self.proposals.insert(node.id(), node);
    }

    /// Returns whether there are proposals that should wait no longer. Votes are useless until a quorum of a round
    /// has them, and each ballot costs a log sync and a message to every peer.
    pub fn poll_timers(
        &mut self,
        dag: &Dag,
        eligible: ValidatorSet,
        proposed_round: Round,
        context: &mut Context,
    ) -> bool {
        let Some(round) = self.proposals.keys().next_back().map(|id| id.round) else { return false };
        let waiting: ValidatorSet =
            self.proposals.range(VertexId::first_of(round)..).map(|(id, _)| id.author).collect();
        let arrived = ValidatorSet(waiting.0 | dag.get_proposed_authors(round).0);
        let active = eligible.0 | dag.get_certified_authors(round - 1).0;
        let expected = ValidatorSet(active & context.peers.0 & !context.reputation.list_suspects().0);
        if expected.is_subset(arrived) {
            return true;
        }
        // A validator that is idle or behind needs the proposals in order to join their round.
        if arrived.len() < context.size.quorum() && proposed_round >= round {
            return context
                .poll_elapsed(self.first_arrival, context.timeouts.round_trip() / QUORUM_WAIT_DIVISOR);
        }
        let start = *self.straggler_wait_start.get_or_insert(context.now);
        context.poll_elapsed(start, context.timeouts.get_vote_delay())
    }

    /// Empties the inbox, and returns the proposals whose signature is valid.
    pub fn take_verified(&mut self, verifier: &Verifier, context: &mut Context) -> Vec<Arc<Node>> {
        self.straggler_wait_start = None;
        let nodes = std::mem::take(&mut self.proposals);
        let validity =
            verifier.verify_ballots(nodes.values().map(|node| &node.author_vote), &mut context.rng);
        let mut verified = Vec::with_capacity(nodes.len());
        for (node, is_valid) in nodes.into_values().zip(validity) {
            if is_valid {
                verified.push(node);
            } else {
                context.reputation.report_offense(node.id().author, "a proposal with an invalid signature");
            }
        }
        verified
    }
}
