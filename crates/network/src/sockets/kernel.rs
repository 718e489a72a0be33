//! The listener, the TCP streams and the UDP sockets of one endpoint.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Token};
use socket2::SockRef;

use super::options::{self, StreamState};
use super::poller::{Poller, Readiness, Waker};
use super::udp::{DatagramInfo, DatagramSockets, PacketQueue};

const LISTENER_TOKEN: Token = Token(0);
/// Indexed by `PacketQueue`.
const DATAGRAM_TOKENS: [Token; 2] = [Token(1), Token(2)];
/// The most bytes in one `read` call.
const READ_BUFFER_BYTES: usize = 256 << 10;
/// The delay after `accept` fails for lack of descriptors or memory.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Receives the source of consecutive packets, the packets and the size of each. Only the last may be shorter.
pub(crate) type PacketHandler<'a> = dyn FnMut(SocketAddr, &mut [u8], usize) + 'a;

/// The operations that carry traffic. Readiness is edge-triggered.
pub(crate) trait Sockets: Send {
    /// Returns the innermost implementation, which opens and configures sockets.
    fn get_kernel(&mut self) -> &mut KernelSockets;

    /// Passes at most `max_bytes` to `consume`, and returns whether more may be available. The end of the stream is
    /// `ErrorKind::UnexpectedEof`.
    fn read_stream(
        &mut self,
        token: Token,
        max_bytes: usize,
        consume: &mut dyn FnMut(&[u8]),
    ) -> io::Result<bool>;

    fn write_stream(&mut self, token: Token, parts: &[IoSlice<'_>]) -> io::Result<usize>;

    fn close_stream(&mut self, token: Token);

    /// Returns the largest payload of one packet of the stream.
    fn get_segment_bytes(&self, token: Token) -> io::Result<usize>;

    /// Returns `None` if the loss of the stream is unknown.
    fn read_stream_state(&self, token: Token) -> Option<StreamState>;

    /// Queues `packets`, each of `packet_bytes`, for `KernelSockets::flush_packets`. A failure is packet loss.
    fn queue_packets(&mut self, destination: SocketAddr, packets: &[u8], packet_bytes: usize);

    /// Passes packets to `handle` until their cost reaches about `max_bytes`. If more are left, the next wait ends at once.
    fn receive_packets(&mut self, queue: PacketQueue, max_bytes: usize, handle: &mut PacketHandler<'_>);

    /// Blocks until a socket is ready or about `deadline`, but at least until `earliest_end`, and appends the ready
    /// streams to `ready`. Returns whether a waker was called, which ends the wait at any time.
    fn wait_for_readiness(
        &mut self,
        earliest_end: Instant,
        deadline: Option<Instant>,
        ready: &mut Vec<Readiness>,
    ) -> io::Result<bool>;
}

struct Stream {
    socket: TcpStream,
    /// Whether the socket reported an error or the end of the stream, which a further read returns.
    is_closing: bool,
}

pub(crate) struct KernelSockets {
    poller: Poller,
    listener: Option<TcpListener>,
    /// The time from which `accept` may succeed without a further readiness event.
    accept_time: Option<Instant>,
    datagram_sockets: Option<DatagramSockets>,
    streams: HashMap<Token, Stream>,
    /// Tokens are never reused, so a stale token in any queue refers to nothing.
    next_token: usize,
    read_buffer: Box<[u8]>,
}

impl KernelSockets {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            poller: Poller::new()?,
            listener: None,
            accept_time: None,
            datagram_sockets: None,
            streams: HashMap::default(),
            next_token: DATAGRAM_TOKENS[1].0 + 1,
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
        })
    }

    pub fn get_waker(&self) -> Waker {
        self.poller.get_waker()
    }

    pub fn start_listening(&mut self, listener: std::net::TcpListener) -> io::Result<()> {
        let listener = self.listener.insert(options::configure_listener(listener)?);
        self.poller.get_registry().register(listener, LISTENER_TOKEN, Interest::READABLE)
    }

