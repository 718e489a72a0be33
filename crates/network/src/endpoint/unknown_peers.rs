//! Connections on the `data` lane from keys that this endpoint lists for no validator.
//!
//! Such a peer may be a member of a committee whose handover this validator has missed, or a former member. Anyone can
//! open one, so its frames never appear in an [`crate::Event`], and all such connections share small limits.

use mio::Token;
use mojave_crypto::PublicKey;

use super::Endpoint;
use crate::error::ConnectionError;
use crate::framing::{ESCAPE, LENGTH_BYTES};
use crate::sessions::Role;

/// A larger frame is skipped. The largest message of handovers fits.
const MAX_FRAME_BYTES: usize = 1 << 20;

/// One connection of an unknown peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownPeer {
    /// The key that it has proved.
    pub key: PublicKey,
    token: Token,
}

impl Endpoint {
    /// Keeps the connections of unknown peers from now on. The caller must take their frames after each poll.
    pub fn accept_unknown_peers(&mut self) {
        self.unknown_peer_frames.get_or_insert_default();
    }

    /// An empty frame precedes those of each connection, since an idle peer sends none.
    pub fn take_unknown_peer_frames(&mut self) -> Vec<(UnknownPeer, Vec<u8>)> {
        self.unknown_peer_frames.as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Queues `frame` for the next `flush`, unless the connection has closed.
    pub fn send_to_unknown_peer(&mut self, peer: UnknownPeer, frame: &[u8]) {
        self.sessions.queue_frame(peer.token, frame);
    }

    pub fn close_unknown_peer(&mut self, peer: UnknownPeer) {
        self.sessions.close_session(peer.token, ConnectionError::WrongKey);
        self.release_closed_sessions();
    }

    pub(super) fn has_unknown_peer_frames(&self) -> bool {
        self.unknown_peer_frames.as_ref().is_some_and(|frames| !frames.is_empty())
    }

    pub(super) fn attach_unknown_peer(&mut self, token: Token, key: PublicKey) {
        let role = Role::UnknownPeer { key, bytes_to_skip: 0 };
        self.sessions.establish_session(token, role, &mut *self.sockets, self.turn_start);
        self.unknown_peer_frames.get_or_insert_default().push((UnknownPeer { key, token }, Vec::new()));
        self.read_unknown_peer(token);
    }

    /// Closes the connections whose keys are now those of validators, which then dial again.
    pub(super) fn close_known_peers(&mut self) {
        for (token, key) in self.sessions.list_unknown_peers() {
            if self.tls.is_validator_key(&key) {
                self.sessions.close_session(token, ConnectionError::Replaced);
            }
        }
    }

    /// Collects the complete frames of the session, if it is an unknown peer's. It skips the offer of a datagram path.
    pub(super) fn read_unknown_peer(&mut self, token: Token) {
        let Some((session, frames)) = self.sessions.get_mut(token).zip(self.unknown_peer_frames.as_mut())
        else {
            return;
        };
        let Role::UnknownPeer { key, bytes_to_skip } = &mut session.role else { return };
        let received = &mut session.connection.received;
        loop {
            let skipped_bytes = received.len().min(*bytes_to_skip);
            received.consume(skipped_bytes);
            *bytes_to_skip -= skipped_bytes;
            let escape_bytes = if received.starts_with(&ESCAPE) { ESCAPE.len() } else { 0 };
            let Some((length, body)) = received[escape_bytes..].split_first_chunk() else { return };
            let size = u32::from_le_bytes(*length) as usize;
            if escape_bytes == 0 && size <= MAX_FRAME_BYTES {
                let Some(frame) = body.get(..size) else { return };
                frames.push((UnknownPeer { key: *key, token }, frame.to_vec()));
            }
            *bytes_to_skip = escape_bytes + LENGTH_BYTES + size;
        }
    }
}
