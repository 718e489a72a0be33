//! Samples the network once a second, for the dashboard and to measure the lag of the index.

mod connection_error;
mod conservation;
mod control;
mod false_replies;
mod heights;
mod leads;
mod manifest_check;
mod move_log;
mod newest_certificate;
mod outages;
mod probe;
mod sample;
mod shard;
mod timeline;
mod topology;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::future::join_all;
use mojave_client::{Client, ClientError};
use mojave_indexer::ShardProgress;
use mojave_types::{Answer, BlockHeader, CONTROL_SHARD, ProtocolVersion, Query, ShardId, ValidatorId};
use serde::Serialize;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio::time::timeout;
use utoipa::ToSchema;

use self::connection_error::ConnectionError;
use self::conservation::Conservation;
use self::control::{ControlOverview, PlanLoads};
use self::false_replies::FalseReplies;
pub use self::heights::Freshness;
use self::leads::Leads;
use self::manifest_check::ManifestCheck;
use self::move_log::MoveLog;
use self::newest_certificate::NewestCertificate;
use self::outages::ShardOutage;
use self::probe::SAMPLE_INTERVAL;
use self::sample::{Sample, Sampler};
use self::shard::{ShardOverview, count_spare_faults};
use self::timeline::ShardTimeline;
pub use self::topology::Topology;
use crate::error::ApiError;
use crate::traffic::{Traffic, TrafficSummary};

#[derive(Serialize, ToSchema)]
pub struct Overview {
    network_name: String,
    /// The time that each `rate_history` covers.
    history_duration_ms: u64,
    traffic: TrafficSummary,
    shards: Vec<ShardOverview>,
    /// Null unless shard 0 answered.
    control: Option<ControlOverview>,
    /// Null unless every live shard answered, and briefly at the first start after a restore.
    conservation: Option<Conservation>,
    /// The newest one, if no validator of its shard answers, which may be the gateway's own fault.
    connection_error: Option<String>,
}

#[derive(Default)]
struct History {
    timelines: Vec<ShardTimeline>,
    plan_loads: PlanLoads,
    false_replies: FalseReplies,
    topology: Topology,
    moves: MoveLog,
    connection_error: ConnectionError,
    /// The newest header of each shard that a quorum has returned.
    headers: BTreeMap<ShardId, BlockHeader>,
    /// For each shard of which a quorum has answered in the newest sample.
    spare_fault_counts: BTreeMap<ShardId, usize>,
}

pub struct Monitor {
    client: Client,
    sampler: Arc<Sampler>,
    pub leads: Leads,
    pub newest_certificate: NewestCertificate,
    pub traffic: Arc<Traffic>,
    outages: Vec<ShardOutage>,
    manifest_check: ManifestCheck,
    history: Mutex<History>,
    first_sample: SetOnce<()>,
}

