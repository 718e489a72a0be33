//! Holds, scan tokens and timers after long stops and after corrections of the clocks.

use mojave_consensus::Message;
use mojave_simulator::{Fault, Scenario, get_account_id, get_key_name};
use mojave_types::testing::derive_key;
use mojave_types::{
    Amount, Answer, ClientMessage, EventId, Micros, Operation, Query, RejectCode, ScanPermit, SeatChoice,
    SeatRange, ShardId, SignedRequest, Status, TicketId, TicketTerms,
};
use mojave_validator::PeerMessage;

use crate::support::{SECOND, Script, TestResult, get_validator_id};

pub const MINUTE: Micros = 60 * SECOND;

fn set_clock_lags(script: &mut Script, lag: Micros) -> TestResult {
    let node_count = 4 * script.get_network().shard_count();
    (0..node_count).try_for_each(|node| script.inject_fault(Fault::SetClockLag(node, lag)))
}

pub fn stop_shard_for(script: &mut Script, duration: Micros) -> TestResult {
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.run_for(duration)?;
    (0..4).try_for_each(|node| script.inject_fault(Fault::Start(node)))?;
    script.run_until("readiness", |world| (0..4).all(|node| world.is_ready(node)))
}

/// Sends every validator the right time, as `mojave status` or a gateway does when it connects.
pub fn report_clock(script: &mut Script) -> TestResult {
    let report = ClientMessage::ReportClock { time_ms: script.get_time() / 1000 };
    for validator in script.get_network().clone().validators() {
        script.send_raw(0, validator, &report);
    }
    script.run_for(2 * SECOND)
}

/// Holds 7 of account 0 for account 5 until `until`, and returns the capture.
pub fn hold_funds(script: &mut Script, until: Micros) -> Result<SignedRequest, String> {
    let hold =
        script.sign(0, Operation::HoldFunds { to: get_account_id(5), amount: 7, until_ms: until / 1000 });
    script.settle(&hold)?;
    Ok(script
        .sign(5, Operation::CaptureFunds { payer: get_account_id(0), hold: hold.request.key.id, amount: 7 }))
}

/// The reading client confirms the wall clock, and the submitting one does not.
pub fn read_held_amount(script: &mut Script) -> Result<Amount, String> {
    match script.read(Query::Reserves(get_account_id(0)))?.answer {
        Answer::Reserves(reserves) => Ok(reserves.holds.iter().map(|hold| hold.amount).sum()),
        answer => Err(format!("expected reserves, got {answer:?}")),
    }
}

/// Submits a request with an old id, and confirms the wall clock 5 s later.
pub fn submit_before_confirmation(script: &mut Script, signed: SignedRequest) -> Result<Status, String> {
    script.submit(signed.clone());
    script.run_for(5 * SECOND)?;
    script.transfer(2, 1, 1)?;
    Ok(script.wait_for_outcome(signed.request.key)?.status())
}

#[test]
fn hold_that_ended_during_a_long_stop_is_not_captured() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 5 * MINUTE;
    let capture = hold_funds(&mut script, until)?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    assert_eq!(submit_before_confirmation(&mut script, capture)?, Status::Rejected(RejectCode::HoldNotFound));
    Ok(())
}

#[test]
fn capture_with_a_new_id_settles_as_the_first_request_after_a_long_stop() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 60 * MINUTE;
    let operation = hold_funds(&mut script, until)?.request.operation;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    let capture = script.sign(5, operation);
    script.submit(capture.clone());
    assert_eq!(script.wait_for_outcome(capture.request.key)?.status(), Status::Settled);
    Ok(())
}

