//! Latency: on a network without other faults, faulty validators and clients cannot delay a transfer for long.

use std::collections::BTreeMap;

use mojave_types::{CertifiedBlock, Micros, RequestKey, SignedRequest, ValidatorId};

/// About eight times the latency of a transfer between shards.
const MAX_LATENCY: Micros = 5_000_000;
const RESEND_INTERVAL: Micros = 700_000;

struct OpenRequest {
    request: SignedRequest,
    recipient: ValidatorId,
    first_sent_at: Micros,
    /// `None` once the request is saved.
    resend_at: Option<Micros>,
}

#[derive(Default)]
pub struct LatencyMonitor {
    open: BTreeMap<RequestKey, OpenRequest>,
}

impl LatencyMonitor {
    /// Notes a request that was sent to the correct validator `recipient`.
    pub fn track_request(&mut self, request: SignedRequest, recipient: ValidatorId, now: Micros) {
        let resend_at = Some(now + RESEND_INTERVAL);
        self.open
            .insert(request.request.key, OpenRequest { request, recipient, first_sent_at: now, resend_at });
    }

    pub fn observe_block(&mut self, block: &CertifiedBlock) {
        for entry in &block.entries {
            if entry.status.is_final() {
                self.open.remove(&entry.key);
            } else if let Some(open) = self.open.get_mut(&entry.key) {
                open.resend_at = None;
            }
        }
    }

    /// Returns the requests that may have been lost or refused.
    pub fn take_due_resends(&mut self, now: Micros) -> Vec<(ValidatorId, SignedRequest)> {
        let due = self.open.values_mut().filter(|open| open.resend_at.is_some_and(|time| time <= now));
        let resend = |open: &mut OpenRequest| {
            open.resend_at = Some(now + RESEND_INTERVAL);
            (open.recipient, open.request.clone())
        };
        due.map(resend).collect()
    }

    pub fn check_latency(&self, now: Micros) -> Result<(), String> {
        let Some(late) = self.open.values().find(|open| now - open.first_sent_at > MAX_LATENCY) else {
            return Ok(());
        };
        let missing_status = if late.resend_at.is_some() { "saved" } else { "settled" };
        Err(format!(
            "latency: a transfer through validator {} is not {missing_status} after {} ms",
            late.recipient,
            MAX_LATENCY / 1000
        ))
    }
}
