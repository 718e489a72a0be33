//! The result of all applied proposals, which every shard replicates.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{Change, Genesis, Network, Proposal, Settings};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnnouncedAddress {
    pub address: String,
    /// The number of the validator's next announcement.
    pub next_number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Governance {
    pub settings: Settings,
    /// The digests of the applied proposals, indexed by number. Announcements are not included.
    pub applied_digests: Vec<Digest>,
    /// Indexed by the validator's key.
    pub addresses: BTreeMap<PublicKey, AnnouncedAddress>,
    /// The proposals that have added shards, in order. Their approvals prove those shards to the SDKs.
    #[serde(default)]
    pub additions: Vec<crate::SignedProposal>,
    /// They stay in `draining_shards`.
    #[serde(default)]
    pub retired_shards: BTreeMap<crate::ShardId, crate::Retirement>,
    /// They take no buckets, and the planner moves theirs away.
    #[serde(default)]
    pub draining_shards: std::collections::BTreeSet<crate::ShardId>,
    /// The last approved successor of each shard's first committee. Its handover may be yet to come.
    #[serde(default)]
    pub committees: BTreeMap<crate::ShardId, Vec<crate::Member>>,
    /// The keys of all approved successors, so that none returns.
    #[serde(default)]
    pub member_keys: std::collections::BTreeSet<PublicKey>,
}

impl Network {
    /// Returns this network under `governance`.
    pub fn with_governance(&self, governance: Governance) -> Self {
        let mut network =
            Self { settings: governance.settings.clone(), governance: Arc::new(governance), ..self.clone() };
        network
            .derive_added_terms()
            .expect("the ledger has checked each addition, and genesis its handovers");
        network
    }

    /// Returns the newest governance that this process has seen. It differs between validators, so execution must not use it.
    pub fn get_known_governance(&self) -> Arc<Governance> {
        self.known_governance.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Returns a height of the control shard, up to which [`Self::get_known_governance`] has every change.
    pub fn get_governance_height(&self) -> crate::Height {
        *self.governance_height.read().unwrap_or_else(PoisonError::into_inner)
    }

    /// The governance of the control shard at `height` must have been observed.
    pub fn observe_governance_height(&self, height: crate::Height) {
        let mut known_height = self.governance_height.write().unwrap_or_else(PoisonError::into_inner);
        *known_height = height.max(*known_height);
    }

    /// Takes note of a `governance` that the ledger has decided. Returns whether it is newer than the known one.
    pub fn observe_governance(&self, governance: &Arc<Governance>) -> bool {
        let mut known = self.known_governance.write().unwrap_or_else(PoisonError::into_inner);
        let is_newer = governance.get_version() > known.get_version();
        // That of genesis.json may have edited addresses.
        if governance.get_version() >= known.get_version() {
            *known = governance.clone();
        }
        is_newer
    }
}

impl Governance {
    pub fn for_genesis(genesis: &Genesis) -> Self {
        Self {
            settings: Settings::for_genesis(genesis),
            applied_digests: Vec::new(),
            addresses: BTreeMap::new(),
            additions: Vec::new(),
            retired_shards: BTreeMap::new(),
            draining_shards: Default::default(),
            committees: BTreeMap::new(),
            member_keys: Default::default(),
        }
    }

    /// Returns the last approved committee of each shard. Unlike `Network::get_committee`, it is the same on all validators.
    pub fn list_committees(&self, network: &Network) -> Vec<crate::Committee> {
        let get_committee = |shard| match self.committees.get(&shard) {
            Some(members) => crate::Committee::from_members(members),
            None => network.get_first_committee(shard).clone(),
        };
        network.shards().map(get_committee).collect()
    }

    /// Returns the governance of a copy of the state in the network of `genesis`, which has its own keys and addresses.
    /// `additions` replace its own, and have the members of that network.
    pub fn into_copy(self, genesis: &Genesis, additions: &[crate::SignedProposal]) -> Self {
        let (mut copy, Settings { parameters, registrar, .. }) = (Self::for_genesis(genesis), self.settings);
        (copy.settings.parameters, copy.settings.registrar) = (parameters, registrar);
        additions.iter().take(self.additions.len()).for_each(|signed| copy.apply_proposal(signed));
        let Self { applied_digests, draining_shards, retired_shards, .. } = self;
        Self { applied_digests, draining_shards, retired_shards, ..copy }
    }

    /// Returns a number that grows with each proposal and announcement, so that the newer of two states is known.
    pub fn get_version(&self) -> u64 {
        let announcement_count: u64 = self.addresses.values().map(|announced| announced.next_number).sum();
        (self.applied_digests.len() + self.retired_shards.len()) as u64 + announcement_count
    }

    /// Returns the number of the next announcement of `announcer`, or without one that of the next proposal.
    pub fn get_next_number(&self, announcer: Option<PublicKey>) -> u64 {
        match announcer {
            Some(key) => self.addresses.get(&key).map_or(0, |announced| announced.next_number),
            None => self.applied_digests.len() as u64,
        }
    }

    /// Returns whether `proposal` was applied. Of the announcements, only each validator's last one is known.
    pub fn has_applied(&self, proposal: &Proposal) -> bool {
        match &proposal.changes[..] {
            [Change::SetAddress { validator_key, address }] => {
                self.addresses.get(validator_key).is_some_and(|announced| {
                    announced.next_number.checked_sub(1) == Some(proposal.number)
                        && announced.address == *address
                })
            }
            _ => {
                let digest = self.applied_digests.get(proposal.number as usize);
                digest == Some(&proposal.compute_digest())
            }
        }
    }

    /// Applies a proposal that has passed `GovernanceView::check_proposal`.
    pub fn apply_proposal(&mut self, signed: &crate::SignedProposal) {
        let proposal = &signed.proposal;
        self.additions.extend(proposal.find_addition().map(|_| signed.clone()));
        proposal.changes.iter().for_each(|change| self.apply_change(proposal, change));
        if proposal.find_announcer().is_none() {
            self.applied_digests.push(proposal.compute_digest());
        }
    }

    pub(crate) fn apply_change(&mut self, proposal: &Proposal, change: &Change) {
        let settings = &mut self.settings;
        match change {
            Change::SetOperatorKeys { keys, threshold } => {
                let previous_keys = std::mem::replace(&mut settings.operator_keys, keys.clone());
                let removed_keys = previous_keys.into_iter().filter(|key| !keys.contains(key));
                settings.former_operator_keys.extend(removed_keys.map(|key| (key, None)));
                settings.operator_threshold = *threshold;
            }
            Change::LimitCredentials { issuer, client_keys } => {
                settings.former_operator_keys.insert(*issuer, Some(client_keys.clone()));
            }
            Change::ReplaceCommittee { shard, members } => {
                self.member_keys.extend(members.iter().map(|member| member.public_key));
                self.committees.insert(*shard, members.clone());
            }
            Change::AddShard(addition) => {
                self.member_keys.extend(addition.members.iter().map(|member| member.public_key))
            }
            Change::RetireShard(shard) => _ = self.draining_shards.insert(*shard),
            Change::SetPlannerKey(key) => settings.planner_key = *key,
            Change::SetRegistrar(account) => settings.registrar = *account,
            Change::SetParameters(parameters) => settings.parameters = parameters.clone(),
            Change::SetAddress { validator_key, address } => {
                let announced = AnnouncedAddress {
                    address: address.clone(),
                    next_number: proposal.number.saturating_add(1),
                };
                self.addresses.insert(*validator_key, announced);
            }
        }
    }
}
