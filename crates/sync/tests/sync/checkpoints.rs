//! Hashing, keeping, serving and downloading certified checkpoints.

use mojave_sync::{StoredInputs, Tuning};
use mojave_types::checkpoint::{CheckpointRoot, CheckpointStatus, ManifestVerifier};
use mojave_types::storage::Partition;
use mojave_types::testing::certify_header;
use mojave_types::{
    Attestation, BlockHeader, Height, MAX_PEER_FRAME_BYTES, MoveId, ShardEvent, ValidatorId, hash_events,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, create_tuning, get_id};
use crate::moves::Exports;
use crate::rows::{Flush, read_partition};

pub const PARTITIONS: [Partition; 2] = [Partition(0), Partition(2)];

pub fn set_status(cluster: &mut Cluster, ids: &[ValidatorId], status: CheckpointStatus) {
    for id in ids {
        cluster.call(*id, |service, now| service.set_checkpoint_status(status.clone(), now));
    }
}

/// Flushes a checkpoint on `ids`, waits for their equal attestations, and certifies the root in the next block.
pub fn certify_checkpoint(cluster: &mut Cluster, ids: &[ValidatorId], flush: &Flush) -> CheckpointRoot {
    let height = Some(flush.height);
    set_status(
        cluster,
        ids,
        CheckpointStatus { pending_height: height, needs_attestation: true, ..Default::default() },
    );
    cluster.flush_all(ids, flush);
    let find_root = |cluster: &Cluster, id: &ValidatorId| match cluster.get_node(*id).attestations.last() {
        Some(Attestation::Checkpoint(root)) if root.height == flush.height => Some(*root),
        _ => None,
    };
    cluster.run_until(|cluster| ids.iter().all(|id| find_root(cluster, id).is_some()));
    let root = find_root(cluster, &ids[0]).unwrap();
    assert!(ids.iter().all(|id| find_root(cluster, id) == Some(root)));
    let events = [ShardEvent::CheckpointCertified(root)];
    let header = BlockHeader {
        shard: ids[0].shard,
        height: flush.height + 1,
        events_hash: hash_events(&events),
        ..Default::default()
    };
    let certificate = certify_header(&cluster.network, header);
    set_status(cluster, ids, CheckpointStatus { certified_height: height, ..Default::default() });
    for id in ids {
        cluster.call(*id, |service, now| service.observe_certified_block(&certificate, &events, now));
    }
    root
}

pub fn flush_snapshots(cluster: &mut Cluster, ids: &[ValidatorId], heights: std::ops::Range<u64>) {
    for height in heights {
        cluster.flush_all(ids, &Flush::new(Height(height), &PARTITIONS, 5));
        cluster.run_for(20 * SECOND);
    }
}

fn assert_disk_has_checkpoint(cluster: &Cluster, id: ValidatorId, root: CheckpointRoot) {
    let inputs = StoredInputs::open(&cluster.get_node(id).store);
    let checkpoint = inputs.get_checkpoint().unwrap();
    assert_eq!(checkpoint.verify(&cluster.network, id.shard, &mut ChaCha20Rng::from_seed([0; 32])), Ok(root));
    let rows = inputs.hash_checkpoint(root.height, cluster.tuning.chunk_bytes).unwrap();
    assert_eq!(rows.manifest.get_root(), root.manifest_root);
}

#[test]
fn log_is_released_only_behind_a_checkpoint_whose_proof_is_durable() {
    let (mut cluster, id) = (Cluster::new(4, create_tuning(), 1), get_id(SOURCE, 0));
    set_status(
        &mut cluster,
        &[id],
        CheckpointStatus { certified_height: Some(Height(0)), ..Default::default() },
    );
    flush_snapshots(&mut cluster, &[id], 1..5);
    let root = certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(5), &PARTITIONS, 50));
    assert_eq!(cluster.get_node(id).released_before, 0);
    flush_snapshots(&mut cluster, &[id], 6..10);
    assert_eq!(cluster.get_node(id).released_before, 500);

    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(10), &PARTITIONS, 50));
    cluster.restart_node(id);
    assert_disk_has_checkpoint(&cluster, id, root);
    let root = certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(12), &PARTITIONS, 50));
    flush_snapshots(&mut cluster, &[id], 13..17);
    assert_disk_has_checkpoint(&cluster, id, root);
    let node = cluster.get_node(id);
    assert_eq!((node.released_before, node.store.list_checkpoints().len()), (1200, 3));
}

