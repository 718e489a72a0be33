//! Messages within one committee, and their limits.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{CommitteeSize, Lane, Micros, Round};

use crate::batch::Batch;
use crate::vertex::{MAX_ROUND, Proposal, VertexId, Votes};

pub(crate) const MAX_VERTICES_PER_FETCH: usize = 64;
pub(crate) const MAX_BATCHES_PER_FETCH: usize = 16;
pub(crate) const MAX_PROPOSALS_PER_EVIDENCE: usize = 1024;
pub(crate) const MAX_VOTES_PER_EVIDENCE: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// A batch of the sender, ahead of the proposal that names it.
    Batch(Batch),
    /// The sender's own proposal. A repetition asks for the receiver's vote again.
    Proposal(Arc<Proposal>),
    /// The sender's own votes.
    Votes(Arc<Votes>),
    /// Asks for these vertices and their certificates.
    FetchVertices(Vec<VertexId>),
    /// The reply to `FetchVertices`.
    Vertices(Evidence),
    /// Asks for the vertices from `first_round` on, and for the certificates of the newest ones.
    FetchRounds {
        first_round: Round,
    },
    /// The reply to `FetchRounds`.
    Rounds {
        evidence: Evidence,
        progress: Progress,
    },
    /// Asks for batches. `is_bulk` selects the lane of the replies.
    FetchBatches {
        digests: Vec<Digest>,
        is_bulk: bool,
    },
    FetchedBatch {
        batch: Batch,
        is_bulk: bool,
    },
    /// Sent by a validator that is stalled, that has become idle, or that cannot serve a request.
    Progress {
        progress: Progress,
        needs_reply: bool,
    },
    /// Sent at every start.
    FenceQuery {
        nonce: [u8; 16],
    },
    /// The querier's newest signature, and each validator's signature of the highest round.
    FenceReply {
        nonce: [u8; 16],
        votes: Vec<Arc<Votes>>,
        progress: Progress,
    },
    /// Measures the round trip. `sent_at` is the sender's time, which the `Pong` repeats.
    Ping {
        sent_at: Micros,
    },
    Pong {
        sent_at: Micros,
    },
    /// Asks for the batches of a vertex that the sender lacks too, except `held_digests`. Without a reply it sends
    /// `FetchBatches` once it has the vertex, so a peer of wire version 2 may ignore this.
    FetchVertexBatches {
        id: VertexId,
        held_digests: Vec<Digest>,
    },
    /// Asks for `Clock`. From wire version 4.
    ClockQuery,
    /// The timestamp that the sender would sign now. From wire version 4.
    Clock {
        time_ms: u64,
    },
}

/// Signed statements that anyone may forward. 2f+1 votes or f+1 strong links prove a vertex certified.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub proposals: Vec<Arc<Proposal>>,
    pub votes: Vec<Arc<Votes>>,
}

/// A validator's unproven claims about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The highest round in which it has proposed or holds a vertex with its causal history.
    pub round: Round,
    /// It needs the committee to propose up to this round.
    pub required_round: Round,
    /// Its first undecided round after its newest commit.
    pub commit_round: Round,
    /// Its log is incomplete below this round.
    pub oldest_round: Round,
}

impl Evidence {
    fn is_well_formed(&self, size: CommitteeSize) -> bool {
        self.proposals.len() <= MAX_PROPOSALS_PER_EVIDENCE
            && self.votes.len() <= MAX_VOTES_PER_EVIDENCE
            && self.proposals.iter().all(|proposal| proposal.vertex.is_well_formed(size))
            && self.votes.iter().all(|votes| votes.is_well_formed(size))
    }
}

impl Progress {
    fn is_well_formed(&self) -> bool {
        self.round.max(self.required_round).max(self.commit_round).max(self.oldest_round) <= MAX_ROUND
    }
}

impl Message {
    pub fn lane(&self) -> Lane {
        match self {
            Self::Rounds { .. } | Self::FetchedBatch { is_bulk: true, .. } => Lane::Bulk,
            Self::Batch(_) | Self::Proposal(_) | Self::Vertices(_) | Self::FetchedBatch { .. } => Lane::Data,
            Self::Votes(_)
            | Self::FetchVertices(_)
            | Self::FetchRounds { .. }
            | Self::FetchBatches { .. }
            | Self::FetchVertexBatches { .. }
            | Self::Progress { .. }
            | Self::FenceQuery { .. }
            | Self::ClockQuery
            | Self::Clock { .. }
            | Self::Ping { .. }
            | Self::Pong { .. }
            | Self::FenceReply { .. } => Lane::Control,
        }
    }

    /// Checks every limit and index, but no signature. An honest validator's messages always pass.
    pub(crate) fn is_well_formed(&self, size: CommitteeSize) -> bool {
        match self {
            Self::Batch(_)
            | Self::FetchedBatch { .. }
            | Self::ClockQuery
            | Self::Clock { .. }
            | Self::Ping { .. }
            | Self::Pong { .. }
            | Self::FenceQuery { .. } => true,
            Self::Proposal(proposal) => proposal.vertex.is_well_formed(size),
            Self::Votes(votes) => votes.is_well_formed(size),
            Self::FetchVertices(ids) => {
                ids.len() <= MAX_VERTICES_PER_FETCH && ids.iter().all(|id| id.is_well_formed(size))
            }
            Self::Vertices(evidence) => evidence.is_well_formed(size),
            Self::FetchRounds { first_round } => *first_round <= MAX_ROUND,
            Self::Rounds { evidence, progress } => evidence.is_well_formed(size) && progress.is_well_formed(),
            Self::FetchBatches { digests, .. } => digests.len() <= MAX_BATCHES_PER_FETCH,
            Self::FetchVertexBatches { id, held_digests } => {
                id.is_well_formed(size) && held_digests.len() <= MAX_BATCHES_PER_FETCH
            }
            Self::Progress { progress, .. } => progress.is_well_formed(),
            Self::FenceReply { votes, progress, .. } => {
                votes.len() <= size.0 + 1
                    && votes.iter().all(|votes| votes.is_well_formed(size))
                    && progress.is_well_formed()
            }
        }
    }
}
