//! Ed25519 with ZIP-215 validity, so that single and batch verification always agree.
//!
//! The signed bytes are `length || tag || network id || digest`, where `length` is one byte that counts the
//! tag and the network id.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier as _, Hasher as _, Sha512};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::{CryptoRng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::borrow::Cow;

use crate::lanes::{self, Group, Term};
use crate::{Digest, Work};

/// From this many signatures, the batch of every backend is faster than verifying one by one.
const MIN_BATCH_SIZE: usize = 6;

/// What a signature is for, and on which network. A signature is valid in one domain only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Domain(Vec<u8>);

impl Domain {
    pub fn new(tag: &str, network_id: &Digest) -> Self {
        Self([tag.as_bytes(), &network_id.0].concat())
    }

    /// Returns the bytes that Ed25519 signs for `digest`.
    pub fn encode_message(&self, digest: &Digest) -> Vec<u8> {
        [self.encode_prefix().as_slice(), &digest.0].concat()
    }

    /// Returns the signed bytes before the digest.
    pub(crate) fn encode_prefix(&self) -> Vec<u8> {
        [&[self.0.len() as u8], self.0.as_slice()].concat()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

crate::impl_hex_text!(PublicKey);
crate::impl_hex_text!(Signature);

fn decode_array<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes))
        .expect("keys and signatures decode from any bytes of their length")
}

impl PublicKey {
    pub fn verify(&self, domain: &Domain, digest: &Digest, signature: &Signature) -> bool {
        Work::SingleVerification.add_count(1);
        Claim { domain: Cow::Borrowed(domain), digest: *digest, key: *self, signature: *signature }
            .verify(VerificationBackend::default())
    }

    /// Returns false for bytes that are no curve point, and for small-order points, for which anyone can sign.
    pub fn is_registrable(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

#[derive(Clone)]
pub struct SecretKey {
    key: signing::SigningKey,
    public_key: PublicKey,
}

impl SecretKey {
    /// Derives the key from an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key: signing::SigningKey = decode_array(seed);
        let mut public_key = PublicKey([0; 32]);
        public_key.0.copy_from_slice(&key.verifying_key());
        Self { key, public_key }
    }

    pub fn to_seed(&self) -> [u8; 32] {
        let mut seed = [0; 32];
        commonware_codec::Write::write(&self.key, &mut seed.as_mut_slice());
        seed
    }

    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    pub fn sign(&self, domain: &Domain, digest: &Digest) -> Signature {
        Work::Signing.add_count(1);
        let mut signature = Signature([0; 64]);
        signature.0.copy_from_slice(&self.key.sign(&domain.0, &digest.0));
        signature
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(for {})", self.public_key)
    }
}

/// The code that verifies. All accept exactly the same signatures; the default is the fastest one on this CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerificationBackend {
    /// Our own batches with AVX-512 IFMA. Single signatures, and batches on other CPUs, go to commonware.
    Lanes,
    /// Our own batches with AVX2. Small ones, and those on other CPUs, go to zebra.
    Avx2,
    /// It has NEON code, but none for AVX2.
    Commonware,
    Zebra,
}

impl Default for VerificationBackend {
    fn default() -> Self {
        if lanes::is_supported() {
            Self::Lanes
        } else if lanes::has_avx2() {
            Self::Avx2
        } else if cfg!(target_arch = "x86_64") {
            Self::Zebra
        } else {
            Self::Commonware
        }
    }
}

struct Claim<'a> {
    domain: Cow<'a, Domain>,
    digest: Digest,
    key: PublicKey,
    signature: Signature,
}

impl Claim<'_> {
    fn decode_for_commonware(&self) -> (signing::VerifyingKey, signing::Signature) {
        (decode_array(&self.key.0), decode_array(&self.signature.0))
    }

    fn encode_challenge_input(&self) -> Vec<u8> {
        let Domain(domain) = &*self.domain;
        [&self.signature.0[..32], &self.key.0, &[domain.len() as u8], domain, &self.digest.0].concat()
    }

    fn build_zebra_item(&self) -> ed25519_zebra::batch::Item {
        (self.key.0.into(), self.signature.0.into(), &self.domain.encode_message(&self.digest)).into()
    }

    fn verify(&self, backend: VerificationBackend) -> bool {
        match backend {
            VerificationBackend::Lanes | VerificationBackend::Commonware => {
                let (key, signature) = self.decode_for_commonware();
                key.verify(&self.domain.0, &self.digest.0, &signature)
            }
            VerificationBackend::Avx2 | VerificationBackend::Zebra => {
                self.build_zebra_item().verify_single().is_ok()
            }
        }
    }
}

/// Collects signatures and verifies them together. The `rng` must be unpredictable to the signers.
#[derive(Default)]
pub struct BatchVerifier<'a> {
    backend: VerificationBackend,
    claims: Vec<Claim<'a>>,
}

impl<'a> BatchVerifier<'a> {
    pub fn with_backend(backend: VerificationBackend) -> Self {
        Self { backend, claims: Vec::new() }
    }

    pub fn push(&mut self, key: &PublicKey, domain: &'a Domain, digest: Digest, signature: &Signature) {
        self.push_in_domain(key, Cow::Borrowed(domain), digest, signature);
    }

