//! Refuses what this shard, or the destination of a channel, would not finish within its target latency.
//!
//! A request holds a slot of the pending window until its commit. If its counterparty is on another shard, it also holds
//! one of that channel's window until it is acknowledged, and a cart one per channel of its legs. See `docs/flow-control.md`.

use std::collections::BTreeMap;

use mojave_execution::Executor;
use mojave_flow::{SharedWindow, WindowConfig};
use mojave_types::{Micros, OverloadCause, ShardId};

use super::backlog::Backlog;
use super::hot_shards::HotShards;
use super::slot::{Channels, Counterparty, Priority, RequestClass, Slot};
use crate::config::Config;

/// It bounds the memory of each window, whatever the rate and the latency.
const MAX_SLOT_COUNT: usize = 32_768;
const MIN_WINDOW_SIZE: usize = 16;
/// The initial size of a window, relative to its least size.
const INITIAL_SIZE_FACTOR: usize = 4;
/// It exceeds the slack of the pending window, so a shard refuses its own new requests before it holds back receipts.
const MIN_CHANNEL_SLACK: Micros = 400_000;
/// A destination counts as having no quorum after this many usual latencies without an acknowledgement. One that is only
/// overloaded acknowledges in each round.
const STALL_LATENCY_COUNT: u64 = 4;
/// After one such latency, a channel takes orders and holds for hot accounts only up to this many times its least size.
const SILENT_SIZE_FACTOR: usize = 2;

struct Channel {
    slots: SharedWindow<RequestClass>,
    unacknowledged: Backlog,
    /// When a request was last acknowledged, or committed while none was unacknowledged.
    progressed_at: Micros,
}

impl Channel {
    /// Returns how many usual latencies have passed without an acknowledgement that is due.
    fn count_silent_latencies(&self, now: Micros) -> u64 {
        let window = &self.slots.window;
        let latency = window.get_target_latency().max(window.get_mean_latency().unwrap_or(0));
        if self.unacknowledged.is_empty() { 0 } else { now.saturating_sub(self.progressed_at) / latency }
    }
}

pub(crate) struct Windows {
    own_shard: ShardId,
    pending: SharedWindow<RequestClass>,
    /// The slots of a late `pending` that are not for hot accounts.
    reserved_count: usize,
    channel_config: WindowConfig,
    /// By destination.
    channels: BTreeMap<ShardId, Channel>,
    /// The destinations of each pending request with `Channels::Several`.
    cart_destinations: BTreeMap<u64, Vec<ShardId>>,
    next_cart_key: u64,
    hot_shards: HotShards,
    limits_hot_shards: bool,
}

impl Windows {
    pub fn new(config: &Config) -> Self {
        let build_config = |window_count: usize| {
            let min_size = (config.tuning.min_committee_window_size / window_count).max(MIN_WINDOW_SIZE);
            WindowConfig::for_throughput(min_size, INITIAL_SIZE_FACTOR * min_size)
        };
        let validator_count = config.network.committee_size.0;
        let source_count = config.network.shard_count().saturating_sub(1).max(1);
        Self {
            own_shard: config.id.shard,
            pending: SharedWindow::new(WindowConfig { slack_divisor: 1, ..build_config(validator_count) }),
            reserved_count: build_config(validator_count).min_size * 3 / 4,
            channel_config: WindowConfig {
                min_slack: MIN_CHANNEL_SLACK,
                ..build_config(validator_count * source_count)
            },
            channels: BTreeMap::new(),
            cart_destinations: BTreeMap::new(),
            next_cart_key: 0,
            limits_hot_shards: config.tuning.limits_hot_shards,
            hot_shards: HotShards::new(
                config.id.shard,
                config.network.shard_count(),
                build_config(validator_count * source_count).min_size,
            ),
        }
    }

    /// Returns the destination of the channel whose slot a request needs, or why that channel refuses it.
    fn check_channel(
        &mut self,
        slot: &Slot,
        counterparty: Counterparty,
        now: Micros,
    ) -> Result<Option<ShardId>, OverloadCause> {
        if counterparty.shard == self.own_shard {
            return Ok(None);
        }
        let channel = self.channels.entry(counterparty.shard).or_insert_with(|| Channel {
            slots: SharedWindow::new(self.channel_config),
            unacknowledged: Backlog::default(),
            progressed_at: now,
        });
        let slot_count = channel.slots.window.count_in_flight();
        let is_hot_sale = slot.class.is_hot() && counterparty.priority != Priority::Payment;
        let has_slot = match (channel.count_silent_latencies(now), counterparty.priority) {
            (_, Priority::Exempt) | (STALL_LATENCY_COUNT.., Priority::Payment) => return Ok(None),
            // Most of them would lock their price for nothing.
            (1.., _) if is_hot_sale && slot_count >= SILENT_SIZE_FACTOR * self.channel_config.min_size => {
                false
            }
            (STALL_LATENCY_COUNT.., _) => true,
            _ => channel.slots.check_slot(&slot.class),
        };
        match has_slot && slot_count < MAX_SLOT_COUNT {
            true => Ok(Some(counterparty.shard)),
            false => Err(OverloadCause::ChannelBacklog),
        }
    }

