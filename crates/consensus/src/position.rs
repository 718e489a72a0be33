//! The committer's state between two blocks. It is a function of the decided sequence alone.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    CommitteeSize, Network, ProtocolVersion, Round, ValidatorIndex, ValidatorSet, decode, encode,
};

use crate::vertex::{Node, VertexId};

/// The floor trails the first undecided round by this many rounds. All validators must share it.
pub const GC_DEPTH: u64 = 48;
/// The score of one vertex that all committed children omit.
const MISS_UNIT: u32 = 1024;
/// Each round removes this fraction of a score.
const MISS_DECAY_ROUNDS: u32 = 64;

/// Precedes an encoded `Activation`. Protocol 1 without signals omits both, and starts with the round.
const ACTIVATION_MARKER: Round = Round::MAX;

/// The version of the commit rule, and the progress towards the next. Its encoding never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Activation {
    version: ProtocolVersion,
    /// Per author, the signal that counts, if it is above `version`.
    signals: BTreeMap<ValidatorIndex, ProtocolVersion>,
}

impl Activation {
    fn record_signal(&mut self, author: ValidatorIndex, version: ProtocolVersion) {
        if version > self.version {
            let signal = self.signals.entry(author).or_insert(version);
            *signal = version.max(*signal);
        }
    }

    /// Switches to the highest version that 2f+1 authors have signaled.
    fn apply_signals(&mut self, size: CommitteeSize) {
        let mut versions: Vec<_> = self.signals.values().copied().collect();
        versions.sort_unstable();
        if let Some(&version) = versions.iter().nth_back(size.quorum() - 1) {
            self.version = version;
            self.signals.retain(|_, signal| *signal > version);
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Position {
    activation: Activation,
    /// The first round with an undecided slot.
    pub round: Round,
    /// Vertices below this round are never committed.
    pub floor: Round,
    /// Per author, a decaying sum of missed links.
    miss_scores: Vec<u32>,
    /// The committed authors of each round from the floor on.
    committed: BTreeMap<Round, ValidatorSet>,
    /// The strong links of the committed vertices of each unscored round. They are kept here, because after a
    /// state sync a block can close before the vertices of earlier blocks are held again.
    unscored_links: BTreeMap<Round, Vec<ValidatorSet>>,
}

/// Returns the position before the first commit of a generation.
pub fn encode_first_position(network: &Network) -> Vec<u8> {
    encode(&Position::create_genesis(network.committee_size, network.genesis.protocol_version))
}

/// Returns the first undecided round of a `Commit::position`, or 0 if this release does not support its version.
pub fn decode_position_round(position: &[u8]) -> Round {
    Position::decode_supported(position).map_or(Round(0), |position| position.round)
}

/// Returns the lowest round that a commit after `position` can concern.
pub fn decode_position_floor(position: &[u8]) -> Round {
    Position::decode_supported(position).map_or(Round(0), |position| position.floor)
}

impl BorshSerialize for Position {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { activation, round, floor, miss_scores, committed, unscored_links } = self;
        if *activation != Activation::default() {
            (ACTIVATION_MARKER, activation).serialize(writer)?;
        }
        (round, floor, miss_scores, committed, unscored_links).serialize(writer)
    }
}

impl BorshDeserialize for Position {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (activation, round) = match Round::deserialize_reader(reader)? {
            ACTIVATION_MARKER => BorshDeserialize::deserialize_reader(reader)?,
            round => (Activation::default(), round),
        };
        let (floor, miss_scores, committed, unscored_links) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { activation, round, floor, miss_scores, committed, unscored_links })
    }
}

impl Position {
    /// Decodes a `Commit::position`, or returns its version if this release does not support that.
    pub fn decode_supported(bytes: &[u8]) -> Result<Self, ProtocolVersion> {
        match <(Round, ProtocolVersion)>::deserialize(&mut &*bytes) {
            Ok((ACTIVATION_MARKER, version)) if version.find_config().is_none() => Err(version),
            // A position comes from certified state, so one that does not decode is a bug of this program.
            _ => Ok(decode(bytes).expect("position must be the Commit::position of a block")),
        }
    }

