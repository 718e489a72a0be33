//! Merges the shards' logs into one causal order.
//!
//! A block waits until the entries that emitted its receipts are in the order, and a bucket's activation waits
//! for the source's cut. Shards only act on certified blocks of other shards, so these dependencies have no cycle.

use std::collections::VecDeque;

use foldhash::{HashMap, HashMapExt};
use mojave_types::{CertifiedBlock, EPOCHS_PER_GENERATION, Epoch, ShardEvent, ShardId, Step};

use crate::open_carts::{HopMask, describe_hop};
use crate::open_requests::OpenRequests;
use crate::progress::{LogCut, ShardProgress};

/// A block without its replays, and its dependencies.
pub(crate) struct PreparedBlock {
    block: CertifiedBlock,
    /// The indexes of the receipts from other blocks that are not yet known to be emitted, each with the hops of
    /// other blocks that precede it if it belongs to a cart.
    awaited_indexes: Vec<(usize, HopMask)>,
}

impl PreparedBlock {
    pub fn new(mut block: CertifiedBlock) -> Self {
        block.entries.retain(|entry| {
            !matches!(entry.step, Step::Replay | Step::Receipt(mojave_types::ReceiptBody::SeatGrant { .. }))
        });
        // A request's further entries in the block were emitted by its first one, or by the same hop, except in a cart.
        let (mut cart_hops, mut awaited_indexes) = (HashMap::with_capacity(block.entries.len()), Vec::new());
        for (index, entry) in block.entries.iter().enumerate() {
            let ((required_hops, own_hop), key_count) = (describe_hop(entry), cart_hops.len());
            let earlier_hops: &mut HopMask = cart_hops.entry(entry.key).or_default();
            let missing_hops = required_hops & !*earlier_hops;
            *earlier_hops |= own_hop;
            if matches!(entry.step, Step::Receipt(_)) && (missing_hops != 0 || cart_hops.len() > key_count) {
                awaited_indexes.push((index, missing_hops));
            }
        }
        Self { awaited_indexes, block }
    }

    fn is_ready(&mut self, cut: &LogCut, requests: &OpenRequests) -> bool {
        let is_emitted =
            |&mut (index, hops): &mut (usize, _)| requests.has_emitted(&self.block.entries[index], hops);
        while self.awaited_indexes.pop_if(is_emitted).is_some() {}
        self.awaited_indexes.is_empty() && are_sources_cut(&self.block, cut)
    }
}

pub(crate) struct Sequencer {
    cut: LogCut,
    pub requests: OpenRequests,
    queues: Vec<VecDeque<PreparedBlock>>,
    /// The shards take turns, from this one on.
    next_shard_index: usize,
}

impl Sequencer {
    pub fn new(cut: LogCut, requests: OpenRequests) -> Self {
        let queues = cut.shards.iter().map(|_| VecDeque::new()).collect();
        Self { cut, requests, queues, next_shard_index: 0 }
    }

    pub fn get_cut(&self) -> LogCut {
        let oldest_sequence = self.requests.find_oldest_unreplied_hop(self.cut.ordered_from_ms);
        LogCut { oldest_open_sequence: oldest_sequence.unwrap_or(self.cut.entry_count), ..self.cut.clone() }
    }

    pub fn needs_blocks(&self, shard: ShardId) -> bool {
        self.queues[shard.index()].is_empty()
    }

    /// Adds the next blocks of `shard`.
    pub fn push_blocks(&mut self, shard: ShardId, blocks: Vec<PreparedBlock>) {
        self.queues[shard.index()].extend(blocks);
    }

    /// Removes a block whose dependencies are in the order.
    pub fn pop_block(&mut self) -> Option<CertifiedBlock> {
        let mut indexes = (self.next_shard_index..self.queues.len()).chain(0..self.next_shard_index);
        let index = indexes.find(|index| {
            self.queues[*index].front_mut().is_some_and(|head| head.is_ready(&self.cut, &self.requests))
        })?;
        self.next_shard_index = index + 1;
        let block = self.queues[index].pop_front()?.block;
        self.apply_block(&block);
        Some(block)
    }

    fn apply_block(&mut self, block: &CertifiedBlock) {
        let (cut, header) = (&mut self.cut, &block.certificate.header);
        for entry in &block.entries {
            self.requests.apply_entry(cut.entry_count, entry);
            cut.entry_count += 1;
        }
        for event in &block.events {
            match event {
                ShardEvent::EpochStarted { moves } => {
                    let incoming = moves.iter().filter(|(_, route)| route.destination == header.shard);
                    cut.switched_moves
                        .extend(incoming.map(|(id, route)| (*id, (route.source, header.epoch))));
                }
                ShardEvent::BucketActivated { id, .. } => drop(cut.switched_moves.remove(id)),
                _ => {}
            }
        }
        cut.shards[header.shard.index()] = ShardProgress {
            height: header.height,
            epoch: header.epoch,
            ledger_time_ms: header.ledger_time_ms,
        };
    }
}

/// Returns whether the source of every bucket that `block` activates has stopped executing it in the order.
fn are_sources_cut(block: &CertifiedBlock, cut: &LogCut) -> bool {
    let find_switch_in_block = |id| {
        block.events.iter().find_map(|event| match event {
            ShardEvent::EpochStarted { moves } => moves.iter().find(|(other_id, _)| *other_id == id),
            _ => None,
        })
    };
    block.events.iter().all(|event| {
        if let ShardEvent::ProposalApplied(signed) = event {
            // The indexer starts again with that shard.
            return signed
                .proposal
                .find_addition()
                .is_none_or(|addition| addition.start.shard.index() < cut.shards.len());
        }
        let ShardEvent::BucketActivated { id, .. } = event else { return true };
        let switch = find_switch_in_block(*id)
            .map(|(_, route)| (route.source, block.certificate.header.epoch))
            .or_else(|| cut.switched_moves.get(id).copied());
        switch.is_none_or(|(source, epoch)| {
            let source = cut.shards.get(source.index());
            source.is_some_and(|source| has_switched(source.epoch, epoch, block.certificate.header.epoch))
        })
    })
}

/// Returns whether a source in `source_epoch` has switched, for an activation in `activation_epoch`. A restore either ends
/// all moves, or keeps them and each shard's number of epochs. So a later generation is enough only after the activation's.
fn has_switched(source_epoch: Epoch, switch_epoch: Epoch, activation_epoch: Epoch) -> bool {
    source_epoch.get_generation() > activation_epoch.get_generation()
        || (source_epoch >= switch_epoch
            && source_epoch.0 % EPOCHS_PER_GENERATION >= switch_epoch.0 % EPOCHS_PER_GENERATION)
}

#[test]
fn restore_does_not_count_as_the_switch_of_a_move_that_it_keeps() {
    let build_epoch = |(generation, index): (u64, u64)| Epoch(generation * EPOCHS_PER_GENERATION + index);
    for (source, switch, activation, expected) in [
        ((0, 4), (0, 5), (0, 5), false),
        ((0, 5), (0, 5), (0, 5), true),
        ((1, 0), (0, 5), (0, 5), true),
        ((0, 9), (1, 1), (1, 1), false),
        ((1, 4), (0, 5), (1, 5), false),
        ((1, 5), (0, 5), (1, 5), true),
    ] {
        let epochs = [source, switch, activation].map(build_epoch);
        assert_eq!(has_switched(epochs[0], epochs[1], epochs[2]), expected, "{epochs:?}");
    }
}
