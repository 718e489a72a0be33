//! Decides which requests are admitted, before their signatures are verified. See `docs/fairness.md`.
//!
//! A request needs a slot in the lane of pending requests until its commit. If its counterparty is on another shard, it
//! first needs one in the lane of that channel, until that shard has acknowledged it. So neither shard is sent more than it
//! drains within its target latency, and what is saved finishes soon.

use std::collections::{BTreeMap, VecDeque};

use mojave_execution::Executor;
use mojave_flow::{HotAccounts, WindowConfig};
use mojave_types::{AccountId, ClientId, Micros, OverloadCause, SenderRanks, ShardId, SignedRequest};

use super::lane::{Lane, QueueClass};
use crate::config::Config;

/// The sizes of the windows for pending requests, summed over a committee. All channels to one shard have as much together.
const MIN_COMMITTEE_WINDOW_SIZE: usize = 2048;
const INITIAL_COMMITTEE_WINDOW_SIZE: usize = 32_768;
const MIN_WINDOW_SIZE: usize = 16;
/// It bounds memory, whatever the rate and the latency.
const MAX_PENDING_REQUESTS: usize = 32_768;
/// How long busy senders yield after a request of an occasional sender. Without such requests, a bulk sender may have the
/// larger batches, and so the throughput, of a longer latency.
const PROTECTION_DURATION: Micros = 6_000_000;

/// What an admitted request occupies.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    /// The destination of the channel in whose lane it also has a slot.
    channel: Option<ShardId>,
    is_light: bool,
}

struct UnacknowledgedRequest {
    is_light: bool,
    admitted_at: Micros,
    /// The length of the channel after the commit, once that is executed.
    sent_count: Option<u64>,
}

struct Channel {
    lane: Lane,
    committed: VecDeque<UnacknowledgedRequest>,
}

pub(crate) struct Throttle {
    own_shard: ShardId,
    pub ranks: SenderRanks,
    hot_accounts: HotAccounts,
    pending: Lane,
    channel_config: WindowConfig,
    /// By destination.
    channels: BTreeMap<ShardId, Channel>,
    protected_until: Micros,
    /// The requests that are refused.
    dropped: Vec<(ClientId, SignedRequest, OverloadCause)>,
}

/// Returns the configuration for one of `window_count` windows that share a shard.
fn build_window_config(window_count: usize) -> WindowConfig {
    let min_size = (MIN_COMMITTEE_WINDOW_SIZE / window_count).max(MIN_WINDOW_SIZE);
    WindowConfig::for_throughput(
        min_size,
        min_size * (INITIAL_COMMITTEE_WINDOW_SIZE / MIN_COMMITTEE_WINDOW_SIZE),
    )
}

impl Throttle {
    pub fn new(config: &Config, seed: u64) -> Self {
        let validator_count = config.network.committee_size.0;
        Self {
            own_shard: config.id.shard,
            ranks: SenderRanks::new(seed),
            hot_accounts: HotAccounts::default(),
            pending: Lane::new(build_window_config(validator_count)),
            channel_config: build_window_config(validator_count * config.network.shard_count()),
            channels: BTreeMap::new(),
            protected_until: 0,
            dropped: Vec::new(),
        }
    }

    fn get_channel(&mut self, shard: ShardId) -> &mut Channel {
        let create_channel = || Channel { lane: Lane::new(self.channel_config), committed: VecDeque::new() };
        self.channels.entry(shard).or_insert_with(create_channel)
    }

