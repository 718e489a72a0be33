//! The byte stream inside TLS and on a datagram path: frames with a 4-byte little-endian length.

use crate::error::ConnectionError;

pub(crate) const LENGTH_BYTES: usize = 4;

/// Precedes a frame that is for the transport itself, from wire version 3. No frame has this length.
pub(crate) const ESCAPE: [u8; LENGTH_BYTES] = [0xff; LENGTH_BYTES];

pub(crate) fn append_frame(buffer: &mut Vec<u8>, frame: &[u8]) {
    buffer.reserve(LENGTH_BYTES + frame.len());
    buffer.extend_from_slice(&(frame.len() as u32).to_le_bytes());
    buffer.extend_from_slice(frame);
}

/// Returns the first frame of `stream`, if it is complete.
pub(crate) fn peek_frame(stream: &[u8], limit: usize) -> Result<Option<&[u8]>, ConnectionError> {
    let Some((length, body)) = stream.split_first_chunk() else { return Ok(None) };
    match u32::from_le_bytes(*length) as usize {
        size if size > limit => Err(ConnectionError::FrameTooLarge { size, limit }),
        size => Ok(body.get(..size)),
    }
}

/// Passes each complete frame, and whether it is escaped, to `handle`. Returns the bytes that they take in `stream`.
pub(crate) fn decode_stream(
    stream: &[u8],
    max_frame_bytes: usize,
    mut handle: impl FnMut(&[u8], bool) -> Result<(), ConnectionError>,
) -> Result<usize, ConnectionError> {
    let mut offset = 0;
    loop {
        let is_escaped = stream[offset..].starts_with(&ESCAPE);
        let start = offset + usize::from(is_escaped) * ESCAPE.len();
        let Some(frame) = peek_frame(&stream[start..], max_frame_bytes)? else { return Ok(offset) };
        handle(frame, is_escaped)?;
        offset = start + LENGTH_BYTES + frame.len();
    }
}

/// The same for a stream that may have no escaped frame.
pub(crate) fn decode_frames(
    stream: &[u8],
    max_frame_bytes: usize,
    mut deliver: impl FnMut(&[u8]),
) -> Result<usize, ConnectionError> {
    decode_stream(stream, max_frame_bytes, |frame, is_escaped| {
        (!is_escaped).then(|| deliver(frame)).ok_or(ConnectionError::MalformedPathMessage)
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::buffer::ByteQueue;

    /// Returns the frames, and the count of undecoded bytes unless the stream is invalid.
    fn decode_in_segments(stream: &[u8], segment_size: usize) -> (Vec<Vec<u8>>, Option<usize>) {
        let (mut queue, mut frames) = (ByteQueue::default(), Vec::new());
        let is_valid = stream.chunks(segment_size).all(|segment| {
            queue.append(segment);
            let result = decode_frames(&queue, 100, |frame| frames.push(frame.to_vec()));
            result.map(|byte_count| queue.consume(byte_count)).is_ok()
        });
        (frames, is_valid.then_some(queue.len()))
    }

    #[test]
    fn frames_survive_any_segmentation() {
        let (expected, mut stream) = (vec![vec![], vec![1], vec![2; 100]], Vec::new());
        expected.iter().for_each(|frame| append_frame(&mut stream, frame));
        for segment_size in 1..=stream.len() {
            assert_eq!(decode_in_segments(&stream, segment_size), (expected.clone(), Some(0)));
        }
    }

    #[test]
    fn oversized_length_is_an_error() {
        for length in [101, u32::MAX] {
            let result =
                decode_frames(&length.to_le_bytes().repeat(2), 100, |_| panic!("no frame is complete"));
            assert!(matches!(result, Err(ConnectionError::FrameTooLarge { limit: 100, .. })));
        }
    }

    #[test]
    fn mutated_stream_gives_the_same_result_whole_and_in_segments() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut stream = Vec::new();
            (0..4).for_each(|_| append_frame(&mut stream, &vec![0; rng.random_range(0..30)]));
            let index = rng.random_range(0..stream.len());
            stream[index] = rng.random();
            let expected = decode_in_segments(&stream, stream.len());
            assert!(expected.0.iter().all(|frame| frame.len() <= 100));
            assert_eq!(decode_in_segments(&stream, rng.random_range(1..20)), expected);
        }
    }
}