#[test]
fn backup_hashes_a_large_checkpoint_only_after_the_time_of_a_slow_scan() {
    let (mut cluster, height) = (Cluster::new(4, create_tuning(), 1), Height(5));
    let ids = cluster.list_members(SOURCE);
    let (pending_height, hashed_bytes) = (Some(height), 100_000_000);
    let status =
        CheckpointStatus { pending_height, needs_attestation: true, hashed_bytes, ..Default::default() };
    set_status(&mut cluster, &ids, status);
    cluster.flush_all(&ids, &Flush::new(height, &PARTITIONS, 50));
    for (duration, expected_count) in [(8 * SECOND, 2), (12 * SECOND, 4)] {
        cluster.run_for(duration);
        let attesters = ids.iter().filter(|id| !cluster.get_node(**id).attestations.is_empty());
        assert_eq!(attesters.count(), expected_count);
    }
}

#[test]
fn one_restarted_peer_serves_a_checkpoint_beside_a_silent_and_a_corrupt_one() {
    let mut cluster = Cluster::new(4, mojave_sync::Tuning { chunk_bytes: 1, ..create_tuning() }, 1);
    let ids = cluster.list_members(SOURCE);
    let root = certify_checkpoint(&mut cluster, &ids[..3], &Flush::new(Height(5), &PARTITIONS, 600));
    flush_snapshots(&mut cluster, &ids[..3], 6..10);
    cluster.restart_node(ids[0]);
    cluster.silent_ids.insert(ids[1]);
    cluster.corrupt_ids.insert(ids[2]);
    cluster.call(ids[3], |service, now| service.start_state_sync(Height(0), now));
    cluster.run_until(|cluster| cluster.get_node(ids[3]).replacement_count == 1);
    assert!(cluster.count_chunks_sent_to(ids[3]) > mojave_types::checkpoint::MAX_PAGE_CHUNK_COUNT);
    cluster.restart_node(ids[3]);
    assert_disk_has_checkpoint(&cluster, ids[3], root);
}

#[test]
fn checkpoint_with_a_row_above_the_frame_limit_is_downloaded() {
    for (loss_probability, has_corrupt_peer) in [(0.0, false), (0.0, true), (0.1, true)] {
        let mut cluster = Cluster::new(4, Tuning::default(), 1);
        let (ids, mut flush) = (cluster.list_members(SOURCE), Flush::new(Height(5), &PARTITIONS, 50));
        for table in [0x1c, 0x1d] {
            let value = (0..MAX_PEER_FRAME_BYTES as u32 / 4 + 1000).flat_map(u32::to_le_bytes).collect();
            flush.rows.insert([&Partition::SHARD.prefix()[..], &[table]].concat(), value);
        }
        let root = certify_checkpoint(&mut cluster, &ids[..3], &flush);
        cluster.corrupt_ids.extend(has_corrupt_peer.then_some(ids[2]));
        cluster.loss_probability = loss_probability;
        cluster.call(ids[3], |service, now| service.start_state_sync(Height(0), now));
        cluster.run_until(|cluster| cluster.get_node(ids[3]).replacement_count == 1);
        assert!(cluster.sent_chunks.iter().all(|(.., size_bytes)| *size_bytes < MAX_PEER_FRAME_BYTES));
        cluster.restart_node(ids[3]);
        assert_disk_has_checkpoint(&cluster, ids[3], root);
    }
}

#[test]
fn checkpoint_with_any_altered_field_does_not_verify() {
    let (mut cluster, id) = (Cluster::new(4, create_tuning(), 1), get_id(SOURCE, 0));
    let root = certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(5), &PARTITIONS, 50));
    let (checkpoint, mut rng) =
        (cluster.get_node(id).service.get_checkpoint().unwrap(), ChaCha20Rng::from_seed([0; 32]));
    assert_eq!(checkpoint.verify(&cluster.network, SOURCE, &mut rng), Ok(root));
    assert!(checkpoint.verify(&cluster.network, DESTINATION, &mut rng).is_err());
    let mut altered = vec![checkpoint; 6];
    altered[0].position.push(0);
    altered[1].scope.live_partitions.remove(0);
    altered[2].certificate = cluster.certify(SOURCE, Height(4));
    altered[3].proof.events =
        vec![ShardEvent::CheckpointCertified(CheckpointRoot { manifest_root: root.scope_digest, ..root })];
    altered[4].proof.certificate.signatures[0].0[0] ^= 1;
    altered[5].certificate.signatures[0].0[0] ^= 1;
    for (index, checkpoint) in altered.iter().enumerate() {
        assert!(
            checkpoint.verify(&cluster.network, SOURCE, &mut rng).is_err(),
            "alteration {index} verifies"
        );
    }
}

