//! Completes uncertified bundles with the block signatures that the validators of their shard send here directly.
//!
//! That takes one delay less than a certificate that the source assembles and then relays. Whatever is lost or evicted
//! here reaches this shard through the backup relayer or a pull.

use std::collections::VecDeque;

use mojave_crypto::Digest;
use mojave_types::{Bundle, Network, ValidatorIndex, ValidatorSet};

use crate::message::BlockSignature;

/// The newest bundles of one shard, and the newest signatures of one validator, that are kept.
const MAX_BLOCK_COUNT: usize = 8;

/// What one other shard has sent.
#[derive(Default)]
pub(super) struct Assembly {
    /// Each with the hash of its header. Only the validator with this validator's index adds to it.
    bundles: VecDeque<(Digest, Box<Bundle>)>,
    /// Indexed by signer.
    signatures: Vec<VecDeque<BlockSignature>>,
    /// Those who have sent an invalid signature. Theirs are tried last.
    suspects: ValidatorSet,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T) {
    if queue.len() == MAX_BLOCK_COUNT {
        queue.pop_front();
    }
    queue.push_back(value);
}

impl Assembly {
    pub fn insert_bundle(&mut self, bundle: Box<Bundle>) {
        push_bounded(&mut self.bundles, (bundle.certificate.header.compute_hash(), bundle));
    }

    pub fn insert_signature(&mut self, signer: ValidatorIndex, signature: BlockSignature) {
        self.signatures.resize_with(self.signatures.len().max(signer.index() + 1), VecDeque::new);
        push_bounded(&mut self.signatures[signer.index()], signature);
    }

    fn find_signature(&self, signer: ValidatorIndex, hash: &Digest) -> Option<&BlockSignature> {
        self.signatures.get(signer.index())?.iter().find(|signature| signature.header_hash == *hash)
    }

    /// Returns a bundle that has 2f+1 signatures, with those as its certificate. Nothing of it is verified.
    pub fn take_signed_bundle(&mut self, network: &Network) -> Option<Box<Bundle>> {
        let size = network.committee_size;
        let (index, signers) = self.bundles.iter().enumerate().find_map(|(index, (hash, _))| {
            let signed: ValidatorSet =
                size.members().iter().filter(|signer| self.find_signature(*signer, hash).is_some()).collect();
            let by_trust = ValidatorSet(signed.0 & !self.suspects.0)
                .iter()
                .chain(ValidatorSet(signed.0 & self.suspects.0).iter());
            (signed.len() >= size.quorum())
                .then(|| (index, by_trust.take(size.quorum()).collect::<ValidatorSet>()))
        })?;
        let (hash, mut bundle) = self.bundles.remove(index)?;
        let signatures = signers.iter().filter_map(|signer| self.find_signature(signer, &hash));
        bundle.certificate.signatures = signatures.map(|signed| signed.signature).collect();
        bundle.certificate.signers = signers;
        Some(bundle)
    }

    /// Takes back an invalid result of [`Self::take_signed_bundle`] to wait for other signatures. Returns false, and
    /// drops it, if its signatures are valid, so that its sender is at fault.
    pub fn restore_bundle(&mut self, bundle: Box<Bundle>, network: &Network) -> bool {
        let certificate = &bundle.certificate;
        let hash = certificate.header.compute_hash();
        let Ok(term) = certificate.find_term(network) else { return false };
        let mut has_invalid_signature = false;
        for (signer, signature) in certificate.signers.iter().zip(&certificate.signatures) {
            let public_key = &term.committee.validators[signer.index()].public_key;
            if !public_key.verify(&term.block_domain, &hash, signature) {
                self.signatures[signer.index()].retain(|signature| signature.header_hash != hash);
                self.suspects.insert(signer);
                has_invalid_signature = true;
            }
        }
        if has_invalid_signature {
            self.bundles.push_front((hash, bundle));
        }
        has_invalid_signature
    }
}
