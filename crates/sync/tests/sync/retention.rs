//! Flushes, and the deletion of snapshots, copies, partitions and the log.

use mojave_types::storage::Partition;
use mojave_types::{Height, MoveId};

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, create_tuning, get_id};
use crate::moves::Exports;
use crate::rows::{Flush, read_partition};

#[test]
fn a_flush_is_atomic_with_its_certificate_at_any_crash() {
    let id = get_id(SOURCE, 0);
    let mut heights = Vec::new();
    for step_count in 0..3 {
        let mut cluster = Cluster::new(4, create_tuning(), 1);
        cluster.flush_all(&[id], &Flush::new(Height(1), &[Partition(0), Partition(1)], 20));
        cluster.run_until(Cluster::is_idle);
        cluster.flush(
            id,
            &Flush {
                dropped_partitions: vec![Partition(1)],
                ..Flush::new(Height(2), &[Partition(0), Partition(2)], 20)
            },
        );
        assert_eq!(cluster.get_node(id).service.count_pending_flushes(), 1);
        cluster.run_steps_until(step_count, |_| false);
        cluster.restart_node(id);
        let node = cluster.get_node(id);
        assert_eq!(node.service.get_certificate(), Some(&cluster.certify(SOURCE, node.flushed_height)));
        assert_eq!(read_partition(&*node.store, Partition(1)).is_empty(), node.flushed_height == Height(2));
        assert_eq!(read_partition(&*node.store, Partition(2)).is_empty(), node.flushed_height == Height(1));
        heights.push(node.flushed_height);
    }
    assert_eq!(heights, [1, 2, 2].map(Height));
}

#[test]
fn a_restart_recreates_the_checkpoint_of_the_last_flush() {
    let id = get_id(SOURCE, 0);
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    cluster.flush_all(&[id], &Flush::new(Height(1), &[], 5));
    let checkpoints = cluster.get_node(id).store.list_checkpoints();
    cluster.get_node(id).store.delete_checkpoint(checkpoints[0].0);
    cluster.restart_node(id);
    assert_eq!(cluster.get_node(id).store.list_checkpoints(), checkpoints);
}

#[test]
fn two_snapshots_and_the_pinned_ones_are_kept_and_the_log_follows_the_older_recent_one() {
    let id = get_id(SOURCE, 0);
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    for height in 1..=6 {
        let pinned_heights = if height < 6 { vec![Height(1)] } else { Vec::new() };
        cluster.flush_all(&[id], &Flush { pinned_heights, ..Flush::new(Height(height), &[], 5) });
        cluster.run_for(15 * SECOND);
        let node = cluster.get_node(id);
        assert_eq!(node.store.list_checkpoints().len(), [1, 2, 3, 3, 3, 2][height as usize - 1]);
        assert_eq!(node.released_before, 100 * (height - 1));
    }
}

#[test]
fn snapshots_in_quick_succession_do_not_release_recent_log() {
    let id = get_id(SOURCE, 0);
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    for height in 1..=15 {
        cluster.flush_all(&[id], &Flush::new(Height(height), &[], 5));
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_node(id).released_before, 100 * height.saturating_sub(10));
    }
}

#[test]
fn an_aborted_bucket_is_deleted_whether_or_not_it_was_complete() {
    let id = get_id(DESTINATION, 0);
    let partition = Partition::for_move(MoveId(0));
    for (is_complete, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::new(4, create_tuning(), 1);
        let exports = Exports::new(&mut cluster, &[500]);
        cluster.set_tasks(&[id], Height(5), &exports.list_stage_tasks(false));
        cluster.run_until(|cluster| !read_partition(&*cluster.get_node(id).store, partition).is_empty());
        if is_complete {
            exports.wait_for_staging(&mut cluster, &[id]);
        }
        if is_restarted {
            cluster.restart_node(id);
        }
        cluster.set_tasks(&[id], Height(6), &[]);
        for height in 6..8 {
            cluster.flush_all(&[id], &Flush::new(Height(height), &[], 5));
            cluster.run_for(20 * SECOND);
        }
        let node = cluster.get_node(id);
        assert!(read_partition(&*node.store, partition).is_empty());
        assert_eq!(node.store.list_checkpoints().len(), 2);
        assert!(cluster.is_idle());
    }
}

#[test]
fn an_attested_bucket_survives_the_flushes_of_a_replay_before_its_task() {
    let id = get_id(DESTINATION, 0);
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[100]);
    exports.stage(&mut cluster, &[id]);
    cluster.restart_node(id);
    cluster.silent_ids.extend(cluster.list_members(SOURCE));
    for height in 1..5 {
        cluster.set_tasks(&[id], Height(height), &[]);
        cluster.flush_all(&[id], &Flush::new(Height(height), &[], 5));
        cluster.run_for(60 * SECOND);
    }
    exports.stage(&mut cluster, &[id]);
}

#[test]
fn a_bucket_in_use_survives_the_late_flushes_of_earlier_blocks_and_the_release_of_its_copy() {
    let id = get_id(DESTINATION, 0);
    let partition = Partition::for_move(MoveId(0));
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[100]);
    exports.stage(&mut cluster, &[id]);
    let expected = read_partition(&*cluster.get_node(id).store, partition);
    cluster.set_tasks(&[id], Height(9), &[]);
    for height in 5..12 {
        let partitions = if height >= 9 { &[partition][..] } else { &[] };
        cluster.flush_all(&[id], &Flush::new(Height(height), partitions, 0));
        cluster.run_for(60 * SECOND);
        let store = &cluster.get_node(id).store;
        assert_eq!(read_partition(&**store, partition), expected);
        assert_eq!(store.list_checkpoints().len(), if (6..10).contains(&height) { 3 } else { 2 });
    }
}
