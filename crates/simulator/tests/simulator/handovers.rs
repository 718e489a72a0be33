//! Members are replaced under load, with others silent, with crashes at each step, and across moves and restores.

use std::cell::Cell;
use std::rc::Rc;

use mojave_consensus::Message;
use mojave_simulator::{Counter, Fault, Scenario, World};
use mojave_sync::Message as SyncMessage;
use mojave_types::{Height, Micros, ShardEvent, ShardId, ValidatorId};
use mojave_validator::PeerMessage;
use rayon::prelude::*;

use crate::support::{SECOND, Script, TestResult, get_validator_id};

fn complete_replacement(script: &mut Script) -> TestResult {
    script.run_until("the replacement", World::is_replacement_complete)
}

fn find_last_height(world: &World, shard: u16) -> Option<Height> {
    let term = world.get_network().get_newest_term(ShardId(shard));
    term.get_handover().map(|handover| handover.certificate.header.height)
}

/// Returns the longest time without a new block on each shard until the replacement is complete.
fn measure_commit_gaps(script: &mut Script, shard_count: u16) -> Result<Vec<Micros>, String> {
    let mut shards = vec![(Height(0), script.get_time(), 0); shard_count.into()];
    for _ in 0..3000 {
        script.run_for(10_000)?;
        for (shard, (height, changed_at, max_gap)) in (0..).map(ShardId).zip(&mut shards) {
            *max_gap = (script.get_time() - *changed_at).max(*max_gap);
            if std::mem::replace(height, script.get_height(shard)) != *height {
                *changed_at = script.get_time();
            }
        }
        let request_sender = (script.get_time() / 10_000 % 10) as usize;
        let request = script.sign_transfer(request_sender, (request_sender + 5) % 10, 1);
        script.submit(request);
        if script.is_replacement_complete() {
            return Ok(shards.into_iter().map(|(.., max_gap)| max_gap).collect());
        }
    }
    Err("the replacement has not ended".to_owned())
}

/// The time is simulated, so this counts the protocol's delays: a one-way delay is 20 ms.
#[test]
fn handover_pauses_its_shard_for_a_few_round_trips_and_needs_no_sync_of_those_that_stay() -> TestResult {
    let mut script = Script::start(Scenario::create_quiet(2, 4))?;
    script.transfer(0, 1, 1)?;
    script.start_replacement(&[get_validator_id(1, 2)]);
    let gaps = measure_commit_gaps(&mut script, 2)?;
    println!("{gaps:?}");
    assert!(gaps[0] < SECOND / 2 && gaps[1] < SECOND, "{gaps:?}");
    assert_eq!([Counter::Handovers, Counter::StateSyncs].map(|counter| script.get_count(counter)), [1, 1]);
    script.finish()
}

#[test]
fn every_member_is_replaced_in_turn_while_f_others_are_silent() -> TestResult {
    [(2, 4), (1, 7)].into_par_iter().try_for_each(|(shard_count, size)| {
        let mut script = Script::start(Scenario::create_quiet(shard_count, size))?;
        let old_request = script.sign_transfer(0, 1, 1);
        let old_outcome = script.settle(&old_request)?;
        script.start_traffic();
        for index in 0..size {
            let is_silent =
                move |id: ValidatorId| (1..=size / 3).contains(&((id.index.0 + size - index) % size));
            script.set_filter(move |from, _, _| !is_silent(from));
            script.start_replacement(&Vec::from_iter(
                (0..shard_count).map(|shard| get_validator_id(shard, index)),
            ));
            complete_replacement(&mut script)?;
            script.set_filter(|_, _, _| true);
            let nodes: Vec<_> =
                script.get_network().validators().map(|id| script.get_node_index(id)).collect();
            script.run_until("the silent members", |world| nodes.iter().all(|node| world.is_ready(*node)))?;
        }
        let network = script.get_network().clone();
        assert!(network.count_handovers().iter().all(|count| *count == u32::from(size)));
        assert_eq!(old_outcome.to_proof().verify(&network, &mut rand::rng()), Ok(()));
        let resent = script.settle(&old_request)?;
        assert!(!network.is_superseded(resent.header().shard, resent.header().height));
        assert_eq!(resent.entry().status, old_outcome.entry().status);
        script.finish()
    })
}

