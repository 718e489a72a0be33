//! Restarts, lost and rolled-back disks, catching up, and state sync.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use mojave_consensus::{GC_DEPTH, Message};
use mojave_types::storage::Log;

use crate::cluster::{Cluster, MILLISECOND, SECOND};

const ALL: [usize; 4] = [0, 1, 2, 3];

#[test]
fn restart_replays_a_long_backlog_without_any_peer() {
    let mut cluster = Cluster::create(4, 1);
    cluster.snapshot_interval = 30;
    cluster.run_load(&ALL, 20 * MILLISECOND, 6 * SECOND);
    cluster.replicas[0].is_execution_paused = true;
    cluster.run_load(&ALL, 20 * MILLISECOND, 9 * SECOND);
    cluster.run_for(SECOND);
    assert!(cluster.get_status(0).pending_commit_count as u64 > 2 * GC_DEPTH);

    ALL.iter().for_each(|index| cluster.crash_validator(*index));
    cluster.start_validator(0);
    assert!(!cluster.get_status(0).has_replayed);
    cluster.replicas[0].is_execution_paused = false;
    cluster.run_for(MILLISECOND);
    let status = cluster.get_status(0);
    assert!(status.has_replayed && !status.is_ready, "{status:?}");
    assert_eq!(cluster.get_process(0).height, cluster.commits.len());
    cluster.start_all();
    cluster.assert_progress(&ALL, 5 * SECOND);
}

#[test]
fn whole_committee_survives_a_power_loss_at_any_phase_of_a_round() {
    let mut cluster = Cluster::create(4, 2);
    (cluster.snapshot_interval, cluster.sync_duration) = (5, 8 * MILLISECOND);
    for offset_ms in 0..70 {
        cluster.run_load(&ALL, MILLISECOND, (200 + offset_ms) * MILLISECOND);
        ALL.iter().for_each(|index| cluster.crash_validator(*index));
        cluster.start_all();
    }
    cluster.assert_progress(&ALL, 5 * SECOND);
}

#[test]
fn validator_25_seconds_behind_catches_up_from_the_logs_of_its_peers() {
    let mut cluster = Cluster::create(10, 3);
    let all: Vec<_> = (0..10).collect();
    cluster.run_load(&all, 50 * MILLISECOND, SECOND);
    cluster.crash_validator(0);
    cluster.crash_validator(1);
    cluster.run_load(&all, 50 * MILLISECOND, 25 * SECOND);
    cluster.start_validator(0);
    cluster.run_load(&all, 50 * MILLISECOND, 2 * SECOND);
    assert!(cluster.get_status(0).is_ready);
    assert!(cluster.get_process(0).height + 2 >= cluster.commits.len(), "{:?}", cluster.get_status(0));
}

#[test]
fn every_disk_of_an_idle_committee_is_replaced_in_turn() {
    let mut cluster = Cluster::create(4, 4);
    cluster.assert_progress(&ALL, SECOND);
    for index in ALL {
        cluster.wait_until(10 * SECOND, Cluster::is_idle);
        cluster.wipe_validator(index);
        cluster.start_validator(index);
        cluster.wait_until(10 * SECOND, |cluster| cluster.have_caught_up(&ALL));
    }
    cluster.assert_progress(&ALL, 5 * SECOND);
}

/// Stalls the committee in a round in which validator 0 has proposed, so that it would propose there again.
fn stall_committee(cluster: &mut Cluster) {
    cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
    cluster.interceptor = Box::new(|_, _, message| (!matches!(message, Message::Votes(_))).then_some(0));
    cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
}

#[test]
fn lost_or_rolled_back_disk_signs_nothing_twice_even_after_another_restart() {
    for is_wiped in [true, false] {
        let mut cluster = Cluster::create(4, 5);
        cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
        let backup = cluster.replicas[0].disk.clone();
        stall_committee(&mut cluster);
        cluster.replicas[0].disk = backup;
        if is_wiped {
            cluster.wipe_validator(0);
        }
        for run_ms in [2, 60, 2000, 2000] {
            cluster.crash_validator(0);
            cluster.start_validator(0);
            cluster.run_load(&ALL, MILLISECOND, run_ms * MILLISECOND);
            assert!(!cluster.get_status(0).is_ready);
        }
        cluster.heal_network();
        cluster.assert_progress(&ALL, 10 * SECOND);
    }
}

#[test]
fn intact_validator_resumes_with_2f_replies_but_a_wiped_one_needs_one_more() {
    let mut cluster = Cluster::create(4, 6);
    cluster.assert_progress(&ALL, SECOND);
    cluster.crash_validator(3);
    cluster.crash_validator(0);
    cluster.start_validator(0);
    cluster.assert_progress(&[0, 1, 2], 5 * SECOND);
    cluster.wipe_validator(0);
    cluster.start_validator(0);
    cluster.run_for(10 * SECOND);
    assert!(!cluster.get_status(0).is_ready);
    cluster.start_validator(3);
    cluster.assert_progress(&ALL, 10 * SECOND);
}

#[test]
fn validator_behind_the_retained_logs_continues_from_a_snapshot_across_restarts() {
    for restart_delay_ms in [0, 2, 60, 500] {
        let mut cluster = Cluster::create(4, 7);
        cluster.snapshot_interval = 10;
        cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
        cluster.crash_validator(0);
        cluster.run_load(&ALL, 20 * MILLISECOND, 8 * SECOND);
        cluster.start_validator(0);
        cluster.wait_until(2 * SECOND, |cluster| cluster.replicas[0].state_sync_count > 0);
        cluster.run_for(restart_delay_ms * MILLISECOND);
        cluster.crash_validator(0);
        cluster.start_validator(0);
        cluster.assert_progress(&ALL, 5 * SECOND);
        cluster.crash_validator(1);
        cluster.assert_progress(&[0, 2, 3], 5 * SECOND);
    }
}

