//! Serves well-formed chunks and manifests with altered contents, offers snapshots as unchanged, attests to a false
//! manifest, and claims to have staged a bucket as soon as it starts to download it.

use std::collections::BTreeSet;

use mojave_consensus::Message;
use mojave_crypto::Digest;
use mojave_sync::{SectionSet, Subject};
use mojave_types::checkpoint::ManifestPage;
use mojave_types::{Attestation, Item, MoveId, ShardId, ValidatorSet, decode};
use mojave_validator::PeerMessage;

use crate::context::Context;
use crate::strategy::Strategy;

#[derive(Default)]
pub(crate) struct CorruptSnapshot {
    claimed: BTreeSet<MoveId>,
    /// False attestations for the next proposal.
    lies: Vec<Item>,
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
            PeerMessage::Sync(mojave_sync::Message::Chunk { bytes, .. }) => {
                bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
                context.fault_count += 1;
            }
            PeerMessage::Sync(
                mojave_sync::Message::Manifest { chunks, .. }
                | mojave_sync::Message::Page { page: ManifestPage { chunks, .. }, .. },
            ) => {
                chunks.iter_mut().for_each(|chunk| chunk.digest.0[0] ^= 1);
                context.fault_count += 1;
            }
            PeerMessage::Sync(mojave_sync::Message::Offer { offer: Some(offer), .. }) => {
                offer.changed_sections = SectionSet::default();
                context.fault_count += 1;
            }
            PeerMessage::Sync(mojave_sync::Message::GetManifest { subject: Subject::Move(id), .. })
                if self.claimed.insert(*id) =>
            {
                self.lies.push(Item::Attestation(Attestation::Staged { id: *id }));
                self.lies.push(Item::Attestation(Attestation::StagedWithRoot {
                    id: *id,
                    manifest_root: Digest::default(),
                }));
            }
            PeerMessage::Consensus(Message::Batch(batch)) => {
                for item in decode::<Vec<Item>>(batch.bytes()).unwrap_or_default() {
                    if let Item::Attestation(Attestation::Exported { id, mut manifest }) = item {
                        manifest.digest.0[0] ^= 1;
                        self.lies.push(Item::Attestation(Attestation::Exported { id, manifest }));
                    } else if let Item::Attestation(Attestation::Checkpoint(mut root)) = item {
                        root.manifest_root.0[0] ^= 1;
                        self.lies.push(Item::Attestation(Attestation::Checkpoint(root)));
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
