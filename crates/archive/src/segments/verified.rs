//! Reads that do not trust the archiver: they verify blocks against genesis.

use anyhow::{Context, Result, anyhow, ensure};
use borsh::BorshDeserialize;
use mojave_crypto::Digest;
use mojave_types::archive::ConfirmedBlocks;
use mojave_types::{
    AuthenticatedClient, BlockHeader, CertifiedBlock, Height, Network, ProofError, ShardId, decode,
};

use super::Segments;
use super::layout::{Format, SegmentName};
use crate::objects::{DamagedObject, ignore_damage};

/// A range is read with this many concurrent requests, which hides the store's latency.
const MAX_RANGE_SEGMENTS: usize = 32;
/// A range takes no further segment from this size on.
const TARGET_RANGE_BYTES: u64 = 8 << 20;

/// Whether a read verifies the signatures of its blocks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Certificates {
    Verify,
    Skip,
}

/// Decodes `encoded_blocks`, and checks their `certificates`, their contents and that they are a chain from `first_height`.
pub(crate) fn verify_blocks(
    network: &Network,
    shard: ShardId,
    first_height: Height,
    encoded_blocks: &[Vec<u8>],
    certificates: Certificates,
) -> Result<Vec<CertifiedBlock>> {
    let mut parent = None;
    let verify_block = |(offset, bytes): (usize, &Vec<u8>)| {
        let (block, height) = (decode::<CertifiedBlock>(bytes)?, first_height + offset as u64);
        block.verify_contents()?;
        if certificates == Certificates::Verify {
            block.certificate.verify(network, &mut rand::rng())?;
        }
        let header = &block.certificate.header;
        let is_linked = parent.replace(header.compute_hash()).is_none_or(|hash| hash == header.parent);
        ensure!(
            is_linked && (header.shard, header.height) == (shard, height),
            "expected block {height} of shard {shard}, got one of another height or chain"
        );
        Ok(block)
    };
    encoded_blocks.iter().enumerate().map(verify_block).collect()
}

