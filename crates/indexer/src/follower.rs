//! The indexer's threads: two per shard that fetch and check its chain, and one that orders and commits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mojave_types::{CertifiedBlock, Network, ShardId};

use crate::fetcher::{BlockSource, Page, ShardFetcher};
use crate::sequencer::Sequencer;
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
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A source of blocks, and the network whose shards it has.
type NetworkSource = (Arc<dyn BlockSource>, Network);

/// A running indexer. Dropping it stops it.
pub struct Indexer {
    should_stop: Arc<AtomicBool>,
    source_sender: Sender<NetworkSource>,
    thread: Option<JoinHandle<Result<(), IndexError>>>,
}

impl Indexer {
    pub fn start(source: Arc<dyn BlockSource>, writer: IndexWriter) -> Self {
        let (should_stop, (source_sender, source_receiver)) = (Arc::new(AtomicBool::new(false)), channel());
        let flag = should_stop.clone();
        let thread = std::thread::spawn(move || run_indexer(source, writer, &flag, &source_receiver));
        Self { should_stop, source_sender, thread: Some(thread) }
    }

    /// Continues with the shards of `network`, which `source` has.
    pub fn replace_source(&self, source: Arc<dyn BlockSource>, network: &Network) {
        // `require_running` reports a thread that has ended.
        _ = self.source_sender.send((source, network.clone()));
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

/// Both threads end after the returned receiver is dropped. Each sends at most one error.
fn start_fetcher(fetcher: ShardFetcher, error_sender: Sender<IndexError>) -> Receiver<Page> {
    let (page_sender, page_receiver) = sync_channel(MAX_QUEUED_PAGES);
    let fetcher = Arc::new(fetcher);
    let (weak_fetcher, check_error_sender) = (Arc::downgrade(&fetcher), error_sender.clone());
    std::thread::spawn(move || fetcher.fetch_pages(&page_sender).or_else(|error| error_sender.send(error)));
    std::thread::spawn(move || {
        while let Some(result) = weak_fetcher.upgrade().map(|fetcher| fetcher.check_ledger()) {
            if let Err(error) = result {
                return drop(check_error_sender.send(error));
            }
            std::thread::sleep(LEDGER_CHECK_INTERVAL);
        }
    });
    page_receiver
}

/// Indexes until `should_stop` is set, or an error occurs that cannot pass by itself.
fn run_indexer(
    mut source: Arc<dyn BlockSource>,
    mut writer: IndexWriter,
    should_stop: &AtomicBool,
    source_receiver: &Receiver<NetworkSource>,
) -> Result<(), IndexError> {
    let mut result = follow_logs(&source, &mut writer, should_stop, source_receiver);
    loop {
        match result {
            Ok(None) => return Ok(()),
            Ok(Some(next)) => (source, writer.network) = next,
            Err(error) if writer.prepare_retry(&error) => {
                tracing::warn!("{error}; retrying");
                std::thread::sleep(RETRY_DELAY);
            }
            Err(error) => return Err(error),
        }
        if should_stop.load(Ordering::Relaxed) {
            return Ok(());
        }
        result =
            writer.reload().and_then(|()| follow_logs(&source, &mut writer, should_stop, source_receiver));
    }
}

/// Returns the next source, or `None` once `should_stop` is set. A fetcher ends when its current fetch returns.
fn follow_logs(
    source: &Arc<dyn BlockSource>,
    writer: &mut IndexWriter,
    should_stop: &AtomicBool,
    source_receiver: &Receiver<NetworkSource>,
) -> Result<Option<NetworkSource>, IndexError> {
    let mut sequencer = writer.restore_sequencer()?;
    let (error_sender, error_receiver) = channel();
    let page_receivers: Vec<_> = ((0..).map(ShardId).zip(writer.list_chain_tips()))
        .map(|(shard, tip)| {
            start_fetcher(ShardFetcher::new(source.clone(), shard, tip), error_sender.clone())
        })
        .collect();
    while !should_stop.load(Ordering::Relaxed) {
        if let Ok(next) = source_receiver.try_recv() {
            return Ok(Some(next));
        }
        if let Ok(error) = error_receiver.try_recv() {
            if let IndexError::BrokenChain { shard, height } = error {
                writer.record_lost_block(shard, height)?;
            }
            return Err(error);
        }
        writer.require_same_file()?;
        if writer.migrate_page(&mut sequencer)? {
            continue;
        }
        let started_at = Instant::now();
        let mut blocks = Vec::new();
        let result = collect_blocks(&mut sequencer, &page_receivers, &mut blocks);
        if !blocks.is_empty() {
            writer.commit_blocks(blocks, &mut sequencer)?;
        }
        let entry_count = result?;
        let has_maintenance = writer.run_maintenance(&sequencer)?;
        if entry_count < MAX_ENTRIES_PER_COMMIT && !has_maintenance {
            std::thread::sleep(COMMIT_INTERVAL.saturating_sub(started_at.elapsed()));
        }
    }
    Ok(None)
}

/// Moves the blocks that are ready to `blocks`, and returns their size in entries.
fn collect_blocks(
    sequencer: &mut Sequencer,
    page_receivers: &[Receiver<Page>],
    blocks: &mut Vec<CertifiedBlock>,
) -> Result<usize, IndexError> {
    let mut entry_count = 0;
    while entry_count < MAX_ENTRIES_PER_COMMIT {
        for (shard, receiver) in (0..).map(ShardId).zip(page_receivers) {
            if sequencer.needs_blocks(shard)
                && let Ok(page) = receiver.try_recv()
            {
                sequencer.push_blocks(shard, page?);
            }
        }
        let Some(block) = sequencer.pop_block() else { break };
        entry_count += block.entries.len().max(1);
        blocks.push(block);
    }
    Ok(entry_count)
}
