//! FROST(ristretto255, SHA-512) of RFC 9591, on the version of `curve25519-dalek` that the coin uses.
//!
//! `frost-core` implements the protocol. This module only names the group and the hash function.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoPoint};
use curve25519_dalek::scalar::Scalar;
use frost_core::{Ciphersuite, Field, FieldError, Group, GroupError};
use rand_core::{CryptoRng, RngCore};
use sha2::{Digest, Sha512};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ristretto255;

fn hash_with_tag(tag: &str, message: &[u8]) -> [u8; 64] {
    Sha512::new_with_prefix(Ristretto255::ID).chain_update(tag).chain_update(message).finalize().into()
}

fn derive_scalar(tag: &str, message: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&hash_with_tag(tag, message))
}

fn reject_identity(point: RistrettoPoint) -> Result<RistrettoPoint, GroupError> {
    (point != Ristretto255::identity()).then_some(point).ok_or(GroupError::InvalidIdentityElement)
}

impl Field for Ristretto255 {
    type Scalar = Scalar;
    type Serialization = [u8; 32];

    fn zero() -> Scalar {
        Scalar::ZERO
    }

    fn one() -> Scalar {
        Scalar::ONE
    }

    fn invert(scalar: &Scalar) -> Result<Scalar, FieldError> {
        (*scalar != Scalar::ZERO).then(|| scalar.invert()).ok_or(FieldError::InvalidZeroScalar)
    }

    fn random<R: RngCore + CryptoRng>(rng: &mut R) -> Scalar {
        let mut bytes = [0; 64];
        rng.fill_bytes(&mut bytes);
        Scalar::from_bytes_mod_order_wide(&bytes)
    }

    fn serialize(scalar: &Scalar) -> [u8; 32] {
        scalar.to_bytes()
    }

    fn little_endian_serialize(scalar: &Scalar) -> [u8; 32] {
        scalar.to_bytes()
    }

    fn deserialize(bytes: &[u8; 32]) -> Result<Scalar, FieldError> {
        Option::from(Scalar::from_canonical_bytes(*bytes)).ok_or(FieldError::MalformedScalar)
    }
}

impl Group for Ristretto255 {
    type Field = Self;
    type Element = RistrettoPoint;
    type Serialization = [u8; 32];

    fn cofactor() -> Scalar {
        Scalar::ONE
    }

    fn identity() -> RistrettoPoint {
        RistrettoPoint::default()
    }

    fn generator() -> RistrettoPoint {
        RISTRETTO_BASEPOINT_POINT
    }

    fn serialize(point: &RistrettoPoint) -> Result<[u8; 32], GroupError> {
        reject_identity(*point).map(|point| point.compress().0)
    }

    fn deserialize(bytes: &[u8; 32]) -> Result<RistrettoPoint, GroupError> {
        CompressedRistretto(*bytes).decompress().ok_or(GroupError::MalformedElement).and_then(reject_identity)
    }
}

impl Ciphersuite for Ristretto255 {
    const ID: &'static str = "FROST-RISTRETTO255-SHA512-v1";

    type Group = Self;
    type HashOutput = [u8; 64];
    type SignatureSerialization = [u8; 64];

    fn H1(message: &[u8]) -> Scalar {
        derive_scalar("rho", message)
    }

    fn H2(message: &[u8]) -> Scalar {
        derive_scalar("chal", message)
    }

    fn H3(message: &[u8]) -> Scalar {
        derive_scalar("nonce", message)
    }

    fn H4(message: &[u8]) -> [u8; 64] {
        hash_with_tag("msg", message)
    }

    fn H5(message: &[u8]) -> [u8; 64] {
        hash_with_tag("com", message)
    }

    fn HDKG(message: &[u8]) -> Option<Scalar> {
        Some(derive_scalar("dkg", message))
    }
}
