//! The signatures that a validator has received on one height, and the certificate that it assembles from them.

use std::collections::BTreeMap;

use mojave_crypto::{BatchVerifier, Digest};
use mojave_types::{BlockHeader, Certificate, ValidatorIndex, ValidatorSet};
use rand_chacha::ChaCha20Rng;

use crate::config::Config;
use crate::message::BlockSignature;

/// Only the first tentative and the first final signature of each validator count, and none is verified twice. That
/// bounds the work per block.
#[derive(Default)]
pub(super) struct BlockSignatures {
    by_signer: BTreeMap<ValidatorIndex, BlockSignature>,
    /// Those whose signature is tentative, and so may be on another header without a fault.
    tentative: ValidatorSet,
    /// Those whose signature is in `Network::prepare_domain`.
    preparing: ValidatorSet,
    valid: ValidatorSet,
    invalid: ValidatorSet,
}

impl BlockSignatures {
    /// Returns whether it has replaced or added the signature of `signer`.
    pub fn insert(&mut self, signer: ValidatorIndex, signature: BlockSignature, is_tentative: bool) -> bool {
        if self.by_signer.contains_key(&signer) && (is_tentative || !self.tentative.contains(signer)) {
            return false;
        }
        if is_tentative {
            self.tentative.insert(signer);
        } else {
            self.tentative.remove(signer);
        }
        let is_new = self.by_signer.insert(signer, signature) != Some(signature);
        if is_new {
            self.valid.remove(signer);
            self.invalid.remove(signer);
            self.preparing.remove(signer);
        }
        is_new
    }

    /// Like [`Self::insert`], for a signature in `Network::prepare_domain`.
    pub fn insert_prepare_signature(
        &mut self,
        signer: ValidatorIndex,
        signature: BlockSignature,
        is_tentative: bool,
    ) -> bool {
        let is_new = self.insert(signer, signature, is_tentative);
        if is_new {
            self.preparing.insert(signer);
        }
        is_new
    }

    pub fn get(&self, signer: ValidatorIndex) -> Option<BlockSignature> {
        self.by_signer.get(&signer).copied()
    }

    pub fn get_prepare_signature(&self, signer: ValidatorIndex) -> Option<BlockSignature> {
        self.get(signer).filter(|_| self.preparing.contains(signer))
    }

    pub fn list_invalid_signers(&self) -> ValidatorSet {
        self.invalid
    }

    /// Returns the validators that have decided on another header than the one with `hash`.
    pub fn list_dissenters(&self, hash: &Digest) -> ValidatorSet {
        let differing = self.by_signer.iter().filter(|(_, signature)| signature.header_hash != *hash);
        differing.map(|(signer, _)| *signer).filter(|signer| !self.tentative.contains(*signer)).collect()
    }

    /// Returns a certificate if 2f+1 valid signatures match `header`, whose hash is `hash`. It adds those who sent
    /// anything else to `misbehaving`, and tries the signatures of that set last.
    pub fn assemble_certificate(
        &mut self,
        (hash, header): (&Digest, &BlockHeader),
        misbehaving: &mut ValidatorSet,
        config: &Config,
        rng: &mut ChaCha20Rng,
    ) -> Option<Certificate> {
        let network = &config.network;
        let (quorum, term) =
            (network.committee_size.quorum(), network.get_term(config.id.shard, header.height));
        // The own signature needs no verification.
        self.valid.insert(config.id.index);
        while self.by_signer.len() >= quorum {
            let is_usable = |(signer, signature): &(&ValidatorIndex, &BlockSignature)| {
                signature.header_hash == *hash && !self.invalid.contains(**signer)
            };
            let mut signers: Vec<_> =
                self.by_signer.iter().filter(is_usable).map(|(signer, _)| *signer).collect();
            signers.sort_by_key(|signer| (!self.valid.contains(*signer), misbehaving.contains(*signer)));
            let signers: ValidatorSet = signers.get(..quorum)?.iter().copied().collect();

            let unverified: Vec<_> = signers.iter().filter(|signer| !self.valid.contains(*signer)).collect();
            let mut verifier = BatchVerifier::default();
            for signer in &unverified {
                let public_key = &term.committee.validators[signer.index()].public_key;
                let domain = if self.preparing.contains(*signer) {
                    &network.prepare_domain
                } else {
                    &term.block_domain
                };
                verifier.push(public_key, domain, *hash, &self.by_signer[signer].signature);
            }
            let invalid: ValidatorSet =
                verifier.find_invalid(rng).into_iter().map(|index| unverified[index]).collect();
            self.invalid.0 |= invalid.0;
            self.valid.0 |= signers.0 & !invalid.0;
            misbehaving.0 |= invalid.0 | self.list_dissenters(hash).0;
            if invalid.is_empty() {
                let signatures = signers.iter().map(|signer| self.by_signer[&signer].signature).collect();
                return Some(Certificate {
                    header: header.clone(),
                    descendants: Vec::new(),
                    signers,
                    signatures,
                });
            }
        }
        None
    }
}
