//! Transfers a chunk that exceeds a frame in parts. A chunk never splits a row, and protocol 5 does not bound every row.
//!
//! A source only echoes the `index` of a request for a snapshot's chunk, so its high byte names the part. No message changes.

use std::collections::BTreeMap;

use mojave_types::MAX_PEER_FRAME_BYTES;

/// The other fields of a `Message::Chunk` are far smaller than the rest of the frame.
const MAX_WHOLE_CHUNK_BYTES: usize = MAX_PEER_FRAME_BYTES - (1 << 10);
const PART_BYTES: usize = 4 << 20;
const INDEX_BITS: u32 = 24;

/// Returns the index of the chunk, and that of the part if `tag` names one.
pub fn split_tag(tag: u32) -> (u32, Option<usize>) {
    (tag & ((1 << INDEX_BITS) - 1), ((tag >> INDEX_BITS) as usize).checked_sub(1))
}

/// Returns what `tag` requests of `chunk`.
pub fn select_part(chunk: &[u8], tag: u32) -> &[u8] {
    split_tag(tag).1.map_or(chunk, |part_index| chunk.chunks(PART_BYTES).nth(part_index).unwrap_or_default())
}

pub enum PartVerdict {
    /// The bytes must now match the manifest. They do not if a part has another size than expected.
    Complete(Vec<u8>),
    Incomplete,
    /// It is not the next part.
    Unexpected,
}

/// The first parts of chunks, by index. Only a whole chunk can be verified, so those of different sources never mix.
#[derive(Default)]
pub struct PartialChunks(BTreeMap<u32, Vec<u8>>);

impl PartialChunks {
    /// Returns the tag and the size of the next request for the chunk at `index`.
    pub fn plan_request(&self, index: u32, size_bytes: usize) -> (u32, usize) {
        if size_bytes <= MAX_WHOLE_CHUNK_BYTES {
            return (index, size_bytes);
        }
        let offset = self.0.get(&index).map_or(0, Vec::len);
        (index | ((offset / PART_BYTES + 1) as u32) << INDEX_BITS, PART_BYTES.min(size_bytes - offset))
    }

    /// `size_bytes` is that of the chunk in the manifest.
    pub fn add_part(&mut self, tag: u32, part: Vec<u8>, size_bytes: usize) -> PartVerdict {
        let (index, _) = split_tag(tag);
        let (expected_tag, expected_bytes) = self.plan_request(index, size_bytes);
        if tag != expected_tag {
            return PartVerdict::Unexpected;
        }
        let mut bytes = self.0.remove(&index).unwrap_or_default();
        bytes.extend_from_slice(&part);
        if part.len() != expected_bytes || bytes.len() == size_bytes {
            return PartVerdict::Complete(bytes);
        }
        self.0.insert(index, bytes);
        PartVerdict::Incomplete
    }

    pub fn remove_chunk(&mut self, index: u32) {
        self.0.remove(&index);
    }
}
