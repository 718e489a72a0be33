//! The state that all kinds of call share: what is known about each committee, and the outputs.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use mojave_flow::{RateLimiter, SenderRanks, compute_backoff};
use mojave_types::{
    BlockHeader, Certificate, ClientMessage, Height, Micros, Network, Refusal, RequestId, ShardId,
    ValidatorId, ValidatorIndex, ValidatorSet, encode_into,
};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::backup_watches::BackupWatches;
use super::health::Health;
use super::latency::LatencyEstimate;
use super::liveness::{Liveness, PING_ID, PingStatus};
use super::queueing_delay::QueueingDelay;
use super::round_trips::{NOMINAL_ROUND_TRIP, RoundTrips, scale_timeout};
use super::routing::Routes;
use super::send_queues::SendQueues;
use super::timers::{Timer, Timers};
use crate::{ClientConfig, ClientCounters, ClientError, ClientEvent};

/// The timeouts for an outcome on its way to the sender's record: from the time of the id, and from the counterparty's refusal.
const NEW_ID_OUTCOME_TIMEOUT: Micros = 10_000_000;
const MIN_OUTCOME_TIMEOUT: Micros = 3_000_000;
const OUTCOME_ROUND_TRIP_COUNT: u64 = 20;
/// The delay after a first refusal. It doubles with each further one.
const MIN_REFUSAL_DELAY: Micros = 40_000;
const MAX_REFUSAL_DELAY: Micros = 2_000_000;
/// A bucket is unavailable for a few commits, so this many refusals during a move are retried without backoff.
const MAX_MOVE_POLL_COUNT: u8 = 12;
const MOVE_POLL_DELAY: Micros = 5000;
/// One turn sends this many submissions and watches to one validator of a shard before it takes the next.
const MAX_RUN_LENGTH: usize = 32;
/// A shard that answers nothing gets this many resends per second. The first answer releases the others.
const STALLED_RESENDS_PER_S: u64 = 100;
const STALLED_RESEND_BURST: u64 = 64;

pub struct ShardState {
    /// The validator that gets this turn's messages, so that they share one write, and how many it has got.
    run: Option<(ValidatorIndex, usize)>,
    pub write_health: Health,
    pub read_health: Health,
    /// The validators that were silent or failed when asked for blocks, in any call. They are asked last.
    pub avoided_block_sources: ValidatorSet,
    /// The generation beyond genesis of which each validator has sent a certificate that does not verify.
    unknown_generations: BTreeMap<ValidatorIndex, usize>,
    pub liveness: Liveness,
    /// From the newest verified header, which has `newest_height`.
    pub eligible: ValidatorSet,
    pub newest_height: Height,
    pub last_heard_at: Option<Micros>,
    /// From a submission to its first certificate.
    pub save_latency: LatencyEstimate,
    pub queueing_delay: QueueingDelay,
    /// From the first certificate to the last, with the counterparty on this shard: one way, then round trip.
    pub completion_latencies: [LatencyEstimate; 2],
    pub probe_latency: LatencyEstimate,
    pub read_latency: LatencyEstimate,
    pub round_trips: RoundTrips,
    pub stalled_resends: RateLimiter,
    pub send_queues: SendQueues,
    pub backup_watches: BackupWatches,
}

impl ShardState {
    /// Returns how much later than expected a submission may be answered before it counts as lost.
    pub fn get_save_margin(&self, config: &ClientConfig, now: Micros) -> Micros {
        self.save_latency.get_margin(config) + self.queueing_delay.get_extra_timeout(now)
    }

    /// A save takes about three block intervals.
    pub fn estimate_block_interval(&self, config: &ClientConfig) -> Micros {
        self.save_latency.get_mean().unwrap_or(config.initial_retry_timeout) / 3
    }
}