impl Segments<'_> {
    pub(super) fn verify_segment(
        &self,
        name: &SegmentName,
        height: Height,
        blocks: &[Vec<u8>],
        certificates: Certificates,
    ) -> Result<Vec<CertifiedBlock>> {
        let verify = || verify_blocks(&self.objects.network, self.shard, height, blocks, certificates);
        let mut result = verify();
        // A committee that this process does not know yet may have signed them. Another thread may load it first.
        if result.as_ref().is_err_and(|error| error.is::<ProofError>()) {
            self.objects.load_handovers()?;
            result = verify();
        }
        result.with_context(|| DamagedObject(name.get_path(self.shard)))
    }

    /// Returns the blocks from `height` in a segment whose archiver `is_accepted`. Verification costs far more than the
    /// read, and callers repeat it, so it is done only where it chooses between segments.
    pub fn read_blocks(
        &self,
        height: Height,
        is_accepted: &dyn Fn(&AuthenticatedClient) -> bool,
    ) -> Result<Option<ConfirmedBlocks>> {
        self.search_segments(height, |name, segment, has_alternative| {
            if has_alternative {
                self.verify_segment(name, height, &segment.blocks, Certificates::Verify)?;
            }
            Ok(is_accepted(&segment.archiver).then_some(segment))
        })
    }

    /// Returns the parent hash that the successor of block `height` must have, or `None` if the archive lacks that block.
    pub fn read_header_hash(&self, height: Height) -> Result<Option<Digest>> {
        if height == Height(0) {
            return Ok(Some(self.objects.network.id));
        }
        let segment = ignore_damage(self.read_blocks(height, &|_| true))?;
        let header = segment.map(|segment| BlockHeader::deserialize(&mut segment.blocks[0].as_slice()));
        Ok(header.transpose()?.map(|header| header.compute_hash()))
    }

    /// Returns the blocks from `height` to the end of a segment, or none if the archive lacks that height.
    fn read_segment_blocks(&self, height: Height, certificates: Certificates) -> Result<Vec<CertifiedBlock>> {
        let verify_segment = |name: &SegmentName, segment: ConfirmedBlocks, has_alternative| {
            let blocks = self.verify_segment(name, height, &segment.blocks, certificates)?;
            Ok(Some(if has_alternative { self.choose_earliest_chain(name, height, blocks) } else { blocks }))
        };
        Ok(self.search_segments(height, verify_segment)?.unwrap_or_default())
    }

    /// Returns `blocks`, which `name` has from `height` on, unless another segment has an earlier chain at those heights.
    ///
    /// Repairs of the release with protocol 3 stored the fork of validators that ran from old disks. Its blocks are later
    /// than the archived ones, and its segments end no later than those that they overlap. So only a tie can select one.
    fn choose_earliest_chain(
        &self,
        name: &SegmentName,
        height: Height,
        blocks: Vec<CertifiedBlock>,
    ) -> Vec<CertifiedBlock> {
        let listing = self.get_cached_listing(Format::V2, Format::V2.get_group(height)).unwrap_or_default();
        let is_tie = |other: &&SegmentName| {
            *other != name && other.last_height == name.last_height && self.holds_block(other, height)
        };
        let get_last_time_ms =
            |blocks: &[CertifiedBlock]| blocks.last().map(|block| block.certificate.header.ledger_time_ms);
        // An unreadable segment is no candidate, as in any search.
        let read_chain = |other: &SegmentName| {
            let segment = self.read_segment(other).ok()??;
            let encoded = segment.blocks.get((height - other.first_height) as usize..)?;
            let last_time_ms = BlockHeader::deserialize(&mut encoded.last()?.as_slice()).ok()?.ledger_time_ms;
            let is_earlier = Some(last_time_ms) < get_last_time_ms(&blocks);
            is_earlier.then(|| self.verify_segment(other, height, encoded, Certificates::Verify).ok())?
        };
        let earlier_chains = listing.iter().filter(is_tie).filter_map(read_chain);
        earlier_chains.min_by_key(|chain| get_last_time_ms(chain)).unwrap_or(blocks)
    }

    /// Returns `height` and the heights at which the next segments of its group are expected to continue.
    fn plan_range(&self, mut height: Height) -> Result<Vec<Height>> {
        let holds_block = |listing: &[SegmentName]| listing.iter().any(|name| self.holds_block(name, height));
        let mut listing = (Format::ALL.into_iter())
            .filter_map(|format| self.get_cached_listing(format, format.get_group(height)))
            .find(|listing| holds_block(listing));
        for format in Format::ALL {
            if listing.is_none() {
                listing = Some(self.list_group(format, format.get_group(height))?)
                    .filter(|listing| holds_block(listing));
            }
        }
        let (listing, mut heights, mut size_bytes) = (listing.unwrap_or_default(), Vec::new(), 0u64);
        while heights.len() < MAX_RANGE_SEGMENTS && size_bytes < TARGET_RANGE_BYTES {
            let (earlier, later) =
                listing.split_at(listing.partition_point(|name| name.first_height <= height));
            let Some(name) = earlier.iter().rev().find(|name| self.holds_block(name, height)) else { break };
            heights.push(height);
            size_bytes = size_bytes.saturating_add(name.size_bytes);
            height = match (name.digest, later.first()) {
                (Some(_), _) => self.get_last_kept_height(name) + 1,
                (None, Some(next)) => next.first_height,
                (None, None) => break,
            };
        }
        Ok(heights)
    }

    /// Reads a range and verifies only its last certificate, which authenticates the earlier headers through their
    /// hashes. At light load, signatures are most of the work.
    pub fn read_verified_chain(&self, first_height: Height) -> Result<Vec<CertifiedBlock>> {
        let chain = self.read_range(first_height, Certificates::Skip)?;
        match chain.last().map(|block| block.certificate.verify(&self.objects.network, &mut rand::rng())) {
            Some(Err(_)) => self.read_range(first_height, Certificates::Verify),
            _ => Ok(chain),
        }
    }

    /// Like [`Self::read_segment_blocks`], but it reads and checks several segments at once. It stops before the
    /// first block that it cannot read.
    pub fn read_range(
        &self,
        first_height: Height,
        certificates: Certificates,
    ) -> Result<Vec<CertifiedBlock>> {
        let heights = self.plan_range(first_height)?;
        std::thread::scope(|scope| {
            let spawn_read = |height| {
                std::thread::Builder::new()
                    .spawn_scoped(scope, move || self.read_segment_blocks(height, certificates))
            };
            let threads: Vec<_> = heights.into_iter().map(spawn_read).collect::<Result<_, _>>()?;
            let mut chain = Vec::<CertifiedBlock>::new();
            for thread in threads {
                let blocks = match thread.join().map_err(|_| anyhow!("a read has panicked"))? {
                    Err(error) if chain.is_empty() => return Err(error),
                    result => result.unwrap_or_default(),
                };
                let next_height = first_height + chain.len() as u64;
                let parent = chain.last().map(|block| block.certificate.header.compute_hash());
                let mut blocks = blocks
                    .into_iter()
                    .skip_while(|block| block.certificate.header.height < next_height)
                    .peekable();
                if let Some(header) = blocks.peek().map(|block| &block.certificate.header)
                    && header.height == next_height
                    && parent.is_none_or(|hash| hash == header.parent)
                {
                    chain.extend(blocks);
                }
            }
            Ok(chain)
        })
    }
}
