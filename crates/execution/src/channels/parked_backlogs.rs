//! Applies the backlog limit to the messages that wait for a handoff. Those are acknowledged, so they fill no channel.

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
}

impl Channels {
    #[inline]
    pub fn is_bucket_congested(&self, bucket: BucketId) -> bool {
        self.parked_backlogs.congested_moves.values().any(|congested| *congested == bucket)
    }

    /// Counts a message that this shard has parked for move `id` of `bucket`, and tells all shards when they pass the limit.
    pub fn add_parked_bytes(&mut self, state: &mut State, id: MoveId, bucket: BucketId, size_bytes: usize) {
        let ParkedBacklogs { sizes_bytes, congested_moves } = &mut self.parked_backlogs;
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
