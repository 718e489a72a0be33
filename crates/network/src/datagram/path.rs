//! One datagram path, without I/O: frames become packets, and packets become frames, reports and repairs.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use super::block::{Coder, MIN_BLOCK_COST_BYTES};
use super::cipher::{self, Cipher};
use super::congestion::Congestion;
use super::format::{
    Body, FRAGMENT_OVERHEAD_BYTES, FragmentHeader, MIN_PACKET_BYTES, Offer, Report, Status, StreamMessage,
};
use super::prober::Prober;
use super::receiver::Receiver;
use super::selector::{STREAM_PROBE, Selector};
use super::sender::Sender;
use super::timers::{ProgressTimer, ReportTimer};
use crate::error::ConnectionError;
use crate::sockets::{PacketCounts, StreamState};

/// Two such packets fit one segmentation offload.
const MAX_PACKET_BYTES: usize = 30_000;
/// The bounds on the window that a peer offers.
const MIN_OFFERED_BYTES: u32 = 64 << 10;
const MAX_OFFERED_BYTES: u32 = 8 << 20;
const MIN_BURST_BYTES: u32 = 8 << 10;

/// The memory that all paths of an endpoint share.
#[derive(Default)]
pub(super) struct Workspace {
    pub coder: Coder,
    packets: Vec<u8>,
}

/// Takes the index of a destination, packets and the size of each.
pub(super) type PacketSink<'a> = dyn FnMut(usize, &[u8], usize) + 'a;

/// What an authentic new packet has brought.
pub(super) struct Reception {
    /// The sequence number of the block that it completes.
    pub completed_block: Option<u64>,
    /// Whether no packet with a higher number has arrived.
    pub is_newest: bool,
    /// The packet numbers that it skipped.
    pub lost_packet_count: u64,
}

pub(super) struct Path {
    cipher: Cipher,
    pub packet_bytes: usize,
    pub sender: Sender,
    pub receiver: Receiver,
    pub prober: Prober,
    pub congestion: Congestion,
    pub selector: Selector,
    /// Whether the `selector` waits for a probe over UDP.
    needs_loss_probe: bool,
    progress_timer: ProgressTimer,
    report_timer: ReportTimer,
    /// The origin of this end's timestamps.
    created_at: Instant,
    /// The peer's newest report, and when it arrived.
    peer_report: Report,
    pub last_received_at: Instant,
    /// The peer's challenge that the next status returns.
    response: Option<u64>,
    /// What the caller has yet to send over TCP, ahead of any further frame.
    pub stream_messages: Vec<StreamMessage>,
}

fn count_microseconds(since: Instant, now: Instant) -> u32 {
    now.duration_since(since).as_micros() as u32
}

impl Path {
    /// `packet_bytes` is the largest UDP payload.
    pub fn new(cipher: Cipher, packet_bytes: usize, offer: Offer, now: Instant) -> Self {
        Self {
            cipher,
            packet_bytes: packet_bytes.clamp(MIN_PACKET_BYTES, MAX_PACKET_BYTES),
            sender: Sender::default(),
            receiver: Receiver::new(offer.window_bytes as usize),
            prober: Prober::new(now),
            congestion: Congestion::new(now),
            selector: Selector::new(now),
            needs_loss_probe: false,
            progress_timer: ProgressTimer::default(),
            report_timer: ReportTimer::default(),
            created_at: now,
            peer_report: Report::default(),
            last_received_at: now,
            response: None,
            stream_messages: vec![StreamMessage::Offer(offer)],
        }
    }

    pub fn has_peer_offer(&self) -> bool {
        self.cipher.peer_path_id.is_some()
    }

    pub fn apply_message(&mut self, message: StreamMessage) -> Result<(), ConnectionError> {
        match (message, self.has_peer_offer()) {
            (StreamMessage::Offer(offer), false) => {
                self.cipher.peer_path_id = Some(offer.path_id);
                self.sender.window_bytes =
                    offer.window_bytes.clamp(MIN_OFFERED_BYTES, MAX_OFFERED_BYTES) as usize;
                self.congestion.max_burst_bytes = offer.burst_bytes.max(MIN_BURST_BYTES) as usize;
                Ok(())
            }
            (StreamMessage::Segment { offset, next_sequence, bytes }, true) => {
                self.receiver.add_segment(offset, next_sequence, &bytes)
            }
            _ => Err(ConnectionError::MalformedPathMessage),
        }
    }

