//! The writes since the last snapshot, in execution order.
//!
//! One append serves three purposes: a block's part is hashed into its header, moves read their changed rows from
//! it, and a snapshot hands all parts to a background thread, which sorts them.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use mojave_crypto::{Digest, hash_bulk};
use mojave_types::encode_into;
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition};

use super::keys::{RowKey, parse_partition, read_array};

/// A write is `key length (1) || value length (4) || key || value`.
const HEADER_BYTES: usize = 5;
/// The value length of a deletion.
const DELETION: u32 = u32::MAX;
/// The bytes of a key that its sort entry holds. They cover a whole account key.
const SORT_PREFIX_BYTES: usize = 24;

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

    fn list_sort_entries(&self) -> Vec<SortEntry> {
        let mut entries = Vec::new();
        for (block_index, block) in self.blocks.iter().enumerate() {
            let mut offset = 0;
            while offset < block.len() {
                let Write { key, end_offset, .. } = parse_write(block, offset);
                if !self.dropped_partitions.contains(&parse_partition(key)) {
                    let mut padded = [0; SORT_PREFIX_BYTES];
                    let length = key.len().min(SORT_PREFIX_BYTES);
                    padded[..length].copy_from_slice(&key[..length]);
                    let prefix = [0, 8, 16].map(|start| u64::from_be_bytes(read_array(&padded, start)));
                    entries.push(SortEntry {
                        prefix,
                        block_index: block_index as u32,
                        offset: offset as u32,
                    });
                }
                offset = end_offset;
            }
        }
        entries
    }
}

impl ChangeSet for LoggedChanges {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        let mut entries = self.list_sort_entries();
        entries.sort_unstable();
        for group in entries.chunk_by_mut(|left, right| left.prefix == right.prefix) {
            // The keys of one table have one length, so short keys with equal prefixes are equal.
            let last = self.get_write(&group[group.len() - 1]);
            if group.len() == 1 || last.key.len() <= SORT_PREFIX_BYTES {
                visit(last.key, last.value);
                continue;
            }
            group.sort_by_key(|entry| self.get_write(entry).key);
            for writes in group.chunk_by(|left, right| self.get_write(left).key == self.get_write(right).key)
            {
                let last = self.get_write(&writes[writes.len() - 1]);
                visit(last.key, last.value);
            }
        }
    }
}
