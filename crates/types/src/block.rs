//! Block headers, certificates and the proof of an outcome.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{BatchVerifier, Digest, Domain, MerklePath, MerkleTree, Signature, hash_leaf};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    Committee, CommitteeRecord, Entry, Epoch, HeaderPath, Height, Network, ShardEvent, ShardId, Term,
    ValidatorIndex, ValidatorSet, encode, hash_value,
};

/// A quantity of money and tickets. Cumulative flows wrap around.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Value {
    pub money: u64,
    pub tickets: u64,
}

impl Value {
    pub fn wrapping_add(self, other: Self) -> Self {
        Self {
            money: self.money.wrapping_add(other.money),
            tickets: self.tickets.wrapping_add(other.tickets),
        }
    }

    pub fn wrapping_sub(self, other: Self) -> Self {
        Self {
            money: self.money.wrapping_sub(other.money),
            tickets: self.tickets.wrapping_sub(other.tickets),
        }
    }
}

/// A shard's books. On any consistent cut, the sum over shards of `held + parked + sent - received` is the
/// genesis supply of money, and the sum of `issued_tickets` for tickets.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Totals {
    /// In active buckets. Unsold, redeemed and void tickets count.
    pub held: Value,
    /// In receipts that wait for a bucket's handoff.
    pub parked: Value,
    /// Put on channels since genesis, in receipts and handoffs.
    pub sent: Value,
    /// Taken from channels since genesis.
    pub received: Value,
    /// Issued on this shard, genesis included.
    pub issued_tickets: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockHeader {
    pub shard: ShardId,
    pub height: Height,
    /// The hash of the previous header. It is the network id at height 1.
    pub parent: Digest,
    pub epoch: Epoch,
    pub ledger_time_ms: u64,
    /// The validators that consensus currently finds reliable. Clients and relayers prefer them.
    pub eligible: ValidatorSet,
    /// The Merkle root of the encoded entries.
    pub entries_root: Digest,
    /// The Merkle root of one encoded `ChannelState` per shard, in shard order.
    pub channels_root: Digest,
    /// The result of [`hash_events`].
    pub events_hash: Digest,
    pub write_set_hash: Digest,
    pub totals: Totals,
}

impl BlockHeader {
    /// Returns the hash that validators sign.
    pub fn compute_hash(&self) -> Digest {
        hash_value("mojave/header:", self)
    }
}

pub fn hash_events(events: &[ShardEvent]) -> Digest {
    hash_value("mojave/events:", events)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("shard {0} is not in genesis")]
    UnknownShard(ShardId),
    #[error("a certificate needs exactly {expected} signatures of distinct committee members, got {actual}")]
    WrongSigners { expected: usize, actual: usize },
    #[error("a signature in the certificate is invalid")]
    BadSignature,
    #[error("a header does not match the parent hash of its successor")]
    BrokenChain,
    #[error("the contents do not match the certified header")]
    WrongContents,
    #[error("a restore of the network has discarded the block")]
    Discarded,
    /// A proof does not name its network, so the message must not advise trusting its sender's genesis.
    #[error(
        "the block is from restore {0} of this or another network, and this genesis.json has no such manifest. Never take \
         a genesis.json from the proof's sender: a newer one comes from this network's operator, and has the same network id"
    )]
    UnknownCommittee(usize),
    #[error(
        "the block precedes a restore, so its proof needs a path to the headers that the newest restore has kept"
    )]
    MissingPath,
    #[error("the block is dated after the handover that has retired its signers")]
    RetiredCommittee,
}

/// The most `Certificate::descendants` that a validator creates, or accepts from a peer. Verification itself has no
/// limit, so that stored proofs and archived blocks stay valid.
pub const MAX_CERTIFICATE_DESCENDANTS: usize = 256;

/// 2f+1 signatures that certify `header`, directly or through a descendant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certificate {
    pub header: BlockHeader,
    /// The consecutive headers after `header`, up to the signed one. It is empty if `header` itself is signed.
    pub descendants: Vec<BlockHeader>,
    pub signers: ValidatorSet,
    /// One signature per signer, in ascending order of index.
    pub signatures: Vec<Signature>,
}

fn borrow_signers(term: &Term) -> (&Committee, Cow<'_, Domain>) {
    (&term.committee, Cow::Borrowed(&term.block_domain))
}

