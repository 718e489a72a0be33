//! The life cycle of one connection within the endpoint: registration, identification, writing and closing.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::time::Instant;

use mio::{Interest, Token};
use mojave_types::{ClientId, Lane, Micros};

use super::link::LinkKey;
use super::turn::Timer;
use super::{Endpoint, Event, Peer};
use crate::ConnectionError;
use crate::clock::read_wall_clock;
use crate::connection::Connection;
use crate::datagram::PathId;
use crate::framing::encode_stamp;

/// The bytes that TLS and TCP add to a write, for the packet count of emulated loss.
const WRITE_OVERHEAD_BYTES: usize = 22 + 52;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// An outbound connection in its handshake.
    Dialing(LinkKey),
    /// An inbound connection in its handshake.
    Accepting,
    Validator(LinkKey),
    Client,
}

pub(super) struct Session {
    pub connection: Connection,
    pub role: Role,
    pub remote_address: SocketAddr,
    pub opened_at: Instant,
    pub last_read_at: Instant,
    /// Whether the socket may have unread bytes.
    pub is_readable: bool,
    /// Whether the token is in a queue of readable sessions.
    pub is_read_queued: bool,
    /// Whether the socket reported an error or the end of the stream, which a further read returns.
    pub is_closing: bool,
    /// Whether the token is in `held_sessions`.
    pub is_held: bool,
    pub path_id: Option<PathId>,
    /// This session's share of the buffer totals in `Statistics`.
    buffered_bytes: usize,
}

impl Session {
    pub fn is_outbound(&self) -> bool {
        matches!(self.connection.tls, rustls::Connection::Client(_))
    }

    pub fn get_peer(&self, token: Token) -> Option<Peer> {
        match self.role {
            Role::Validator((validator, _)) => Some(Peer::Validator(validator)),
            Role::Client => Some(Peer::Client(ClientId(token.0 as u64))),
            Role::Dialing(_) | Role::Accepting => None,
        }
    }
}

impl Endpoint {
    pub(super) fn open_session(
        &mut self,
        mut connection: Connection,
        role: Role,
        remote_address: SocketAddr,
    ) -> Result<Token, ConnectionError> {
        let token = Token(self.next_token);
        self.next_token += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poller.get_registry().register(&mut connection.stream, token, interest)?;
        let now = Instant::now();
        self.timers.push(Reverse((now + self.limits.handshake_timeout, Timer::Handshake(token))));
        let session = Session {
            connection,
            role,
            remote_address,
            opened_at: now,
            last_read_at: now,
            is_readable: false,
            is_read_queued: false,
            is_closing: false,
            is_held: false,
            path_id: None,
            buffered_bytes: 0,
        };
        self.sessions.insert(token, session);
        Ok(token)
    }

    /// Gives the session its final role if its handshake has just completed.
    pub(super) fn identify_session(&mut self, token: Token) -> Result<(), ConnectionError> {
        let Some(session) = self.sessions.get_mut(&token) else { return Ok(()) };
        if session.get_peer(token).is_some() || session.connection.tls.is_handshaking() {
            return Ok(());
        }
        let (validator, lane) = self.tls.identify_peer(&session.connection.tls)?;
        let key = validator.map(|validator| (validator, lane));
        match session.role {
            Role::Dialing(expected) if key != Some(expected) => return Err(ConnectionError::WrongKey),
            Role::Accepting if validator == self.local_id => return Err(ConnectionError::WrongKey),
            Role::Accepting => self.handshake_count -= 1,
            _ => {}
        }
        session.role = key.map_or(Role::Client, Role::Validator);
        if let Some(key) = key {
            self.statistics.validator_connection_count += 1;
            if key.1 == Lane::Data {
                self.add_datagram_path(token, key.0);
            }
            self.attach_session(key, token);
        } else {
            self.statistics.client_connection_count += 1;
            self.enforce_client_limit();
        }
        Ok(())
    }

    /// Encrypts the session's queued frames, and writes as much as the socket takes.
    pub(super) fn flush_session(&mut self, token: Token) {
        let Some(session) = self.sessions.get_mut(&token) else { return };
        let byte_count = session.connection.plaintext.len();
        let mut result = Ok(());
        if byte_count > 0 {
            let stamp = self.emulation.map(|emulation| {
                let mut delay = emulation.compute_delay(
                    byte_count + WRITE_OVERHEAD_BYTES,
                    rand::random(),
                    rand::random(),
                );
                if session.is_outbound() {
                    delay += emulation.get_handshake_delay().saturating_sub(session.opened_at.elapsed());
                }
                encode_stamp(read_wall_clock() + delay.as_micros() as Micros)
            });
            result = session.connection.encrypt_frames(stamp.as_ref().map_or(&[], |stamp| stamp));
        }
        match result.and_then(|()| session.connection.write_socket()) {
            Ok(()) => self.update_buffer_totals(token),
            Err(error) => self.close_session(token, error.into()),
        }
    }

    /// Accounts for the session's buffers, and closes the largest session of its role if their total is too large.
    pub(super) fn update_buffer_totals(&mut self, token: Token) {
        let Some(session) = self.sessions.get_mut(&token) else { return };
        let (total, limit, name) = match session.role {
            Role::Client => (
                &mut self.statistics.client_buffer_bytes,
                self.limits.max_client_buffer_bytes,
                "client_buffer_bytes",
            ),
            Role::Validator(_) => (
                &mut self.statistics.validator_buffer_bytes,
                self.limits.max_validator_buffer_bytes,
                "validator_buffer_bytes",
            ),
            Role::Dialing(_) | Role::Accepting => return,
        };
        let byte_count = session.connection.count_unsent_bytes() + session.connection.decoder.len();
        *total = *total - std::mem::replace(&mut session.buffered_bytes, byte_count) + byte_count;
        if *total > limit {
            let role = std::mem::discriminant(&session.role);
            let candidates =
                self.sessions.iter().filter(|(_, other)| std::mem::discriminant(&other.role) == role);
            if let Some((largest, _)) = candidates.max_by_key(|(_, other)| other.buffered_bytes) {
                self.close_session(*largest, ConnectionError::LimitExceeded { name, limit });
            }
        }
    }

    pub(super) fn close_session(&mut self, token: Token, error: ConnectionError) {
        let Some(mut session) = self.sessions.remove(&token) else { return };
        // Closing alone would leave the registration in place while a forked child shares the descriptor.
        self.poller.get_registry().deregister(&mut session.connection.stream).ok();
        if let (Some(datagrams), Some(id)) = (&mut self.datagrams, session.path_id) {
            datagrams.remove_path(id);
        }
        let error = self.tls.explain_error(error);
        tracing::debug!(address = %session.remote_address, role = ?session.role, %error, "connection closed");
        match session.role {
            Role::Accepting => self.handshake_count -= 1,
            Role::Dialing(key) => self.dial_next_address(key, error),
            Role::Validator(key) => {
                self.statistics.validator_connection_count -= 1;
                self.statistics.validator_buffer_bytes -= session.buffered_bytes;
                self.detach_session(key, token, session.opened_at, error);
            }
            Role::Client => {
                self.statistics.client_connection_count -= 1;
                self.statistics.client_buffer_bytes -= session.buffered_bytes;
                self.pending_events.extend(session.get_peer(token).map(Event::Disconnected));
            }
        }
    }
}
