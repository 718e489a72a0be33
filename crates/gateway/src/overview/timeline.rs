//! One shard's recent past.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use mojave_types::{BlockHeader, Height};
use tokio::time::Instant;

use super::sample::{ShardSample, find_median};

/// Ten minutes of samples.
const MAX_SAMPLE_COUNT: usize = 600;
const RECENT_SAMPLE_COUNT: usize = 4;
const MAX_TREND_POINT_COUNT: usize = 120;

#[derive(Default)]
pub struct ShardTimeline {
    /// Entries per second, oldest first.
    rates: VecDeque<u64>,
    /// Ascending heights, each with the time at which it was first seen.
    heights: VecDeque<(Height, Instant)>,
    /// Since when the shard has had pending requests at its newest height.
    waiting_since: Option<Instant>,
}

impl ShardTimeline {
    pub fn record_sample(&mut self, sample: &ShardSample) {
        if self.rates.len() == MAX_SAMPLE_COUNT {
            self.rates.pop_front();
        }
        self.rates.push_back(sample.compute_entries_per_s().unwrap_or(0));
        sample.header.iter().for_each(|header| self.record_header(header));
        let has_pending =
            find_median(sample.list_statuses().map(|status| status.pending_request_count)) > Some(0);
        self.waiting_since = has_pending.then(|| self.waiting_since.unwrap_or_else(Instant::now));
    }

    /// Only the age of the first header depends on this machine's wall clock.
    pub fn record_header(&mut self, header: &BlockHeader) {
        let now = Instant::now();
        let age = match self.heights.back() {
            Some((height, _)) if *height == header.height => return,
            Some(_) => Duration::ZERO,
            None => {
                let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
                wall_time.saturating_sub(Duration::from_millis(header.ledger_time_ms))
            }
        };
        self.heights.retain(|(height, _)| *height < header.height);
        if self.heights.len() == MAX_SAMPLE_COUNT {
            self.heights.pop_front();
        }
        self.heights.push_back((header.height, now.checked_sub(age).unwrap_or(now)));
        self.waiting_since = None;
    }

    /// Without recent entries, a shard's load report is about work from before it went idle.
    pub fn has_recent_entries(&self) -> bool {
        self.rates.iter().rev().take(RECENT_SAMPLE_COUNT).any(|rate| *rate > 0)
    }

    pub fn get_block_age(&self) -> Option<Duration> {
        self.heights.back().map(|(_, seen_at)| seen_at.elapsed())
    }

    pub fn get_waiting_time(&self) -> Option<Duration> {
        self.waiting_since.map(|since| since.elapsed())
    }

    /// Returns a lower bound of the age of the block after `height`.
    pub fn measure_lag(&self, height: Height) -> Duration {
        let index = self.heights.partition_point(|(seen, _)| *seen <= height);
        self.heights.get(index).map_or(Duration::ZERO, |(_, seen_at)| seen_at.elapsed())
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
