//! Congestion control of a path: a window of bytes in flight, pacing, and the estimates of loss and round trip.
//!
//! Random loss is no signal. The window shrinks when loss comes in a burst or stays above 5%, or when a queue persists.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::block::Protection;

/// It holds a frame of 600 kB with its parity, so that neither a cold start nor a step in load waits for growth.
pub(super) const INITIAL_WINDOW_BYTES: usize = 768 << 10;
const MIN_WINDOW_BYTES: usize = 16 << 10;
/// Delay may come from other traffic or a busy peer, so it leaves a larger window than loss does.
const MIN_DELAYED_WINDOW_BYTES: usize = 128 << 10;
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// Per round trip, soon after congestion. Otherwise the window doubles.
const WINDOW_INCREMENT_BYTES: usize = 16 << 10;
/// Congestion is forgotten after this time plus 16 round trips.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(3);
const TOLERATED_LOSS: f64 = 0.05;
/// The lost packets beyond `TOLERATED_LOSS` that show congestion.
const MAX_EXCESS_LOSS_COUNT: f64 = 6.0;
/// A round trip above twice the minimum plus this shows a queue.
const TOLERATED_DELAY: Duration = Duration::from_millis(50);
/// The minimum round trip expires, because a route can become longer.
const MIN_ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(30);
/// What a peer may take to answer, at least.
const MIN_ANSWER_DELAY: Duration = Duration::from_millis(25);
/// The peer's socket gets this long to pass one burst on.
const MIN_BURST_INTERVAL: Duration = Duration::from_millis(2);
/// The packets over which loss is averaged. Parity stops after as many without a loss.
const LOSS_SAMPLE_COUNT: f64 = 2048.0;
const HIGH_LOSS: f64 = 0.012;

#[derive(Default)]
pub(super) struct RoundTrip {
    pub smoothed: Duration,
    variation: Duration,
    /// With the time of its sample.
    minimum: Option<(Duration, Instant)>,
}

impl RoundTrip {
    pub fn add_sample(&mut self, sample: Duration, now: Instant) {
        (self.smoothed, self.variation) = match self.minimum {
            None => (sample, sample / 4),
            Some(_) => {
                ((7 * self.smoothed + sample) / 8, (3 * self.variation + sample.abs_diff(self.smoothed)) / 4)
            }
        };
        let is_valid = |(minimum, time): &(Duration, Instant)| {
            *minimum < sample && now < *time + MIN_ROUND_TRIP_LIFETIME + 16 * *minimum
        };
        self.minimum = self.minimum.filter(is_valid).or(Some((sample, now)));
    }

    fn is_queued(&self, sample: Duration) -> bool {
        self.minimum.is_some_and(|(minimum, _)| sample > 2 * minimum + TOLERATED_DELAY)
    }

    /// Returns the time after which an immediate answer is overdue.
    pub fn get_timeout(&self) -> Duration {
        self.smoothed + MIN_ANSWER_DELAY.max(4 * self.variation)
    }
}

/// The packets of one block or repair.
struct Flight {
    first_number: u64,
    byte_count: usize,
    /// Whether its delivery justifies a larger window.
    is_limited: bool,
}

pub(super) struct Congestion {
    pub window_bytes: usize,
    pub round_trip: RoundTrip,
    /// `Offer::burst_bytes` of the peer.
    pub max_burst_bytes: usize,
    flights: VecDeque<Flight>,
    in_flight_bytes: usize,
    /// When the bytes sent so far will have left at the pacing rate.
    paced_until: Instant,
    congested_at: Option<Instant>,
    queued_since: Option<Instant>,
    excess_loss_count: f64,
    loss_rate: f64,
    /// The packets since the last loss.
    lossless_count: f64,
}

