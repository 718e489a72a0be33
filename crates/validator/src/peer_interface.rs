//! Which messages a validator accepts from which peers, and the part that handles each.

use mojave_types::{Micros, ValidatorId};

use crate::{PeerMessage, Validator};

/// A peer may pull 200 bundles or certificates per second.
const PEER_REQUEST_COST: Micros = 5000;

impl Validator {
    /// Handles a message from the validator `from`, which the transport has authenticated.
    pub fn handle_peer_message(&mut self, from: ValidatorId, message: PeerMessage, now: Micros) {
        if from == self.config.id || self.config.network.get_validator(from).is_none() {
            return;
        }
        let is_request = matches!(message, PeerMessage::GetCertificate { .. } | PeerMessage::ChannelPull(_));
        if is_request && !self.peer_requests.try_spend(from, PEER_REQUEST_COST, now) {
            return;
        }
        let (executor, outbox) = (&mut self.executor, &mut self.outbox);
        match (from.shard == self.config.id.shard, message) {
            (_, PeerMessage::Sync(message)) => self.sync.handle_message(from, message, now),
            (true, PeerMessage::Consensus(message)) => {
                self.consensus.handle_message(from.index, message, &mut *self.log, now)
            }
            (true, PeerMessage::BatchesVerified(digests)) => {
                self.verification.handle_attestations(from.index, &digests)
            }
            (true, PeerMessage::BlockSignature(signature)) => {
                self.certification.handle_signature(from.index, signature)
            }
            (true, PeerMessage::GetCertificate { certified, executed }) => {
                self.certification.handle_request(from.index, (certified, executed), &self.chain, outbox);
            }
            (true, PeerMessage::Certificate(certificate)) => {
                self.certification.handle_certificate(from.index, *certificate, outbox, now);
            }
            (false, PeerMessage::Bundle { bundle, purpose }) if self.is_ready => {
                if self.inbound.is_proposed_at_once(&bundle, purpose, executor) {
                    self.outbound.continue_pull(from, &bundle, executor, outbox);
                }
                self.inbound.handle_bundle(from, bundle, purpose, executor, now);
            }
            (false, PeerMessage::ChannelPull(pull)) if !self.sync.is_replacing_store() => {
                self.outbound.handle_pull(from, pull, self.chain.tip.as_ref(), executor, outbox);
            }
            _ => {}
        }
    }
}
