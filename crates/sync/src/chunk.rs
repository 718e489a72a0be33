//! The logical encoding of rows as chunks. It does not depend on how a store lays out or compacts them.
//!
//! A chunk is a sequence of rows in ascending order. Each has three LEB128 lengths: of the prefix that its key shares
//! with the previous key, of the rest of the key, and of the value. The rest of the key and the value follow.

pub mod parts;

use std::sync::Arc;

use mojave_crypto::hash_bulk;
use mojave_types::MoveId;
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, StateReader, Watermarks};

use crate::message::{ChunkInfo, MAX_CHUNK_RANGE_COUNT};
use crate::sections::{SectionSet, get_section, get_section_key};

/// A seek takes about as long as reading this much.
const SEEK_COST_BYTES: usize = 16 << 10;
/// A chunk's buffer is allocated once, unless the chunk or its last row is unusually large.
const MAX_RESERVED_BYTES: usize = 8 << 20;
const LAST_ROW_RESERVE_BYTES: usize = 1 << 10;

/// Keys without the omitted prefix of their selection.
#[derive(Clone, Default)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
}

impl KeyRange {
    pub fn starting_at(start: Vec<u8>) -> Self {
        Self { start, end: None }
    }

    pub fn for_chunk(manifest: &[ChunkInfo], index: usize) -> Self {
        let start = manifest[..index].last().and_then(|previous| previous.end_key.clone());
        Self { start: start.unwrap_or_default(), end: manifest[index].end_key.clone() }
    }
}

pub fn is_manifest_complete(manifest: &[ChunkInfo]) -> bool {
    manifest.last().is_some_and(|chunk| chunk.end_key.is_none())
}

pub struct Chunk {
    pub bytes: Vec<u8>,
    /// The start of the next chunk, if there is one.
    pub end_key: Option<Vec<u8>>,
    /// The key of the last row. It is empty if there is none.
    pub last_key: Vec<u8>,
    /// The work of reading it, with its seeks.
    pub cost_bytes: usize,
}

impl Chunk {
    pub fn compute_info(&self) -> ChunkInfo {
        let (size_bytes, digest) = (self.bytes.len() as u32, hash_bulk(&self.bytes));
        ChunkInfo { end_key: self.end_key.clone(), size_bytes, digest }
    }
}

/// The rows of a store that belong to one subject.
#[derive(Clone)]
pub struct Selection {
    pub sections: Arc<SectionSet>,
    watermarks: Arc<Watermarks>,
    /// The start of every key, which chunks omit.
    pub omitted_prefix: Vec<u8>,
}

impl Selection {
    pub fn for_snapshot(sections: SectionSet, watermarks: Arc<Watermarks>) -> Self {
        Self { sections: Arc::new(sections), watermarks, omitted_prefix: Vec::new() }
    }

    pub fn for_bucket(partition: Partition, watermarks: Arc<Watermarks>) -> Self {
        let sections = Arc::new(SectionSet::from_partitions(&[partition]));
        Self { sections, watermarks, omitted_prefix: partition.prefix().to_vec() }
    }

    fn expand_key(&self, key: &[u8]) -> Vec<u8> {
        [&self.omitted_prefix, key].concat()
    }

    /// Returns the first two bytes of the full key. No chunk spans two groups, so that a store can keep the key range
    /// of future moves free of tables.
    pub fn get_group(&self, key: &[u8]) -> u64 {
        get_section(&self.expand_key(key)) >> 24
    }

    /// Returns the full start and end key of each selected part of `range`.
    fn list_bounds(&self, range: &KeyRange) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let (start, end) =
            (self.expand_key(&range.start), range.end.as_ref().map(|key| self.expand_key(key)));
        let ranges = self.sections.iter_from(get_section(&start)).map(move |sections| {
            let [lower, upper] = [sections.start, sections.end].map(get_section_key);
            let upper = end.as_deref().map_or(&upper[..], |end| end.min(&upper));
            (start.as_slice().max(&lower).to_vec(), upper.to_vec())
        });
        ranges.take_while(|(lower, upper)| lower < upper)
    }

    /// Visits the unexpired rows in `start..end` until `visit` returns false. Returns the number of seeks.
    fn scan_unexpired(
        &self,
        reader: &dyn StateReader,
        start: Vec<u8>,
        end: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> usize {
        let (mut next_start, mut seek_count) = (Some(start), 0);
        while let Some(start) = next_start.take() {
            seek_count += 1;
            reader.scan(&start, end, &mut |key, value| {
                let Some(watermark_ms) = self.watermarks.find_passed_watermark_ms(key) else {
                    return visit(key, value);
                };
                // A watermark above the largest time continues in the next section.
                let prefix = (u128::from(get_section(key)) << 48) + u128::from(watermark_ms.min(1 << 48));
                next_start = Some(prefix.to_be_bytes()[5..].to_vec());
                false
            });
        }
        seek_count
    }

    /// Visits the selected rows in `range`, with their full keys.
    pub fn visit_rows(
        &self,
        reader: &dyn StateReader,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) {
        for (start, end) in self.list_bounds(range) {
            self.scan_unexpired(reader, start, &end, |key, value| {
                visit(key, value);
                true
            });
        }
    }

    /// Encodes the first rows of `range`, until there are `target_bytes`.
    pub fn read_chunk(&self, reader: &dyn StateReader, range: &KeyRange, target_bytes: usize) -> Chunk {
        let capacity = target_bytes.min(MAX_RESERVED_BYTES) + LAST_ROW_RESERVE_BYTES;
        let mut chunk =
            Chunk { bytes: Vec::with_capacity(capacity), end_key: None, last_key: Vec::new(), cost_bytes: 0 };
        let (prefix_length, group) = (self.omitted_prefix.len(), self.get_group(&range.start));
        for (index, (start, end)) in self.list_bounds(range).enumerate() {
            if index == MAX_CHUNK_RANGE_COUNT || self.get_group(&start[prefix_length..]) != group {
                chunk.end_key = Some(start[prefix_length..].to_vec());
                break;
            }
            let seek_count = self.scan_unexpired(reader, start, &end, |key, value| {
                if chunk.bytes.len() >= target_bytes.max(1) {
                    chunk.end_key = Some(key[prefix_length..].to_vec());
                    return false;
                }
                encode_row(&key[prefix_length..], value, &mut chunk.last_key, &mut chunk.bytes);
                true
            });
            chunk.cost_bytes += seek_count * SEEK_COST_BYTES;
            if chunk.end_key.is_some() {
                break;
            }
        }
        chunk.cost_bytes += chunk.bytes.len();
        chunk
    }
}