pub struct Context {
    pub network: Arc<Network>,
    pub config: ClientConfig,
    pub rng: ChaCha12Rng,
    pub now: Micros,
    pub shards: Vec<ShardState>,
    pub routes: Routes,
    pub sender_ranks: SenderRanks,
    pub timers: Timers,
    pub counters: ClientCounters,
    pub invalid_reply_counts: BTreeMap<ValidatorId, u64>,
    /// The longest estimate among the shards.
    pub max_round_trip: Micros,
    pub events: VecDeque<ClientEvent>,
    /// Validators whose unanswered submissions and watches must be sent elsewhere.
    pub failed_validators: BTreeSet<ValidatorId>,
    /// The outgoing frames, concatenated, and the destination and the end offset of each.
    frame_bytes: Vec<u8>,
    frames: Vec<(ValidatorId, usize)>,
}

impl ShardState {
    fn new(size: mojave_types::CommitteeSize, config: &ClientConfig, rng: &mut ChaCha12Rng) -> Self {
        let mut create_health = || Health::new(size, ValidatorIndex(rng.random_range(0..size.0 as u8)));
        Self {
            run: None,
            write_health: create_health(),
            read_health: create_health(),
            avoided_block_sources: ValidatorSet::default(),
            unknown_generations: BTreeMap::new(),
            liveness: Liveness::new(size),
            eligible: size.members(),
            newest_height: Height(0),
            last_heard_at: None,
            save_latency: LatencyEstimate::default(),
            queueing_delay: QueueingDelay::new(size),
            completion_latencies: Default::default(),
            probe_latency: LatencyEstimate::default(),
            read_latency: LatencyEstimate::default(),
            round_trips: RoundTrips::new(size),
            stalled_resends: RateLimiter::new(STALLED_RESENDS_PER_S, STALLED_RESEND_BURST),
            send_queues: SendQueues::new(config.backlog_drain_time),
            backup_watches: BackupWatches::default(),
        }
    }
}

impl Context {
    /// Follows the shards that the quorum read `read` shows to have been added.
    pub fn observe_shards(&mut self, read: &crate::ReadResult) {
        use mojave_types::Answer;
        let owners = match &read.answer {
            Answer::Governance(view) => {
                self.network.observe_governance(&Arc::new(view.governance.clone()));
                if self.follow_added_shards() {
                    self.routes.request_refresh(read.shard);
                }
                return;
            }
            Answer::Ownership(ownership) => &ownership.owners,
            Answer::Control(view) => &view.ownership.owners,
            _ => return,
        };
        let has_buckets = |shard| owners.contains(&shard);
        // A shard without buckets may have retired.
        if (owners.iter().any(|owner| owner.index() >= self.shards.len()) && !self.follow_added_shards())
            || matches!(read.answer, Answer::Control(_)) && !self.network.live_shards().all(has_buckets)
        {
            self.routes.request_governance(read.shard);
        }
    }

    /// Adopts the shards that the process knows. Returns whether there is a new one.
    pub fn follow_added_shards(&mut self) -> bool {
        let Some(network) = self.network.find_grown_network() else { return false };
        let create_state = || ShardState::new(network.committee_size, &self.config, &mut self.rng);
        self.shards.resize_with(network.shard_count(), create_state);
        self.routes.set_shard_count(network.shard_count());
        self.network = network;
        true
    }

    pub fn new(network: Arc<Network>, config: ClientConfig, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        let shards =
            network.shards().map(|_| ShardState::new(network.committee_size, &config, &mut rng)).collect();
        let mut routes = Routes::new(network.genesis.committees.len());
        routes.set_shard_count(network.shard_count());
        Self {
            shards,
            routes,
            sender_ranks: SenderRanks::new(rng.random()),
            network,
            config,
            rng,
            now: 0,
            timers: Timers::default(),
            counters: ClientCounters::default(),
            invalid_reply_counts: BTreeMap::new(),
            max_round_trip: 0,
            events: VecDeque::new(),
            failed_validators: BTreeSet::new(),
            frame_bytes: Vec::new(),
            frames: Vec::new(),
        }
    }

    pub fn add_to_now(&self, delay: Micros) -> Micros {
        self.now.saturating_add(delay)
    }

    pub fn get_timeout(&self) -> Micros {
        scale_timeout(self.config.timeout, if self.config.scales_timeout { self.max_round_trip } else { 0 })
    }

    pub fn get_deadline(&self, started_at: Micros) -> Micros {
        started_at.saturating_add(self.get_timeout())
    }

