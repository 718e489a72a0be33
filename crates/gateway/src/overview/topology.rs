//! Which shards a request passes through, and how long that takes on a network that is not overloaded.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mojave_types::{
    AccountId, BucketId, CONTROL_SHARD, ControlView, MovePhase, Ownership, ProtocolVersion, Request, ShardId,
};

use super::sample::{Sample, ShardSample};
use crate::admission::{Route, RouteEnd};

const MIN_LATENCY_LIMIT: Duration = Duration::from_secs(1);
/// A read takes two round trips, and a purchase about twelve.
const READS_PER_LATENCY_LIMIT: u32 = 10;
/// The base latency follows a longer route by this factor per sample, which is too slow to follow an overload.
const BASE_DRIFT_FACTOR: f64 = 1.02;

/// It may be outdated, which affects only timeouts, refusals and the order in which requests are sent.
#[derive(Clone, Default)]
pub struct Topology {
    /// It is `None` until a shard has answered.
    pub protocol_version: Option<ProtocolVersion>,
    /// The protocol in which to query each shard, by its last reports.
    supported_protocols: Arc<BTreeMap<ShardId, ProtocolVersion>>,
    ownership: Option<Arc<Ownership>>,
    /// The source of each move that has switched, and whose bucket is not known to be active.
    handoff_sources: Arc<BTreeMap<BucketId, ShardId>>,
    /// The latency of a quorum read of the slowest shard, at its lowest.
    base_latency: Option<Duration>,
}

impl Topology {
    pub fn record_ownership(&mut self, ownership: &Ownership) {
        if self.ownership.as_ref().is_none_or(|known| known.epoch <= ownership.epoch) {
            self.ownership = Some(Arc::new(ownership.clone()));
        }
    }

    fn record_control_view(&mut self, control: &ControlView) {
        self.record_ownership(&control.ownership);
        self.protocol_version = Some(control.system_config.protocol_version);
        let switched = control.moves.iter().filter(|status| status.phase == MovePhase::Switched);
        self.handoff_sources =
            Arc::new(switched.map(|status| (status.route.bucket, status.route.source)).collect());
    }

    pub fn record_sample(&mut self, sample: &Sample) {
        sample.control.iter().for_each(|control| self.record_control_view(&control.value));
        let versions = sample.shards.iter().filter_map(ShardSample::find_protocol_version);
        self.protocol_version = self.protocol_version.max(versions.max());
        let supported = (0..).map(ShardId).zip(&sample.shards);
        Arc::make_mut(&mut self.supported_protocols)
            .extend(supported.filter_map(|(shard, sample)| Some((shard, sample.find_supported_protocol()?))));
        if let Some(latency) = sample.shards.iter().filter_map(|shard| shard.header_latency).max() {
            let floor = MIN_LATENCY_LIMIT / READS_PER_LATENCY_LIMIT;
            let drifted =
                self.base_latency.map_or(latency, |base| base.max(floor).mul_f64(BASE_DRIFT_FACTOR));
            self.base_latency = Some(drifted.min(latency));
        }
    }

    /// Returns the protocol in which to query `shard`. It is the newest one until the shard's validators report otherwise.
    pub fn find_supported_protocol(&self, shard: ShardId) -> ProtocolVersion {
        let reported = self.supported_protocols.get(&shard).copied().unwrap_or(ProtocolVersion::LATEST);
        self.protocol_version.map_or(reported, |active| active.max(reported))
    }

    pub fn get_normal_latency_limit(&self) -> Duration {
        MIN_LATENCY_LIMIT.max(self.base_latency.unwrap_or_default() * READS_PER_LATENCY_LIMIT)
    }

    pub fn find_owner(&self, account: AccountId) -> Option<ShardId> {
        self.find_bucket_owner(account.bucket())
    }

    pub fn find_bucket_owner(&self, bucket: BucketId) -> Option<ShardId> {
        self.ownership.as_ref()?.owners.get(bucket.index()).copied()
    }

    /// A cart waits for all its legs, so its route ends at one for which `is_stopped` holds, if it has one.
    pub fn find_route(&self, request: &Request, is_stopped: impl Fn(RouteEnd) -> bool) -> Route {
        let find_end = |account: AccountId| {
            let owner = self.find_owner(account)?;
            Some(RouteEnd { owner, handoff_source: self.handoff_sources.get(&account.bucket()).copied() })
        };
        let source = find_end(request.key.account).unwrap_or(RouteEnd::new(CONTROL_SHARD));
        let mut leg_ends = request.operation.get_legs().iter().filter_map(|leg| find_end(leg.get_account()));
        let stopped_end = leg_ends.find(|end| is_stopped(*end));
        (
            source,
            stopped_end.or_else(|| request.operation.get_counterparty().and_then(find_end)).unwrap_or(source),
        )
    }
}
