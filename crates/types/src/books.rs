//! What an audit reads from a shard.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BlockHeader, Value};

/// The value in some segments.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct SegmentValue {
    pub total: Value,
    /// The part of `total` in buckets that are between their owners.
    pub moving: Value,
}

impl SegmentValue {
    pub fn wrapping_add(self, other: Self) -> Self {
        Self { total: self.total.wrapping_add(other.total), moving: self.moving.wrapping_add(other.moving) }
    }
}

/// A shard's two channels with one peer.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ChannelBooks {
    /// The segments for the peer that it has acknowledged.
    pub acknowledged_count: u64,
    /// All segments for the peer so far.
    pub queued_count: u64,
    /// The segments from the peer that were executed.
    pub executed_count: u64,
    /// Those of the segments from `acknowledged_count` on. The segments that the peer cannot have received yet may share
    /// the last element.
    pub segment_values: Vec<SegmentValue>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ShardBooks {
    pub header: BlockHeader,
    /// Indexed by the peer shard.
    pub channels: Vec<ChannelBooks>,
}