/// Sells a ticket to account 0, and returns its scan by `scanner`, with a token that lasts a minute.
fn sign_scan(script: &mut Script, scanner: usize) -> Result<SignedRequest, String> {
    let (seller, terms) = (get_account_id(1), TicketTerms { face_price: 1, royalty_bps: 0, resale_cap: 1 });
    let range = SeatRange { first_seat: 0, seat_count: 1, terms, opens_at_ms: 0 };
    script.settle(&script.sign(1, Operation::IssueTickets { event_number: 0, range }))?;
    let event = EventId { issuer: seller, number: 0 };
    script.settle(
        &script.sign(0, Operation::Purchase { seller, event, seats: SeatChoice::Any(1), max_total: 1 }),
    )?;
    let permit = ScanPermit {
        holder: get_account_id(0),
        ticket: TicketId { event, seat: 0 },
        scanner: get_account_id(scanner),
        expires_at_ms: (script.get_time() + MINUTE) / 1000,
    };
    let token = Box::new(permit.sign(script.get_network(), &derive_key(&get_key_name(0, 0))));
    Ok(script.sign(scanner, Operation::ScanTicket { token, gate: 1 }))
}

/// Submits `requests` to shard 1, whose first segment to shard 0 is lost. Then stops both shards for 15 minutes.
fn stop_network_with_gap(script: &mut Script, requests: &[SignedRequest]) -> TestResult {
    script.run_for(5 * SECOND)?;
    let mut lost_sequence = None;
    script.set_filter(move |from, _, message| match message {
        PeerMessage::Bundle { bundle, .. } if from.shard.0 == 1 && !bundle.run.segments.is_empty() => {
            bundle.run.first_sequence > *lost_sequence.get_or_insert(bundle.run.first_sequence)
        }
        _ => true,
    });
    for request in requests {
        script.send_raw(0, get_validator_id(1, 0), &ClientMessage::Submit(request.clone()));
        script.run_for(SECOND)?;
    }
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    stop_shard_for(script, 15 * MINUTE)?;
    script.set_filter(|_, _, _| true);
    script.restart(4..8)?;
    script.run_for(10 * SECOND)
}

#[test]
fn scan_in_transit_redeems_no_ticket_with_a_token_that_expired_during_a_long_stop() -> TestResult {
    // With a transfer before it, the scan waits behind the gap.
    for first_index in [1, 0] {
        let mut script = Script::start_quiet(2)?;
        let scan = sign_scan(&mut script, 1)?;
        let requests = [script.sign_transfer(1, 2, 3), scan.clone()];
        stop_network_with_gap(&mut script, &requests[first_index..])?;
        assert_eq!(
            submit_before_confirmation(&mut script, scan)?,
            Status::Rejected(RejectCode::TokenExpired)
        );
    }
    Ok(())
}

#[test]
fn scan_from_another_shard_settles_after_clocks_step_ahead() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let scan = sign_scan(&mut script, 1)?;
    (0..4).try_for_each(|node| script.inject_fault(Fault::SetClockLead(node, 60 * MINUTE)))?;
    script.settle(&scan).map(drop)
}

#[test]
fn capture_behind_a_gap_does_not_take_a_hold_that_a_read_has_shown_as_ended() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until_ms = (script.get_time() + 5 * MINUTE) / 1000;
    let hold = script.sign(0, Operation::HoldFunds { to: get_account_id(1), amount: 7, until_ms });
    script.settle(&hold)?;
    let capture = script
        .sign(1, Operation::CaptureFunds { payer: get_account_id(0), hold: hold.request.key.id, amount: 7 });
    let transfer = script.sign_transfer(1, 2, 3);
    stop_network_with_gap(&mut script, &[transfer.clone(), capture.clone()])?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    assert_eq!(submit_before_confirmation(&mut script, capture)?, Status::Rejected(RejectCode::HoldNotFound));
    script.settle(&transfer)?;
    Ok(())
}

