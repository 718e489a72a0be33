//! The writes since the last snapshot, in execution order.
//!
//! One append serves three purposes: a block's part is hashed into its header, moves read their changed rows from
//! it, and a snapshot hands all parts to a background thread, which sorts them.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use hashbrown::HashMap;
use mojave_crypto::{Digest, hash_bulk};
use mojave_types::encode_into;
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition};

use crate::cpu_cache::{prefetch_two_lines, prefetch_value};
use crate::keys::{RowKey, parse_partition, read_array};

/// A write is `key length (1) || value length (4) || key || value`.
const HEADER_BYTES: usize = 5;
/// The value length of a deletion.
const DELETION: u32 = u32::MAX;
/// The size of a sort entry's prefix, which holds a whole account key and its length.
const SORT_PREFIX_BYTES: usize = 24;
/// The length in the prefix of a key that does not fit.
const TRUNCATED: u8 = SORT_PREFIX_BYTES as u8;
/// How many writes ahead a flush loads into the CPU cache.
const PREFETCH_DISTANCE: usize = 16;
const PREFETCH_DISTANCE_BYTES: usize = 64 * PREFETCH_DISTANCE;
/// A new buffer has room for this many blocks like the previous one, unless that passes `MAX_RESERVED_BYTES`.
const BLOCKS_PER_BUFFER: usize = 8;
const MAX_RESERVED_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct WriteLog {
    /// Whole blocks, and then the current one. They stay where they were written, because a copy costs as much again.
    buffer: Vec<u8>,
    block_offset: usize,
    /// The end of the writes in `buffer` that `visit_new_writes` has seen.
    visited_offset: usize,
    full_buffers: Vec<Vec<u8>>,
    finished_bytes: u64,
}

impl WriteLog {
    #[inline]
    fn append_header(&mut self, key: &RowKey, value_length: u32) {
        let [a, b, c, d] = value_length.to_le_bytes();
        self.buffer.extend_from_slice(&[key.as_bytes().len() as u8, a, b, c, d]);
        self.buffer.extend_from_slice(key.as_bytes());
    }

    /// Appends a write, or a deletion if `value` is `None`.
    pub fn append(&mut self, key: &RowKey, value: Option<&[u8]>) {
        self.append_header(key, value.map_or(DELETION, |value| value.len() as u32));
        self.buffer.extend_from_slice(value.unwrap_or_default());
    }

    /// Appends a write of `value` and returns its encoding.
    #[inline]
    pub fn append_value(&mut self, key: &RowKey, value: &impl BorshSerialize) -> &[u8] {
        let header_offset = self.buffer.len();
        self.append_header(key, 0);
        let value_offset = self.buffer.len();
        encode_into(value, &mut self.buffer);
        let value_length = (self.buffer.len() - value_offset) as u32;
        self.buffer[header_offset + 1..header_offset + HEADER_BYTES]
            .copy_from_slice(&value_length.to_le_bytes());
        &self.buffer[value_offset..]
    }

    /// Of the current block's writes since the previous call, visits the last of each key in the partitions that
    /// `is_selected` accepts. The order is arbitrary.
    pub fn visit_new_writes(
        &mut self,
        is_selected: impl Fn(Partition) -> bool,
        mut visit: impl FnMut(&[u8], Option<&[u8]>),
    ) {
        let mut values = HashMap::new();
        while self.visited_offset < self.buffer.len() {
            let write = parse_write(&self.buffer, self.visited_offset);
            if is_selected(parse_partition(write.key)) {
                values.insert(write.key, write.value);
            }
            self.visited_offset = write.end_offset;
        }
        values.into_iter().for_each(|(key, value)| visit(key, value));
    }

