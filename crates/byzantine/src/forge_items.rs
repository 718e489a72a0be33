//! Orders forged and replayed requests and bundles, and sends the verdict that every batch it sees is valid. It also signs
//! bundles and handovers under a committee record of its own, which are valid items that execution must ignore.

use std::sync::Arc;

use mojave_consensus::Message;
use mojave_crypto::{Digest, MerkleTree, hash_leaf};
use mojave_types::{
    BlockHeader, Bundle, Certificate, ClientMessage, CommitteeRecord, Handover, Item, Member, Operation,
    OrderedHandover, ShardEvent, ShardId, ValidatorId, ValidatorSet, encode, extend_chain, hash_events,
    hash_segment,
};
use mojave_validator::PeerMessage;
use rand::RngExt;

use crate::context::Context;
use crate::strategy::Strategy;

const MAX_COLLECTED_ITEMS: usize = 64;

#[derive(Default)]
pub(crate) struct ForgeItems {
    /// Items for a later proposal.
    items: Vec<Item>,
    /// They get a batch of their own, which no invalid item voids.
    self_signed_items: Vec<Item>,
    seen_batches: Vec<Digest>,
}

/// Returns `bundle` and a handover of its source, both certified by a committee in which every key is this validator's.
fn sign_under_own_record(mut bundle: Box<Bundle>, context: &mut Context) -> [Item; 2] {
    let (size, public_key) = (context.network.committee_size, context.secret_key.public_key());
    let members = vec![Member { address: "forged:1".to_owned(), public_key, coin_key: [0; 32] }; size.0];
    let real_header = &bundle.certificate.header;
    let record = Arc::new(CommitteeRecord::for_handover(context.network.id, real_header, &members));
    let tree = MerkleTree::new(vec![hash_leaf(&encode(&bundle.state))]);
    let header = BlockHeader {
        height: real_header.height.saturating_add(context.rng.random_range(0..1000)),
        eligible: ValidatorSet(context.rng.random()),
        channels_root: tree.root(),
        events_hash: hash_events(&[ShardEvent::CommitteeEnded(members.clone())]),
        ..real_header.clone()
    };
    let signature = context.secret_key.sign(&record.create_block_domain(), &header.compute_hash());
    let (signers, signatures) = (ValidatorSet::full(size.quorum()), vec![signature; size.quorum()]);
    let certificate = Certificate { header, descendants: Vec::new(), signers, signatures };
    (bundle.certificate, bundle.path) = (certificate.clone(), tree.build_path(0));
    let ordered =
        OrderedHandover { signers: Some(record.clone()), handover: Handover { certificate, members } };
    [Item::RecordedBundle(bundle, record), Item::Handover(Box::new(ordered))]
}

impl Strategy for ForgeItems {
    fn accepts_client_message(&mut self, message: &ClientMessage, context: &mut Context) -> bool {
        if let ClientMessage::Submit(signed) = message {
            let mut forged = signed.clone();
            forged.request.operation =
                Operation::Transfer { to: context.network.genesis.registrar, amount: 1 };
            let signed_by_stranger = forged.request.clone().sign(&context.network, &context.secret_key);
            self.items
                .extend([forged, signed_by_stranger, signed.clone(), signed.clone()].map(Item::Request));
            self.items.truncate(MAX_COLLECTED_ITEMS);
        }
        true
    }

    fn accepts_peer_message(&mut self, _: ValidatorId, message: &PeerMessage, context: &mut Context) -> bool {
        match message {
            PeerMessage::Consensus(Message::Batch(batch)) => self.seen_batches.push(batch.digest()),
            PeerMessage::Bundle { bundle, .. } => {
                // The same receipts again under the next sequence numbers, with a consistent hash chain.
                let mut forged = bundle.clone();
                forged.run.segments.extend(bundle.run.segments.clone());
                forged.run.later_digests.clear();
                forged.state.sent_count = forged.run.end_sequence();
                let digests = forged.run.segments.iter().map(|segment| hash_segment(segment));
                forged.state.head =
                    digests.fold(forged.run.previous_head, |head, digest| extend_chain(&head, &digest));
                if self.self_signed_items.len() < MAX_COLLECTED_ITEMS {
                    self.self_signed_items.extend(sign_under_own_record(forged.clone(), context));
                }
                self.items.extend([Item::Bundle(forged), Item::Bundle(bundle.clone())]);
                self.items.truncate(MAX_COLLECTED_ITEMS);
            }
            _ => {}
        }
        true
    }

    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    ) {
        match &message {
            PeerMessage::Consensus(Message::Proposal(proposal))
                if !self.items.is_empty() && context.rng.random_bool(0.5) =>
            {
                context.send_with_batch(to, proposal, &std::mem::take(&mut self.items), to);
                return;
            }
            PeerMessage::Consensus(Message::Proposal(proposal))
                if !self.self_signed_items.is_empty() && context.rng.random_bool(0.5) =>
            {
                context.send_with_batch(to, proposal, &std::mem::take(&mut self.self_signed_items), to);
                return;
            }
            PeerMessage::Consensus(Message::Votes(_)) => {
                context.send_faulty(
                    shard,
                    to,
                    PeerMessage::BatchesVerified(std::mem::take(&mut self.seen_batches)),
                    0,
                );
            }
            // A certified bundle also goes to a shard that it is not for.
            PeerMessage::Bundle { .. } => {
                let other_shard = ShardId((shard.0 + 1) % context.network.shard_count() as u16);
                context.send_faulty(other_shard, to, message.clone(), 0);
            }
            _ => {}
        }
        context.send(shard, to, message);
    }
}
