//! A watch that starts after its entry needs a proof of its own, which costs many times more. These tests count the
//! proofs that are ordered for watches that have arrived in time.

use std::collections::BTreeSet;

use mojave_simulator::get_account_id;
use mojave_types::{ClientMessage, RequestKey, ServerMessage, ShardId, Step};
use mojave_validator::PeerMessage;

use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id, share};

const CONNECTION: usize = 0;
const WATCHING_CONNECTION_COUNT: usize = 4;
const RECIPIENT_SHARD: ShardId = ShardId(1);

fn send_watch(script: &mut Script, connection: usize, key: RequestKey) {
    let watch = ClientMessage::Watch { key, account: get_account_id(1) };
    script.send_raw(connection, get_validator_id(RECIPIENT_SHARD.0, 0), &watch);
}

fn submit_transfer(script: &mut Script) -> RequestKey {
    let request = script.sign_transfer(0, 1, 0);
    let key = request.request.key;
    script.send_raw(WATCHING_CONNECTION_COUNT, get_validator_id(0, 0), &ClientMessage::Submit(request));
    key
}

/// Returns how many of `keys` have been answered, and how many proofs have been ordered for them.
fn count_answers_and_proofs(script: &Script, keys: &BTreeSet<RequestKey>) -> (usize, usize) {
    let answered = script.list_raw_replies(CONNECTION).flat_map(|reply| match reply {
        ServerMessage::Entries { entries, .. } => entries.as_slice(),
        _ => &[],
    });
    let entries = script.get_blocks(RECIPIENT_SHARD).iter().flat_map(|block| &block.entries);
    (
        answered.filter(|entry| keys.contains(&entry.key)).count(),
        entries.filter(|entry| entry.step == Step::Replay && keys.contains(&entry.key)).count(),
    )
}

/// An outage has left late watches whose proofs take 12 s.
#[test]
fn backlog_of_late_watches_causes_no_proofs_for_new_requests() -> TestResult {
    let mut script = Script::start_quiet(2)?;
    let old_key = script.transfer(0, 1, 1)?.entry().key;
    // Beyond the last 64 blocks, a watch is answered by ordering a proof.
    (0..65).try_for_each(|_| script.transfer(0, 1, 1).map(drop))?;
    for connection in (0..WATCHING_CONNECTION_COUNT).cycle().take(120_000) {
        send_watch(&mut script, connection, old_key);
    }
    let mut new_keys = BTreeSet::new();
    for _ in 0..200 {
        let key = submit_transfer(&mut script);
        send_watch(&mut script, CONNECTION, key);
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

    send_watch(&mut script, CONNECTION, key);
    script.run_for(SECOND)?;
    *is_blocked.borrow_mut() = false;
    script.run_for(5 * SECOND)?;
    assert_eq!(count_answers_and_proofs(&script, &BTreeSet::from([key])), (1, 0));
    script.finish()
}
