//! A shard's blocks in the archive. A *segment* is one confirmed object with consecutive blocks.
//!
//! Its name determines its bytes, so no write can replace a block. Segments may overlap in any way, and a reader takes
//! a block from any valid one. The blocks that a restore has discarded stay in the store, but no read returns them.

mod compression;
mod layout;
mod listing;
mod uncertified;
mod verified;

use std::cmp::Reverse;

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use mojave_recovery::CertificatePage;
use mojave_types::archive::{ConfirmedBlocks, SegmentId};
use mojave_types::{Certificate, ClientCredential, Height, MAX_REPLY_FRAME_BYTES, ShardId};

use self::compression::{compress_blocks, decompress_blocks};
pub(crate) use self::layout::SegmentName;
use self::layout::{Format, UncertifiedSuffix, get_subject};
pub(crate) use self::listing::ListingCache;
pub(crate) use self::verified::{Certificates, verify_blocks};
use crate::confirmation::{Confirmed, decode_once_confirmed, encode_confirmed};
use crate::objects::{DamagedObject, Objects, OfflineObject, ignore_damage};

/// A segment takes no further block from this size on.
const TARGET_SEGMENT_BYTES: usize = 8 << 20;
/// The last block fits in a reply, and the confirmation, the lengths and the overhead of LZ4 take less than 1 MiB.
const MAX_SEGMENT_BYTES: u64 = (TARGET_SEGMENT_BYTES + MAX_REPLY_FRAME_BYTES + (1 << 20)) as u64;

/// Returns how many of `blocks` fit in the group of `first_height` and in the size of a segment.
pub(crate) fn count_fitting_blocks(first_height: Height, blocks: &[Vec<u8>]) -> usize {
    let max_count = (Format::V2.get_last_height(first_height) - first_height) as usize + 1;
    let offsets = blocks.iter().scan(0, |end, block| Some(std::mem::replace(end, *end + block.len())));
    offsets.take(max_count).take_while(|offset| *offset < TARGET_SEGMENT_BYTES).count()
}

#[derive(Clone, Copy)]
pub(crate) struct Segments<'a> {
    pub objects: &'a Objects,
    pub cache: &'a ListingCache,
    pub shard: ShardId,
}

