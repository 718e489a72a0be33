//! What clients sent and received, with times.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::{self, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_leaf};
use mojave_types::{
    Answer, BlockHeader, Entry, Height, Micros, Query, RequestKey, ShardId, SignedRequest, encode,
    encode_into,
};

use crate::facts::hash_key;
use crate::frames::write_frame;
use crate::sorter::SortKey;

/// A chunk takes no more events once it has this size. Chunks are the unit of parallel decoding.
const CHUNK_BYTES: usize = 1 << 20;

/// Identifies one request body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestTag {
    pub key: RequestKey,
    pub digest: Digest,
}

/// Returns the first 64 bits of `digest`. A recorded history is not chosen to make them collide.
pub(crate) fn shorten_digest(digest: &Digest) -> u64 {
    digest.0[..8].iter().fold(0, |value, byte| value << 8 | u64::from(*byte))
}

/// What a client took an entry for.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutcomeClaim {
    /// The start of the entry's leaf hash.
    pub entry_hash: u64,
    pub is_conflict: bool,
    /// Whether the entry has the digest of the client's request.
    pub is_same_body: bool,
    pub is_final: bool,
}

/// An entry that a client accepted as the answer to one request body.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OutcomeEvent {
    pub received_at: Micros,
    pub shard: ShardId,
    pub height: Height,
    pub entry_index: u32,
    pub key_hash: SortKey,
    pub claim: OutcomeClaim,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ReadEvent {
    /// The start and end of a linearizable read.
    pub interval: Option<(Micros, Micros)>,
    pub shard: ShardId,
    pub height: Height,
    pub query: Query,
    pub answer: Answer,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Event<'a> {
    Request { sent_at: Micros, request: Cow<'a, SignedRequest> },
    Outcome(OutcomeEvent),
    Header { shard: ShardId, height: Height, hash: Digest },
    Read(ReadEvent),
}

/// Encoded events in any order.
///
/// All times come from one clock. A start time may be too early and an end time too late, never the reverse.
#[derive(Clone, Default)]
pub struct History {
    pub(crate) chunks: Vec<Vec<u8>>,
    /// Consecutive outcomes mostly share a header, which is then hashed and recorded once.
    last_headers: BTreeMap<ShardId, BlockHeader>,
}

impl History {
    /// Records a signed request, valid or not, before it is first sent. Recording a resend is optional.
    pub fn record_request(&mut self, sent_at: Micros, request: &SignedRequest) -> RequestTag {
        self.append_event(&Event::Request { sent_at, request: Cow::Borrowed(request) });
        RequestTag { key: request.request.key, digest: request.request.compute_digest() }
    }

    /// Records an entry that the client accepted as the saved or final outcome of `tag`.
    pub fn record_outcome(
        &mut self,
        received_at: Micros,
        tag: RequestTag,
        header: &BlockHeader,
        entry_index: u32,
        entry: &Entry,
    ) {
        self.append_outcome(received_at, tag, header, (entry_index, entry), false);
    }

    /// Records an entry that the client accepted as proof that another body was executed under the key of `tag`.
    pub fn record_conflict(
        &mut self,
        received_at: Micros,
        tag: RequestTag,
        header: &BlockHeader,
        entry_index: u32,
        entry: &Entry,
    ) {
        self.append_outcome(received_at, tag, header, (entry_index, entry), true);
    }

    /// Records a linearizable read.
    pub fn record_read(
        &mut self,
        started_at: Micros,
        finished_at: Micros,
        shard: ShardId,
        height: Height,
        query: Query,
        answer: Answer,
    ) {
        let interval = Some((started_at, finished_at));
        self.append_event(&Event::Read(ReadEvent { interval, shard, height, query, answer }));
    }

    /// Records state at a chosen height, such as the final state. It makes no claim about real time.
    pub fn record_state(&mut self, shard: ShardId, height: Height, query: Query, answer: Answer) {
        self.append_event(&Event::Read(ReadEvent { interval: None, shard, height, query, answer }));
    }

    pub fn merge(&mut self, other: Self) {
        self.chunks.extend(other.chunks);
    }

    /// Appends the events to `writer` and frees them.
    pub fn drain_to(&mut self, writer: &mut impl Write) -> io::Result<()> {
        self.chunks.drain(..).try_for_each(|chunk| write_frame(&chunk, writer))
    }

    fn append_outcome(
        &mut self,
        received_at: Micros,
        tag: RequestTag,
        header: &BlockHeader,
        (entry_index, entry): (u32, &Entry),
        is_conflict: bool,
    ) {
        let BlockHeader { shard, height, .. } = *header;
        if self.last_headers.get(&shard) != Some(header) {
            self.last_headers.insert(shard, header.clone());
            self.append_event(&Event::Header { shard, height, hash: header.compute_hash() });
        }
        self.append_event(&Event::Outcome(OutcomeEvent {
            received_at,
            shard,
            height,
            entry_index,
            key_hash: hash_key(&tag.key),
            claim: OutcomeClaim {
                entry_hash: shorten_digest(&hash_leaf(&encode(entry))),
                is_conflict,
                is_same_body: entry.digest == tag.digest,
                is_final: entry.status.is_final(),
            },
        }));
    }

    fn append_event(&mut self, event: &Event) {
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_BYTES => encode_into(event, chunk),
            full_chunk => {
                full_chunk.into_iter().for_each(Vec::shrink_to_fit);
                self.chunks.push(encode(event));
            }
        }
    }
}

/// Visits the events of `chunk`, up to the first that does not decode.
pub(crate) fn visit_events(mut chunk: &[u8], mut visit: impl FnMut(Event<'static>)) -> io::Result<()> {
    while !chunk.is_empty() {
        visit(Event::deserialize(&mut chunk)?);
    }
    Ok(())
}
