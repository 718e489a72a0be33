//! The byte stream inside TLS: frames with a 4-byte little-endian length, and on test networks delivery stamps.

use mojave_types::Micros;

use crate::ConnectionError;

pub(crate) const LENGTH_BYTES: usize = 4;
/// In place of a length, it precedes the 8-byte wall-clock time before which no later frame is delivered.
const STAMP_MARKER: u32 = u32::MAX;
pub(crate) const STAMP_BYTES: usize = LENGTH_BYTES + 8;
/// The capacity that an empty buffer may keep.
const MAX_IDLE_BUFFER_BYTES: usize = 32 << 10;

pub(crate) fn append_frame(buffer: &mut Vec<u8>, frame: &[u8]) {
    buffer.reserve(LENGTH_BYTES + frame.len());
    buffer.extend_from_slice(&(frame.len() as u32).to_le_bytes());
    buffer.extend_from_slice(frame);
}

pub(crate) fn encode_stamp(delivery_time: Micros) -> [u8; STAMP_BYTES] {
    let mut stamp = [0; STAMP_BYTES];
    stamp[..LENGTH_BYTES].copy_from_slice(&STAMP_MARKER.to_le_bytes());
    stamp[LENGTH_BYTES..].copy_from_slice(&delivery_time.to_le_bytes());
    stamp
}

/// Empties `buffer`, and frees it if it is large.
pub(crate) fn clear_buffer(buffer: &mut Vec<u8>) {
    if buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
        *buffer = Vec::new();
    } else {
        buffer.clear();
    }
}

/// Received bytes that are not yet delivered.
#[derive(Default)]
pub(crate) struct FrameDecoder {
    buffer: Vec<u8>,
    start: usize,
}

impl From<Vec<u8>> for FrameDecoder {
    fn from(buffer: Vec<u8>) -> Self {
        Self { buffer, start: 0 }
    }
}

impl FrameDecoder {
    pub fn append(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    pub fn len(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Passes each complete frame to `deliver`, up to the first stamp after `wall_time`, and returns that stamp.
    /// Without a `wall_time`, a stamp is an error.
    pub fn deliver_frames(
        &mut self,
        max_frame_bytes: usize,
        wall_time: Option<Micros>,
        mut deliver: impl FnMut(&[u8]),
    ) -> Result<Option<Micros>, ConnectionError> {
        let mut held_until = None;
        let mut remaining = &self.buffer[self.start..];
        while let Some((length, body)) = remaining.split_first_chunk() {
            let length = u32::from_le_bytes(*length);
            if let (STAMP_MARKER, Some(wall_time)) = (length, wall_time) {
                let Some((stamp, rest)) = body.split_first_chunk() else { break };
                held_until = Some(Micros::from_le_bytes(*stamp)).filter(|stamp| *stamp > wall_time);
                if held_until.is_some() {
                    break;
                }
                remaining = rest;
            } else if length as usize > max_frame_bytes {
                return Err(ConnectionError::FrameTooLarge { size: length as usize, limit: max_frame_bytes });
            } else {
                let Some((frame, rest)) = body.split_at_checked(length as usize) else { break };
                deliver(frame);
                remaining = rest;
            }
        }
        self.start = self.buffer.len() - remaining.len();
        self.compact();
        Ok(held_until)
    }

    fn compact(&mut self) {
        if self.len() == 0 {
            clear_buffer(&mut self.buffer);
            self.start = 0;
        } else if self.start >= self.len() {
            self.buffer.drain(..self.start);
            self.start = 0;
            // Otherwise a peer could pin a large buffer with one byte of an incomplete frame.
            if self.buffer.capacity() > MAX_IDLE_BUFFER_BYTES.max(8 * self.len()) {
                self.buffer.shrink_to(2 * self.len());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn collect_frames(decoder: &mut FrameDecoder, wall_time: Micros) -> (Vec<Vec<u8>>, Option<Micros>) {
        let mut frames = Vec::new();
        let held_until = decoder.deliver_frames(100, Some(wall_time), |frame| frames.push(frame.to_vec()));
        (frames, held_until.unwrap())
    }

    #[test]
    fn frames_survive_any_segmentation() {
        let expected = [vec![], vec![1], vec![2; 100]];
        let mut stream = encode_stamp(0).to_vec();
        expected.iter().for_each(|frame| append_frame(&mut stream, frame));
        for segment_size in 1..=stream.len() {
            let mut decoder = FrameDecoder::default();
            let mut frames = Vec::new();
            for segment in stream.chunks(segment_size) {
                decoder.append(segment);
                frames.extend(collect_frames(&mut decoder, 0).0);
            }
            assert_eq!(frames, expected);
            assert_eq!(decoder.len(), 0);
        }
    }

    #[test]
    fn late_stamp_holds_all_later_frames() {
        let mut stream = Vec::new();
        for (stamp, byte) in [(10, 1), (90, 2), (20, 3)] {
            stream.extend(encode_stamp(stamp));
            append_frame(&mut stream, &[byte]);
        }
        let mut decoder = FrameDecoder::default();
        decoder.append(&stream);
        assert_eq!(collect_frames(&mut decoder, 9), (vec![], Some(10)));
        assert_eq!(collect_frames(&mut decoder, 89), (vec![vec![1]], Some(90)));
        assert_eq!(collect_frames(&mut decoder, 90), (vec![vec![2], vec![3]], None));
    }

    #[test]
    fn oversized_length_and_unexpected_stamp_are_errors() {
        for stream in [&101_u32.to_le_bytes()[..], &encode_stamp(0)] {
            let mut decoder = FrameDecoder::default();
            decoder.append(stream);
            let result = decoder.deliver_frames(100, None, |_| panic!("no frame is complete"));
            assert!(matches!(result, Err(ConnectionError::FrameTooLarge { limit: 100, .. })));
        }
    }

    #[test]
    fn mutated_stream_gives_the_same_result_whole_and_in_segments() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut stream = Vec::new();
            for _ in 0..4 {
                stream.extend(encode_stamp(rng.random_range(0..12)));
                append_frame(&mut stream, &vec![0; rng.random_range(0..30)]);
            }
            let index = rng.random_range(0..stream.len());
            stream[index] = rng.random();
            let decode_in_segments = |segment_size| {
                let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
                let is_valid = stream.chunks(segment_size).all(|segment| {
                    decoder.append(segment);
                    decoder.deliver_frames(100, Some(10), |frame| frames.push(frame.to_vec())).is_ok()
                });
                (frames, is_valid)
            };
            let expected = decode_in_segments(stream.len());
            assert!(expected.0.iter().all(|frame| frame.len() <= 100));
            assert_eq!(decode_in_segments(rng.random_range(1..20)), expected);
        }
    }
}
