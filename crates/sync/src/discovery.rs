//! Finds a snapshot that f+1 peers vouch for. One of them is honest, so its manifest is the true state.

use std::collections::BTreeMap;

use mojave_types::{Certificate, Height, ManifestId, Micros, Network, ValidatorId};
use rand::CryptoRng;

use crate::Offer;

/// An honest peer offers at most its lease.
const MAX_OFFER_COUNT: usize = 2;

struct Reply {
    manifests: Vec<(Height, ManifestId)>,
    has_pending: bool,
}

pub struct Discovery {
    /// When the question is repeated.
    pub deadline: Micros,
    /// The newest reply of each peer.
    replies: BTreeMap<ValidatorId, Reply>,
    /// The shortest verified certificate for each height in `replies`.
    certificates: BTreeMap<Height, Certificate>,
}

impl Discovery {
    pub fn new(deadline: Micros) -> Self {
        Self { deadline, replies: BTreeMap::new(), certificates: BTreeMap::new() }
    }

    /// `from` must be in this validator's committee.
    pub fn add_reply(
        &mut self,
        from: ValidatorId,
        offers: Vec<Offer>,
        has_pending: bool,
        network: &Network,
        rng: &mut impl CryptoRng,
    ) {
        let mut manifests = Vec::new();
        for Offer { certificate, manifest } in offers.into_iter().take(MAX_OFFER_COUNT) {
            let height = certificate.header.height;
            let descendant_count = certificate.descendants.len();
            if self.certificates.get(&height).is_none_or(|known| descendant_count < known.descendants.len()) {
                if certificate.header.shard != from.shard || certificate.verify(network, rng).is_err() {
                    continue;
                }
                self.certificates.insert(height, certificate);
            }
            manifests.push((height, manifest));
        }
        self.replies.insert(from, Reply { manifests, has_pending });
        let offered = self.replies.values().flat_map(|reply| &reply.manifests);
        self.certificates
            .retain(|height, _| offered.clone().any(|(offered_height, _)| offered_height == height));
    }

    /// Returns the newest snapshot above `height` that enough peers vouch for.
    pub fn find_vouched_offer(&self, above: Height, network: &Network) -> Option<Offer> {
        let count_peers =
            |offer| self.replies.values().filter(|reply| reply.manifests.contains(offer)).count();
        let offered = self.replies.values().flat_map(|reply| &reply.manifests);
        let (height, manifest) = offered
            .filter(|offer| offer.0 > above && count_peers(*offer) >= network.committee_size.weak_quorum())
            .max()?;
        Some(Offer { certificate: self.certificates.get(height)?.clone(), manifest: *manifest })
    }

    /// Returns whether peers have replied, and none of them is still computing a manifest.
    pub fn are_offers_complete(&self) -> bool {
        !self.replies.is_empty() && self.replies.values().all(|reply| !reply.has_pending)
    }

    /// Returns whether so many peers have no newer snapshot that the rest cannot vouch for one.
    pub fn is_futile(&self, network: &Network) -> bool {
        let empty_count =
            self.replies.values().filter(|reply| reply.manifests.is_empty() && !reply.has_pending).count();
        empty_count >= 2 * network.committee_size.max_faulty()
    }
}
