//! How many requests a queue may have in flight: `min_size + drain rate * (base latency + slack)`.
//!
//! Many windows share one bottleneck and see the same delay. The term `min_size` makes them converge to equal rates;
//! without it, the one with the highest base latency would take everything.
//!
//! The base latency is the lowest mean. Only a probe raises it, which holds the window at `min_size` for one round trip.
//! Probes start at multiples of an interval of the wall clock, so that competing windows drain together and none takes
//! the load of the others for its base. See `journal/decisions/flow-control.md`.

use mojave_types::Micros;

/// A window probes after this many full periods in a row that were late, and below this part of the rate before them. If
/// load made them late, the rate would not have fallen. One period alone may be a stall.
const MIN_LATE_PERIOD_COUNT: u32 = 2;
const LATE_RATE_FRACTION: f64 = 0.75;
/// Only periods count that exceed the target by the target divided by this, since competing windows are all a little late.
const LATENESS_DIVISOR: Micros = 4;
/// At this multiple of the target latency, all competing windows are late at once, so a probe waits for no common time.
const SUDDEN_LATENCY_FACTOR: Micros = 2;
const PROBE_INTERVAL: Micros = 2_000_000;
/// A full window whose base latency has risen makes a partial probe this often, in case the cause has ended.
const RAISED_BASE_PROBE_INTERVAL: Micros = 3 * PROBE_INTERVAL;
/// A whole probe idles the path for about three base latencies. A partial one keeps this part of what the base latency
/// needs in flight. If the base includes a queue, the latency falls by as much, and so does the base.
const PARTIAL_PROBE_FRACTION: f64 = 0.75;
/// The most by which the slots of a full window may exceed their mean use.
const MAX_BURST_FACTOR: f64 = 1.5;
/// A mean of fewer latencies is mostly noise.
const MIN_SAMPLE_COUNT: u64 = 8;
/// A window gets a new [`SlowStart`] after this many periods in a row in which it was not full.
const MIN_UNFILLED_PERIOD_COUNT: u32 = 3;
/// The slots that a timely completion adds in a slow start, so the window triples per round trip.
const SLOW_START_GROWTH: usize = 2;

#[derive(Clone, Copy, Debug)]
pub struct WindowConfig {
    /// The size during a probe, and what the window has beyond its measured need. At least 1.
    pub min_size: usize,
    /// The least size per target latency of twice `min_slack`, until the window has been both full and late.
    pub initial_size: usize,
    /// The slack is the base latency divided by `slack_divisor`, and at least `min_slack`.
    pub min_slack: Micros,
    pub slack_divisor: Micros,
    /// Whether the window follows a sudden demand within a few round trips. Otherwise it grows only by its slack.
    pub has_slow_start: bool,
}

impl WindowConfig {
    /// For requests that should get the whole throughput.
    pub fn for_throughput(min_size: usize, initial_size: usize) -> Self {
        Self { min_size, initial_size, min_slack: 200_000, slack_divisor: 2, has_slow_start: true }
    }

    /// For requests that should get only the capacity that others leave at a nearly normal latency.
    pub fn for_spare_capacity(min_size: usize) -> Self {
        Self { min_size, initial_size: min_size, min_slack: 20_000, slack_divisor: 8, has_slow_start: false }
    }
}

/// The measurements of about one round trip.
#[derive(Default)]
struct Period {
    started_at: Micros,
    last_sample_at: Micros,
    total_latency: Micros,
    sample_count: u64,
    completed_count: u64,
    /// See [`Window::record_shared_completions`].
    shared_count: u64,
    /// The slots in use when a request last found none free. If none did, demand has limited the rate.
    full_size: Option<usize>,
}

/// Grows a full window with each completion, until the latency exceeds its earlier mean by half of the slack.
#[derive(Clone, Copy)]
struct SlowStart {
    max_latency: Micros,
    size: usize,
}

#[derive(Clone, Copy)]
enum Probe {
    Draining,
    /// Only requests that started at this time or later are samples.
    Measuring(Micros),
}

