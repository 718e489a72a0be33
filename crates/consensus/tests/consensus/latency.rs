//! Commit latency in simulated time, from the arrival of a request to its durable commit on that validator.

use mojave_consensus::{Message, Timing};
use mojave_types::Micros;

use crate::byzantine::create_withholding_interceptor;
use crate::cluster::{Cluster, Interceptor, MILLISECOND, SECOND};

#[derive(Clone, Copy, Debug, Default)]
struct Scenario {
    crashed_count: usize,
    withholder_count: usize,
    /// The first validator sends each proposal this late, and is otherwise honest.
    proposal_delay: Micros,
    packet_loss: f64,
    /// Per validator. 400 bytes per millisecond are 25,000 transfers per second for the committee.
    bytes_per_millisecond: usize,
}

#[derive(Debug)]
struct Measurement {
    p50_ms: u64,
    p99_ms: u64,
    /// Per running validator and round.
    sync_count: f64,
    message_count: f64,
    sent_kilobytes: f64,
}

fn measure_latency(scenario: Scenario, timing: Timing, duration: Micros) -> Measurement {
    const REQUEST_INTERVAL_MS: usize = 5;
    let mut cluster = Cluster::create_stopped(10, 1);
    cluster.timing = timing;
    cluster.links.packet_loss = scenario.packet_loss;
    cluster.request_bytes = (scenario.bytes_per_millisecond * REQUEST_INTERVAL_MS).max(8);
    cluster.snapshot_interval = 100;
    cluster.interceptor = create_withholding_interceptor(&cluster, scenario.withholder_count);
    if scenario.proposal_delay > 0 {
        cluster.interceptor = Box::new(move |from, _, message| {
            Some(if from == 0 && matches!(message, Message::Proposal(_)) {
                scenario.proposal_delay
            } else {
                0
            })
        });
    }
    (scenario.crashed_count..10).for_each(|index| cluster.start_validator(index));
    let honest: Vec<_> =
        (scenario.crashed_count + scenario.withholder_count + usize::from(scenario.proposal_delay > 0)..10)
            .collect();
    cluster.run_load(&honest, REQUEST_INTERVAL_MS as u64 * MILLISECOND, duration);
    cluster.assert_progress(&honest, 20 * SECOND);

    let steady = &cluster.requests[2000 / REQUEST_INTERVAL_MS * honest.len()..];
    let mut latencies: Vec<_> = steady
        .iter()
        .map(|request| request.commit_time.unwrap_or(cluster.now) - request.submit_time)
        .collect();
    latencies.sort_unstable();
    let divisor = cluster.get_status(9).round.0 as f64 * cluster.list_running().len() as f64;
    Measurement {
        p50_ms: latencies[latencies.len() / 2] / MILLISECOND,
        p99_ms: latencies[latencies.len() * 99 / 100] / MILLISECOND,
        sync_count: cluster.sync_count as f64 / divisor,
        message_count: cluster.message_count as f64 / divisor,
        sent_kilobytes: cluster.sent_bytes as f64 / 1000.0 / divisor,
    }
}

#[test]
fn commit_takes_under_six_one_way_delays_without_loss() {
    let clean = Scenario::default();
    for scenario in [clean, Scenario { crashed_count: 3, ..clean }, Scenario { withholder_count: 2, ..clean }]
    {
        let measurement = measure_latency(scenario, Timing::default(), 6 * SECOND);
        assert!(measurement.p99_ms <= 150 && measurement.sync_count < 2.5, "{scenario:?}: {measurement:?}");
    }
}

#[test]
fn author_that_is_always_late_within_the_grace_period_does_not_slow_the_committee() {
    let scenario = Scenario { proposal_delay: 70 * MILLISECOND, ..Scenario::default() };
    let measurement = measure_latency(scenario, Timing::default(), 10 * SECOND);
    assert!(measurement.p50_ms <= 125, "{measurement:?}");
}

