//! Decodes the history once: compares the headers that clients saw, and indexes the other events.

use mojave_types::{Answer, BucketId, Epoch, Height, Micros, Query};

use crate::Context;
use crate::history::{Event, EventAddress, ReadEvent};
use crate::logs::{BlockIndex, hash_key};
use crate::ownership::Activity;
use crate::report::ViolationKind;
use crate::requests::KeyedItem;

/// A read of a block that is in the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexedRead {
    /// The bucket whose state must give the answer. Other reads are checked as they are indexed.
    pub bucket: Option<BucketId>,
    pub block: BlockIndex,
    pub address: EventAddress,
    pub started_at: Option<Micros>,
}

pub struct Observations {
    /// The requests and outcomes.
    pub keyed_events: Vec<Vec<KeyedItem>>,
    /// Sorted by bucket and block.
    pub reads: Vec<IndexedRead>,
}

/// Returns whether a read that needs no bucket has the right answer. Of the control state, only the ownership map
/// and the system configuration are modelled.
fn check_shard_read(context: &Context, block: BlockIndex, read: &ReadEvent) -> bool {
    let header = context.logs.get_header(block);
    match (&read.query, &read.answer) {
        (Query::Header, Answer::Header(actual)) if header.height == Height(0) => {
            (actual.shard, actual.height, actual.epoch) == (header.shard, Height(0), Epoch(0))
        }
        (Query::Header, Answer::Header(actual)) => **actual == *header,
        (Query::Ownership, Answer::Ownership(actual)) => *actual == context.ownership.build_map(header.epoch),
        (Query::Control, Answer::Control(view)) => {
            view.ownership.epoch >= header.epoch
                && view.ownership == context.ownership.build_map(view.ownership.epoch)
                && view.system_config == *context.system.get_config(view.ownership.epoch)
        }
        (Query::Control, Answer::Refused(_)) => header.shard != mojave_types::CONTROL_SHARD,
        _ => false,
    }
}

fn index_read(context: &Context, address: EventAddress, read: &ReadEvent) -> Option<IndexedRead> {
    let block = context.find_observed_block(read.shard, read.height)?;
    let report = |kind, problem: &str| {
        let location = context.logs.get_block(block).describe();
        context.findings.add(kind, format!("{location}: {:?} {problem}", read.query));
    };
    let bucket = match read.query.get_bucket() {
        None => {
            if !check_shard_read(context, block, read) {
                report(ViolationKind::WrongRead, "has an answer that differs from the log");
            }
            None
        }
        Some(bucket) if context.ownership.get_activity(context.logs, bucket, block) == Activity::Inactive => {
            if !matches!(read.answer, Answer::Refused(_)) {
                report(
                    ViolationKind::InactiveBucket,
                    &format!("was answered, but bucket {bucket} is not active"),
                );
            }
            None
        }
        bucket => bucket,
    };
    if let Some((_, finished_at)) = read.interval {
        context.causality.add_observation(block, finished_at);
    }
    Some(IndexedRead { bucket, block, address, started_at: read.interval.map(|(started_at, _)| started_at) })
}

pub fn collect_observations(context: &Context) -> Observations {
    let chunks: Vec<_> = (0..context.history.chunks.len() as u32).collect();
    let parts = context.workers.map(&chunks, |&chunk| {
        let (mut keyed_events, mut reads) = (Vec::new(), Vec::new());
        let result = context.history.visit_chunk(chunk, |address, event| match event {
            Event::Request { request, .. } => {
                keyed_events.push(KeyedItem::for_event(hash_key(&request.request.key), address));
            }
            Event::Outcome(outcome) => {
                keyed_events.push(KeyedItem::for_event(hash_key(&outcome.key), address))
            }
            Event::Header { shard, height, hash } => {
                context.logs.compare_header(shard, height, &hash, "a client", context.findings);
            }
            Event::Read(read) => reads.extend(index_read(context, address, &read)),
        });
        if let Err(error) = result {
            let message = format!("history chunk {chunk} does not decode: {error}");
            context.findings.add(ViolationKind::MalformedInput, message);
        }
        (keyed_events, reads)
    });
    let (keyed_events, reads) = parts.into_iter().unzip();
    Observations { keyed_events, reads: context.workers.merge_sorted(reads) }
}
