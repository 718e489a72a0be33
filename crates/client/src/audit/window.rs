//! The consecutive blocks of each shard that an audit has verified.

use std::collections::VecDeque;

use mojave_types::{BlockHeader, CertifiedBlock, Epoch, Height, ShardEvent, ShardId};

use super::flows::Flows;
use super::handoffs::HandoffBlock;
use super::source::AuditSource;
use super::{AuditError, map_shards};
use crate::ClientError;

/// Consecutive blocks of one shard.
#[derive(Default)]
struct BlockRun {
    headers: VecDeque<BlockHeader>,
    flows: Flows,
    handoffs: Vec<HandoffBlock>,
    block_count: u64,
    mismatched_blocks: Vec<(ShardId, Height)>,
    /// Whether the validators no longer have a block that was requested.
    is_pruned: bool,
}

pub struct BlockWindow<'a, S> {
    source: &'a S,
    /// Per shard, consecutive headers.
    headers: Vec<VecDeque<BlockHeader>>,
    /// Per shard, the height below those that were read. It is 0 once there are no more to read.
    unread_heights: Vec<Height>,
    /// Per shard, the ledger time of the oldest block that was read, or 0 if that is the shard's first.
    first_times_ms: Vec<u64>,
    pub flows: Flows,
    pub handoffs: Vec<HandoffBlock>,
    pub block_count: u64,
    /// The blocks whose change of `Totals::held` differs from that of the balances in their entries.
    pub mismatched_blocks: Vec<(ShardId, Height)>,
}

/// Returns whether the entries of `block` explain the change in held money. A handoff or a restore has no entry.
fn matches_totals(parent: &BlockHeader, block: &CertifiedBlock) -> bool {
    let header = &block.certificate.header;
    let changes = block.entries.iter().map(|entry| entry.balance_change);
    parent.epoch != header.epoch
        || block.events.iter().any(|event| matches!(event, ShardEvent::BucketActivated { .. }))
        || changes.fold(parent.totals.held.money, u64::wrapping_add_signed) == header.totals.held.money
}

impl BlockRun {
    /// Reads the blocks from `height` to `last_height`. Without `parent`, it skips those that were deleted.
    fn read(
        source: &impl AuditSource,
        shard: ShardId,
        (mut height, last_height): (Height, Height),
        mut parent: Option<BlockHeader>,
    ) -> Result<Self, AuditError> {
        let (mut run, skips_deleted) = (Self::default(), parent.is_none());
        while height <= last_height {
            let blocks = match source.read_blocks(shard, height) {
                Err(ClientError::BlocksUnavailable { next_height, .. }) if skips_deleted => {
                    height = next_height.filter(|next| *next > height).unwrap_or(last_height + 1);
                    (run, parent) = (Self { is_pruned: true, ..Self::default() }, None);
                    continue;
                }
                blocks => blocks?,
            };
            for block in blocks.iter().take_while(|block| block.certificate.header.height <= last_height) {
                let header = &block.certificate.header;
                let parent_hash = match height {
                    Height(1) => Some(source.get_network().id),
                    _ => parent.as_ref().map(BlockHeader::compute_hash),
                };
                if parent_hash.is_some_and(|hash| hash != header.parent) {
                    return Err(AuditError::Conflict { shard, height });
                }
                run.handoffs.extend(HandoffBlock::from_block(parent.as_ref(), block));
                if parent.replace(header.clone()).is_some_and(|parent| !matches_totals(&parent, block)) {
                    run.mismatched_blocks.push((shard, height));
                }
                block.entries.iter().for_each(|entry| run.flows.add_entry(header, entry));
                run.headers.push_back(header.clone());
                run.block_count += 1;
                height += 1;
            }
        }
        Ok(run)
    }
}

impl<'a, S: AuditSource> BlockWindow<'a, S> {
    /// Creates an empty window after `start`.
    pub fn new(source: &'a S, start: &[BlockHeader]) -> Self {
        Self {
            source,
            headers: start.iter().map(|header| [header.clone()].into()).collect(),
            unread_heights: start.iter().map(|header| header.height).collect(),
            first_times_ms: start
                .iter()
                .map(|header| if header.height.0 > 0 { header.ledger_time_ms } else { 0 })
                .collect(),
            flows: Flows::default(),
            handoffs: Vec::new(),
            block_count: 0,
            mismatched_blocks: Vec::new(),
        }
    }