    /// Binds a validator's `address`, or without one an ephemeral port.
    pub fn bind_datagram_sockets(&mut self, address: Option<SocketAddr>) -> io::Result<DatagramInfo> {
        let mut sockets = DatagramSockets::bind(address)?;
        for (queue, token) in sockets.queues.iter_mut().zip(DATAGRAM_TOKENS) {
            self.poller.get_registry().register(&mut queue.socket, token, Interest::READABLE)?;
        }
        Ok(self.datagram_sockets.insert(sockets).info)
    }

    pub fn flush_packets(&mut self) {
        self.datagram_sockets.iter_mut().for_each(DatagramSockets::flush_packets);
    }

    fn register_stream(&mut self, mut socket: TcpStream) -> io::Result<Token> {
        let token = Token(self.next_token);
        self.next_token += 1;
        self.poller.get_registry().register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        self.streams.insert(token, Stream { socket, is_closing: false });
        Ok(token)
    }

    pub fn connect_stream(&mut self, address: SocketAddr) -> io::Result<Token> {
        self.register_stream(options::start_connect(address)?)
    }

    /// Returns the next inbound stream. An IPv4 peer has an IPv4 address, also on a dual-stack listener.
    pub fn accept_stream(&mut self, now: Instant) -> Option<(Token, SocketAddr)> {
        let listener = self.listener.as_ref().filter(|_| self.accept_time.is_some_and(|time| time <= now))?;
        match listener.accept().and_then(|(socket, address)| Ok((self.register_stream(socket)?, address))) {
            Ok((token, mut address)) => {
                address.set_ip(address.ip().to_canonical());
                return Some((token, address));
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.accept_time = None,
            Err(error) if matches!(error.kind(), ErrorKind::ConnectionAborted | ErrorKind::Interrupted) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                self.accept_time = Some(now + ACCEPT_RETRY_DELAY);
            }
        }
        None
    }

    fn get_socket(&self, token: Token) -> io::Result<&TcpStream> {
        Ok(&self.streams.get(&token).ok_or(ErrorKind::NotConnected)?.socket)
    }

    /// Sets the options of a stream whose handshake has completed. `compute_timeout` maps the round trip that the
    /// kernel has measured to the time after which a silent peer counts as dead, which is returned.
    pub fn configure_established(
        &self,
        token: Token,
        compute_timeout: impl FnOnce(Duration) -> Duration,
    ) -> io::Result<Duration> {
        let socket = SockRef::from(self.get_socket(token)?);
        let round_trip = options::read_round_trip(&socket)?;
        let timeout = compute_timeout(round_trip);
        options::configure_established(&socket, round_trip, timeout).map(|()| timeout)
    }

    pub fn read_round_trip(&self, token: Token) -> Option<Duration> {
        options::read_round_trip(&SockRef::from(self.get_socket(token).ok()?)).ok()
    }

    /// Returns whether a new connection would deliver sooner than the next retransmission of this one.
    pub fn has_long_backoff(&self, token: Token) -> bool {
        self.get_socket(token)
            .and_then(|socket| options::has_long_backoff(&SockRef::from(socket)))
            .unwrap_or(false)
    }

    /// Returns `deadline`, or the earlier time at which the listener or a UDP socket must be read again.
    pub fn limit_deadline(&self, deadline: Option<Instant>, now: Instant) -> Option<Instant> {
        let has_packets =
            self.datagram_sockets.iter().flat_map(|sockets| &sockets.queues).any(|queue| queue.is_readable);
        if has_packets { Some(now) } else { deadline.into_iter().chain(self.accept_time).min() }
    }

    /// Blocks for `duration` while ignoring the sockets. Returns whether a waker ended the wait.
    pub fn sleep(&self, duration: Duration) -> bool {
        self.poller.sleep(duration)
    }
}

