//! Assembles a block's certificate from the signatures in tentative replies, one delay before any validator has it.
//!
//! Only a client that gets replies from 2f+1 validators for most blocks gains from this, so only a busy one asks for
//! them. Each validator repeats its entries with the certificate, so nothing depends on this file.

use std::collections::{BTreeMap, VecDeque};

use mojave_crypto::{BatchVerifier, Digest};
use mojave_types::{Certificate, ClientMessage, TentativeEntries, ValidatorId, ValidatorIndex, ValidatorSet};

use super::context::Context;
use super::submissions::Reply;

/// A validator whose reply has this many entries is asked for tentative ones.
const MIN_BUSY_ENTRY_COUNT: usize = 8;
/// The newest replies of one validator that are kept, and the largest.
const MAX_KEPT_REPLIES: usize = 2;
const MAX_REPLY_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct TentativeReplies {
    /// For each validator that was asked, its replies with the hashes of their headers.
    validators: BTreeMap<ValidatorId, VecDeque<(Digest, Box<TentativeEntries>)>>,
}

impl TentativeReplies {
    /// Notes a certified reply with `entry_count` entries.
    pub fn observe_reply(&mut self, from: ValidatorId, entry_count: usize, context: &mut Context) {
        if entry_count >= MIN_BUSY_ENTRY_COUNT && !self.validators.contains_key(&from) {
            self.validators.insert(from, VecDeque::new());
            context.send(from, &ClientMessage::EnableTentativeEntries);
        }
    }

    pub fn handle_disconnect(&mut self, validator: ValidatorId) {
        self.validators.remove(&validator);
    }

    /// Returns the replies whose certificate is complete with `reply`.
    pub fn insert(
        &mut self,
        from: ValidatorId,
        reply: Box<TentativeEntries>,
        frame_bytes: usize,
        context: &mut Context,
    ) -> Vec<Reply> {
        let Some(kept) = self.validators.get_mut(&from) else { return Vec::new() };
        if reply.header.shard != from.shard || frame_bytes > MAX_REPLY_BYTES {
            return Vec::new();
        }
        let hash = reply.header.compute_hash();
        kept.retain(|(other, _)| *other != hash);
        kept.truncate(MAX_KEPT_REPLIES - 1);
        kept.push_front((hash, reply));
        let cached = context.config.certificates.get(&(context.network.compute_generation_id(), hash));
        let certificate =
            cached.map(|cached| (*cached).clone()).or_else(|| self.assemble(from, hash, context));
        let Some(certificate) = certificate else { return Vec::new() };
        let take_reply = |index| {
            let from = ValidatorId { index, ..from };
            let (entries, proof) = self.remove(from, hash)?.entries?;
            Some(Reply { from, certificate: certificate.clone(), entries, proof })
        };
        context.network.committee_size.members().iter().filter_map(take_reply).collect()
    }

    fn find(&self, validator: ValidatorId, hash: Digest) -> Option<&TentativeEntries> {
        self.validators.get(&validator)?.iter().find(|(other, _)| *other == hash).map(|(_, reply)| &**reply)
    }

    fn remove(&mut self, validator: ValidatorId, hash: Digest) -> Option<Box<TentativeEntries>> {
        let kept = self.validators.get_mut(&validator)?;
        kept.remove(kept.iter().position(|(other, _)| *other == hash)?).map(|(_, reply)| reply)
    }

    /// Verifies and caches a certificate if 2f+1 members of the committee of `member` have signed the header with `hash`.
    fn assemble(&mut self, member: ValidatorId, hash: Digest, context: &mut Context) -> Option<Certificate> {
        let network = context.network.clone();
        let size = network.committee_size;
        let get_id = |index: ValidatorIndex| ValidatorId { index, ..member };
        let replies: Vec<_> = size
            .members()
            .iter()
            .filter_map(|index| Some((index, self.find(get_id(index), hash)?)))
            .collect();
        let replies = replies.get(..size.quorum())?;
        let certificate = Certificate {
            header: replies.first()?.1.header.clone(),
            descendants: Vec::new(),
            signers: replies.iter().map(|(index, _)| *index).collect(),
            signatures: replies.iter().map(|(_, reply)| reply.signature).collect(),
        };
        let mut verifier = BatchVerifier::default();
        certificate.prepare_verification(&network, &mut verifier).ok()?;
        let invalid = verifier.find_invalid(&mut context.rng).into_iter().map(|offset| replies[offset].0);
        let invalid: ValidatorSet = invalid.collect();
        for validator in invalid.iter().map(get_id) {
            self.remove(validator, hash);
            context.report_invalid_reply(validator);
        }
        invalid.is_empty().then(|| {
            context.counters.verified_certificates += 1;
            context
                .config
                .certificates
                .insert((network.compute_generation_id(), hash), certificate.clone().into());
            certificate
        })
    }
}
