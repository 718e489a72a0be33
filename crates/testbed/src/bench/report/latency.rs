//! Exact percentiles, over a whole run and per window.

use std::collections::BTreeMap;

use serde::{Serialize, Serializer};

use crate::bench::monitor::WINDOW_S;
use crate::load::{INFINITE_LATENCY_US, Sample};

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

    fn from_histogram(counts_by_ms: &BTreeMap<u32, u64>) -> Option<Self> {
        Self::compute(counts_by_ms.values().sum(), |index| {
            let mut total = 0;
            let bin = counts_by_ms.iter().find(|(_, count)| {
                total += **count;
                total > index
            });
            bin.map_or(INFINITE_LATENCY_US, |(latency_ms, _)| latency_ms.saturating_mul(1000))
        })
    }
}

/// Groups the latencies that `select` returns by scheduled time, in `group_count` groups of `group_ms`.
pub fn group_latencies(
    samples: &[Sample],
    group_ms: usize,
    group_count: usize,
    select: impl Fn(&Sample) -> Option<u32>,
) -> Vec<Vec<u32>> {
    let mut groups = vec![Vec::new(); group_count];
    for sample in samples {
        groups[(sample.scheduled_ms as usize / group_ms).min(group_count - 1)].extend(select(sample));
    }
    groups
}

impl Distribution {
    fn new(overall: Option<Percentiles>, windows: Vec<Option<Percentiles>>) -> Self {
        Self { overall, worst_window_p99: windows.iter().flatten().map(|window| window.p99).max(), windows }
    }

    pub fn from_samples(
        samples: &[Sample],
        window_count: usize,
        select: impl Fn(&Sample) -> Option<u32>,
    ) -> Self {
        let mut groups = group_latencies(samples, WINDOW_S * 1000, window_count, select);
        let windows = groups.iter_mut().map(|group| Percentiles::from_values(group)).collect();
        Self::new(Percentiles::from_values(&mut groups.concat()), windows)
    }

    /// Histograms after the last window, which come from the drain, are added to it.
    pub fn from_histograms(histograms: &[BTreeMap<u32, u64>], window_count: usize) -> Self {
        let (mut overall, mut windows) = (BTreeMap::new(), vec![BTreeMap::new(); window_count]);
        for (index, histogram) in histograms.iter().enumerate() {
            for (latency_ms, count) in histogram {
                *overall.entry(*latency_ms).or_default() += count;
                *windows[index.min(window_count - 1)].entry(*latency_ms).or_default() += count;
            }
        }
        Self::new(
            Percentiles::from_histogram(&overall),
            windows.iter().map(Percentiles::from_histogram).collect(),
        )
    }
}
