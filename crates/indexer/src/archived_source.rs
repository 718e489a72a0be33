//! A block source that takes old blocks straight from the archive, which spares the validators.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use mojave_archive::{Archive, SourceArchive};
use mojave_client::{Client, ClientError};
use mojave_types::archive::ArchiveError;
use mojave_types::{BlockHeader, CertifiedBlock, Height, ShardId};

use crate::fetcher::BlockSource;

/// The archive is likely to have the successor of a block of this age.
const MIN_ARCHIVED_AGE: Duration = Duration::from_secs(10);
/// A request to a hanging store takes a timeout, so after a failure only validators are asked for this time.
const RETRY_DELAY: Duration = Duration::from_secs(60);

pub struct ArchivedSource {
    archive: Arc<Archive>,
    /// Those of the network that this one has copied, of that network's source, and so on.
    source_archives: OnceLock<Vec<SourceArchive>>,
    failed_at: Mutex<Option<Instant>>,
    client: Client,
    /// Per shard, whether the last block was younger than `MIN_ARCHIVED_AGE`.
    is_current: Vec<AtomicBool>,
}

impl ArchivedSource {
    pub fn new(archive: Archive, client: Client) -> Self {
        let (archive, is_current) =
            (Arc::new(archive), client.network().shards().map(|_| false.into()).collect());
        archive.probe_in_background();
        Self { archive, source_archives: OnceLock::new(), failed_at: Mutex::default(), is_current, client }
    }

    /// Returns blocks from before the cut of a copy, which no validator has.
    fn read_copied_blocks(&self, shard: ShardId, first_height: Height) -> Vec<CertifiedBlock> {
        if self.source_archives.get().is_none() {
            let mut sources = Vec::<SourceArchive>::new();
            loop {
                match sources.last().map_or(&*self.archive, |source| &source.archive).open_source() {
                    Ok(Some(source)) => sources.push(source),
                    Ok(None) => break,
                    Err(error) => {
                        tracing::warn!("cannot open the archive of the copied network: {error:#}");
                        return Vec::new();
                    }
                }
            }
            _ = self.source_archives.set(sources);
        }
        let sources = self.source_archives.get().into_iter().flatten();
        let read_blocks = |source: &SourceArchive| {
            let mut blocks = source.archive.read_verified_chain(shard, first_height).ok()?;
            blocks.retain(|block| block.certificate.header.height <= source.get_last_height(shard));
            Some(blocks).filter(|blocks| !blocks.is_empty())
        };
        sources
            .take_while(|source| first_height <= source.get_last_height(shard))
            .find_map(read_blocks)
            .unwrap_or_default()
    }

    /// The archive logs its errors, and validators may still have the blocks.
    fn read_archived_blocks(&self, shard: ShardId, first_height: Height) -> Vec<CertifiedBlock> {
        let lock_failure_time = || self.failed_at.lock().unwrap_or_else(PoisonError::into_inner);
        if lock_failure_time().is_some_and(|time| time.elapsed() < RETRY_DELAY) {
            return Vec::new();
        }
        let result = self.archive.read_verified_chain(shard, first_height);
        if let Err(ArchiveError::Unreachable(_)) = result {
            *lock_failure_time() = Some(Instant::now());
        }
        match result {
            Ok(blocks) if blocks.is_empty() => self.read_copied_blocks(shard, first_height),
            result => result.unwrap_or_default(),
        }
    }
}

impl BlockSource for ArchivedSource {
    fn find_last_height(&self, shard: ShardId) -> Option<Height> {
        self.client.find_last_height(shard)
    }

    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        let is_current = &self.is_current[shard.index()];
        let mut blocks = Vec::new();
        if !is_current.swap(false, Ordering::Relaxed) {
            blocks = self.read_archived_blocks(shard, first_height);
        }
        if blocks.is_empty() {
            blocks = self.client.fetch_blocks(shard, first_height)?;
        }
        let time =
            Duration::from_millis(blocks.last().map_or(0, |block| block.certificate.header.ledger_time_ms));
        let age = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(time);
        is_current.store(age < MIN_ARCHIVED_AGE, Ordering::Relaxed);
        Ok(blocks)
    }

    fn fetch_newest_header(&self, shard: ShardId) -> Option<BlockHeader> {
        self.client.fetch_newest_header(shard)
    }
}
