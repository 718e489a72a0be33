//! The committer's state between two blocks. It is a function of the decided sequence alone.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{CommitteeSize, Round, ValidatorIndex, ValidatorSet};

use crate::vertex::VertexId;

/// The floor trails the first undecided round by this many rounds. All validators must share it.
pub const GC_DEPTH: u64 = 48;
/// The score of one vertex that all committed children omit.
const MISS_UNIT: u32 = 1024;
/// Each round removes this fraction of a score.
const MISS_DECAY_ROUNDS: u32 = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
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

impl Position {
    pub fn create_genesis(size: CommitteeSize) -> Self {
        Self {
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

    /// Commits the vertex `id`, whose strong links are `parents`.
    pub fn mark_committed(&mut self, id: VertexId, parents: ValidatorSet) {
        self.committed.entry(id.round).or_default().insert(id.author);
        if id.round >= self.get_first_unscored_round() {
            self.unscored_links.entry(id.round).or_default().push(parents);
        }
    }

    /// A round is scored two rounds late, when nearly all of its vertices are committed. Round 1 has no links.
    fn get_first_unscored_round(&self) -> Round {
        (self.round - 1).max(Round(2))
    }

    /// Moves the decision to `next_round`, scores the rounds that it passes, and raises the floor.
    pub fn advance_round(&mut self, size: CommitteeSize, next_round: Round, gc_depth: u64) {
        for round in self.get_first_unscored_round().iter_until(next_round - 1) {
            let parent_sets = self.unscored_links.remove(&round).unwrap_or_default();
            self.score_links(size, &parent_sets);
        }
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
