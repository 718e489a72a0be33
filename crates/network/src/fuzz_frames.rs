//! The fuzz target of the frame decoder: segmentation changes nothing, and frames encode to the bytes consumed.

use mojave_types::fuzzing::FuzzTarget;

use crate::framing::{ESCAPE, append_frame, decode_stream};

pub const FRAMES: FuzzTarget = FuzzTarget { build_samples, check_input };

const MAX_FRAME_BYTES: usize = 100;

fn build_samples() -> Vec<Vec<u8>> {
    let mut input = vec![6];
    [0, 1, 30, MAX_FRAME_BYTES].into_iter().for_each(|length| append_frame(&mut input, &vec![0; length]));
    input.extend(ESCAPE);
    append_frame(&mut input, &[1; 20]);
    vec![input]
}

/// Returns the delivered frames, encoded again, and the rest of `stream` unless it is invalid.
fn decode_in_segments(stream: &[u8], segment_bytes: usize) -> (Vec<u8>, Option<Vec<u8>>) {
    let (mut delivered, mut buffer) = (Vec::new(), Vec::new());
    let is_valid = stream.chunks(segment_bytes).all(|segment| {
        buffer.extend_from_slice(segment);
        let result = decode_stream(&buffer, MAX_FRAME_BYTES, |frame, is_escaped| {
            assert!(frame.len() <= MAX_FRAME_BYTES);
            delivered.extend(ESCAPE.iter().filter(|_| is_escaped));
            append_frame(&mut delivered, frame);
            Ok(())
        });
        result.map(|consumed_bytes| drop(buffer.drain(..consumed_bytes))).is_ok()
    });
    (delivered, is_valid.then_some(buffer))
}

/// The first byte is the segment size, and the rest is the stream.
fn check_input(input: &[u8]) -> bool {
    let Some((segment_bytes, stream)) = input.split_first() else { return false };
    let whole = decode_in_segments(stream, usize::MAX);
    assert_eq!(decode_in_segments(stream, usize::from(*segment_bytes) + 1), whole);
    let (delivered, Some(rest)) = whole else { return false };
    assert_eq!([delivered, rest].concat(), stream);
    true
}

#[test]
fn mutated_stream_decodes_alike_whole_and_in_segments() {
    FRAMES.check_seeded_inputs(20_000);
}
