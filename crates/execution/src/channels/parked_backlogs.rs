//! Applies the backlog limit to the messages that wait for a handoff. Those are acknowledged, so they fill no channel.
//! It also applies to a move's deltas, whose channel is not on the route of the requests that cause them.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::State;
use mojave_types::{BucketId, MoveId};

use super::{Channels, Message};

/// Replicated state.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct ParkedBacklogs {
    /// The size of the messages that this shard has parked for each move.
    sizes_bytes: BTreeMap<MoveId, u64>,
    /// The moves to any shard that are over the limit.
    pub congested_moves: BTreeMap<MoveId, BucketId>,
    /// The moves whose deltas go to a congested channel. The source announces these and the destination `congested_moves`,
    /// in no common order.
    congested_deltas: BTreeMap<MoveId, BucketId>,
}

impl ParkedBacklogs {
    /// Runs at the switch of move `id`, which ends its deltas and follows the handoff of every earlier move of `bucket`.
    /// The shard that announced their congestion may be down before this one gets its next message.
    pub fn clear_congestion(&mut self, id: MoveId, bucket: BucketId) {
        self.congested_deltas.retain(|_, congested| *congested != bucket);
        self.congested_moves.retain(|congested_id, congested| *congested != bucket || *congested_id >= id);
    }

    /// Returns whether `is_congested` differs from the stored state of move `id`.
    pub fn set_delta_congestion(&mut self, id: MoveId, bucket: BucketId, is_congested: bool) -> bool {
        if is_congested {
            self.congested_deltas.insert(id, bucket).is_none()
        } else {
            self.congested_deltas.remove(&id).is_some()
        }
    }
}

impl Channels {
    #[inline]
    pub fn is_bucket_congested(&self, bucket: BucketId) -> bool {
        self.parked_backlogs.congested_moves.values().any(|congested| *congested == bucket)
            || self.has_congested_deltas(bucket)
    }

    #[inline]
    pub fn has_congested_deltas(&self, bucket: BucketId) -> bool {
        self.parked_backlogs.congested_deltas.values().any(|congested| *congested == bucket)
    }

    /// Runs on the source of move `id`, and broadcasts `is_congested` if it has changed.
    pub fn announce_delta_congestion(
        &mut self,
        state: &mut State,
        id: MoveId,
        bucket: BucketId,
        is_congested: bool,
    ) {
        if self.parked_backlogs.set_delta_congestion(id, bucket, is_congested) {
            self.broadcast_message(state, &Message::DeltaCongestion { id, bucket, is_congested });
        }
    }

    /// Counts a message that this shard has parked for move `id` of `bucket`, and tells all shards when they pass the limit.
    pub fn add_parked_bytes(&mut self, state: &mut State, id: MoveId, bucket: BucketId, size_bytes: usize) {
        let ParkedBacklogs { sizes_bytes, congested_moves, .. } = &mut self.parked_backlogs;
        let total_bytes = sizes_bytes.entry(id).or_default();
        *total_bytes += size_bytes as u64;
        if *total_bytes > self.max_backlog_bytes && congested_moves.insert(id, bucket).is_none() {
            self.broadcast_message(state, &Message::MoveCongested { id, bucket });
        }
    }

    /// Runs at the handoff of move `id` to this shard, after which nothing is parked for it.
    pub fn release_parked_backlog(&mut self, state: &mut State, id: MoveId) {
        self.parked_backlogs.sizes_bytes.remove(&id);
        if self.parked_backlogs.congested_moves.remove(&id).is_some() {
            self.broadcast_message(state, &Message::MoveDecongested { id });
        }
    }
}
