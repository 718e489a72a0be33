//! Paces all bulk traffic of a validator by the queueing delay that consensus sees, as LEDBAT does.
//!
//! During a transfer it probes its committee on the lane of votes. A round trip includes the queues of both links and
//! of both protocol threads, whichever process or peer fills them. See `journal/decisions/bulk-pacing.md`.

use mojave_flow::RateLimiter;
use mojave_types::{Micros, ValidatorId};

use crate::config::Config;
use crate::message::Message;
use crate::output::Outbox;

/// Every transfer starts at this rate. What a first burst queues beyond a link's capacity stalls consensus until it has drained.
const INITIAL_BYTES_PER_S: u64 = 12_000_000;
/// Delay that bulk traffic does not cause must not stop it.
const MIN_BYTES_PER_S: u64 = 4_000_000;
/// Up to this rate the lowest sample counts. A full link delays every probe, and a CPU that others keep busy only some.
const LOW_BYTES_PER_S: u64 = 30_000_000;
/// A faulty peer can supply that sample, so it counts only while the delay of f+1 peers is below this.
const MAX_CPU_DELAY: Micros = 50_000;
const BURST_MS: u64 = 3;
/// A chunk that waits for credit gets it from its due time, however late the next turn is, up to this much. The rate then
/// does not depend on how busy the protocol thread is.
const MAX_CATCH_UP_BYTES: u64 = 1 << 20;
/// A smaller transfer ends before a measurement could affect it.
const MIN_PROBED_BYTES: u64 = 1 << 20;
/// A transfer has ended after this long without traffic.
const IDLE_TIMEOUT: Micros = 500_000;
const PROBE_INTERVAL: Micros = 10_000;
/// After this long fewer samples suffice. Without those of f+1 peers, the probes are in a queue, or were lost in it.
const ADJUSTMENT_TIMEOUT: Micros = 700_000;
const SAMPLES_PER_ADJUSTMENT: usize = 9;
const TARGET_DELAY: Micros = 4_000;
/// A decrease is meant to drain the measured queue in this time.
const DRAIN_TIME: Micros = 200_000;
/// The rate grows slowly for this many adjustments after a decrease, because it is then near the capacity.
const SLOW_INCREASE_COUNT: u32 = 12;
const SLOW_INCREASE_PERCENT: u64 = 2;
const FAST_INCREASE_PERCENT: u64 = 6;
/// Until the first decrease of a transfer.
const STARTUP_INCREASE_PERCENT: u64 = 30;
/// The base round trip is the minimum over one or two such periods, so it follows a change of the route.
const BASE_PERIOD: Micros = 10_000_000;
const MAX_ROUND_TRIP: Micros = 3_600_000_000;
const JITTER_SAMPLE_COUNT: u64 = 8;

#[derive(Clone, Copy)]
pub enum Direction {
    Upload,
    Download,
}

/// The round trips to one peer.
#[derive(Default)]
struct Path {
    /// The minimum of the current and of the previous period.
    minimums: [Micros; 2],
    period: u64,
    /// The last two round trips, newest first.
    previous_round_trips: [Micros; 2],
    /// The mean second difference of the round trips, to which a steadily growing queue adds nothing.
    jitter: Micros,
    sample_count: u64,
    /// The probes without a reply. A peer gets one sample for each.
    open_probe_count: u64,
    sampled_at: Micros,
    /// Of the probes that were sent since the last adjustment.
    lowest_delay: Option<Micros>,
}

impl Path {
    /// Returns the part of `round_trip` that neither the path's length nor its jitter explains.
    fn measure_queueing_delay(&mut self, round_trip: Micros, now: Micros) -> Micros {
        let period = now / BASE_PERIOD;
        if self.sample_count == 0 || period > self.period + 1 {
            (self.minimums, self.previous_round_trips, self.sample_count) =
                ([round_trip; 2], [round_trip; 2], 0);
        } else if period > self.period {
            self.minimums = [round_trip, self.minimums[0]];
        }
        self.minimums[0] = self.minimums[0].min(round_trip);
        let weight = self.sample_count.clamp(1, JITTER_SAMPLE_COUNT);
        let [previous, earlier] = self.previous_round_trips;
        self.jitter = (self.jitter * (weight - 1) + (round_trip + earlier).abs_diff(2 * previous)) / weight;
        (self.period, self.previous_round_trips) = (period, [round_trip, previous]);
        self.sample_count += 1;
        let base = self.minimums[0].min(self.minimums[1]);
        (round_trip - base).saturating_sub(self.jitter)
    }
}