    /// Returns the hash of the current block's writes and starts the next block.
    pub fn finish_block(&mut self) -> Digest {
        let block = &self.buffer[self.block_offset..];
        let (hash, size_bytes) = (hash_bulk(block), block.len());
        self.finished_bytes += size_bytes as u64;
        let expected_bytes = size_bytes + size_bytes / 4;
        if self.buffer.capacity() - self.buffer.len() < expected_bytes {
            self.replace_buffer((BLOCKS_PER_BUFFER * size_bytes).min(MAX_RESERVED_BYTES).max(expected_bytes));
        }
        (self.block_offset, self.visited_offset) = (self.buffer.len(), self.buffer.len());
        hash
    }

    fn replace_buffer(&mut self, capacity_bytes: usize) {
        self.full_buffers.push(std::mem::replace(&mut self.buffer, Vec::with_capacity(capacity_bytes)));
        (self.block_offset, self.visited_offset) = (0, 0);
    }

    pub fn get_finished_bytes(&self) -> u64 {
        self.finished_bytes
    }

    /// Removes all writes. Those in `dropped_partitions` are left out of the result.
    pub fn take_changes(&mut self, dropped_partitions: BTreeSet<Partition>) -> LoggedChanges {
        self.replace_buffer(0);
        self.finished_bytes = 0;
        LoggedChanges { buffers: std::mem::take(&mut self.full_buffers), dropped_partitions }
    }
}

struct Write<'a> {
    key: &'a [u8],
    value: Option<&'a [u8]>,
    end_offset: usize,
}

#[inline]
fn parse_write(buffer: &[u8], offset: usize) -> Write<'_> {
    let key_offset = offset + HEADER_BYTES;
    let value_offset = key_offset + usize::from(buffer[offset]);
    let value_length = u32::from_le_bytes(read_array(buffer, offset + 1));
    let value =
        (value_length != DELETION).then(|| &buffer[value_offset..value_offset + value_length as usize]);
    Write {
        key: &buffer[key_offset..value_offset],
        value,
        end_offset: value_offset + value.map_or(0, <[u8]>::len),
    }
}

pub struct LoggedChanges {
    buffers: Vec<Vec<u8>>,
    dropped_partitions: BTreeSet<Partition>,
}

/// The position of a write. Positions ascend in execution order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct WritePosition {
    buffer_index: u32,
    offset: u32,
}

/// Orders writes by a part of their key, then by execution order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SortEntry {
    prefix: [u64; SORT_PREFIX_BYTES / 8],
    position: WritePosition,
}

impl LoggedChanges {
    fn get_write(&self, position: WritePosition) -> Write<'_> {
        parse_write(&self.buffers[position.buffer_index as usize], position.offset as usize)
    }

    fn prefetch_write(&self, position: &WritePosition) {
        prefetch_two_lines(&self.buffers[position.buffer_index as usize][position.offset as usize]);
    }

    /// Returns the writes of each partition that is not dropped, in ascending order of partition.
    fn group_by_partition(&self) -> Vec<(Partition, Vec<WritePosition>)> {
        let mut groups: HashMap<Partition, Vec<WritePosition>> = HashMap::new();
        for (buffer_index, buffer) in self.buffers.iter().enumerate() {
            let mut offset = 0;
            while offset < buffer.len() {
                buffer.get(offset + PREFETCH_DISTANCE_BYTES).into_iter().for_each(prefetch_value);
                let Write { key, end_offset, .. } = parse_write(buffer, offset);
                let position = WritePosition { buffer_index: buffer_index as u32, offset: offset as u32 };
                groups.entry(parse_partition(key)).or_default().push(position);
                offset = end_offset;
            }
        }
        let mut groups: Vec<_> = groups
            .into_iter()
            .filter(|(partition, _)| !self.dropped_partitions.contains(partition))
            .collect();
        groups.sort_unstable_by_key(|(partition, _)| *partition);
        groups
    }

    /// Visits the last write of each key among `positions`, in ascending order. The keys are equal before `key_offset`.
    fn visit_last_writes(
        &self,
        positions: &[WritePosition],
        key_offset: usize,
        visit: &mut ChangeVisitor<'_>,
    ) {
        // The writes are scattered over the log. Those of one partition then stay in the CPU cache.
        positions.iter().take(PREFETCH_DISTANCE).for_each(|position| self.prefetch_write(position));
        let build_entry = |(index, &position): (usize, _)| {
            positions[index..]
                .get(PREFETCH_DISTANCE)
                .into_iter()
                .for_each(|position| self.prefetch_write(position));
            SortEntry { prefix: get_sort_prefix(&self.get_write(position).key[key_offset..]), position }
        };
        let mut entries: Vec<_> = positions.iter().enumerate().map(build_entry).collect();
        entries.sort_unstable();
        for run in entries.chunk_by(|left, right| left.prefix == right.prefix) {
            if run.len() > 1 && run[0].prefix[2] as u8 == TRUNCATED {
                let positions: Vec<_> = run.iter().map(|entry| entry.position).collect();
                self.visit_last_writes(&positions, key_offset + SORT_PREFIX_BYTES - 1, visit);
            } else {
                let Write { key, value, .. } = self.get_write(run[run.len() - 1].position);
                visit(key, value);
            }
        }
    }
}

