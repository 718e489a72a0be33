//! What clients sent and received, with times.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, hash_parts};
use mojave_types::{
    Answer, BlockHeader, Entry, Height, Micros, Query, RequestKey, ShardId, SignedRequest, encode,
    encode_into,
};

use crate::frames::{drain_frames, load_frames};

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

pub(crate) fn hash_entry(encoded_entry: &[u8]) -> u64 {
    shorten_digest(&hash_parts(&[encoded_entry]))
}

/// An entry that a client accepted as the answer to one request body.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OutcomeEvent {
    pub received_at: Micros,
    pub key: RequestKey,
    pub short_digest: u64,
    pub is_conflict: bool,
    pub shard: ShardId,
    pub height: Height,
    pub entry_index: u32,
    pub entry_hash: u64,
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
pub(crate) enum Event {
    Request { sent_at: Micros, request: SignedRequest },
    Outcome(OutcomeEvent),
    Header { shard: ShardId, height: Height, hash: Digest },
    Read(ReadEvent),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EventAddress {
    pub chunk: u32,
    pub offset: u32,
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
        self.append_event(&Event::Request { sent_at, request: request.clone() });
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
        drain_frames(&mut self.chunks, writer)
    }

    /// Adds everything that [`Self::drain_to`] wrote.
    pub fn load(&mut self, reader: impl Read) -> io::Result<()> {
        load_frames(&mut self.chunks, reader)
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
            key: tag.key,
            short_digest: shorten_digest(&tag.digest),
            is_conflict,
            shard,
            height,
            entry_index,
            entry_hash: hash_entry(&encode(entry)),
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

    /// Visits the events of one chunk, up to the first that does not decode.
    pub(crate) fn visit_chunk(
        &self,
        chunk: u32,
        mut visit: impl FnMut(EventAddress, Event),
    ) -> io::Result<()> {
        let bytes = &self.chunks[chunk as usize];
        let mut rest = bytes.as_slice();
        while !rest.is_empty() {
            let address = EventAddress { chunk, offset: (bytes.len() - rest.len()) as u32 };
            visit(address, Event::deserialize(&mut rest)?);
        }
        Ok(())
    }

    /// `address` comes from [`Self::visit_chunk`].
    pub(crate) fn get_event(&self, address: EventAddress) -> Event {
        Event::deserialize(&mut &self.chunks[address.chunk as usize][address.offset as usize..])
            .expect("the event decoded when its address was taken")
    }
}
