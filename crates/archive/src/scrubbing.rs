//! Finds blocks that the store has lost after validators deleted their copies, and a snapshot that is overdue or damaged.
//!
//! Listings find a missing segment, and reads a damaged one. Each passes over the archive at a bounded pace, and starts at
//! a random height, so that restarts starve no part.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::BorshDeserialize;
use mojave_monitor::ServiceStatus;
use mojave_types::archive::ConfirmedBlocks;
use mojave_types::{BlockHeader, Height, ShardId};

use crate::archive::Archive;
use crate::inputs::ArchivedInputs;
use crate::objects::{OfflineObject, ignore_damage};
use crate::snapshots::{Snapshot, SnapshotPart};

pub(crate) const SCRUB_INTERVAL: Duration = Duration::from_secs(20);
const SNAPSHOT_CHECK_INTERVAL: Duration = Duration::from_secs(600);
const MAX_PARTS_PER_SNAPSHOT_CHECK: usize = 16;
const MAX_READS_PER_ROUND: usize = 8;
/// A round reads no further segment from this size on.
const TARGET_ROUND_BYTES: usize = 32 << 20;
const MAX_MISSING_HEIGHTS: usize = 1024;

pub(crate) fn count_losses(status: &ServiceStatus, shard: ShardId, loss_count: u64) {
    let help = "Ranges of blocks, snapshots and inputs that were found missing or damaged in the store.";
    status.add_count("losses", help, vec![("shard", shard.to_string())], loss_count);
}

pub(crate) struct Scrubber {
    archive: Arc<Archive>,
    shard: ShardId,
    status: ServiceStatus,
    /// The earlier blocks of a copy are in the archive of its source.
    first_height: Option<Height>,
    /// Where the listings continue.
    listing_height: Option<Height>,
    /// What the current pass of the reads has left. Its end is fixed, since the archive may grow faster than they advance.
    unread_heights: Option<Range<Height>>,
    /// One of each gap that was found, in the order of their next checks.
    missing_heights: VecDeque<Height>,
    /// The gaps that the last round has met.
    pub found_gaps: Vec<Range<Height>>,
    snapshot_check_at: Instant,
    /// Where the reads of a snapshot continue, modulo its number of parts.
    next_part_index: usize,
    /// At most one of each snapshot.
    lost_parts: Vec<SnapshotPart>,
}

impl Scrubber {
    pub fn new(archive: Arc<Archive>, shard: ShardId, status: ServiceStatus) -> Self {
        let (missing_heights, snapshot_check_at) = (VecDeque::new(), Instant::now());
        let scrubber = Self {
            archive,
            shard,
            status,
            first_height: None,
            listing_height: None,
            unread_heights: None,
            missing_heights,
            found_gaps: Vec::new(),
            snapshot_check_at,
            next_part_index: rand::random::<u32>() as usize,
            lost_parts: Vec::new(),
        };
        // An alert on an increase needs the sample before it.
        scrubber.count_losses(0);
        scrubber
    }

    fn count_losses(&self, loss_count: u64) {
        count_losses(&self.status, self.shard, loss_count);
    }

    fn set_gauge(&self, name: &'static str, help: &'static str, value: u64) {
        self.status.set_gauge(name, help, vec![("shard", self.shard.to_string())], value as f64);
    }

    /// Checks some of the blocks below `end_height`, all of which were stored.
    pub fn run_round(&mut self, end_height: Height) -> Result<()> {
        self.found_gaps.clear();
        let result = self.check_blocks(end_height);
        let result =
            result.and(if Instant::now() < self.snapshot_check_at { Ok(()) } else { self.check_snapshot() });
        let height = self.missing_heights.iter().max().map_or(0, |height| height.0);
        self.set_gauge(
            "missing_height",
            "The newest block that is known to be missing or damaged, or 0.",
            height,
        );
        result
    }

    fn read_blocks(&self, height: Height) -> Result<Option<ConfirmedBlocks>> {
        let result = self.archive.get_segments(self.shard).read_blocks(height, &|_| true);
        self.archive.confirm_absence(ignore_damage(result), Option::is_none)
    }

    /// Reads the segment with block `height`, and records a gap if there is none. Returns the height after that segment or
    /// gap, and the size of the blocks.
    fn check_segment(&mut self, height: Height, end_height: Height) -> Result<(Height, usize)> {
        if let Some(ConfirmedBlocks { blocks, .. }) = self.read_blocks(height)? {
            return Ok((height + blocks.len() as u64, blocks.iter().map(Vec::len).sum()));
        }
        let next_height = self.archive.get_segments(self.shard).find_next_start(height)?;
        let last_height = next_height.unwrap_or(end_height).min(end_height) - 1;
        self.found_gaps.push(height..last_height + 1);
        // A shorter segment may start inside a damaged one, so only the last height of a gap is the same from any start.
        if !self.missing_heights.contains(&last_height) && self.missing_heights.len() < MAX_MISSING_HEIGHTS {
            tracing::error!(first_height = %height, %last_height, "blocks are missing or damaged in the archive");
            self.missing_heights.push_back(last_height);
            self.count_losses(1);
            self.snapshot_check_at = Instant::now();
        }
        Ok((last_height + 1, 0))
    }

