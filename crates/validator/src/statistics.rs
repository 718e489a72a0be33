//! What a validator measures about its commits, for monitoring.

use std::collections::BTreeMap;

use mojave_types::Micros;

/// Commit latencies above this are counted as this.
const MAX_RECORDED_LATENCY_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct Statistics {
    pub state_sync_count: u64,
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
