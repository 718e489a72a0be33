use std::collections::VecDeque;
use std::net::Ipv4Addr;

use futures_util::FutureExt;
use mojave_crypto::{PublicKey, Signature};
use mojave_types::{AccountId, EventId, Operation, RejectCode, Request, RequestId, RequestKey, SeatChoice};

use super::slot_queue::MAX_QUEUED_COUNT;
use super::window::{INITIAL_ORDER_SIZE, INITIAL_SIZE, MIN_SIZE};
use super::*;

const ROUTE: Route = (RouteEnd::new(ShardId(0)), RouteEnd::new(ShardId(1)));
/// The first request of an account is light.
const UNQUEUED_REQUEST_COUNT: usize = 1;
const FIRST_QUEUED_INDEX: usize = UNQUEUED_REQUEST_COUNT + INITIAL_SIZE;
const SELLER: AccountId = AccountId([9; 16]);
const TRANSFER: Operation = Operation::Transfer { to: SELLER, amount: 1 };

fn create_admission() -> Arc<Admission> {
    Arc::new(Admission::new(8192))
}

fn build_order(seat_count: u8) -> Operation {
    let event = EventId { issuer: SELLER, number: 1 };
    Operation::Purchase { seller: SELLER, event, seats: SeatChoice::Any(seat_count), max_total: 1 }
}

fn build_request(account: u32, operation: Operation) -> SignedRequest {
    let key = RequestKey { account: AccountId(u128::from(account).to_be_bytes()), id: RequestId([0; 16]) };
    let request = Request { key, expires_at_ms: None, reference: None, operation };
    SignedRequest { request, public_key: PublicKey([0; 32]), signature: Signature([0; 64]) }
}

fn build_caller(number: u32) -> CallerId {
    CallerId { address: Ipv4Addr::from_bits(number).into(), token: None }
}

fn request_permit(admission: &Arc<Admission>, caller: u32, account: u32, operation: Operation) -> Permit {
    admission
        .request_permit(build_caller(caller), &build_request(account, operation), ROUTE, 1000)
        .ok()
        .unwrap()
}

fn request_permits(admission: &Arc<Admission>, caller: u32, account: u32, count: usize) -> Vec<Permit> {
    (0..count).map(|_| request_permit(admission, caller, account, TRANSFER)).collect()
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
    let admission = create_admission();
    let mut bot = request_permits(&admission, 0, 0, FIRST_QUEUED_INDEX + MAX_QUEUED_COUNT + 100);
    let mut other = request_permits(&admission, 0, 1, UNQUEUED_REQUEST_COUNT + 50);
    assert_eq!(count_decided(&mut other), (UNQUEUED_REQUEST_COUNT, 0));
    assert_eq!(count_decided(&mut bot), (FIRST_QUEUED_INDEX, 150));
    assert_eq!(count_decided(&mut request_permits(&admission, 1, 0, 1)), (1, 0));
    let other_route = (ROUTE.0, ROUTE.0);
    let permit = admission.request_permit(build_caller(0), &build_request(0, TRANSFER), other_route, 1);
    assert!(permit.is_ok_and(|permit| !permit.is_queued()));
    assert!(!request_permit(&admission, 0, 0, build_order(1)).is_queued());
}

#[test]
fn slots_go_in_turns_by_caller_and_then_by_account() {
    let admission = create_admission();
    let senders = [(0, 1), (0, 2), (1, 3)];
    // All their further requests have one rank.
    senders.into_iter().for_each(|(caller, account)| drop(request_permits(&admission, caller, account, 512)));
    let mut first = request_permits(&admission, 0, 0, FIRST_QUEUED_INDEX);
    let mut waiting = senders.map(|(caller, account)| request_permits(&admission, caller, account, 500));
    complete_requests(&mut first, 400, Completion::Inconclusive);
    assert_eq!(waiting.each_mut().map(|permits| count_decided(permits).0), [100, 100, 200]);
}

#[test]
fn returning_fan_passes_thousands_of_bots_of_the_same_caller() {
    let admission = create_admission();
    let send_round = || (0..2000).map(|bot| request_permit(&admission, 0, bot, TRANSFER));
    (0..8).for_each(|_| send_round().for_each(drop));
    let mut bots: Vec<_> = (0..8).flat_map(|_| send_round()).collect();
    let mut fan = request_permits(&admission, 0, 5000, 4);
    complete_requests(&mut bots, 6, Completion::Inconclusive);
    assert_eq!(count_decided(&mut fan), (4, 0));
}

#[test]
fn returning_fan_does_not_wait_for_the_first_requests_of_bots() {
    let admission = create_admission();
    let mut first = request_permits(&admission, 0, 6000, FIRST_QUEUED_INDEX);
    let _bots: Vec<_> =
        (0..8).flat_map(|_| 0..2000).map(|bot| request_permit(&admission, 0, bot, TRANSFER)).collect();
    let mut fan = request_permits(&admission, 0, 5000, 2);
    complete_requests(&mut first, 10, Completion::Inconclusive);
    assert_eq!(count_decided(&mut fan), (2, 0));
}

