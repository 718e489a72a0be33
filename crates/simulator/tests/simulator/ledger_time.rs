//! Expiry, sale openings and id times against faulty authors, stalls and long stops.

use mojave_consensus::{Batch, Message};
use mojave_simulator::{Fault, get_account_id, get_key_name};
use mojave_types::testing::derive_key;
use mojave_types::{
    ClientMessage, EventId, Item, Operation, ReceiptBody, RejectCode, Request, RequestKey, SeatChoice,
    SeatRange, ServerMessage, ShardId, Status, Step, TicketTerms, encode,
};
use mojave_validator::PeerMessage;

use crate::clock_hold::restart_each_validator;
use crate::faulty_author::FaultyAuthor;
use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id, share};

#[test]
fn request_is_rejected_an_hour_after_its_expiry_on_an_idle_shard() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let mut author = FaultyAuthor::observe(&mut script);
    script.transfer(0, 5, 1)?;
    let expires_at_ms = script.get_time() / 1000 + 1000;
    let operation = Operation::Transfer { to: get_account_id(5), amount: 7 };
    let request =
        Request { key: script.create_key(0), expires_at_ms: Some(expires_at_ms), reference: None, operation };
    let signed = request.sign(script.get_network(), &derive_key(&get_key_name(0, 0)));
    script.run_for(3600 * SECOND)?;

    script.inject_fault(Fault::SetStopped(0, true))?;
    let batch = Batch::new(encode(&vec![Item::Request(signed.clone())]));
    author.broadcast(&mut script, Message::Batch(batch.clone()));
    author.propose(&mut script, author.get_newest_round() + 1, vec![batch.digest()]);
    script.run_for(SECOND)?;
    let age_ms = script.get_time() / 1000
        - script.get_blocks(ShardId(0)).last().unwrap().certificate.header.ledger_time_ms;
    script.submit(signed.clone());
    let status = script.wait_for_outcome(signed.request.key)?.status();
    assert_eq!(
        status,
        Status::Rejected(RejectCode::Expired),
        "ledger time is {age_ms} ms behind every clock"
    );
    Ok(())
}

/// Has a faulty author of the seller's idle shard order a purchase from another shard, `delay_s` after the sale has
/// opened, in a vertex whose timestamp is off by `offset_s`. Returns the outcome.
fn order_purchase_with_false_time(delay_s: i64, offset_s: i64) -> Result<Status, String> {
    let mut script = Script::start_quiet(2)?;
    let mut author = FaultyAuthor::observe(&mut script);
    let (seller, opens_at_ms) = (get_account_id(0), script.get_time() / 1000 + 60_000);
    let terms = TicketTerms { face_price: 1, royalty_bps: 0, resale_cap: 1 };
    let range = SeatRange { first_seat: 0, seat_count: 1, terms, opens_at_ms };
    script.settle(&script.sign(0, Operation::IssueTickets { event_number: 0, range }))?;
    let duration = opens_at_ms.saturating_add_signed(1000 * delay_s) * 1000 - script.get_time();
    script.run_for(duration)?;
    if delay_s > 0 {
        restart_each_validator(&mut script)?;
    }
    script.inject_fault(Fault::SetStopped(0, true))?;

    // The faulty author is the first to get the order.
    let (observed, bundles) = share(Vec::new());
    script.set_filter(move |from, to, message| {
        if let PeerMessage::Bundle { bundle, .. } = message
            && !bundle.certificate.signatures.is_empty()
        {
            observed.borrow_mut().push(Item::Bundle(bundle.clone()));
        }
        from.shard == to.shard
    });
    let event = EventId { issuer: seller, number: 0 };
    let purchase =
        script.sign(1, Operation::Purchase { seller, event, seats: SeatChoice::Any(1), max_total: 1 });
    script.submit(purchase.clone());
    script.run_until("the order", |_| !bundles.borrow().is_empty())?;
    let batch = Batch::new(encode(&bundles.take()));
    author.broadcast(&mut script, Message::Batch(batch.clone()));
    let timestamp_ms = (script.get_time() / 1000).saturating_add_signed(1000 * offset_s);
    author.propose_at(&mut script, author.get_newest_round() + 1, vec![batch.digest()], timestamp_ms);
    script.run_for(SECOND)?;
    script.set_filter(|_, _, _| true);
    Ok(script.wait_for_outcome(purchase.request.key)?.status())
}

#[test]
fn faulty_author_neither_opens_a_sale_early_nor_closes_one_for_another_shard() -> TestResult {
    assert_eq!(order_purchase_with_false_time(-20, 3600)?, Status::Rejected(RejectCode::SaleNotOpen));
    assert_eq!(order_purchase_with_false_time(3600, -3700)?, Status::Settled);
    Ok(())
}

