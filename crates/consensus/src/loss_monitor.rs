//! Estimates how often packet loss stalls a proposal, and decides whether proposals need a second copy.
//!
//! A stall delays a certificate only if it hits more voters than the quorum can spare. The copy doubles the
//! traffic of a proposal, so it is sent only while that is likely. See `journal/consensus-latency.md`.

use mojave_types::{CommitteeSize, Micros, Round, ValidatorIndex};

/// The weight of one proposal in the moving average of stalls.
const SAMPLE_WEIGHT: f64 = 1.0 / 512.0;
/// Copies are sent while more than this fraction of the rounds would have a delayed certificate without them.
const MAX_DELAYED_ROUND_FRACTION: f64 = 0.02;
/// A peer counts as a voter for this many rounds after its newest vote.
const VOTER_LIFETIME_ROUNDS: Round = 8;
/// A shorter lateness is scheduling noise.
const MIN_STALL: Micros = 10_000;

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The newest proposal that came on the primary lane.
    proposal_round: Round,
    /// When f+1 votes for a newer proposal had arrived.
    overdue_since: Option<Micros>,
    vote_round: Option<Round>,
}

pub(crate) struct LossMonitor {
    size: CommitteeSize,
    peers: Vec<Peer>,
    /// Measured on incoming proposals, and assumed for outgoing ones.
    stall_probability: f64,
}

impl LossMonitor {
    pub fn new(size: CommitteeSize) -> Self {
        Self { size, peers: vec![Peer::default(); size.0], stall_probability: 0.0 }
    }

    pub fn observe_votes(&mut self, voter: ValidatorIndex, quorum_round: Round) {
        self.peers[voter.index()].vote_round = Some(quorum_round);
    }

    /// Notes that f+1 validators have voted for the proposal of `author` in `round`.
    pub fn observe_weak_quorum(&mut self, author: ValidatorIndex, round: Round, now: Micros) {
        let peer = &mut self.peers[author.index()];
        if round > peer.proposal_round {
            peer.overdue_since.get_or_insert(now);
        }
    }

    /// Notes a proposal on the primary lane. Returns false if it is not the author's newest so far.
    pub fn observe_proposal(
        &mut self,
        author: ValidatorIndex,
        round: Round,
        round_trip: Micros,
        now: Micros,
    ) -> bool {
        let peer = &mut self.peers[author.index()];
        if round <= peer.proposal_round {
            return false;
        }
        peer.proposal_round = round;
        let lateness = peer.overdue_since.take().map_or(0, |since| now.saturating_sub(since));
        let has_stalled = lateness >= MIN_STALL.max(round_trip / 2);
        self.stall_probability += (f64::from(u8::from(has_stalled)) - self.stall_probability) * SAMPLE_WEIGHT;
        true
    }

    pub fn needs_copies(&self, quorum_round: Round) -> bool {
        let vote_rounds = self.peers.iter().filter_map(|peer| peer.vote_round);
        let voter_count = vote_rounds.filter(|round| round + VOTER_LIFETIME_ROUNDS >= quorum_round).count();
        // The author's own vote completes the quorum.
        let spare_count = (voter_count + 1).saturating_sub(self.size.quorum());
        let mean_stall_count = self.stall_probability * voter_count as f64;
        // The leading term of the Poisson probability of more than `spare_count` stalls.
        let delay_probability: f64 =
            (1..=spare_count + 1).map(|count| mean_stall_count / count as f64).product();
        delay_probability * self.size.0 as f64 > MAX_DELAYED_ROUND_FRACTION
    }
}
