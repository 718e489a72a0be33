//! The deterministic check of a proposal. The control shard and the submitter both run it, so a refusal stores nothing.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::PublicKey;
use serde::{Deserialize, Serialize};

use crate::parameters::Strictness;
use crate::planted_bugs::{PlantedBug, is_selected};
use crate::{
    CONTROL_SHARD, Change, Committee, Governance, MAX_PROPOSAL_BYTES, Network, Proposal, ShardId,
    SignedProposal, encode,
};

pub const MAX_OPERATOR_KEYS: usize = 32;
pub const MAX_ADDRESS_BYTES: usize = 261;
/// Each announcement starts an epoch. A validator may have made this many, and one more per interval since genesis.
const INITIAL_ANNOUNCEMENT_COUNT: u64 = 16;
const ANNOUNCEMENT_INTERVAL_MS: u64 = 24 * 3_600_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposalRejection {
    #[error("the proposal is for another network")]
    WrongNetwork,
    #[error(
        "the proposal has number {actual}, but the next number is {expected}; create and approve it again"
    )]
    WrongNumber { actual: u64, expected: u64 },
    #[error("the proposal expired at {expires_at_ms} ms, and ledger time is {ledger_time_ms} ms")]
    Expired { expires_at_ms: u64, ledger_time_ms: u64 },
    #[error("{0}")]
    Invalid(String),
    #[error("the proposal needs {required_count} approvals by {approvers}, and has {actual_count}")]
    MissingApprovals { approvers: Approvers, required_count: usize, actual_count: usize },
}

pub(crate) fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), ProposalRejection> {
    if condition { Ok(()) } else { Err(ProposalRejection::Invalid(describe())) }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Approvers {
    Operators,
    Committee(ShardId),
    /// The keys that the proposal introduces or announces. Their approvals prove that someone holds them.
    NamedKeys,
}

impl fmt::Display for Approvers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Operators => formatter.write_str("operator keys"),
            Self::Committee(shard) => write!(formatter, "validators of shard {shard}"),
            Self::NamedKeys => formatter.write_str("the keys that it names"),
        }
    }
}

/// At least `required_count` of `keys` must approve.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Requirement {
    pub approvers: Approvers,
    pub keys: Vec<PublicKey>,
    pub required_count: usize,
}

impl Requirement {
    pub fn count_approvals(&self, signed: &SignedProposal) -> usize {
        self.keys.iter().filter(|key| signed.is_approved_by(key)).count()
    }
}

/// Everything on which the check depends, at one height of the control shard.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GovernanceView {
    pub ledger_time_ms: u64,
    pub governance: Governance,
    /// Indexed by shard.
    pub committees: Vec<Committee>,
    /// What a shard that is added now must start from.
    pub next_shard: crate::ShardStart,
}

pub fn is_valid_address(address: &str) -> bool {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    address.len() <= MAX_ADDRESS_BYTES
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty()
                && host.bytes().all(is_host_byte)
                && port.parse::<u16>().is_ok_and(|port| port > 0)
        })
}

fn has_member(committees: &[Committee], key: &PublicKey) -> bool {
    committees.iter().flat_map(|committee| &committee.validators).any(|info| info.public_key == *key)
}

impl Governance {
    /// Returns the approvals that `proposal` needs. Whatever can move money or lock out the operators needs a quorum of
    /// a committee too, so the operator keys alone have no power over money.
    pub fn list_requirements(
        &self,
        network: &Network,
        committees: &[Committee],
        proposal: &Proposal,
    ) -> Vec<Requirement> {
        let settings = &self.settings;
        let (mut shards, mut named_keys) = (BTreeSet::new(), BTreeSet::new());
        for change in &proposal.changes {
            match change {
                Change::SetOperatorKeys { keys, .. } => {
                    shards.insert(CONTROL_SHARD);
                    named_keys.extend(keys.iter().filter(|key| !settings.is_operator_key(key)));
                }
                Change::AddShard(addition) => {
                    shards.insert(CONTROL_SHARD);
                    named_keys.extend(addition.members.iter().map(|member| member.public_key));
                }
                Change::SetRegistrar(_) | Change::SetParameters(_) | Change::RetireShard(_) => {
                    _ = shards.insert(CONTROL_SHARD)
                }
                Change::SetPlannerKey(_) | Change::LimitCredentials { .. } => {}
                Change::ReplaceCommittee { shard, members } => {
                    shards.insert(*shard);
                    named_keys.extend(
                        members
                            .iter()
                            .map(|member| member.public_key)
                            .filter(|key| !has_member(committees, key)),
                    );
                }
                Change::SetAddress { validator_key, .. } => _ = named_keys.insert(*validator_key),
            }
        }
        let operators = proposal.find_announcer().is_none().then(|| Requirement {
            approvers: Approvers::Operators,
            keys: settings.operator_keys.clone(),
            required_count: settings.operator_threshold.into(),
        });
        let quorums = shards.into_iter().filter_map(|shard| {
            Some(Requirement {
                approvers: Approvers::Committee(shard),
                keys: committees.get(shard.index())?.validators.iter().map(|info| info.public_key).collect(),
                required_count: network.committee_size.quorum()
                    - usize::from(is_selected(PlantedBug::LowApprovalThreshold)),
            })
        });
        let named = (!named_keys.is_empty()).then(|| Requirement {
            approvers: Approvers::NamedKeys,
            required_count: named_keys.len(),
            keys: named_keys.into_iter().collect(),
        });
        operators.into_iter().chain(quorums).chain(named).collect()
    }

