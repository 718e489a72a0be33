//! How much time and CPU a table's writer spends to keep the disk free for log syncs, which wait behind whatever else
//! the device has queued. See `journal/disk-contention.md`.

use std::time::Duration;

use mojave_types::storage::WriteClass;

/// A shorter wait means that there was nothing to write.
const MIN_WAIT: Duration = Duration::from_micros(300);
/// Ten validators that flush together then take a third of the time of a disk that they share.
const DEFERRABLE_PAUSE_FACTOR: u32 = 30;
/// A flush pauses for at most the time since the previous one divided by this, so it keeps up with any load.
const INTERVAL_DIVISOR: u32 = 3;
const MAX_DEFERRAL: Duration = Duration::from_secs(5);
/// A shard that flushes more often than this is too busy to compress.
const MIN_COMPRESSING_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Clone, Copy)]
pub struct Pacing {
    pause_factor: u32,
    remaining_pause: Duration,
    pub is_compressed: bool,
}

impl Pacing {
    pub const PROMPT: Self = Self { pause_factor: 1, remaining_pause: Duration::MAX, is_compressed: false };

    /// `flush_interval` is the time since the previous deferrable write began.
    pub fn new(class: WriteClass, flush_interval: Duration) -> Self {
        match class {
            WriteClass::Prompt => Self::PROMPT,
            WriteClass::Bulk => Self { is_compressed: true, ..Self::PROMPT },
            WriteClass::Deferrable => Self {
                pause_factor: DEFERRABLE_PAUSE_FACTOR,
                remaining_pause: MAX_DEFERRAL.min(flush_interval / INTERVAL_DIVISOR),
                is_compressed: flush_interval >= MIN_COMPRESSING_INTERVAL,
            },
        }
    }

    /// Returns how long to pause after the disk took `wait` for one piece of the table.
    pub fn take_pause(&mut self, wait: Duration) -> Duration {
        let factor = if wait < MIN_WAIT { 0 } else { self.pause_factor };
        let pause = wait.saturating_mul(factor).min(self.remaining_pause);
        self.remaining_pause -= pause;
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_of_a_flush_follow_the_disk_and_end_at_a_third_of_its_interval() {
        let mut pacing = Pacing::new(WriteClass::Deferrable, Duration::from_millis(900));
        let pauses =
            [10, 1000, 8000, 8000, 8000].map(|wait_us| pacing.take_pause(Duration::from_micros(wait_us)));
        assert_eq!(pauses.map(|pause| pause.as_millis()), [0, 30, 240, 30, 0]);
        assert!(!pacing.is_compressed);
    }
}
