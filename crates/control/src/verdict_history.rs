//! The newest plan verdicts.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{PlanRejection, PlanVerdict};

/// The most verdicts other than `Stale` that are kept for each of the planner and the operator.
pub const MAX_VERDICTS_PER_AUTHOR: usize = 32;
/// The most `Stale` verdicts that are kept for each of the planner and the operator.
pub const MAX_STALE_VERDICTS_PER_AUTHOR: usize = 8;

/// Verdicts, oldest first. One evicts only another of the same author and staleness. Anyone can replay an old
/// plan, but it is then stale, so it cannot evict the verdict of a plan that was current.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VerdictHistory(Vec<PlanVerdict>);

fn is_stale(verdict: &PlanVerdict) -> bool {
    verdict.rejection == Some(PlanRejection::Stale)
}

impl VerdictHistory {
    pub fn contains(&self, digest: &Digest, is_from_operator: bool) -> bool {
        self.0.iter().any(|verdict| verdict.digest == *digest && verdict.is_from_operator == is_from_operator)
    }

    pub fn push(&mut self, verdict: PlanVerdict) {
        let limit = if is_stale(&verdict) { MAX_STALE_VERDICTS_PER_AUTHOR } else { MAX_VERDICTS_PER_AUTHOR };
        let is_same_class = |other: &PlanVerdict| {
            other.is_from_operator == verdict.is_from_operator && is_stale(other) == is_stale(&verdict)
        };
        if self.0.iter().filter(|other| is_same_class(other)).count() >= limit
            && let Some(oldest) = self.0.iter().position(is_same_class)
        {
            self.0.remove(oldest);
        }
        self.0.push(verdict);
    }

    pub fn to_vec(&self) -> Vec<PlanVerdict> {
        self.0.clone()
    }
}