pub struct Window {
    config: WindowConfig,
    in_flight_count: usize,
    /// Completions per microsecond, in the last period and in the best one since the last but one that was full.
    last_rate: f64,
    drain_rate: f64,
    last_full_size: Option<usize>,
    /// `drain_rate` before the current late periods. It applies again if a probe shows that load was not their cause.
    timely_rate: f64,
    /// The best rate of all completions, shared ones too, since the last period that was timely and full, or probe.
    reference_rate: f64,
    base_latency: Option<Micros>,
    /// The lowest base in a period that was not the first and not full. Any other may include a queue, even that
    /// of a probe, after which it is 0 if there was no such period.
    lowest_base_latency: Option<Micros>,
    mean_latency: Option<Micros>,
    external_delay: Micros,
    late_period_count: u32,
    has_found_capacity: bool,
    unfilled_period_count: u32,
    slow_start: Option<SlowStart>,
    period: Period,
    probe: Option<Probe>,
    /// The size during `probe`. It is above `min_size` in a partial one.
    probe_size: usize,
    next_probe_at: Option<Micros>,
}

impl Window {
    pub fn new(config: WindowConfig) -> Self {
        Self {
            config,
            in_flight_count: 0,
            last_rate: 0.0,
            drain_rate: 0.0,
            last_full_size: None,
            timely_rate: 0.0,
            reference_rate: 0.0,
            base_latency: None,
            lowest_base_latency: None,
            mean_latency: None,
            external_delay: 0,
            late_period_count: 0,
            has_found_capacity: false,
            unfilled_period_count: 0,
            slow_start: None,
            period: Period::default(),
            probe: None,
            probe_size: config.min_size,
            next_probe_at: None,
        }
    }

    pub fn get_size(&self) -> usize {
        if self.probe.is_some() {
            return self.probe_size;
        }
        let size = self.config.min_size.saturating_add(self.count_drained_within(self.get_target_latency()));
        let size = size.max(self.slow_start.map_or(0, |slow_start| slow_start.size));
        if self.has_found_capacity {
            return size;
        }
        let latency_factor = (self.get_target_latency() / (2 * self.config.min_slack).max(1)).max(1);
        size.max(self.config.initial_size.saturating_mul(latency_factor as usize))
    }

    pub fn count_in_flight(&self) -> usize {
        self.in_flight_count
    }

    /// Returns how many requests complete within `duration` at the drain rate.
    pub fn count_drained_within(&self, duration: Micros) -> usize {
        (self.drain_rate * duration as f64) as usize
    }

    pub fn has_free_slot(&self) -> bool {
        self.in_flight_count < self.get_size()
    }

    pub fn get_base_latency(&self) -> Option<Micros> {
        self.base_latency
    }

    /// Returns the mean latency of the last period.
    pub fn get_mean_latency(&self) -> Option<Micros> {
        self.mean_latency
    }

    /// Returns by how much the mean latency exceeds the base latency.
    pub fn get_queueing_delay(&self) -> Micros {
        self.mean_latency.zip(self.base_latency).map_or(0, |(mean, base)| mean.saturating_sub(base))
    }

    pub fn get_slack(&self) -> Micros {
        self.config.min_slack.max(self.base_latency.unwrap_or(0) / self.config.slack_divisor)
    }

    pub fn get_target_latency(&self) -> Micros {
        self.base_latency.unwrap_or(0).saturating_add(self.get_slack()).saturating_add(self.external_delay)
    }

    /// Adds `delay` to the target latency: the queueing delay of another window that these requests also pass.
    pub fn set_external_delay(&mut self, delay: Micros) {
        self.external_delay = delay;
    }

    /// Notes that a request waits, or was refused, for lack of a slot. Only then may the drain rate fall.
    pub fn record_shortage(&mut self) {
        self.period.full_size = Some(self.in_flight_count);
    }

    /// Notes that the server has completed `count` other jobs. While those keep it busy, lateness causes no probe, which
    /// would take their load for the base latency.
    pub fn record_shared_completions(&mut self, count: u64) {
        self.period.shared_count += count;
    }

    /// Takes a slot, free or not. [`Self::complete_request`] or [`Self::free_slot`] must follow. `now` is the time of
    /// the wall clock, here and in all other calls.
    pub fn occupy_slot(&mut self, now: Micros) {
        self.advance_time(now);
        if self.in_flight_count == 0 && self.period.sample_count == 0 {
            self.period.started_at = now;
        }
        self.in_flight_count += 1;
    }