    /// Passes the frames that are next in the stream to `deliver`, reading blocks for about `max_bytes`. Returns the
    /// cost of those blocks.
    pub fn deliver_frames(
        &mut self,
        (max_bytes, max_frame_bytes): (usize, usize),
        workspace: &mut Workspace,
        now: Instant,
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Result<usize, ConnectionError> {
        if !self.has_peer_offer() {
            return Ok(0);
        }
        let cost_bytes = self.receiver.release_blocks(max_bytes, &mut workspace.coder)?;
        self.report_timer.record_delivery(cost_bytes, now);
        self.receiver.deliver_frames(max_frame_bytes, deliver).map(|()| cost_bytes)
    }

    /// Moves the stream to TCP. The `prober` is closed, or the `selector` has selected TCP.
    pub fn abandon_blocks(&mut self, now: Instant) {
        self.sender.abandon_blocks(&mut self.stream_messages);
        self.congestion.clear_flights(now);
        self.progress_timer = ProgressTimer::default();
    }

    /// Moves the stream to the protocol that the `selector` selects.
    pub fn compare_loss(&mut self, read_stream_state: impl FnOnce() -> Option<StreamState>, now: Instant) {
        let Report { end_number, lost_count, .. } = self.peer_report;
        let was_stream_selected = self.selector.is_stream_selected();
        let datagram_counts = PacketCounts { sent_count: end_number as u32, lost_count };
        let read_and_trim = || {
            let state = read_stream_state()?;
            if self.stream_messages.is_empty() {
                self.sender.trim_segments(state.unacknowledged_bytes);
            }
            Some(state)
        };
        self.selector.update_samples(datagram_counts, read_and_trim, now);
        match (was_stream_selected, self.selector.is_stream_selected()) {
            (false, true) => {
                tracing::debug!("a datagram path loses more packets than its TCP connection");
                self.abandon_blocks(now);
            }
            (true, false) if self.prober.is_open() => self.sender.requeue_segments(),
            (true, false) => self.sender.trim_segments(0),
            _ => {}
        }
    }

    /// Advances the stream past a `frame` that takes TCP. Returns false if the caller must send it whole.
    pub fn try_queue_segments(&mut self, frame: &[u8]) -> bool {
        let is_stream_selected = self.selector.is_stream_selected();
        if is_stream_selected {
            self.sender.queue_segments(frame, &mut self.stream_messages);
        } else {
            self.sender.skip_frame(frame.len());
        }
        is_stream_selected
    }

    /// Queues a probe for the `selector` if one is due, because the open path has a frame.
    pub fn request_loss_probe(&mut self, now: Instant) {
        if self.selector.poll_probe(now) {
            self.needs_loss_probe = self.selector.is_stream_selected();
            // Control frames have another connection, so without this one's traffic its stall would not be detected.
            self.stream_messages.push(STREAM_PROBE);
        }
    }

    fn record_failure(&mut self, now: Instant) {
        let (round_trip, buffered_bytes) =
            (self.congestion.round_trip.smoothed, self.sender.count_buffered_bytes());
        tracing::debug!(?round_trip, buffered_bytes, "a datagram path has failed");
        self.prober.record_failure(now);
        self.abandon_blocks(now);
    }

    fn get_send_time(&self) -> Option<Instant> {
        self.sender.has_backlog().then(|| self.congestion.get_send_time())?
    }

    /// Returns when `send_packets` must be called, unless a frame is queued or a packet arrives before.
    pub fn get_deadline(&self) -> Option<Instant> {
        let progress_deadline = self.progress_timer.get_deadline(self.congestion.round_trip.get_timeout());
        let deadlines = [
            self.get_send_time(),
            progress_deadline,
            self.prober.get_probe_time(),
            self.report_timer.deadline,
        ];
        deadlines.into_iter().flatten().min().filter(|_| self.has_peer_offer())
    }

    /// Sends the blocks, repairs, probes and reports that are due.
    pub fn send_packets(&mut self, workspace: &mut Workspace, now: Instant, sink: &mut PacketSink<'_>) {
        if !self.has_peer_offer() {
            return;
        }
        let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now);
        let timeout = self.congestion.round_trip.get_timeout();
        let is_stalled = is_due(self.progress_timer.get_deadline(timeout));
        // The peer learns only over TCP that blocks are abandoned, and would release no later one until then.
        if is_stalled && !self.progress_timer.try_repeat(now) && !self.selector.is_stream_stalled {
            self.record_failure(now);
        }
        let needs_loss_probe = std::mem::take(&mut self.needs_loss_probe);
        let needs_probe = ((is_stalled || needs_loss_probe) && self.prober.is_open())
            || is_due(self.prober.get_probe_time());
        let is_report_due = is_due(self.report_timer.deadline);
        let missing_blocks =
            if is_report_due || needs_probe { self.receiver.list_missing_blocks() } else { Vec::new() };
        let mut has_sent = false;
        while let is_window_open = is_due(self.get_send_time())
            && (is_window_open || self.sender.has_urgent_frames())
        {
            self.send_flight(is_window_open, workspace, now, sink);
            has_sent = true;
        }
        if needs_probe
            || self.response.is_some()
            || !missing_blocks.is_empty()
            || (is_report_due && !has_sent)
        {
            let challenge = needs_probe.then(|| self.prober.start_probe(now));
            let (response, end_sequence) = (self.response.take(), self.sender.end_sequence);
            self.send_status(
                Status { challenge, response, end_sequence, missing_blocks },
                workspace,
                now,
                sink,
            );
        }
        self.progress_timer.set_waiting(self.sender.count_buffered_bytes() > 0, now);
    }

