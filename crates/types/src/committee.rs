//! Committee records. A committee signs its votes and blocks under the hash of its record, and a verifier knows only the
//! records that follow from its genesis file. `docs/committees.md` has the rules.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, Domain};
use serde::{Deserialize, Serialize};

use crate::{
    Committee, CommitteeSize, Handover, HeaderTree, Height, Network, ProofError, ShardId, ValidatorIndex,
    hash_value,
};

const BLOCK_DOMAIN_TAG: &str = "mojave/block";

/// A random value that a validator has drawn for one restore. It takes restored state only under a manifest with that value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreNonce {
    pub index: ValidatorIndex,
    pub value: Digest,
}

/// One shard's part of the manifest of a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardManifest {
    /// They end with the last kept block.
    pub kept_headers: HeaderTree,
    /// Whether execution has reached the cut, so that channels continue. Otherwise entries were replayed, and they start again.
    pub is_executed: bool,
    /// Those of at least 2f+1 validators, in ascending order of index.
    pub nonces: Vec<RestoreNonce>,
}

impl ShardManifest {
    pub(crate) fn has_quorum_of_nonces(&self, size: CommitteeSize) -> bool {
        self.nonces.len() >= size.quorum()
            && self.nonces.is_sorted_by(|left, right| left.index < right.index)
            && self.nonces.iter().all(|nonce| nonce.index.index() < size.members().len())
    }
}

/// The identity of a committee that does not follow from genesis alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CommitteeRecord {
    pub shard: ShardId,
    /// The members' keys, and those of their coin shares.
    pub committee: Committee,
    pub first_height: Height,
    /// The hash of the previous committee's record, or the network id if it has none.
    pub previous: Digest,
    /// The tagged hash of that committee's last header, or of the manifest of a restore.
    pub link: Digest,
}

impl CommitteeRecord {
    pub fn compute_hash(&self) -> Digest {
        hash_value("mojave/committee:", self)
    }

    pub fn create_block_domain(&self) -> Domain {
        Domain::new(BLOCK_DOMAIN_TAG, &self.compute_hash())
    }
}

/// One committee of a shard, from its first block to the handover or restore that ends it.
///
/// The terms of one generation are an append-only list. So a reference stays valid while another thread adds a handover.
#[derive(Clone, Debug)]
pub struct Term {
    /// The number of handovers since the start of its generation.
    pub index: u32,
    pub committee: Committee,
    pub first_height: Height,
    /// `None` if it signs under the network id.
    pub record_hash: Option<Digest>,
    pub block_domain: Domain,
    /// Both are absent in the first term of a generation.
    start: Option<(Arc<CommitteeRecord>, Handover)>,
    /// That of the first term of an added shard in its generation.
    first_record: Option<Arc<CommitteeRecord>>,
    successor: OnceLock<Arc<Term>>,
}

impl Term {
    fn create_first(
        committee: Committee,
        first_height: Height,
        record_hash: Option<Digest>,
        id: Digest,
    ) -> Self {
        let block_domain = Domain::new(BLOCK_DOMAIN_TAG, &record_hash.unwrap_or(id));
        let successor = OnceLock::new();
        Self {
            index: 0,
            committee,
            first_height,
            record_hash,
            block_domain,
            start: None,
            first_record: None,
            successor,
        }
    }

    /// Returns its record if a handover has started it. Bundles carry that record.
    pub fn get_handover_record(&self) -> Option<&Arc<CommitteeRecord>> {
        self.start.as_ref().map(|(record, _)| record)
    }

    /// Returns the record that its bundles and handovers carry, unless every validator can derive it from genesis.
    pub fn get_carried_record(&self) -> Option<&Arc<CommitteeRecord>> {
        self.get_handover_record().or(self.first_record.as_ref())
    }

    /// Returns the handover that has started it.
    pub fn get_handover(&self) -> Option<&Handover> {
        self.start.as_ref().map(|(_, handover)| handover)
    }

    #[inline]
    pub fn get_successor(&self) -> Option<&Self> {
        self.successor.get().map(|term| &**term)
    }

    /// Iterates over this term and the known later ones of its generation.
    #[inline]
    pub fn iter_terms(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |term| term.get_successor())
    }

    #[inline]
    pub fn get_newest(&self) -> &Self {
        self.iter_terms().last().unwrap_or(self)
    }

    /// Returns the one of [`Self::iter_terms`] that signs the block at `height`.
    #[inline]
    pub fn find_by_height(&self, height: Height) -> &Self {
        self.iter_terms().take_while(|term| term.first_height <= height).last().unwrap_or(self)
    }

    /// Returns false if another thread has appended one first.
    pub(crate) fn append_successor(
        &self,
        network: &Network,
        handover: &Handover,
    ) -> Result<bool, ProofError> {
        handover.verify_contents(network.committee_size)?;
        let Handover { certificate, members } = handover;
        certificate.verify_signers(network, self)?;
        let previous = self.record_hash.unwrap_or(network.id);
        let record = CommitteeRecord::for_handover(previous, &certificate.header, members);
        let mut committee = Committee::from_members(members);
        // The address of a member that stays may have been edited in this copy of genesis.
        for (new, old) in committee.validators.iter_mut().zip(&self.committee.validators) {
            if new.public_key == old.public_key {
                new.address.clone_from(&old.address);
            }
        }
        let successor = Self {
            index: self.index + 1,
            committee,
            first_height: record.first_height,
            record_hash: Some(record.compute_hash()),
            block_domain: record.create_block_domain(),
            start: Some((Arc::new(record), handover.clone())),
            first_record: None,
            successor: OnceLock::new(),
        };
        Ok(self.successor.set(Arc::new(successor)).is_ok())
    }
}

