//! The sender's own name for a request, such as an order or a card charge. `docs/references.md` defines it.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{hash_parts, hex, impl_hex_text};
use serde::{Deserialize, Serialize};

/// Precedes a reference, instead of the variant tag of the next field. An absent reference thus takes no byte.
pub const REFERENCE_TAG: u8 = 254;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct ReferenceId(pub [u8; 16]);

impl_hex_text!(ReferenceId);

/// The sender's own name for a request. It is signed, and every hop shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Reference {
    pub id: ReferenceId,
    /// The sender's category, such as a top-up or a chargeback.
    pub code: u16,
    /// Whether at most one request of the sender ever succeeds with this `id` and `code`.
    pub is_unique: bool,
}

impl ReferenceId {
    /// Returns the id for an identifier of another system: the bytes of a UUID or of 32 hexadecimal digits, else up
    /// to 16 printable ASCII characters padded with zeros, else the start of a hash.
    pub fn from_text(text: &str) -> Result<Self, &'static str> {
        let is_uuid = text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
        let mut id = [0; 16];
        if text.is_empty() {
            return Err("a reference must have at least 1 character");
        } else if let Ok(bytes) =
            hex::FromHex::from_hex(if is_uuid { text.replace('-', "") } else { text.to_owned() })
        {
            id = bytes;
        } else if text.len() <= id.len() && is_printable(text) {
            id[..text.len()].copy_from_slice(text.as_bytes());
        } else {
            id.copy_from_slice(&hash_parts(&[b"mojave/reference:", text.as_bytes()]).0[..16]);
        }
        Ok(Self(id))
    }

    /// Returns the short text that the id holds, or else its hexadecimal digits. [`Self::from_text`] inverts it.
    pub fn to_text(self) -> String {
        let text = str::from_utf8(&self.0).unwrap_or_default().trim_end_matches('\0');
        if !text.is_empty() && is_printable(text) { text.to_owned() } else { self.to_string() }
    }
}

fn is_printable(text: &str) -> bool {
    text.bytes().all(|byte| (b' '..=b'~').contains(&byte))
}

#[inline]
pub(crate) fn write_reference<W: io::Write>(reference: &Option<Reference>, writer: &mut W) -> io::Result<()> {
    match reference {
        None => Ok(()),
        Some(reference) => BorshSerialize::serialize(&(REFERENCE_TAG, reference), writer),
    }
}

/// Reads an optional reference, and the tag that follows it.
#[inline]
pub(crate) fn read_reference_and_tag<R: io::Read>(reader: &mut R) -> io::Result<(Option<Reference>, u8)> {
    match u8::deserialize_reader(reader)? {
        REFERENCE_TAG => {
            <(Reference, u8)>::deserialize_reader(reader).map(|(reference, tag)| (Some(reference), tag))
        }
        tag => Ok((None, tag)),
    }
}

/// Reads an optional reference, and the enum that follows it.
#[inline]
pub(crate) fn read_reference_and_variant<T: EnumExt, R: io::Read>(
    reader: &mut R,
) -> io::Result<(Option<Reference>, T)> {
    let (reference, tag) = read_reference_and_tag(reader)?;
    Ok((reference, T::deserialize_variant(reader, tag)?))
}

/// The request that has claimed a unique reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReferenceClaim {
    pub request_id: crate::RequestId,
    /// It only selects the rejection of a later request, so a collision moves no value.
    operation_hash: [u8; 8],
}

impl ReferenceClaim {
    pub fn new(request_id: crate::RequestId, operation: &crate::Operation) -> Self {
        let digest = crate::hash_value("mojave/operation:", operation);
        Self { request_id, operation_hash: std::array::from_fn(|index| digest.0[index]) }
    }

    pub fn has_operation(&self, operation: &crate::Operation) -> bool {
        *self == Self::new(self.request_id, operation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountId, Operation, Request, RequestId, RequestKey, decode, encode};

    #[test]
    fn text_converts_to_an_id_and_back() {
        let digits = "0123456789abcdef0123456789abcdef";
        for (text, expected) in [
            (digits, digits),
            ("01234567-89AB-cdef-0123-456789abcdef", digits),
            ("INV-1042", "INV-1042"),
            ("0123456789abcdef", "0123456789abcdef"),
        ] {
            assert_eq!(ReferenceId::from_text(text).unwrap().to_text(), expected);
        }
        let texts = ["ch_3MtwBwLkdIwHu7ix28a3tqPa", "ch_3MtwBwLkdIwHu7ix28a3tqPb", "a", "a\0", "é"];
        let ids = texts.map(|text| ReferenceId::from_text(text).unwrap());
        assert_eq!(std::collections::BTreeSet::from(ids).len(), texts.len());
        assert_eq!(ids.map(|id| ReferenceId::from_text(&id.to_text()).unwrap()), ids);
        assert!(ReferenceId::from_text("").is_err());
    }

    #[test]
    fn absent_reference_takes_no_byte_and_present_one_is_signed() {
        let key = RequestKey { account: AccountId([1; 16]), id: RequestId([2; 16]) };
        let plain =
            Request { key, expires_at_ms: None, reference: None, operation: Operation::FreezeAccount };
        assert_eq!(encode(&plain), encode(&(key, plain.expires_at_ms, &plain.operation)));
        let reference = Reference { id: ReferenceId([3; 16]), code: 4, is_unique: true };
        let request = Request { reference: Some(reference), ..plain.clone() };
        assert_eq!(encode(&request).len(), encode(&plain).len() + 20);
        assert_eq!(decode::<Request>(&encode(&request)).unwrap(), request);
        assert_ne!(request.compute_digest(), plain.compute_digest());
        let repeated = encode(&(key, None::<u64>, [(REFERENCE_TAG, reference); 2], &plain.operation));
        assert!(decode::<Request>(&repeated).is_err());
    }
}
