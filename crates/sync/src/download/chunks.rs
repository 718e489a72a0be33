//! Which chunks of one download are compared with the store, missing, requested and received.

use std::collections::{BTreeMap, BTreeSet};

use crate::chunk::{KeyRange, Selection, is_manifest_complete};
use crate::ingestion::Run;
use crate::message::{ChunkInfo, MAX_PAGE_CHUNK_COUNT};

#[derive(Default)]
pub struct ChunkTable {
    /// Each chunk before this index is in the store, missing, received or being ingested.
    compared_count: usize,
    missing: BTreeSet<u32>,
    /// The missing chunks that no source is working on.
    pub unrequested: BTreeSet<u32>,
    received: BTreeMap<u32, Vec<u8>>,
    received_bytes: usize,
}

impl ChunkTable {
    pub fn is_missing(&self, index: u32) -> bool {
        self.missing.contains(&index)
    }

    pub fn has_missing(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn count_received_bytes(&self) -> usize {
        self.received_bytes
    }

    /// Returns the size of the received chunks before the first missing one.
    pub fn count_ordered_bytes(&self) -> usize {
        let end = self.missing.first().copied().unwrap_or(u32::MAX);
        self.received.range(..end).map(|(_, bytes)| bytes.len()).sum()
    }

    /// Returns whether every chunk is in the store or received.
    pub fn has_all(&self, manifest: &[ChunkInfo]) -> bool {
        is_manifest_complete(manifest) && self.compared_count == manifest.len() && self.missing.is_empty()
    }

    pub fn list_uncompared(&self, manifest: &[ChunkInfo]) -> Vec<(KeyRange, ChunkInfo)> {
        let indexes = (self.compared_count..manifest.len()).take(MAX_PAGE_CHUNK_COUNT);
        indexes.map(|index| (KeyRange::for_chunk(manifest, index), manifest[index].clone())).collect()
    }

    /// Records for each of the next chunks whether the store has it.
    pub fn apply_comparison(&mut self, are_held: impl IntoIterator<Item = bool>) {
        for is_held in are_held {
            if !is_held {
                self.missing.insert(self.compared_count as u32);
                self.unrequested.insert(self.compared_count as u32);
            }
            self.compared_count += 1;
        }
    }

    /// Compares the new entries of `manifest` with a store that has no rows.
    pub fn compare_with_empty_store(&mut self, manifest: &[ChunkInfo]) {
        self.apply_comparison(manifest[self.compared_count..].iter().map(|chunk| chunk.size_bytes == 0));
    }

    pub fn retry_chunk(&mut self, index: u32) {
        if self.is_missing(index) {
            self.unrequested.insert(index);
        }
    }

    pub fn insert_verified(&mut self, index: u32, bytes: Vec<u8>) {
        self.missing.remove(&index);
        self.unrequested.remove(&index);
        self.received_bytes += bytes.len();
        self.received.insert(index, bytes);
    }

    /// Takes the first received chunks until there are `target_bytes`. Each run becomes one table.
    pub fn take_runs(
        &mut self,
        manifest: &[ChunkInfo],
        selection: &Selection,
        target_bytes: usize,
    ) -> Vec<Run> {
        let mut taken_bytes = 0;
        let mut runs: Vec<Run> = Vec::new();
        while taken_bytes < target_bytes
            && let Some((index, bytes)) = self.received.pop_first()
        {
            taken_bytes += bytes.len();
            self.received_bytes -= bytes.len();
            let range = KeyRange::for_chunk(manifest, index as usize);
            match runs.last_mut() {
                Some(run)
                    if run.range.end.as_ref() == Some(&range.start)
                        && selection.get_group(&run.range.start) == selection.get_group(&range.start) =>
                {
                    run.range.end = range.end;
                    run.chunks.push(bytes);
                }
                _ => runs.push(Run { range, chunks: vec![bytes] }),
            }
        }
        runs
    }
}
