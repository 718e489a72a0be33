//! Congestion control of a datagram path: a window of unreported bytes, which closes when the path fails.
//!
//! The window grows by one packet per report and shrinks by an eighth per lost packet. A closed window opens when the
//! peer reports a probe. A path whose MTU has shrunk still delivers small writes, so it is detected separately.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use super::fragments::Layout;

pub(super) const INITIAL_WINDOW_BYTES: usize = 64 << 10;
/// A smaller window closes, which takes about 20% loss.
const MIN_WINDOW_BYTES: usize = 8 << 10;
const MAX_WINDOW_BYTES: usize = 512 << 10;
const WINDOW_INCREMENT_BYTES: usize = 1400;
/// A write counts as at least this much, which bounds the number of writes in flight.
const MIN_WRITE_COST_BYTES: usize = 256;
/// A receiver that has no write to carry its report sends one alone after this time.
pub(super) const REPORT_DELAY: Duration = Duration::from_millis(400);
/// A write closes the window if it is unreported for this long, and for `REPORT_DELAY` plus two round trips.
const MIN_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// They cover a round trip of 16 minutes. The report of an older probe is ignored.
const MAX_UNANSWERED_PROBES: usize = 64;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(16);
/// A window that was open for this long resets the probe interval.
const MIN_STABLE_LIFETIME: Duration = Duration::from_secs(5);
/// The window closes when this many writes are lost whole, and none with packets as large has arrived in between.
const MAX_LOST_WRITES: usize = 4;

/// What a receiver has seen of the path since its start.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Report {
    /// The highest packet number plus one.
    pub end_number: u64,
    pub packet_count: u64,
    /// The sender's share of the receiver's socket buffer.
    pub max_window_bytes: u32,
}

struct Write {
    end_number: u64,
    packet_count: u64,
    packet_bytes: usize,
    cost_bytes: usize,
    sent_at: Instant,
}

struct Probe {
    number: u64,
    index: usize,
    sent_at: Instant,
}

pub(super) struct SendWindow {
    /// Zero while closed.
    limit_bytes: usize,
    opened_at: Instant,
    in_flight: VecDeque<Write>,
    in_flight_bytes: usize,
    last_report: Report,
    /// The packet sizes of the writes that count toward `MAX_LOST_WRITES`.
    lost_packet_sizes: Vec<usize>,
    /// The least since the window opened.
    round_trip: Duration,
    /// Those sent since the window closed, oldest first.
    probes: VecDeque<Probe>,
    /// It advances with each probe that follows an unanswered one, and returns to that of the answered one.
    pub probe_index: usize,
    next_probe_at: Instant,
    probe_interval: Duration,
}

impl SendWindow {
    pub fn new(now: Instant) -> Self {
        Self {
            limit_bytes: 0,
            opened_at: now,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            last_report: Report::default(),
            lost_packet_sizes: Vec::new(),
            round_trip: Duration::ZERO,
            probes: VecDeque::new(),
            probe_index: 0,
            next_probe_at: now,
            probe_interval: MIN_PROBE_INTERVAL,
        }
    }

    pub fn is_open(&self) -> bool {
        self.limit_bytes > 0
    }

    fn close(&mut self, now: Instant) {
        (self.limit_bytes, self.in_flight_bytes) = (0, 0);
        self.in_flight.clear();
        self.lost_packet_sizes.clear();
        if now.duration_since(self.opened_at) >= MIN_STABLE_LIFETIME {
            self.probe_interval = MIN_PROBE_INTERVAL;
        }
        self.next_probe_at = now + self.probe_interval;
    }

    pub fn compute_capacity(&mut self, now: Instant) -> usize {
        let timeout = MIN_REPORT_TIMEOUT.max(REPORT_DELAY + 2 * self.round_trip);
        if self.in_flight.front().is_some_and(|write| now.duration_since(write.sent_at) >= timeout) {
            self.close(now);
        }
        self.limit_bytes.saturating_sub(self.in_flight_bytes)
    }

    pub fn measure_unanswered_time(&self) -> Duration {
        let bounds = self.probes.front().zip(self.probes.back());
        bounds.map_or(Duration::ZERO, |(first, last)| last.sent_at - first.sent_at)
    }

    pub fn is_probe_due(&self, now: Instant) -> bool {
        !self.is_open() && self.next_probe_at <= now
    }

    /// Returns whether packet `number` is to be a probe.
    pub fn start_probe(&mut self, number: u64, now: Instant) -> bool {
        let is_due = self.is_probe_due(now);
        if is_due {
            self.probe_index += usize::from(!self.probes.is_empty());
            if self.probes.len() == MAX_UNANSWERED_PROBES {
                self.probes.pop_front();
            }
            self.probes.push_back(Probe { number, index: self.probe_index, sent_at: now });
            self.next_probe_at = now + self.probe_interval;
            self.probe_interval = MAX_PROBE_INTERVAL.min(2 * self.probe_interval);
        }
        is_due
    }

    pub fn record_write(&mut self, end_number: u64, layout: Layout, packet_bytes: usize, now: Instant) {
        if layout.write_bytes > 0 && self.is_open() {
            let cost_bytes = (layout.write_bytes as usize).max(MIN_WRITE_COST_BYTES);
            let packet_count = layout.count_packets() as u64;
            self.in_flight.push_back(Write {
                end_number,
                packet_count,
                packet_bytes,
                cost_bytes,
                sent_at: now,
            });
            self.in_flight_bytes += cost_bytes;
        }
    }

    pub fn apply_report(&mut self, report: Report, now: Instant) {
        let previous = self.last_report;
        if report.end_number <= previous.end_number {
            return;
        }
        self.last_report = report;
        let max_bytes = (report.max_window_bytes as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        if !self.is_open() {
            if let Some(probe) = self.probes.iter().rfind(|probe| probe.number < report.end_number) {
                (self.probe_index, self.round_trip) = (probe.index, now - probe.sent_at);
                self.probes = VecDeque::new();
                (self.limit_bytes, self.opened_at) = (INITIAL_WINDOW_BYTES.min(max_bytes), now);
            }
            return;
        }
        // The packet size and count of the reported write with the largest packets.
        let mut largest = None;
        while let Some(write) = self.in_flight.pop_front_if(|write| write.end_number <= report.end_number) {
            self.in_flight_bytes -= write.cost_bytes;
            self.round_trip = self.round_trip.min(now - write.sent_at);
            largest = largest.max(Some((write.packet_bytes, write.packet_count)));
        }
        let arrived_count = report.packet_count.saturating_sub(previous.packet_count);
        let lost_count = (report.end_number - previous.end_number).saturating_sub(arrived_count);
        match largest {
            Some((size, packet_count)) if lost_count >= packet_count => self.lost_packet_sizes.push(size),
            Some((size, _)) => self.lost_packet_sizes.retain(|lost_size| *lost_size > size),
            None => {}
        }
        if self.lost_packet_sizes.len() >= MAX_LOST_WRITES {
            return self.close(now);
        }
        self.limit_bytes = max_bytes.min(self.limit_bytes + WINDOW_INCREMENT_BYTES);
        for _ in 0..lost_count {
            self.limit_bytes -= self.limit_bytes / 8;
            if self.limit_bytes < MIN_WINDOW_BYTES.min(max_bytes / 2) {
                return self.close(now);
            }
        }
    }
}
