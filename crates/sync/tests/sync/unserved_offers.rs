//! Faulty peers that offer a true checkpoint, which no correct peer serves.

use mojave_types::checkpoint::CheckpointStatus;
use mojave_types::{Height, ValidatorId};

use crate::checkpoints::{PARTITIONS, certify_checkpoint, flush_snapshots, set_status};
use crate::cluster::{Cluster, SECOND, SOURCE, create_tuning};
use crate::rows::Flush;

/// Returns a cluster with its laggard, its f faulty members and its other correct ones. The faulty ones reply first.
fn create_cluster(committee_size: u8) -> (Cluster, ValidatorId, Vec<ValidatorId>, Vec<ValidatorId>) {
    let mut cluster = Cluster::new(committee_size, create_tuning(), 1);
    let mut faulty = cluster.list_members(SOURCE);
    let mut correct = faulty.split_off(cluster.network.committee_size.max_faulty());
    let laggard = correct.remove(0);
    cluster.extra_delays.extend(correct.iter().map(|id| (*id, 50_000)));
    (cluster, laggard, faulty, correct)
}

#[test]
fn laggard_takes_an_older_checkpoint_after_one_stall_if_only_faulty_peers_prove_the_newest() {
    for committee_size in [4, 10] {
        let (mut cluster, laggard, faulty, correct) = create_cluster(committee_size);
        certify_checkpoint(&mut cluster, &correct, &Flush::new(Height(5), &PARTITIONS, 50));
        certify_checkpoint(&mut cluster, &faulty, &Flush::new(Height(9), &PARTITIONS, 50));
        cluster.withholding_ids.extend(&faulty);
        // The first faulty peer offers it alone, and the others have no stall when they join.
        cluster.silent_ids.extend(&faulty[1..]);
        cluster.call(laggard, |service, now| service.start_state_sync(Height(0), now));
        cluster.run_for(SECOND);
        cluster.silent_ids.clear();
        cluster.run_for(9 * SECOND);
        let node = cluster.get_node(laggard);
        assert_eq!((&node.chosen_heights[..], node.flushed_height), (&[Height(9), Height(5)][..], Height(5)));
    }
}

#[test]
fn laggard_gets_ever_more_time_for_the_log_if_correct_peers_have_no_checkpoint() {
    let (mut cluster, laggard, faulty, correct) = create_cluster(4);
    set_status(
        &mut cluster,
        &correct,
        CheckpointStatus { certified_height: Some(Height(0)), ..Default::default() },
    );
    certify_checkpoint(&mut cluster, &faulty, &Flush::new(Height(9), &PARTITIONS, 50));
    cluster.withholding_ids.extend(faulty);
    cluster.call(laggard, |service, now| service.start_state_sync(Height(0), now));
    for min_duration in [10 * SECOND, 20 * SECOND, 40 * SECOND] {
        cluster.run_until(|cluster| cluster.get_node(laggard).service.is_execution_blocked());
        cluster.run_until(|cluster| !cluster.get_node(laggard).service.is_execution_blocked());
        let abandoned_at = cluster.now;
        cluster.run_until(|cluster| cluster.get_node(laggard).service.is_execution_blocked());
        assert!(cluster.now - abandoned_at >= min_duration);
    }
}

#[test]
fn faulty_peer_that_sends_one_chunk_per_stall_timeout_loses_its_download() {
    let (mut cluster, laggard, faulty, correct) = create_cluster(4);
    certify_checkpoint(&mut cluster, &faulty, &Flush::new(Height(5), &PARTITIONS, 600));
    certify_checkpoint(&mut cluster, &correct, &Flush::new(Height(9), &PARTITIONS, 50));
    flush_snapshots(&mut cluster, &correct, 10..12);
    // The correct offers are late, and the faulty peer then sends a chunk every 2 s.
    cluster.silent_ids.extend(&correct);
    cluster.call(laggard, |service, now| service.start_state_sync(Height(0), now));
    cluster.run_until(|cluster| cluster.get_node(laggard).service.is_execution_blocked());
    cluster.silent_ids.clear();
    cluster.holding_ids.insert(faulty[0]);
    for _ in 0..10 {
        cluster.run_for(2 * SECOND);
        if let Some((from, _, chunk)) = cluster.held_chunks.pop() {
            cluster.call(laggard, |service, now| service.handle_message(from, chunk, now));
        }
    }
    let node = cluster.get_node(laggard);
    assert_eq!((&node.chosen_heights[..], node.flushed_height), (&[Height(5), Height(9)][..], Height(9)));
}
