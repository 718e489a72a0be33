//! Which sessions get a datagram path, and which frames take it.

use std::time::Duration;

use mio::Token;
use mojave_types::Lane;

use super::Endpoint;
use crate::datagram::Routes;
use crate::error::ConnectionError;
use crate::event::{Handler, Peer};
use crate::sessions::Role;

/// A client uses only TCP for this long, so that a short command pays nothing for paths that it would hardly use.
pub(super) const CLIENT_BIND_DELAY: Duration = Duration::from_secs(1);
/// The paths of wire version 2 have another format, so such a peer gets only TCP.
const MIN_PATH_WIRE_VERSION: u16 = 3;

impl Endpoint {
    /// Makes a client set up a datagram path with each connection, without the delay that spares a short command.
    pub fn enable_datagrams(&mut self) {
        if self.client_bind_time.take().is_some() {
            match self.sockets.get_kernel().bind_datagram_sockets(None) {
                Ok(info) => self.routes = Some(Routes::new(info, self.waker.clone())),
                Err(error) => tracing::debug!(%error, "cannot bind a UDP port, so all frames will use TCP"),
            }
        }
    }

    /// Creates the path of a session that can have one, unless that has been tried.
    pub(super) fn offer_path(&mut self, token: Token) -> Option<()> {
        let routes = self.routes.as_mut()?;
        let session = self.sessions.get_mut(token).filter(|session| session.may_offer_path)?;
        if !matches!(session.role, Role::Validator((_, Lane::Data)) | Role::Client { .. }) {
            return None;
        }
        session.may_offer_path = false;
        self.tls
            .find_protocol(&session.connection.tls)
            .filter(|protocol| protocol.version >= MIN_PATH_WIRE_VERSION)?;
        let packet_bytes = self.sockets.get_segment_bytes(token).ok()?;
        routes.add_route(token, &mut self.sessions, &self.network, (packet_bytes, self.local_id.is_some()))
    }

    /// Returns whether the path had room for `frame`, or `None` if the frame must take its lane's TCP connection.
    pub(super) fn queue_datagram_frame(&mut self, to: Peer, lane: Lane, frame: &[u8]) -> Option<bool> {
        let has_lanes = self.local_id.is_some() && matches!(to, Peer::Validator(_));
        let token = self.find_sending_token(to, Lane::Data).filter(|_| !has_lanes || lane != Lane::Bulk)?;
        if self.local_id.is_none() {
            if self.client_bind_time.is_some_and(|time| time <= self.turn_start) {
                self.enable_datagrams();
            }
            self.offer_path(token);
        }
        let is_urgent = has_lanes && lane == Lane::Control;
        let is_queued = self.routes.as_mut()?.queue_frame(
            token,
            (frame, is_urgent),
            &mut self.sessions,
            self.turn_start,
        )?;
        self.statistics.datagram_frame_count += u64::from(is_queued);
        Some(is_queued)
    }

    /// Dials again where a path shows that an outage has ended while TCP would wait for seconds more.
    pub(super) fn replace_stalled_connections(&mut self) {
        while let Some(validator) = self.routes.as_mut().and_then(|routes| routes.reached_validators.pop()) {
            for lane in [Lane::Control, Lane::Data, Lane::Bulk] {
                let token = self.links.get_active_token((validator, lane));
                if let Some(token) = token.filter(|token| self.sockets.get_kernel().has_long_backoff(*token))
                {
                    self.sessions.close_session(token, ConnectionError::Replaced);
                    self.release_closed_sessions();
                    self.connect(validator, lane);
                }
            }
        }
    }

    /// Handles an escaped frame. A validator offers a path to a client only in answer to the client's offer.
    pub(super) fn apply_path_message(
        &mut self,
        token: Token,
        from: Peer,
        frame: &[u8],
        handle: &mut Handler<'_>,
    ) -> Result<(), ConnectionError> {
        self.offer_path(token);
        // An offer that this end cannot accept now is lost, so it must not make one later.
        self.sessions.get_mut(token).into_iter().for_each(|session| session.may_offer_path = false);
        let max_frame_bytes = self.get_max_received_frame_bytes(from);
        let Some(routes) = &mut self.routes else { return Ok(()) };
        routes.apply_message(token, frame)?;
        routes.deliver_frames(token, (0, max_frame_bytes), self.turn_start, handle).map(drop)
    }

    /// Delivers the frames of the session's path until `byte_count` reaches `max_bytes`.
    pub(super) fn read_path(
        &mut self,
        token: Token,
        max_bytes: usize,
        byte_count: &mut usize,
        handle: &mut Handler<'_>,
    ) -> Result<(), ConnectionError> {
        let session = self.sessions.get(token).filter(|session| session.has_path_input);
        let Some(from) = session.and_then(|session| session.get_peer()) else { return Ok(()) };
        let limits = (max_bytes.saturating_sub(*byte_count), self.get_max_received_frame_bytes(from));
        if let (Some(routes), Some(session)) = (&mut self.routes, self.sessions.get_mut(token)) {
            *byte_count += routes.deliver_frames(token, limits, self.turn_start, handle)?;
            (session.has_path_input, session.last_read_at) = (*byte_count >= max_bytes, self.turn_start);
        }
        Ok(())
    }
}
