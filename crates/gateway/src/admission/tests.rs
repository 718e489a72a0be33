use std::net::Ipv4Addr;

use futures_util::FutureExt;

use super::window::{INITIAL_SIZE, MIN_SIZE};
use super::*;

const ROUTE: Route = (ShardId(0), ShardId(1));
const FIRST_QUEUED_INDEX: usize = UNQUEUED_REQUEST_COUNT + INITIAL_SIZE;

fn request_permits(admission: &Arc<Admission>, caller: u32, account: u8, count: usize) -> Vec<Permit> {
    let caller = CallerId { address: Ipv4Addr::from_bits(caller).into(), token: None };
    (0..count).map(|_| admission.request_permit(caller, AccountId([account; 16]), ROUTE)).collect()
}

/// Returns the numbers of permits that may be sent and that are refused.
fn count_decided(permits: &mut [Permit]) -> (usize, usize) {
    let results: Vec<_> =
        permits.iter_mut().filter_map(|permit| permit.wait_for_turn().now_or_never()).collect();
    let granted_count = results.iter().filter(|result| result.is_ok()).count();
    (granted_count, results.len() - granted_count)
}

/// Ends `count` requests that have a slot.
fn complete_requests(permits: &mut Vec<Permit>, count: usize, completion: Completion) {
    let range = UNQUEUED_REQUEST_COUNT..UNQUEUED_REQUEST_COUNT + count;
    permits.drain(range).for_each(|mut permit| permit.completion = completion);
}

#[test]
fn flood_delays_neither_a_light_account_nor_another_route() {
    let admission = Arc::default();
    let mut bot = request_permits(&admission, 0, 0, FIRST_QUEUED_INDEX + MAX_QUEUED_COUNT + 100);
    let mut other = request_permits(&admission, 0, 1, UNQUEUED_REQUEST_COUNT + 50);
    assert_eq!(count_decided(&mut other), (UNQUEUED_REQUEST_COUNT, 0));
    assert_eq!(count_decided(&mut bot), (FIRST_QUEUED_INDEX, 150));
    assert_eq!(count_decided(&mut request_permits(&admission, 1, 0, 1)), (1, 0));
    assert!(
        !admission.request_permit(bot[0].class.0, AccountId([0; 16]), (ShardId(0), ShardId(0))).is_queued()
    );
}

#[test]
fn slots_go_in_turns_by_caller_and_then_by_account() {
    let admission = Arc::default();
    let mut first = request_permits(&admission, 0, 0, FIRST_QUEUED_INDEX);
    let mut waiting =
        [(0, 1), (0, 2), (1, 3)].map(|(caller, account)| request_permits(&admission, caller, account, 500));
    complete_requests(&mut first, 400, Completion::Inconclusive);
    let counts = waiting.each_mut().map(|permits| count_decided(permits).0 - UNQUEUED_REQUEST_COUNT);
    assert_eq!(counts, [100, 100, 200]);
}

#[test]
fn window_grows_with_timely_results_and_shrinks_with_late_ones() {
    for (completion, count, expected) in [
        (Completion::Timely, 100, INITIAL_SIZE + 100),
        (Completion::Late, 100, INITIAL_SIZE - 100),
        (Completion::Late, INITIAL_SIZE, MIN_SIZE),
    ] {
        let admission = Arc::default();
        let mut permits = request_permits(&admission, 0, 0, 3 * INITIAL_SIZE);
        complete_requests(&mut permits, count, completion);
        assert_eq!(count_decided(&mut permits), (UNQUEUED_REQUEST_COUNT + expected, 0));
    }
}

#[test]
fn abandoned_requests_leave_no_state() {
    for is_reversed in [false, true] {
        let admission = Arc::<Admission>::default();
        let mut permits = request_permits(&admission, 0, 0, FIRST_QUEUED_INDEX + MAX_QUEUED_COUNT + 100);
        if is_reversed {
            permits.reverse();
        }
        drop(permits);
        let state = admission.lock_state();
        assert_eq!((state.unfinished_counts.len(), state.windows.len()), (0, 0));
    }
}

#[test]
fn ledger_that_is_slow_for_another_reason_does_not_keep_the_window_small() {
    let mut size = WindowSize::default();
    let mut complete_at_latency = |latency_in_limits: f64, count| {
        for _ in 0..count {
            let completion = match latency_in_limits / f64::from(size.limit_factor) {
                ..0.25 => Completion::Fast,
                0.25..1.0 => Completion::Timely,
                _ => Completion::Late,
            };
            size.record_completion(completion, true);
        }
        (size.limit_factor, size.slot_count)
    };
    assert_eq!(complete_at_latency(3.0, INITIAL_SIZE - MIN_SIZE), (1, MIN_SIZE));
    assert_eq!(complete_at_latency(3.0, 2 * MIN_SIZE + 1000), (4, MIN_SIZE + 1000));
    assert_eq!(complete_at_latency(0.4, 1000).0, 1);
}
