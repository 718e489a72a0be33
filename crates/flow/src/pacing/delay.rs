//! Estimates of the delay to one peer, and how those of a committee are combined.

use mojave_types::{CommitteeSize, Micros};

const SAMPLE_COUNT: usize = 9;

/// The newest round trips to one peer. A peer decides its own samples, so no timeout may follow one estimator alone.
#[derive(Clone, Copy, Debug, Default)]
pub struct DelayEstimator {
    /// Newest first.
    samples: [Micros; SAMPLE_COUNT],
    sample_count: usize,
}

impl DelayEstimator {
    pub fn record_sample(&mut self, delay: Micros) {
        self.samples.rotate_right(1);
        self.samples[0] = delay;
        self.sample_count = SAMPLE_COUNT.min(self.sample_count + 1);
    }

    /// Returns the delay without loss and queueing.
    pub fn get_minimum(&self) -> Option<Micros> {
        self.samples[..self.sample_count].iter().copied().min()
    }

    pub fn get_median(&self) -> Option<Micros> {
        let mut samples = self.samples;
        Some(*samples[..self.sample_count].select_nth_unstable(self.sample_count.checked_sub(1)? / 2).1)
    }
}

/// Returns the delay that nearly all peers have, given at most one for each: the (f+1)-th lowest, but none of the f
/// highest. An honest peer has at least that delay, and of 2f+1 or more, one has at most that. With f or fewer it is 0.
pub fn select_common_delay(delays: impl Iterator<Item = Micros>, size: CommitteeSize) -> Micros {
    let mut delays = Vec::from_iter(delays);
    let highest_index = delays.len().checked_sub(size.weak_quorum());
    highest_index.map_or(0, |index| *delays.select_nth_unstable(index.min(size.max_faulty())).1)
}

/// Returns the delay within which 2f peers reply, if that many have one. With the own reply they are a quorum.
pub fn select_quorum_delay(delays: impl Iterator<Item = Micros>, size: CommitteeSize) -> Option<Micros> {
    let mut delays = Vec::from_iter(delays.chain([0]));
    (delays.len() >= size.quorum()).then(|| *delays.select_nth_unstable(size.quorum() - 1).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimator_forgets_old_samples() {
        let mut estimator = DelayEstimator::default();
        assert_eq!((estimator.get_minimum(), estimator.get_median()), (None, None));
        (1..=20).for_each(|delay| estimator.record_sample(delay));
        assert_eq!((estimator.get_minimum(), estimator.get_median()), (Some(12), Some(16)));
    }

    #[test]
    fn f_peers_cannot_move_a_combined_delay_beyond_the_honest_ones() {
        let (size, honest) = (CommitteeSize(10), [10, 20, 30, 40, 50, 60]);
        for (faulty, expected_delays) in
            [(&[][..], (30, 60)), (&[0; 3], (10, 30)), (&[Micros::MAX; 3], (40, 60))]
        {
            let delays = || honest.iter().chain(faulty).copied();
            let quorum_delay = select_quorum_delay(delays(), size).unwrap();
            assert_eq!((select_common_delay(delays(), size), quorum_delay), expected_delays);
        }
        assert_eq!(select_common_delay([Micros::MAX; 3].into_iter(), size), 0);
        assert_eq!(select_quorum_delay([1; 5].into_iter(), size), None);
    }
}
