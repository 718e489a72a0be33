//! One nonblocking HTTP/1.1 connection, which carries one call at a time.

use std::io::{self, Read, Write};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

const MAX_HEADER_COUNT: usize = 32;

pub struct Connection {
    stream: TcpStream,
    /// The part of the call that has not been written.
    output: Vec<u8>,
    input: Vec<u8>,
}

/// Returns the body of a complete response.
fn parse_response(bytes: &[u8]) -> io::Result<Option<&[u8]>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_size) = response.parse(bytes).map_err(io::Error::other)? else {
        return Ok(None);
    };
    let header = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length: usize = (header.and_then(|header| str::from_utf8(header.value).ok()?.parse().ok()))
        .ok_or_else(|| io::Error::other("the response has no Content-Length"))?;
    Ok(bytes[head_size..].get(..length))
}

fn is_blocked(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected)
}

impl Connection {
    pub fn open(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, output: Vec::new(), input: Vec::new() })
    }

    pub fn send_call(&mut self, call: Vec<u8>) -> io::Result<()> {
        self.output = call;
        self.flush()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.stream.write(&self.output) {
                Ok(count) => drop(self.output.drain(..count)),
                Err(error) if is_blocked(&error) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads what has arrived through `buffer`, and returns the body once the response is complete.
    pub fn receive_body(&mut self, buffer: &mut [u8]) -> io::Result<Option<Vec<u8>>> {
        loop {
            match self.stream.read(buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(count) => self.input.extend_from_slice(&buffer[..count]),
                Err(error) if is_blocked(&error) => return Ok(None),
                Err(error) => return Err(error),
            }
            if let Some(body) = parse_response(&self.input)?.map(<[u8]>::to_vec) {
                self.input = Vec::new();
                return Ok(Some(body));
            }
        }
    }
}
