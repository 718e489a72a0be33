//! Load, latency and health of one committee. No f validators can set a figure or accuse a peer by themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use mojave_types::{CommitteeSize, ValidatorIndex, ValidatorStatus};
use serde::Serialize;
use utoipa::ToSchema;

use super::sample::{ShardSample, find_median};
use super::timeline::ShardTimeline;

/// A validator that has certified this many blocks fewer than its committee is lagging.
const MAX_LAG_BLOCKS: u64 = 50;
/// A shard with pending requests is stalled after this time without a block.
const MIN_STALL_TIME: Duration = Duration::from_secs(5);

/// The first that applies. `misbehaving`: f+1 peers got invalid or conflicting messages from it. `lying`: this gateway
/// got a false reply from it in the last 10 minutes. `waiting`: it is not ready, which it cannot be, since fewer than 2f+1
/// members answer. `not_ready`: it reports that it is catching up, cut off or out of disk space.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Health {
    Unreachable,
    Misbehaving,
    Lying,
    Waiting,
    NotReady,
    Lagging,
    Healthy,
}

#[derive(Clone, Serialize, ToSchema)]
struct ValidatorOverview {
    health: Health,
    is_ready: bool,
    lag_blocks: Option<u64>,
    /// The number of peers that report it as misbehaving.
    accuser_count: usize,
    /// Its replies that did not verify or that f+1 others contradicted. It is 0 unless one is recent.
    false_reply_count: u64,
}

#[derive(Clone, Serialize, ToSchema)]
pub struct ShardOverview {
    /// A retired shard has no validators, and its height is that of its last entry.
    is_retired: bool,
    /// Null if no quorum answered.
    height: Option<u64>,
    /// The time since its last known block. An idle shard makes none.
    block_age_ms: Option<u64>,
    /// Null unless it has had pending requests and no block for 5 s.
    stalled_for_ms: Option<u64>,
    /// The newest block that validators have read back from the archive. Null if none answers.
    archived_height: Option<u64>,
    /// The age of the oldest block that this gateway knows of and the archive lacks.
    archive_lag_ms: Option<u64>,
    /// False until this gateway has read that block, which may be older.
    is_archive_lag_exact: bool,
    /// How many more validators may fail: f, less those that are not healthy.
    spare_fault_count: usize,
    entries_per_s: Option<u64>,
    /// The peak entries per second in equal intervals, oldest first.
    rate_history: Vec<u64>,
    /// From a request's arrival at a validator to its commit there: the median of the validators' percentiles.
    commit_p50_ms: Option<u64>,
    commit_p99_ms: Option<u64>,
    validators: Vec<ValidatorOverview>,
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
        timeline: &ShardTimeline,
        count_false_replies: impl Fn(ValidatorIndex) -> u64,
    ) -> Self {
        let find_latency = |percent| {
            let validators = sample.validators.iter().flatten();
            find_median(validators.filter_map(|validator| {
                compute_percentile(&validator.status, &validator.previous.as_ref()?.0, percent)
            }))
        };
        let convert_duration = |duration: Duration| duration.as_millis() as u64;
        let assess = |index| assess_validator(size, sample, index, count_false_replies(index));
        let archived_height = sample.find_archived_height();
        Self {
            is_retired: sample.retirement.is_some(),
            height: (sample.header.as_ref().map(|header| header.height.0))
                .or(sample.retirement.map(|retirement| retirement.height.0)),
            block_age_ms: timeline.get_block_age().map(convert_duration),
            stalled_for_ms: timeline
                .get_waiting_time()
                .filter(|time| *time >= MIN_STALL_TIME)
                .map(convert_duration),
            archived_height: archived_height.map(|height| height.0),
            archive_lag_ms: archived_height
                .map(|height| convert_duration(timeline.measure_archive_lag(height))),
            is_archive_lag_exact: archived_height.is_some_and(|height| timeline.is_archive_lag_exact(height)),
            spare_fault_count: count_spare_faults(size, sample, &count_false_replies),
            entries_per_s: sample.compute_entries_per_s(),
            rate_history: timeline.build_trend(),
            commit_p50_ms: find_latency(50),
            commit_p99_ms: find_latency(99),
            validators: sample.list_members(size).map(assess).collect(),
        }
    }
}

/// Returns how many more validators of the shard may fail.
pub(super) fn count_spare_faults(
    size: CommitteeSize,
    sample: &ShardSample,
    count_false_replies: impl Fn(ValidatorIndex) -> u64,
) -> usize {
    let is_healthy = |index: &ValidatorIndex| {
        assess_validator(size, sample, *index, count_false_replies(*index)).health == Health::Healthy
    };
    sample.list_members(size).filter(is_healthy).count().saturating_sub(size.quorum())
}

