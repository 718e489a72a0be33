//! What a validator measures about itself: for monitoring, and to scale its relay timeouts.

use std::collections::BTreeMap;

use mojave_types::Micros;

use crate::Tuning;

/// Commit latencies above this are counted as this.
const MAX_RECORDED_LATENCY_MS: u64 = 60_000;

/// A moving average of the time from proposing a batch to its commit, about three one-way delays.
#[derive(Clone, Copy)]
pub(crate) struct CommitTime {
    average: Micros,
    bounds: (Micros, Micros),
}

impl CommitTime {
    pub fn new(tuning: &Tuning) -> Self {
        let bounds = tuning.commit_time_bounds;
        Self { average: 100_000.clamp(bounds.0, bounds.1), bounds }
    }

    pub fn record(&mut self, sample: Micros) {
        self.average =
            (self.average - self.average / 8).saturating_add(sample.clamp(self.bounds.0, self.bounds.1) / 8);
    }

    /// How long a backup waits to see the primary's proposal: one round and one delay, with a margin.
    pub fn get_backup_delay(self) -> Micros {
        self.average
    }

    /// How long a proposed item may take to be executed.
    pub fn get_execution_timeout(self) -> Micros {
        self.average.saturating_mul(3)
    }

    /// How long an acknowledgement may take on reverse traffic: a hop in each direction, with a margin.
    pub fn get_acknowledgement_timeout(self) -> Micros {
        self.average.saturating_mul(6)
    }

    /// How long one validator has to repair a channel before the next one tries.
    pub fn get_turn_delay(self) -> Micros {
        self.average.saturating_mul(2)
    }
}

#[derive(Default)]
pub(crate) struct Statistics {
    pub executed_entry_count: u64,
    pub overloaded_refusal_count: u64,
    commit_latency_counts: BTreeMap<u32, u64>,
    /// Since when requests have been pending without a new certified block.
    waiting_since: Option<Micros>,
    max_commit_gap: Micros,
}

impl Statistics {
    pub fn record_commit_latency(&mut self, latency: Micros) {
        let latency_ms = latency.div_ceil(1000).min(MAX_RECORDED_LATENCY_MS);
        // Above one second, a resolution of 64 ms keeps the histogram small.
        let rounded_ms = if latency_ms > 1000 { latency_ms.next_multiple_of(64) } else { latency_ms };
        *self.commit_latency_counts.entry(rounded_ms as u32).or_default() += 1;
    }

    pub fn list_commit_latencies(&self) -> Vec<(u32, u64)> {
        self.commit_latency_counts.iter().map(|(latency_ms, count)| (*latency_ms, *count)).collect()
    }

    pub fn record_progress(&mut self, has_new_certificate: bool, is_waiting: bool, now: Micros) {
        if let Some(since) = self.waiting_since.take_if(|_| has_new_certificate || !is_waiting) {
            self.max_commit_gap = self.max_commit_gap.max(now.saturating_sub(since));
        }
        if is_waiting {
            self.waiting_since.get_or_insert(now);
        }
    }

    pub fn get_max_commit_gap_ms(&self, now: Micros) -> u64 {
        self.max_commit_gap.max(self.waiting_since.map_or(0, |since| now.saturating_sub(since))) / 1000
    }
}
