//! Exporting and staging buckets.

use mojave_sync::{DiskBudget, Message, Tuning};
use mojave_types::storage::Partition;
use mojave_types::{Attestation, Height, ManifestId, MoveId, MoveTask, ValidatorId, ValidatorSet};

use crate::cluster::{Cluster, DESTINATION, SECOND, SOURCE, create_tuning, create_uniform_tuning, get_id};
use crate::rows::{Flush, Rows, create_rows, read_partition};

/// Buckets that the source has exported at height 1. Move i carries partition i.
pub struct Exports(Vec<(ManifestId, Rows)>);

impl Exports {
    pub fn new(cluster: &mut Cluster, row_counts: &[u64]) -> Self {
        let partitions: Vec<_> = (0..row_counts.len() as u32).map(Partition).collect();
        let mut flush = Flush { pinned_heights: vec![Height(1)], ..Flush::new(Height(1), &partitions, 0) };
        flush.rows = partitions
            .iter()
            .zip(row_counts)
            .flat_map(|(partition, count)| create_rows(*partition, *count, 1))
            .collect();
        let sources = cluster.list_members(SOURCE);
        cluster.set_tasks(&sources, Height(1), &Self::list_export_tasks(row_counts.len(), true));
        cluster.flush_all(&sources, &flush);
        let store = cluster.get_node(sources[0]).store.clone();
        let rows: Vec<_> = partitions.iter().map(|partition| read_partition(&*store, *partition)).collect();
        // The source keeps changing the buckets.
        cluster.flush_all(
            &sources,
            &Flush { pinned_heights: vec![Height(1)], ..Flush::new(Height(2), &partitions, 15) },
        );
        cluster.run_until(Cluster::is_idle);

        let sort_attestations = |id: &ValidatorId| {
            let mut attestations = cluster.get_node(*id).attestations.clone();
            attestations.sort();
            attestations
        };
        let attestations = sort_attestations(&sources[0]);
        assert_eq!(attestations.len(), row_counts.len());
        assert!(sources.iter().all(|id| sort_attestations(id) == attestations));
        let manifests = attestations.into_iter().map(|attestation| match attestation {
            Attestation::Exported { manifest, .. } => manifest,
            other => panic!("expected Attestation::Exported, got {other:?}"),
        });
        Self(manifests.zip(rows).collect())
    }

    pub fn list_export_tasks(count: usize, needs_attestation: bool) -> Vec<MoveTask> {
        let create_task = |index| MoveTask::Export {
            id: MoveId(index),
            destination: DESTINATION,
            partition: Partition(index),
            height: Height(1),
            records_from_ms: 0,
            needs_attestation,
            needs_loss_report: true,
        };
        (0..count as u32).map(create_task).collect()
    }

    pub fn list_stage_tasks(&self, is_required: bool) -> Vec<MoveTask> {
        let create_task = |(index, (manifest, _)): (u32, &(ManifestId, Rows))| MoveTask::Stage {
            id: MoveId(index),
            source: SOURCE,
            manifest: *manifest,
            exporters: ValidatorSet::full(4),
            relays: ValidatorSet::default(),
            needs_attestation: true,
            is_required,
        };
        (0..).zip(&self.0).map(create_task).collect()
    }

    fn has_attested(&self, cluster: &Cluster, id: ValidatorId) -> bool {
        cluster.get_node(id).attestations.len() >= self.0.len()
    }

    /// Runs until each of `ids` has attested, and checks its rows at that very step.
    pub fn wait_for_staging(&self, cluster: &mut Cluster, ids: &[ValidatorId]) {
        let mut waiting_ids = ids.to_vec();
        while !waiting_ids.is_empty() {
            cluster.run_until(|cluster| waiting_ids.iter().any(|id| self.has_attested(cluster, *id)));
            for id in waiting_ids.extract_if(.., |id| self.has_attested(cluster, *id)) {
                let node = cluster.get_node(id);
                assert_eq!(node.attestations.len(), self.0.len());
                assert!(!node.service.is_execution_blocked());
                for (index, (_, rows)) in (0..).zip(&self.0) {
                    assert_eq!(&read_partition(&*node.store, Partition::for_move(MoveId(index))), rows);
                }
            }
        }
    }