#[test]
fn dead_member_is_replaced_and_its_key_no_longer_connects() -> TestResult {
    let (mut script, id) = (Script::start_quiet(2)?, get_validator_id(0, 1));
    let dead_node = script.get_node_index(id);
    script.transfer(0, 1, 1)?;
    script.inject_fault(Fault::SetStopped(dead_node, true))?;
    script.start_replacement(&[id]);
    script.run_until("the handover", |world| find_last_height(world, 0).is_some())?;
    let refused_count = script.get_count(Counter::RefusedPeerFrames);
    script.inject_fault(Fault::SetStopped(dead_node, false))?;
    complete_replacement(&mut script)?;
    assert!(script.get_count(Counter::RefusedPeerFrames) > refused_count);
    // The quorum now needs the new member.
    script.inject_fault(Fault::SetStopped(0, true))?;
    script.transfer(0, 1, 1)?;
    script.finish()
}

/// The signers of the last block are a member that stays, the one that leaves, and one that then becomes silent.
#[test]
fn member_that_has_missed_the_last_block_gets_it_with_the_help_of_the_leaving_one() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 1, 1)?;
    script.inject_fault(Fault::SetStopped(2, true))?;
    script.start_replacement(&[get_validator_id(0, 0)]);
    script.run_until("the handover", |world| find_last_height(world, 0).is_some())?;
    script.set_filter(|from, _, _| from.index.0 != 3);
    script.run_for(5 * SECOND)?;
    script.inject_fault(Fault::SetStopped(2, false))?;
    complete_replacement(&mut script)?;
    script.transfer(0, 1, 1)?;
    script.finish()
}

/// No checkpoint of the new committee is certified, so the member needs the word of the new one, whose key it refused.
#[test]
fn member_that_has_missed_the_last_block_gets_it_from_the_new_one_once_the_former_has_stopped() -> TestResult
{
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 1, 1)?;
    script.inject_fault(Fault::SetStopped(3, true))?;
    script.transfer(0, 1, 1)?;
    script.start_replacement(&[get_validator_id(0, 0)]);
    script.run_until("the handover", |world| find_last_height(world, 0).is_some())?;
    script.set_filter(|from, _, message| from.index.0 != 0 || !matches!(message, PeerMessage::Consensus(_)));
    script.run_until("the new member's sync", |world| world.get_count(Counter::StateSyncs) == 1)?;
    [0, 2].into_iter().try_for_each(|node| script.inject_fault(Fault::SetStopped(node, true)))?;
    script.set_filter(|_, _, _| true);
    script.run_for(5 * SECOND)?;
    assert_eq!(Some(script.get_height(ShardId(0))), find_last_height(&script, 0));
    script.inject_fault(Fault::SetStopped(3, false))?;
    script.transfer(0, 1, 1)?;
    script.finish()
}

/// Replaces the first `count` members of shard 0 in turn, and stops each former one.
fn replace_members_in_turn(script: &mut Script, count: u8) -> TestResult {
    (0..count).try_for_each(|index| {
        script.start_replacement(&[get_validator_id(0, index)]);
        complete_replacement(script)
    })
}

#[test]
fn member_that_was_down_while_all_its_peers_were_replaced_rejoins() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 1, 1)?;
    script.inject_fault(Fault::SetStopped(3, true))?;
    replace_members_in_turn(&mut script, 3)?;
    script.inject_fault(Fault::SetStopped(3, false))?;
    script.run_until("the member's return", |world| world.is_ready(3))?;
    // The quorum now needs it.
    let node = script.get_node_index(get_validator_id(0, 0));
    script.inject_fault(Fault::SetStopped(node, true))?;
    script.transfer(0, 1, 1)?;
    script.finish()
}

#[test]
fn shard_that_was_down_while_all_members_of_another_were_replaced_rejoins() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    script.transfer(0, 1, 1)?;
    let stopped_nodes = script.list_nodes(ShardId(1));
    stopped_nodes.iter().try_for_each(|node| script.inject_fault(Fault::SetStopped(*node, true)))?;
    replace_members_in_turn(&mut script, 4)?;
    stopped_nodes.iter().try_for_each(|node| script.inject_fault(Fault::SetStopped(*node, false)))?;
    script.transfer(0, 1, 1)?;
    script.finish()
}