impl Certificate {
    /// Returns the generation of the committee that must have signed it.
    pub fn get_signing_generation(&self) -> usize {
        self.header.epoch.max(self.descendants.last().unwrap_or(&self.header).epoch).get_generation()
    }

    /// Returns the known committee that must have signed it.
    #[inline]
    pub fn find_term<'a>(&self, network: &'a Network) -> Result<&'a Term, ProofError> {
        // Retired keys can sign a descendant with a lower height.
        let height = self.header.height.max(self.descendants.last().unwrap_or(&self.header).height);
        Ok(network.find_first_term(self.header.shard, self.get_signing_generation())?.find_by_height(height))
    }

    /// Checks everything but the signatures, which it adds to `verifier`. On an error it adds none.
    pub fn prepare_verification<'a>(
        &self,
        network: &'a Network,
        verifier: &mut BatchVerifier<'a>,
    ) -> Result<(), ProofError> {
        let term = self.find_term(network);
        if let Some(handover) = term.ok().and_then(|term| term.get_successor()?.get_handover())
            && self.header.ledger_time_ms > handover.certificate.header.ledger_time_ms
        {
            return Err(ProofError::RetiredCommittee);
        }
        self.prepare_signatures(network, term.map(borrow_signers), verifier)
    }

    /// Like [`Self::prepare_verification`], for the committee of `record`, or else the first one of the generation. The result
    /// does not depend on the handovers that `network` knows.
    pub(crate) fn prepare_under_record<'a>(
        &self,
        network: &'a Network,
        record: Option<&CommitteeRecord>,
        verifier: &mut BatchVerifier<'a>,
    ) -> Result<(), ProofError> {
        let signers = match record {
            Some(record) => Ok((&record.committee, Cow::Owned(record.create_block_domain()))),
            // Validators learn of an added shard at different times.
            None if network.is_added_shard(self.header.shard) => {
                Err(ProofError::UnknownShard(self.header.shard))
            }
            None => network
                .find_first_term_of_genesis(self.header.shard, self.get_signing_generation())
                .map(borrow_signers),
        };
        self.prepare_signatures(network, signers, verifier)
    }

    /// Like [`Self::verify`], for the committee of `term` and without randomness.
    pub(crate) fn verify_signers(&self, network: &Network, term: &Term) -> Result<(), ProofError> {
        let mut verifier = BatchVerifier::default();
        self.prepare_signatures(network, Ok(borrow_signers(term)), &mut verifier)?;
        let is_valid = self.count_signatures_of(&term.committee, &[&term.block_domain]) >= verifier.len();
        is_valid.then_some(()).ok_or(ProofError::BadSignature)
    }

    fn prepare_signatures<'a>(
        &self,
        network: &Network,
        signers: Result<(&Committee, Cow<'a, Domain>), ProofError>,
        verifier: &mut BatchVerifier<'a>,
    ) -> Result<(), ProofError> {
        let shard = self.header.shard;
        if network.is_discarded(&self.header) {
            return Err(ProofError::Discarded);
        }
        let generation = self.header.epoch.get_generation();
        // The check above has compared the header with that hash.
        if self.descendants.is_empty()
            && network.find_uncertified_hash(shard, self.header.height, generation).is_some()
        {
            return Ok(());
        }
        let (committee, domain) = signers?;
        let expected = network.committee_size.quorum();
        if self.signatures.len() != expected
            || committee.validators.len() != network.committee_size.0
            || self.signers.len() != expected
            || !self.signers.is_subset(network.committee_size.members())
        {
            return Err(ProofError::WrongSigners {
                expected,
                actual: self.signers.len().min(self.signatures.len()),
            });
        }
        let mut hash = self.header.compute_hash();
        for descendant in &self.descendants {
            if descendant.parent != hash {
                return Err(ProofError::BrokenChain);
            }
            hash = descendant.compute_hash();
        }
        for (signer, signature) in self.signers.iter().zip(&self.signatures) {
            verifier.push_in_domain(
                &committee.validators[signer.index()].public_key,
                domain.clone(),
                hash,
                signature,
            );
        }
        Ok(())
    }

    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        let mut verifier = BatchVerifier::default();
        self.prepare_verification(network, &mut verifier)?;
        match self.get_signing_generation() {
            _ if verifier.verify_all(rng) => Ok(()),
            generation if generation > network.get_generation() => {
                Err(ProofError::UnknownCommittee(generation))
            }
            _ => Err(ProofError::BadSignature),
        }
    }

    /// Returns how many of its signers have signed its last header in one of `domains`. It checks nothing else.
    pub fn count_valid_signatures(&self, network: &Network, domains: &[&Domain]) -> usize {
        self.find_term(network).map_or(0, |term| self.count_signatures_of(&term.committee, domains))
    }

    fn count_signatures_of(&self, committee: &Committee, domains: &[&Domain]) -> usize {
        let hash = self.descendants.last().unwrap_or(&self.header).compute_hash();
        let is_valid = |(index, signature): &(ValidatorIndex, &Signature)| {
            committee.validators.get(index.index()).is_some_and(|info| {
                domains.iter().any(|domain| info.public_key.verify(domain, &hash, signature))
            })
        };
        self.signers.iter().zip(&self.signatures).filter(is_valid).count()
    }
}

