//! The certified blocks that this validator stores itself.
//!
//! Each is written at once, because the log can recompute a block but not its certificate. With an archive, a block
//! stays until it has been read back from there twice.

use std::sync::Arc;

use borsh::BorshDeserialize;
use mojave_types::storage::{BlockArchive, BlockReader, Job};
use mojave_types::{BlockHeader, Height};

/// Peers that replay the log need certificates, so those of archived blocks stay for this time and this many flushes.
const MIN_RETENTION_MS: u64 = 60_000;
const MIN_RETAINED_FLUSHES: usize = 4;

pub(crate) struct LocalBlocks {
    disk: Box<dyn BlockArchive>,
    pub has_archive: bool,
    /// Whether it stores whole blocks, or only their certificates.
    pub has_entries: bool,
    /// The blocks up to this height were read back from the archive, or have no entries here.
    archived_height: Height,
    /// The newest block that was read back.
    pub confirmed_height: Height,
    /// The newest block that may be neither on this disk nor in the archive, or 0.
    pub missing_height: Height,
    /// The first of some blocks that only peers have, and that the archiver is asked to store again.
    pub lost_height: Option<Height>,
    /// The ledger time of the oldest archived block that must not be deleted yet.
    retained_from_ms: Option<u64>,
    /// The ledger times of the last flushes, oldest first.
    flush_times_ms: [u64; MIN_RETAINED_FLUSHES],
}

impl LocalBlocks {
    pub fn new(disk: Box<dyn BlockArchive>, has_entries: bool) -> Self {
        let (archived_height, confirmed_height, missing_height, retained_from_ms, flush_times_ms) =
            Default::default();
        Self {
            disk,
            has_archive: false,
            has_entries,
            archived_height,
            confirmed_height,
            missing_height,
            lost_height: None,
            retained_from_ms,
            flush_times_ms,
        }
    }

    /// The first of `parts` is the certificate.
    pub fn append(&mut self, header: &BlockHeader, parts: &[&[u8]]) {
        self.disk.append(
            header.height,
            header.ledger_time_ms,
            if self.has_entries { parts } else { &parts[..1] },
        );
    }

    /// Advances the archived height over a new block of which it stores only the certificate.
    pub fn skip_entryless_block(&mut self, height: Height) {
        if self.has_archive && !self.has_entries && self.archived_height + 1 == height {
            self.archived_height = height;
        }
    }

    /// It can be above the height that the log yields.
    pub fn get_newest_height(&self) -> Height {
        self.disk.get_newest_height()
    }

    pub fn get_archived_height(&self) -> Height {
        self.archived_height
    }

    pub fn set_archived_height(&mut self, height: Height, retained_from_ms: Option<u64>) {
        (self.archived_height, self.retained_from_ms) = (height, retained_from_ms);
        self.confirmed_height = self.confirmed_height.min(height);
    }

    /// Notes that the disk may lack any block up to `height`.
    pub fn mark_unchecked(&mut self, height: Height) {
        self.missing_height = self.missing_height.max(height);
    }

    /// Returns whether a block that this validator should store may exist only on the disks of its peers.
    pub fn lacks_unarchived_blocks(&self) -> bool {
        self.has_entries && self.missing_height > Height(0)
    }

    /// Returns the archived height without the skipped blocks that the archive may lack.
    pub fn get_reported_height(&self) -> Height {
        if self.lacks_unarchived_blocks() { self.confirmed_height } else { self.archived_height }
    }

    pub fn get_disk_reader(&self) -> Arc<dyn BlockReader> {
        self.disk.get_reader()
    }

    /// Returns a time before which all blocks are archived.
    fn find_archived_time_ms(&self) -> u64 {
        let Some(height) = self.disk.find_next_height(self.archived_height) else { return u64::MAX };
        let header =
            self.disk.read(height).and_then(|bytes| BlockHeader::deserialize(&mut bytes.as_slice()).ok());
        header.map_or(0, |header| header.ledger_time_ms)
    }

    /// Returns the job that must precede the flush at `ledger_time_ms`. It makes all blocks durable, and deletes those
    /// that the archive has kept. Only without an archive do blocks expire after `retention_ms`. Those from
    /// `replay_time_ms` on stay, since a peer that starts from the checkpoint needs their certificates.
    pub fn prepare_flush(
        &mut self,
        ledger_time_ms: u64,
        retention_ms: u64,
        replay_time_ms: Option<u64>,
    ) -> Job<()> {
        let mut oldest_time_ms = ledger_time_ms.saturating_sub(retention_ms);
        if self.has_archive {
            let needed_from_ms = std::mem::replace(&mut self.flush_times_ms[0], ledger_time_ms)
                .min(ledger_time_ms.saturating_sub(MIN_RETENTION_MS));
            self.flush_times_ms.rotate_left(1);
            oldest_time_ms =
                needed_from_ms.min(self.retained_from_ms.unwrap_or_else(|| self.find_archived_time_ms()));
        }
        self.disk.prepare_sync(oldest_time_ms.min(replay_time_ms.unwrap_or(u64::MAX)))
    }
}
