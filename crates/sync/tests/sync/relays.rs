//! A destination committee that shares the download of its buckets.

use mojave_sync::Tuning;
use mojave_types::{Height, Micros, MoveTask, ValidatorId, ValidatorSet};

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, create_tuning, create_uniform_tuning};
use crate::moves::Exports;

/// Each bucket has about 9 chunks.
const ROW_COUNTS: [u64; 8] = [60; 8];

fn create_cluster(tuning: Tuning, seed: u64) -> (Cluster, Exports) {
    let mut cluster = Cluster::new(10, Tuning { max_buffered_bytes: 400_000, ..tuning }, seed);
    let exports = Exports::new(&mut cluster, &ROW_COUNTS);
    (cluster, exports)
}

/// Stages the buckets on `ids`. Returns the time that it took, and how many copies the source has sent.
fn stage_buckets(cluster: &mut Cluster, exports: &Exports, ids: &[ValidatorId]) -> (Micros, f64) {
    let (mut tasks, started_at) = (exports.list_stage_tasks(false), cluster.now);
    for task in &mut tasks {
        if let MoveTask::Stage { relays, .. } = task {
            *relays = ValidatorSet::full(10);
        }
    }
    cluster.set_tasks(ids, Height(5), &tasks);
    exports.wait_for_staging(cluster, ids);
    let source_chunks = cluster.sent_chunks.iter().filter(|(from, ..)| from.shard == SOURCE);
    let sent_bytes: usize = source_chunks.map(|(.., size_bytes)| size_bytes).sum();
    (
        cluster.now - started_at,
        sent_bytes as f64 / cluster.get_node(ids[0]).service.count_moved_bytes() as f64,
    )
}

#[test]
fn source_sends_one_copy_to_a_committee_of_ten() {
    let (mut cluster, exports) = create_cluster(create_tuning(), 1);
    let ids = cluster.list_members(DESTINATION);
    let (duration, copy_count) = stage_buckets(&mut cluster, &exports, &ids);
    assert_eq!(copy_count, 1.0);
    assert!(duration < SECOND / 2, "{duration} µs");
    cluster.run_until(Cluster::is_idle);
}

#[test]
fn slow_source_sends_one_copy_too() {
    let (mut cluster, exports) = create_cluster(create_tuning(), 1);
    let ids = cluster.list_members(DESTINATION);
    cluster.extra_delays.extend(cluster.list_members(SOURCE).into_iter().map(|id| (id, SECOND / 5)));
    assert_eq!(stage_buckets(&mut cluster, &exports, &ids).1, 1.0);
}

#[test]
fn saturated_source_uses_all_its_links_and_sends_few_extra_copies() {
    let mut cluster = Cluster::new(10, Tuning { max_bulk_bytes_per_s: 4000, ..create_tuning() }, 1);
    let exports = Exports::new(&mut cluster, &[20; 100]);
    let ids = cluster.list_members(DESTINATION);
    cluster.tuning = Tuning { max_buffered_bytes: 400_000, ..create_tuning() };
    ids.iter().for_each(|id| cluster.restart_node(*id));
    let (duration, copy_count) = stage_buckets(&mut cluster, &exports, &ids);
    assert!(duration < 15 * SECOND && copy_count < 1.5, "{duration} µs, {copy_count} copies");
}

#[test]
fn three_silent_corrupt_or_refusing_relays_cost_a_bounded_delay_and_few_copies() {
    for (kind, max_duration) in [("silent", 2 * SECOND), ("corrupt", SECOND), ("refusing", 7 * SECOND)] {
        let (mut cluster, exports) = create_cluster(create_tuning(), 1);
        let members = cluster.list_members(DESTINATION);
        let (faulty, correct) = members.split_at(3);
        match kind {
            "silent" => cluster.silent_ids.extend(faulty),
            "corrupt" => cluster.corrupt_ids.extend(faulty),
            // A validator without the task refuses every request.
            _ => {}
        }
        if kind == "corrupt" {
            exports.stage(&mut cluster, faulty);
            cluster.sent_chunks.clear();
        }
        let (duration, copy_count) = stage_buckets(&mut cluster, &exports, correct);
        assert!(duration < max_duration && copy_count < 2.0, "{kind}: {duration} µs, {copy_count} copies");
    }
}

#[test]
fn relayed_staging_completes_under_loss_with_zero_and_huge_timers() {
    for (seed, timer) in [(1, 0), (2, 1), (3, SECOND / 2), (4, 1000 * SECOND)] {
        let (mut cluster, exports) = create_cluster(create_uniform_tuning(timer), seed);
        let members = cluster.list_members(DESTINATION);
        cluster.loss_probability = 0.05;
        cluster.silent_ids.insert(members[0]);
        stage_buckets(&mut cluster, &exports, &members[2..]);
    }
}
