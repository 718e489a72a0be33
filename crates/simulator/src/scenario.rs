//! Everything about a run that is drawn before it starts: the network, its timers and its faulty validators.

use std::sync::Arc;

use mojave_byzantine::Behavior;
use mojave_crypto::coin::{CoinSecret, deal};
use mojave_types::testing::{build_genesis, derive_key};
use mojave_types::{
    AccountId, BucketId, CommitteeSize, GenesisAccount, Micros, Network, Parameters, ShardId, ValidatorId,
    ValidatorIndex,
};
use mojave_validator::Tuning;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::agenda::START_TIME;

pub const ACCOUNT_COUNT: usize = 10;
/// The accounts share this many buckets, so that every move matters.
pub const USED_BUCKET_COUNT: u16 = 5;
/// In `Timers::Huge`, every timer is this many times its default.
const HUGE_TIMER_FACTOR: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timers {
    Default,
    Zero,
    Huge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheduler {
    /// Short, even delays.
    Calm,
    /// Heavy-tailed delays, reordering, duplication and loss.
    Chaotic,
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

#[derive(Debug)]
pub struct Scenario {
    pub seed: u64,
    pub shard_count: u16,
    pub committee_size: u8,
    pub timers: Timers,
    pub scheduler: Scheduler,
    pub roles: Vec<(ValidatorId, Role)>,
    pub request_count: usize,
    /// How long requests are sent and faults injected.
    pub fault_duration: Micros,
    pub max_clock_skew: Micros,
    /// Whether limits and retention are so small that a short run reaches them.
    pub has_small_limits: bool,
}

pub fn get_account_id(index: usize) -> AccountId {
    AccountId([index as u8 + 2; 16]).with_bucket(BucketId(index as u16 % USED_BUCKET_COUNT))
}

/// Returns the name of an account's key: generation 0 is its genesis key.
pub fn get_key_name(account_index: usize, generation: usize) -> String {
    format!("account {account_index} key {generation}")
}

pub fn get_recovery_key_name(account_index: usize) -> String {
    format!("account {account_index} recovery")
}

impl Scenario {
    pub fn generate(seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let committee_size = [4, 7, 10][(seed % 3) as usize];
        let timers = match rng.random_range(0..10) {
            0 => Timers::Zero,
            1 => Timers::Huge,
            _ => Timers::Default,
        };
        let scheduler = match rng.random_range(0..10) {
            0..3 => Scheduler::Calm,
            _ => Scheduler::Chaotic,
        };
        let shard_count = match committee_size {
            4 => rng.random_range(2..=3),
            7 => 2,
            _ => rng.random_range(1..=2),
        };
        let roles = draw_roles(shard_count, committee_size, &mut rng);
        Self {
            seed,
            shard_count,
            committee_size,
            timers,
            scheduler,
            roles,
            request_count: rng.random_range(20..80),
            fault_duration: if timers == Timers::Zero {
                300_000
            } else {
                rng.random_range(500_000..3_000_000)
            },
            max_clock_skew: [0, 50_000, 3_000_000].choose(&mut rng).copied().unwrap_or(0),
            has_small_limits: rng.random_bool(0.6),
        }
    }

    pub(crate) fn get_role(&self, id: ValidatorId) -> Option<Role> {
        self.roles.iter().find(|(faulty, _)| *faulty == id).map(|(_, role)| *role)
    }

    /// Scales a default duration by the timer mode.
    pub(crate) fn scale(&self, duration: Micros) -> Micros {
        match self.timers {
            Timers::Default => duration,
            Timers::Zero => 0,
            Timers::Huge => duration * HUGE_TIMER_FACTOR,
        }
    }

    /// Returns the network and each shard's coin secrets.
    pub(crate) fn build_network(&self, rng: &mut ChaCha20Rng) -> (Arc<Network>, Vec<Vec<CoinSecret>>) {
        let mut genesis = build_genesis(self.shard_count, self.committee_size);
        genesis.created_at_ms = START_TIME / 1000 - 60_000;
        let size = CommitteeSize(self.committee_size.into());
        let coin_secrets: Vec<_> =
            genesis.committees.iter().map(|_| deal(size.0, size.quorum(), rng)).collect();
        for (committee, secrets) in genesis.committees.iter_mut().zip(&coin_secrets) {
            committee
                .validators
                .iter_mut()
                .zip(secrets)
                .for_each(|(info, secret)| info.coin_key = secret.public_key());
        }
        genesis.accounts.extend((0..ACCOUNT_COUNT).map(|index| GenesisAccount {
            id: get_account_id(index),
            key: derive_key(&get_key_name(index, 0)).public_key(),
            recovery_key: Some(derive_key(&get_recovery_key_name(index)).public_key()),
            balance: 2000,
        }));
        genesis.parameters = Parameters {
            fee_bps: 300,
            // A request must not outlive its record, however long huge timers take.
            record_retention_ms: 1 << 36,
            load_report_interval_ms: 300,
            move_cooldown_ms: 200,
            staging_grace_ms: self.scale(50),
            ..Parameters::default()
        };
        if self.has_small_limits {
            genesis.parameters.snapshot_interval_entries = rng.random_range(4..40);
            genesis.parameters.max_channel_backlog_bytes = rng.random_range(500..5000);
        }
        (Arc::new(Network::new(genesis).expect("the simulated genesis is valid")), coin_secrets)
    }

    pub(crate) fn build_tuning(&self) -> Tuning {
        let mut tuning = Tuning::default();
        if self.has_small_limits {
            tuning.sync.min_retention = 0;
        }
        let (consensus, sync) = (&mut tuning.consensus, &mut tuning.sync);
        for timer in [
            &mut consensus.min_round_interval,
            &mut consensus.min_grace,
            &mut consensus.max_grace,
            &mut consensus.max_vote_delay,
            &mut consensus.vote_postponement,
            &mut consensus.fetch_delay,
            &mut consensus.retry_timeout,
            &mut consensus.max_retry_timeout,
            &mut consensus.max_timestamp_age,
            &mut sync.request_timeout,
            &mut sync.retry_delay,
            &mut sync.stall_timeout,
            &mut sync.lease_timeout,
            &mut sync.max_lease_duration,
            &mut sync.max_log_lease_duration,
            &mut sync.min_retention,
            &mut tuning.commit_time_bounds.0,
            &mut tuning.commit_time_bounds.1,
            &mut tuning.certificate_timeout,
            &mut tuning.certificate_sync_timeout,
            &mut tuning.attestation_timeout,
            &mut tuning.attestation_delay,
            &mut tuning.congestion_delay,
        ] {
            *timer = self.scale(*timer);
        }
        tuning.archive_retention_ms = u64::MAX;
        if self.has_small_limits {
            tuning.min_offloaded_item_count = 2;
            tuning.sync.chunk_bytes = 600;
            let cache = &mut tuning.cache;
            (cache.account_bytes, cache.record_bytes, cache.row_bytes) = (0, 0, 0);
        }
        tuning
    }
}

fn draw_roles(shard_count: u16, committee_size: u8, rng: &mut ChaCha20Rng) -> Vec<(ValidatorId, Role)> {
    let max_faulty = CommitteeSize(committee_size.into()).max_faulty();
    let mut choices: Vec<_> = Behavior::ALL.into_iter().map(Role::Byzantine).collect();
    choices.extend([Role::Twins, Role::Twins, Role::DiskLoss, Role::DiskLoss, Role::DiskLoss, Role::Crash]);
    let mut roles = Vec::new();
    for shard in (0..shard_count).map(ShardId) {
        let mut indexes: Vec<_> = (0..committee_size).map(ValidatorIndex).collect();
        indexes.shuffle(rng);
        let faulty_count = if rng.random_bool(0.7) { max_faulty } else { rng.random_range(0..=max_faulty) };
        // Most attacks need all faulty validators to cooperate.
        let shared_role = choices.choose(rng).copied().filter(|_| rng.random_bool(0.5));
        for index in indexes.into_iter().take(faulty_count) {
            let role = shared_role.or_else(|| choices.choose(rng).copied());
            roles.extend(role.map(|role| (ValidatorId { shard, index }, role)));
        }
    }
    roles
}