    /// Frees the slot of a request whose latency says nothing about the queue.
    pub fn free_slot(&mut self) {
        self.in_flight_count -= 1;
    }

    /// Frees the slot of a request that has held it for `latency`.
    pub fn complete_request(&mut self, latency: Micros, now: Micros) {
        self.record_latency(latency, now);
        self.period.completed_count += 1;
        let (size, is_full) = (self.get_size(), self.period.full_size.or(self.last_full_size).is_some());
        if let Some(slow_start) = &mut self.slow_start
            && is_full
            && latency <= slow_start.max_latency
        {
            slow_start.size = size.saturating_add(SLOW_START_GROWTH);
        }
        self.free_slot();
    }

    /// Notes the latency of a request that took the same path without a slot.
    pub fn record_latency(&mut self, latency: Micros, now: Micros) {
        self.advance_time(now);
        let started_at = now.saturating_sub(latency);
        match self.probe {
            Some(Probe::Draining) => return,
            Some(Probe::Measuring(drained_at)) if started_at < drained_at => return,
            _ => {}
        }
        self.period.total_latency = self.period.total_latency.saturating_add(latency);
        self.period.sample_count += 1;
        self.period.last_sample_at = now;
    }

    fn advance_time(&mut self, now: Micros) {
        if now < self.period.started_at {
            // The clock has stepped back.
            (self.probe, self.next_probe_at) = (None, None);
            self.period = Period { started_at: now, ..Period::default() };
        }
        // Completions come in bursts with one time, and a period must not end within one.
        if self.period.sample_count >= MIN_SAMPLE_COUNT && now > self.period.last_sample_at {
            let duration = self.period.last_sample_at.saturating_sub(self.period.started_at);
            let mean_latency = self.period.total_latency / self.period.sample_count;
            if self.probe.is_some() {
                self.finish_probe(mean_latency, now);
            } else if self.base_latency.is_none() || duration >= self.get_period_duration(mean_latency) {
                self.finish_period(duration, mean_latency, now);
            }
        }
        if let Some(probe_at) = self.next_probe_at.take_if(|probe_at| *probe_at <= now)
            && now - probe_at < PROBE_INTERVAL.max(self.mean_latency.unwrap_or(0))
        {
            if self.needs_whole_probe() { self.start_probe(0, now) } else { self.start_partial_probe(now) }
        }
        if matches!(self.probe, Some(Probe::Draining)) && self.in_flight_count <= self.probe_size {
            self.probe = Some(Probe::Measuring(now));
            self.period.started_at = now;
        }
    }

    fn get_period_duration(&self, mean_latency: Micros) -> Micros {
        self.get_target_latency().min(2 * self.config.min_slack).max(mean_latency)
    }

    fn start_probe(&mut self, size: usize, now: Micros) {
        (self.probe, self.probe_size) = (Some(Probe::Draining), size.max(self.config.min_size));
        (self.last_full_size, self.slow_start) = (None, None);
        self.period = Period { started_at: now, ..Period::default() };
    }

    fn start_partial_probe(&mut self, now: Micros) {
        let duration = (self.base_latency.unwrap_or(0) as f64 * PARTIAL_PROBE_FRACTION) as Micros;
        self.start_probe(self.count_drained_within(duration), now);
    }

    fn finish_probe(&mut self, mean_latency: Micros, now: Micros) {
        if self.probe_size > self.config.min_size {
            let threshold = self.base_latency.unwrap_or(0) as f64 * (1.0 + PARTIAL_PROBE_FRACTION) / 2.0;
            if self.is_far_above_target(mean_latency) {
                return self.start_probe(0, now);
            }
            if (mean_latency as f64) < threshold {
                self.base_latency = Some(mean_latency);
                return self.start_partial_probe(now);
            }
            (self.probe, self.last_rate) = (None, self.drain_rate);
            self.period = Period { started_at: now, ..Period::default() };
            return;
        }
        if self.base_latency.is_some() && mean_latency > self.get_target_latency() {
            self.drain_rate = self.drain_rate.max(self.timely_rate);
        }
        (self.base_latency, self.reference_rate) = (Some(mean_latency), 0.0);
        self.lowest_base_latency.get_or_insert(0);
        (self.probe, self.late_period_count, self.last_rate) = (None, 0, self.drain_rate);
        self.mean_latency = Some(mean_latency);
        self.period = Period { started_at: now, ..Period::default() };
    }

