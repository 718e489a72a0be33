//! Collects certificates of the blocks that follow a snapshot, while that snapshot is downloaded.
//!
//! By the time those blocks are replayed, the peers may have deleted them from their archives.

use std::collections::VecDeque;

use mojave_types::{Certificate, Height, Micros};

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
    /// While it runs: the height up to which the snapshot and `certificates` reach, and the time of the next request.
    progress: Option<(Height, Micros)>,
    request_count: usize,
}

impl CertificatePrefetcher {
    pub fn start(&mut self, snapshot_height: Height, now: Micros) {
        *self = Self { progress: Some((snapshot_height, now)), ..Self::default() };
    }

    pub fn stop(&mut self) {
        self.progress = None;
    }

    /// Returns the height of the previous certificate, if the one at `height` is needed next.
    pub fn find_previous_height(&self, height: Height) -> Option<Height> {
        self.progress.map(|(previous, _)| previous).filter(|previous| *previous + HEIGHT_STEP == height)
    }

    /// Adds the verified certificate that was needed next.
    pub fn push_certificate(&mut self, certificate: Certificate, now: Micros) {
        self.header_count += 1 + certificate.descendants.len();
        self.progress = (self.header_count < MAX_HEADERS).then_some((certificate.header.height, now));
        self.certificates.push_back(certificate);
    }

    pub fn pop_certificate(&mut self, max_height: Height) -> Option<Certificate> {
        let certificate =
            self.certificates.pop_front_if(|certificate| certificate.header.height <= max_height)?;
        self.header_count -= 1 + certificate.descendants.len();
        Some(certificate)
    }

    /// Asks the peers in turn, `timeout` apart, until the next block exists and one of them has answered. It stops
    /// once execution has reached that block.
    pub fn poll(&mut self, executed_height: Height, timeout: Micros, outbox: &mut Outbox, now: Micros) {
        self.progress.take_if(|(previous, _)| executed_height >= *previous + HEIGHT_STEP);
        if let Some((previous, request_at)) =
            self.progress.as_mut().filter(|(_, request_at)| *request_at <= now)
            && let Some(peer) = outbox.peers.iter().nth(self.request_count % outbox.peers.len())
        {
            let executed = *previous + HEIGHT_STEP;
            outbox.send_to_member(peer, PeerMessage::GetCertificate { certified: executed - 1, executed });
            *request_at = now.saturating_add(timeout.max(1));
            self.request_count += 1;
        }
    }

    pub fn next_deadline(&self) -> Option<Micros> {
        self.progress.map(|(_, request_at)| request_at)
    }
}
