//! An append-only sequence of records in segment files, written by a thread of its own.
//! The write-ahead log and the block archive are each one such sequence.

mod format;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzz_recovery;
mod reads;
mod recovery;
mod writer;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

pub use self::format::MAX_RECORD_BYTES;
use self::format::{PAGE_BYTES, SEGMENT_HEADER_BYTES, SPARE_EXTENSION, Salt};
pub use self::reads::RecordLocation;
pub use self::writer::has_ample_space;
use self::writer::{Buffer, OpenSegment, Shared, Writer};
use super::error::{Context, Result, StorageError};
use super::{SyncDurations, files};

/// Unsynced appends go to the writer in pieces of this size, so that a later sync has little left to do.
const WRITE_BEHIND_BYTES: usize = 256 << 10;
/// An append blocks while the disk is this far behind, because memory would otherwise have no bound.
const MAX_UNWRITTEN_BYTES: u64 = 256 << 20;

/// The file of [`RecordSequence::prepare_saved_sync`].
const DURABLE_END_NAME: &str = "durable-end";

pub struct Profile {
    pub thread_name: &'static str,
    /// A segment ends at the first write after this size.
    pub segment_bytes: u64,
    /// The most released segments that are kept for reuse.
    pub max_spare_count: usize,
    /// Takes a segment. If it returns false at a release, all spare files are deleted.
    pub has_room_for_spares: fn(&std::fs::File) -> bool,
    pub prewrites_zeros: bool,
    /// Whether a sync of more than a page ends at a page boundary, so that the next one does not write that page again.
    pub pads_syncs: bool,
    /// Whether opening verifies every record, or only finds the end of the last segment and skips its damaged records.
    pub rejects_damage: bool,
}

impl Profile {
    /// Returns the segment of a buffer at `position`, if the previous buffer is in the one at `segment_start`.
    fn choose_segment_start(&self, segment_start: u64, position: u64) -> u64 {
        if position - segment_start >= self.segment_bytes { position } else { segment_start }
    }
}

pub struct RecordSequence {
    directory: PathBuf,
    profile: &'static Profile,
    salt: Salt,
    shared: Arc<Shared>,
    /// The records that the writer does not have yet.
    pending: Buffer,
    /// The start of the segment that will hold `pending`.
    pending_segment_start: u64,
    requested_end: u64,
    writer: Option<JoinHandle<()>>,
}

impl RecordSequence {
    /// Creates an empty sequence in a new directory.
    pub fn create(directory: &Path) -> Result<()> {
        files::create_directory(directory)?;
        writer::create_segment(directory, 0, Salt(rand::random()), None).map(drop)
    }

