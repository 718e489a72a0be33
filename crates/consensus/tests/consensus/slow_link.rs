//! A validator whose large messages are queued on its link, while votes and pongs pass them.

use std::cell::Cell;
use std::rc::Rc;

use mojave_consensus::Message;
use mojave_types::{Lane, Micros};

use crate::cluster::{Cluster, MILLISECOND, SECOND};

const SLOW_VALIDATOR: usize = 3;

/// Returns how many messages that satisfy `is_counted` the slow validator sends in `duration`. `get_delay` applies to the
/// lane of what it receives.
fn count_requests(
    cluster: &mut Cluster,
    duration: Micros,
    get_delay: fn(Lane) -> Option<Micros>,
    is_counted: fn(&Message) -> bool,
) -> usize {
    cluster.links.is_unordered = true;
    let count = Rc::new(Cell::new(0));
    let observed = count.clone();
    cluster.interceptor = Box::new(move |from, to, message| {
        observed.set(observed.get() + usize::from(from == SLOW_VALIDATOR && is_counted(message)));
        if to == SLOW_VALIDATOR { get_delay(message.lane()) } else { Some(0) }
    });
    cluster.run_load(&[0, 1, 2], 10 * MILLISECOND, duration);
    count.get()
}

#[test]
fn queued_proposals_are_not_fetched_because_of_their_votes() {
    let mut cluster = Cluster::create(4, 1);
    let get_delay = |lane| Some(if lane == Lane::Control { 0 } else { 3 * SECOND });
    let is_counted = |message: &Message| matches!(message, Message::FetchVertexBatches { .. });
    count_requests(&mut cluster, 10 * SECOND, get_delay, is_counted);
    assert_eq!(count_requests(&mut cluster, 10 * SECOND, get_delay, is_counted), 0);
}

#[test]
fn queued_rounds_are_not_requested_from_another_peer() {
    let mut cluster = Cluster::create(4, 1);
    let is_counted = |message: &Message| matches!(message, Message::FetchRounds { .. });
    count_requests(&mut cluster, 20 * SECOND, |_| None, is_counted);
    let get_delay = |lane| Some(if lane == Lane::Bulk { 900 * MILLISECOND } else { 0 });
    assert_eq!(count_requests(&mut cluster, 800 * MILLISECOND, get_delay, is_counted), 1);
}

#[test]
#[should_panic(expected = "queued rounds are requested")]
fn rounds_that_are_queued_for_over_a_second_are_requested_once() {
    let mut cluster = Cluster::create(4, 1);
    let is_counted = |message: &Message| matches!(message, Message::FetchRounds { .. });
    count_requests(&mut cluster, 20 * SECOND, |_| None, is_counted);
    let get_delay = |lane| Some(if lane == Lane::Bulk { 4 * SECOND } else { 0 });
    let count = count_requests(&mut cluster, 3 * SECOND, get_delay, is_counted);
    assert!(count <= 1, "queued rounds are requested {count} times");
}
