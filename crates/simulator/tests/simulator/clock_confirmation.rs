//! What confirms or contradicts the wall clock after a long stop, and what a committee does until then.

use mojave_consensus::Message;
use mojave_simulator::{Fault, get_account_id, get_key_name};
use mojave_types::testing::derive_key;
use mojave_types::{
    ClientMessage, OverloadCause, Query, RejectCode, RequestId, ServerMessage, ShardId, Status,
};
use mojave_validator::PeerMessage;

use crate::clock_steps::{MINUTE, hold_funds, read_held_amount, report_clock, stop_shard_for};
use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

fn forbid_signatures(script: &mut Script) {
    script.set_filter(|from, _, message| {
        let is_signed = matches!(message, PeerMessage::Consensus(Message::Proposal(_)));
        assert!(!is_signed, "validator {from} has proposed without a confirmed clock");
        true
    });
}

#[test]
fn old_capture_gets_its_outcome_once_one_validator_has_a_clock_report() -> TestResult {
    for (duration, expected) in [(5, Status::Rejected(RejectCode::HoldNotFound)), (60, Status::Settled)] {
        let mut script = Script::start_quiet(1)?;
        let until = script.get_time() + duration * MINUTE;
        let capture = hold_funds(&mut script, until)?;
        stop_shard_for(&mut script, 15 * MINUTE)?;
        let report = ClientMessage::ReportClock { time_ms: script.get_time() / 1000 };
        script.send_raw(0, get_validator_id(0, 2), &report);
        script.submit(capture.clone());
        assert_eq!(script.wait_for_outcome(capture.request.key)?.status(), expected);
    }
    Ok(())
}

#[test]
fn committee_that_stopped_under_load_is_ready_and_orders_nothing_until_a_confirmation() -> TestResult {
    for request_count in 10..30 {
        let mut script = Script::start_quiet(1)?;
        for index in 0..request_count {
            let request = ClientMessage::Submit(script.sign_transfer(0, 5, 1));
            script.send_raw(0, get_validator_id(0, index % 4), &request);
            script.run_for(17 * MILLISECOND)?;
        }
        (0..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
        script.run_for(SECOND)?;
        forbid_signatures(&mut script);
        stop_shard_for(&mut script, 15 * MINUTE)?;
        script.run_for(10 * SECOND)?;
        for status in (0..4).filter_map(|node| script.get_status(node)) {
            assert!(status.is_ready && status.certified_height == status.executed_height, "{status:?}");
        }
        script.set_filter(|_, _, _| true);
        script.read_balance(0)?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn read_of_an_overdue_hold_waits_for_a_block_after_its_end() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let until = script.get_time() + 5 * MINUTE;
    hold_funds(&mut script, until)?;
    script.run_for(SECOND)?;
    stop_shard_for(&mut script, 15 * MINUTE)?;
    let (height, query) = (script.get_height(ShardId(0)), Query::Reserves(get_account_id(0)));
    let read = ClientMessage::Read { id: 1, height, queries: vec![query.clone()] };
    script.send_raw(1, get_validator_id(0, 0), &read);
    script.run_for(5 * SECOND)?;
    assert_eq!(Vec::from_iter(script.list_raw_replies(1)), [&ServerMessage::ReadUnavailable { id: 1 }]);
    assert_eq!(script.get_height(ShardId(0)), height);

    let height = script.read(query)?.height;
    let header = &script.get_blocks(ShardId(0))[height.0 as usize - 1].certificate.header;
    assert!(header.ledger_time_ms >= until / 1000);
    assert_eq!(read_held_amount(&mut script)?, 0);
    Ok(())
}

#[test]
fn committee_with_fast_clocks_refuses_requests_and_keeps_its_holds() -> TestResult {
    for fast_count in [3, 4] {
        let mut script = Script::start_quiet(1)?;
        let until = script.get_time() + 100 * MINUTE;
        let capture = hold_funds(&mut script, until)?;
        (0..fast_count).try_for_each(|node| script.inject_fault(Fault::SetClockLead(node, 200 * MINUTE)))?;
        script.restart(0..4)?;
        report_clock(&mut script)?;
        script.run_for(70 * MINUTE)?;
        assert!((0..fast_count).all(|node| !script.is_ready(node)));
        script.send_raw(1, get_validator_id(0, 0), &ClientMessage::Submit(capture.clone()));
        script.run_for(SECOND)?;
        assert!(matches!(
            script.list_raw_replies(1).next(),
            Some(ServerMessage::Refused { refusal, .. }) if *refusal == OverloadCause::NotReady.into()
        ));
        (0..4).try_for_each(|node| script.inject_fault(Fault::SetClockLead(node, 0)))?;
        assert_eq!(read_held_amount(&mut script)?, 7);
        script.settle(&capture)?;
    }
    Ok(())
}

#[test]
fn validators_whose_fast_clocks_are_contradicted_by_more_than_f_peers_keep_serving() -> TestResult {
    for (fast_count, running_count) in [(1, 3), (2, 4)] {
        let mut script = Script::start_quiet(1)?;
        let until = script.get_time() + 5 * MINUTE;
        let capture = hold_funds(&mut script, until)?;
        (running_count..4).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
        (0..fast_count).try_for_each(|node| script.inject_fault(Fault::SetClockLead(node, 60 * MINUTE)))?;
        script.restart(0..fast_count)?;
        script.run_until("readiness", |world| (0..running_count).all(|node| world.is_ready(node)))?;
        assert_eq!(read_held_amount(&mut script)?, 7);
        script.settle(&capture)?;
    }
    Ok(())
}

#[test]
fn request_with_a_distant_id_or_an_invalid_signature_confirms_no_jump() -> TestResult {
    const DAY: u64 = 24 * 60 * MINUTE;
    for (id_lead, is_signed) in [(2000 * DAY, true), (15 * DAY, true), (30 * DAY, false)] {
        let mut script = Script::start_quiet(1)?;
        script.transfer(0, 5, 1)?;
        (0..4).try_for_each(|node| script.inject_fault(Fault::SetClockLead(node, 30 * DAY)))?;
        let mut request = script.sign_transfer(0, 5, 1).request;
        request.key.id = RequestId::new((script.get_time() + id_lead) / 1000, 0);
        let mut signed = request.sign(script.get_network(), &derive_key(&get_key_name(0, 0)));
        signed.signature.0[0] ^= u8::from(!is_signed);
        for index in 0..4 {
            script.send_raw(0, get_validator_id(0, index), &ClientMessage::Submit(signed.clone()));
        }
        script.run_for(2 * SECOND)?;
        let header =
            &script.get_blocks(ShardId(0)).last().expect("a transfer has settled").certificate.header;
        assert!(
            header.ledger_time_ms <= script.get_time() / 1000,
            "an id {id_lead} us ahead has moved ledger time"
        );
        script.transfer(0, 5, 1)?;
        assert!(
            (0..4)
                .filter_map(|node| script.get_status(node))
                .all(|status| status.unconfirmed_clock_jump_ms > 0)
        );
    }
    Ok(())
}

#[test]
fn idle_peers_confirm_the_clock_of_a_validator_that_returns() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 5, 1)?;
    script.inject_fault(Fault::Crash(3))?;
    script.run_for(15 * MINUTE)?;
    script.restart([3])?;
    script.run_for(2 * SECOND)?;
    assert_eq!(script.get_status(3).map(|status| status.unconfirmed_clock_jump_ms), Some(0));
    Ok(())
}