#[test]
fn state_that_is_older_than_the_retained_log_skips_no_commit() {
    let mut cluster = Cluster::create(4, 8);
    cluster.snapshot_interval = 10;
    cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
    for snapshots in [cluster.replicas[0].disk.snapshots.clone(), Vec::new()] {
        cluster.run_load(&ALL, 20 * MILLISECOND, 8 * SECOND);
        cluster.crash_validator(0);
        cluster.replicas[0].disk.snapshots = snapshots;
        cluster.start_validator(0);
        cluster.assert_progress(&ALL, 10 * SECOND);
    }
    assert_eq!(cluster.replicas[0].state_sync_count, 2);
}

#[test]
fn released_log_stays_bounded() {
    let mut cluster = Cluster::create(4, 9);
    cluster.snapshot_interval = 10;
    cluster.run_load(&ALL, 20 * MILLISECOND, 6 * SECOND);
    let size_bytes = cluster.get_process(0).log.get_size_bytes();
    cluster.run_load(&ALL, 20 * MILLISECOND, 20 * SECOND);
    assert!(cluster.get_process(0).log.get_size_bytes() < size_bytes * 5 / 4);
}

#[test]
fn restarted_peers_report_deleted_rounds_while_their_logs_still_have_the_first_commit() {
    let mut cluster = Cluster::create(4, 10);
    let peers = [1, 2, 3];
    cluster.snapshot_interval = 1;
    cluster.crash_validator(0);
    while !peers.iter().all(|index| cluster.replicas[*index].is_execution_paused) {
        cluster.run_load(&peers, 20 * MILLISECOND, 20 * MILLISECOND);
        for index in peers {
            let log = &cluster.get_process(index).log;
            cluster.replicas[index].is_execution_paused = log.get_size_bytes() < log.get_end().0;
        }
    }
    cluster.run_for(SECOND);
    peers.iter().for_each(|index| cluster.crash_validator(*index));
    cluster.start_all();
    cluster.wait_until(5 * SECOND, |cluster| cluster.replicas[0].state_sync_count > 0);
}

#[test]
fn restart_before_the_installed_snapshot_is_durable_signs_nothing_twice() {
    let mut cluster = Cluster::create(4, 11);
    cluster.snapshot_interval = 10;
    cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
    let snapshots = cluster.replicas[0].disk.snapshots.clone();
    cluster.crash_validator(0);
    cluster.run_load(&ALL, 20 * MILLISECOND, 15 * SECOND);
    cluster.replicas[0].is_execution_paused = true;
    cluster.start_validator(0);
    cluster.run_load(&ALL, 20 * MILLISECOND, 5 * SECOND);
    assert!(cluster.replicas[0].state_sync_count == 1 && cluster.get_status(0).is_ready);
    stall_committee(&mut cluster);
    for run_ms in [2, 60, 2000, 2000] {
        cluster.crash_validator(0);
        cluster.replicas[0].disk.snapshots = snapshots.clone();
        cluster.start_validator(0);
        cluster.run_load(&ALL, MILLISECOND, run_ms * MILLISECOND);
    }
    cluster.heal_network();
    cluster.replicas[0].is_execution_paused = false;
    cluster.assert_progress(&ALL, 10 * SECOND);
}

/// A forgotten vote permits an abstention from the same vertex.
#[test]
fn vote_between_a_restart_and_the_repeated_state_sync_is_remembered() {
    let mut cluster = Cluster::create(4, 12);
    cluster.snapshot_interval = 10;
    cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
    let snapshots = cluster.replicas[0].disk.snapshots.clone();
    cluster.crash_validator(0);
    cluster.run_load(&ALL, 20 * MILLISECOND, 25 * SECOND);
    // Without replies to its fence query, validator 0 logs the proposals of the stalled round but does not vote.
    cluster.interceptor =
        Box::new(|_, _, message| (!matches!(message, Message::FenceReply { .. })).then_some(0));
    cluster.replicas[0].is_execution_paused = true;
    cluster.start_validator(0);
    cluster.run_load(&[1, 2, 3], 20 * MILLISECOND, 3 * SECOND);
    cluster.interceptor = Box::new(|_, _, message| {
        (!matches!(message, Message::FenceReply { .. } | Message::Votes(_))).then_some(0)
    });
    cluster.run_load(&[1, 2, 3], 20 * MILLISECOND, 2 * SECOND);
    cluster.replicas[0].process.as_mut().unwrap().log.request_sync();
    cluster.replicas[0].disk.log.complete_sync();
    cluster.crash_validator(0);

    let sequences = Rc::new(RefCell::new(BTreeMap::new()));
    let observed = sequences.clone();
    cluster.interceptor = Box::new(move |from, _, message| {
        let ballot = match message {
            Message::Votes(ballot) => ballot,
            // It learns that it needs the snapshot only after its vote.
            Message::FenceReply { progress, .. }
            | Message::Progress { progress, .. }
            | Message::Rounds { progress, .. }
                if observed.borrow().is_empty() =>
            {
                progress.oldest_round = Default::default();
                return Some(0);
            }
            _ => return Some(0),
        };
        for reference in ballot.references.iter().filter(|_| from == 0) {
            let first_sequence = *observed.borrow_mut().entry(reference.id).or_insert(ballot.sequence);
            assert_eq!(first_sequence, ballot.sequence, "a second ballot has {:?}", reference.id);
        }
        None
    });
    cluster.replicas[0].disk.snapshots = snapshots;
    cluster.start_validator(0);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.replicas[0].state_sync_count, 2);
    assert!(!sequences.borrow().is_empty());
}
