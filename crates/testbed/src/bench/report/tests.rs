//! Reports of constructed recordings.

use mojave_checker::{BlockLog, CheckOptions, History};
use mojave_types::{BucketId, ValidatorId, ValidatorIndex};
use serde_json::{Value, json};

use super::*;
use crate::NetworkSpec;
use crate::bench::chain::{Chain, ObservedBlock};
use crate::bench::faults::FaultInjector;
use crate::load::{INFINITE_LATENCY_US, LoadResult, RequestKind, Resolution, Sample};

const STARTED_AT: Micros = 1_000_000_000;
const WORKLOAD: &str = r#"
name = "test"
seed = 1
network = { shards = 2, validators_per_shard = 4 }
population = { wallets = 10, initial_balance = 1, zipf_exponent = 0 }
phases = [{ duration_s = 20, rate_start = 100, rate_end = 100, background_mix = { transfer = 1 } }]
faults = [{ at_s = 5, duration_s = 3, shard = 0, validators = 2, kind = "partition" }]
"#;

struct Run {
    recording: Recording,
    samples: Vec<Sample>,
}

/// Returns 100 transfers per second on shard 0 that each take `latency_ms`, and a block every 50 ms.
fn create_run(latency_ms: u32) -> Run {
    let create_sample = |index: u32| Sample {
        decided_weight: 1,
        scheduled_ms: index * 10,
        saved_us: latency_ms * 1000,
        decided_us: latency_ms * 1000,
        final_us: latency_ms * 1000,
        buckets: [BucketId(0); 2],
        kind: RequestKind::Transfer,
        resolution: Resolution::Settled,
        is_background: false,
        is_late: false,
        is_held_back: false,
    };
    let mut chain = Chain::new(2);
    let create_block =
        |index: u64| ObservedBlock { received_at: STARTED_AT + index * 50_000, entry_count: 5 };
    chain.shards[0].blocks = (0..800).map(create_block).collect();
    Run {
        recording: Recording::new(STARTED_AT, LoadResult::default(), chain),
        samples: (0..2000).map(create_sample).collect(),
    }
}

fn build_report(run: &Run) -> Value {
    let network = NetworkSpec::for_loopback("test", 2, 4).unwrap().derive_network().unwrap().0.network;
    let check = mojave_checker::check_history(
        &network,
        &History::default(),
        &BlockLog::default(),
        CheckOptions::default(),
    );
    let (workload, disruptions) =
        (Workload::parse(WORKLOAD).unwrap(), Disruptions::new(&network, &run.recording));
    // Two machines summarize a part each.
    let [mut samples, other] = [0, 1].map(|part| {
        let mut summary = SampleSummary::new(&workload);
        run.samples.iter().skip(part).step_by(2).for_each(|sample| summary.add_sample(sample, &disruptions));
        summary
    });
    samples.merge(&other);
    serde_json::to_value(Report::new(&workload, &disruptions, &samples, SeatCounts::default(), check))
        .unwrap()
}

#[test]
fn unresolved_requests_are_infinite_in_their_window() {
    let mut run = create_run(200);
    for sample in &mut run.samples[1500..1511] {
        (sample.resolution, sample.final_us) = (Resolution::Unresolved, INFINITE_LATENCY_US);
    }
    let report = build_report(&run);
    assert_eq!(report["requests"]["unresolved"], 11);
    let all = &report["latency_ms"]["all"];
    assert_eq!((&all["p99"], all.get("worst_window_p99")), (&json!(200.0), Some(&Value::Null)));
    assert_eq!(
        (&report["timeline"][14]["p99_ms"], &report["timeline"][15]["p99_ms"]),
        (&json!(200.0), &Value::Null)
    );
    assert_eq!(report["latency_ms"]["purchase"], json!({}));
}

#[test]
fn peak_throughput_counts_outcomes_when_they_arrive() {
    let mut run = create_run(0);
    // The network settles half of the offered rate, and the rest after the schedule has ended.
    run.samples.iter_mut().for_each(|sample| sample.final_us = sample.scheduled_ms * 1000);
    let report = build_report(&run);
    assert_eq!(report["peak_settled_per_s"], 50.0);
    assert_eq!(report["max_rate_with_p99_under_1s"], 0.0);
    assert_eq!(report["timeline"].as_array().unwrap().len(), 40);
}