impl Sockets for KernelSockets {
    fn get_kernel(&mut self) -> &mut KernelSockets {
        self
    }

    fn read_stream(
        &mut self,
        token: Token,
        max_bytes: usize,
        consume: &mut dyn FnMut(&[u8]),
    ) -> io::Result<bool> {
        let stream = self.streams.get_mut(&token).ok_or(ErrorKind::NotConnected)?;
        let buffer = &mut self.read_buffer[..max_bytes.clamp(1, READ_BUFFER_BYTES)];
        match stream.socket.read(buffer) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(byte_count) => {
                consume(&buffer[..byte_count]);
                // A short read empties the socket, and later bytes raise a new event. An end of stream that was
                // already reported does not.
                Ok(byte_count == buffer.len() || stream.is_closing)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// `send` and `sendmsg` skip the file system layer that `writev` passes through.
    fn write_stream(&mut self, token: Token, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        let mut socket = self.get_socket(token)?;
        match parts {
            [part] => socket.write(part),
            _ => SockRef::from(socket).send_vectored_with_flags(parts, libc::MSG_NOSIGNAL),
        }
    }

    fn close_stream(&mut self, token: Token) {
        if let Some(mut stream) = self.streams.remove(&token) {
            // Closing alone would leave the registration in place while a forked child shares the descriptor.
            self.poller.get_registry().deregister(&mut stream.socket).ok();
        }
    }

    fn get_segment_bytes(&self, token: Token) -> io::Result<usize> {
        Ok(SockRef::from(self.get_socket(token)?).tcp_mss()? as usize)
    }

    fn read_stream_state(&self, token: Token) -> Option<StreamState> {
        options::read_stream_state(&SockRef::from(self.get_socket(token).ok()?)).ok()
    }

    fn queue_packets(&mut self, destination: SocketAddr, packets: &[u8], packet_bytes: usize) {
        if let Some(sockets) = &mut self.datagram_sockets {
            sockets.queue_packets(destination, packets, packet_bytes);
        }
    }

    fn receive_packets(&mut self, queue: PacketQueue, max_bytes: usize, handle: &mut PacketHandler<'_>) {
        if let Some(sockets) = &mut self.datagram_sockets {
            sockets.receive_packets(queue, max_bytes, handle);
        }
    }

    fn wait_for_readiness(
        &mut self,
        earliest_end: Instant,
        deadline: Option<Instant>,
        ready: &mut Vec<Readiness>,
    ) -> io::Result<bool> {
        let mut now = Instant::now();
        let deadline = self.limit_deadline(deadline.map(|deadline| deadline.max(earliest_end)), now);
        let sleep_end = deadline.map_or(earliest_end, |deadline| deadline.min(earliest_end));
        let mut is_woken = false;
        if sleep_end > now {
            is_woken = self.poller.sleep(sleep_end - now);
            now = Instant::now();
        }
        let timeout = if is_woken { Some(Duration::ZERO) } else { deadline.map(|deadline| deadline - now) };
        is_woken |= self.poller.poll_sockets(timeout)?;
        for event in self.poller.list_events() {
            match (event.token(), &mut self.datagram_sockets) {
                (LISTENER_TOKEN, _) => _ = self.accept_time.get_or_insert(now),
                (token, Some(sockets)) if DATAGRAM_TOKENS.contains(&token) => {
                    sockets.queues[token.0 - DATAGRAM_TOKENS[0].0].is_readable = true
                }
                (token, _) if event.is_read_closed() || event.is_error() => {
                    self.streams.entry(token).and_modify(|stream| stream.is_closing = true);
                    ready.push(Readiness { token, is_readable: true, is_writable: false });
                }
                (token, _) => {
                    ready.push(Readiness {
                        token,
                        is_readable: event.is_readable(),
                        is_writable: event.is_writable(),
                    });
                }
            }
        }
        Ok(is_woken)
    }
}
