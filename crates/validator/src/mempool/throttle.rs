//! Holds back the requests of busy senders before their signatures are verified, so that those of others stay fast.
//!
//! Requests of light senders always pass. Those of busy ones share a window that follows their latency, and wait for it
//! in a short fair queue whose overflow is refused. Orders have a window per seller's shard, and keep their slot until
//! that shard has acknowledged them, so a hot seller slows down no other request (`journal/decisions/bots.md`).

use std::collections::BTreeMap;

use mojave_execution::Executor;
use mojave_flow::{AccountFrequency, HotAccounts, SenderRanks};
use mojave_types::{ClientId, Micros, ShardId, SignedRequest};

use super::lane::Lane;
use super::slot::{Channels, Counterparty, Priority, RequestClass, Slot};
use crate::config::Config;

/// The first window for the requests that end at their commit. The lanes of orders to one shard have as much together.
const INITIAL_WINDOW_SIZE: usize = 512;
const ORDER_HOP_COUNT: usize = 3;
/// How long the windows apply after a request of an occasional sender. Without
/// such requests, a bulk sender may have the larger batches, and so the throughput, of a longer latency.
const PROTECTION_DURATION: Micros = 6_000_000;

pub(crate) struct Throttle {
    own_shard: ShardId,
    /// The initial size of a lane of orders to another shard.
    order_window_size: usize,
    pub ranks: SenderRanks,
    /// By the seller's shard.
    lanes: BTreeMap<Option<ShardId>, Lane>,
    hot_accounts: HotAccounts,
    protected_until: Micros,
    /// The requests that lost their position in a queue.
    dropped: Vec<(ClientId, SignedRequest)>,
}

impl Throttle {
    pub fn new(config: &Config, seed: u64) -> Self {
        Self {
            own_shard: config.id.shard,
            order_window_size: INITIAL_WINDOW_SIZE / config.network.shard_count(),
            ranks: SenderRanks::new(seed),
            lanes: BTreeMap::new(),
            hot_accounts: HotAccounts::default(),
            protected_until: 0,
            dropped: Vec::new(),
        }
    }

    fn get_lane(&mut self, counterparty: Option<Counterparty>) -> &mut Lane {
        let shard =
            counterparty.filter(|seller| seller.priority == Priority::Order).map(|seller| seller.shard);
        self.lanes.entry(shard).or_insert_with(|| match shard {
            None => Lane::new(INITIAL_WINDOW_SIZE, 1),
            Some(shard) if shard == self.own_shard => Lane::new(self.order_window_size / ORDER_HOP_COUNT, 1),
            Some(_) => Lane::new(self.order_window_size, ORDER_HOP_COUNT),
        })
    }

    /// Returns `request` if it may be admitted now. Otherwise it is among the results of [`Self::pop_request`] or of
    /// [`Self::take_dropped`] later.
    pub fn push_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        counterparty: Option<Counterparty>,
        now: Micros,
    ) -> Option<(SignedRequest, Slot)> {
        let frequency = counterparty.map(|other| self.hot_accounts.classify_request(other.account));
        let class = RequestClass {
            rank: self.ranks.record_request(client.get_credential(), client, &request),
            is_wasteful: self.ranks.is_wasteful(client),
            credential: Some(client.get_credential()),
            is_counterparty_hot: Some(frequency == Some(AccountFrequency::Hot)),
            client: Some(client),
        };
        let is_protected = now < self.protected_until;
        let is_counterparty_rare = frequency == Some(AccountFrequency::Rare);
        let slot = Slot { class, counterparty, is_counterparty_rare, channels: Channels::None };
        let lane = self.get_lane(counterparty);
        lane.window.record_arrival(slot.is_light());
        if slot.is_light() || slot.is_exempt() || !is_protected || lane.has_free_slot() && !lane.has_queue() {
            return Some((request, slot));
        }
        let dropped = lane.push_request(request, slot);
        self.dropped.extend(dropped);
        None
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
        self.get_lane(slot.counterparty).occupy_slot(slot);
    }

    /// Frees the slot of a request that will not be committed.
    pub fn free_slot(&mut self, slot: Slot) {
        self.get_lane(slot.counterparty).free_slot(slot);
    }

    /// `is_account_pending` says whether the account of the committed request has another one.
    pub fn record_commit(&mut self, slot: Slot, admitted_at: Micros, is_account_pending: bool, now: Micros) {
        if slot.is_light() && !is_account_pending {
            self.protected_until = now.saturating_add(PROTECTION_DURATION);
        }
        self.get_lane(slot.counterparty).record_commit(slot, admitted_at);
    }

    /// Frees the slots of the committed requests that need nothing more from another shard.
    pub fn follow_execution(&mut self, executor: &Executor, now: Micros) {
        for (shard, lane) in self.lanes.iter_mut().filter(|(_, lane)| lane.has_committed_requests()) {
            let channel = shard.map(|shard| executor.get_channel_progress(shard)).unwrap_or_default();
            lane.follow_channel(channel.sent_count, channel.acknowledged_count, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use mojave_crypto::{PublicKey, Signature};
    use mojave_flow::SenderRank;
    use mojave_types::{AccountId, Operation, Request, RequestId, RequestKey};

    use super::*;

    /// All connections have one credential and one rate, and an eighth of their requests gets a slot.
    #[test]
    fn busy_sender_is_served_beside_wasteful_connections_of_its_rank() {
        let mut throttle = Throttle::new(&crate::test_support::create_config(), 1);
        throttle.protected_until = Micros::MAX;
        let build_request = |account_byte| {
            let key = RequestKey { account: AccountId([account_byte; 16]), id: RequestId([0; 16]) };
            let request =
                Request { key, expires_at_ms: None, reference: None, operation: Operation::FreezeAccount };
            SignedRequest { request, public_key: PublicKey([0; 32]), signature: Signature([0; 64]) }
        };
        let (sender, wasteful_clients) = (ClientId(0), (1..128).map(ClientId));
        for client in wasteful_clients.clone() {
            (0..256).for_each(|_| throttle.ranks.record_result(client, true));
        }
        let (_, mut slot) = throttle.push_request(sender, build_request(3), None, 0).unwrap();
        slot.class.rank = SenderRank(1);
        (0..INITIAL_WINDOW_SIZE).for_each(|_| throttle.occupy_slot(slot));
        for step in 0..100 {
            for client in wasteful_clients.clone() {
                throttle.push_request(client, build_request(1), None, 0);
            }
            let is_light = throttle.push_request(sender, build_request(2), None, 0).is_some();
            let lane = throttle.get_lane(None);
            let served: Vec<_> = (0..16).filter_map(|_| Some(lane.pop_request()?.0)).collect();
            assert!(is_light || served.contains(&sender), "the request of step {step} was not served");
        }
    }
}