    pub fn stage(&self, cluster: &mut Cluster, ids: &[ValidatorId]) {
        cluster.set_tasks(ids, Height(5), &self.list_stage_tasks(false));
        self.wait_for_staging(cluster, ids);
    }
}

#[test]
fn a_bucket_is_staged_as_it_was_exported_from_all_sources_and_then_the_cluster_is_idle() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[300, 0, 1]);
    let destinations = cluster.list_members(DESTINATION);
    exports.stage(&mut cluster, &destinations);
    for source in cluster.list_members(SOURCE) {
        assert!(cluster.sent_chunks.iter().any(|(from, to, _)| (*from, *to) == (source, destinations[0])));
    }
    cluster.run_until(Cluster::is_idle);
}

#[test]
fn staging_survives_loss_corruption_and_silence() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(7, create_tuning(), seed);
        let exports = Exports::new(&mut cluster, &[200, 3, 3]);
        cluster.loss_probability = 0.2;
        cluster.corrupt_ids.extend([get_id(SOURCE, 0), get_id(SOURCE, 1)]);
        cluster.silent_ids.extend([get_id(SOURCE, 2), get_id(SOURCE, 3)]);
        let destinations = cluster.list_members(DESTINATION);
        exports.stage(&mut cluster, &destinations);
    }
}

#[test]
fn a_corrupt_source_is_not_asked_again() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[3000]);
    cluster.corrupt_ids.insert(get_id(SOURCE, 0));
    exports.stage(&mut cluster, &[get_id(DESTINATION, 0)]);
    let corrupt_count = cluster.sent_chunks.iter().filter(|(from, ..)| *from == get_id(SOURCE, 0)).count();
    assert!((1..=3).contains(&corrupt_count), "{corrupt_count} corrupt parts");
}

#[test]
fn staging_completes_with_zero_and_huge_timers() {
    for timer in [0, u64::MAX] {
        let mut cluster = Cluster::new(4, create_uniform_tuning(timer), 1);
        let exports = Exports::new(&mut cluster, &[200, 3]);
        cluster.corrupt_ids.insert(get_id(SOURCE, 0));
        let destinations = cluster.list_members(DESTINATION);
        cluster.set_tasks(&destinations, Height(5), &exports.list_stage_tasks(true));
        exports.wait_for_staging(&mut cluster, &destinations);
    }
}

#[test]
fn a_hundred_small_buckets_share_checkpoints_and_take_under_a_second() {
    let mut cluster = Cluster::new(10, Tuning::default(), 1);
    let exports = Exports::new(&mut cluster, &[20; 100]);
    let (start, destinations) = (cluster.now, cluster.list_members(DESTINATION));
    exports.stage(&mut cluster, &destinations);
    assert!(cluster.now - start < SECOND, "{} simulated microseconds", cluster.now - start);
    assert!(cluster.get_node(destinations[0]).store.list_checkpoints().len() <= 3);
}

#[test]
fn each_small_bucket_is_sent_once_and_a_laggard_gets_it_from_its_committee() {
    let mut cluster = Cluster::new(4, Tuning::default(), 1);
    let exports = Exports::new(&mut cluster, &[20, 300, 1]);
    let members = cluster.list_members(DESTINATION);
    let (laggard, others) = members.split_first().unwrap();
    exports.stage(&mut cluster, others);
    assert!(others.iter().all(|id| cluster.count_chunks_sent_to(*id) == 3));
    for id in others {
        assert_eq!(cluster.get_node(*id).store.list_checkpoints().len(), 1);
        cluster.restart_node(*id);
    }
    cluster.silent_ids.extend(cluster.list_members(SOURCE));
    cluster.set_tasks(&[*laggard], Height(5), &exports.list_stage_tasks(true));
    exports.wait_for_staging(&mut cluster, &[*laggard]);
}

