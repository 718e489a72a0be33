//! Shards that proposals have added. `docs/proposals.md` has the rules.

use std::collections::BTreeSet;
use std::sync::{Arc, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::proposal_check::require;
use crate::{
    BUCKET_COUNT, CONTROL_SHARD, Change, Committee, CommitteeRecord, Governance, GovernanceView, Member,
    Network, Ownership, ProofError, Proposal, ProposalRejection, ProtocolVersion, ShardId, is_valid_address,
};

/// The most shards that proposals may add. The governance has their proposals.
pub const MAX_ADDED_SHARDS: usize = 256;
/// Without `ProtocolConfig::splits_introductions`, the governance must fit in one segment.
const MAX_UNSPLIT_GOVERNANCE_BYTES: usize = 160 << 10;

/// What the validators of an added shard start from. It must equal that of the control shard when the proposal applies.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardStart {
    pub shard: ShardId,
    /// The number of restores.
    pub generation: u32,
    pub protocol_version: ProtocolVersion,
    /// The current records of the shards that have had a handover. Retired keys could otherwise send the new shard money.
    pub records: Vec<CommitteeRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardAddition {
    pub members: Vec<Member>,
    pub start: ShardStart,
}

/// What remains of a retired shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retirement {
    pub shard: ShardId,
    /// No later block has an entry or moves value.
    pub height: crate::Height,
    /// It holds nothing, but the sums over all shards need what it has sent, received and issued.
    pub totals: crate::Totals,
}

impl Proposal {
    /// Returns the shard that it adds, if that is all that it does.
    pub fn find_addition(&self) -> Option<&ShardAddition> {
        if let [Change::AddShard(addition)] = &self.changes[..] { Some(addition) } else { None }
    }
}

impl Governance {
    /// Returns `None` for a shard of genesis.
    pub fn find_addition(&self, shard: ShardId) -> Option<&ShardAddition> {
        let mut additions = self.additions.iter().filter_map(|signed| signed.proposal.find_addition());
        additions.find(|addition| addition.start.shard == shard)
    }

    /// Returns a number that grows whenever a shard is added or retired.
    pub fn count_shard_changes(&self) -> usize {
        self.additions.len() + self.retired_shards.len()
    }

    /// Returns whether moves to `shard` are allowed.
    pub fn accepts_buckets(&self, shard: ShardId) -> bool {
        !self.draining_shards.contains(&shard)
    }
}

impl Network {
    pub fn is_added_shard(&self, shard: ShardId) -> bool {
        shard.index() >= self.genesis.committees.len()
    }

    /// Returns the domain in which a validator signs the digest of an addition that the ledger has applied. Approvals precede
    /// that, so an abandoned addition has them too.
    pub fn create_addition_domain(&self) -> mojave_crypto::Domain {
        mojave_crypto::Domain::new("mojave/applied-addition", &self.id)
    }

    pub fn find_retirement(&self, shard: ShardId) -> Option<&Retirement> {
        self.governance.retired_shards.get(&shard)
    }

    pub fn is_retired(&self, shard: ShardId) -> bool {
        self.find_retirement(shard).is_some()
    }

    /// Returns whether `shard` had retired before the newest restore, which has therefore given its validators no state.
    pub fn is_omitted_by_restore(&self, shard: ShardId) -> bool {
        let Some(restore) = self.genesis.restores.last() else { return false };
        let has_ended = |retirement: &Retirement| retirement.height <= restore.get_height(shard);
        let manifest = restore.manifest.get(shard.index());
        manifest.is_some_and(|manifest| {
            manifest.nonces.is_empty() || self.find_retirement(shard).is_some_and(has_ended)
        })
    }

    /// Iterates over the shards that have not retired. A retired one keeps its id, and its proofs stay valid.
    pub fn live_shards(&self) -> impl Iterator<Item = ShardId> + Clone + use<> {
        let governance = self.governance.clone();
        self.shards().filter(move |shard| !governance.retired_shards.contains_key(shard))
    }

    pub fn live_validators(&self) -> impl Iterator<Item = crate::ValidatorId> + use<> {
        let governance = self.governance.clone();
        self.validators().filter(move |id| !governance.retired_shards.contains_key(&id.shard))
    }

    /// Returns the ownership of epoch 0, in which no added shard has a bucket.
    pub fn build_genesis_ownership(&self) -> Ownership {
        Ownership::for_genesis(self.genesis.committees.len())
    }

    /// Returns the number of buckets per shard if all shards that accept buckets have equally many.
    pub fn compute_bucket_share(&self) -> usize {
        BUCKET_COUNT / self.shards().filter(|shard| self.governance.accepts_buckets(*shard)).count()
    }

