//! The genesis document, which fixes the committees, the parameters and the initial state.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, RwLock};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Domain, PublicKey};
use serde::{Deserialize, Serialize};

use crate::parameters::Strictness;
use crate::restore::compute_generation_id;
use crate::{
    AccountId, Amount, BUCKET_COUNT, CommitteeSize, DOCUMENT_VERSION, Governance, Handover,
    MAX_COMMITTEE_SIZE, Parameters, Population, ProtocolVersion, Restore, Settings, ShardId, Term,
    ValidatorId, hash_value,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ValidatorInfo {
    /// `host:port`, for validators and clients alike. It is not part of the network id, so it may be edited.
    #[borsh(skip)]
    pub address: String,
    /// Signs consensus messages and block headers, and authenticates connections.
    pub public_key: PublicKey,
    /// The compressed Ristretto point that verifies this validator's coin shares.
    #[serde(with = "hex")]
    pub coin_key: [u8; 32],
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Committee {
    pub validators: Vec<ValidatorInfo>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GenesisAccount {
    pub id: AccountId,
    pub key: PublicKey,
    pub recovery_key: Option<PublicKey>,
    pub balance: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The version of the JSON document. It is not part of the network id.
    #[borsh(skip)]
    pub format_version: u16,
    /// The protocol version at height 0.
    #[serde(default, skip_serializing_if = "ProtocolVersion::is_default")]
    pub protocol_version: ProtocolVersion,
    pub name: String,
    /// Only a test network allows derived keys, emulated links and injected faults.
    pub is_test_network: bool,
    /// The ledger time at height 0.
    pub created_at_ms: u64,
    pub parameters: Parameters,
    /// Indexed by shard.
    pub committees: Vec<Committee>,
    pub planner_key: PublicKey,
    pub operator_key: PublicKey,
    /// The account that may open accounts. It must be in `accounts`.
    pub registrar: AccountId,
    /// The account that receives platform fees. It must be in `accounts`.
    pub fee_account: AccountId,
    pub accounts: Vec<GenesisAccount>,
    /// Further accounts and tickets, derived from a seed. Test networks only.
    pub population: Option<Population>,
    /// `mojave restore` appends to it. It is not part of the network id.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restores: Vec<Restore>,
    /// `mojave proposal install` sets it, for programs that must know the applied proposals before they connect. It is not
    /// part of the network id.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub governance: Option<Governance>,
    /// Each shard's in order. They verify by themselves, and are not part of the network id.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub handovers: Vec<Handover>,
    /// `mojave restore --as-new-network` sets them, so that the copied draws verify. They are not part of the network id.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub source_coins: Vec<crate::SourceCoin>,
}

#[derive(Debug, thiserror::Error)]
#[error("invalid genesis: {0}")]
pub struct GenesisError(String);

fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), GenesisError> {
    if condition { Ok(()) } else { Err(GenesisError(describe())) }
}

/// The highest time that a request id can hold.
const MAX_REQUEST_TIME_MS: u64 = (1 << 48) - 1;
/// How far the clock of the host that chose `created_at_ms` may be ahead of the one that checks it.
const MAX_CREATION_SKEW_MS: u64 = 60_000;

fn validate_settings(
    parameters: &Parameters,
    strictness: Strictness,
    created_at_ms: u64,
    max_time_ms: u64,
) -> Result<(), GenesisError> {
    parameters.validate(strictness).map_err(GenesisError)?;
    require(created_at_ms <= max_time_ms, || {
        format!(
            "created_at_ms must be a past time in milliseconds since 1970, at most {max_time_ms}, got {created_at_ms}"
        )
    })
}

/// Checks the settings of a network that is being created. It is stricter than [`Network::new`], which has no clock and
/// must load every network that exists.
pub fn validate_new_settings(
    parameters: &Parameters,
    created_at_ms: u64,
    now_ms: u64,
) -> Result<(), GenesisError> {
    validate_settings(
        parameters,
        Strictness::Practical,
        created_at_ms,
        now_ms.saturating_add(MAX_CREATION_SKEW_MS),
    )
}

impl Genesis {
    /// Returns the money in all accounts.
    pub fn compute_supply(&self) -> u128 {
        let listed: u128 = self.accounts.iter().map(|account| u128::from(account.balance)).sum();
        listed + self.population.as_ref().map_or(0, Population::compute_supply)
    }

    fn validate_committees(&self) -> Result<CommitteeSize, GenesisError> {
        let shard_count = self.committees.len();
        require((1..=BUCKET_COUNT).contains(&shard_count), || {
            format!("the shard count must be 1 to {BUCKET_COUNT}, got {shard_count}")
        })?;
        let additions = self.governance.iter().flat_map(|governance| &governance.additions);
        let starts =
            Vec::from_iter(additions.filter_map(|signed| Some(&signed.proposal.find_addition()?.start)));
        let has_all_shards = |(restore, generation): (&Restore, u32)| {
            let count = shard_count + starts.iter().filter(|start| start.generation <= generation).count();
            restore.heights.len() == count && [0, count].contains(&restore.shard_times_ms.len())
        };
        require(self.restores.iter().zip(0..).all(has_all_shards), || {
            format!("each of restores must have {shard_count} heights and shard_times_ms, one per shard")
        })?;
        let size = self.committees[0].validators.len();
        require(size % 3 == 1 && (4..=MAX_COMMITTEE_SIZE).contains(&size), || {
            format!("a committee must have 3f+1 validators (4, 7, 10, ... {MAX_COMMITTEE_SIZE}), got {size}")
        })?;
        let is_retired = |shard| {
            self.governance.as_ref().is_some_and(|governance| governance.retired_shards.contains_key(&shard))
        };
        let has_valid_manifest = |Restore { manifest, heights, .. }: &Restore| {
            [0, heights.len()].contains(&manifest.len())
                && (0..)
                    .map(ShardId)
                    .zip(manifest)
                    .all(|(id, shard)| is_retired(id) || shard.has_quorum_of_nonces(CommitteeSize(size)))
        };
        require(self.restores.iter().all(has_valid_manifest), || {
            let quorum = CommitteeSize(size).quorum();
            format!(
                "the manifest of a restore must have {shard_count} shards, each with the nonces of at least {quorum} members in ascending order"
            )
        })?;
        let mut keys = std::collections::BTreeSet::new();
        for (shard, committee) in self.committees.iter().enumerate() {
            require(committee.validators.len() == size, || {
                format!("shard {shard} has {} validators, but shard 0 has {size}", committee.validators.len())
            })?;
            for ValidatorInfo { public_key, .. } in &committee.validators {
                require(public_key.is_registrable() && keys.insert(public_key), || {
                    format!("validator key {public_key} is invalid or repeated")
                })?;
            }
        }
        Ok(CommitteeSize(size))
    }

    fn validate_state(&self) -> Result<(), GenesisError> {
        let mut ids = std::collections::BTreeSet::new();
        for account in &self.accounts {
            require(ids.insert(account.id), || format!("account {} is repeated", account.id))?;
            require(
                account.recovery_key.iter().chain([&account.key]).all(PublicKey::is_registrable),
                || format!("account {} has an invalid key", account.id),
            )?;
        }
        for (role, id) in [("registrar", self.registrar), ("fee_account", self.fee_account)] {
            require(ids.contains(&id), || format!("{role} {id} is not in accounts"))?;
        }
        for (role, key) in [("planner_key", self.planner_key), ("operator_key", self.operator_key)] {
            require(key.is_registrable(), || format!("{role} {key} is invalid"))?;
        }
        let supply = self.compute_supply();
        require(supply <= i64::MAX as u128, || {
            format!("the supply must be at most {}, got {supply}", i64::MAX)
        })?;
        if let Some(population) = &self.population {
            for bucket in population.promoter_accounts.iter().map(|promoter| promoter.bucket) {
                require(bucket.index() < BUCKET_COUNT, || {
                    format!("a promoter's bucket must be below {BUCKET_COUNT}, got {bucket}")
                })?;
            }
            for id in ids {
                require(!population.contains(id), || format!("account {id} is also in the population"))?;
            }
        }
        require(self.is_test_network || self.population.is_none(), || {
            "only a test network may have a derived population".to_owned()
        })
    }
}

/// A validated genesis and the values derived from it.
#[derive(Clone, Debug)]
pub struct Network {
    pub genesis: Genesis,
    /// That of genesis.json. An executor has its own `Network`, with the governance of its newest block.
    pub governance: Arc<Governance>,
    /// The newest one that this process has seen. Clones share it.
    pub(crate) known_governance: Arc<RwLock<Arc<Governance>>>,
    /// A height of the control shard, up to which `known_governance` has every change.
    pub(crate) governance_height: Arc<RwLock<crate::Height>>,
    /// Those of `governance`. Use them instead of the fields of `genesis`, which a proposal does not change.
    pub settings: Settings,
    /// The hash of genesis. Every signature covers it.
    pub id: Digest,
    pub committee_size: CommitteeSize,
    pub request_domain: Domain,
    /// The first committees, indexed by shard and then by generation. Clones share them, and so the handovers after them.
    pub(crate) terms: Vec<Vec<Arc<Term>>>,
    /// Those of each added shard that any clone has had, by the digest of its proposal.
    pub(crate) added_terms: Arc<Mutex<BTreeMap<Digest, Vec<Arc<Term>>>>>,
    pub plan_domain: Domain,
    pub proposal_domain: Domain,
    /// That of an `UncertifiedSignature`, which therefore counts in no certificate.
    pub uncertified_block_domain: Domain,
    /// That of a prepare signature, which counts only in a `PreparedCertificate`.
    pub prepare_domain: Domain,
}

impl Network {
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        require(genesis.format_version == DOCUMENT_VERSION, || {
            format!("format_version must be {DOCUMENT_VERSION}, got {}", genesis.format_version)
        })?;
        let version = genesis.protocol_version;
        require(version.find_config().is_some(), || {
            format!("protocol_version must be 1 to {}, got {version}", ProtocolVersion::LATEST)
        })?;
        let committee_size = genesis.validate_committees()?;
        genesis.validate_state()?;
        let strictness = match genesis.protocol_version {
            ProtocolVersion::V1 => Strictness::Released,
            _ if genesis.is_test_network => Strictness::Simulated,
            _ => Strictness::Practical,
        };
        validate_settings(&genesis.parameters, strictness, genesis.created_at_ms, MAX_REQUEST_TIME_MS)?;
        let id = hash_value("mojave/genesis:", &genesis);
        let has_manifest = genesis.restores.last().is_some_and(|restore| !restore.manifest.is_empty());
        let restore_id = if has_manifest { compute_generation_id(id, &genesis.restores) } else { id };
        let governance =
            Arc::new(genesis.governance.clone().unwrap_or_else(|| Governance::for_genesis(&genesis)));
        let mut network = Self {
            settings: governance.settings.clone(),
            known_governance: Arc::new(RwLock::new(governance.clone())),
            governance_height: Arc::default(),
            governance,
            genesis,
            id,
            committee_size,
            request_domain: Domain::new("mojave/request", &id),
            terms: Vec::new(),
            added_terms: Arc::default(),
            plan_domain: Domain::new("mojave/plan", &id),
            proposal_domain: crate::proposal::create_proposal_domain(&id),
            uncertified_block_domain: Domain::new("mojave/uncertified", &restore_id),
            prepare_domain: Domain::new("mojave/prepare", &restore_id),
        };
        network
            .derive_genesis_terms()
            .map_err(|error| GenesisError(format!(
                "one of handovers is invalid: {error}. They are certified, so change the address of a member only in governance.addresses"
            )))?;
        network
            .derive_added_terms()
            .map_err(|error| GenesisError(format!("an added shard is invalid: {error}")))?;
        Ok(network)
    }

    pub fn shard_count(&self) -> usize {
        self.terms.len()
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        (0..self.shard_count() as u16).map(ShardId)
    }

    /// Iterates over all validators, shard by shard.
    pub fn validators(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let members = self.committee_size.members();
        self.shards().flat_map(move |shard| members.iter().map(move |index| ValidatorId { shard, index }))
    }

    /// Returns the newest committee that this process knows. Execution must not depend on it.
    pub fn get_committee(&self, shard: ShardId) -> Option<&Committee> {
        (shard.index() < self.shard_count()).then(|| &self.get_newest_term(shard).committee)
    }

    pub fn get_validator(&self, id: ValidatorId) -> Option<&ValidatorInfo> {
        self.get_committee(id.shard)?.validators.get(id.index.index())
    }
}
