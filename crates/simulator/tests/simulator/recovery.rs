//! Restarts, lost disks and state sync of whole validators.

use mojave_consensus::{GC_DEPTH, Message};
use mojave_simulator::{Counter, Fault, INITIAL_BALANCE, Scenario};
use mojave_sync::Subject;
use mojave_types::{ClientMessage, Epoch, Height, Round, ShardId};
use mojave_validator::PeerMessage;

use crate::support::{SECOND, Script, TestResult, create_forgetful_scenario, get_validator_id, share};

fn list_signed_rounds(message: &PeerMessage) -> Vec<Round> {
    match message {
        PeerMessage::Consensus(Message::Proposal(proposal)) => vec![proposal.vertex.id.round],
        PeerMessage::Consensus(Message::Votes(votes)) => {
            votes.references.iter().map(|vote| vote.id.round).collect()
        }
        _ => Vec::new(),
    }
}

#[test]
fn floor_survives_a_restart_of_the_whole_committee() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.advance_rounds(Round(3 * GC_DEPTH))?;
    script.run_for(SECOND)?;
    let get_dag_bytes = |script: &Script| script.get_status(0).map(|status| status.dag_bytes);
    let dag_bytes = get_dag_bytes(&script);
    script.restart(0..4)?;
    script.wait_until_caught_up(0, 0)?;
    assert_eq!(get_dag_bytes(&script), dag_bytes);
    script.transfer(0, 1, 1)?;
    script.finish()
}

#[test]
fn validator_behind_by_over_twice_the_gc_depth_replays_the_logs_of_its_peers() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.inject_fault(Fault::SetStopped(3, true))?;
    script.advance_rounds(Round(3 * GC_DEPTH))?;
    script.inject_fault(Fault::SetStopped(3, false))?;
    script.wait_until_caught_up(3, 0)?;
    assert_eq!(script.get_count(Counter::StateSyncs), 0);
    script.finish()
}

#[test]
fn restarts_during_and_right_after_a_state_sync_lose_nothing() -> TestResult {
    let mut script = Script::start(create_forgetful_scenario(1))?;
    script.inject_fault(Fault::SetStopped(3, true))?;
    script.advance_rounds(Round(3 * GC_DEPTH))?;
    let (filter_count, chunk_count) = share(0);
    script.set_filter(move |_, _, message| {
        let PeerMessage::Sync(mojave_sync::Message::Chunk { subject: Subject::Snapshot(_), .. }) = message
        else {
            return true;
        };
        // Only one chunk arrives before the first restart.
        let mut count = filter_count.borrow_mut();
        *count += 1;
        *count <= 1
    });
    script.inject_fault(Fault::SetStopped(3, false))?;
    script.run_until("a chunk", |_| *chunk_count.borrow() > 0)?;
    script.run_for(SECOND / 10)?;
    assert_eq!(script.get_count(Counter::StateSyncs), 0);
    script.restart([3])?;
    script.set_filter(|_, _, _| true);
    script.run_until("a state sync", |world| world.get_count(Counter::StateSyncs) > 0)?;
    script.restart([3])?;
    script.wait_until_caught_up(3, 0)?;
    script.inject_fault(Fault::SetStopped(0, true))?;
    script.transfer(0, 1, 1)?;
    script.finish()
}

#[test]
fn fetch_of_a_vertex_ends_when_the_floor_passes_it() -> TestResult {
    const MISSING_ROUND: u64 = 3;
    let mut script = Script::start(create_forgetful_scenario(1))?;
    let (filter_count, fetch_count) = share(0);
    let laggard = get_validator_id(0, 3);
    script.set_filter(move |from, to, message| {
        let PeerMessage::Consensus(message) = message else { return true };
        let proposals = match message {
            Message::FetchVertices(ids) if from == laggard => {
                *filter_count.borrow_mut() +=
                    ids.iter().filter(|id| id.round == Round(MISSING_ROUND)).count();
                return true;
            }
            Message::Proposal(proposal) => std::slice::from_ref(proposal),
            Message::Vertices(evidence) | Message::Rounds { evidence, .. } => &evidence.proposals,
            _ => return true,
        };
        let mut ids = proposals.iter().map(|proposal| proposal.vertex.id);
        to != laggard || !ids.any(|id| id.round == Round(MISSING_ROUND) && id.author.0 == 0)
    });
    script.advance_rounds(Round(3 * GC_DEPTH))?;
    script.wait_until_caught_up(3, 0)?;
    assert!(script.get_count(Counter::StateSyncs) > 0);
    assert!(fetch_count.replace(0) > 0);
    script.run_for(60 * SECOND)?;
    assert_eq!(*fetch_count.borrow(), 0);
    script.finish()
}