#[test]
fn archiver_reads_a_checkpoint_by_its_root_after_a_newer_one_has_replaced_it() {
    let (mut cluster, id) = (Cluster::new(4, create_tuning(), 1), get_id(SOURCE, 0));
    let root =
        certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(5), &PARTITIONS, 200)).manifest_root;
    let mut page = None;
    cluster.call(id, |service, now| page = service.get_manifest_page(root, 0, now));
    let page = page.unwrap();
    assert!(ManifestVerifier::new(root).push_page(&page) && page.chunks.len() > 5);
    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(7), &PARTITIONS, 50));
    flush_snapshots(&mut cluster, &[id], 8..12);
    cluster.call(id, |service, now| {
        for (index, chunk) in page.chunks.iter().enumerate() {
            assert!(chunk.matches(&service.start_chunk_read(root, index, now).unwrap()().unwrap()));
        }
        assert!(service.start_chunk_read(root, page.chunks.len(), now).is_none());
    });
    flush_snapshots(&mut cluster, &[id], 12..30);
    cluster.call(id, |service, now| assert_eq!(service.get_manifest_page(root, 0, now), None));
}

#[test]
fn one_member_serves_a_staged_bucket_until_a_later_checkpoint_is_durable() {
    let (mut cluster, id) = (Cluster::new(4, create_tuning(), 1), MoveId(0));
    let [member, laggard] = [0, 1].map(|index| get_id(DESTINATION, index));
    let create_status = |root| CheckpointStatus {
        certified_height: Some(Height(0)),
        staged_roots: [(id, root)].into(),
        ..Default::default()
    };
    let exports = Exports::new(&mut cluster, &[500]);
    set_status(&mut cluster, &[member], create_status(None));
    cluster.set_tasks(&[member], Height(5), &exports.list_stage_tasks(false));
    cluster.run_until(|cluster| !cluster.get_node(member).attestations.is_empty());
    let [Attestation::StagedWithRoot { manifest_root, .. }] = cluster.get_node(member).attestations[..]
    else {
        panic!("the attestation has no root")
    };
    cluster.set_tasks(&[member], Height(6), &[]);
    flush_snapshots(&mut cluster, &[member], 6..12);

    cluster.silent_ids.extend(cluster.list_members(SOURCE));
    set_status(&mut cluster, &[laggard], create_status(Some(manifest_root)));
    cluster.set_tasks(&[laggard], Height(5), &exports.list_stage_tasks(true));
    cluster.run_until(|cluster| !cluster.get_node(laggard).service.is_execution_blocked());
    let [expected, actual] =
        [member, laggard].map(|node| read_partition(&*cluster.get_node(node).store, Partition::for_move(id)));
    assert!(!actual.is_empty() && actual == expected);

    certify_checkpoint(&mut cluster, &[member], &Flush::new(Height(12), &PARTITIONS, 5));
    flush_snapshots(&mut cluster, &[member], 13..15);
    assert!(StoredInputs::open(&cluster.get_node(member).store).find_bucket(id).is_none());
}

/// Returns the chunk bytes that are sent to a wiped validator for a checkpoint of about 480 chunks.
fn count_downloaded_bytes(uplink_bytes_per_s: u64, downlink_bytes_per_s: u64) -> usize {
    let mut cluster = Cluster::new(10, Tuning { max_buffered_bytes: 384_000, ..create_tuning() }, 1);
    let members = cluster.list_members(SOURCE);
    let (laggard, others) = members.split_first().unwrap();
    certify_checkpoint(&mut cluster, others, &Flush::new(Height(5), &PARTITIONS, 1000));
    (cluster.uplink_bytes_per_s, cluster.downlink_bytes_per_s) = (uplink_bytes_per_s, downlink_bytes_per_s);
    cluster.call(*laggard, |service, now| service.start_state_sync(Height(0), now));
    cluster.run_until(|cluster| cluster.get_node(*laggard).replacement_count == 1);
    cluster.sent_chunks.iter().map(|(.., size_bytes)| size_bytes).sum()
}

#[test]
fn download_ends_with_few_duplicates_although_a_chunk_takes_many_timeouts() {
    let size_bytes = count_downloaded_bytes(u64::MAX, u64::MAX);
    for bytes_per_s in [2000, 500, 100] {
        // The link carries one source's chunk at a time, or all nine sources share it.
        for (uplink, downlink) in [(u64::MAX, bytes_per_s), (bytes_per_s / 9, u64::MAX)] {
            let sent_bytes = count_downloaded_bytes(uplink, downlink);
            assert!(
                sent_bytes < size_bytes * 3 / 2,
                "{sent_bytes} bytes for {size_bytes} at {bytes_per_s} B/s"
            );
        }
    }
}
