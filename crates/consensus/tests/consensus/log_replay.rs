//! Commits that are derived from untrusted logs.

use mojave_consensus::LogReplay;
use mojave_crypto::Digest;
use mojave_types::ShardId;
use mojave_types::storage::Log;
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::cluster::{Cluster, MILLISECOND, SECOND};

fn run_cluster() -> Cluster {
    let mut cluster = Cluster::create(4, 1);
    cluster.snapshot_interval = usize::MAX;
    cluster.run_load(&[0, 1, 2, 3], 20 * MILLISECOND, 4 * SECOND);
    cluster.crash_validator(3);
    cluster.run_load(&[0, 1, 2], 20 * MILLISECOND, 4 * SECOND);
    cluster.run_for(10 * SECOND);
    assert!(cluster.commits.len() > 50, "only {} commits", cluster.commits.len());
    cluster
}

fn list_records(cluster: &Cluster, index: usize) -> Vec<Vec<u8>> {
    let mut records = Vec::new();
    cluster.replicas[index].disk.log.open().log.replay(&mut |_, record| records.push(record.to_vec()));
    records
}

/// Asks for commits after each `step_count` records.
fn replay_records(cluster: &Cluster, records: &[Vec<u8>], step_count: usize) -> Vec<(Digest, u64)> {
    let mut replay = LogReplay::new(&cluster.keys.network, ShardId(0), None, [0; 32]).unwrap();
    let mut commits = Vec::new();
    for records in records.chunks(step_count) {
        records.iter().for_each(|record| replay.insert_record(record));
        commits.extend(std::iter::from_fn(|| replay.next_commit()));
    }
    commits.iter().map(|commit| (commit.compute_digest(), commit.timestamp_ms)).collect()
}

#[test]
fn one_log_yields_the_commits_of_its_committee() {
    let cluster = run_cluster();
    for step_count in [1, 700, usize::MAX] {
        assert_eq!(replay_records(&cluster, &list_records(&cluster, 0), step_count), cluster.commits);
    }
    let prefix = replay_records(&cluster, &list_records(&cluster, 3), 1);
    assert!(cluster.commits.starts_with(&prefix) && (1..cluster.commits.len()).contains(&prefix.len()));
}

#[test]
fn corrupted_and_reordered_records_change_no_commit() {
    let mut cluster = run_cluster();
    let mut records = list_records(&cluster, 1);
    for record in &mut records {
        let index = cluster.rng.random_range(0..record.len());
        record[index] ^= 1 << cluster.rng.random_range(0..8);
    }
    assert_eq!(replay_records(&cluster, &records, 100), []);
    records.extend([0, 3].into_iter().flat_map(|index| list_records(&cluster, index)));
    records.shuffle(&mut cluster.rng);
    assert_eq!(replay_records(&cluster, &records, usize::MAX), cluster.commits);
}
