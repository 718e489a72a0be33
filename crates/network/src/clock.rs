//! The time that the shells pass to the protocol code: a monotonic clock for timers, and its offset from the wall clock.

use std::time::{Instant, SystemTime};

use mojave_types::Micros;

/// A smaller change of the offset is ignored.
const MIN_OFFSET_CHANGE: Micros = 10_000;

/// The wall clock at creation plus monotonic time, so it never decreases. It does not follow a step of the wall clock,
/// so a timestamp needs [`ClockOffset`] or [`read_wall_clock`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    wall_time_at_start: Micros,
    start: Instant,
}

impl Clock {
    pub fn new() -> Self {
        Self { wall_time_at_start: read_wall_clock(), start: Instant::now() }
    }

    pub fn now(&self) -> Micros {
        self.wall_time_at_start + self.start.elapsed().as_micros() as Micros
    }
}

impl Default for Clock {
    fn default() -> Self {
        Self::new()
    }
}

/// The wall clock minus a [`Clock`], in microseconds. It changes when the time is set or the machine is suspended.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockOffset(i64);

impl ClockOffset {
    /// Returns the new offset if it has changed. `now` is a recent reading of `clock`.
    pub fn poll_change(&mut self, clock: &Clock, now: Micros) -> Option<i64> {
        let wall_time = read_wall_clock();
        let offset = wall_time as i64 - now as i64;
        // If the thread was preempted between the two readings, the next call decides.
        let has_changed = offset.abs_diff(self.0) >= MIN_OFFSET_CHANGE
            && clock.now().saturating_sub(now) < MIN_OFFSET_CHANGE / 4;
        has_changed.then(|| {
            self.0 = offset;
            offset
        })
    }
}

pub fn read_wall_clock() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as Micros)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn correction_of_the_wall_clock_is_reported_once_in_either_direction() {
        for expected_offset in [3 * 3_600_000_000_i64, -48 * 3_600_000_000] {
            let mut clock = Clock::new();
            clock.wall_time_at_start = clock.wall_time_at_start.wrapping_add_signed(-expected_offset);
            let mut offset = ClockOffset::default();
            let changes: Vec<_> = (0..1000).filter_map(|_| offset.poll_change(&clock, clock.now())).collect();
            assert!(
                matches!(changes[..], [change] if change.abs_diff(expected_offset) < 60_000_000),
                "{changes:?}"
            );
        }
    }
}
