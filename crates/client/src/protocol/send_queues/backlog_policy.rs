//! Decides whether the backlog of one shard keeps its order or yields to new calls, and how large it may grow.
//!
//! First in, first out gives the lowest tail latency, so it is the rule while the demand lasts. Once the demand has fallen,
//! later callers should not wait for the burst, and the backlog is paced to the spare capacity. See `docs/flow-control.md`.

use mojave_types::Micros;

use super::pace::Pace;

const PERIOD: Micros = 500_000;
/// The weight of one period in a mean rate. Answers come in bursts, one per block.
const MEAN_WEIGHT: f64 = 0.4;
/// An overload has ended if the demand is below this part of its peak since the backlog began.
const FALLEN_DEMAND_FRACTION: f64 = 0.75;
/// A backlog whose oldest call has waited for less never yields.
const MIN_YIELDING_WAIT: Micros = 2_000_000;
/// One whose oldest call has waited for the timeout divided by this yields even to unchanged demand, if
/// it can then meet its timeouts.
const MAX_ORDERED_WAIT_DIVISOR: Micros = 3;
/// A yielding backlog gets at least what it needs to meet its timeouts, within these parts of the spare capacity.
const MIN_SPARE_FRACTION: f64 = 0.3;
const MAX_SPARE_FRACTION: f64 = 0.75;
/// It starts to yield only while the demand is below the first part of the capacity, and stops above the second.
const MAX_STARTING_UTILIZATION: f64 = 0.85;
const MAX_UTILIZATION: f64 = 0.95;
/// A smaller backlog refuses no call. The rates measured under low demand say nothing about the capacity.
const MIN_FULL_CALL_COUNT: usize = 16_384;
/// The sustained rate is a mean over about the timeout divided by this.
const SUSTAINED_RATE_DIVISOR: Micros = 8;

/// The queued calls of one shard.
#[derive(Clone, Copy)]
pub struct BacklogState {
    pub call_count: usize,
    pub oldest_wait: Micros,
}

#[derive(Default)]
pub struct Period {
    pub started_at: Micros,
    pub arrival_count: u32,
    pub answer_count: u32,
}

/// All rates are per microsecond.
#[derive(Default)]
pub struct BacklogPolicy {
    /// `ClientConfig::backlog_drain_time`.
    drain_time: Micros,
    pub period: Period,
    arrival_rate: f64,
    /// The highest `arrival_rate` since the backlog began.
    peak_arrival_rate: f64,
    answer_rate: f64,
    /// The `answer_rate` when the backlog last took the whole shard, or the highest one since.
    capacity: f64,
    /// The rate of answers while the backlog takes the whole shard, over a longer time and without outages.
    sustained_rate: f64,
    /// Since when the demand has been low enough for the backlog to yield.
    relieved_at: Option<Micros>,
    yielding_since: Option<Micros>,
    pub pace: Pace,
}

impl BacklogPolicy {
    pub fn new(drain_time: Micros) -> Self {
        Self { drain_time, ..Self::default() }
    }

    pub fn must_yield(&self) -> bool {
        self.yielding_since.is_some()
    }

    /// Returns whether the backlog yields, and has calls that started at `started_at`.
    pub fn is_paced(&self, started_at: Micros) -> bool {
        self.yielding_since.is_some_and(|time| started_at <= time)
    }

    /// Notes that moves have left `fraction` of the backlog on this shard. They end nobody's burst.
    pub fn scale_demand(&mut self, fraction: f64) {
        self.peak_arrival_rate *= fraction;
        self.arrival_rate *= fraction;
    }

    pub fn can_refuse(&self) -> bool {
        self.drain_time != Micros::MAX
    }

    /// Returns whether the shard, at its sustained rate, would take over half of `timeout` to answer `call_count` calls.
    pub fn is_full(&self, call_count: usize, timeout: Micros) -> bool {
        let max_count = (self.sustained_rate * (timeout / 2) as f64) as usize;
        self.can_refuse() && call_count > max_count.max(MIN_FULL_CALL_COUNT)
    }

    pub fn follow_backlog(&mut self, backlog: BacklogState, timeout: Micros, now: Micros) {
        if backlog.call_count == 0 {
            (self.yielding_since, self.peak_arrival_rate) = (None, 0.0);
        }
        let duration = now.saturating_sub(self.period.started_at);
        if duration < PERIOD {
            return;
        }
        let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        let add_sample = |mean: &mut f64, count: u32| {
            *mean += MEAN_WEIGHT * (f64::from(count) / duration as f64 - *mean);
        };
        add_sample(&mut self.arrival_rate, period.arrival_count);
        add_sample(&mut self.answer_rate, period.answer_count);
        self.capacity = self.answer_rate.max(if self.must_yield() { self.capacity } else { 0.0 });
        if !self.must_yield() {
            // An outage says nothing about the rate after it.
            if period.answer_count > 0 {
                let weight = duration as f64 / (duration + timeout / SUSTAINED_RATE_DIVISOR) as f64;
                let rate = f64::from(period.answer_count) / duration as f64;
                self.sustained_rate += weight * (rate - self.sustained_rate);
            }
        }
        self.peak_arrival_rate = self.peak_arrival_rate.max(self.arrival_rate);
        self.update_pacing(backlog, f64::from(period.arrival_count) / duration as f64, timeout, now);
    }

    /// `arrival_rate` is that of the last period.
    fn update_pacing(&mut self, backlog: BacklogState, arrival_rate: f64, timeout: Micros, now: Micros) {
        let spare_rate = (self.capacity - arrival_rate).max(0.0);
        // The newest call of the backlog is from `started_at`, and a call is not sent at the very end of its timeout.
        let elapsed = self.yielding_since.map_or(0, |time| now.saturating_sub(time));
        let needed_rate =
            backlog.call_count as f64 / (timeout - timeout / 4).saturating_sub(elapsed).max(1) as f64;
        let has_demand_fallen = arrival_rate < FALLEN_DEMAND_FRACTION * self.peak_arrival_rate;
        let can_yield_to_same_demand = backlog.oldest_wait > timeout / MAX_ORDERED_WAIT_DIVISOR
            && needed_rate <= MAX_SPARE_FRACTION * spare_rate;
        let is_relieved = (has_demand_fallen || can_yield_to_same_demand)
            && arrival_rate < MAX_STARTING_UTILIZATION * self.capacity;
        self.relieved_at =
            is_relieved.then(|| self.relieved_at.unwrap_or(self.period.started_at.saturating_sub(PERIOD)));
        if self.relieved_at.is_some_and(|time| now.saturating_sub(time) >= self.drain_time)
            && backlog.oldest_wait > MIN_YIELDING_WAIT
            // A backlog that ends this soon delays new calls for less time in order than it would at a pace.
            && backlog.call_count as f64 > spare_rate * self.drain_time as f64
        {
            self.yielding_since.get_or_insert(now);
        }
        self.yielding_since
            .take_if(|_| self.arrival_rate.min(arrival_rate) > MAX_UTILIZATION * self.capacity);
        let min_rate = needed_rate.clamp(MIN_SPARE_FRACTION * spare_rate, MAX_SPARE_FRACTION * spare_rate);
        self.pace.start_period(min_rate, now);
    }
}
