//! The JSON report. `docs/benchmarks.md` defines each key.

use std::collections::BTreeMap;
use std::path::PathBuf;

use mojave_checker::CheckReport;
use mojave_types::{BucketId, ShardId};
use serde::Serialize;

use super::causes::Cause;
use super::latency::{Distribution, Latency};
use crate::bench::gateway_faults::GatewayFaultRecord;
use crate::bench::seats::SeatCounts;
use crate::load::{CheckoutReport, LoadCounters};
use crate::local::machine_load::MachineLoad;
use crate::workload::FaultKind;

#[derive(Debug, Serialize)]
pub struct Report {
    pub workload: String,
    pub duration_s: f64,
    /// Reasons why the figures do not describe the offered load.
    pub warnings: Vec<String>,
    pub requests: RequestCounts,
    /// Reject codes and the causes of unresolved requests.
    pub reasons: BTreeMap<String, u64>,
    pub peak_settled_per_s: f64,
    pub max_rate_with_p99_under_1s: f64,
    pub latency_ms: Latencies,
    /// It is `None` without an answered read.
    pub max_availability_age_ms: Option<u64>,
    pub seats: SeatCounts,
    pub checkouts: CheckoutReport,
    /// This, the next and `resources` are `None` if the validators ran on other machines.
    pub validator_cpu_s: Option<f64>,
    pub max_validator_rss_bytes: Option<u64>,
    pub max_commit_gap_ms: u32,
    pub resources: Option<Resources>,
    pub check: CheckReport,
    /// Why the recording is incomplete. The check then fails.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Where the logs and data were kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub directory: Option<PathBuf>,
    pub faults: Vec<FaultReport>,
    pub gateway_faults: Vec<GatewayFaultRecord>,
    pub reconfigurations: Vec<crate::bench::reconfigurations::ReconfigurationReport>,
    /// Verdicts by result: `accepted` or a rejection code.
    pub plans: BTreeMap<String, u64>,
    /// Moves that were aborted or did not finish. They are not in `moves`.
    pub incomplete_move_count: usize,
    pub moves: Vec<MoveReport>,
    pub shards: Vec<ShardReport>,
    pub windows: Vec<Window>,
    pub timeline: Vec<Second>,
}

/// `offered` is the sum of the next five.
#[derive(Debug, Default, Serialize)]
pub struct RequestCounts {
    pub offered: u64,
    pub settled: u64,
    pub rejected: u64,
    pub unresolved: u64,
    pub invalid: u64,
    pub reads: u64,
    /// Those that the generator delayed at its limit of calls in flight.
    pub held_back: u64,
    #[serde(flatten)]
    pub counters: LoadCounters,
    pub overloaded_refusals: u64,
}

#[derive(Debug, Serialize)]
pub struct Latencies {
    pub all: Distribution,
    pub commit: Distribution,
    pub saved: Distribution,
    /// Up to the first certified entry that fixes the outcome.
    pub decided: Distribution,
    /// The writes of `background_mix`.
    pub background: Distribution,
    pub transfer: Distribution,
    pub purchase: Distribution,
    pub cart: Distribution,
    pub read: Distribution,
    pub availability: Distribution,
    pub old: Distribution,
    /// Writes that touch no bucket that moves at any time in the run.
    pub unmoved: Distribution,
    /// Writes that touch no shard during a fault or the recovery from it.
    pub unfaulted: Distribution,
}

#[derive(Debug, Serialize)]
pub struct Resources {
    pub cpu_count: usize,
    /// 0 if committees were not pinned.
    pub cpus_per_shard: usize,
    pub validator_user_cpu_s: f64,
    pub validator_system_cpu_s: f64,
    /// All validator CPU time until the last request ended, per answered request.
    pub validator_cpu_us_per_request: f64,
    /// What any process wrote to the disk of the run's directory in the same time.
    pub disk_written_bytes: u64,
    pub generator_thread_count: u32,
    pub generator_cpu_s: f64,
    /// The whole benchmark process, and then the archiver, the planner and the gateways, until the last request ended.
    pub testbed_cpu_s: f64,
    pub service_cpu_s: f64,
    pub genesis_s: f64,
    pub max_disk_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct MoveReport {
    pub bucket: BucketId,
    pub source: ShardId,
    pub destination: ShardId,
    pub bytes: u64,
    pub started_s: f64,
    pub duration_ms: u64,
    pub unavailable_ms: u64,
    /// `planner` or `operator`.
    pub initiator: &'static str,
}

#[derive(Debug, Serialize)]
pub struct FaultReport {
    pub kind: FaultKind,
    pub exercised: bool,
    /// `None` if the fault never started or its validators never caught up.
    pub recovery_ms: Option<u64>,
    pub started_s: Option<f64>,
    pub ended_s: Option<f64>,
    pub validators: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct ShardReport {
    pub shard: ShardId,
    pub blocks: u64,
    pub entries: u64,
    pub cpu_s: Option<f64>,
    pub max_commit_gap_ms: u32,
}

#[derive(Debug, Serialize)]
pub struct Window {
    pub start_s: usize,
    pub offered_per_s: f64,
    pub settled_per_s: f64,
    pub p50_ms: Latency,
    pub p99_ms: Latency,
    pub unmoved_p99_ms: Latency,
    pub unfaulted_p99_ms: Latency,
    /// The highest figures of its seconds.
    #[serde(flatten)]
    pub machine: MachineLoad,
    pub causes: Vec<Cause>,
}

/// `settled` counts by the time of the outcome, and `offered` and the latencies by scheduled time.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Second {
    pub second: usize,
    pub offered: u64,
    pub settled: u64,
    pub sent_late: u64,
    pub held_back: u64,
    pub p50_ms: Latency,
    pub p99_ms: Latency,
    pub max_validator_rss_bytes: u64,
    pub max_dag_bytes: u64,
    pub max_log_bytes: u64,
    pub max_validator_disk_bytes: u64,
    pub max_snapshot_bytes: u64,
    pub validator_cpu_s: f64,
    pub testbed_cpu_s: f64,
    pub service_cpu_s: f64,
    /// Of processes that are not part of the run, and of the kernel's own threads.
    pub other_cpu_s: f64,
    #[serde(flatten)]
    pub machine: MachineLoad,
    pub causes: Vec<Cause>,
    pub validator_dirtied_bytes: u64,
    pub disk_written_bytes: u64,
    pub entries_by_shard: Vec<u64>,
}
