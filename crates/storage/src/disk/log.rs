//! The write-ahead log on disk.

use std::path::Path;
use std::sync::Arc;

use mojave_types::storage::{Job, Log, LogPosition};

use super::SyncDurations;
use super::directory::DirectoryLock;
use super::error::{OrStop, Result};
use super::records::{Profile, RecordSequence, has_ample_space};

const PROFILE: Profile = Profile {
    thread_name: "log-writer",
    segment_bytes: 8 << 20,
    max_spare_count: 48,
    has_room_for_spares: has_ample_space,
    prewrites_zeros: true,
    pads_syncs: true,
    rejects_damage: true,
};

pub struct DiskLog {
    records: RecordSequence,
    /// The lock on the data directory. It is released after `records` has stopped writing.
    _lock: Arc<DirectoryLock>,
}

impl DiskLog {
    pub(super) fn open(
        directory: &Path,
        lock: Arc<DirectoryLock>,
        on_durable: Box<dyn Fn() + Send + Sync>,
    ) -> Result<Self> {
        Ok(Self { records: RecordSequence::open(directory, &PROFILE, on_durable)?, _lock: lock })
    }

    /// Writes the files for the next `size_bytes` of records ahead of time.
    pub fn preallocate(&mut self, size_bytes: u64) -> Result<()> {
        self.records.preallocate(size_bytes)
    }

    /// Returns the histogram to which the log's thread adds each sync.
    pub fn get_sync_durations(&self) -> Arc<SyncDurations> {
        self.records.get_sync_durations()
    }
}

impl Log for DiskLog {
    fn append(&mut self, parts: &[&[u8]]) -> LogPosition {
        // A record holds at most one frame of a peer, which is a 64th of the limit.
        LogPosition(self.records.append(parts).or_stop())
    }

    fn get_end(&self) -> LogPosition {
        LogPosition(self.records.get_end())
    }

    fn request_sync(&mut self) {
        self.records.request_sync();
    }

    fn get_durable_end(&self) -> LogPosition {
        LogPosition(self.records.get_durable_end())
    }

    fn read(&self, position: LogPosition) -> Option<Vec<u8>> {
        self.records.locate(position.0)?.read().or_stop()
    }

    fn prepare_read(&self, position: LogPosition) -> Job<Option<Vec<u8>>> {
        let read = self.records.prepare_read(position.0);
        Box::new(|| read().or_stop())
    }

    fn replay(&self, visit: &mut dyn FnMut(LogPosition, &[u8])) {
        self.records.visit_records(&mut |position, record| visit(LogPosition(position), record)).or_stop();
    }

    fn release_before(&mut self, position: LogPosition) {
        self.records.release_before(position.0);
    }

    fn get_size_bytes(&self) -> u64 {
        self.records.get_end() - self.records.get_start()
    }
}
