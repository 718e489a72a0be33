//! A validator of a test network, behind the Byzantine behavior and the partition that its supervisor injects.

use std::collections::BTreeSet;
use std::sync::mpsc::Receiver;

use mojave_byzantine::{Adversary, Behavior, Coalition};
use mojave_types::{ClientId, ClientMessage, Micros, ValidatorId};
use mojave_validator::{Config, Effect, PeerMessage, Validator};

use super::protocol::Protocol;
use crate::fault::FaultCommand;

/// The validators whose messages are dropped, in both directions.
#[derive(Default)]
struct Partition(BTreeSet<ValidatorId>);

impl Partition {
    fn is_reachable(&self, validator: ValidatorId) -> bool {
        !self.0.contains(&validator)
    }

    fn remove_recipients(&self, effects: &mut [Effect]) {
        for effect in effects.iter_mut().filter(|_| !self.0.is_empty()) {
            if let Effect::SendPeer { shard, to, .. } = effect {
                *to = to
                    .iter()
                    .filter(|&index| self.is_reachable(ValidatorId { shard: *shard, index }))
                    .collect();
            }
        }
    }
}

pub(super) struct FaultyValidator {
    validator: Validator,
    config: Config,
    /// Each is one [`FaultCommand`].
    command_lines: Receiver<String>,
    adversary: Option<Adversary>,
    partition: Partition,
}

fn create_adversary(behavior: Behavior, config: &Config) -> Adversary {
    tracing::info!(?behavior, "injecting Byzantine behavior");
    Adversary::new(behavior, config, Coalition::from_network(&config.network))
}

impl FaultyValidator {
    pub fn new(
        validator: Validator,
        config: Config,
        behavior: Option<Behavior>,
        command_lines: Receiver<String>,
    ) -> Self {
        let adversary = behavior.map(|behavior| create_adversary(behavior, &config));
        Self { validator, config, command_lines, adversary, partition: Partition::default() }
    }

    fn apply_commands(&mut self) {
        for line in self.command_lines.try_iter() {
            match serde_json::from_str(&line) {
                Ok(FaultCommand::SetBehavior(behavior)) => {
                    self.adversary = behavior.map(|behavior| create_adversary(behavior, &self.config));
                }
                Ok(FaultCommand::SetUnreachable(validators)) => {
                    tracing::info!(unreachable_count = validators.len(), "injecting a partition");
                    self.partition = Partition(validators.into_iter().collect());
                }
                Err(error) => tracing::error!(line, %error, "invalid fault command"),
            }
        }
    }
}

impl Protocol for FaultyValidator {
    fn get_validator(&mut self) -> &mut Validator {
        &mut self.validator
    }

    fn handle_peer_message(&mut self, from: ValidatorId, message: PeerMessage, now: Micros) {
        if self.partition.is_reachable(from)
            && self.adversary.as_mut().is_none_or(|adversary| adversary.accepts_peer_message(from, &message))
        {
            self.validator.handle_peer_message(from, message, now);
        }
    }

    fn handle_client_message(&mut self, client: ClientId, message: ClientMessage, now: Micros) {
        if self.adversary.as_mut().is_none_or(|adversary| adversary.accepts_client_message(&message)) {
            self.validator.handle_client_message(client, message, now);
        }
    }

    fn poll_effects(&mut self, now: Micros) -> Vec<Effect> {
        self.apply_commands();
        self.adversary.iter_mut().for_each(|adversary| adversary.query_validator(&mut self.validator, now));
        let mut effects = self.validator.poll_effects(now);
        if let Some(adversary) = &mut self.adversary {
            effects = adversary.filter(effects, now);
        }
        self.partition.remove_recipients(&mut effects);
        effects
    }

    fn get_deadline(&self) -> Option<Micros> {
        let adversary_deadline = self.adversary.as_ref().and_then(Adversary::next_deadline);
        self.validator.next_deadline().into_iter().chain(adversary_deadline).min()
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::{ShardId, ValidatorIndex, ValidatorSet};

    use super::*;

    #[test]
    fn partition_drops_both_directions_until_it_ends() {
        let peer = ValidatorId { shard: ShardId(0), index: ValidatorIndex(1) };
        for (partition, is_reachable) in [(Partition([peer].into()), false), (Partition::default(), true)] {
            let mut effects = [0, 1].map(|shard| Effect::SendPeer {
                shard: ShardId(shard),
                to: ValidatorSet::full(4),
                message: PeerMessage::BatchesVerified(Vec::new()),
            });
            partition.remove_recipients(&mut effects);
            let [Effect::SendPeer { to: own, .. }, Effect::SendPeer { to: other, .. }] = effects else {
                panic!()
            };
            assert_eq!((own.0, other.0), (if is_reachable { 0b1111 } else { 0b1101 }, 0b1111));
            assert_eq!(partition.is_reachable(peer), is_reachable);
        }
    }
}
