//! What a validator is started with.

use std::sync::Arc;

use mojave_crypto::SecretKey;
use mojave_crypto::coin::CoinSecret;
use mojave_execution::CacheConfig;
use mojave_sync::StateStore;
use mojave_types::storage::{BlockArchive, DiskCondition, Log};
use mojave_types::volume::SharedVolumeStore;
use mojave_types::{ItemVerifier, Micros, Network, ProtocolVersion, ShardId, ValidatorId};

#[derive(Clone)]
pub struct Config {
    pub network: Arc<Network>,
    pub id: ValidatorId,
    pub secret_key: SecretKey,
    pub coin_secret: CoinSecret,
    /// Its shares of the coins of later committees, in any order.
    pub later_coin_secrets: Vec<CoinSecret>,
    pub tuning: Tuning,
    /// Secret and fresh in each process: it randomizes batch verification and the recovery nonce.
    pub seed: [u8; 32],
}

impl Config {
    pub(crate) fn get_item_verifier(&self) -> ItemVerifier<'_> {
        ItemVerifier { network: &self.network, shard: self.id.shard }
    }

    pub(crate) fn list_other_shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        let own_shard = self.id.shard;
        self.network.live_shards().filter(move |shard| *shard != own_shard)
    }
}

/// Local settings. None of them affects safety, and validators need not agree on them.
#[derive(Clone)]
pub struct Tuning {
    /// A test lowers it to imitate an older release.
    pub supported_protocol: ProtocolVersion,
    pub consensus: mojave_consensus::Timing,
    pub sync: mojave_sync::Tuning,
    pub cache: CacheConfig,
    /// The bounds on the measured time from a proposal to its commit, of which the relay timeouts are multiples.
    pub commit_time_bounds: (Micros, Micros),
    /// How long a block may lack a certificate before peers are asked for one.
    pub certificate_timeout: Micros,
    /// How long execution may wait for batches or certificates before it seeks a snapshot.
    pub stall_timeout: Micros,
    /// How long after its arrival a large batch waits for peers' verdicts at least, before it is verified locally.
    pub verdict_timeout: Micros,
    /// How long a verdict waits for another message to share a write with.
    pub verdict_delay: Micros,
    /// How long requests wait for enough others to fill a job before the protocol thread verifies them.
    pub verification_delay: Micros,
    /// The longest that verification, execution and certification wait for a proposal or vote to become durable.
    pub max_pipeline_delay: Micros,
    /// The least number of pending requests that a committee admits, whatever their latency. It scales all windows.
    pub min_committee_window_size: usize,
    /// Whether a shard that gets far more requests than the others has a stricter limit than the windows.
    pub limits_hot_shards: bool,
    /// Work on at least this many items runs on a job thread. Less work costs less than waking that thread.
    pub min_offloaded_item_count: usize,
    /// A commit whose batches have at least this size is executed by a job, so that rounds continue meanwhile.
    pub min_offloaded_commit_bytes: usize,
    /// How long certified blocks are kept for indexers.
    pub archive_retention_ms: u64,
    /// With object storage, how long a block stays after it was first read back from there. At 0, it is not read
    /// again, and one loss by the store is final.
    pub deletion_delay_ms: u64,
    /// Whether the archive keeps whole blocks, or only the certificates that lagging peers need.
    pub archives_entries: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            supported_protocol: ProtocolVersion::LATEST,
            consensus: mojave_consensus::Timing::default(),
            sync: mojave_sync::Tuning::default(),
            cache: CacheConfig::default(),
            commit_time_bounds: (30_000, 1_000_000),
            certificate_timeout: 150_000,
            stall_timeout: 10_000_000,
            verdict_timeout: 150_000,
            verdict_delay: 5_000,
            verification_delay: 5_000,
            max_pipeline_delay: 10_000,
            min_committee_window_size: 2048,
            limits_hot_shards: true,
            min_offloaded_item_count: 192,
            min_offloaded_commit_bytes: 128 << 10,
            archive_retention_ms: 24 * 3_600_000,
            deletion_delay_ms: 3_600_000,
            archives_entries: true,
        }
    }
}

pub struct Storage {
    pub condition: DiskCondition,
    pub log: Box<dyn Log>,
    pub store: Arc<dyn StateStore>,
    pub archive: Box<dyn BlockArchive>,
    pub volumes: SharedVolumeStore,
}
