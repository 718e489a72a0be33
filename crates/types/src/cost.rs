//! What a sender is charged for each kind of work. Counting work keeps the validator free of clocks.

use crate::Certificate;

/// Estimated nanoseconds of the protocol thread.
pub type Cost = u64;

/// Receiving one message, or sending a small one.
pub const MESSAGE: Cost = 2000;
/// Verifying one signature among several.
pub const SIGNATURE: Cost = 8000;
/// Verifying one signature alone.
pub const SINGLE_SIGNATURE: Cost = 40_000;
/// A turn of consensus, or a small reply.
pub const POLL: Cost = 25_000;
/// Hashing a few digests.
pub const DIGEST: Cost = 100;
/// Encoding and hashing one block header.
pub const HEADER: Cost = 500;
/// One look-up or insertion in a hash table that is not in the CPU cache.
pub const TABLE_ENTRY: Cost = 200;
/// Visiting one row of the state, or one deleted row.
pub const ROW: Cost = 1000;
/// One system call that reads a file, besides its bytes.
pub const FILE_READ: Cost = 5000;
/// Comparing the key of one entry of a block.
pub const SCANNED_ENTRY: Cost = 5;
/// Building and encoding a `ValidatorStatus` with a full latency histogram.
pub const STATUS: Cost = 50_000;
/// One byte of a reply to a client. It exceeds the CPU time, because replies share the link with consensus: half of the
/// thread allows 83 MB/s, which leaves consensus its part of 100 MB/s.
pub const REPLY_BYTE: Cost = 6;

/// Returns the cost of copying `size_bytes`, and of hashing or encrypting them.
pub fn estimate_bytes(size_bytes: usize) -> Cost {
    size_bytes as Cost
}

/// Returns the cost of verifying `certificate`.
pub fn estimate_verification(certificate: &Certificate) -> Cost {
    SIGNATURE * certificate.signatures.len() as Cost + HEADER * (1 + certificate.descendants.len() as Cost)
}

/// Returns the cost of sending `message` to a peer.
pub fn estimate_message(message: &impl borsh::BorshSerialize) -> Cost {
    MESSAGE + estimate_bytes(borsh::object_length(message).unwrap_or(0))
}

/// Returns the charge for a reply to a client.
pub fn estimate_reply(reply: &impl borsh::BorshSerialize) -> Cost {
    MESSAGE + REPLY_BYTE * estimate_bytes(borsh::object_length(reply).unwrap_or(0))
}
