//! Composes batches of any items, up to the largest size that is accepted.

use std::collections::VecDeque;

use mojave_consensus::{Batch, MAX_BATCH_BYTES};
use mojave_crypto::Digest;
use mojave_types::checkpoint::CheckpointRoot;
use mojave_types::{
    AccountId, Attestation, Item, MoveId, Operation, ProtocolVersion, Request, RequestId, RequestKey,
    SignedRequest, encode_into,
};
use rand::{Rng, RngExt};

use super::observations::{Observations, push_bounded};
use super::tactics::Content;
use crate::context::Context;

const MAX_SUBMITTED_REQUESTS: usize = 4096;
/// The bytes of an undecodable batch, per item of a decodable one.
const ITEM_BYTES: usize = 128;

#[derive(Default)]
pub struct BatchComposer {
    /// What clients have sent to this member and it has not proposed.
    submitted: VecDeque<SignedRequest>,
    /// Reused in every batch, so that composing one costs much less than verifying it.
    signed_pool: Vec<SignedRequest>,
}

fn draw_key(observations: &Observations, context: &mut Context) -> RequestKey {
    let index = context.rng.random_range(0..=observations.requests.len());
    let known = observations.requests.get(index).map(|signed| signed.request.key.account);
    RequestKey {
        account: known.unwrap_or_else(|| AccountId(context.rng.random())),
        id: RequestId::new(context.now / 1000, context.rng.random()),
    }
}

impl BatchComposer {
    pub fn collect_request(&mut self, request: &SignedRequest) {
        push_bounded(&mut self.submitted, request.clone(), MAX_SUBMITTED_REQUESTS);
    }

    fn get_signed_request(
        &mut self,
        index: usize,
        observations: &Observations,
        context: &mut Context,
    ) -> SignedRequest {
        while self.signed_pool.len() <= index {
            let key = draw_key(observations, context);
            let request =
                Request { key, expires_at_ms: None, reference: None, operation: Operation::FreezeAccount };
            self.signed_pool.push(request.sign(&context.network, &context.secret_key));
        }
        self.signed_pool[index].clone()
    }

    fn compose_item(
        &mut self,
        content: Content,
        index: usize,
        observations: &Observations,
        context: &mut Context,
    ) -> Option<Item> {
        let Observations { requests, inbound_bundles, .. } = observations;
        let get_observed = || requests.get(index.checked_rem(requests.len())?);
        let build_proof = |key: RequestKey| Item::Prove { key, account: key.account };
        Some(match content {
            Content::Submitted => Item::Request(self.submitted.pop_front()?),
            Content::Replayed => Item::Request(get_observed()?.clone()),
            Content::UnknownSigner | Content::OneInvalidSignature => {
                Item::Request(self.get_signed_request(index, observations, context))
            }
            Content::InvalidSignatures => {
                let mut signed = self.get_signed_request(0, observations, context);
                signed.request.key = draw_key(observations, context);
                Item::Request(signed)
            }
            Content::ProofsOfRecords => build_proof(get_observed()?.request.key),
            Content::ProofsOfUnknownKeys => build_proof(draw_key(observations, context)),
            Content::Bundles => {
                Item::Bundle(inbound_bundles[index.checked_rem(inbound_bundles.len())?].clone())
            }
            Content::Attestations => {
                let (rng, id) = (&mut context.rng, MoveId(index as u32 - 1));
                let height = observations.signed_height.saturating_sub(rng.random_range(0..16));
                match rng.random_range(0..6) {
                    0 => Item::Attestation(Attestation::Staged { id }),
                    1 => Item::Attestation(Attestation::ExportLost { id }),
                    2 => Item::Attestation(Attestation::Sealed { height, root: Digest::default() }),
                    3 => Item::Attestation(Attestation::StagedWithRoot {
                        id,
                        manifest_root: Digest::default(),
                    }),
                    4 => Item::Attestation(Attestation::Checkpoint(CheckpointRoot {
                        height,
                        scope_digest: Digest::default(),
                        manifest_root: Digest::default(),
                    })),
                    _ => Item::SupportedVersion(ProtocolVersion(rng.random_range(0..4))),
                }
            }
            Content::Ticks | Content::Undecodable => Item::Tick,
        })
    }

    /// Returns a new batch of at most `max_item_count` items, or `None` if there is no item of that `content`.
    pub fn compose_batch(
        &mut self,
        content: Content,
        max_item_count: usize,
        observations: &Observations,
        context: &mut Context,
    ) -> Option<Batch> {
        if content == Content::Undecodable {
            let mut bytes = vec![0; MAX_BATCH_BYTES.min(max_item_count * ITEM_BYTES)];
            context.rng.fill_bytes(&mut bytes);
            return Some(Batch::new(bytes));
        }
        // An invalid signature or a proof of a random key makes the digest new.
        let invalid_index = context.rng.random_range(0..max_item_count.min(MAX_BATCH_BYTES / 4096));
        let (mut bytes, mut item_count) = (vec![0; size_of::<u32>()], 0);
        while item_count < max_item_count {
            let content = match content {
                Content::OneInvalidSignature if item_count == invalid_index => Content::InvalidSignatures,
                Content::Submitted | Content::OneInvalidSignature | Content::InvalidSignatures => content,
                _ if item_count == 0 => Content::ProofsOfUnknownKeys,
                _ => content,
            };
            let Some(item) = self.compose_item(content, item_count, observations, context) else { break };
            let previous_length = bytes.len();
            encode_into(&item, &mut bytes);
            if bytes.len() > MAX_BATCH_BYTES {
                bytes.truncate(previous_length);
                break;
            }
            item_count += 1;
        }
        bytes[..size_of::<u32>()].copy_from_slice(&(item_count as u32).to_le_bytes());
        (item_count > 0).then(|| Batch::new(bytes))
    }
}
