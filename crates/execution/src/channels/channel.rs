//! Both channels with one peer: segments, the hash chain, acknowledgements and the window of early segments.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_state::keys::RowKey;
use mojave_state::{RowStore, State};
use mojave_types::{ChannelState, Epoch, SegmentRun, ShardId, Value, extend_chain, hash_segment};

use super::message::{Message, append_message, parse_segment};

/// A block adds segments to one channel's chain until they reach this size.
const MAX_RELEASED_BYTES_PER_BLOCK: usize = 8 << 20;

/// The most unacknowledged segments in a channel's hash chain. It bounds a bundle's `later_digests` and the
/// receiver's early window. Further segments wait outside the chain.
pub const MAX_SEGMENTS_IN_FLIGHT: u64 = 1024;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct SentSegment {
    digest: Digest,
    previous_head: Digest,
    size_bytes: u32,
}

/// The replicated state of both channels with one peer. The segments themselves are rows.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    /// The segment being filled. It is empty between blocks.
    #[borsh(skip)]
    open_segment: Vec<u8>,
    /// The number of closed segments, in the chain or waiting for it.
    closed_count: u64,
    acknowledged_count: u64,
    /// The chain from `acknowledged_count` on.
    in_flight: VecDeque<SentSegment>,
    head: Digest,
    /// The size of the closed, unacknowledged segments.
    backlog_bytes: u64,
    received_count: u64,
    /// The sequence numbers of the stored segments that have not been executed.
    early_sequences: BTreeSet<u64>,
}

impl Channel {
    fn get_sent_count(&self) -> u64 {
        self.acknowledged_count + self.in_flight.len() as u64
    }

    pub fn get_state(&self, peer: ShardId) -> ChannelState {
        ChannelState {
            peer,
            sent_count: self.get_sent_count(),
            head: self.head,
            received_count: self.received_count,
        }
    }