/// The steps from the proposal to the new member's first block take about 1.5 s of simulated time.
#[test]
fn handover_survives_the_crash_of_every_validator_at_any_time() -> TestResult {
    (0..48).into_par_iter().try_for_each(|step| {
        let mut script = Script::start(Scenario { seed: step, ..Scenario::create_quiet(2, 4) })?;
        script.transfer(0, 1, 1)?;
        script.start_traffic();
        let node_count = script.start_replacement(&[get_validator_id(step as u16 % 2, 3)])[0] + 1;
        script.run_for(100_000 + step * 30_000)?;
        (0..node_count).try_for_each(|node| script.inject_fault(Fault::Crash(node)))?;
        (0..node_count).try_for_each(|node| script.inject_fault(Fault::Start(node)))?;
        complete_replacement(&mut script)
            .and_then(|()| script.finish())
            .map_err(|error| format!("step {step}: {error}"))
    })
}

#[test]
fn move_ends_although_both_of_its_committees_change_meanwhile() -> TestResult {
    (0..12).into_par_iter().try_for_each(|step| {
        let mut script = Script::start(Scenario { seed: step, ..Scenario::create_quiet(3, 4) })?;
        script.transfer(1, 2, 1)?;
        script.start_traffic();
        script.start_move(1, 1, 2);
        script.run_for(step * 120_000)?;
        script.start_replacement(&[get_validator_id(1, 0), get_validator_id(2, 0)]);
        complete_replacement(&mut script)?;
        script.run_until("the move", |world| world.get_count(Counter::Moves) == 1)?;
        script.finish().map_err(|error| format!("step {step}: {error}"))
    })
}

#[test]
fn shard_that_was_down_during_two_handovers_accepts_the_bundles_of_the_third_committee() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    script.transfer(0, 1, 1)?;
    let stopped_nodes = script.list_nodes(ShardId(1));
    stopped_nodes.iter().try_for_each(|node| script.inject_fault(Fault::SetStopped(*node, true)))?;
    let request = script.sign_transfer(0, 1, 1);
    script.submit(request.clone());
    for index in 0..2 {
        script.start_replacement(&[get_validator_id(0, index)]);
        complete_replacement(&mut script)?;
    }
    stopped_nodes.iter().try_for_each(|node| script.inject_fault(Fault::SetStopped(*node, false)))?;
    script.wait_for_outcome(request.request.key)?;
    script.finish()
}

#[test]
fn restore_at_any_time_of_a_handover_continues_with_the_committee_of_its_cut() -> TestResult {
    let restore_at = |step: u64| {
        let mut script = Script::start(Scenario { seed: step, ..Scenario::create_quiet(2, 4) })?;
        script.transfer(0, 1, 1)?;
        script.start_traffic();
        script.start_replacement(&[get_validator_id(1, 1)]);
        script.run_for(100_000 + step * 60_000)?;
        script.restore_network()?;
        let restored = script.get_network().get_first_term(ShardId(1)).committee.clone();
        let is_after = restored != script.get_network().genesis.committees[1];
        let has_restored = script.get_count(Counter::Restores) == 1;
        complete_replacement(&mut script)?;
        let is_last_block = |block: &&mojave_types::CertifiedBlock| {
            matches!(block.events[..], [ShardEvent::CommitteeEnded(_)])
        };
        assert_eq!(script.get_blocks(ShardId(1)).iter().filter(is_last_block).count(), 1);
        script.finish().map(|()| has_restored.then_some(is_after))
    };
    let run_step = |step| restore_at(step).map_err(|error| format!("step {step}: {error}"));
    let results: Vec<_> = (0..24).into_par_iter().map(run_step).collect::<Result<_, _>>()?;
    assert!(results.contains(&Some(false)) && results.contains(&Some(true)), "{results:?}");
    Ok(())
}

