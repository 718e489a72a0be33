//! Lengthens the interval between the protocol thread's turns while it has to wait for a CPU.
//!
//! Rounds follow each other as fast as messages arrive, so validators that share CPUs use all of them at any load, and the
//! requests then queue. Fewer turns make fewer and larger rounds. See `journal/decisions/turn-pacing.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use mojave_types::Micros;

/// It adds half its value to each message delay, and saves a third of the context switches.
const MIN_INTERVAL: Duration = Duration::from_millis(3);
/// It bounds the added latency when other programs cause the waits.
const MAX_INTERVAL: Duration = Duration::from_millis(24);
/// The interval grows by this multiple of the mean wait for a CPU.
const WAIT_FACTOR: u32 = 32;
const SAMPLE_INTERVAL: Micros = 250_000;
/// Each sample moves the interval by this fraction of the way to its target.
const SMOOTHING_DIVISOR: u32 = 8;

/// The kernel's totals for one thread.
#[derive(Clone, Copy, Default)]
struct Waits {
    duration: Duration,
    count: u64,
}

fn parse_schedstat(text: &[u8]) -> Option<Waits> {
    let mut fields = str::from_utf8(text).ok()?.split_whitespace().skip(1).map(|field| field.parse().ok());
    Some(Waits { duration: Duration::from_nanos(fields.next()??), count: fields.next()?? })
}

pub(super) struct TurnPacer {
    /// `None` on a kernel without scheduler statistics.
    schedstat: Option<File>,
    waits: Option<Waits>,
    interval: Duration,
    due_at: Micros,
}

impl TurnPacer {
    /// Call it on the protocol thread.
    pub fn open() -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        Self { schedstat, waits: None, interval: MIN_INTERVAL, due_at: 0 }
    }

    /// Returns the interval to use from now on, if a sample is due.
    pub fn poll_interval(&mut self, now: Micros) -> Option<Duration> {
        if now < self.due_at {
            return None;
        }
        self.due_at = now.saturating_add(SAMPLE_INTERVAL);
        let mut text = [0; 64];
        let length = self.schedstat.as_ref().and_then(|file| file.read_at(&mut text, 0).ok());
        parse_schedstat(&text[..length.unwrap_or(0)]).into_iter().for_each(|waits| self.record_waits(waits));
        Some(self.interval)
    }

    fn record_waits(&mut self, waits: Waits) {
        let Some(previous) = self.waits.replace(waits) else { return };
        let count = u32::try_from(waits.count.saturating_sub(previous.count)).unwrap_or(u32::MAX);
        let mean_wait = waits.duration.saturating_sub(previous.duration) / count.max(1);
        let target = (MIN_INTERVAL + mean_wait.saturating_mul(WAIT_FACTOR)).min(MAX_INTERVAL);
        self.interval = (self.interval * (SMOOTHING_DIVISOR - 1) + target) / SMOOTHING_DIVISOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records 100 samples of 50 waits, and returns the interval in whole milliseconds.
    fn record_samples(pacer: &mut TurnPacer, wait_us: u64) -> u128 {
        for _ in 0..100 {
            let Waits { duration, count } = pacer.waits.unwrap_or_default();
            let text = format!("7 {} {}\n", duration.as_nanos() as u64 + 50_000 * wait_us, count + 50);
            pacer.record_waits(parse_schedstat(text.as_bytes()).unwrap());
        }
        (pacer.interval + Duration::from_micros(500)).as_millis()
    }

    #[test]
    fn interval_follows_the_wait_for_a_cpu_within_its_bounds() {
        let mut pacer = TurnPacer::open();
        let intervals = [0, 500, 1_000_000, 0].map(|wait_us| record_samples(&mut pacer, wait_us));
        assert_eq!(intervals, [3, 3 + u128::from(WAIT_FACTOR) / 2, MAX_INTERVAL.as_millis(), 3]);
    }

    #[test]
    fn kernel_without_statistics_gets_the_shortest_interval() {
        let mut pacer = TurnPacer { schedstat: None, ..TurnPacer::open() };
        let intervals = [0, 1, SAMPLE_INTERVAL].map(|now| pacer.poll_interval(now));
        assert_eq!(intervals, [Some(MIN_INTERVAL), None, Some(MIN_INTERVAL)]);
    }
}
