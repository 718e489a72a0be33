//! Finds a certified checkpoint. Until the shard has one, it finds a snapshot that f+1 peers offer: one of them is honest, so its
//! scope and its position are true.

use std::collections::BTreeMap;

use mojave_flow::RetryTimer;
use mojave_types::checkpoint::CertifiedCheckpoint;
use mojave_types::{Height, Micros, Network, ValidatorId};
use rand::CryptoRng;

use crate::checkpoint_offers::{CheckpointOffer, CheckpointOffers, StallCounts};
use crate::config::{Config, compute_deadline, create_request_backoff};
use crate::message::{Message, Offer};
use crate::output::Outbox;
use crate::sections::SectionSet;

pub struct Discovery {
    pub search_id: u64,
    pub started_at: Micros,
    /// The flushed height, from which peers list their changes.
    pub base: Height,
    above: Height,
    /// Peers that get the request at different times lease different snapshots. The request then names a height that
    /// is further ahead with each attempt, until f+1 peers get it before they pass that height.
    min_height: Height,
    attempt_count: u32,
    /// When the attempt fails. It is set once f+1 peers have reached `min_height`.
    attempt_deadline: Option<Micros>,
    request_timer: RetryTimer,
    /// The highest height that f+1 peers had offered at the last request. It never falls, and only honest peers can
    /// raise it. If it stays equal, the shard may never reach `min_height`.
    observed_height: Height,
    /// When `observed_height` or `min_height` last rose.
    advanced_at: Micros,
    is_shard_idle: bool,
    /// f faulty peers can vouch for a snapshot that only one honest peer has leased, and then withhold its manifest. So
    /// unless this is 0, the first attempt only measures the peers' heights, and the next has a margin of 2^count.
    repeated_stall_count: u32,
    /// The newest reply of each peer. Its certificate is verified.
    replies: BTreeMap<ValidatorId, Option<Box<Offer>>>,
    /// Of the peers that are not in `replies`.
    checkpoints: CheckpointOffers,
}

impl Discovery {
    pub fn new(
        search_id: u64,
        base: Height,
        above: Height,
        started_at: Micros,
        repeated_stall_count: u32,
    ) -> Self {
        Self {
            search_id,
            started_at,
            base,
            above,
            min_height: above + 1,
            attempt_count: repeated_stall_count,
            attempt_deadline: None,
            request_timer: RetryTimer::fire_at(started_at),
            observed_height: above,
            advanced_at: started_at,
            is_shard_idle: false,
            repeated_stall_count,
            replies: BTreeMap::new(),
            checkpoints: CheckpointOffers::default(),
        }
    }

    fn list_offers(&self) -> impl Iterator<Item = &Offer> {
        self.replies.values().filter_map(Option::as_deref)
    }

    pub fn poll(&mut self, config: &Config, now: Micros, outbox: &mut Outbox) {
        let timeout = config.tuning.request_timeout;
        let mut heights: Vec<_> = self.list_offers().map(|offer| offer.scope.height).collect();
        heights.sort_unstable();
        let vouched_height = heights.iter().rev().nth(config.network.committee_size.max_faulty()).copied();
        let reached_height = vouched_height.unwrap_or(self.above).max(self.observed_height);
        if vouched_height >= Some(self.min_height) {
            self.attempt_deadline.get_or_insert(compute_deadline(now, timeout, self.attempt_count));
        }
        if self.attempt_deadline.take_if(|deadline| outbox.poll_timer(*deadline, now)).is_some() {
            let margin = (1 << self.attempt_count.min(32)) - 1;
            self.min_height = reached_height.saturating_add(margin).max(self.min_height.saturating_add(1));
            self.attempt_count += 1;
            (self.request_timer, self.advanced_at) = (RetryTimer::fire_at(now), now);
        }
        if outbox.timers.poll_retry(&mut self.request_timer, create_request_backoff(timeout), now) {
            let Self { search_id, base, above, min_height, .. } = *self;
            for peer in config.list_peers(config.id.shard) {
                outbox.send(peer, Message::GetOffer { search_id, base, above, min_height });
            }
            let has_advanced = std::mem::replace(&mut self.observed_height, reached_height) < reached_height;
            if has_advanced {
                self.advanced_at = now;
            }
            let idle_at = match self.repeated_stall_count {
                0 => now,
                count => compute_deadline(self.advanced_at, config.tuning.stall_timeout, count),
            };
            self.is_shard_idle = !has_advanced && idle_at <= now;
        }
    }