#[test]
fn late_vertices_of_an_ineligible_author_share_the_ballots_of_the_next_round() {
    let scenario = Scenario { proposal_delay: 70 * MILLISECOND, ..Scenario::default() };
    let [punctual, late] = [Scenario::default(), scenario]
        .map(|scenario| measure_latency(scenario, Timing::default(), 10 * SECOND));
    assert!(late.sync_count < punctual.sync_count + 0.3, "{late:?} against {punctual:?}");
}

#[test]
#[ignore = "prints the table in journal/decisions/consensus-latency.md"]
fn print_latency_table() {
    let mut scenarios = Vec::new();
    for (crashed_count, withholder_count) in [(0, 0), (0, 2), (3, 0)] {
        for (packet_loss, bytes_per_millisecond) in [(0.0, 400), (0.005, 100), (0.005, 400)] {
            scenarios.push(Scenario {
                crashed_count,
                withholder_count,
                packet_loss,
                bytes_per_millisecond,
                ..Scenario::default()
            });
        }
    }
    let timing = Timing::default();
    std::thread::scope(|scope| {
        let timing = &timing;
        let threads: Vec<_> = scenarios
            .iter()
            .map(|scenario| scope.spawn(move || measure_latency(*scenario, timing.clone(), 40 * SECOND)))
            .collect();
        for (scenario, thread) in scenarios.iter().zip(threads) {
            let Measurement { p50_ms, p99_ms, sync_count, message_count, sent_kilobytes } =
                thread.join().unwrap();
            println!(
                "{scenario:?}: {p50_ms} / {p99_ms} ms, {sync_count:.2} syncs, {message_count:.1} messages, {sent_kilobytes:.0} kB"
            );
        }
    });
}

/// Runs a load of 6 s, with `interceptor` from the third second on. Returns the longest commit latency in ms.
fn measure_longest_latency(interceptor: Interceptor, submitters: &[usize]) -> u64 {
    let mut cluster = Cluster::create(10, 1);
    cluster.run_load(submitters, 5 * MILLISECOND, 2 * SECOND);
    let first_index = cluster.requests.len();
    cluster.interceptor = interceptor;
    cluster.run_load(submitters, 5 * MILLISECOND, 4 * SECOND);
    cluster.assert_progress(submitters, 20 * SECOND);
    let latencies = cluster.requests[first_index..]
        .iter()
        .map(|request| request.commit_time.unwrap_or(cluster.now) - request.submit_time);
    latencies.max().unwrap() / MILLISECOND
}

#[test]
fn leaders_that_fall_silent_cost_one_grace_period() {
    let latency_ms =
        measure_longest_latency(Box::new(|from, _, _| (from >= 2).then_some(0)), &[2, 3, 4, 5, 6, 7, 8, 9]);
    assert!(latency_ms <= 260, "{latency_ms}");
}

#[test]
fn leader_whose_batch_reaches_two_voters_is_certified_instead_of_skipped() {
    let drop_batches = |from: usize, to: usize, message: &mut Message| match message {
        Message::Votes(_) if from == 0 => None,
        Message::Batch(_) | Message::FetchedBatch { .. } if from == 0 && to > 2 => None,
        _ => Some(0),
    };
    let mut cluster = Cluster::create(10, 1);
    cluster.interceptor = Box::new(drop_batches);
    cluster.run_load(&[0], 5 * MILLISECOND, 500 * MILLISECOND);
    cluster.assert_progress(&[0, 5], 20 * SECOND);
    let first = &cluster.requests[0];
    let latency_ms = (first.commit_time.unwrap() - first.submit_time) / MILLISECOND;
    assert!(latency_ms <= 400, "{latency_ms}");
}

#[test]
fn batches_of_a_skipped_vertex_are_proposed_again_at_once() {
    let mut dropped_round = None;
    let drop_one_proposal = move |from: usize, _, message: &mut Message| match message {
        Message::Proposal(proposal) if from == 0 => {
            let round = proposal.vertex.id.round;
            (*dropped_round.get_or_insert(round) != round).then_some(0)
        }
        _ => Some(0),
    };
    let latency_ms = measure_longest_latency(Box::new(drop_one_proposal), &[0]);
    assert!((300..=600).contains(&latency_ms), "{latency_ms}");
}
