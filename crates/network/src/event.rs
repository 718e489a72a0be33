//! What an endpoint reports to its caller.

use std::time::Duration;

use mojave_types::{ClientId, Lane, ValidatorId};

/// One lane to one validator.
pub(crate) type LinkKey = (ValidatorId, Lane);
pub(crate) type Handler<'a> = dyn FnMut(Event<'_>) + 'a;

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
    /// A client left, one lane to a validator lost its connection, or a dial dropped its queue. Frames may have been
    /// lost.
    Disconnected(Peer),
    /// The validator refused this client's credential, and ignored its frames. `Endpoint::get_last_error` has the cause.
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
    /// The UDP packets sent, with parity, repairs and reports.
    pub sent_packet_count: u64,
    /// Gaps in the numbers of the packets from validators.
    pub lost_packet_count: u64,
    /// Clients that were refused or disconnected because of their credential.
    pub refused_client_count: u64,
    /// The current number of connections to validators, on all lanes.
    pub validator_connection_count: usize,
    pub client_connection_count: usize,
    /// Inbound connections whose peer is not authenticated.
    pub handshake_count: usize,
    pub validator_buffer_bytes: usize,
    pub client_buffer_bytes: usize,
    /// The earliest expiry among the credentials of the connected clients.
    pub next_credential_expiry_ms: Option<u64>,
}

/// The state of the connections to one validator.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkStatistics {
    /// Whether `Lane::Data` is connected.
    pub is_connected: bool,
    /// That of the datagram path, or else the kernel's of the TCP connection. It is zero without a sample.
    pub round_trip: Duration,
    /// The bytes that the kernel has not yet taken, on all lanes.
    pub queued_bytes: usize,
    /// Gaps in the numbers of its packets, since the connection was established.
    pub lost_packet_count: u64,
}
