//! The receiving half of a path: it assembles blocks, and merges them with the TCP connection into one stream.

use std::collections::BTreeMap;
use std::ops::Range;

use super::block::{Coder, Layout, MIN_BLOCK_COST_BYTES};
use super::format::{FragmentHeader, MAX_MISSING_BLOCKS, MissingBlock, split_block};
use crate::buffer::ByteQueue;
use crate::error::ConnectionError;
use crate::framing::{LENGTH_BYTES, decode_frames};

/// What restoring a block counts against a read limit, since it takes as long as handling this many bytes.
const RESTORE_COST_BYTES: usize = 32 << 10;
/// A peer must send this many bytes of fragments per restored block, which any loss below 6% satisfies. Otherwise the
/// parity is dropped and the block is repaired, so that a few tiny packets cannot each cost a restoration.
const BYTES_PER_RESTORATION: usize = 8 << 10;
const MAX_RESTORATION_CREDIT_BYTES: usize = 16 * BYTES_PER_RESTORATION;
/// A report lists the missing blocks among this many. A window may have 32,768, and any packet can ask for a report.
const MAX_SCANNED_BLOCKS: u64 = 512;

struct Assembly {
    layout: Layout,
    /// All fragments, in order.
    fragments: Vec<u8>,
    received_bits: u64,
}

impl Assembly {
    fn is_complete(&self) -> bool {
        self.received_bits.count_ones() as usize >= self.layout.get_data_count()
    }

    fn has_all_data(&self) -> bool {
        !self.received_bits & self.layout.get_data_bits() == 0
    }

    /// Returns the bytes of a complete block.
    fn restore_block(&mut self, coder: &mut Coder) -> &[u8] {
        if !self.has_all_data() {
            coder.restore_data(self.layout, &mut self.fragments, self.received_bits);
            self.received_bits |= self.layout.get_data_bits();
        }
        &self.fragments[..self.layout.get_block_bytes()]
    }
}

#[derive(Default)]
pub(super) struct Receiver {
    /// Twice the offered window, which the sender exceeds by urgent frames and its last block.
    max_assembly_bytes: usize,
    assemblies: BTreeMap<u64, Assembly>,
    assembly_bytes: usize,
    restoration_credit_bytes: usize,
    /// The blocks before it are delivered or abandoned.
    pub next_sequence: u64,
    /// The peer has sent all fragments of the blocks before it.
    end_sequence: u64,
    /// The start of an incomplete frame.
    stream: ByteQueue,
    /// The offset of the next byte of the stream.
    end_offset: u64,
}

impl Receiver {
    pub fn new(window_bytes: usize) -> Self {
        Self {
            max_assembly_bytes: 2 * window_bytes,
            restoration_credit_bytes: MAX_RESTORATION_CREDIT_BYTES,
            ..Self::default()
        }
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.assembly_bytes + self.stream.len()
    }

    fn get_sequence_limit(&self) -> u64 {
        self.next_sequence.saturating_add((self.max_assembly_bytes / MIN_BLOCK_COST_BYTES) as u64)
    }

    /// Returns whether `fragment` completes its block, which happens once.
    pub fn add_fragment(&mut self, header: FragmentHeader, fragment: &[u8]) -> bool {
        let FragmentHeader { sequence, layout, .. } = header;
        if !layout.is_valid()
            || usize::from(header.index) >= layout.count_fragments()
            || fragment.len() != layout.get_fragment_bytes()
            || !(self.next_sequence..self.get_sequence_limit()).contains(&sequence)
        {
            return false;
        }
        let has_room = self.assembly_bytes + layout.get_cost_bytes() <= self.max_assembly_bytes;
        if !has_room && !self.assemblies.contains_key(&sequence) {
            return false;
        }
        let assembly = self.assemblies.entry(sequence).or_insert_with(|| {
            self.assembly_bytes += layout.get_cost_bytes();
            Assembly {
                layout,
                fragments: vec![0; layout.count_fragments() * fragment.len()],
                received_bits: 0,
            }
        });
        if assembly.layout != layout || assembly.is_complete() {
            return false;
        }
        // The parity of a single fragment is a copy.
        let index = if layout.get_data_count() == 1 { 0 } else { header.index.into() };
        assembly.fragments[index * fragment.len()..][..fragment.len()].copy_from_slice(fragment);
        assembly.received_bits |= 1 << index;
        self.restoration_credit_bytes =
            MAX_RESTORATION_CREDIT_BYTES.min(self.restoration_credit_bytes + fragment.len());
        if assembly.is_complete() && !assembly.has_all_data() {
            match self.restoration_credit_bytes.checked_sub(BYTES_PER_RESTORATION) {
                Some(credit_bytes) => self.restoration_credit_bytes = credit_bytes,
                None => assembly.received_bits &= layout.get_data_bits(),
            }
        }
        assembly.is_complete()
    }

    /// Returns the urgent frames of the block that `add_fragment` has just completed.
    pub fn get_urgent_frames(&mut self, sequence: u64, coder: &mut Coder) -> Option<&[u8]> {
        Some(split_block(self.assemblies.get_mut(&sequence)?.restore_block(coder))?.1)
    }

    fn list_missing_in(&self, sequences: Range<u64>) -> impl Iterator<Item = MissingBlock> {
        (sequences.start.max(self.next_sequence)..sequences.end.min(self.end_sequence)).filter_map(
            |sequence| {
                let assembly = self.assemblies.get(&sequence);
                let received_bits = assembly.map_or(0, |assembly| assembly.received_bits);
                assembly
                    .is_none_or(|assembly| !assembly.is_complete())
                    .then_some(MissingBlock { sequence, received_bits })
            },
        )
    }

