//! A block source that takes old blocks straight from the archive, which spares the validators.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use mojave_archive::{Archive, SourceArchive};
use mojave_client::{Client, ClientError};
use mojave_types::archive::ArchiveError;
use mojave_types::{BlockHeader, CONTROL_SHARD, CertifiedBlock, Height, ShardId};

use crate::fetcher::BlockSource;

/// The archive is likely to have the successor of a block of this age.
const MIN_ARCHIVED_AGE: Duration = Duration::from_secs(10);
/// A request to a hanging store takes a timeout, so after a failure only validators are asked for this time.
const RETRY_DELAY: Duration = Duration::from_secs(60);

pub struct ArchivedSource {
    archive: Arc<Archive>,
    /// The same stores, without the restores that genesis lacks.
    filtered_archive: Archive,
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
        let filtered_archive = archive.duplicate_handle().without_later_restores();
        Self {
            archive,
            filtered_archive,
            source_archives: OnceLock::new(),
            failed_at: Mutex::default(),
            is_current,
            client,
        }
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

    /// A restore that genesis lacks is that of a drill if the validators have certified the blocks in the generation of genesis.
    fn read_despite_later_restore(
        &self,
        shard: ShardId,
        first_height: Height,
    ) -> Result<Vec<CertifiedBlock>, ArchiveError> {
        let (network, mut blocks) =
            (self.client.network(), self.filtered_archive.read_verified_chain(shard, first_height)?);
        let retirement_height = self.client.find_last_height(shard);
        let header = self.client.fetch_newest_header(retirement_height.map_or(shard, |_| CONTROL_SHARD));
        let header = header.filter(|header| header.epoch.get_generation() <= network.get_generation());
        let last_height = header.map(|header| retirement_height.unwrap_or(header.height));
        blocks.retain(|block| Some(block.certificate.header.height) <= last_height);
        Ok(blocks)
    }

    /// The archive logs its errors, and validators may still have the blocks.
    fn read_archived_blocks(&self, shard: ShardId, first_height: Height) -> Vec<CertifiedBlock> {
        let lock_failure_time = || self.failed_at.lock().unwrap_or_else(PoisonError::into_inner);
        if lock_failure_time().is_some_and(|time| time.elapsed() < RETRY_DELAY) {
            return Vec::new();
        }
        let result = (!self.archive.has_met_later_restore())
            .then(|| self.archive.read_verified_chain(shard, first_height));
        let result = (result.filter(|_| !self.archive.has_met_later_restore()))
            .unwrap_or_else(|| self.read_despite_later_restore(shard, first_height));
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
