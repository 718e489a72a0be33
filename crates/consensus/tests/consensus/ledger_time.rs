//! Block times when wall clocks jump, and after long stops.

use mojave_consensus::{Batch, MAX_BATCHES_PER_VERTEX, Message, Vertex};
use mojave_types::{Micros, Round};

use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::faulty_authors::{HONEST, create_vertex, get_id, send_proposal, start_honest};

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
    cluster.get_consensus_mut(0).observe_client_time(expected_ms, now);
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
fn restart_with_fast_clocks_follows_the_time_of_clients() {
    let mut cluster = Cluster::create(4, 2);
    cluster.assert_progress(&ALL, SECOND);
    let true_time = cluster.now + 2 * HOUR;
    restart_after(&mut cluster, 50 * HOUR);
    assert_block_time(&mut cluster, true_time);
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
fn outdated_voter_decodes_few_batches_of_one_author_per_turn() {
    const VERTEX_COUNT: usize = 40;
    let (mut cluster, view, _) = start_honest(5, 8);
    while view.borrow().get_newest_round() <= Round(VERTEX_COUNT as u64) {
        cluster.assert_progress(&HONEST, 5 * SECOND);
    }
    cluster.run_for(60 * SECOND);
    let voter = HONEST[0];
    let count_decoded = |cluster: &Cluster| cluster.get_process(voter).mempool.decoded_batch_count.get();
    let initial_count = count_decoded(&cluster);

    let batches: Vec<_> = (0..MAX_BATCHES_PER_VERTEX).map(|index| Batch::new(vec![index as u8; 8])).collect();
    let digests: Vec<_> = batches.iter().map(Batch::digest).collect();
    let newest_round = view.borrow().get_newest_round();
    for round in (0..VERTEX_COUNT as u64).map(|age| newest_round - age) {
        let vertex = create_vertex(&cluster, get_id(round, 0), view.borrow().list_links(round - 1));
        send_proposal(&mut cluster, &Vertex { batches: digests.clone(), ..vertex }, &[voter], 0);
    }
    // The vertices wait for their batches, so all become votable at once.
    cluster.run_for(50 * MILLISECOND);
    for batch in batches {
        cluster.inject_message(0, voter, Message::Batch(batch), cluster.now);
    }
    let mut max_count_per_turn = 0;
    for _ in 0..SECOND {
        let previous_count = count_decoded(&cluster);
        cluster.run_for(0);
        max_count_per_turn = max_count_per_turn.max(count_decoded(&cluster) - previous_count);
        cluster.now += 1;
    }
    assert_eq!(count_decoded(&cluster) - initial_count, VERTEX_COUNT * MAX_BATCHES_PER_VERTEX);
    assert_eq!(max_count_per_turn, MAX_BATCHES_PER_VERTEX);
}