    /// Returns `request` and its slot if it is admitted now. Otherwise it is among the results of [`Self::pop_request`] or
    /// of [`Self::take_dropped`] later. [`Self::record_commit`] or [`Self::free_slot`] must follow for each slot.
    pub fn push_request(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        counterparty: Option<(AccountId, ShardId)>,
        now: Micros,
    ) -> Option<(SignedRequest, Slot)> {
        let rank = self.ranks.record_request(client.get_credential(), client, &request);
        let is_hot = counterparty.is_some_and(|(account, _)| self.hot_accounts.record_request(account));
        let class = QueueClass {
            rank,
            is_wasteful: self.ranks.is_wasteful(client),
            credential: Some(client.get_credential()),
            is_counterparty_hot: Some(is_hot),
            client: Some(client),
        };
        let slot = Slot { channel: None, is_light: rank.is_light() };
        self.pending.record_arrival(slot.is_light);
        let Some((_, shard)) = counterparty.filter(|(_, shard)| *shard != self.own_shard) else {
            return self.enter_pending_lane(class, request, slot, now);
        };
        let is_protected = now < self.protected_until;
        let lane = &mut self.get_channel(shard).lane;
        lane.record_arrival(slot.is_light);
        if lane.can_admit(slot.is_light, is_protected) || lane.is_stalled(now) {
            return self.enter_channel(shard, class, request, slot, now);
        }
        let dropped = lane.push_request(class, request, slot);
        self.dropped
            .extend(dropped.map(|(client, request, _)| (client, request, OverloadCause::ChannelBacklog)));
        None
    }

    /// Continues with a request for which the lane of `shard` has a slot, or is stalled.
    fn enter_channel(
        &mut self,
        shard: ShardId,
        class: QueueClass,
        request: SignedRequest,
        slot: Slot,
        now: Micros,
    ) -> Option<(SignedRequest, Slot)> {
        let lane = &mut self.get_channel(shard).lane;
        if !lane.is_stalled(now) {
            lane.occupy_slot(slot.is_light, now);
            return self.enter_pending_lane(class, request, Slot { channel: Some(shard), ..slot }, now);
        }
        // A destination without a quorum accepts requests up to the channel's byte limit. Only the orders for a hot seller
        // are refused, since most of them would lock their price for nothing.
        let operation = &request.request.operation;
        if class.is_counterparty_hot == Some(true)
            && lane.window.count_in_flight() >= self.channel_config.min_size
            && (operation.is_round_trip() || operation.is_seat_hold_or_release())
        {
            self.dropped.push((class.client?, request, OverloadCause::ChannelBacklog));
            return None;
        }
        self.enter_pending_lane(class, request, slot, now)
    }

    fn enter_pending_lane(
        &mut self,
        class: QueueClass,
        request: SignedRequest,
        slot: Slot,
        now: Micros,
    ) -> Option<(SignedRequest, Slot)> {
        if self.pending.can_admit(slot.is_light, now < self.protected_until) {
            return self.occupy_pending_slot(class.client?, request, slot, now);
        }
        for (client, request, slot) in self.pending.push_request(class, request, slot) {
            self.drop_request(client, request, slot);
        }
        None
    }

    fn occupy_pending_slot(
        &mut self,
        client: ClientId,
        request: SignedRequest,
        slot: Slot,
        now: Micros,
    ) -> Option<(SignedRequest, Slot)> {
        let window = &self.pending.window;
        if !window.has_free_slot() || window.count_in_flight() >= MAX_PENDING_REQUESTS {
            self.drop_request(client, request, slot);
            return None;
        }
        self.pending.occupy_slot(slot.is_light, now);
        Some((request, slot))
    }

    /// Refuses a request for which the lane of pending requests has no slot.
    fn drop_request(&mut self, client: ClientId, request: SignedRequest, slot: Slot) {
        self.free_channel_slot(slot);
        self.dropped.push((client, request, OverloadCause::PendingRequests));
    }

    /// Returns a queued request that is admitted now, with its slot.
    pub fn pop_request(&mut self, now: Micros) -> Option<(ClientId, SignedRequest, Slot)> {
        let is_protected = now < self.protected_until;
        loop {
            let (class, admitted) = match self.pending.pop_request(is_protected, now) {
                Some((class, (request, slot))) => {
                    (class, self.occupy_pending_slot(class.client?, request, slot, now))
                }
                None => {
                    let (shard, (class, (request, slot))) =
                        (self.channels.iter_mut()).find_map(|(shard, channel)| {
                            Some((*shard, channel.lane.pop_request(is_protected, now)?))
                        })?;
                    (class, self.enter_channel(shard, class, request, slot, now))
                }
            };
            if let Some((request, slot)) = admitted {
                return Some((class.client?, request, slot));
            }
        }
    }

