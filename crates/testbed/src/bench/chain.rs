//! What the followed blocks say: heights, load, ownership and the times of each move.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_checker::BlockPrefix;
use mojave_types::{
    BucketMove, Height, Micros, MoveId, Ownership, PlanRejection, ShardEvent, ShardId, Totals, Value,
};

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ObservedBlock {
    pub received_at: Micros,
    pub entry_count: u32,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ShardChain {
    /// From height 1.
    pub blocks: Vec<ObservedBlock>,
    pub totals: Totals,
}

/// Each time is when the follower received the block with that event.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ObservedMove {
    pub route: BucketMove,
    pub is_from_operator: bool,
    pub started_at: Micros,
    pub aborted_at: Option<Micros>,
    pub cut_at: Option<Micros>,
    pub activated_at: Option<Micros>,
    pub size_bytes: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub shards: Vec<ShardChain>,
    pub ownership: Ownership,
    /// Whether each plan came from the operator, and why it was rejected, if it was.
    pub verdicts: Vec<(bool, Option<PlanRejection>)>,
    pub last_entry_at: Micros,
    started_moves: BTreeMap<MoveId, ObservedMove>,
    /// Shards are followed independently, so these may arrive before the start of their move.
    cuts: BTreeMap<MoveId, Micros>,
    activations: BTreeMap<MoveId, (Micros, u64)>,
}

/// Returns whether the `totals` of all shards show value on a channel or parked.
pub fn has_value_in_flight<'a>(totals: impl Iterator<Item = &'a Totals>) -> bool {
    let add_in_flight = |sum: Value, totals: &Totals| {
        sum.wrapping_add(totals.sent).wrapping_add(totals.parked).wrapping_sub(totals.received)
    };
    totals.fold(Value::default(), add_in_flight) != Value::default()
}

impl ShardChain {
    pub fn get_height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    pub fn get_height_at(&self, time: Micros) -> Height {
        Height(self.blocks.partition_point(|block| block.received_at <= time) as u64)
    }

    pub fn count_entries(&self, start: Micros, end: Micros) -> u64 {
        let blocks = &self.blocks[self.get_height_at(start).0 as usize..self.get_height_at(end).0 as usize];
        blocks.iter().map(|block| u64::from(block.entry_count)).sum()
    }
}

impl ObservedMove {
    pub fn is_active(&self) -> bool {
        self.aborted_at.is_none() && self.activated_at.is_none()
    }
}

impl Chain {
    pub fn new(shard_count: usize) -> Self {
        Self {
            shards: vec![ShardChain::default(); shard_count],
            ownership: Ownership::for_genesis(shard_count),
            verdicts: Vec::new(),
            last_entry_at: 0,
            started_moves: BTreeMap::new(),
            cuts: BTreeMap::new(),
            activations: BTreeMap::new(),
        }
    }

    /// Adds what another observer saw of other shards than the control shard.
    pub fn merge(&mut self, other: Self) {
        for (shard, other) in
            self.shards.iter_mut().zip(other.shards).filter(|(_, other)| !other.blocks.is_empty())
        {
            *shard = other;
        }
        self.cuts.extend(other.cuts);
        self.activations.extend(other.activations);
    }

    pub fn append_block(&mut self, shard: ShardId, block: BlockPrefix, now: Micros) {
        let chain = &mut self.shards[shard.index()];
        chain.blocks.push(ObservedBlock { received_at: now, entry_count: block.entry_count });
        chain.totals = block.certificate.header.totals;
        if block.entry_count > 0 {
            self.last_entry_at = now;
        }
        for event in block.events {
            self.apply_event(shard, event, now);
        }
    }

    fn apply_event(&mut self, shard: ShardId, event: ShardEvent, now: Micros) {
        match event {
            ShardEvent::PlanDecided(verdict) => {
                self.verdicts.push((verdict.is_from_operator, verdict.rejection))
            }
            ShardEvent::MoveStarted { id, route } => {
                let observed = ObservedMove {
                    route,
                    // A plan's verdict precedes the moves that it starts.
                    is_from_operator: self.verdicts.last().is_some_and(|verdict| verdict.0),
                    started_at: now,
                    aborted_at: None,
                    cut_at: None,
                    activated_at: None,
                    size_bytes: 0,
                };
                self.started_moves.insert(id, observed);
            }
            ShardEvent::MoveAborted { id } => {
                self.started_moves.entry(id).and_modify(|observed| observed.aborted_at = Some(now));
            }
            ShardEvent::EpochStarted { moves } => {
                for (id, route) in moves.into_iter().filter(|(_, route)| route.source == shard) {
                    self.cuts.insert(id, now);
                    if let Some(owner) = self.ownership.owners.get_mut(route.bucket.index()) {
                        *owner = route.destination;
                    }
                }
            }
            ShardEvent::BucketActivated { id, size_bytes, .. } => {
                self.activations.insert(id, (now, size_bytes));
            }
            ShardEvent::SystemConfigChanged(_)
            | ShardEvent::CheckpointCertified(_)
            | ShardEvent::BucketStaged { .. }
            | ShardEvent::OrderRateReceived { .. }
            | ShardEvent::DrawReceived { .. }
            | ShardEvent::TimerLeadChanged { .. }
            | ShardEvent::ProposalApplied(_)
            | ShardEvent::ShardRetired(_)
            | ShardEvent::CommitteeEnded(_)
            | ShardEvent::EventCancelled { .. } => {}
        }
    }

    /// Iterates in the order in which the moves started.
    pub fn list_moves(&self) -> impl Iterator<Item = ObservedMove> {
        self.started_moves.iter().map(|(id, observed)| {
            let activation = self.activations.get(id);
            ObservedMove {
                cut_at: self.cuts.get(id).copied(),
                activated_at: activation.map(|activation| activation.0),
                size_bytes: activation.map_or(0, |activation| activation.1),
                ..*observed
            }
        })
    }

    /// Returns whether the newest headers show no value on a channel or parked, and no move is active.
    pub fn is_settled(&self) -> bool {
        !has_value_in_flight(self.shards.iter().map(|shard| &shard.totals))
            && !self.list_moves().any(|observed| observed.is_active())
    }
}
