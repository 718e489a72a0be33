//! Keeps the queue before a shard short while a surge of requests for it is new, since its moves wait in that queue.
//!
//! The windows let a busy shard fall behind by about a second, which gives it the large blocks of its best throughput.
//! But a shard that gets far more requests than the others is relieved by moves, and each step of those waits for the
//! queue. So such a **hot** shard has a second, stricter limit. It follows each completion, and relaxes if the shard stays
//! hot. See `journal/decisions/hot-shard-limit.md`.

use std::collections::{BTreeMap, VecDeque};

use mojave_types::{Micros, ShardId};

const RECENT_REQUESTS_PER_SHARD: usize = 32;
/// A shard becomes hot above this multiple of the mean number of recent requests for each other shard.
const HOT_START_FACTOR: usize = 3;
/// It stays hot down to this multiple.
const HOT_END_FACTOR: usize = 2;
/// The weight of one request in the mean latency is 1 divided by this.
const MEAN_DIVISOR: Micros = 16;
/// Without a surge, or if a limit far below its earlier size has not helped, the base latency rises to the mean over about this time.
const BASE_RISE_DURATION: Micros = 4_000_000;
/// The slack is half of the base latency, and at least this.
const MIN_SLACK: Micros = 100_000;
/// A plan and its moves take about this long. Over the same time again, `MIN_SLACK` then grows by `MAX_RELAXATION`.
/// Otherwise receipts would starve the senders on the hot shard itself.
const STRICT_DURATION: Micros = 4_000_000;
const MAX_RELAXATION: Micros = 75_000;
/// A surge ends after this time without a refusal.
const MAX_SURGE_GAP: Micros = 2_000_000;
/// A completion changes the size by the relative distance of its latency from the target. It adds `MAX_STEP` instead
/// while its latency and the mean exceed the base by less than this part of the slack.
const SLOW_START_SLACK_FRACTION: f64 = 0.5;
/// One round trip at most triples the size.
const MAX_STEP: f64 = 2.0;
/// A late completion counts this many times, but removes at most its own slot.
const LATE_STEP_FACTOR: f64 = 3.0;
/// The least initial size, relative to `min_window_size`. A lower one refuses the start of a step that the shard can take.
const INITIAL_SIZE_FACTOR: usize = 2;
/// The least size is `min_window_size` divided by this.
const MIN_SIZE_DIVISOR: usize = 4;

struct Surge {
    started_at: Micros,
    last_refused_at: Micros,
    /// Whether the mean latency has exceeded the target. A later lull must not start another slow start.
    has_found_capacity: bool,
    /// The most slots that were in use at a timely completion. After a stall, a slow start regains half of them.
    max_timely_count: usize,
}

struct Limit {
    size: f64,
    /// Requests for rare counterparties may always have this many slots.
    rare_slot_limit: usize,
    /// The mean latency before the surge, and when it was last updated.
    base_latency: Option<Micros>,
    updated_at: Micros,
    surge: Option<Surge>,
    /// When the current round trip started, and half of the size then. A stall makes all requests in flight late, and
    /// must not take all their slots.
    round_floor: (Micros, f64),
}

impl Limit {
    /// Returns the base latency. It follows `mean_latency` unless the requests of a surge may have raised that.
    fn update_base_latency(&mut self, mean_latency: Micros, min_size: f64, now: Micros) -> Micros {
        self.surge.take_if(|surge| now.abs_diff(surge.last_refused_at) > MAX_SURGE_GAP);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        let may_rise = self.surge.as_ref().is_none_or(|surge| {
            let is_old = now.saturating_sub(surge.started_at) > STRICT_DURATION;
            self.size <= min_size || is_old && self.size < (surge.max_timely_count / 2) as f64
        });
        let weight = if may_rise { (elapsed as f64 / BASE_RISE_DURATION as f64).min(1.0) } else { 0.0 };
        let base = self.base_latency.unwrap_or(mean_latency);
        let rise = (mean_latency.saturating_sub(base) as f64 * weight) as Micros;
        *self.base_latency.insert(mean_latency.min(base + rise))
    }

