//! The TLS state and the buffers of one stream.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};

use mio::Token;

use crate::buffer::{ByteQueue, clear_buffer};
use crate::error::ConnectionError;
use crate::sockets::Sockets;

pub(crate) struct Connection {
    pub token: Token,
    pub tls: rustls::Connection,
    /// Decrypted bytes that are not yet delivered.
    pub received: ByteQueue,
    /// Frames that the next flush encrypts.
    pub plaintext: Vec<u8>,
    /// About how many encrypted bytes the socket has not yet taken.
    ciphertext_bytes: usize,
    /// Whether the socket may have unread bytes.
    pub is_readable: bool,
    /// Whether the socket has reported that it is writable, and no write has blocked since.
    pub is_writable: bool,
}

impl Connection {
    pub fn new(token: Token, mut tls: rustls::Connection) -> Self {
        // The endpoint bounds the queue itself, at frame boundaries.
        tls.set_buffer_limit(None);
        let (received, plaintext) = Default::default();
        Self { token, tls, received, plaintext, ciphertext_bytes: 0, is_readable: false, is_writable: false }
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.plaintext.len() + self.ciphertext_bytes
    }

    /// Reads the socket once and decrypts into `received`. Returns the bytes read.
    pub fn read_socket(
        &mut self,
        sockets: &mut dyn Sockets,
        max_bytes: usize,
    ) -> Result<usize, ConnectionError> {
        let (mut byte_count, mut result) = (0, Ok(()));
        let has_more = sockets.read_stream(self.token, max_bytes, &mut |ciphertext| {
            byte_count += ciphertext.len();
            if result.is_ok() {
                result = self.decrypt_records(ciphertext);
            }
        });
        if result.is_err() {
            // The alert tells the peer why. The connection closes whether or not it can be written.
            self.write_socket(sockets).ok();
        }
        result?;
        self.is_readable = has_more.map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => ConnectionError::Closed,
            _ => error.into(),
        })?;
        Ok(byte_count)
    }

    /// rustls reads 4 KiB at a time, so it gets a slice and not the socket.
    fn decrypt_records(&mut self, mut ciphertext: &[u8]) -> Result<(), ConnectionError> {
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ConnectionError::Closed);
            }
            self.tls.process_new_packets().map_err(ConnectionError::Tls)?;
            let mut reader = self.tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                self.received.append(chunk);
                reader.consume(length);
            }
        }
        Ok(())
    }

    /// Encrypts the queued frames into as few records as possible, and writes until none is left or the socket is full.
    pub fn write_socket(&mut self, sockets: &mut dyn Sockets) -> io::Result<()> {
        if !self.plaintext.is_empty() {
            self.ciphertext_bytes += self.tls.writer().write(&self.plaintext)?;
            clear_buffer(&mut self.plaintext);
        }
        while self.is_writable && self.tls.wants_write() {
            match self.tls.write_tls(&mut SocketWriter(sockets, self.token)) {
                Ok(byte_count) => self.ciphertext_bytes = self.ciphertext_bytes.saturating_sub(byte_count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

struct SocketWriter<'a>(&'a mut dyn Sockets, Token);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.write_stream(self.1, parts)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
