//! Ed25519 with ZIP-215 validity, so that single and batch verification always agree.
//!
//! The signed bytes are `length || tag || network id || digest`, where `length` is one byte that counts the
//! tag and the network id.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::CryptoRng;

use crate::{Digest, Work};

/// Below this many signatures, verifying one by one is faster than a batch.
const MIN_BATCH_SIZE: usize = 6;
/// For these sizes commonware builds 10 kB of tables per signature. Parts of `MAX_PART_SIZE` reuse one buffer, which
/// stays in the L2 cache. Larger batches use another algorithm.
const SPLIT_BATCH_SIZES: std::ops::Range<usize> = MAX_PART_SIZE + 1..185;
const MAX_PART_SIZE: usize = 40;
/// commonware pads a batch to a multiple of this many signatures, and the padding costs as much as they do.
const LANE_COUNT: usize = 8;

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
        Claim { domain, digest: *digest, key: *self, signature: *signature }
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

/// The library that verifies. Both accept exactly the same signatures; the default is the faster one on this CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerificationBackend {
    /// It has AVX-512 IFMA and NEON code, but none for AVX2.
    Commonware,
    Zebra,
}

impl Default for VerificationBackend {
    fn default() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !is_x86_feature_detected!("avx512ifma") {
            return Self::Zebra;
        }
        Self::Commonware
    }
}

struct Claim<'a> {
    domain: &'a Domain,
    digest: Digest,
    key: PublicKey,
    signature: Signature,
}

impl Claim<'_> {
    fn decode_for_commonware(&self) -> (signing::VerifyingKey, signing::Signature) {
        (decode_array(&self.key.0), decode_array(&self.signature.0))
    }

    fn build_zebra_item(&self) -> ed25519_zebra::batch::Item {
        (self.key.0.into(), self.signature.0.into(), &self.domain.encode_message(&self.digest)).into()
    }

    fn verify(&self, backend: VerificationBackend) -> bool {
        Work::SingleVerification.add_count(1);
        match backend {
            VerificationBackend::Commonware => {
                let (key, signature) = self.decode_for_commonware();
                key.verify(&self.domain.0, &self.digest.0, &signature)
            }
            VerificationBackend::Zebra => self.build_zebra_item().verify_single().is_ok(),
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
    fn verify_claims(self, claims: &[Claim<'_>], rng: &mut impl CryptoRng) -> bool {
        if claims.len() < MIN_BATCH_SIZE {
            return claims.iter().all(|claim| claim.verify(self));
        }
        Work::BatchedVerification.add_count(claims.len());
        if self == Self::Zebra {
            let mut verifier = ed25519_zebra::batch::Verifier::new();
            claims.iter().for_each(|claim| verifier.queue(claim.build_zebra_item()));
            return verifier.verify(rng).is_ok();
        }
        let part_count =
            if SPLIT_BATCH_SIZES.contains(&claims.len()) { claims.len().div_ceil(MAX_PART_SIZE) } else { 1 };
        let part_size = claims.len().div_ceil(part_count).next_multiple_of(LANE_COUNT);
        claims.chunks(part_size).all(|part| Self::verify_with_commonware(part, rng))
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
