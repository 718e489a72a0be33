//! Rate limits, timers, exponential backoff and delay estimates. They receive the time as an argument.

mod delay;
mod timers;

use std::collections::BTreeMap;

pub use self::delay::*;
pub use self::timers::*;
use mojave_types::Micros;

/// Keeps a timeout of zero from repeating without any time passing.
const MIN_BACKOFF: Micros = 1000;
pub(crate) const NANOS_PER_MICROSECOND: u64 = 1000;

/// Returns `base` doubled `doubling_count` times, at most `limit`.
pub fn compute_backoff(base: Micros, doubling_count: impl Into<u32>, limit: Micros) -> Micros {
    base.max(MIN_BACKOFF).saturating_mul(1 << doubling_count.into().min(32)).min(limit)
}

/// A token bucket. Work may start while there is credit and is charged afterwards, so its cost need not be known
/// in advance.
#[derive(Clone, Copy, Debug)]
pub struct RateLimiter {
    units_per_s: u64,
    burst_ns: u64,
    /// The time at which everything spent so far is repaid.
    repaid_at_ns: u64,
}

impl RateLimiter {
    /// Allows `units_per_s` on average, and has credit until it is more than `burst_units` ahead of that rate.
    pub const fn new(units_per_s: u64, burst_units: u64) -> Self {
        let units_per_s = if units_per_s == 0 { 1 } else { units_per_s };
        Self { units_per_s, burst_ns: compute_duration_ns(burst_units, units_per_s), repaid_at_ns: 0 }
    }

    /// Changes the rate of later charges. The burst keeps its duration.
    pub fn set_rate(&mut self, units_per_s: u64) {
        self.units_per_s = units_per_s.max(1);
    }

    /// Returns the time from which there is credit.
    pub fn get_credit_time(&self) -> Micros {
        self.repaid_at_ns.saturating_sub(self.burst_ns).div_ceil(NANOS_PER_MICROSECOND)
    }

    pub fn has_credit(&self, now: Micros) -> bool {
        self.get_credit_time() <= now
    }

    /// Returns the time that it takes from `now` to repay everything spent.
    pub fn get_debt(&self, now: Micros) -> Micros {
        self.repaid_at_ns.div_ceil(NANOS_PER_MICROSECOND).saturating_sub(now)
    }

    pub fn spend(&mut self, units: u64, now: Micros) {
        let start_ns = self.repaid_at_ns.max(now.saturating_mul(NANOS_PER_MICROSECOND));
        self.repaid_at_ns = start_ns.saturating_add(compute_duration_ns(units, self.units_per_s));
    }

    /// Spends `units` if there is credit, and returns whether there was.
    pub fn try_spend(&mut self, units: u64, now: Micros) -> bool {
        let has_credit = self.has_credit(now);
        if has_credit {
            self.spend(units, now);
        }
        has_credit
    }
}

pub(crate) const fn compute_duration_ns(units: u64, units_per_s: u64) -> u64 {
    units.saturating_mul(1_000_000_000) / units_per_s
}

/// One [`RateLimiter`] per sender. A sender without debt takes no memory for long.
#[derive(Clone, Debug)]
pub struct RateLimiters<K> {
    initial: RateLimiter,
    limiters: BTreeMap<K, RateLimiter>,
    /// The number of `limiters` at which those without debt are removed.
    pruning_threshold: usize,
}

impl<K: Ord> RateLimiters<K> {
    pub const fn new(units_per_s: u64, burst_units: u64) -> Self {
        Self {
            initial: RateLimiter::new(units_per_s, burst_units),
            limiters: BTreeMap::new(),
            pruning_threshold: 0,
        }
    }

    pub fn get_limiter(&self, sender: &K) -> &RateLimiter {
        self.limiters.get(sender).unwrap_or(&self.initial)
    }

    pub fn has_credit(&self, sender: &K, now: Micros) -> bool {
        self.get_limiter(sender).has_credit(now)
    }

    pub fn spend(&mut self, sender: K, units: u64, now: Micros) {
        self.get_or_insert(sender, now).spend(units, now);
    }

    /// Spends `units` if `sender` has credit, and returns whether it had.
    pub fn try_spend(&mut self, sender: K, units: u64, now: Micros) -> bool {
        self.get_or_insert(sender, now).try_spend(units, now)
    }

    fn get_or_insert(&mut self, sender: K, now: Micros) -> &mut RateLimiter {
        if self.limiters.len() >= self.pruning_threshold {
            self.limiters.retain(|_, limiter| limiter.get_debt(now) > 0);
            self.pruning_threshold = (2 * self.limiters.len()).max(64);
        }
        self.limiters.entry(sender).or_insert(self.initial)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Micros = 1_800_000_000_000_000;

    #[test]
    fn limiter_allows_the_burst_and_then_the_rate() {
        let mut limiter = RateLimiter::new(100, 10);
        let mut count_allowed = |now| (0..1000).filter(|_| limiter.try_spend(1, now)).count();
        assert_eq!([0, 50_000, 60_000_000].map(|elapsed| count_allowed(START + elapsed)), [11, 5, 11]);
    }

    #[test]
    fn senders_are_independent_and_those_without_debt_are_removed() {
        let mut limiters = RateLimiters::new(1000, 0);
        limiters.spend(0, u64::MAX, START);
        assert!((1..10_000).all(|sender| limiters.try_spend(sender, 1, START + sender * 1000)));
        assert!(limiters.limiters.len() <= 64 && !limiters.has_credit(&0, START + 10_000_000));
    }

    #[test]
    fn backoff_doubles_up_to_the_limit() {
        assert_eq!([0_u32, 1, 3, 200].map(|count| compute_backoff(0, count, 5000)), [1000, 2000, 5000, 5000]);
    }
}