/// Returns the first 23 bytes of `key`, padded with zeros, then its length or `TRUNCATED`.
#[inline]
fn get_sort_prefix(key: &[u8]) -> [u64; 3] {
    let length = key.len().min(SORT_PREFIX_BYTES);
    // Copying the key to a padded buffer would stall each load until all earlier stores have left the store buffer.
    let load_word = |start: usize| match length.min(start + 8).checked_sub(8) {
        _ if length <= start => 0,
        Some(offset) => u64::from_be_bytes(read_array(key, offset)) << (8 * (start - offset)),
        None => key.iter().fold(0, |word, byte| word << 8 | u64::from(*byte)) << (8 * (8 - length)),
    };
    [load_word(0), load_word(8), load_word(16) & !0xff | length as u64]
}

impl ChangeSet for LoggedChanges {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        for (_, positions) in self.group_by_partition() {
            self.visit_last_writes(&positions, size_of::<Partition>(), visit);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn new_writes_are_visited_once_with_the_last_value_of_each_selected_key() {
        let mut log = WriteLog::default();
        let build_key = |partition, suffix| RowKey::from_suffix(Partition(partition), &[suffix]);
        let list_writes = |log: &mut WriteLog| {
            let mut writes = Vec::new();
            log.visit_new_writes(
                |partition| partition == Partition(0),
                |key, value| writes.push((key[4], value.map(|value| value[0]))),
            );
            writes.sort_unstable();
            writes
        };
        for value in 0..3 {
            [(0, 1), (0, 2), (1, 3)]
                .into_iter()
                .for_each(|(partition, suffix)| log.append(&build_key(partition, suffix), Some(&[value])));
        }
        log.append(&build_key(0, 2), None);
        assert_eq!(list_writes(&mut log), [(1, Some(2)), (2, None)]);
        log.append(&build_key(0, 2), Some(&[7]));
        assert_eq!(list_writes(&mut log), [(2, Some(7))]);
    }

    #[test]
    fn changes_are_the_last_write_of_each_key_in_order() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut log, mut expected) = (WriteLog::default(), BTreeMap::new());
        for index in 0..20_000_u32 {
            let partition = Partition(rng.random_range(0..3));
            let mut suffix = vec![0; rng.random_range(1..=40)];
            *suffix.iter_mut().nth_back(rng.random_range(0..2)).unwrap_or(&mut 0) = rng.random_range(0..3);
            let key = RowKey::from_suffix(partition, &suffix);
            let value = rng.random_bool(0.8).then(|| index.to_le_bytes().to_vec());
            log.append(&key, value.as_deref());
            if partition != Partition(1) {
                expected.insert(key.as_bytes().to_vec(), value);
            }
            if index % 1000 == 0 {
                log.finish_block();
            }
        }
        let mut actual = Vec::new();
        let mut changes = log.take_changes([Partition(1)].into());
        changes.visit_sorted(&mut |key, value| actual.push((key.to_vec(), value.map(<[u8]>::to_vec))));
        assert_eq!(actual, expected.into_iter().collect::<Vec<_>>());
    }
}
