//! State sync under long delays and slow links, and its reuse of the rows that a validator holds.

use mojave_sync::Tuning;
use mojave_types::{Height, Micros, ValidatorId};

use crate::cluster::{Cluster, DESTINATION, SECOND, create_tuning, create_uniform_tuning, get_id};
use crate::rows::{Flush, create_rows, read_partition};
use crate::state_sync::{PARTITIONS, create_cluster, read_state, start_sync, sync_to_newest};

/// Runs one state sync while the peers flush every second, and returns its duration.
fn sync_during_flushes(cluster: &mut Cluster, laggard: ValidatorId) -> Micros {
    let (peers, start) = (&cluster.list_members(DESTINATION)[1..], cluster.now);
    let mut states = vec![read_state(cluster, peers[0]); 4];
    while cluster.get_node(laggard).replacement_count == 0 {
        assert!(states.len() < 5000, "state sync does not converge");
        start_sync(cluster, laggard);
        cluster.flush_all(peers, &Flush::new(Height(states.len() as u64), &PARTITIONS, 40));
        states.push(read_state(cluster, peers[0]));
        cluster.run_for(SECOND);
        assert!(cluster.nodes.values().all(|node| node.store.list_checkpoints().len() <= 4));
    }
    assert_eq!(read_state(cluster, laggard), states[cluster.get_node(laggard).flushed_height.0 as usize]);
    let duration = cluster.now - start;
    cluster.run_until(Cluster::is_idle);
    assert_eq!(cluster.get_node(laggard).store.list_checkpoints().len(), 1);
    assert!(peers.iter().all(|id| cluster.get_node(*id).store.list_checkpoints().len() == 2));
    duration
}

#[test]
fn a_download_completes_after_a_hundred_lease_timeouts() {
    let tuning = Tuning { max_served_bytes_per_s: 300, ..create_tuning() };
    let (mut cluster, laggard) = create_cluster(4, tuning.clone(), 1);
    cluster.loss_probability = 0.05;
    assert!(sync_during_flushes(&mut cluster, laggard) > 100 * tuning.lease_timeout);
}

#[test]
fn state_sync_converges_with_long_and_unequal_delays() {
    for tuning in [create_tuning(), create_uniform_tuning(100_000)] {
        for slow_index in [0, 1] {
            let (mut cluster, laggard) = create_cluster(4, tuning.clone(), 1);
            cluster.extra_delays.insert(get_id(DESTINATION, slow_index), 30 * SECOND);
            cluster.silent_ids.insert(get_id(DESTINATION, 3));
            sync_during_flushes(&mut cluster, laggard);
        }
    }
}

#[test]
fn state_sync_converges_while_a_faulty_peer_vouches_for_the_snapshots_of_one_near_peer() {
    for tuning in [create_tuning(), create_uniform_tuning(100_000)] {
        let (mut cluster, laggard) = create_cluster(4, tuning, 1);
        cluster.extra_delays.insert(get_id(DESTINATION, 1), 30 * SECOND);
        cluster.withholding_ids.insert(get_id(DESTINATION, 3));
        sync_during_flushes(&mut cluster, laggard);
    }
}

#[test]
fn a_link_on_which_each_chunk_outlasts_the_timeouts_carries_few_duplicates() {
    let count_chunks = |uplink_bytes_per_s| {
        let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
        cluster.uplink_bytes_per_s = uplink_bytes_per_s;
        sync_during_flushes(&mut cluster, laggard);
        cluster.count_chunks_sent_to(laggard)
    };
    let (expected, actual) = (count_chunks(u64::MAX), count_chunks(50));
    assert!(actual <= 2 * expected, "{actual} chunks were sent for {expected}");
}

/// Returns a cluster whose validators share a large partition at height 1, and the one that stays there.
fn create_large_cluster() -> (Cluster, ValidatorId, Vec<ValidatorId>) {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let members = cluster.list_members(DESTINATION);
    let mut flush = Flush::new(Height(1), &PARTITIONS, 5);
    flush.rows.extend(create_rows(PARTITIONS[1], 3000, 1));
    cluster.flush_all(&members, &flush);
    (cluster, members[0], members[1..].to_vec())
}

#[test]
fn unchanged_tables_are_neither_scanned_nor_downloaded() {
    let (mut cluster, laggard, peers) = create_large_cluster();
    for height in (2..9).map(Height) {
        let flush =
            Flush { rows: create_rows(PARTITIONS[0], 5, height.0), ..Flush::new(height, &PARTITIONS, 0) };
        cluster.flush_all(&peers, &flush);
        cluster.restart_node(peers[height.0 as usize % 3]);
    }
    sync_to_newest(&mut cluster, laggard);
    assert_eq!(cluster.count_chunks_sent_to(laggard), 1);
    assert!(cluster.nodes.values().all(|node| node.job_count < 10));
}

#[test]
fn only_the_chunks_that_differ_are_downloaded_from_a_changed_table() {
    let (mut cluster, laggard, peers) = create_large_cluster();
    let mut flush = Flush::new(Height(2), &PARTITIONS, 0);
    let keys: Vec<_> = create_rows(PARTITIONS[1], 3000, 1).into_keys().collect();
    flush.rows.extend([(keys[10].clone(), vec![1]), ([&keys[1000][..], &[0]].concat(), vec![2; 300])]);
    flush.deleted_keys.extend([keys[2000].clone(), keys[5999].clone()]);
    cluster.flush_all(&peers, &flush);
    sync_to_newest(&mut cluster, laggard);
    assert_eq!(cluster.count_chunks_sent_to(laggard), 4);
}

#[test]
fn records_below_the_watermark_of_their_partition_are_not_downloaded() {
    let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
    let flush =
        Flush { record_watermarks_ms: vec![(PARTITIONS[1], 35)], ..Flush::new(Height(4), &PARTITIONS, 40) };
    cluster.flush_all(&cluster.list_members(DESTINATION)[1..], &flush);
    start_sync(&mut cluster, laggard);
    cluster.run_until(Cluster::is_idle);
    let count_rows = |partition| read_partition(&*cluster.get_node(laggard).store, partition).len();
    assert_eq!(PARTITIONS.map(count_rows), [40 + 30, 40 + 5]);
}

#[test]
fn a_replacement_with_rows_of_a_higher_snapshot_is_not_reused_for_a_lower_one() {
    let (mut cluster, laggard) = create_cluster(7, create_tuning(), 1);
    let members = cluster.list_members(DESTINATION);
    sync_to_newest(&mut cluster, laggard);
    cluster.flush_all(&members[1..], &Flush::new(Height(4), &PARTITIONS, 0));
    cluster.flush_all(&members[4..], &Flush::new(Height(5), &PARTITIONS, 100));
    cluster.silent_ids = members[1..4].iter().copied().collect();
    cluster.sent_chunks.clear();
    start_sync(&mut cluster, laggard);
    cluster.run_until(|cluster| cluster.count_chunks_sent_to(laggard) > 30);
    cluster.restart_node(laggard);
    cluster.silent_ids = members[4..].iter().copied().collect();
    start_sync(&mut cluster, laggard);
    cluster.run_until(|cluster| cluster.get_node(laggard).flushed_height == Height(4));
    assert_eq!(read_state(&cluster, laggard), read_state(&cluster, members[1]));
}
