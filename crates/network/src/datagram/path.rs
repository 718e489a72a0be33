//! One datagram path, without I/O: writes become packets, and packets become writes and reports.

use std::borrow::Cow;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use super::cipher::{self, Cipher, PathId};
use super::fragments::{Layout, MAX_WRITE_BYTES, Reassembler};
use super::window::{REPORT_DELAY, Report, SendWindow};

/// The encoded size of a `Header`.
const HEADER_BYTES: usize = 29;
const PACKET_OVERHEAD_BYTES: usize = cipher::PREFIX_BYTES + HEADER_BYTES + cipher::TAG_BYTES;
/// A connection with a smaller maximum segment size has no datagram path.
pub(crate) const MIN_PACKET_BYTES: usize = 1100;
/// Two such packets fit one segmentation offload.
const MAX_PACKET_BYTES: usize = 30_000;
/// After this many bytes, a report does not wait for `REPORT_DELAY`.
const MAX_UNREPORTED_BYTES: usize = 48 << 10;

/// The start of each packet's plaintext.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Header {
    report: Report,
    /// Asks for a report at once.
    is_probe: bool,
    needs_parity: bool,
    /// A packet that only reports has a `write_bytes` of 0.
    layout: Layout,
    /// Of the packet within its write.
    index: u8,
}

/// What an endpoint tells all of its peers.
#[derive(Clone, Copy)]
pub(crate) struct ReceiverState {
    pub max_window_bytes: u32,
    pub needs_parity: bool,
}

/// What an authentic new packet has brought.
#[derive(Debug, Default)]
pub(crate) struct Reception<'a> {
    pub write: Option<Cow<'a, [u8]>>,
    /// The packet numbers that it skipped.
    pub lost_packet_count: u64,
}

pub(crate) struct Path {
    cipher: Cipher,
    packet_bytes: usize,
    pub(super) window: SendWindow,
    reassembler: Reassembler,
    peer_needs_parity: bool,
    unreported_bytes: usize,
    /// When a report must be sent, if no write carries it before.
    pub report_deadline: Option<Instant>,
}

impl Path {
    /// `packet_bytes` is the largest UDP payload, and at least `MIN_PACKET_BYTES`.
    pub fn new(cipher: Cipher, packet_bytes: usize, now: Instant) -> Self {
        Self {
            cipher,
            packet_bytes: packet_bytes.clamp(MIN_PACKET_BYTES, MAX_PACKET_BYTES),
            window: SendWindow::new(now),
            reassembler: Reassembler::default(),
            peer_needs_parity: true,
            unreported_bytes: 0,
            report_deadline: None,
        }
    }

    pub fn get_id(&self) -> PathId {
        self.cipher.path_id
    }

    /// Returns the index of the probe that opened the path, or while it is closed of the newest. It selects the
    /// destination, so that a peer's addresses are tried in turn.
    pub fn get_probe_index(&self) -> usize {
        self.window.probe_index
    }

    /// Returns the time between the first and the last of the unanswered probes.
    pub fn measure_unanswered_time(&self) -> Duration {
        self.window.measure_unanswered_time()
    }

    /// Returns the size of the largest write that may be sent now.
    pub fn compute_capacity(&mut self, now: Instant) -> usize {
        self.window.compute_capacity(now).min(MAX_WRITE_BYTES)
    }

    /// Returns whether `seal_packets` has a probe or a report to send even without a write.
    pub fn has_due_packet(&self, now: Instant) -> bool {
        self.window.is_probe_due(now) || self.report_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Replaces `packets` with those of `write`, which may be empty, and returns the size of each.
    pub fn seal_packets(
        &mut self,
        write: &[u8],
        state: ReceiverState,
        now: Instant,
        packets: &mut Vec<u8>,
    ) -> usize {
        let is_probe = self.window.start_probe(self.cipher.get_next_number(), now);
        let has_parity = self.peer_needs_parity && !write.is_empty();
        let layout = Layout::plan(write.len(), self.packet_bytes - PACKET_OVERHEAD_BYTES, has_parity);
        // A probe has the full size, so that a path with a smaller MTU than its connection stays closed.
        let packet_bytes =
            if is_probe { self.packet_bytes } else { PACKET_OVERHEAD_BYTES + layout.get_fragment_bytes() };
        let (end_number, packet_count) = self.cipher.count_received();
        let report = Report { end_number, packet_count, max_window_bytes: state.max_window_bytes };
        packets.clear();
        packets.resize(layout.count_packets() * packet_bytes, 0);
        for (index, packet) in (0..).zip(packets.chunks_exact_mut(packet_bytes)) {
            let header = Header { report, is_probe, needs_parity: state.needs_parity, layout, index };
            let (mut header_bytes, fragment) = packet[cipher::PREFIX_BYTES..].split_at_mut(HEADER_BYTES);
            header.serialize(&mut header_bytes).expect("a header has HEADER_BYTES bytes");
            layout.copy_fragment(write, index.into(), fragment);
            self.cipher.seal_packet(packet);
        }
        self.window.record_write(self.cipher.get_next_number(), layout, packet_bytes, now);
        (self.unreported_bytes, self.report_deadline) = (0, None);
        packet_bytes
    }

    /// Decrypts `packet` in place. Returns `None` if it is forged, replayed or malformed.
    pub fn receive_packet<'a>(&mut self, packet: &'a mut [u8], now: Instant) -> Option<Reception<'a>> {
        let (previous_end, _) = self.cipher.count_received();
        let (number, mut fragment) = self.cipher.open_packet(packet)?;
        let header = Header::deserialize(&mut fragment).ok()?;
        if number >= previous_end {
            self.peer_needs_parity = header.needs_parity;
            self.window.apply_report(header.report, now);
        }
        let mut write = None;
        if header.layout.write_bytes > 0 {
            self.unreported_bytes += fragment.len();
            self.report_deadline.get_or_insert(now + REPORT_DELAY);
            let first_number = number.checked_sub(header.index.into())?;
            write = self.reassembler.add_fragment(first_number, header.layout, header.index.into(), fragment);
        }
        if header.is_probe || self.unreported_bytes >= MAX_UNREPORTED_BYTES {
            self.report_deadline = Some(now);
        }
        // The first probe may arrive before this end has completed its handshake, which is no sign of loss.
        let lost_packet_count = if previous_end == 0 { 0 } else { number.saturating_sub(previous_end) };
        Some(Reception { write, lost_packet_count })
    }
}
