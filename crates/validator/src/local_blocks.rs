//! The certified blocks that this validator stores itself.
//!
//! With an archive, a block waits in memory for its confirmation, after which only its certificate is written. That
//! risks nothing, because the log can recompute a block until the next flush, and a flush first writes all that wait.
//! Each block also has f+1 *keepers*, which write it whole in any case, so that the archive is not its only copy during
//! the deletion delay.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::BorshDeserialize;
use mojave_types::storage::{BlockArchive, BlockReader, Job};
use mojave_types::{BlockHeader, CommitteeSize, Height, ValidatorIndex};

/// An unconfirmed block is written whole once it is this old, or this much follows it.
const MAX_DEFERRAL_MS: u64 = 10_000;
const MAX_DEFERRED_BYTES: usize = 64 << 20;
/// Peers that replay the log need certificates, so those of archived blocks stay for this time and this many flushes.
const MIN_RETENTION_MS: u64 = 60_000;
const MIN_RETAINED_FLUSHES: usize = 4;
/// The keepers rotate after this many blocks, which spreads the writes evenly.
const KEEPER_TERM_BLOCKS: u64 = 256;

struct DeferredBlock {
    height: Height,
    ledger_time_ms: u64,
    certificate_size_bytes: usize,
    bytes: Vec<u8>,
}

pub(crate) struct LocalBlocks {
    disk: Box<dyn BlockArchive>,
    pub has_archive: bool,
    /// This validator's position, if blocks have keepers.
    pub keeper: Option<(ValidatorIndex, CommitteeSize)>,
    /// In ascending order of height.
    deferred: VecDeque<DeferredBlock>,
    deferred_bytes: usize,
    /// The blocks up to this height were read back from the archive, or have no entries here.
    archived_height: Height,
    /// The ledger time of the oldest of those that must not be deleted yet.
    retained_from_ms: Option<u64>,
    /// The ledger times of the last flushes, oldest first.
    flush_times_ms: [u64; MIN_RETAINED_FLUSHES],
}

impl LocalBlocks {
    pub fn new(disk: Box<dyn BlockArchive>) -> Self {
        let (keeper, deferred, deferred_bytes, archived_height, retained_from_ms, flush_times_ms) =
            Default::default();
        Self {
            disk,
            has_archive: false,
            keeper,
            deferred,
            deferred_bytes,
            archived_height,
            retained_from_ms,
            flush_times_ms,
        }
    }

    /// The first of `parts` is the certificate.
    pub fn append(&mut self, header: &BlockHeader, parts: &[&[u8]]) {
        let BlockHeader { height, ledger_time_ms, .. } = *header;
        if !self.has_archive {
            return self.disk.append(height, ledger_time_ms, parts);
        }
        if parts.len() == 1 && self.archived_height + 1 == height {
            self.archived_height = height;
        }
        let (certificate_size_bytes, bytes) = (parts[0].len(), parts.concat());
        self.deferred_bytes += bytes.len();
        self.deferred.push_back(DeferredBlock { height, ledger_time_ms, certificate_size_bytes, bytes });
        let oldest_time_ms = ledger_time_ms.saturating_sub(MAX_DEFERRAL_MS);
        self.write_deferred(|block| block.ledger_time_ms < oldest_time_ms);
    }

    fn is_keeper(&self, height: Height) -> bool {
        self.keeper.is_some_and(|(index, size)| {
            let position =
                (height.0 / KEEPER_TERM_BLOCKS + index.index() as u64) % size.members().len() as u64;
            position < size.weak_quorum() as u64
        })
    }

    fn write_deferred(&mut self, is_due: impl Fn(&DeferredBlock) -> bool) {
        while let Some(block) =
            self.deferred.pop_front_if(|block| is_due(block) || self.deferred_bytes > MAX_DEFERRED_BYTES)
        {
            self.deferred_bytes -= block.bytes.len();
            let omits_entries = block.height <= self.archived_height && !self.is_keeper(block.height);
            let size_bytes = if omits_entries { block.certificate_size_bytes } else { block.bytes.len() };
            self.disk.append(block.height, block.ledger_time_ms, &[&block.bytes[..size_bytes]]);
        }
    }

    pub fn get_archived_height(&self) -> Height {
        self.archived_height
    }

    pub fn set_archived_height(&mut self, height: Height, retained_from_ms: Option<u64>) {
        (self.archived_height, self.retained_from_ms) = (height, retained_from_ms);
        self.write_deferred(|block| block.height <= height);
    }

    /// Returns the reader of the blocks that no longer wait in memory.
    pub fn get_disk_reader(&self) -> Arc<dyn BlockReader> {
        self.disk.get_reader()
    }

    /// Returns an encoded block that waits in memory, or only its certificate.
    pub fn get_deferred(&self, height: Height) -> Option<&[u8]> {
        let index = self.deferred.binary_search_by_key(&height, |block| block.height).ok()?;
        Some(&self.deferred[index].bytes)
    }

    pub fn find_next_deferred_height(&self, height: Height) -> Option<Height> {
        Some(self.deferred.get(self.deferred.partition_point(|block| block.height <= height))?.height)
    }

    /// Returns an encoded block, or only its certificate. It may wait for the disk.
    fn read(&self, height: Height) -> Option<Vec<u8>> {
        self.get_deferred(height).map(<[u8]>::to_vec).or_else(|| self.disk.read(height))
    }

    fn find_next_height(&self, height: Height) -> Option<Height> {
        self.find_next_deferred_height(height).into_iter().chain(self.disk.find_next_height(height)).min()
    }

    /// Returns a time before which all blocks are archived.
    fn find_archived_time_ms(&self) -> u64 {
        let Some(height) = self.find_next_height(self.archived_height) else { return u64::MAX };
        let header = self.read(height).and_then(|bytes| BlockHeader::deserialize(&mut bytes.as_slice()).ok());
        header.map_or(0, |header| header.ledger_time_ms)
    }

    /// Returns the job that must precede the flush at `ledger_time_ms`. It makes all blocks durable, and deletes those
    /// that the archive has kept. Only without an archive do blocks expire after `retention_ms`.
    pub fn prepare_flush(&mut self, ledger_time_ms: u64, retention_ms: u64) -> Job<()> {
        self.write_deferred(|_| true);
        let mut oldest_time_ms = ledger_time_ms.saturating_sub(retention_ms);
        if self.has_archive {
            let needed_from_ms = std::mem::replace(&mut self.flush_times_ms[0], ledger_time_ms)
                .min(ledger_time_ms.saturating_sub(MIN_RETENTION_MS));
            self.flush_times_ms.rotate_left(1);
            oldest_time_ms =
                needed_from_ms.min(self.retained_from_ms.unwrap_or_else(|| self.find_archived_time_ms()));
        }
        self.disk.prepare_sync(oldest_time_ms)
    }
}
