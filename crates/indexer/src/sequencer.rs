//! Merges the shards' logs into one causal order.
//!
//! A block waits until the entries that emitted its receipts are in the order, and a bucket's activation waits
//! for the source's cut. Shards only act on certified blocks of other shards, so these dependencies have no cycle.
//!
//! The dependencies of a gap are unknown, so the first block after it waits for the older blocks of all shards.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use mojave_types::{
    CertifiedBlock, Entry, Height, ReceiptBody, RequestKey, ShardEvent, ShardId, Status, Step,
};

use crate::progress::{Gap, LogCut, ShardProgress};

/// Bounds `Sequencer::gap_hops`, whose hops may never be applied.
const MAX_GAP_HOP_COUNT: usize = 1 << 18;
/// A deadlock fetches a shard's pages until its queue has this size, in entries.
const MAX_LOOKAHEAD_SIZE: usize = 1 << 17;
/// The size of a block without entries.
const EMPTY_BLOCK_SIZE: usize = 16;

/// A request and the number of hops before this one.
type Hop = (RequestKey, u8);

/// Returns the hop that `entry` is, unless it is outside the request's route.
pub(crate) fn get_hop(entry: &Entry) -> Option<Hop> {
    use ReceiptBody::*;
    let index = match &entry.step {
        Step::Request { .. } => 0,
        Step::Receipt(
            Open { .. }
            | Credit { .. }
            | Ticket { .. }
            | Order { .. }
            | RefundClaim { .. }
            | Cancellation { .. }
            | Scan { .. }
            | SeatHold { .. }
            | SeatRelease { .. }
            | Capture { .. }
            | Recall { .. },
        ) => 1,
        Step::Receipt(
            Delivery { .. }
            | Refund { .. }
            | Return { .. }
            | ReturnTicket { .. }
            | Captured { .. }
            | Recalled { .. }
            | RecallReturn { .. },
        ) => 2,
        Step::Receipt(Royalty { .. } | Fee { .. }) | Step::Replay => return None,
    };
    Some((entry.key, index))
}

/// Returns the hop that follows `entry`, if it emitted one.
fn get_next_hop(entry: &Entry) -> Option<Hop> {
    get_hop(entry).filter(|_| entry.status == Status::Saved).map(|(key, index)| (key, index + 1))
}

/// `hop` must be that of a receipt.
fn get_previous_hop(hop: &Hop) -> Hop {
    (hop.0, hop.1 - 1)
}

/// A block without its replays, and its dependencies.
pub(crate) struct PreparedBlock {
    block: CertifiedBlock,
    /// The hops in this block that other blocks emitted.
    incoming_hops: Vec<Hop>,
    /// How many of `incoming_hops` are known to be in the order.
    satisfied_count: usize,
    /// The hops that this block emitted and did not apply.
    outgoing_hops: HashSet<Hop>,
    /// Whether a deadlock has ended its wait for hops and older blocks.
    is_released: bool,
}

impl PreparedBlock {
    pub fn new(mut block: CertifiedBlock) -> Self {
        block.entries.retain(|entry| entry.step != Step::Replay);
        let mut incoming_hops = Vec::new();
        let mut outgoing_hops = HashSet::default();
        for entry in &block.entries {
            incoming_hops.extend(get_hop(entry).filter(|hop| hop.1 > 0 && !outgoing_hops.remove(hop)));
            outgoing_hops.extend(get_next_hop(entry));
        }
        Self { block, incoming_hops, satisfied_count: 0, outgoing_hops, is_released: false }
    }

    pub fn get_height(&self) -> Height {
        self.block.certificate.header.height
    }

    fn get_size(&self) -> usize {
        EMPTY_BLOCK_SIZE + self.block.entries.len()
    }
}

pub(crate) struct Sequencer {
    cut: LogCut,
    max_id_lead_ms: u64,
    queues: Vec<VecDeque<PreparedBlock>>,
    queue_sizes: Vec<usize>,
    /// The emitted hops that are not applied yet, with a sequence number at or before the emitting entry.
    open_hops: HashMap<Hop, u64>,
    /// Like `open_hops`, for ids before `ordered_from_ms`. They may have been applied in a gap, so the set is bounded and
    /// does not lower `oldest_open_sequence`. A hop that it has lost is released like a skipped one.
    gap_hops: HashSet<Hop>,
    /// The `outgoing_hops` of the blocks in `queues`.
    queued_hops: HashSet<Hop>,
}

