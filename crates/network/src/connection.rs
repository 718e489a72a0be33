//! One TLS stream and its buffers.

use std::io::{self, BufRead, IoSlice, Read, Write};

use mio::net::TcpStream;

use crate::ConnectionError;
use crate::framing::{FrameDecoder, clear_buffer};

pub(crate) struct Connection {
    pub stream: TcpStream,
    pub tls: rustls::Connection,
    pub decoder: FrameDecoder,
    /// Frames that the next flush encrypts.
    pub plaintext: Vec<u8>,
    /// About how many encrypted bytes the socket has not yet taken.
    ciphertext_bytes: usize,
    /// Whether a write must wait for the socket to report that it is writable.
    pub is_write_blocked: bool,
}

impl Connection {
    pub fn new(stream: TcpStream, mut tls: rustls::Connection) -> Self {
        // The endpoint bounds the queue itself, at frame boundaries.
        tls.set_buffer_limit(None);
        let decoder = FrameDecoder::default();
        Self { stream, tls, decoder, plaintext: Vec::new(), ciphertext_bytes: 0, is_write_blocked: false }
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.plaintext.len() + self.ciphertext_bytes
    }

    /// Reads the socket once and decrypts into `decoder`. Returns the bytes read, or 0 if none were available.
    pub fn read_socket(&mut self, scratch: &mut [u8]) -> Result<usize, ConnectionError> {
        let byte_count = loop {
            match self.stream.read(scratch) {
                Ok(0) => return Err(ConnectionError::Closed),
                Ok(byte_count) => break byte_count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(0),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
        };
        // rustls reads 4 KiB at a time, so it gets a slice and not the socket.
        let mut ciphertext = &scratch[..byte_count];
        while !ciphertext.is_empty() {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(ConnectionError::Closed);
            }
            if let Err(error) = self.tls.process_new_packets() {
                // The alert tells the peer why. The connection closes whether or not it can be written.
                self.write_socket().ok();
                return Err(ConnectionError::Tls(error));
            }
            let mut reader = self.tls.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let length = chunk.len();
                self.decoder.append(chunk);
                reader.consume(length);
            }
        }
        Ok(byte_count)
    }

    /// Encrypts `prefix` and the queued frames into as few records as possible.
    pub fn encrypt_frames(&mut self, prefix: &[u8]) -> io::Result<()> {
        let parts = [IoSlice::new(prefix), IoSlice::new(&self.plaintext)];
        self.ciphertext_bytes += self.tls.writer().write_vectored(&parts)?;
        clear_buffer(&mut self.plaintext);
        Ok(())
    }

    /// Writes encrypted records until none is left or the socket is full.
    pub fn write_socket(&mut self) -> io::Result<()> {
        while !self.is_write_blocked && self.tls.wants_write() {
            match self.tls.write_tls(&mut SocketWriter(&self.stream)) {
                Ok(byte_count) => self.ciphertext_bytes = self.ciphertext_bytes.saturating_sub(byte_count),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_write_blocked = true,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// Uses `send` for a single record, which skips the file system layer that `writev` passes through.
struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        match parts {
            [part] => self.0.write(part),
            _ => self.0.write_vectored(parts),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
