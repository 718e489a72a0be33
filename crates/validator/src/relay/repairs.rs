//! Cuts the reply to a pull down to the gaps of its channel.

use std::ops::Range;

use mojave_crypto::Digest;
use mojave_types::Bundle;

/// Each piece costs the verification of a certificate. The last one keeps the stored segments between its gaps.
const MAX_PIECE_COUNT: usize = 16;

/// Splits `bundle` around each of the ascending `stored_ranges` whose segments are larger than a further bundle's proof.
pub(super) fn split_repair(mut bundle: Box<Bundle>, stored_ranges: &[Range<u64>]) -> Vec<Bundle> {
    let count_bytes = |segments: &[Vec<u8>]| segments.iter().map(Vec::len).sum::<usize>();
    let proof_bytes = borsh::object_length(&bundle).unwrap_or(0) - count_bytes(&bundle.run.segments)
        + bundle.run.segments.len() * size_of::<Digest>();
    let mut pieces = Vec::new();
    for stored in stored_ranges {
        let (run, end_sequence) = (&bundle.run, bundle.run.end_sequence());
        let [start, end] = [stored.start, stored.end].map(|sequence| {
            sequence.saturating_sub(run.first_sequence).min(run.segments.len() as u64) as usize
        });
        if start > 0 && count_bytes(&run.segments[start..end]) > proof_bytes {
            if stored.end >= end_sequence {
                bundle.run.retain_segments(0..stored.start);
            } else if pieces.len() + 1 < MAX_PIECE_COUNT {
                let mut piece = Bundle::clone(&bundle);
                piece.run.retain_segments(0..stored.start);
                pieces.push(piece);
                bundle.run.retain_segments(stored.end..end_sequence);
            }
        }
    }
    pieces.push(*bundle);
    pieces
}

/// Keeps the segments of `bundle` that start within `limit_bytes`, subtracts their size from it, and returns the others.
pub(super) fn split_at_limit(bundle: &mut Bundle, limit_bytes: &mut usize) -> Option<Box<Bundle>> {
    for (sequence, segment) in (bundle.run.first_sequence..).zip(&bundle.run.segments) {
        if *limit_bytes == 0 {
            let mut remainder = Box::new(bundle.clone());
            remainder.run.retain_segments(sequence..u64::MAX);
            bundle.run.retain_segments(0..sequence);
            return Some(remainder);
        }
        *limit_bytes = limit_bytes.saturating_sub(segment.len());
    }
    None
}
