//! Sends conflicting vertices, votes and block signatures to different peers, and false answers to clients.

use std::sync::Arc;

use mojave_consensus::Message;
use mojave_types::{
    Answer, ClientId, Height, OverloadCause, Refusal, RejectCode, ServerMessage, ShardId, Status,
    ValidatorSet,
};
use mojave_validator::{BlockSignature, PeerMessage};
use rand::RngExt;

use crate::context::Context;
use crate::strategy::Strategy;

pub(crate) struct Equivocate;

/// Returns the same lie on every faulty validator, so that theirs match.
fn falsify_answer(answer: &mut Answer) {
    match answer {
        Answer::Account(Some(account)) => account.balance ^= 1,
        Answer::Ticket(ticket) => *ticket = None,
        Answer::Record(record) => *record = None,
        Answer::Ownership(ownership) => ownership.owners.rotate_left(1),
        _ => *answer = Answer::Refused(Refusal::WrongShard { owner: ShardId(0) }),
    }
}

impl Strategy for Equivocate {
    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        mut message: PeerMessage,
        context: &mut Context,
    ) {
        let mut rng = context.rng.clone();
        let count = rng.random_range(1..=context.network.committee_size.quorum());
        let deceived = ValidatorSet(to.0 & context.choose_peers(count, &mut rng).0);
        context.rng = rng;
        let mut others = ValidatorSet(to.0 & !deceived.0);
        match &mut message {
            PeerMessage::Consensus(Message::Proposal(proposal)) => {
                context.send_altered_proposal(deceived, proposal, |vertex| vertex.timestamp_ms = u64::MAX);
            }
            PeerMessage::Consensus(Message::Votes(votes)) => {
                let mut references = votes.references.clone();
                references.iter_mut().for_each(|reference| reference.digest.0[0] ^= 1);
                let conflicting =
                    Message::Votes(Arc::new(context.signer.sign_votes(references, votes.sequence)));
                context.send_faulty(shard, deceived, PeerMessage::Consensus(conflicting), 0);
            }
            PeerMessage::BlockSignature(BlockSignature { height, header_hash, .. })
            | PeerMessage::TentativeSignature(BlockSignature { height, header_hash, .. }) => {
                let mut other_hash = *header_hash;
                other_hash.0[0] ^= 1;
                let signature =
                    context.secret_key.sign(context.network.get_block_domain(context.id.shard), &other_hash);
                // Naming the true hash makes the signature an invalid one instead of a conflicting one.
                let header_hash = if context.rng.random_bool(0.5) { other_hash } else { *header_hash };
                let conflicting = BlockSignature { height: *height, header_hash, signature };
                context.send_faulty(shard, deceived, PeerMessage::BlockSignature(conflicting), 0);
            }
            PeerMessage::BundleSignature(signed) => {
                let signature = context
                    .secret_key
                    .sign(context.network.get_block_domain(context.id.shard), &context.network.id);
                let invalid = PeerMessage::BundleSignature(BlockSignature { signature, ..*signed });
                context.send_faulty(shard, deceived, invalid, 0);
            }
            PeerMessage::Bundle { bundle, .. } => {
                bundle
                    .run
                    .segments
                    .iter_mut()
                    .filter_map(|segment| segment.last_mut())
                    .for_each(|byte| *byte ^= 1);
                others = to;
            }
            _ => others = to,
        }
        context.send(shard, others, message);
    }

    fn send_to_client(&mut self, to: ClientId, mut message: ServerMessage, context: &mut Context) {
        context.fault_count += 1;
        match &mut message {
            ServerMessage::Height { executed, .. } => {
                *executed = if context.rng.random_bool(0.5) { Height(0) } else { Height(1 << 63) }
            }
            ServerMessage::Answers { answers, .. } | ServerMessage::AnswersAt { answers, .. } => {
                answers.iter_mut().for_each(falsify_answer)
            }
            ServerMessage::TentativeEntries(reply) if context.rng.random_bool(0.5) => {
                reply.signature.0[40] ^= 1
            }
            ServerMessage::TentativeEntries(reply) => {
                reply.entries.iter_mut().flat_map(|(entries, _)| entries).for_each(|entry| entry.balance ^= 1)
            }
            ServerMessage::Blocks { blocks, .. } => {
                blocks.iter_mut().filter_map(|block| block.last_mut()).for_each(|byte| *byte ^= 1)
            }
            ServerMessage::Entries { entries, .. } if context.rng.random_bool(0.5) => {
                for entry in entries {
                    let is_settled = entry.status == Status::Settled;
                    entry.status = if is_settled {
                        Status::Rejected(RejectCode::InsufficientFunds)
                    } else {
                        Status::Settled
                    };
                }
            }
            ServerMessage::Entries { entries, .. } => {
                for entry in entries {
                    let owner = ShardId(context.rng.random_range(0..=context.network.shard_count() as u16));
                    let refusals = [
                        Refusal::WrongShard { owner },
                        Refusal::UnknownKey,
                        Refusal::BadSignature,
                        Refusal::Overloaded {
                            cause: OverloadCause::ChannelBacklog,
                            retry_after_ms: u32::MAX,
                        },
                    ];
                    let refusal = refusals[context.rng.random_range(0..refusals.len())];
                    context.reply(
                        to,
                        ServerMessage::Refused {
                            key: entry.key,
                            account: entry.account,
                            signature: None,
                            refusal,
                        },
                    );
                }
                return;
            }
            _ => {}
        }
        context.reply(to, message);
    }
}