#[test]
fn backup_from_two_epochs_ago_does_not_bypass_recovery() -> TestResult {
    let mut script = Script::start(create_forgetful_scenario(2))?;
    let (filter_rounds, signed_rounds) = share(Vec::new());
    script.set_filter(move |from, _, message| {
        if from == get_validator_id(0, 3) {
            filter_rounds.borrow_mut().extend(list_signed_rounds(message));
        }
        true
    });
    script.advance_rounds(Round(20))?;
    script.inject_fault(Fault::SaveBackup(3))?;
    script.move_bucket(2, 0, 1)?;
    script.transfer(2, 1, 7)?;
    script.move_bucket(2, 1, 0)?;
    let newest_round = signed_rounds.take().into_iter().max();

    script.inject_fault(Fault::RestoreBackup(3))?;
    script.inject_fault(Fault::Start(3))?;
    script.run_until("readiness", |world| world.is_ready(3))?;
    let status = script.get_status(3).ok_or("validator 3 is down")?;
    assert_eq!((status.epoch, status.executed_height), (Epoch(2), script.get_height(ShardId(0))));
    script.inject_fault(Fault::SetStopped(0, true))?;
    script.transfer(2, 0, 1)?;
    assert!(signed_rounds.take().into_iter().min() > newest_round);
    assert_eq!(script.read_balance(2)?, INITIAL_BALANCE - 8);
    script.finish()
}

#[test]
fn every_disk_of_an_idle_committee_is_replaced_after_its_logs_were_released() -> TestResult {
    let mut script = Script::start(create_forgetful_scenario(1))?;
    let request = script.sign_transfer(1, 2, 7);
    script.settle(&request)?;
    // Logs are released only below the floor of a certified checkpoint, and checkpoints are `GC_DEPTH` empty rounds apart.
    script.advance_rounds(Round(4 * GC_DEPTH))?;
    for node in 0..4 {
        script.run_for(60 * SECOND)?;
        script.replace_disk(node)?;
    }
    assert!(script.get_count(Counter::StateSyncs) >= 4);
    script.settle(&request)?;
    assert_eq!(script.read_balance(2)?, INITIAL_BALANCE + 7);
    script.finish()
}

fn has_batch(message: &Message) -> bool {
    matches!(message, Message::Batch(_) | Message::FetchedBatch { .. })
}

/// The validator needs the batches after the checkpoint, which every peer that holds it has kept.
#[test]
fn validator_that_never_gets_one_batch_has_its_peers_take_a_checkpoint() -> TestResult {
    let mut scenario = Scenario::create_quiet(1, 4);
    scenario.parameters.snapshot_interval_entries = 1;
    let mut script = Script::start(scenario)?;
    let (laggard, mut first_digest) = (get_validator_id(0, 3), None);
    script.set_filter(move |_, to, message| match message {
        PeerMessage::Consensus(Message::Batch(batch) | Message::FetchedBatch { batch, .. }) => {
            *first_digest.get_or_insert(batch.digest()) != batch.digest() || to != laggard
        }
        _ => true,
    });
    let request = script.sign_transfer(0, 1, 1);
    script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(request));
    script.run_until("a state sync", |world| world.get_count(Counter::StateSyncs) > 0)?;
    assert!(script.get_round(ShardId(0)) < Round(GC_DEPTH), "the peers may have deleted the batch");
    script.wait_until_caught_up(3, 0)?;
    script.finish()
}

/// In an idle shard, no snapshot follows the missing batch unless the validator's peers order one. The later batches are the
/// requests for checkpoints and their attestations.
#[test]
fn validator_that_never_gets_some_batches_of_an_idle_shard_catches_up() -> TestResult {
    for snapshot_interval_entries in [1, 1_000_000] {
        for missing_count in 1..=4 {
            let mut scenario = Scenario::create_quiet(1, 4);
            scenario.parameters.snapshot_interval_entries = snapshot_interval_entries;
            let mut script = Script::start(scenario)?;
            let (laggard, mut missing_digests) = (get_validator_id(0, 3), Vec::new());
            script.set_filter(move |_, to, message| match message {
                PeerMessage::Consensus(Message::Batch(batch) | Message::FetchedBatch { batch, .. }) => {
                    if missing_digests.len() < missing_count && !missing_digests.contains(&batch.digest()) {
                        missing_digests.push(batch.digest());
                    }
                    to != laggard || !missing_digests.contains(&batch.digest())
                }
                _ => true,
            });
            let request = script.sign_transfer(0, 1, 1);
            script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(request));
            script.run_for(600 * SECOND)?;
            let height = script.get_height(ShardId(0));
            script.run_for(600 * SECOND)?;
            let case = format!("{missing_count} batches, snapshot interval {snapshot_interval_entries}");
            assert_eq!(script.get_height(ShardId(0)), height, "the shard is not idle: {case}");
            assert_eq!(script.get_status(3).map(|status| status.certified_height), Some(height), "{case}");
            script.finish()?;
        }
    }
    Ok(())
}

