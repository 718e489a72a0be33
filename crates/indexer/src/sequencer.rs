//! Merges the shards' logs into one causal order.
//!
//! A block waits until the entries that emitted its receipts are in the order, and a bucket's activation waits
//! for the source's cut. Shards only act on certified blocks of other shards, so these dependencies have no cycle.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use mojave_types::{
    CertifiedBlock, Entry, Height, ReceiptBody, RequestKey, ShardEvent, ShardId, Status, Step,
};

use crate::progress::{Gap, LogCut, ShardProgress};

/// Bounds `Sequencer::gap_hops`, whose hops may never be applied.
const MAX_GAP_HOP_COUNT: usize = 1 << 18;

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

/// A block without its replays, and its dependencies.
pub(crate) struct PreparedBlock {
    block: CertifiedBlock,
    /// The hops in this block that other blocks emitted.
    incoming_hops: Vec<Hop>,
    /// How many of `incoming_hops` are known to be in the order.
    satisfied_count: usize,
    /// The hops that this block emitted and did not apply.
    outgoing_hops: HashSet<Hop>,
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
        Self { block, incoming_hops, satisfied_count: 0, outgoing_hops }
    }
}

pub(crate) struct Sequencer {
    cut: LogCut,
    max_id_lead_ms: u64,
    queues: Vec<VecDeque<PreparedBlock>>,
    /// The emitted hops that are not applied yet, with a sequence number at or before the emitting entry.
    open_hops: HashMap<Hop, u64>,
    /// Like `open_hops`, for ids before `ordered_from_ms`. They may have been applied in a gap, so the set is bounded and
    /// does not lower `oldest_open_sequence`. A hop that it has lost is released like a skipped one.
    gap_hops: HashSet<Hop>,
    /// By shard, the hops that its current page emits. It is computed only in a deadlock.
    page_hops: Vec<Option<HashSet<Hop>>>,
}

impl Sequencer {
    /// The caller then passes the entries from `cut.oldest_open_sequence` to [`Self::restore_entry`].
    pub fn new(cut: LogCut, max_id_lead_ms: u64) -> Self {
        let queues = cut.shards.iter().map(|_| VecDeque::new()).collect();
        let page_hops = vec![None; cut.shards.len()];
        Self {
            cut,
            max_id_lead_ms,
            queues,
            open_hops: HashMap::default(),
            gap_hops: HashSet::default(),
            page_hops,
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

    /// Adds consecutive blocks of `shard`, which must need blocks. A jump in height is recorded as a gap.
    pub fn push_blocks(&mut self, shard: ShardId, blocks: Vec<PreparedBlock>) {
        let progress = &mut self.cut.shards[shard.index()];
        if let Some(header) = blocks.first().map(|first| &first.block.certificate.header)
            && header.height > progress.height + 1
        {
            self.cut.gaps.push(Gap {
                shard,
                first_height: progress.height + 1,
                last_height: header.height - 1,
            });
            progress.height = header.height - 1;
            // No activation may wait for a cut that is in the gap.
            let has_cut =
                blocks[0].block.events.iter().any(|event| matches!(event, ShardEvent::EpochStarted { .. }));
            progress.epoch = header.epoch.saturating_sub(has_cut.into());
            let newest_id_ms = header.ledger_time_ms.saturating_add(self.max_id_lead_ms);
            self.cut.ordered_from_ms = self.cut.ordered_from_ms.max(newest_id_ms.saturating_add(1));
            for (hop, sequence) in std::mem::take(&mut self.open_hops) {
                self.open_hop(hop, sequence);
            }
        }
        self.page_hops[shard.index()] = None;
        self.queues[shard.index()].extend(blocks);
    }

    /// Removes the oldest block whose dependencies are in the order.
    pub fn pop_block(&mut self) -> Option<CertifiedBlock> {
        let mut oldest: Option<(u64, usize)> = None;
        let is_emitted = |hop: &Hop| self.open_hops.contains_key(hop) || self.gap_hops.contains(hop);
        for (index, queue) in self.queues.iter_mut().enumerate() {
            let Some(head) = queue.front_mut() else { continue };
            let candidate = (head.block.certificate.header.ledger_time_ms, index);
            if oldest.is_none_or(|oldest| candidate < oldest) && is_ready(head, &self.cut, is_emitted) {
                oldest = Some(candidate);
            }
        }
        let prepared = self.queues[oldest?.1].pop_front()?;
        self.apply_block(&prepared);
        Some(prepared.block)
    }

    /// Ends the wait for one hop that was emitted in a gap. Call it only in a deadlock. Returns whether there was one.
    pub fn release_skipped_hop(&mut self) -> bool {
        if self.cut.gaps.is_empty() {
            return false;
        }
        for (hops, queue) in self.page_hops.iter_mut().zip(&self.queues) {
            hops.get_or_insert_with(|| {
                queue.iter().flat_map(|block| &block.outgoing_hops).copied().collect()
            });
        }
        let get_previous_hop = |(key, index): Hop| (key, index - 1);
        let heads = self.queues.iter_mut().filter_map(VecDeque::front_mut);
        let waits = heads.filter_map(|head| Some((*head.incoming_hops.get(head.satisfied_count)?, head)));
        let oldest = waits.min_by_key(|(hop, head)| {
            let is_fetched = self.page_hops.iter().flatten().any(|hops| hops.contains(hop));
            // Such a hop is in a gap only if another shard's clock has dated its id.
            let is_after_gaps = hop.0.id.timestamp_ms() >= self.cut.ordered_from_ms;
            // The other blocks wait for later ones, so that hop follows the oldest one that was never applied.
            let sequence = self.open_hops.get(&get_previous_hop(*hop)).copied().unwrap_or(u64::MAX);
            (is_fetched, is_after_gaps, sequence, head.block.certificate.header.ledger_time_ms)
        });
        let Some((hop, head)) = oldest else { return false };
        head.satisfied_count += 1;
        self.close_hop(&get_previous_hop(hop));
        true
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
