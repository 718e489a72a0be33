//! `Disturbance::ShadowedBatches`: the network loses batches, and a faulty author names them before their authors do.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use mojave_consensus::{Message, Signer, Vertex, create_coin_base};
use mojave_crypto::Digest;
use mojave_types::{Round, ShardId, ValidatorId, ValidatorSet, encode};
use mojave_validator::PeerMessage;
use rand::RngExt;

use crate::agenda::{Event, Frame, Input};
use crate::cluster::Cluster;

const BATCH_LOSS_PROBABILITY: f64 = 0.02;
/// The copies of the faulty proposal per correct one. They arrive within two one-way delays, around the correct one.
const COPY_COUNT: u64 = 64;

#[derive(Default)]
pub struct BatchShadowing {
    /// The recipients that each lost batch has not reached.
    lost_batches: BTreeMap<Digest, ValidatorSet>,
    /// One per round, because a second one would expose the author as faulty.
    proposals: BTreeMap<(ShardId, Round), Frame>,
}

/// Returns a proposal of `author` with the round and the batches of `original`, and with invented parents.
fn sign_shadowing_proposal(cluster: &Cluster, author: ValidatorId, original: &Vertex) -> Frame {
    let (network, config) = (&cluster.network, &cluster.nodes[cluster.get_node_index(author)].config);
    let (mut vertex, round) = (original.clone(), original.id.round);
    vertex.id.author = author.index;
    vertex.parents = network.committee_size.members().iter().map(|index| (index, Digest([9; 32]))).collect();
    vertex.coin_share =
        config.coin_secret.create_share(&create_coin_base((network.id, author.shard), round)).0;
    let signer = Signer::new(network, author, config.secret_key.clone());
    let proposal = signer.sign_vertex(vertex, round.0 << 20);
    Rc::new(encode(&PeerMessage::Consensus(Message::Proposal(Arc::new(proposal)))))
}

impl BatchShadowing {
    /// Returns the recipients in `to` that get `message`. Faulty validators reach none, so a quorum needs every correct one.
    pub fn intercept_message(
        &mut self,
        cluster: &mut Cluster,
        from: ValidatorId,
        to: ValidatorSet,
        message: &PeerMessage,
    ) -> ValidatorSet {
        let (shard, faulty) = (from.shard, cluster.scenario.list_faulty(from.shard));
        match message {
            _ if faulty.contains(from.index) => return ValidatorSet::default(),
            PeerMessage::Consensus(Message::Batch(batch))
                if cluster.rng.random_bool(BATCH_LOSS_PROBABILITY) =>
            {
                let missed: ValidatorSet = to.iter().filter(|_| cluster.rng.random()).collect();
                self.lost_batches.insert(batch.digest(), missed);
                return ValidatorSet(to.0 & !missed.0);
            }
            PeerMessage::Consensus(Message::Proposal(proposal)) if proposal.vertex.id.round > Round(1) => {
                let vertex = &proposal.vertex;
                let missed = vertex.batches.iter().find_map(|digest| self.lost_batches.get(digest));
                let (Some(missed), Some(index)) = (missed, faulty.iter().next()) else { return to };
                let author = ValidatorId { shard, index };
                let frame = (self.proposals.entry((shard, vertex.id.round)))
                    .or_insert_with(|| sign_shadowing_proposal(cluster, author, vertex));
                for index in missed.iter().filter(|index| to.contains(*index) && !faulty.contains(*index)) {
                    let node = cluster.get_node_index(ValidatorId { shard, index });
                    for copy_index in 0..COPY_COUNT {
                        let delay = 2 * cluster.scenario.base_delay * copy_index / COPY_COUNT;
                        let input = Input::Peer(author, frame.clone());
                        cluster.agenda.schedule_after(delay, Event::DeliverToNode(node, input));
                    }
                }
            }
            _ => {}
        }
        to
    }
}
