//! Block times when wall clocks jump, and after long stops.

use mojave_consensus::{ClockState, Message};
use mojave_types::Micros;

use crate::cluster::{Cluster, MILLISECOND, SECOND};

const ALL: [usize; 4] = [0, 1, 2, 3];
const HOUR: Micros = 3600 * SECOND;

fn set_clock_offsets(cluster: &mut Cluster, offset: Micros) {
    let now = cluster.now;
    ALL.iter().for_each(|index| cluster.get_consensus_mut(*index).set_clock_offset(offset as i64, now));
}

fn restart_after(cluster: &mut Cluster, downtime: Micros) {
    ALL.iter().for_each(|index| cluster.crash_validator(*index));
    cluster.run_for(downtime);
    cluster.start_all();
}

/// Commits a request whose client has the time `client_time`, and checks that its block has about that time.
#[track_caller]
fn assert_block_time(cluster: &mut Cluster, client_time: Micros) {
    let (now, expected_ms) = (cluster.now, client_time / MILLISECOND);
    cluster.get_consensus_mut(0).observe_id_time(expected_ms, now);
    cluster.assert_progress(&[0], 2 * SECOND);
    let highest_ms = cluster.commits.iter().map(|commit| commit.1).max().unwrap();
    assert!((expected_ms..expected_ms + 2000).contains(&highest_ms), "{highest_ms} for {expected_ms}");
}

#[test]
fn clocks_that_run_48_hours_fast_do_not_move_ledger_time() {
    let mut cluster = Cluster::create(4, 1);
    cluster.assert_progress(&ALL, SECOND);
    set_clock_offsets(&mut cluster, 48 * HOUR);
    for _ in 0..6 {
        cluster.run_for(HOUR / 2);
        let now = cluster.now;
        assert_block_time(&mut cluster, now);
    }
    assert_eq!(cluster.get_status(0).unconfirmed_clock_jump_ms, 48 * HOUR / MILLISECOND);
    set_clock_offsets(&mut cluster, 0);
    assert_eq!(cluster.get_status(0).unconfirmed_clock_jump_ms, 0);
}

#[test]
fn restart_with_fast_clocks_signs_nothing_until_they_are_corrected() {
    let mut cluster = Cluster::create(4, 2);
    cluster.assert_progress(&ALL, SECOND);
    restart_after(&mut cluster, 50 * HOUR);
    let now = cluster.now;
    for index in ALL {
        cluster.get_consensus_mut(index).observe_client_clock((now - 48 * HOUR) / MILLISECOND, now);
    }
    cluster.run_for(2 * HOUR);
    let now = cluster.now;
    for index in ALL {
        let consensus = cluster.get_consensus_mut(index);
        assert_eq!(consensus.get_clock_state(), ClockState::Contradicted);
        consensus.set_clock_offset(-48 * HOUR as i64, now);
        assert_eq!(consensus.get_clock_state(), ClockState::Known);
    }
    assert_block_time(&mut cluster, now - 48 * HOUR);
}

#[test]
fn first_request_confirms_a_long_stop_and_a_corrected_clock() {
    let mut cluster = Cluster::create(4, 3);
    cluster.assert_progress(&ALL, SECOND);
    restart_after(&mut cluster, 100 * HOUR);
    for offset in [0, 3 * HOUR] {
        set_clock_offsets(&mut cluster, offset);
        let true_time = cluster.now + offset;
        assert_block_time(&mut cluster, true_time);
        assert_eq!(ALL.map(|index| cluster.get_status(index).unconfirmed_clock_jump_ms), [0; 4]);
        cluster.run_for(SECOND);
    }
}

#[test]
fn wall_clock_that_nobody_contradicts_is_accepted_after_an_hour() {
    let mut cluster = Cluster::create(4, 4);
    restart_after(&mut cluster, 100 * HOUR);
    cluster.run_for(HOUR);
    let start_ms = cluster.now / MILLISECOND;
    cluster.assert_progress(&[0], SECOND);
    assert!(cluster.commits[0].1 >= start_ms);
}

#[test]
fn heartbeats_keep_an_idle_period_from_counting_as_a_stop() {
    for (offset, expected_state) in [(0, ClockState::Known), (HOUR, ClockState::Unconfirmed)] {
        let mut cluster = Cluster::create(4, 5);
        cluster.assert_progress(&ALL, SECOND);
        cluster.run_for(HOUR / 2);
        set_clock_offsets(&mut cluster, offset);
        // Any message causes the poll that a shell makes periodically.
        for index in ALL {
            cluster.inject_message((index + 1) % 4, index, Message::Ping { sent_at: 0 }, cluster.now);
        }
        cluster.run_for(SECOND);
        restart_after(&mut cluster, offset + SECOND);
        assert_eq!(ALL.map(|index| cluster.get_consensus_mut(index).get_clock_state()), [expected_state; 4]);
    }
}
