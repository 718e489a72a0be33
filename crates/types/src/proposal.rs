//! Proposals: changes to the role keys, parameters, addresses and shards, with their approvals. `docs/proposals.md`
//! has the rules.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Domain, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Parameters, hash_value};

/// The largest encoded [`SignedProposal`]. It fits in one client frame, and in one segment with its epoch marker.
pub const MAX_PROPOSAL_BYTES: usize = 60 << 10;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    /// Replaces all operator keys. The credentials that a removed key has issued stay valid.
    SetOperatorKeys {
        keys: Vec<PublicKey>,
        threshold: u8,
    },
    /// Invalidates every credential of the former operator key `issuer`, except those of `client_keys`.
    LimitCredentials {
        issuer: PublicKey,
        client_keys: BTreeSet<PublicKey>,
    },
    SetPlannerKey(PublicKey),
    SetRegistrar(AccountId),
    SetParameters(Parameters),
    /// The only change of an announcement, which `validator_key` alone approves.
    SetAddress {
        validator_key: PublicKey,
        address: String,
    },
    /// Makes the committee of `shard` hand over to `members`, who have a new coin.
    ReplaceCommittee {
        shard: crate::ShardId,
        members: Vec<crate::Member>,
    },
    /// The only change of its proposal.
    AddShard(crate::ShardAddition),
    /// Drains the shard, which retires once nothing depends on it.
    RetireShard(crate::ShardId),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub network_id: Digest,
    /// The number of proposals that were applied before it, so that none applies twice or on top of one that its approvers
    /// did not see. An announcement counts only those of its validator.
    pub number: u64,
    /// It is refused at a later ledger time.
    pub expires_at_ms: u64,
    /// They apply in this order, all or none.
    pub changes: Vec<Change>,
}

impl Proposal {
    pub fn compute_digest(&self) -> Digest {
        hash_value("mojave/proposal:", self)
    }

    /// Returns the key of the validator whose address it announces, if that is all that it does.
    pub fn find_announcer(&self) -> Option<PublicKey> {
        match self.changes[..] {
            [Change::SetAddress { validator_key, .. }] => Some(validator_key),
            _ => None,
        }
    }
}

pub(crate) fn create_proposal_domain(network_id: &Digest) -> Domain {
    Domain::new("mojave/proposal", network_id)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub key: PublicKey,
    /// Of [`Proposal::compute_digest`].
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedProposal {
    pub proposal: Proposal,
    pub approvals: Vec<Approval>,
}

impl SignedProposal {
    pub fn new(proposal: Proposal) -> Self {
        Self { proposal, approvals: Vec::new() }
    }

    /// Adds the approval of `secret_key`, in place of an earlier one.
    pub fn add_approval(&mut self, secret_key: &SecretKey) {
        let (key, domain) = (secret_key.public_key(), create_proposal_domain(&self.proposal.network_id));
        self.approvals.retain(|approval| approval.key != key);
        let signature = secret_key.sign(&domain, &self.proposal.compute_digest());
        self.approvals.push(Approval { key, signature });
    }

    /// Returns the key of the first approval whose signature is invalid.
    pub fn find_invalid_approval(&self) -> Option<PublicKey> {
        let (domain, digest) =
            (create_proposal_domain(&self.proposal.network_id), self.proposal.compute_digest());
        let is_invalid = |approval: &&Approval| !approval.key.verify(&domain, &digest, &approval.signature);
        self.approvals.iter().find(is_invalid).map(|approval| approval.key)
    }

    pub fn is_approved_by(&self, key: &PublicKey) -> bool {
        self.approvals.iter().any(|approval| approval.key == *key)
    }
}
