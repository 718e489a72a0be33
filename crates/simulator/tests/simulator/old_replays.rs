//! A faulty author orders old requests again, whose records are only on disk.

use mojave_consensus::{Batch, Message};
use mojave_types::{Item, Round, ShardId, encode};

use crate::faulty_author::FaultyAuthor;
use crate::support::{MILLISECOND, SECOND, Script, TestResult, create_forgetful_scenario};

/// Reading a record for each takes 15 ms of simulated time.
const REPLAY_COUNT: usize = 3000;

#[test]
fn records_of_replayed_requests_are_not_read_on_the_protocol_thread() -> TestResult {
    // With frequent snapshots the id is frozen, so that its late record is looked up too.
    [3_600_000, 700].into_iter().try_for_each(assert_replays_take_no_long_turn)
}

fn assert_replays_take_no_long_turn(snapshot_interval_ms: u64) -> TestResult {
    let mut scenario = create_forgetful_scenario(1);
    scenario.parameters.snapshot_interval_ms = snapshot_interval_ms;
    let mut script = Script::start(scenario)?;
    let mut author = FaultyAuthor::replace(&mut script)?;
    let request = script.sign_transfer(0, 5, 1);
    script.settle(&request)?;
    script.advance_rounds(Round(150))?;

    let (marker, height) = (script.sign_transfer(0, 5, 1), script.get_height(ShardId(0)));
    let key = marker.request.key;
    let requests = std::iter::repeat_n(request, REPLAY_COUNT).chain([marker]);
    let batch = Batch::new(encode(&requests.map(Item::Request).collect::<Vec<_>>()));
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