    fn build_report(&mut self, now: Instant) -> Report {
        self.report_timer = ReportTimer::default();
        let (end_number, received_count) = self.cipher.count_received();
        Report {
            end_number,
            lost_count: (end_number - received_count) as u32,
            next_sequence: self.receiver.next_sequence,
            timestamp_us: count_microseconds(self.created_at, now),
            echo_us: self
                .peer_report
                .timestamp_us
                .wrapping_add(count_microseconds(self.last_received_at, now)),
        }
    }

    /// Sends a repair or a new block. While the window is not open, it sends only the urgent frames.
    fn send_flight(
        &mut self,
        is_window_open: bool,
        workspace: &mut Workspace,
        now: Instant,
        sink: &mut PacketSink<'_>,
    ) {
        let (report, first_number) = (self.build_report(now), self.cipher.get_next_number());
        let report_bytes = self.congestion.window_bytes.min(self.sender.window_bytes) / 4;
        let block = match is_window_open.then(|| self.sender.take_repair()).flatten() {
            Some(block) => block,
            None => self.sender.build_block(
                if is_window_open { self.congestion.get_burst_bytes() } else { 0 },
                (self.packet_bytes - FRAGMENT_OVERHEAD_BYTES) & !1,
                self.congestion.choose_protection(),
                &mut workspace.coder,
            ),
        };
        let (sequence, layout, bits) = (block.sequence, block.layout, std::mem::take(&mut block.unsent_bits));
        let packet_bytes = FRAGMENT_OVERHEAD_BYTES + layout.get_fragment_bytes();
        // Parity that has arrived makes some fragments of a larger repair redundant already.
        let copy_count = if block.repair_count > 0 && bits.count_ones() <= 2 { 2 } else { 1 };
        let byte_count = copy_count * bits.count_ones() as usize * packet_bytes;
        block.end_number = first_number + (byte_count / packet_bytes) as u64;
        let cost_bytes =
            if block.repair_count > 0 { report_bytes } else { byte_count.max(MIN_BLOCK_COST_BYTES) };
        let needs_report =
            self.progress_timer.request_report(cost_bytes, report_bytes, block.end_number, now);
        let fragments = (0..).zip(block.fragments.chunks(layout.get_fragment_bytes()));
        workspace.packets.clear();
        for (index, fragment) in std::iter::repeat_n(fragments, copy_count).flatten() {
            if bits >> index & 1 == 1 {
                let needs_report = needs_report && self.cipher.get_next_number() + 1 == block.end_number;
                let body = Body::Fragment(FragmentHeader { sequence, layout, index, needs_report });
                append_packet(&mut self.cipher, &mut workspace.packets, (&report, &body), fragment, 0);
            }
        }
        sink(self.prober.get_destination_index(), &workspace.packets, packet_bytes);
        self.congestion.record_flight(first_number, byte_count, self.sender.count_unsent_bytes() > 0, now);
    }

