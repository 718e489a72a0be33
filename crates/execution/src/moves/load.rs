//! Load reports. A shard without client work sends none, so an idle network stays quiet.

use mojave_types::{BucketId, BucketLoad, CONTROL_SHARD};

use crate::Executor;
use crate::channels::Message;
use crate::control::LoadReport;

impl Executor {
    #[inline]
    pub(crate) fn add_cost(&mut self, bucket: BucketId, cost: u32) {
        self.state.buckets[bucket.index()].cost += u64::from(cost);
        if self.shard_state.load_interval_start_ms.is_none() {
            self.start_load_interval();
        }
    }

    /// The work of a commit arrived since the previous one, unless the shard was idle.
    #[cold]
    fn start_load_interval(&mut self) {
        let max_gap_ms = self.get_parameters().load_report_interval_ms / 2;
        let min_start_ms = self.get_ledger_time_ms().saturating_sub(max_gap_ms);
        self.shard_state.load_interval_start_ms = Some(self.get_header().ledger_time_ms.max(min_start_ms));
    }

    pub(super) fn estimate_bucket_size(&self, bucket: BucketId) -> u64 {
        let summary = &self.state.buckets[bucket.index()].summary;
        summary.estimate_size_bytes(self.get_ledger_time_ms(), self.get_parameters().record_retention_ms)
    }

    /// Runs after the last receipt of each commit.
    pub(crate) fn report_load(&mut self) {
        let Some(start_ms) = self.shard_state.load_interval_start_ms else { return };
        let elapsed_ms = self.get_ledger_time_ms() - start_ms;
        if elapsed_ms < self.get_parameters().load_report_interval_ms.max(1) {
            return;
        }
        self.shard_state.load_interval_start_ms = None;
        let measure = |bucket: BucketId| {
            let cost_per_s =
                self.state.buckets[bucket.index()].cost.saturating_mul(1000).div_ceil(elapsed_ms);
            let cost_per_s = u32::try_from(cost_per_s).unwrap_or(u32::MAX);
            (bucket, BucketLoad { cost_per_s, size_bytes: self.estimate_bucket_size(bucket) })
        };
        let loads = self.state.list_active_buckets().map(measure);
        let buckets = loads.filter(|(_, load)| *load != BucketLoad::default()).collect();
        for bucket in &mut self.state.buckets {
            bucket.cost = 0;
        }
        self.send_message(CONTROL_SHARD, Message::Load(LoadReport { buckets }));
    }
}
