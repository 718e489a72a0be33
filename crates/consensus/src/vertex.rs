//! Vertices, votes, their signatures and their stateless validity.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::coin::CoinShare;
use mojave_crypto::{Digest, Domain, SecretKey, Signature};
use mojave_types::{
    CommitteeSize, Network, ProtocolVersion, Round, ShardId, ValidatorId, ValidatorIndex, ValidatorSet,
    hash_value,
};

pub const MAX_BATCHES_PER_VERTEX: usize = 8;
pub(crate) const MAX_WEAK_LINKS: usize = 32;
/// A weak link reaches back at most this many rounds, which is less than the garbage collection depth.
pub(crate) const MAX_WEAK_LINK_AGE: u64 = 32;
pub(crate) const MAX_VOTES_PER_BALLOT: usize = 64;
/// Messages above this round are malformed, so arithmetic on rounds cannot overflow.
pub(crate) const MAX_ROUND: Round = Round(1 << 43);

/// Names at most one certified vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VertexId {
    pub round: Round,
    pub author: ValidatorIndex,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct VertexRef {
    pub id: VertexId,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vertex {
    pub id: VertexId,
    /// The strong links: at least 2f+1 certified vertices of the previous round, by ascending author.
    pub parents: Vec<(ValidatorIndex, Digest)>,
    /// Certified vertices of older rounds.
    pub weak_links: Vec<VertexRef>,
    /// The author has not voted for the vertices of these authors in the previous round, and never will.
    pub abstentions: ValidatorSet,
    pub batches: Vec<Digest>,
    pub timestamp_ms: u64,
    /// The author has payload that this vertex does not carry, so the committee should run another round.
    pub has_pending_payload: bool,
    /// The active version of the author's execution. Any value is valid, also one that this release does not support.
    pub protocol_version: ProtocolVersion,
    /// The author's share of the coin of this round. `CoinShare::default()`, a missing share, is invalid.
    pub coin_share: CoinShare,
}

/// In the flags of an encoded vertex. Protocol 1 is implied, so its vertices have a `bool` in that byte.
const PENDING_PAYLOAD_FLAG: u8 = 1;
const VERSION_FLAG: u8 = 2;

impl BorshSerialize for Vertex {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            id,
            parents,
            weak_links,
            abstentions,
            batches,
            timestamp_ms,
            has_pending_payload,
            protocol_version,
            coin_share,
        } = self;
        (id, parents, weak_links, abstentions, batches, timestamp_ms).serialize(writer)?;
        let flags = if *has_pending_payload { PENDING_PAYLOAD_FLAG } else { 0 };
        match *protocol_version {
            ProtocolVersion::V1 => flags.serialize(writer)?,
            version => (flags | VERSION_FLAG, version).serialize(writer)?,
        }
        coin_share.serialize(writer)
    }
}

impl BorshDeserialize for Vertex {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, parents, weak_links, abstentions, batches, timestamp_ms) =
            BorshDeserialize::deserialize_reader(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        let version = match flags & !PENDING_PAYLOAD_FLAG {
            0 => Some(ProtocolVersion::V1),
            VERSION_FLAG => Some(ProtocolVersion::deserialize_reader(reader)?)
                .filter(|version| *version != ProtocolVersion::V1),
            _ => None,
        };
        let Some(protocol_version) = version else {
            let message =
                format!("the flags of a vertex must be at most 3, and at most 1 for protocol 1, got {flags}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        };
        let has_pending_payload = flags & PENDING_PAYLOAD_FLAG != 0;
        let coin_share = CoinShare::deserialize_reader(reader)?;
        Ok(Self {
            id,
            parents,
            weak_links,
            abstentions,
            batches,
            timestamp_ms,
            has_pending_payload,
            protocol_version,
            coin_share,
        })
    }
}

/// A vertex with its author's vote: `sequence` and `signature` are those of a [`Votes`] for this vertex alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub vertex: Vertex,
    pub sequence: u64,
    pub signature: Signature,
}

/// A ballot: one signature over a validator's votes for several vertices.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Votes {
    pub voter: ValidatorIndex,
    /// Grows with each signature of `voter`. It reveals a log that was rolled back.
    pub sequence: u64,
    pub references: Vec<VertexRef>,
    pub signature: Signature,
}

impl VertexId {
    /// Returns the smallest id of `round`.
    pub(crate) fn first_of(round: Round) -> Self {
        Self { round, author: ValidatorIndex(0) }
    }

