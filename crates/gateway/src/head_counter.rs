//! Counts the calls in a connection's input, since the HTTP/2 library answers some by itself, such as one with too large a head.

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEADER_BYTES: usize = 9;
const HEADERS_FRAME_TYPE: u8 = 1;

#[derive(Default)]
pub struct HeadCounter {
    /// The part of the preface that has arrived.
    preface_bytes: usize,
    is_other_protocol: bool,
    frame_header: Vec<u8>,
    remaining_payload_bytes: usize,
}

impl HeadCounter {
    pub fn is_http2(&self) -> bool {
        !self.is_other_protocol && self.preface_bytes == PREFACE.len()
    }

    /// Returns how many `HEADERS` frames start in `bytes`, which continue the input.
    pub fn count_heads(&mut self, bytes: &[u8]) -> usize {
        let (preface, mut bytes) = bytes.split_at(bytes.len().min(PREFACE.len() - self.preface_bytes));
        self.is_other_protocol |= !PREFACE[self.preface_bytes..].starts_with(preface);
        self.preface_bytes += preface.len();
        let mut head_count = 0;
        while self.is_http2() && !bytes.is_empty() {
            let payload_bytes = self.remaining_payload_bytes.min(bytes.len());
            self.remaining_payload_bytes -= payload_bytes;
            let rest = &bytes[payload_bytes..];
            let (header, rest) = rest.split_at(rest.len().min(FRAME_HEADER_BYTES - self.frame_header.len()));
            self.frame_header.extend_from_slice(header);
            if let [high, middle, low, frame_type, _, _, _, _, _] = self.frame_header[..] {
                self.remaining_payload_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
                head_count += usize::from(frame_type == HEADERS_FRAME_TYPE);
                self.frame_header.clear();
            }
            bytes = rest;
        }
        head_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heads_are_counted_however_the_input_is_split() {
        let encode_frame = |frame_type, size_bytes: u16| {
            [&[0][..], &size_bytes.to_be_bytes(), &[frame_type, 0, 0, 0, 0, 1], &vec![1; size_bytes.into()]]
                .concat()
        };
        let frames =
            [encode_frame(4, 0), encode_frame(1, 300), encode_frame(0, 20), encode_frame(1, 0)].concat();
        for (start, expected) in [(PREFACE, 2), (b"POST /v1/requests HTTP/1", 0)] {
            for read_bytes in 1..400 {
                let (mut counter, input) = (HeadCounter::default(), [start, &frames].concat());
                assert_eq!(
                    input.chunks(read_bytes).map(|bytes| counter.count_heads(bytes)).sum::<usize>(),
                    expected
                );
            }
        }
    }
}
