//! A height probe, which finds a height that is at least that of every block certified before it started.

use mojave_types::{ClientMessage, CommitteeSize, Height, Micros, ShardId, ValidatorIndex, ValidatorSet};

use crate::CallId;
use crate::protocol::context::Context;

pub struct Probe {
    pub shard: ShardId,
    pub sent_at: Micros,
    pub due_at: Micros,
    /// The reads that wait for the height. It is empty once they are in `batches`.
    pub reads: Vec<CallId>,
    pub batches: Vec<u64>,
    pub responders: ValidatorSet,
    /// The reported heights in ascending order.
    heights: Vec<Height>,
}

impl Probe {
    pub fn new(shard: ShardId, reads: Vec<CallId>, sent_at: Micros, due_at: Micros) -> Self {
        let responders = ValidatorSet::default();
        Self { shard, sent_at, due_at, reads, batches: Vec::new(), responders, heights: Vec::new() }
    }

    /// Sends the probe to the validators that have not replied. Under the same `id`, a late reply stays valid.
    pub fn send(&self, id: u64, context: &mut Context) {
        let silent = ValidatorSet(context.network.committee_size.members().0 & !self.responders.0);
        context.send_to_members(self.shard, silent, &ClientMessage::ProbeHeight { id });
    }

    /// Returns whether this is the first reply of `validator`.
    pub fn add_reply(&mut self, validator: ValidatorIndex, height: Height) -> bool {
        let is_first = self.responders.insert(validator);
        if is_first {
            self.heights.insert(self.heights.partition_point(|other| *other < height), height);
        }
        is_first
    }

    /// Returns the (2f+1)-th smallest reply. f+1 honest validators have executed any certified block, so at
    /// most 2f replies are below it.
    pub fn get_height(&self, size: CommitteeSize) -> Option<Height> {
        self.heights.get(size.quorum() - 1).copied()
    }

    /// Returns whether f+1 validators report `height` or more, so that the block exists.
    pub fn is_confirmed(&self, height: Height, size: CommitteeSize) -> bool {
        self.heights.iter().filter(|other| **other >= height).count() >= size.weak_quorum()
    }
}
