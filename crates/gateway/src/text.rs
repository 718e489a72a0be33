//! Values that the API represents as strings.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{decode, encode};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

macro_rules! define_hex_type {
    ($(#[$doc:meta])* $name:ident($inner:ty), $pattern:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
        #[schema(value_type = String, pattern = $pattern)]
        pub struct $name(pub $inner);
    };
}

define_hex_type!(
    /// 16 bytes in hexadecimal.
    AccountId(mojave_types::AccountId),
    "^[0-9a-fA-F]{32}$"
);
define_hex_type!(
    /// A UUIDv7 in hexadecimal, without hyphens.
    RequestId(mojave_types::RequestId),
    "^[0-9a-fA-F]{32}$"
);
define_hex_type!(
    /// An Ed25519 public key in hexadecimal.
    PublicKey(mojave_crypto::PublicKey),
    "^[0-9a-f]{64}$"
);
define_hex_type!(
    /// A SHA-256 hash in hexadecimal.
    Digest(mojave_crypto::Digest),
    "^[0-9a-f]{64}$"
);

/// An integer in a decimal string, because JSON numbers lose precision above 2^53. Money is in minor units.
#[derive(Clone, Copy, Debug, ToSchema)]
#[schema(value_type = String, pattern = "^-?[0-9]{1,20}$")]
pub struct Decimal(pub i128);

impl From<u64> for Decimal {
    fn from(value: u64) -> Self {
        Self(value.into())
    }
}

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// The canonical binary encoding of a value (`docs/wire-format.md`), in hexadecimal.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(value_type = String, pattern = "^([0-9a-f]{2})+$")]
pub struct Encoded(String);

impl Encoded {
    pub fn new(value: &impl BorshSerialize) -> Self {
        Self(const_hex::encode(encode(value)))
    }
}

/// Decodes the hexadecimal form of an encoded `T`.
pub fn decode_hex<T: BorshDeserialize>(text: &str) -> Result<T, String> {
    if text.starts_with("0x") {
        return Err("hexadecimal must have no 0x prefix".to_owned());
    }
    let bytes = const_hex::decode(text).map_err(|error| format!("invalid hexadecimal: {error}"))?;
    decode(&bytes).map_err(|error| error.to_string())
}

/// A paging cursor: the encoding of `T` in hexadecimal. Callers treat it as opaque.
#[derive(Clone, Copy, Debug)]
pub struct OpaqueCursor<T>(pub T);

impl<T: BorshSerialize> Serialize for OpaqueCursor<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Encoded::new(&self.0).serialize(serializer)
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for OpaqueCursor<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        decode_hex(&<String as Deserialize>::deserialize(deserializer)?)
            .map(Self)
            .map_err(|_| D::Error::custom("must be the next_cursor of an earlier page"))
    }
}

/// The most items in the page.
#[derive(Clone, Copy, Debug, Deserialize, ToSchema)]
#[serde(try_from = "u64")]
#[schema(value_type = u16, minimum = 1, maximum = 1000, default = 100)]
pub struct PageLimit(pub u16);

impl Default for PageLimit {
    fn default() -> Self {
        Self(100)
    }
}

impl TryFrom<u64> for PageLimit {
    type Error = String;

    fn try_from(limit: u64) -> Result<Self, String> {
        require_range(limit, 1, mojave_types::MAX_PAGE_SIZE.into()).map(|limit| Self(limit as u16))
    }
}

/// A ledger time, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, Deserialize, ToSchema)]
#[serde(try_from = "u64")]
pub struct LedgerTimeMs(pub u64);

/// The schema of a `u64` has the format `int64`, which is signed.
impl TryFrom<u64> for LedgerTimeMs {
    type Error = String;

    fn try_from(time_ms: u64) -> Result<Self, String> {
        require_range(time_ms, 0, i64::MAX as u64).map(Self)
    }
}

pub fn require_range(value: u64, minimum: u64, maximum: u64) -> Result<u64, String> {
    let is_valid = (minimum..=maximum).contains(&value);
    is_valid.then_some(value).ok_or_else(|| format!("must be {minimum} to {maximum}, got {value}"))
}