/// The shard executes a request that was undecided at the stop, and a payment whose id is from after the stop.
#[test]
fn requests_that_execute_after_a_long_stop_do_not_revive_a_hold() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 5 * MINUTE;
    hold_funds(&mut script, until)?;
    let balance = script.read_balance(0)?;
    let blocked = script.sign_transfer(0, 5, balance);
    let undecided = script.sign(2, Operation::CancelEvent { event_number: 1 });
    let mut has_payload = false;
    script.set_filter(move |_, _, message| match message {
        PeerMessage::Consensus(Message::Proposal(proposal)) => {
            has_payload |= !proposal.vertex.batches.is_empty();
            true
        }
        PeerMessage::Consensus(Message::Votes(_)) => !has_payload,
        _ => true,
    });
    script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(undecided));
    script.run_for(SECOND)?;
    let height = script.get_height(ShardId(0));
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.set_filter(|_, _, _| true);
    script.run_for(30 * SECOND)?;
    let payment = script.sign_transfer(2, 3, 4);
    stop_shard_for(&mut script, 15 * MINUTE)?;
    report_clock(&mut script)?;
    assert!(script.get_height(ShardId(0)) > height, "the undecided request has not executed");
    script.settle(&payment)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    assert_eq!(submit_before_confirmation(&mut script, blocked)?, Status::Settled);
    Ok(())
}

#[test]
fn token_that_expired_during_a_long_stop_redeems_no_ticket() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let scan = sign_scan(&mut script, 5)?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    assert_eq!(submit_before_confirmation(&mut script, scan)?, Status::Rejected(RejectCode::TokenExpired));
    Ok(())
}

#[test]
fn idle_shard_shows_no_hold_that_ended_during_a_long_stop_and_stays_quiet() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    for minute_count in [5, 60] {
        let until = script.get_time() + minute_count * MINUTE;
        hold_funds(&mut script, until)?;
    }
    stop_shard_for(&mut script, 15 * MINUTE)?;
    assert_eq!(read_held_amount(&mut script)?, 7);
    script.run_for(2 * SECOND)?;
    let height = script.get_height(ShardId(0));
    script.run_for(20 * SECOND)?;
    assert_eq!((read_held_amount(&mut script)?, script.get_height(ShardId(0))), (7, height));
    Ok(())
}

#[test]
fn idle_shard_shows_no_hold_that_ended_after_its_bucket_arrived() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until = script.get_time() + MINUTE;
    hold_funds(&mut script, until)?;
    script.move_bucket(0, 0, 1)?;
    assert_eq!(read_held_amount(&mut script)?, 7);
    script.run_for(2 * MINUTE)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    Ok(())
}

#[test]
fn hold_ends_on_time_after_slow_clocks_are_corrected() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    set_clock_lags(&mut script, 5 * MINUTE)?;
    stop_shard_for(&mut script, SECOND)?;
    set_clock_lags(&mut script, 0)?;
    let until = script.get_time() + 2 * SECOND;
    hold_funds(&mut script, until)?;
    script.run_for(5 * SECOND)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    Ok(())
}

#[test]
fn one_fast_clock_orders_few_blocks_for_a_hold() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 5, 1)?;
    let until = script.get_time() + SECOND;
    (1..4).try_for_each(|node| script.inject_fault(Fault::SetClockLag(node, 5 * MINUTE)))?;
    hold_funds(&mut script, until)?;
    let height = script.get_height(ShardId(0));
    script.run_for(MINUTE)?;
    let block_count = script.get_height(ShardId(0)).0 - height.0;
    assert!(block_count <= 20, "{block_count} blocks");
    Ok(())
}

#[test]
fn move_ends_without_one_validator_while_ledger_time_stands_still() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    script.transfer(0, 1, 1)?;
    set_clock_lags(&mut script, 9 * MINUTE)?;
    script.restart(4..8)?;
    script.inject_fault(Fault::SetStopped(7, true))?;
    script.start_move(0, 0, 1);
    script.run_for(MINUTE)?;
    assert_eq!(script.get_count(mojave_simulator::Counter::Moves), 1);
    Ok(())
}

