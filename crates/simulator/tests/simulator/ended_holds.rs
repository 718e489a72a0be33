//! Holds that end during a long stop, and the items and buckets that are in transit meanwhile.

use mojave_consensus::Message;
use mojave_execution::{ChannelMessage, parse_segment};
use mojave_simulator::{Counter, Fault, get_account_id};
use mojave_types::{
    Amount, Answer, ClientMessage, EventId, Operation, Query, RejectCode, SeatChoice, ShardEvent, ShardId,
    SignedRequest, Status, TicketId,
};
use mojave_validator::PeerMessage;

use crate::clock_steps::{
    MINUTE, hold_funds, read_held_amount, report_clock, stop_shard_for, submit_before_confirmation,
};
use crate::support::{SECOND, Script, TestResult, get_validator_id};

/// Stops all validators for 15 minutes, with a capture that only the log of validator 0 has. Returns the payer's balance.
fn stop_with_logged_capture(script: &mut Script) -> Result<Amount, String> {
    let until = script.get_time() + 5 * MINUTE;
    let capture = hold_funds(script, until)?;
    let balance = script.read_balance(0)?;
    let mut has_batch = false;
    script.set_filter(move |_, _, message| {
        has_batch |= matches!(message, PeerMessage::Consensus(Message::Batch(_)));
        !has_batch
    });
    script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(capture));
    script.run_for(SECOND)?;
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.run_for(15 * MINUTE)?;
    script.set_filter(|_, _, _| true);
    Ok(balance)
}

#[test]
fn capture_from_the_log_is_not_proposed_again_after_a_long_stop() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let transfer = script.sign_transfer(2, 1, 1);
    let balance = stop_with_logged_capture(&mut script)?;
    script.restart(1..4)?;
    report_clock(&mut script)?;
    script.settle(&transfer)?;
    assert_eq!((read_held_amount(&mut script)?, script.read_balance(0)?), (0, balance));
    script.restart(0..1)?;
    script.run_for(10 * SECOND)?;
    script.inject_fault(Fault::Crash(3))?;
    script.run_for(10 * SECOND)?;
    assert_eq!(script.read_balance(0)?, balance);
    Ok(())
}

/// Holds funds of account 0 for 5 minutes, and returns a transfer of its whole balance.
fn sign_blocked_transfer(script: &mut Script) -> Result<SignedRequest, String> {
    let until = script.get_time() + 5 * MINUTE;
    hold_funds(script, until)?;
    let balance = script.read_balance(0)?;
    Ok(script.sign_transfer(0, 5, balance))
}

/// Stops shard 0 for 15 minutes. Validator 3 starts with its clock at the time of the stop, so it admits every item.
fn stop_with_one_slow_clock(script: &mut Script) -> TestResult {
    script.inject_fault(Fault::SetClockLag(3, 15 * MINUTE))?;
    stop_shard_for(script, 15 * MINUTE)?;
    assert_eq!(read_held_amount(script)?, 0);
    Ok(())
}

#[test]
fn voters_postpone_a_transfer_that_an_ended_hold_would_block() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let transfer = sign_blocked_transfer(&mut script)?;
    stop_with_one_slow_clock(&mut script)?;
    script.send_raw(0, get_validator_id(0, 3), &ClientMessage::Submit(transfer.clone()));
    assert_eq!(submit_before_confirmation(&mut script, transfer)?, Status::Settled);
    Ok(())
}

#[test]
fn voters_postpone_a_bundle_that_captures_an_ended_hold() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until_ms = (script.get_time() + 5 * MINUTE) / 1000;
    let hold = script.sign(0, Operation::HoldFunds { to: get_account_id(1), amount: 7, until_ms });
    script.settle(&hold)?;
    let capture = script
        .sign(1, Operation::CaptureFunds { payer: get_account_id(0), hold: hold.request.key.id, amount: 7 });
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.send_raw(0, get_validator_id(1, 0), &ClientMessage::Submit(capture.clone()));
    script.run_for(2 * SECOND)?;
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    stop_with_one_slow_clock(&mut script)?;
    script.restart(4..8)?;
    script.run_for(20 * SECOND)?;
    assert_eq!(submit_before_confirmation(&mut script, capture)?, Status::Rejected(RejectCode::HoldNotFound));
    Ok(())
}