    /// Returns when to resend a message to `shard` whose answer takes `round_trip_count` round trips.
    pub fn compute_resend_time(&self, shard: ShardId, timeout: Micros, round_trip_count: u64) -> Micros {
        self.add_to_now(timeout.max(self.compute_min_timeout(shard, round_trip_count)))
    }

    /// Returns the time before which such an answer is not late, by the current estimate of the round trip.
    pub fn compute_min_timeout(&self, shard: ShardId, round_trip_count: u64) -> Micros {
        let round_trips = &self.shards[shard.index()].round_trips;
        if round_trips.is_slow() {
            round_trips.get_estimate().saturating_mul(round_trip_count + 1)
        } else {
            0
        }
    }

    /// Finds out whether a timeout was caused by a long round trip to `shard`.
    pub fn measure_round_trip(&mut self, shard: ShardId) {
        if let Some(id) = self.shards[shard.index()].round_trips.start_measurement(self.now) {
            self.send_to_members(
                shard,
                self.network.committee_size.members(),
                &ClientMessage::ProbeHeight { id },
            );
        }
    }

    /// Keeps long estimates current, so that timeouts also fall with the delay.
    pub fn measure_slow_round_trips(&mut self) {
        if self.max_round_trip <= NOMINAL_ROUND_TRIP {
            return;
        }
        for shard in self.network.clone().shards() {
            if self.shards[shard.index()].round_trips.is_slow() {
                self.measure_round_trip(shard);
            }
        }
    }

    pub fn handle_echo(&mut self, from: ValidatorId, id: u64) {
        if let Some(id) = self.shards[from.shard.index()].round_trips.record_reply(from.index, id, self.now) {
            self.send(from, &ClientMessage::ProbeHeight { id });
        }
        self.max_round_trip =
            self.shards.iter().map(|state| state.round_trips.get_estimate()).max().unwrap_or(0);
    }

    pub fn send_to_members(&mut self, shard: ShardId, members: ValidatorSet, message: &ClientMessage) {
        members.iter().for_each(|index| self.send(ValidatorId { shard, index }, message));
    }

    pub fn send(&mut self, to: ValidatorId, message: &ClientMessage) {
        encode_into(message, &mut self.frame_bytes);
        self.frames.push((to, self.frame_bytes.len()));
    }

    /// Sends a `Submit` or `Watch`, and a ping if one is due.
    pub fn send_subscription(&mut self, to: ValidatorId, message: &ClientMessage) {
        self.send(to, message);
        let state = &mut self.shards[to.shard.index()];
        let max_silence = state.estimate_block_interval(&self.config);
        if state.liveness.record_send(to.index, max_silence, self.now) {
            self.send_ping(to);
        }
    }

    pub fn send_ping(&mut self, to: ValidatorId) {
        let liveness = &self.shards[to.shard.index()].liveness;
        self.timers.schedule(liveness.compute_check_time(self.now, &self.config, self.now), Timer::Ping(to));
        self.send(to, &ClientMessage::ProbeHeight { id: PING_ID });
    }

    pub fn check_ping(&mut self, validator: ValidatorId) {
        let state = &mut self.shards[validator.shard.index()];
        let extra_timeout = state.queueing_delay.get_extra_timeout(self.now);
        match state.liveness.check_ping(validator.index, &self.config, extra_timeout, self.now) {
            PingStatus::Expired => _ = self.failed_validators.insert(validator),
            PingStatus::Undecided(time) => self.timers.schedule(time, Timer::Ping(validator)),
            PingStatus::Closed => {}
        }
    }

    /// Returns the eligible validators of `shard` whose ping is not late.
    fn list_preferred(&self, shard: ShardId) -> ValidatorSet {
        let state = &self.shards[shard.index()];
        ValidatorSet(state.eligible.0 & state.liveness.list_responsive(&self.config, self.now).0)
    }

    pub fn send_raw(&mut self, to: ValidatorId, frame: &[u8]) {
        self.frame_bytes.extend_from_slice(frame);
        self.frames.push((to, self.frame_bytes.len()));
    }

