//! The logical encoding of rows as chunks. It does not depend on how a store lays out or compacts them.
//!
//! A chunk is a sequence of rows in ascending order: key length and value length as LEB128, key, value.

use std::sync::Arc;

use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, StateReader, WriteClass, get_row_time_ms};

use crate::Subject;

/// A bucket up to this size is served from memory, and shares its ingestion, its table and its checkpoint with others.
pub const MAX_SMALL_BUCKET_BYTES: u64 = 2 << 20;
/// A chunk's buffer is allocated once, unless the chunk or its last row is unusually large.
const MAX_RESERVED_BYTES: usize = 8 << 20;
const LAST_ROW_RESERVE_BYTES: usize = 1 << 10;

/// The rows of a checkpoint that belong to one subject.
#[derive(Clone)]
pub struct Selection {
    /// In ascending order.
    pub partitions: Arc<[Partition]>,
    pub watermark_ms: u64,
    /// The start of every key, which chunks omit.
    pub omitted_prefix: Vec<u8>,
}

pub struct Chunk {
    pub bytes: Vec<u8>,
    /// The first key of the next chunk, if there is one.
    pub next_key: Option<Vec<u8>>,
}

impl Selection {
    pub fn for_bucket(partition: Partition, watermark_ms: u64) -> Self {
        Self { partitions: [partition].into(), watermark_ms, omitted_prefix: partition.prefix().to_vec() }
    }

    /// Encodes the rows from `first_key` on, until there are `target_bytes`.
    ///
    /// A chunk also ends where the first two bytes of the keys change. A store that ingests it as one table
    /// then keeps the key range of future moves free.
    pub fn read_chunk(&self, reader: &dyn StateReader, first_key: &[u8], target_bytes: usize) -> Chunk {
        let start = [&self.omitted_prefix, first_key].concat();
        let capacity = target_bytes.min(MAX_RESERVED_BYTES) + LAST_ROW_RESERVE_BYTES;
        let mut chunk = Chunk { bytes: Vec::with_capacity(capacity), next_key: None };
        let mut first_group = None;
        for partition in self.partitions.iter().filter(|partition| partition.end()[..] > start[..]) {
            let group = partition.0 >> 16;
            reader.scan(start.as_slice().max(&partition.prefix()), &partition.end(), &mut |key, value| {
                if get_row_time_ms(key).is_some_and(|time_ms| time_ms < self.watermark_ms) {
                    return true;
                }
                let key = &key[self.omitted_prefix.len()..];
                if *first_group.get_or_insert(group) != group || chunk.bytes.len() >= target_bytes.max(1) {
                    chunk.next_key = Some(key.to_vec());
                    return false;
                }
                encode_length(key.len(), &mut chunk.bytes);
                encode_length(value.len(), &mut chunk.bytes);
                chunk.bytes.extend_from_slice(key);
                chunk.bytes.extend_from_slice(value);
                true
            });
            if chunk.next_key.is_some() {
                break;
            }
        }
        chunk
    }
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

/// Removes the first row from `bytes` and returns its key and value.
pub fn decode_row<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let (key_length, value_length) = (decode_length(bytes)?, decode_length(bytes)?);
    Some((bytes.split_off(..key_length)?, bytes.split_off(..value_length)?))
}

/// Returns what precedes the keys of `subject` in the store that downloads it.
pub fn get_key_prefix(subject: Subject) -> Vec<u8> {
    match subject {
        Subject::Snapshot(_) => Vec::new(),
        Subject::Move(id) => Partition::for_move(id).prefix().to_vec(),
    }
}

/// Verified chunks in ascending order, as rows to ingest.
pub struct ChunkRows(pub Vec<(Subject, Vec<u8>)>);

impl ChangeSet for ChunkRows {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        for (subject, bytes) in &self.0 {
            let mut full_key = get_key_prefix(*subject);
            let prefix_length = full_key.len();
            let mut remaining = bytes.as_slice();
            while let Some((key, value)) = decode_row(&mut remaining) {
                full_key.truncate(prefix_length);
                full_key.extend_from_slice(key);
                visit(&full_key, Some(value));
            }
        }
    }

    fn get_write_class(&self) -> WriteClass {
        WriteClass::Bulk
    }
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
            let (mut remaining, mut row_bytes) = (bytes.as_slice(), 0);
            while let Some((key, value)) = decode_row(&mut remaining) {
                row_bytes += 2 + key.len() + value.len();
                row_count += 1;
            }
            assert!(row_bytes <= bytes.len());
        }
        assert!(row_count > 1000, "only {row_count} rows decode");
    }
}
