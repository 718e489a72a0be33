//! One member of a coalition: it applies the tactics of the current phase to what its validator sends.

use std::sync::Arc;

use mojave_consensus::{Message, VertexRef};
use mojave_types::{
    ClientId, ClientMessage, Micros, Round, ServerMessage, ShardId, ValidatorId, ValidatorSet,
};
use mojave_validator::PeerMessage;

use super::delivery::DeliveryRules;
use super::floods::send_burst;
use super::kinds::is_reply;
use super::observations::Observations;
use super::padding::Padding;
use super::tactics::Tactics;
use super::vertices::{VertexComposer, compute_sequence};
use crate::behavior::Behavior;
use crate::context::Context;
use crate::strategy::Strategy;

pub struct Member {
    behavior: Behavior,
    phase: Option<u64>,
    tactics: Tactics,
    observations: Observations,
    vertices: VertexComposer,
    padding: Padding,
    next_step_at: Micros,
}

fn send_votes(references: Vec<VertexRef>, to: ValidatorSet, delay: Micros, context: &mut Context) {
    if let Some(round) = references.iter().map(|reference| reference.id.round).max() {
        let votes = Arc::new(context.signer.sign_votes(references, compute_sequence(round)));
        context.send_faulty(context.id.shard, to, PeerMessage::Consensus(Message::Votes(votes)), delay);
    }
}

impl Member {
    pub fn new(behavior: Behavior, context: &Context) -> Self {
        Self {
            behavior,
            phase: None,
            tactics: Tactics::default(),
            observations: Observations::new(
                context.id,
                context.network.committee_size,
                context.get_members(),
            ),
            vertices: VertexComposer::default(),
            padding: Padding::default(),
            next_step_at: 0,
        }
    }
}

impl Strategy for Member {
    fn accepts_client_message(&mut self, message: &ClientMessage, _: &mut Context) -> bool {
        let (ClientMessage::Submit(request), Some(_)) = (message, &self.tactics.authoring) else {
            return true;
        };
        self.vertices.batches.collect_request(request);
        false
    }

    fn accepts_peer_message(
        &mut self,
        from: ValidatorId,
        message: &PeerMessage,
        context: &mut Context,
    ) -> bool {
        // Other faulty validators may lie to this one too.
        if context.list_correct(from.shard).contains(from.index)
            || matches!(message, PeerMessage::Consensus(Message::Votes(_) | Message::Batch(_)))
        {
            self.observations.observe_message(message, context.now);
        }
        match (message, self.tactics.private_vote_step_count) {
            (PeerMessage::Consensus(Message::Batch(batch)), _) => {
                self.observations.sample_requests(from.index, batch)
            }
            (PeerMessage::Consensus(Message::Proposal(proposal)), Some(step_count))
                if context.get_members().contains(from.index) =>
            {
                let recipients = context.choose_targets(1, self.tactics.target_offset);
                let delay = step_count * context.coalition.step_interval;
                send_votes(vec![proposal.vertex.compute_reference()], recipients, delay, context);
            }
            (PeerMessage::Bundle { .. }, _) => {
                return !self.tactics.ignores_requests && self.tactics.authoring.is_none();
            }
            _ => {}
        }
        true
    }

    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        mut message: PeerMessage,
        context: &mut Context,
    ) {
        let Self { tactics, observations, .. } = self;
        observations.observe_message(&message, context.now);
        match &mut message {
            PeerMessage::Consensus(Message::Proposal(proposal))
                if !self.vertices.admit_proposal(proposal.vertex.id.round, tactics) =>
            {
                return context.fault_count += 1;
            }
            PeerMessage::Consensus(Message::Batch(_)) if tactics.authoring.is_some() => return,
            PeerMessage::Consensus(Message::Votes(votes)) if tactics.private_vote_step_count.is_some() => {
                let mut references = votes.references.clone();
                references.retain(|reference| !context.get_members().contains(reference.id.author));
                return send_votes(references, to, 0, context);
            }
            PeerMessage::Consensus(Message::Vertices(evidence) | Message::Rounds { evidence, .. })
                if tactics.authoring.is_some() =>
            {
                evidence.proposals.retain(|proposal| proposal.vertex.id.author != context.id.index);
            }
            PeerMessage::Consensus(Message::Progress { progress, .. }) if tactics.authoring.is_some() => {
                progress.required_round = Round(0)
            }
            PeerMessage::BlockSignature(signature) | PeerMessage::TentativeSignature(signature) => {
                observations.signed_height = signature.height
            }
            PeerMessage::Bundle { bundle, .. } if tactics.padding_segment_count > 0 => {
                return self.padding.send_padded_bundle(bundle.clone(), tactics, observations, context);
            }
            _ => {}
        }
        if tactics.ignores_requests && is_reply(&message) {
            context.fault_count += 1;
        } else if let Some(rules) = &mut context.delivery_rules
            && let Some(variation) = rules.find_variation(&message)
        {
            let index = context.coalition.get_victim(shard, context.network.committee_size);
            for (to, message) in
                variation.vary_message(message, to, ValidatorId { shard, index }, observations)
            {
                context.send(shard, to, message);
            }
        } else {
            context.send(shard, to, message);
        }
    }

    fn send_to_client(&mut self, to: ClientId, message: ServerMessage, context: &mut Context) {
        if self.tactics.descendant_count > 0 {
            self.padding.send_padded_replies(to, &message, &self.tactics, &self.observations, context);
        }
        context.reply(to, message);
    }

    fn list_queries(&mut self, context: &Context) -> Vec<(ValidatorId, PeerMessage)> {
        let is_padding = self.tactics.padding_segment_count + self.tactics.descendant_count > 0;
        let is_due =
            (is_padding || self.behavior == Behavior::VaryDelivery) && context.now >= self.next_step_at;
        if is_due { self.padding.list_queries(&self.observations, context) } else { Vec::new() }
    }

    fn poll(&mut self, context: &mut Context) -> Option<Micros> {
        let phase = self.observations.newest_round.0 / context.coalition.phase_round_count;
        if context.now >= context.coalition.starts_at && self.phase.replace(phase) != Some(phase) {
            let size = context.network.committee_size;
            self.tactics = Tactics::draw(self.behavior, &context.coalition, context.id, size, phase);
            context.delivery_rules = self.tactics.delivery.map(DeliveryRules::new);
            self.vertices.repeated_digests.clear();
            tracing::info!(phase, tactics = ?self.tactics, "drew Byzantine tactics");
        }
        self.vertices.poll(&self.tactics, &self.observations, context);
        if context.now >= self.next_step_at {
            self.next_step_at = context.now + context.coalition.step_interval;
            send_burst(&self.tactics, &self.observations, context);
        }
        Some(self.next_step_at)
    }
}
