//! Combines the demand that the validators of this shard report, so that f of them can neither invent nor hide any.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{BUCKET_COUNT, BucketId, DemandReport, Network, ValidatorIndex, ValidatorSet};

/// A validator reports once per interval, at a phase of its own.
const LIFETIME_INTERVALS: u64 = 2;

/// The newest report of each validator, with the shard's timer at its execution.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct DemandReports(BTreeMap<ValidatorIndex, (u64, DemandReport)>);

/// Returns the sum of `reports` for each bucket, in which no term exceeds the highest after `max_faulty` others.
fn sum_clamped_costs<'a>(
    reports: impl Iterator<Item = &'a Vec<(BucketId, u32)>>,
    max_faulty: usize,
) -> Vec<(BucketId, u32)> {
    let reports: Vec<_> = reports.filter(|report| !report.is_empty()).collect();
    if reports.len() <= max_faulty {
        return Vec::new();
    }
    let mut costs = vec![0; BUCKET_COUNT * reports.len()];
    for (index, report) in reports.iter().enumerate() {
        for (bucket, cost) in report.iter().filter(|(bucket, _)| bucket.index() < BUCKET_COUNT) {
            costs[bucket.index() * reports.len() + index] = *cost;
        }
    }
    let sum_costs = |costs: &mut [u32]| {
        let max_cost = *costs.select_nth_unstable_by(max_faulty, |left, right| right.cmp(left)).1;
        costs.iter().map(|cost| max_cost.min(*cost)).fold(0, u32::saturating_add)
    };
    let sums = costs.chunks_mut(reports.len()).map(sum_costs);
    (0..).map(BucketId).zip(sums).filter(|(_, cost)| *cost > 0).collect()
}

fn is_current(network: &Network, executed_at_ms: u64, timer_ms: u64) -> bool {
    let lifetime_ms = network.settings.parameters.load_report_interval_ms.saturating_mul(LIFETIME_INTERVALS);
    timer_ms <= executed_at_ms.saturating_add(lifetime_ms)
}

impl DemandReports {
    pub fn apply_report(&mut self, author: ValidatorIndex, report: &DemandReport, timer_ms: u64) {
        let [refused_costs, read_costs] = [&report.refused_costs, &report.read_costs]
            .map(|costs| costs[..costs.len().min(BUCKET_COUNT)].to_vec());
        self.0.insert(author, (timer_ms, DemandReport { refused_costs, read_costs }));
    }

    pub fn forget_reports(&mut self, validators: ValidatorSet) {
        self.0.retain(|author, _| !validators.contains(*author));
    }

    /// Returns the refused cost per second of the buckets that pass `is_counted`. Each validator's total is clamped, since a
    /// short report has too few refusals per bucket for f+1 to agree on one.
    pub fn sum_refused_costs(
        &self,
        network: &Network,
        timer_ms: u64,
        is_counted: impl Fn(BucketId) -> bool,
    ) -> u64 {
        let sum_costs = |(_, report): &(u64, DemandReport)| {
            let costs = report.refused_costs.iter();
            let costs = costs.filter(|(bucket, _)| bucket.index() < BUCKET_COUNT && is_counted(*bucket));
            costs.map(|(_, cost)| u64::from(*cost)).sum::<u64>()
        };
        let reports =
            self.0.values().filter(|(executed_at_ms, _)| is_current(network, *executed_at_ms, timer_ms));
        let mut totals = Vec::from_iter(reports.map(sum_costs));
        totals.sort_unstable_by(|left, right| right.cmp(left));
        let max_total = totals.get(network.committee_size.max_faulty()).copied().unwrap_or(0);
        totals.into_iter().map(|total| total.min(max_total)).sum()
    }

    /// Drops the outdated reports, and returns the committee's demand unless there is none.
    pub fn combine_reports(&mut self, network: &Network, timer_ms: u64) -> Option<DemandReport> {
        self.0.retain(|_, (executed_at_ms, _)| is_current(network, *executed_at_ms, timer_ms));
        let (reports, max_faulty) =
            (self.0.values().map(|(_, report)| report), network.committee_size.max_faulty());
        let report = DemandReport {
            refused_costs: sum_clamped_costs(reports.clone().map(|report| &report.refused_costs), max_faulty),
            read_costs: sum_clamped_costs(reports.map(|report| &report.read_costs), max_faulty),
        };
        (!report.is_empty()).then_some(report)
    }
}