#[test]
fn single_requests_of_bots_leave_connections_for_others() {
    let admission = Arc::new(Admission::new(400));
    let send_calls = |caller, count| -> Vec<_> {
        let send =
            |_| admission.request_permit(build_caller(caller), &build_request(0, TRANSFER), ROUTE, 1).ok();
        (0..count).filter_map(send).collect()
    };
    (0..1024).for_each(|_| drop(send_calls(0, 1)));
    let bot = send_calls(0, 1000);
    assert_eq!((bot.len(), send_calls(1, 50).len()), (300, 50));
}

#[test]
fn sold_out_orders_of_busy_accounts_wait_until_one_succeeds() {
    let admission = create_admission();
    let count_granted = |seat_count| {
        let mut permits: Vec<_> =
            (0..200).map(|_| request_permit(&admission, 0, 0, build_order(seat_count))).collect();
        count_decided(&mut permits).0
    };
    let finish_order =
        |status| request_permit(&admission, 0, 0, build_order(2)).effect = Some(Effect::Executed(status));
    finish_order(Status::Rejected(RejectCode::SeatUnavailable));
    assert_eq!([1, 2, 3].map(count_granted), [200, MIN_SIZE, MIN_SIZE]);
    assert!(!request_permit(&admission, 0, 1, build_order(2)).has_window());
    finish_order(Status::Settled);
    assert_eq!(count_granted(2), 200);
}

#[test]
fn caller_whose_new_accounts_have_no_effect_loses_the_light_rank() {
    let admission = create_admission();
    let finish_requests = |accounts: std::ops::Range<u32>, effect| {
        accounts.for_each(|account| request_permit(&admission, 0, account, TRANSFER).effect = Some(effect))
    };
    finish_requests(0..100, Effect::Wasted);
    assert_eq!(
        [0, 1].map(|caller| request_permit(&admission, caller, 100, TRANSFER).has_window()),
        [true, false]
    );
    finish_requests(200..300, Effect::Executed(Status::Settled));
    assert!(!request_permit(&admission, 0, 300, TRANSFER).has_window());
}

/// Floods a ledger that serves 10,000 requests/s after `delay` for 20 s. Returns the rate and the mean latency of the last 10 s.
async fn flood_ledger(admission: &Arc<Admission>, delay: Duration) -> (u32, Duration) {
    let (mut queued, mut sent) = (VecDeque::new(), VecDeque::new());
    let (mut completed_count, mut total_latency) = (0, Duration::ZERO);
    for tick in 0..1000 {
        queued.extend(request_permits(admission, 0, 0, 8000 - queued.len()));
        for mut permit in std::mem::take(&mut queued) {
            match tokio::task::unconstrained(permit.wait_for_turn()).now_or_never() {
                Some(Ok(())) => sent.push_back((Instant::now(), permit)),
                Some(Err(_)) => drop(permit),
                None => queued.push_back(permit),
            }
        }
        tokio::time::advance(Duration::from_millis(20)).await;
        let due_count = sent.iter().take(200).filter(|(sent_at, _)| sent_at.elapsed() >= delay).count();
        for (sent_at, mut permit) in sent.drain(..due_count) {
            permit.completion = Completion::Timely;
            if tick >= 500 {
                completed_count += 1;
                total_latency += sent_at.elapsed();
            }
            drop(permit);
        }
    }
    (completed_count / 10, total_latency / completed_count)
}