    fn send_status(
        &mut self,
        status: Status,
        workspace: &mut Workspace,
        now: Instant,
        sink: &mut PacketSink<'_>,
    ) {
        let min_bytes = if status.challenge.is_some() { self.packet_bytes } else { 0 };
        let report = self.build_report(now);
        workspace.packets.clear();
        append_packet(
            &mut self.cipher,
            &mut workspace.packets,
            (&report, &Body::Status(status)),
            &[],
            min_bytes,
        );
        sink(self.prober.get_destination_index(), &workspace.packets, workspace.packets.len());
    }

    /// Decrypts `packet` in place. Returns `None` if it is forged, replayed or malformed.
    pub fn receive_packet(&mut self, packet: &mut [u8], now: Instant) -> Option<Reception> {
        let (previous_end, _) = self.cipher.count_received();
        let (number, mut rest) = self.cipher.open_packet(packet)?;
        let (report, body) = <(Report, Body)>::deserialize(&mut rest).ok()?;
        let round_trip_us = count_microseconds(self.created_at, now).wrapping_sub(report.echo_us) as i32;
        let round_trip = Duration::from_micros(round_trip_us.max(0) as u64);
        let is_newest = number >= previous_end;
        if is_newest {
            self.apply_report(report, round_trip, now);
        }
        let mut completed_block = None;
        let end_sequence = match body {
            Body::Fragment(header) => {
                completed_block = self.receiver.add_fragment(header, rest).then_some(header.sequence);
                self.report_timer.record_packet(header.needs_report, now);
                header.sequence.saturating_add(u64::from(
                    usize::from(header.index) + 1 == header.layout.count_fragments(),
                ))
            }
            Body::Status(status) => self.apply_status(&status, report.end_number, round_trip, now),
        };
        if self.receiver.advance_end_sequence(end_sequence) {
            self.report_timer.record_packet(true, now);
        }
        self.progress_timer.set_waiting(self.sender.count_buffered_bytes() > 0, now);
        Some(Reception { completed_block, is_newest, lost_packet_count: number.saturating_sub(previous_end) })
    }

    fn apply_report(&mut self, mut report: Report, round_trip: Duration, now: Instant) {
        report.end_number =
            report.end_number.clamp(self.peer_report.end_number, self.cipher.get_next_number());
        let previous = std::mem::replace(&mut self.peer_report, report);
        self.last_received_at = now;
        if self.prober.is_open() {
            let lost_count = report.lost_count.wrapping_sub(previous.lost_count) as i32;
            let packet_count = report.end_number - previous.end_number;
            self.congestion.apply_report(report.end_number, packet_count, lost_count, round_trip, now);
            self.progress_timer.record_report(report.end_number);
        }
        if self.sender.acknowledge_blocks(report.next_sequence) {
            self.progress_timer.record_progress();
        }
    }

    /// Returns `Status::end_sequence`.
    fn apply_status(&mut self, status: &Status, end_number: u64, round_trip: Duration, now: Instant) -> u64 {
        if status.challenge.is_some() {
            self.response = status.challenge;
            self.report_timer.record_packet(true, now);
        }
        if status.response.is_some_and(|response| self.prober.apply_response(response, now)) {
            self.congestion.round_trip.add_sample(round_trip, now);
            self.progress_timer.record_progress();
        }
        if !status.missing_blocks.iter().all(|missing| self.sender.request_repair(*missing, end_number)) {
            self.record_failure(now);
        }
        status.end_sequence
    }
}

/// Appends a sealed packet of at least `min_bytes` to `packets`.
fn append_packet(
    cipher: &mut Cipher,
    packets: &mut Vec<u8>,
    header: (&Report, &Body),
    fragment: &[u8],
    min_bytes: usize,
) {
    let start = packets.len();
    packets.extend_from_slice(&[0; cipher::PREFIX_BYTES]);
    header.serialize(packets).expect("a vector takes any bytes");
    packets.extend_from_slice(fragment);
    packets.resize((packets.len() + cipher::TAG_BYTES).max(start + min_bytes), 0);
    cipher.seal_packet(&mut packets[start..]);
}