pub fn encode_row(key: &[u8], value: &[u8], previous_key: &mut Vec<u8>, bytes: &mut Vec<u8>) {
    let shared_length = key.iter().zip(&*previous_key).take_while(|(left, right)| left == right).count();
    let suffix = &key[shared_length..];
    for length in [shared_length, suffix.len(), value.len()] {
        encode_length(length, bytes);
    }
    bytes.extend_from_slice(suffix);
    bytes.extend_from_slice(value);
    previous_key.truncate(shared_length);
    previous_key.extend_from_slice(suffix);
}

fn encode_length(mut length: usize, bytes: &mut Vec<u8>) {
    while length >= 0x80 {
        bytes.push(length as u8 | 0x80);
        length >>= 7;
    }
    bytes.push(length as u8);
}

fn decode_length(bytes: &mut &[u8]) -> Option<usize> {
    let mut length = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = bytes.split_off_first()?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return Some(length);
        }
    }
    None
}

/// Decodes the rows of consecutive chunks.
pub struct RowCursor<'a> {
    chunks: std::slice::Iter<'a, Vec<u8>>,
    remaining: &'a [u8],
    prefix_length: usize,
    key: Vec<u8>,
    value: Option<&'a [u8]>,
}

impl<'a> RowCursor<'a> {
    /// Starts at the first row, and puts `prefix` before each key.
    pub fn new(chunks: &'a [Vec<u8>], prefix: &[u8]) -> Self {
        let (prefix_length, key) = (prefix.len(), prefix.to_vec());
        let mut cursor = Self { chunks: chunks.iter(), remaining: &[], prefix_length, key, value: None };
        cursor.advance();
        cursor
    }

    pub fn get_row(&self) -> Option<(&[u8], &[u8])> {
        Some((&self.key, self.value?))
    }

    pub fn advance(&mut self) {
        self.value = self.decode_row();
    }

    fn decode_row(&mut self) -> Option<&'a [u8]> {
        while self.remaining.is_empty() {
            self.remaining = self.chunks.next()?;
        }
        let bytes = &mut self.remaining;
        let (shared_length, suffix_length, value_length) =
            (decode_length(bytes)?, decode_length(bytes)?, decode_length(bytes)?);
        self.key.truncate(self.prefix_length + shared_length);
        self.key.extend_from_slice(bytes.split_off(..suffix_length)?);
        bytes.split_off(..value_length)
    }
}

struct ChunkRows {
    prefix: Vec<u8>,
    chunks: Vec<Vec<u8>>,
}

impl ChangeSet for ChunkRows {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        let mut cursor = RowCursor::new(&self.chunks, &self.prefix);
        while let Some((key, value)) = cursor.get_row() {
            visit(key, Some(value));
            cursor.advance();
        }
    }
}

/// Returns the rows of verified, ascending `chunks` of the bucket of `move_id`, or of a checkpoint for `None`.
pub fn decode_chunks(move_id: Option<MoveId>, chunks: Vec<Vec<u8>>) -> Box<dyn ChangeSet> {
    let prefix = move_id.map_or(Vec::new(), |id| Partition::for_move(id).prefix().to_vec());
    Box::new(ChunkRows { prefix, chunks })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn lengths_round_trip_and_random_bytes_yield_only_rows_within_them() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut row_count = 0;
        for _ in 0..100_000 {
            let (length, mut bytes) = (rng.random::<u32>() as usize >> rng.random_range(0..32), Vec::new());
            encode_length(length, &mut bytes);
            assert_eq!(decode_length(&mut bytes.as_slice()), Some(length));

            bytes.extend((0..rng.random_range(0..64)).map(|_| rng.random::<u8>() >> rng.random_range(0..8)));
            let (mut cursor, mut row_bytes) = (RowCursor::new(std::slice::from_ref(&bytes), &[]), 0);
            while let Some((key, value)) = cursor.get_row() {
                row_bytes += 3 + value.len();
                row_count += 1;
                assert!(row_bytes + key.len() <= bytes.len());
                cursor.advance();
            }
        }
        assert!(row_count > 1000, "only {row_count} rows decode");
    }
}
