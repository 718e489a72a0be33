//! Floods against one validator. These tests count the work that a flood causes, and check that the validator still
//! serves another connection as fast as usual.

use mojave_simulator::{Scenario, get_account_id};
use mojave_types::{ClientMessage, Height, Micros, Query, Refusal, ServerMessage, ShardId, Step};
use mojave_validator::PeerMessage;

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

const FLOOD: usize = 0;
const PAYER: usize = 1;
/// Twice the time that a payment takes on an idle committee with the quiet scenario's delays.
const MAX_PAYMENT_TIME: Micros = 700 * MILLISECOND;
/// The initial window for pending requests in a committee of four. See `docs/flow-control.md`.
const WINDOW_SIZE: u64 = 2048;

fn send(script: &mut Script, connection: usize, message: &ClientMessage) {
    script.send_raw(connection, get_validator_id(0, 0), message);
}

fn send_transfers(script: &mut Script, connection: usize, sender: usize, count: usize) {
    for _ in 0..count {
        let request = script.sign_transfer(sender, 9, 1);
        send(script, connection, &ClientMessage::Submit(request));
    }
}

fn count_refusals(script: &Script, connection: usize, is_counted: impl Fn(Refusal) -> bool) -> usize {
    let replies = script.list_raw_replies(connection);
    replies
        .filter(|reply| matches!(reply, ServerMessage::Refused { refusal, .. } if is_counted(*refusal)))
        .count()
}

fn count_retry_hints(script: &Script, connection: usize) -> usize {
    count_refusals(script, connection, |refusal| {
        matches!(refusal, Refusal::Overloaded { retry_after_ms: 1.., .. })
    })
}

fn count_proven_entries(script: &Script, connection: usize) -> usize {
    let get_entry_count = |reply: &ServerMessage| match reply {
        ServerMessage::Entries { entries, .. } => entries.len(),
        _ => 0,
    };
    script.list_raw_replies(connection).map(get_entry_count).sum()
}

fn count_pending(script: &Script) -> u64 {
    script.get_status(0).map_or(0, |status| status.pending_request_count)
}

/// Makes three payments in a row, while `count_per_step` flood messages are sent every 10 ms.
fn pay_during_flood(
    script: &mut Script,
    count_per_step: usize,
    create_message: impl Fn(&Script) -> ClientMessage,
) -> Result<usize, String> {
    let step_count = (MAX_PAYMENT_TIME / (10 * MILLISECOND)) as usize;
    for payment_count in 1..=3 {
        send_transfers(script, PAYER, 1, 1);
        for _ in 0..step_count {
            for _ in 0..count_per_step {
                let message = create_message(script);
                send(script, FLOOD, &message);
            }
            script.run_for(10 * MILLISECOND)?;
        }
        assert_eq!(count_proven_entries(script, PAYER), payment_count);
    }
    script.run_for(SECOND)?;
    Ok(3 * step_count * count_per_step)
}

#[test]
fn flood_of_bad_signatures_is_mostly_refused_unverified() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    // The flood claims to come from the payer's own account.
    let template = script.sign_transfer(1, 2, 1);
    let sent_count = pay_during_flood(&mut script, 200, |script| {
        let mut forged = template.clone();
        forged.request.key = script.create_key(1);
        ClientMessage::Submit(forged)
    })?;
    let verified_count = count_refusals(&script, FLOOD, |refusal| refusal == Refusal::BadSignature);
    // 500 per second for 2.1 s, a burst of 250, and what arrives before the first verdicts.
    assert!((500..2000).contains(&verified_count), "{verified_count} of {sent_count} were verified");
    assert_eq!(verified_count + count_retry_hints(&script, FLOOD), sent_count);
    script.finish()
}