    /// The least size lets a late window keep a share of the shard. Requests for hot accounts get only a part of that, or
    /// they would displace the receipts for those accounts, which are saved already and cost less.
    fn check_pending(&mut self, class: &RequestClass) -> bool {
        let is_late = self.pending.window.get_queueing_delay() > self.pending.window.get_slack();
        self.pending
            .check_unreserved_slot(class, if is_late && class.is_hot() { self.reserved_count } else { 0 })
    }

    /// A shard that does not answer at all has no queue to keep short, so only hot sales stay limited.
    fn check_hot_shard(&self, slot: &Slot, shard: ShardId, now: Micros) -> Result<(), OverloadCause> {
        let (slots, silent_count, cause) = match self.channels.get(&shard) {
            Some(channel) => {
                (&channel.slots, channel.count_silent_latencies(now), OverloadCause::ChannelBacklog)
            }
            None => (&self.pending, 0, OverloadCause::PendingRequests),
        };
        let may_overshoot = || (silent_count == 0 || !slot.is_hot_sale()) && slots.is_small(&slot.class);
        let has_slot = silent_count >= STALL_LATENCY_COUNT && !slot.is_hot_sale()
            || self.hot_shards.has_free_slot(shard, slot.is_counterparty_rare, may_overshoot);
        if has_slot { Ok(()) } else { Err(cause) }
    }

    /// Returns `slot` as it is then held. [`Self::record_commit`] or [`Self::free_slot`] must follow. `legs` are the further
    /// counterparties of a cart.
    pub fn occupy_slot(
        &mut self,
        slot: Slot,
        legs: &[Counterparty],
        now: Micros,
    ) -> Result<Slot, OverloadCause> {
        let Some(shard) = slot.get_destination() else { return self.occupy_windows(slot, legs, now) };
        let result =
            self.check_hot_shard(&slot, shard, now).and_then(|()| self.occupy_windows(slot, legs, now));
        if self.limits_hot_shards && !slot.class.is_wasteful {
            self.hot_shards.record_request(shard, result.is_ok(), now);
        }
        let slot = result?;
        if let Some(shard) = self.find_counted_destination(&slot) {
            self.hot_shards.occupy_slot(shard, slot.is_counterparty_rare);
        }
        Ok(slot)
    }

    /// Returns the shard against whose limit the admitted `slot` counts. A payment to a silent shard has none.
    fn find_counted_destination(&self, slot: &Slot) -> Option<ShardId> {
        slot.get_destination()
            .filter(|shard| *shard == self.own_shard || !matches!(slot.channels, Channels::None))
    }

    fn occupy_windows(
        &mut self,
        slot: Slot,
        legs: &[Counterparty],
        now: Micros,
    ) -> Result<Slot, OverloadCause> {
        let (mut first_shard, mut further_shards) = (None, Vec::new());
        for &counterparty in slot.counterparty.iter().chain(legs) {
            if let Some(shard) = self.check_channel(&slot, counterparty, now)?
                && shard != *first_shard.get_or_insert(shard)
                && !further_shards.contains(&shard)
            {
                further_shards.push(shard);
            }
        }
        if self.count_pending() >= MAX_SLOT_COUNT || !slot.is_exempt() && !self.check_pending(&slot.class) {
            return Err(OverloadCause::PendingRequests);
        }
        self.pending.occupy_slot(slot.class, now);
        for shard in first_shard.iter().chain(&further_shards) {
            self.channels.entry(*shard).and_modify(|channel| channel.slots.occupy_slot(slot.class, now));
        }
        let channels = match first_shard {
            None => Channels::None,
            Some(shard) if further_shards.is_empty() => Channels::One(shard),
            Some(shard) => {
                further_shards.push(shard);
                self.next_cart_key += 1;
                self.cart_destinations.insert(self.next_cart_key, further_shards);
                Channels::Several(self.next_cart_key)
            }
        };
        Ok(Slot { channels, ..slot })
    }

    /// Returns whether `shard` counts as having no quorum.
    pub fn is_stalled(&self, shard: ShardId, now: Micros) -> bool {
        self.channels
            .get(&shard)
            .is_some_and(|channel| channel.count_silent_latencies(now) >= STALL_LATENCY_COUNT)
    }

    pub fn count_pending(&self) -> usize {
        self.pending.window.count_in_flight()
    }

    /// Passes each channel of `slot` to `update`. The request is no longer pending.
    fn drain_channels(&mut self, slot: &Slot, mut update: impl FnMut(&mut Channel)) {
        let mut update_shard = |shard| _ = self.channels.entry(shard).and_modify(&mut update);
        match slot.channels {
            Channels::None => {}
            Channels::One(shard) => update_shard(shard),
            Channels::Several(key) => {
                self.cart_destinations.remove(&key).into_iter().flatten().for_each(update_shard)
            }
        }
    }