    fn finish_period(&mut self, duration: Micros, mean_latency: Micros, now: Micros) {
        let next_period = Period { started_at: self.period.last_sample_at, ..Period::default() };
        let Period { completed_count, shared_count, full_size, .. } =
            std::mem::replace(&mut self.period, next_period);
        let base_latency = self.base_latency.unwrap_or(Micros::MAX).min(mean_latency);
        if self.base_latency.replace(base_latency).is_some() && full_size.is_none() {
            self.lowest_base_latency =
                Some(self.lowest_base_latency.unwrap_or(Micros::MAX).min(base_latency));
        }
        self.mean_latency = Some(mean_latency);

        // The requests that a stall has held back complete together, in less time than they took.
        let [rate, total_rate] = [completed_count, completed_count + shared_count]
            .map(|count| count as f64 / duration.max(mean_latency).max(1) as f64);
        let (was_full, target_latency) = (full_size.is_some(), self.get_target_latency());
        let is_late = mean_latency > target_latency;
        // Bursts leave slots unused even in a full window, which must not shrink it while the latency is on target.
        // These requests started in the previous period.
        let timely_size =
            std::mem::replace(&mut self.last_full_size, full_size).min(full_size).filter(|_| !is_late);
        let size_rate =
            timely_size.unwrap_or(0).saturating_sub(self.config.min_size) as f64 / mean_latency.max(1) as f64;
        let rate = size_rate.clamp(rate, MAX_BURST_FACTOR * rate);
        let has_slowed = was_full
            && self.is_far_above_target(mean_latency)
            && total_rate < LATE_RATE_FRACTION * self.reference_rate;
        self.late_period_count = if has_slowed { self.late_period_count.saturating_add(1) } else { 0 };
        self.reference_rate =
            if was_full && !is_late { total_rate } else { total_rate.max(self.reference_rate) };
        self.drain_rate = rate.max(if was_full { self.last_rate } else { self.drain_rate });
        self.last_rate = rate;
        self.timely_rate = if is_late { self.timely_rate.max(rate) } else { self.drain_rate };
        self.has_found_capacity |= was_full && is_late;
        self.update_slow_start(was_full, mean_latency);

        let probe_at = self.find_probe_time(now).filter(|_| was_full);
        self.next_probe_at = probe_at.map(|time| time.min(self.next_probe_at.unwrap_or(time)));
    }

    fn update_slow_start(&mut self, was_full: bool, mean_latency: Micros) {
        self.unfilled_period_count = if was_full { 0 } else { self.unfilled_period_count.saturating_add(1) };
        if self.unfilled_period_count >= MIN_UNFILLED_PERIOD_COUNT && self.config.has_slow_start {
            let max_latency = mean_latency.saturating_add(self.get_slack() / 2);
            self.slow_start = Some(SlowStart { max_latency, size: 0 });
        }
        self.slow_start.take_if(|slow_start| mean_latency > slow_start.max_latency);
    }

    fn is_far_above_target(&self, latency: Micros) -> bool {
        latency > self.get_target_latency().saturating_add(self.get_target_latency() / LATENESS_DIVISOR)
    }

    fn needs_whole_probe(&self) -> bool {
        self.late_period_count >= MIN_LATE_PERIOD_COUNT
            || self.lowest_base_latency.is_none() && self.has_queue()
    }

    fn has_queue(&self) -> bool {
        self.get_queueing_delay() > self.get_slack() / 2
    }

    /// Returns when a full window should probe.
    fn find_probe_time(&self, now: Micros) -> Option<Micros> {
        if self.needs_whole_probe() {
            let is_sudden = self.late_period_count >= MIN_LATE_PERIOD_COUNT
                && self.mean_latency? > self.get_target_latency().saturating_mul(SUDDEN_LATENCY_FACTOR);
            return if is_sudden { Some(now) } else { now.checked_next_multiple_of(PROBE_INTERVAL) };
        }
        let has_risen = self.base_latency?.saturating_sub(self.lowest_base_latency.unwrap_or(0))
            > self.config.min_slack / 4;
        now.checked_next_multiple_of(RAISED_BASE_PROBE_INTERVAL).filter(|_| has_risen && self.has_queue())
    }
}
