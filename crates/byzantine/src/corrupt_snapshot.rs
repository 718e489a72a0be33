//! Serves well-formed chunks and manifests with altered contents, attests to a false manifest, and claims to have
//! staged a bucket as soon as it starts to download it.

use std::collections::BTreeSet;

use mojave_consensus::Message;
use mojave_sync::{Manifest, Part, Subject};
use mojave_types::{Attestation, Item, MoveId, ShardId, ValidatorSet, decode, encode};
use mojave_validator::PeerMessage;

use crate::context::Context;
use crate::strategy::Strategy;

#[derive(Default)]
pub(crate) struct CorruptSnapshot {
    claimed: BTreeSet<MoveId>,
    /// False attestations for the next proposal.
    lies: Vec<Item>,
}

fn corrupt_part(part: Part, bytes: &mut Vec<u8>) {
    match decode::<Manifest>(bytes) {
        Ok(mut manifest) if part == Part::Manifest => {
            manifest.chunks.iter_mut().for_each(|chunk| chunk.digest.0[0] ^= 1);
            *bytes = encode(&manifest);
        }
        _ => bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1),
    }
}

impl Strategy for CorruptSnapshot {
    fn send_to_peers(
        &mut self,
        shard: ShardId,
        to: ValidatorSet,
        mut message: PeerMessage,
        context: &mut Context,
    ) {
        match &mut message {
            PeerMessage::Sync(mojave_sync::Message::Data { part, bytes, .. }) => {
                corrupt_part(*part, bytes);
                context.fault_count += 1;
            }
            PeerMessage::Sync(mojave_sync::Message::Offers { offers, .. }) => {
                offers.iter_mut().for_each(|offer| offer.manifest.digest.0[0] ^= 1);
                context.fault_count += 1;
            }
            PeerMessage::Sync(mojave_sync::Message::Request { subject: Subject::Move(id), .. })
                if self.claimed.insert(*id) =>
            {
                self.lies.push(Item::Attestation(Attestation::Staged { id: *id }));
            }
            PeerMessage::Consensus(Message::Batch(batch)) => {
                for item in decode::<Vec<Item>>(batch.bytes()).unwrap_or_default() {
                    if let Item::Attestation(Attestation::Exported { id, mut manifest }) = item {
                        manifest.digest.0[0] ^= 1;
                        self.lies.push(Item::Attestation(Attestation::Exported { id, manifest }));
                    }
                }
            }
            PeerMessage::Consensus(Message::Proposal(proposal)) if !self.lies.is_empty() => {
                context.send_with_batch(to, proposal, &std::mem::take(&mut self.lies), to);
                return;
            }
            _ => {}
        }
        context.send(shard, to, message);
    }
}
