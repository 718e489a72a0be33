//! Reads, ledger time and record retention, as a client sees them.

use mojave_byzantine::Behavior;
use mojave_client::ClientError;
use mojave_simulator::{Fault, INITIAL_BALANCE, Role, Scenario, get_account_id};
use mojave_types::testing::derive_key;
use mojave_types::{
    ClientMessage, EventId, Height, Operation, Refusal, RejectCode, SeatChoice, SeatRange, ServerMessage,
    ShardId, Status, TicketTerms,
};

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

#[test]
fn read_reflects_a_transfer_after_its_signers_restart_and_one_claims_a_huge_height() -> TestResult {
    let mut scenario = Scenario::create_quiet(1, 7);
    scenario.roles.push((get_validator_id(0, 0), Role::Byzantine(Behavior::Equivocate)));
    let mut script = Script::start(scenario)?;
    for transfer_count in 1..=8 {
        // Validator 6 misses the transfer, so it is the first to answer, with an old height.
        script.inject_fault(Fault::SetIsolated(6, true))?;
        script.transfer(1, 2, 1)?;
        script.restart(1..6)?;
        script.inject_fault(Fault::SetIsolated(6, false))?;
        assert_eq!(script.read_balance(2)?, INITIAL_BALANCE + transfer_count);
    }
    script.finish()
}

#[test]
fn first_purchase_after_an_idle_hour_sees_the_sale_open() -> TestResult {
    // Account 2 shares the issuer's shard, and account 1 does not.
    for buyer in [1, 2] {
        let mut script = Script::start_quiet(2)?;
        let opens_at = script.get_time() + 3600 * SECOND;
        let terms = TicketTerms { face_price: 100, royalty_bps: 0, resale_cap: 100 };
        let range = SeatRange { first_seat: 0, seat_count: 1, terms, opens_at_ms: opens_at / 1000 };
        let event = EventId { issuer: get_account_id(0), number: 0 };
        let purchase =
            Operation::Purchase { seller: event.issuer, event, seats: SeatChoice::Any(1), max_total: 100 };
        script.settle(&script.sign(0, Operation::IssueTickets { event_number: 0, range }))?;
        let early = script.sign(buyer, purchase.clone());
        script.submit(early.clone());
        assert_eq!(
            script.wait_for_outcome(early.request.key)?.status(),
            Status::Rejected(RejectCode::SaleNotOpen)
        );

        let idle_time = opens_at + MILLISECOND - script.get_time();
        script.run_for(idle_time)?;
        script.settle(&script.sign(buyer, purchase))?;
        script.finish()?;
    }
    Ok(())
}

#[test]
fn watch_on_a_pruned_request_ends_with_outcome_unknown() -> TestResult {
    let mut scenario = Scenario::create_quiet(2, 4);
    scenario.parameters.record_retention_ms = 5000;
    let mut script = Script::start(scenario)?;
    let request = script.sign_transfer(0, 1, 7);
    script.set_filter(|from, to, _| from.shard == to.shard);
    script.submit(request.clone());
    script.run_for(10 * SECOND)?;
    assert!(script.get_height(ShardId(0)) > Height(0) && script.get_result(request.request.key).is_none());

    script.transfer(1, 6, 1)?;
    let (key, account) = (request.request.key, get_account_id(1));
    script.send_raw(0, get_validator_id(1, 0), &ClientMessage::Watch { key, account });
    script.run_until("the call to end", |world| world.get_result(key).is_some())?;
    let refusal = Refusal::OutcomeUnknown;
    assert_eq!(script.get_result(key), Some(&Err(ClientError::Refused(refusal))));
    script.run_for(SECOND)?;
    assert_eq!(
        script.list_raw_replies(0).next(),
        Some(&ServerMessage::Refused { key, account, signature: None, refusal })
    );

    // The receipt is applied whatever its age.
    script.set_filter(|_, _, _| true);
    script.run_until("the receipt", |world| world.is_settled())?;
    assert_eq!(script.read_balance(1)?, INITIAL_BALANCE + 6);
    script.finish()
}

#[test]
fn refusal_of_one_body_does_not_end_the_call_of_another_body_under_the_same_id() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let valid = script.sign_transfer(1, 2, 7);
    let foreign = valid.request.clone().sign(script.get_network(), &derive_key("stranger"));
    let (key, signature) = (valid.request.key, Some(foreign.signature));
    script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(foreign));
    script.run_for(SECOND)?;
    let refused =
        ServerMessage::Refused { key, account: key.account, signature, refusal: Refusal::UnknownKey };
    assert_eq!(script.list_raw_replies(0).next(), Some(&refused));

    // Nothing commits, and every validator repeats that refusal to the client while it tries each of them.
    script.set_filter(|_, _, _| false);
    script.submit(valid);
    for _ in 0..200 {
        (0..4).for_each(|index| script.deliver_reply(get_validator_id(0, index), &refused));
        script.run_for(50 * MILLISECOND)?;
    }
    assert_eq!(script.get_result(key), None);
    script.set_filter(|_, _, _| true);
    assert_eq!(script.wait_for_outcome(key)?.status(), Status::Settled);
    script.finish()
}