/// No peer has received what the member has signed in the new committee, so only its own fence prevents a second signature.
/// With its empty disk, it starts in the former committee. `crash_job_count` adds a crash around its switch to the new one.
fn wipe_member_after_its_first_new_votes(seed: u64, crash_job_count: Option<u32>) -> TestResult {
    let mut script = Script::start(Scenario { seed, ..Scenario::create_quiet(1, 4) })?;
    script.transfer(0, 1, 1)?;
    script.start_replacement(&[get_validator_id(0, 0)]);
    script.run_until("the handover", |world| find_last_height(world, 0).is_some())?;
    script.set_filter(|from, _, message| {
        let is_signed = matches!(message, PeerMessage::Consensus(Message::Proposal(_) | Message::Votes(_)));
        from.index.0 != 2 || !is_signed
    });
    script.transfer(0, 1, 1)?;
    script.run_for(SECOND)?;
    script.inject_fault(Fault::Wipe(2))?;
    script.run_for(SECOND)?;
    script.set_filter(|_, _, _| true);
    script.inject_fault(Fault::Start(2))?;
    if let Some(job_count) = crash_job_count {
        script.inject_fault(Fault::CrashAfterJobs(2, job_count))?;
    }
    complete_replacement(&mut script)?;
    script.run_until("the member's return", |world| world.is_ready(2))?;
    // The quorum now needs it.
    script.inject_fault(Fault::SetStopped(3, true))?;
    script.transfer(0, 1, 1)?;
    script.finish()
}

#[test]
fn wiped_member_keeps_its_recovery_fence_across_a_handover() -> TestResult {
    (0..8).into_par_iter().try_for_each(|seed| {
        wipe_member_after_its_first_new_votes(seed, None).map_err(|error| format!("seed {seed}: {error}"))
    })
}

#[test]
fn wiped_member_keeps_its_recovery_fence_if_it_crashes_at_the_switch_of_committees() -> TestResult {
    (0..48).into_par_iter().try_for_each(|step| {
        wipe_member_after_its_first_new_votes(step.into(), Some(1 + step % 12))
            .map_err(|error| format!("step {step}: {error}"))
    })
}

/// The member chooses a snapshot of the second committee while it runs the consensus of the first. It joins the second during
/// the download, when it learns of the third.
#[test]
fn member_that_joins_a_committee_during_a_state_sync_executes_no_commit_twice() -> TestResult {
    let run_seed = |seed: u64| {
        let mut scenario = Scenario { seed, ..Scenario::create_quiet(1, 7) };
        scenario.parameters.snapshot_interval_ms = 1000;
        let mut script = Script::start(scenario)?;
        script.transfer(0, 1, 1)?;
        script.inject_fault(Fault::SetStopped(6, true))?;
        replace_members_in_turn(&mut script, 1)?;
        (0..1 + seed % 4).try_for_each(|_| script.transfer(0, 1, 1).map(drop))?;
        // A search above the last block of the first committee makes the second take a checkpoint.
        let above = find_last_height(&script, 0).ok_or("no handover")?;
        for index in 1..5 {
            let search = SyncMessage::GetOffer { search_id: 0, base: above, above, min_height: above };
            script.inject_peer_message(
                get_validator_id(0, 5),
                get_validator_id(0, index),
                &PeerMessage::Sync(search),
                0,
            );
        }
        script.run_for(3 * SECOND)?;
        let has_chosen_snapshot = Rc::new(Cell::new(false));
        let has_requested_chunk = has_chosen_snapshot.clone();
        script.set_filter(move |from, _, message| {
            let is_dropped =
                from.index.0 == 6 && matches!(message, PeerMessage::Sync(SyncMessage::GetChunk { .. }));
            has_requested_chunk.set(has_requested_chunk.get() || is_dropped);
            !is_dropped
        });
        script.inject_fault(Fault::SetStopped(6, false))?;
        script.run_until("the choice of a snapshot", |_| has_chosen_snapshot.get())?;
        script.start_replacement(&[get_validator_id(0, 1)]);
        script.run_until("the second handover", |world| find_last_height(world, 0) > Some(above))?;
        script.run_for(seed * 100_000)?;
        script.set_filter(|_, _, _| true);
        complete_replacement(&mut script)?;
        script.run_until("the member's return", |world| world.is_ready(6))?;
        script.finish()
    };
    (0..8)
        .into_par_iter()
        .try_for_each(|seed| run_seed(seed).map_err(|error| format!("seed {seed}: {error}")))
}
