//! The system configuration as the operator last set it, and the versions that the validators support.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::PublicKey;
use mojave_types::{MAX_REVOKED_CREDENTIALS, Network, ProtocolVersion, ShardId, SystemConfig};

/// A revocation outlives its credential by this much ledger time, because validators judge an expiry by their own clocks.
const REVOCATION_GRACE_MS: u64 = 24 * 3_600_000;

pub fn is_revocation_needed(expires_at_ms: u64, ledger_time_ms: u64) -> bool {
    ledger_time_ms <= expires_at_ms.saturating_add(REVOCATION_GRACE_MS)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SystemControl {
    pub(crate) config: SystemConfig,
    /// Indexed by shard and validator.
    pub(crate) supported_versions: Vec<Vec<ProtocolVersion>>,
    /// Whether `config` waits for its epoch.
    has_changed: bool,
}

impl SystemControl {
    pub fn new(network: &Network) -> Self {
        let protocol_version = network.genesis.protocol_version;
        Self {
            config: SystemConfig { protocol_version, ..SystemConfig::default() },
            supported_versions: vec![vec![protocol_version; network.committee_size.0]; network.shard_count()],
            has_changed: false,
        }
    }

    pub fn apply_version_report(&mut self, shard: ShardId, versions: Vec<ProtocolVersion>) {
        if let Some(stored) = self.supported_versions.get_mut(shard.index()) {
            *stored = versions;
        }
    }

    /// Returns whether a revocation has taken the authority of the planner's `key`.
    pub(crate) fn ignores_plans_of(&self, key: &PublicKey) -> bool {
        self.config.revoked_credentials.contains_key(key)
            && self.config.protocol_version.find_config().is_some_and(|config| config.ignores_revoked_planner)
    }

    pub(crate) fn activate_protocol(&mut self, version: ProtocolVersion) {
        (self.config.protocol_version, self.has_changed) = (version, true);
    }

    pub(crate) fn revoke_credential(&mut self, key: PublicKey, expires_at_ms: u64) {
        let stored_ms = self.config.revoked_credentials.entry(key).or_default();
        (*stored_ms, self.has_changed) = (expires_at_ms.max(*stored_ms), true);
    }

    /// Prunes the revocations, and returns the configuration if it needs a new epoch.
    pub(crate) fn take_change(&mut self, ledger_time_ms: u64) -> Option<SystemConfig> {
        let protocol = self.config.protocol_version.find_config();
        let keeps_expired = protocol.is_some_and(|protocol| protocol.keeps_expired_revocations);
        let revocations = &mut self.config.revoked_credentials;
        // The plan check has ensured that the excess has expired.
        while keeps_expired
            && revocations.len() > MAX_REVOKED_CREDENTIALS
            && let Some((&key, _)) = revocations.iter().min_by_key(|(_, expires_at_ms)| **expires_at_ms)
        {
            revocations.remove(&key);
        }
        let is_obsolete = |_: &_, expires_at_ms: &mut u64| {
            !keeps_expired && !is_revocation_needed(*expires_at_ms, ledger_time_ms)
        };
        let pruned_count = revocations.extract_if(.., is_obsolete).count();
        (std::mem::take(&mut self.has_changed) || pruned_count > 0).then(|| self.config.clone())
    }
}
