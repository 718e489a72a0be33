//! Load reports. A shard without client work sends none, so an idle network stays quiet.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_control::LoadReport;
use mojave_state::BucketTable;
use mojave_types::{BucketId, BucketLoad, Parameters, ProtocolConfig};

use crate::block_builder::BlockBuilder;
use crate::moves::estimate_copied_bytes;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct LoadMeter {
    /// The start of the interval that the next report covers. It is `None` while there is no cost to report.
    interval_start_ms: Option<u64>,
    /// The time since the previous commit that ledger time does not show.
    #[borsh(skip)]
    standstill_ms: u64,
}

impl LoadMeter {
    /// Starts a commit, before which `standstill_ms` have passed without ledger time. The interval includes them.
    pub fn observe_standstill(&mut self, standstill_ms: u64) {
        self.standstill_ms = standstill_ms;
        self.interval_start_ms =
            self.interval_start_ms.map(|start_ms| start_ms.saturating_sub(standstill_ms));
    }

    /// Notes that the open block has a cost.
    #[inline]
    pub fn start_interval(&mut self, parameters: &Parameters, block: &BlockBuilder) {
        if self.interval_start_ms.is_none() {
            // The work of a commit arrived since the previous one, unless the shard was idle.
            let min_start_ms =
                block.header.ledger_time_ms.saturating_sub(parameters.load_report_interval_ms / 2);
            let previous_ms = block.get_finished_header().ledger_time_ms.saturating_sub(self.standstill_ms);
            self.interval_start_ms = Some(previous_ms.max(min_start_ms));
        }
    }

    /// Returns a report once it covers `interval_count` report intervals, and resets the costs. It runs after the last receipt of each commit.
    pub fn take_report(
        &mut self,
        buckets: &mut BucketTable,
        parameters: &Parameters,
        protocol: &ProtocolConfig,
        interval_count: u64,
        ledger_time_ms: u64,
    ) -> Option<LoadReport> {
        let elapsed_ms = ledger_time_ms - self.interval_start_ms?;
        if elapsed_ms < parameters.load_report_interval_ms.max(1).saturating_mul(interval_count) {
            return None;
        }
        self.interval_start_ms = None;
        let measure_bucket = |id: BucketId| {
            let bucket = &buckets[id];
            let cost_per_s = bucket.cost.saturating_mul(1000).div_ceil(elapsed_ms);
            let mut size_bytes =
                bucket.summary.estimate_size_bytes(ledger_time_ms, parameters.record_retention_ms);
            if protocol.leaves_residues {
                size_bytes = size_bytes.min(estimate_copied_bytes(parameters, bucket, cost_per_s));
            }
            (id, BucketLoad { cost_per_s: u32::try_from(cost_per_s).unwrap_or(u32::MAX), size_bytes })
        };
        let loads = buckets.list_active().map(measure_bucket);
        let report =
            LoadReport { buckets: loads.filter(|(_, load)| *load != BucketLoad::default()).collect() };
        buckets.reset_costs();
        Some(report)
    }
}
