//! A watch that starts after its entry needs a proof of its own, which costs many times more. These tests count the
//! proofs that are ordered.

use std::collections::BTreeSet;

use mojave_simulator::get_account_id;
use mojave_types::{ClientMessage, RequestKey, ServerMessage, ShardId, Step};
use mojave_validator::PeerMessage;

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id, share};

const CONNECTION: usize = 0;
const WATCHING_CONNECTION_COUNT: usize = 4;
const OLD_KEY_COUNT: usize = 30_000;
const RECIPIENT_SHARD: ShardId = ShardId(1);

fn send_watch(script: &mut Script, connection: usize, validator_index: u8, key: RequestKey) {
    let watch = ClientMessage::Watch { key, account: get_account_id(1) };
    script.send_raw(connection, get_validator_id(RECIPIENT_SHARD.0, validator_index), &watch);
}

fn submit_transfer(script: &mut Script) -> RequestKey {
    let request = script.sign_transfer(0, 1, 0);
    let key = request.request.key;
    script.send_raw(WATCHING_CONNECTION_COUNT, get_validator_id(0, 0), &ClientMessage::Submit(request));
    key
}

/// Returns the keys of settled transfers that are behind the last 64 blocks, so that a watch on one orders a proof.
fn settle_old_transfers(script: &mut Script) -> Result<Vec<RequestKey>, String> {
    let mut keys = Vec::new();
    while keys.len() < OLD_KEY_COUNT {
        keys.extend((0..200).map(|_| submit_transfer(script)));
        script.run_for(100 * MILLISECOND)?;
    }
    (0..70).try_for_each(|_| script.transfer(0, 1, 1).map(drop))?;
    Ok(keys)
}

/// Returns how many of `keys` have been answered, and how many proofs have been ordered for them.
fn count_answers_and_proofs(script: &Script, keys: &BTreeSet<RequestKey>) -> (usize, usize) {
    let answers = script.list_raw_replies(CONNECTION).flat_map(|reply| match reply {
        ServerMessage::Entries { entries, .. } => entries.as_slice(),
        _ => &[],
    });
    let answered_keys: BTreeSet<_> = answers.map(|entry| entry.key).collect();
    let entries = script.get_blocks(RECIPIENT_SHARD).iter().flat_map(|block| &block.entries);
    (
        answered_keys.intersection(keys).count(),
        entries.filter(|entry| entry.step == Step::Replay && keys.contains(&entry.key)).count(),
    )
}

/// Each validator gets a quarter of the watches, and then the client's resends of the other three.
#[test]
fn resends_of_a_queued_watch_to_other_validators_order_no_further_proofs() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let old_keys = settle_old_transfers(&mut script)?;
    for attempt in 0..4 {
        for (index, key) in old_keys.iter().enumerate() {
            send_watch(&mut script, CONNECTION, ((index + attempt) % 4) as u8, *key);
        }
        script.run_for(MILLISECOND)?;
    }
    script.run_for(10 * SECOND)?;
    let (answer_count, proof_count) = count_answers_and_proofs(&script, &old_keys.into_iter().collect());
    assert_eq!(answer_count, OLD_KEY_COUNT);
    // The validators repeat only the proofs that are in flight when they reach the resends.
    assert!(proof_count < OLD_KEY_COUNT * 3 / 2, "{proof_count} proofs for {OLD_KEY_COUNT} keys");
    script.finish()
}

/// An outage has left late watches whose proofs take 12 s.
#[test]
fn backlog_of_late_watches_causes_no_proofs_for_new_requests() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    for key in settle_old_transfers(&mut script)? {
        (0..WATCHING_CONNECTION_COUNT).for_each(|connection| send_watch(&mut script, connection, 0, key));
    }
    let mut new_keys = BTreeSet::new();
    for _ in 0..200 {
        let key = submit_transfer(&mut script);
        send_watch(&mut script, CONNECTION, 0, key);
        new_keys.insert(key);
        script.run_for(10 * MILLISECOND)?;
    }
    script.run_for(20 * SECOND)?;
    assert_eq!(count_answers_and_proofs(&script, &new_keys), (new_keys.len(), 0));
    script.finish()
}

#[test]
fn watch_between_execution_and_certification_orders_no_proof() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let (shared_is_blocked, is_blocked) = share(true);
    script.set_filter(move |from, _, message| {
        let is_certification = matches!(
            message,
            PeerMessage::BlockSignature(_) | PeerMessage::TentativeSignature(_) | PeerMessage::Certificate(_)
        );
        !(is_certification && from.shard == RECIPIENT_SHARD && *shared_is_blocked.borrow())
    });
    let key = submit_transfer(&mut script);
    script.run_for(2 * SECOND)?;
    let node = script.get_node_index(get_validator_id(RECIPIENT_SHARD.0, 0));
    let status = script.get_status(node).ok_or("the validator has no status")?;
    assert_eq!((status.executed_entry_count, status.certified_height.0), (1, 0));

    send_watch(&mut script, CONNECTION, 0, key);
    script.run_for(SECOND)?;
    *is_blocked.borrow_mut() = false;
    script.run_for(5 * SECOND)?;
    assert_eq!(count_answers_and_proofs(&script, &BTreeSet::from([key])), (1, 0));
    script.finish()
}