impl Sequencer {
    /// The caller then passes the entries from `cut.oldest_open_sequence` to [`Self::restore_entry`].
    pub fn new(cut: LogCut, max_id_lead_ms: u64) -> Self {
        let queues = cut.shards.iter().map(|_| VecDeque::new()).collect();
        let queue_sizes = vec![0; cut.shards.len()];
        Self {
            cut,
            max_id_lead_ms,
            queues,
            queue_sizes,
            open_hops: HashMap::default(),
            gap_hops: HashSet::default(),
            queued_hops: HashSet::default(),
        }
    }

    pub fn restore_entry(&mut self, sequence: u64, entry: &Entry) {
        if let Some(hop) = get_hop(entry) {
            self.close_hop(&hop);
        }
        if let Some(hop) = get_next_hop(entry) {
            self.open_hop(hop, sequence);
        }
    }

    fn open_hop(&mut self, hop: Hop, sequence: u64) {
        if hop.0.id.timestamp_ms() >= self.cut.ordered_from_ms {
            self.open_hops.insert(hop, sequence);
            return;
        }
        if self.gap_hops.len() >= MAX_GAP_HOP_COUNT {
            self.gap_hops.clear();
        }
        self.gap_hops.insert(hop);
    }

    fn close_hop(&mut self, hop: &Hop) {
        if self.open_hops.remove(hop).is_none() {
            self.gap_hops.remove(hop);
        }
    }

    pub fn get_cut(&self) -> LogCut {
        let oldest_open_sequence = self.open_hops.values().copied().min().unwrap_or(self.cut.entry_count);
        LogCut { oldest_open_sequence, ..self.cut.clone() }
    }

    pub fn get_height(&self, shard: ShardId) -> Height {
        self.cut.shards[shard.index()].height
    }

    pub fn needs_blocks(&self, shard: ShardId) -> bool {
        self.queues[shard.index()].is_empty()
    }

    pub fn get_fetched_height(&self, shard: ShardId) -> Height {
        self.queues[shard.index()].back().map_or(self.get_height(shard), PreparedBlock::get_height)
    }

    pub fn is_queue_full(&self, shard: ShardId) -> bool {
        self.queue_sizes[shard.index()] >= MAX_LOOKAHEAD_SIZE
    }

    pub fn count_gaps(&self) -> usize {
        self.cut.gaps.len()
    }

    /// Adds the next blocks of `shard`.
    pub fn push_blocks(&mut self, shard: ShardId, blocks: Vec<PreparedBlock>) {
        self.queued_hops.extend(blocks.iter().flat_map(|block| &block.outgoing_hops));
        self.queue_sizes[shard.index()] += blocks.iter().map(PreparedBlock::get_size).sum::<usize>();
        self.queues[shard.index()].extend(blocks);
        self.record_gap(shard);
    }

    /// Records a jump in height before the first queued block of `shard`.
    fn record_gap(&mut self, shard: ShardId) {
        let progress = &mut self.cut.shards[shard.index()];
        if let Some(PreparedBlock { block, .. }) = self.queues[shard.index()].front()
            && let header = &block.certificate.header
            && header.height > progress.height + 1
        {
            self.cut.gaps.push(Gap {
                shard,
                first_height: progress.height + 1,
                last_height: header.height - 1,
            });
            progress.height = header.height - 1;
            // No activation may wait for a cut that is in the gap.
            let has_cut = block.events.iter().any(|event| matches!(event, ShardEvent::EpochStarted { .. }));
            progress.epoch = header.epoch.saturating_sub(has_cut.into());
            let newest_id_ms = header.ledger_time_ms.saturating_add(self.max_id_lead_ms);
            self.cut.ordered_from_ms = self.cut.ordered_from_ms.max(newest_id_ms.saturating_add(1));
            for (hop, sequence) in std::mem::take(&mut self.open_hops) {
                self.open_hop(hop, sequence);
            }
        }
    }

    /// Removes the oldest block whose dependencies are in the order.
    pub fn pop_block(&mut self) -> Option<CertifiedBlock> {
        let mut oldest: Option<(u64, usize)> = None;
        let is_emitted = |hop: &Hop| self.open_hops.contains_key(hop) || self.gap_hops.contains(hop);
        // `None` if a queue is empty, since its next block may have any time.
        let oldest_time_ms = (self.queues.iter())
            .map(|queue| queue.front().map(|head| head.block.certificate.header.ledger_time_ms))
            .min()
            .flatten();
        for (index, queue) in self.queues.iter_mut().enumerate() {
            let Some(head) = queue.front_mut() else { continue };
            let candidate = (head.block.certificate.header.ledger_time_ms, index);
            if oldest.is_none_or(|oldest| candidate < oldest)
                && is_ready(head, &self.cut, is_emitted)
                && (oldest_time_ms == Some(candidate.0) || !waits_for_older_blocks(head, &self.cut))
            {
                oldest = Some(candidate);
            }
        }
        let prepared = self.queues[oldest?.1].pop_front()?;
        let shard = prepared.block.certificate.header.shard;
        self.queue_sizes[shard.index()] -= prepared.get_size();
        prepared.outgoing_hops.iter().for_each(|hop| _ = self.queued_hops.remove(hop));
        self.apply_block(&prepared);
        self.record_gap(shard);
        Some(prepared.block)
    }