#[test]
fn staging_resumes_after_a_crash_at_any_step() {
    let id = get_id(DESTINATION, 0);
    let mut chunk_count = None;
    for step_count in [usize::MAX].into_iter().chain(1..) {
        let mut cluster = Cluster::new(4, create_tuning(), 1);
        let exports = Exports::new(&mut cluster, &[150, 2]);
        cluster.set_tasks(&[id], Height(5), &exports.list_stage_tasks(true));
        assert!(cluster.get_node(id).service.is_execution_blocked());
        let has_finished = cluster.run_steps_until(step_count, |cluster| exports.has_attested(cluster, id));
        cluster.restart_node(id);
        cluster.set_tasks(&[id], Height(5), &exports.list_stage_tasks(true));
        exports.wait_for_staging(&mut cluster, &[id]);
        let sent_count = cluster.count_chunks_sent_to(id);
        let expected_count = *chunk_count.get_or_insert(sent_count);
        assert!(sent_count <= expected_count + 16, "{sent_count} chunks were sent for {expected_count}");
        if has_finished && step_count != usize::MAX {
            break;
        }
    }
}

#[test]
fn restarted_sources_serve_the_pinned_snapshot() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[100]);
    let sources = cluster.list_members(SOURCE);
    for height in 3..7 {
        cluster.flush_all(
            &sources,
            &Flush { pinned_heights: vec![Height(1)], ..Flush::new(Height(height), &[Partition(0)], 50) },
        );
    }
    sources.iter().for_each(|id| cluster.restart_node(*id));
    cluster.set_tasks(&sources, Height(6), &Exports::list_export_tasks(1, false));
    exports.stage(&mut cluster, &[get_id(DESTINATION, 0)]);
    assert!(cluster.get_node(sources[0]).attestations.is_empty());
}

#[test]
fn a_laggard_gets_the_unmodified_bucket_from_its_restarted_committee() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[200]);
    let members = cluster.list_members(DESTINATION);
    let (laggard, others) = members.split_first().unwrap();
    exports.stage(&mut cluster, others);
    cluster.set_tasks(others, Height(6), &[]);
    cluster.flush_all(others, &Flush::new(Height(6), &[Partition::for_move(MoveId(0))], 100));
    others.iter().for_each(|id| cluster.restart_node(*id));
    cluster.silent_ids.extend(cluster.list_members(SOURCE));
    cluster.corrupt_ids.insert(others[0]);

    cluster.set_tasks(&[*laggard], Height(5), &exports.list_stage_tasks(true));
    exports.wait_for_staging(&mut cluster, &[*laggard]);
    assert_eq!(cluster.get_node(*laggard).replacement_count, 0);
}

/// Stages a bucket on all but the first validator of the destination, which renews a lease during 6 later flushes.
fn stage_during_lease(max_leased_log_bytes: u64) -> (Cluster, Exports) {
    let tuning = Tuning { lease_timeout: 60 * SECOND, max_leased_log_bytes, ..create_tuning() };
    let mut cluster = Cluster::new(4, tuning, 1);
    let exports = Exports::new(&mut cluster, &[200]);
    let members = cluster.list_members(DESTINATION);
    exports.stage(&mut cluster, &members[1..]);
    flush_during_lease(&mut cluster);
    (cluster, exports)
}

/// Ends the destination's Stage tasks, and flushes heights 6 to 11 while its first validator renews a lease.
fn flush_during_lease(cluster: &mut Cluster) {
    let members = cluster.list_members(DESTINATION);
    let (laggard, others) = members.split_first().unwrap();
    cluster.set_tasks(others, Height(6), &[]);
    for height in 6..12 {
        cluster.run_for(20 * SECOND);
        for id in others {
            cluster.call(*id, |service, now| {
                service.handle_message(*laggard, Message::RenewLease { height: None }, now)
            });
        }
        cluster.flush_all(others, &Flush::new(Height(height), &[Partition::for_move(MoveId(0))], 100));
    }
    cluster.silent_ids.extend(cluster.list_members(SOURCE));
}

#[test]
fn a_lease_keeps_the_bucket_that_its_log_needs_until_it_expires() {
    let (mut cluster, exports) = stage_during_lease(1 << 30);
    let [laggard, server] = [0, 1].map(|index| get_id(DESTINATION, index));
    cluster.set_tasks(&[laggard], Height(5), &exports.list_stage_tasks(true));
    exports.wait_for_staging(&mut cluster, &[laggard]);
    assert_eq!(cluster.get_node(laggard).replacement_count, 0);

    cluster.run_for(120 * SECOND);
    assert_eq!(cluster.get_node(server).store.list_checkpoints().len(), 2);
}

