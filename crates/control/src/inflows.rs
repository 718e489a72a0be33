//! The load that shards have sent to a hot shard. It shows a step before that shard has executed or reported any of it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{BUCKET_COUNT, BucketId, BucketLoad, ShardId};

/// This bounds the state of a sender whose commits are very frequent.
const MAX_REPORT_COUNT: usize = 128;

/// What one commit's requests cost the buckets of hot shards, or would have without refusals.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InflowReport {
    /// The sender's timer at the commit. Reports that were delayed arrive together, and would otherwise add up.
    pub timer_ms: u64,
    pub costs: Vec<(BucketId, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SenderInflows {
    /// The ledger time at which the newest report arrived.
    received_at_ms: u64,
    /// Those within one report interval of the newest, oldest first.
    reports: VecDeque<Arc<InflowReport>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inflows(BTreeMap<ShardId, SenderInflows>);

impl Inflows {
    pub(crate) fn add_report(
        &mut self,
        shard: ShardId,
        report: InflowReport,
        interval_ms: u64,
        ledger_time_ms: u64,
    ) {
        self.remove_expired(interval_ms, ledger_time_ms);
        let sender = self.0.entry(shard).or_default();
        sender.received_at_ms = ledger_time_ms;
        sender.reports.retain(|earlier| earlier.timer_ms.abs_diff(report.timer_ms) < interval_ms);
        if sender.reports.len() == MAX_REPORT_COUNT {
            sender.reports.pop_front();
        }
        sender.reports.push_back(Arc::new(report));
    }

    pub(crate) fn remove_expired(&mut self, interval_ms: u64, ledger_time_ms: u64) {
        self.0.retain(|_, sender| ledger_time_ms < sender.received_at_ms.saturating_add(interval_ms));
    }

    pub(crate) fn list_times_mut(&mut self) -> impl Iterator<Item = &mut u64> {
        self.0.values_mut().map(|sender| &mut sender.received_at_ms)
    }

    /// Raises each of `loads`, which are indexed by bucket, to its inflow of the last `interval_ms`, if it `is_included`.
    pub(crate) fn raise_costs(
        &self,
        loads: &mut [BucketLoad],
        is_included: impl Fn(BucketId) -> bool,
        interval_ms: u64,
        ledger_time_ms: u64,
    ) {
        if self.0.is_empty() {
            return;
        }
        let mut costs = vec![0_u64; BUCKET_COUNT];
        for sender in self.0.values() {
            let age_ms = ledger_time_ms.saturating_sub(sender.received_at_ms);
            let newest_ms = sender.reports.back().map_or(0, |report| report.timer_ms);
            let is_current = |report: &&Arc<InflowReport>| {
                newest_ms.abs_diff(report.timer_ms).saturating_add(age_ms) < interval_ms
            };
            for (bucket, cost) in sender.reports.iter().filter(is_current).flat_map(|report| &report.costs) {
                costs.get_mut(bucket.index()).into_iter().for_each(|total| *total += u64::from(*cost));
            }
        }
        let buckets = loads.iter_mut().zip(costs).zip((0..).map(BucketId));
        for ((load, cost), _) in buckets.filter(|(_, bucket)| is_included(*bucket)) {
            let cost_per_s =
                u32::try_from(cost.saturating_mul(1000) / interval_ms.max(1)).unwrap_or(u32::MAX);
            load.cost_per_s = load.cost_per_s.max(cost_per_s);
        }
    }
}
