//! Makes each cancellation known on every shard before it settles, so that no resale needs a hop to the issuer.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::State;
use mojave_state::keys::{RowKey, decode_row};
use mojave_types::{EventId, Network, Receipt, ShardEvent, ShardId, encode};

use crate::block_builder::BlockBuilder;
use crate::channels::{Channels, Message};

pub fn is_cancellation_known(state: &mut State, event: EventId) -> bool {
    state.rows.load::<bool>(RowKey::for_cancelled_event(event)).is_some()
}

pub fn list_known_cancellations(state: &State) -> Vec<EventId> {
    let ((start, end), mut events) = (RowKey::get_cancelled_event_range(), Vec::new());
    state.rows.scan(start, end, |key, _| {
        events.extend(key.parse_cancelled_event());
        true
    });
    events
}

/// Stores the cancellation outside all buckets, so that no move carries it away.
pub fn store_cancellation(state: &mut State, block: &mut BlockBuilder, event: EventId) {
    state.write_unversioned_row(RowKey::for_cancelled_event(event), Some(encode(&true)));
    block.events.push(ShardEvent::EventCancelled { event, entry_index: block.entries.len() as u32 });
}

/// The cancellations that this shard has announced. Channels are FIFO, so every peer confirms them in that order.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct CancellationQueue {
    announced_count: u64,
    /// The receipts from the lowest of these counts up to `announced_count` are rows.
    confirmed_counts: BTreeMap<ShardId, u64>,
}

impl CancellationQueue {
    pub fn new(network: &Network, shard: ShardId) -> Self {
        let peers = network.shards().filter(|peer| *peer != shard);
        Self { announced_count: 0, confirmed_counts: peers.map(|peer| (peer, 0)).collect() }
    }

    /// `peer` learns of the earlier cancellations from its introduction.
    pub fn add_peer(&mut self, peer: ShardId) {
        self.confirmed_counts.insert(peer, self.announced_count);
    }

    pub fn is_empty(&self) -> bool {
        self.confirmed_counts.values().all(|count| *count == self.announced_count)
    }

    /// Returns the receipts of the cancellations that have waited only for `peer`.
    pub fn remove_peer(&mut self, state: &mut State, peer: ShardId) -> Vec<Receipt> {
        let first_index = self.confirmed_counts.get(&peer).copied().unwrap_or(self.announced_count);
        let receipts = (first_index..self.announced_count)
            .filter_map(|_| self.count_confirmation(state, peer))
            .collect();
        self.confirmed_counts.remove(&peer);
        receipts
    }

    /// Tells every other shard of `event`, and keeps `receipt` until all have confirmed. Returns it if there are none.
    pub fn announce_cancellation(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        event: EventId,
        receipt: Receipt,
    ) -> Option<Receipt> {
        if self.confirmed_counts.is_empty() {
            return Some(receipt);
        }
        channels.broadcast_message(state, &Message::EventCancelled(event));
        state.write_unversioned_row(
            RowKey::for_pending_cancellation(self.announced_count),
            Some(encode(&receipt)),
        );
        self.announced_count += 1;
        None
    }

    /// Returns the receipt of the cancellation that `peer` was the last to confirm, if there is one.
    pub fn count_confirmation(&mut self, state: &mut State, peer: ShardId) -> Option<Receipt> {
        let count = self.confirmed_counts.get_mut(&peer).filter(|count| **count < self.announced_count)?;
        let index = std::mem::replace(count, *count + 1);
        let is_confirmed = self.confirmed_counts.values().all(|count| *count > index);
        is_confirmed.then(|| decode_row(&state.take_unversioned_row(RowKey::for_pending_cancellation(index))))
    }
}