    /// Makes the shards those of genesis and of `self.governance`. All clones share the handovers of an added shard.
    pub(crate) fn derive_added_terms(&mut self) -> Result<(), ProofError> {
        self.terms.truncate(self.genesis.committees.len());
        let (governance, added_terms) = (self.governance.clone(), self.added_terms.clone());
        let mut added_terms = added_terms.lock().unwrap_or_else(PoisonError::into_inner);
        for signed in &governance.additions {
            // The addresses in genesis.json may be edited. In a copy, nobody has approved the proposal, and none applied it.
            let digest = signed.proposal.compute_digest();
            let applied_digest = governance.applied_digests.get(signed.proposal.number as usize);
            let link = *applied_digest.filter(|_| !signed.approvals.is_empty()).unwrap_or(&digest);
            let addition = signed.proposal.find_addition().filter(|addition| {
                addition.start.shard.index() == self.terms.len()
                    && addition.members.len() == self.committee_size.0
            });
            let ShardAddition { members, start } = addition.ok_or(ProofError::WrongContents)?;
            if let Some(terms) = added_terms.get(&link) {
                self.terms.push(terms.clone());
            } else {
                self.push_shard(Committee::from_members(members), link, start.generation as usize)?;
                added_terms.insert(link, self.terms[start.shard.index()].clone());
            }
            // The first governance of an added shard has no `applied_digests`.
            added_terms.entry(digest).or_insert_with(|| self.terms[start.shard.index()].clone());
        }
        Ok(())
    }

    /// Returns this network under the newest governance that the process has seen, if that has other shards.
    pub fn find_grown_network(&self) -> Option<Arc<Self>> {
        let known = self.get_known_governance();
        (known.count_shard_changes() > self.governance.count_shard_changes())
            .then(|| Arc::new(self.with_governance(Governance::clone(&known))))
    }
}

impl CommitteeRecord {
    /// Its encoding omits the addresses, and a decoded record must equal this one.
    pub(crate) fn without_addresses(mut self) -> Self {
        self.committee.validators.iter_mut().for_each(|validator| validator.address.clear());
        self
    }
}

impl GovernanceView {
    pub(crate) fn check_addition(
        &self,
        network: &Network,
        proposal: &Proposal,
        ShardAddition { members, start }: &ShardAddition,
    ) -> Result<(), ProposalRejection> {
        require(proposal.find_addition().is_some(), || {
            "a new shard must be the only change of its proposal".to_owned()
        })?;
        require(*start == self.next_shard, || {
            "a restore, an activation or a handover has happened since the proposal was created; create it again".to_owned()
        })?;
        require(self.governance.additions.len() < MAX_ADDED_SHARDS, || {
            format!("proposals may add at most {MAX_ADDED_SHARDS} shards")
        })?;
        if !start.protocol_version.find_config().is_some_and(|protocol| protocol.splits_introductions) {
            let size_bytes = crate::encode(&(&self.governance, proposal)).len();
            require(size_bytes <= MAX_UNSPLIT_GOVERNANCE_BYTES, || {
                format!(
                    "proposals may add at most {MAX_UNSPLIT_GOVERNANCE_BYTES} bytes of shards before protocol 6, got \
                     {size_bytes}; activate protocol 6"
                )
            })?;
        }
        let (expected, actual) = (network.committee_size.0, members.len());
        require(actual == expected, || {
            format!("a new shard must have {expected} validators for a quorum, got {actual}")
        })?;
        let mut keys = BTreeSet::new();
        for Member { address, public_key, .. } in members {
            self.check_new_key("member key", public_key)?;
            let mut first_members =
                network.genesis.committees.iter().flat_map(|committee| &committee.validators);
            require(
                keys.insert(public_key) && first_members.all(|info| info.public_key != *public_key),
                || format!("member key {public_key} is repeated or retired"),
            )?;
            require(is_valid_address(address), || {
                format!("the address of member {public_key} must be host:port, got {address:?}")
            })?;
        }
        Ok(())
    }

    pub(crate) fn check_drain(&self, shard: ShardId) -> Result<(), ProposalRejection> {
        let shard_count = self.committees.len();
        require(shard != CONTROL_SHARD && shard.index() < shard_count, || {
            format!(
                "the shard to retire must be above {CONTROL_SHARD}, the control shard, and below {shard_count}, got {shard}"
            )
        })?;
        require(self.governance.accepts_buckets(shard), || {
            format!("shard {shard} is draining or retired already")
        })
    }
}
