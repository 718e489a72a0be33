//! The encoding of a run: compressed chunks of records, each after the difference between its key and the one before.

use std::io;

use borsh::BorshDeserialize;

use super::SortKey;
use crate::frames::{compress, create_data_error};

/// A reader holds one chunk of every run of its partition.
const CHUNK_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct ChunkEncoder {
    last_key: SortKey,
    chunk: Vec<u8>,
    chunk_sizes: Vec<u32>,
    compressed: Vec<u8>,
}

impl ChunkEncoder {
    /// Keys must ascend.
    pub fn push(&mut self, key: SortKey, record: &[u8]) {
        let difference = key - std::mem::replace(&mut self.last_key, key);
        let byte_count = (128 - difference.leading_zeros()).div_ceil(8) as usize;
        self.chunk.push(byte_count as u8);
        self.chunk.extend_from_slice(&difference.to_le_bytes()[..byte_count]);
        self.chunk.extend_from_slice(record);
        if self.chunk.len() >= CHUNK_BYTES {
            self.finish_chunk();
        }
    }

    fn finish_chunk(&mut self) {
        let bytes = compress(&self.chunk);
        self.chunk_sizes.push(bytes.len() as u32);
        self.compressed.extend(bytes);
        self.chunk.clear();
    }

    /// Returns the size of each chunk, and their concatenation.
    pub fn finish(mut self) -> (Vec<u32>, Vec<u8>) {
        if !self.chunk.is_empty() {
            self.finish_chunk();
        }
        (self.chunk_sizes, self.compressed)
    }
}

/// Consumes the key that follows `last_key`.
pub fn decode_key(last_key: SortKey, bytes: &mut &[u8]) -> io::Result<SortKey> {
    let mut difference = [0; size_of::<SortKey>()];
    let byte_count = usize::from(u8::deserialize(bytes)?);
    let target =
        difference.get_mut(..byte_count).ok_or_else(|| create_data_error("a sort key is too long"))?;
    io::Read::read_exact(bytes, target)?;
    Ok(last_key.wrapping_add(SortKey::from_le_bytes(difference)))
}
