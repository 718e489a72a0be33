//! Sends peers the certificates that they ask for: recent ones at once, and older ones after a job has read them.

use mojave_types::{Certificate, Height, ValidatorIndex, ValidatorSet};

use super::certification::is_within_reach;
use crate::chain::Chain;
use crate::cost::{self, Cost};
use crate::effect::{JobQueue, JobResult};
use crate::message::PeerMessage;
use crate::outbox::Outbox;

/// Returns the cost of sending `reply`.
pub(super) fn send_reply(peer: ValidatorIndex, reply: Option<PeerMessage>, outbox: &mut Outbox) -> Cost {
    let Some(reply) = reply else { return 0 };
    let send_cost = cost::estimate_message(&reply);
    outbox.send_to_member(peer, reply);
    send_cost
}

#[derive(Default)]
pub(crate) struct CertificateServer {
    /// The peers for which a job runs. A correct peer has one request open, and repeats it after a timeout.
    reading_peers: ValidatorSet,
}

impl CertificateServer {
    /// Sends the certificate of `executed` or of the tip if `peer` would accept it, and otherwise that of the block
    /// after `certified`.
    pub fn serve(
        &mut self,
        peer: ValidatorIndex,
        (certified, executed): (Height, Height),
        chain: &Chain,
        outbox: &mut Outbox,
    ) -> Cost {
        let height = executed.min(chain.get_height());
        if height <= certified {
            return 0;
        }
        let is_acceptable = move |certificate: &Certificate| is_within_reach(certificate, certified);
        let mut candidates = [height, certified + 1]
            .map(|height| (height, chain.get_certificate(height)))
            .into_iter()
            .peekable();
        while let Some((_, certificate)) = candidates.next_if(|(_, certificate)| certificate.is_some()) {
            if let Some(certificate) = certificate.filter(is_acceptable) {
                return send_reply(peer, Some(PeerMessage::Certificate(Box::new(certificate))), outbox);
            }
        }
        if candidates.peek().is_some() && !self.reading_peers.contains(peer) {
            self.reading_peers.insert(peer);
            let mut stored = chain.get_stored_blocks();
            outbox.run(JobQueue::Archive, move || {
                let mut certificates = candidates.filter_map(|(height, certificate)| {
                    certificate.or_else(|| stored.read_certificate(height))
                });
                let certificate = certificates.find(is_acceptable).map(Box::new);
                JobResult::StoredCertificate { peer, certificate, read_cost: stored.read_cost }
            });
        }
        0
    }

    /// Returns the cost of the reply.
    pub fn handle_job_result(
        &mut self,
        peer: ValidatorIndex,
        certificate: Option<Box<Certificate>>,
        outbox: &mut Outbox,
    ) -> Cost {
        self.reading_peers.remove(peer);
        send_reply(peer, certificate.map(PeerMessage::Certificate), outbox)
    }
}