    /// Like [`Self::push`], for a domain that may not outlive the call.
    pub fn push_in_domain(
        &mut self,
        key: &PublicKey,
        domain: Cow<'a, Domain>,
        digest: Digest,
        signature: &Signature,
    ) {
        self.claims.push(Claim { domain, digest, key: *key, signature: *signature });
    }

    pub fn len(&self) -> usize {
        self.claims.len()
    }

    pub fn is_empty(&self) -> bool {
        self.claims.is_empty()
    }

    /// Returns whether every signature is valid.
    pub fn verify_all(&self, rng: &mut impl CryptoRng) -> bool {
        self.backend.verify_claims(&self.claims, rng)
    }

    /// Returns the indexes of the invalid signatures in ascending order.
    pub fn find_invalid(&self, rng: &mut impl CryptoRng) -> Vec<usize> {
        let mut invalid = Vec::new();
        self.backend.collect_invalid(&self.claims, 0, rng, &mut invalid);
        invalid
    }
}

impl VerificationBackend {
    /// Below this many signatures, verifying one by one is faster.
    fn get_min_batch_size(self) -> usize {
        match self {
            Self::Avx2 | Self::Zebra => 2,
            Self::Lanes => 3,
            Self::Commonware => MIN_BATCH_SIZE,
        }
    }

    fn verify_claims(self, claims: &[Claim<'_>], rng: &mut impl CryptoRng) -> bool {
        // The count and the use of `rng` are the same on every CPU, so that a simulation is too.
        let is_small = claims.len() < MIN_BATCH_SIZE;
        if is_small { Work::SingleVerification } else { Work::BatchedVerification }.add_count(claims.len());
        let rng = &mut ChaCha20Rng::from_rng(rng);
        if claims.len() < self.get_min_batch_size() {
            return claims.iter().all(|claim| claim.verify(self));
        }
        match self {
            Self::Lanes => {
                Self::verify_with_lanes(claims, rng, |terms| lanes::check_sum(Group::Edwards, terms))
                    .unwrap_or_else(|| Self::verify_with_commonware(claims, rng))
            }
            Self::Avx2 if is_small => Self::verify_with_zebra(claims, rng),
            Self::Avx2 => Self::verify_with_lanes(claims, rng, lanes::check_sum_with_avx2)
                .unwrap_or_else(|| Self::verify_with_zebra(claims, rng)),
            Self::Commonware => Self::verify_with_commonware(claims, rng),
            Self::Zebra => Self::verify_with_zebra(claims, rng),
        }
    }

    fn verify_with_zebra(claims: &[Claim<'_>], rng: &mut impl CryptoRng) -> bool {
        let mut verifier = ed25519_zebra::batch::Verifier::new();
        claims.iter().for_each(|claim| verifier.queue(claim.build_zebra_item()));
        verifier.verify(rng).is_ok()
    }

    /// Checks that the sum of `z * (R + h * A - s * B)` has small order, with a random `z` for each claim.
    fn verify_with_lanes(
        claims: &[Claim<'_>],
        rng: &mut impl CryptoRng,
        check_sum: fn(&[Term]) -> Option<bool>,
    ) -> Option<bool> {
        let inputs: Vec<_> = claims.iter().map(Claim::encode_challenge_input).collect();
        // The base point and the keys have long scalars, and the commitments after them short ones.
        let mut terms = vec![(Scalar::ZERO, ED25519_BASEPOINT_COMPRESSED.0); 1 + 2 * claims.len()];
        for (index, (claim, hash)) in claims.iter().zip(Sha512::hash_many(&inputs, &Sequential)).enumerate() {
            let halves = claim.signature.0.as_chunks().0;
            let Some(response) = Scalar::from_canonical_bytes(halves[1]).into_option() else {
                return Some(false);
            };
            let weight = lanes::sample_weight(rng);
            terms[0].0 -= weight * response;
            terms[1 + index] = (weight * Scalar::from_bytes_mod_order_wide(&hash.0), claim.key.0);
            terms[1 + claims.len() + index] = (weight, halves[0]);
        }
        check_sum(&terms)
    }

    fn verify_with_commonware(claims: &[Claim<'_>], rng: &mut impl CryptoRng) -> bool {
        let decoded: Vec<_> = claims.iter().map(|claim| (claim, claim.decode_for_commonware())).collect();
        signing::VerifyingKey::verify_batch(
            rng,
            &decoded,
            |_, (claim, (public_key, signature))| BatchEntry {
                namespace: &claim.domain.0,
                message: &claim.digest.0,
                public_key,
                signature,
            },
            &Sequential,
        )
    }

    /// Splits a failed batch eight ways, which bounds the cost of an all-invalid batch better than bisection.
    fn collect_invalid(
        self,
        claims: &[Claim<'_>],
        offset: usize,
        rng: &mut impl CryptoRng,
        invalid: &mut Vec<usize>,
    ) {
        if self.verify_claims(claims, rng) {
            return;
        }
        if claims.len() == 1 {
            invalid.push(offset);
            return;
        }
        let part_size = if claims.len() <= 16 { 1 } else { claims.len().div_ceil(8).max(8) };
        for (part_index, part) in claims.chunks(part_size).enumerate() {
            self.collect_invalid(part, offset + part_index * part_size, rng, invalid);
        }
    }
}
