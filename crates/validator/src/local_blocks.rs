//! The certified blocks that this validator stores itself.
//!
//! Each is written at once, because the log can recompute a block but not its certificate. With an archive, a block
//! stays until it has been read back from there twice.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::BorshDeserialize;
use mojave_types::storage::{BlockArchive, BlockReader, Job};
use mojave_types::{BlockHeader, Height, Micros};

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
    flushes: RecentFlushes,
}

/// The local time and the ledger time of each, oldest first. Only the first is older than the minimum retention.
#[derive(Default)]
struct RecentFlushes(VecDeque<(Micros, u64)>);

impl RecentFlushes {
    /// Returns the ledger time from which blocks must stay. The local time counts too, since ledger time may stand still.
    fn add_flush(&mut self, ledger_time_ms: u64, now: Micros) -> u64 {
        let is_expired = |(time, _): &(Micros, u64)| time.abs_diff(now) >= MIN_RETENTION_MS * 1000;
        while self.0.len() > MIN_RETAINED_FLUSHES && is_expired(&self.0[1]) {
            self.0.pop_front();
        }
        let expired_time_ms = self.0.front().filter(|flush| is_expired(flush)).map_or(0, |flush| flush.1);
        let counted_time_ms = self.0.iter().nth_back(MIN_RETAINED_FLUSHES - 1).map_or(0, |flush| flush.1);
        self.0.push_back((now, ledger_time_ms));
        counted_time_ms.min(expired_time_ms.max(ledger_time_ms.saturating_sub(MIN_RETENTION_MS)))
    }
}

impl LocalBlocks {
    pub fn new(disk: Box<dyn BlockArchive>, has_entries: bool) -> Self {
        let (archived_height, confirmed_height, missing_height, retained_from_ms, flushes) =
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
            flushes,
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
        now: Micros,
    ) -> Job<()> {
        let mut oldest_time_ms = ledger_time_ms.saturating_sub(retention_ms);
        if self.has_archive {
            let needed_from_ms = self.flushes.add_flush(ledger_time_ms, now);
            oldest_time_ms =
                needed_from_ms.min(self.retained_from_ms.unwrap_or_else(|| self.find_archived_time_ms()));
        }
        self.disk.prepare_sync(oldest_time_ms.min(replay_time_ms.unwrap_or(u64::MAX)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_stay_for_a_minute_and_four_flushes_even_if_ledger_time_gains_only_milliseconds() {
        const START_MS: u64 = 1_000_000;
        for (interval_s, step_ms, retained_count) in
            [(5, 5000, 12), (5, 1, 12), (100, 100_000, 4), (100, 1, 4)]
        {
            let mut flushes = RecentFlushes::default();
            let add_flush =
                |index: u64| flushes.add_flush(START_MS + index * step_ms, index * interval_s * 1_000_000);
            let times_ms = Vec::from_iter((0..=30).map(add_flush));
            assert_eq!((times_ms[3], times_ms[30]), (0, START_MS + (30 - retained_count) * step_ms));
        }
    }
}