    fn compute_slack(&self, base_latency: Micros, now: Micros) -> f64 {
        let age = self.surge.as_ref().map_or(0, |surge| now.saturating_sub(surge.started_at));
        let relaxation =
            MAX_RELAXATION * age.saturating_sub(STRICT_DURATION).min(STRICT_DURATION) / STRICT_DURATION;
        (MIN_SLACK + relaxation).max(base_latency / 2) as f64
    }
}

#[derive(Default)]
struct Destination {
    recent_count: usize,
    slot_count: usize,
    /// `slot_count` after the last admission. The limit does not grow far beyond that, for lack of evidence.
    used_count: usize,
    /// The slots of requests for rare counterparties.
    rare_count: usize,
    mean_latency: Option<Micros>,
    /// It is present while the shard is hot.
    limit: Option<Limit>,
}

pub(super) struct HotShards {
    shard_count: usize,
    min_window_size: usize,
    /// The destinations of the recent requests.
    recent: VecDeque<ShardId>,
    destinations: BTreeMap<ShardId, Destination>,
    /// The wait in this validator's own shard, which a request for another shard also has.
    pub own_delay: Micros,
    own_shard: ShardId,
}

impl HotShards {
    pub fn new(own_shard: ShardId, shard_count: usize, min_window_size: usize) -> Self {
        let (recent, destinations) = Default::default();
        Self { shard_count, min_window_size, recent, destinations, own_delay: 0, own_shard }
    }

    fn record_arrival(&mut self, shard: ShardId, now: Micros) {
        let shard_count = self.shard_count.max(self.destinations.len());
        if self.recent.len() >= RECENT_REQUESTS_PER_SHARD * shard_count
            && let Some(oldest) = self.recent.pop_front()
        {
            let destination = self.destinations.entry(oldest).or_default();
            destination.recent_count -= 1;
            let other_count = self.recent.len() - destination.recent_count;
            if destination.recent_count * (shard_count - 1) < HOT_END_FACTOR * other_count {
                destination.limit = None;
            }
        }
        self.recent.push_back(shard);
        let destination = self.destinations.entry(shard).or_default();
        destination.recent_count += 1;
        let other_count = self.recent.len() - destination.recent_count;
        if destination.limit.is_none()
            && destination.recent_count >= RECENT_REQUESTS_PER_SHARD
            && destination.recent_count * (shard_count - 1) > HOT_START_FACTOR * other_count
        {
            let rare_slot_limit = self.min_window_size.max(destination.slot_count * 5 / 4);
            let size = rare_slot_limit.max(INITIAL_SIZE_FACTOR * self.min_window_size) as f64;
            destination.limit = Some(Limit {
                size,
                rare_slot_limit,
                base_latency: destination.mean_latency,
                updated_at: now,
                surge: None,
                round_floor: (now, size / 2.0),
            });
        }
    }

    /// Returns whether a request for `shard` may take a slot. If `is_small` says that its class holds few, it may exceed
    /// the limit by a quarter.
    pub fn has_free_slot(&self, shard: ShardId, is_rare: bool, is_small: impl FnOnce() -> bool) -> bool {
        let Some(&Destination { slot_count, rare_count, limit: Some(ref limit), .. }) =
            self.destinations.get(&shard)
        else {
            return true;
        };
        let size = limit.size as usize;
        slot_count < size
            || is_rare && rare_count < limit.rare_slot_limit
            || slot_count < size * 5 / 4 && is_small()
    }

    /// Counts a request for `shard`. Refusals keep a shard hot, but their retries do not make it so.
    pub fn record_request(&mut self, shard: ShardId, is_admitted: bool, now: Micros) {
        match self.destinations.get_mut(&shard).and_then(|destination| destination.limit.as_mut()) {
            _ if is_admitted => {}
            Some(limit) => {
                limit
                    .surge
                    .get_or_insert(Surge {
                        started_at: now,
                        last_refused_at: now,
                        has_found_capacity: false,
                        max_timely_count: 0,
                    })
                    .last_refused_at = now;
            }
            None => return,
        }
        self.record_arrival(shard, now);
    }

