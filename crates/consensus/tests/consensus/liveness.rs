//! Progress under partitions and extreme timers, idling, and back-pressure.

use std::cell::Cell;
use std::rc::Rc;

use mojave_consensus::{GC_DEPTH, Message, Progress, Timing};
use mojave_types::Round;
use mojave_types::storage::Log;

use crate::cluster::{Cluster, MILLISECOND, SECOND};
use crate::links::Links;
use crate::random_faults::create_uniform_timing;

const ALL: [usize; 4] = [0, 1, 2, 3];

fn assert_all_requests_commit(cluster: &mut Cluster) {
    cluster.wait_until(30 * SECOND, |cluster| {
        cluster.requests.iter().all(|request| request.commit_time.is_some())
    });
}

#[test]
fn idle_committee_has_no_timers_messages_or_writes() {
    let mut cluster = Cluster::create(7, 1);
    cluster.wait_until(SECOND, Cluster::is_idle);
    assert_eq!(cluster.get_process(0).log.get_size_bytes(), 0);
    cluster.assert_progress(&[3], SECOND);
    cluster.wait_until(SECOND, Cluster::is_idle);
    assert!(cluster.get_status(0).round <= Round(5));
    assert!(cluster.have_caught_up(&cluster.list_running()));
}

#[test]
fn first_block_after_an_idle_hour_has_fresh_ledger_time() {
    let mut cluster = Cluster::create(4, 2);
    for validator in ALL {
        cluster.run_for(3600 * SECOND);
        let (request, submit_time) = (cluster.submit_request(validator), cluster.now);
        assert_all_requests_commit(&mut cluster);
        let request = &cluster.requests[request];
        assert!(cluster.commits[request.commit_index.unwrap()].1 >= submit_time / MILLISECOND);
        assert!(request.commit_time.unwrap() - submit_time < 200 * MILLISECOND);
    }
}

#[test]
fn rounds_without_network_delay_follow_min_round_interval() {
    let mut cluster = Cluster::create(4, 3);
    (cluster.links, cluster.sync_duration) = (Links::default(), 100);
    cluster.run_load(&ALL, MILLISECOND, SECOND);
    assert!((95..=101).contains(&cluster.get_status(0).round.0), "{:?}", cluster.get_status(0));
}

#[test]
fn commits_continue_with_timers_at_zero() {
    let mut cluster = Cluster::create_stopped(4, 4);
    cluster.timing = create_uniform_timing(0);
    cluster.links = Links { drop_probability: 0.1, ..Links::with_round_trip(4 * MILLISECOND) };
    cluster.start_all();
    cluster.run_load(&ALL, 10 * MILLISECOND, 300 * MILLISECOND);
    assert_all_requests_commit(&mut cluster);
}

#[test]
fn commits_continue_with_timers_that_never_fire() {
    let mut cluster = Cluster::create_stopped(4, 5);
    cluster.timing = Timing { min_round_interval: 0, ..create_uniform_timing(u64::MAX) };
    cluster.start_all();
    cluster.run_load(&ALL, 10 * MILLISECOND, SECOND);
    assert_all_requests_commit(&mut cluster);
}

#[test]
fn commits_continue_with_a_crash_loss_and_timers_of_an_hour() {
    let mut cluster = Cluster::create_stopped(4, 6);
    cluster.timing = create_uniform_timing(3600 * SECOND);
    cluster.links.drop_probability = 0.1;
    cluster.start_all();
    cluster.crash_validator(0);
    cluster.submit_request(1);
    cluster.run_for(1000 * 3600 * SECOND);
    assert!(cluster.requests[0].commit_time.is_some());
}

#[test]
fn commits_continue_when_delays_far_exceed_every_timer() {
    let mut cluster = Cluster::create(4, 7);
    cluster.links =
        Links { one_way_delay: SECOND, jitter: 20 * SECOND, is_unordered: true, ..Links::default() };
    cluster.assert_progress(&ALL, 1000 * SECOND);
}

#[test]
fn validator_that_could_only_receive_gets_its_payload_committed() {
    let mut cluster = Cluster::create(4, 8);
    cluster.assert_progress(&ALL, SECOND);
    cluster.interceptor = Box::new(|from, _, _| (from != 0).then_some(0));
    cluster.run_load(&ALL, 20 * MILLISECOND, 8 * SECOND);
    assert!(cluster.get_status(1).round > Round(2 * GC_DEPTH));
    cluster.heal_network();
    assert_all_requests_commit(&mut cluster);
}

#[test]
fn bare_quorum_wakes_up_although_one_member_missed_everything() {
    let mut cluster = Cluster::create(4, 9);
    cluster.assert_progress(&ALL, SECOND);
    cluster.run_for(SECOND);
    cluster.isolate_validators(&[2]);
    cluster.assert_progress(&[0], 5 * SECOND);
    cluster.crash_validator(3);
    cluster.submit_request(0);
    cluster.run_for(5 * SECOND);
    cluster.heal_network();
    assert_all_requests_commit(&mut cluster);
}

#[test]
fn validator_that_missed_the_last_block_learns_it_from_an_idle_committee() {
    let mut cluster = Cluster::create(4, 10);
    cluster.run_for(SECOND);
    cluster.isolate_validators(&[2]);
    cluster.assert_progress(&[0], 5 * SECOND);
    cluster.run_for(10 * SECOND);
    cluster.heal_network();
    cluster.wait_until(5 * SECOND, |cluster| cluster.have_caught_up(&ALL) && cluster.is_idle());
}

