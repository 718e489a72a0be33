//! Chooses among the certified checkpoints that peers offer.
//!
//! Every such offer is true. But a faulty peer can offer a checkpoint that no honest one has leased, and then withhold it. So a
//! stalled download counts against the peers that offered it.

use std::collections::BTreeMap;

use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::{CommitteeSize, ValidatorId};

/// How often the download of a checkpoint that each peer offered has stalled.
pub type StallCounts = BTreeMap<ValidatorId, u32>;

/// A verified checkpoint, and the peers that have leased it.
#[derive(Clone)]
pub struct CheckpointOffer {
    pub root: CheckpointRoot,
    pub checkpoint: Box<CertifiedCheckpoint>,
    pub peers: Vec<ValidatorId>,
}

/// It has the first offer of each peer.
#[derive(Default)]
pub struct CheckpointOffers(Vec<CheckpointOffer>);

impl CheckpointOffers {
    pub fn has_peer(&self, peer: ValidatorId) -> bool {
        self.0.iter().any(|offer| offer.peers.contains(&peer))
    }

    pub fn count_peers(&self) -> usize {
        self.0.iter().map(|offer| offer.peers.len()).sum()
    }

    pub fn insert_offer(
        &mut self,
        peer: ValidatorId,
        root: CheckpointRoot,
        checkpoint: Box<CertifiedCheckpoint>,
    ) {
        match self.0.iter_mut().find(|offer| offer.root == root) {
            Some(offer) => offer.peers.push(peer),
            None => self.0.push(CheckpointOffer { root, checkpoint, peers: vec![peer] }),
        }
    }

    /// Returns the newest offer of the peers with the fewest stalls, once it is not worth waiting for more than
    /// `reply_count` replies. One suffices if the others are overdue, unless its peer has caused a stall.
    pub fn choose_offer(
        &self,
        (reply_count, is_overdue): (usize, bool),
        stall_counts: &StallCounts,
        size: CommitteeSize,
    ) -> Option<&CheckpointOffer> {
        let count_stalls =
            |offer: &CheckpointOffer| offer.peers.iter().map(|peer| stall_counts.get(peer)).min().flatten();
        let best =
            self.0.iter().min_by_key(|offer| (count_stalls(offer), std::cmp::Reverse(offer.root.height)))?;
        let has_enough_replies = match count_stalls(best) {
            None => is_overdue || reply_count >= size.weak_quorum(),
            Some(_) => reply_count >= 2 * size.max_faulty(),
        };
        has_enough_replies.then_some(best)
    }
}
