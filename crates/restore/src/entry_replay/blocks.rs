//! Reads the blocks of all shards, and replays them in a causal order until none can follow.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use anyhow::{Context, Result, ensure};
use mojave_archive::Archive;
use mojave_execution::Replay;
use mojave_types::archive::ArchiveError;
use mojave_types::{CertifiedBlock, Height, Network, ShardId};

use super::ProgressSink;
use super::replayed_store::ReplayedStore;

/// Returns verified blocks from `height`, or none if it is missing or damaged. A store that does not answer proves neither.
pub fn read_blocks(archive: &Archive, shard: ShardId, height: Height) -> Result<Vec<CertifiedBlock>> {
    match archive.read_verified_blocks(shard, height) {
        Err(ArchiveError::Damaged(_)) => Ok(Vec::new()),
        result => result.with_context(|| format!("cannot read block {height} of shard {shard}")),
    }
}

type Page = Result<Vec<CertifiedBlock>>;

/// Sends the blocks `height` to `last_height`, until one is unreadable or the receiver is gone.
fn send_pages(
    archive: &Archive,
    shard: ShardId,
    (mut height, last_height): (Height, Height),
    sender: &SyncSender<Page>,
) {
    while height <= last_height {
        let mut page = read_blocks(archive, shard, height);
        page.iter_mut()
            .for_each(|blocks| blocks.retain(|block| block.certificate.header.height <= last_height));
        let block_count = page.as_ref().map_or(0, Vec::len);
        if sender.send(page).is_err() || block_count == 0 {
            return;
        }
        height += block_count as u64;
    }
}

struct ShardQueue {
    pages: Receiver<Page>,
    blocks: VecDeque<CertifiedBlock>,
}

/// Replays the longest consistent cut that ends at or below `limits`, which is indexed by shard.
pub fn replay_blocks(
    archive: &Archive,
    network: &Network,
    limits: Option<&[Height]>,
    replayed: &mut ReplayedStore,
    show_progress: ProgressSink<'_>,
) -> Result<()> {
    std::thread::scope(|scope| {
        let start_reader = |shard: ShardId| {
            let (sender, pages) = sync_channel(0);
            let last_height = limits.map_or(Height::MAX, |limits| limits[shard.index()]);
            let heights = (replayed.replay.get_header(shard).height + 1, last_height);
            scope.spawn(move || send_pages(archive, shard, heights, &sender));
            ShardQueue { pages, blocks: VecDeque::new() }
        };
        let mut queues: Vec<_> = network.shards().map(start_reader).collect();
        loop {
            for queue in queues.iter_mut().filter(|queue| queue.blocks.is_empty()) {
                queue.blocks.extend(queue.pages.recv().unwrap_or(Ok(Vec::new()))?);
            }
            // The oldest block keeps few receipts in transit, and nearly always has its dependencies.
            let mut heads: Vec<_> = queues.iter().filter_map(|queue| queue.blocks.front()).collect();
            heads.sort_by_key(|block| block.certificate.header.ledger_time_ms);
            let Some(block) = heads.into_iter().find(|block| replayed.replay.can_apply(block)) else {
                return Ok(());
            };
            replayed.apply_block(block)?;
            let (shard, height) = (block.certificate.header.shard, block.certificate.header.height);
            show_progress(&format!("replayed block {height} of shard {shard}"))?;
            queues[shard.index()].blocks.pop_front();
        }
    })
}

/// Fails if the archive has a block that could follow the cut, as when its disk was away for a moment of the replay.
pub fn require_longest_cut(archive: &Archive, network: &Network, replay: &Replay) -> Result<()> {
    for shard in network.shards() {
        let height = replay.get_header(shard).height + 1;
        ensure!(
            !read_blocks(archive, shard, height)?.first().is_some_and(|block| replay.can_apply(block)),
            "block {height} of shard {shard} has appeared in the archive during the replay; stop the archiver, and run \
             the restore again"
        );
    }
    Ok(())
}