    /// `from` must be in this validator's committee.
    pub fn add_reply(
        &mut self,
        from: ValidatorId,
        offer: Option<Box<Offer>>,
        network: &Network,
        rng: &mut impl CryptoRng,
    ) {
        let is_valid = offer.as_deref().is_none_or(|Offer { certificate, scope, .. }| {
            let is_known = self.list_offers().any(|known| known.certificate == *certificate);
            scope.height > self.above
                && certificate.header.shard == from.shard
                && (is_known || certificate.verify(network, rng).is_ok())
        });
        if is_valid && !self.checkpoints.has_peer(from) {
            self.replies.insert(from, offer);
        }
    }

    /// `from` must be in this validator's committee.
    pub fn add_checkpoint(
        &mut self,
        from: ValidatorId,
        checkpoint: Box<CertifiedCheckpoint>,
        network: &Network,
        rng: &mut impl CryptoRng,
    ) {
        if checkpoint.scope.height > self.above
            && !self.checkpoints.has_peer(from)
            && checkpoint.certificate.header.epoch >= network.get_first_epoch()
            && let Ok(root) = checkpoint.verify(network, from.shard, rng)
        {
            self.replies.remove(&from);
            self.checkpoints.insert_offer(from, root, checkpoint);
        }
    }

    /// `may_progress` tells whether execution may still end this search. It can if a peer has no checkpoint above `above`,
    /// and so keeps the log from there.
    pub fn forget_reply(&mut self, peer: ValidatorId) {
        self.replies.remove(&peer);
    }

    pub fn choose_checkpoint(
        &self,
        may_progress: bool,
        stall_counts: &StallCounts,
        network: &Network,
    ) -> Option<&CheckpointOffer> {
        let replies =
            (self.replies.len() + self.checkpoints.count_peers(), self.request_timer.attempt_count > 1);
        let awaits_log = may_progress && self.replies.values().any(Option::is_none);
        self.checkpoints.choose_offer(replies, awaits_log, stall_counts, network.committee_size)
    }

    /// Returns the newest snapshot that f+1 peers offer. Its changed sections omit those that f+1 of them omit.
    pub fn find_vouched_offer(&self, network: &Network) -> Option<Offer> {
        let weak_quorum = network.committee_size.weak_quorum();
        let list_matches = |offer: &Offer| -> Vec<&Offer> {
            let is_match = |other: &&Offer| other.scope == offer.scope && other.position == offer.position;
            self.list_offers().filter(is_match).collect()
        };
        if self.repeated_stall_count > 0 && self.attempt_count == self.repeated_stall_count {
            return None;
        }
        let usable =
            self.list_offers().filter(|offer| self.is_shard_idle || offer.scope.height >= self.min_height);
        let offers = (usable.map(list_matches))
            .filter(|offers| offers.len() >= weak_quorum)
            .max_by_key(|offers| offers[0].scope.height)?;
        // A faulty peer could otherwise have the whole state scanned, by listing every section in an early reply.
        let count_equal = |offer: &Offer| {
            offers.iter().filter(|other| other.changed_sections == offer.changed_sections).count()
        };
        if self.attempt_count == 0 && offers.iter().all(|offer| count_equal(offer) < weak_quorum) {
            return None;
        }
        let offer = offers.iter().min_by_key(|offer| offer.certificate.descendants.len())?;
        let live_sections = SectionSet::from_partitions(&offer.scope.live_partitions);
        let listed = offers.iter().flat_map(|offer| offer.changed_sections.iter_from(0));
        let changed =
            SectionSet::find_covered(listed, offers.len() + 1 - weak_quorum).intersect(&live_sections);
        let changed_sections = if changed.is_well_formed() { changed } else { live_sections };
        Some(Offer { changed_sections, ..Offer::clone(offer) })
    }

    /// Returns whether so many peers have no newer snapshot that the rest cannot vouch for one.
    pub fn is_futile(&self, network: &Network) -> bool {
        let empty_count = self.replies.values().filter(|offer| offer.is_none()).count();
        self.checkpoints.count_peers() == 0 && empty_count >= 2 * network.committee_size.max_faulty()
    }
}
