//! Passing a session to the other components when its handshake completes, and removing it from them when it closes.

use borsh::BorshDeserialize;
use mio::Token;
use mojave_crypto::PublicKey;
use mojave_types::{CredentialError, SignedCredential, decode, encode};

use super::Endpoint;
use crate::admission::MAX_GREETING_BYTES;
use crate::buffer::ByteQueue;
use crate::error::ConnectionError;
use crate::event::LinkKey;
use crate::framing::{LENGTH_BYTES, peek_frame};
use crate::sessions::{ClosedSession, Role};
use crate::tls::RemoteIdentity;

/// What a refused client may send before its connection is reset.
const MAX_DISCARDED_BYTES: usize = 256 << 10;

/// Decodes and removes the first frame, if it is complete.
fn take_greeting<T: BorshDeserialize>(received: &mut ByteQueue) -> Result<Option<T>, ConnectionError> {
    let Some(frame) = peek_frame(received, MAX_GREETING_BYTES)? else { return Ok(None) };
    let (greeting, size) = (decode(frame).map_err(|_| ConnectionError::MalformedGreeting)?, frame.len());
    received.consume(LENGTH_BYTES + size);
    Ok(Some(greeting))
}

impl Endpoint {
    /// Takes the steps for which the session has received enough.
    pub(super) fn advance_handshake(&mut self, token: Token) -> Result<(), ConnectionError> {
        self.release_closed_sessions();
        let Some(session) = self.sessions.get_mut(token) else { return Ok(()) };
        let (tls, received) = (&session.connection.tls, &mut session.connection.received);
        match session.role {
            _ if tls.is_handshaking() => {}
            Role::Dialing(key) if self.tls.identify_peer(tls)? == RemoteIdentity::Validator(key) => {
                self.attach_validator(token, key);
            }
            Role::Dialing(_) => return Err(ConnectionError::WrongKey),
            Role::Accepting => match self.tls.identify_peer(tls)? {
                RemoteIdentity::Validator(key) if Some(key.0) != self.local_id => {
                    self.attach_validator(token, key)
                }
                RemoteIdentity::UnknownPeer(key) if self.unknown_peer_frames.is_some() => {
                    self.attach_unknown_peer(token, key)
                }
                RemoteIdentity::Validator(_) | RemoteIdentity::UnknownPeer(_) => {
                    return Err(ConnectionError::WrongKey);
                }
                RemoteIdentity::Client(key) => self.admit_client(token, key)?,
            },
            Role::AwaitingVerdict(key) => match take_greeting::<Option<CredentialError>>(received)? {
                None => {}
                Some(Some(cause)) => return Err(ConnectionError::CredentialRefused(cause)),
                Some(None) => {
                    session.role = Role::Validator(key);
                    self.links.clear_error(key);
                    self.offer_path(token);
                }
            },
            Role::Refused { discarded_bytes } => {
                let discarded_bytes = discarded_bytes + std::mem::take(received).len();
                if discarded_bytes > MAX_DISCARDED_BYTES {
                    return Err(ConnectionError::LimitExceeded {
                        name: "discarded_bytes",
                        limit: MAX_DISCARDED_BYTES,
                    });
                }
                session.role = Role::Refused { discarded_bytes };
            }
            Role::UnknownPeer { .. } => self.read_unknown_peer(token),
            Role::Validator(_) | Role::Client { .. } => {}
        }
        Ok(())
    }

    fn attach_validator(&mut self, token: Token, key: LinkKey) {
        let role = if self.greeting.is_some() { Role::AwaitingVerdict(key) } else { Role::Validator(key) };
        self.sessions.establish_session(token, role, &mut *self.sockets, self.turn_start);
        match &self.greeting {
            Some(greeting) => _ = self.sessions.queue_frame(token, greeting),
            None => self.links.clear_error(key),
        }
        self.links.attach_session(key, token, &mut self.sessions);
        self.offer_path(token);
    }

    /// Sends the verdict once the client's credential has arrived. `key` is the one that the client has proved.
    fn admit_client(&mut self, token: Token, key: Option<PublicKey>) -> Result<(), ConnectionError> {
        let Some(session) = self.sessions.get_mut(token) else { return Ok(()) };
        let received = &mut session.connection.received;
        let Some(signed) = take_greeting::<Option<SignedCredential>>(received)? else { return Ok(()) };
        let verdict = self.admission.admit_client(token, session.remote_address, key, signed.as_ref());
        match verdict {
            Ok(client) => {
                let role =
                    Role::Client { key: client.key, id: self.admission.create_client_id(token, client.key) };
                self.sessions.establish_session(token, role, &mut *self.sockets, self.turn_start);
            }
            Err(_) => session.role = Role::Refused { discarded_bytes: std::mem::take(received).len() },
        }
        self.sessions.queue_frame(token, &encode(&verdict.err()));
        Ok(())
    }

    pub(super) fn release_closed_sessions(&mut self) {
        while let Some(ClosedSession { session, error }) = self.sessions.take_closed_session() {
            let (token, address) = (session.connection.token, session.remote_address);
            let error = self.tls.explain_error(error);
            tracing::debug!(%address, role = ?session.role, %error, "connection closed");
            self.sockets.close_stream(token);
            self.admission.remove_client(token);
            if let Some(routes) = &mut self.routes {
                routes.remove_route(token);
            }
            match session.role {
                Role::Dialing(key) | Role::AwaitingVerdict(key) | Role::Validator(key) => {
                    self.links.remove_session(key, ClosedSession { session, error }, &mut self.sessions);
                }
                Role::Accepting | Role::Client { .. } => {
                    self.closed_clients.extend(session.get_peer());
                    if !error.is_expected_in_restart() && self.admission.try_reserve_log_line() {
                        tracing::info!(%address, %error, "closed an inbound connection");
                    }
                }
                Role::Refused { .. } | Role::UnknownPeer { .. } => {}
            }
        }
    }
}
