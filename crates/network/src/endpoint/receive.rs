//! Reading sockets fairly and delivering their frames.

use std::cmp::Reverse;

use mio::Token;
use mojave_types::{MAX_CLIENT_FRAME_BYTES, MAX_PEER_FRAME_BYTES, MAX_REPLY_FRAME_BYTES};

use super::session::Role;
use super::{Endpoint, Event, Peer, READ_BUFFER_BYTES};
use crate::ConnectionError;
use crate::clock::read_wall_clock;

/// The bytes that one turn reads from one client.
const CLIENT_READ_BYTES: usize = 64 << 10;
/// A read counts as at least this much of the clients' budget, which bounds the system calls of one turn.
const MIN_READ_COST_BYTES: usize = 1 << 10;
/// The share of the clients' budget that one handshake step uses.
const HANDSHAKE_COST_BYTES: usize = 32 << 10;
/// The window of an emulated link: a session is not read while it holds this much.
const MAX_HELD_BYTES: usize = 8 << 20;

pub(super) type Handler<'a> = dyn FnMut(Event<'_>) + 'a;

impl Endpoint {
    /// Queues the session for reading if its socket may have bytes and its emulated window is open.
    pub(super) fn queue_read(&mut self, token: Token) {
        let Some(session) = self.sessions.get_mut(&token) else { return };
        let is_window_full = session.is_held && session.connection.decoder.len() >= MAX_HELD_BYTES;
        if session.is_readable && !session.is_read_queued && !is_window_full {
            session.is_read_queued = true;
            match session.role {
                Role::Validator(_) | Role::Dialing(_) => self.readable_validators.push_back(token),
                Role::Client | Role::Accepting => self.readable_clients.push_back(token),
            }
        }
    }

    /// Reads every readable validator, then clients until their shared budget is used.
    pub(super) fn read_sockets(&mut self, handle: &mut Handler<'_>) {
        for _ in 0..self.readable_validators.len() {
            let Some(token) = self.readable_validators.pop_front() else { break };
            self.read_session(token, self.limits.max_validator_read_bytes, handle);
        }
        let mut budget = self.limits.max_client_read_bytes;
        for _ in 0..self.readable_clients.len() {
            let Some(token) = self.readable_clients.pop_front() else { break };
            let is_handshake =
                self.sessions.get(&token).is_some_and(|session| session.role == Role::Accepting);
            let min_cost = if is_handshake { HANDSHAKE_COST_BYTES } else { MIN_READ_COST_BYTES };
            budget = budget.saturating_sub(self.read_session(token, CLIENT_READ_BYTES, handle).max(min_cost));
            if budget == 0 {
                break;
            }
        }
    }

    /// Reads about `max_bytes` at most, and returns the bytes read.
    fn read_session(&mut self, token: Token, max_bytes: usize, handle: &mut Handler<'_>) -> usize {
        let read_size = max_bytes.clamp(1, READ_BUFFER_BYTES);
        let mut total_bytes = 0;
        while let Some(session) = self.sessions.get_mut(&token) {
            session.is_read_queued = false;
            if !session.is_readable || total_bytes >= max_bytes.max(1) {
                break;
            }
            match self.read_once(token, read_size) {
                Ok(byte_count) => total_bytes += byte_count,
                Err(error) => self.close_session(token, error),
            }
            self.emit_pending_events(handle);
            self.deliver_frames(token, handle);
        }
        self.queue_read(token);
        total_bytes
    }

    fn read_once(&mut self, token: Token, read_size: usize) -> Result<usize, ConnectionError> {
        let Some(session) = self.sessions.get_mut(&token) else { return Ok(0) };
        let byte_count = session.connection.read_socket(&mut self.read_buffer[..read_size])?;
        // A short read empties the socket, and later bytes raise a new event. An end of stream that was already
        // reported does not.
        session.is_readable = byte_count == read_size || (session.is_closing && byte_count > 0);
        session.last_read_at = self.turn_start;
        if session.get_peer(token).is_none() || session.connection.tls.wants_write() {
            self.identify_session(token)?;
            self.flush_session(token);
        }
        Ok(byte_count)
    }

    /// Delivers the frames whose emulated delivery time has come.
    pub(super) fn release_held_frames(&mut self, handle: &mut Handler<'_>) {
        if self.held_sessions.is_empty() {
            return;
        }
        let wall_time = read_wall_clock();
        while let Some(Reverse((_, token))) =
            self.held_sessions.peek().copied().filter(|held| held.0.0 <= wall_time)
        {
            self.held_sessions.pop();
            if let Some(session) = self.sessions.get_mut(&token) {
                session.is_held = false;
            }
            self.deliver_frames(token, handle);
            self.queue_read(token);
        }
    }

    fn deliver_frames(&mut self, token: Token, handle: &mut Handler<'_>) {
        let Some(session) = self.sessions.get_mut(&token) else { return };
        let Some(from) = session.get_peer(token) else { return };
        if !session.is_held {
            let (max_frame_bytes, is_reachable) = match from {
                Peer::Client(_) => (MAX_CLIENT_FRAME_BYTES, true),
                Peer::Validator(validator) => (
                    if self.local_id.is_some() { MAX_PEER_FRAME_BYTES } else { MAX_REPLY_FRAME_BYTES },
                    !self.unreachable.contains(&validator),
                ),
            };
            let wall_time = self.network.genesis.is_test_network.then(read_wall_clock);
            let statistics = &mut self.statistics;
            let result = session.connection.decoder.deliver_frames(max_frame_bytes, wall_time, |bytes| {
                if is_reachable {
                    statistics.received_frame_count += 1;
                    statistics.received_bytes += bytes.len() as u64;
                    handle(Event::Frame { from, bytes });
                }
            });
            match result {
                Ok(held_until) => {
                    session.is_held = held_until.is_some();
                    self.held_sessions.extend(held_until.map(|time| Reverse((time, token))));
                }
                Err(error) => self.close_session(token, error),
            }
        }
        self.update_buffer_totals(token);
    }

    pub(super) fn emit_pending_events(&mut self, handle: &mut Handler<'_>) {
        self.pending_events.drain(..).for_each(handle);
    }
}
