//! When a receiver reports, and how long a sender waits for that.

use std::time::{Duration, Instant};

/// A receiver that has no block to carry its report sends one alone after this time.
const REPORT_DELAY: Duration = Duration::from_millis(300);
/// A packet that arrives this close to that deadline is reported at once, which saves a wake-up.
const REPORT_SLACK: Duration = Duration::from_millis(60);
/// A sender asks for a report after this many bytes.
const MAX_UNREQUESTED_BYTES: usize = 32 << 10;
/// A receiver reports at once when it has delivered this many bytes late, because the sender may be waiting for room.
const MAX_UNREPORTED_BYTES: usize = 64 << 10;
/// A stalled path fails after at least this many unanswered probes, and at least `MIN_FAILURE_TIME`.
const MIN_FAILURE_PROBE_COUNT: u32 = 3;
const MIN_FAILURE_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ReportTimer {
    pub deadline: Option<Instant>,
    unreported_bytes: usize,
}

impl ReportTimer {
    pub fn record_packet(&mut self, needs_report: bool, now: Instant) {
        let deadline = self.deadline.get_or_insert(now + REPORT_DELAY);
        if needs_report || *deadline <= now + REPORT_SLACK {
            *deadline = now;
        }
    }

    pub fn record_delivery(&mut self, byte_count: usize, now: Instant) {
        self.unreported_bytes += byte_count;
        if byte_count > 0 {
            self.record_packet(self.unreported_bytes >= MAX_UNREPORTED_BYTES, now);
        }
    }
}

/// Expires when unacknowledged blocks make no progress. The sender then probes, and the answer lists what is missing.
#[derive(Default)]
pub(super) struct ProgressTimer {
    waiting_since: Option<Instant>,
    /// The packet number that the newest requested report must reach, and the time of that request.
    request: Option<(u64, Instant)>,
    unrequested_bytes: usize,
    /// The number of probes since the last progress, and the time of the newest.
    probes: Option<(u32, Instant)>,
}

impl ProgressTimer {
    /// `timeout` is that of an immediate answer.
    pub fn get_deadline(&self, timeout: Duration) -> Option<Instant> {
        let delayed_report_time = self.waiting_since? + REPORT_DELAY;
        Some(match (self.probes, self.request) {
            (Some((_, time)), _) => time + timeout,
            (None, Some((_, time))) => time.min(delayed_report_time) + timeout,
            (None, None) => delayed_report_time + timeout,
        })
    }

    pub fn set_waiting(&mut self, is_waiting: bool, now: Instant) {
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(now));
        self.request.take_if(|_| !is_waiting);
    }

    /// Counts a flight that ends before packet `end_number`, and returns whether it is to ask for a report.
    pub fn request_report(
        &mut self,
        byte_count: usize,
        max_bytes: usize,
        end_number: u64,
        now: Instant,
    ) -> bool {
        self.unrequested_bytes += byte_count;
        let is_due = self.unrequested_bytes >= max_bytes.min(MAX_UNREQUESTED_BYTES);
        if is_due {
            (self.request, self.unrequested_bytes) = (Some((end_number, now)), 0);
        }
        is_due
    }

    pub fn record_report(&mut self, reported_end_number: u64) {
        self.request.take_if(|(end_number, _)| *end_number <= reported_end_number);
    }

    pub fn record_progress(&mut self) {
        (self.waiting_since, self.probes) = (None, None);
    }

    /// Counts another probe after the deadline. Returns false if the path has failed instead.
    pub fn try_repeat(&mut self, now: Instant) -> bool {
        let count = self.probes.map_or(0, |(count, _)| count);
        self.probes = Some((count + 1, now));
        count < MIN_FAILURE_PROBE_COUNT
            || self.waiting_since.is_some_and(|time| now < time + MIN_FAILURE_TIME)
    }
}
