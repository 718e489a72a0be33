//! A block source that takes old blocks straight from the archive, which spares the validators.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use mojave_archive::Archive;
use mojave_client::{Client, ClientError};
use mojave_types::{BlockHeader, CertifiedBlock, Height, ShardId};

use crate::fetcher::BlockSource;

/// The archive is likely to have the successor of a block of this age.
const MIN_ARCHIVED_AGE: Duration = Duration::from_secs(10);

pub struct ArchivedSource {
    archive: Archive,
    client: Client,
    /// Per shard, whether the last block was younger than `MIN_ARCHIVED_AGE`.
    is_current: Vec<AtomicBool>,
}

impl ArchivedSource {
    pub fn new(archive: Archive, client: Client) -> Self {
        Self { archive, is_current: client.network().shards().map(|_| false.into()).collect(), client }
    }
}

impl BlockSource for ArchivedSource {
    fn fetch_blocks(&self, shard: ShardId, first_height: Height) -> Result<Vec<CertifiedBlock>, ClientError> {
        let is_current = &self.is_current[shard.index()];
        let mut blocks = Vec::new();
        if !is_current.swap(false, Ordering::Relaxed) {
            // The archive logs its errors, and validators may still have the blocks.
            blocks = self.archive.read_verified_blocks(shard, first_height).unwrap_or_default();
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