#[test]
fn further_connections_get_a_forger_few_further_verifications() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let mut forged = script.sign_transfer(1, 2, 1);
    for _ in 0..300 {
        for connection in (0..20).cycle().take(100) {
            forged.request.key = script.create_key(1);
            send(&mut script, connection, &ClientMessage::Submit(forged.clone()));
        }
        script.run_for(10 * MILLISECOND)?;
    }
    let is_verified = |refusal| refusal == Refusal::BadSignature;
    let verified_count: usize =
        (0..20).map(|connection| count_refusals(&script, connection, is_verified)).sum();
    assert!(verified_count < 5000, "{verified_count} of 30,000 were verified");
    script.finish()
}

#[test]
fn flood_of_status_queries_is_served_within_a_budget() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let sent_count = pay_during_flood(&mut script, 1500, |_| ClientMessage::GetStatus { id: 0 })?;
    // A turn takes a millisecond and serves 64, and the connection may queue 2,048.
    let answered_count = script.list_raw_replies(FLOOD).count();
    assert!(
        (1..=64 * 2100 + 2 * 2048).contains(&answered_count),
        "{answered_count} of {sent_count} were answered"
    );
    script.finish()
}

#[test]
fn flood_of_reads_at_a_distant_height_does_not_block_other_readers() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let queries = vec![Query::Accounts { bucket: get_account_id(1).bucket(), after: None, limit: 1000 }; 8];
    for connection in 2..100 {
        for id in 0..32 {
            send(
                &mut script,
                connection,
                &ClientMessage::Read { id, height: Height(1 << 63), queries: queries.clone() },
            );
        }
    }
    script.run_for(SECOND)?;
    assert!((2..100).all(|connection| script.list_raw_replies(connection).count() > 0));
    send(&mut script, PAYER, &ClientMessage::Read { id: 0, height: Height(0), queries });
    script.run_for(100 * MILLISECOND)?;
    assert!(matches!(script.list_raw_replies(PAYER).next(), Some(ServerMessage::Answers { .. })));
    script.finish()
}

#[test]
fn flood_of_watches_on_unknown_requests_is_capped() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let sent_count = pay_during_flood(&mut script, 700, |script| ClientMessage::Watch {
        key: script.create_key(1),
        account: get_account_id(1),
    })?;
    assert_eq!(sent_count - count_retry_hints(&script, FLOOD), 131_072);
    script.finish()
}

#[test]
fn flood_of_watches_on_an_old_request_takes_a_bounded_part_of_each_vertex() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let key = script.transfer(2, 3, 1)?.entry().key;
    // Beyond the last 64 blocks, a watch is answered by ordering a proof.
    (0..65).try_for_each(|_| script.transfer(2, 3, 1).map(drop))?;
    let first_round = script.get_round(ShardId(0));
    pay_during_flood(&mut script, 300, |_| ClientMessage::Watch { key, account: key.account })?;
    let entries = script.get_blocks(ShardId(0)).iter().flat_map(|block| &block.entries);
    let proof_count = entries.filter(|entry| entry.step == Step::Replay).count() as u64;
    assert!(
        (1..=512 * (script.get_round(ShardId(0)) - first_round)).contains(&proof_count),
        "{proof_count} proofs"
    );
    script.finish()
}

/// Keeps the committee from committing, so that admitted requests stay pending.
fn start_stalled() -> Result<Script, String> {
    let mut script = Script::start_quiet(1)?;
    script.set_filter(|_, _, message| !matches!(message, PeerMessage::Consensus(_)));
    Ok(script)
}

#[test]
fn hot_account_is_shed_before_the_other_wallets_of_its_connection() -> TestResult {
    let mut script = start_stalled()?;
    send_transfers(&mut script, FLOOD, 1, WINDOW_SIZE as usize);
    script.run_for(500 * MILLISECOND)?;
    assert_eq!(count_pending(&script), WINDOW_SIZE);
    send_transfers(&mut script, FLOOD, 1, 1000);
    script.run_for(50 * MILLISECOND)?;
    let admitted_count = count_pending(&script);
    send_transfers(&mut script, FLOOD, 1, 100);
    (2..8).for_each(|wallet| send_transfers(&mut script, FLOOD, wallet, 10));
    script.run_for(50 * MILLISECOND)?;
    let refused_count = (WINDOW_SIZE + 1100 - admitted_count) as usize;
    assert_eq!(
        (count_retry_hints(&script, FLOOD), count_pending(&script)),
        (refused_count, admitted_count + 60)
    );

    script.set_filter(|_, _, _| true);
    script.run_until("the admitted requests", |world| world.is_settled())?;
    script.run_for(SECOND)?;
    assert_eq!(count_proven_entries(&script, FLOOD) as u64, admitted_count + 60);
    script.finish()
}