impl Segments<'_> {
    /// Returns how many of `blocks` fit in a segment that starts at `first_height`. They are of one generation.
    pub fn count_fitting_blocks(&self, first_height: Height, blocks: &[Vec<u8>]) -> usize {
        let network = &self.objects.network;
        let last_height =
            network.get_last_kept_height(self.shard, network.find_generation(self.shard, first_height));
        let max_count = (last_height - first_height).saturating_add(1);
        count_fitting_blocks(first_height, &blocks[..max_count.min(blocks.len() as u64) as usize])
    }

    pub fn get_name(&self, id: SegmentId) -> SegmentName {
        SegmentName {
            generation: self.objects.network.find_generation(self.shard, id.first_height),
            ..id.into()
        }
    }

    /// Returns the last height in `name` that no restore has discarded.
    fn get_last_kept_height(&self, name: &SegmentName) -> Height {
        name.last_height.min(self.objects.network.get_last_kept_height(self.shard, name.generation))
    }

    fn holds_block(&self, name: &SegmentName, height: Height) -> bool {
        (name.first_height..=self.get_last_kept_height(name)).contains(&height)
    }

    pub fn read_segment(&self, name: &SegmentName) -> Result<Option<ConfirmedBlocks>> {
        let path = name.get_path(self.shard);
        let Some(bytes) = self.objects.read(&path, name.size_bytes.min(MAX_SEGMENT_BYTES))? else {
            return Ok(None);
        };
        let network = &self.objects.network;
        let confirmed: Option<Confirmed<Vec<Vec<u8>>>> = match name.digest {
            None => decode_once_confirmed(network, &path, &bytes),
            Some(_) => decode_once_confirmed(network, &get_subject(self.shard, name.first_height), &bytes)
                .and_then(|Confirmed { value, archiver, object_digest }| {
                    Some(Confirmed { value: decompress_blocks(value)?, archiver, object_digest })
                }),
        };
        let confirmed = confirmed.filter(|confirmed| {
            let offset = (confirmed.value.len() as u64).checked_sub(1);
            let last_height = offset.and_then(|offset| name.first_height.0.checked_add(offset)).map(Height);
            match name.digest {
                None => last_height.is_some(),
                Some(digest) => (digest, Some(name.last_height)) == (confirmed.object_digest, last_height),
            }
        });
        let mut confirmed = confirmed.ok_or(DamagedObject(path))?;
        confirmed.value.truncate((self.get_last_kept_height(name) - name.first_height) as usize + 1);
        // Certificates make blocks readable. A confirmation only lets validators delete theirs.
        if !confirmed.archiver.is_archiver {
            self.verify_segment(name, name.first_height, &confirmed.value, Certificates::Verify)?;
        }
        Ok(Some(ConfirmedBlocks { blocks: confirmed.value, archiver: confirmed.archiver }))
    }

    /// Tries every segment that may hold block `height`, and returns the first result of `accept`. That gets the blocks
    /// from `height` on, and whether another segment may hold them. It fails only if no segment is accepted and one is
    /// unreadable.
    pub fn search_segments<T>(
        &self,
        height: Height,
        mut accept: impl FnMut(&SegmentName, ConfirmedBlocks, bool) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let (mut tried_names, mut damage, mut failure) = (Vec::new(), None, None);
        for (uses_cache, format) in
            [true, false].into_iter().flat_map(|flag| Format::ALL.map(|format| (flag, format)))
        {
            let group = format.get_group(height);
            let listing = match uses_cache {
                true => self.get_cached_listing(format, group).unwrap_or_default(),
                false => self.list_group(format, group)?,
            };
            let mut names: Vec<_> = listing
                .iter()
                .filter(|name| self.holds_block(name, height) && !tried_names.contains(*name))
                .collect();
            // The longest needs the fewest reads. In format 1, the nearest is the most likely to hold the block.
            names.sort_by_key(|name| Reverse((name.digest.map(|_| name.last_height), name.first_height)));
            let has_alternative = names.len() + tried_names.len() > 1;
            for name in names {
                tried_names.push(*name);
                let result = self.read_segment(name).and_then(|segment| {
                    let offset = (height - name.first_height) as usize;
                    let Some(mut segment) = segment.filter(|segment| offset < segment.blocks.len()) else {
                        return Ok(None);
                    };
                    segment.blocks.drain(..offset);
                    accept(name, segment, has_alternative)
                });
                match result {
                    Ok(None) => {}
                    Ok(value) => return Ok(value),
                    Err(error) if error.is::<DamagedObject>() => damage = Some(error),
                    // A second failure suggests that the store is down, and each may take a timeout.
                    Err(error) if failure.is_some() => return Err(error),
                    Err(error) => failure = Some(error),
                }
            }
        }
        failure.or(damage).map_or(Ok(None), Err)
    }

    /// Returns the unverified certificates from `height` to the end of a segment. If that block is missing, damaged or
    /// offline, the page is empty and ends at the next segment.
    pub fn read_certificates(&self, height: Height) -> Result<CertificatePage> {
        let segment = match ignore_damage(self.read_blocks(height, &|_| true)) {
            Err(error) if error.is::<OfflineObject>() => None,
            result => result?,
        };
        let blocks = segment.into_iter().flat_map(|segment| segment.blocks);
        let certificates =
            Vec::from_iter(blocks.map_while(|block| Certificate::deserialize(&mut &block[..]).ok()));
        let end_height = match certificates.len() {
            0 => self.find_next_start(height)?.unwrap_or(Height::MAX),
            count => height + count as u64,
        };
        Ok(CertificatePage { certificates, end_height })
    }

    /// Copies the segments after the last one of `destination`, up to the first that is missing, damaged or offline here.
    pub fn copy_later_segments(&self, destination: &Segments<'_>) -> Result<()> {
        let mut height = destination.find_last_height()?.unwrap_or_default() + 1;
        loop {
            let result =
                self.search_segments(height, |name, segment, _| Ok(Some((*name, segment.blocks.len()))));
            let segment = match ignore_damage(result) {
                Err(error) if error.is::<OfflineObject>() => None,
                result => result?,
            };
            let Some((name, block_count)) = segment else { return Ok(()) };
            let path = name.get_path(self.shard);
            let Some(bytes) = self.objects.read(&path, MAX_SEGMENT_BYTES)? else { return Ok(()) };
            destination.objects.write(&path, bytes.into())?;
            height += block_count as u64;
        }
    }

    /// Stores verified `blocks`, which must fit in one segment.
    pub fn store_segment(
        &self,
        credential: &ClientCredential,
        first_height: Height,
        blocks: &[Vec<u8>],
    ) -> Result<SegmentId> {
        let id = self.write_segment(credential, first_height, blocks, None)?;
        self.cache_name(self.get_name(id));
        Ok(id)
    }

    fn write_segment(
        &self,
        credential: &ClientCredential,
        first_height: Height,
        blocks: &[Vec<u8>],
        uncertified: Option<UncertifiedSuffix>,
    ) -> Result<SegmentId> {
        let block_count = blocks.len();
        ensure!(
            block_count > 0 && self.count_fitting_blocks(first_height, blocks) == block_count,
            "{block_count} blocks from height {first_height} are not one segment"
        );
        let subject = get_subject(self.shard, first_height);
        let (digest, pieces) =
            encode_confirmed(&self.objects.network, credential, &subject, &compress_blocks(blocks));
        let size_bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
        let id = SegmentId {
            first_height,
            last_height: first_height + (block_count as u64 - 1),
            size_bytes,
            digest,
        };
        let name = SegmentName { uncertified, ..self.get_name(id) };
        self.objects.write(&name.get_path(self.shard), pieces.into_iter().collect())?;
        Ok(id)
    }
}