pub struct Pacer {
    bytes_per_s: u64,
    max_bytes_per_s: u64,
    limiters: [RateLimiter; 2],
    /// For each direction, the last turn in which a chunk has waited for credit, unless none has in a later turn.
    blocked_at: [Option<Micros>; 2],
    paths: Vec<(ValidatorId, Path)>,
    max_faulty: usize,
    probe_count: usize,
    next_probe_at: Micros,
    /// The size of the current transfer so far, and the time of its last chunk.
    transfer_bytes: u64,
    spent_at: Micros,
    /// Only probes that were sent after this time show the effect of the current rate.
    adjusted_at: Micros,
    bytes_since_adjustment: u64,
    samples_since_adjustment: usize,
    previous_delay: Micros,
    /// The rate returns to this once a large decrease has drained the queue. It is 0 until the first decrease of a transfer.
    safe_bytes_per_s: u64,
    remaining_slow_increase_count: u32,
}

impl Pacer {
    pub fn new(config: &Config) -> Self {
        let max_bytes_per_s = config.tuning.max_bulk_bytes_per_s;
        let bytes_per_s = INITIAL_BYTES_PER_S.min(max_bytes_per_s);
        Self {
            bytes_per_s,
            max_bytes_per_s,
            limiters: [RateLimiter::new(bytes_per_s, bytes_per_s * BURST_MS / 1000); 2],
            blocked_at: [None; 2],
            paths: config.list_peers(config.id.shard).map(|peer| (peer, Path::default())).collect(),
            max_faulty: config.network.committee_size.max_faulty(),
            probe_count: 0,
            next_probe_at: 0,
            transfer_bytes: 0,
            spent_at: 0,
            adjusted_at: Micros::MAX,
            bytes_since_adjustment: 0,
            samples_since_adjustment: 0,
            previous_delay: 0,
            safe_bytes_per_s: 0,
            remaining_slow_increase_count: 0,
        }
    }

    pub fn get_bytes_per_s(&self) -> u64 {
        self.bytes_per_s
    }

    /// Returns whether a chunk may be sent or requested, and otherwise schedules a poll for then.
    pub fn poll_credit(&mut self, direction: Direction, now: Micros, outbox: &mut Outbox) -> bool {
        let has_credit = outbox.poll_timer(self.limiters[direction as usize].get_credit_time(), now);
        if !has_credit {
            self.blocked_at[direction as usize] = Some(now);
        }
        has_credit
    }

    pub fn spend_bytes(&mut self, direction: Direction, size_bytes: usize, now: Micros, outbox: &mut Outbox) {
        if now.saturating_sub(self.spent_at) > IDLE_TIMEOUT {
            self.transfer_bytes = 0;
            self.start_measurement(now);
            (self.safe_bytes_per_s, self.remaining_slow_increase_count, self.previous_delay) = (0, 0, 0);
            self.set_rate(INITIAL_BYTES_PER_S);
            // These probes precede the transfer, so they measure the base round trips.
            (0..self.paths.len()).for_each(|_| self.send_probe(now, outbox));
        }
        let earliest = now.saturating_sub(MAX_CATCH_UP_BYTES * 1_000_000 / self.bytes_per_s.max(1));
        let due_at = self.blocked_at[direction as usize].map_or(now, |blocked_at| blocked_at.max(earliest));
        self.limiters[direction as usize].spend(size_bytes as u64, due_at);
        self.transfer_bytes += size_bytes as u64;
        self.bytes_since_adjustment += size_bytes as u64;
        self.spent_at = now;
    }

    /// Must follow the chunks of each turn.
    pub fn poll(&mut self, now: Micros, outbox: &mut Outbox) {
        self.blocked_at.iter_mut().for_each(|blocked_at| _ = blocked_at.take_if(|time| *time < now));
        if self.transfer_bytes >= MIN_PROBED_BYTES && now.saturating_sub(self.spent_at) <= IDLE_TIMEOUT {
            if now.saturating_sub(self.adjusted_at) > ADJUSTMENT_TIMEOUT {
                let delay = self.select_delay(now);
                if delay.is_none() {
                    self.previous_delay = 0;
                }
                self.adjust_rate(delay.unwrap_or(ADJUSTMENT_TIMEOUT), now);
            }
            if self.next_probe_at <= now {
                self.send_probe(now, outbox);
            }
            outbox.schedule_poll(self.next_probe_at);
        }
    }

    fn send_probe(&mut self, now: Micros, outbox: &mut Outbox) {
        if let Some(index) = self.probe_count.checked_rem(self.paths.len()) {
            let (peer, path) = &mut self.paths[index];
            path.open_probe_count += 1;
            outbox.send(*peer, Message::Probe { sent_at: now });
        }
        self.probe_count += 1;
        self.next_probe_at = now + PROBE_INTERVAL;
    }

