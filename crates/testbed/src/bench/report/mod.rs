//! Computes the report of a run from its recording.

mod causes;
mod disruption;
mod format;
mod histogram;
mod latency;
mod samples;
mod summary;

use std::collections::BTreeMap;

use indicatif::HumanCount;
use mojave_checker::CheckReport;
use mojave_types::{Micros, Network, ShardId};

pub(crate) use self::disruption::Disruptions;
pub use self::format::*;
pub use self::latency::{Distribution, Latency, Percentiles};
pub(crate) use self::samples::SampleSummary;
use self::samples::{SecondSummary, Series};
use crate::bench::chain::{ObservedMove, ShardChain};
use crate::bench::faults::FaultRecord;
use crate::bench::monitor::{SecondSample, WINDOW_S};
use crate::bench::recording::{Recording, ResourceUsage};
use crate::bench::seats::SeatCounts;
use crate::load::{MAX_CALLS_IN_FLIGHT, get_variant_name};
use crate::local::machine_load::MachineLoad;
use crate::workload::Workload;

const TARGET_P99: Latency = Latency { us: 1_000_000 };

fn round_to_thousandths(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}

impl Report {
    pub(crate) fn new(
        workload: &Workload,
        disruptions: &Disruptions,
        samples: &SampleSummary,
        seats: SeatCounts,
        check: CheckReport,
    ) -> Self {
        let Disruptions { network, recording, .. } = *disruptions;
        let (duration_s, usage) = (workload.get_duration_s(), recording.usage.as_ref());
        let requests = count_requests(recording, samples);
        let timeline = build_timeline(recording, samples);
        let latency_ms = measure_latencies(recording, samples);
        let windows = build_windows(&timeline, &latency_ms, duration_s);
        let gaps_ms =
            disruptions.measure_commit_gaps_ms(&samples.waiting_times, timeline.len() as u32 * 1000);
        let moves = list_moves(recording);
        let mut plans = BTreeMap::new();
        for (_, rejection) in &recording.chain.verdicts {
            *plans.entry(rejection.map_or("accepted".into(), get_variant_name)).or_default() += 1;
        }
        // A last window that is cut short still counts as 10 s, unless the whole run is shorter.
        let peak_settled =
            timeline.chunks(WINDOW_S).map(|rows| rows.iter().map(|row| row.settled).sum::<u64>()).max();
        let full_windows = windows.iter().take((duration_s as usize / WINDOW_S).max(1));
        let mut report = Self {
            workload: workload.name.clone(),
            duration_s,
            warnings: describe_held_back_arrivals(&timeline).into_iter().collect(),
            reasons: recording.load.reasons.clone(),
            peak_settled_per_s: peak_settled.unwrap_or(0) as f64 / timeline.len().min(WINDOW_S) as f64,
            max_rate_with_p99_under_1s: full_windows
                .filter(|window| window.p99_ms < TARGET_P99)
                .fold(0.0, |best, window| window.offered_per_s.max(best)),
            latency_ms,
            max_availability_age_ms: recording.load.max_availability_age_ms,
            seats,
            checkouts: recording.load.checkouts,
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
            gateway_faults: recording.gateway_faults.clone(),
            reconfigurations: recording.reconfigurations.clone(),
            plans,
            incomplete_move_count: recording.chain.list_moves().count() - moves.len(),
            moves,
            shards: list_shards(network, recording, &gaps_ms),
            windows,
            timeline,
        };
        report.assign_causes();
        report
    }
}

fn count_requests(recording: &Recording, samples: &SampleSummary) -> RequestCounts {
    RequestCounts {
        offered: samples.seconds.iter().map(|row| row.offered).sum(),
        settled: samples.seconds.iter().map(|row| row.settled).sum(),
        rejected: samples.rejected_count,
        unresolved: samples.unresolved_count,
        invalid: samples.invalid_count,
        reads: samples.read_count,
        held_back: samples.seconds.iter().map(|row| row.held_back).sum(),
        counters: recording.load.counters,
        overloaded_refusals: recording.measurements.overloaded_refusal_count,
    }
}

