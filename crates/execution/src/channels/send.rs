//! The sending side: segments, the hash chain, acknowledgements and congestion.

use mojave_types::{
    AccountId, ChannelState, MAX_SEGMENT_BYTES, SegmentRun, ShardId, extend_chain, hash_segment,
};

use super::message::append_message;
use super::{Message, SentSegment};
use crate::Executor;
use crate::state::keys::RowKey;

/// A block adds segments to one channel's chain until they reach this size.
const MAX_RELEASED_BYTES_PER_BLOCK: usize = 8 << 20;

impl Executor {
    /// Queues `message` for `destination`, which may be this shard unless it is a receipt.
    #[inline]
    pub(crate) fn send_message(&mut self, destination: ShardId, message: Message) {
        if destination == self.shard {
            self.local_messages.push_back(message);
            return;
        }
        let epoch = self.shard_state.header.epoch;
        let segment = &mut self.shard_state.channels[destination.index()].open_segment;
        let offset = append_message(segment, epoch, &message);
        if segment.len() > MAX_SEGMENT_BYTES {
            segment.truncate(offset);
            self.close_segment(destination);
            append_message(&mut self.shard_state.channels[destination.index()].open_segment, epoch, &message);
        }
    }

    fn close_segment(&mut self, destination: ShardId) {
        let channel = &mut self.shard_state.channels[destination.index()];
        if channel.open_segment.is_empty() {
            return;
        }
        let key = RowKey::for_segment(destination, channel.closed_count);
        channel.closed_count += 1;
        channel.backlog_bytes += channel.open_segment.len() as u64;
        self.state.write_unversioned_row(key, Some(channel.open_segment.clone()));
        channel.open_segment.clear();
    }

    fn read_segment(&self, destination: ShardId, sequence: u64) -> Vec<u8> {
        let row = self.state.get_unversioned_row(RowKey::for_segment(destination, sequence));
        row.expect("a segment is stored until it is acknowledged")
    }

    /// Closes the block's segments, extends the chains as far as the limits allow, and returns what it added.
    pub(crate) fn release_segments(&mut self) -> Vec<(ShardId, SegmentRun)> {
        let mut runs = Vec::new();
        for destination in self.network.shards() {
            self.close_segment(destination);
            if self.shard_state.channels[destination.index()].can_release_segment() {
                runs.push((destination, self.extend_channel_chain(destination)));
            }
        }
        runs
    }

    fn extend_channel_chain(&mut self, destination: ShardId) -> SegmentRun {
        let channel = &self.shard_state.channels[destination.index()];
        let mut run = SegmentRun {
            first_sequence: channel.get_sent_count(),
            previous_head: channel.head,
            ..Default::default()
        };
        let mut released_bytes = 0;
        while released_bytes < MAX_RELEASED_BYTES_PER_BLOCK
            && self.shard_state.channels[destination.index()].can_release_segment()
        {
            let segment = self.read_segment(destination, run.end_sequence());
            let digest = hash_segment(&segment);
            let channel = &mut self.shard_state.channels[destination.index()];
            let size_bytes = segment.len() as u32;
            channel.in_flight.push_back(SentSegment { digest, previous_head: channel.head, size_bytes });
            channel.head = extend_chain(&channel.head, &digest);
            released_bytes += segment.len();
            run.segments.push(segment);
        }
        run
    }

    /// Deletes the segments to `peer` below `received_count`.
    pub(super) fn acknowledge_segments(&mut self, peer: ShardId, received_count: u64) {
        let channel = &mut self.shard_state.channels[peer.index()];
        while channel.acknowledged_count < received_count
            && let Some(segment) = channel.in_flight.pop_front()
        {
            self.state.write_unversioned_row(RowKey::for_segment(peer, channel.acknowledged_count), None);
            channel.acknowledged_count += 1;
            channel.backlog_bytes -= u64::from(segment.size_bytes);
        }
    }

    /// Returns whether a receipt for `account` needs a channel that is over its backlog limit.
    #[inline]
    pub(crate) fn is_congested(&self, account: AccountId) -> bool {
        let channel = &self.shard_state.channels[self.get_owner(account.bucket()).index()];
        channel.get_backlog_bytes() > self.get_parameters().max_channel_backlog_bytes
    }

    /// Returns the unacknowledged segments from `first_sequence` that `state`, this shard's view at any height,
    /// proves: as many as fit in `max_bytes`, but at least one if there is one. Returns `None` if segments after
    /// `state` are acknowledged already, or if `state` is newer than the executed height.
    pub fn get_segments(
        &mut self,
        state: &ChannelState,
        first_sequence: u64,
        max_bytes: usize,
    ) -> Option<SegmentRun> {
        let channel = self.shard_state.channels.get(state.peer.index())?;
        if !(channel.acknowledged_count..=channel.get_sent_count()).contains(&state.sent_count) {
            return None;
        }
        let first_sequence = first_sequence.clamp(channel.acknowledged_count, state.sent_count);
        let [start, end] =
            [first_sequence, state.sent_count].map(|count| (count - channel.acknowledged_count) as usize);
        let previous_head =
            channel.in_flight.get(start).map_or(channel.head, |segment| segment.previous_head);
        let mut run = SegmentRun { first_sequence, previous_head, ..SegmentRun::default() };
        let mut total_bytes = 0;
        for segment in channel.in_flight.range(start..end) {
            total_bytes += segment.size_bytes as usize;
            if run.segments.is_empty() || total_bytes <= max_bytes {
                run.segments.push(self.read_segment(state.peer, run.end_sequence()));
            } else {
                run.later_digests.push(segment.digest);
            }
        }
        Some(run)
    }
}
