//! Byte buffers that release their memory when they drain.

/// The capacity that an empty buffer may keep.
const MAX_IDLE_BUFFER_BYTES: usize = 32 << 10;

/// Empties `buffer`, and frees it if it is large.
pub(crate) fn clear_buffer(buffer: &mut Vec<u8>) {
    if buffer.capacity() > MAX_IDLE_BUFFER_BYTES {
        *buffer = Vec::new();
    } else {
        buffer.clear();
    }
}

/// A queue whose bytes are contiguous.
#[derive(Default)]
pub(crate) struct ByteQueue {
    buffer: Vec<u8>,
    start: usize,
}

impl std::ops::Deref for ByteQueue {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

impl ByteQueue {
    pub fn append(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// Removes the first `byte_count` bytes.
    pub fn consume(&mut self, byte_count: usize) {
        self.start += byte_count;
        if self.is_empty() {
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
