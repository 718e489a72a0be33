//! Random draws in constant time and memory: Poisson arrivals, permuted Zipf ranks and weighted choices.

use rand::{Rng, RngExt};
use rand_distr::{Distribution, Exp1, Zipf};

use crate::workload::{CallerKind, Phase};

/// A pseudorandom bijection on `0..size`: a Feistel network with cycle walking.
///
/// An affine map would be cheaper, but it spreads the busiest ranks over the shards more evenly than chance does.
#[derive(Clone, Copy, Debug)]
pub struct Permutation {
    size: u32,
    half_bits: u32,
    keys: [u64; 4],
}

impl Permutation {
    pub fn new(size: u32, rng: &mut impl Rng) -> Self {
        let bits = u64::from(size).next_power_of_two().ilog2();
        Self { size, half_bits: bits.div_ceil(2).max(1), keys: rng.random() }
    }

    /// `index` must be below `size`.
    pub fn apply(&self, mut index: u32) -> u32 {
        let mask = (1 << self.half_bits) - 1;
        loop {
            let (mut left, mut right) = (index >> self.half_bits, index & mask);
            for key in self.keys {
                let product = (u64::from(right) ^ key).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let hash = (product ^ product >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 40;
                (left, right) = (right, left ^ (hash as u32 & mask));
            }
            index = left << self.half_bits | right;
            if index < self.size {
                return index;
            }
        }
    }
}

/// Draws ranks in `0..count`; rank r has a weight of 1 / (r + 1)^exponent.
#[derive(Clone, Copy, Debug)]
pub struct RankSampler {
    count: u32,
    /// `None` is uniform.
    zipf: Option<Zipf<f64>>,
}

impl RankSampler {
    pub fn new(count: u32, exponent: f64) -> Self {
        Self { count, zipf: Zipf::new(f64::from(count), exponent).ok().filter(|_| exponent > 0.0) }
    }

    /// `count` must be above 0.
    pub fn draw_rank(&self, rng: &mut impl Rng) -> u32 {
        match &self.zipf {
            Some(zipf) => (zipf.sample(rng) as u32).clamp(1, self.count) - 1,
            None => rng.random_range(0..self.count),
        }
    }
}

/// Returns an index with a probability proportional to its weight, or 0 if all weights are 0.
pub fn draw_weighted(weights: &[f64], rng: &mut impl Rng) -> usize {
    let mut point = rng.random::<f64>() * weights.iter().sum::<f64>();
    let is_chosen = |weight: &f64| {
        point -= weight;
        point < 0.0
    };
    weights.iter().position(is_chosen).unwrap_or(0)
}

/// A point in the schedule of phases.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Arrival {
    /// Seconds since the start of the load.
    pub time_s: f64,
    pub phase_index: usize,
    /// The elapsed fraction of the phase.
    pub progress: f64,
}

impl Arrival {
    /// Returns the point at `time_s`, or the end of the last phase for a later time.
    pub fn locate(phases: &[Phase], time_s: f64) -> Self {
        let mut offset_s = time_s;
        for (phase_index, phase) in phases.iter().enumerate() {
            if offset_s < phase.duration_s {
                return Self { time_s, phase_index, progress: offset_s / phase.duration_s };
            }
            offset_s -= phase.duration_s;
        }
        Self { time_s, phase_index: phases.len() - 1, progress: 1.0 }
    }
}

/// A Poisson process whose rate ramps linearly within each phase.
pub struct ArrivalProcess<'a> {
    phases: &'a [Phase],
    callers: CallerKind,
    /// The fraction of the workload's rate that this process generates.
    share: f64,
    phase_index: usize,
    phase_start_s: f64,
    offset_s: f64,
}

impl<'a> ArrivalProcess<'a> {
    pub fn new(phases: &'a [Phase], callers: CallerKind, share: f64) -> Self {
        Self { phases, callers, share, phase_index: 0, phase_start_s: 0.0, offset_s: 0.0 }
    }

    /// Returns `None` after the last phase.
    pub fn draw_arrival(&mut self, rng: &mut impl Rng) -> Option<Arrival> {
        loop {
            let phase = self.phases.get(self.phase_index)?;
            let (rate_start, rate_end) = phase.get_rates(self.callers);
            let slope = self.share * (rate_end - rate_start) / phase.duration_s;
            let rate = self.share * rate_start + slope * self.offset_s;
            // Solves rate * gap + slope * gap^2 / 2 = area. Without a solution, the comparison below is false.
            let area: f64 = Exp1.sample(rng);
            self.offset_s += 2.0 * area / (rate + (rate * rate + 2.0 * slope * area).sqrt());
            if self.offset_s < phase.duration_s {
                return Some(Arrival {
                    time_s: self.phase_start_s + self.offset_s,
                    phase_index: self.phase_index,
                    progress: self.offset_s / phase.duration_s,
                });
            }
            self.phase_index += 1;
            self.phase_start_s += phase.duration_s;
            self.offset_s = 0.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn create_phase(duration_s: f64, rate_start: f64, rate_end: f64) -> Phase {
        let text = format!(
            "duration_s = {duration_s}\nrate_start = {rate_start}\nrate_end = {rate_end}\nbackground_mix = {{}}"
        );
        toml::from_str(&text).unwrap()
    }

    #[test]
    fn permutation_is_a_bijection() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for size in [1, 2, 3, 17, 4096, 10_001] {
            let permutation = Permutation::new(size, &mut rng);
            let mut images: Vec<u32> = (0..size).map(|index| permutation.apply(index)).collect();
            images.sort_unstable();
            assert_eq!(images, (0..size).collect::<Vec<_>>());
        }
    }

    #[test]
    fn ranks_follow_the_zipf_distribution() {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        for exponent in [0.0, 0.6, 1.0, 1.5] {
            let sampler = RankSampler::new(100, exponent);
            let first_count = (0..200_000).filter(|_| sampler.draw_rank(&mut rng) == 0).count() as f64;
            let expected = 200_000.0 / (1..=100).map(|rank| f64::from(rank).powf(-exponent)).sum::<f64>();
            assert!((first_count - expected).abs() < 4.0 * expected.sqrt(), "{first_count} vs {expected}");
        }
    }

    #[test]
    fn arrivals_follow_ramps_and_skip_empty_phases() {
        let phases = [
            create_phase(2.0, 0.0, 40_000.0),
            create_phase(0.0, 5.0, 9.0),
            create_phase(1.0, 0.0, 0.0),
            create_phase(2.0, 40_000.0, 0.0),
        ];
        let mut rng = ChaCha8Rng::seed_from_u64(3);
        let mut process = ArrivalProcess::new(&phases, CallerKind::Fans, 0.5);
        let mut counts = [0.0_f64; 5];
        while let Some(arrival) = process.draw_arrival(&mut rng) {
            counts[arrival.time_s as usize] += 1.0;
            assert_eq!(Arrival::locate(&phases, arrival.time_s).phase_index, arrival.phase_index);
        }
        for (count, expected) in counts.into_iter().zip([5000.0_f64, 15_000.0, 0.0, 15_000.0, 5000.0]) {
            assert!((count - expected).abs() <= 4.0 * expected.sqrt(), "{count} vs {expected}");
        }
    }
}
