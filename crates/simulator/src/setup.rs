//! Turns a scenario into genesis and the settings of validators and clients.

use std::sync::Arc;

use mojave_byzantine::Coalition;
use mojave_client::ClientConfig;
use mojave_crypto::coin::{CoinSecret, deal};
use mojave_types::testing::{build_genesis, derive_key};
use mojave_types::{
    AccountId, Amount, BucketId, CommitteeSize, GenesisAccount, Micros, Network, ProtocolVersion, ShardId,
};
use mojave_validator::Tuning;
use rand_chacha::ChaCha20Rng;

use crate::agenda::START_TIME;
use crate::scenario::{Disturbance, Focus, Scenario};

pub const ACCOUNT_COUNT: usize = 10;
/// The accounts share this many buckets, so that every move matters.
pub const USED_BUCKET_COUNT: u16 = 5;
pub const INITIAL_BALANCE: Amount = 2000;

/// Returns the account with `index`, which is in bucket `index` modulo 5.
pub fn get_account_id(index: usize) -> AccountId {
    AccountId([index as u8 + 2; 16]).with_bucket(BucketId(index as u16 % USED_BUCKET_COUNT))
}

/// Returns the wallet with `index`, which is in bucket `index` modulo 4. All wallets have the key named "wallet".
pub fn get_wallet_id(index: usize) -> AccountId {
    AccountId((u128::MAX / 3 - ((index as u128) << 48)).to_be_bytes()).with_bucket(BucketId(index as u16 % 4))
}

/// Returns the name of an account's key: generation 0 is its genesis key.
pub fn get_key_name(account_index: usize, generation: usize) -> String {
    format!("account {account_index} key {generation}")
}

pub fn get_recovery_key_name(account_index: usize) -> String {
    format!("account {account_index} recovery")
}

impl Scenario {
    /// Returns the network and each shard's coin secrets.
    pub(crate) fn build_network(&self, rng: &mut ChaCha20Rng) -> (Arc<Network>, Vec<Vec<CoinSecret>>) {
        let mut genesis = build_genesis(self.shard_count, self.committee_size);
        genesis.created_at_ms = START_TIME / 1000 - 60_000;
        if self.has_upgrade {
            genesis.protocol_version = ProtocolVersion::V1;
        }
        genesis.parameters = self.parameters.clone();
        let size = CommitteeSize(self.committee_size.into());
        let coin_secrets: Vec<_> =
            genesis.committees.iter().map(|_| deal(size.0, size.quorum(), rng)).collect();
        for (committee, secrets) in genesis.committees.iter_mut().zip(&coin_secrets) {
            for (info, secret) in committee.validators.iter_mut().zip(secrets) {
                info.coin_key = secret.public_key();
            }
        }
        genesis.accounts.extend((0..ACCOUNT_COUNT).map(|index| GenesisAccount {
            id: get_account_id(index),
            key: derive_key(&get_key_name(index, 0)).public_key(),
            recovery_key: Some(derive_key(&get_recovery_key_name(index)).public_key()),
            balance: INITIAL_BALANCE,
        }));
        let key = derive_key("wallet").public_key();
        let wallets = (0..self.wallet_count).map(get_wallet_id);
        genesis.accounts.extend(wallets.map(|id| GenesisAccount { id, key, recovery_key: None, balance: 0 }));
        (Arc::new(Network::new(genesis).expect("the simulated genesis is valid")), coin_secrets)
    }

    pub(crate) fn build_coalition(&self) -> Coalition {
        let uses_max_sizes = self.focus.has_only_coalition();
        Coalition {
            seed: self.seed,
            members: (0..self.shard_count).map(|shard| self.list_faulty(ShardId(shard))).collect(),
            starts_at: START_TIME + self.coalition_delay,
            phase_round_count: self.phase_round_count,
            step_interval: self.estimate_round_time() / if self.focus == Focus::Coalition { 16 } else { 2 },
            uses_max_sizes,
        }
    }

    pub(crate) fn build_client_config(&self) -> ClientConfig {
        let default = ClientConfig::default();
        ClientConfig {
            timeout: Micros::MAX,
            initial_retry_timeout: self.client_timers.scale(default.initial_retry_timeout),
            min_retry_timeout: self.client_timers.scale(default.min_retry_timeout),
            ..default
        }
    }

    pub(crate) fn build_tuning(&self) -> Tuning {
        let mut tuning = Tuning::default();
        if self.has_small_limits || self.focus.has_only_coalition() {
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
            &mut sync.max_batch_delay,
            &mut sync.backup_export_delay,
            &mut sync.stall_timeout,
            &mut sync.lease_timeout,
            &mut sync.min_retention,
            &mut tuning.commit_time_bounds.0,
            &mut tuning.commit_time_bounds.1,
            &mut tuning.certificate_timeout,
            &mut tuning.stall_timeout,
            &mut tuning.verdict_timeout,
            &mut tuning.verdict_delay,
            &mut tuning.verification_delay,
            &mut tuning.max_pipeline_delay,
        ] {
            *timer = self.timers.scale(*timer);
        }
        if self.focus == Focus::Coalition {
            // The default caches exceed the bound on the heap.
            let cache = &mut tuning.cache;
            [cache.account_bytes, cache.record_bytes, cache.row_bytes, cache.version_bytes] = [4 << 20; 4];
            // A faulty peer can hold a lease for good. The default allowance for that exceeds the log of a whole run.
            tuning.sync.max_leased_log_bytes = 32 << 10;
        }
        tuning.archive_retention_ms = u64::MAX;
        if self.disturbance != Disturbance::None {
            // A download then has many requests, as that of a large state does.
            (tuning.sync.chunk_bytes, tuning.sync.max_buffered_bytes) = (100, 384 * 100);
        }
        if self.has_small_limits {
            tuning.min_offloaded_item_count = 2;
            tuning.min_offloaded_commit_bytes = if self.seed.is_multiple_of(2) { 0 } else { 512 };
            (tuning.sync.chunk_bytes, tuning.sync.max_buffered_bytes) = (600, 16 * 600);
            let cache = &mut tuning.cache;
            (cache.account_bytes, cache.record_bytes, cache.row_bytes) = (0, 0, 0);
        }
        (self.adjust_tuning)(&mut tuning);
        tuning
    }
}
