//! Computes the report of a run from its recording.

mod disruption;
mod format;
mod latency;
mod summary;

use std::collections::BTreeMap;

use mojave_checker::CheckReport;
use mojave_types::{Micros, Network, ShardId};
use rayon::prelude::*;

use self::disruption::Disruptions;
pub use self::format::*;
pub use self::latency::{Distribution, Latency, Percentiles};
use crate::bench::chain::{ObservedMove, ShardChain};
use crate::bench::faults::FaultRecord;
use crate::bench::monitor::WINDOW_S;
use crate::bench::recording::{Recording, ResourceUsage};
use crate::load::{RequestKind, Resolution, Sample, get_variant_name};
use crate::workload::Workload;

const TARGET_P99: Latency = Latency { us: 1_000_000 };

fn round_to_thousandths(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

impl Report {
    pub(crate) fn new(
        workload: &Workload,
        network: &Network,
        recording: &Recording,
        check: CheckReport,
    ) -> Self {
        let (duration_s, usage) = (workload.get_duration_s(), recording.usage.as_ref());
        let disruptions = Disruptions::new(network, recording);
        let requests = count_requests(recording);
        let timeline = build_timeline(recording, duration_s);
        let latency_ms =
            measure_latencies(recording, &disruptions, (duration_s / WINDOW_S as f64).ceil() as usize);
        let windows = build_windows(&timeline, &latency_ms, duration_s);
        let gaps_ms = disruptions.measure_commit_gaps_ms(timeline.len() as u32 * 1000);
        let moves = list_moves(recording);
        let mut plans = BTreeMap::new();
        for (_, rejection) in &recording.chain.verdicts {
            *plans.entry(rejection.map_or("accepted".into(), get_variant_name)).or_default() += 1;
        }
        // A last window that is cut short still counts as 10 s, unless the whole run is shorter.
        let peak_settled =
            timeline.chunks(WINDOW_S).map(|rows| rows.iter().map(|row| row.settled).sum::<u64>()).max();
        let full_windows = windows.iter().take((duration_s as usize / WINDOW_S).max(1));
        Self {
            workload: workload.name.clone(),
            duration_s,
            reasons: recording.load.reasons.clone(),
            peak_settled_per_s: peak_settled.unwrap_or(0) as f64 / timeline.len().min(WINDOW_S) as f64,
            max_rate_with_p99_under_1s: full_windows
                .filter(|window| window.p99_ms < TARGET_P99)
                .fold(0.0, |best, window| window.offered_per_s.max(best)),
            latency_ms,
            validator_cpu_s: usage
                .map(|usage| round_to_thousandths(usage.shard_cpu.iter().map(|cpu| cpu.get_total_s()).sum())),
            max_validator_rss_bytes: usage.map(|usage| usage.max_rss_bytes),
            max_commit_gap_ms: gaps_ms.iter().copied().max().unwrap_or(0),
            resources: usage.map(|usage| describe_resources(recording, usage, &requests)),
            requests,
            check: CheckReport { passed: check.passed && recording.error.is_none(), ..check },
            error: recording.error.clone(),
            directory: None,
            faults: list_faults(recording),
            plans,
            incomplete_move_count: recording.chain.list_moves().count() - moves.len(),
            moves,
            shards: list_shards(network, recording, &gaps_ms),
            windows,
            timeline,
        }
    }
}

fn count_requests(recording: &Recording) -> RequestCounts {
    let mut counts = RequestCounts {
        offered: recording.load.samples.len() as u64,
        counters: recording.load.counters,
        overloaded_refusals: recording.measurements.overloaded_refusal_count,
        ..RequestCounts::default()
    };
    for sample in &recording.load.samples {
        *match (sample.resolution, sample.kind) {
            (Resolution::Unresolved, _) => &mut counts.unresolved,
            (Resolution::Settled, _) => &mut counts.settled,
            (Resolution::Rejected, _) => &mut counts.rejected,
            (Resolution::Completed, RequestKind::Read) => &mut counts.reads,
            (Resolution::Completed, _) => &mut counts.invalid,
        } += 1;
    }
    counts
}

fn select_write(sample: &Sample) -> Option<u32> {
    sample.is_write().then_some(sample.final_us)
}

fn measure_latencies(recording: &Recording, disruptions: &Disruptions, window_count: usize) -> Latencies {
    let measure = |select: &dyn Fn(&Sample) -> Option<u32>| {
        Distribution::from_samples(&recording.load.samples, window_count, select)
    };
    let measure_kind = |kind| measure(&|sample| (sample.kind == kind).then_some(sample.final_us));
    Latencies {
        all: measure(&select_write),
        commit: Distribution::from_histograms(&recording.measurements.commit_latencies, window_count),
        saved: measure(&|sample| sample.is_write().then_some(sample.saved_us)),
        transfer: measure_kind(RequestKind::Transfer),
        purchase: measure_kind(RequestKind::Purchase),
        read: measure_kind(RequestKind::Read),
        old: measure_kind(RequestKind::Old),
        unmoved: measure(&|sample| {
            select_write(sample).filter(|_| !disruptions.touches_moved_bucket(sample))
        }),
        unfaulted: measure(&|sample| {
            select_write(sample).filter(|_| !disruptions.touches_faulted_shard(sample))
        }),
    }
}

/// Returns a row for each second of the schedule, and further rows up to the last outcome.
fn build_timeline(recording: &Recording, duration_s: f64) -> Vec<Second> {
    let samples = &recording.load.samples;
    let settled = || samples.iter().filter(|sample| sample.resolution == Resolution::Settled);
    let last_second = settled().map(|sample| sample.get_finished_ms() as usize / 1000).max().unwrap_or(0);
    let row_count = (last_second + 1).max(duration_s.ceil() as usize);
    let mut rows = vec![Second::default(); row_count];
    samples
        .iter()
        .for_each(|sample| rows[(sample.scheduled_ms as usize / 1000).min(row_count - 1)].offered += 1);
    settled().for_each(|sample| rows[sample.get_finished_ms() as usize / 1000].settled += 1);
    let latencies = latency::group_latencies(samples, 1000, row_count, select_write);
    rows.par_iter_mut().zip(latencies).enumerate().for_each(|(second, (row, mut latencies_us))| {
        let percentiles = Percentiles::from_values(&mut latencies_us).unwrap_or_default();
        let measured = recording.measurements.seconds.get(second).copied().unwrap_or_default();
        let start = recording.started_at + second as Micros * 1_000_000;
        let shards = recording.chain.shards.iter();
        *row = Second {
            second,
            p50_ms: percentiles.p50,
            p99_ms: percentiles.p99,
            max_validator_rss_bytes: measured.max_rss_bytes,
            max_dag_bytes: measured.max_dag_bytes,
            max_log_bytes: measured.max_log_bytes,
            max_validator_disk_bytes: measured.max_disk_bytes,
            max_snapshot_bytes: measured.max_snapshot_bytes,
            validator_cpu_s: round_to_thousandths(measured.cpu_s),
            validator_dirtied_bytes: measured.writes.dirtied_bytes,
            disk_written_bytes: measured.writes.device_bytes,
            entries_by_shard: shards.map(|shard| shard.count_entries(start, start + 1_000_000)).collect(),
            ..*row
        };
    });
    rows
}

fn build_windows(timeline: &[Second], latencies: &Latencies, duration_s: f64) -> Vec<Window> {
    let build_window = |(index, rows): (usize, &[Second])| {
        let start_s = index * WINDOW_S;
        let get_window = |distribution: &Distribution| distribution.windows[index].unwrap_or_default();
        let offered: u64 = rows.iter().map(|row| row.offered).sum();
        Window {
            start_s,
            offered_per_s: round_to_thousandths(
                offered as f64 / (duration_s - start_s as f64).min(WINDOW_S as f64),
            ),
            settled_per_s: round_to_thousandths(
                rows.iter().map(|row| row.settled).sum::<u64>() as f64 / rows.len() as f64,
            ),
            p50_ms: get_window(&latencies.all).p50,
            p99_ms: get_window(&latencies.all).p99,
            unmoved_p99_ms: get_window(&latencies.unmoved).p99,
            unfaulted_p99_ms: get_window(&latencies.unfaulted).p99,
        }
    };
    timeline[..duration_s.ceil() as usize].chunks(WINDOW_S).enumerate().map(build_window).collect()
}

fn describe_resources(recording: &Recording, usage: &ResourceUsage, requests: &RequestCounts) -> Resources {
    let answered_count = (requests.settled + requests.rejected + requests.reads).max(1);
    Resources {
        cpu_count: usage.cpu_count,
        cpus_per_shard: usage.cpus_per_shard,
        validator_user_cpu_s: round_to_thousandths(usage.shard_cpu.iter().map(|cpu| cpu.user_s).sum()),
        validator_system_cpu_s: round_to_thousandths(usage.shard_cpu.iter().map(|cpu| cpu.system_s).sum()),
        validator_cpu_us_per_request: round_to_thousandths(
            usage.cpu_with_drain_s * 1e6 / answered_count as f64,
        ),
        disk_written_bytes: recording
            .measurements
            .seconds
            .iter()
            .map(|second| second.writes.device_bytes)
            .sum(),
        generator_thread_count: recording.load.thread_count,
        generator_cpu_s: round_to_thousandths(recording.load.cpu_us as f64 / 1e6),
        genesis_s: round_to_thousandths(usage.genesis_s),
        max_disk_bytes: usage.max_disk_bytes,
    }
}

fn list_moves(recording: &Recording) -> Vec<MoveReport> {
    let describe_move = |observed: ObservedMove| {
        let (cut_at, activated_at) = (observed.cut_at?, observed.activated_at?);
        Some(MoveReport {
            bucket: observed.route.bucket,
            source: observed.route.source,
            destination: observed.route.destination,
            bytes: observed.size_bytes,
            started_s: f64::from(recording.get_elapsed_ms(observed.started_at)) / 1000.0,
            duration_ms: activated_at.saturating_sub(observed.started_at).div_ceil(1000),
            unavailable_ms: activated_at.saturating_sub(cut_at).div_ceil(1000),
            initiator: if observed.is_from_operator { "operator" } else { "planner" },
        })
    };
    recording.chain.list_moves().filter_map(describe_move).collect()
}

fn list_faults(recording: &Recording) -> Vec<FaultReport> {
    let to_seconds = |time| f64::from(recording.get_elapsed_ms(time)) / 1000.0;
    let describe_fault = |record: &FaultRecord| FaultReport {
        kind: record.fault.kind,
        exercised: record.is_exercised,
        recovery_ms: record
            .ended_at
            .zip(record.recovered_at)
            .map(|(end, recovery)| (recovery - end).div_ceil(1000)),
        started_s: record.started_at.map(to_seconds),
        ended_s: record.ended_at.map(to_seconds),
        validators: record.validators.iter().map(ToString::to_string).collect(),
    };
    recording.faults.iter().map(describe_fault).collect()
}

fn list_shards(network: &Network, recording: &Recording, gaps_ms: &[u32]) -> Vec<ShardReport> {
    let describe_shard = |(shard, chain): (ShardId, &ShardChain)| ShardReport {
        shard,
        blocks: chain.get_height().0,
        entries: chain.count_entries(0, Micros::MAX),
        cpu_s: recording
            .usage
            .as_ref()
            .map(|usage| round_to_thousandths(usage.shard_cpu[shard.index()].get_total_s())),
        max_commit_gap_ms: gaps_ms[shard.index()],
    };
    network.shards().zip(&recording.chain.shards).map(describe_shard).collect()
}

#[cfg(test)]
mod tests;
