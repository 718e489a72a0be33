//! Plans of many small buckets, whose time is that of their turns and timeouts rather than of their bytes.

use mojave_sync::Tuning;
use mojave_types::storage::Partition;
use mojave_types::{Height, Micros, MoveTask, ValidatorSet};

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, get_id};
use crate::moves::Exports;
use crate::rows::Flush;

/// Lists the tasks on the destination, whose members all relay, with the first four sources as exporters.
fn start_staging(cluster: &mut Cluster, exports: &Exports) {
    let mut tasks = exports.list_stage_tasks(false);
    for task in &mut tasks {
        if let MoveTask::Stage { relays, .. } = task {
            *relays = ValidatorSet::full(10);
        }
    }
    cluster.set_tasks(&cluster.list_members(DESTINATION), Height(5), &tasks);
}

fn measure_staging(cluster: &mut Cluster, exports: &Exports) -> Micros {
    let started_at = cluster.now;
    start_staging(cluster, exports);
    exports.wait_for_staging(cluster, &cluster.list_members(DESTINATION));
    cluster.now - started_at
}

#[test]
fn small_buckets_share_the_jobs_of_their_scans() {
    let mut cluster = Cluster::new(4, Tuning::default(), 1);
    Exports::new(&mut cluster, &[20; 100]);
    let job_count = cluster.get_node(get_id(SOURCE, 0)).job_count;
    assert!(job_count < 20, "{job_count} jobs");
}

#[test]
fn silent_exporter_and_silent_backups_cost_one_request_timeout_in_all() {
    let mut cluster = Cluster::new(10, Tuning::default(), 1);
    let exports = Exports::new(&mut cluster, &[20; 40]);
    cluster.silent_ids.extend([0, 5, 6].map(|index| get_id(SOURCE, index)));
    let duration = measure_staging(&mut cluster, &exports);
    assert!(duration < 2 * cluster.tuning.request_timeout, "{duration} µs");
}

#[test]
fn relay_that_has_refused_a_held_request_is_asked_again_at_once() {
    let mut cluster = Cluster::new(10, Tuning::default(), 1);
    let exports = Exports::new(&mut cluster, &[20]);
    // A relay holds a request for 250 ms, and needs 350 ms for the chunk.
    cluster.extra_delays.extend(cluster.list_members(SOURCE).into_iter().map(|id| (id, 150_000)));
    let duration = measure_staging(&mut cluster, &exports);
    assert!(duration < 800_000, "{duration} µs");
}

#[test]
fn request_that_precedes_the_flush_of_a_backup_exporter_ends_its_delay() {
    let mut cluster = Cluster::new(4, Tuning::default(), 1);
    let exports = Exports::new(&mut cluster, &[20]);
    let sources = cluster.list_members(SOURCE);
    sources.iter().for_each(|id| cluster.wipe_node(*id));
    cluster.set_tasks(&sources, Height(1), &Exports::list_export_tasks(1, false));
    cluster.set_tasks(&[get_id(DESTINATION, 0)], Height(5), &exports.list_stage_tasks(false));
    cluster.run_for(SECOND / 10);
    let flush = Flush { pinned_heights: vec![Height(1)], ..Flush::new(Height(1), &[Partition(0)], 5) };
    cluster.flush(sources[3], &flush);
    cluster.run_for(SECOND / 10);
    assert_eq!(cluster.get_node(sources[3]).flushed_height, Height(1));
}

/// Returns a cluster whose sources have flushed `count` exports, and scan each only on request, as under protocol 6.
fn create_unscanned_exports(count: usize) -> (Cluster, Exports) {
    let mut cluster = Cluster::new(10, Tuning::default(), 1);
    let exports = Exports::new(&mut cluster, &vec![20; count]);
    let sources = cluster.list_members(SOURCE);
    sources.iter().for_each(|id| cluster.restart_node(*id));
    cluster.set_tasks(&sources, Height(2), &Exports::list_export_tasks(count, false));
    (cluster, exports)
}

#[test]
fn slow_exporter_causes_one_further_scan() {
    let (mut cluster, exports) = create_unscanned_exports(1);
    cluster.extra_delays.insert(get_id(SOURCE, 0), 2 * SECOND);
    measure_staging(&mut cluster, &exports);
    let backups = &cluster.list_members(SOURCE)[4..];
    assert_eq!(backups.iter().filter(|id| cluster.get_node(**id).service.count_moved_bytes() > 0).count(), 1);
}

#[test]
fn scans_of_a_plan_run_concurrently() {
    let (mut cluster, exports) = create_unscanned_exports(40);
    cluster.scan_delay = SECOND / 2;
    let duration = measure_staging(&mut cluster, &exports);
    assert!(duration < 3 * cluster.scan_delay, "{duration} µs");
}

#[test]
fn snapshot_of_an_aborted_move_is_kept_until_its_scan_has_ended() {
    let (mut cluster, exports) = create_unscanned_exports(1);
    let source = get_id(SOURCE, 0);
    cluster.scan_delay = 10 * SECOND;
    start_staging(&mut cluster, &exports);
    cluster.run_for(SECOND / 10);
    cluster.set_tasks(&[source], Height(3), &[]);
    let is_kept_after_flush = |cluster: &mut Cluster, height| {
        cluster.flush_all(&[source], &Flush::new(Height(height), &[Partition(0)], 5));
        cluster.get_node(source).service.list_snapshot_heights().contains(&Height(1))
    };
    assert!(is_kept_after_flush(&mut cluster, 3));
    cluster.run_for(11 * SECOND);
    assert!(!is_kept_after_flush(&mut cluster, 4));
}
