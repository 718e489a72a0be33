//! Percentiles, over a whole run and per window.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use super::histogram::Histogram;
use crate::load::INFINITE_LATENCY_US;

/// A latency. It is infinite for a request without an answer, and then serializes as `null`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Latency {
    pub us: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50: Latency,
    pub p90: Latency,
    pub p99: Latency,
    pub p999: Latency,
    pub max: Latency,
}

/// It serializes as `{}` if there are no requests.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Distribution {
    #[serde(flatten)]
    pub overall: Option<Percentiles>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub worst_window_p99: Option<Latency>,
    /// `None` for a window without requests.
    #[serde(skip)]
    pub windows: Vec<Option<Percentiles>>,
}

impl Serialize for Latency {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.us != INFINITE_LATENCY_US).then(|| f64::from(self.us) / 1000.0).serialize(serializer)
    }
}

impl std::fmt::Display for Latency {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.us {
            INFINITE_LATENCY_US => formatter.pad("inf"),
            us => us.div_ceil(1000).fmt(formatter),
        }
    }
}

impl Percentiles {
    /// Uses the nearest-rank method. `get_us` returns the value with the given index in ascending order.
    fn compute(count: u64, mut get_us: impl FnMut(u64) -> u32) -> Option<Self> {
        (count > 0).then(|| {
            let [p50, p90, p99, p999, max] = [500, 900, 990, 999, 1000]
                .map(|per_mille| Latency { us: get_us((count * per_mille).div_ceil(1000) - 1) });
            Self { count, p50, p90, p99, p999, max }
        })
    }

    /// Reorders `latencies_us`.
    pub fn from_values(latencies_us: &mut [u32]) -> Option<Self> {
        Self::compute(latencies_us.len() as u64, |index| *latencies_us.select_nth_unstable(index as usize).1)
    }

    pub(super) fn from_histogram(histogram: &Histogram) -> Option<Self> {
        Self::compute(histogram.count_values(), |index| histogram.get_value_us(index))
    }
}

impl Distribution {
    pub(super) fn from_windows<'a>(histograms: impl Iterator<Item = &'a Histogram>) -> Self {
        let mut overall = Histogram::default();
        let windows: Vec<_> = histograms
            .inspect(|histogram| overall.merge(histogram))
            .map(Percentiles::from_histogram)
            .collect();
        let worst_window_p99 = windows.iter().flatten().map(|window| window.p99).max();
        Self { overall: Percentiles::from_histogram(&overall), worst_window_p99, windows }
    }

    /// `histograms` count by milliseconds. Those after the last window, which come from the drain, are added to it.
    pub fn from_histograms(histograms: &[BTreeMap<u32, u64>], window_count: usize) -> Self {
        let mut windows = vec![Histogram::default(); window_count];
        for (index, histogram) in histograms.iter().enumerate() {
            for (latency_ms, count) in histogram {
                windows[index.min(window_count - 1)].add(latency_ms.saturating_mul(1000), *count as u32);
            }
        }
        Self::from_windows(windows.iter())
    }
}
