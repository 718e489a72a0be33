//! Sends no votes, block signatures, relay or replies, and drops what clients send. Of its proposals, some lack the
//! coin share, some come late, and some name a batch that only a part of the committee receives.

use mojave_consensus::Message;
use mojave_crypto::coin::CoinShare;
use mojave_types::{
    ClientId, ClientMessage, Item, RequestId, RequestKey, ServerMessage, ShardId, ValidatorId, ValidatorSet,
};
use mojave_validator::PeerMessage;
use rand::RngExt;

use crate::context::Context;
use crate::strategy::Strategy;

pub(crate) struct Withhold;

impl Strategy for Withhold {
    fn accepts_client_message(&mut self, _: &ClientMessage, context: &mut Context) -> bool {
        context.fault_count += 1;
        false
    }

    fn accepts_peer_message(&mut self, _: ValidatorId, message: &PeerMessage, _: &mut Context) -> bool {
        !matches!(message, PeerMessage::Bundle { .. } | PeerMessage::ChannelPull(_))
    }

    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    ) {
        match &message {
            PeerMessage::Consensus(Message::Proposal(proposal)) => {
                let size = context.network.committee_size;
                let mut rng = context.create_round_rng(proposal.vertex.id.round);
                match rng.random_range(0..16) {
                    0..4 => context.send_altered_proposal(to, proposal, |vertex| {
                        vertex.coin_share = CoinShare::default()
                    }),
                    4..8 => context.send_faulty(shard, to, message, rng.random_range(20_000..300_000)),
                    choice @ 8..12 => {
                        // With a bare quorum the vertex is certified, and the others must fetch the batch.
                        let count = if choice == 8 { size.quorum() - 1 } else { size.max_faulty() };
                        let recipients = context.choose_peers(count, &mut rng);
                        let account = context.network.genesis.registrar;
                        let key = RequestKey { account, id: RequestId(rng.random()) };
                        context.send_with_batch(to, proposal, &[Item::Prove { key, account }], recipients);
                    }
                    _ => context.send(shard, to, message),
                }
            }
            // It still asks for what it needs to keep up.
            PeerMessage::Consensus(
                Message::Batch(_)
                | Message::FetchVertices(_)
                | Message::FetchRounds { .. }
                | Message::FetchBatches { .. }
                | Message::FetchVertexBatches { .. }
                | Message::FenceQuery { .. }
                | Message::ClockQuery
                | Message::Progress { needs_reply: true, .. },
            )
            | PeerMessage::GetCertificate { .. }
            | PeerMessage::Sync(
                mojave_sync::Message::GetOffer { .. }
                | mojave_sync::Message::RenewLease { .. }
                | mojave_sync::Message::GetManifest { .. }
                | mojave_sync::Message::GetChunk { .. },
            ) => {
                context.send(shard, to, message);
            }
            _ => context.fault_count += 1,
        }
    }

    fn send_to_client(&mut self, _: ClientId, _: ServerMessage, context: &mut Context) {
        context.fault_count += 1;
    }
}
