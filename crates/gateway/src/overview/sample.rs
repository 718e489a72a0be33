//! What the network says about itself at one moment.
//!
//! Headers and the control state come from quorum reads. Validators' reports on themselves cannot be verified.

use std::sync::Arc;
use std::time::Duration;

use mojave_client::{Client, select_query_protocol};
use mojave_types::{
    Answer, BlockHeader, CommitteeSize, ControlView, Height, ProtocolVersion, Query, Retirement, ShardId,
    ValidatorId, ValidatorIndex, ValidatorStatus,
};
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::probe::{Probe, Reply};

#[derive(Clone, Default)]
pub struct ValidatorSample {
    pub status: ValidatorStatus,
    /// Its previous report, and the time between the two.
    pub previous: Option<(ValidatorStatus, Duration)>,
}

#[derive(Default)]
pub struct ShardSample {
    /// A retired shard is not probed, so its other fields are empty.
    pub retirement: Option<Retirement>,
    pub header: Option<BlockHeader>,
    pub header_received_at: Option<Instant>,
    pub header_latency: Option<Duration>,
    pub validators: Vec<Option<ValidatorSample>>,
    /// When each validator last answered.
    pub answer_times: Vec<Option<Instant>>,
}

pub struct Sample {
    pub control: Option<Arc<Reply<ControlView>>>,
    pub shards: Vec<ShardSample>,
}

pub fn find_median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

impl ShardSample {
    pub fn list_members(&self, size: CommitteeSize) -> impl Iterator<Item = ValidatorIndex> {
        size.members().iter().filter(|_| self.retirement.is_none())
    }

    pub fn list_statuses(&self) -> impl Iterator<Item = &ValidatorStatus> {
        self.validators.iter().flatten().map(|validator| &validator.status)
    }

    /// Returns a height up to which a correct validator has read the blocks back from the archive.
    pub fn find_archived_height(&self) -> Option<Height> {
        find_median(self.list_statuses().map(|status| status.archived_height.0)).map(Height)
    }

    /// Returns the highest protocol that f+1 validators report, so that a correct one has activated it.
    pub fn find_protocol_version(&self) -> Option<ProtocolVersion> {
        let mut versions = Vec::from_iter(self.list_statuses().map(|status| status.active_protocol));
        versions.sort_unstable();
        versions.into_iter().nth_back(self.validators.len().saturating_sub(1) / 3)
    }

    /// See [`select_query_protocol`].
    pub fn find_supported_protocol(&self) -> Option<ProtocolVersion> {
        let size = CommitteeSize(self.validators.len().max(1));
        select_query_protocol(self.list_statuses().map(|status| status.supported_protocol), size)
    }

    /// A validator that replays its log or catches up executes old entries, which are no load.
    pub fn compute_entries_per_s(&self) -> Option<u64> {
        find_median(self.validators.iter().flatten().filter_map(|ValidatorSample { status, previous }| {
            let (previous, interval) =
                previous.as_ref().filter(|(previous, _)| previous.is_ready && status.is_ready)?;
            let has_new_block = status.executed_height > previous.executed_height;
            let entry_count = status.executed_entry_count.checked_sub(previous.executed_entry_count)?
                * u64::from(has_new_block);
            Some((entry_count as f64 / interval.as_secs_f64()).round() as u64)
        }))
    }
}

struct ShardProbes {
    header: Probe<BlockHeader>,
    statuses: Vec<Probe<ValidatorStatus>>,
}

impl ShardProbes {
    fn start(runtime: &Handle, client: Client, shard: ShardId) -> Self {
        let statuses = client.network().committee_size.members().iter().map(|index| {
            let client = client.clone();
            Probe::start(runtime, move || {
                let call = client.get_validator_status(ValidatorId { shard, index });
                async { call.await.ok() }
            })
        });
        let statuses = statuses.collect();
        let header = Probe::start(runtime, move || {
            let call = client.read_shard(shard, Query::Header);
            async { if let Answer::Header(header) = call.await.ok()?.answer { Some(*header) } else { None } }
        });
        Self { header, statuses }
    }

    fn get_sample(&self) -> ShardSample {
        let validators = self.statuses.iter().map(|probe| {
            let [Some(newest), previous] = probe.get_replies() else { return None };
            let previous =
                previous.map(|reply| (reply.value.clone(), newest.received_at - reply.received_at));
            Some(ValidatorSample { status: newest.value.clone(), previous })
        });
        let [header, _] = self.header.get_replies();
        ShardSample {
            retirement: None,
            header_received_at: header.as_ref().map(|reply| reply.received_at),
            header_latency: header.as_ref().map(|reply| reply.latency),
            header: header.map(|reply| reply.value.clone()),
            validators: validators.collect(),
            answer_times: self.statuses.iter().map(Probe::get_answer_time).collect(),
        }
    }
}

pub struct Sampler {
    started_at: Instant,
    control: Probe<ControlView>,
    shards: Vec<SampledShard>,
}

enum SampledShard {
    Live(ShardProbes),
    Retired(Retirement),
}

impl SampledShard {
    fn get_header_probe(&self) -> Option<&Probe<BlockHeader>> {
        if let Self::Live(probes) = self { Some(&probes.header) } else { None }
    }

    fn get_sample(&self) -> ShardSample {
        match self {
            Self::Live(probes) => probes.get_sample(),
            Self::Retired(retirement) => {
                ShardSample { retirement: Some(*retirement), ..ShardSample::default() }
            }
        }
    }
}

impl Sampler {
    pub fn start(runtime: &Handle, client: Client) -> Self {
        let start_shard = |shard| match client.network().find_retirement(shard) {
            Some(retirement) => SampledShard::Retired(*retirement),
            None => SampledShard::Live(ShardProbes::start(runtime, client.clone(), shard)),
        };
        let shards = client.network().shards().map(start_shard).collect();
        let control = Probe::start(runtime, move || {
            let call = client.get_control_view();
            async { call.await.ok() }
        });
        Self { started_at: Instant::now(), control, shards }
    }

    fn get_header_probe(&self, shard: ShardId) -> Option<&Probe<BlockHeader>> {
        self.shards.get(shard.index())?.get_header_probe()
    }

    fn list_header_probes(&self) -> impl Iterator<Item = &Probe<BlockHeader>> {
        self.shards.iter().filter_map(SampledShard::get_header_probe)
    }

    /// Returns the timeout of a quorum read of `shard`, which follows its latency.
    pub fn get_read_timeout(&self, shard: ShardId) -> Duration {
        self.get_header_probe(shard).map(Probe::get_overdue_time).unwrap_or_default()
    }

    pub fn is_read_overdue(&self, shard: ShardId) -> bool {
        self.get_header_probe(shard).is_some_and(Probe::is_overdue)
    }

    /// Returns when a quorum of `shard` last answered.
    pub fn get_answer_time(&self, shard: ShardId) -> Option<Instant> {
        self.get_header_probe(shard)?.get_answer_time()
    }

    pub fn has_any_answer(&self) -> bool {
        self.list_header_probes().any(|probe| probe.get_answer_time().is_some())
    }

    /// Waits only in the gateway's first seconds, so that a pending first reply does not look like an outage.
    pub async fn take_sample(&self) -> Sample {
        self.control.wait_for_first_call(self.started_at).await;
        for probe in self.list_header_probes().collect::<Vec<_>>() {
            probe.wait_for_first_call(self.started_at).await;
        }
        let [control, _] = self.control.get_replies();
        Sample { control, shards: self.shards.iter().map(SampledShard::get_sample).collect() }
    }
}
