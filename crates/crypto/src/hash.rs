//! Hash functions. Everything that a client verifies uses SHA-256; bulk data uses BLAKE3.

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::Hasher;
use commonware_parallel::Sequential;
use sha2::{Digest as _, Sha256};

use crate::Work;

/// A 256-bit hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest(pub [u8; 32]);

crate::impl_hex_text!(Digest);

/// Returns SHA-256 of the concatenation of `parts`. It is the faster function below about 300 bytes.
pub fn hash_parts(parts: &[&[u8]]) -> Digest {
    Work::SmallHash.add_count(1);
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    Digest(hasher.finalize().into())
}

/// Returns SHA-256 of each message. With AVX-512, consecutive messages of equal length are hashed 16 at a time.
pub(crate) fn hash_each(messages: &[impl AsRef<[u8]> + Sync]) -> impl Iterator<Item = Digest> + 'static {
    Work::SmallHash.add_count(messages.len());
    commonware_cryptography::Sha256::hash_many(messages, &Sequential)
        .into_iter()
        .map(|digest| Digest(digest.0))
}

/// Returns BLAKE3 of `bytes`. It is the faster function for batches, chunks and write sets.
pub fn hash_bulk(bytes: &[u8]) -> Digest {
    Work::BulkHashByte.add_count(bytes.len());
    Digest(blake3::hash(bytes).into())
}