    #[inline]
    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes + self.open_segment.len() as u64
    }

    pub fn get_closed_count(&self) -> u64 {
        self.closed_count
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.acknowledged_count
    }

    fn find_sent_segment(&self, sequence: u64) -> Option<&SentSegment> {
        self.in_flight.get(sequence.checked_sub(self.acknowledged_count)? as usize)
    }

    /// Returns the head of the chain before segment `sequence`, unless that is acknowledged or beyond the next to send.
    pub fn find_previous_head(&self, sequence: u64) -> Option<Digest> {
        let head = self.find_sent_segment(sequence).map(|segment| segment.previous_head);
        head.or((sequence == self.get_sent_count()).then_some(self.head))
    }

    /// Returns whether the early window has a segment from `peer` that differs from the one in `outgoing`, its end of the channel.
    pub fn has_other_early_segment(&self, rows: &RowStore, peer: ShardId, outgoing: &Self) -> bool {
        self.early_sequences.iter().any(|sequence| {
            let stored = rows.get_uncached(RowKey::for_early_segment(peer, *sequence));
            let segments = stored.zip(outgoing.find_sent_segment(*sequence));
            segments.is_some_and(|(stored, sent)| hash_segment(&stored) != sent.digest)
        })
    }

    fn can_release_segment(&self) -> bool {
        self.get_sent_count() < self.closed_count && (self.in_flight.len() as u64) < MAX_SEGMENTS_IN_FLIGHT
    }

    fn has_executable_segment(&self) -> bool {
        self.early_sequences.first() == Some(&self.received_count)
    }

    fn get_window_end(&self) -> u64 {
        self.received_count + MAX_SEGMENTS_IN_FLIGHT
    }

    /// Returns whether segment `sequence` from the peer is in the window and neither executed nor stored.
    pub fn needs_segment(&self, sequence: u64) -> bool {
        (self.received_count..self.get_window_end()).contains(&sequence)
            && !self.early_sequences.contains(&sequence)
    }

    /// Returns whether a per-block limit left segments to send or to execute.
    pub(super) fn has_work(&self) -> bool {
        self.can_release_segment() || self.has_executable_segment()
    }

    #[inline]
    pub(super) fn send_message(
        &mut self,
        state: &mut State,
        peer: ShardId,
        (epoch, limit_bytes): (Epoch, usize),
        message: &Message,
    ) {
        let offset = append_message(&mut self.open_segment, epoch, message);
        if self.open_segment.len() > limit_bytes {
            self.open_segment.truncate(offset);
            self.close_segment(state, peer);
            append_message(&mut self.open_segment, epoch, message);
        }
    }

    fn close_segment(&mut self, state: &mut State, peer: ShardId) {
        if self.open_segment.is_empty() {
            return;
        }
        let key = RowKey::for_segment(peer, self.closed_count);
        self.closed_count += 1;
        self.backlog_bytes += self.open_segment.len() as u64;
        state.write_unversioned_row(key, Some(self.open_segment.clone()));
        self.open_segment.clear();
    }

    /// Closes the block's segment, extends the chain as far as the limits allow, and returns what it added.
    pub(super) fn release_segments(&mut self, state: &mut State, peer: ShardId) -> Option<SegmentRun> {
        self.close_segment(state, peer);
        let mut run = SegmentRun {
            first_sequence: self.get_sent_count(),
            previous_head: self.head,
            ..Default::default()
        };
        let mut released_bytes = 0;
        while released_bytes < MAX_RELEASED_BYTES_PER_BLOCK && self.can_release_segment() {
            let segment = read_segment(&state.rows, peer, run.end_sequence());
            let (digest, size_bytes) = (hash_segment(&segment), segment.len() as u32);
            self.in_flight.push_back(SentSegment { digest, previous_head: self.head, size_bytes });
            self.head = extend_chain(&self.head, &digest);
            released_bytes += segment.len();
            run.segments.push(segment);
        }
        (!run.segments.is_empty()).then_some(run)
    }

    /// Deletes the segments to `peer` below `received_count`.
    pub(super) fn acknowledge_segments(&mut self, state: &mut State, peer: ShardId, received_count: u64) {
        while self.acknowledged_count < received_count
            && let Some(segment) = self.in_flight.pop_front()
        {
            state.write_unversioned_row(RowKey::for_segment(peer, self.acknowledged_count), None);
            self.acknowledged_count += 1;
            self.backlog_bytes -= u64::from(segment.size_bytes);
        }
    }

    /// Deletes every segment from and to `peer`, as if it had acknowledged all.
    pub(super) fn discard_segments(&mut self, state: &mut State, peer: ShardId) {
        let sent_keys =
            (self.acknowledged_count..self.closed_count).map(|sequence| RowKey::for_segment(peer, sequence));
        let early_keys =
            self.early_sequences.iter().map(|sequence| RowKey::for_early_segment(peer, *sequence));
        sent_keys.chain(early_keys).for_each(|key| state.write_unversioned_row(key, None));
        let Self { closed_count, head, received_count, .. } = *self;
        *self =
            Self { closed_count, acknowledged_count: closed_count, head, received_count, ..Self::default() };
    }

    pub(super) fn accept_segment(
        &mut self,
        state: &mut State,
        peer: ShardId,
        sequence: u64,
        segment: &[u8],
    ) -> bool {
        if !self.needs_segment(sequence) {
            return false;
        }
        if sequence != self.received_count {
            self.early_sequences.insert(sequence);
            state.write_unversioned_row(RowKey::for_early_segment(peer, sequence), Some(segment.to_vec()));
        }
        sequence == self.received_count
    }

    pub(super) fn take_early_segment(&mut self, state: &mut State, peer: ShardId) -> Option<Vec<u8>> {
        self.has_executable_segment().then(|| {
            self.early_sequences.pop_first();
            state.take_unversioned_row(RowKey::for_early_segment(peer, self.received_count))
        })
    }

    pub(super) fn finish_segment(&mut self) {
        self.received_count += 1;
    }

    pub fn get_progress(&self) -> ChannelProgress {
        let stored = self.early_sequences.iter().zip(self.received_count..);
        let consecutive_count = stored.take_while(|(sequence, expected)| *sequence == expected).count();
        ChannelProgress {
            sent_count: self.get_sent_count(),
            acknowledged_count: self.acknowledged_count,
            received_count: self.received_count,
            next_missing: self.received_count + consecutive_count as u64,
            window_end: self.get_window_end(),
            has_gap: consecutive_count < self.early_sequences.len(),
        }
    }

    /// See `Executor::list_early_ranges`.
    pub fn list_early_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for &sequence in self.early_sequences.range(self.get_progress().next_missing..) {
            match ranges.last_mut() {
                Some(range) if range.end == sequence => range.end += 1,
                _ => ranges.push(sequence..sequence + 1),
            }
        }
        ranges
    }

    /// See `Executor::get_segments`.
    pub fn get_segments(
        &self,
        rows: &RowStore,
        state: &ChannelState,
        first_sequence: u64,
        max_bytes: usize,
    ) -> Option<SegmentRun> {
        if !(self.acknowledged_count..=self.get_sent_count()).contains(&state.sent_count) {
            return None;
        }
        let first_sequence = first_sequence.clamp(self.acknowledged_count, state.sent_count);
        let [start, end] =
            [first_sequence, state.sent_count].map(|count| (count - self.acknowledged_count) as usize);
        let previous_head = self.in_flight.get(start).map_or(self.head, |segment| segment.previous_head);
        let mut run = SegmentRun { first_sequence, previous_head, ..SegmentRun::default() };
        let mut total_bytes = 0;
        for segment in self.in_flight.range(start..end) {
            total_bytes += segment.size_bytes as usize;
            if run.segments.is_empty() || total_bytes <= max_bytes {
                // A segment is absent only in an attempt that has missed it, whose result is discarded.
                let segment = rows.get_uncached(RowKey::for_segment(state.peer, run.end_sequence()));
                run.segments.push(segment.unwrap_or_default());
            } else {
                run.later_digests.push(segment.digest);
            }
        }
        Some(run)
    }
}

fn read_segment(rows: &RowStore, destination: ShardId, sequence: u64) -> Vec<u8> {
    let row = rows.get_uncached(RowKey::for_segment(destination, sequence));
    row.expect("a segment is stored until it is acknowledged")
}

/// Returns the value and the number of messages in the stored segments `sequences` for `destination`.
pub fn sum_segment_values(rows: &RowStore, destination: ShardId, sequences: Range<u64>) -> (Value, u32) {
    // It continues after an absent segment, so that one attempt records all of its cache misses.
    let segments =
        sequences.filter_map(|sequence| rows.get_uncached(RowKey::for_segment(destination, sequence)));
    segments.fold((Value::default(), 0), |totals, segment| {
        let (_, messages) = parse_segment(&segment);
        messages.fold(totals, |(sum, count), message| (sum.wrapping_add(message.get_value()), count + 1))
    })
}

/// What a relayer needs to know about both channels with one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChannelProgress {
    pub sent_count: u64,
    pub acknowledged_count: u64,
    pub received_count: u64,
    /// The first segment from the peer that is neither executed nor in the early window.
    pub next_missing: u64,
    /// Segments from this sequence number on are dropped.
    pub window_end: u64,
    /// The early window holds a segment after `next_missing`.
    pub has_gap: bool,
}