#[test]
fn clock_that_is_corrected_before_any_peer_replies_counts_as_a_long_stop() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let transfer = sign_blocked_transfer(&mut script)?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    for fault in [Fault::Crash(2), Fault::SetIsolated(3, true), Fault::SetClockLag(3, 15 * MINUTE)] {
        script.inject_fault(fault)?;
    }
    script.restart([3])?;
    script.run_for(SECOND)?;
    script.inject_fault(Fault::SetClockLag(3, 0))?;
    script.run_for(SECOND)?;
    script.inject_fault(Fault::SetIsolated(3, false))?;
    script.run_until("readiness", |world| world.is_ready(3))?;
    script.send_raw(0, get_validator_id(0, 3), &ClientMessage::Submit(transfer.clone()));
    assert_eq!(submit_before_confirmation(&mut script, transfer)?, Status::Settled);
    Ok(())
}

#[test]
fn capture_does_not_take_an_ended_hold_of_a_bucket_whose_handoff_was_in_transit() -> TestResult {
    for (is_parked, source_uptime) in [(true, 2 * SECOND), (false, 2 * SECOND), (false, 20 * SECOND)] {
        let mut script = Script::start_quiet(3)?;
        let until_ms = (script.get_time() + 5 * MINUTE) / 1000;
        let hold = script.sign(1, Operation::HoldFunds { to: get_account_id(0), amount: 7, until_ms });
        script.settle(&hold)?;
        withhold_handoff(&mut script)?;
        if !is_parked {
            (8..12).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
        }
        let capture = script.sign(
            0,
            Operation::CaptureFunds { payer: get_account_id(1), hold: hold.request.key.id, amount: 7 },
        );
        script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(capture.clone()));
        script.run_for(source_uptime)?;
        // The handoff's bundle gets the time of this transfer's block.
        let transfer = ClientMessage::Submit(script.sign_transfer(4, 2, 1));
        script.send_raw(0, get_validator_id(1, 0), &transfer);
        script.run_for(SECOND)?;
        assert_eq!(script.get_count(Counter::Moves), 0);
        (4..12).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
        stop_shard_for(&mut script, 15 * MINUTE)?;
        script.restart(8..12)?;
        script.run_for(10 * SECOND)?;
        script.set_filter(|_, _, _| true);
        script.restart(4..8)?;
        script.run_for(10 * SECOND)?;
        assert_eq!(script.get_count(Counter::Moves), 0, "the handoff waits for a confirmed clock");
        let status = submit_before_confirmation(&mut script, capture)?;
        assert_eq!(status, Status::Rejected(RejectCode::HoldNotFound));
    }
    Ok(())
}

#[test]
fn receipt_for_another_bucket_does_not_await_a_handoff() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    withhold_handoff(&mut script)?;
    (4..12).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    let hold = script.create_key(2).id;
    let capture = script.sign(0, Operation::CaptureFunds { payer: get_account_id(2), hold, amount: 7 });
    script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(capture.clone()));
    script.run_for(2 * SECOND)?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    script.restart(8..12)?;
    report_clock(&mut script)?;
    script.run_until("the capture's receipt", |world| {
        let mut entries = world.get_blocks(ShardId(2)).iter().flat_map(|block| &block.entries);
        entries.any(|entry| entry.key == capture.request.key)
    })
}

fn count_holds(script: &mut Script, account_index: usize) -> Result<usize, String> {
    match script.read(Query::Reserves(get_account_id(account_index)))?.answer {
        Answer::Reserves(reserves) => Ok(reserves.holds.len()),
        answer => Err(format!("expected reserves, got {answer:?}")),
    }
}