#[test]
fn commit_gaps_need_waiting_requests_and_a_quorum() {
    let mut run = create_run(200);
    run.recording.chain.shards[0].blocks.drain(101..170);
    let report = build_report(&run);
    assert_eq!(report["max_commit_gap_ms"], 3500);
    assert_eq!(report["shards"][1]["max_commit_gap_ms"], 0);

    let mut record =
        FaultInjector::new(&Workload::parse(WORKLOAD).unwrap().faults, STARTED_AT).records.remove(0);
    record.validators =
        [2, 3].map(|index| ValidatorId { shard: ShardId(0), index: ValidatorIndex(index) }).to_vec();
    (record.started_at, record.ended_at) = (Some(STARTED_AT + 5_000_000), Some(STARTED_AT + 8_000_000));
    run.recording.faults = vec![record];
    assert_eq!(build_report(&run)["max_commit_gap_ms"], 500);
    run.recording.faults[0].validators.pop();
    assert_eq!(build_report(&run)["max_commit_gap_ms"], 3500);
}

#[test]
fn commit_percentiles_use_the_nearest_rank() {
    let histograms =
        [BTreeMap::from([(100, 98), (150, 1), (900, 1)]), BTreeMap::from([(120, 90), (400, 10)])];
    let distribution = Distribution::from_histograms(&histograms, 2);
    assert_eq!(distribution.windows[0].unwrap().p99.us, 150_000);
    assert_eq!(distribution.worst_window_p99.unwrap().us, 400_000);
    assert_eq!(distribution.overall.unwrap().p50.us, 120_000);
}

#[test]
fn a_window_names_the_pressure_of_its_seconds() {
    let mut run = create_run(200);
    let machine = MachineLoad { cpu_busy_percent: 60.0, io_pressure_percent: 30.0, ..MachineLoad::default() };
    let seconds = &mut run.recording.measurements.seconds;
    *seconds = vec![SecondSample { machine, ..SecondSample::default() }; 20];
    (seconds[12].machine.io_pressure_percent, seconds[14].machine.cpu_busy_percent) = (80.0, 95.0);
    run.samples[1700..1705].iter_mut().for_each(|sample| sample.is_late = true);
    let report = build_report(&run);
    assert_eq!(report["windows"][0]["causes"], json!([]));
    assert_eq!(report["windows"][1]["causes"], json!(["cpu", "io", "generator"]));
    assert_eq!(report["windows"][1]["io_pressure_percent"], 80.0);
    assert_eq!(report["timeline"][12]["causes"], json!(["io"]));
}

#[test]
fn an_incomplete_recording_fails_the_check() {
    let mut run = create_run(200);
    run.recording.error = Some("no final state".into());
    assert_eq!(build_report(&create_run(200))["check"]["passed"], true);
    assert_eq!(build_report(&run)["check"]["passed"], false);
}

#[test]
fn decided_and_background_latencies_have_their_own_samples() {
    let mut run = create_run(200);
    run.samples.iter_mut().for_each(|sample| sample.decided_us = 150_000);
    for sample in &mut run.samples[..10] {
        (sample.is_background, sample.final_us) = (true, 170_000);
    }
    let latencies = &build_report(&run)["latency_ms"];
    let get_figures = |name: &str| json!([latencies[name]["count"], latencies[name]["p50"]]);
    assert_eq!(get_figures("all"), json!([2000, 200.0]));
    assert_eq!(get_figures("decided"), json!([2000, 150.0]));
    assert_eq!(get_figures("background"), json!([10, 170.0]));
}

#[test]
fn held_back_arrivals_cause_a_warning() {
    let mut run = create_run(200);
    assert_eq!(build_report(&run)["warnings"], json!([]));
    run.samples[1250..1400].iter_mut().for_each(|sample| sample.is_held_back = true);
    let report = build_report(&run);
    assert_eq!(
        json!([report["requests"]["held_back"], report["timeline"][12]["held_back"]]),
        json!([150, 50])
    );
    let warning = report["warnings"][0].as_str().unwrap();
    assert!(warning.contains("held back 150 requests that were due from 12 s to 14 s"), "{warning}");
}
