//! All sessions of an endpoint, and the limits on their number, their buffers and the time of their handshakes.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::Token;
use mojave_crypto::PublicKey;

use super::connection::Connection;
use super::session::{Class, Role, Session};
use super::timeouts::{RaisedTimeouts, SLOW_HANDSHAKE_DOUBLINGS, double_timeout, get_remote_network};
use crate::config::Limits;
use crate::error::ConnectionError;
use crate::framing::{ESCAPE, append_frame};
use crate::sockets::Sockets;

/// What a silent peer gets beyond `Limits::dead_peer_timeout`. The kernel first retransmits after three.
const DEAD_PEER_ROUND_TRIPS: u32 = 8;
/// If a connection lasted this many of its timeouts, the expiry of one shows an outage and not a slow path.
const STABLE_TIMEOUT_COUNT: u32 = 4;
/// The limits on all connections of unknown peers together.
const MAX_UNKNOWN_PEER_COUNT: usize = 256;
const MAX_UNKNOWN_PEER_BUFFER_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub session_count: usize,
    pub buffered_bytes: usize,
}

/// A session that has left the table. Its socket is still open, and other components may still refer to it.
pub(crate) struct ClosedSession {
    pub session: Session,
    pub error: ConnectionError,
}

pub(crate) struct Sessions {
    limits: Limits,
    sessions: HashMap<Token, Session>,
    /// Indexed by `Class`.
    usage: [Usage; 5],
    /// Sessions with frames to flush.
    dirty_tokens: VecDeque<Token>,
    /// When to examine each inbound handshake.
    handshake_deadlines: BTreeSet<(Instant, Token)>,
    handshake_timeouts: RaisedTimeouts,
    dead_peer_timeouts: RaisedTimeouts,
    closed: VecDeque<ClosedSession>,
}

/// Returns the timeouts of an inbound handshake without and with a valid hello.
fn list_handshake_timeouts(session: &Session) -> [Duration; 2] {
    [session.timeout, double_timeout(session.timeout, SLOW_HANDSHAKE_DOUBLINGS)]
}

