//! The time that the shells pass to the protocol code.

use std::time::{Instant, SystemTime};

use mojave_types::Micros;

/// The wall clock at creation plus monotonic time, so it never decreases.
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

pub fn read_wall_clock() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as Micros)
}
