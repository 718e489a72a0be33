//! Requests, reads and faults around the cut of a move. Bucket 1 holds accounts 1 and 6, and goes from shard 1 to 2.

use mojave_byzantine::Behavior;
use mojave_consensus::{GC_DEPTH, Message};
use mojave_simulator::{Counter, Fault, INITIAL_BALANCE, Role, Scenario, get_account_id};
use mojave_sync::Subject;
use mojave_types::{Answer, ClientMessage, Epoch, Query, Refusal, ServerMessage, ShardId, Step};
use mojave_validator::PeerMessage;

use crate::support::{SECOND, Script, TestResult, create_forgetful_scenario, get_validator_id};

#[test]
fn request_admitted_before_the_cut_and_ordered_after_it_is_redirected() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    let (request, admitter) = (script.sign_transfer(1, 6, 7), get_validator_id(1, 3));
    // Without its batches, no vertex with the request is certified.
    script.set_filter(move |from, _, message| {
        let PeerMessage::Consensus(message) = message else { return true };
        from != admitter || !matches!(message, Message::Batch(_) | Message::FetchedBatch { .. })
    });
    script.send_raw(0, admitter, &ClientMessage::Submit(request.clone()));
    script.move_bucket(1, 1, 2)?;
    assert!(script.get_status(7).is_some_and(|status| status.pending_request_count == 1));
    script.set_filter(|_, _, _| true);
    script.run_until("the request to be ordered", |world| world.is_settled())?;

    let expected = Refusal::WrongShard { owner: ShardId(2) };
    let reply = script.list_raw_replies(0).next();
    assert!(
        matches!(reply, Some(ServerMessage::Refused { refusal, .. }) if *refusal == expected),
        "{reply:?}"
    );
    assert_eq!(script.read_balance(6)?, INITIAL_BALANCE);
    let outcome = script.settle(&request)?;
    assert!(outcome.header().shard == ShardId(2) && outcome.entry().step != Step::Replay);
    script.finish()
}

#[test]
fn restart_of_every_validator_in_the_middle_of_the_switch_leaves_no_client_stranded() -> TestResult {
    // The restart comes when the control shard, the source or the destination has just started the epoch.
    for shard in (0..3).map(ShardId) {
        let mut script = Script::start_quiet(3)?;
        script.transfer(1, 6, 1)?;
        script.start_move(1, 1, 2);
        script.run_until("the epoch", |world| {
            world.get_blocks(shard).last().is_some_and(|block| block.certificate.header.epoch == Epoch(1))
        })?;
        script.restart(0..12)?;
        script.transfer(1, 6, 1)?;
        script.run_until("the activation", |world| world.get_count(Counter::Moves) == 1)?;
        assert_eq!(script.transfer(1, 6, 1)?.header().shard, ShardId(2));
        assert_eq!(script.read_balance(6)?, INITIAL_BALANCE + 3);
        script.finish()?;
    }
    Ok(())
}

#[test]
fn lagging_validator_of_the_old_owner_serves_no_read_past_the_cut() -> TestResult {
    let mut script = Script::start_quiet(3)?;
    script.transfer(1, 6, 1)?;
    script.run_for(SECOND)?;
    script.inject_fault(Fault::SetIsolated(7, true))?;
    script.move_bucket(1, 1, 2)?;
    script.transfer(1, 6, 1)?;

    let (height, queries) = (script.get_height(ShardId(1)), vec![Query::Account(get_account_id(6))]);
    script.send_raw(0, get_validator_id(1, 3), &ClientMessage::Read { id: 0, height, queries });
    assert_eq!(script.read_balance(6)?, INITIAL_BALANCE + 2);
    assert_eq!(script.list_raw_replies(0).count(), 0);
    script.inject_fault(Fault::SetIsolated(7, false))?;
    script.run_until("the answer", |world| world.list_raw_replies(0).count() > 0)?;
    let answers = vec![Answer::Refused(Refusal::WrongShard { owner: ShardId(2) })];
    assert_eq!(script.list_raw_replies(0).next(), Some(&ServerMessage::Answers { id: 0, answers }));
    script.finish()
}

