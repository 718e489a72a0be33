//! When a shard was seen at which height, and from that, how outdated a copy of its log can be.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use mojave_indexer::ShardProgress;
use mojave_types::{BlockHeader, Height};
use tokio::time::Instant;

use super::probe::SAMPLE_INTERVAL;

const MAX_OBSERVATION_COUNT: usize = 600;

/// The quorum reads that returned one header.
struct Observation {
    height: Height,
    ledger_time_ms: u64,
    first_seen_at: Instant,
    /// The start of the last read. Every later block was certified after it.
    last_asked_at: Instant,
    /// Whether the header's time was later than this machine's clock when it was first seen.
    is_ahead_of_clock: bool,
}

/// What the samples show about an index's lag behind one shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Freshness {
    /// The lag is within the tolerance.
    Current,
    /// Its bound exceeds the tolerance, but a new quorum read may show that no block is missing.
    Unconfirmed,
    /// Its bound exceeds the tolerance, and a block is missing or no quorum answers.
    Outdated,
}

#[derive(Default)]
pub struct HeightHistory {
    /// Ascending heights.
    observations: VecDeque<Observation>,
    /// The time of the last sample, if a quorum answered in it.
    sampled_at: Option<Instant>,
}

/// Returns the time since `ledger_time_ms` by this machine's clock, unless that clock is earlier.
pub fn measure_wall_age(ledger_time_ms: u64) -> Option<Duration> {
    SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(Duration::from_millis(ledger_time_ms))
}

impl HeightHistory {
    /// `reply` is the newest header, the time of its arrival and its latency. Returns whether its height is new.
    pub fn record_reply(&mut self, reply: Option<((&BlockHeader, Instant), Duration)>) -> bool {
        self.sampled_at = reply.map(|_| Instant::now());
        let Some(((header, received_at), latency)) = reply else { return false };
        let last_asked_at = received_at - latency;
        if let Some(newest) = self.observations.back_mut().filter(|newest| newest.height == header.height) {
            newest.last_asked_at = last_asked_at;
            return false;
        }
        self.observations.retain(|observation| observation.height < header.height);
        if self.observations.len() == MAX_OBSERVATION_COUNT {
            self.observations.pop_front();
        }
        self.observations.push_back(Observation {
            height: header.height,
            ledger_time_ms: header.ledger_time_ms,
            first_seen_at: received_at,
            last_asked_at,
            is_ahead_of_clock: measure_wall_age(header.ledger_time_ms)
                .is_none_or(|age| age < received_at.elapsed()),
        });
        true
    }

    pub fn has_quorum(&self) -> bool {
        self.sampled_at.is_some_and(|time| time.elapsed() < 2 * SAMPLE_INTERVAL)
    }

    /// Only the age of the first header depends on this machine's wall clock.
    fn measure_age(&self, index: usize) -> Option<Duration> {
        let observation = self.observations.get(index)?;
        let wall_age = measure_wall_age(observation.ledger_time_ms).filter(|_| index == 0);
        Some(observation.first_seen_at.elapsed().max(wall_age.unwrap_or_default()))
    }

    pub fn get_block_age(&self) -> Option<Duration> {
        self.measure_age(self.observations.len().checked_sub(1)?)
    }

    pub fn has_seen_at_most(&self, height: Height) -> bool {
        self.observations.front().is_some_and(|oldest| oldest.height <= height)
    }

    /// Returns the age of the oldest known block above `height`.
    pub fn measure_age_above(&self, height: Height) -> Duration {
        self.measure_age(self.observations.partition_point(|observation| observation.height <= height))
            .unwrap_or_default()
    }

    pub fn classify_index(&self, indexed: &ShardProgress, tolerance: Duration) -> Freshness {
        if self.measure_lag(indexed) <= tolerance {
            Freshness::Current
        } else if self.may_be_newest(indexed.height) {
            Freshness::Unconfirmed
        } else {
            Freshness::Outdated
        }
    }

    /// Returns whether a quorum answers and has shown no block above `height`.
    fn may_be_newest(&self, height: Height) -> bool {
        self.has_quorum() && self.observations.back().is_some_and(|newest| newest.height <= height)
    }

    /// Returns an upper bound of the age of the block after `indexed`, which may exist although no read has shown it.
    ///
    /// That block is younger than `indexed`, and younger than the last quorum read that did not show it.
    pub fn measure_lag(&self, indexed: &ShardProgress) -> Duration {
        let index = self.observations.partition_point(|observation| observation.height <= indexed.height);
        let (earlier, later) =
            (index.checked_sub(1).map(|index| &self.observations[index]), self.observations.get(index));
        let read_age = earlier.map_or(Duration::MAX, |earlier| earlier.last_asked_at.elapsed());
        // Such a ledger time may stand still, and makes `indexed` seem younger than it is.
        if earlier.is_some_and(|earlier| {
            earlier.is_ahead_of_clock || later.is_some_and(|later| later.is_ahead_of_clock)
        }) {
            return read_age;
        }
        // Unlike the wall age, this one is right on a machine whose clock is slow.
        let ledger_age = later.map_or(Duration::ZERO, |later| {
            let difference_ms = later.ledger_time_ms.saturating_sub(indexed.ledger_time_ms);
            later.first_seen_at.elapsed() + Duration::from_millis(difference_ms)
        });
        let wall_age = measure_wall_age(indexed.ledger_time_ms).or(measure_wall_age(0)).unwrap_or_default();
        wall_age.max(ledger_age).min(read_age)
    }
}
