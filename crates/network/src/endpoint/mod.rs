//! The endpoint, which composes the components, and the methods that send. `turn` has those that receive.

mod committees;
mod datagrams;
mod handshake;
mod turn;
mod unknown_peers;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use mio::Token;
use mojave_crypto::PublicKey;
use mojave_types::{
    ClientId, CredentialError, Lane, MAX_CLIENT_FRAME_BYTES, MAX_PEER_FRAME_BYTES, MAX_REPLY_FRAME_BYTES,
    Network, ValidatorId, encode,
};

pub use self::unknown_peers::UnknownPeer;
use crate::admission::{Admission, RevocationCheck};
use crate::config::{EndpointConfig, Identity};
use crate::datagram::Routes;
use crate::emulation::wrap_sockets;
use crate::error::ConnectionError;
use crate::event::{LinkKey, LinkStatistics, Peer, Statistics};
use crate::links::Links;
use crate::sessions::{Class, ReadQueue, Session, Sessions};
use crate::sockets::{KernelSockets, Readiness, Sockets, Waker};
use crate::tls::TlsContext;

/// All connections of one validator or client. One thread alternates between `poll`, `send` and `flush`.
pub struct Endpoint {
    network: Arc<Network>,
    /// The handovers of `network` whose members `tls` accepts.
    handover_counts: Vec<u32>,
    identity: Identity,
    local_id: Option<ValidatorId>,
    /// A client's first frame on each connection.
    greeting: Option<Vec<u8>>,
    tls: TlsContext,
    waker: Waker,
    sockets: Box<dyn Sockets>,
    sessions: Sessions,
    read_queue: ReadQueue,
    links: Links,
    admission: Admission,
    /// `None` while there is no UDP socket.
    routes: Option<Routes>,
    /// When a client binds its UDP socket. It is `None` after that, and without datagrams.
    client_bind_time: Option<Instant>,
    /// The clients whose departure the caller has yet to see.
    closed_clients: Vec<Peer>,
    /// `None` while unknown peers are refused.
    unknown_peer_frames: Option<Vec<(UnknownPeer, Vec<u8>)>>,
    ready_streams: Vec<Readiness>,
    turn_start: Instant,
    /// Only the counters of turns and frames are kept here.
    statistics: Statistics,
}

/// Returns the limit on a frame between ends that are each a validator or a client.
fn get_max_frame_bytes(is_from_validator: bool, is_to_validator: bool) -> usize {
    match (is_from_validator, is_to_validator) {
        (true, true) => MAX_PEER_FRAME_BYTES,
        (true, false) => MAX_REPLY_FRAME_BYTES,
        (false, _) => MAX_CLIENT_FRAME_BYTES,
    }
}

fn create_input_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, message.into())
}

impl Endpoint {
    pub fn new(
        EndpointConfig { network, identity, listener, emulation, limits }: EndpointConfig,
    ) -> io::Result<Self> {
        let (local_id, greeting) = match &identity {
            Identity::Validator(id, secret_key) => {
                let key = secret_key.public_key();
                if network.get_validator(*id).is_none_or(|info| info.public_key != key) {
                    return Err(create_input_error(format!(
                        "genesis does not list key {key} for validator {id}"
                    )));
                }
                (Some(*id), None)
            }
            Identity::Client(credential) => {
                (None, Some(encode(&credential.as_ref().and_then(|credential| credential.signed.as_ref()))))
            }
        };
        let handover_counts = network.count_handovers();
        let kernel = KernelSockets::new()?;
        let waker = kernel.get_waker();
        let mut endpoint = Self {
            tls: TlsContext::new(&network, &identity, mojave_types::WIRE_VERSIONS)
                .map_err(io::Error::other)?,
            sockets: wrap_sockets(kernel, &network, emulation).map_err(create_input_error)?,
            client_bind_time: (limits.uses_datagrams && local_id.is_none())
                .then(|| Instant::now() + datagrams::CLIENT_BIND_DELAY),
            sessions: Sessions::new(limits.clone()),
            read_queue: ReadQueue::default(),
            links: Links::new(network.clone(), local_id, limits, waker.clone()),
            admission: Admission::new(network.clone()),
            routes: None,
            closed_clients: Vec::new(),
            unknown_peer_frames: None,
            ready_streams: Vec::new(),
            turn_start: Instant::now(),
            statistics: Statistics::default(),
            handover_counts,
            identity,
            network,
            local_id,
            greeting,
            waker,
        };
        listener.map(|listener| endpoint.start_listening(listener)).transpose()?;
        Ok(endpoint)
    }