    pub fn list_missing_blocks(&self) -> Vec<MissingBlock> {
        self.list_missing_in(0..self.next_sequence.saturating_add(MAX_SCANNED_BLOCKS))
            .take(MAX_MISSING_BLOCKS)
            .collect()
    }

    /// Records that the peer has sent the blocks before `end_sequence`. Returns whether a further one is missing.
    pub fn advance_end_sequence(&mut self, end_sequence: u64) -> bool {
        let previous_end = self.end_sequence;
        self.end_sequence = previous_end.max(end_sequence.min(self.get_sequence_limit()));
        self.list_missing_in(previous_end..u64::MAX).next().is_some()
    }

    /// Advances the stream past a frame that has arrived whole over TCP.
    pub fn skip_frame(&mut self, frame_bytes: usize) {
        self.end_offset += (LENGTH_BYTES + frame_bytes) as u64;
    }

    fn remove_blocks(&mut self, next_sequence: u64) {
        self.next_sequence = self.next_sequence.max(next_sequence);
        while let Some(entry) = self.assemblies.first_entry().filter(|entry| *entry.key() < next_sequence) {
            self.assembly_bytes -= entry.remove().layout.get_cost_bytes();
        }
    }

    /// Applies `StreamMessage::Segment`.
    pub fn add_segment(
        &mut self,
        offset: u64,
        next_sequence: u64,
        bytes: &[u8],
    ) -> Result<(), ConnectionError> {
        self.remove_blocks(next_sequence);
        let is_contiguous = append_new_bytes(&mut self.stream, &mut self.end_offset, offset, bytes);
        is_contiguous.then_some(()).ok_or(ConnectionError::MalformedPathMessage)
    }

    /// Moves the blocks that are next in the stream into it, until their cost reaches `max_bytes`. Returns that cost.
    pub fn release_blocks(&mut self, max_bytes: usize, coder: &mut Coder) -> Result<usize, ConnectionError> {
        let mut cost_bytes = 0;
        while cost_bytes < max_bytes
            && let Some(assembly) =
                self.assemblies.get_mut(&self.next_sequence).filter(|next| next.is_complete())
        {
            cost_bytes += if assembly.has_all_data() { 0 } else { RESTORE_COST_BYTES };
            let block = assembly.restore_block(coder);
            let (offset, _, bytes) = split_block(block).ok_or(ConnectionError::MalformedPathMessage)?;
            if !append_new_bytes(&mut self.stream, &mut self.end_offset, offset, bytes) {
                break;
            }
            cost_bytes += block.len();
            self.remove_blocks(self.next_sequence + 1);
        }
        Ok(cost_bytes)
    }

    pub fn deliver_frames(
        &mut self,
        max_frame_bytes: usize,
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Result<(), ConnectionError> {
        let byte_count = decode_frames(&self.stream, max_frame_bytes, deliver)?;
        self.stream.consume(byte_count);
        Ok(())
    }
}

/// Appends the part of `bytes`, which start at `offset`, that follows `end_offset`. Returns false if there is a gap.
fn append_new_bytes(stream: &mut ByteQueue, end_offset: &mut u64, offset: u64, bytes: &[u8]) -> bool {
    let Some(known_bytes) = end_offset.checked_sub(offset) else { return false };
    let new_bytes = bytes.get(known_bytes as usize..).unwrap_or_default();
    stream.append(new_bytes);
    *end_offset += new_bytes.len() as u64;
    true
}

#[cfg(test)]
mod tests {
    use super::super::block::Protection;
    use super::*;

    const WINDOW_BYTES: usize = 4 << 20;

    fn add_fragment(receiver: &mut Receiver, sequence: u64, layout: Layout, index: u8) -> bool {
        let header = FragmentHeader { sequence, layout, index, needs_report: false };
        let is_complete = receiver.add_fragment(header, &vec![0; layout.get_fragment_bytes()]);
        receiver.advance_end_sequence(sequence + 1);
        is_complete
    }

    #[test]
    fn tiny_blocks_that_each_lack_a_fragment_are_repaired_instead_of_restored() {
        let (mut receiver, mut coder) = (Receiver::new(WINDOW_BYTES), Coder::default());
        let (layout, mut restored_count) = (Layout::plan(12, 6, Protection::Normal), 0);
        for sequence in 0..1000 {
            add_fragment(&mut receiver, sequence, layout, 2);
            if add_fragment(&mut receiver, sequence, layout, 1) {
                receiver.get_urgent_frames(sequence, &mut coder).unwrap();
                restored_count += 1;
            }
        }
        assert!(restored_count <= 20, "12 kB of fragments have {restored_count} blocks restored");
        let missing = receiver.list_missing_blocks()[0];
        assert_eq!(missing.received_bits, 0b10);
        assert!(add_fragment(&mut receiver, missing.sequence, layout, 0));
    }

    #[test]
    fn report_scans_a_bounded_number_of_blocks() {
        let (mut receiver, layout) = (Receiver::new(WINDOW_BYTES), Layout::plan(10, 10, Protection::None));
        (1..30_000).for_each(|sequence| assert!(add_fragment(&mut receiver, sequence, layout, 0)));
        receiver.advance_end_sequence(30_001);
        let list_sequences = |receiver: &Receiver| -> Vec<u64> {
            receiver.list_missing_blocks().iter().map(|missing| missing.sequence).collect()
        };
        assert_eq!(list_sequences(&receiver), [0]);
        add_fragment(&mut receiver, 0, layout, 0);
        receiver.release_blocks(usize::MAX, &mut Coder::default()).unwrap();
        assert_eq!(list_sequences(&receiver), [30_000]);
    }
}
