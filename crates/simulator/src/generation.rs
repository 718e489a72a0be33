//! Draws a scenario from a seed.

use mojave_byzantine::Behavior;
use mojave_types::{CommitteeSize, Parameters, ShardId, ValidatorId, ValidatorIndex};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::scenario::{Disturbance, Focus, Role, Scenario, Timers};

/// One seed of this many has the focus `Coalition`.
const ATTACK_SEED_INTERVAL: u64 = 5;
/// Lower seeds have no clock steps, shadowed batches or read bursts, which would change the runs that tests pin.
const FIRST_EXTENDED_SEED: u64 = 400;
/// From `FIRST_EXTENDED_SEED` on, one seed of this many has the focus `Checkpoints` instead of `Coalition`.
const CHECKPOINT_SEED_INTERVAL: u64 = 25;

fn choose_weighted<T: Copy>(choices: &[(T, u32)], rng: &mut ChaCha20Rng) -> T {
    choices.choose_weighted(rng, |choice| choice.1).expect("the weights are positive").0
}

impl Scenario {
    pub fn generate(seed: u64) -> Self {
        use Focus::*;
        if seed >= FIRST_EXTENDED_SEED && seed % CHECKPOINT_SEED_INTERVAL == CHECKPOINT_SEED_INTERVAL - 1 {
            return Self::generate_checkpoint_attack(seed);
        }
        if seed % ATTACK_SEED_INTERVAL == ATTACK_SEED_INTERVAL - 1 {
            return Self::generate_attack(seed);
        }
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        // A round of ten validators costs about nine times as much as one of four.
        let committee_size = choose_weighted(&[(4, 14), (7, 3), (10, 3)], rng);
        let scheduler_weight = if committee_size == 10 { 4 } else { 1 };
        let focus = choose_weighted(
            &[
                (Crashes, 3),
                (Moves, if committee_size == 4 { 6 } else { 2 }),
                (Laggard, 4),
                (DiskReplacement, 3),
                (ShardOutage, 2),
                (StarveLeaders, scheduler_weight),
                (SplitViews, scheduler_weight),
            ],
            rng,
        );
        let shard_count = match (focus, committee_size) {
            (StarveLeaders | SplitViews, _) => 1,
            (Moves | ShardOutage, 4) => rng.random_range(2..=3),
            (Moves | ShardOutage, _) | (Crashes, 4) => 2,
            (_, 4) => rng.random_range(1..=2),
            _ => choose_weighted(&[(1, 5), (2, 1)], rng),
        };
        let mut scenario = Self {
            seed,
            focus,
            focus_shard: ShardId(rng.random_range(0..shard_count)),
            max_clock_skew: choose_weighted(&[(0, 1), (50_000, 1), (3_000_000, 1)], rng),
            has_small_limits: !matches!(focus, Crashes | Moves) || rng.random_bool(0.7),
            has_short_retention: rng.random_bool(0.2),
            // The leader scheduler drops every reply to a fetch, without which a restarted validator cannot recover.
            has_upgrade: rng.random_bool(0.3) && focus.has_random_faults(),
            has_clock_steps: seed >= FIRST_EXTENDED_SEED
                && seed.is_multiple_of(2)
                && focus.has_random_faults(),
            has_mutating_client: rng.random_bool(0.3),
            ..Self::create_quiet(shard_count, committee_size)
        };
        if !focus.uses_leader_scheduler() {
            scenario.draw_timing(rng);
            scenario.draw_roles(rng);
        }
        scenario.draw_parameters(rng);
        scenario
    }

