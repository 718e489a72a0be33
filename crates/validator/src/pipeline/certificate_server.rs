//! Sends peers the certificates that they ask for: recent ones at once, and older ones after a job has read them.

use mojave_types::storage::LogPosition;
use mojave_types::{Certificate, Height, Micros, ValidatorId, ValidatorIndex};

use super::certification::is_within_reach;
use crate::chain::Chain;
use crate::cost::{self, Cost};
use crate::disk_reads::{FileResult, Reader};
use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::peer_queue::MessageKind;

/// Returns the cost of sending `reply`.
pub(super) fn send_reply(peer: ValidatorIndex, reply: Option<PeerMessage>, outbox: &mut Outbox) -> Cost {
    let Some(reply) = reply else { return 0 };
    let send_cost = cost::estimate_message(&reply);
    outbox.send_to_member(peer, reply);
    send_cost
}

/// Sends the certificate of `executed` or of the tip if `peer` would accept it, and otherwise that of the block after
/// `certified`.
pub(super) fn send_certificate(
    peer: ValidatorId,
    (certified, executed): (Height, Height),
    chain: &Chain,
    outbox: &mut Outbox,
    now: Micros,
) -> Cost {
    let height = executed.min(chain.get_height());
    if height <= certified {
        return 0;
    }
    let is_acceptable = move |certificate: &Certificate| is_within_reach(certificate, certified);
    let create_reply = |certificate| PeerMessage::Certificate(Box::new(certificate));
    let mut candidates =
        [height, certified + 1].map(|height| (height, chain.get_certificate(height))).into_iter().peekable();
    while let Some((_, certificate)) = candidates.next_if(|(_, certificate)| certificate.is_some()) {
        if let Some(certificate) = certificate.filter(is_acceptable) {
            return send_reply(peer.index, Some(create_reply(certificate)), outbox);
        }
    }
    if candidates.peek().is_some() {
        let mut stored = chain.get_stored_blocks();
        let read_certificate = move || {
            let mut certificates = candidates
                .filter_map(|(height, certificate)| certificate.or_else(|| stored.read_certificate(height)));
            let reply = certificates.find(is_acceptable).map(create_reply);
            let result =
                reply.map_or(FileResult::NotFound, |reply| FileResult::PeerReply(reply, LogPosition(0)));
            (result, stored.read_cost)
        };
        let reader = Reader::for_peer(peer, MessageKind::GetCertificate);
        outbox.disk_reads.push_file_read(reader, cost::FILE_READ, read_certificate, now);
    }
    0
}