#[test]
fn disk_pressure_releases_a_leased_bucket_without_a_flush() {
    let (mut cluster, _) = stage_during_lease(1 << 30);
    let server = get_id(DESTINATION, 1);
    for (optional_bytes, expected_count) in [(1, 3), (0, 2)] {
        let budget = DiskBudget { optional_bytes, urgent_bytes: u64::MAX };
        cluster.call(server, |service, _| service.set_disk_budget(budget));
        cluster.run_for(SECOND);
        assert_eq!(cluster.get_node(server).store.list_checkpoints().len(), expected_count);
    }
}

#[test]
fn a_restart_releases_a_leased_bucket_unless_the_lease_is_renewed() {
    for (is_renewed, expected_count) in [(true, 3), (false, 2)] {
        let (mut cluster, _) = stage_during_lease(1 << 30);
        let [laggard, server] = [0, 1].map(|index| get_id(DESTINATION, index));
        cluster.restart_node(server);
        cluster.set_tasks(&[server], Height(11), &[]);
        cluster.run_for(30 * SECOND);
        if is_renewed {
            cluster.call(server, |service, now| {
                service.handle_message(laggard, Message::RenewLease { height: None }, now)
            });
        }
        cluster.run_for(40 * SECOND);
        assert_eq!(cluster.get_node(server).store.list_checkpoints().len(), expected_count);
    }
}

#[test]
fn a_restart_keeps_a_bucket_that_is_listed_or_only_in_the_newest_snapshot() {
    for is_listed in [false, true] {
        let mut cluster = Cluster::new(4, create_tuning(), 1);
        let exports = Exports::new(&mut cluster, &[200]);
        let server = get_id(DESTINATION, 1);
        exports.stage(&mut cluster, &[server]);
        cluster.flush_all(&[server], &Flush::new(Height(6), &[], 0));
        let (tasks, partitions) = match is_listed {
            true => (exports.list_stage_tasks(false), vec![]),
            false => (vec![], vec![Partition::for_move(MoveId(0))]),
        };
        cluster.set_tasks(&[server], Height(7), &tasks);
        cluster.flush_all(&[server], &Flush::new(Height(7), &partitions, 0));
        cluster.restart_node(server);
        cluster.set_tasks(&[server], Height(7), &tasks);
        cluster.run_for(120 * SECOND);
        assert_eq!(cluster.get_node(server).store.list_checkpoints().len(), 3);
    }
}

#[test]
fn a_lease_keeps_33_separately_staged_buckets() {
    let tuning = Tuning { lease_timeout: 60 * SECOND, max_leased_log_bytes: 1 << 30, ..create_tuning() };
    for move_count in [32, 33] {
        let mut cluster = Cluster::new(4, tuning.clone(), 1);
        let tasks = Exports::new(&mut cluster, &vec![1; move_count]).list_stage_tasks(true);
        let members = cluster.list_members(DESTINATION);
        let (laggard, others) = members.split_first().unwrap();
        for task_count in 1..=move_count {
            cluster.set_tasks(others, Height(5), &tasks[..task_count]);
            cluster.run_until(|cluster| {
                others.iter().all(|id| cluster.get_node(*id).attestations.len() == task_count)
            });
        }
        flush_during_lease(&mut cluster);
        cluster.set_tasks(&[*laggard], Height(5), &tasks[..1]);
        cluster.run_until(|cluster| {
            let node = cluster.get_node(*laggard);
            !node.attestations.is_empty() || node.replacement_count > 0
        });
        let replacement_count = cluster.get_node(*laggard).replacement_count;
        assert_eq!(replacement_count, 0, "the replay lacks the first of {move_count} buckets");
    }
}

#[test]
fn a_lease_keeps_no_bucket_above_its_size_limit() {
    let (mut cluster, _) = stage_during_lease(1000);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_node(get_id(DESTINATION, 1)).store.list_checkpoints().len(), 2);
}

