//! Tells timely confirmations and releases from late ones, by how much of their hold was left at each stage.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::sample::Sample;

/// How long a hold had left at two times. A negative value means that it had ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RemainingHold {
    /// When the outcome of the hold arrived.
    pub at_outcome_ms: i32,
    /// When the request that ends the checkout was due.
    pub at_send_ms: i32,
}

/// The confirmations, or the releases, that got an outcome. `docs/benchmarks.md` defines each key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CheckoutEnds {
    pub count: u64,
    pub lost_before_outcome: u64,
    pub lost_before_send: u64,
    pub lost_before_save: u64,
    pub lost_after_save: u64,
    pub min_remaining_at_outcome_ms: Option<i32>,
    pub min_remaining_at_send_ms: Option<i32>,
    pub max_remaining_at_send_of_lost_ms: Option<i32>,
    pub max_latency_ms: u32,
}

impl CheckoutEnds {
    /// Counts the request of the resolved `sample`. `is_lost` says that it was rejected as `hold_not_found`.
    pub fn record_request(&mut self, remaining: RemainingHold, sample: &Sample, is_lost: bool) {
        let mut request = Self {
            count: 1,
            min_remaining_at_outcome_ms: Some(remaining.at_outcome_ms),
            min_remaining_at_send_ms: Some(remaining.at_send_ms),
            max_remaining_at_send_of_lost_ms: is_lost.then_some(remaining.at_send_ms),
            max_latency_ms: sample.final_us / 1000,
            ..Self::default()
        };
        *match remaining {
            RemainingHold { at_outcome_ms: ..=0, .. } => &mut request.lost_before_outcome,
            RemainingHold { at_send_ms: ..=0, .. } => &mut request.lost_before_send,
            _ if remaining.at_send_ms as u32 <= sample.saved_us / 1000 => &mut request.lost_before_save,
            _ => &mut request.lost_after_save,
        } = u64::from(is_lost);
        self.merge(request);
    }

    fn merge(&mut self, other: Self) {
        let find_min = |left: Option<i32>, right| left.into_iter().chain(right).min();
        *self = Self {
            count: self.count + other.count,
            lost_before_outcome: self.lost_before_outcome + other.lost_before_outcome,
            lost_before_send: self.lost_before_send + other.lost_before_send,
            lost_before_save: self.lost_before_save + other.lost_before_save,
            lost_after_save: self.lost_after_save + other.lost_after_save,
            min_remaining_at_outcome_ms: find_min(
                self.min_remaining_at_outcome_ms,
                other.min_remaining_at_outcome_ms,
            ),
            min_remaining_at_send_ms: find_min(self.min_remaining_at_send_ms, other.min_remaining_at_send_ms),
            max_remaining_at_send_of_lost_ms: self
                .max_remaining_at_send_of_lost_ms
                .max(other.max_remaining_at_send_of_lost_ms),
            max_latency_ms: self.max_latency_ms.max(other.max_latency_ms),
        };
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CheckoutReport {
    pub confirmations: CheckoutEnds,
    pub releases: CheckoutEnds,
}

impl CheckoutReport {
    pub fn merge(&mut self, other: Self) {
        self.confirmations.merge(other.confirmations);
        self.releases.merge(other.releases);
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::BucketId;

    use super::*;
    use crate::load::RequestKind;

    #[test]
    fn lost_hold_counts_in_the_stage_in_which_it_ended() {
        let sample = Sample::new(0, RequestKind::Purchase, [BucketId(0); 2]);
        let (sample, mut ends) =
            (Sample { saved_us: 500_000, final_us: 900_000, ..sample }, CheckoutEnds::default());
        let requests =
            [(-1, -9, true), (50, 0, true), (900, 400, true), (900, 600, true), (9000, 8000, false)];
        for (at_outcome_ms, at_send_ms, is_lost) in requests {
            ends.record_request(RemainingHold { at_outcome_ms, at_send_ms }, &sample, is_lost);
        }
        let expected = CheckoutEnds {
            count: 5,
            lost_before_outcome: 1,
            lost_before_send: 1,
            lost_before_save: 1,
            lost_after_save: 1,
            min_remaining_at_outcome_ms: Some(-1),
            min_remaining_at_send_ms: Some(-9),
            max_remaining_at_send_of_lost_ms: Some(600),
            max_latency_ms: 900,
        };
        assert_eq!(ends, expected);
    }
}