    /// The writer calls `on_durable` after each sync.
    pub fn open(
        directory: &Path,
        profile: &'static Profile,
        on_durable: Box<dyn Fn() + Send + Sync>,
    ) -> Result<Self> {
        let recovery::Recovered { salt, segment_starts, end, last_file } =
            recovery::recover(directory, profile)?;
        let start = *segment_starts.last().expect("recovery returns at least one segment");
        let shared = Arc::new(Shared::new(segment_starts, end));
        let writer = Writer {
            shared: shared.clone(),
            directory: directory.to_owned(),
            profile,
            salt,
            segment: OpenSegment { file: last_file, start, file_bytes: SEGMENT_HEADER_BYTES + end - start },
            written_end: end,
            mean_append_bytes: 0,
            on_durable,
        };
        let writer = thread::Builder::new()
            .name(profile.thread_name.to_owned())
            .spawn(|| writer.run())
            .context("start the writer of", directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            profile,
            salt,
            shared,
            pending: Buffer { start: end, bytes: Vec::new() },
            pending_segment_start: profile.choose_segment_start(start, end),
            requested_end: end,
            writer: Some(writer),
        })
    }

    /// Writes spare segments for the next `size_bytes` of records, whose syncs then need no metadata write.
    pub fn preallocate(&mut self, size_bytes: u64) -> Result<()> {
        for index in 0..size_bytes.div_ceil(self.profile.segment_bytes) {
            let path = self.directory.join(format!("preallocated-{index}.{SPARE_EXTENSION}"));
            writer::create_spare(&path, self.profile.segment_bytes)?;
            self.shared.lock().spare_paths.push(path);
        }
        Ok(())
    }

    pub fn get_sync_durations(&self) -> Arc<SyncDurations> {
        self.shared.sync_durations.clone()
    }

    pub fn get_start(&self) -> u64 {
        self.shared.lock().segment_starts[0]
    }

    pub fn get_end(&self) -> u64 {
        self.pending.get_end()
    }

    pub fn get_durable_end(&self) -> u64 {
        self.shared.get_durable_end()
    }

    pub fn list_segment_starts(&self) -> Vec<u64> {
        self.shared.lock().segment_starts.iter().copied().collect()
    }

    /// Returns the position of the record. It fails only if the record is too large, and then changes nothing.
    pub fn append(&mut self, parts: &[&[u8]]) -> Result<u64> {
        let size_bytes = parts.iter().map(|part| part.len()).sum();
        if size_bytes > MAX_RECORD_BYTES {
            let path = self.directory.clone();
            return Err(StorageError::OversizedRecord { path, size_bytes, max_bytes: MAX_RECORD_BYTES });
        }
        let position = self.get_end();
        self.salt.encode_record(position, self.get_durable_end(), parts, &mut self.pending.bytes);
        if self.pending.bytes.len() >= WRITE_BEHIND_BYTES {
            self.submit_pending();
        }
        Ok(position)
    }

    pub fn request_sync(&mut self) {
        if self.requested_end < self.get_end() {
            // With smaller syncs, the log would consist mostly of padding.
            if self.profile.pads_syncs && self.pending.bytes.len() as u64 > PAGE_BYTES {
                let (position, durable_end) = (self.get_end(), self.get_durable_end());
                self.salt.encode_padding(
                    self.pending_segment_start,
                    position,
                    durable_end,
                    &mut self.pending.bytes,
                );
            }
            self.requested_end = self.get_end();
            self.submit_pending();
        }
    }

    /// Requests a sync, and returns a function that blocks until it is complete.
    pub fn prepare_sync(&mut self) -> impl FnOnce() + Send + use<> {
        self.request_sync();
        let (shared, end) = (self.shared.clone(), self.get_end());
        move || drop(shared.wait_until(|_| shared.get_durable_end() >= end))
    }

    /// Like [`Self::prepare_sync`], and the function also saves the durable end in a file. Without that, recovery takes
    /// damage to the last sync for a torn write, and truncates the valid records after it.
    pub fn prepare_saved_sync(&mut self) -> impl FnOnce() -> Result<()> + Send + use<> {
        let (path, end) = (self.directory.join(DURABLE_END_NAME), self.get_end());
        let wait_for_sync = self.prepare_sync();
        move || {
            wait_for_sync();
            files::write_value(&path, &end)
        }
    }

    /// Passes all appended records to the writer, after whose write they survive the end of the process.
    pub fn submit_pending(&mut self) {
        let next_buffer = Buffer { start: self.get_end(), bytes: Vec::with_capacity(WRITE_BEHIND_BYTES / 2) };
        let buffer = std::mem::replace(&mut self.pending, next_buffer);
        self.pending_segment_start =
            self.profile.choose_segment_start(self.pending_segment_start, self.pending.start);
        let mut state = self.shared.wait_until(|state| {
            state.unwritten.front().is_none_or(|oldest| buffer.start - oldest.start < MAX_UNWRITTEN_BYTES)
        });
        if !buffer.bytes.is_empty() {
            state.unwritten.push_back(Arc::new(buffer));
        }
        state.requested_end = self.requested_end;
        drop(state);
        self.shared.has_work.notify_one();
    }

    /// Visits every retained record in order.
    pub fn visit_records(&self, visit: &mut dyn FnMut(u64, &[u8])) -> Result<()> {
        let state = self.shared.lock();
        let (starts, buffers) = (state.segment_starts.clone(), state.unwritten.clone());
        drop(state);
        let written_end = buffers.front().map_or(self.pending.start, |buffer| buffer.start);
        for (index, &start) in starts.iter().enumerate().filter(|(_, start)| **start < written_end) {
            let end = starts.get(index + 1).map_or(written_end, |next_start| written_end.min(*next_start));
            recovery::visit_segment(&self.directory, self.salt, start, end, visit)?;
        }
        for buffer in buffers.iter().map(Arc::as_ref).chain([&self.pending]) {
            self.salt.visit_records(buffer.start, &buffer.bytes, visit);
        }
        Ok(())
    }

    /// Lets the writer delete or recycle the segments that end at or before `position`.
    pub fn release_before(&mut self, position: u64) {
        let mut state = self.shared.lock();
        let count = state.segment_starts.iter().skip(1).take_while(|start| **start <= position).count();
        if count > 0 {
            let released_starts: Vec<u64> = state.segment_starts.drain(..count).collect();
            state.released_starts.extend(released_starts);
            self.shared.has_work.notify_one();
        }
    }
}

impl Drop for RecordSequence {
    /// Completes the requested syncs. Other records may be lost, as in a crash.
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.shared.has_work.notify_one();
        if let Some(writer) = self.writer.take() {
            // The writer stops the process on an error, and has already reported a panic.
            let _ = writer.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_on_a_filling_disk_leaves_no_spare_file() {
        const PROFILE: Profile = Profile {
            thread_name: "writer",
            segment_bytes: 1000,
            max_spare_count: 48,
            has_room_for_spares: |_| false,
            prewrites_zeros: false,
            pads_syncs: false,
            rejects_damage: true,
        };
        let directory = tempfile::tempdir().unwrap();
        RecordSequence::create(directory.path()).unwrap();
        let mut records = RecordSequence::open(directory.path(), &PROFILE, Box::new(|| {})).unwrap();
        records.preallocate(20_000).unwrap();
        for _ in 0..10 {
            records.append(&[&[0; 1000]]).unwrap();
            records.prepare_sync()();
        }
        records.release_before(records.get_end());
        drop(records);
        assert_eq!(files::list_names(directory.path()).unwrap().len(), 1);
    }
}
