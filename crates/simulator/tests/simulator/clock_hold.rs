//! Expiry while validators hold their timestamps back after a restart.

use mojave_consensus::{Batch, Message};
use mojave_simulator::{Fault, get_account_id, get_key_name};
use mojave_types::testing::derive_key;
use mojave_types::{
    ClientMessage, Item, Operation, RejectCode, Request, RequestId, ShardId, SignedRequest, Status, encode,
};

use crate::faulty_author::FaultyAuthor;
use crate::support::{SECOND, Script, TestResult, get_validator_id};

fn sign_expiring_transfer(script: &Script, lifetime_ms: u64) -> SignedRequest {
    let operation = Operation::Transfer { to: get_account_id(5), amount: 7 };
    let expires_at_ms = Some(script.get_time() / 1000 + lifetime_ms);
    let request = Request { key: script.create_key(0), expires_at_ms, reference: None, operation };
    request.sign(script.get_network(), &derive_key(&get_key_name(0, 0)))
}

/// Restarts the validators one at a time, as a rolling upgrade does.
pub fn restart_each_validator(script: &mut Script) -> TestResult {
    for node in 0..4 {
        script.restart([node])?;
        script.run_for(10 * SECOND)?;
        assert!(script.is_ready(node));
    }
    Ok(())
}

/// Has a faulty author propose a request 59 minutes after its expiry, on a shard that was idle meanwhile.
fn assert_expired_request_is_rejected(restarts_validators: bool) -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let mut author = FaultyAuthor::observe(&mut script);
    script.transfer(0, 5, 1)?;
    let signed = sign_expiring_transfer(&script, 60_000);
    script.run_for(3600 * SECOND)?;
    if restarts_validators {
        restart_each_validator(&mut script)?;
    }

    // The faulty author dates its vertices at the last block. Every clock is correct.
    let held_time_ms = get_ledger_time_ms(&script);
    script.inject_fault(Fault::SetStopped(0, true))?;
    let batch = Batch::new(encode(&vec![Item::Request(signed.clone())]));
    author.broadcast(&mut script, Message::Batch(batch.clone()));
    author.propose_at(&mut script, author.get_newest_round() + 1, vec![batch.digest()], held_time_ms);
    script.run_for(5 * SECOND)?;
    script.transfer(0, 5, 1)?;
    script.submit(signed.clone());
    let status = script.wait_for_outcome(signed.request.key)?.status();
    assert_eq!(status, Status::Rejected(RejectCode::Expired), "the request expired 59 minutes ago");
    Ok(())
}

#[test]
fn backdated_vertex_does_not_settle_an_expired_request() -> TestResult {
    assert_expired_request_is_rejected(false)
}

#[test]
fn backdated_vertex_does_not_settle_an_expired_request_after_a_rolling_restart() -> TestResult {
    assert_expired_request_is_rejected(true)
}

/// Returns a shard that has been idle for an hour, and a request that expired in the first minute of it.
fn start_idle_shard() -> Result<(Script, FaultyAuthor, SignedRequest), String> {
    let mut script = Script::start_quiet(1)?;
    let author = FaultyAuthor::observe(&mut script);
    script.transfer(0, 5, 1)?;
    let signed = sign_expiring_transfer(&script, 60_000);
    script.run_for(3600 * SECOND)?;
    Ok((script, author, signed))
}

fn get_ledger_time_ms(script: &Script) -> u64 {
    script.get_blocks(ShardId(0)).last().expect("a transfer has settled").certificate.header.ledger_time_ms
}

fn assert_expired(script: &mut Script, signed: &SignedRequest) -> TestResult {
    script.run_for(5 * SECOND)?;
    script.transfer(0, 5, 1)?;
    script.submit(signed.clone());
    assert_eq!(script.wait_for_outcome(signed.request.key)?.status(), Status::Rejected(RejectCode::Expired));
    Ok(())
}

#[test]
fn batch_that_arrives_long_after_its_backdated_vertex_does_not_settle_an_expired_request() -> TestResult {
    let (mut script, mut author, signed) = start_idle_shard()?;
    script.inject_fault(Fault::SetStopped(0, true))?;
    script.restart(1..4)?;
    script.run_for(10 * SECOND)?;
    let batch = Batch::new(encode(&vec![Item::Request(signed.clone())]));
    let held_time_ms = get_ledger_time_ms(&script);
    author.propose_at(&mut script, author.get_newest_round() + 1, vec![batch.digest()], held_time_ms);
    script.run_for(10 * SECOND)?;
    author.broadcast(&mut script, Message::Batch(batch));
    assert_expired(&mut script, &signed)
}

#[test]
fn vertex_that_ends_the_hold_in_a_running_committee_does_not_settle_an_expired_request() -> TestResult {
    for backdated_round_count in 1..6 {
        let (mut script, mut author, signed) = start_idle_shard()?;
        restart_each_validator(&mut script)?;
        script.inject_fault(Fault::SetStopped(0, true))?;
        let held_time_ms = get_ledger_time_ms(&script);
        for _ in 0..backdated_round_count {
            author.propose_at(&mut script, author.get_newest_round() + 1, Vec::new(), held_time_ms);
            script.run_for(SECOND)?;
        }
        // The honest validators propose the next round with the held time, before they see the current one.
        let round = author.get_newest_round() + 1;
        let request = ClientMessage::Submit(sign_old_transfer(&script, held_time_ms));
        script.send_raw(0, get_validator_id(0, 1), &request);
        script.run_until("the round", |_| author.get_newest_round() > round)?;
        let batch = Batch::new(encode(&vec![Item::Request(signed.clone())]));
        author.broadcast(&mut script, Message::Batch(batch.clone()));
        author.propose(&mut script, round + 1, vec![batch.digest()]);
        assert_expired(&mut script, &signed)?;
    }
    Ok(())
}

fn sign_old_transfer(script: &Script, time_ms: u64) -> SignedRequest {
    let mut request = script.sign_transfer(0, 5, 1).request;
    request.key.id = RequestId::new(time_ms, 1);
    request.sign(script.get_network(), &derive_key(&get_key_name(0, 0)))
}
