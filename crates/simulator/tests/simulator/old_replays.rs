//! A faulty author orders old requests again, whose records are only on disk.

use mojave_consensus::{Batch, Message};
use mojave_simulator::Fault;
use mojave_types::volume::{ProvenPages, RecordWitness};
use mojave_types::{Item, RequestId, RequestKey, Round, ShardId, SignedRequest, encode};

use crate::faulty_author::FaultyAuthor;
use crate::support::{MILLISECOND, SECOND, Script, TestResult, create_forgetful_scenario};

/// Reading a record for each takes 15 ms of simulated time.
const REPLAY_COUNT: usize = 3000;

#[test]
fn records_of_replayed_requests_are_not_read_on_the_protocol_thread() -> TestResult {
    // With frequent snapshots the id is frozen, so that its late record is looked up too.
    for interval_ms in [3_600_000, 700] {
        assert_items_take_no_long_turn(interval_ms, |request, _| Item::Request(request.clone()))?;
    }
    Ok(())
}

/// Returns an unused key with the time of `request`.
fn create_old_key(request: &SignedRequest, number: usize) -> RequestKey {
    let key = request.request.key;
    RequestKey { id: RequestId::new(key.id.timestamp_ms(), (number as u128 + 1) << 32), ..key }
}

#[test]
fn records_of_ordered_proofs_are_not_read_on_the_protocol_thread() -> TestResult {
    for interval_ms in [3_600_000, 700, 100] {
        assert_items_take_no_long_turn(interval_ms, |request, number| {
            let key = create_old_key(request, number);
            Item::Prove { key, account: key.account }
        })?;
    }
    Ok(())
}

#[test]
fn ranges_of_invented_witnesses_are_not_read_on_the_protocol_thread() -> TestResult {
    assert_items_take_no_long_turn(100, |request, number| {
        let (key, proof) =
            (request.request.key, ProvenPages { pages: vec![Vec::new()], path: Default::default() });
        let end_ms = key.id.timestamp_ms() + 1 + number as u64;
        Item::Witness(Box::new(RecordWitness { bucket: key.account.bucket(), key, end_ms, proof }))
    })
}

/// `create_item` gets a request that has settled long ago, and the index of the item.
fn assert_items_take_no_long_turn(
    snapshot_interval_ms: u64,
    create_item: impl Fn(&SignedRequest, usize) -> Item,
) -> TestResult {
    let mut scenario = create_forgetful_scenario(1);
    scenario.parameters.snapshot_interval_ms = snapshot_interval_ms;
    let mut script = Script::start(scenario)?;
    let mut author = FaultyAuthor::replace(&mut script)?;
    let request = script.sign_transfer(0, 5, 1);
    script.settle(&request)?;
    script.advance_rounds(Round(150))?;
    // The author's vertex links the whole newest round, which must have ended.
    script.run_for(SECOND)?;

    let (marker, height) = (script.sign_transfer(0, 5, 1), script.get_height(ShardId(0)));
    let key = marker.request.key;
    let items = (0..REPLAY_COUNT).map(|number| create_item(&request, number)).chain([Item::Request(marker)]);
    let batch = Batch::new(encode(&items.collect::<Vec<_>>()));
    author.broadcast(&mut script, Message::Batch(batch.clone()));
    let round = author.get_newest_round() + 1;
    author.propose(&mut script, round, vec![batch.digest()]);
    script.transfer(0, 5, 1)?;
    script.run_for(2 * SECOND)?;

    let mut entries =
        script.get_blocks(ShardId(0))[height.0 as usize..].iter().flat_map(|block| &block.entries);
    assert!(entries.any(|entry| entry.key == key), "the batch was not executed");
    let turn_time = script.get_usage(1).max_turn_time;
    assert!(turn_time < 10 * MILLISECOND, "a turn took {turn_time} microseconds");
    Ok(())
}

#[test]
fn vertex_of_32768_proofs_takes_no_long_turn() -> TestResult {
    const PROOFS_PER_BATCH: usize = 4096;
    for snapshot_interval_ms in [3_600_000, 700, 100] {
        let mut scenario = create_forgetful_scenario(1);
        scenario.parameters.snapshot_interval_ms = snapshot_interval_ms;
        let mut script = Script::start(scenario)?;
        let mut author = FaultyAuthor::replace(&mut script)?;
        let request = script.sign_transfer(0, 5, 1);
        script.settle(&request)?;
        script.advance_rounds(Round(150))?;
        script.run_for(SECOND)?;

        // A round that stalls without the vertex exempts it from its author's budget.
        script.inject_fault(Fault::SetStopped(3, true))?;
        let marker = script.sign_transfer(0, 5, 1);
        let mut digests = Vec::new();
        for batch_index in 0..8 {
            let keys = (0..PROOFS_PER_BATCH)
                .map(|index| create_old_key(&request, batch_index * PROOFS_PER_BATCH + index));
            let mut items: Vec<_> = keys.map(|key| Item::Prove { key, account: key.account }).collect();
            items[0] = Item::Request(marker.clone());
            let batch = Batch::new(encode(&items));
            digests.push(batch.digest());
            author.broadcast(&mut script, Message::Batch(batch));
        }
        author.propose(&mut script, author.get_newest_round() + 1, digests);
        script.run_for(4 * SECOND)?;
        script.inject_fault(Fault::SetStopped(3, false))?;
        script.transfer(0, 5, 1)?;
        script.run_for(2 * SECOND)?;

        let entries = script.get_blocks(ShardId(0)).iter().flat_map(|block| &block.entries);
        assert_eq!(
            entries
                .filter(|entry| entry.key == marker.request.key)
                .filter(|entry| entry.account == entry.key.account)
                .count(),
            8,
            "not every batch was executed"
        );
        let turn_time = script.get_usage(1).max_turn_time;
        assert!(turn_time < 20 * MILLISECOND, "a turn took {turn_time} microseconds");
    }
    Ok(())
}