    /// Returns the keys whose approvals of `proposal` count for a requirement.
    pub fn list_approvers(
        &self,
        network: &Network,
        committees: &[Committee],
        proposal: &Proposal,
    ) -> BTreeSet<PublicKey> {
        self.list_requirements(network, committees, proposal)
            .into_iter()
            .flat_map(|requirement| requirement.keys)
            .collect()
    }
}

impl GovernanceView {
    pub fn is_validator_key(&self, key: &PublicKey) -> bool {
        has_member(&self.committees, key)
    }

    /// Returns whether `key` has lost the rights of a validator with the retirement of its shard.
    fn is_retired_key(&self, key: &PublicKey) -> bool {
        let mut committees =
            self.governance.retired_shards.keys().filter_map(|shard| self.committees.get(shard.index()));
        self.next_shard.protocol_version.find_config().is_some_and(|protocol| protocol.refuses_retired_keys)
            && committees.any(|committee| has_member(std::slice::from_ref(committee), key))
    }

    /// See [`Governance::list_requirements`].
    pub fn list_requirements(&self, network: &Network, proposal: &Proposal) -> Vec<Requirement> {
        self.governance.list_requirements(network, &self.committees, proposal)
    }

    /// Returns `signed` with only the first approval of each key that counts. Anyone who forwards it can append others.
    pub fn strip_approvals(&self, network: &Network, signed: &SignedProposal) -> SignedProposal {
        let mut keys = self.governance.list_approvers(network, &self.committees, &signed.proposal);
        let mut stripped = signed.clone();
        stripped.approvals.retain(|approval| keys.remove(&approval.key));
        stripped
    }

    /// Returns whether the control shard applies `signed`, whose signatures the caller has verified or will verify.
    pub fn check_proposal(
        &self,
        network: &Network,
        signed: &SignedProposal,
    ) -> Result<(), ProposalRejection> {
        let size = encode(signed).len();
        require(size <= MAX_PROPOSAL_BYTES, || {
            format!("a proposal with its approvals must be at most {MAX_PROPOSAL_BYTES} bytes, got {size}")
        })?;
        self.check_contents(network, &signed.proposal)?;
        for requirement in self.list_requirements(network, &signed.proposal) {
            let Requirement { approvers, required_count, .. } = requirement;
            let actual_count = requirement.count_approvals(signed);
            if actual_count < required_count {
                return Err(ProposalRejection::MissingApprovals { approvers, required_count, actual_count });
            }
        }
        Ok(())
    }

    /// Checks everything but the approvals.
    pub fn check_contents(&self, network: &Network, proposal: &Proposal) -> Result<(), ProposalRejection> {
        let (expected, ledger_time_ms) =
            (self.governance.get_next_number(proposal.find_announcer()), self.ledger_time_ms);
        if proposal.network_id != network.id {
            return Err(ProposalRejection::WrongNetwork);
        } else if proposal.number != expected {
            return Err(ProposalRejection::WrongNumber { actual: proposal.number, expected });
        } else if proposal.expires_at_ms < ledger_time_ms {
            return Err(ProposalRejection::Expired { expires_at_ms: proposal.expires_at_ms, ledger_time_ms });
        }
        require(!proposal.changes.is_empty(), || "a proposal must have at least one change".to_owned())?;
        let mut view = self.clone();
        for change in &proposal.changes {
            view.check_change(network, proposal, change)?;
            view.governance.apply_change(proposal, change);
        }
        Ok(())
    }

    /// A key has one role, and a replaced operator key never returns.
    pub(crate) fn check_new_key(&self, role: &str, key: &PublicKey) -> Result<(), ProposalRejection> {
        let settings = &self.governance.settings;
        require(key.is_registrable(), || format!("{role} {key} is invalid"))?;
        let is_used = settings.is_role_key(key)
            || settings.former_operator_keys.contains_key(key)
            || self.governance.member_keys.contains(key)
            || self.is_validator_key(key);
        require(!is_used, || {
            format!("{role} {key} is or was the key of an operator, the planner or a validator")
        })
    }

