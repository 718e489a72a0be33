//! The threshold coin of Cachin, Kursawe and Shoup on Ristretto.
//!
//! Validator `i` holds `s_i = p(i + 1)` for a secret polynomial `p`. Its share of the coin with base `H` is
//! `s_i * H`, with a Chaum-Pedersen proof that the share and its public key have the same discrete logarithm.
//! Any `threshold` shares interpolate to `p(0) * H`; fewer reveal nothing about it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::{RISTRETTO_BASEPOINT_COMPRESSED, RISTRETTO_BASEPOINT_POINT};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::CryptoRng;
use sha2::{Digest as _, Sha512};

use crate::lanes::{self, Group};
use crate::{Digest, hash_parts};

/// The cache of interpolation coefficients is cleared at this many signer sets. Ten validators have 120.
const MAX_CACHED_SIGNER_SETS: usize = 256;

/// One validator's part of the coin key.
#[derive(Clone)]
pub struct CoinSecret {
    scalar: Scalar,
    public_key: [u8; 32],
}

/// The base point of one coin.
#[derive(Clone, Copy, Debug)]
pub struct CoinBase {
    name: Digest,
    point: RistrettoPoint,
    encoding: [u8; 32],
}

/// An encoded point, and the point if it is decoded already.
type Operand = ([u8; 32], Option<RistrettoPoint>);

/// A share with its proof. The proof carries commitments rather than the challenge, which permits batching.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CoinShare {
    pub element: [u8; 32],
    pub key_commitment: [u8; 32],
    pub base_commitment: [u8; 32],
    pub response: [u8; 32],
}

/// The decompressed element of a share, ready for [`CoinVerifier::combine_shares`].
#[derive(Clone, Copy, Debug)]
pub struct ShareElement(RistrettoPoint);

/// A claim that `share` is the share of validator `signer` for `base`.
#[derive(Clone, Copy)]
pub struct ShareClaim<'a> {
    pub signer: usize,
    pub base: &'a CoinBase,
    pub share: &'a CoinShare,
}

/// Splits a fresh secret so that `threshold` of the `validator_count` returned parts determine every coin.
pub fn deal(validator_count: usize, threshold: usize, rng: &mut impl CryptoRng) -> Vec<CoinSecret> {
    let coefficients: Vec<Scalar> = (0..threshold).map(|_| sample_scalar(rng)).collect();
    let evaluate =
        |x: Scalar| coefficients.iter().fold(Scalar::ZERO, |sum, coefficient| sum * x + coefficient);
    (0..validator_count).map(|index| CoinSecret::from_scalar(evaluate(get_coordinate(index)))).collect()
}

fn get_coordinate(index: usize) -> Scalar {
    Scalar::from(index as u64 + 1)
}

fn sample_scalar(rng: &mut impl CryptoRng) -> Scalar {
    let mut bytes = [0; 64];
    rng.fill_bytes(&mut bytes);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

fn hash_wide(parts: &[&[u8]]) -> [u8; 64] {
    parts.iter().fold(Sha512::new(), |hasher, part| hasher.chain_update(part)).finalize().into()
}

fn decompress_point(bytes: &[u8; 32]) -> Option<RistrettoPoint> {
    CompressedRistretto(*bytes).decompress()
}

fn compute_challenge(public_key: &[u8; 32], base: &CoinBase, share: &CoinShare) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&hash_wide(&[
        b"mojave/coin/challenge",
        public_key,
        &base.name.0,
        &share.element,
        &share.key_commitment,
        &share.base_commitment,
    ]))
}

impl CoinBase {
    /// Hashes `name`, which must identify the network, the committee and the round, to the group.
    pub fn new(name: Digest) -> Self {
        let point = RistrettoPoint::from_uniform_bytes(&hash_wide(&[b"mojave/coin/base", &name.0]));
        Self { name, point, encoding: point.compress().0 }
    }
}

impl CoinSecret {
    fn from_scalar(scalar: Scalar) -> Self {
        Self { scalar, public_key: RistrettoPoint::mul_base(&scalar).compress().0 }
    }

    /// Returns `None` unless `bytes` is a canonical little-endian scalar.
    pub fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Scalar::from_canonical_bytes(*bytes).into_option().map(Self::from_scalar)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.scalar.to_bytes()
    }

    pub fn public_key(&self) -> [u8; 32] {
        self.public_key
    }

    /// Returns this validator's share for `base`. The nonce is derived from the secret and `base`.
    pub fn create_share(&self, base: &CoinBase) -> (CoinShare, ShareElement) {
        let nonce_bytes = hash_wide(&[b"mojave/coin/nonce", self.scalar.as_bytes(), &base.name.0]);
        let nonce = Scalar::from_bytes_mod_order_wide(&nonce_bytes);
        let element = self.scalar * base.point;
        let mut share = CoinShare {
            element: element.compress().0,
            key_commitment: RistrettoPoint::mul_base(&nonce).compress().0,
            base_commitment: (nonce * base.point).compress().0,
            response: [0; 32],
        };
        share.response = (nonce + compute_challenge(&self.public_key, base, &share) * self.scalar).to_bytes();
        (share, ShareElement(element))
    }
}

impl std::fmt::Debug for CoinSecret {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "CoinSecret(for {})", hex::encode(self.public_key))
    }
}

impl CoinShare {
    /// Returns the element without checking the proof, for a share that is already known to be valid.
    pub fn decompress_element(&self) -> Option<ShareElement> {
        decompress_point(&self.element).map(ShareElement)
    }
}

/// Verifies and combines the shares of one committee.
#[derive(Clone, Debug)]
pub struct CoinVerifier {
    /// `None` marks a key that is no group element; no share is valid for it.
    keys: Vec<Operand>,
    /// Per signer set and signer: whether the coefficient is negative, and its magnitude.
    coefficients: BTreeMap<Vec<usize>, Vec<(bool, Scalar)>>,
}

