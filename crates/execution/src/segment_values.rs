//! The value in each segment that is unacknowledged at a readable height.
//!
//! An acknowledgement deletes a segment within a round trip, so an audit cannot read it in time. These values follow from
//! the stored segments, and are not part of the state.

use std::collections::VecDeque;
use std::ops::Range;

use mojave_state::RowStore;
use mojave_state::keys::RowKey;
use mojave_types::{SegmentValue, ShardId, Value};

use crate::channels::{MAX_SEGMENTS_IN_FLIGHT, Message, parse_segment};

/// Those of the channel to one peer.
#[derive(Default)]
pub struct SegmentValues {
    first_sequence: u64,
    values: VecDeque<SegmentValue>,
}

fn sum_segment(segment: &[u8]) -> SegmentValue {
    let get_value = |message: Message| {
        let total = message.get_value();
        SegmentValue {
            total,
            moving: if matches!(message, Message::Handoff { .. }) { total } else { Value::default() },
        }
    };
    parse_segment(segment).1.map(get_value).fold(SegmentValue::default(), SegmentValue::wrapping_add)
}

impl SegmentValues {
    /// Adds those of the stored segments `sequences` for `peer` that it lacks.
    pub fn add_segments(&mut self, rows: &RowStore, peer: ShardId, sequences: Range<u64>) {
        if self.values.is_empty() {
            self.first_sequence = sequences.start;
        }
        let segments = (self.first_sequence + self.values.len() as u64..sequences.end)
            .map(|sequence| rows.get_uncached(RowKey::for_segment(peer, sequence)));
        self.values.extend(segments.map(|segment| segment.as_deref().map(sum_segment).unwrap_or_default()));
    }

    pub fn remove_before(&mut self, sequence: u64) {
        while self.first_sequence < sequence && self.values.pop_front().is_some() {
            self.first_sequence += 1;
        }
    }

    /// Returns `ChannelBooks::segment_values` for the unacknowledged `sequences`.
    pub fn list_values(&self, sequences: Range<u64>) -> Vec<SegmentValue> {
        let skipped_count = sequences.start.saturating_sub(self.first_sequence) as usize;
        let mut values = self.values.iter().copied().skip(skipped_count).take(sequences.count());
        let mut listed = Vec::from_iter(values.by_ref().take(MAX_SEGMENTS_IN_FLIGHT as usize));
        listed.extend(values.reduce(SegmentValue::wrapping_add));
        listed
    }
}
