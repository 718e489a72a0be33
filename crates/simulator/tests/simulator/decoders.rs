//! Seeded mutation of what a real run sends. No mutant may cause a panic, have a second encoding, or pass as proven.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_execution::parse_segment;
use mojave_simulator::get_account_id;
use mojave_types::{
    Bundle, CertifiedBlock, ClientMessage, Item, Query, ServerMessage, ShardId, decode, encode,
};
use mojave_validator::PeerMessage;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::{SECOND, Script, TestResult, create_forgetful_scenario, get_validator_id, share};

/// Overwrites, truncates, extends or splices one of `samples`.
fn draw_mutant(samples: &[Vec<u8>], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = samples.choose(rng).cloned().unwrap_or_default();
    let index = rng.random_range(0..bytes.len());
    match rng.random_range(0..6) {
        0 => bytes.truncate(index),
        1 => bytes.insert(index, rng.random()),
        2 => _ = bytes.splice(index.., samples.choose(rng).into_iter().flatten().copied().skip(index)),
        3 => bytes[index] ^= 1 << rng.random_range(0..8),
        _ => mojave_byzantine::mutate_bytes(&mut bytes[index..], rng),
    }
    bytes
}

/// Calls `check` on each mutant of `values` that decodes to something new.
fn fuzz_decoder<T: BorshSerialize + BorshDeserialize>(
    values: &[T],
    mutant_count: usize,
    mut check: impl FnMut(T),
) {
    let samples: Vec<_> = values.iter().map(encode).collect();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut decoded_count = 0;
    for _ in 0..mutant_count {
        let bytes = draw_mutant(&samples, &mut rng);
        if let Ok(value) = decode::<T>(&bytes) {
            assert_eq!(encode(&value), bytes, "{} has two encodings", std::any::type_name::<T>());
            if !samples.contains(&bytes) {
                decoded_count += 1;
                check(value);
            }
        }
    }
    assert!(decoded_count > mutant_count / 20, "only {decoded_count} of {mutant_count} mutants decode");
}

/// Runs random traffic and a move. Returns messages between validators, one of each kind and length.
fn record_run() -> Result<(Script, Vec<PeerMessage>), String> {
    let mut script = Script::start(create_forgetful_scenario(2))?;
    let (filter_messages, messages) = share(BTreeMap::new());
    script.set_filter(move |_, _, message| {
        let bytes = encode(message);
        filter_messages.borrow_mut().insert((bytes[0], bytes.len()), message.clone());
        true
    });
    script.start_traffic();
    script.run_for(2 * SECOND)?;
    script.move_bucket(0, 0, 1)?;
    script.restart([3])?;
    script.run_for(SECOND)?;
    Ok((script, messages.take().into_values().collect()))
}

fn list_bundles(messages: &[PeerMessage]) -> Vec<Bundle> {
    let get_bundle = |message: &PeerMessage| match message {
        PeerMessage::Bundle { bundle, .. } => Some(Bundle::clone(bundle)),
        _ => None,
    };
    messages.iter().filter_map(get_bundle).collect()
}

#[test]
fn peer_messages_and_batches_have_one_encoding() -> TestResult {
    let (_, messages) = record_run()?;
    fuzz_decoder(&messages, 100_000, drop);
    let get_items = |message: &PeerMessage| match message {
        PeerMessage::Consensus(mojave_consensus::Message::Batch(batch)) => decode(batch.bytes()).ok(),
        _ => None,
    };
    fuzz_decoder::<Vec<Item>>(&messages.iter().filter_map(get_items).collect::<Vec<_>>(), 100_000, drop);
    Ok(())
}

#[test]
fn client_messages_and_replies_have_one_encoding_and_no_altered_request_verifies() -> TestResult {
    let (mut script, _) = record_run()?;
    let request = script.sign_transfer(2, 4, 1);
    let (key, account) = (request.request.key, get_account_id(2));
    let queries = vec![Query::Account(account), Query::Record { key, account }, Query::Header];
    let messages = [
        ClientMessage::Submit(request),
        ClientMessage::Watch { key, account },
        ClientMessage::ProbeHeight { id: 1 },
        ClientMessage::Read { id: 2, height: script.get_height(ShardId(0)), queries },
        ClientMessage::GetBlocks { id: 3, first_height: script.get_height(ShardId(0)) },
        ClientMessage::GetStatus { id: 4 },
    ];
    fuzz_decoder(&messages, 50_000, |message| {
        assert!(!matches!(message, ClientMessage::Submit(request) if request.verify(script.get_network())));
    });
    messages.iter().for_each(|message| script.send_raw(0, get_validator_id(0, 0), message));
    script.run_for(SECOND)?;
    let replies: Vec<ServerMessage> = script.list_raw_replies(0).cloned().collect();
    assert!(replies.len() >= 5);
    fuzz_decoder(&replies, 100_000, drop);
    Ok(())
}

#[test]
fn no_altered_block_or_bundle_verifies() -> TestResult {
    let (script, messages) = record_run()?;
    let (network, rng) = (script.get_network(), &mut ChaCha8Rng::seed_from_u64(2));
    let blocks = script.get_blocks(ShardId(0));
    fuzz_decoder(blocks, 20_000, |block: CertifiedBlock| {
        // A splice may pair a block with another valid set of signatures.
        let is_known = |known: &CertifiedBlock| {
            (&known.certificate.header, &known.entries, &known.events)
                == (&block.certificate.header, &block.entries, &block.events)
        };
        assert!(block.verify(network, rng).is_err() || blocks.iter().any(is_known), "{block:?}");
    });
    let bundles = list_bundles(&messages);
    fuzz_decoder(&bundles, 20_000, |bundle| {
        let is_valid = bundle
            .verify_contents(bundle.state.peer)
            .and_then(|()| bundle.certificate.verify(network, rng))
            .is_ok();
        // A splice may pair a run with a later state that has the same head and differs only in `received_count`.
        let get_chain = |bundle: &Bundle| {
            (bundle.source(), bundle.state.peer, bundle.state.sent_count, bundle.state.head)
        };
        let has_state = |known: &Bundle| (known.source(), known.state) == (bundle.source(), bundle.state);
        let has_run = |known: &Bundle| get_chain(known) == get_chain(&bundle) && known.run == bundle.run;
        assert!(!is_valid || (bundles.iter().any(has_state) && bundles.iter().any(has_run)), "{bundle:?}");
    });
    Ok(())
}

#[test]
fn altered_segment_yields_only_messages_that_fit_in_it() -> TestResult {
    let (_, messages) = record_run()?;
    let segments: Vec<_> =
        list_bundles(&messages).into_iter().flat_map(|bundle| bundle.run.segments).collect();
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let mut message_count = 0;
    for _ in 0..200_000 {
        let segment = draw_mutant(&segments, &mut rng);
        let lengths: Vec<_> = parse_segment(&segment).1.map(|message| encode(&message).len()).collect();
        assert!(lengths.iter().sum::<usize>() <= segment.len());
        message_count += lengths.len();
    }
    assert!(message_count > 100_000, "only {message_count} messages decode");
    Ok(())
}