    /// Returns a run in which f validators of every committee collude, or a client is faulty, or both.
    pub fn generate_attack(seed: u64) -> Self {
        use Behavior::*;
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let behaviors = [
            (Some(ComposeVertices), 4),
            (Some(ComposeBatches), 6),
            (Some(SplitCertificates), 2),
            (Some(FloodRequests), 2),
            (Some(PadBundles), 1),
            (Some(PadCertificates), 1),
            (Some(Collude), 2),
            (None, 2),
            (Some(VaryDelivery), 10),
        ];
        let behavior = choose_weighted(&behaviors, rng);
        // A split needs several faulty voters, and so do members that hold each other's batches.
        let sizes = match behavior {
            Some(SplitCertificates) => [(4, 1), (7, 1), (10, 1)],
            Some(VaryDelivery) => [(4, 6), (7, 3), (10, 1)],
            _ => [(4, 8), (7, 1), (10, 1)],
        };
        let committee_size = choose_weighted(&sizes, rng);
        let shard_count = match behavior {
            Some(FloodRequests | PadBundles) => 2,
            _ => choose_weighted(&[(1, committee_size.into()), (2, 1)], rng),
        };
        let mut scenario = Self {
            seed,
            focus: Focus::Coalition,
            base_delay: rng.random_range(15_000..30_000),
            loss_probability: choose_weighted(&[(0.0, 2), (0.01, 1)], rng),
            max_clock_skew: choose_weighted(&[(0, 1), (50_000, 1)], rng),
            has_faulty_client: behavior.is_none() || behavior == Some(Collude) && rng.random_bool(0.5),
            phase_round_count: choose_weighted(&[(64, 1), (1024, 2)], rng),
            ..Self::create_quiet(shard_count, committee_size)
        };
        scenario.draw_coalition(behavior, rng);
        if behavior == Some(VaryDelivery) {
            let disturbances = [
                (Disturbance::None, 1),
                (Disturbance::Outages, 3),
                (Disturbance::EarlyOutage, 3),
                (Disturbance::HotSpot { requests_per_s: rng.random_range(8000..20_000) }, 2),
            ];
            scenario.disturbance = choose_weighted(&disturbances, rng);
        }
        if seed >= FIRST_EXTENDED_SEED {
            match behavior {
                Some(ComposeBatches) if rng.random_bool(0.3) => {
                    scenario.disturbance = Disturbance::ShadowedBatches
                }
                Some(ComposeVertices) if rng.random_bool(0.5) => {
                    scenario.disturbance = Disturbance::ReadBursts
                }
                _ => {}
            }
        }
        let delay_round_count = match behavior {
            _ if scenario.disturbance == Disturbance::EarlyOutage => rng.random_range(60..200),
            Some(FloodRequests) if committee_size == 4 && rng.random() => rng.random_range(200..500),
            _ => 0,
        };
        scenario.coalition_delay = delay_round_count * scenario.estimate_round_time();
        scenario.draw_parameters(rng);
        scenario.parameters.snapshot_interval_ms = 8 * scenario.estimate_round_time() / 1000;
        scenario
    }

    /// Returns a run in which f validators attack the checkpoints of one shard, or the release of its logs.
    fn generate_checkpoint_attack(seed: u64) -> Self {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let behavior = Behavior::AGAINST_CHECKPOINTS.choose(rng).copied();
        let mut scenario = Self {
            seed,
            focus: Focus::Checkpoints,
            base_delay: rng.random_range(15_000..30_000),
            loss_probability: choose_weighted(&[(0.0, 2), (0.01, 1)], rng),
            phase_round_count: 1024,
            ..Self::create_quiet(1, choose_weighted(&[(4, 4), (7, 1)], rng))
        };
        scenario.draw_coalition(behavior, rng);
        if behavior == Some(Behavior::FillDisks) {
            scenario.wallet_count = 50_000;
            scenario.disk_capacity_bytes = Some(scenario.roles.len() as u64 * (24 << 20));
            if rng.random() {
                // A lease otherwise retains more than the disk holds, and hides the size of the rest.
                scenario.adjust_tuning = |tuning| tuning.sync.max_leased_log_bytes = 32 << 10;
            }
        }
        scenario.draw_parameters(rng);
        scenario.parameters.snapshot_interval_ms = 4 * scenario.estimate_round_time() / 1000;
        scenario
    }

    /// Gives f validators of every committee `behavior`, if there is one.
    fn draw_coalition(&mut self, behavior: Option<Behavior>, rng: &mut ChaCha20Rng) {
        let size = CommitteeSize(self.committee_size.into());
        let indexes: Vec<_> = size.members().iter().collect();
        for shard in (0..self.shard_count).map(ShardId) {
            for &index in indexes.sample(rng, size.max_faulty()) {
                self.roles.extend(
                    behavior.map(|behavior| (ValidatorId { shard, index }, Role::Byzantine(behavior))),
                );
            }
        }
    }

