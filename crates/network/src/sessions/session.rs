//! One connection, and what the endpoint knows about its peer.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mojave_crypto::PublicKey;
use mojave_types::ClientId;

use super::connection::Connection;
use crate::event::{LinkKey, Peer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// An outbound connection in its handshake.
    Dialing(LinkKey),
    /// An inbound connection in its handshake, which for a client includes the frame with its credential.
    Accepting,
    /// A client that has been sent its refusal. Closing at once would reset the connection, and could lose that.
    Refused {
        discarded_bytes: usize,
    },
    /// A client's connection to a validator whose verdict has not arrived. The client already sends on it.
    AwaitingVerdict(LinkKey),
    Validator(LinkKey),
    Client {
        key: Option<PublicKey>,
        id: ClientId,
    },
    UnknownPeer {
        key: PublicKey,
        /// The rest of a frame that is taken already, or too large.
        bytes_to_skip: usize,
    },
}

/// The sessions that share a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Dial,
    Handshake,
    Validator,
    Client,
    UnknownPeer,
}

impl Role {
    pub fn get_class(self) -> Class {
        match self {
            Self::Dialing(_) => Class::Dial,
            Self::Accepting | Self::Refused { .. } => Class::Handshake,
            Self::AwaitingVerdict(_) | Self::Validator(_) => Class::Validator,
            Self::Client { .. } => Class::Client,
            Self::UnknownPeer { .. } => Class::UnknownPeer,
        }
    }
}

pub(crate) struct Session {
    pub connection: Connection,
    /// Only `Sessions::establish_session` changes its class.
    pub role: Role,
    pub remote_address: SocketAddr,
    pub opened_at: Instant,
    /// Zero until the handshake completes.
    pub handshake_duration: Duration,
    pub last_read_at: Instant,
    /// Whether it may yet offer a datagram path, which it does at most once.
    pub may_offer_path: bool,
    /// Whether its datagram path may have frames to deliver.
    pub has_path_input: bool,
    /// The bytes that its datagram path holds.
    pub(super) path_bytes: usize,
    /// The limit on an inbound handshake, and after any handshake on the peer's silence.
    pub(super) timeout: Duration,
    /// Whether the token is in the `ReadQueue`.
    pub(super) is_read_queued: bool,
    /// This session's share of the buffered bytes of its class.
    pub(super) buffered_bytes: usize,
}

impl Session {
    pub(super) fn new(connection: Connection, role: Role, remote_address: SocketAddr, now: Instant) -> Self {
        Self {
            connection,
            role,
            remote_address,
            opened_at: now,
            handshake_duration: Duration::ZERO,
            last_read_at: now,
            may_offer_path: true,
            has_path_input: false,
            path_bytes: 0,
            timeout: Duration::ZERO,
            is_read_queued: false,
            buffered_bytes: 0,
        }
    }

    pub fn is_outbound(&self) -> bool {
        matches!(self.connection.tls, rustls::Connection::Client(_))
    }

    /// Returns whether an inbound handshake has named this network and is waiting for the dialer's answer.
    pub(super) fn has_valid_hello(&self) -> bool {
        self.role == Role::Accepting && self.connection.tls.alpn_protocol().is_some()
    }

    /// Returns the peer if its frames are to be delivered.
    pub fn get_peer(&self) -> Option<Peer> {
        match self.role {
            Role::Validator((validator, _)) => Some(Peer::Validator(validator)),
            Role::Client { id, .. } => Some(Peer::Client(id)),
            Role::Dialing(_)
            | Role::Accepting
            | Role::Refused { .. }
            | Role::AwaitingVerdict(_)
            | Role::UnknownPeer { .. } => None,
        }
    }
}
