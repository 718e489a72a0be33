//! Chooses among the certified checkpoints that peers offer.
//!
//! Every such offer is true. But a faulty peer can offer a checkpoint that no honest one has leased, and then withhold it. So a
//! stalled download counts against the peers that offered it, and against that checkpoint unless f+1 peers offer it.

use std::collections::BTreeMap;

use mojave_types::checkpoint::{CertifiedCheckpoint, CheckpointRoot};
use mojave_types::{CommitteeSize, ValidatorId};

/// How often downloads have stalled since this validator last caught up.
#[derive(Default)]
pub struct StallCounts {
    by_peer: BTreeMap<ValidatorId, u32>,
    /// Without these, f faulty peers could offer one checkpoint in turn.
    by_root: BTreeMap<CheckpointRoot, u32>,
}

impl StallCounts {
    pub fn count_stall(&mut self, offer: &CheckpointOffer) {
        offer.peers.iter().for_each(|peer| *self.by_peer.entry(*peer).or_default() += 1);
        *self.by_root.entry(offer.root).or_default() += 1;
    }

    fn get_count(&self, offer: &CheckpointOffer, size: CommitteeSize) -> u32 {
        let peer_count = offer.peers.iter().map(|peer| self.by_peer.get(peer)).min().flatten();
        let root_count = self.by_root.get(&offer.root).filter(|_| offer.peers.len() < size.weak_quorum());
        peer_count.max(root_count).copied().unwrap_or(0)
    }
}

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
    /// While `awaits_log`, an offer with a stall needs f+1 peers, since choosing it would end a catch-up from the log.
    pub fn choose_offer(
        &self,
        (reply_count, is_overdue): (usize, bool),
        awaits_log: bool,
        stall_counts: &StallCounts,
        size: CommitteeSize,
    ) -> Option<&CheckpointOffer> {
        let count_stalls = |offer: &CheckpointOffer| stall_counts.get_count(offer, size);
        let best =
            self.0.iter().min_by_key(|offer| (count_stalls(offer), std::cmp::Reverse(offer.root.height)))?;
        let has_enough_replies = match count_stalls(best) {
            0 => is_overdue || reply_count >= size.weak_quorum(),
            _ if awaits_log && best.peers.len() < size.weak_quorum() => false,
            _ => reply_count >= 2 * size.max_faulty(),
        };
        has_enough_replies.then_some(best)
    }
}
