//! The canonical encoding: Borsh, with trailing bytes rejected.

use std::io::Write;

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
#[inline]
pub fn hash_value<T: BorshSerialize + ?Sized>(tag: &str, value: &T) -> Digest {
    // A request fits, and then needs no allocation.
    let mut buffer = [0; 192];
    let mut spare = &mut buffer[..];
    if spare.write_all(tag.as_bytes()).and_then(|()| value.serialize(&mut spare)).is_err() {
        return hash_parts(&[tag.as_bytes(), &encode(value)]);
    }
    let spare_bytes = spare.len();
    hash_parts(&[&buffer[..buffer.len() - spare_bytes]])
}

/// Two flags in one byte. While the second is false, the encoding is that of the first alone.
pub struct FlagPair(pub bool, pub bool);

impl BorshSerialize for FlagPair {
    #[inline]
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&[u8::from(self.0) | u8::from(self.1) << 1])
    }
}

impl BorshDeserialize for FlagPair {
    #[inline]
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            flags @ 0..4 => Ok(Self(flags & 1 != 0, flags & 2 != 0)),
            flags => Err(std::io::Error::new(
                std::io::ErrorKind::InvalidData,
                format!("flags must be below 4, got {flags}"),
            )),
        }
    }
}
