//! The answers to a `ReadFrom`, which serves a client that is too distant to read at the height of its probe.
//!
//! Each validator answers at a run of consecutive heights. Any certified height from the probe's on is linearizable,
//! so the read ends as soon as f+1 runs overlap. If they do not, the client asks for longer runs.

use std::collections::BTreeMap;

use mojave_crypto::Digest;
use mojave_types::{Answer, CommitteeSize, Height, ValidatorIndex, hash_value};

/// It bounds the memory per validator. At 20 blocks per second it covers 14 minutes between their arrival times.
const MAX_HEIGHT_COUNT: u32 = 1 << 14;

pub struct AnswerSeries {
    /// The length of the run to ask for.
    pub height_count: u32,
    /// The digests of each validator's answers at its `height_count` highest heights.
    digests: BTreeMap<ValidatorIndex, BTreeMap<Height, Digest>>,
}

impl AnswerSeries {
    pub fn new() -> Self {
        Self { height_count: 2, digests: BTreeMap::new() }
    }

    /// Returns the number of validators that have now sent `answers` at `height`.
    pub fn add_answers(&mut self, validator: ValidatorIndex, height: Height, answers: &[Answer]) -> usize {
        let digest = hash_value("mojave/answers:", answers);
        let digests = self.digests.entry(validator).or_default();
        digests.insert(height, digest);
        if digests.len() > self.height_count as usize {
            digests.pop_first();
        }
        self.digests.values().filter(|digests| digests.get(&height) == Some(&digest)).count()
    }

    /// Lengthens the run, unless too few validators have answered for its length to matter.
    pub fn handle_timeout(&mut self, size: CommitteeSize) {
        if self.digests.len() >= size.weak_quorum() {
            self.height_count = MAX_HEIGHT_COUNT.min(8 * self.height_count);
        }
    }
}