impl Monitor {
    /// Samples through `client` until `runtime` stops. `other_clients` contribute the false replies that they get.
    pub fn start(runtime: &Handle, client: Client, other_clients: Vec<Client>) -> Arc<Self> {
        let timelines = client.network().shards().map(|_| ShardTimeline::default()).collect();
        let history = Mutex::new(History { timelines, ..History::default() });
        let sampler = Arc::new(Sampler::start(runtime, client.clone()));
        let monitor = Arc::new(Self {
            client: client.clone(),
            sampler: sampler.clone(),
            newest_certificate: NewestCertificate::start(runtime, client.clone(), sampler.clone()),
            leads: Leads::start(runtime, client.clone(), sampler),
            traffic: Arc::default(),
            outages: client.network().shards().map(|_| ShardOutage::default()).collect(),
            manifest_check: ManifestCheck::new(client.network()),
            history,
            first_sample: SetOnce::new(),
        });
        let genesis_ownership = client.network().build_genesis_ownership();
        monitor.lock_history().topology.record_ownership(&genesis_ownership);
        for shard in client.network().live_shards() {
            runtime.spawn(monitor.clone().fetch_ownership(shard));
            runtime.spawn(monitor.clone().fetch_unarchived_headers(shard));
            let monitor = monitor.clone();
            runtime.spawn(async move {
                monitor.outages[shard.index()].follow_shard(&monitor.sampler, shard).await
            });
        }
        if ManifestCheck::is_needed(client.network()) {
            let monitor = monitor.clone();
            runtime.spawn(async move {
                monitor.manifest_check.follow_validators(&monitor.client, &monitor.sampler).await
            });
        }
        runtime.spawn(monitor.traffic.clone().run_intervals());
        let (recorder, clients) = (monitor.clone(), [other_clients, vec![client]].concat());
        runtime.spawn(async move {
            loop {
                recorder.record_sample(&recorder.sampler.take_sample().await, &clients);
                let _ = recorder.first_sample.set(());
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        });
        monitor
    }

    fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn record_sample(&self, sample: &Sample, clients: &[Client]) {
        let History {
            timelines,
            plan_loads,
            false_replies,
            topology,
            moves,
            connection_error,
            headers,
            spare_fault_counts,
        } = &mut *self.lock_history();
        let new_headers = sample.shards.iter().filter_map(|shard| shard.header.clone());
        headers.extend(new_headers.map(|header| (header.shard, header)));
        timelines.iter_mut().zip(&sample.shards).for_each(|(timeline, shard)| timeline.record_sample(shard));
        if let Some(control) = &sample.control {
            plan_loads.record_view(&control.value, timelines, self.client.network().live_shards().count());
            moves.record_view(&control.value);
        }
        connection_error.select_current(self.client.get_connection_error(), self.client.network(), sample);
        false_replies.update_counts(clients);
        topology.record_sample(sample);
        let network = self.client.network();
        let answering_shards =
            network.shards().zip(&sample.shards).filter(|(_, sample)| sample.header.is_some());
        *spare_fault_counts = BTreeMap::from_iter(answering_shards.map(|(shard, sample)| {
            let count_false_replies = |index| false_replies.get_count(ValidatorId { shard, index });
            (shard, count_spare_faults(network.committee_size, sample, count_false_replies))
        }));
    }

    pub fn get_spare_fault_counts(&self) -> BTreeMap<ShardId, usize> {
        self.lock_history().spare_fault_counts.clone()
    }

    pub fn get_read_timeout(&self, shard: ShardId) -> Duration {
        self.sampler.get_read_timeout(shard)
    }

    pub fn get_topology(&self) -> Topology {
        self.lock_history().topology.clone()
    }

    /// See [`Topology::find_supported_protocol`]. It waits for the gateway's first sample.
    pub async fn find_supported_protocol(&self, shard: ShardId) -> ProtocolVersion {
        self.first_sample.wait().await;
        self.lock_history().topology.find_supported_protocol(shard)
    }

    /// Returns `None` for a shard that was added after the start. Clients follow it at once, before the process restarts.
    fn find_outage(&self, shard: ShardId) -> Option<&ShardOutage> {
        self.outages.get(shard.index())
    }

    /// Notes that `shard` has certified a caller's request.
    pub fn record_progress(&self, shard: ShardId) {
        self.find_outage(shard).into_iter().for_each(ShardOutage::record_progress);
    }

    pub fn require_running_shard(&self, shard: ShardId) -> Result<(), ApiError> {
        self.find_outage(shard).and_then(|outage| outage.get_error(shard)).map_or(Ok(()), Err)
    }

    pub async fn wait_for_outage(&self, shard: ShardId) -> ApiError {
        match self.find_outage(shard) {
            Some(outage) => outage.wait_for_error(shard).await,
            None => std::future::pending().await,
        }
    }

    /// Learns of moves from `shard`, at the start and whenever the control shard is down.
    async fn fetch_ownership(self: Arc<Self>, shard: ShardId) {
        loop {
            let result = self.client.read_shard(shard, Query::Ownership).await;
            if let Ok(Answer::Ownership(ownership)) = result.map(|read| read.answer) {
                self.lock_history().topology.record_ownership(&ownership);
                self.wait_for_outage(CONTROL_SHARD).await;
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Reads the oldest block that the archive of `shard` lacks, whenever it precedes the samples.
    async fn fetch_unarchived_headers(self: Arc<Self>, shard: ShardId) {
        self.first_sample.wait().await;
        loop {
            let sample = self.sampler.take_sample().await;
            let sample = &sample.shards[shard.index()];
            if let Some((archived, newest)) = sample.find_archived_height().zip(sample.header.as_ref())
                && archived < newest.height
                && !self.lock_history().timelines[shard.index()].is_archive_lag_exact(archived)
                && let Ok(blocks) = self.client.get_blocks(shard, archived + 1).await
            {
                self.lock_history().timelines[shard.index()].unarchived_header =
                    blocks.into_iter().next().map(|block| block.certificate.header);
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Returns for each shard whether a quorum answers. It waits for the gateway's first sample.
    pub async fn list_quorums(&self) -> Vec<bool> {
        self.first_sample.wait().await;
        self.lock_history().timelines.iter().map(|timeline| timeline.heights.has_quorum()).collect()
    }

    /// Returns why certificates would not verify, if genesis lists other restores than a shard's validators run.
    /// Quorum reads need no certificate, so they succeed all the same.
    pub fn find_genesis_mismatch(&self) -> Option<String> {
        let network = self.client.network();
        let mismatch = self.lock_history().headers.values().find_map(|header| {
            let generation = header.epoch.get_generation();
            if generation > network.get_generation() {
                return Some(ClientError::UnknownCommittee { generation }.to_string());
            }
            network.is_discarded(header).then(|| {
                format!(
                    "genesis.json lists a restore that the validators of shard {} do not run",
                    header.shard
                )
            })
        });
        mismatch.or_else(|| self.manifest_check.find_problem(network))
    }

    /// Classifies an index at `shards` for each shard. It waits only for the gateway's first sample.
    pub async fn list_freshness(&self, shards: &[ShardProgress], tolerance: Duration) -> Vec<Freshness> {
        self.first_sample.wait().await;
        let classify_index =
            |(timeline, indexed): (&ShardTimeline, _)| timeline.heights.classify_index(indexed, tolerance);
        let mut freshness: Vec<_> =
            self.lock_history().timelines.iter().zip(shards).map(classify_index).collect();
        self.list_completed_shards(shards).for_each(|index| freshness[index] = Freshness::Current);
        freshness
    }

    /// Iterates over the indexes of the retired shards of which an index at `shards` has every entry.
    fn list_completed_shards(&self, shards: &[ShardProgress]) -> impl Iterator<Item = usize> {
        let retirements = self.client.network().governance.retired_shards.values();
        retirements
            .filter(|retirement| {
                shards.get(retirement.shard.index()).is_some_and(|tip| tip.height >= retirement.height)
            })
            .map(|retirement| retirement.shard.index())
    }

    /// Returns for each shard how outdated an index at `shards` can be. It waits for the gateway's first sample.
    ///
    /// The samples give a bound that includes their own age. If that exceeds `tolerance` and the index may be current,
    /// a new quorum read decides whether it is, unless it takes longer than `max_wait`.
    pub async fn measure_lags(
        &self,
        shards: &[ShardProgress],
        tolerance: Duration,
        max_wait: Duration,
    ) -> Vec<Duration> {
        let freshness = self.list_freshness(shards, tolerance).await;
        let heights: Vec<_> = shards.iter().map(|indexed| indexed.height).collect();
        let reads = self.client.network().shards().zip(heights).zip(freshness).map(
            |((shard, height), freshness)| async move {
                if freshness != Freshness::Unconfirmed || max_wait.is_zero() {
                    return false;
                }
                let read = timeout(
                    max_wait.min(self.get_read_timeout(shard)),
                    self.client.read_shard(shard, Query::Header),
                );
                matches!(read.await, Ok(Ok(read)) if read.height <= height)
            },
        );
        let mut are_current = join_all(reads).await;
        self.list_completed_shards(shards).for_each(|index| are_current[index] = true);
        let measure_lag = |((timeline, indexed), is_current): ((&ShardTimeline, _), bool)| {
            if is_current { Duration::ZERO } else { timeline.heights.measure_lag(indexed) }
        };
        self.lock_history().timelines.iter().zip(shards).zip(are_current).map(measure_lag).collect()
    }

    pub async fn build_overview(&self) -> Overview {
        let (network, sample) = (self.client.network(), self.sampler.take_sample().await);
        let History { timelines, plan_loads, false_replies, moves, connection_error, .. } =
            &mut *self.lock_history();
        sample.control.iter().for_each(|control| moves.record_view(&control.value));
        let shards =
            network.shards().zip(&sample.shards).zip(&mut *timelines).map(|((shard, sample), timeline)| {
                timeline.record_header(sample);
                let count_false_replies = |index| false_replies.get_count(ValidatorId { shard, index });
                ShardOverview::new(network.committee_size, sample, timeline, count_false_replies)
            });
        let shards = shards.collect();
        let sample_count = timelines[CONTROL_SHARD.index()].get_sample_count();
        Overview {
            network_name: network.genesis.name.clone(),
            history_duration_ms: sample_count as u64 * SAMPLE_INTERVAL.as_millis() as u64,
            traffic: self.traffic.build_summary(),
            shards,
            control: ControlOverview::new(network, &sample, timelines, plan_loads, moves),
            conservation: Conservation::new(network, &sample),
            connection_error: connection_error.select_current(
                self.client.get_connection_error(),
                network,
                &sample,
            ),
        }
    }
}
