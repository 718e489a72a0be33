//! The timing of bulk traffic: its overlap with the scan, the order of moves, and the queue that it builds.

use mojave_sync::Tuning;
use mojave_types::{Attestation, Height, MoveId};

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, create_tuning, get_id};
use crate::moves::Exports;

#[test]
fn the_download_starts_long_before_the_scan_ends_and_both_show_progress() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[3000]);
    let (sources, id) = (cluster.list_members(SOURCE), get_id(DESTINATION, 0));
    let size_bytes = cluster.get_node(sources[0]).service.count_moved_bytes();
    sources.iter().for_each(|id| cluster.restart_node(*id));
    cluster.set_tasks(&sources, Height(2), &Exports::list_export_tasks(1, true));
    assert!(sources.iter().all(|id| cluster.get_node(*id).attestations.len() == 1));
    cluster.set_tasks(&[id], Height(5), &exports.list_stage_tasks(false));
    cluster.run_until(|cluster| cluster.get_node(id).service.count_moved_bytes() > 0);
    assert!(cluster.get_node(sources[0]).service.count_moved_bytes() < size_bytes / 4);
    exports.wait_for_staging(&mut cluster, &[id]);
    assert_eq!(cluster.get_node(id).service.count_moved_bytes(), size_bytes);
}

#[test]
fn moves_that_share_a_source_finish_in_the_order_of_their_plan() {
    let mut cluster = Cluster::new(4, Tuning { max_bulk_bytes_per_s: 10_000, ..create_tuning() }, 1);
    let exports = Exports::new(&mut cluster, &[1000, 900, 800, 700]);
    let (destinations, start) = (cluster.list_members(DESTINATION), cluster.now);
    for (id, task) in destinations.iter().zip(exports.list_stage_tasks(false)) {
        cluster.set_tasks(&[*id], Height(5), &[task]);
    }
    cluster.run_for(SECOND);
    cluster.silent_ids.extend(&cluster.list_members(SOURCE)[1..]);
    let mut durations = Vec::new();
    for (index, id) in destinations.iter().enumerate() {
        cluster.run_until(|cluster| !cluster.get_node(*id).attestations.is_empty());
        assert!(destinations[index + 1..].iter().all(|id| cluster.get_node(*id).attestations.is_empty()));
        durations.push(cluster.now - start);
    }
    assert!(durations[0] > 15 * SECOND && durations[0] < durations[3] * 2 / 3, "{durations:?}");
}

#[test]
fn moves_that_share_a_destination_finish_in_the_order_of_their_plan() {
    let mut cluster = Cluster::new(4, Tuning { max_bulk_bytes_per_s: 10_000, ..create_tuning() }, 1);
    let id = get_id(DESTINATION, 0);
    Exports::new(&mut cluster, &[300, 200, 100]).stage(&mut cluster, &[id]);
    assert_eq!(cluster.get_node(id).attestations, [0, 1, 2].map(|id| Attestation::Staged { id: MoveId(id) }));
}

#[test]
fn an_upload_nearly_fills_a_slow_link_and_keeps_its_queue_short() {
    const LINK_BYTES_PER_S: u64 = 12_000_000;
    let mut cluster = Cluster::new(4, Tuning { chunk_bytes: 24 << 10, ..Tuning::default() }, 1);
    let exports = Exports::new(&mut cluster, &[300_000]);
    let (source, destinations) = (get_id(SOURCE, 0), cluster.list_members(DESTINATION));
    cluster.uplink_bytes_per_s = LINK_BYTES_PER_S;
    cluster.silent_ids.extend(&cluster.list_members(SOURCE)[2..]);
    cluster.set_tasks(&destinations, Height(5), &exports.list_stage_tasks(false));
    cluster.run_for(4 * SECOND);
    cluster.sent_chunks.clear();
    let mut delays = Vec::new();
    for _ in 0..400 {
        cluster.run_for(SECOND / 100);
        delays.push(cluster.get_node(source).uplink_idle_at.saturating_sub(cluster.now));
    }
    delays.sort_unstable();
    let sent_bytes: usize =
        cluster.sent_chunks.iter().filter(|chunk| chunk.0 == source).map(|chunk| chunk.2).sum();
    let used_percent = 100 * sent_bytes as u64 / (4 * LINK_BYTES_PER_S);
    assert!(used_percent >= 80 && delays[200] < 10_000, "{used_percent}% used, median delay {}", delays[200]);
}

#[test]
fn an_upload_builds_no_queue_before_its_first_probes_return() {
    let mut cluster = Cluster::new(4, Tuning { chunk_bytes: 24 << 10, ..Tuning::default() }, 1);
    let exports = Exports::new(&mut cluster, &[100_000]);
    let (source, destinations) = (get_id(SOURCE, 0), cluster.list_members(DESTINATION));
    cluster.uplink_bytes_per_s = 12_000_000;
    cluster.set_tasks(&destinations, Height(5), &exports.list_stage_tasks(false));
    cluster.run_until(|cluster| cluster.sent_chunks.iter().any(|chunk| chunk.0 == source));
    for _ in 0..20 {
        cluster.run_for(SECOND / 100);
        let delay = cluster.get_node(source).uplink_idle_at.saturating_sub(cluster.now);
        assert!(delay < 15_000, "a queue of {delay} µs");
    }
}