    /// [`Self::complete_request`] or [`Self::free_slot`] must follow.
    pub fn occupy_slot(&mut self, shard: ShardId, is_rare: bool) {
        let destination = self.destinations.entry(shard).or_default();
        destination.slot_count += 1;
        destination.used_count = destination.slot_count;
        destination.rare_count += usize::from(is_rare);
    }

    /// Frees the slot of a request whose latency says nothing about the queue.
    pub fn free_slot(&mut self, shard: ShardId, is_rare: bool) {
        let destination = self.destinations.entry(shard).or_default();
        destination.slot_count -= 1;
        destination.rare_count -= usize::from(is_rare);
    }

    pub fn complete_request(&mut self, shard: ShardId, is_rare: bool, latency: Micros, now: Micros) {
        self.free_slot(shard, is_rare);
        let Destination { mean_latency, used_count, limit, .. } = self.destinations.entry(shard).or_default();
        let mean = mean_latency.map_or(latency, |mean| mean - mean / MEAN_DIVISOR + latency / MEAN_DIVISOR);
        *mean_latency = Some(mean);
        let Some(limit) = limit else { return };
        let own_delay = if shard == self.own_shard { 0 } else { self.own_delay };
        let min_size = self.min_window_size.div_ceil(MIN_SIZE_DIVISOR) as f64;
        let base_latency = limit.update_base_latency(mean, min_size, now);
        let (expected, slack) = ((base_latency + own_delay) as f64, limit.compute_slack(base_latency, now));
        let may_slow_start = limit.surge.as_mut().is_none_or(|surge| {
            if mean as f64 > expected + slack {
                surge.has_found_capacity = true;
            } else {
                surge.max_timely_count = surge.max_timely_count.max(*used_count);
            }
            !surge.has_found_capacity || limit.size < (surge.max_timely_count / 2) as f64
        });
        if now.abs_diff(limit.round_floor.0) >= latency {
            limit.round_floor = (now, limit.size / 2.0);
        }
        let step =
            if may_slow_start && (latency.max(mean) as f64) < expected + SLOW_START_SLACK_FRACTION * slack {
                MAX_STEP
            } else {
                let distance = (expected + slack) / latency.max(1) as f64 - 1.0;
                distance.min(LATE_STEP_FACTOR * distance).clamp(-1.0, MAX_STEP)
            };
        let max_size = *used_count + if may_slow_start { *used_count } else { *used_count / 4 };
        if step < 0.0 || limit.size < max_size.max(self.min_window_size) as f64 {
            limit.size = min_size.max(limit.round_floor.1).max(limit.size + step);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_WINDOW_SIZE: usize = 100;
    const HOT_SHARD: ShardId = ShardId(1);
    const BASE_LATENCY: Micros = 400_000;

    struct Model {
        shards: HotShards,
        delay: Micros,
        now: Micros,
    }

    impl Model {
        /// Six shards have had the same number of requests.
        fn new() -> Self {
            let mut model =
                Self { shards: HotShards::new(ShardId(0), 6, MIN_WINDOW_SIZE), delay: BASE_LATENCY, now: 0 };
            model.run_uniform_load();
            model
        }

        fn run_uniform_load(&mut self) {
            for shard in (0..600).map(|number| ShardId(number % 6)) {
                self.shards.record_request(shard, true, self.now);
                self.shards.occupy_slot(shard, true);
                self.shards.complete_request(shard, true, self.delay, self.now);
            }
        }

        /// Offers requests for the hot shard until one is refused, and returns how many were admitted.
        fn fill_limit(&mut self, is_rare: bool) -> usize {
            for count in 0.. {
                let is_admitted = self.shards.has_free_slot(HOT_SHARD, is_rare, || false);
                self.shards.record_request(HOT_SHARD, is_admitted, self.now);
                if !is_admitted {
                    return count;
                }
                self.shards.occupy_slot(HOT_SHARD, is_rare);
            }
            unreachable!("the range is unbounded")
        }

        /// Returns the latency of each round trip in `duration`. Each request in flight adds `cost` to it.
        fn run_surge(&mut self, duration: Micros, cost: Micros) -> Vec<Micros> {
            let (end, mut latencies) = (self.now + duration, Vec::new());
            while self.now < end {
                let count = self.fill_limit(false);
                let latency = self.delay + cost * count as Micros;
                self.now += latency;
                (0..count).for_each(|_| self.shards.complete_request(HOT_SHARD, false, latency, self.now));
                latencies.push(latency);
            }
            latencies
        }
    }

    #[test]
    fn surge_starts_at_the_initial_size_and_leaves_slots_for_rare_counterparties() {
        let mut model = Model::new();
        assert_eq!(model.fill_limit(false), 2 * MIN_WINDOW_SIZE);
        assert!(model.shards.has_free_slot(HOT_SHARD, false, || true));
        assert!(model.shards.has_free_slot(ShardId(2), false, || false));
        assert_eq!(model.fill_limit(true), MIN_WINDOW_SIZE);
        assert!(!model.shards.has_free_slot(HOT_SHARD, false, || true));
    }

    #[test]
    fn limit_keeps_the_target_latency() {
        for cost in [200, 500, 4000] {
            let mut model = Model::new();
            // The target is 600 ms. The highest cost reaches the least size, at which the base latency rises a little.
            let strict = model.run_surge(STRICT_DURATION, cost).pop().unwrap();
            assert!((550_000..650_000).contains(&strict), "{strict} us at cost {cost}");
        }
    }

    #[test]
    fn slower_commits_do_not_keep_the_limit_at_its_least_size() {
        let mut model = Model::new();
        model.run_surge(STRICT_DURATION, 500);
        model.delay = 4 * BASE_LATENCY;
        model.run_surge(10 * STRICT_DURATION, 500);
        assert!(model.fill_limit(false) > 2 * INITIAL_SIZE_FACTOR * MIN_WINDOW_SIZE);
    }

    /// The base latency is that of the hot shard's own senders, whose slack is the least one.
    #[test]
    fn limit_relaxes_if_the_shard_stays_hot() {
        let mut model = Model { delay: 150_000, ..Model::new() };
        model.run_uniform_load();
        let strict = model.run_surge(STRICT_DURATION, 500).pop().unwrap();
        let relaxed = model.run_surge(2 * STRICT_DURATION, 500).pop().unwrap();
        assert!((240_000..265_000).contains(&strict), "{strict} us");
        assert!((315_000..340_000).contains(&relaxed), "{relaxed} us");
    }

    #[test]
    fn limit_recovers_from_a_stall_within_a_few_round_trips() {
        for stall_count in [1, 4] {
            let mut model = Model::new();
            let latency = model.run_surge(STRICT_DURATION, 100).pop().unwrap();
            model.delay = 3 * BASE_LATENCY;
            (0..stall_count).for_each(|_| _ = model.run_surge(1, 100));
            model.delay = BASE_LATENCY;
            model.run_surge(3 * BASE_LATENCY, 100);
            let (count, earlier_count) = (model.fill_limit(false) as Micros, (latency - BASE_LATENCY) / 100);
            assert!(
                count > earlier_count / 2,
                "{count} of {earlier_count} after {stall_count} late round trips"
            );
        }
    }

    #[test]
    fn retries_make_no_shard_hot() {
        let mut model = Model::new();
        (0..1000).for_each(|_| model.shards.occupy_slot(HOT_SHARD, false));
        (0..1000).for_each(|_| model.shards.record_request(HOT_SHARD, false, 0));
        assert!(model.shards.destinations[&HOT_SHARD].limit.is_none());
    }

    #[test]
    fn limit_ends_once_the_requests_are_spread() {
        let mut model = Model::new();
        model.fill_limit(false);
        model.run_uniform_load();
        assert!(model.shards.has_free_slot(HOT_SHARD, false, || false));
    }
}