fn assess_validator(
    size: CommitteeSize,
    sample: &ShardSample,
    index: ValidatorIndex,
    false_reply_count: u64,
) -> ValidatorOverview {
    let status = sample.validators[index.index()].as_ref().map(|validator| &validator.status);
    let committee_height =
        find_median(sample.list_statuses().map(|status| status.certified_height.0)).unwrap_or(0);
    let lag_blocks = status.map(|status| committee_height.saturating_sub(status.certified_height.0));
    let accuser_count = sample.list_statuses().filter(|status| status.misbehaving.contains(index)).count();
    let health = match status {
        None => Health::Unreachable,
        _ if accuser_count >= size.weak_quorum() => Health::Misbehaving,
        _ if false_reply_count > 0 => Health::Lying,
        Some(status) if !status.is_ready && sample.list_statuses().count() < size.quorum() => Health::Waiting,
        Some(status) if !status.is_ready => Health::NotReady,
        Some(_) if lag_blocks > Some(MAX_LAG_BLOCKS) => Health::Lagging,
        Some(_) => Health::Healthy,
    };
    ValidatorOverview {
        health,
        is_ready: status.is_some_and(|status| status.is_ready),
        lag_blocks,
        accuser_count,
        false_reply_count,
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::{Height, ValidatorSet};

    use super::*;
    use crate::overview::sample::ValidatorSample;

    fn build_status(entry_count: u64, latency_counts: &[(u32, u64)]) -> ValidatorStatus {
        ValidatorStatus {
            is_ready: true,
            certified_height: Height(100),
            executed_height: Height(entry_count),
            executed_entry_count: entry_count,
            commit_latency_counts: latency_counts.to_vec(),
            ..ValidatorStatus::default()
        }
    }

    fn build_overview(statuses: Vec<Option<ValidatorStatus>>) -> ShardOverview {
        let previous = Some((build_status(1000, &[(5, 1000)]), Duration::from_secs(2)));
        let validators = statuses
            .into_iter()
            .map(|status| Some(ValidatorSample { status: status?, previous: previous.clone() }));
        let sample = ShardSample { validators: validators.collect(), ..ShardSample::default() };
        ShardOverview::new(CommitteeSize(4), &sample, &ShardTimeline::default(), |_| 0)
    }

    fn list_health(overview: &ShardOverview) -> Vec<Health> {
        overview.validators.iter().map(|validator| validator.health).collect()
    }

    #[test]
    fn one_validator_cannot_change_figures_or_accuse_peers() {
        let mut statuses = vec![Some(build_status(3000, &[(5, 1000), (20, 98), (70, 2)])); 4];
        statuses[0] = Some(ValidatorStatus {
            certified_height: Height::MAX,
            misbehaving: ValidatorSet(u32::MAX),
            ..build_status(u64::MAX, &[(9, u64::MAX), (u32::MAX, u64::MAX)])
        });
        let overview = build_overview(statuses);
        assert_eq!(overview.entries_per_s, Some(1000));
        assert_eq!((overview.commit_p50_ms, overview.commit_p99_ms), (Some(20), Some(70)));
        assert_eq!(list_health(&overview), [Health::Healthy; 4]);
    }

    #[test]
    fn replayed_entries_are_no_load() {
        let recovering = ValidatorStatus { is_ready: false, ..build_status(9000, &[]) };
        let replayed = ValidatorStatus { executed_height: Height(1000), ..build_status(9000, &[]) };
        for (status, expected) in [(recovering, None), (replayed, Some(0)), (build_status(5, &[]), None)] {
            assert_eq!(build_overview(vec![Some(status); 4]).entries_per_s, expected);
        }
    }

    #[test]
    fn survivors_of_a_lost_quorum_are_waiting() {
        let (ready, unready) =
            (Some(build_status(0, &[])), Some(ValidatorStatus { is_ready: false, ..build_status(0, &[]) }));
        let overview = build_overview(vec![None, None, unready.clone(), unready.clone()]);
        assert_eq!(list_health(&overview)[2..], [Health::Waiting; 2]);
        let overview = build_overview(vec![ready.clone(), ready.clone(), ready, unready]);
        assert_eq!((list_health(&overview)[3], overview.spare_fault_count), (Health::NotReady, 0));
    }

    #[test]
    fn faulty_validators_are_classified() {
        let accuser = ValidatorStatus { misbehaving: ValidatorSet(1 << 2), ..build_status(0, &[]) };
        let lagging_accuser = ValidatorStatus { certified_height: Height(10), ..accuser.clone() };
        let overview =
            build_overview(vec![Some(lagging_accuser), None, Some(build_status(0, &[])), Some(accuser)]);
        assert_eq!(
            list_health(&overview),
            [Health::Lagging, Health::Unreachable, Health::Misbehaving, Health::Healthy]
        );
    }
}