/// Stops all shards for 30 minutes while the handoff of bucket 1, which has a hold of 5 minutes, is in transit.
/// Returns a request of account 2, on the destination, that is signed 90 s into the stop.
fn stop_during_handoff(script: &mut Script, operation: Operation) -> Result<SignedRequest, String> {
    let until_ms = (script.get_time() + 5 * MINUTE) / 1000;
    let hold = script.sign(1, Operation::HoldFunds { to: get_account_id(0), amount: 7, until_ms });
    script.settle(&hold)?;
    withhold_handoff(script)?;
    (0..12).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.run_for(90 * SECOND)?;
    let request = script.sign(2, operation);
    script.run_for(30 * MINUTE - 90 * SECOND)?;
    script.set_filter(|_, _, _| true);
    Ok(request)
}

fn start_destination(script: &mut Script) -> TestResult {
    script.restart(8..12)?;
    script.run_until("readiness", |world| (8..12).all(|node| world.is_ready(node)))
}

/// Submits `request` to shard 2 once, and returns whether it has executed 5 s later.
fn execute_on_destination(script: &mut Script, request: &SignedRequest) -> Result<bool, String> {
    script.send_raw(0, get_validator_id(2, 0), &ClientMessage::Submit(request.clone()));
    script.run_for(5 * SECOND)?;
    let mut entries = script.get_blocks(ShardId(2)).iter().flat_map(|block| &block.entries);
    Ok(entries.any(|entry| entry.key == request.request.key))
}

#[test]
fn request_from_during_the_stop_does_not_revive_the_hold_of_an_arriving_bucket() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    let request = stop_during_handoff(&mut script, Operation::CancelEvent { event_number: 77 })?;
    // An author with a slow clock, whose vertex the round needs, orders the request after the handoff without a race.
    script.inject_fault(Fault::SetClockLag(8, 29 * MINUTE))?;
    script.restart(4..11)?;
    report_clock(&mut script)?;
    script.run_for(30 * SECOND)?;
    assert_eq!(script.get_count(Counter::Moves), 1);
    assert!(execute_on_destination(&mut script, &request)?);
    script.restart([11])?;
    assert_eq!(count_holds(&mut script, 1)?, 0);
    Ok(())
}

/// The seller is account 1, and the event does not exist.
fn build_purchase() -> Operation {
    let seller = get_account_id(1);
    let event = EventId { issuer: seller, number: 77 };
    Operation::Purchase { seller, event, seats: SeatChoice::Any(1), max_total: 1 }
}

#[test]
fn local_ticket_transfer_does_not_await_the_handoff_of_its_recipient() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    let ticket = TicketId { event: EventId { issuer: get_account_id(2), number: 77 }, seat: 1 };
    let transfer =
        stop_during_handoff(&mut script, Operation::TransferTicket { ticket, to: get_account_id(1) })?;
    start_destination(&mut script)?;
    report_clock(&mut script)?;
    assert!(execute_on_destination(&mut script, &transfer)?);
    Ok(())
}

#[test]
fn local_purchase_awaits_the_handoff_of_its_seller() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    let purchase = stop_during_handoff(&mut script, build_purchase())?;
    start_destination(&mut script)?;
    assert!(!execute_on_destination(&mut script, &purchase)?, "the purchase could follow the handoff");
    script.restart(0..8)?;
    assert_eq!(
        submit_before_confirmation(&mut script, purchase)?,
        Status::Rejected(RejectCode::UnknownEvent)
    );
    Ok(())
}

/// The shard refuses a request, and serves once its clocks are corrected.
fn restart_destination_with_fast_clocks(script: &mut Script) -> TestResult {
    (8..12).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    (8..12).try_for_each(|node| script.inject_fault(Fault::SetClockLead(node, 30 * MINUTE)))?;
    script.run_for(15 * SECOND)?;
    script.set_filter(|_, _, _| true);
    start_destination(script)?;
    let transfer = script.sign_transfer(2, 5, 1);
    assert!(!execute_on_destination(script, &transfer)?);
    (8..12).try_for_each(|node| script.inject_fault(Fault::SetClockLead(node, 0)))?;
    script.settle(&transfer)?;
    Ok(())
}