    fn check_successor(
        &self,
        network: &Network,
        proposal: &Proposal,
        shard: ShardId,
        members: &[crate::Member],
    ) -> Result<(), ProposalRejection> {
        let invalid =
            |cause: &dyn fmt::Display| ProposalRejection::Invalid(format!("shard {shard}: {cause}"));
        let committee = self.committees.get(shard.index()).ok_or_else(|| invalid(&"it does not exist"))?;
        require(!self.governance.retired_shards.contains_key(&shard), || {
            format!("shard {shard}: it has retired")
        })?;
        let is_for_shard = |change: &&Change| matches!(change, Change::ReplaceCommittee { shard: other, .. } if *other == shard);
        require(proposal.changes.iter().filter(is_for_shard).count() == 1, || {
            format!("a proposal may replace the committee of shard {shard} only once")
        })?;
        committee.check_successor(members).map_err(|error| invalid(&error))?;
        for index in committee.list_replaced_indexes(members).iter() {
            let key = &members[index.index()].public_key;
            self.check_new_key("member key", key)?;
            let mut first_members =
                network.shards().flat_map(|shard| &network.get_first_committee(shard).validators);
            require(first_members.all(|info| info.public_key != *key), || {
                format!("member key {key} is retired")
            })?;
        }
        for (member, previous) in members.iter().zip(&committee.validators) {
            let (key, address) = (member.public_key, &member.address);
            require(is_valid_address(address), || {
                format!("the address of member {key} must be host:port, got {address:?}")
            })?;
            require(member.coin_key != previous.coin_key, || {
                format!("member {key} must have a share of a new coin")
            })?;
        }
        Ok(())
    }

    fn check_change(
        &self,
        network: &Network,
        proposal: &Proposal,
        change: &Change,
    ) -> Result<(), ProposalRejection> {
        let settings = &self.governance.settings;
        match change {
            Change::SetOperatorKeys { keys, threshold } => {
                let key_count = keys.len();
                require((1..=MAX_OPERATOR_KEYS).contains(&key_count), || {
                    format!("there must be 1 to {MAX_OPERATOR_KEYS} operator keys, got {key_count}")
                })?;
                require(BTreeSet::from_iter(keys).len() == key_count, || {
                    "an operator key is repeated".to_owned()
                })?;
                require((1..=key_count).contains(&usize::from(*threshold)), || {
                    format!(
                        "the threshold must be 1 to {key_count}, the number of operator keys, got {threshold}"
                    )
                })?;
                let mut new_keys = keys.iter().filter(|key| !settings.is_operator_key(key));
                new_keys.try_for_each(|key| self.check_new_key("operator key", key))
            }
            Change::LimitCredentials { issuer, .. } => {
                require(settings.former_operator_keys.contains_key(issuer), || {
                    format!("issuer {issuer} is not a former operator key")
                })
            }
            Change::SetPlannerKey(key) => self.check_new_key("planner key", key),
            Change::SetRegistrar(_) => Ok(()),
            Change::AddShard(addition) => self.check_addition(network, proposal, addition),
            Change::RetireShard(shard) => self.check_drain(*shard),
            Change::ReplaceCommittee { shard, members } => {
                self.check_successor(network, proposal, *shard, members)
            }
            Change::SetParameters(parameters) => {
                let strictness = if network.genesis.is_test_network {
                    Strictness::Simulated
                } else {
                    Strictness::Practical
                };
                parameters.validate(strictness).map_err(ProposalRejection::Invalid)?;
                let (max_lead_ms, lead_ms) =
                    (network.genesis.parameters.max_id_lead_ms, parameters.max_id_lead_ms);
                require(lead_ms <= max_lead_ms, || {
                    format!(
                        "max_id_lead_ms must be at most {max_lead_ms}, that of genesis, on which look-ups in the index rely, got {lead_ms}"
                    )
                })?;
                let (current_ms, proposed_ms) =
                    (settings.parameters.record_retention_ms, parameters.record_retention_ms);
                require(proposed_ms == current_ms, || {
                    format!(
                        "record_retention_ms must stay {current_ms}, since stored records depend on it, got {proposed_ms}"
                    )
                })
            }
            Change::SetAddress { validator_key, address } => {
                require(proposal.find_announcer().is_some(), || {
                    "an address must be the only change of its proposal".to_owned()
                })?;
                require(self.is_validator_key(validator_key), || {
                    format!("key {validator_key} belongs to no validator")
                })?;
                require(!self.is_retired_key(validator_key), || {
                    format!("key {validator_key} belongs to a retired shard")
                })?;
                require(is_valid_address(address), || {
                    format!(
                        "the address must be host:port of at most {MAX_ADDRESS_BYTES} bytes, got {address:?}"
                    )
                })?;
                let age_ms = self.ledger_time_ms.saturating_sub(network.genesis.created_at_ms);
                let max_count = INITIAL_ANNOUNCEMENT_COUNT + age_ms / ANNOUNCEMENT_INTERVAL_MS;
                require(proposal.number < max_count, || {
                    format!(
                        "the validator has used its {max_count} announcements, and gets one more each day"
                    )
                })
            }
        }
    }
}
