//! A stamped TCP stream: segments, each a marker byte, a 4-byte length, an 8-byte stamp and that many bytes.

use std::io::{self, IoSlice};

use mio::Token;
use mojave_types::Micros;

use super::site::{EmulatedSite, decode_stamp};
use crate::buffer::ByteQueue;
use crate::sockets::{KernelSockets, Sockets};

/// No TLS record starts with it, so the first byte of a stream tells whether its sender emulates a link.
const SEGMENT_MARKER: u8 = 0xff;
const HEADER_BYTES: usize = 1 + 4 + 8;
/// The TLS records in one segment.
const MAX_PARTS_PER_SEGMENT: usize = 16;
/// The receive window: the socket is not read while this much is held.
const MAX_HELD_BYTES: usize = 8 << 20;

/// The rest of the segment that the socket has taken in part.
#[derive(Default)]
pub(super) struct StreamWriter {
    header: [u8; HEADER_BYTES],
    unsent_header_bytes: usize,
    unsent_payload_bytes: usize,
}

impl StreamWriter {
    /// Writes like the socket does. `stamp_segment` maps the size of a new segment to its stamp.
    pub fn write_parts(
        &mut self,
        kernel: &mut KernelSockets,
        token: Token,
        parts: &[IoSlice<'_>],
        stamp_segment: impl FnOnce(usize) -> u64,
    ) -> io::Result<usize> {
        let parts = &parts[..parts.len().min(MAX_PARTS_PER_SEGMENT)];
        if self.unsent_payload_bytes == 0 {
            let size = parts.iter().map(|part| part.len()).sum();
            self.header[0] = SEGMENT_MARKER;
            self.header[1..5].copy_from_slice(&(size as u32).to_le_bytes());
            self.header[5..].copy_from_slice(&stamp_segment(size).to_le_bytes());
            (self.unsent_header_bytes, self.unsent_payload_bytes) = (HEADER_BYTES, size);
        }
        let header = IoSlice::new(&self.header[HEADER_BYTES - self.unsent_header_bytes..]);
        let (mut slices, mut remaining_bytes) =
            ([header; 1 + MAX_PARTS_PER_SEGMENT], self.unsent_payload_bytes);
        for (slice, part) in slices[1..].iter_mut().zip(parts) {
            *slice = IoSlice::new(&part[..part.len().min(remaining_bytes)]);
            remaining_bytes -= slice.len();
        }
        let byte_count = kernel.write_stream(token, &slices[..=parts.len()])?;
        let payload_bytes = byte_count.saturating_sub(self.unsent_header_bytes);
        self.unsent_header_bytes -= byte_count - payload_bytes;
        self.unsent_payload_bytes -= payload_bytes;
        if payload_bytes == 0 { Err(io::ErrorKind::Interrupted.into()) } else { Ok(payload_bytes) }
    }
}

#[derive(Default)]
pub(super) struct StreamReader {
    site: Option<EmulatedSite>,
    /// `None` before the first byte.
    pub is_stamped: Option<bool>,
    held_bytes: ByteQueue,
    /// The rest of the segment whose delivery time has passed.
    due_bytes: usize,
    pub is_socket_readable: bool,
    /// The error or the end of the stream that follows the held bytes.
    end: Option<io::Error>,
}

impl StreamReader {
    pub fn new(site: Option<EmulatedSite>) -> Self {
        Self { site, ..Self::default() }
    }

    /// Returns whether reads go straight to the socket.
    pub fn is_bypassed(&self) -> bool {
        self.is_stamped == Some(false) && self.held_bytes.is_empty()
    }

    /// Moves bytes from the socket to the held bytes. Of an unstamped stream, it takes only the first.
    pub fn drain_socket(&mut self, kernel: &mut KernelSockets, token: Token) {
        while self.is_socket_readable
            && self.is_stamped != Some(false)
            && self.held_bytes.len() < MAX_HELD_BYTES
        {
            let max_bytes = if self.is_stamped.is_some() { MAX_HELD_BYTES } else { 1 };
            let result = kernel.read_stream(token, max_bytes, &mut |bytes| self.held_bytes.append(bytes));
            self.is_socket_readable = matches!(result, Ok(true));
            self.end = self.end.take().or(result.err());
            if let (None, Some(first_byte)) = (self.is_stamped, self.held_bytes.first()) {
                self.is_stamped = Some(*first_byte == SEGMENT_MARKER);
                self.due_bytes = usize::from(*first_byte != SEGMENT_MARKER);
            }
        }
    }

    /// Returns the size and the delivery time of the segment that starts the held bytes.
    fn peek_header(&self) -> Option<(usize, Micros)> {
        let (size, rest) = self.held_bytes.get(1..).filter(|_| self.due_bytes == 0)?.split_first_chunk()?;
        let time = decode_stamp(self.site.as_ref(), u64::from_le_bytes(*rest.first_chunk()?));
        Some((u32::from_le_bytes(*size) as usize, time))
    }

    /// Returns the time from which `release_bytes` has bytes or an error.
    pub fn get_delivery_time(&self) -> Option<Micros> {
        let is_ready = self.end.is_some() || (self.due_bytes > 0 && !self.held_bytes.is_empty());
        self.peek_header().map(|(_, time)| time).or(is_ready.then_some(0))
    }

    /// Passes at most `max_bytes` that are due to `consume`.
    pub fn release_bytes(
        &mut self,
        max_bytes: usize,
        wall_time: Micros,
        consume: &mut dyn FnMut(&[u8]),
    ) -> io::Result<()> {
        let mut remaining_bytes = max_bytes;
        loop {
            while let Some((size, time)) = self.peek_header() {
                if time > wall_time {
                    return Ok(());
                }
                self.held_bytes.consume(HEADER_BYTES);
                self.due_bytes = size;
            }
            let byte_count = self.due_bytes.min(self.held_bytes.len()).min(remaining_bytes);
            if byte_count == 0 {
                return self.end.take_if(|_| remaining_bytes == max_bytes).map_or(Ok(()), Err);
            }
            consume(&self.held_bytes[..byte_count]);
            self.held_bytes.consume(byte_count);
            self.due_bytes -= byte_count;
            remaining_bytes -= byte_count;
        }
    }
}