#[test]
fn ineligible_author_is_not_first_at_most_sale_openings() -> TestResult {
    const SALE_COUNT: u32 = 100;
    let mut script = Script::start_quiet(1)?;
    let mut author = FaultyAuthor::replace(&mut script)?;
    let seller = get_account_id(0);
    for number in 0..SALE_COUNT {
        let terms = TicketTerms { face_price: 1, royalty_bps: 0, resale_cap: 1 };
        let opens_at_ms = script.get_time() / 1000 + 3000;
        let range = SeatRange { first_seat: 0, seat_count: 1, terms, opens_at_ms };
        script.settle(&script.sign(0, Operation::IssueTickets { event_number: number, range }))?;
        let event = EventId { issuer: seller, number };
        let purchase = Operation::Purchase { seller, event, seats: SeatChoice::Any(1), max_total: 1 };
        let (mut round, mut step) = (author.get_newest_round(), 0);
        while script.get_time() / 1000 < opens_at_ms + 500 {
            // Account 1 has purchases in every vertex of all three honest validators.
            for index in (1..4).filter(|_| step % 20 == 0) {
                let request = ClientMessage::Submit(script.sign(1, purchase.clone()));
                script.send_raw(0, get_validator_id(0, index), &request);
            }
            // Account 2 has one in each vertex of the faulty author, which is ineligible because it omits other rounds.
            if author.get_newest_round() > round && script.get_time() / 1000 > opens_at_ms - 500 {
                round = author.get_newest_round();
                let batch = Batch::new(encode(&vec![Item::Request(script.sign(2, purchase.clone()))]));
                author.broadcast(&mut script, Message::Batch(batch.clone()));
                author.propose(&mut script, round, vec![batch.digest()]);
            }
            script.run_for(MILLISECOND)?;
            step += 1;
        }
    }
    script.run_for(SECOND)?;
    let entries = script.get_blocks(ShardId(0)).iter().flat_map(|block| &block.entries);
    let buyers: Vec<_> = entries
        .filter(|entry| matches!(entry.step, Step::Receipt(ReceiptBody::Delivery { .. })))
        .map(|entry| entry.account)
        .collect();
    assert_eq!(buyers.len(), SALE_COUNT as usize);
    let win_count = buyers.iter().filter(|buyer| **buyer == get_account_id(2)).count();
    println!("the faulty author was first in {win_count} of {SALE_COUNT} sales");
    assert!(win_count <= 50, "one author of four was first in {win_count} of {SALE_COUNT} sales");
    Ok(())
}

#[test]
fn requests_that_arrive_during_a_long_stall_are_not_refused_as_future() -> TestResult {
    for phase_ms in (0..120).step_by(15) {
        let mut script = Script::start_quiet(1)?;
        script.transfer(0, 5, 1)?;
        let request = script.sign_transfer(0, 5, 1);
        script.submit(request);
        script.run_for((40 + phase_ms) * MILLISECOND)?;
        script.set_filter(|_, _, _| false);
        script.run_for(300 * SECOND)?;
        for index in 0..4 {
            let request = ClientMessage::Submit(script.sign_transfer(0, 5, 1));
            script.send_raw(0, get_validator_id(0, index), &request);
        }
        script.run_for(100 * MILLISECOND)?;
        script.set_filter(|_, _, _| true);
        script.run_for(5 * SECOND)?;
        let replies: Vec<_> = script.list_raw_replies(0).collect();
        assert_eq!(replies.len(), 4);
        assert!(replies.iter().all(|reply| matches!(reply, ServerMessage::Entries { .. })), "{replies:?}");
    }
    Ok(())
}

#[test]
fn network_that_was_stopped_for_hours_resumes_at_once_and_rejects_what_expired_meanwhile() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    script.transfer(0, 1, 1)?;
    let operation = Operation::Transfer { to: get_account_id(1), amount: 7 };
    let expires_at_ms = Some(script.get_time() / 1000 + 600_000);
    let request = Request { key: script.create_key(0), expires_at_ms, reference: None, operation };
    let expired = request.sign(script.get_network(), &derive_key(&get_key_name(0, 0)));
    (0..8).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, true)))?;
    script.run_for(5 * 3600 * SECOND)?;
    (0..8).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, false)))?;
    script.submit(expired.clone());
    script.run_for(10 * SECOND)?;

    let start = script.get_time();
    script.transfer(0, 1, 1)?;
    assert!(script.get_time() - start < 2 * SECOND);
    for shard in [0, 1] {
        let header = &script.get_blocks(ShardId(shard)).last().unwrap().certificate.header;
        assert!(header.ledger_time_ms >= start / 1000, "shard {shard}");
    }
    assert_eq!(script.wait_for_outcome(expired.request.key)?.status(), Status::Rejected(RejectCode::Expired));
    Ok(())
}

