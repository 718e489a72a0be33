//! The scan of the history: compares the headers that clients saw, verifies their signatures, and turns events into facts.

use std::borrow::Cow;
use std::sync::atomic::Ordering::Relaxed;

use mojave_crypto::BatchVerifier;
use mojave_types::{Answer, Epoch, Height, Micros, Query, SignedRequest};

use crate::Context;
use crate::facts::{BucketFact, KeyFact, Signer, hash_key};
use crate::history::{Event, OutcomeEvent, ReadEvent, shorten_digest, visit_events};
use crate::logs::{BlockIndex, Position, create_verification_rng};
use crate::ownership::Activity;
use crate::report::ViolationKind;
use crate::sorter::SortWriter;

/// Returns whether a read that needs no bucket has the right answer. Of the control state, only the ownership map
/// and the system configuration are modelled.
fn check_shard_read(context: &Context, block: BlockIndex, read: &ReadEvent) -> bool {
    let header = context.logs.get_header(block);
    match (&read.query, &read.answer) {
        (Query::Header, Answer::Header(actual)) if header.height == Height(0) => {
            (actual.shard, actual.height, actual.epoch) == (header.shard, Height(0), Epoch(0))
        }
        (Query::Header, Answer::Header(actual)) => {
            crate::logs::remove_generation((**actual).clone()) == *header
        }
        (Query::Ownership, Answer::Ownership(actual)) => {
            actual.epoch.move_to_generation(0) == header.epoch
                && actual.owners == context.ownership.build_map(header.epoch).owners
        }
        (Query::Control, Answer::Control(view)) => {
            let epoch = view.ownership.epoch.move_to_generation(0);
            epoch >= header.epoch
                && view.ownership.owners == context.ownership.build_map(epoch).owners
                && view.system_config == *context.system.get_config(epoch)
        }
        (Query::Control, Answer::Refused(_)) => header.shard != mojave_types::CONTROL_SHARD,
        _ => false,
    }
}

fn scan_read(context: &Context, read: ReadEvent, bucket_facts: &mut SortWriter<BucketFact>) {
    let Some(block) = context.find_observed_block(read.shard, read.height) else { return };
    if let Some((started_at, finished_at)) = read.interval {
        context.causality.add_read(block, started_at);
        context.causality.add_observation(block, finished_at);
    }
    let report = |kind, problem: &str| {
        let location = context.logs.get_block(block).describe();
        context.findings.add(kind, format!("{location}: {:?} {problem}", read.query));
    };
    match read.query.get_bucket() {
        None => {
            if !check_shard_read(context, block, &read) {
                report(ViolationKind::WrongRead, "has an answer that differs from the log");
            }
        }
        Some(bucket) if context.ownership.get_activity(context.logs, bucket, block) == Activity::Inactive => {
            if !matches!(read.answer, Answer::Refused(_)) {
                report(
                    ViolationKind::InactiveBucket,
                    &format!("was answered, but bucket {bucket} is not active"),
                );
            }
        }
        Some(bucket) => bucket_facts.push_read(bucket, block, read.query, read.answer),
    }
}

fn scan_outcome(context: &Context, outcome: &OutcomeEvent, key_facts: &mut SortWriter<KeyFact>) {
    let Some(block) = context.find_observed_block(outcome.shard, outcome.height) else { return };
    context.causality.add_observation(block, outcome.received_at);
    let position = Position { block, index: outcome.entry_index };
    key_facts.push(outcome.key_hash, &KeyFact::Outcome { position, claim: outcome.claim });
}

/// Verifies the signatures of `requests`, and derives the keys of their senders, in one batch each.
fn scan_requests(
    context: &Context,
    requests: &[(Micros, SignedRequest)],
    key_facts: &mut SortWriter<KeyFact>,
) {
    let digests: Vec<_> = requests.iter().map(|(_, signed)| signed.request.compute_digest()).collect();
    let mut verifier = BatchVerifier::default();
    for ((_, signed), digest) in requests.iter().zip(&digests) {
        verifier.push(&signed.public_key, &context.network.request_domain, *digest, &signed.signature);
    }
    let invalid_indexes = verifier.find_invalid(&mut create_verification_rng());
    let population = context.network.genesis.population.as_ref();
    let mut derived_senders: Vec<_> = (requests.iter().map(|(_, signed)| signed.request.key.account))
        .filter(|sender| population.is_some_and(|population| population.contains(*sender)))
        .collect();
    derived_senders.sort_unstable();
    derived_senders.dedup();
    let derived_keys: Vec<_> = population
        .into_iter()
        .flat_map(|population| population.derive_public_keys(&derived_senders))
        .collect();
    for (index, ((sent_at, signed), digest)) in requests.iter().zip(&digests).enumerate() {
        let sender_index = derived_senders.binary_search(&signed.request.key.account);
        let is_derived = sender_index.is_ok_and(|index| derived_keys[index] == signed.public_key);
        let signer = if is_derived { Signer::Derived } else { Signer::Other(signed.public_key) };
        let signer = invalid_indexes.binary_search(&index).is_err().then_some(signer);
        let fact = KeyFact::Request { sent_at: *sent_at, short_digest: shorten_digest(digest), signer };
        key_facts.push(hash_key(&signed.request.key), &fact);
    }
}

pub fn scan_history(
    context: &Context,
    chunks: &[(u32, Cow<[u8]>)],
    key_facts: &mut SortWriter<KeyFact>,
    bucket_facts: &mut SortWriter<BucketFact>,
) {
    let (mut requests, mut outcome_count, mut read_count) = (Vec::new(), 0, 0);
    for (chunk_index, chunk) in chunks {
        let result = visit_events(chunk, |event| match event {
            Event::Request { sent_at, request } => requests.push((sent_at, request.into_owned())),
            Event::Outcome(outcome) => {
                outcome_count += 1;
                scan_outcome(context, &outcome, key_facts);
            }
            Event::Header { shard, height, hash } => {
                context.logs.compare_header(shard, height, &hash, "a client", context.findings);
            }
            Event::Read(read) => {
                read_count += 1;
                scan_read(context, read, bucket_facts);
            }
        });
        if let Err(error) = result {
            let message = format!("history chunk {chunk_index} does not decode: {error}");
            context.findings.add(ViolationKind::MalformedInput, message);
        }
    }
    scan_requests(context, &requests, key_facts);
    context.counts.requests.fetch_add(requests.len() as u64, Relaxed);
    context.counts.outcomes.fetch_add(outcome_count, Relaxed);
    context.counts.reads.fetch_add(read_count, Relaxed);
}
