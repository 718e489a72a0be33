//! What every behavior needs: a key to re-sign with, randomness, and a queue of what it sends.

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
    seed: u64,
    effects: Vec<(Micros, Effect)>,
}

impl Context {
    pub fn new(config: &Config, mut coalition: Coalition) -> Self {
        let Config { network, id, secret_key, coin_secret, .. } = config.clone();
        coalition.members[id.shard.index()].insert(id.index);
        let mut rng = ChaCha8Rng::from_seed(config.seed);
        Self {
            signer: Signer::new(&network, id.index, secret_key.clone()),
            seed: rng.random(),
            now: 0,
            poll_at: None,
            fault_count: 0,
            effects: Vec::new(),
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
        ValidatorSet(self.network.committee_size.members().0 & !self.coalition.members[shard.index()].0)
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

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push((self.now, effect));
    }

    pub fn send(&mut self, shard: ShardId, to: ValidatorSet, message: PeerMessage) {
        self.push_effect(Effect::SendPeer { shard, to, message });
    }

    /// Sends `message` and counts it as a fault.
    pub fn send_faulty(&mut self, shard: ShardId, to: ValidatorSet, message: PeerMessage, delay: Micros) {
        self.fault_count += 1;
        self.effects.push((self.now.saturating_add(delay), Effect::SendPeer { shard, to, message }));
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
        let now = self.now;
        self.effects.extract_if(.., |(due_at, _)| *due_at <= now).map(|(_, effect)| effect).collect()
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.effects.iter().map(|(due_at, _)| *due_at).chain(self.poll_at).min()
    }
}
