//! The indexer's threads: two per shard that fetch and check its chain, and one that orders and commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Sender, channel, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mojave_types::{CertifiedBlock, ShardId};

use crate::fetcher::{BlockSource, ShardFetcher};
use crate::sequencer::Sequencer;
use crate::shard_feed::{ShardFeed, is_deadlocked};
use crate::{IndexError, IndexWriter};

/// The most fetched pages of one shard that wait for the sequencer.
const MAX_QUEUED_PAGES: usize = 8;
/// A commit ends with the block that reaches this many entries.
const MAX_ENTRIES_PER_COMMIT: usize = 100_000;
/// Smaller commits are this far apart. It bounds the rate of fsyncs and of new posting runs.
const COMMIT_INTERVAL: Duration = Duration::from_millis(100);
const LEDGER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a stop waits for the current commit. One that is abandoned is applied wholly or not at all.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default)]
pub struct FollowerOptions {
    /// Continue after blocks that no validator has, and list them in the status. It is off because statements
    /// then lack entries; turn it on to start a new index on a network that is older than its block retention
    /// (`journal/indexer-order.md`).
    pub skip_gaps: bool,
}

/// A running indexer. Dropping it stops it.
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
        let deadline = Instant::now() + STOP_TIMEOUT;
        while self.thread.as_ref().is_some_and(|thread| !thread.is_finished()) && Instant::now() < deadline {
            std::thread::sleep(COMMIT_INTERVAL / 10);
        }
    }
}

/// Both threads end after the returned feed is dropped. Each sends at most one error.
fn start_fetcher(shard: ShardId, fetcher: ShardFetcher, error_sender: Sender<IndexError>) -> ShardFeed {
    let (sample_sender, sample_receiver) = sync_channel(1);
    let (page_sender, page_receiver) = sync_channel(MAX_QUEUED_PAGES);
    let fetcher = Arc::new(fetcher);
    let (weak_fetcher, check_error_sender) = (Arc::downgrade(&fetcher), error_sender.clone());
    std::thread::spawn(move || fetcher.fetch_pages(&page_sender).or_else(|error| error_sender.send(error)));
    std::thread::spawn(move || {
        while let Some((started_at, result)) =
            weak_fetcher.upgrade().map(|fetcher| (Instant::now(), fetcher.check_ledger()))
        {
            match result {
                Ok(Some(height)) => _ = sample_sender.try_send((started_at, height)),
                Ok(None) => {}
                Err(error) => return drop(check_error_sender.send(error)),
            }
            std::thread::sleep(LEDGER_CHECK_INTERVAL);
        }
    });
    ShardFeed::new(shard, page_receiver, sample_receiver)
}

/// Indexes until `should_stop` is set or an error occurs. A fetcher ends when its current fetch returns.
fn follow_logs(
    source: Arc<dyn BlockSource>,
    mut writer: IndexWriter,
    options: FollowerOptions,
    should_stop: &AtomicBool,
) -> Result<(), IndexError> {
    let mut sequencer = writer.restore_sequencer()?;
    let mut feeds = Vec::new();
    let (error_sender, error_receiver) = channel();
    // A gap would hide a chain that is known to be broken.
    let skips_gaps = options.skip_gaps && !writer.has_lost_block();
    for (shard, tip) in (0..).map(ShardId).zip(writer.list_chain_tips()) {
        let fetcher = ShardFetcher::new(source.clone(), shard, skips_gaps, tip);
        feeds.push(start_fetcher(shard, fetcher, error_sender.clone()));
    }
    // `gap_found_at` is `None` once the bounds of the first `gap_count` gaps are recorded.
    let (mut gap_count, mut gap_found_at) = (0, None);
    while !should_stop.load(Ordering::Relaxed) {
        if let Ok(error) = error_receiver.try_recv() {
            if let IndexError::BrokenChain { shard, height } = error {
                writer.record_lost_block(shard, height)?;
            }
            return Err(error);
        }
        writer.require_same_file()?;
        writer.retry_checkpoint()?;
        let started_at = Instant::now();
        let mut blocks = Vec::new();
        let result = collect_blocks(&mut sequencer, &mut feeds, &mut blocks);
        if !blocks.is_empty() {
            writer.commit_blocks(&blocks, sequencer.get_cut())?;
        }
        if sequencer.count_gaps() > gap_count {
            (gap_count, gap_found_at) = (sequencer.count_gaps(), Some(Instant::now()));
        }
        if let Some(time) = gap_found_at
            && writer.count_gaps() == gap_count
            && let Some(heights) = feeds
                .iter_mut()
                .map(|feed| feed.find_height_bound(&sequencer, time))
                .collect::<Option<Vec<_>>>()
        {
            writer.record_gap_bounds(gap_count, &heights)?;
            gap_found_at = None;
        }
        if result? < MAX_ENTRIES_PER_COMMIT
            && !writer.backfill_returns()?
            && !writer.backfill_books()?
            && !writer.backfill_resale_prices()?
            && !writer.backfill_shard_changes()?
        {
            std::thread::sleep(COMMIT_INTERVAL.saturating_sub(started_at.elapsed()));
        }
    }
    Ok(())
}

/// Moves the blocks that are ready to `blocks`, and returns their size in entries.
fn collect_blocks(
    sequencer: &mut Sequencer,
    feeds: &mut [ShardFeed],
    blocks: &mut Vec<CertifiedBlock>,
) -> Result<usize, IndexError> {
    let mut entry_count = 0;
    while entry_count < MAX_ENTRIES_PER_COMMIT {
        feeds.iter_mut().try_for_each(|feed| feed.push_page(sequencer))?;
        let Some(block) = sequencer.pop_block() else {
            if is_deadlocked(feeds, sequencer) && sequencer.release_skipped_hops() {
                continue;
            }
            break;
        };
        entry_count += block.entries.len().max(1);
        blocks.push(block);
    }
    Ok(entry_count)
}