#[test]
fn first_new_request_after_a_long_stop_is_not_refused_as_future_while_resends_keep_the_shard_busy()
-> TestResult {
    for resend_count in 100..112 {
        let mut script = Script::start_quiet(1)?;
        let old_request = script.sign_transfer(0, 5, 1);
        script.settle(&old_request)?;
        (0..4).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, true)))?;
        script.run_for(3600 * SECOND)?;
        (0..4).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, false)))?;
        script.run_for(SECOND)?;
        for index in 0..resend_count {
            script.send_raw(0, get_validator_id(0, index % 4), &ClientMessage::Submit(old_request.clone()));
            script.run_for(10 * MILLISECOND)?;
        }
        let new_request = script.sign_transfer(0, 5, 1);
        script.send_raw(
            0,
            get_validator_id(0, resend_count % 4),
            &ClientMessage::Submit(new_request.clone()),
        );
        script.run_for(2 * SECOND)?;
        let mut entries = script.get_blocks(ShardId(0)).iter().flat_map(|block| &block.entries);
        assert!(
            entries.any(|entry| entry.key == new_request.request.key),
            "the new request was not executed after {resend_count} resends"
        );
    }
    Ok(())
}

/// Pauses each of `nodes` in turn, twice, so that another validator stays eligible although it misses a round.
fn lower_reputations(script: &mut Script, nodes: [usize; 3]) -> TestResult {
    for node in [nodes; 2].concat() {
        script.inject_fault(Fault::SetPaused(node, true))?;
        script.transfer(0, 5, 1)?;
        script.inject_fault(Fault::SetPaused(node, false))?;
        script.run_for(2 * SECOND)?;
    }
    Ok(())
}

fn find_block_time_ms(script: &Script, key: RequestKey) -> Option<u64> {
    let mut blocks = script.get_blocks(ShardId(0)).iter();
    let block = blocks.find(|block| block.entries.iter().any(|entry| entry.key == key))?;
    Some(block.certificate.header.ledger_time_ms)
}

#[test]
fn new_request_does_not_get_the_time_of_a_stall_that_its_author_has_missed() -> TestResult {
    for crash_delay_ms in (60..260).step_by(20) {
        let mut script = Script::start_quiet(1)?;
        lower_reputations(&mut script, [0, 3, 1])?;
        script.inject_fault(Fault::SetIsolated(2, true))?;
        for _ in 0..crash_delay_ms / 20 {
            let request = ClientMessage::Submit(script.sign_transfer(0, 5, 1));
            script.send_raw(0, get_validator_id(0, 0), &request);
            script.run_for(20 * MILLISECOND)?;
        }
        script.inject_fault(Fault::SetStopped(1, true))?;
        script.run_for(14 * SECOND)?;
        let (signed, time_ms) = (script.sign_transfer(1, 5, 1), script.get_time() / 1000);
        script.send_raw(0, get_validator_id(0, 2), &ClientMessage::Submit(signed.clone()));
        script.inject_fault(Fault::SetIsolated(2, false))?;
        script.run_for(20 * SECOND)?;
        let age_ms = time_ms.saturating_sub(find_block_time_ms(&script, signed.request.key).unwrap());
        assert!(age_ms <= 3000, "the block is {age_ms} ms old after a crash at {crash_delay_ms} ms");
    }
    Ok(())
}

#[test]
fn backdated_id_in_the_last_round_before_idleness_does_not_get_its_time() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let mut author = FaultyAuthor::observe(&mut script);
    lower_reputations(&mut script, [1, 2, 3])?;
    let (signed, round) = (script.sign_transfer(1, 5, 1), author.get_newest_round());
    script.inject_fault(Fault::SetStopped(0, true))?;
    author.propose(&mut script, round + 1, Vec::new());
    let request = ClientMessage::Submit(script.sign_transfer(0, 5, 1));
    script.send_raw(0, get_validator_id(0, 1), &request);
    let old_time_ms = script.get_time() / 1000;
    script.run_for(20 * SECOND)?;
    let batch = Batch::new(encode(&vec![Item::Request(signed.clone())]));
    author.broadcast(&mut script, Message::Batch(batch.clone()));
    let time_ms = script.get_time() / 1000;
    author.propose_at(&mut script, author.get_newest_round(), vec![batch.digest()], old_time_ms);
    script.run_for(10 * SECOND)?;
    script.settle(&signed)?;
    let age_ms = time_ms.saturating_sub(find_block_time_ms(&script, signed.request.key).unwrap());
    assert!(age_ms <= 3000, "the block is {age_ms} ms old");
    Ok(())
}