    /// Accepts connections from `listener`, for a validator that was not ready to do so when it created the endpoint.
    pub fn start_listening(&mut self, listener: std::net::TcpListener) -> io::Result<()> {
        if self.local_id.is_none() {
            return Err(create_input_error("a listener requires a validator identity"));
        }
        let (address, kernel) = (listener.local_addr()?, self.sockets.get_kernel());
        if self.sessions.get_limits().uses_datagrams {
            match kernel.bind_datagram_sockets(Some(address)) {
                Ok(info) => self.routes = Some(Routes::new(info, self.waker.clone())),
                Err(error) => {
                    tracing::warn!(%address, %error, "cannot bind the UDP port, so all frames will use TCP")
                }
            }
        }
        kernel.start_listening(listener)
    }

    /// Queues `frame` for the next `flush`, and dials if there is no connection. It drops the frame if the queue is
    /// full, the frame is too large or the peer is unknown. Between a client and a validator, `lane` is ignored.
    pub fn send(&mut self, to: Peer, lane: Lane, frame: &[u8]) {
        let max_frame_bytes = get_max_frame_bytes(self.local_id.is_some(), matches!(to, Peer::Validator(_)));
        if frame.len() > max_frame_bytes {
            tracing::error!(?to, size = frame.len(), max_frame_bytes, "dropped an oversized frame");
        } else if self
            .queue_datagram_frame(to, lane, frame)
            .unwrap_or_else(|| self.queue_stream_frame(to, lane, frame))
        {
            self.statistics.sent_frame_count += 1;
            self.statistics.sent_bytes += frame.len() as u64;
            return;
        }
        self.statistics.dropped_frame_count += 1;
    }

    fn queue_stream_frame(&mut self, to: Peer, lane: Lane, frame: &[u8]) -> bool {
        match (self.find_sending_token(to, lane), to) {
            (Some(token), _) => match &mut self.routes {
                Some(routes) => routes.queue_stream_frame(token, frame, &mut self.sessions),
                None => self.sessions.queue_frame(token, frame),
            },
            (None, Peer::Validator(validator)) => {
                self.links.queue_until_connected(self.make_link_key(validator, lane), frame)
            }
            (None, Peer::Client(_)) => false,
        }
    }

    fn make_link_key(&self, validator: ValidatorId, lane: Lane) -> LinkKey {
        (validator, if self.local_id.is_some() { lane } else { Lane::Data })
    }

    fn find_sending_token(&self, to: Peer, lane: Lane) -> Option<Token> {
        match to {
            Peer::Validator(validator) => self.links.get_active_token(self.make_link_key(validator, lane)),
            Peer::Client(client) => {
                let token = Token(client.get_connection_number() as usize);
                (self.sessions.get(token)?.role.get_class() == Class::Client).then_some(token)
            }
        }
    }

    /// Makes one write on each connection with queued frames. `poll` writes what the socket does not take.
    pub fn flush(&mut self) {
        if let Some(routes) = &mut self.routes {
            routes.flush_routes(&mut self.sessions, &mut *self.sockets);
        }
        self.sessions.flush_queued_frames(&mut *self.sockets);
        self.release_closed_sessions();
    }

    /// Dials `validator` once, unless `lane` is connected, so that a later frame need not wait for the handshake.
    pub fn connect(&mut self, validator: ValidatorId, lane: Lane) {
        self.links.request_dial(self.make_link_key(validator, lane));
    }

    pub fn is_connected(&self, peer: Peer, lane: Lane) -> bool {
        self.find_sending_token(peer, lane).is_some()
    }

    /// Returns the highest of `WIRE_VERSIONS` that a connected peer supports.
    pub fn get_wire_version(&self, peer: Peer, lane: Lane) -> Option<u16> {
        let session = self.sessions.get(self.find_sending_token(peer, lane)?)?;
        Some(self.tls.find_protocol(&session.connection.tls)?.version)
    }

