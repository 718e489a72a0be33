//! Selects TCP while UDP loses many packets and the path's TCP connection is neither lossy nor stalled.
//!
//! At equal loss, UDP with parity is several times faster, so both are measured. The one that carries no frames gets probes.

use std::time::{Duration, Instant};

use super::format::StreamMessage;
use crate::sockets::{PacketCounts, StreamState};

/// A sample ends after this many packets, or as soon as it has enough lost ones to be lossy at that size.
const MIN_SAMPLE_PACKET_COUNT: u32 = 64;
/// A burst of loss therefore falls into one sample.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// A sample is lossy from one lost packet in this many.
const DATAGRAM_LOSS_DIVISOR: u64 = 8;
const STREAM_LOSS_DIVISOR: u64 = 16;
/// Only frames cause probes, so an idle path sends none.
const STREAM_PROBE_INTERVAL: Duration = Duration::from_millis(10);
const DATAGRAM_PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Every receiver ignores it, since it has no bytes and abandons no block.
pub(super) const STREAM_PROBE: StreamMessage =
    StreamMessage::Segment { offset: 0, next_sequence: 0, bytes: Vec::new() };

struct LossSample {
    initial_counts: PacketCounts,
    started_at: Instant,
}

impl LossSample {
    /// If the sample is complete, returns whether it is lossy and starts the next.
    fn poll_result(&mut self, counts: PacketCounts, divisor: u64, now: Instant) -> Option<bool> {
        let sent_count = counts.sent_count.wrapping_sub(self.initial_counts.sent_count);
        // Late packets reduce the total.
        let lost_count = (counts.lost_count.wrapping_sub(self.initial_counts.lost_count) as i32).max(0);
        let is_lossy = lost_count as u64 * divisor >= u64::from(sent_count.max(MIN_SAMPLE_PACKET_COUNT));
        let is_complete = (is_lossy || sent_count >= MIN_SAMPLE_PACKET_COUNT)
            && self.started_at + MIN_SAMPLE_DURATION <= now;
        is_complete.then(|| {
            *self = Self { initial_counts: counts, started_at: now };
            is_lossy
        })
    }
}

pub(super) struct Selector {
    datagram_sample: LossSample,
    /// The number of consecutive lossy samples of UDP. One alone may be an outage or congestion.
    lossy_sample_count: u32,
    /// TCP is measured only while UDP is lossy.
    stream_sample: Option<LossSample>,
    is_stream_clean: bool,
    pub is_stream_stalled: bool,
    next_probe_at: Instant,
}

impl Selector {
    pub fn new(now: Instant) -> Self {
        Self {
            datagram_sample: LossSample { initial_counts: PacketCounts::default(), started_at: now },
            lossy_sample_count: 0,
            stream_sample: None,
            is_stream_clean: false,
            is_stream_stalled: false,
            next_probe_at: now,
        }
    }

    pub fn is_stream_selected(&self) -> bool {
        self.lossy_sample_count > 1 && self.is_stream_clean
    }

    /// `read_stream_state` is called only while UDP is lossy. If it returns `None`, UDP stays selected.
    pub fn update_samples(
        &mut self,
        datagram_counts: PacketCounts,
        read_stream_state: impl FnOnce() -> Option<StreamState>,
        now: Instant,
    ) {
        if let Some(is_lossy) = self.datagram_sample.poll_result(datagram_counts, DATAGRAM_LOSS_DIVISOR, now)
        {
            self.lossy_sample_count = if is_lossy { self.lossy_sample_count.saturating_add(1) } else { 0 };
        }
        let Some(StreamState { counts, is_stalled, .. }) =
            (self.lossy_sample_count > 0).then(read_stream_state).flatten()
        else {
            return (self.stream_sample, self.is_stream_clean, self.is_stream_stalled) = (None, false, false);
        };
        self.is_stream_stalled = is_stalled;
        let sample = self.stream_sample.get_or_insert(LossSample { initial_counts: counts, started_at: now });
        if is_stalled {
            // A stalled connection sends too few packets to complete a sample.
            *sample = LossSample { initial_counts: counts, started_at: now };
            self.is_stream_clean = false;
        } else if let Some(is_lossy) = sample.poll_result(counts, STREAM_LOSS_DIVISOR, now) {
            self.is_stream_clean = !is_lossy;
        }
    }

    /// Returns whether TCP needs a probe, and UDP too if it is not selected.
    pub fn poll_probe(&mut self, now: Instant) -> bool {
        let is_due = self.stream_sample.is_some() && self.next_probe_at <= now;
        if is_due {
            self.next_probe_at =
                now + if self.is_stream_selected() { DATAGRAM_PROBE_INTERVAL } else { STREAM_PROBE_INTERVAL };
        }
        is_due
    }
}
