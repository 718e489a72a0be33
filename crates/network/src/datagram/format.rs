//! What the two ends of a path send each other: packet headers over UDP, and messages over TCP.

use borsh::{BorshDeserialize, BorshSerialize};

use super::block::Layout;
use super::cipher::{PREFIX_BYTES, PathId, TAG_BYTES};

/// All bytes of a packet other than its fragment.
pub(super) const FRAGMENT_OVERHEAD_BYTES: usize = PREFIX_BYTES + 45 + TAG_BYTES;
/// A connection with a smaller maximum segment size has no datagram path.
pub(super) const MIN_PACKET_BYTES: usize = 1100;
/// A status with this many fits `MIN_PACKET_BYTES`.
pub(super) const MAX_MISSING_BLOCKS: usize = 60;

/// An escaped frame on the TCP connection.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum StreamMessage {
    /// The sender accepts packets. Its stream offsets count from here.
    Offer(Offer),
    /// The stream from `offset`, after the path has failed. The blocks before `next_sequence` are abandoned.
    Segment { offset: u64, next_sequence: u64, bytes: Vec<u8> },
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Offer {
    pub path_id: PathId,
    /// Limits the unacknowledged blocks.
    pub window_bytes: u32,
    /// The peer's share of the socket buffer, which limits what it sends at once.
    pub burst_bytes: u32,
}

/// What an end has received. Every packet starts with one, followed by a `Body`.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Report {
    /// The highest packet number plus one.
    pub end_number: u64,
    /// The packets below it that have not arrived, modulo 2^32.
    pub lost_count: u32,
    /// The blocks before it are delivered.
    pub next_sequence: u64,
    /// The sender's clock, modulo 2^32.
    pub timestamp_us: u32,
    /// The peer's newest `timestamp_us`, plus the time since it arrived.
    pub echo_us: u32,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Body {
    /// The fragment's bytes follow.
    Fragment(FragmentHeader),
    Status(Status),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct FragmentHeader {
    /// Of the block.
    pub sequence: u64,
    pub layout: Layout,
    pub index: u8,
    /// Asks for a report at once.
    pub needs_report: bool,
}

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Status {
    /// Makes the packet a probe, which is padded to the full size.
    pub challenge: Option<u64>,
    /// The peer's newest challenge.
    pub response: Option<u64>,
    /// The number of blocks that the sender has sent.
    pub end_sequence: u64,
    pub missing_blocks: Vec<MissingBlock>,
}

/// A block that has too few fragments although the peer has sent all.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct MissingBlock {
    pub sequence: u64,
    /// Bit i tells whether fragment i has arrived.
    pub received_bits: u64,
}

/// The start of a block. The urgent frames follow, and then the stream.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BlockHeader {
    pub stream_offset: u64,
    pub urgent_bytes: u16,
}

/// Returns the stream offset, the urgent frames and the stream bytes of `block`.
pub(super) fn split_block(mut block: &[u8]) -> Option<(u64, &[u8], &[u8])> {
    let header = BlockHeader::deserialize(&mut block).ok()?;
    let (urgent, stream) = block.split_at_checked(header.urgent_bytes.into())?;
    Some((header.stream_offset, urgent, stream))
}