    /// Returns the bytes for `peer` that the kernel has not yet taken.
    pub fn count_queued_bytes(&self, peer: Peer, lane: Lane) -> usize {
        match (self.find_sending_token(peer, lane).and_then(|token| self.sessions.get(token)), peer) {
            (Some(Session { connection, .. }), _) => {
                connection.count_unsent_bytes()
                    + self.routes.as_ref().map_or(0, |routes| routes.count_unsent_bytes(connection.token))
            }
            (None, Peer::Validator(validator)) => {
                self.links.count_queued_bytes(self.make_link_key(validator, lane))
            }
            (None, Peer::Client(_)) => 0,
        }
    }

    /// Returns when bytes last arrived from `validator` on `lane`, if its current frame is incomplete.
    pub fn get_partial_frame_time(&self, validator: ValidatorId, lane: Lane) -> Option<Instant> {
        (self.links.list_tokens(self.make_link_key(validator, lane)))
            .filter_map(|token| self.sessions.get(token))
            .filter(|session| !session.connection.received.is_empty())
            .map(|session| session.last_read_at)
            .max()
    }

    /// Returns why `lane` to `validator` last failed, unless it has connected since.
    pub fn get_last_error(&self, validator: ValidatorId, lane: Lane) -> Option<&ConnectionError> {
        self.links.get_last_error(self.make_link_key(validator, lane))
    }

    /// Replaces the revoked keys with `SystemConfig::revoked_credentials`, and disconnects their clients.
    pub fn set_revoked_credentials(&mut self, revocations: &BTreeMap<PublicKey, u64>) {
        let clients = self.admission.set_revocations(revocations);
        self.close_refused_clients(clients);
    }

    /// Also refuses the clients for which `check` returns true, and disconnects those that are connected.
    pub fn set_revocation_check(&mut self, check: RevocationCheck) {
        let clients = self.admission.set_revocation_check(check);
        self.close_refused_clients(clients);
    }

    fn close_refused_clients(&mut self, clients: Vec<(Token, CredentialError)>) {
        for (token, cause) in clients {
            self.sessions.close_session(token, ConnectionError::CredentialRefused(cause));
        }
        self.release_closed_sessions();
    }

    /// Returns whether `client` is connected with the right to confirm archived objects.
    pub fn is_archiver(&self, client: ClientId) -> bool {
        self.admission
            .get_client(Token(client.get_connection_number() as usize))
            .is_some_and(|client| client.is_archiver)
    }

    pub fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    pub fn read_link_statistics(&mut self, validator: ValidatorId) -> LinkStatistics {
        let peer = Peer::Validator(validator);
        let lanes = [Lane::Control, Lane::Data, Lane::Bulk];
        let queued_bytes = lanes.iter().map(|lane| self.count_queued_bytes(peer, *lane)).sum();
        let Some(token) = self.find_sending_token(peer, Lane::Data) else {
            return LinkStatistics { queued_bytes, ..LinkStatistics::default() };
        };
        let round_trip = (self.routes.as_ref().and_then(|routes| routes.get_round_trip(token)))
            .or_else(|| self.sockets.get_kernel().read_round_trip(token));
        LinkStatistics {
            is_connected: true,
            round_trip: round_trip.unwrap_or_default(),
            queued_bytes,
            lost_packet_count: self.routes.as_ref().map_or(0, |routes| routes.count_lost_packets(token)),
        }
    }

    pub fn get_statistics(&self) -> Statistics {
        let [validators, clients, handshakes] =
            [Class::Validator, Class::Client, Class::Handshake].map(|class| self.sessions.get_usage(class));
        Statistics {
            lost_packet_count: self.routes.as_ref().map_or(0, |routes| routes.lost_packet_count),
            sent_packet_count: self.routes.as_ref().map_or(0, |routes| routes.sent_packet_count),
            refused_client_count: self.admission.get_refused_count(),
            validator_connection_count: validators.session_count,
            client_connection_count: clients.session_count,
            handshake_count: handshakes.session_count,
            validator_buffer_bytes: validators.buffered_bytes,
            client_buffer_bytes: clients.buffered_bytes,
            next_credential_expiry_ms: self.admission.get_next_expiry_ms(),
            ..self.statistics
        }
    }
}
