//! Merges the runs of one partition.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::marker::PhantomData;

use borsh::BorshDeserialize;

use super::SortKey;
use super::chunk::decode_key;
use super::store::{Run, RunStore};

struct Cursor {
    run: Run,
    chunk: Vec<u8>,
    offset: usize,
}

pub struct PartitionReader<'a, T> {
    store: &'a RunStore,
    cursors: Vec<Cursor>,
    /// The next key of each cursor that has one, above the cursor's index in the lowest 32 bits.
    heads: BinaryHeap<Reverse<u128>>,
    record_type: PhantomData<T>,
}

impl Cursor {
    fn consume<R>(&mut self, decode: impl FnOnce(&mut &[u8]) -> io::Result<R>) -> io::Result<R> {
        let mut rest = &self.chunk[self.offset..];
        let value = decode(&mut rest)?;
        self.offset = self.chunk.len() - rest.len();
        Ok(value)
    }

    fn read_key(&mut self, store: &RunStore, last_key: SortKey) -> io::Result<Option<SortKey>> {
        if self.offset == self.chunk.len() {
            let Some(chunk) = store.read_chunk(&mut self.run)? else { return Ok(None) };
            (self.chunk, self.offset) = (chunk, 0);
        }
        self.consume(|bytes| decode_key(last_key, bytes)).map(Some)
    }
}

impl<'a, T: BorshDeserialize> PartitionReader<'a, T> {
    pub(super) fn new(store: &'a RunStore, runs: Vec<Run>) -> io::Result<Self> {
        let mut cursors: Vec<_> =
            runs.into_iter().map(|run| Cursor { run, chunk: Vec::new(), offset: 0 }).collect();
        let mut heads = BinaryHeap::new();
        for (index, cursor) in (0..).zip(&mut cursors) {
            heads.extend(cursor.read_key(store, 0)?.map(|key| Reverse(key << 32 | index)));
        }
        Ok(Self { store, cursors, heads, record_type: PhantomData })
    }

    pub fn peek_key(&self) -> Option<SortKey> {
        self.heads.peek().map(|head| head.0 >> 32)
    }

    /// Returns the next record if its key is at most `max_key`.
    pub fn read_up_to(&mut self, max_key: SortKey) -> io::Result<Option<(SortKey, T)>> {
        let Some(mut head) = self.heads.peek_mut().filter(|head| head.0 >> 32 <= max_key) else {
            return Ok(None);
        };
        let (key, index) = (head.0 >> 32, head.0 as u32);
        let cursor = &mut self.cursors[index as usize];
        let record = cursor.consume(T::deserialize)?;
        match cursor.read_key(self.store, key)? {
            Some(next_key) => head.0 = next_key << 32 | u128::from(index),
            None => _ = PeekMut::pop(head),
        }
        Ok(Some((key, record)))
    }

    /// Calls `visit` with the records of each key.
    pub fn visit_groups(mut self, mut visit: impl FnMut(&mut [T])) -> io::Result<()> {
        let mut group = Vec::new();
        while let Some(key) = self.peek_key() {
            while let Some((_, record)) = self.read_up_to(key)? {
                group.push(record);
            }
            visit(&mut group);
            group.clear();
        }
        Ok(())
    }
}
