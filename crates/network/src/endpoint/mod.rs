//! The endpoint: its state and its public methods. The submodules hold the steps of the event loop.

mod accept;
mod datagrams;
mod link;
mod receive;
mod session;
mod turn;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use mio::net::TcpListener;
use mio::{Interest, Token};
use mojave_types::{
    ClientId, Lane, MAX_CLIENT_FRAME_BYTES, MAX_PEER_FRAME_BYTES, MAX_REPLY_FRAME_BYTES, Micros, Network,
    ValidatorId,
};

use self::datagrams::Datagrams;
use self::link::{Link, LinkKey};
use self::session::{Role, Session};
use self::turn::Timer;
use crate::framing::append_frame;
use crate::poller::{Poller, Readiness};
use crate::resolver::Resolver;
use crate::socket::configure_listener;
use crate::tls::TlsContext;
use crate::{ConnectionError, EndpointConfig, Identity, Limits, LinkEmulation, Waker};

const LISTENER_TOKEN: Token = Token(0);
const DATAGRAM_TOKEN: Token = Token(1);
/// The most bytes in one `read` call.
const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Peer {
    Validator(ValidatorId),
    Client(ClientId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    Frame {
        from: Peer,
        bytes: &'a [u8],
    },
    /// One lane to the validator has a new connection.
    Connected(ValidatorId),
    /// A client left, one lane to a validator lost its connection, or a dial failed. Frames may have been lost.
    Disconnected(Peer),
    /// The validator refused this client's credential. [`Endpoint::get_last_error`] has the cause.
    Refused(ValidatorId),
}

/// Counters start at 0 when the endpoint is created.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub turn_count: u64,
    pub sent_frame_count: u64,
    pub sent_bytes: u64,
    pub received_frame_count: u64,
    pub received_bytes: u64,
    /// Frames that `send` did not queue.
    pub dropped_frame_count: u64,
    /// Sent frames that took a datagram path.
    pub datagram_frame_count: u64,
    /// Gaps in the numbers of received datagrams.
    pub lost_packet_count: u64,
    /// The current number of connections to validators, on all lanes.
    pub validator_connection_count: usize,
    pub client_connection_count: usize,
    pub validator_buffer_bytes: usize,
    pub client_buffer_bytes: usize,
}

/// All connections of one validator or client. One thread alternates between `poll`, `send` and `flush`.
pub struct Endpoint {
    network: Arc<Network>,
    local_id: Option<ValidatorId>,
    limits: Limits,
    emulation: Option<LinkEmulation>,
    tls: TlsContext,
    poller: Poller,
    resolver: Resolver<LinkKey>,
    listener: Option<TcpListener>,
    is_listener_ready: bool,
    datagrams: Option<Datagrams>,
    /// Tokens are never reused, so a stale token in any queue refers to no session.
    next_token: usize,
    sessions: HashMap<Token, Session>,
    handshake_count: usize,
    links: HashMap<LinkKey, Link>,
    unreachable: BTreeSet<ValidatorId>,
    /// Sessions with frames to flush.
    dirty_sessions: Vec<Token>,
    /// Sessions whose sockets may have unread bytes.
    readable_validators: VecDeque<Token>,
    readable_clients: VecDeque<Token>,
    /// Sessions whose next frame waits for its emulated delivery time.
    held_sessions: BinaryHeap<Reverse<(Micros, Token)>>,
    timers: BinaryHeap<Reverse<(Instant, Timer)>>,
    pending_events: Vec<Event<'static>>,
    turn_start: Instant,
    last_socket_poll: Instant,
    ready_sockets: Vec<Readiness>,
    read_buffer: Box<[u8]>,
    statistics: Statistics,
}

fn validate_config(config: &EndpointConfig) -> Result<(), String> {
    if let Some(emulation) = &config.emulation {
        if !config.network.genesis.is_test_network {
            return Err("link emulation requires a genesis with is_test_network set".to_owned());
        }
        emulation.validate()?;
    }
    match &config.identity {
        Identity::Validator(id, secret_key) => {
            let key = secret_key.public_key();
            let is_listed = config.network.get_validator(*id).is_some_and(|info| info.public_key == key);
            is_listed
                .then_some(())
                .ok_or_else(|| format!("genesis does not list key {key} for validator {id}"))
        }
        Identity::Client(_) => Ok(()),
    }
}

impl Endpoint {
    pub fn new(config: EndpointConfig) -> io::Result<Self> {
        validate_config(&config).map_err(|message| io::Error::new(io::ErrorKind::InvalidInput, message))?;
        let EndpointConfig { network, identity, listener, emulation, limits } = config;
        let identity = match identity {
            Identity::Validator(id, secret_key) => Some((id, secret_key)),
            Identity::Client(_) => None,
        };
        let poller = Poller::new()?;
        let mut endpoint = Self {
            tls: TlsContext::new(&network, identity.as_ref().map(|(_, secret_key)| secret_key))?,
            network,
            local_id: identity.map(|(id, _)| id),
            limits,
            emulation,
            resolver: Resolver::new(poller.get_waker()),
            poller,
            listener: None,
            is_listener_ready: false,
            datagrams: None,
            next_token: DATAGRAM_TOKEN.0 + 1,
            sessions: HashMap::default(),
            handshake_count: 0,
            links: HashMap::default(),
            unreachable: BTreeSet::new(),
            dirty_sessions: Vec::new(),
            readable_validators: VecDeque::new(),
            readable_clients: VecDeque::new(),
            held_sessions: BinaryHeap::new(),
            timers: BinaryHeap::new(),
            pending_events: Vec::new(),
            turn_start: Instant::now(),
            last_socket_poll: Instant::now(),
            ready_sockets: Vec::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
            statistics: Statistics::default(),
        };
        listener.map(|listener| endpoint.start_listening(listener)).transpose()?;
        Ok(endpoint)
    }

