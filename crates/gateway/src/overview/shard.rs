//! Load, latency and health of one committee. No f validators can set a figure or accuse a peer by themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use mojave_types::{CommitteeSize, Height, ValidatorIndex, ValidatorStatus};
use serde::Serialize;
use utoipa::ToSchema;

use super::ShardSample;

/// A validator that has certified this many blocks fewer than its committee is lagging.
const MAX_LAG_BLOCKS: u64 = 50;

/// The first that applies. `misbehaving`: f+1 peers got invalid or conflicting messages from it. `recovering`: it
/// reports that it is not ready. `unreliable`: consensus does not choose it as a leader, since its vertices are late.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Health {
    Misbehaving,
    Unreachable,
    Recovering,
    Lagging,
    Unreliable,
    Healthy,
}

#[derive(Clone, Serialize, ToSchema)]
struct ValidatorOverview {
    health: Health,
    lag_blocks: Option<u64>,
    /// The number of peers that report it as misbehaving.
    accuser_count: usize,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct ShardOverview {
    /// Null if no quorum answered.
    height: Option<u64>,
    entries_per_s: Option<f64>,
    /// From a request's arrival at a validator to its commit there: the median of the validators' percentiles.
    commit_p50_ms: Option<u64>,
    commit_p99_ms: Option<u64>,
    validators: Vec<ValidatorOverview>,
}

fn find_median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

/// Returns the percentile of the latencies that `status` has counted since `previous`.
fn compute_percentile(status: &ValidatorStatus, previous: &ValidatorStatus, percent: u128) -> Option<u64> {
    let mut counts: BTreeMap<_, _> = status.commit_latency_counts.iter().copied().collect();
    for (latency_ms, previous_count) in &previous.commit_latency_counts {
        counts.entry(*latency_ms).and_modify(|count| *count = count.saturating_sub(*previous_count));
    }
    let total_count: u128 = counts.values().map(|count| u128::from(*count)).sum();
    let rank = (total_count * percent).div_ceil(100).max(1);
    let mut running_count = 0;
    counts.into_iter().find_map(|(latency_ms, count)| {
        running_count += u128::from(count);
        (running_count >= rank).then_some(latency_ms.into())
    })
}

impl ShardOverview {
    pub(super) fn new(
        size: CommitteeSize,
        sample: &ShardSample,
        previous: Option<(&ShardSample, Duration)>,
    ) -> Self {
        let previous_statuses = previous.iter().flat_map(|(previous, _)| &previous.statuses);
        let pairs: Vec<_> = (sample.statuses.iter().zip(previous_statuses))
            .filter_map(|(status, previous)| status.as_ref().zip(previous.as_ref()))
            .collect();
        let entry_counts =
            pairs.iter().map(|(new, old)| new.executed_entry_count.saturating_sub(old.executed_entry_count));
        let find_latency = |percent| {
            find_median(pairs.iter().filter_map(|(new, old)| compute_percentile(new, old, percent)))
        };
        Self {
            height: sample.header.as_ref().map(|header| header.height.0),
            entries_per_s: (find_median(entry_counts).zip(previous))
                .map(|(count, (_, interval))| (count as f64 / interval.as_secs_f64()).round()),
            commit_p50_ms: find_latency(50),
            commit_p99_ms: find_latency(99),
            validators: size.members().iter().map(|index| assess_validator(size, sample, index)).collect(),
        }
    }
}

fn assess_validator(size: CommitteeSize, sample: &ShardSample, index: ValidatorIndex) -> ValidatorOverview {
    let reports = || sample.statuses.iter().flatten();
    let status = sample.statuses[index.index()].as_ref();
    let committee_height = find_median(reports().map(|status| status.certified_height.0)).unwrap_or(0);
    let lag_blocks = status.map(|status| committee_height.saturating_sub(status.certified_height.0));
    let accuser_count = reports().filter(|status| status.misbehaving.contains(index)).count();
    let is_excluded = sample
        .header
        .as_ref()
        .is_some_and(|header| header.height > Height(0) && !header.eligible.contains(index));
    let health = match status {
        _ if accuser_count >= size.weak_quorum() => Health::Misbehaving,
        None => Health::Unreachable,
        Some(status) if !status.is_ready => Health::Recovering,
        Some(_) if lag_blocks > Some(MAX_LAG_BLOCKS) => Health::Lagging,
        Some(_) if is_excluded => Health::Unreliable,
        Some(_) => Health::Healthy,
    };
    ValidatorOverview { health, lag_blocks, accuser_count }
}

#[cfg(test)]
mod tests {
    use mojave_types::ValidatorSet;

    use super::*;

    fn build_sample(entry_count: u64, latency_counts: &[(u32, u64)]) -> ShardSample {
        let status = ValidatorStatus {
            is_ready: true,
            certified_height: Height(100),
            executed_entry_count: entry_count,
            commit_latency_counts: latency_counts.to_vec(),
            ..ValidatorStatus::default()
        };
        ShardSample { header: None, statuses: vec![Some(status); 4] }
    }

    fn list_health(sample: &ShardSample) -> Vec<Health> {
        let overview = ShardOverview::new(CommitteeSize(4), sample, None);
        overview.validators.iter().map(|validator| validator.health).collect()
    }

    #[test]
    fn one_validator_cannot_change_figures_or_accuse_peers() {
        let previous = build_sample(1000, &[(5, 1000)]);
        let mut sample = build_sample(3000, &[(5, 1000), (20, 98), (70, 2)]);
        sample.statuses[0] = Some(ValidatorStatus {
            is_ready: true,
            certified_height: Height::MAX,
            executed_entry_count: u64::MAX,
            misbehaving: ValidatorSet(u32::MAX),
            commit_latency_counts: vec![(9, u64::MAX), (u32::MAX, u64::MAX)],
            ..ValidatorStatus::default()
        });
        let overview =
            ShardOverview::new(CommitteeSize(4), &sample, Some((&previous, Duration::from_secs(2))));
        assert_eq!(overview.entries_per_s, Some(1000.0));
        assert_eq!((overview.commit_p50_ms, overview.commit_p99_ms), (Some(20), Some(70)));
        assert_eq!(list_health(&sample), [Health::Healthy; 4]);
    }

    #[test]
    fn faulty_validators_are_classified() {
        let mut sample = build_sample(0, &[]);
        sample.statuses[0].as_mut().unwrap().certified_height = Height(10);
        sample.statuses[1] = None;
        for accuser in [0, 3] {
            sample.statuses[accuser].as_mut().unwrap().misbehaving = ValidatorSet(1 << 2);
        }
        assert_eq!(
            list_health(&sample),
            [Health::Lagging, Health::Unreachable, Health::Misbehaving, Health::Healthy]
        );
    }
}
