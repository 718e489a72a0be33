//! Holds back the requests of busy senders before their signatures are verified, so that those of others stay fast.
//!
//! Requests of light senders always pass. Those of busy ones share a window that follows their latency, and wait for it
//! in a short fair queue whose overflow is refused. Orders have a window per seller's shard, and keep their slot until
//! that shard has acknowledged them, so a hot seller slows down no other request (`journal/bots.md`). Seat holds
//! share the window of transfers, but a hot seller's are refused like its orders.

use std::collections::BTreeMap;

use mojave_execution::Executor;
use mojave_types::{AccountId, ClientId, Micros, OverloadCause, SenderRanks, ShardId, SignedRequest};

use super::backlog::Backlog;
use super::lane::{Lane, RankedClient};
use crate::config::Config;

/// The first window for the requests that end at their commit. The lanes of orders to one shard have as much together.
const INITIAL_WINDOW_SIZE: usize = 512;
const ORDER_HOP_COUNT: usize = 3;
/// In multiples of the congestion delay: how long the windows apply after a request of an occasional sender. Without
/// such requests, a bulk sender may have the larger batches, and so the throughput, of a longer latency.
const PROTECTION_FACTOR: Micros = 10;

/// The counterparty of an order, a refund claim, a seat hold or its release.
#[derive(Clone, Copy)]
pub(crate) struct Seller {
    pub shard: ShardId,
    pub account: AccountId,
    /// Whether `shard` answers the request with a receipt, which carries the acknowledgement.
    pub sends_reply: bool,
}

/// What an admitted request occupies.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub seller: Option<Seller>,
    pub is_light: bool,
}

pub(crate) struct Throttle {
    congestion_delay: Micros,
    own_shard: ShardId,
    /// The initial size of a lane of orders to another shard.
    order_window_size: usize,
    pub ranks: SenderRanks,
    /// By the seller's shard.
    lanes: BTreeMap<Option<ShardId>, Lane>,
    /// Seat holds and releases by the seller's shard, with their commit times. They cause no reply, so their
    /// acknowledgement may need a pull. In a lane of orders, that wait would occupy slots and shrink the window.
    hold_backlogs: BTreeMap<ShardId, Backlog>,
    protected_until: Micros,
    /// The requests that lost their position in a queue.
    dropped: Vec<(ClientId, SignedRequest)>,
}

impl Throttle {
    pub fn new(config: &Config, seed: u64) -> Self {
        Self {
            congestion_delay: config.tuning.congestion_delay,
            own_shard: config.id.shard,
            order_window_size: INITIAL_WINDOW_SIZE / config.network.shard_count(),
            ranks: SenderRanks::new(seed),
            lanes: BTreeMap::new(),
            hold_backlogs: BTreeMap::new(),
            protected_until: 0,
            dropped: Vec::new(),
        }
    }

    fn get_lane(&mut self, seller: Option<Seller>) -> &mut Lane {
        let shard = seller.filter(|seller| seller.sends_reply).map(|seller| seller.shard);
        self.lanes.entry(shard).or_insert_with(|| match shard {
            None => Lane::new(INITIAL_WINDOW_SIZE, 1),
            Some(shard) if shard == self.own_shard => Lane::new(self.order_window_size / ORDER_HOP_COUNT, 1),
            Some(_) => Lane::new(self.order_window_size, ORDER_HOP_COUNT),
        })
    }

    fn is_seller_congested(&self, Seller { shard, account, sends_reply }: Seller, now: Micros) -> bool {
        if sends_reply {
            let lane = self.lanes.get(&Some(shard));
            return lane.is_some_and(|lane| lane.is_seller_congested(account, self.congestion_delay, now));
        }
        let commit_latency = self.lanes.get(&None).and_then(|lane| lane.window.get_base_latency());
        let normal_age = commit_latency.unwrap_or(0).saturating_mul(ORDER_HOP_COUNT as Micros);
        let cutoff_time = now.saturating_sub(normal_age).saturating_sub(self.congestion_delay);
        self.hold_backlogs
            .get(&shard)
            .is_some_and(|backlog| backlog.is_seller_congested(account, self.order_window_size, cutoff_time))
    }

