//! Random choices that favor the extremes.

use rand::{Rng, RngExt};

pub(crate) fn choose_one<T: Copy>(choices: &[T], rng: &mut impl Rng) -> T {
    choices[rng.random_range(0..choices.len())]
}

/// Returns `max_size` with a probability of 1/3, and otherwise a value from 1 with a uniform order of magnitude.
pub(crate) fn draw_size(max_size: usize, rng: &mut impl Rng) -> usize {
    let min_size = 1 << rng.random_range(0..=max_size.ilog2());
    if rng.random_ratio(1, 3) { max_size } else { rng.random_range(min_size..2 * min_size).min(max_size) }
}

/// How a round, height or sequence number is chosen.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum CounterRange {
    /// Each value comes from one of the other ranges, or is 0 or the maximum.
    #[default]
    Any,
    NearCurrent,
    BelowCurrent,
}

impl CounterRange {
    pub fn draw_counter(self, current: u64, max_value: u64, rng: &mut impl Rng) -> u64 {
        let (near, below) =
            (current.saturating_add_signed(rng.random_range(-4..8)), rng.random_range(0..=current));
        let value = match self {
            Self::Any => choose_one(&[near, near, below, 0, max_value], rng),
            Self::NearCurrent => near,
            Self::BelowCurrent => below,
        };
        value.min(max_value)
    }
}
