//! Collects certificates of the blocks that follow a snapshot, while that snapshot is downloaded.
//!
//! By the time those blocks are replayed, the peers may have deleted them from their archives.

use std::collections::VecDeque;

use mojave_types::{Certificate, Height};

use crate::message::PeerMessage;
use crate::outbox::Outbox;

/// The distance between two collected certificates. It is below the number of blocks that may be uncertified.
const HEIGHT_STEP: u64 = 32;
/// About 50 MB, and a day of blocks.
const MAX_HEADERS: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct CertificatePrefetcher {
    /// Verified, in ascending order.
    certificates: VecDeque<Certificate>,
    header_count: usize,
    /// While it runs: the height up to which the snapshot and `certificates` reach.
    reached_height: Option<Height>,
    /// Whether the next certificate was requested.
    is_requested: bool,
    request_count: usize,
}

impl CertificatePrefetcher {
    pub fn start(&mut self, snapshot_height: Height) {
        *self = Self { reached_height: Some(snapshot_height), ..Self::default() };
    }

    pub fn stop(&mut self) {
        self.reached_height = None;
    }

    /// Returns the height of the previous certificate, if the one at `height` is needed next.
    pub fn find_previous_height(&self, height: Height) -> Option<Height> {
        self.reached_height.filter(|previous| *previous + HEIGHT_STEP == height)
    }

    /// Adds the verified certificate that was needed next.
    pub fn push_certificate(&mut self, certificate: Certificate) {
        self.header_count += 1 + certificate.descendants.len();
        self.reached_height = (self.header_count < MAX_HEADERS).then_some(certificate.header.height);
        self.is_requested = false;
        self.certificates.push_back(certificate);
    }

    pub fn pop_certificate(&mut self, max_height: Height) -> Option<Certificate> {
        let certificate =
            self.certificates.pop_front_if(|certificate| certificate.header.height <= max_height)?;
        self.header_count -= 1 + certificate.descendants.len();
        Some(certificate)
    }

    pub fn is_running(&self) -> bool {
        self.reached_height.is_some()
    }

    /// Returns whether it has yet to request the next certificate.
    pub fn needs_first_request(&self) -> bool {
        self.is_running() && !self.is_requested
    }

    /// Asks the peers in turn, the next one after each timeout, until the next block exists and one of them has
    /// answered. It stops once execution has reached that block.
    pub fn poll(&mut self, executed_height: Height, has_timed_out: bool, outbox: &mut Outbox) {
        self.reached_height.take_if(|previous| executed_height >= *previous + HEIGHT_STEP);
        if let Some(previous) = self.reached_height.filter(|_| has_timed_out || !self.is_requested)
            && let Some(peer) = outbox.peers.iter().nth(self.request_count % outbox.peers.len())
        {
            let executed = previous + HEIGHT_STEP;
            outbox.send_to_member(peer, PeerMessage::GetCertificate { certified: executed - 1, executed });
            self.is_requested = true;
            self.request_count += 1;
        }
    }
}
