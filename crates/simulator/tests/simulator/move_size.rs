//! What a move copies, and the old ids that it leaves behind. Bucket 1 holds accounts 1 and 6, and goes from shard 1 to 0.

use mojave_simulator::{Counter, Fault, INITIAL_BALANCE, Scenario};
use mojave_sync::Message::Chunk;
use mojave_types::{ShardId, SignedRequest, Step};
use mojave_validator::PeerMessage;

use crate::support::*;

/// Returns a network in which bucket 1 has `record_count` records of 10 s ago, with one of those requests and an unsent one.
fn start_aged(committee_size: u8, record_count: u64) -> Result<(Script, [SignedRequest; 2]), String> {
    let mut scenario = Scenario::create_quiet(2, committee_size);
    (scenario.parameters.snapshot_interval_ms, scenario.parameters.snapshot_interval_entries) =
        (15_000, 4000);
    let mut script = Script::start(scenario)?;
    let requests: Vec<_> = (0..record_count).map(|_| script.sign_transfer(1, 6, 1)).collect();
    let unsent = script.sign_transfer(1, 6, 1);
    requests.iter().for_each(|request| script.submit(request.clone()));
    requests.iter().try_for_each(|request| script.wait_for_outcome(request.request.key).map(drop))?;
    script.run_for(10 * SECOND)?;
    script.transfer(1, 6, 0)?;
    Ok((script, [requests[0].clone(), unsent]))
}

fn switch_bucket(script: &mut Script) -> TestResult {
    script.start_move(1, 1, 0);
    script.run_until("the activation", |world| world.get_count(Counter::Moves) == 1)
}

#[test]
fn source_sends_one_copy_without_old_records_and_their_ids_wait_a_few_seconds() -> TestResult {
    let (mut script, [sent, unsent]) = start_aged(10, 500)?;
    let (counter, chunk_sizes) = share([Vec::new(), Vec::new()]);
    script.set_filter(move |from, _, message| {
        if let PeerMessage::Sync(Chunk { bytes, .. }) = message {
            counter.borrow_mut()[usize::from(from.shard == ShardId(1))].push(bytes.len());
        }
        true
    });
    switch_bucket(&mut script)?;
    let [relayed_sizes, source_sizes] = chunk_sizes.take();
    assert!(matches!(source_sizes[..], [size_bytes] if size_bytes < 1000), "{source_sizes:?}");
    assert_eq!(relayed_sizes.len(), 9);

    let switched_at = script.get_time();
    assert_eq!(script.settle(&sent)?.entry().step, Step::Replay);
    let duration = script.get_time() - switched_at;
    println!("the resend took {duration} µs");
    assert!(duration < 4 * SECOND, "the resend took {duration} µs");
    (0..2).try_for_each(|_| script.settle(&unsent).map(drop))?;
    assert_eq!(script.read_balance(6)?, INITIAL_BALANCE + 501);
    script.finish()
}

#[test]
fn residue_is_sealed_after_an_outage_of_its_source_and_the_loss_of_a_disk() -> TestResult {
    let (mut script, [sent, unsent]) = start_aged(4, 100)?;
    switch_bucket(&mut script)?;
    (4..8).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, true)))?;
    script.submit(sent.clone());
    script.transfer(1, 6, 1)?;
    script.run_for(5 * SECOND)?;
    (4..8).try_for_each(|node| script.inject_fault(Fault::SetStopped(node, false)))?;
    script.restart(4..8)?;
    script.replace_disk(4)?;
    assert_eq!(script.wait_for_outcome(sent.request.key)?.entry().step, Step::Replay);
    script.settle(&unsent)?;
    assert_eq!(script.read_balance(6)?, INITIAL_BALANCE + 102);
    script.finish()
}