    fn draw_timing(&mut self, rng: &mut ChaCha20Rng) {
        // Twenty validators that retransmit in every turn cost as much as twenty other seeds.
        let zero_weight = u32::from(self.shard_count * u16::from(self.committee_size) < 20);
        let modes = [(Timers::Default, 17), (Timers::Zero, zero_weight), (Timers::Huge, 2)];
        self.timers = choose_weighted(&modes, rng);
        // A client that retries at once would send millions of messages in one round of huge timers, and a run with
        // zero timers is over before a default timeout.
        let modes = [(Timers::Default, 18), (Timers::Zero, 1), (Timers::Huge, 1)];
        self.client_timers =
            if self.timers == Timers::Default { choose_weighted(&modes, rng) } else { self.timers };
        // With zero timers every turn retransmits, so long delays would only multiply the messages in flight.
        self.base_delay = if self.timers == Timers::Zero { 1500 } else { rng.random_range(8000..30_000) };
        let has_default_timers = (self.timers, self.client_timers) == (Timers::Default, Timers::Default);
        if has_default_timers && self.committee_size == 4 && rng.random_bool(0.1) {
            self.base_delay =
                choose_weighted(&[(1_300_000, 1), (2_000_000, 1), (10_000_000, 1), (30_000_000, 1)], rng);
        }
        self.is_chaotic = rng.random_bool(0.7);
        if self.is_chaotic {
            self.loss_probability = choose_weighted(&[(0.0, 2), (0.01, 2), (0.1, 1)], rng);
        }
    }

    fn draw_roles(&mut self, rng: &mut ChaCha20Rng) {
        let max_faulty = CommitteeSize(self.committee_size.into()).max_faulty();
        let mut all_choices: Vec<_> = Behavior::FILTERING.into_iter().map(Role::Byzantine).collect();
        all_choices.extend(Behavior::COMPOSING.sample(rng, 3).copied().map(Role::Byzantine));
        all_choices.extend([
            Role::Twins,
            Role::Twins,
            Role::DiskLoss,
            Role::DiskLoss,
            Role::DiskLoss,
            Role::Crash,
        ]);
        // These keep voting, so their committee moves on without the laggard.
        let voting_choices = [
            Behavior::CorruptSnapshot,
            Behavior::SkipSignatures,
            Behavior::MutateMessages,
            Behavior::OmitLinks,
        ]
        .map(Role::Byzantine);
        for shard in (0..self.shard_count).map(ShardId) {
            let (limit, choices) = match self.focus {
                Focus::Laggard if shard == self.focus_shard => (max_faulty, &voting_choices[..]),
                // The validator whose disk is being replaced counts among the f.
                Focus::DiskReplacement if shard == self.focus_shard => (max_faulty - 1, &all_choices[..]),
                _ => (max_faulty, &all_choices[..]),
            };
            let mut indexes: Vec<_> = (0..self.committee_size).map(ValidatorIndex).collect();
            indexes.shuffle(rng);
            let faulty_count = if rng.random_bool(0.6) { limit } else { rng.random_range(0..=limit) };
            // Most attacks need all faulty validators to cooperate.
            let shared_role = choices.choose(rng).copied().filter(|_| rng.random_bool(0.5));
            for index in indexes.into_iter().take(faulty_count) {
                let role = shared_role.or_else(|| choices.choose(rng).copied());
                self.roles.extend(role.map(|role| (ValidatorId { shard, index }, role)));
            }
        }
    }

    fn draw_parameters(&mut self, rng: &mut ChaCha20Rng) {
        let round_ms = self.estimate_round_time().div_ceil(1000);
        self.parameters = Parameters {
            fee_bps: 300,
            // Unless retention is short, no id is ever too old or too new, however long huge timers take.
            record_retention_ms: 1 << 36,
            max_id_lead_ms: 1 << 36,
            snapshot_interval_ms: 300 * round_ms,
            load_report_interval_ms: 20 * round_ms,
            move_cooldown_ms: 4 * round_ms,
            staging_grace_ms: self.timers.scale(50),
            ..Parameters::default()
        };
        if self.has_short_retention {
            let skew_ms = self.max_clock_skew / 1000;
            self.parameters.record_retention_ms = rng.random_range(15..60) * round_ms + skew_ms;
            self.parameters.max_id_lead_ms = rng.random_range(10..30) * round_ms;
        }
        if self.has_small_limits {
            self.parameters.snapshot_interval_entries = rng.random_range(2..16);
            let max_backlog_bytes = if self.focus == Focus::ShardOutage { 1200 } else { 5000 };
            self.parameters.max_channel_backlog_bytes = rng.random_range(400..max_backlog_bytes);
            if rng.random_bool(0.5) {
                // Records are then sealed every few rounds, so resends and late hops meet frozen and sealed ids.
                self.parameters.snapshot_interval_ms = rng.random_range(1..4) * round_ms;
            }
        }
    }
}
