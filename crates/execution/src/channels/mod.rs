//! The exactly-once FIFO channels between shards. `docs/channels.md` explains the protocol.

mod message;
mod receive;
mod send;

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::{ChannelState, ShardId};

pub use self::message::{Message, parse_segment};
use crate::Executor;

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
#[derive(Default, BorshSerialize, BorshDeserialize)]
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
    /// The first such segment, or else `window_end`.
    pub gap_end: u64,
}

impl Executor {
    /// Returns zeros if `peer` is not in genesis.
    pub fn get_channel_progress(&self, peer: ShardId) -> ChannelProgress {
        let Some(channel) = self.shard_state.channels.get(peer.index()) else {
            return ChannelProgress::default();
        };
        let stored = channel.early_sequences.iter().zip(channel.received_count..);
        let consecutive_count = stored.take_while(|(sequence, expected)| *sequence == expected).count();
        ChannelProgress {
            sent_count: channel.get_sent_count(),
            acknowledged_count: channel.acknowledged_count,
            received_count: channel.received_count,
            next_missing: channel.received_count + consecutive_count as u64,
            window_end: channel.get_window_end(),
            has_gap: consecutive_count < channel.early_sequences.len(),
            gap_end: channel
                .early_sequences
                .iter()
                .nth(consecutive_count)
                .copied()
                .unwrap_or(channel.get_window_end()),
        }
    }

    /// Returns whether a per-block limit left segments to send or to execute.
    pub(crate) fn has_channel_work(&self) -> bool {
        let mut channels = self.shard_state.channels.iter();
        channels.any(|channel| channel.can_release_segment() || channel.has_executable_segment())
    }
}
