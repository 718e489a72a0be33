//! What every behavior needs: a key to re-sign with, randomness, and a queue of what it sends.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_consensus::{Batch, MAX_BATCHES_PER_VERTEX, Message, Proposal, Signer, Vertex};
use mojave_crypto::SecretKey;
use mojave_crypto::coin::CoinSecret;
use mojave_types::{
    ClientId, Item, Micros, Network, Round, ServerMessage, ShardId, ValidatorId, ValidatorSet, encode,
};
use mojave_validator::{Config, Effect, PeerMessage};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::coalition::Coalition;
use crate::composing::{Audience, DeliveryRules};

/// Delivery rules delay no further message while this many wait.
const MAX_DELAYED_MESSAGES: usize = 4096;

pub(crate) struct Context {
    pub network: Arc<Network>,
    pub id: ValidatorId,
    pub secret_key: SecretKey,
    pub coin_secret: CoinSecret,
    pub coalition: Coalition,
    pub signer: Signer,
    pub rng: ChaCha8Rng,
    pub now: Micros,
    pub poll_at: Option<Micros>,
    /// The messages that were dropped, delayed, altered or composed.
    pub fault_count: u64,
    /// They apply to everything that correct peers are sent.
    pub delivery_rules: Option<DeliveryRules>,
    seed: u64,
    /// By the time at which they are due, and a number that increases.
    effects: BTreeMap<(Micros, u64), Effect>,
    effect_count: u64,
}

impl Context {
    pub fn new(config: &Config, mut coalition: Coalition) -> Self {
        let Config { network, id, secret_key, coin_secret, .. } = config.clone();
        coalition.members.resize(coalition.members.len().max(id.shard.index() + 1), ValidatorSet::default());
        coalition.members[id.shard.index()].insert(id.index);
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        Self {
            signer: Signer::new(&network, id, secret_key.clone()),
            seed: rng.random(),
            now: 0,
            poll_at: None,
            fault_count: 0,
            delivery_rules: None,
            effects: BTreeMap::new(),
            effect_count: 0,
            network,
            id,
            secret_key,
            coin_secret,
            coalition,
            rng,
        }
    }

    /// Returns the faulty validators of the own committee.
    pub fn get_members(&self) -> ValidatorSet {
        self.coalition.members[self.id.shard.index()]
    }

    pub fn list_correct(&self, shard: ShardId) -> ValidatorSet {
        ValidatorSet(self.network.committee_size.members().0 & !self.coalition.list_members(shard).0)
    }

    /// Returns the other faulty validators of the committee, and `count` correct ones from index `offset` on.
    pub fn choose_targets(&self, count: usize, offset: usize) -> ValidatorSet {
        let correct = self.list_correct(self.id.shard).iter().cycle().skip(offset).take(count);
        correct.chain(self.get_members().iter().filter(|index| *index != self.id.index)).collect()
    }

    /// Returns randomness that is the same for a proposal and its retransmissions.
    pub fn create_round_rng(&self, round: Round) -> ChaCha8Rng {
        ChaCha8Rng::seed_from_u64(self.seed ^ round.0.rotate_left(32))
    }

    /// Returns `count` random members of the committee other than this validator.
    pub fn choose_peers(&self, count: usize, rng: &mut ChaCha8Rng) -> ValidatorSet {
        let mut peers: Vec<_> =
            self.network.committee_size.members().iter().filter(|index| *index != self.id.index).collect();
        peers.shuffle(rng);
        peers.into_iter().take(count).collect()
    }

    /// Returns the correct validators of `shard` that are in `audience`.
    pub fn list_audience(&self, shard: ShardId, audience: Audience) -> ValidatorSet {
        audience
            .select(self.list_correct(shard), self.coalition.get_victim(shard, self.network.committee_size))
    }

    fn schedule_effect(&mut self, effect: Effect, delay: Micros) {
        self.effect_count += 1;
        self.effects.insert((self.now.saturating_add(delay), self.effect_count), effect);
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.schedule_effect(effect, 0);
    }

    fn schedule_message(
        &mut self,
        shard: ShardId,
        mut to: ValidatorSet,
        message: PeerMessage,
        delay: Micros,
    ) {
        if let Some(rules) = &mut self.delivery_rules {
            let (audience, delays) = rules.plan_delivery(&message, self.coalition.step_interval);
            self.fault_count += u64::from(audience != Audience::All || delays != [0]);
            let recipients = ValidatorSet(to.0 & self.list_audience(shard, audience).0);
            for extra_delay in delays.into_iter().filter(|_| !recipients.is_empty()) {
                if extra_delay == 0 || self.effects.len() < MAX_DELAYED_MESSAGES {
                    let effect = Effect::SendPeer { shard, to: recipients, message: message.clone() };
                    self.schedule_effect(effect, delay.saturating_add(extra_delay));
                }
            }
            to.0 &= !self.list_correct(shard).0;
            if to.is_empty() {
                return;
            }
        }
        self.schedule_effect(Effect::SendPeer { shard, to, message }, delay);
    }

    pub fn send(&mut self, shard: ShardId, to: ValidatorSet, message: PeerMessage) {
        self.schedule_message(shard, to, message, 0);
    }

    /// Sends `message` and counts it as a fault.
    pub fn send_faulty(&mut self, shard: ShardId, to: ValidatorSet, message: PeerMessage, delay: Micros) {
        self.fault_count += 1;
        self.schedule_message(shard, to, message, delay);
    }

    pub fn reply(&mut self, to: ClientId, message: ServerMessage) {
        self.push_effect(Effect::SendClient { to, message });
    }

    /// Sends `proposal` with the changes that `alter` makes, validly signed.
    pub fn send_altered_proposal(
        &mut self,
        to: ValidatorSet,
        proposal: &Proposal,
        alter: impl FnOnce(&mut Vertex),
    ) {
        let mut vertex = proposal.vertex.clone();
        alter(&mut vertex);
        let altered = Message::Proposal(Arc::new(self.signer.sign_vertex(vertex, proposal.sequence)));
        self.send_faulty(self.id.shard, to, PeerMessage::Consensus(altered), 0);
    }

    /// Sends `proposal` with a further batch of `items` at the front, which only `batch_recipients` receive.
    pub fn send_with_batch(
        &mut self,
        to: ValidatorSet,
        proposal: &Proposal,
        items: &[Item],
        batch_recipients: ValidatorSet,
    ) -> Batch {
        let batch = Batch::new(encode(items));
        let message = PeerMessage::Consensus(Message::Batch(batch.clone()));
        self.send(self.id.shard, ValidatorSet(to.0 & batch_recipients.0), message);
        self.send_altered_proposal(to, proposal, |vertex| {
            vertex.batches.insert(0, batch.digest());
            vertex.batches.truncate(MAX_BATCHES_PER_VERTEX);
        });
        batch
    }

    pub fn take_due_effects(&mut self) -> Vec<Effect> {
        let later = self.effects.split_off(&(self.now, u64::MAX));
        std::mem::replace(&mut self.effects, later).into_values().collect()
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.effects.keys().next().map(|(due_at, _)| *due_at).into_iter().chain(self.poll_at).min()
    }
}
