//! Bounds the messages that timeouts add, so that a late server does not get more load for being late.

use mojave_types::{Micros, RateLimiter};

/// This many answers pay for one retry.
const ANSWERS_PER_RETRY: u64 = 8;
/// The most retries that answers can pay for in advance.
const MAX_SAVED_RETRY_COUNT: u64 = 1024;
/// The retries that need no answers.
const MIN_RETRIES_PER_S: u64 = 100;
const MIN_RETRY_BURST: u64 = 64;

pub struct RetryBudget {
    answer_count: u64,
    min_rate: RateLimiter,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { answer_count: 0, min_rate: RateLimiter::new(MIN_RETRIES_PER_S, MIN_RETRY_BURST) }
    }
}

impl RetryBudget {
    pub fn record_answer(&mut self) {
        self.answer_count = (self.answer_count + 1).min(MAX_SAVED_RETRY_COUNT * ANSWERS_PER_RETRY);
    }

    /// Returns whether a retry may be sent, and if so charges it.
    pub fn try_spend(&mut self, now: Micros) -> bool {
        let Some(remaining_count) = self.answer_count.checked_sub(ANSWERS_PER_RETRY) else {
            return self.try_spend_min_rate(now);
        };
        self.answer_count = remaining_count;
        true
    }

    /// Like [`Self::try_spend`], for a server that has stopped answering. Its earlier answers pay for nothing.
    pub fn try_spend_min_rate(&mut self, now: Micros) -> bool {
        self.min_rate.try_spend(1, now)
    }
}