#[test]
fn commits_resume_after_f_validators_refuse_to_vote_while_an_honest_one_is_cut_off() {
    let mut cluster = Cluster::create(7, 11);
    let honest = [2, 3, 4, 5, 6];
    for is_cut_off in [false, true, false, true, false] {
        cluster.interceptor = Box::new(move |from, to, message| {
            let is_refused = from < 2 && matches!(message, Message::Votes(_));
            (!is_refused && !(is_cut_off && (from == 6 || to == 6))).then_some(0)
        });
        cluster.run_load(&honest, 20 * MILLISECOND, 700 * MILLISECOND);
    }
    assert_all_requests_commit(&mut cluster);
}

#[test]
fn memory_stays_bounded_while_commits_are_not_pulled_or_batches_cannot_be_fetched() {
    let mut cluster = Cluster::create_stopped(4, 12);
    cluster.request_bytes = 4000;
    cluster.start_all();
    cluster.replicas[2].is_execution_paused = true;
    cluster.interceptor = Box::new(|_, to, message| {
        let has_batch = matches!(message, Message::Batch(_) | Message::FetchedBatch { .. });
        (to != 3 || !has_batch).then_some(0)
    });
    cluster.run_load(&[0, 1], 50 * MILLISECOND, 20 * SECOND);
    for index in [2, 3] {
        let status = cluster.get_status(index);
        assert!(
            status.pending_commit_count as u64 > 4 * GC_DEPTH && status.dag_bytes < 1_000_000,
            "{status:?}"
        );
    }
    cluster.replicas[2].is_execution_paused = false;
    cluster.heal_network();
    cluster.assert_progress(&ALL, 10 * SECOND);
}

#[test]
fn execution_lag_slows_rounds_but_does_not_stop_them() {
    let mut cluster = Cluster::create(4, 13);
    cluster
        .replicas
        .iter_mut()
        .flat_map(|replica| &mut replica.process)
        .for_each(|process| process.consensus.set_execution_lag(true));
    cluster.run_load(&ALL, 20 * MILLISECOND, 3 * SECOND);
    assert!((10..30).contains(&cluster.get_status(0).round.0), "{:?}", cluster.get_status(0));
    assert_all_requests_commit(&mut cluster);
}

#[test]
fn commits_at_30_seconds_of_delay_need_few_messages_and_timeouts_shrink_afterwards() {
    for starts_cold in [true, false] {
        let mut cluster = Cluster::create(4, 14);
        if !starts_cold {
            cluster.run_load(&ALL, 20 * MILLISECOND, SECOND);
        }
        cluster.links = Links::with_round_trip(60 * SECOND);
        let first_count = cluster.message_count;
        cluster.run_load(&ALL, 10 * SECOND, 300 * SECOND);
        let (message_count, commit_count) = (cluster.message_count, cluster.commits.len());
        cluster.run_load(&ALL, 10 * SECOND, 1200 * SECOND);
        let commit_count = cluster.commits.len() - commit_count;
        let messages_per_commit = (cluster.message_count - message_count) / commit_count / ALL.len();
        let initial_messages_per_s = (message_count - first_count) / 300 / ALL.len();
        println!(
            "{initial_messages_per_s} messages/s at first, then {commit_count} commits with {messages_per_commit} each"
        );
        assert!(initial_messages_per_s <= 10 && commit_count >= 17 && messages_per_commit <= 25);

        cluster.links = Links::with_round_trip(50 * MILLISECOND);
        cluster.run_load(&ALL, SECOND, 100 * SECOND);
        cluster.links.drop_probability = 0.2;
        cluster.run_load(&ALL, 100 * MILLISECOND, 5 * SECOND);
        assert_all_requests_commit(&mut cluster);
    }
}

#[test]
fn outage_of_an_hour_does_not_lengthen_timeouts() {
    let mut cluster = Cluster::create(4, 15);
    cluster.run_for(SECOND);
    let (outage_end, now) = (cluster.now + 3600 * SECOND, Rc::new(Cell::new(cluster.now)));
    let send_time = now.clone();
    // Messages of the first minute are queued until the end of the outage, and later ones are lost.
    cluster.links.is_unordered = true;
    cluster.interceptor =
        Box::new(move |_, _, _| Some(outage_end - send_time.get()).filter(|delay| *delay > 3540 * SECOND));
    cluster.submit_request(0);
    while cluster.now < outage_end {
        cluster.run_for(SECOND);
        now.set(cluster.now);
    }
    cluster.heal_network();
    cluster.links.drop_probability = 0.2;
    cluster.assert_progress(&ALL, 10 * SECOND);
}

/// Validator 0 has made a false claim and was repaired since. Validator 1 repeats the claim and stops.
#[test]
fn rounds_continue_after_a_repaired_and_a_faulty_peer_have_claimed_a_slightly_higher_round() {
    for lead_round_count in 1..8 {
        let mut cluster = Cluster::create(4, 1);
        cluster.assert_progress(&[0, 1, 2, 3], 5 * SECOND);
        cluster.wait_until(10 * SECOND, Cluster::is_idle);
        cluster.crash_validator(1);
        let progress =
            Progress { round: cluster.get_status(2).round + lead_round_count, ..Progress::default() };
        for (from, to) in [(0, 2), (0, 3), (1, 2), (1, 3)] {
            cluster.inject_message(from, to, Message::Progress { progress, needs_reply: false }, cluster.now);
        }
        cluster.run_for(MILLISECOND);
        cluster.assert_progress(&[0, 2, 3], 10 * SECOND);
    }
}
