//! Everything about a run that is drawn before it starts: the network, its timers and its faulty validators.

use mojave_byzantine::Behavior;
use mojave_types::{Micros, Parameters, ShardId, ValidatorId, ValidatorSet};

/// In `Timers::Huge`, every timer is this many times its default.
const HUGE_TIMER_FACTOR: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timers {
    Default,
    Zero,
    Huge,
}

impl Timers {
    pub(crate) fn scale(self, default: Micros) -> Micros {
        match self {
            Self::Default => default,
            Self::Zero => 0,
            Self::Huge => default * HUGE_TIMER_FACTOR,
        }
    }
}

/// What a run spends most of its time on, besides random traffic, plans and faults. See `focus.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Focus {
    Crashes,
    Moves,
    Laggard,
    DiskReplacement,
    ShardOutage,
    StarveLeaders,
    SplitViews,
    Coalition,
    Checkpoints,
}

impl Focus {
    pub(crate) fn has_random_faults(self) -> bool {
        !self.uses_leader_scheduler() && !self.has_only_coalition()
    }

    /// Returns whether the faulty validators collude at the largest accepted sizes, on a network without random faults.
    pub(crate) fn has_only_coalition(self) -> bool {
        matches!(self, Self::Coalition | Self::Checkpoints)
    }

    pub(crate) fn uses_leader_scheduler(self) -> bool {
        matches!(self, Self::StarveLeaders | Self::SplitViews)
    }
}

/// What happens to correct validators in the focus `Coalition`. See `disturbances.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disturbance {
    None,
    /// One or two at a time are stopped, paused or isolated for a few seconds.
    Outages,
    /// The victim is absent until the coalition starts.
    EarlyOutage,
    /// They miss some batches, and the members send nothing but vertices that name those.
    ShadowedBatches,
    /// Many clients and all peers ask them for stored blocks at once.
    ReadBursts,
    /// The victim receives this many further requests for a few seconds.
    HotSpot {
        requests_per_s: u64,
    },
}

/// How one of a committee's at most f faulty validators fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Byzantine(Behavior),
    /// Two correct processes with one key, each of which hears a part of the network.
    Twins,
    /// It restarts with an empty or old disk.
    DiskLoss,
    /// It crashes and never returns.
    Crash,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub shard_count: u16,
    pub committee_size: u8,
    pub focus: Focus,
    pub focus_shard: ShardId,
    pub timers: Timers,
    pub client_timers: Timers,
    /// The typical one-way delay.
    pub base_delay: Micros,
    /// Whether delays are heavy-tailed and messages are duplicated.
    pub is_chaotic: bool,
    pub loss_probability: f64,
    pub roles: Vec<(ValidatorId, Role)>,
    pub max_clock_skew: Micros,
    /// Whether the random faults include steps of wall clocks.
    pub has_clock_steps: bool,
    /// Whether caches, chunks and log retention are so small that a short run reaches their limits.
    pub has_small_limits: bool,
    /// Whether records expire during the run, and some ids are dated in the past or the future.
    pub has_short_retention: bool,
    pub has_mutating_client: bool,
    pub has_faulty_client: bool,
    pub disturbance: Disturbance,
    /// Whether the network starts at protocol 1. See `upgrade.rs`.
    pub has_upgrade: bool,
    /// A coalition follows the protocol for this long, and so finds a ledger with some history.
    pub coalition_delay: Micros,
    /// A coalition draws new tactics after this many rounds.
    pub phase_round_count: u64,
    pub parameters: Parameters,
    /// Empty accounts in genesis, which lengthen the interval between checkpoints. See `get_wallet_id`.
    pub wallet_count: usize,
    /// The space for each validator's log. With `None`, a validator is told nothing about its disk.
    pub disk_capacity_bytes: Option<u64>,
    /// Overrides settings of all validators, for a directed test.
    pub adjust_tuning: fn(&mut mojave_validator::Tuning),
}

impl Scenario {
    /// Returns whether the fault phase ends with restores. The seeds below 400 have none.
    pub fn has_restores(&self) -> bool {
        self.seed >= 400 && self.seed % 5 == 1 && self.focus.has_random_faults() && !self.has_upgrade
    }

    /// Returns whether the operator proposes changes beside its plans. The seeds below 400 have none.
    pub fn has_proposals(&self) -> bool {
        self.seed >= 400 && self.seed.is_multiple_of(3) && self.focus.has_random_faults()
    }

    /// Returns whether members are replaced during the fault phase. The seeds below 2000 have none.
    pub fn has_handovers(&self) -> bool {
        self.seed >= 2000 && self.seed % 4 == 2 && self.focus.has_random_faults() && !self.has_upgrade
    }

    /// Returns whether that shard is then drained. It retires if it has no volumes left.
    pub fn has_retired_shard(&self) -> bool {
        self.has_added_shard() && self.seed.is_multiple_of(2) && !self.has_restores() && !self.has_handovers()
    }

    /// Returns whether a shard is added early in the fault phase.
    pub fn has_added_shard(&self) -> bool {
        self.has_proposals() && self.seed % 9 != 3 && self.committee_size == 4
    }

    /// Returns a network with even delays, default settings and no faulty validator, for a directed test.
    pub fn create_quiet(shard_count: u16, committee_size: u8) -> Self {
        Self {
            seed: 0,
            shard_count,
            committee_size,
            focus: Focus::Crashes,
            focus_shard: ShardId(0),
            timers: Timers::Default,
            client_timers: Timers::Default,
            base_delay: 20_000,
            is_chaotic: false,
            loss_probability: 0.0,
            roles: Vec::new(),
            max_clock_skew: 0,
            has_clock_steps: false,
            has_small_limits: false,
            has_short_retention: false,
            has_mutating_client: false,
            has_faulty_client: false,
            disturbance: Disturbance::None,
            has_upgrade: false,
            coalition_delay: 0,
            phase_round_count: 32,
            parameters: Parameters::default(),
            wallet_count: 0,
            disk_capacity_bytes: None,
            adjust_tuning: |_| {},
        }
    }

    pub(crate) fn list_faulty(&self, shard: ShardId) -> ValidatorSet {
        self.roles.iter().filter(|(id, _)| id.shard == shard).map(|(id, _)| id.index).collect()
    }

    pub(crate) fn get_role(&self, id: ValidatorId) -> Option<Role> {
        self.roles.iter().find(|(faulty, _)| *faulty == id).map(|(_, role)| *role)
    }

    /// Returns about how long one round takes. It is the unit in which traffic and faults are paced.
    pub fn estimate_round_time(&self) -> Micros {
        match self.timers {
            _ if self.focus.uses_leader_scheduler() => 400_000,
            Timers::Huge => 20_000_000,
            _ => 4 * self.base_delay + 6000,
        }
    }
}
