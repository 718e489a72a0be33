//! Replacing a store by a snapshot from peers.

use mojave_sync::{Message, Offer, Output, SnapshotScope, Tuning};
use mojave_types::storage::Partition;
use mojave_types::{Height, ValidatorId};

use crate::cluster::{
    Cluster, DESTINATION, POSITION, SECOND, SOURCE, create_tuning, create_uniform_tuning, get_id,
};
use crate::moves::Exports;
use crate::rows::{Flush, Rows, read_partition};

pub const PARTITIONS: [Partition; 2] = [Partition(0), Partition(7)];
/// It is live only in the laggard's old state.
const OLD_PARTITION: Partition = Partition(3);

/// Returns a cluster whose validator 0 is at height 1 and whose others are at height 3.
pub fn create_cluster(committee_size: u8, tuning: Tuning, seed: u64) -> (Cluster, ValidatorId) {
    let mut cluster = Cluster::new(committee_size, tuning, seed);
    let members = cluster.list_members(DESTINATION);
    cluster.flush_all(&members, &Flush::new(Height(1), &[PARTITIONS[0], OLD_PARTITION], 10));
    for height in 2..=3 {
        cluster.flush_all(
            &members[1..],
            &Flush { dropped_partitions: vec![OLD_PARTITION], ..Flush::new(Height(height), &PARTITIONS, 40) },
        );
    }
    (cluster, members[0])
}

pub fn read_state(cluster: &Cluster, id: ValidatorId) -> Vec<Rows> {
    let partitions = PARTITIONS.into_iter().chain([OLD_PARTITION, Partition::SHARD]);
    partitions.map(|partition| read_partition(&*cluster.get_node(id).store, partition)).collect()
}

pub fn start_sync(cluster: &mut Cluster, id: ValidatorId) {
    let height = cluster.get_node(id).flushed_height;
    cluster.call(id, |service, now| service.start_state_sync(height, now));
}

/// Repeats the request as consensus does, until the laggard has the state of its last peer.
pub fn sync_to_newest(cluster: &mut Cluster, laggard: ValidatorId) {
    let peer = *cluster.list_members(DESTINATION).last().unwrap();
    while cluster.get_node(laggard).flushed_height < cluster.get_node(peer).flushed_height {
        start_sync(cluster, laggard);
        cluster.run_until(|cluster| !cluster.get_node(laggard).service.is_syncing());
    }
    assert_eq!(read_state(cluster, laggard), read_state(cluster, peer));
    assert_eq!(
        cluster.get_node(laggard).service.get_certificate(),
        cluster.get_node(peer).service.get_certificate()
    );
}

#[test]
fn a_snapshot_replaces_the_store_despite_loss_and_f_colluding_peers() {
    for seed in 0..20 {
        let (mut cluster, laggard) = create_cluster(7, create_tuning(), seed);
        cluster.loss_probability = 0.2;
        cluster.corrupt_ids.extend([get_id(DESTINATION, 1), get_id(DESTINATION, 2)]);
        cluster.silent_ids.insert(get_id(DESTINATION, 3));
        sync_to_newest(&mut cluster, laggard);
        cluster.run_until(Cluster::is_idle);
    }
}

#[test]
fn state_sync_completes_with_zero_and_huge_timers() {
    for timer in [0, u64::MAX] {
        let (mut cluster, laggard) = create_cluster(4, create_uniform_tuning(timer), 1);
        cluster.corrupt_ids.insert(get_id(DESTINATION, 1));
        sync_to_newest(&mut cluster, laggard);
    }
}

