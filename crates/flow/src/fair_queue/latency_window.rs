//! How many requests of busy senders may be in flight, so that they raise the latency of all only up to a target.

use mojave_types::Micros;

/// Busy senders may add the base latency divided by this, and at least `MIN_SLACK`.
const SLACK_DIVISOR: Micros = 5;
const MIN_SLACK: Micros = 30_000;
/// One round trip of late requests at most halves the window.
const MIN_STEP: f64 = -0.5;
/// The smallest window, relative to the initial one.
const MIN_SIZE_DIVISOR: usize = 8;
/// A mean latency covers at least this many requests, and twice its own duration.
const MIN_SAMPLE_COUNT: u64 = 16;
/// While the window is at its smallest, each mean moves the base latency by their difference divided by this.
const BASE_DRIFT_DIVISOR: Micros = 32;
/// The weight of one request in the busy share.
const SHARE_WEIGHT: f64 = 1.0 / 64.0;
/// The busy shares at which a flood starts and ends. The refunds of a large seller are most of a shard's ordinary
/// transfers, and a flood whose client backs off is little more than what the window admits.
const FLOOD_START_SHARE: f64 = 0.9;
const FLOOD_END_SHARE: f64 = 0.5;

/// The latencies since the last mean.
struct Period {
    started_at: Micros,
    total_latency: Micros,
    sample_count: u64,
}

/// Each completion changes the size by the relative distance of its latency from the target. So the size converges, where
/// a fixed step would oscillate: the requests of one block are all late, or all timely.
pub struct LatencyWindow {
    initial_size: usize,
    size: f64,
    /// The lowest mean latency.
    base_latency: Option<Micros>,
    period: Option<Period>,
    /// The part of the recent requests that came from busy senders.
    busy_share: f64,
    is_flooded: bool,
}

impl LatencyWindow {
    /// A flood starts with a window of `initial_size`. Without a base latency it starts with the smallest one, since
    /// it would otherwise inflate the base.
    pub fn new(initial_size: usize) -> Self {
        let initial_size = initial_size.max(MIN_SIZE_DIVISOR);
        Self {
            initial_size,
            size: (initial_size / MIN_SIZE_DIVISOR) as f64,
            base_latency: None,
            period: None,
            busy_share: 0.0,
            is_flooded: false,
        }
    }

    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    fn get_min_size(&self) -> usize {
        self.initial_size / MIN_SIZE_DIVISOR
    }

    pub fn get_base_latency(&self) -> Option<Micros> {
        self.base_latency
    }

    pub fn record_arrival(&mut self, is_light: bool) {
        self.busy_share += SHARE_WEIGHT * (f64::from(!is_light) - self.busy_share);
        self.is_flooded = self.busy_share > if self.is_flooded { FLOOD_END_SHARE } else { FLOOD_START_SHARE };
        if !self.is_flooded && self.base_latency.is_some() {
            self.size = self.initial_size as f64;
        }
    }

    /// Returns whether most requests come from light senders. Busy ones are then not why requests are late.
    pub fn is_mostly_light(&self) -> bool {
        self.busy_share <= FLOOD_END_SHARE
    }

    pub fn is_flooded(&self) -> bool {
        self.is_flooded
    }

    /// Notes the latency of any request.
    pub fn record_latency(&mut self, latency: Micros, now: Micros) {
        let period = self.period.get_or_insert(Period { started_at: now, total_latency: 0, sample_count: 0 });
        period.total_latency = period.total_latency.saturating_add(latency);
        period.sample_count += 1;
        let mean = period.total_latency / period.sample_count;
        if period.sample_count >= MIN_SAMPLE_COUNT && now.saturating_sub(period.started_at) / 2 >= mean {
            let base = self.base_latency.map_or(mean, |base| base.min(mean));
            // Lateness at the smallest size has another cause than these requests, such as a longer route.
            let drift =
                if self.get_size() <= self.get_min_size() { (mean - base) / BASE_DRIFT_DIVISOR } else { 0 };
            (self.base_latency, self.period) = (Some(base + drift), None);
        }
    }

    /// Follows the latency of a request that had a slot, while `demand` requests had one or waited for one.
    pub fn adjust_size(&mut self, latency: Micros, demand: usize) {
        let Some(base) = self.base_latency else { return };
        let target = base.saturating_add(MIN_SLACK.max(base / SLACK_DIVISOR));
        let step = (1.0 - latency as f64 / target as f64).max(MIN_STEP);
        self.size =
            (self.size + step).clamp(self.get_min_size() as f64, self.initial_size.max(2 * demand) as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INITIAL_SIZE: usize = 512;

    /// Fills the window for `round_count` round trips, each of which takes `get_latency` of its size.
    fn run_flood(
        window: &mut LatencyWindow,
        now: &mut Micros,
        round_count: usize,
        get_latency: fn(u64) -> Micros,
    ) {
        for _ in 0..round_count {
            let size = window.get_size();
            let latency = get_latency(size as u64);
            *now += latency;
            for _ in 0..size {
                window.record_arrival(false);
                window.record_latency(latency, *now);
                window.adjust_size(latency, 2 * size);
            }
        }
    }

    #[test]
    fn size_converges_to_the_capacity_at_the_target_latency() {
        let (mut window, mut now) = (LatencyWindow::new(INITIAL_SIZE), 0);
        run_flood(&mut window, &mut now, 60, |size| (100 * size).max(200_000));
        assert!((2350..=2450).contains(&window.get_size()), "{}", window.get_size());
        run_flood(&mut window, &mut now, 20, |size| (1000 * size).max(200_000));
        assert!((230..=250).contains(&window.get_size()), "{}", window.get_size());
    }

    #[test]
    fn longer_route_does_not_keep_the_window_small() {
        let (mut window, mut now) = (LatencyWindow::new(INITIAL_SIZE), 0);
        run_flood(&mut window, &mut now, 10, |_| 100_000);
        run_flood(&mut window, &mut now, 10, |_| 400_000);
        assert_eq!(window.get_size(), INITIAL_SIZE / MIN_SIZE_DIVISOR);
        run_flood(&mut window, &mut now, 400, |size| (100 * size).max(400_000));
        assert!(window.get_size() > INITIAL_SIZE, "{}", window.get_size());
    }
}
