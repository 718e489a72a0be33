//! Exchanges handovers with keys that the transport lists for no validator.
//!
//! A validator that was away while all the members that it knows were replaced can dial nobody. Their successors dial it,
//! and each handover verifies by itself, so it takes those from any key.

use std::collections::BTreeMap;

use mojave_crypto::PublicKey;
use mojave_network::Endpoint;
use mojave_types::{CONTROL_SHARD, Micros, Network, Term, decode, encode};
use mojave_validator::{HandoverExchange, PeerMessage, Validator};

use super::access_reports::AccessReport;

const MIN_REPLY_INTERVAL: Micros = 500_000;

/// Returns whether `key` was a member's until a handover or the retirement of its shard.
fn is_former_key(network: &Network, key: PublicKey) -> bool {
    let governance = network.get_known_governance();
    network.shards().any(|shard| {
        let has_key = |term: &Term| term.committee.validators.iter().any(|info| info.public_key == key);
        network.get_first_term(shard).iter_terms().any(has_key)
            && (governance.retired_shards.contains_key(&shard) || !has_key(network.get_newest_term(shard)))
    })
}

#[derive(Default)]
pub(super) struct UnknownPeerServer {
    /// Per former key.
    next_reply_at: BTreeMap<PublicKey, Micros>,
}

impl UnknownPeerServer {
    /// A stranger learns only the number of handovers. A former member also gets those that it lacks, and an [`AccessReport`].
    pub fn poll(&mut self, validator: &Validator, endpoint: &mut Endpoint, now: Micros) {
        let (config, mut closed_peers) = (validator.get_config(), Vec::new());
        for (peer, frame) in endpoint.take_unknown_peer_frames() {
            // A member that was down during its replacement would otherwise take this connection for a peer's.
            if frame.is_empty() {
                let request = HandoverExchange::for_request(&config.network);
                endpoint.send_to_unknown_peer(peer, &encode(&PeerMessage::Handovers(request.into())));
            }
            let Ok(PeerMessage::Handovers(exchange)) = decode(&frame) else { continue };
            if closed_peers.contains(&peer) {
                continue;
            }
            // So each verification that fails costs the peer a handshake.
            if exchange.add_handovers(&config.network).is_err() {
                endpoint.close_unknown_peer(peer);
                closed_peers.push(peer);
                continue;
            }
            let reply = if is_former_key(&config.network, peer.key) {
                let next_reply_at = self.next_reply_at.entry(peer.key).or_default();
                if now < *next_reply_at {
                    continue;
                }
                *next_reply_at = now + MIN_REPLY_INTERVAL;
                if config.id.shard == CONTROL_SHARD {
                    endpoint.send_to_unknown_peer(peer, &AccessReport::new(validator).encode_frame());
                }
                exchange.build_reply(&config.network)
            } else {
                exchange.build_reply_without_handovers(&config.network)
            };
            if let Some(reply) = reply {
                endpoint.send_to_unknown_peer(peer, &encode(&PeerMessage::Handovers(reply.into())));
            }
        }
    }
}