#[test]
fn a_crash_at_any_step_leaves_the_old_or_the_new_state_and_the_download_resumes() {
    let mut chunk_count = None;
    for step_count in [usize::MAX].into_iter().chain(1..) {
        let (mut cluster, laggard) = create_cluster(
            4,
            Tuning { chunk_bytes: 600, max_buffered_bytes: 16 * 600, ..create_tuning() },
            1,
        );
        let (old_state, new_state) =
            (read_state(&cluster, laggard), read_state(&cluster, get_id(DESTINATION, 1)));
        start_sync(&mut cluster, laggard);
        let has_finished =
            cluster.run_steps_until(step_count, |cluster| cluster.get_node(laggard).replacement_count == 1);
        cluster.restart_node(laggard);
        let expected =
            if cluster.get_node(laggard).flushed_height == Height(1) { old_state } else { new_state };
        assert_eq!(read_state(&cluster, laggard), expected);
        sync_to_newest(&mut cluster, laggard);
        let sent_count = cluster.count_chunks_sent_to(laggard);
        let expected_count = *chunk_count.get_or_insert(sent_count);
        assert!(sent_count <= expected_count + 16, "{sent_count} chunks were sent for {expected_count}");
        if has_finished && step_count != usize::MAX {
            break;
        }
    }
}

#[test]
fn a_download_outlasts_many_flushes_of_its_sources_and_they_keep_its_log() {
    let (mut cluster, laggard) =
        create_cluster(4, Tuning { max_served_bytes_per_s: 10_000, ..create_tuning() }, 1);
    let peers = &cluster.list_members(DESTINATION)[1..];
    let expected = read_state(&cluster, peers[0]);
    start_sync(&mut cluster, laggard);
    cluster.run_until(|cluster| cluster.get_node(laggard).service.is_execution_blocked());
    let mut height = 3;
    while cluster.get_node(laggard).replacement_count == 0 {
        assert!(peers.iter().all(|id| cluster.get_node(*id).released_before <= 300));
        height += 1;
        cluster.flush_all(peers, &Flush::new(Height(height), &PARTITIONS, 40));
        cluster.run_for(SECOND);
    }
    assert!(height > 15);
    assert_eq!(read_state(&cluster, laggard), expected);
}

#[test]
fn a_snapshot_that_its_sources_lose_is_abandoned_for_a_newer_one() {
    let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
    let peers = &cluster.list_members(DESTINATION)[1..];
    start_sync(&mut cluster, laggard);
    cluster.run_until(|cluster| cluster.count_chunks_sent_to(laggard) > 8);
    cluster.silent_ids.insert(laggard);
    cluster.run_for(SECOND / 10);
    peers.iter().for_each(|id| cluster.restart_node(*id));
    (4..7).for_each(|height| cluster.flush_all(peers, &Flush::new(Height(height), &PARTITIONS, 20)));
    cluster.silent_ids.clear();
    sync_to_newest(&mut cluster, laggard);
    assert_eq!(cluster.get_node(laggard).replacement_count, 1);
}

#[test]
fn a_synced_validator_vouches_for_the_same_manifest() {
    let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
    sync_to_newest(&mut cluster, laggard);
    let wiped = get_id(DESTINATION, 1);
    cluster.wipe_node(wiped);
    cluster.silent_ids.insert(get_id(DESTINATION, 2));
    sync_to_newest(&mut cluster, wiped);
}

#[test]
fn the_search_ends_without_a_newer_snapshot_or_when_execution_advances() {
    let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
    start_sync(&mut cluster, laggard);
    cluster.set_tasks(&[laggard], Height(2), &[]);
    start_sync(&mut cluster, get_id(DESTINATION, 1));
    cluster.run_until(Cluster::is_idle);
    assert!(cluster.nodes.values().all(|node| node.replacement_count == 0 && !node.service.is_syncing()));
}

#[test]
fn offers_need_a_valid_certificate_and_f_plus_one_members() {
    let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
    cluster.silent_ids.insert(laggard);
    let service = &mut cluster.nodes.get_mut(&laggard).unwrap().service;
    service.start_state_sync(Height(1), cluster.now);
    service.poll(cluster.now);
    let Output::Send { message: Message::GetOffer { search_id, .. }, .. } = service.take_outputs()[0] else {
        panic!("expected Message::GetOffer")
    };
    let (valid, foreign, old) = (
        cluster.certify(DESTINATION, Height(9)),
        cluster.certify(SOURCE, Height(9)),
        cluster.certify(DESTINATION, Height(1)),
    );
    let mut forged = valid.clone();
    forged.header.height = Height(10);
    let members = [get_id(DESTINATION, 1), get_id(DESTINATION, 2)];
    for (certificate, senders, is_accepted) in [
        (forged, members, false),
        (foreign, members, false),
        (old, members, false),
        (valid.clone(), [members[0], members[0]], false),
        (valid.clone(), [members[0], get_id(SOURCE, 2)], false),
        (valid, members, true),
    ] {
        let scope = SnapshotScope { height: certificate.header.height, ..SnapshotScope::default() };
        let offer =
            Offer { certificate, scope, position: POSITION.to_vec(), changed_sections: Default::default() };
        for from in senders {
            let message = Message::Offer { search_id, offer: Some(Box::new(offer.clone())) };
            cluster.call(laggard, |service, now| service.handle_message(from, message, now));
        }
        assert_eq!(cluster.get_node(laggard).service.is_execution_blocked(), is_accepted);
    }
}

