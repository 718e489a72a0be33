//! Estimates how long the backlog of an outage or an overload lasts.

/// It lasts as long as its cause did, within these limits.
const MIN_DURATION_MS: u64 = 5000;
const MAX_DURATION_MS: u64 = 120_000;

#[derive(Clone, Copy, Default)]
pub struct Backlog {
    cause_started_at_ms: u64,
    ends_at_ms: u64,
}

impl Backlog {
    /// Notes that work could not be done from `started_at_ms` to `now_ms`. Causes that the backlog spans count as one.
    pub fn record_cause(&mut self, started_at_ms: u64, now_ms: u64) {
        if !self.is_present(started_at_ms) {
            self.cause_started_at_ms = started_at_ms;
        }
        let duration_ms = now_ms.saturating_sub(self.cause_started_at_ms.min(started_at_ms));
        self.ends_at_ms = now_ms + duration_ms.clamp(MIN_DURATION_MS, MAX_DURATION_MS);
    }

    pub fn is_present(&self, now_ms: u64) -> bool {
        now_ms < self.ends_at_ms
    }
}