#[test]
fn hold_that_a_read_has_shown_as_ended_blocks_no_old_request() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 5 * MINUTE;
    hold_funds(&mut script, until)?;
    let balance = script.read_balance(0)?;
    let transfer = script.sign_transfer(0, 5, balance);
    stop_shard_for(&mut script, 15 * MINUTE)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    assert_eq!(submit_before_confirmation(&mut script, transfer)?, Status::Settled);
    Ok(())
}

/// Injects `fault`, settles a transfer and a hold every 15 s, and then stops the shard until the hold has ended.
fn assert_ended_hold_blocks_no_old_request_after(fault: Fault, transfer_count: usize) -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 10 * MINUTE;
    hold_funds(&mut script, until)?;
    script.inject_fault(fault)?;
    for _ in 0..transfer_count {
        script.run_for(15 * SECOND)?;
        script.transfer(2, 1, 1)?;
        hold_funds(&mut script, until)?;
    }
    let balance = script.read_balance(0)?;
    let transfer = script.sign_transfer(0, 5, balance);
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.run_for(15 * MINUTE)?;
    script.restart(0..4)?;
    script.run_for(5 * SECOND)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    script.run_until("readiness", |world| (0..4).all(|node| world.is_ready(node)))?;
    script.send_raw(0, get_validator_id(0, 3), &ClientMessage::Submit(transfer.clone()));
    assert_eq!(submit_before_confirmation(&mut script, transfer)?, Status::Settled);
    Ok(())
}

#[test]
fn validator_that_stopped_earlier_orders_no_old_request_against_an_ended_hold() -> TestResult {
    assert_ended_hold_blocks_no_old_request_after(Fault::Crash(3), 1)
}

#[test]
fn validator_that_syncs_its_state_orders_no_old_request_against_an_ended_hold() -> TestResult {
    assert_ended_hold_blocks_no_old_request_after(Fault::Wipe(3), 30)
}

#[test]
fn old_payments_settle_beside_a_hold_that_ended_during_a_long_stop() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until = script.get_time() + 5 * MINUTE;
    hold_funds(&mut script, until)?;
    let balance = script.read_balance(0)?;
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.run_for(MINUTE)?;
    let (saved, unsent) = (script.sign_transfer(1, 2, 3), script.sign_transfer(2, 3, 4));
    script.send_raw(0, get_validator_id(1, 0), &ClientMessage::Submit(saved.clone()));
    script.run_for(2 * SECOND)?;
    let blocked = script.sign_transfer(0, 5, balance);
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    script.restart(4..8)?;
    report_clock(&mut script)?;
    script.settle(&saved)?;
    script.settle(&unsent)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    assert_eq!(submit_before_confirmation(&mut script, blocked)?, Status::Settled);
    Ok(())
}

#[test]
fn reordered_payments_settle_beside_a_hold_that_ended_during_a_long_stop() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until = script.get_time() + 5 * MINUTE;
    hold_funds(&mut script, until)?;
    // The first segment is lost until the stop, so the later ones wait in the early window.
    let mut lost_sequence = None;
    script.set_filter(move |from, _, message| match message {
        PeerMessage::Bundle { bundle, .. } if from.shard.0 == 1 && !bundle.run.segments.is_empty() => {
            bundle.run.first_sequence > *lost_sequence.get_or_insert(bundle.run.first_sequence)
        }
        _ => true,
    });
    let transfers = [1, 2, 3].map(|amount| script.sign_transfer(1, 2, amount));
    for transfer in &transfers {
        script.send_raw(0, get_validator_id(1, 0), &ClientMessage::Submit(transfer.clone()));
        script.run_for(SECOND)?;
    }
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    script.set_filter(|_, _, _| true);
    script.restart(4..8)?;
    report_clock(&mut script)?;
    for transfer in &transfers {
        script.settle(transfer)?;
    }
    assert_eq!(read_held_amount(&mut script)?, 0);
    Ok(())
}