    /// Accepts connections from `listener`, for a validator that was not ready to do so when it created the endpoint.
    pub fn start_listening(&mut self, listener: std::net::TcpListener) -> io::Result<()> {
        if self.local_id.is_none() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "a listener requires a validator identity",
            ));
        }
        let address = listener.local_addr()?;
        if self.limits.uses_datagrams
            && let Err(error) = self.bind_datagram_socket(address)
        {
            tracing::warn!(%address, %error, "cannot bind the UDP port, so all frames will use TCP");
        }
        let mut listener = configure_listener(listener, self.limits.dead_peer_timeout)?;
        self.poller.get_registry().register(&mut listener, LISTENER_TOKEN, Interest::READABLE)?;
        self.listener = Some(listener);
        Ok(())
    }

    /// Queues `frame` for the next `flush`, and dials if there is no connection. It drops the frame if the queue is
    /// full, the frame is too large or the peer is unknown. Between a client and a validator, `lane` is ignored.
    pub fn send(&mut self, to: Peer, lane: Lane, frame: &[u8]) {
        let max_frame_bytes = match to {
            Peer::Client(_) => MAX_REPLY_FRAME_BYTES,
            Peer::Validator(_) if self.local_id.is_some() => MAX_PEER_FRAME_BYTES,
            Peer::Validator(_) => MAX_CLIENT_FRAME_BYTES,
        };
        if frame.len() > max_frame_bytes {
            tracing::error!(?to, size = frame.len(), max_frame_bytes, "dropped an oversized frame");
        } else if self.queue_frame(to, lane, frame) {
            self.statistics.sent_frame_count += 1;
            self.statistics.sent_bytes += frame.len() as u64;
            return;
        }
        self.statistics.dropped_frame_count += 1;
    }

    fn queue_frame(&mut self, to: Peer, lane: Lane, frame: &[u8]) -> bool {
        if let Peer::Validator(validator) = to {
            if self.unreachable.contains(&validator) {
                return false;
            }
            if self.queue_datagram_frame(validator, lane, frame).is_some() {
                return true;
            }
        }
        let session =
            self.find_sending_token(to, lane).and_then(|token| Some((token, self.sessions.get_mut(&token)?)));
        match (session, to) {
            (Some((token, session)), _) => {
                let connection = &mut session.connection;
                if connection.count_unsent_bytes() >= self.limits.max_queue_bytes {
                    return false;
                }
                if connection.plaintext.is_empty() {
                    self.dirty_sessions.push(token);
                }
                append_frame(&mut connection.plaintext, frame);
                true
            }
            (None, Peer::Validator(validator)) => {
                self.queue_until_connected(self.make_link_key(validator, lane), frame)
            }
            (None, Peer::Client(_)) => false,
        }
    }

    fn make_link_key(&self, validator: ValidatorId, lane: Lane) -> LinkKey {
        (validator, if self.local_id.is_some() { lane } else { Lane::Data })
    }

    fn find_sending_token(&self, to: Peer, lane: Lane) -> Option<Token> {
        match to {
            Peer::Validator(validator) => self.links.get(&self.make_link_key(validator, lane))?.active,
            Peer::Client(ClientId(id)) => {
                let token = Token(id as usize);
                (self.sessions.get(&token)?.role == Role::Client).then_some(token)
            }
        }
    }

    /// Makes one write on each connection with queued frames. `poll` writes what the socket does not take.
    pub fn flush(&mut self) {
        self.flush_datagrams();
        let mut tokens = std::mem::take(&mut self.dirty_sessions);
        for token in tokens.drain(..) {
            self.flush_session(token);
        }
        tokens.append(&mut self.dirty_sessions);
        self.dirty_sessions = tokens;
    }

    /// Dials `validator` once, unless `lane` is connected, so that a later frame need not wait for the handshake.
    pub fn connect(&mut self, validator: ValidatorId, lane: Lane) {
        self.request_dial(self.make_link_key(validator, lane));
    }

    pub fn is_connected(&self, peer: Peer, lane: Lane) -> bool {
        self.find_sending_token(peer, lane).is_some()
    }

    /// Returns the bytes for `peer` that the kernel has not yet taken.
    pub fn count_queued_bytes(&self, peer: Peer, lane: Lane) -> usize {
        match (self.find_sending_token(peer, lane).and_then(|token| self.sessions.get(&token)), peer) {
            (Some(session), _) => session.connection.count_unsent_bytes(),
            (None, Peer::Validator(validator)) => self
                .links
                .get(&self.make_link_key(validator, lane))
                .map_or(0, |link| link.queued_frames.len()),
            (None, Peer::Client(_)) => 0,
        }
    }

    /// Returns why `lane` to `validator` last failed, unless it has connected since.
    pub fn get_last_error(&self, validator: ValidatorId, lane: Lane) -> Option<&ConnectionError> {
        self.links.get(&self.make_link_key(validator, lane))?.last_error.as_ref()
    }

    pub fn get_waker(&self) -> Waker {
        self.poller.get_waker()
    }

    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }

    /// Emulates a partition: drops all frames to and from `validators`. It replaces the previous set, and has no
    /// effect unless this is a test network.
    pub fn set_unreachable(&mut self, validators: BTreeSet<ValidatorId>) {
        if self.network.genesis.is_test_network {
            self.unreachable = validators;
        }
    }
}