    pub fn drain_frames(&mut self, mut send: impl FnMut(ValidatorId, &[u8])) {
        for (shard, state) in self.network.shards().zip(&mut self.shards) {
            let Some((index, _)) = state.run.take() else { continue };
            state.backup_watches.drain_for(index, self.now, |message| {
                encode_into(message, &mut self.frame_bytes);
                self.frames.push((ValidatorId { shard, index }, self.frame_bytes.len()));
            });
        }
        let mut start = 0;
        for (to, end) in self.frames.drain(..) {
            send(to, &self.frame_bytes[start..end]);
            start = end;
        }
        self.frame_bytes.clear();
    }

    /// Chooses a validator of `shard` for a write and adds it to `tried`, which is cleared once it is full.
    pub fn choose_writer(&mut self, shard: ShardId, tried: &mut ValidatorSet) -> ValidatorId {
        if *tried == self.network.committee_size.members() {
            *tried = ValidatorSet::default();
        }
        let state = &self.shards[shard.index()];
        let run = state.run.filter(|(index, length)| {
            *length < MAX_RUN_LENGTH && !tried.contains(*index) && !state.write_health.is_suspect(*index)
        });
        let (index, length) = run.unwrap_or_else(|| {
            let state = &mut self.shards[shard.index()];
            let pinged = state.liveness.start_pings(state.estimate_block_interval(&self.config), self.now);
            pinged.iter().for_each(|index| self.send_ping(ValidatorId { shard, index }));
            let preferred = self.list_preferred(shard);
            (self.shards[shard.index()].write_health.choose(preferred, *tried).unwrap_or_default(), 0)
        });
        self.shards[shard.index()].run = Some((index, length + 1));
        tried.insert(index);
        ValidatorId { shard, index }
    }

    /// Adjusts `tried` after a temporary refusal by `validator`. Once all that reply have refused, they take turns again,
    /// ahead of those that would only cause a timeout.
    pub fn restart_rotation(&self, validator: ValidatorId, tried: &mut ValidatorSet) {
        let health = &self.shards[validator.shard.index()].write_health;
        if self
            .list_preferred(validator.shard)
            .iter()
            .all(|index| tried.contains(index) || health.is_suspect(index))
        {
            *tried = ValidatorSet::from_iter([validator.index]);
        }
    }

    /// Chooses a validator to replace `failed`. Validators that fell silent at the same time may not be suspects
    /// yet, so it prefers those that have answered since.
    pub fn choose_replacement(&mut self, failed: ValidatorId, tried: &mut ValidatorSet) -> ValidatorId {
        let responsive = self.list_preferred(failed.shard);
        let state = &mut self.shards[failed.shard.index()];
        let margin = state.save_latency.get_mean().unwrap_or(0) / 4;
        let preferred =
            ValidatorSet(state.write_health.list_more_recent(failed.index, margin).0 & responsive.0);
        let is_usable = preferred.len() >= self.network.committee_size.weak_quorum();
        match is_usable.then(|| state.write_health.choose(preferred, *tried)).flatten() {
            Some(index) => {
                tried.insert(index);
                ValidatorId { index, ..failed }
            }
            None => self.choose_writer(failed.shard, tried),
        }
    }

    /// Returns whether `id` is within the retention period by the local clock.
    pub fn is_id_current(&self, id: RequestId) -> bool {
        self.compute_id_expiry(id) > self.now
    }

    /// Returns the end of the retention period of `id` by the local clock.
    pub fn compute_id_expiry(&self, id: RequestId) -> Micros {
        id.timestamp_ms()
            .saturating_add(self.network.genesis.parameters.record_retention_ms)
            .saturating_mul(1000)
    }

    /// Returns when to check the channels for the outcome of an earlier request `id`, which the counterparty's `shard` has pruned.
    ///
    /// A last hop after the pruning sends its outcome to the sender's record. After an earlier one, no record has it.
    pub fn compute_outcome_deadline(&self, id: RequestId, shard: ShardId) -> Micros {
        let id_age = self.now.saturating_sub(id.timestamp_ms().saturating_mul(1000));
        let timeout = (NEW_ID_OUTCOME_TIMEOUT.saturating_sub(id_age))
            .max(MIN_OUTCOME_TIMEOUT)
            .max(self.compute_min_timeout(shard, OUTCOME_ROUND_TRIP_COUNT));
        self.add_to_now(timeout)
    }