    /// Frees the slots of a request that will not be committed.
    pub fn free_slot(&mut self, slot: Slot) {
        self.pending.free_slot(slot.class);
        if let Some(shard) = self.find_counted_destination(&slot) {
            self.hot_shards.free_slot(shard, slot.is_counterparty_rare);
        }
        self.drain_channels(&slot, |channel| channel.slots.free_slot(slot.class));
    }

    pub fn record_commit(&mut self, slot: Slot, admitted_at: Micros, now: Micros) {
        let latency = now.saturating_sub(admitted_at);
        self.pending.complete_request(slot.class, latency, now);
        if slot.get_destination() == Some(self.own_shard) {
            self.hot_shards.complete_request(self.own_shard, slot.is_counterparty_rare, latency, now);
        }
        self.drain_channels(&slot, |channel| {
            if channel.unacknowledged.is_empty() {
                channel.progressed_at = now;
            }
            channel.unacknowledged.push_request(slot, admitted_at);
        });
    }

    /// Notes a certified block, whose receipts and requests of other validators compete with the pending requests.
    pub fn record_block(&mut self, entry_count: usize) {
        self.pending.window.record_shared_completions(entry_count as u64);
    }

    /// Frees the slots of the requests up to whose commit their channel is acknowledged.
    pub fn follow_execution(&mut self, executor: &Executor, now: Micros) {
        // This shard orders the request and then its acknowledgement. Neither wait is the destination's.
        let own_delay = self.pending.window.get_queueing_delay().saturating_mul(2);
        // The base latency of a hot shard is recent, and so includes a part of that wait.
        self.hot_shards.own_delay = own_delay / 2;
        for (shard, Channel { slots, unacknowledged, progressed_at }) in &mut self.channels {
            if unacknowledged.is_empty() {
                continue;
            }
            let progress = executor.get_channel_progress(*shard);
            slots.window.set_external_delay(own_delay);
            while let Some((slot, admitted_at)) = unacknowledged.pop_acknowledged(progress.acknowledged_count)
            {
                let latency = now.saturating_sub(admitted_at);
                slots.complete_request(slot.class, latency, now);
                if slot.get_destination() == Some(*shard) {
                    self.hot_shards.complete_request(*shard, slot.is_counterparty_rare, latency, now);
                }
                *progressed_at = now;
            }
            unacknowledged.record_execution(progress.sent_count);
            // These have sent nothing.
            while let Some((slot, _)) = unacknowledged.pop_acknowledged(progress.acknowledged_count) {
                slots.free_slot(slot.class);
                if slot.get_destination() == Some(*shard) {
                    self.hot_shards.free_slot(*shard, slot.is_counterparty_rare);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use mojave_flow::SenderRank;
    use mojave_types::AccountId;

    use super::*;

    const CLASS: RequestClass = RequestClass {
        rank: SenderRank(0),
        is_wasteful: false,
        credential: None,
        is_counterparty_hot: Some(false),
        client: None,
    };

    #[test]
    fn cart_frees_its_slot_in_each_channel() {
        let mut windows = Windows::new(&crate::test_support::create_config());
        let legs = [1, 2, 1, 3, 2].map(|shard| Counterparty {
            shard: ShardId(shard),
            account: AccountId([0; 16]),
            priority: Priority::Order,
        });
        let slot = Slot {
            class: CLASS,
            counterparty: Some(legs[0]),
            is_counterparty_rare: true,
            channels: Channels::None,
        };
        let [discarded, committed] = [(); 2].map(|()| windows.occupy_slot(slot, &legs, 0).unwrap());
        windows.free_slot(discarded);
        windows.record_commit(committed, 0, 1);
        let describe_channel =
            |channel: &Channel| (channel.slots.window.count_in_flight(), channel.unacknowledged.is_empty());
        assert_eq!(Vec::from_iter(windows.channels.values().map(describe_channel)), [(1, false); 3]);
        assert!(windows.cart_destinations.is_empty());
    }

    /// Execution rejects the orders, so they add nothing to the channel's backlog, and each names another seller.
    #[test]
    fn orders_behind_a_segment_that_is_never_acknowledged_are_bounded() {
        let mut windows = Windows::new(&crate::test_support::create_config());
        let mut admitted_count = 0;
        for number in 0..100_000_u64 {
            let (account, now) = (AccountId(u128::from(number).to_le_bytes()), 1000 * number);
            let counterparty = Some(Counterparty { shard: ShardId(1), account, priority: Priority::Order });
            if let Ok(slot) = windows.occupy_slot(
                Slot { class: CLASS, counterparty, is_counterparty_rare: true, channels: Channels::None },
                &[],
                now,
            ) {
                windows.record_commit(slot, now, now);
                admitted_count += 1;
            }
        }
        assert_eq!(admitted_count, MAX_SLOT_COUNT);
    }
}