    /// Returns `request` if it may be admitted now. Otherwise it is among the results of [`Self::pop_request`] or of
    /// [`Self::take_dropped`] later.
    pub fn push_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        seller: Option<Seller>,
        now: Micros,
    ) -> Result<Option<(SignedRequest, Slot)>, OverloadCause> {
        let rank = self.ranks.record_request(client.get_credential(), client, &request);
        let class = RankedClient { rank, is_wasteful: self.ranks.is_wasteful(client), client: Some(client) };
        let is_protected = now < self.protected_until;
        let is_congested = seller.is_some_and(|seller| self.is_seller_congested(seller, now));
        let (slot, lane) = (Slot { seller, is_light: rank.is_light() }, self.get_lane(seller));
        lane.window.record_arrival(slot.is_light);
        if is_congested {
            return Err(OverloadCause::ChannelBacklog);
        }
        if slot.is_light || !is_protected || lane.has_free_slot() && !lane.has_queue() {
            return Ok(Some((request, slot)));
        }
        let dropped = lane.push_request(class, request, seller);
        self.dropped.extend(dropped);
        Ok(None)
    }

    /// Returns a queued request for which a slot is free. [`Self::occupy_slot`] must follow if it is admitted.
    pub fn pop_request(&mut self, now: Micros) -> Option<(ClientId, SignedRequest, Slot)> {
        let is_protected = now < self.protected_until;
        self.lanes
            .values_mut()
            .find(|lane| lane.has_queue() && (lane.has_free_slot() || !is_protected))?
            .pop_request()
    }

    pub fn take_dropped(&mut self) -> Vec<(ClientId, SignedRequest)> {
        std::mem::take(&mut self.dropped)
    }

    pub fn occupy_slot(&mut self, slot: Slot) {
        self.get_lane(slot.seller).occupy_slot(slot);
    }

    /// Frees the slot of a request that will not be committed.
    pub fn free_slot(&mut self, slot: Slot) {
        self.get_lane(slot.seller).free_slot(slot);
    }

    /// `is_account_pending` says whether the account of the committed request has another one.
    pub fn record_commit(&mut self, slot: Slot, admitted_at: Micros, is_account_pending: bool, now: Micros) {
        if slot.is_light && !is_account_pending {
            self.protected_until =
                now.saturating_add(self.congestion_delay.saturating_mul(PROTECTION_FACTOR));
        }
        self.get_lane(slot.seller).record_commit(slot, admitted_at);
        if let Some(Seller { shard, sends_reply: false, .. }) = slot.seller {
            self.hold_backlogs.entry(shard).or_default().push_request(slot, now);
        }
    }

    /// Frees the slots of the committed requests that need nothing more from another shard.
    pub fn follow_execution(&mut self, executor: &Executor, now: Micros) {
        for (shard, lane) in self.lanes.iter_mut().filter(|(_, lane)| lane.has_committed_requests()) {
            let channel = shard.map(|shard| executor.get_channel_progress(shard)).unwrap_or_default();
            lane.follow_channel(channel.sent_count, channel.acknowledged_count, now);
        }
        self.hold_backlogs.retain(|shard, backlog| {
            let channel = executor.get_channel_progress(*shard);
            backlog.record_execution(channel.sent_count);
            while backlog.pop_acknowledged_request(channel.acknowledged_count).is_some() {}
            backlog.len() > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use mojave_crypto::{PublicKey, Signature};
    use mojave_types::{Operation, Request, RequestId, RequestKey};

    use super::*;

    /// All connections have one credential and one rate, and an eighth of their requests gets a slot.
    #[test]
    fn busy_sender_is_served_beside_wasteful_connections_of_its_rank() {
        let mut throttle = Throttle {
            congestion_delay: 200_000,
            own_shard: ShardId(0),
            order_window_size: INITIAL_WINDOW_SIZE,
            ranks: SenderRanks::new(1),
            lanes: BTreeMap::new(),
            hold_backlogs: BTreeMap::new(),
            protected_until: Micros::MAX,
            dropped: Vec::new(),
        };
        let build_request = |account_byte| {
            let key = RequestKey { account: AccountId([account_byte; 16]), id: RequestId([0; 16]) };
            let request = Request { key, expires_at_ms: None, operation: Operation::FreezeAccount };
            SignedRequest { request, public_key: PublicKey([0; 32]), signature: Signature([0; 64]) }
        };
        let (sender, wasteful_clients) = (ClientId(0), (1..128).map(ClientId));
        for client in wasteful_clients.clone() {
            (0..256).for_each(|_| throttle.ranks.record_result(client, true));
        }
        (0..INITIAL_WINDOW_SIZE).for_each(|_| throttle.occupy_slot(Slot { seller: None, is_light: false }));
        for step in 0..100 {
            for client in wasteful_clients.clone() {
                throttle.push_request(client, build_request(1), None, 0).unwrap();
            }
            let is_light = throttle.push_request(sender, build_request(2), None, 0).unwrap().is_some();
            let lane = throttle.get_lane(None);
            let served: Vec<_> = (0..16).filter_map(|_| Some(lane.pop_request()?.0)).collect();
            assert!(is_light || served.contains(&sender), "the request of step {step} was not served");
        }
    }
}