/// Only the commit with the attestations of the checkpoint is left to replay, once a batch arrives.
#[test]
fn validator_that_gets_no_batch_installs_a_checkpoint_and_keeps_no_shard_busy() -> TestResult {
    let mut scenario = Scenario::create_quiet(1, 4);
    scenario.parameters.snapshot_interval_entries = 1;
    let mut script = Script::start(scenario)?;
    let laggard = get_validator_id(0, 3);
    script.set_filter(move |_, to, message| {
        to != laggard || !matches!(message, PeerMessage::Consensus(message) if has_batch(message))
    });
    let request = script.sign_transfer(0, 1, 1);
    script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(request));
    script.run_for(SECOND)?;
    let transfer_height = script.get_height(ShardId(0));
    script.run_until("a state sync", |world| world.get_count(Counter::StateSyncs) > 0)?;
    script.run_for(120 * SECOND)?;
    let height = script.get_height(ShardId(0));
    assert!(script.get_status(3).is_some_and(|status| status.certified_height >= transfer_height));
    script.run_for(600 * SECOND)?;
    assert_eq!(script.get_height(ShardId(0)), height);
    script.set_filter(|_, _, _| true);
    script.wait_until_caught_up(3, 0)?;
    script.finish()
}

/// The network stays at protocol 1, whose snapshots need no later batch.
#[test]
fn validator_that_gets_no_batch_and_no_report_of_its_deletion_syncs_its_state() -> TestResult {
    let mut scenario = Scenario { has_upgrade: true, ..Scenario::create_quiet(1, 4) };
    scenario.parameters.snapshot_interval_entries = 1;
    let mut script = Script::start(scenario)?;
    let laggard = get_validator_id(0, 3);
    script.set_filter(move |_, to, message| {
        to != laggard || !matches!(message, PeerMessage::Consensus(message) if has_batch(message))
    });
    let request = script.sign_transfer(0, 1, 1);
    script.send_raw(0, get_validator_id(0, 0), &ClientMessage::Submit(request));
    script.run_until("a state sync", |world| world.get_count(Counter::StateSyncs) > 0)?;
    assert!(script.get_round(ShardId(0)) < Round(GC_DEPTH), "the peers may have deleted the batch");
    script.wait_until_caught_up(3, 0)?;
    script.finish()
}

#[test]
fn voter_that_lost_its_disk_is_ready_only_once_a_hidden_certificate_can_no_longer_commit() -> TestResult {
    let mut script = Script::start(Scenario::create_quiet(1, 7))?;
    let author = get_validator_id(0, 6);
    // Only the author hears the votes for its vertex, and it sends nothing else.
    let mut hidden_id = None;
    script.set_filter(move |from, to, message| match message {
        PeerMessage::Consensus(Message::Proposal(proposal)) if from == author => {
            *hidden_id.get_or_insert(proposal.vertex.id) == proposal.vertex.id
        }
        PeerMessage::Consensus(Message::Batch(_)) if from == author => true,
        PeerMessage::Consensus(Message::Votes(votes)) if from != author => {
            to == author || votes.references.iter().all(|vote| vote.id.author != author.index)
        }
        _ => from != author && to != author,
    });
    let request = script.sign_transfer(0, 1, 1);
    script.send_raw(0, author, &ClientMessage::Submit(request));
    script.run_for(SECOND)?;
    script.set_filter(move |from, to, _| from != author && to != author);
    script.replace_disk(0)?;
    let round = script.get_round(ShardId(0));
    assert!(
        round > Round(GC_DEPTH),
        "ready in round {round}, in which a vertex of round 1 can still be committed"
    );
    (1..6).try_for_each(|node| script.replace_disk(node))?;
    assert_eq!(script.get_height(ShardId(0)), Height(0));

    // The author links its vertex, and withholds the batch.
    script.set_filter(move |from, _, message| {
        from != author || !matches!(message, PeerMessage::Consensus(message) if has_batch(message))
    });
    script.run_for(10 * SECOND)?;
    (0..3).try_for_each(|_| script.transfer(1, 2, 1).map(drop))?;
    script.finish()
}

#[test]
fn validator_that_gets_no_vertex_of_an_old_round_and_no_report_of_its_deletion_syncs_its_state() -> TestResult
{
    let mut scenario = Scenario::create_quiet(1, 4);
    scenario.parameters.snapshot_interval_entries = 1;
    let mut script = Script::start(scenario)?;
    script.inject_fault(Fault::SetStopped(3, true))?;
    script.advance_rounds(Round(GC_DEPTH + 10))?;
    script.set_filter(|_, to, message| match message {
        PeerMessage::Consensus(
            Message::Progress { progress, .. }
            | Message::Rounds { progress, .. }
            | Message::FenceReply { progress, .. },
        ) if to.index.0 == 3 && progress.oldest_round > Round(1) => false,
        PeerMessage::Consensus(Message::Vertices(evidence) | Message::Rounds { evidence, .. }) => {
            to.index.0 != 3 || evidence.proposals.iter().all(|proposal| proposal.vertex.id.round > Round(1))
        }
        _ => true,
    });
    script.inject_fault(Fault::SetStopped(3, false))?;
    script.wait_until_caught_up(3, 0)?;
    assert_eq!(script.get_count(Counter::StateSyncs), 1);
    script.finish()
}
