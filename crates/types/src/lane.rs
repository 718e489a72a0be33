//! Traffic classes and client connections, shared by the protocol code and the transport.

/// Each lane between two validators is a connection of its own, so a stall on one does not delay another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Small messages on the critical path: votes and block signatures.
    Control,
    /// Proposals, batches, relayed segments and client traffic.
    Data,
    /// Snapshot chunks and catch-up.
    Bulk,
}

/// Identifies one client connection to one validator process. It is never reused within the process. Its high
/// bits number the credential of the connection, and are 0 for an anonymous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    const CONNECTION_BITS: u32 = 40;
    const CONNECTION_MASK: u64 = (1 << Self::CONNECTION_BITS) - 1;

    /// It keeps the low 24 bits of `credential_number`.
    pub fn new(credential_number: u32, connection_number: u64) -> Self {
        Self(
            u64::from(credential_number) << Self::CONNECTION_BITS | connection_number & Self::CONNECTION_MASK,
        )
    }

    pub fn get_connection_number(self) -> u64 {
        self.0 & Self::CONNECTION_MASK
    }

    /// Returns the id that stands for all connections with the same credential.
    pub fn get_credential(self) -> Self {
        Self(self.0 | Self::CONNECTION_MASK)
    }
}

/// The largest frame between validators.
pub const MAX_PEER_FRAME_BYTES: usize = 16 << 20;
/// The largest frame that a client may send.
pub const MAX_CLIENT_FRAME_BYTES: usize = 64 << 10;
/// The largest frame that a validator sends to a client.
pub const MAX_REPLY_FRAME_BYTES: usize = 64 << 20;
