//! What a commit reports to the control shard.

use mojave_control::InflowReport;
use mojave_types::CONTROL_SHARD;

use super::Executor;
use crate::channels::Message;
use crate::inflows::amplify_costs;

/// While the channel to the control shard is half full, a load report covers at least this many intervals.
const BACKLOGGED_INTERVAL_COUNT: u64 = 2;
/// It is dropped if no acknowledgement has arrived after this many.
const MAX_UNACKNOWLEDGED_INTERVAL_COUNT: u64 = 8;

impl Executor {
    /// `elapsed_ms` is the time since the previous commit.
    pub(super) fn send_reports(&mut self, elapsed_ms: u64) {
        let (parameters, ledger_time_ms) =
            (&self.network.settings.parameters, self.block.header.ledger_time_ms);
        // Reports must not fill the channel to a stopped control shard, but an overloaded shard needs them most.
        let (interval_count, is_sent) = match self.has_room_for_reports() {
            true => (1, true),
            false if !self.protocol.reports_inflows => (1, false),
            false if self.channels.has_control_acknowledgement => (BACKLOGGED_INTERVAL_COUNT, true),
            false => (MAX_UNACKNOWLEDGED_INTERVAL_COUNT, false),
        };
        let buckets = &mut self.state.buckets;
        let report =
            self.load.take_report(buckets, parameters, self.protocol, interval_count, ledger_time_ms);
        if let Some(report) = report.filter(|_| is_sent) {
            self.channels.send_message(&mut self.state, CONTROL_SHARD, Message::Load(report));
            if let Some(demand) = self.demand_reports.combine_reports(&self.network, self.get_timer_ms()) {
                self.channels.send_message(&mut self.state, CONTROL_SHARD, Message::Demand(demand));
            }
        }
        if self.protocol.reports_inflows
            && self.has_room_for_reports()
            && let Some(report) = self.build_inflow_report(elapsed_ms)
        {
            self.channels.send_message(&mut self.state, CONTROL_SHARD, Message::Inflow(report));
        }
        self.version_reports.forward_reports(&mut self.state, &mut self.channels, self.shard);
    }

    fn has_room_for_reports(&self) -> bool {
        let max_bytes = self.network.settings.parameters.max_channel_backlog_bytes / 2;
        !self.protocol.bounds_load_reports || self.channels[CONTROL_SHARD].get_backlog_bytes() <= max_bytes
    }

    fn build_inflow_report(&self, elapsed_ms: u64) -> Option<InflowReport> {
        let (network, timer_ms) = (&self.network, self.get_timer_ms());
        let destinations =
            network.shards().filter(|shard| *shard != self.shard && !network.is_retired(*shard));
        let hot_costs =
            self.channels.sent_receipts.list_hot_costs(&self.ownership, destinations.count() as u64);
        let elapsed_ms = elapsed_ms.min(network.settings.parameters.load_report_interval_ms);
        let costs = hot_costs.into_iter().flat_map(|(shard, costs)| {
            let is_counted = |bucket| self.ownership.get_owner(bucket) == shard;
            let refused_cost_per_s = self.demand_reports.sum_refused_costs(network, timer_ms, is_counted);
            amplify_costs(costs, refused_cost_per_s.saturating_mul(elapsed_ms) / 1000)
        });
        Some(InflowReport { timer_ms, costs: costs.collect() }).filter(|report| !report.costs.is_empty())
    }
}
