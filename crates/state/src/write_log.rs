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

use crate::config::TOUCH_BATCH_SIZE;
use crate::keys::{RowKey, parse_partition, read_array};

/// A write is `key length (1) || value length (4) || key || value`.
const HEADER_BYTES: usize = 5;
/// The value length of a deletion.
const DELETION: u32 = u32::MAX;
/// The size of a sort entry's prefix, which holds a whole account key and its length.
const SORT_PREFIX_BYTES: usize = 24;
/// The length in the prefix of a key that does not fit.
const TRUNCATED: u8 = SORT_PREFIX_BYTES as u8;

#[derive(Default)]
pub struct WriteLog {
    block: Vec<u8>,
    /// The end of the writes in `block` that `visit_new_writes` has seen.
    visited_offset: usize,
    finished_blocks: Vec<Box<[u8]>>,
    finished_bytes: u64,
}

impl WriteLog {
    #[inline]
    fn append_header(&mut self, key: &RowKey, value_length: u32) {
        let [a, b, c, d] = value_length.to_le_bytes();
        self.block.extend_from_slice(&[key.as_bytes().len() as u8, a, b, c, d]);
        self.block.extend_from_slice(key.as_bytes());
    }

    /// Appends a write, or a deletion if `value` is `None`.
    pub fn append(&mut self, key: &RowKey, value: Option<&[u8]>) {
        self.append_header(key, value.map_or(DELETION, |value| value.len() as u32));
        self.block.extend_from_slice(value.unwrap_or_default());
    }

    /// Appends a write of `value` and returns its encoding.
    #[inline]
    pub fn append_value(&mut self, key: &RowKey, value: &impl BorshSerialize) -> &[u8] {
        let header_offset = self.block.len();
        self.append_header(key, 0);
        let value_offset = self.block.len();
        encode_into(value, &mut self.block);
        let value_length = (self.block.len() - value_offset) as u32;
        self.block[header_offset + 1..header_offset + HEADER_BYTES]
            .copy_from_slice(&value_length.to_le_bytes());
        &self.block[value_offset..]
    }

    /// Visits the writes of the current block since the previous call.
    pub fn visit_new_writes(&mut self, mut visit: impl FnMut(&[u8], Option<&[u8]>)) {
        while self.visited_offset < self.block.len() {
            let write = parse_write(&self.block, self.visited_offset);
            visit(write.key, write.value);
            self.visited_offset = write.end_offset;
        }
    }

    /// Returns the hash of the current block's writes and starts the next block.
    pub fn finish_block(&mut self) -> Digest {
        let hash = hash_bulk(&self.block);
        self.finished_bytes += self.block.len() as u64;
        self.finished_blocks.push(self.block.as_slice().into());
        self.block.clear();
        self.visited_offset = 0;
        hash
    }

    pub fn get_finished_bytes(&self) -> u64 {
        self.finished_bytes
    }

    /// Removes all writes. Those in `dropped_partitions` are left out of the result.
    pub fn take_changes(&mut self, dropped_partitions: BTreeSet<Partition>) -> LoggedChanges {
        self.finish_block();
        self.finished_bytes = 0;
        LoggedChanges { blocks: std::mem::take(&mut self.finished_blocks), dropped_partitions }
    }
}

struct Write<'a> {
    key: &'a [u8],
    value: Option<&'a [u8]>,
    end_offset: usize,
}

#[inline]
fn parse_write(block: &[u8], offset: usize) -> Write<'_> {
    let key_offset = offset + HEADER_BYTES;
    let value_offset = key_offset + usize::from(block[offset]);
    let value_length = u32::from_le_bytes(read_array(block, offset + 1));
    let value =
        (value_length != DELETION).then(|| &block[value_offset..value_offset + value_length as usize]);
    Write {
        key: &block[key_offset..value_offset],
        value,
        end_offset: value_offset + value.map_or(0, <[u8]>::len),
    }
}

pub struct LoggedChanges {
    blocks: Vec<Box<[u8]>>,
    dropped_partitions: BTreeSet<Partition>,
}

/// Orders writes by the start of their key, then by execution order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SortEntry {
    prefix: [u64; SORT_PREFIX_BYTES / 8],
    block_index: u32,
    offset: u32,
}

impl LoggedChanges {
    fn get_write(&self, entry: &SortEntry) -> Write<'_> {
        parse_write(&self.blocks[entry.block_index as usize], entry.offset as usize)
    }

    /// Returns the writes of each partition that is not dropped, in ascending order of partition.
    fn group_by_partition(&self) -> Vec<(Partition, Vec<SortEntry>)> {
        let mut groups: HashMap<Partition, Vec<SortEntry>> = HashMap::new();
        for (block_index, block) in self.blocks.iter().enumerate() {
            let mut offset = 0;
            while offset < block.len() {
                let Write { key, end_offset, .. } = parse_write(block, offset);
                let prefix = get_sort_prefix(key);
                let entry = SortEntry { prefix, block_index: block_index as u32, offset: offset as u32 };
                groups.entry(parse_partition(key)).or_default().push(entry);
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

    /// Sorts `entries` by key and keeps the last write of each.
    fn sort_and_deduplicate(&self, entries: &mut Vec<SortEntry>) {
        entries.sort_unstable();
        let mut kept_count = 0;
        let mut start = 0;
        while start < entries.len() {
            let prefix = entries[start].prefix;
            let end = start + entries[start..].iter().take_while(|entry| entry.prefix == prefix).count();
            let is_whole_key = prefix[2] as u8 != TRUNCATED;
            if !is_whole_key {
                entries[start..end].sort_by_key(|entry| self.get_write(entry).key);
            }
            for index in start..end {
                let is_last = index + 1 == end
                    || !is_whole_key
                        && self.get_write(&entries[index]).key != self.get_write(&entries[index + 1]).key;
                if is_last {
                    entries[kept_count] = entries[index];
                    kept_count += 1;
                }
            }
            start = end;
        }
        entries.truncate(kept_count);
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
        for (_, mut entries) in self.group_by_partition() {
            self.sort_and_deduplicate(&mut entries);
            for batch in entries.chunks(TOUCH_BATCH_SIZE) {
                // The writes are scattered over the log. Loading a batch first overlaps the cache misses.
                let touch = |entry: &SortEntry| {
                    let bytes = &self.blocks[entry.block_index as usize][entry.offset as usize..];
                    bytes[0] ^ bytes[64.min(bytes.len() - 1)]
                };
                std::hint::black_box(batch.iter().fold(0, |sum, entry| sum ^ touch(entry)));
                for entry in batch {
                    let Write { key, value, .. } = self.get_write(entry);
                    visit(key, value);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng};

    use super::*;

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