impl Congestion {
    pub fn new(now: Instant) -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            round_trip: RoundTrip::default(),
            max_burst_bytes: 0,
            flights: VecDeque::new(),
            in_flight_bytes: 0,
            paced_until: now,
            congested_at: None,
            queued_since: None,
            excess_loss_count: 0.0,
            loss_rate: 0.0,
            lossless_count: 0.0,
        }
    }

    pub fn choose_protection(&self) -> Protection {
        match self.loss_rate {
            _ if self.lossless_count >= LOSS_SAMPLE_COUNT => Protection::None,
            ..HIGH_LOSS => Protection::Normal,
            _ => Protection::High,
        }
    }

    /// Returns the bytes that may leave at once.
    pub fn get_burst_bytes(&self) -> usize {
        let divisor = if self.congested_at.is_some() { 16 } else { 4 };
        self.max_burst_bytes.min(self.window_bytes / divisor).max(1)
    }

    /// The pacing rate is two windows per round trip, and soon after congestion 1.25.
    fn compute_pacing_time(&self, byte_count: usize) -> Duration {
        let gain = if self.congested_at.is_some() { 1.25 } else { 2.0 };
        let window_time =
            self.round_trip.smoothed.mul_f64(byte_count as f64 / (gain * self.window_bytes as f64));
        window_time.max(MIN_BURST_INTERVAL.mul_f64(byte_count as f64 / self.max_burst_bytes.max(1) as f64))
    }

    /// Returns the time from which the next flight may leave, or `None` if the window is full.
    pub fn get_send_time(&self) -> Option<Instant> {
        let burst_time = self.compute_pacing_time(self.get_burst_bytes());
        (self.in_flight_bytes < self.window_bytes)
            .then(|| self.paced_until.checked_sub(burst_time).unwrap_or(self.paced_until))
    }

    pub fn record_flight(&mut self, first_number: u64, byte_count: usize, has_backlog: bool, now: Instant) {
        let lifetime = CONGESTION_LIFETIME + 16 * self.round_trip.smoothed;
        if self.congested_at.take_if(|time| *time + lifetime <= now).is_some() {
            self.window_bytes = self.window_bytes.max(INITIAL_WINDOW_BYTES);
        }
        // A window that grew whenever pacing holds a burst back would soon pace nothing.
        let is_limited = has_backlog
            && (self.window_bytes < INITIAL_WINDOW_BYTES || self.in_flight_bytes > self.window_bytes / 2);
        match self.flights.back_mut() {
            // Urgent frames pass a full window, for as long as the peer acknowledges their blocks.
            Some(flight) if self.in_flight_bytes >= self.window_bytes => flight.byte_count += byte_count,
            _ => self.flights.push_back(Flight { first_number, byte_count, is_limited }),
        }
        self.in_flight_bytes += byte_count;
        self.paced_until = self.paced_until.max(now) + self.compute_pacing_time(byte_count);
    }

    /// Applies a report that covers `packet_count` further packets, up to `end_number`. `lost_count` is negative if
    /// late packets have arrived.
    pub fn apply_report(
        &mut self,
        end_number: u64,
        packet_count: u64,
        lost_count: i32,
        round_trip: Duration,
        now: Instant,
    ) {
        let (packet_count, lost_count) =
            (packet_count as f64, f64::from(lost_count).min(packet_count as f64));
        let weight = (1.0 - packet_count / LOSS_SAMPLE_COUNT).max(0.0);
        self.loss_rate = (self.loss_rate * weight + lost_count / LOSS_SAMPLE_COUNT).max(0.0);
        self.lossless_count = if lost_count > 0.0 { 0.0 } else { self.lossless_count + packet_count };
        self.excess_loss_count =
            (self.excess_loss_count + lost_count - TOLERATED_LOSS * packet_count).max(0.0);
        if self.excess_loss_count > MAX_EXCESS_LOSS_COUNT {
            self.shrink_window(MIN_WINDOW_BYTES, now);
        }
        // A full queue has dropped them, and parity would keep it full.
        if lost_count > 0.0 && self.congested_at.is_some() && self.round_trip.is_queued(round_trip) {
            (self.loss_rate, self.lossless_count) = (0.0, LOSS_SAMPLE_COUNT);
        }
        if self.flights.front().is_some_and(|flight| flight.first_number < end_number) {
            self.apply_round_trip(round_trip, now);
        }
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.first_number < end_number) {
            self.in_flight_bytes -= flight.byte_count;
            let increment_bytes = match self.congested_at {
                _ if !flight.is_limited || self.queued_since.is_some() => 0,
                Some(_) => flight.byte_count * WINDOW_INCREMENT_BYTES / self.window_bytes,
                None => flight.byte_count,
            };
            self.window_bytes = MAX_WINDOW_BYTES.min(self.window_bytes + increment_bytes);
        }
    }

    fn apply_round_trip(&mut self, sample: Duration, now: Instant) {
        self.round_trip.add_sample(sample, now);
        let is_queued = self.round_trip.is_queued(sample);
        self.queued_since = is_queued.then(|| self.queued_since.unwrap_or(now));
        // A path that leaves its window unused is not the cause.
        if self.queued_since.is_some_and(|time| time + self.round_trip.smoothed <= now)
            && self.in_flight_bytes > self.window_bytes / 2
        {
            self.shrink_window(MIN_DELAYED_WINDOW_BYTES, now);
        }
    }

    /// Acts at most once per round trip.
    fn shrink_window(&mut self, min_bytes: usize, now: Instant) {
        self.excess_loss_count = 0.0;
        if self.congested_at.is_none_or(|time| time + self.round_trip.smoothed <= now) {
            self.congested_at = Some(now);
            self.window_bytes = (self.window_bytes * 2 / 3).max(min_bytes).min(self.window_bytes);
        }
    }

    /// Forgets the flights of a path that has closed.
    pub fn clear_flights(&mut self, now: Instant) {
        if self.in_flight_bytes > self.window_bytes / 2 {
            self.shrink_window(MIN_WINDOW_BYTES, now);
        }
        (self.flights, self.in_flight_bytes, self.queued_since) = (VecDeque::new(), 0, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Urgent frames pass a full window, and a peer may acknowledge their blocks without ever reporting their packets.
    #[test]
    fn unreported_flights_are_bounded_by_the_window() {
        let now = Instant::now();
        let mut congestion = Congestion::new(now);
        (0..100_000).for_each(|number| congestion.record_flight(number, 1024, false, now));
        assert_eq!(congestion.flights.len(), INITIAL_WINDOW_BYTES / 1024);
        congestion.apply_report(100_000, 100_000, 0, Duration::ZERO, now);
        assert_eq!(congestion.in_flight_bytes, 0);
    }
}
