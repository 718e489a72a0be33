//! No peer or archiver can make a validator retain more than its free space allows.

use mojave_sync::{DiskBudget, Message};
use mojave_types::storage::LogPosition;
use mojave_types::{Attestation, Height, ValidatorId};

use crate::checkpoints::{PARTITIONS, certify_checkpoint, flush_snapshots};
use crate::cluster::{Cluster, SECOND, SOURCE, create_tuning, get_id};
use crate::rows::Flush;

fn set_spare_bytes(cluster: &mut Cluster, id: ValidatorId, spare_bytes: u64) {
    cluster.call(id, |service, _| service.set_spare_disk_bytes(spare_bytes));
}

#[test]
fn leases_of_peers_and_archivers_retain_nothing_under_disk_pressure() {
    let tuning = mojave_sync::Tuning { lease_timeout: 1000 * SECOND, ..create_tuning() };
    let (mut cluster, id, peer) = (Cluster::new(4, tuning, 1), get_id(SOURCE, 0), get_id(SOURCE, 1));
    let renew_lease = |cluster: &mut Cluster, height| {
        cluster.call(id, |service, now| service.handle_message(peer, Message::RenewLease { height }, now))
    };
    let get_retention = |cluster: &mut Cluster| {
        cluster.run_for(SECOND);
        let node = cluster.get_node(id);
        (node.service.list_snapshot_heights().iter().map(|height| height.0).collect(), node.released_before)
    };
    flush_snapshots(&mut cluster, &[id], 1..2);
    renew_lease(&mut cluster, Some(Height(1)));
    let root = certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(3), &PARTITIONS, 50));
    cluster.call(id, |service, now| assert!(service.get_manifest_page(root.manifest_root, 0, now).is_some()));
    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(5), &PARTITIONS, 50));
    flush_snapshots(&mut cluster, &[id], 6..8);
    let budget = DiskBudget { optional_bytes: 0, urgent_bytes: u64::MAX };
    cluster.call(id, |service, _| service.set_disk_budget(budget));
    assert_eq!(get_retention(&mut cluster), (vec![1, 3, 5, 6, 7], 0));

    set_spare_bytes(&mut cluster, id, 0);
    assert_eq!(get_retention(&mut cluster), (vec![5, 6, 7], 500));
    renew_lease(&mut cluster, Some(Height(6)));
    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(8), &PARTITIONS, 50));
    flush_snapshots(&mut cluster, &[id], 9..11);
    assert_eq!(get_retention(&mut cluster), (vec![8, 9, 10], 800));
}

#[test]
fn log_beyond_its_limit_causes_one_order_per_snapshot_and_then_snapshots_until_it_is_released() {
    const INTERVAL_BYTES: u64 = 800;
    let tuning = mojave_sync::Tuning { min_releasable_log_bytes: 50, ..create_tuning() };
    let (mut cluster, id) = (Cluster::new(4, tuning, 1), get_id(SOURCE, 0));
    // Returns the number of new orders, and whether snapshots are needed.
    let limit_log = |cluster: &mut Cluster, horizon| {
        let (known_count, mut needs_snapshots) = (cluster.get_node(id).attestations.len(), false);
        cluster.call(id, |service, _| {
            needs_snapshots = service.limit_log_size(LogPosition(horizon), || INTERVAL_BYTES)
        });
        let added = cluster.get_node(id).attestations[known_count..].iter();
        (added.filter(|item| matches!(item, Attestation::CheckpointNeeded { .. })).count(), needs_snapshots)
    };
    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(1), &PARTITIONS, 50));
    flush_snapshots(&mut cluster, &[id], 2..3);
    assert_eq!([1700, 1701, 9000].map(|horizon| limit_log(&mut cluster, horizon).0), [0, 1, 0]);

    certify_checkpoint(&mut cluster, &[id], &Flush::new(Height(90), &PARTITIONS, 50));
    assert_eq!(limit_log(&mut cluster, 9000), (0, true));
    flush_snapshots(&mut cluster, &[id], 91..92);
    assert_eq!(limit_log(&mut cluster, 9200), (0, false));

    set_spare_bytes(&mut cluster, id, 0);
    assert_eq!([9100, 9101].map(|horizon| limit_log(&mut cluster, horizon).0), [0, 1]);
}