    fn add_run(&mut self, run: BlockRun) {
        self.flows.merge(run.flows);
        self.handoffs.extend(run.handoffs);
        self.block_count += run.block_count;
        self.mismatched_blocks.extend(run.mismatched_blocks);
    }

    /// Returns the newest height of each shard that was read.
    pub fn list_last_heights(&self) -> Vec<Height> {
        self.headers.iter().map(|headers| headers[headers.len() - 1].height).collect()
    }

    /// Returns the newest height of `shard` that was read and is not after `epoch`.
    pub fn find_last_height(&self, shard: ShardId, epoch: Epoch) -> Height {
        let header = self.headers[shard.index()].iter().rfind(|header| header.epoch <= epoch);
        header.map_or(Height(0), |header| header.height)
    }

    /// Returns the headers at `heights`. One outside the window means that a shard's reads went back.
    pub fn list_headers(&self, heights: &[Height]) -> Result<Vec<BlockHeader>, AuditError> {
        let get_header = |(headers, &height): (&VecDeque<BlockHeader>, &Height)| {
            let header =
                height.0.checked_sub(headers[0].height.0).and_then(|index| headers.get(index as usize));
            header.cloned().ok_or(AuditError::Conflict { shard: headers[0].shard, height })
        };
        self.headers.iter().zip(heights).map(get_header).collect()
    }

    /// Reads up to the shards' current headers. A shard executes only certified messages, so the window then has every
    /// cause of the entries that it had before.
    pub fn read_later_blocks(&mut self) -> Result<(), AuditError> {
        let last_headers = self.list_headers(&self.list_last_heights())?;
        let runs = map_shards(&self.source.read_headers()?, |header| {
            let parent = &last_headers[header.shard.index()];
            BlockRun::read(
                self.source,
                header.shard,
                (parent.height + 1, header.height),
                Some(parent.clone()),
            )
        })?;
        for (index, mut run) in runs.into_iter().enumerate() {
            self.headers[index].append(&mut run.headers);
            self.add_run(run);
        }
        Ok(())
    }

    /// Reads up to `block_count` more blocks before the window on each shard.
    pub fn read_earlier_blocks(&mut self, block_count: u64) -> Result<(), AuditError> {
        let first_headers: Vec<_> = self.headers.iter().map(|headers| headers[0].clone()).collect();
        let runs = map_shards(&first_headers, |first| {
            let last_height = self.unread_heights[first.shard.index()];
            let heights = (last_height.saturating_sub(block_count) + 1, last_height);
            let run = BlockRun::read(self.source, first.shard, heights, None)?;
            let is_linked = |last: &BlockHeader| last == first || last.compute_hash() == first.parent;
            match run.headers.back() {
                Some(last) if !is_linked(last) => {
                    Err(AuditError::Conflict { shard: last.shard, height: last.height })
                }
                _ => Ok(run),
            }
        })?;
        for (index, mut run) in runs.into_iter().enumerate() {
            let headers = &mut self.headers[index];
            while let Some(header) = run.headers.pop_back() {
                self.unread_heights[index] = header.height - 1;
                self.first_times_ms[index] = if header.height.0 > 1 { header.ledger_time_ms } else { 0 };
                if header.height < headers[0].height {
                    headers.push_front(header);
                }
            }
            if run.is_pruned {
                self.unread_heights[index] = Height(0);
            }
            self.add_run(run);
        }
        Ok(())
    }

    /// Returns the latest epoch in which a shard's blocks start. The window has every block of the later ones.
    pub fn find_start_epoch(&self) -> Epoch {
        self.headers.iter().map(|headers| headers[0].epoch).max().unwrap_or_default()
    }

    pub fn has_earlier_blocks(&self) -> bool {
        self.unread_heights.iter().any(|height| height.0 > 0)
    }

    /// Returns the latest ledger time at which a shard's blocks start, or `None` if the window starts at genesis.
    pub fn find_start_time_ms(&self) -> Option<u64> {
        self.first_times_ms.iter().copied().max().filter(|time_ms| *time_ms > 0)
    }
}
