//! How fast a yielding backlog is released: as fast as the shard answers it without delaying new calls.
//!
//! The rate rises until the latency does. If the least rate does not lower the latency, the backlog pauses, and the latency
//! without it becomes the reference. So the rate does not depend on what the shard could do before a move, or before other
//! clients changed their load.

use mojave_types::Micros;

use crate::protocol::latency::LatencyEstimate;
use crate::protocol::send_queue::RELEASE_INTERVAL;

/// The backlog may raise the mean latency to this multiple of the reference.
const MAX_LATENCY_FACTOR: f64 = 1.15;
/// The bounds of the releases that an answer earns.
const MIN_GAIN: f64 = 0.5;
const MAX_GAIN: f64 = 1.2;
/// A period was at the least rate if its releases were within this multiple of that.
const MIN_RATE_TOLERANCE: f64 = 1.1;
/// The backlog pauses after this many such periods, unless the latency has fallen below this part of that before them.
const PLATEAU_PERIOD_COUNT: u32 = 3;
const PLATEAU_LATENCY_FRACTION: f64 = 0.95;
const MIN_PAUSE_INTERVAL: Micros = 16_000_000;
/// A pause ends with the first period in which a request that was sent during it finishes, or after this long.
const MAX_PAUSE_DURATION: Micros = 2_000_000;

#[derive(Default)]
pub struct Pace {
    /// From sending a request to its outcome, since the start of the last pause.
    latency: LatencyEstimate,
    /// Its lowest mean at the end of a period.
    reference_latency: Option<f64>,
    /// The latency before the current periods at the least rate, and their number.
    plateau: (f64, u32),
    /// The start of the last pause.
    paused_at: Option<Micros>,
    is_paused: bool,
    /// The releases that answers have earned.
    credit: f64,
    /// Per microsecond.
    min_rate: f64,
    period_started_at: Micros,
    /// The releases in this period.
    release_count: u32,
    released_at: Micros,
}

impl Pace {
    /// Starts a period with at least `min_rate` releases per microsecond.
    pub fn start_period(&mut self, min_rate: f64, now: Micros) {
        let pause_age = self.paused_at.map_or(Micros::MAX, |time| now - time);
        self.is_paused &= self.latency.get_mean().is_none() && pause_age < MAX_PAUSE_DURATION;
        if let Some(latency) = self.latency.get_mean().map(|mean| mean as f64) {
            self.reference_latency = Some(self.reference_latency.map_or(latency, |old| old.min(latency)));
            let is_at_min_rate = self.release_count > 0
                && f64::from(self.release_count) <= MIN_RATE_TOLERANCE * self.count_due_releases(now);
            let (plateau_latency, period_count) = self.plateau;
            let is_plateau = is_at_min_rate && latency >= PLATEAU_LATENCY_FRACTION * plateau_latency;
            self.plateau = if is_plateau { (plateau_latency, period_count + 1) } else { (latency, 0) };
        }
        if self.plateau.1 >= PLATEAU_PERIOD_COUNT && pause_age >= MIN_PAUSE_INTERVAL {
            *self = Self { paused_at: Some(now), is_paused: true, ..Self::default() };
        }
        (self.min_rate, self.period_started_at, self.credit) = (min_rate, now, self.credit.fract());
        self.release_count = 0;
    }

    /// Returns the releases of this period at the least rate.
    fn count_due_releases(&self, now: Micros) -> f64 {
        self.min_rate * (now - self.period_started_at) as f64
    }

    /// Notes the outcome of any request that was last sent at `sent_at`.
    pub fn record_outcome(&mut self, sent_at: Micros, now: Micros) {
        if self.paused_at <= Some(sent_at) {
            self.latency.record(now - sent_at);
        }
    }

    /// Notes that the shard has saved a call of the backlog.
    pub fn record_answer(&mut self) {
        let latencies = self.reference_latency.zip(self.latency.get_mean());
        let ratio =
            latencies.map_or(1.0, |(reference, mean)| MAX_LATENCY_FACTOR * reference / mean.max(1) as f64);
        self.credit += (ratio * ratio).clamp(MIN_GAIN, MAX_GAIN);
    }

    /// Returns whether one call may be released, and counts it.
    pub fn try_release(&mut self, now: Micros) -> bool {
        self.released_at = now;
        if self.is_paused
            || self.credit < 1.0 && f64::from(self.release_count) >= self.count_due_releases(now)
        {
            return false;
        }
        self.credit -= f64::from(self.credit >= 1.0);
        self.release_count += 1;
        true
    }

    pub fn next_deadline(&self) -> Micros {
        self.released_at.saturating_add(RELEASE_INTERVAL)
    }
}
