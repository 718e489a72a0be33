//! Faulty validators that raise the timeout of fetches with late replies.

use std::cell::Cell;
use std::rc::Rc;

use mojave_consensus::Message;
use mojave_types::Micros;

use crate::cluster::{Cluster, MILLISECOND, SECOND};

const FAULTY_COUNT: usize = 3;
const SLOW_PEER: usize = 3;
const FETCHER: usize = 9;
const STEP: Micros = 100 * MILLISECOND;

/// Returns the longest time in milliseconds for which `FETCHER` returns no commit while its peers commit.
///
/// For the first 3 s, the faulty validators send no batch to `FETCHER`. Their replies to its fetches are late by
/// `faulty_reply_delay`, or lost if that is `None`, and those of the honest `SLOW_PEER` are late by `honest_reply_delay`.
/// From 12 to 13 s they omit their batches again and send no reply, and every honest validator replies at once.
fn measure_commit_gap_ms(faulty_reply_delay: Option<Micros>, honest_reply_delay: Micros) -> u64 {
    let mut cluster = Cluster::create(10, 1);
    // A late reply must not delay the later messages of its sender.
    cluster.links.is_unordered = true;
    let elapsed_s = Rc::new(Cell::new(0));
    let observed_s = elapsed_s.clone();
    cluster.interceptor = Box::new(move |from, to, message| match (message, observed_s.get()) {
        _ if to != FETCHER => Some(0),
        (Message::Batch(_), 0..3 | 12) if from < FAULTY_COUNT => None,
        (Message::FetchedBatch { .. }, 0..4) if from < FAULTY_COUNT => faulty_reply_delay,
        (Message::FetchedBatch { .. }, _) if from < FAULTY_COUNT => None,
        (Message::FetchedBatch { .. }, 0..4) if from == SLOW_PEER => Some(honest_reply_delay),
        _ => Some(0),
    });
    let (mut gap_ms, mut max_gap_ms) = (0, 0);
    for step in 0..300 {
        elapsed_s.set(step * STEP / SECOND);
        let height = cluster.get_process(FETCHER).height;
        cluster.run_load(&[0, 1, 2, 3], STEP, STEP);
        gap_ms = if cluster.get_process(FETCHER).height > height { 0 } else { gap_ms + STEP / MILLISECOND };
        max_gap_ms = gap_ms.max(max_gap_ms);
        assert!(cluster.get_process(8).height + 4 >= cluster.commits.len());
    }
    max_gap_ms
}

#[test]
fn late_replies_of_one_honest_and_three_faulty_peers_cause_no_long_commit_gap_afterwards() {
    let delay = 8 * SECOND;
    let gap_ms = measure_commit_gap_ms(Some(delay), delay);
    let control_gaps_ms = [measure_commit_gap_ms(None, delay), measure_commit_gap_ms(Some(delay), 0)];
    assert!(
        gap_ms < 2000,
        "a commit gap of {gap_ms} ms, against {control_gaps_ms:?} ms if only the honest or only the faulty replies are late"
    );
}

/// Returns how long validator 3 of 4 takes to fetch a committed batch. Validator 0 votes for it and never replies, and the
/// first three requests to honest validators are lost.
fn measure_fetch_time_ms(seed: u64) -> u64 {
    let mut cluster = Cluster::create(4, seed);
    cluster.run_load(&[1, 2], STEP / 5, SECOND);
    let (mut lost_digest, mut lost_request_count) = (None, 0);
    let is_fetched = Rc::new(Cell::new(false));
    let observed = is_fetched.clone();
    cluster.interceptor = Box::new(move |from, to, message| match (from, to, message) {
        (1, 3, Message::Batch(batch)) if *lost_digest.get_or_insert(batch.digest()) == batch.digest() => None,
        (3, 0, Message::FetchBatches { .. }) => None,
        (3, _, Message::FetchBatches { .. }) => {
            lost_request_count += 1;
            (lost_request_count > 3).then_some(0)
        }
        (_, _, message) => {
            observed.set(observed.get() || matches!(message, Message::FetchedBatch { .. }));
            Some(0)
        }
    });
    let start = cluster.now;
    while !is_fetched.get() && cluster.now - start < 10 * SECOND {
        cluster.run_load(&[1, 2], STEP / 5, STEP);
    }
    (cluster.now - start) / MILLISECOND
}

#[test]
fn silent_voter_and_three_lost_requests_delay_a_fetch_by_under_2_s() {
    let times_ms: Vec<_> = (0..12).map(measure_fetch_time_ms).collect();
    assert!(times_ms.iter().all(|time_ms| *time_ms < 2000), "{times_ms:?}");
}
