//! Counts of latencies, rounded up to 0.1 ms below 1 s and to four significant digits above.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::load::INFINITE_LATENCY_US;

const FINEST_STEP_US: u64 = 100;
/// The bins up to 1 s. Each further power of 10 adds nine tenths as many.
const BASE_BIN_COUNT: u64 = 10_000;
const BINS_PER_DECADE: u64 = BASE_BIN_COUNT / 10 * 9;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Histogram {
    counts: Vec<u32>,
    infinite_count: u64,
}

fn get_bin(latency_us: u32) -> usize {
    let (mut step_count, mut first_bin) = (u64::from(latency_us).div_ceil(FINEST_STEP_US), 0);
    while step_count > BASE_BIN_COUNT {
        (step_count, first_bin) = (step_count.div_ceil(10), first_bin + BINS_PER_DECADE);
    }
    (first_bin + step_count) as usize
}

fn get_upper_bound_us(bin: usize) -> u32 {
    let (mut step_count, mut step_us) = (bin as u64, FINEST_STEP_US);
    while step_count > BASE_BIN_COUNT {
        (step_count, step_us) = (step_count - BINS_PER_DECADE, step_us * 10);
    }
    (step_count * step_us).try_into().unwrap_or(INFINITE_LATENCY_US)
}

impl Histogram {
    pub fn add(&mut self, latency_us: u32, count: u32) {
        if latency_us == INFINITE_LATENCY_US {
            self.infinite_count += u64::from(count);
            return;
        }
        let bin = get_bin(latency_us);
        self.counts.resize(self.counts.len().max(bin + 1), 0);
        self.counts[bin] += count;
    }

    pub fn merge(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(count, other)| *count += other);
        self.infinite_count += other.infinite_count;
    }

    pub fn count_values(&self) -> u64 {
        self.counts.iter().map(|count| u64::from(*count)).sum::<u64>() + self.infinite_count
    }

    /// Returns the value with `index` in ascending order.
    pub fn get_value_us(&self, index: u64) -> u32 {
        let mut total = 0;
        let bin = self.counts.iter().position(|count| {
            total += u64::from(*count);
            total > index
        });
        bin.map_or(INFINITE_LATENCY_US, get_upper_bound_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_rounded_up_to_four_significant_digits() {
        for (latency_us, expected_us) in [
            (0, 0),
            (1, 100),
            (549_901, 550_000),
            (1_000_000, 1_000_000),
            (1_000_001, 1_001_000),
            (10_000_000, 10_000_000),
            (59_990_001, 60_000_000),
            (INFINITE_LATENCY_US, INFINITE_LATENCY_US),
        ] {
            let mut histogram = Histogram::default();
            histogram.add(latency_us, 1);
            assert_eq!(histogram.get_value_us(0), expected_us, "latency_us {latency_us}");
        }
    }
}