#[test]
fn payment_ahead_of_a_capture_settles_after_a_long_stop() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until_ms = (script.get_time() + 5 * MINUTE) / 1000;
    let hold = script.sign(0, Operation::HoldFunds { to: get_account_id(1), amount: 7, until_ms });
    script.settle(&hold)?;
    let capture = script
        .sign(1, Operation::CaptureFunds { payer: get_account_id(0), hold: hold.request.key.id, amount: 7 });
    let balance = script.read_balance(0)?;
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    let transfer = script.sign_transfer(1, 2, 3);
    for request in [transfer.clone(), capture] {
        script.send_raw(0, get_validator_id(1, 0), &ClientMessage::Submit(request));
        script.run_for(2 * SECOND)?;
    }
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    // The payment arrives only in a bundle with the capture.
    script.set_filter(|from, _, message| match message {
        PeerMessage::Bundle { bundle, .. } if from.shard.0 == 1 => bundle.run.segments.len() != 1,
        _ => true,
    });
    script.restart(4..8)?;
    report_clock(&mut script)?;
    script.settle(&transfer)?;
    script.run_for(10 * SECOND)?;
    assert_eq!((read_held_amount(&mut script)?, script.read_balance(0)?), (0, balance));
    Ok(())
}

#[test]
fn moved_hold_that_ended_during_a_long_stop_is_not_shown_and_blocks_no_old_request() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until = script.get_time() + 5 * MINUTE;
    script.move_bucket(0, 0, 1)?;
    hold_funds(&mut script, until)?;
    script.move_bucket(0, 1, 0)?;
    let balance = script.read_balance(0)?;
    let transfer = script.sign_transfer(0, 5, balance);
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    script.restart(4..8)?;
    assert_eq!(submit_before_confirmation(&mut script, transfer)?, Status::Settled);
    Ok(())
}

#[test]
fn capture_in_transit_does_not_take_a_hold_that_a_read_has_shown_as_ended() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let until_ms = (script.get_time() + 5 * MINUTE) / 1000;
    let hold = script.sign(0, Operation::HoldFunds { to: get_account_id(1), amount: 7, until_ms });
    script.settle(&hold)?;
    let operation =
        Operation::CaptureFunds { payer: get_account_id(0), hold: hold.request.key.id, amount: 7 };
    let capture = script.sign(1, operation);
    (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    script.send_raw(0, get_validator_id(1, 0), &ClientMessage::Submit(capture.clone()));
    script.run_for(2 * SECOND)?;
    (4..8).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    assert_eq!(read_held_amount(&mut script)?, 0);
    script.restart(4..8)?;
    script.run_for(10 * SECOND)?;
    assert_eq!(submit_before_confirmation(&mut script, capture)?, Status::Rejected(RejectCode::HoldNotFound));
    Ok(())
}

#[test]
fn resends_do_not_postpone_the_acceptance_of_the_wall_clock() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 1000 * MINUTE;
    let capture = ClientMessage::Submit(hold_funds(&mut script, until)?);
    stop_shard_for(&mut script, 15 * MINUTE)?;
    for _ in 0..62 {
        script.send_raw(0, get_validator_id(0, 0), &capture);
        script.run_for(MINUTE)?;
    }
    assert_eq!(read_held_amount(&mut script)?, 0);
    Ok(())
}

#[test]
fn distant_client_reads_an_account_whose_holds_keep_ending() -> TestResult {
    let mut script = Script::start(Scenario { base_delay: SECOND, ..Scenario::create_quiet(1, 4) })?;
    script.transfer(0, 5, 1)?;
    let start = script.get_time();
    for index in 0..60 {
        let until_ms = (start + MINUTE + 2 * index * SECOND) / 1000;
        let hold = script.sign(0, Operation::HoldFunds { to: get_account_id(5), amount: 1, until_ms });
        script.submit(hold);
    }
    script.run_for(MINUTE + 10 * SECOND)?;
    assert!((40..60).contains(&read_held_amount(&mut script)?));
    Ok(())
}
