//! Sends, besides each message, a copy with random or extreme bytes that still decodes. It fuzzes every handler.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_consensus::Message;
use mojave_types::{ClientId, ServerMessage, ShardId, ValidatorSet, decode, encode};
use mojave_validator::PeerMessage;
use rand::{Rng, RngExt};
use rand_chacha::ChaCha8Rng;

use crate::context::Context;
use crate::strategy::Strategy;

pub(crate) struct MutateMessages;

/// Overwrites up to eight bytes of an encoded message with random or extreme values.
pub fn mutate_bytes(bytes: &mut [u8], rng: &mut impl Rng) {
    if bytes.is_empty() {
        return;
    }
    // Rounds, heights and indexes come first; hashes and signatures make up the rest.
    let limit = if rng.random_bool(0.7) { bytes.len().min(48) } else { bytes.len() };
    let start = rng.random_range(0..limit);
    let (length, value) =
        [(1, rng.random()), (1, bytes[start].wrapping_add(1)), (8, 0), (8, 0xff), (4, 0xff)]
            [rng.random_range(0..5)];
    bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = value);
}

fn mutate<T: BorshSerialize + BorshDeserialize>(value: &T, rng: &mut ChaCha8Rng) -> Option<T> {
    let mut bytes = encode(value);
    mutate_bytes(&mut bytes, rng);
    decode(&bytes).ok()
}

impl Strategy for MutateMessages {
    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        message: PeerMessage,
        context: &mut Context,
    ) {
        match &message {
            PeerMessage::Consensus(Message::Proposal(proposal)) if context.rng.random_bool(0.3) => {
                if let Some(mutated) = mutate(&proposal.vertex, &mut context.rng) {
                    context.send_altered_proposal(to, proposal, |vertex| *vertex = mutated);
                }
            }
            _ if context.rng.random_bool(0.3) => {
                if let Some(mutated) = mutate(&message, &mut context.rng) {
                    context.send_faulty(shard, to, mutated, 0);
                }
            }
            _ => {}
        }
        context.send(shard, to, message);
    }

    fn send_to_client(&mut self, to: ClientId, message: ServerMessage, context: &mut Context) {
        let mutated = mutate(&message, &mut context.rng);
        context.reply(to, mutated.unwrap_or(message));
    }
}