    pub fn handle_probe_reply(&mut self, from: ValidatorId, sent_at: Micros, now: Micros) {
        let Some((_, path)) = self.paths.iter_mut().find(|(peer, _)| *peer == from) else { return };
        // A peer that saves up its replies must not fill one adjustment with them.
        let is_spaced = now.saturating_sub(path.sampled_at) >= 2 * PROBE_INTERVAL;
        let Some(open_probe_count) = path.open_probe_count.checked_sub(1) else { return };
        path.open_probe_count = open_probe_count;
        if !is_spaced {
            return;
        }
        path.sampled_at = now;
        let delay = path.measure_queueing_delay(now.saturating_sub(sent_at).min(MAX_ROUND_TRIP), now);
        if sent_at < self.adjusted_at {
            return;
        }
        path.lowest_delay = Some(path.lowest_delay.map_or(delay, |lowest| lowest.min(delay)));
        self.samples_since_adjustment += 1;
        if self.samples_since_adjustment >= SAMPLES_PER_ADJUSTMENT
            && let Some(delay) = self.select_delay(now)
        {
            self.adjust_rate(delay, now);
        }
    }

    /// Returns the delay of the (f+1)-th fastest peer. It ranks peers and not samples, because those of a faulty peer
    /// count at once, while an honest one's follow an adjustment by a round trip with the queue.
    fn select_delay(&self, now: Micros) -> Option<Micros> {
        let mut delays: Vec<_> = self.paths.iter().filter_map(|(_, path)| path.lowest_delay).collect();
        delays.sort_unstable();
        // While fewer than f+1 peers are up, the slowest of them counts.
        let is_up = |path: &Path| path.sample_count > 0 && now.saturating_sub(path.sampled_at) < BASE_PERIOD;
        let up_count = self.paths.iter().filter(|(_, path)| is_up(path)).count();
        let delay = *delays.get(self.max_faulty.min(up_count.saturating_sub(1)))?;
        Some(if self.bytes_per_s <= LOW_BYTES_PER_S && delay < MAX_CPU_DELAY { delays[0] } else { delay })
    }

    fn start_measurement(&mut self, now: Micros) {
        (self.adjusted_at, self.bytes_since_adjustment, self.samples_since_adjustment) = (now, 0, 0);
        self.paths.iter_mut().for_each(|(_, path)| path.lowest_delay = None);
    }

    fn adjust_rate(&mut self, delay: Micros, now: Micros) {
        let duration = now.saturating_sub(self.adjusted_at).max(1);
        let used_bytes_per_s = self.bytes_since_adjustment.saturating_mul(1_000_000) / duration;
        let is_draining = delay < self.previous_delay * 7 / 8;
        self.previous_delay = delay;
        let mut rate = self.bytes_per_s;
        if delay > TARGET_DELAY && !is_draining {
            if delay > DRAIN_TIME {
                // The windows of the downloads limit the traffic, to about the capacity. Such a queue outlasts the next samples.
                (rate, self.previous_delay) = (rate.min(used_bytes_per_s), MAX_ROUND_TRIP);
            }
            (self.safe_bytes_per_s, self.remaining_slow_increase_count) = (rate * 3 / 4, SLOW_INCREASE_COUNT);
            rate -= rate * (100 * delay.min(DRAIN_TIME) / DRAIN_TIME).clamp(8, 50) / 100;
        } else if delay <= TARGET_DELAY && used_bytes_per_s >= rate * 3 / 4 {
            let is_slow = self.remaining_slow_increase_count > 0;
            self.remaining_slow_increase_count -= u32::from(is_slow);
            let percent = match self.safe_bytes_per_s {
                0 => STARTUP_INCREASE_PERCENT,
                _ if is_slow => SLOW_INCREASE_PERCENT,
                _ => FAST_INCREASE_PERCENT,
            };
            rate += rate * percent / 100;
        }
        if delay <= TARGET_DELAY {
            rate = rate.max(self.safe_bytes_per_s);
        }
        self.set_rate(rate);
        tracing::debug!(delay, used_bytes_per_s, self.bytes_per_s, "adjusted the rate of bulk traffic");
        self.start_measurement(now);
    }

    fn set_rate(&mut self, bytes_per_s: u64) {
        self.bytes_per_s = bytes_per_s.max(MIN_BYTES_PER_S).min(self.max_bytes_per_s);
        self.limiters.iter_mut().for_each(|limiter| limiter.set_rate(self.bytes_per_s));
    }
}

#[cfg(test)]
mod tests;
