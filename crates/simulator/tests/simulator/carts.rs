//! A cart as its client sees it: one certified outcome after three hops, also while a shard is down.

use mojave_simulator::{Fault, INITIAL_BALANCE, Scenario, get_account_id};
use mojave_types::{
    Answer, CART_TIMEOUT_MS, CartLeg, ClientMessage, EventId, Micros, Operation, OverloadCause, Query,
    Refusal, RejectCode, SeatChoice, SeatRange, ServerMessage, ShardId, Status, TicketTerms,
};

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

/// Returns a leg for the only seat of a new event of the account `issuer`.
fn issue_seat(script: &mut Script, issuer: usize) -> Result<CartLeg, String> {
    let terms = TicketTerms { face_price: 100, royalty_bps: 0, resale_cap: 100 };
    let range = SeatRange { first_seat: 0, seat_count: 1, terms, opens_at_ms: 0 };
    script.settle(&script.sign(issuer, Operation::IssueTickets { event_number: 0, range }))?;
    let event = EventId { issuer: get_account_id(issuer), number: 0 };
    Ok(CartLeg::Purchase { seller: event.issuer, event, seats: SeatChoice::Any(1), max_total: 100 })
}

fn count_unsold_seats(script: &mut Script, leg: &CartLeg) -> Result<u64, String> {
    match script.read(Query::Event(leg.get_event().ok_or("the leg is a payment")?))?.answer {
        Answer::Event(Some(event)) => Ok(event.unsold_count),
        answer => Err(format!("the answer is {answer:?}")),
    }
}

#[test]
fn stopped_shard_locks_no_seat_of_another_shard_beyond_the_timeout() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    let legs = vec![issue_seat(&mut script, 1)?, issue_seat(&mut script, 2)?];
    let stopped_nodes = script.list_nodes(ShardId(2));
    stopped_nodes.iter().try_for_each(|node| script.inject_fault(Fault::SetIsolated(*node, true)))?;
    let cart = script.sign(0, Operation::Cart { legs: legs.clone() });
    script.submit(cart.clone());
    script.run_for(CART_TIMEOUT_MS * MILLISECOND - 2 * SECOND)?;
    assert_eq!(script.get_result(cart.request.key), None);
    assert_eq!(count_unsold_seats(&mut script, &legs[0])?, 0);

    // Nothing else makes the buyer's shard commit.
    script.run_for(4 * SECOND)?;
    let outcome = script.get_result(cart.request.key).cloned().unwrap().unwrap();
    assert_eq!(outcome.status(), Status::Rejected(RejectCode::LegTimedOut));
    assert_eq!(outcome.entry().get_rejected_leg_index(), Some(1));
    assert_eq!(count_unsold_seats(&mut script, &legs[0])?, 1);

    stopped_nodes.iter().try_for_each(|node| script.inject_fault(Fault::SetIsolated(*node, false)))?;
    script.run_until("the late leg", |world| world.is_settled())?;
    assert_eq!(script.read_balance(0)?, INITIAL_BALANCE);
    assert_eq!(script.settle(&script.sign(0, Operation::Cart { legs }))?.entry().seats, [0, 0]);
    script.finish()
}

#[test]
fn cart_over_three_shards_takes_as_many_hops_as_a_purchase() -> TestResult {
    let mut script = Script::start_quiet(4)?;
    let legs = (1..4).map(|issuer| issue_seat(&mut script, issuer)).collect::<Result<_, _>>()?;
    let CartLeg::Purchase { seller, event, seats, max_total } = issue_seat(&mut script, 6)? else {
        unreachable!()
    };
    let mut measure_latency = |operation| -> Result<Micros, String> {
        script.run_for(5 * SECOND)?;
        let (request, started_at) = (script.sign(0, operation), script.get_time());
        script.settle(&request)?;
        Ok(script.get_time() - started_at)
    };
    let purchase_latency = measure_latency(Operation::Purchase { seller, event, seats, max_total })?;
    let cart_latency = measure_latency(Operation::Cart { legs })?;
    // These are simulated times. A fourth hop would add a third.
    assert!(
        cart_latency * 4 <= purchase_latency * 5,
        "{cart_latency} us, and {purchase_latency} us for a purchase"
    );
    script.finish()
}

/// Account i is on shard i modulo 3.
fn build_cart(payees: &[usize]) -> Operation {
    let legs = payees.iter().map(|index| CartLeg::Payment { to: get_account_id(*index), amount: 0 });
    Operation::Cart { legs: legs.collect() }
}

/// Sends 600 requests with each of `operations` at once, and returns how many are refused for a channel's backlog.
fn count_channel_refusals(scenario: Scenario, operations: [Operation; 2]) -> Result<usize, String> {
    let mut script = Script::start(scenario)?;
    for operation in operations.into_iter().flat_map(|operation| std::iter::repeat_n(operation, 600)) {
        let request = script.sign(0, operation);
        script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(request));
    }
    script.run_for(5 * SECOND)?;
    let is_refused = |reply: &&ServerMessage| {
        matches!(
            reply,
            ServerMessage::Refused {
                refusal: Refusal::Overloaded { cause: OverloadCause::ChannelBacklog, .. },
                ..
            }
        )
    };
    let refusal_count = script.list_raw_replies(0).filter(is_refused).count();
    script.finish().map(|()| refusal_count)
}

/// The initial window of a channel has 1,024 slots, and that of the pending requests 2,048. The limit for a hot shard
/// is off, since it is below both. The second half of the carts pays only on shard 2.
#[test]
fn cart_takes_one_slot_in_the_window_of_each_channel_of_its_legs() -> TestResult {
    for payees in [&[2][..], &[3, 2], &[1, 2], &[2, 1, 5]] {
        let scenario = Scenario::create_quiet(3, 4);
        let scenario = Scenario { adjust_tuning: |tuning| tuning.limits_hot_shards = false, ..scenario };
        let refusal_count = count_channel_refusals(scenario, [payees, &[2]].map(build_cart))?;
        assert!((1..=1200 - 1024).contains(&refusal_count), "{refusal_count} refusals with {payees:?}");
    }
    Ok(())
}

/// The first leg of a cart counts toward the limit for a hot shard, whose initial size is 512.
#[test]
fn cart_takes_one_slot_of_a_hot_shard_and_one_in_the_window_of_each_channel() -> TestResult {
    let count_refusals = |operations| count_channel_refusals(Scenario::create_quiet(3, 4), operations);
    let transfer = Operation::Transfer { to: get_account_id(2), amount: 0 };
    let transfer_refusal_count = count_refusals([transfer.clone(), transfer])?;
    assert!(
        (1200 - 1024 + 1..=1200 - 512).contains(&transfer_refusal_count),
        "{transfer_refusal_count} refusals"
    );
    for payees in [&[2][..], &[2, 1, 5]] {
        assert_eq!(count_refusals([payees, &[2]].map(build_cart))?, transfer_refusal_count, "{payees:?}");
    }
    for payees in [&[3, 2][..], &[1, 2]] {
        let refusal_count = count_refusals([payees, &[2]].map(build_cart))?;
        assert!((1..=1200 - 1024).contains(&refusal_count), "{refusal_count} refusals with {payees:?}");
    }
    Ok(())
}
