//! Handovers: a committee certifies its successor in its last block. `docs/recovery.md` has the rules.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    BlockHeader, Certificate, Committee, CommitteeRecord, CommitteeSize, Height, Network, ProofError,
    ShardEvent, ShardId, Term, ValidatorIndex, ValidatorInfo, ValidatorSet, hash_events, hash_value,
};

/// The first wire version with the messages of handovers.
pub const HANDOVER_WIRE_VERSION: u16 = 4;
/// The most handovers in one message. Its recipient asks for the rest.
pub const MAX_HANDOVERS_PER_MESSAGE: usize = 32;

/// A [`ValidatorInfo`] whose encoding includes the address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub address: String,
    pub public_key: PublicKey,
    #[serde(with = "hex")]
    pub coin_key: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SuccessorError {
    #[error("the committee must keep its {expected} members, got {actual}")]
    WrongSize { expected: usize, actual: usize },
    #[error("one handover may replace at most {limit} members, got {actual}; replace the others afterwards")]
    TooManyReplacements { limit: usize, actual: usize },
    #[error("the key of member {0} is invalid or repeated, or has moved to another index")]
    InvalidKey(ValidatorIndex),
}

impl Committee {
    pub fn from_members(members: &[Member]) -> Self {
        let convert_member =
            |Member { address, public_key, coin_key }| ValidatorInfo { address, public_key, coin_key };
        Self { validators: members.iter().cloned().map(convert_member).collect() }
    }

    pub fn to_members(&self) -> Vec<Member> {
        let convert_info =
            |ValidatorInfo { address, public_key, coin_key }| Member { address, public_key, coin_key };
        self.validators.iter().cloned().map(convert_info).collect()
    }

    /// Returns the indexes at which `members` have another key.
    pub fn list_replaced_indexes(&self, members: &[Member]) -> ValidatorSet {
        let pairs = self.validators.iter().zip(members).zip((0..).map(ValidatorIndex));
        pairs.filter(|((old, new), _)| old.public_key != new.public_key).map(|(_, index)| index).collect()
    }

    /// Checks that `members` can take over. With at most f new ones, f+1 correct members keep the state and serve it.
    pub fn check_successor(&self, members: &[Member]) -> Result<(), SuccessorError> {
        let size = CommitteeSize(self.validators.len());
        if members.len() != size.0 {
            return Err(SuccessorError::WrongSize { expected: size.0, actual: members.len() });
        }
        let replaced = self.list_replaced_indexes(members);
        if replaced.len() > size.max_faulty() {
            let (limit, actual) = (size.max_faulty(), replaced.len());
            return Err(SuccessorError::TooManyReplacements { limit, actual });
        }
        let mut keys: std::collections::BTreeSet<_> =
            self.validators.iter().map(|validator| validator.public_key).collect();
        let invalid_index = replaced.iter().find(|index| {
            let key = members[index.index()].public_key;
            !key.is_registrable() || !keys.insert(key)
        });
        invalid_index.map_or(Ok(()), |index| Err(SuccessorError::InvalidKey(index)))
    }
}

/// The last block of a committee. Its only event is `ShardEvent::CommitteeEnded(members)`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    pub certificate: Certificate,
    pub members: Vec<Member>,
}

impl Handover {
    /// Returns the handover in a certified block, if that is the last one of its committee.
    pub fn from_block(certificate: &Certificate, events: &[ShardEvent]) -> Option<Self> {
        let [ShardEvent::CommitteeEnded(members)] = events else { return None };
        Some(Self { certificate: certificate.clone(), members: members.clone() })
    }

    pub fn get_shard(&self) -> ShardId {
        self.certificate.header.shard
    }

    /// Checks that the certificate's header names `members`. The caller verifies the certificate.
    pub fn verify_contents(&self, size: CommitteeSize) -> Result<(), ProofError> {
        let Certificate { header, descendants, .. } = &self.certificate;
        let is_valid = descendants.is_empty()
            && self.members.len() == size.0
            && header.events_hash == hash_events(&[ShardEvent::CommitteeEnded(self.members.clone())]);
        is_valid.then_some(()).ok_or(ProofError::WrongContents)
    }
}

impl CommitteeRecord {
    /// Returns the record of `members`, whom the committee with the record hash `previous` has named in `last_header`.
    pub fn for_handover(previous: Digest, last_header: &BlockHeader, members: &[Member]) -> Self {
        let mut committee = Committee::from_members(members);
        // The encoding of a record omits them, and a decoded one must equal this one.
        committee.validators.iter_mut().for_each(|validator| validator.address.clear());
        Self {
            shard: last_header.shard,
            committee,
            first_height: last_header.height.saturating_add(1),
            previous,
            link: hash_value("mojave/handover:", &last_header.compute_hash()),
        }
    }
}

/// A handover as another shard orders it. It is valid if `signers` have certified it, whoever they are.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderedHandover {
    /// `None` for the first committee of the generation.
    pub signers: Option<Arc<CommitteeRecord>>,
    pub handover: Handover,
}

impl Network {
    /// Verifies `handover`, and appends its committee to those that this network and its clones know. Returns false if it
    /// is known already.
    pub fn add_handover(&self, handover: &Handover) -> Result<bool, ProofError> {
        let header = &handover.certificate.header;
        // The manifest of a restore covers the last committee of each earlier generation.
        let generation = header.epoch.get_generation().max(self.get_generation());
        let first = self.find_first_term(header.shard, generation)?;
        let is_earlier = header.epoch.get_generation() < generation;
        if is_earlier || header.height < first.get_newest().first_height {
            return Ok(false);
        }
        first.get_newest().append_successor(self, handover)
    }

    /// Returns per shard the number of known handovers since the last restore.
    pub fn count_handovers(&self) -> Vec<u32> {
        self.shards().map(|shard| self.get_newest_term(shard).index).collect()
    }

    /// Iterates over the handovers that a peer lacks whose [`Self::count_handovers`] is `counts`, each shard's in order.
    pub fn iter_handovers<'a>(&'a self, counts: &'a [u32]) -> impl Iterator<Item = &'a Handover> {
        self.shards().flat_map(|shard| {
            let count = counts.get(shard.index()).copied().unwrap_or(0);
            let terms = self.get_first_term(shard).iter_terms();
            terms.filter(move |term| term.index > count).filter_map(Term::get_handover)
        })
    }

    /// Returns genesis with every known handover, from which a verifier needs no earlier member to find the newest ones.
    pub fn build_current_genesis(&self) -> crate::Genesis {
        let first_terms = self.terms.iter().flatten();
        let handovers = first_terms.flat_map(|first| first.iter_terms()).filter_map(Term::get_handover);
        crate::Genesis { handovers: handovers.cloned().collect(), ..self.genesis.clone() }
    }

    /// Returns whether a known handover has ended the committee that signs at `height` in the newest generation.
    pub fn is_superseded(&self, shard: ShardId, height: Height) -> bool {
        let first = self.find_first_term(shard, self.get_generation());
        first.is_ok_and(|first| first.find_by_height(height).get_successor().is_some())
    }
}

#[cfg(test)]
mod tests;
