//! The timers of the protocol crates. None reads a clock: a shell polls at the earliest deadline, and passes the time.

use std::time::Duration;

use super::compute_backoff;
use mojave_types::Micros;

/// The earliest time at which a component has asked to be polled. Each poll clears it, and the components ask again, so
/// no timer is ever cancelled.
#[derive(Clone, Copy, Debug, Default)]
pub struct TimerTable(Option<Micros>);

impl TimerTable {
    pub fn get_earliest(self) -> Option<Micros> {
        self.0
    }

    pub fn is_due(self, now: Micros) -> bool {
        self.0.is_some_and(|deadline| deadline <= now)
    }

    pub fn clear(&mut self) {
        self.0 = None;
    }

    #[inline]
    pub fn schedule_poll(&mut self, deadline: Option<Micros>) {
        self.0 = self.0.into_iter().chain(deadline).min();
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for then.
    #[inline]
    pub fn poll_deadline(&mut self, deadline: Micros, now: Micros) -> bool {
        self.schedule_poll(Some(deadline).filter(|deadline| *deadline > now));
        deadline <= now
    }

    /// Like [`RetryTimer::poll_expiry`], and schedules a poll for the next expiry.
    pub fn poll_retry(&mut self, timer: &mut RetryTimer, backoff: Backoff, now: Micros) -> bool {
        let has_expired = timer.poll_expiry(backoff, now);
        self.schedule_poll(timer.deadline);
        has_expired
    }
}

/// The timeouts of consecutive attempts. The first is at least a millisecond, so that time passes between two.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    initial: Duration,
    limit: Duration,
    attempts_per_doubling: u32,
    /// The further attempts that have the initial timeout.
    extra_attempt_count: u32,
}

impl Backoff {
    /// Returns timeouts that double after each attempt, up to `limit`.
    pub const fn new(initial: Duration, limit: Duration) -> Self {
        Self { initial, limit, attempts_per_doubling: 1, extra_attempt_count: 0 }
    }

    /// Returns timeouts that double `max_doubling_count` times.
    pub fn with_max_doublings(initial: Duration, max_doubling_count: u32) -> Self {
        let limit = compute_backoff(count_microseconds(initial), max_doubling_count, Micros::MAX);
        Self::new(initial, Duration::from_micros(limit))
    }

    pub const fn with_attempts_per_doubling(self, attempts_per_doubling: u32) -> Self {
        Self { attempts_per_doubling, ..self }
    }

    pub const fn with_extra_attempts(self, extra_attempt_count: u32) -> Self {
        Self { extra_attempt_count, ..self }
    }

    /// Returns when an attempt times out that starts at `now`, after `attempt_count` others.
    pub fn compute_expiry(self, attempt_count: u32, now: Micros) -> Micros {
        let doubling_count =
            attempt_count.saturating_sub(self.extra_attempt_count) / self.attempts_per_doubling;
        let [initial, limit] = [self.initial, self.limit].map(count_microseconds);
        now.saturating_add(compute_backoff(initial, doubling_count, limit))
    }
}

fn count_microseconds(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(Micros::MAX)
}

/// Returns the time `duration` after `time`.
pub fn add_duration(time: Micros, duration: Duration) -> Micros {
    time.saturating_add(count_microseconds(duration))
}

/// Repeats an attempt with backoff. The default is a stopped timer.
#[derive(Clone, Copy, Debug, Default)]
pub struct RetryTimer {
    pub deadline: Option<Micros>,
    /// How often it was started since it was created.
    pub attempt_count: u32,
}

impl RetryTimer {
    pub fn fire_at(deadline: Micros) -> Self {
        Self { deadline: Some(deadline), attempt_count: 0 }
    }

    pub fn is_due(&self, now: Micros) -> bool {
        self.deadline.is_some_and(|deadline| deadline <= now)
    }

    pub fn start_attempt(&mut self, backoff: Backoff, now: Micros) {
        self.deadline = Some(backoff.compute_expiry(self.attempt_count, now));
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    /// Returns whether the timer has expired, and then starts the next attempt. It starts a stopped timer.
    pub fn poll_expiry(&mut self, backoff: Backoff, now: Micros) -> bool {
        let has_expired = self.is_due(now);
        if has_expired || self.deadline.is_none() {
            self.start_attempt(backoff, now);
        }
        has_expired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first timeouts in milliseconds of a timer that is polled whenever its table says so.
    fn list_timeouts_ms(backoff: Backoff) -> [u64; 6] {
        let (mut table, mut timer, mut now) = (TimerTable::default(), RetryTimer::default(), 0);
        assert!(!table.poll_retry(&mut timer, backoff, now));
        [(); 6].map(|()| {
            let deadline = table.get_earliest().unwrap();
            assert!(!table.is_due(deadline - 1) && !timer.poll_expiry(backoff, deadline - 1));
            table.clear();
            assert!(table.poll_retry(&mut timer, backoff, deadline));
            (deadline - std::mem::replace(&mut now, deadline)) / 1000
        })
    }

    #[test]
    fn timeouts_follow_the_backoff() {
        let backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(50));
        assert_eq!(list_timeouts_ms(backoff), [10, 20, 40, 50, 50, 50]);
        assert_eq!(list_timeouts_ms(backoff.with_attempts_per_doubling(2)), [10, 10, 20, 20, 40, 40]);
        assert_eq!(list_timeouts_ms(backoff.with_extra_attempts(1)), [10, 10, 20, 40, 50, 50]);
        assert_eq!(list_timeouts_ms(Backoff::with_max_doublings(Duration::ZERO, 2)), [1, 2, 4, 4, 4, 4]);
    }

    #[test]
    fn table_keeps_the_earliest_future_deadline() {
        let mut table = TimerTable::default();
        assert_eq!([30, 10, 20].map(|deadline| table.poll_deadline(deadline, 10)), [false, true, false]);
        assert_eq!(table.get_earliest(), Some(20));
    }
}