impl Network {
    /// Returns the first term of `shard` in each generation, with the handovers in genesis that no restore has discarded.
    /// `first` is that of generation `first_generation`, and earlier generations repeat it.
    fn derive_terms(
        &self,
        shard: ShardId,
        first: Term,
        first_generation: usize,
    ) -> Result<Vec<Arc<Term>>, ProofError> {
        let mut terms = Vec::from_iter(std::iter::repeat_n(Arc::new(first), first_generation + 1));
        for generation in first_generation.. {
            let first = terms[generation].clone();
            for handover in &self.genesis.handovers {
                let header = &handover.certificate.header;
                if (header.shard, header.epoch.get_generation()) == (shard, generation)
                    && !self.is_discarded(header)
                {
                    first.get_newest().append_successor(self, handover)?;
                }
            }
            let Some(restore) = self.genesis.restores.get(generation) else { break };
            let last = first.get_newest();
            let record = CommitteeRecord {
                shard,
                committee: last.committee.clone(),
                first_height: restore.get_height(shard).saturating_add(1),
                previous: last.record_hash.unwrap_or(self.id),
                link: hash_value("mojave/manifest:", &restore.manifest),
            };
            let record_hash = (!restore.manifest.is_empty()).then(|| record.compute_hash());
            let first_record =
                self.is_added_shard(shard).then(|| Arc::new(record.clone().without_addresses()));
            let term = Term::create_first(record.committee, record.first_height, record_hash, self.id);
            terms.push(Arc::new(Term { first_record, ..term }));
        }
        Ok(terms)
    }

    pub(crate) fn derive_genesis_terms(&mut self) -> Result<(), ProofError> {
        for (shard, committee) in (0..).map(ShardId).zip(&self.genesis.committees) {
            let first = Term::create_first(committee.clone(), Height(1), None, self.id);
            self.terms.push(self.derive_terms(shard, first, 0)?);
        }
        Ok(())
    }

    /// Appends a shard that `link` has added in `generation`. Later restores must list it.
    pub fn push_shard(
        &mut self,
        committee: Committee,
        link: Digest,
        generation: usize,
    ) -> Result<(), ProofError> {
        let shard = ShardId(self.terms.len() as u16);
        let record = CommitteeRecord { shard, committee, first_height: Height(1), previous: self.id, link };
        let record_hash = Some(record.compute_hash());
        let first_record = Some(Arc::new(record.clone().without_addresses()));
        let first = Term::create_first(record.committee, record.first_height, record_hash, self.id);
        self.terms.push(self.derive_terms(shard, Term { first_record, ..first }, generation)?);
        Ok(())
    }

    /// Returns a copy in which `term` stays the newest one of `shard`, whatever this network learns later.
    pub fn pin_term(&self, shard: ShardId, term: &Term) -> Self {
        let mut network = self.clone();
        network.terms[shard.index()][self.get_generation()] =
            Arc::new(Term { successor: OnceLock::new(), ..term.clone() });
        network
    }

    /// Returns the first term of `generation`. Only restores without a manifest keep the domain of genesis, and none follows
    /// one with a manifest. So any generation beyond a known record is unknown.
    #[inline]
    pub fn find_first_term(&self, shard: ShardId, generation: usize) -> Result<&Term, ProofError> {
        let term = self.find_first_term_of_genesis(shard, generation)?;
        let is_known = generation <= self.get_generation() || term.get_successor().is_none();
        is_known.then_some(term).ok_or(ProofError::UnknownCommittee(generation))
    }

    /// Like [`Self::find_first_term`], but the result does not depend on the known handovers. It decides an item's validity.
    #[inline]
    pub(crate) fn find_first_term_of_genesis(
        &self,
        shard: ShardId,
        generation: usize,
    ) -> Result<&Term, ProofError> {
        let terms = self.terms.get(shard.index()).ok_or(ProofError::UnknownShard(shard))?;
        let newest = terms.last().filter(|term| term.record_hash.is_none());
        terms.get(generation).or(newest).map(|term| &**term).ok_or(ProofError::UnknownCommittee(generation))
    }

    /// Returns the committee with which `shard` began, before any handover or restore.
    pub fn get_first_committee(&self, shard: ShardId) -> &Committee {
        &self.terms[shard.index()][0].committee
    }

    /// Returns the first term of the newest generation.
    #[inline]
    pub fn get_first_term(&self, shard: ShardId) -> &Term {
        &self.terms[shard.index()][self.get_generation()]
    }

    /// Returns the newest term that this process knows. Execution must not depend on it.
    #[inline]
    pub fn get_newest_term(&self, shard: ShardId) -> &Term {
        self.get_first_term(shard).get_newest()
    }

    /// Returns the known term that signs the block at `height` in the newest generation.
    #[inline]
    pub fn get_term(&self, shard: ShardId, height: Height) -> &Term {
        self.get_first_term(shard).find_by_height(height)
    }

    /// Returns the hash of the record of the newest committee of `shard`, if that has one.
    pub fn find_record_hash(&self, shard: ShardId) -> Option<Digest> {
        self.get_newest_term(shard).record_hash
    }

    /// Returns what the newest committee of `shard` signs its votes and derives its coin under.
    pub fn compute_consensus_id(&self, shard: ShardId) -> Digest {
        self.find_record_hash(shard).unwrap_or_else(|| self.compute_generation_id())
    }

    /// Returns the domain in which the newest committee of `shard` signs blocks.
    #[inline]
    pub fn get_block_domain(&self, shard: ShardId) -> &Domain {
        &self.get_newest_term(shard).block_domain
    }
}

#[cfg(test)]
mod tests;
