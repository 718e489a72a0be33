//! The FIFO channel between each ordered pair of shards.
//!
//! The messages that one block sends to one shard form one or more numbered *segments*. A hash chain links a
//! channel's segments, and every header commits to its head, so the newest certificate proves all of them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, MerklePath, hash_bulk, hash_leaf, hash_parts};
use serde::{Deserialize, Serialize};

use crate::{Certificate, ProofError, ShardId, encode};

/// The most segment bytes in one bundle.
pub const MAX_BUNDLE_SEGMENT_BYTES: usize = 256 << 10;

/// One shard's view of its two channels with `peer`. It is a leaf of `BlockHeader::channels_root`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ChannelState {
    pub peer: ShardId,
    /// The number of segments sent to `peer`. Segments are numbered from 0.
    pub sent_count: u64,
    /// The head of the hash chain over the sent segments. It starts at zero.
    pub head: Digest,
    /// The number of segments from `peer` that were executed. It is the acknowledgement.
    pub received_count: u64,
}

/// Returns the digest of an encoded segment. Only `mojave-execution` interprets the bytes.
pub fn hash_segment(segment: &[u8]) -> Digest {
    hash_bulk(segment)
}

/// Returns the head of a chain after appending the segment with `segment_digest`.
pub fn extend_chain(head: &Digest, segment_digest: &Digest) -> Digest {
    hash_parts(&[&head.0, &segment_digest.0])
}

/// Consecutive segments of one channel, and the hashes that connect them to the channel's head.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentRun {
    pub first_sequence: u64,
    /// The head before segment `first_sequence`.
    pub previous_head: Digest,
    pub segments: Vec<Vec<u8>>,
    /// The digests of all segments after `segments`, up to the head.
    pub later_digests: Vec<Digest>,
}

impl SegmentRun {
    /// Returns the sequence number after the last included segment.
    pub fn end_sequence(&self) -> u64 {
        self.first_sequence.saturating_add(self.segments.len() as u64)
    }

    /// Removes the segments outside `sequences`. The run still leads to the same head.
    pub fn retain_segments(&mut self, sequences: Range<u64>) {
        let get_index = |sequence: u64| {
            sequence.saturating_sub(self.first_sequence).min(self.segments.len() as u64) as usize
        };
        let (start, end) = (get_index(sequences.start), get_index(sequences.end.max(sequences.start)));
        self.later_digests.splice(..0, self.segments.drain(end..).map(|segment| hash_segment(&segment)));
        for segment in self.segments.drain(..start) {
            self.previous_head = extend_chain(&self.previous_head, &hash_segment(&segment));
        }
        self.first_sequence = self.first_sequence.saturating_add(start as u64);
    }
}

/// What a relayer proposes on the destination shard. Without segments it is only an acknowledgement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// A certificate of the source shard.
    pub certificate: Certificate,
    pub state: ChannelState,
    pub path: MerklePath,
    pub run: SegmentRun,
}

impl Bundle {
    pub fn source(&self) -> ShardId {
        self.certificate.header.shard
    }

    /// Checks that the certificate's header sends the segments to `destination`. The caller verifies the
    /// certificate.
    pub fn verify_contents(&self, destination: ShardId) -> Result<(), ProofError> {
        let run = &self.run;
        let digests =
            run.segments.iter().map(|segment| hash_segment(segment)).chain(run.later_digests.iter().copied());
        let is_valid = self.state.peer == destination
            && self.source() != destination
            && run.end_sequence().checked_add(run.later_digests.len() as u64) == Some(self.state.sent_count)
            && digests.fold(run.previous_head, |head, digest| extend_chain(&head, &digest))
                == self.state.head
            && self.path.verify(hash_leaf(&encode(&self.state)), &self.certificate.header.channels_root);
        is_valid.then_some(()).ok_or(ProofError::WrongContents)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_head(run: &SegmentRun) -> Digest {
        let digests =
            run.segments.iter().map(|segment| hash_segment(segment)).chain(run.later_digests.clone());
        digests.fold(run.previous_head, |head, digest| extend_chain(&head, &digest))
    }

    #[test]
    fn retaining_any_range_keeps_the_head_and_the_length_of_the_chain() {
        let segments = (3..7).map(|sequence| vec![sequence]).collect();
        let later_digests = vec![hash_segment(&[7])];
        let whole =
            SegmentRun { first_sequence: 3, previous_head: Digest::default(), segments, later_digests };
        for (start, end) in (0..10).flat_map(|start| (0..10).map(move |end| (start, end))) {
            let mut run = whole.clone();
            run.retain_segments(start..end);
            let expected: Vec<_> = (start.max(3)..end.min(7)).map(|sequence| vec![sequence as u8]).collect();
            assert_eq!(run.segments, expected);
            assert_eq!(run.end_sequence() + run.later_digests.len() as u64, 8);
            assert_eq!(compute_head(&run), compute_head(&whole));
        }
    }
}
