//! Old requests, as a client sees them once their records have left the state.

use mojave_simulator::{Fault, INITIAL_BALANCE, Scenario, get_account_id};
use mojave_types::{Answer, ClientMessage, Query, Refusal, ServerMessage, SignedRequest, Status, Step};
use mojave_validator::PeerMessage;

use crate::support::*;

/// Returns two shards that have sealed the ids of two transfers of 7 from account 1 to account 2. The first has settled.
fn start_sealed() -> Result<(Script, [SignedRequest; 2]), String> {
    let mut scenario = create_forgetful_scenario(2);
    scenario.parameters.snapshot_interval_ms = 1000;
    let mut script = Script::start(scenario)?;
    let requests = [(); 2].map(|()| script.sign_transfer(1, 2, 7));
    script.settle(&requests[0])?;
    for _ in 0..20 {
        script.transfer(3, 4, 1)?;
        script.run_for(SECOND)?;
    }
    Ok((script, requests))
}

#[test]
fn old_ids_execute_once_after_a_move_and_the_replacement_of_every_disk() -> TestResult {
    let (mut script, [sent, unsent]) = start_sealed()?;
    script.move_bucket(1, 1, 0)?;
    script.move_bucket(2, 0, 1)?;
    (0..8).try_for_each(|node| script.replace_disk(node))?;
    let (counter, fetch_count) = share(0);
    script.set_filter(move |from, to, message| {
        *counter.borrow_mut() +=
            u32::from(from.shard != to.shard && matches!(message, PeerMessage::Volume(_)));
        true
    });
    for (request, expected) in [(&sent, Some(Status::Settled)), (&unsent, None)] {
        let answer =
            script.read(Query::Record { key: request.request.key, account: get_account_id(2) })?.answer;
        assert!(
            matches!(&answer, Answer::Record(record) if record.as_ref().map(|record| record.status) == expected)
        );
    }
    assert_eq!(script.settle(&sent)?.entry().step, Step::Replay);
    (0..2).try_for_each(|_| script.settle(&unsent).map(drop))?;
    assert_eq!(script.read_balance(2)?, INITIAL_BALANCE + 14);
    assert!(*fetch_count.borrow() > 0);
    script.finish()
}

#[test]
fn old_id_is_refused_while_its_volume_is_unreachable_and_new_ids_settle() -> TestResult {
    let (mut script, [sent, _]) = start_sealed()?;
    script.move_bucket(1, 1, 0)?;
    script.set_filter(|_, _, message| !matches!(message, PeerMessage::Volume(_)));
    script.send_raw(0, get_validator_id(0, 1), &ClientMessage::Submit(sent.clone()));
    script.transfer(1, 2, 100)?;
    script.run_for(3 * SECOND)?;
    let replies: Vec<_> = script.list_raw_replies(0).collect();
    assert!(
        matches!(replies[..], [ServerMessage::Refused { refusal: Refusal::RecordUnavailable, .. }]),
        "{replies:?}"
    );
    script.set_filter(|_, _, _| true);
    script.settle(&sent)?;
    assert_eq!(script.read_balance(2)?, INITIAL_BALANCE + 107);
    script.finish()
}

#[test]
fn thousand_old_resends_settle_within_two_seconds_without_an_archive() -> TestResult {
    for has_moved in [false, true] {
        let mut scenario = Scenario::create_quiet(2, 4);
        scenario.parameters.snapshot_interval_ms = 1000;
        let mut script = Script::start(scenario)?;
        let requests: Vec<_> = (0..1000).map(|_| script.sign_transfer(1, 2, 1)).collect();
        requests.iter().for_each(|request| script.submit(request.clone()));
        requests.iter().try_for_each(|request| script.wait_for_outcome(request.request.key).map(drop))?;
        // No recent block has the first outcomes afterwards.
        for _ in 0..70 {
            script.transfer(3, 4, 1)?;
            script.run_for(100 * MILLISECOND)?;
        }
        if has_moved {
            script.move_bucket(1, 1, 0)?;
            script.transfer(1, 4, 1)?;
            let node = script.get_node_index(get_validator_id(1, 0));
            script.inject_fault(Fault::SetIsolated(node, true))?;
        }
        let (counter, fetch_count) = share(0);
        script.set_filter(move |_, _, message| {
            *counter.borrow_mut() += usize::from(matches!(message, PeerMessage::Volume(_)));
            true
        });
        let started_at = script.get_time();
        requests.iter().for_each(|request| script.submit(request.clone()));
        for request in &requests {
            let outcome = script.wait_for_outcome(request.request.key)?;
            assert_eq!(outcome.status(), Status::Settled);
            assert_eq!(outcome.entry().step, Step::Replay);
        }
        let duration = script.get_time() - started_at;
        assert!(duration < 2 * SECOND, "the resends took {duration} µs with has_moved = {has_moved}");
        assert_eq!(*fetch_count.borrow() >= requests.len(), has_moved);
    }
    Ok(())
}