    /// Ends the wait of one block for hops that were emitted in a gap, and for older blocks. Call it only in a deadlock,
    /// after the lookahead. Returns whether a block waited for either.
    pub fn release_skipped_hops(&mut self) -> bool {
        let heads = self.queues.iter().enumerate().filter_map(|(index, queue)| Some((index, queue.front()?)));
        let waits = heads.filter(|(_, head)| {
            head.satisfied_count < head.incoming_hops.len() || waits_for_older_blocks(head, &self.cut)
        });
        let best = waits.min_by_key(|(_, head)| self.compute_release_rank(head)).map(|(index, _)| index);
        let Some(head) = best.and_then(|index| self.queues[index].front_mut()) else { return false };
        head.is_released = true;
        let first_index = std::mem::replace(&mut head.satisfied_count, head.incoming_hops.len());
        let previous_hops: Vec<_> = head.incoming_hops[first_index..].iter().map(get_previous_hop).collect();
        previous_hops.iter().for_each(|hop| self.close_hop(hop));
        true
    }

    /// The lowest rank is released first. Dependencies have no cycle, so some head has none that is queued. The later
    /// fields matter only if a dependency is beyond `MAX_LOOKAHEAD_SIZE`, or leads through a gap.
    fn compute_release_rank(&self, head: &PreparedBlock) -> (bool, bool, u64, u64) {
        let mut has_dependency = !are_sources_cut(&head.block, &self.cut);
        let (mut is_after_gaps, mut sequence) = (false, u64::MAX);
        let hops = head.incoming_hops[head.satisfied_count..].iter();
        for hop in hops.filter(|hop| !self.open_hops.contains_key(hop) && !self.gap_hops.contains(hop)) {
            let previous_hop = get_previous_hop(hop);
            has_dependency |= self.queued_hops.contains(hop) || self.queued_hops.contains(&previous_hop);
            // Such a hop is in a gap only if another shard's clock has dated its id.
            is_after_gaps |= hop.0.id.timestamp_ms() >= self.cut.ordered_from_ms;
            // The other blocks wait for later ones, so that hop follows the oldest one that was never applied.
            sequence = sequence.min(self.open_hops.get(&previous_hop).copied().unwrap_or(u64::MAX));
        }
        (has_dependency, is_after_gaps, sequence, head.block.certificate.header.ledger_time_ms)
    }

    fn apply_block(&mut self, prepared: &PreparedBlock) {
        prepared.incoming_hops.iter().for_each(|hop| self.close_hop(hop));
        prepared.outgoing_hops.iter().for_each(|hop| self.open_hop(*hop, self.cut.entry_count));
        let cut = &mut self.cut;
        let header = &prepared.block.certificate.header;
        for event in &prepared.block.events {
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
        cut.entry_count += prepared.block.entries.len() as u64;
        cut.shards[header.shard.index()] = ShardProgress {
            height: header.height,
            epoch: header.epoch,
            ledger_time_ms: header.ledger_time_ms,
        };
    }
}

/// An activation waits too, since its source's cut may be in a gap.
fn waits_for_older_blocks(head: &PreparedBlock, cut: &LogCut) -> bool {
    let has_activation =
        || head.block.events.iter().any(|event| matches!(event, ShardEvent::BucketActivated { .. }));
    !head.is_released
        && (cut.ends_in_gap(head.block.certificate.header.shard)
            || has_activation() && cut.gaps.iter().any(|gap| cut.ends_in_gap(gap.shard)))
}

fn is_ready(head: &mut PreparedBlock, cut: &LogCut, is_emitted: impl Fn(&Hop) -> bool) -> bool {
    head.satisfied_count +=
        head.incoming_hops[head.satisfied_count..].iter().take_while(|hop| is_emitted(hop)).count();
    head.satisfied_count == head.incoming_hops.len() && are_sources_cut(&head.block, cut)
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
        let ShardEvent::BucketActivated { id, .. } = event else { return true };
        let switch = find_switch_in_block(*id)
            .map(|(_, route)| (route.source, block.certificate.header.epoch))
            .or_else(|| cut.switched_moves.get(id).copied());
        switch.is_none_or(|(source, epoch)| {
            cut.shards.get(source.index()).is_some_and(|shard| shard.epoch >= epoch)
        })
    })
}