#[tokio::test(start_paused = true)]
async fn window_fills_the_ledger_without_a_long_queue_as_its_delay_changes() {
    // Probes start at multiples of an interval of the wall clock.
    for wall_time in (0..6).map(Duration::from_secs) {
        let admission =
            Arc::new(Admission { clock_origin: (Instant::now(), wall_time), ..Admission::new(8192) });
        for delay in [100, 1000, 100].map(Duration::from_millis) {
            let (rate, latency) = flood_ledger(&admission, delay).await;
            let max_latency = delay * 3 / 2 + Duration::from_millis(250);
            assert!(
                rate >= 8500 && latency <= max_latency,
                "{wall_time:?}, {delay:?}: {rate}/s in {latency:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sustained_overload_is_refused_instead_of_queued_until_the_timeout() {
    let (admission, mut max_wait) = (create_admission(), Duration::ZERO);
    let (mut queued, mut sent, mut completed_count) = (Vec::new(), VecDeque::new(), 0);
    // 5,000 requests/s arrive for 40 s, and the ledger serves 1,000.
    for tick in 0..400 {
        let permits = (0..500).filter_map(|_| {
            admission.request_permit(build_caller(0), &build_request(0, TRANSFER), ROUTE, 1000).ok()
        });
        queued.extend(permits.map(|permit| (Instant::now(), permit)));
        for (queued_at, mut permit) in std::mem::take(&mut queued) {
            match tokio::task::unconstrained(permit.wait_for_turn()).now_or_never() {
                Some(Ok(())) => sent.push_back((queued_at, permit)),
                Some(Err(_)) => {}
                None => queued.push((queued_at, permit)),
            }
        }
        tokio::time::advance(Duration::from_millis(100)).await;
        for (queued_at, mut permit) in sent.drain(..sent.len().min(100)) {
            permit.completion = Completion::Timely;
            drop(permit);
            if tick >= 200 {
                (completed_count, max_wait) = (completed_count + 1, max_wait.max(queued_at.elapsed()));
            }
        }
    }
    assert!(completed_count > 18_000 && max_wait < Duration::from_secs(5), "{completed_count}, {max_wait:?}");
}

#[test]
fn abandoned_requests_leave_no_state() {
    for is_reversed in [false, true] {
        let admission = create_admission();
        let mut permits = request_permits(&admission, 0, 0, FIRST_QUEUED_INDEX + MAX_QUEUED_COUNT + 100);
        if is_reversed {
            permits.reverse();
        }
        drop(permits);
        let state = admission.lock_state();
        assert!(state.connection_shares.is_empty() && state.windows.values().all(Window::is_empty));
    }
}

#[test]
fn single_requests_for_one_route_leave_connections_for_another_route() {
    let (admission, request) = (Arc::new(Admission::new(400)), build_request(0, TRANSFER));
    let send_call = |route| admission.request_permit(build_caller(0), &request, route, 1).ok();
    (0..1024).for_each(|_| drop(send_call(ROUTE)));
    let _stalled: Vec<_> = std::iter::from_fn(|| send_call(ROUTE)).collect();
    assert!(send_call((ROUTE.0, ROUTE.0)).is_some());
}

#[test]
fn only_the_longest_account_of_a_full_queue_is_refused_before_verification() {
    let admission = create_admission();
    let _fan = request_permits(&admission, 0, 1, 2);
    drop(request_permits(&admission, 0, 0, 1 << 15));
    let mut bot = request_permits(&admission, 0, 0, FIRST_QUEUED_INDEX + MAX_QUEUED_COUNT + 8192);
    let has_capacity = |account| {
        admission.check_capacity(build_caller(0), &build_request(account, TRANSFER), ROUTE, false).is_ok()
    };
    assert_eq!([0, 1, 2].map(has_capacity), [false, true, true]);
    complete_requests(&mut bot, 1, Completion::Inconclusive);
    assert!(has_capacity(0));
}

#[test]
fn first_orders_for_a_hot_seller_leave_slots_for_other_counterparties() {
    let admission = create_admission();
    let crowd: Vec<_> = (0..20_000).map(|fan| request_permit(&admission, 0, fan, build_order(1))).collect();
    assert!(crowd.last().unwrap().has_window());
    let transfer = Operation::Transfer { to: AccountId([8; 16]), amount: 1 };
    let others: Vec<_> =
        (20_000..22_000).map(|fan| request_permit(&admission, 0, fan, transfer.clone())).collect();
    // A collision of two senders' hashes makes one of them busy.
    let windowed_count = others.iter().filter(|permit| permit.has_window()).count();
    assert!(windowed_count < 10, "windowed_count is {windowed_count}");
}

#[test]
fn queued_seat_holds_delay_neither_transfers_nor_orders() {
    let admission = create_admission();
    let event = EventId { issuer: SELLER, number: 1 };
    let hold = Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total: 1 };
    let holds: Vec<_> =
        (0..=FIRST_QUEUED_INDEX).map(|_| request_permit(&admission, 0, 0, hold.clone())).collect();
    assert!(holds.last().unwrap().is_queued());
    for operation in [TRANSFER, build_order(1)] {
        let permit = request_permit(&admission, 0, 0, operation);
        assert!(permit.has_window() && !permit.is_queued());
    }
}

fn build_order_and_hold(seller_number: u8) -> [Operation; 2] {
    let seller = AccountId([seller_number; 16]);
    let (event, seats) = (EventId { issuer: seller, number: 1 }, SeatChoice::Any(1));
    [
        Operation::Purchase { seller, event, seats: seats.clone(), max_total: 1 },
        Operation::HoldSeats { event, seats, max_total: 1 },
    ]
}

#[test]
fn queues_of_any_number_of_hot_sellers_delay_no_order_or_hold_for_another_seller() {
    for hot_seller_count in [1, 3, 4, 100] {
        let admission = create_admission();
        let operations = (0..hot_seller_count).flat_map(build_order_and_hold).cycle().take(30_000);
        let _crowd: Vec<_> =
            operations.map(|operation| request_permit(&admission, 0, 0, operation)).collect();
        for (seller_number, expected) in [(0, true), (hot_seller_count - 1, true), (hot_seller_count, false)]
        {
            for operation in build_order_and_hold(seller_number) {
                let permit = request_permit(&admission, 0, 0, operation);
                assert!(permit.has_window());
                assert_eq!(permit.is_queued(), expected, "seller {seller_number} of {hot_seller_count}");
            }
        }
    }
}

#[test]
fn queued_counterparties_take_turns() {
    let admission = create_admission();
    drop(request_permits(&admission, 0, 0, 1 << 14));
    let mut hot = request_permits(&admission, 0, 0, 3 * INITIAL_SIZE);
    let transfer = Operation::Transfer { to: AccountId([8; 16]), amount: 1 };
    let mut other: Vec<_> = (0..300).map(|_| request_permit(&admission, 0, 0, transfer.clone())).collect();
    assert!(other[299].is_queued());
    complete_requests(&mut hot, 600, Completion::Inconclusive);
    assert_eq!(count_decided(&mut other), (300, 0));
}

#[test]
fn orders_for_many_sellers_get_only_the_window_and_its_reserve() {
    let admission = create_admission();
    let orders = (0..50).flat_map(|seller_number| vec![build_order_and_hold(seller_number)[0].clone(); 300]);
    let mut permits: Vec<_> = orders.map(|order| request_permit(&admission, 0, 0, order)).collect();
    assert_eq!(count_decided(&mut permits), (UNQUEUED_REQUEST_COUNT + INITIAL_ORDER_SIZE + MIN_SIZE, 0));
    drop(permits);
    assert!(admission.lock_state().windows.values().all(Window::is_empty));
}

#[test]
fn each_granted_hold_lets_one_confirmation_pass_a_full_window() {
    let (admission, event) = (create_admission(), EventId { issuer: SELLER, number: 1 });
    let _orders: Vec<_> = (0..2000).map(|_| request_permit(&admission, 0, 0, build_order(1))).collect();
    let finish_hold = |status| {
        let hold = Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total: 1 };
        request_permit(&admission, 0, 0, hold).effect = Some(Effect::Executed(status));
    };
    let is_confirmation_queued = || {
        let seats = SeatChoice::Held(vec![1]);
        request_permit(&admission, 0, 0, Operation::Purchase { seller: SELLER, event, seats, max_total: 1 })
            .is_queued()
    };
    finish_hold(Status::Rejected(RejectCode::Oversubscribed));
    assert!(is_confirmation_queued());
    finish_hold(Status::Settled);
    assert_eq!([is_confirmation_queued(), is_confirmation_queued()], [false, true]);
    finish_hold(Status::Settled);
    let release = Operation::ReleaseSeats { event, seats: vec![1] };
    assert!(!request_permit(&admission, 0, 0, release).has_window());
    assert!(is_confirmation_queued());
}

#[test]
fn crowded_connection_takes_only_the_confirmation_of_a_granted_hold() {
    let (admission, event) = (create_admission(), EventId { issuer: SELLER, number: 1 });
    let hold = Operation::HoldSeats { event, seats: SeatChoice::Any(1), max_total: 1 };
    request_permit(&admission, 0, 0, hold.clone()).effect = Some(Effect::Executed(Status::Settled));
    let confirmation =
        Operation::Purchase { seller: SELLER, event, seats: SeatChoice::Held(vec![1]), max_total: 1 };
    let is_admitted = |(account, operation)| {
        admission.check_capacity(build_caller(0), &build_request(account, operation), ROUTE, true).is_ok()
    };
    assert_eq!(
        [(0, confirmation.clone()), (1, confirmation), (1, hold)].map(is_admitted),
        [true, false, false]
    );
}

#[test]
fn first_requests_beyond_the_route_slots_are_refused_once_they_hold_their_connections() {
    let admission = Arc::new(Admission::new(400));
    let send_call =
        |account| admission.request_permit(build_caller(0), &build_request(account, TRANSFER), ROUTE, 1).ok();
    let permits: Vec<_> = (0..20_000).filter_map(send_call).collect();
    // A rare collision of two senders' keys gives one of them another rank, and so a share of its own.
    let window_count = permits.iter().filter(|permit| permit.has_window()).count();
    assert!((300..320).contains(&window_count), "{window_count} calls have a window");
}

#[test]
fn retry_delay_grows_while_the_connections_stay_full() {
    let mut shares = ConnectionShares::new(400);
    let delays = [0, 4, 8, 12, 16, 30].map(|second| shares.record_refusal(second * 1_000_000) / 1000);
    assert_eq!(delays, [500, 2000, 4000, 6000, 6000, 500]);
}
