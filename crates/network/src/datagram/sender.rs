//! The sending half of a path: the queued frames, and the blocks that the peer has not acknowledged.

use std::collections::VecDeque;

use borsh::BorshSerialize;

use super::block::{Coder, Layout, MAX_DATA_COUNT, Protection};
use super::format::{BlockHeader, MissingBlock, StreamMessage, split_block};
use crate::buffer::ByteQueue;
use crate::framing::{LENGTH_BYTES, append_frame};

/// The urgent frames of one block. Further ones wait in the stream.
const MAX_URGENT_BYTES: usize = 4 << 10;
/// No block has to be smaller.
const MIN_BLOCK_LIMIT_BYTES: usize = 2 * MAX_URGENT_BYTES;
/// A path fails when a block is still missing after this many repairs, which also bounds what a peer can request.
const MAX_REPAIR_COUNT: u8 = 10;
/// With its header, a segment is below every limit on a frame.
const MAX_SEGMENT_BYTES: usize = 32 << 10;

pub(super) struct SentBlock {
    pub sequence: u64,
    pub layout: Layout,
    /// All of them, in order.
    pub fragments: Vec<u8>,
    /// The indexes of the fragments to send next.
    pub unsent_bits: u64,
    /// The number of the packet after its newest.
    pub end_number: u64,
    pub repair_count: u8,
}

#[derive(Default)]
pub(super) struct Sender {
    /// `Offer::window_bytes` of the peer.
    pub window_bytes: usize,
    /// The stream after the newest block, and its offset.
    unsent: ByteQueue,
    unsent_offset: u64,
    /// The stream before `unsent_offset` that `queue_segments` has sent over TCP, and that the peer may lack.
    unacknowledged_segments: ByteQueue,
    /// Whole frames that pass `unsent`.
    urgent_frames: Vec<u8>,
    /// With consecutive sequence numbers.
    blocks: VecDeque<SentBlock>,
    pub end_sequence: u64,
    unacknowledged_bytes: usize,
    /// The sequence numbers of the blocks to repair.
    repairs: VecDeque<u64>,
}

