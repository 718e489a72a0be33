//! A shard's blocks in the archive. A *segment* is one confirmed object with consecutive blocks, named by the first.

use anyhow::Result;
use mojave_types::archive::ConfirmedBlocks;
use mojave_types::{ClientCredential, Height, ShardId};
use object_store::PutMode;

use crate::confirmation::{ignore_damage, read_confirmed, write_confirmed};
use crate::objects::Objects;

/// No segment crosses a multiple of this height, so one short listing finds any block.
const GROUP_BLOCK_COUNT: u64 = 1000;
/// A segment takes no further block from this size on.
pub(crate) const TARGET_SEGMENT_BYTES: usize = 4 << 20;
/// The segments of concurrent archivers may overlap, so a search also tries the one before the nearest.
const MAX_SEARCHED_SEGMENTS: usize = 2;

fn get_group(height: Height) -> u64 {
    height.0 / GROUP_BLOCK_COUNT
}

/// Returns how many of `blocks` fit in a segment that starts at `first_height`.
pub(crate) fn count_fitting_blocks(first_height: Height, blocks: &[Vec<u8>]) -> usize {
    let max_count = (GROUP_BLOCK_COUNT - first_height.0 % GROUP_BLOCK_COUNT) as usize;
    let offsets = blocks.iter().scan(0, |end, block| Some(std::mem::replace(end, *end + block.len())));
    offsets.take(max_count).take_while(|offset| *offset < TARGET_SEGMENT_BYTES).count()
}

#[derive(Clone, Copy)]
pub(crate) struct Segments<'a> {
    pub objects: &'a Objects,
    pub shard: ShardId,
}

impl Segments<'_> {
    fn get_name(self, first_height: Height) -> String {
        format!("blocks/{}/{:09}/{:012}", self.shard.0, get_group(first_height), first_height.0)
    }

    fn list_groups(self) -> Result<Vec<u64>> {
        self.objects.list_numbers(&format!("blocks/{}", self.shard.0))
    }

    fn list_starts(self, group: u64) -> Result<impl DoubleEndedIterator<Item = Height>> {
        let numbers = self.objects.list_numbers(&format!("blocks/{}/{group:09}", self.shard.0))?;
        Ok(numbers.into_iter().map(Height).filter(move |start| start.0 > 0 && get_group(*start) == group))
    }

    pub fn read_segment(self, first_height: Height) -> Result<Option<ConfirmedBlocks>> {
        let confirmed = read_confirmed::<Vec<Vec<u8>>>(self.objects, &self.get_name(first_height))?;
        let confirmed = confirmed.filter(|(blocks, _)| !blocks.is_empty());
        Ok(confirmed.map(|(blocks, archiver)| ConfirmedBlocks { blocks, archiver }))
    }

    /// Returns the segment that holds block `height`, and its first height.
    pub fn find_segment(self, height: Height) -> Result<Option<(Height, ConfirmedBlocks)>> {
        if let Some(segment) = self.read_segment(height)? {
            return Ok(Some((height, segment)));
        }
        let starts = self.list_starts(get_group(height))?.rev().filter(|start| *start <= height);
        for start in starts.take(MAX_SEARCHED_SEGMENTS) {
            if let Some(segment) = self.read_segment(start)?
                && height - start < segment.blocks.len() as u64
            {
                return Ok(Some((start, segment)));
            }
        }
        Ok(None)
    }

    pub fn read_blocks(self, first_height: Height) -> Result<Option<ConfirmedBlocks>> {
        Ok(self.find_segment(first_height)?.map(|(start, mut segment)| {
            segment.blocks.drain(..(first_height - start) as usize);
            segment
        }))
    }

    pub fn find_next_start(self, height: Height) -> Result<Option<Height>> {
        for group in self.list_groups()?.into_iter().filter(|group| *group >= get_group(height)) {
            if let Some(start) = self.list_starts(group)?.find(|start| *start > height) {
                return Ok(Some(start));
            }
        }
        Ok(None)
    }

    pub fn find_last_start(self) -> Result<Option<Height>> {
        for group in self.list_groups()?.into_iter().rev() {
            if let Some(start) = self.list_starts(group)?.next_back() {
                return Ok(Some(start));
            }
        }
        Ok(None)
    }

    /// Stores verified `blocks`, unless an intact segment starts at `first_height`: validators may have deleted its
    /// blocks, so a shorter one must not replace it. Returns the height after the segment that the archive now has.
    pub fn store_segment(
        self,
        credential: &ClientCredential,
        first_height: Height,
        blocks: &[Vec<u8>],
    ) -> Result<Height> {
        let name = self.get_name(first_height);
        if !write_confirmed(self.objects, credential, &name, &blocks, PutMode::Create)? {
            if let Some(existing) = ignore_damage(self.read_segment(first_height))? {
                return Ok(first_height + existing.blocks.len() as u64);
            }
            // Its undamaged blocks may be the last copies.
            self.objects.copy(&name, &format!("damaged/{name}"))?;
            self.replace_segment(credential, first_height, blocks)?;
        }
        Ok(first_height + blocks.len() as u64)
    }

    pub fn replace_segment(
        self,
        credential: &ClientCredential,
        first_height: Height,
        blocks: &[Vec<u8>],
    ) -> Result<()> {
        write_confirmed(self.objects, credential, &self.get_name(first_height), &blocks, PutMode::Overwrite)
            .map(drop)
    }
}
