//! The indexer's threads: one fetcher per shard, and one that orders and commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mojave_client::{Client, ClientError};
use mojave_types::{CertifiedBlock, Height, ShardId};

use crate::sequencer::{PreparedBlock, Sequencer};
use crate::{IndexError, IndexWriter};

/// The most fetched pages of one shard that wait for the sequencer.
const MAX_QUEUED_PAGES: usize = 8;
/// A commit ends with the block that reaches this many entries.
const MAX_ENTRIES_PER_COMMIT: usize = 100_000;
/// Smaller commits are this far apart. It bounds the rate of fsyncs and of new posting runs.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);

type FetchResult = Result<Vec<PreparedBlock>, IndexError>;

/// Provides verified blocks.
pub trait BlockSource: Send + Sync + 'static {
    /// Waits for block `first_height` and returns it with any number of its successors.
    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError>;
}

impl BlockSource for Client {
    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        self.get_blocks(shard, first_height).wait()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FollowerOptions {
    /// Continue after blocks that no validator has, and list them in the status. It is off because statements
    /// then lack entries; turn it on to start a new index on a network that is older than its block retention
    /// (`journal/indexer-order.md`).
    pub skip_gaps: bool,
}

/// A running indexer. Dropping it stops it after the current commit.
pub struct Indexer {
    should_stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result<(), IndexError>>>,
}

impl Indexer {
    pub fn start(source: Arc<dyn BlockSource>, writer: IndexWriter, options: FollowerOptions) -> Self {
        let should_stop = Arc::new(AtomicBool::new(false));
        let flag = should_stop.clone();
        Self {
            should_stop,
            thread: Some(std::thread::spawn(move || follow_logs(source, writer, options, &flag))),
        }
    }

    /// Returns the error that stopped the indexer, once.
    pub fn require_running(&mut self) -> Result<(), IndexError> {
        let finished = self.thread.take_if(|thread| thread.is_finished());
        finished
            .map_or(Ok(()), |thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    }
}

impl Drop for Indexer {
    fn drop(&mut self) {
        self.should_stop.store(true, Ordering::Relaxed);
        drop(self.thread.take().map(JoinHandle::join));
    }
}

/// Indexes until `should_stop` is set or an error occurs. A fetcher ends when its current fetch returns.
fn follow_logs(
    source: Arc<dyn BlockSource>,
    mut writer: IndexWriter,
    options: FollowerOptions,
    should_stop: &AtomicBool,
) -> Result<(), IndexError> {
    let mut sequencer = writer.restore_sequencer()?;
    let mut receivers = Vec::new();
    for (shard, progress) in (0..).map(ShardId).zip(sequencer.get_cut().shards) {
        let (sender, receiver) = sync_channel(MAX_QUEUED_PAGES);
        let source = source.clone();
        std::thread::spawn(move || fetch_shard(&*source, shard, progress.height + 1, options, &sender));
        receivers.push((shard, receiver));
    }
    while !should_stop.load(Ordering::Relaxed) {
        let started_at = Instant::now();
        let mut blocks = Vec::new();
        let result = collect_blocks(&mut sequencer, &receivers, &mut blocks);
        if !blocks.is_empty() {
            writer.commit_blocks(&blocks, sequencer.get_cut())?;
        }
        if result? < MAX_ENTRIES_PER_COMMIT {
            std::thread::sleep(COMMIT_INTERVAL.saturating_sub(started_at.elapsed()));
        }
    }
    Ok(())
}

/// Moves the blocks that are ready to `blocks`, and returns their size in entries.
fn collect_blocks(
    sequencer: &mut Sequencer,
    receivers: &[(ShardId, Receiver<FetchResult>)],
    blocks: &mut Vec<CertifiedBlock>,
) -> Result<usize, IndexError> {
    let mut entry_count = 0;
    while entry_count < MAX_ENTRIES_PER_COMMIT {
        for (shard, receiver) in receivers {
            if sequencer.needs_blocks(*shard)
                && let Ok(page) = receiver.try_recv()
            {
                sequencer.push_blocks(*shard, page?);
            }
        }
        let Some(block) = sequencer.pop_block() else { break };
        entry_count += block.entries.len().max(1);
        blocks.push(block);
    }
    Ok(entry_count)
}

fn fetch_shard(
    source: &dyn BlockSource,
    shard: ShardId,
    mut height: Height,
    options: FollowerOptions,
    sender: &SyncSender<FetchResult>,
) {
    loop {
        let result = match source.fetch_blocks(shard, height) {
            Ok(blocks) => {
                height += blocks.len() as u64;
                Ok(blocks.into_iter().map(PreparedBlock::new).collect())
            }
            // An idle shard has no new block. The empty page detects a stopped sequencer.
            Err(ClientError::Timeout { .. }) => Ok(Vec::new()),
            Err(ClientError::Unreachable { .. }) => {
                tracing::warn!(%shard, %height, "no validator has answered; retrying");
                Ok(Vec::new())
            }
            Err(ClientError::BlocksUnavailable { next_height: Some(next_height), .. })
                if options.skip_gaps && next_height > height =>
            {
                tracing::warn!(%shard, %height, %next_height, "skipping blocks that no validator has");
                height = next_height;
                continue;
            }
            Err(ClientError::BlocksUnavailable { .. }) => Err(IndexError::Gap { shard, height }),
            Err(error) => Err(IndexError::Source(error)),
        };
        let has_failed = result.is_err();
        if sender.send(result).is_err() || has_failed {
            return;
        }
    }
}
