//! Compares headers with a shard's archived chain, by hash.

use std::ops::Range;

use anyhow::Result;
use mojave_crypto::Digest;
use mojave_types::{BlockHeader, Height, ShardId};

use crate::archive::Archive;
use crate::objects::OfflineObject;

/// It keeps the last segment that it has read, so ascending heights read each segment once.
pub(crate) struct HeaderHashes<'a> {
    archive: &'a Archive,
    shard: ShardId,
    heights: Range<Height>,
    /// Those of `heights`, or none if the archive lacks these blocks.
    hashes: Vec<Digest>,
}

impl<'a> HeaderHashes<'a> {
    pub fn new(archive: &'a Archive, shard: ShardId) -> Self {
        Self { archive, shard, heights: Height(0)..Height(0), hashes: Vec::new() }
    }

    /// Returns `None` if block `height` is missing, damaged or offline.
    pub fn find_hash(&mut self, height: Height) -> Result<Option<Digest>> {
        if !self.heights.contains(&height) {
            let headers = match self.archive.read_headers(self.shard, height) {
                Err(error) if error.is::<OfflineObject>() => Vec::new(),
                result => result?,
            };
            let end_height = match headers.last() {
                Some(header) => header.height + 1,
                None => self.archive.get_segments(self.shard).find_next_start(height)?.unwrap_or(Height::MAX),
            };
            (self.heights, self.hashes) =
                (height..end_height, headers.iter().map(BlockHeader::compute_hash).collect());
        }
        Ok(self.hashes.get((height - self.heights.start) as usize).copied())
    }

    /// Returns whether the archive has another block at the height of `header`.
    pub fn is_contradicted(&mut self, header: &BlockHeader) -> Result<bool> {
        Ok(self.find_hash(header.height)?.is_some_and(|hash| hash != header.compute_hash()))
    }
}