    pub(crate) fn is_well_formed(self, size: CommitteeSize) -> bool {
        (Round(1)..=MAX_ROUND).contains(&self.round) && self.author.index() < size.0
    }
}

impl Vertex {
    pub fn compute_reference(&self) -> VertexRef {
        VertexRef { id: self.id, digest: hash_value("mojave/vertex:", self) }
    }

    pub(crate) fn iter_strong_links(&self) -> impl Iterator<Item = VertexRef> {
        let round = self.id.round.saturating_sub(1);
        self.parents.iter().map(move |&(author, digest)| VertexRef { id: VertexId { round, author }, digest })
    }

    pub(crate) fn iter_links(&self) -> impl Iterator<Item = VertexRef> {
        self.iter_strong_links().chain(self.weak_links.iter().copied())
    }

    pub(crate) fn is_well_formed(&self, size: CommitteeSize) -> bool {
        let round = self.id.round;
        let is_weak_link_valid = |link: &VertexRef| {
            link.id.is_well_formed(size)
                && (2..=MAX_WEAK_LINK_AGE).contains(&round.count_since(link.id.round))
        };
        // Round 1 has no parents, so it has no ledger time and carries no payload.
        let has_valid_parents = match round {
            Round(1) => self.parents.is_empty() && self.batches.is_empty(),
            _ => self.parents.len() >= size.quorum(),
        };
        self.id.is_well_formed(size)
            && has_valid_parents
            && self.parents.is_sorted_by(|left, right| left.0 < right.0)
            && self.parents.iter().all(|parent| parent.0.index() < size.0)
            && self.abstentions.is_subset(size.members())
            && self.weak_links.len() <= MAX_WEAK_LINKS
            && self.weak_links.iter().all(is_weak_link_valid)
            && self.batches.len() <= MAX_BATCHES_PER_VERTEX
            && self.coin_share != CoinShare::default()
    }
}

impl Votes {
    pub(crate) fn create_domain(network: &Network, shard: ShardId) -> Domain {
        Domain::new("mojave/vote", &network.compute_consensus_id(shard))
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        hash_value("mojave/votes:", &(self.sequence, &self.references))
    }

    pub(crate) fn get_highest_round(&self) -> Round {
        self.references.iter().map(|reference| reference.id.round).max().unwrap_or(Round(0))
    }

    pub(crate) fn is_well_formed(&self, size: CommitteeSize) -> bool {
        self.voter.index() < size.0
            && (1..=MAX_VOTES_PER_BALLOT).contains(&self.references.len())
            && self.references.iter().all(|reference| reference.id.is_well_formed(size))
    }
}

/// Signs votes and proposals. Genesis forbids one key in two committees, so the key implies the shard.
#[derive(Clone, Debug)]
pub struct Signer {
    index: ValidatorIndex,
    key: SecretKey,
    domain: Domain,
}

impl Signer {
    pub fn new(network: &Network, id: ValidatorId, key: SecretKey) -> Self {
        Self { index: id.index, key, domain: Votes::create_domain(network, id.shard) }
    }

    pub fn sign_votes(&self, references: Vec<VertexRef>, sequence: u64) -> Votes {
        let mut votes = Votes { voter: self.index, sequence, references, signature: Signature([0; 64]) };
        votes.signature = self.key.sign(&self.domain, &votes.compute_digest());
        votes
    }

    pub fn sign_vertex(&self, vertex: Vertex, sequence: u64) -> Proposal {
        let signature = self.sign_votes(vec![vertex.compute_reference()], sequence).signature;
        Proposal { vertex, sequence, signature }
    }
}

/// A well-formed proposal with the values derived from it.
#[derive(Debug)]
pub(crate) struct Node {
    pub proposal: Arc<Proposal>,
    pub reference: VertexRef,
    pub parent_set: ValidatorSet,
    pub author_vote: Arc<Votes>,
}

impl Node {
    pub fn new(proposal: Arc<Proposal>) -> Arc<Self> {
        let Proposal { vertex, sequence, signature } = &*proposal;
        let reference = vertex.compute_reference();
        let author_vote = Arc::new(Votes {
            voter: vertex.id.author,
            sequence: *sequence,
            references: vec![reference],
            signature: *signature,
        });
        let parent_set = vertex.parents.iter().map(|parent| parent.0).collect();
        Arc::new(Self { proposal, reference, parent_set, author_vote })
    }

    pub fn id(&self) -> VertexId {
        self.reference.id
    }

    pub fn vertex(&self) -> &Vertex {
        &self.proposal.vertex
    }
}