#[test]
fn new_hold_is_shown_after_a_start_with_fast_clocks_during_a_move() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    withhold_handoff(&mut script)?;
    restart_destination_with_fast_clocks(&mut script)?;
    script.run_until("the handoff", |world| world.get_count(Counter::Moves) == 1)?;
    // Account 1 is in the moved bucket.
    for account_index in [2, 1] {
        let until_ms = (script.get_time() + 10 * MINUTE) / 1000;
        let hold =
            script.sign(account_index, Operation::HoldFunds { to: get_account_id(0), amount: 7, until_ms });
        script.settle(&hold)?;
        assert_eq!(count_holds(&mut script, account_index)?, 1);
    }
    Ok(())
}

fn restart_with_parked_purchase() -> Result<Script, String> {
    let mut script = Script::start_quiet(3)?;
    withhold_handoff(&mut script)?;
    let purchase = script.sign(2, build_purchase());
    assert!(execute_on_destination(&mut script, &purchase)?);
    restart_destination_with_fast_clocks(&mut script)?;
    Ok(script)
}

#[test]
fn parked_purchase_does_not_block_other_buckets_after_a_start_with_fast_clocks() -> TestResult {
    let mut script = restart_with_parked_purchase()?;
    let until_ms = (script.get_time() + 10 * MINUTE) / 1000;
    let hold = script.sign(2, Operation::HoldFunds { to: get_account_id(0), amount: 7, until_ms });
    assert!(execute_on_destination(&mut script, &hold)?, "the hold is refused");
    assert_eq!(count_holds(&mut script, 2)?, 1);
    Ok(())
}

#[test]
fn parked_purchase_does_not_block_its_handoff_after_a_start_with_fast_clocks() {
    let mut script = restart_with_parked_purchase().unwrap();
    script.run_for(30 * SECOND).unwrap();
    assert_eq!(script.get_count(Counter::Moves), 1, "the handoff waits");
}

#[test]
fn parked_purchase_does_not_block_the_handoff_of_another_bucket() -> TestResult {
    let mut script = restart_with_parked_purchase()?;
    script.start_move(3, 0, 2);
    script.run_for(30 * SECOND)?;
    assert_eq!(script.get_count(Counter::Moves), 2);
    Ok(())
}

#[test]
fn purchase_is_admitted_during_a_move_after_a_start_with_fast_clocks() {
    let mut script = Script::start_quiet(3).unwrap();
    withhold_handoff(&mut script).unwrap();
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node))).unwrap();
    restart_destination_with_fast_clocks(&mut script).unwrap();
    let purchase = script.sign(2, build_purchase());
    assert!(execute_on_destination(&mut script, &purchase).unwrap(), "the purchase is refused");
}

#[test]
fn hold_that_ends_after_a_request_from_during_the_stop_is_omitted() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 31 * MINUTE;
    hold_funds(&mut script, until)?;
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.run_for(MINUTE)?;
    let request = script.sign(2, Operation::CancelEvent { event_number: 77 });
    stop_shard_for(&mut script, 29 * MINUTE)?;
    report_clock(&mut script)?;
    script.submit(request.clone());
    script.wait_for_outcome(request.request.key)?;
    assert_eq!(read_held_amount(&mut script)?, 7);
    script.run_for(2 * MINUTE)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    Ok(())
}

#[test]
fn validator_that_alone_starts_with_a_fast_clock_admits_holds() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    let until_ms = (script.get_time() + 10 * MINUTE) / 1000;
    let sign_hold = |script: &mut Script| {
        script.sign(2, Operation::HoldFunds { to: get_account_id(0), amount: 7, until_ms })
    };
    let hold = sign_hold(&mut script);
    script.settle(&hold)?;
    script.inject_fault(Fault::SetClockLead(8, 30 * MINUTE))?;
    start_destination(&mut script)?;
    script.run_for(15 * SECOND)?;
    let hold = sign_hold(&mut script);
    assert!(execute_on_destination(&mut script, &hold)?);
    Ok(())
}

