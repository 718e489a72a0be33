//! One shard's recent past.

use std::collections::VecDeque;
use std::time::Duration;

use mojave_types::{BlockHeader, Height};
use tokio::time::Instant;

use super::heights::{HeightHistory, measure_wall_age};
use super::sample::{ShardSample, find_median};

/// Ten minutes of samples.
const MAX_SAMPLE_COUNT: usize = 600;
const RECENT_SAMPLE_COUNT: usize = 4;
const MAX_TREND_POINT_COUNT: usize = 120;

#[derive(Default)]
pub struct ShardTimeline {
    /// Entries per second, oldest first.
    rates: VecDeque<u64>,
    pub heights: HeightHistory,
    /// Since when the shard has had pending requests at its newest height.
    waiting_since: Option<Instant>,
    /// The archived height, and since when it has stood still below the certified one.
    archive_stall: Option<(Height, Instant)>,
    /// A block that precedes `heights`, and was the oldest that the archive lacked when it was fetched.
    pub unarchived_header: Option<BlockHeader>,
}

impl ShardTimeline {
    pub fn record_sample(&mut self, sample: &ShardSample) {
        if self.rates.len() == MAX_SAMPLE_COUNT {
            self.rates.pop_front();
        }
        self.rates.push_back(sample.compute_entries_per_s().unwrap_or(0));
        self.record_header(sample);
        let has_pending =
            find_median(sample.list_statuses().map(|status| status.pending_request_count)) > Some(0);
        self.waiting_since = has_pending.then(|| self.waiting_since.unwrap_or_else(Instant::now));
        let certified = find_median(sample.list_statuses().map(|status| status.certified_height.0));
        let archived = sample.find_archived_height().filter(|height| Some(height.0) < certified);
        let stall = self.archive_stall.filter(|(height, _)| Some(*height) == archived);
        self.archive_stall = stall.or(archived.map(|height| (height, Instant::now())));
    }

    /// Returns a lower bound of the age of the block after `archived`.
    pub fn measure_archive_lag(&self, archived: Height) -> Duration {
        let stall = self.archive_stall.filter(|(height, _)| *height == archived);
        let header = self.unarchived_header.as_ref().filter(|header| header.height > archived);
        self.heights
            .measure_age_above(archived)
            .max(stall.map(|(_, since)| since.elapsed()).unwrap_or_default())
            .max(header.and_then(|header| measure_wall_age(header.ledger_time_ms)).unwrap_or_default())
    }

    /// Returns whether [`Self::measure_archive_lag`] knows the age of the block after `archived`.
    pub fn is_archive_lag_exact(&self, archived: Height) -> bool {
        self.heights.has_seen_at_most(archived)
            || self.unarchived_header.as_ref().is_some_and(|header| header.height.0 - 1 == archived.0)
    }

    pub fn record_header(&mut self, sample: &ShardSample) {
        if self
            .heights
            .record_reply(sample.header.as_ref().zip(sample.header_received_at).zip(sample.header_latency))
        {
            self.waiting_since = None;
        }
    }

    /// Without recent entries, a shard's load report is about work from before it went idle.
    pub fn has_recent_entries(&self) -> bool {
        self.rates.iter().rev().take(RECENT_SAMPLE_COUNT).any(|rate| *rate > 0)
    }

    pub fn get_block_age(&self) -> Option<Duration> {
        self.heights.get_block_age()
    }

    pub fn get_waiting_time(&self) -> Option<Duration> {
        self.waiting_since.map(|since| since.elapsed())
    }

    pub fn get_sample_count(&self) -> usize {
        self.rates.len()
    }

    /// Returns the peak rate of each of a bounded number of equal intervals.
    pub fn build_trend(&self) -> Vec<u64> {
        let rates = Vec::from(self.rates.clone());
        let chunks = rates.chunks(rates.len().div_ceil(MAX_TREND_POINT_COUNT).max(1));
        chunks.filter_map(|chunk| chunk.iter().max().copied()).collect()
    }
}
