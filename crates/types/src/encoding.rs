//! The canonical encoding: Borsh, with trailing bytes rejected.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_parts};

#[derive(Debug, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(#[from] std::io::Error);

pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(192);
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into<T: BorshSerialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("writing to a vector cannot fail");
}

pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Returns SHA-256 of `tag` followed by the encoding of `value`. No tag may be a prefix of another.
pub fn hash_value<T: BorshSerialize + ?Sized>(tag: &str, value: &T) -> Digest {
    hash_parts(&[tag.as_bytes(), &encode(value)])
}
