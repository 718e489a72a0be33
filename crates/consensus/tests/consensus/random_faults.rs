//! Random schedules of faults, followed by a demand for progress.

use mojave_consensus::Timing;
use mojave_types::Micros;
use rand::RngExt;

use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::links::Links;

pub fn create_uniform_timing(duration: Micros) -> Timing {
    Timing {
        min_round_interval: duration,
        grace_percent: duration,
        min_grace: duration,
        max_grace: duration,
        max_vote_delay: duration,
        vote_postponement: duration,
        fetch_delay: duration,
        retry_timeout: duration,
        max_retry_timeout: duration,
        max_timestamp_age: duration,
        ..Timing::default()
    }
}

fn create_random_cluster(validator_count: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::create_stopped(validator_count, seed);
    let rng = &mut cluster.rng;
    cluster.links = Links {
        one_way_delay: rng.random_range(1..10) * MILLISECOND,
        jitter: [0, 5, 60][rng.random_range(0..3)] * MILLISECOND,
        drop_probability: [0.0, 0.02, 0.2][rng.random_range(0..3)],
        duplicate_probability: 0.05,
        is_unordered: rng.random(),
        ..Links::default()
    };
    cluster.sync_duration = [100, 2000, 20_000][rng.random_range(0..3)];
    cluster.snapshot_interval = [3, 20, usize::MAX][rng.random_range(0..3)];
    if rng.random_bool(0.3) {
        cluster.timing =
            Timing { retry_timeout: 30_000, max_retry_timeout: 200_000, ..create_uniform_timing(0) };
    }
    cluster.start_all();
    cluster
}

fn run_fault_schedule(validator_count: usize, seed: u64) {
    println!("validator_count {validator_count}, seed {seed}");
    let mut cluster = create_random_cluster(validator_count, seed);
    let all: Vec<_> = (0..validator_count).collect();
    for _ in 0..10 {
        let victim = cluster.rng.random_range(0..validator_count);
        let duration = cluster.rng.random_range(20..1200) * MILLISECOND;
        match cluster.rng.random_range(0..8) {
            0 | 1 => cluster.crash_validator(victim),
            2 => all.iter().for_each(|index| cluster.crash_validator(*index)),
            3 => cluster.isolate_validators(&all[..victim]),
            4 => cluster.replicas[victim].is_execution_paused = true,
            5 => {
                // A validator without its disk is faulty until it has recovered, so there is one at a time.
                cluster.wipe_validator(victim);
                cluster.start_validator(victim);
                cluster.wait_until(120 * SECOND, |cluster| cluster.have_caught_up(&[victim]));
            }
            6 => {
                let backup = cluster.replicas[victim].disk.clone();
                cluster.run_load(&all, 40 * MILLISECOND, duration);
                cluster.assert_progress(&all, 120 * SECOND);
                cluster.replicas[victim].disk = backup;
                cluster.crash_validator(victim);
                cluster.start_validator(victim);
                cluster.assert_progress(&all, 120 * SECOND);
            }
            _ => cluster.run_for(duration),
        }
        cluster.run_load(&all, 20 * MILLISECOND, duration);
        cluster.heal_network();
        cluster.replicas[victim].is_execution_paused = false;
        cluster.start_all();
    }
    cluster.assert_progress(&all, 120 * SECOND);
    assert!(all.iter().all(|index| cluster.get_status(*index).misbehaving.is_empty()));
    cluster.wait_until(120 * SECOND, Cluster::is_idle);
    assert!(cluster.have_caught_up(&all));
}

/// `MOJAVE_TEST_SEEDS=START..END` selects other seeds.
fn list_seeds(default_count: u64) -> std::ops::Range<u64> {
    let Ok(text) = std::env::var("MOJAVE_TEST_SEEDS") else { return 0..default_count };
    let (start, end) = text.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn four_validators_agree_and_progress_under_random_faults() {
    list_seeds(24).for_each(|seed| run_fault_schedule(4, seed));
}

#[test]
fn seven_validators_agree_and_progress_under_random_faults() {
    list_seeds(8).for_each(|seed| run_fault_schedule(7, seed));
}

#[test]
fn ten_validators_agree_and_progress_under_random_faults() {
    list_seeds(4).for_each(|seed| run_fault_schedule(10, seed));
}