    pub fn observe_header(&mut self, header: &BlockHeader) {
        let state = &mut self.shards[header.shard.index()];
        if header.height > state.newest_height {
            (state.newest_height, state.eligible) = (header.height, header.eligible);
            self.routes.id_clock.observe_header(header);
            self.routes.observe_epoch(header.shard, header.epoch);
        }
    }

    /// Stops using `validator`, whose connection closed or whose reply was invalid.
    pub fn report_failure(&mut self, validator: ValidatorId) {
        let state = &mut self.shards[validator.shard.index()];
        state.write_health.suspect(validator.index, self.now);
        state.read_health.suspect(validator.index, self.now);
        self.failed_validators.insert(validator);
    }

    pub fn report_invalid_reply(&mut self, validator: ValidatorId) {
        self.counters.invalid_replies += 1;
        *self.invalid_reply_counts.entry(validator).or_default() += 1;
        self.report_failure(validator);
    }

    /// Requests the ownership map from any shard but `silent_shard`, in case a bucket has moved.
    pub fn refresh_routes(&mut self, silent_shard: Option<ShardId>) {
        let shards = self.network.live_shards().filter(|shard| Some(*shard) != silent_shard);
        let mut shards: Vec<_> = shards.collect();
        if let Some(first_index) = (0..shards.len()).choose(&mut self.rng) {
            shards.rotate_left(first_index);
            self.routes.request_refresh_from_any(shards);
        }
    }

    /// Returns the delay after `refusal`, which follows `earlier_count` others. The backoff bounds the
    /// validator's hint on both sides, so that one validator can neither stall a call nor make it spin.
    pub fn compute_refusal_delay(&mut self, refusal: Refusal, earlier_count: u8) -> Micros {
        let is_moving = matches!(refusal, Refusal::Migrating { .. } | Refusal::WrongShard { .. });
        let doubling_count = earlier_count.saturating_sub(if is_moving { MAX_MOVE_POLL_COUNT } else { 0 });
        let backoff = compute_backoff(MIN_REFUSAL_DELAY, doubling_count, MAX_REFUSAL_DELAY);
        let delay = match refusal {
            _ if is_moving && earlier_count < MAX_MOVE_POLL_COUNT => {
                MOVE_POLL_DELAY * u64::from(earlier_count > 0)
            }
            // One validator may be alone in being behind, so the first retry goes to another at once.
            Refusal::Overloaded { retry_after_ms, .. } if earlier_count > 0 => {
                (Micros::from(retry_after_ms) * 1000).clamp(backoff, 2 * backoff)
            }
            Refusal::Migrating { retry_after_ms } => {
                (Micros::from(retry_after_ms) * 1000).clamp(backoff / 4, 2 * backoff)
            }
            _ if earlier_count == 0 => return 0,
            _ => backoff / 8,
        };
        delay + self.rng.random_range(0..=delay / 4)
    }

    /// Returns the error of a call to `shard` that has reached its deadline.
    pub fn build_timeout_error(&self, shard: ShardId, last_refusal: Option<Refusal>) -> ClientError {
        let started_at = self.now.saturating_sub(self.get_timeout());
        if last_refusal.is_none() && self.shards[shard.index()].last_heard_at < Some(started_at) {
            ClientError::Unreachable { shard }
        } else {
            ClientError::Timeout { last_refusal }
        }
    }
}

impl Context {
    /// Records that `certificate` does not verify, in case a restore is the cause.
    pub fn record_unverified_certificate(&mut self, from: ValidatorId, certificate: &Certificate) {
        let generation = certificate.get_signing_generation();
        if generation > self.network.get_generation() {
            self.shards[from.shard.index()].unknown_generations.insert(from.index, generation);
        }
    }

    pub fn find_unknown_generation(&self, shard: ShardId) -> Option<usize> {
        let generations = &self.shards[shard.index()].unknown_generations;
        generations
            .values()
            .copied()
            .min()
            .filter(|_| generations.len() >= self.network.committee_size.weak_quorum())
    }
}