#[test]
fn congestion_sheds_heavy_connections_with_a_retry_hint_and_admits_light_ones() -> TestResult {
    let mut script = start_stalled()?;
    (0..10).for_each(|wallet| send_transfers(&mut script, FLOOD, wallet, 200));
    send_transfers(&mut script, FLOOD, 0, WINDOW_SIZE as usize - 2000);
    script.run_for(700 * MILLISECOND)?;
    send_transfers(&mut script, FLOOD, 1, 100);
    send_transfers(&mut script, PAYER, 2, 16);
    script.run_for(100 * MILLISECOND)?;
    assert_eq!((count_retry_hints(&script, FLOOD), count_retry_hints(&script, PAYER)), (100, 0));

    script.set_filter(|_, _, _| true);
    script.run_until("the admitted requests", |world| world.is_settled())?;
    send_transfers(&mut script, FLOOD, 1, 100);
    script.run_for(SECOND)?;
    let counts = [FLOOD, PAYER].map(|connection| count_proven_entries(&script, connection) as u64);
    assert_eq!(counts, [WINDOW_SIZE + 100, 16]);
    script.finish()
}

#[test]
fn flood_from_many_light_connections_keeps_the_pending_requests_bounded() -> TestResult {
    const CONNECTION_COUNT: usize = 2500;
    let mut script = start_stalled()?;
    for connection in 0..CONNECTION_COUNT {
        send_transfers(&mut script, connection, connection % 10, 14);
    }
    script.run_for(100 * MILLISECOND)?;
    assert_eq!(count_pending(&script), WINDOW_SIZE);
    let hint_count: usize =
        (0..CONNECTION_COUNT).map(|connection| count_retry_hints(&script, connection)).sum();
    assert_eq!(hint_count as u64, 14 * CONNECTION_COUNT as u64 - WINDOW_SIZE);
    script.finish()
}

#[test]
fn payment_does_not_wait_behind_the_admitted_backlog_of_another_connection() -> TestResult {
    let mut script = Script::start(Scenario {
        // The window admits the whole flood.
        adjust_tuning: |tuning| tuning.min_committee_window_size *= 16,
        ..Scenario::create_quiet(1, 4)
    })?;
    // One author may propose this many only over three seconds, while the others propose nothing.
    (0..10).for_each(|wallet| send_transfers(&mut script, FLOOD, wallet, 2500));
    script.run_for(300 * MILLISECOND)?;
    send_transfers(&mut script, PAYER, 1, 1);
    script.run_for(MAX_PAYMENT_TIME)?;
    assert!(count_pending(&script) > 1024);
    assert_eq!(count_proven_entries(&script, PAYER), 1);
    script.finish()
}

#[test]
fn answered_series_do_not_fill_the_queue_of_their_client_on_an_idle_shard() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    for id in 0..64 {
        let queries = vec![Query::Accounts { bucket: get_account_id(1).bucket(), after: None, limit: 64 }; 8];
        send(
            &mut script,
            PAYER,
            &ClientMessage::ReadFrom { id, min_height: Height(0), height_count: 2, queries },
        );
        script.run_for(60 * MILLISECOND)?;
    }
    let answers =
        script.list_raw_replies(PAYER).filter(|reply| matches!(reply, ServerMessage::AnswersAt { .. }));
    assert_eq!(answers.count(), 64);
    script.finish()
}
