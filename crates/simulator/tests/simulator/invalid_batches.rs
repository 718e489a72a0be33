//! A faulty author whose batches have invalid signatures.

#![allow(clippy::unwrap_used)]

use mojave_consensus::{Batch, MAX_BATCHES_PER_VERTEX, Message};
use mojave_types::{Round, ShardId};
use mojave_validator::PeerMessage;

use crate::faulty_author::{FaultyAuthor, create_batch_of_invalid_signatures};
use crate::support::{MILLISECOND, SECOND, Script, TestResult, get_validator_id};

#[test]
fn transfer_settles_while_an_author_names_the_same_invalid_batches_in_every_round() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    let mut author = FaultyAuthor::replace(&mut script)?;
    script.advance_rounds(Round(20))?;
    let start = script.get_time();
    script.transfer(0, 5, 1)?;
    let normal_ms = (script.get_time() - start) / 1000;

    let batches: Vec<_> =
        (0..MAX_BATCHES_PER_VERTEX).map(|_| create_batch_of_invalid_signatures(&script, 3380)).collect();
    batches.iter().for_each(|batch| author.broadcast(&mut script, Message::Batch(batch.clone())));
    let (batch_bytes, start) = (author.sent_bytes, script.get_time());
    let (mut round, first_height) = (author.get_newest_round() - 1, script.get_height(ShardId(0)));
    let (first_round, mut key) = (round, None);
    while script.get_time() < start + 25 * SECOND && key.is_none_or(|key| script.get_result(key).is_none()) {
        if author.get_newest_round() > round {
            round = author.get_newest_round();
            author.propose(&mut script, round, batches.iter().map(Batch::digest).collect());
        }
        if key.is_none() && script.get_time() >= start + 5 * SECOND {
            let request = script.sign_transfer(0, 5, 1);
            key = Some(request.request.key);
            script.submit(request);
        }
        script.run_for(MILLISECOND)?;
    }
    println!(
        "normal latency {normal_ms} ms; in {} ms: {} rounds, {} blocks, {} bytes per peer after the batches, ready {:?}, misbehaving {:?}",
        (script.get_time() - start) / 1000,
        round - first_round,
        script.get_height(ShardId(0)) - first_height,
        author.sent_bytes - batch_bytes,
        (1..4).map(|node| script.is_ready(node)).collect::<Vec<_>>(),
        script.get_status(1).unwrap().misbehaving,
    );
    assert!(script.get_result(key.unwrap()).is_some(), "the transfer has no outcome after 20 s");
    Ok(())
}

#[test]
fn one_socket_read_of_unreferenced_batches_takes_the_protocol_thread_less_than_a_round() -> TestResult {
    let mut script = Script::start_quiet(1)?;
    script.transfer(0, 5, 1)?;
    script.run_for(5 * SECOND)?;
    // `Limits::max_validator_read_bytes` is 1 MiB per connection and turn. Batches below 192 items are verified inline.
    let mut size_bytes = 0;
    while size_bytes < 1 << 20 {
        let batch = create_batch_of_invalid_signatures(&script, 191);
        size_bytes += batch.bytes().len();
        let message = PeerMessage::Consensus(Message::Batch(batch));
        script.inject_peer_message(get_validator_id(0, 0), get_validator_id(0, 1), &message, 0);
    }
    script.run_for(2 * MILLISECOND)?;
    let elapsed_ms = script.get_usage(1).max_turn_time / 1000;
    assert!(elapsed_ms < 50, "one turn with {size_bytes} bytes of batches took {elapsed_ms} ms");
    Ok(())
}