impl Sessions {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            sessions: HashMap::default(),
            usage: Default::default(),
            dirty_tokens: VecDeque::new(),
            handshake_deadlines: BTreeSet::new(),
            handshake_timeouts: RaisedTimeouts::default(),
            dead_peer_timeouts: RaisedTimeouts::default(),
            closed: VecDeque::new(),
        }
    }

    pub fn get(&self, token: Token) -> Option<&Session> {
        self.sessions.get(&token)
    }

    pub fn get_mut(&mut self, token: Token) -> Option<&mut Session> {
        self.sessions.get_mut(&token)
    }

    pub fn list_unknown_peers(&self) -> Vec<(Token, PublicKey)> {
        let find_key = |(token, session): (&Token, &Session)| match session.role {
            Role::UnknownPeer { key, .. } => Some((*token, key)),
            _ => None,
        };
        self.sessions.iter().filter_map(find_key).collect()
    }

    pub fn get_limits(&self) -> &Limits {
        &self.limits
    }

    pub fn set_min_turn_interval(&mut self, interval: std::time::Duration) {
        self.limits.min_turn_interval = interval;
    }

    pub fn get_usage(&self, class: Class) -> Usage {
        self.usage[class as usize]
    }

    /// `role` is `Dialing` or `Accepting`.
    pub fn open_session(
        &mut self,
        token: Token,
        tls: rustls::Connection,
        role: Role,
        remote_address: SocketAddr,
        now: Instant,
    ) {
        let mut session = Session::new(Connection::new(token, tls), role, remote_address, now);
        if role == Role::Accepting {
            session.connection.is_writable = true;
            session.timeout =
                self.handshake_timeouts.get_timeout(remote_address, self.limits.handshake_timeout, now);
            self.handshake_deadlines.insert((now + session.timeout, token));
        }
        self.insert_session(session);
    }

    fn insert_session(&mut self, session: Session) {
        let class = session.role.get_class();
        self.sessions.insert(session.connection.token, session);
        self.usage[class as usize].session_count += 1;
        match class {
            Class::Handshake => self.evict_excess(class, "handshake_count", self.limits.max_handshakes),
            Class::Client => self.evict_excess(class, "client_connection_count", self.limits.max_clients),
            Class::UnknownPeer => self.evict_excess(class, "unknown_peer_count", MAX_UNKNOWN_PEER_COUNT),
            Class::Dial | Class::Validator => {}
        }
    }

    fn remove_session(&mut self, token: Token) -> Option<Session> {
        let mut session = self.sessions.remove(&token)?;
        let usage = &mut self.usage[session.role.get_class() as usize];
        usage.session_count -= 1;
        usage.buffered_bytes -= std::mem::take(&mut session.buffered_bytes);
        for timeout in list_handshake_timeouts(&session) {
            self.handshake_deadlines.remove(&(session.opened_at + timeout, token));
        }
        Some(session)
    }

    /// Closes the least recently active session of the credential, or else the address, that has the most sessions in
    /// `class`, so a flood displaces only itself.
    fn evict_excess(&mut self, class: Class, name: &'static str, limit: usize) {
        if self.get_usage(class).session_count <= limit {
            return;
        }
        let get_owner = |session: &Session| match session.role {
            Role::Client { key: Some(key), .. } => (Some(key), None),
            _ => (None, Some(get_remote_network(session.remote_address))),
        };
        let candidates = self.sessions.values().filter(|session| session.role.get_class() == class);
        let mut counts = HashMap::<_, usize>::default();
        candidates.clone().for_each(|session| *counts.entry(get_owner(session)).or_default() += 1);
        let rank_session = |session: &Session| {
            let owner_count = Reverse(counts.get(&get_owner(session)));
            (owner_count, session.has_valid_hello(), session.last_read_at, session.connection.token)
        };
        if let Some((.., token)) = candidates.map(rank_session).min() {
            self.close_session(token, ConnectionError::LimitExceeded { name, limit });
        }
    }

    /// Ends the handshake of a session.
    pub fn establish_session(&mut self, token: Token, role: Role, sockets: &mut dyn Sockets, now: Instant) {
        let Some(mut session) = self.remove_session(token) else { return };
        let result = sockets.get_kernel().configure_established(token, |round_trip| {
            let base = self.limits.dead_peer_timeout + DEAD_PEER_ROUND_TRIPS * round_trip;
            self.dead_peer_timeouts.get_timeout(session.remote_address, base, now)
        });
        match result {
            Ok(timeout) => {
                (session.role, session.timeout) = (role, timeout);
                session.handshake_duration = now - session.opened_at;
                self.insert_session(session);
            }
            Err(error) => self.closed.push_back(ClosedSession { session, error: error.into() }),
        }
    }

    pub fn close_session(&mut self, token: Token, error: ConnectionError) {
        let Some(session) = self.remove_session(token) else { return };
        let (address, now) = (session.remote_address, Instant::now());
        match session.role {
            _ if !error.is_timeout() => {}
            Role::Accepting => self.handshake_timeouts.raise_timeout(address, session.timeout, now),
            Role::Dialing(_) | Role::Refused { .. } | Role::UnknownPeer { .. } => {}
            Role::AwaitingVerdict(_) | Role::Validator(_) | Role::Client { .. } => {
                if now
                    < session.opened_at + session.handshake_duration + STABLE_TIMEOUT_COUNT * session.timeout
                {
                    self.dead_peer_timeouts.raise_timeout(address, session.timeout, now);
                }
            }
        }
        self.closed.push_back(ClosedSession { session, error });
    }

    pub fn take_closed_session(&mut self) -> Option<ClosedSession> {
        self.closed.pop_front()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.handshake_deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub fn expire_handshakes(&mut self, now: Instant) {
        while self.get_deadline().is_some_and(|deadline| deadline <= now)
            && let Some((_, token)) = self.handshake_deadlines.pop_first()
            && let Some(session) = self.sessions.get(&token)
        {
            let timeout = list_handshake_timeouts(session)[usize::from(session.has_valid_hello())];
            if now < session.opened_at + timeout {
                self.handshake_deadlines.insert((session.opened_at + timeout, token));
            } else {
                self.close_session(token, ConnectionError::HandshakeTimeout(timeout));
            }
        }
    }

    /// Returns whether the session had room for `frame`.
    pub fn queue_frame(&mut self, token: Token, frame: &[u8]) -> bool {
        let Some(Session { connection, .. }) = self.sessions.get_mut(&token) else { return false };
        if connection.count_unsent_bytes() >= self.limits.max_queue_bytes {
            return false;
        }
        if connection.plaintext.is_empty() {
            self.dirty_tokens.push_back(token);
        }
        append_frame(&mut connection.plaintext, frame);
        true
    }

    /// Returns whether `queue_frame` would accept a frame.
    pub fn has_queue_room(&self, token: Token) -> bool {
        self.get(token)
            .is_some_and(|session| session.connection.count_unsent_bytes() < self.limits.max_queue_bytes)
    }

    /// Queues a frame for the peer's transport. It is never dropped, since the stream would have a gap.
    pub fn queue_escaped_frame(&mut self, token: Token, frame: &[u8]) {
        let Some(Session { connection, .. }) = self.sessions.get_mut(&token) else { return };
        self.dirty_tokens.push_back(token);
        connection.plaintext.extend(ESCAPE);
        append_frame(&mut connection.plaintext, frame);
    }

    /// Counts the bytes that the session's datagram path holds toward the limit of its class.
    pub fn set_path_bytes(&mut self, token: Token, byte_count: usize) {
        self.sessions.entry(token).and_modify(|session| session.path_bytes = byte_count);
        self.update_buffered_bytes(token);
    }

    pub fn flush_queued_frames(&mut self, sockets: &mut dyn Sockets) {
        while let Some(token) = self.dirty_tokens.pop_front() {
            self.flush_session(token, sockets);
        }
    }

    pub fn flush_session(&mut self, token: Token, sockets: &mut dyn Sockets) {
        match self.sessions.get_mut(&token).map(|session| session.connection.write_socket(sockets)) {
            Some(Err(error)) => self.close_session(token, error.into()),
            _ => self.update_buffered_bytes(token),
        }
    }

    /// Accounts for the session's buffers, and closes the largest session of its class if their total is too large.
    pub fn update_buffered_bytes(&mut self, token: Token) {
        let Some(session) = self.sessions.get_mut(&token) else { return };
        let class = session.role.get_class();
        let (name, limit) = match class {
            Class::Client => ("client_buffer_bytes", self.limits.max_client_buffer_bytes),
            Class::Validator => ("validator_buffer_bytes", self.limits.max_validator_buffer_bytes),
            Class::UnknownPeer => ("unknown_peer_buffer_bytes", MAX_UNKNOWN_PEER_BUFFER_BYTES),
            Class::Dial | Class::Handshake => return,
        };
        let total = &mut self.usage[class as usize].buffered_bytes;
        let byte_count =
            session.connection.count_unsent_bytes() + session.connection.received.len() + session.path_bytes;
        *total = *total - std::mem::replace(&mut session.buffered_bytes, byte_count) + byte_count;
        if *total > limit {
            let candidates = self.sessions.iter().filter(|(_, other)| other.role.get_class() == class);
            if let Some((largest, _)) = candidates.max_by_key(|(_, other)| other.buffered_bytes) {
                self.close_session(*largest, ConnectionError::LimitExceeded { name, limit });
            }
        }
    }
}
