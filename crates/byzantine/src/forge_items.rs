//! Orders forged and replayed requests and bundles, and sends the verdict that every batch it sees is valid.

use mojave_consensus::Message;
use mojave_crypto::Digest;
use mojave_types::{
    ClientMessage, Item, Operation, ShardId, ValidatorId, ValidatorSet, extend_chain, hash_segment,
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
    seen_batches: Vec<Digest>,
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

    fn accepts_peer_message(&mut self, _: ValidatorId, message: &PeerMessage, _: &mut Context) -> bool {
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
