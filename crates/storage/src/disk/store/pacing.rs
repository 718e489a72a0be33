//! How much time and CPU a table's writer spends to keep the disk free for log syncs, which wait behind whatever else
//! the device has queued. See `journal/decisions/disk-contention.md`.

use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use mojave_types::storage::WriteClass;

use crate::disk::error::UNPOISONED;

/// A shorter wait means that there was nothing to write.
const MIN_WAIT: Duration = Duration::from_micros(300);
/// Ten validators that flush together then take a third of the time of a disk that they share.
const DEFERRABLE_PAUSE_FACTOR: u32 = 30;
/// A flush pauses for at most the time since the previous one, and at most this long. The next flush ends its pauses.
const MAX_DEFERRAL: Duration = Duration::from_secs(15);
/// One pause takes at most this fraction of the remaining time. A saturated disk would otherwise use it up within a few pieces,
/// and then get the rest of every validator's table at once.
const PAUSE_DIVISOR: u32 = 10;
/// A shard that flushes more often than this is too busy to compress.
const MIN_COMPRESSING_INTERVAL: Duration = Duration::from_secs(8);

/// Whether something waits for the deferrable writes.
#[derive(Default)]
pub struct Urgency {
    is_urgent: Mutex<bool>,
    has_changed: Condvar,
}

impl Urgency {
    pub fn set(&self, is_urgent: bool) {
        *self.is_urgent.lock().expect(UNPOISONED) = is_urgent;
        self.has_changed.notify_all();
    }

    fn wait_until_urgent(&self, timeout: Duration) {
        let guard = self.is_urgent.lock().expect(UNPOISONED);
        drop(self.has_changed.wait_timeout_while(guard, timeout, |is_urgent| !*is_urgent));
    }
}

#[derive(Clone)]
pub struct Pacing {
    /// It ends the pauses of a deferrable write.
    urgency: Option<Arc<Urgency>>,
    pause_factor: u32,
    remaining_pause: Duration,
    pub is_compressed: bool,
}

impl Pacing {
    pub const PROMPT: Self =
        Self { urgency: None, pause_factor: 1, remaining_pause: Duration::MAX, is_compressed: false };

    /// `flush_interval` is the time since the previous deferrable write began.
    pub fn new(class: WriteClass, flush_interval: Duration, urgency: &Arc<Urgency>) -> Self {
        match class {
            WriteClass::Prompt => Self::PROMPT,
            WriteClass::Bulk => Self { is_compressed: true, ..Self::PROMPT },
            WriteClass::Deferrable => Self {
                urgency: Some(urgency.clone()),
                pause_factor: DEFERRABLE_PAUSE_FACTOR,
                remaining_pause: MAX_DEFERRAL.min(flush_interval),
                is_compressed: flush_interval >= MIN_COMPRESSING_INTERVAL,
            },
        }
    }

    /// Pauses after the disk took `wait` for one piece of the table.
    pub fn pause_after(&mut self, wait: Duration) {
        match (self.take_pause(wait), &self.urgency) {
            (Duration::ZERO, _) => {}
            (pause, Some(urgency)) => urgency.wait_until_urgent(pause),
            (pause, None) => std::thread::sleep(pause),
        }
    }

    fn take_pause(&mut self, wait: Duration) -> Duration {
        let factor = if wait < MIN_WAIT { 0 } else { self.pause_factor };
        let pause = wait.saturating_mul(factor).min(self.remaining_pause / PAUSE_DIVISOR);
        self.remaining_pause = self.remaining_pause.saturating_sub(wait + pause);
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_of_a_flush_follow_the_disk_and_last_through_its_interval() {
        let mut pacing = Pacing::new(WriteClass::Deferrable, Duration::from_millis(1000), &Arc::default());
        let mut take_pause = |wait_us| pacing.take_pause(Duration::from_micros(wait_us)).as_millis();
        assert_eq!([10, 1000, 8000, 8000, 8000].map(&mut take_pause), [0, 30, 96, 86, 76]);
        let later_pauses = [8000; 100].map(take_pause);
        assert!(later_pauses[9] > 20 && later_pauses[99] == 0, "{later_pauses:?}");
        assert!(later_pauses.iter().sum::<u128>() < 1000 - 288);
        assert!(!pacing.is_compressed);
    }

    #[test]
    fn urgency_ends_the_running_pause_and_the_later_ones() {
        let urgency = Arc::default();
        let mut pacing = Pacing::new(WriteClass::Deferrable, Duration::MAX, &urgency);
        pacing.remaining_pause = Duration::MAX;
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            (0..2).for_each(|_| pacing.pause_after(Duration::from_secs(3600)));
            sender.send(())
        });
        assert!(receiver.recv_timeout(Duration::from_millis(20)).is_err());
        urgency.set(true);
        receiver.recv_timeout(Duration::from_secs(120)).unwrap();
    }
}