    fn find_first_height(&mut self) -> Result<Height> {
        if let Some(height) = self.first_height {
            return Ok(height);
        }
        let source = self.archive.open_source()?;
        Ok(*self
            .first_height
            .insert(source.map_or(Height(0), |source| source.get_last_height(self.shard)) + 1))
    }

    fn check_blocks(&mut self, end_height: Height) -> Result<()> {
        let first_height = self.find_first_height()?;
        if end_height <= first_height {
            return Ok(());
        }
        while let Some(&height) = self.missing_heights.front() {
            if self.read_blocks(height)?.is_none() {
                self.missing_heights.rotate_left(1);
                break;
            }
            self.missing_heights.pop_front();
        }
        let choose_height = || Height(rand::random_range(first_height.0..end_height.0));
        let height = self.listing_height.unwrap_or_else(choose_height);
        let (gap_height, mut next_height) =
            self.archive.get_segments(self.shard).find_unlisted_height(height)?;
        if let Some(gap_height) = gap_height.filter(|height| *height < end_height)
            && let (gap_end_height, 0) = self.check_segment(gap_height, end_height)?
        {
            next_height = gap_end_height;
        }
        self.listing_height = Some(if next_height < end_height { next_height } else { first_height });

        let mut heights = self.unread_heights.clone().unwrap_or_else(|| choose_height()..end_height);
        if heights.is_empty() {
            heights = first_height..end_height;
        }
        let (mut read_count, mut round_bytes) = (0, 0);
        while !heights.is_empty() && read_count < MAX_READS_PER_ROUND && round_bytes < TARGET_ROUND_BYTES {
            let (next_height, size_bytes) = match self
                .check_segment(heights.start, end_height.max(heights.end))
            {
                // Only the listing can check such a segment.
                Err(error) if error.is::<OfflineObject>() => {
                    let next_height = self.archive.get_segments(self.shard).find_next_start(heights.start)?;
                    (next_height.unwrap_or(heights.end), 0)
                }
                result => result?,
            };
            (heights.start, read_count, round_bytes) =
                (next_height, read_count + 1, round_bytes + size_bytes);
            self.unread_heights = Some(heights.clone());
        }
        Ok(())
    }

    fn is_part_lost(&self, part: &SnapshotPart) -> Result<bool> {
        Ok(ignore_damage(part.read_bytes(&self.archive).map(Some))?.is_none())
    }

    /// Reads the next parts of `snapshot`, and returns the first that is missing or damaged.
    fn find_lost_part(&mut self, snapshot: &Snapshot) -> Result<Option<SnapshotPart>> {
        let parts = snapshot.list_parts();
        for _ in 0..parts.len().min(MAX_PARTS_PER_SNAPSHOT_CHECK) {
            let part = &parts[self.next_part_index % parts.len()];
            if self.is_part_lost(part)? {
                return Ok(Some(part.clone()));
            }
            self.next_part_index += 1;
        }
        Ok(None)
    }

    /// Returns the newest snapshot that is not known to have lost a part.
    fn find_intact_snapshot(&mut self) -> Result<Option<Snapshot>> {
        for index in (0..self.lost_parts.len()).rev() {
            if !self.is_part_lost(&self.lost_parts[index])? {
                self.lost_parts.swap_remove(index);
            }
        }
        while let Some(snapshot) = self.archive.search_snapshots(&self.lost_parts, &mut Vec::new())? {
            let Some(part) = self.find_lost_part(&snapshot)? else { return Ok(Some(snapshot)) };
            tracing::error!("a part of a snapshot is missing or damaged; `mojave archive verify` names it");
            self.lost_parts.push(part);
            self.count_losses(1);
        }
        Ok(None)
    }

    /// Returns the first readable blocks at or above `height`.
    fn find_readable_blocks(&self, mut height: Height) -> Result<Option<ConfirmedBlocks>> {
        loop {
            match self.read_blocks(height) {
                Ok(None) => {}
                Err(error) if error.is::<OfflineObject>() => {}
                result => return result,
            }
            match self.archive.get_segments(self.shard).find_next_start(height)? {
                Some(next_height) => height = next_height,
                None => return Ok(None),
            }
        }
    }

    pub fn check_snapshot(&mut self) -> Result<()> {
        let snapshot = self.find_intact_snapshot()?;
        let height = snapshot.and_then(|snapshot| Some(snapshot.headers.get(self.shard.index())?.height));
        // A restore by execution needs no block before the last commit.
        let height = height.max(ArchivedInputs::new(&self.archive, self.shard).find_last_height()?);
        let next_blocks = self.find_readable_blocks(height.unwrap_or_default().saturating_add(1))?;
        let next_header =
            next_blocks.map(|segment| BlockHeader::deserialize(&mut segment.blocks[0].as_slice()));
        let now_ms = mojave_network::read_wall_clock() / 1000;
        let age_ms =
            next_header.transpose()?.map_or(0, |header| now_ms.saturating_sub(header.ledger_time_ms));
        self.set_gauge(
            "snapshot_height",
            "The last block in the newest intact snapshot or with an archived commit, or 0.",
            height.unwrap_or_default().0,
        );
        self.set_gauge(
            "snapshot_lag_seconds",
            "The age of the first archived block that is in no snapshot, or 0.",
            age_ms / 1000,
        );
        self.snapshot_check_at = Instant::now() + SNAPSHOT_CHECK_INTERVAL;
        Ok(())
    }
}
