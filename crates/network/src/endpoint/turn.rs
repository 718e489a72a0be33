//! One turn of the event loop: waiting, then new connections, packets, frames and timers.

use std::io;
use std::time::{Duration, Instant};

use mio::Token;
use mojave_types::CredentialError;

use super::{Endpoint, get_max_frame_bytes};
use crate::datagram::Routes;
use crate::error::ConnectionError;
use crate::event::{Event, Handler, Peer};
use crate::framing::decode_stream;
use crate::sessions::Role;
use crate::sockets::Readiness;

/// Bounds the time that one turn spends on new handshakes.
const MAX_ACCEPTS_PER_TURN: usize = 16;

impl Endpoint {
    /// Passes events to `handle`. It returns after a turn with events, a call of a waker or `timeout`.
    pub fn poll(&mut self, timeout: Option<Duration>, handle: &mut dyn FnMut(Event<'_>)) -> io::Result<()> {
        self.follow_committees();
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            let is_woken = self.wait_for_work(deadline, timeout == Some(Duration::ZERO))?;
            self.turn_start = Instant::now();
            let (mut has_events, mut frame_count, mut byte_count) = (false, 0, 0);
            self.run_turn(&mut |event| {
                has_events = true;
                if let Event::Frame { bytes, .. } = event {
                    frame_count += 1;
                    byte_count += bytes.len() as u64;
                }
                handle(event);
            });
            self.statistics.turn_count += 1;
            self.statistics.received_frame_count += frame_count;
            self.statistics.received_bytes += byte_count;
            if has_events
                || is_woken
                || self.has_unknown_peer_frames()
                || deadline.is_some_and(|deadline| deadline <= Instant::now())
            {
                return Ok(());
            }
            self.flush();
        }
    }

    /// Changes `Limits::min_turn_interval`.
    pub fn set_min_turn_interval(&mut self, interval: Duration) {
        self.sessions.set_min_turn_interval(interval);
    }

    /// Returns whether a waker was called.
    fn wait_for_work(&mut self, caller_deadline: Option<Instant>, is_immediate: bool) -> io::Result<bool> {
        let has_backlog =
            !(self.read_queue.is_empty() && self.links.events.is_empty() && self.closed_clients.is_empty())
                || self.routes.as_ref().is_some_and(|routes| !routes.urgent_frames.is_empty());
        if is_immediate || has_backlog {
            return self.sockets.wait_for_readiness(
                self.turn_start,
                Some(self.turn_start),
                &mut self.ready_streams,
            );
        }
        let deadlines = [
            caller_deadline,
            self.sessions.get_deadline(),
            self.links.get_deadline(),
            self.admission.get_deadline(),
            self.routes.as_ref().and_then(Routes::get_deadline),
        ];
        let earliest_turn = self.turn_start + self.sessions.get_limits().min_turn_interval;
        self.sockets.wait_for_readiness(
            earliest_turn,
            deadlines.into_iter().flatten().min(),
            &mut self.ready_streams,
        )
    }

    fn run_turn(&mut self, handle: &mut Handler<'_>) {
        let now = self.turn_start;
        while let Some(token) = self.admission.take_expired_client() {
            self.sessions.close_session(token, ConnectionError::CredentialRefused(CredentialError::Expired));
        }
        self.apply_readiness();
        self.accept_connections();
        if let Some(routes) = &mut self.routes {
            routes.receive_packets(&mut *self.sockets, &mut self.sessions, &mut self.read_queue, now);
        }
        self.read_queue.start_turn(self.sessions.get_limits());
        while let Some((token, max_bytes)) = self.read_queue.take_next(self.sessions.get_limits()) {
            let mut byte_count = 0;
            if let Err(error) = self.read_session(token, max_bytes, &mut byte_count, handle) {
                self.sessions.close_session(token, error);
            }
            self.read_queue.finish_read(self.sessions.get_mut(token), byte_count);
        }
        if let Some(routes) = &mut self.routes {
            routes.urgent_frames.deliver_frames(self.sessions.get_limits().max_validator_read_bytes, handle);
        }
        self.replace_stalled_connections();
        self.sessions.expire_handshakes(now);
        self.links.advance_dials(&self.tls, &mut self.sessions, &mut *self.sockets, now);
        self.emit_connection_events(handle);
    }

    fn apply_readiness(&mut self) {
        for Readiness { token, is_readable, is_writable } in self.ready_streams.drain(..) {
            let Some(session) = self.sessions.get_mut(token) else { continue };
            session.connection.is_readable |= is_readable;
            session.connection.is_writable |= is_writable;
            self.read_queue.push_session(session);
            if is_writable && session.connection.tls.wants_write() {
                self.sessions.flush_session(token, &mut *self.sockets);
            }
        }
    }

    fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            let Some((token, address)) = self.sockets.get_kernel().accept_stream(self.turn_start) else {
                return;
            };
            self.sessions.open_session(
                token,
                self.tls.start_accept(),
                Role::Accepting,
                address,
                self.turn_start,
            );
            self.release_closed_sessions();
        }
    }

    /// Reads until `byte_count` reaches `max_bytes`, and delivers the complete frames.
    fn read_session(
        &mut self,
        token: Token,
        max_bytes: usize,
        byte_count: &mut usize,
        handle: &mut Handler<'_>,
    ) -> Result<(), ConnectionError> {
        // The path comes first, because the socket may have the end of the stream.
        self.read_path(token, max_bytes, byte_count, handle)?;
        while *byte_count < max_bytes
            && let Some(session) =
                self.sessions.get_mut(token).filter(|session| session.connection.is_readable)
        {
            *byte_count += session.connection.read_socket(&mut *self.sockets, max_bytes - *byte_count)?;
            session.last_read_at = self.turn_start;
            if session.get_peer().is_none() || session.connection.tls.wants_write() {
                self.advance_handshake(token)?;
                self.sessions.flush_session(token, &mut *self.sockets);
                self.emit_connection_events(handle);
            }
            self.deliver_frames(token, handle)?;
            self.read_path(token, max_bytes, byte_count, handle)?;
        }
        Ok(())
    }

    pub(super) fn get_max_received_frame_bytes(&self, from: Peer) -> usize {
        get_max_frame_bytes(matches!(from, Peer::Validator(_)), self.local_id.is_some())
    }

    fn deliver_frames(&mut self, token: Token, handle: &mut Handler<'_>) -> Result<(), ConnectionError> {
        let Some(session) = self.sessions.get_mut(token) else { return Ok(()) };
        let Some(from) = session.get_peer() else { return Ok(()) };
        let mut received = std::mem::take(&mut session.connection.received);
        // Blocks may be waiting for these frames.
        session.has_path_input = self.routes.is_some();
        let byte_count =
            decode_stream(&received, self.get_max_received_frame_bytes(from), |bytes, is_escaped| {
                if is_escaped {
                    return self.apply_path_message(token, from, bytes, handle);
                }
                self.routes.iter_mut().for_each(|routes| routes.skip_received_frame(token, bytes.len()));
                handle(Event::Frame { from, bytes });
                Ok(())
            })?;
        received.consume(byte_count);
        if let Some(session) = self.sessions.get_mut(token) {
            session.connection.received = received;
        }
        self.sessions.update_buffered_bytes(token);
        Ok(())
    }

    fn emit_connection_events(&mut self, handle: &mut Handler<'_>) {
        self.release_closed_sessions();
        self.links
            .events
            .drain(..)
            .chain(self.closed_clients.drain(..).map(Event::Disconnected))
            .for_each(handle);
    }
}