#[test]
fn a_laggard_syncs_past_a_bucket_that_nobody_serves() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let exports = Exports::new(&mut cluster, &[200]);
    let members = cluster.list_members(DESTINATION);
    let (laggard, others) = members.split_first().unwrap();
    let partition = Partition::for_move(MoveId(0));
    exports.stage(&mut cluster, others);
    cluster.set_tasks(others, Height(6), &[]);
    for height in 6..9 {
        cluster.run_for(20 * SECOND);
        cluster.flush_all(others, &Flush::new(Height(height), &[partition], 100));
    }
    cluster.silent_ids.extend(cluster.list_members(SOURCE));

    cluster.set_tasks(&[*laggard], Height(5), &exports.list_stage_tasks(true));
    cluster.run_until(|cluster| cluster.get_node(*laggard).replacement_count == 1);
    assert!(!cluster.get_node(*laggard).service.is_execution_blocked());
    let read_bucket = |id: ValidatorId| read_partition(&*cluster.get_node(id).store, partition);
    assert_eq!(read_bucket(*laggard), read_bucket(others[0]));
}

#[test]
fn a_laggard_syncs_past_each_refused_bucket_after_the_same_timeout() {
    let mut cluster = Cluster::new(4, Tuning { stall_timeout: 5 * SECOND, ..create_tuning() }, 1);
    cluster.has_commit_backlog = true;
    let exports = Exports::new(&mut cluster, &[20; 4]);
    let members = cluster.list_members(DESTINATION);
    let (laggard, others) = members.split_first().unwrap();
    cluster.silent_ids.extend(cluster.list_members(SOURCE));
    let mut durations = Vec::new();
    for (height, task) in (6..).zip(exports.list_stage_tasks(true)) {
        cluster.flush_all(others, &Flush::new(Height(height), &[Partition::for_move(MoveId(9))], 100));
        let (started_at, sync_count) = (cluster.now, cluster.get_node(*laggard).replacement_count);
        cluster.set_tasks(&[*laggard], Height(height - 1), &[task]);
        cluster.run_until(|cluster| {
            let node = cluster.get_node(*laggard);
            node.replacement_count > sync_count && !node.service.is_execution_blocked()
        });
        durations.push(cluster.now - started_at);
    }
    assert!(durations[3] < 2 * durations[0], "the stall timeout grows with each sync: {durations:?}");
}

#[test]
fn a_bucket_that_nobody_serves_does_not_keep_the_download_budget_from_a_required_one() {
    // One request for a manifest fills the budget, and a source is asked again before the next one has replied.
    let mut cluster = Cluster::new(4, Tuning { retry_delay: 0, ..create_tuning() }, 1);
    let exports = Exports::new(&mut cluster, &[1, 200]);
    let mut tasks = exports.list_stage_tasks(true);
    if let MoveTask::Stage { source, is_required, .. } = &mut tasks[0] {
        (*source, *is_required) = (DESTINATION, false);
    }
    let id = get_id(DESTINATION, 0);
    cluster.set_tasks(&[id], Height(5), &tasks);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_node(id).attestations, [Attestation::Staged { id: MoveId(1) }]);
    assert!(!cluster.get_node(id).service.is_execution_blocked());
}

#[test]
fn a_required_bucket_comes_from_its_last_holder_while_other_sources_refuse_it_in_turn() {
    // With the default `retry_delay`, the first source that refused may be asked again after four further round trips.
    for tuning in [create_tuning(), Tuning { retry_delay: 0, ..create_tuning() }] {
        let mut cluster = Cluster::new(10, tuning, 1);
        let exports = Exports::new(&mut cluster, &[200]);
        let (laggard, holders) = (get_id(DESTINATION, 0), &cluster.list_members(DESTINATION)[6..]);
        exports.stage(&mut cluster, holders);
        cluster.list_members(SOURCE).into_iter().for_each(|id| cluster.wipe_node(id));
        cluster.set_tasks(&[laggard], Height(5), &exports.list_stage_tasks(true));
        // f+1 holders send the manifest, and then all but the last lose the bucket before any chunk is requested.
        cluster.run_for(35_000);
        holders[..3].iter().for_each(|id| cluster.wipe_node(*id));
        assert_eq!(cluster.count_chunks_sent_to(laggard), 0);
        assert!(cluster.get_node(laggard).service.is_execution_blocked());
        cluster.run_for(30 * SECOND);
        assert!(!cluster.get_node(laggard).service.is_execution_blocked());
    }
}