#[test]
fn end_of_a_captured_hold_hides_no_other_hold_after_a_start_with_fast_clocks() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    let hold_until = |script: &mut Script, duration: u64| {
        let until_ms = (script.get_time() + duration) / 1000;
        let hold = script.sign(2, Operation::HoldFunds { to: get_account_id(0), amount: 7, until_ms });
        script.settle(&hold).map(|_| hold.request.key.id)
    };
    let hold = hold_until(&mut script, 32 * MINUTE)?;
    restart_destination_with_fast_clocks(&mut script)?;
    hold_until(&mut script, 10 * MINUTE)?;
    let capture = script.sign(0, Operation::CaptureFunds { payer: get_account_id(2), hold, amount: 7 });
    script.settle(&capture)?;
    script.run_for(3 * MINUTE)?;
    assert_eq!(count_holds(&mut script, 2)?, 1);
    Ok(())
}

/// Sends requests from during a long stop until `delay` after a hold's end, and then stalls the shard for 15 s.
fn read_held_amount_after_stall(delay: u64) -> Result<Amount, String> {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 31 * MINUTE;
    hold_funds(&mut script, until)?;
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.run_for(MINUTE)?;
    let requests: Vec<_> =
        (0..100).map(|_| script.sign(2, Operation::CancelEvent { event_number: 77 })).collect();
    stop_shard_for(&mut script, 29 * MINUTE)?;
    report_clock(&mut script)?;
    let idle_duration = until + delay - SECOND / 2 - script.get_time();
    script.run_for(idle_duration)?;
    for request in requests {
        script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(request));
        script.run_for(SECOND / 200)?;
    }
    for is_paused in [true, false] {
        (2..4).try_for_each(|node| script.inject_fault(Fault::SetPaused(node, is_paused)))?;
        script.run_for(15 * SECOND)?;
    }
    read_held_amount(&mut script)
}

#[test]
fn stall_with_requests_in_flight_does_not_revive_an_ended_hold() {
    for delay_ms in [3005, 3010, 3020, 3040, 3080] {
        assert_eq!(read_held_amount_after_stall(delay_ms * 1000).unwrap(), 0, "the ended hold is shown");
    }
}

#[test]
fn stall_without_requests_in_flight_does_not_revive_an_ended_hold() -> TestResult {
    assert_eq!(read_held_amount_after_stall(6 * SECOND)?, 0);
    Ok(())
}

/// Moves bucket 1 from shard 1 to shard 2, which does not receive the handoff.
fn withhold_handoff(script: &mut Script) -> TestResult {
    script.set_filter(|_, _, message| !has_handoff(message));
    script.start_move(1, 1, 2);
    script.run_until("the cut", |world| {
        let mut events = world.get_blocks(ShardId(1)).iter().flat_map(|block| &block.events);
        events.any(|event| matches!(event, ShardEvent::EpochStarted { .. }))
    })?;
    script.run_for(SECOND)
}

fn has_handoff(message: &PeerMessage) -> bool {
    let PeerMessage::Bundle { bundle, .. } = message else { return false };
    let mut messages = bundle.run.segments.iter().flat_map(|segment| parse_segment(segment.as_ref()).1);
    messages.any(|message| matches!(message, ChannelMessage::Handoff { .. }))
}

#[test]
fn vertex_that_its_round_needs_does_not_meet_an_ended_hold() {
    let mut script = Script::start_quiet(1).unwrap();
    let transfer = sign_blocked_transfer(&mut script).unwrap();
    stop_with_one_slow_clock(&mut script).unwrap();
    script.inject_fault(Fault::Crash(2)).unwrap();
    script.send_raw(0, get_validator_id(0, 3), &ClientMessage::Submit(transfer.clone()));
    let status = submit_before_confirmation(&mut script, transfer).unwrap();
    assert_eq!(status, Status::Settled, "the ended hold has blocked the transfer");
}
