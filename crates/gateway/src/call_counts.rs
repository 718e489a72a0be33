//! The counters that every call updates, which therefore take no lock.

use std::sync::atomic::{AtomicU64, Ordering};

use axum::http::StatusCode;
use mojave_monitor::Report;

/// A status has three digits.
const STATUS_COUNT: usize = 1000;

pub struct CallCounts {
    by_status: [AtomicU64; STATUS_COUNT],
    pub anonymous_count: AtomicU64,
    pub submitted_request_count: AtomicU64,
}

impl Default for CallCounts {
    fn default() -> Self {
        let by_status = [const { AtomicU64::new(0) }; _];
        Self { by_status, anonymous_count: 0.into(), submitted_request_count: 0.into() }
    }
}

impl CallCounts {
    pub fn record_response(&self, status: StatusCode) {
        self.by_status[usize::from(status.as_u16())].fetch_add(1, Ordering::Relaxed);
    }

    pub fn add_to_report(&self, report: &mut Report) {
        let counts = self.by_status.iter().map(|count| count.load(Ordering::Relaxed)).enumerate();
        for (status, count) in counts.filter(|(_, count)| *count > 0) {
            report.add_count(
                "calls",
                "API calls, by HTTP status.",
                vec![("status", status.to_string())],
                count,
            );
        }
        for (name, help, count) in [
            ("anonymous_calls", "API calls accepted without a token.", &self.anonymous_count),
            ("submitted_requests", "Signed requests received.", &self.submitted_request_count),
        ] {
            report.add_count(name, help, vec![], count.load(Ordering::Relaxed));
        }
    }
}