/// An open-loop run that stops sending can hide a collapse, so the report says so in words.
fn describe_held_back_arrivals(timeline: &[Second]) -> Option<String> {
    let rows: Vec<_> = timeline.iter().filter(|row| row.held_back > 0).collect();
    Some(format!(
        "the generator held back {} requests that were due from {} s to {} s, at its limit of {} calls in flight per \
         thread; the network received less than the offered load",
        HumanCount(rows.iter().map(|row| row.held_back).sum()),
        rows.first()?.second,
        rows.last()?.second + 1,
        HumanCount(MAX_CALLS_IN_FLIGHT as u64)
    ))
}

fn measure_latencies(recording: &Recording, samples: &SampleSummary) -> Latencies {
    let measure = |series| Distribution::from_windows(samples.list_windows(series));
    Latencies {
        all: measure(Series::All),
        commit: Distribution::from_histograms(
            &recording.measurements.commit_latencies,
            samples.count_windows(),
        ),
        saved: measure(Series::Saved),
        decided: measure(Series::Decided),
        background: measure(Series::Background),
        transfer: measure(Series::Transfer),
        purchase: measure(Series::Purchase),
        cart: measure(Series::Cart),
        read: measure(Series::Read),
        availability: measure(Series::Availability),
        old: measure(Series::Old),
        unmoved: measure(Series::Unmoved),
        unfaulted: measure(Series::Unfaulted),
    }
}

fn build_timeline(recording: &Recording, samples: &SampleSummary) -> Vec<Second> {
    let build_row = |(second, summary): (usize, &SecondSummary)| {
        let percentiles = Percentiles::from_histogram(&summary.write_latencies).unwrap_or_default();
        let measured = recording.measurements.seconds.get(second).copied().unwrap_or_default();
        let start = recording.started_at + second as Micros * 1_000_000;
        let shards = recording.chain.shards.iter();
        Second {
            second,
            offered: summary.offered,
            settled: summary.settled,
            sent_late: summary.sent_late,
            held_back: summary.held_back,
            p50_ms: percentiles.p50,
            p99_ms: percentiles.p99,
            max_validator_rss_bytes: measured.max_rss_bytes,
            max_dag_bytes: measured.max_dag_bytes,
            max_log_bytes: measured.max_log_bytes,
            max_validator_disk_bytes: measured.max_disk_bytes,
            max_snapshot_bytes: measured.max_snapshot_bytes,
            validator_cpu_s: round_to_thousandths(measured.cpu.validator_s),
            testbed_cpu_s: round_to_thousandths(measured.cpu.testbed_s),
            service_cpu_s: round_to_thousandths(measured.cpu.service_s),
            other_cpu_s: round_to_thousandths(measured.cpu.other_s),
            machine: measured.machine,
            causes: Vec::new(),
            validator_dirtied_bytes: measured.writes.dirtied_bytes,
            disk_written_bytes: measured.writes.device_bytes,
            entries_by_shard: shards.map(|shard| shard.count_entries(start, start + 1_000_000)).collect(),
        }
    };
    samples.seconds.iter().enumerate().map(build_row).collect()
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
            machine: rows.iter().map(|row| row.machine).fold(MachineLoad::default(), MachineLoad::max),
            causes: Vec::new(),
        }
    };
    timeline[..duration_s.ceil() as usize].chunks(WINDOW_S).enumerate().map(build_window).collect()
}

fn describe_resources(recording: &Recording, usage: &ResourceUsage, requests: &RequestCounts) -> Resources {
    let answered_count = (requests.settled + requests.rejected + requests.reads).max(1);
    let sum_seconds = |read: fn(&SecondSample) -> f64| {
        round_to_thousandths(recording.measurements.seconds.iter().map(read).sum())
    };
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
        testbed_cpu_s: sum_seconds(|second| second.cpu.testbed_s),
        service_cpu_s: sum_seconds(|second| second.cpu.service_s),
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
        cpu_s: recording.usage.as_ref().map(|usage| {
            round_to_thousandths(usage.shard_cpu.get(shard.index()).map_or(0.0, |cpu| cpu.get_total_s()))
        }),
        max_commit_gap_ms: gaps_ms[shard.index()],
    };
    network.shards().zip(&recording.chain.shards).map(describe_shard).collect()
}

#[cfg(test)]
mod tests;
