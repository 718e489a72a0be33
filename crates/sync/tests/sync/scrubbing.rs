//! The periodic verification of checkpoints and staged buckets.

use mojave_types::checkpoint::CheckpointStatus;
use mojave_types::{Attestation, Height, ValidatorId};

use crate::checkpoints::{PARTITIONS, certify_checkpoint, flush_snapshots, set_status};
use crate::cluster::{Cluster, DESTINATION, SECOND, create_tuning, get_id};
use crate::moves::Exports;
use crate::rows::Flush;

fn is_damaged_after_next_pass(cluster: &mut Cluster, id: ValidatorId) -> bool {
    cluster.run_for(cluster.tuning.scrub_interval);
    cluster.call(id, |_, _| {});
    cluster.run_for(SECOND);
    cluster.get_node(id).service.has_damaged_checkpoint()
}

#[test]
fn intact_checkpoint_and_bucket_pass_every_verification() {
    let (mut cluster, id) = (Cluster::new(4, create_tuning(), 1), get_id(DESTINATION, 0));
    Exports::new(&mut cluster, &[500]).stage(&mut cluster, &[id]);
    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(6), &PARTITIONS, 600));
    flush_snapshots(&mut cluster, &[id], 7..8);
    for _ in 0..2 {
        let job_count = cluster.get_node(id).job_count;
        assert!(!is_damaged_after_next_pass(&mut cluster, id));
        assert!(cluster.get_node(id).job_count > job_count + 2);
    }
}

#[test]
fn member_that_starts_from_a_pending_checkpoint_does_not_miss_the_certified_one() {
    for (pending_height, is_damaged) in [(Some(Height(9)), false), (None, true)] {
        let (mut cluster, id) = (Cluster::new(4, create_tuning(), 1), get_id(DESTINATION, 0));
        flush_snapshots(&mut cluster, &[id], 9..10);
        let status =
            CheckpointStatus { certified_height: Some(Height(5)), pending_height, ..Default::default() };
        set_status(&mut cluster, &[id], status);
        assert_eq!(cluster.get_node(id).service.has_damaged_checkpoint(), is_damaged);
    }
}

#[test]
fn unreadable_staged_bucket_counts_as_damage_until_a_checkpoint_after_its_move_is_durable() {
    let (mut cluster, id) = (Cluster::new(4, create_tuning(), 1), get_id(DESTINATION, 0));
    // Returns the number of orders so far, and whether snapshots are needed.
    let repair_checkpoint = |cluster: &mut Cluster| {
        let mut needs_snapshots = false;
        cluster.call(id, |service, _| needs_snapshots = service.repair_checkpoint());
        let attestations = cluster.get_node(id).attestations.iter();
        (
            attestations.filter(|item| matches!(item, Attestation::CheckpointNeeded { .. })).count(),
            needs_snapshots,
        )
    };
    set_status(
        &mut cluster,
        &[id],
        CheckpointStatus { certified_height: Some(Height(0)), ..Default::default() },
    );
    Exports::new(&mut cluster, &[500]).stage(&mut cluster, &[id]);
    let store = cluster.get_node(id).store.clone();
    store.list_checkpoints().into_iter().for_each(|(checkpoint, _)| store.delete_checkpoint(checkpoint));
    assert!(is_damaged_after_next_pass(&mut cluster, id));
    assert_eq!(repair_checkpoint(&mut cluster), (0, false));

    cluster.set_tasks(&[id], Height(6), &[]);
    assert_eq!(repair_checkpoint(&mut cluster), (1, false));
    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(7), &PARTITIONS, 5));
    assert_eq!(repair_checkpoint(&mut cluster), (1, true));
    flush_snapshots(&mut cluster, &[id], 8..9);
    assert!(!cluster.get_node(id).service.has_damaged_checkpoint());
}
