//! Fills the gaps of the archive from validators that still have those blocks. No backlog names a block that its validator
//! has confirmed, or any block of a validator without an archive.
//!
//! A request may wait for its timeout, so this has its own thread and connections.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use mojave_types::{Height, ValidatorId};

use super::block_repairs::repair_blocks;
use super::committee::Committee;
use super::shard::ShardContext;
use crate::objects::OfflineObject;

/// A round lists one group of segments, and retries one gap.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A gap may be permanent, and each validator searches the archive for a block that it lacks.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);
/// Beyond it, the gap with the lowest heights is dropped.
const MAX_GAP_COUNT: usize = 1024;

struct RetryTimer {
    due_at: Instant,
    delay: Duration,
}

struct Gap {
    first_height: Height,
    /// A validator has a timer only while it is reachable, so one that returns is asked after `MIN_RETRY_DELAY`.
    timers: BTreeMap<ValidatorId, RetryTimer>,
}

impl Gap {
    /// Keeps a timer for each of `reachable`, and returns the earliest deadline.
    fn update_timers(&mut self, reachable: &BTreeSet<ValidatorId>, now: Instant) -> Option<Instant> {
        self.timers.retain(|id, _| reachable.contains(id));
        for id in reachable {
            self.timers
                .entry(*id)
                .or_insert(RetryTimer { due_at: now + MIN_RETRY_DELAY, delay: MIN_RETRY_DELAY });
        }
        self.timers.values().map(|timer| timer.due_at).min()
    }

    /// Restarts the timers that are due at `now`, and returns their validators.
    fn restart_due_timers(&mut self, now: Instant) -> Vec<ValidatorId> {
        let restart_timer = |(id, timer): (&ValidatorId, &mut RetryTimer)| {
            *timer = RetryTimer { due_at: now + timer.delay, delay: (2 * timer.delay).min(MAX_RETRY_DELAY) };
            *id
        };
        self.timers.iter_mut().filter(|(_, timer)| timer.due_at <= now).map(restart_timer).collect()
    }
}

pub struct GapRepairs {
    context: Arc<ShardContext>,
    committee: Committee,
    /// Heights that may have gaps. The last range is listed first and from its end, since validators delete old blocks.
    unlisted_ranges: Vec<Range<Height>>,
    /// By the height after each.
    gaps: BTreeMap<Height, Gap>,
}

impl GapRepairs {
    pub fn new(context: Arc<ShardContext>, committee: Committee) -> Self {
        Self { context, committee, unlisted_ranges: Vec::new(), gaps: BTreeMap::new() }
    }

    pub fn run_round(&mut self) -> Result<()> {
        self.committee.receive_replies(ROUND_INTERVAL, |_, _| None::<()>)?;
        // One failure must not block the other work.
        self.receive_unchecked_ranges().and(self.list_next_group()).and(self.retry_next_gap())
    }

    /// Records the gap at `heights.start`, if there is one. Returns the first height that may be in another gap.
    fn record_gap(&mut self, heights: Range<Height>) -> Result<Height> {
        if let Some((end_height, gap)) = self.gaps.range(heights.start.saturating_add(1)..).next()
            && gap.first_height <= heights.start
        {
            return Ok(*end_height);
        }
        let segments = self.context.get_segments();
        let is_stored = |height| match segments.read_header_hash(height) {
            Err(error) if error.is::<OfflineObject>() => Ok(true),
            result => result.map(|hash| hash.is_some()),
        };
        if heights.is_empty() || is_stored(heights.start)? {
            return Ok(heights.start);
        }
        let end_height = segments.find_next_start(heights.start)?.unwrap_or(heights.end);
        self.gaps.insert(end_height, Gap { first_height: heights.start, timers: BTreeMap::new() });
        if self.gaps.len() > MAX_GAP_COUNT {
            self.gaps.pop_first();
        }
        Ok(end_height)
    }

    /// Reads the first block of each range, since a listing does not show a damaged segment.
    fn receive_unchecked_ranges(&mut self) -> Result<()> {
        while let Some(heights) = self.context.pop_unchecked_range() {
            let result = self.record_gap(heights.clone());
            let next_height = result.inspect_err(|_| self.context.add_unchecked_range(heights.clone()))?;
            self.unlisted_ranges.push(next_height..heights.end);
        }
        Ok(())
    }

    fn list_next_group(&mut self) -> Result<()> {
        self.unlisted_ranges.retain(|heights| !heights.is_empty());
        let Some(heights) = self.unlisted_ranges.last().cloned() else { return Ok(()) };
        let (gap_heights, first_height) = self.context.get_segments().list_last_gaps(heights.clone())?;
        for height in gap_heights {
            self.record_gap(height..heights.end)?;
        }
        self.unlisted_ranges.pop();
        self.unlisted_ranges.push(heights.start..first_height);
        Ok(())
    }

    fn retry_next_gap(&mut self) -> Result<()> {
        let (reachable, now) = (self.context.lock_reachable_validators().clone(), Instant::now());
        let due_gaps = self.gaps.iter_mut().filter_map(|(end_height, gap)| {
            Some((gap.update_timers(&reachable, now).filter(|due_at| *due_at <= now)?, *end_height, gap))
        });
        let Some((_, end_height, gap)) = due_gaps.rev().min_by_key(|(due_at, ..)| *due_at) else {
            return Ok(());
        };
        let (first_height, sources) = (gap.first_height, gap.restart_due_timers(now));
        let result = self.repair_gap(first_height..end_height, sources);
        // An error does not show that the validators lack the blocks, so it must not increase their delays.
        if result.is_err()
            && let Some(gap) = self.gaps.get_mut(&end_height)
        {
            gap.timers.clear();
        }
        result
    }

    fn repair_gap(&mut self, heights: Range<Height>, sources: Vec<ValidatorId>) -> Result<()> {
        let Range { start: first_height, end: end_height } = heights;
        // A repair of a backlog, another archiver or the operator may have stored some of its blocks.
        let segments = self.context.get_segments();
        let mut has_changed = segments.read_header_hash(first_height)?.is_some()
            || segments.find_next_start(first_height)?.is_some_and(|height| height < end_height);
        let mut result = Ok(());
        for source in sources {
            if !has_changed {
                let stored = self.store_blocks_from(source, first_height..end_height);
                result = result.and(stored.map(|is_stored| has_changed = is_stored));
            }
        }
        if has_changed {
            self.gaps.remove(&end_height);
            self.context.add_unchecked_range(first_height..end_height);
        }
        result
    }

    /// Repairs from the first of `heights` that `source` has. Returns whether that has stored a block.
    fn store_blocks_from(&mut self, source: ValidatorId, heights: Range<Height>) -> Result<bool> {
        let height = self.committee.find_first_block(source, heights.start)?;
        let Some(height) = height.filter(|height| heights.contains(height)) else { return Ok(false) };
        Ok(repair_blocks(&self.context, &mut self.committee, source, height)? > height)
    }
}