#[test]
fn backup_exporters_flush_and_attest_only_after_their_delay() {
    let mut cluster = Cluster::new(4, create_tuning(), 1);
    let sources = cluster.list_members(SOURCE);
    cluster.set_tasks(&sources, Height(1), &Exports::list_export_tasks(1, true));
    let flush = Flush { pinned_heights: vec![Height(1)], ..Flush::new(Height(1), &[Partition(0)], 5) };
    sources.iter().for_each(|id| cluster.flush(*id, &flush));
    let count_attestations = |cluster: &Cluster| -> Vec<usize> {
        sources.iter().map(|id| cluster.get_node(*id).attestations.len()).collect()
    };
    cluster.run_for(SECOND);
    assert_eq!(count_attestations(&cluster), [1, 1, 0, 0]);
    cluster.run_for(2 * create_tuning().backup_export_delay);
    assert_eq!(count_attestations(&cluster), [1; 4]);
}

#[test]
fn small_buckets_are_downloaded_from_their_exporters_in_similar_shares() {
    let mut cluster = Cluster::new(4, Tuning::default(), 1);
    let exports = Exports::new(&mut cluster, &[20; 60]);
    let mut tasks = exports.list_stage_tasks(false);
    for task in &mut tasks {
        if let MoveTask::Stage { exporters, .. } = task {
            *exporters = ValidatorSet(0b1010);
        }
    }
    let destinations = cluster.list_members(DESTINATION);
    cluster.set_tasks(&destinations, Height(5), &tasks);
    exports.wait_for_staging(&mut cluster, &destinations);
    let count_chunks = |index| cluster.sent_chunks.iter().filter(|(from, ..)| from.index.0 == index).count();
    assert_eq!([0, 2].map(count_chunks), [0, 0]);
    assert!(count_chunks(1).abs_diff(count_chunks(3)) <= cluster.sent_chunks.len() / 4);
}

#[test]
fn staging_stays_within_the_disk_budget_until_it_grows_or_the_bucket_is_required() {
    for is_required in [false, true] {
        let mut cluster = Cluster::new(4, create_tuning(), 1);
        let (exports, id) = (Exports::new(&mut cluster, &[3000]), get_id(DESTINATION, 0));
        let set_budget = |cluster: &mut Cluster, optional_bytes| {
            cluster.call(id, |service, _| {
                service.set_disk_budget(DiskBudget { optional_bytes, urgent_bytes: u64::MAX })
            })
        };
        set_budget(&mut cluster, 10_000);
        cluster.set_tasks(&[id], Height(5), &exports.list_stage_tasks(false));
        cluster.run_for(30 * SECOND);
        let service = &cluster.get_node(id).service;
        let moved_bytes = service.count_moved_bytes();
        assert!((1..12_000).contains(&moved_bytes), "{moved_bytes} bytes are staged");
        assert!(service.estimate_incoming_bytes() > 30_000);
        if is_required {
            cluster.set_tasks(&[id], Height(6), &exports.list_stage_tasks(true));
        } else {
            set_budget(&mut cluster, u64::MAX);
        }
        exports.wait_for_staging(&mut cluster, &[id]);
    }
}

#[test]
fn each_of_f_silent_members_of_both_committees_costs_a_required_bucket_one_request_timeout() {
    let tuning = create_tuning();
    // Both committees rank their members alike, and a lost site has the same indexes in each.
    for silent_indexes in (0..10).flat_map(|a| (0..a).flat_map(move |b| (0..b).map(move |c| [a, b, c]))) {
        let mut cluster = Cluster::new(10, tuning.clone(), 1);
        let exports = Exports::new(&mut cluster, &[1]);
        for shard in [SOURCE, DESTINATION] {
            cluster.silent_ids.extend(silent_indexes.map(|index| get_id(shard, index)));
        }
        let index = (0..10).rfind(|index| !silent_indexes.contains(index)).unwrap();
        let (laggard, started_at) = (get_id(DESTINATION, index), cluster.now);
        cluster.set_tasks(&[laggard], Height(5), &exports.list_stage_tasks(true));
        exports.wait_for_staging(&mut cluster, &[laggard]);
        let timeout_count = (cluster.now - started_at) / tuning.request_timeout;
        assert!(timeout_count <= 6, "{timeout_count} timeouts with the silent indexes {silent_indexes:?}");
    }
}
