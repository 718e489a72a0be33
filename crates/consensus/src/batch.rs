//! A batch: opaque payload with its digest, shared without copying.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_bulk};

pub const MAX_BATCH_BYTES: usize = 512 << 10;

#[derive(Clone)]
pub struct Batch(Arc<(Digest, Vec<u8>)>);

impl Batch {
    /// Peers reject a batch of more than [`MAX_BATCH_BYTES`], and consensus does not propose one.
    pub fn new(bytes: Vec<u8>) -> Self {
        Self::from_parts(hash_bulk(&bytes), bytes)
    }

    /// Skips hashing, for bytes from the local log.
    pub(crate) fn from_parts(digest: Digest, bytes: Vec<u8>) -> Self {
        Self(Arc::new((digest, bytes)))
    }

    pub fn digest(&self) -> Digest {
        self.0.0
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0.1
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Batch {}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Batch({:.8}, {} bytes)", self.digest(), self.bytes().len())
    }
}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes().serialize(writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)? as usize;
        if length > MAX_BATCH_BYTES {
            let message = format!("a batch must have at most {MAX_BATCH_BYTES} bytes, got {length}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut bytes = vec![0; length];
        reader.read_exact(&mut bytes)?;
        Ok(Self::new(bytes))
    }
}