impl CoinVerifier {
    pub fn new(public_keys: impl IntoIterator<Item = [u8; 32]>) -> Self {
        let keys = public_keys.into_iter().map(|key| (key, decompress_point(&key))).collect();
        Self { keys, coefficients: BTreeMap::new() }
    }

    /// Returns the element of each valid claim and `None` for each invalid one.
    /// The `rng` must be unpredictable to the signers.
    pub fn verify_shares(
        &self,
        claims: &[ShareClaim<'_>],
        rng: &mut impl CryptoRng,
    ) -> Vec<Option<ShareElement>> {
        match self.verify_batch(claims, rng) {
            Some(elements) => elements.into_iter().map(Some).collect(),
            None if claims.len() == 1 => vec![None],
            None => claims.iter().map(|claim| self.verify_batch(&[*claim], rng)?.pop()).collect(),
        }
    }

    /// Returns the element if `share` is that of `signer`. It needs no randomness, so execution can call it.
    pub fn verify_share(&self, signer: usize, base: &CoinBase, share: &CoinShare) -> Option<ShareElement> {
        let (key_encoding, key) = self.keys.get(signer)?;
        let response = Scalar::from_canonical_bytes(share.response).into_option()?;
        let (challenge, element) =
            (compute_challenge(key_encoding, base, share), share.decompress_element()?);
        let commitments = [
            RistrettoPoint::vartime_double_scalar_mul_basepoint(&-challenge, &(*key)?, &response),
            RistrettoPoint::vartime_multiscalar_mul([-challenge, response], [element.0, base.point]),
        ];
        (commitments.map(|point| point.compress().0) == [share.key_commitment, share.base_commitment])
            .then_some(element)
    }

    /// Checks one random linear combination of `A + c * P = z * G` and `B + c * S = z * H` over all claims.
    fn verify_batch(&self, claims: &[ShareClaim<'_>], rng: &mut impl CryptoRng) -> Option<Vec<ShareElement>> {
        let mut terms = Vec::with_capacity(4 * claims.len() + 2);
        let mut base_terms: BTreeMap<Digest, (Scalar, Operand)> = BTreeMap::new();
        let mut generator_scalar = Scalar::ZERO;
        let mut elements = Vec::with_capacity(claims.len());
        for &ShareClaim { signer, base, share } in claims {
            let key = *self.keys.get(signer)?;
            let response = Scalar::from_canonical_bytes(share.response).into_option()?;
            let challenge = compute_challenge(&key.0, base, share);
            let element = share.decompress_element()?;
            let (key_weight, base_weight) = (lanes::sample_weight(rng), lanes::sample_weight(rng));
            terms.extend([
                (key_weight, (share.key_commitment, None)),
                (key_weight * challenge, key),
                (base_weight, (share.base_commitment, None)),
                (base_weight * challenge, (share.element, Some(element.0))),
            ]);
            generator_scalar -= key_weight * response;
            base_terms.entry(base.name).or_insert((Scalar::ZERO, (base.encoding, Some(base.point)))).0 -=
                base_weight * response;
            elements.push(element);
        }
        terms.push((generator_scalar, (RISTRETTO_BASEPOINT_COMPRESSED.0, Some(RISTRETTO_BASEPOINT_POINT))));
        terms.extend(base_terms.into_values());
        let encoded_terms: Vec<_> =
            terms.iter().map(|(scalar, (encoding, _))| (*scalar, *encoding)).collect();
        let is_valid = lanes::check_sum(Group::Ristretto, &encoded_terms).unwrap_or_else(|| {
            let points =
                terms.iter().map(|(_, (encoding, point))| point.or_else(|| decompress_point(encoding)));
            RistrettoPoint::optional_multiscalar_mul(terms.iter().map(|term| term.0), points)
                .is_some_and(|sum| sum.is_identity())
        });
        is_valid.then_some(elements)
    }

    /// Returns the coin, given valid shares of at least `threshold` distinct signers.
    pub fn combine_shares(&mut self, base: &CoinBase, shares: &[(usize, ShareElement)]) -> Digest {
        if self.coefficients.len() >= MAX_CACHED_SIGNER_SETS {
            self.coefficients.clear();
        }
        let validator_count = self.keys.len();
        let coefficients = self
            .coefficients
            .entry(shares.iter().map(|share| share.0).collect())
            .or_insert_with_key(|signers| compute_coefficients(signers, validator_count));
        let points = shares
            .iter()
            .zip(coefficients.iter())
            .map(|((_, element), (is_negative, _))| if *is_negative { -element.0 } else { element.0 });
        let combined =
            RistrettoPoint::vartime_multiscalar_mul(coefficients.iter().map(|pair| pair.1), points);
        hash_parts(&[b"mojave/coin/value", &base.name.0, &combined.compress().0])
    }
}

/// Returns the Lagrange coefficients at zero times `validator_count!`. The factor is the same for every signer
/// set and makes each coefficient a short integer, so that combining needs few point additions.
fn compute_coefficients(signers: &[usize], validator_count: usize) -> Vec<(bool, Scalar)> {
    let factorial: Scalar = (0..validator_count).map(get_coordinate).product();
    let compute_coefficient = |&signer: &usize| {
        let others = || signers.iter().copied().filter(move |&other| other != signer);
        let numerator: Scalar = others().map(get_coordinate).product();
        let denominator: Scalar = others().map(|other| Scalar::from(other.abs_diff(signer) as u64)).product();
        (
            others().filter(|&other| other < signer).count() % 2 == 1,
            factorial * numerator * denominator.invert(),
        )
    };
    signers.iter().map(compute_coefficient).collect()
}
