//! The wrapper around a correct validator's inputs and effects.

use mojave_types::{ClientMessage, Micros, ServerMessage, ValidatorId};
use mojave_validator::{Config, Effect, PeerMessage, Validator};

use crate::behavior::Behavior;
use crate::coalition::Coalition;
use crate::composing::Member;
use crate::context::Context;
use crate::strategy::Strategy;
use crate::{
    corrupt_snapshot, equivocate, forge_items, mutate_messages, omit_links, skip_signatures, withhold,
    withhold_proofs,
};

pub struct Adversary {
    strategy: Box<dyn Strategy>,
    context: Context,
}

impl Adversary {
    /// Wraps the validator that was opened with `config`.
    pub fn new(behavior: Behavior, config: &Config, coalition: Coalition) -> Self {
        let context = Context::new(config, coalition);
        let strategy: Box<dyn Strategy> = match behavior {
            Behavior::Withhold => Box::new(withhold::Withhold),
            Behavior::Equivocate => Box::new(equivocate::Equivocate),
            Behavior::CorruptSnapshot => Box::<corrupt_snapshot::CorruptSnapshot>::default(),
            Behavior::ForgeItems => Box::<forge_items::ForgeItems>::default(),
            Behavior::MutateMessages => Box::new(mutate_messages::MutateMessages),
            Behavior::OmitLinks => Box::new(omit_links::OmitLinks),
            Behavior::SkipSignatures => Box::new(skip_signatures::SkipSignatures),
            Behavior::WithholdProofs => Box::<withhold_proofs::WithholdProofs>::default(),
            Behavior::ComposeVertices
            | Behavior::ComposeBatches
            | Behavior::SplitCertificates
            | Behavior::FloodRequests
            | Behavior::PadBundles
            | Behavior::PadCertificates
            | Behavior::Collude
            | Behavior::VaryDelivery
            | Behavior::FillDisks => Box::new(Member::new(behavior, &context)),
        };
        Self { strategy, context }
    }

    /// Returns the number of messages that were dropped, delayed, altered or composed.
    pub fn count_faults(&self) -> u64 {
        self.context.fault_count
    }

    /// Requests from `validator` what the behavior composes its messages of. Call it before `Validator::poll`.
    pub fn query_validator(&mut self, validator: &mut Validator, now: Micros) {
        self.context.now = now;
        for (from, message) in self.strategy.list_queries(&self.context) {
            validator.handle_peer_message(from, message, now);
        }
    }

    /// Returns whether the validator should see `message`. Status requests always pass, for monitoring, and so do the
    /// reports of a client's clock, without which the status would show a correct clock as unconfirmed.
    pub fn accepts_client_message(&mut self, message: &ClientMessage) -> bool {
        matches!(message, ClientMessage::GetStatus { .. } | ClientMessage::ReportClock { .. })
            || self.strategy.accepts_client_message(message, &mut self.context)
    }

    pub fn accepts_peer_message(&mut self, from: ValidatorId, message: &PeerMessage) -> bool {
        self.strategy.accepts_peer_message(from, message, &mut self.context)
    }

    /// Returns what to carry out instead of the `effects` of one turn.
    pub fn filter(&mut self, effects: Vec<Effect>, now: Micros) -> Vec<Effect> {
        let context = &mut self.context;
        context.now = now;
        for effect in effects {
            match effect {
                Effect::SendClient { to, message: ServerMessage::Status { id, mut status } } => {
                    status.injected_fault_count = context.fault_count;
                    context.reply(to, ServerMessage::Status { id, status });
                }
                Effect::SendClient { to, message } => self.strategy.send_to_client(to, message, context),
                Effect::SendPeer { shard, to, message } => {
                    self.strategy.send_to_peers(shard, to, message, context)
                }
                Effect::Run { .. } | Effect::Halt { .. } => context.push_effect(effect),
            }
        }
        context.poll_at = self.strategy.poll(context);
        context.take_due_effects()
    }

    /// Returns when a delayed or composed message is due.
    pub fn next_deadline(&self) -> Option<Micros> {
        self.context.next_deadline()
    }
}
