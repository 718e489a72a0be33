//! Collects certificates of blocks that are not executed yet: those after a snapshot that is being downloaded, and those of a
//! backlog of commits.
//!
//! By the time those blocks are replayed, the peers may have deleted them from their archives. Execution also pauses after a few
//! uncertified blocks, so it would otherwise advance only that far per round trip.

use std::collections::BTreeMap;

use mojave_flow::{Backoff, RetryTimer};
use mojave_types::{Certificate, Height, Micros};

use crate::message::PeerMessage;
use crate::outbox::Outbox;

/// The distance between two collected certificates. It is below the number of blocks that may be uncertified.
pub(super) const HEIGHT_STEP: u64 = 32;
/// About 50 MB, and a day of blocks.
const MAX_HEADERS: usize = 1 << 16;
/// The replies may exceed `MAX_HEADERS` by this many certificates.
const MAX_OPEN_REQUESTS: usize = 128;
/// The time between two requests, unless a reply arrives. A peer drops one while another waits for its disk.
const REQUEST_INTERVAL: Micros = 20_000;

#[derive(Default)]
pub(crate) struct CertificatePrefetcher {
    /// Verified.
    certificates: BTreeMap<Height, Certificate>,
    header_count: usize,
    /// While it runs: the height of the snapshot, or the executed one at its start.
    start_height: Option<Height>,
    /// The highest height that is or was in `requests`.
    requested_height: Height,
    requests: BTreeMap<Height, RetryTimer>,
    next_request_time: Micros,
}

impl CertificatePrefetcher {
    pub fn start(&mut self, snapshot_height: Height) {
        *self = Self {
            start_height: Some(snapshot_height),
            requested_height: snapshot_height,
            ..Self::default()
        };
        self.add_request();
    }

    pub fn stop(&mut self) {
        self.start_height = None;
        self.requests.clear();
    }

    fn add_request(&mut self) -> bool {
        let has_room = self.requests.len() < MAX_OPEN_REQUESTS && self.header_count < MAX_HEADERS;
        if has_room {
            self.requested_height += HEIGHT_STEP;
            self.requests.insert(self.requested_height, RetryTimer::fire_at(0));
        }
        has_room
    }

    /// Adds requests for the blocks of `commit_count` commits that wait for execution. It starts once that `is_paused`.
    pub fn request_backlog(&mut self, executed_height: Height, commit_count: usize, is_paused: bool) {
        if is_paused && self.start_height.is_none() {
            (self.start_height, self.requested_height) = (Some(executed_height), executed_height);
        }
        let Some(start_height) = self.start_height else { return };
        let last_height = start_height.max(executed_height) + commit_count as u64;
        self.requested_height = self.requested_height.max(executed_height);
        while self.requested_height + HEIGHT_STEP <= last_height && self.add_request() {}
    }

    /// Returns the height of the previous certificate, if the one at `height` is requested.
    pub fn find_previous_height(&self, height: Height) -> Option<Height> {
        self.requests.contains_key(&height).then(|| height - HEIGHT_STEP)
    }

    /// Adds a verified certificate that was requested.
    pub fn push_certificate(&mut self, certificate: Certificate) {
        self.requests.remove(&certificate.header.height);
        self.next_request_time = 0;
        self.header_count += 1 + certificate.descendants.len();
        if let Some(replaced) = self.certificates.insert(certificate.header.height, certificate) {
            self.header_count -= 1 + replaced.descendants.len();
        }
    }

    pub fn pop_certificate(&mut self, max_height: Height) -> Option<Certificate> {
        let certificate =
            self.certificates.first_entry().filter(|entry| *entry.key() <= max_height)?.remove();
        self.header_count -= 1 + certificate.descendants.len();
        Some(certificate)
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        let deadline = self.requests.values().filter_map(|timer| timer.deadline).min()?;
        Some(deadline.max(self.next_request_time))
    }

    /// Sends the request that is due first to the next peer. Each is repeated until it is answered or its block is executed.
    pub fn poll(&mut self, executed_height: Height, backoff: Backoff, outbox: &mut Outbox, now: Micros) {
        self.requests.retain(|height, _| *height > executed_height);
        // During a download, consensus may not have the next commits yet.
        if self.requests.is_empty() && self.start_height > Some(executed_height) {
            self.add_request();
        }
        if self.next_request_time <= now
            && let Some((&executed, timer)) = self.requests.iter_mut().min_by_key(|(_, timer)| timer.deadline)
            && timer.poll_expiry(backoff, now)
        {
            // A repetition goes to the peer after the previous one.
            let turn = (executed.0 / HEIGHT_STEP + u64::from(timer.attempt_count)) as usize;
            for peer in outbox.peers.iter().cycle().skip(turn % outbox.peers.len()).take(1) {
                outbox
                    .send_to_member(peer, PeerMessage::GetCertificate { certified: executed - 1, executed });
            }
            self.next_request_time = now.saturating_add(REQUEST_INTERVAL);
        }
    }
}
