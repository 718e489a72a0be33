//! Byzantine behaviors for test networks and the simulator.
//!
//! A faulty validator runs the correct protocol code behind an [`Adversary`], which drops, delays, alters and
//! re-signs what it sends. Each behavior is in a file of its own.

#![deny(clippy::disallowed_methods)]

mod context;
mod corrupt_snapshot;
mod equivocate;
mod forge_items;
mod mutate_messages;
mod omit_links;
mod skip_signatures;
mod withhold;

use std::sync::Arc;

use context::Context;
use mojave_crypto::SecretKey;
use mojave_types::{
    ClientId, ClientMessage, Micros, Network, ServerMessage, ShardId, ValidatorId, ValidatorSet,
};
use mojave_validator::{Config, Effect, PeerMessage};
pub use mutate_messages::mutate_bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    Withhold,
    Equivocate,
    CorruptSnapshot,
    ForgeItems,
    MutateMessages,
    OmitLinks,
    SkipSignatures,
}

impl Behavior {
    pub const ALL: [Self; 7] = [
        Self::Withhold,
        Self::Equivocate,
        Self::CorruptSnapshot,
        Self::ForgeItems,
        Self::MutateMessages,
        Self::OmitLinks,
        Self::SkipSignatures,
    ];
}

/// One behavior. The default of each method is what a correct validator does.
trait Strategy {
    fn accepts_client_message(&mut self, _message: &ClientMessage, _context: &mut Context) -> bool {
        true
    }

    fn accepts_peer_message(&mut self, _message: &PeerMessage, _context: &mut Context) -> bool {
        true
    }

    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    );

    fn send_to_client(&mut self, to: ClientId, message: ServerMessage, context: &mut Context) {
        context.reply(to, message);
    }
}

pub struct Adversary {
    strategy: Box<dyn Strategy>,
    context: Context,
}

impl Adversary {
    /// Wraps the validator that was opened with `config`.
    pub fn from_config(behavior: Behavior, config: &Config) -> Self {
        let seed = config.seed.iter().fold(0_u64, |seed, byte| seed.rotate_left(8) ^ u64::from(*byte));
        Self::new(behavior, config.network.clone(), config.id, config.secret_key.clone(), seed)
    }

    pub fn new(
        behavior: Behavior,
        network: Arc<Network>,
        id: ValidatorId,
        secret_key: SecretKey,
        seed: u64,
    ) -> Self {
        let strategy: Box<dyn Strategy> = match behavior {
            Behavior::Withhold => Box::new(withhold::Withhold),
            Behavior::Equivocate => Box::new(equivocate::Equivocate),
            Behavior::CorruptSnapshot => Box::<corrupt_snapshot::CorruptSnapshot>::default(),
            Behavior::ForgeItems => Box::<forge_items::ForgeItems>::default(),
            Behavior::MutateMessages => Box::new(mutate_messages::MutateMessages),
            Behavior::OmitLinks => Box::new(omit_links::OmitLinks),
            Behavior::SkipSignatures => Box::new(skip_signatures::SkipSignatures),
        };
        Self { strategy, context: Context::new(network, id, secret_key, seed) }
    }

    /// Returns whether the validator should see `message`. Status requests always pass, for monitoring.
    pub fn accepts_client_message(&mut self, message: &ClientMessage) -> bool {
        matches!(message, ClientMessage::GetStatus { .. })
            || self.strategy.accepts_client_message(message, &mut self.context)
    }

    pub fn accepts_peer_message(&mut self, message: &PeerMessage) -> bool {
        self.strategy.accepts_peer_message(message, &mut self.context)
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
        context.take_due_effects()
    }

    /// Returns when a delayed message is due.
    pub fn next_deadline(&self) -> Option<Micros> {
        self.context.next_deadline()
    }
}
