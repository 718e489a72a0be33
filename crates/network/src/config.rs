//! The configuration of an endpoint.

use std::sync::Arc;
use std::time::Duration;

use mojave_crypto::SecretKey;
use mojave_types::{ClientCredential, Network, ValidatorId};

use crate::emulation::LinkEmulation;

/// What an endpoint proves to its peers.
#[derive(Clone, Debug)]
pub enum Identity {
    Validator(ValidatorId, SecretKey),
    /// Only a test network admits a client without a credential.
    Client(Option<ClientCredential>),
}

pub struct EndpointConfig {
    pub network: Arc<Network>,
    pub identity: Identity,
    /// Accepts validators and clients. It requires a validator's `identity`.
    pub listener: Option<std::net::TcpListener>,
    /// Delays the frames that this endpoint sends. Test networks only.
    pub emulation: Option<LinkEmulation>,
    pub limits: Limits,
}

#[derive(Clone, Debug)]
pub struct Limits {
    /// A connection with this many unsent bytes drops further frames.
    pub max_queue_bytes: usize,
    /// The unsent and undelivered bytes of all validator connections. Above it, the largest is closed.
    pub max_validator_buffer_bytes: usize,
    /// The same for all client connections.
    pub max_client_buffer_bytes: usize,
    /// Above this count, the least recently active client of the credential with the most clients is closed.
    pub max_clients: usize,
    /// The same for inbound connections that have not completed their handshake.
    pub max_handshakes: usize,
    /// The bytes that one turn reads from one validator connection.
    pub max_validator_read_bytes: usize,
    /// The bytes that one turn reads from all clients together, in round-robin order.
    pub max_client_read_bytes: usize,
    /// The interval between the attempts of a dial, and the initial time for an inbound connection's TLS hello. A
    /// whole handshake may take 32 times as long. Both limits double when they expire.
    pub handshake_timeout: Duration,
    /// The longest delay between dials of one validator.
    pub max_dial_backoff: Duration,
    /// The kernel closes a connection whose peer acknowledges nothing for this long plus 8 round trips. It doubles
    /// when it ends a new connection.
    pub dead_peer_timeout: Duration,
    /// Arriving frames and timeouts end a wait no sooner than this after the previous turn began. It trades
    /// latency for fewer wake-ups; see `journal/decisions/transport-wake-ups.md`.
    pub min_turn_interval: Duration,
    /// Whether frames take UDP where the peer and the network allow it; see `journal/decisions/datagram-streams.md`.
    pub uses_datagrams: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_queue_bytes: 32 << 20,
            max_validator_buffer_bytes: 512 << 20,
            max_client_buffer_bytes: 256 << 20,
            max_clients: 4096,
            max_handshakes: 1024,
            max_validator_read_bytes: 1 << 20,
            max_client_read_bytes: 512 << 10,
            handshake_timeout: Duration::from_secs(5),
            max_dial_backoff: Duration::from_millis(250),
            dead_peer_timeout: Duration::from_secs(16),
            min_turn_interval: Duration::ZERO,
            uses_datagrams: true,
        }
    }
}