impl Sender {
    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.unsent.len() + self.unacknowledged_bytes
    }

    pub fn count_segment_bytes(&self) -> usize {
        self.unacknowledged_segments.len()
    }

    pub fn has_urgent_frames(&self) -> bool {
        !self.urgent_frames.is_empty()
    }

    /// Returns whether there is a repair, or stream bytes for which the peer has room.
    pub fn has_backlog(&self) -> bool {
        !self.repairs.is_empty() || (!self.unsent.is_empty() && self.unacknowledged_bytes < self.window_bytes)
    }

    pub fn queue_frame(&mut self, frame: &[u8], is_urgent: bool) {
        if is_urgent
            && self.urgent_frames.len() + LENGTH_BYTES + frame.len() <= MAX_URGENT_BYTES
            && self.unacknowledged_bytes < self.window_bytes + self.window_bytes / 8
        {
            return append_frame(&mut self.urgent_frames, frame);
        }
        self.unsent.append(&(frame.len() as u32).to_le_bytes());
        self.unsent.append(frame);
    }

    /// Advances the stream past a frame that takes TCP while the path is closed.
    pub fn skip_frame(&mut self, frame_bytes: usize) {
        self.unsent_offset += (LENGTH_BYTES + frame_bytes) as u64;
    }

    /// Appends `frame` to `messages`, for TCP. Unlike a whole frame, a segment has an offset, so the peer drops what
    /// `requeue_segments` repeats. The sender must have no blocks and no unsent bytes.
    pub fn queue_segments(&mut self, frame: &[u8], messages: &mut Vec<StreamMessage>) {
        let start = self.unacknowledged_segments.len();
        self.unacknowledged_segments.append(&(frame.len() as u32).to_le_bytes());
        self.unacknowledged_segments.append(frame);
        for bytes in self.unacknowledged_segments[start..].chunks(MAX_SEGMENT_BYTES) {
            let (offset, next_sequence) = (self.unsent_offset, self.end_sequence);
            messages.push(StreamMessage::Segment { offset, next_sequence, bytes: bytes.to_vec() });
            self.unsent_offset += bytes.len() as u64;
        }
    }

    /// Keeps only the last `max_bytes` of the segments, because TCP has delivered the others.
    pub fn trim_segments(&mut self, max_bytes: usize) {
        self.unacknowledged_segments.consume(self.unacknowledged_segments.len().saturating_sub(max_bytes));
    }

    /// Starts the next block at the oldest byte that TCP may not deliver, since the peer releases none after a gap.
    pub fn requeue_segments(&mut self) {
        self.unsent = std::mem::take(&mut self.unacknowledged_segments);
        self.unsent_offset -= self.unsent.len() as u64;
    }

    /// Returns a new block with the urgent frames and about `max_stream_bytes` of the stream at most.
    pub fn build_block(
        &mut self,
        max_stream_bytes: usize,
        max_fragment_bytes: usize,
        protection: Protection,
        coder: &mut Coder,
    ) -> &mut SentBlock {
        let header =
            BlockHeader { stream_offset: self.unsent_offset, urgent_bytes: self.urgent_frames.len() as u16 };
        let mut fragments = Vec::with_capacity(512);
        header.serialize(&mut fragments).expect("a vector takes any bytes");
        fragments.append(&mut self.urgent_frames);
        if max_stream_bytes > 0 && !self.unsent.is_empty() && self.unacknowledged_bytes < self.window_bytes {
            let max_block_bytes = max_stream_bytes.min(self.window_bytes / 16).max(MIN_BLOCK_LIMIT_BYTES);
            let free_bytes = max_block_bytes.min(MAX_DATA_COUNT * max_fragment_bytes) - fragments.len();
            // Blocks of equal size need the least parity.
            let byte_count = self.unsent.len().div_ceil(self.unsent.len().div_ceil(free_bytes));
            fragments.extend_from_slice(&self.unsent[..byte_count]);
            self.unsent.consume(byte_count);
            self.unsent_offset += byte_count as u64;
        }
        let layout = Layout::plan(fragments.len(), max_fragment_bytes, protection);
        coder.append_parity(layout, &mut fragments);
        let (sequence, unsent_bits) = (self.end_sequence, (1 << layout.count_fragments()) - 1);
        self.end_sequence += 1;
        self.unacknowledged_bytes += layout.get_cost_bytes();
        self.blocks.push_back_mut(SentBlock {
            sequence,
            layout,
            fragments,
            unsent_bits,
            end_number: 0,
            repair_count: 0,
        })
    }

    fn find_index(&self, sequence: u64) -> Option<usize> {
        let index = sequence.checked_sub(self.blocks.front()?.sequence)?;
        (sequence < self.end_sequence).then_some(index as usize)
    }

    pub fn take_repair(&mut self) -> Option<&mut SentBlock> {
        let index = self.repairs.pop_front().and_then(|sequence| self.find_index(sequence))?;
        self.blocks.get_mut(index)
    }

    /// Drops the blocks before `next_sequence`, and returns whether there were any.
    pub fn acknowledge_blocks(&mut self, next_sequence: u64) -> bool {
        let previous_count = self.blocks.len();
        while let Some(block) = self.blocks.pop_front_if(|block| block.sequence < next_sequence) {
            self.unacknowledged_bytes -= block.layout.get_cost_bytes();
        }
        self.repairs.retain(|sequence| *sequence >= next_sequence);
        self.blocks.len() < previous_count
    }

    /// Queues the data fragments that the peer lacks, unless some of the block's packets were still in flight when it
    /// had seen those before `end_number`. Returns false if the path has failed.
    pub fn request_repair(&mut self, missing: MissingBlock, end_number: u64) -> bool {
        let Some(block) = self.find_index(missing.sequence).and_then(|index| self.blocks.get_mut(index))
        else {
            return true;
        };
        let missing_bits = block.layout.get_data_bits() & !missing.received_bits;
        if block.unsent_bits == 0 && block.end_number <= end_number && missing_bits != 0 {
            block.unsent_bits = missing_bits;
            block.repair_count += 1;
            self.repairs.push_back(missing.sequence);
        }
        block.repair_count <= MAX_REPAIR_COUNT
    }

    /// Empties the sender, and appends the stream bytes that the peer may lack to `messages`. Urgent frames are dropped.
    pub fn abandon_blocks(&mut self, messages: &mut Vec<StreamMessage>) {
        let end_offset = self.unsent_offset + self.unsent.len() as u64;
        let (mut offset, mut stream) = (self.unsent_offset, Vec::new());
        for block in &self.blocks {
            let parts = split_block(&block.fragments[..block.layout.get_block_bytes()]);
            let (block_offset, _, bytes) = parts.expect("build_block wrote the header");
            offset = offset.min(block_offset);
            stream.extend_from_slice(bytes);
        }
        stream.extend_from_slice(&self.unsent);
        let next_sequence = self.end_sequence;
        // The empty one is for blocks that have only urgent frames.
        for bytes in stream.chunks(MAX_SEGMENT_BYTES).chain((!self.blocks.is_empty()).then_some(&[][..])) {
            messages.push(StreamMessage::Segment { offset, next_sequence, bytes: bytes.to_vec() });
            offset += bytes.len() as u64;
        }
        *self = Self {
            window_bytes: self.window_bytes,
            unsent_offset: end_offset,
            unacknowledged_segments: std::mem::take(&mut self.unacknowledged_segments),
            end_sequence: next_sequence,
            ..Self::default()
        };
    }
}