    /// Returns when [`Self::pop_request`] empties a queue even if no slot becomes free.
    pub fn next_deadline(&self) -> Option<Micros> {
        let lanes = self.channels.values().map(|channel| &channel.lane).chain([&self.pending]);
        lanes.filter(|lane| lane.has_queue()).filter_map(Lane::get_stall_time).min()
    }

    pub fn take_dropped(&mut self) -> Vec<(ClientId, SignedRequest, OverloadCause)> {
        std::mem::take(&mut self.dropped)
    }

    fn free_channel_slot(&mut self, slot: Slot) {
        if let Some(shard) = slot.channel {
            self.get_channel(shard).lane.free_slot(slot.is_light);
        }
    }

    /// Frees the slot of a request that will not be committed.
    pub fn free_slot(&mut self, slot: Slot) {
        self.pending.free_slot(slot.is_light);
        self.free_channel_slot(slot);
    }

    /// `is_account_pending` says whether the account of the committed request has another one.
    pub fn record_commit(&mut self, slot: Slot, admitted_at: Micros, is_account_pending: bool, now: Micros) {
        if slot.is_light && !is_account_pending {
            self.protected_until = now.saturating_add(PROTECTION_DURATION);
        }
        self.pending.complete_request(slot.is_light, admitted_at, now);
        if let Some(shard) = slot.channel {
            let request = UnacknowledgedRequest { is_light: slot.is_light, admitted_at, sent_count: None };
            self.get_channel(shard).committed.push_back(request);
        }
    }

    /// Frees the slots of the requests up to whose commit their channel is acknowledged.
    pub fn follow_execution(&mut self, executor: &Executor, now: Micros) {
        // This shard orders the request and then its acknowledgement. Neither wait is the destination's.
        let own_delay = self.pending.window.get_queueing_delay().saturating_mul(2);
        for (shard, Channel { lane, committed }) in &mut self.channels {
            if committed.is_empty() {
                continue;
            }
            let progress = executor.get_channel_progress(*shard);
            for request in committed.iter_mut().rev().take_while(|request| request.sent_count.is_none()) {
                request.sent_count = Some(progress.sent_count);
            }
            lane.window.set_external_delay(own_delay);
            while let Some(request) =
                committed.pop_front_if(|request| request.sent_count <= Some(progress.acknowledged_count))
            {
                lane.complete_request(request.is_light, request.admitted_at, now);
            }
        }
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
        let mut throttle = Throttle::new(&crate::test_support::create_config(), 1);
        throttle.protected_until = Micros::MAX;
        let build_request = |account_byte| {
            let key = RequestKey { account: AccountId([account_byte; 16]), id: RequestId([0; 16]) };
            let request = Request { key, expires_at_ms: None, operation: Operation::FreezeAccount };
            SignedRequest { request, public_key: PublicKey([0; 32]), signature: Signature([0; 64]) }
        };
        let (sender, wasteful_clients) = (ClientId(0), (1..128).map(ClientId));
        for client in wasteful_clients.clone() {
            (0..256).for_each(|_| throttle.ranks.record_result(client, true));
        }
        (0..MIN_COMMITTEE_WINDOW_SIZE).for_each(|_| throttle.pending.occupy_slot(false, 0));
        for step in 0..100 {
            for client in wasteful_clients.clone() {
                throttle.push_request(client, build_request(1), None, 0);
            }
            let is_light = throttle.push_request(sender, build_request(2), None, 0).is_some();
            let lane = &mut throttle.pending;
            let served: Vec<_> = (0..16).filter_map(|_| lane.pop_request(false, 0)?.0.client).collect();
            assert!(is_light || served.contains(&sender), "the request of step {step} was not served");
        }
    }
}