/// A certificate in which any signature may be in `Network::prepare_domain`. Validators give those by the same rules as block
/// signatures, so its headers are final. But no client or other shard accepts it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PreparedCertificate(pub Certificate);

impl PreparedCertificate {
    /// Iterates over its headers in ascending order. The last one is signed.
    pub fn iter_headers(&self) -> impl DoubleEndedIterator<Item = &BlockHeader> {
        std::iter::once(&self.0.header).chain(&self.0.descendants)
    }

    pub fn get_signed_header(&self) -> &BlockHeader {
        self.0.descendants.last().unwrap_or(&self.0.header)
    }

    /// Returns whether its headers are a chain whose end 2f+1 validators have signed.
    pub fn is_valid(&self, network: &Network) -> bool {
        let block_domain = self.0.find_term(network).ok().map(|term| &term.block_domain);
        let domains = Vec::from_iter(block_domain.into_iter().chain([&network.prepare_domain]));
        self.iter_headers()
            .zip(&self.0.descendants)
            .all(|(header, child)| child.parent == header.compute_hash())
            && self.0.count_valid_signatures(network, &domains) >= network.committee_size.quorum()
    }
}

/// An entry with its position in a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProvenEntry {
    pub entry: Entry,
    pub path: MerklePath,
}

impl ProvenEntry {
    pub fn verify(&self, header: &BlockHeader) -> Result<(), ProofError> {
        let is_included = self.path.verify(hash_leaf(&encode(&self.entry)), &header.entries_root);
        is_included.then_some(()).ok_or(ProofError::WrongContents)
    }
}

/// A certified outcome. It verifies offline against genesis, and after a restore with a [`HeaderPath`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OutcomeProof {
    pub certificate: Certificate,
    pub proven: ProvenEntry,
}

impl OutcomeProof {
    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        self.verify_with_path(network, None, rng)
    }

    /// `path` is needed if [`Self::verify`] returns [`ProofError::MissingPath`].
    pub fn verify_with_path(
        &self,
        network: &Network,
        path: Option<&HeaderPath>,
        rng: &mut impl CryptoRng,
    ) -> Result<(), ProofError> {
        self.proven.verify(&self.certificate.header)?;
        self.certificate.verify(network, rng)?;
        network.verify_kept(&self.certificate.header, path)
    }
}

/// A whole block, as indexers, auditors and the checker read it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CertifiedBlock {
    pub certificate: Certificate,
    pub events: Vec<ShardEvent>,
    pub entries: Vec<Entry>,
}

impl CertifiedBlock {
    pub fn verify(&self, network: &Network, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        self.verify_contents()?;
        self.certificate.verify(network, rng)
    }

    /// Checks the entries and events against the header, which the caller must authenticate.
    pub fn verify_contents(&self) -> Result<(), ProofError> {
        let header = &self.certificate.header;
        let leaves = self.entries.iter().map(|entry| hash_leaf(&encode(entry))).collect();
        if MerkleTree::new(leaves).root() != header.entries_root
            || hash_events(&self.events) != header.events_hash
        {
            return Err(ProofError::WrongContents);
        }
        Ok(())
    }
}