#[test]
fn a_late_flush_of_the_old_executor_does_not_touch_the_new_state() {
    let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
    cluster.call(laggard, |service, now| service.start_state_sync(Height(2), now));
    cluster.run_until(|cluster| cluster.get_node(laggard).service.is_replacing_store());
    cluster.flush(laggard, &Flush::new(Height(2), &PARTITIONS, 40));
    cluster.run_until(Cluster::is_idle);
    assert_eq!(read_state(&cluster, laggard), read_state(&cluster, get_id(DESTINATION, 1)));
    assert_eq!(cluster.get_node(laggard).service.count_pending_flushes(), 0);
}

#[test]
fn a_bucket_that_was_staged_before_a_state_sync_is_attested_again_without_a_download() {
    let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[100]);
    cluster.set_tasks(&[laggard], Height(1), &exports.list_stage_tasks(false));
    exports.wait_for_staging(&mut cluster, &[laggard]);
    sync_to_newest(&mut cluster, laggard);
    let chunk_count = cluster.count_chunks_sent_to(laggard);
    cluster.nodes.get_mut(&laggard).unwrap().attestations.clear();
    exports.stage(&mut cluster, &[laggard]);
    assert_eq!(cluster.count_chunks_sent_to(laggard), chunk_count);
}

#[test]
fn peers_that_leased_different_snapshots_offer_their_newest_without_waiting_for_the_stall_timeout() {
    let (mut cluster, laggard) = create_cluster(4, Tuning { stall_timeout: u64::MAX, ..create_tuning() }, 1);
    let (early_peer, late_peer) = (get_id(DESTINATION, 1), get_id(DESTINATION, 2));
    cluster.silent_ids.insert(get_id(DESTINATION, 3));
    (4..6).for_each(|height| cluster.flush_all(&[early_peer], &Flush::new(Height(height), &PARTITIONS, 20)));
    start_sync(&mut cluster, laggard);
    cluster.run_for(SECOND / 4);
    (4..6).for_each(|height| cluster.flush_all(&[late_peer], &Flush::new(Height(height), &PARTITIONS, 20)));
    assert!(!cluster.get_node(laggard).service.is_execution_blocked());
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_node(laggard).flushed_height, Height(5));
}

/// Peer 1 answers, a handover takes its index, and then peer 2 answers. The two are of different committees.
#[test]
fn an_offer_or_a_manifest_of_a_replaced_peer_does_not_count() {
    for (is_manifest, is_replaced) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, laggard) = create_cluster(4, create_tuning(), 1);
        let [first, second, third] = [1, 2, 3].map(|index| get_id(DESTINATION, index));
        cluster.silent_ids.insert(third);
        if is_manifest { &mut cluster.withholding_ids } else { &mut cluster.silent_ids }.insert(second);
        start_sync(&mut cluster, laggard);
        cluster.run_for(2 * SECOND);
        cluster.silent_ids.insert(first);
        cluster.run_for(SECOND);
        if is_replaced {
            cluster.call(laggard, |service, _| service.forget_peer(first));
        }
        cluster.silent_ids.remove(&second);
        cluster.withholding_ids.clear();
        cluster.run_for(20 * SECOND);
        let has_chosen = !cluster.get_node(laggard).chosen_heights.is_empty();
        assert_eq!(has_chosen, is_manifest || !is_replaced);
        if is_manifest {
            assert_eq!(cluster.count_chunks_sent_to(laggard) > 0, !is_replaced);
        }
    }
}
