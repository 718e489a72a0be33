//! Counts the load that execution does not see, for the planner: refused requests and reads.

use mojave_types::{
    BUCKET_COUNT, BucketId, DemandReport, Micros, Network, OverloadCause, Query, RECEIPT_COST, REQUEST_COST,
    Refusal, Request,
};

/// A small query costs the validator that answers it about as much as a receipt.
const QUERY_COST: u32 = RECEIPT_COST;
/// Less demand is not worth an item.
const MIN_REPORTED_COST_PER_S: u64 = 100;
/// A report is due after this fraction of the interval if the refusals have doubled since the last one,
const EARLY_INTERVAL_DIVISOR: u64 = 8;
/// and have at least this cost, which is that of about ten requests.
const MIN_EARLY_REFUSED_COST: u64 = 50;

/// What a request would cost the buckets of its sender and its counterparty.
#[derive(Clone, Copy)]
pub(crate) struct RequestCosts([Option<(BucketId, u32)>; 2]);

impl From<&Request> for RequestCosts {
    fn from(Request { key, operation, .. }: &Request) -> Self {
        let receipt_cost = RECEIPT_COST * (1 + u32::from(operation.is_round_trip()));
        let counterparty = operation.get_counterparty().map(|account| (account.bucket(), receipt_cost));
        Self([Some((key.account.bucket(), REQUEST_COST)), counterparty])
    }
}

pub(crate) struct DemandMeter {
    interval: Micros,
    committee_size: u64,
    started_at: Micros,
    /// This and the next are indexed by bucket.
    refused_costs: Vec<u32>,
    read_costs: Vec<u32>,
    total_cost: u64,
    /// The part of `total_cost` that refusals have.
    refused_cost: u64,
    /// That of the previous report.
    refused_cost_per_s: u64,
}

/// Returns the nonzero `costs` per second of `elapsed`, and resets them.
fn take_rates(costs: &mut [u32], elapsed: Micros) -> Vec<(BucketId, u32)> {
    let take_rate = |cost: &mut u32| {
        u32::try_from((u64::from(std::mem::take(cost)) * 1_000_000 + elapsed / 2) / elapsed)
            .unwrap_or(u32::MAX)
    };
    (0..).map(BucketId).zip(costs.iter_mut().map(take_rate)).filter(|(_, rate)| *rate > 0).collect()
}

fn add_cost(costs: &mut [u32], bucket: BucketId, cost: u32) -> u64 {
    costs.get_mut(bucket.index()).into_iter().for_each(|total| *total = total.saturating_add(cost));
    cost.into()
}

impl DemandMeter {
    pub fn new(network: &Network) -> Self {
        Self {
            interval: network
                .get_known_governance()
                .settings
                .parameters
                .load_report_interval_ms
                .max(1)
                .saturating_mul(1000),
            committee_size: network.committee_size.0 as u64,
            started_at: 0,
            refused_costs: vec![0; BUCKET_COUNT],
            read_costs: vec![0; BUCKET_COUNT],
            total_cost: 0,
            refused_cost: 0,
            refused_cost_per_s: 0,
        }
    }

    /// Counts the `costs` of a request if `refusal` is for a full queue.
    pub fn record_refusal(&mut self, costs: RequestCosts, refusal: Refusal) {
        if matches!(refusal, Refusal::Overloaded { .. }) && refusal != OverloadCause::NotReady.into() {
            for (bucket, cost) in costs.0.into_iter().flatten() {
                self.total_cost += add_cost(&mut self.refused_costs, bucket, cost);
                self.refused_cost += u64::from(cost);
            }
        }
    }

    pub fn record_reads(&mut self, queries: &[Query]) {
        for bucket in queries.iter().filter_map(Query::get_bucket) {
            self.total_cost += add_cost(&mut self.read_costs, bucket, QUERY_COST);
        }
    }

    /// Returns a report once per interval, and earlier while refusals rise steeply. It must join a vertex that is proposed anyway, so that reads cause no
    /// rounds.
    pub fn take_report(&mut self, now: Micros) -> Option<DemandReport> {
        let elapsed = now.abs_diff(self.started_at);
        let refused_cost_per_s = self.refused_cost.saturating_mul(1_000_000) / elapsed.max(1);
        let is_rising = elapsed >= self.interval / EARLY_INTERVAL_DIVISOR
            && self.refused_cost >= MIN_EARLY_REFUSED_COST
            && refused_cost_per_s / 2 >= self.refused_cost_per_s;
        // An interval starts with its first cost, or the time before a step would dilute it.
        if elapsed < self.interval && !is_rising && self.total_cost > 0 {
            return None;
        }
        (self.started_at, self.refused_cost, self.refused_cost_per_s) = (now, 0, refused_cost_per_s);
        let total_cost = Some(std::mem::take(&mut self.total_cost)).filter(|cost| *cost > 0)?;
        let report = DemandReport {
            refused_costs: take_rates(&mut self.refused_costs, elapsed),
            // Every member executes a request, but only this one has answered these reads.
            read_costs: take_rates(&mut self.read_costs, elapsed.saturating_mul(self.committee_size)),
        };
        let cost_per_s = total_cost.saturating_mul(1_000_000) / elapsed;
        (cost_per_s >= MIN_REPORTED_COST_PER_S && !report.is_empty()).then_some(report)
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::AccountId;

    use super::*;
    use crate::test_support::{START, create_config};

    #[test]
    fn full_queues_and_reads_are_reported_once_per_interval() {
        let mut meter = DemandMeter::new(&create_config().network);
        assert_eq!(meter.take_report(START), None);
        let costs = RequestCosts([Some((BucketId(1), 3)), Some((BucketId(2), 2))]);
        for _ in 0..100 {
            meter.record_refusal(costs, OverloadCause::PendingRequests.into());
            meter.record_refusal(costs, OverloadCause::NotReady.into());
            meter.record_refusal(costs, Refusal::Malformed);
            meter.record_reads(&[
                Query::Account(AccountId([0; 16]).with_bucket(BucketId(7))),
                Query::Accounts { bucket: BucketId(5000), after: None, limit: 1 },
            ]);
        }
        assert_eq!(meter.take_report(START + 62_499), None);
        let expected = DemandReport {
            refused_costs: vec![(BucketId(1), 600), (BucketId(2), 400)],
            read_costs: vec![(BucketId(7), 50)],
        };
        assert_eq!(meter.take_report(START + 500_000), Some(expected));
        assert_eq!(meter.take_report(START + 1_000_000), None);
    }

    #[test]
    fn only_a_steep_rise_of_refusals_is_reported_early() {
        let mut meter = DemandMeter::new(&create_config().network);
        let mut report_times_ms = Vec::new();
        for time_ms in (0..2000).step_by(50) {
            for _ in 0..if time_ms > 450 { 20 } else { 0 } {
                let costs = RequestCosts([Some((BucketId(1), 3)), None]);
                meter.record_refusal(costs, OverloadCause::PendingRequests.into());
            }
            if let Some(report) = meter.take_report(START + time_ms * 1000) {
                assert_eq!(report.refused_costs, [(BucketId(1), 1200)]);
                report_times_ms.push(time_ms);
            }
        }
        assert_eq!(report_times_ms, [550, 1050, 1550]);
    }
}
