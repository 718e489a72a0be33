//! Which authors are worth a grace period.
//!
//! An author that is late in every round, but within the grace period, never misses a link. It would stay
//! eligible and slow down every round. So validators stop waiting for it, and its misses make it ineligible.

use mojave_types::{CommitteeSize, Micros, ValidatorIndex, ValidatorSet};

/// The moving average covers about this many vertices of one author.
const AVERAGED_VERTEX_COUNT: u64 = 32;

/// Per author, the average time by which its certificates trail the quorum of their round.
pub(crate) struct Lateness(Vec<Micros>);

impl Lateness {
    pub fn new(size: CommitteeSize) -> Self {
        Self(vec![0; size.0])
    }

    pub fn record_sample(&mut self, author: ValidatorIndex, sample: Micros) {
        let average = &mut self.0[author.index()];
        *average = *average - *average / AVERAGED_VERTEX_COUNT + sample / AVERAGED_VERTEX_COUNT;
    }

    /// Returns the authors that use at most a fifth of `grace` on average.
    pub fn list_punctual(&self, grace: Micros) -> ValidatorSet {
        let authors = ValidatorSet::full(self.0.len()).iter();
        authors.filter(|author| self.0[author.index()] <= grace / 5).collect()
    }
}