#[test]
fn laggard_gets_the_bucket_after_the_source_deleted_it_and_a_false_attester_stopped() -> TestResult {
    let mut scenario = create_forgetful_scenario(3);
    scenario.roles.push((get_validator_id(2, 0), Role::Byzantine(Behavior::CorruptSnapshot)));
    let mut script = Script::start(scenario)?;
    script.transfer(1, 6, 7)?;
    let laggard = get_validator_id(2, 3);
    script.set_filter(move |_, to, message| to != laggard || !matches!(message, PeerMessage::Sync(_)));
    script.move_bucket(1, 1, 2)?;
    // The source deletes its copy at its next snapshots.
    (0..12).try_for_each(|_| script.transfer(4, 9, 1).map(drop))?;
    script.run_for(30 * SECOND)?;
    assert!(
        script.get_status(11).is_some_and(|status| status.executed_height < script.get_height(ShardId(2)))
    );

    script.inject_fault(Fault::SetStopped(8, true))?;
    script.set_filter(|from, to, message| from.shard == to.shard || !matches!(message, PeerMessage::Sync(_)));
    script.transfer(6, 1, 2)?;
    assert_eq!(script.read_balance(6)?, INITIAL_BALANCE + 5);
    script.finish()
}

/// Returns whether `message` is a request for, or a part of, a moving bucket.
fn is_bucket_download(message: &PeerMessage) -> bool {
    use mojave_sync::Message::{Chunk, GetChunk};
    matches!(
        message,
        PeerMessage::Sync(
            GetChunk { subject: Subject::Move(_), .. } | Chunk { subject: Subject::Move(_), .. }
        )
    )
}

/// Starts the move, and runs the source until its logs no longer reach back to the export's snapshot.
fn start_move_and_release_source_logs(script: &mut Script) -> TestResult {
    script.transfer(1, 6, 7)?;
    script.start_move(1, 1, 2);
    let last_round = script.get_round(ShardId(1)) + 3 * GC_DEPTH;
    while script.get_round(ShardId(1)) < last_round {
        script.transfer(4, 9, 1)?;
    }
    Ok(())
}

#[test]
fn move_is_aborted_without_a_planner_once_the_source_has_lost_its_export() -> TestResult {
    let mut script = Script::start(create_forgetful_scenario(3))?;
    script.set_filter(|_, _, message| !is_bucket_download(message));
    start_move_and_release_source_logs(&mut script)?;
    script.replace_disk(4)?;
    script.run_for(10 * SECOND)?;
    assert_eq!(script.get_count(Counter::AbortedMoves), 0, "f validators must not abort a move");
    (5..8).try_for_each(|node| script.replace_disk(node))?;
    assert!(script.get_count(Counter::StateSyncs) >= 4);

    script.set_filter(|_, _, _| true);
    script.finish_moves()?;
    assert_eq!((script.get_count(Counter::AbortedMoves), script.get_count(Counter::Moves)), (1, 0));
    script.move_bucket(1, 1, 2)?;
    assert_eq!(script.read_balance(6)?, INITIAL_BALANCE + 7);
    script.finish()
}

#[test]
fn validator_that_attested_to_a_copy_and_lost_its_disk_is_ready_only_with_the_copy() -> TestResult {
    let mut scenario = Scenario::create_quiet(3, 4);
    scenario.parameters.staging_grace_ms = 60_000;
    let mut script = Script::start(scenario)?;
    let (attester, laggard) = (get_validator_id(2, 0), get_validator_id(2, 3));
    script.set_filter(move |_, to, message| to != laggard || !is_bucket_download(message));
    script.start_move(1, 1, 2);
    script.run_for(5 * SECOND)?;

    script.set_filter(|_, _, message| !is_bucket_download(message));
    script.inject_fault(Fault::Wipe(8))?;
    script.inject_fault(Fault::Start(8))?;
    script.run_for(10 * SECOND)?;
    assert!(!script.is_ready(8));
    // Only its own committee serves the copy.
    script.set_filter(move |from, to, message| {
        !is_bucket_download(message) || from.shard == to.shard && [from, to].contains(&attester)
    });
    script.run_until("readiness", |world| world.is_ready(8))?;
    assert_eq!(script.get_count(Counter::Moves), 0);
    script.finish()
}
