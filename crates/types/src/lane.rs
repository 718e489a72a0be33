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

/// Identifies one client connection to one validator process. It is never reused within the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// The largest frame between validators.
pub const MAX_PEER_FRAME_BYTES: usize = 16 << 20;
/// The largest frame that a client may send.
pub const MAX_CLIENT_FRAME_BYTES: usize = 64 << 10;
/// The largest frame that a validator sends to a client.
pub const MAX_REPLY_FRAME_BYTES: usize = 64 << 20;