    /// Returns the version whose rules decide the next block.
    pub fn version(&self) -> ProtocolVersion {
        self.activation.version
    }

    pub fn create_genesis(size: CommitteeSize, version: ProtocolVersion) -> Self {
        Self {
            activation: Activation { version, signals: BTreeMap::new() },
            round: Round(1),
            floor: Round(1),
            miss_scores: vec![0; size.0],
            committed: BTreeMap::new(),
            unscored_links: BTreeMap::new(),
        }
    }

    pub fn get_committed_authors(&self, round: Round) -> ValidatorSet {
        self.committed.get(&round).copied().unwrap_or_default()
    }

    pub fn is_committed(&self, id: VertexId) -> bool {
        self.get_committed_authors(id.round).contains(id.author)
    }

    pub fn mark_committed(&mut self, node: &Node) {
        let id = node.id();
        self.update_signal(id, node.vertex().protocol_version);
        self.committed.entry(id.round).or_default().insert(id.author);
        if id.round >= self.get_first_unscored_round() {
            self.unscored_links.entry(id.round).or_default().push(node.parent_set);
        }
    }

    fn update_signal(&mut self, id: VertexId, version: ProtocolVersion) {
        if self.version().find_config().is_some_and(|config| config.replaces_version_signals) {
            // A vertex can be committed after a newer one of its author.
            if self.committed.range(id.round..).any(|(_, authors)| authors.contains(id.author)) {
                return;
            }
            self.activation.signals.remove(&id.author);
        }
        self.activation.record_signal(id.author, version);
    }

    /// A round is scored two rounds late, when nearly all of its vertices are committed. Round 1 has no links.
    fn get_first_unscored_round(&self) -> Round {
        (self.round - 1).max(Round(2))
    }

    /// Moves the decision to `next_round`, scores the rounds that it passes, raises the floor and counts the signals.
    pub fn advance_round(&mut self, size: CommitteeSize, next_round: Round, gc_depth: u64) {
        for round in self.get_first_unscored_round().iter_until(next_round - 1) {
            let parent_sets = self.unscored_links.remove(&round).unwrap_or_default();
            self.score_links(size, &parent_sets);
        }
        self.activation.apply_signals(size);
        self.round = next_round;
        self.floor = self.floor.max(next_round.saturating_sub(gc_depth));
        self.committed = self.committed.split_off(&self.floor);
    }

    /// Scores one round, given the strong links of each of its committed vertices.
    fn score_links(&mut self, size: CommitteeSize, parent_sets: &[ValidatorSet]) {
        for (author, score) in size.members().iter().zip(&mut self.miss_scores) {
            let miss_count = parent_sets.iter().filter(|parents| !parents.contains(author)).count();
            *score -= *score / MISS_DECAY_ROUNDS;
            // Byzantine children alone cannot raise a score.
            if miss_count > size.max_faulty() {
                *score += MISS_UNIT * miss_count as u32 / parent_sets.len() as u32;
            }
        }
    }

    /// Scores a skipped slot at once. 2f+1 children omit its vertex, but their round is scored only later.
    pub fn score_skipped_slot(&mut self, author: ValidatorIndex) {
        self.miss_scores[author.index()] += MISS_UNIT;
    }

    /// Returns the authors whose score is close to the (f+1)-th best. There are at least f+1.
    pub fn compute_eligible(&self, size: CommitteeSize) -> ValidatorSet {
        let mut sorted = self.miss_scores.clone();
        sorted.sort_unstable();
        let limit = 2 * sorted[size.max_faulty()] + MISS_UNIT / 2;
        size.members().iter().filter(|author| self.miss_scores[author.index()] <= limit).collect()
    }
}
