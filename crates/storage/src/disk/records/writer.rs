//! The thread that writes, syncs, creates and recycles segments. It sleeps while there is no work.

use std::collections::VecDeque;
use std::fs::{File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Instant;

use super::format::{MAGIC, SEGMENT_HEADER_BYTES, SPARE_EXTENSION, Salt, SegmentHeader, get_segment_path};
use super::{Profile, WRITE_BEHIND_BYTES};
use crate::disk::error::{Context, OrStop, Result, UNPOISONED};
use crate::disk::{SyncDurations, files, system};

/// A sync that grows a file must also write its metadata, so a small append adds these zeros for later ones.
static ZEROS: [u8; 256 << 10] = [0; 256 << 10];
/// Above this size, the zeros would cost more bandwidth than the metadata write of 4 KiB that they save.
const MAX_PREWRITING_APPEND_BYTES: usize = 4 << 10;
const AMPLE_BYTES: u64 = 16 << 30;

/// Whole records, from position `start`.
pub struct Buffer {
    pub start: u64,
    pub bytes: Vec<u8>,
}

impl Buffer {
    pub fn get_end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
}

#[derive(Default)]
pub struct State {
    /// A buffer stays here until it is readable from its segment.
    pub unwritten: VecDeque<Arc<Buffer>>,
    pub requested_end: u64,
    pub segment_starts: VecDeque<u64>,
    /// Segments that are no longer read, oldest first.
    pub released_starts: VecDeque<u64>,
    /// Written files that wait to become segments.
    pub spare_paths: Vec<PathBuf>,
    pub is_closed: bool,
    /// The number of threads in [`Shared::wait_until`].
    waiter_count: usize,
}

pub struct Shared {
    state: Mutex<State>,
    durable_end: AtomicU64,
    pub has_work: Condvar,
    has_progress: Condvar,
    pub sync_durations: Arc<SyncDurations>,
}

impl Shared {
    pub fn new(segment_starts: Vec<u64>, end: u64) -> Self {
        Self {
            state: Mutex::new(State { segment_starts: segment_starts.into(), ..State::default() }),
            durable_end: AtomicU64::new(end),
            has_work: Condvar::new(),
            has_progress: Condvar::new(),
            sync_durations: Arc::default(),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(UNPOISONED)
    }

    pub fn get_durable_end(&self) -> u64 {
        self.durable_end.load(Ordering::Acquire)
    }

    /// Locks the state once `is_done` holds. The writer signals after each write and each sync.
    pub fn wait_until(&self, is_done: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let mut state = self.lock();
        state.waiter_count += 1;
        state = self.has_progress.wait_while(state, |state| !is_done(state)).expect(UNPOISONED);
        state.waiter_count -= 1;
        state
    }

    fn signal_progress(&self, state: MutexGuard<'_, State>) {
        if state.waiter_count > 0 {
            self.has_progress.notify_all();
        }
    }
}

/// The segment that receives appends.
pub struct OpenSegment {
    pub file: File,
    pub start: u64,
    pub file_bytes: u64,
}

/// Durably creates the segment at `start`, from the file `spare_path` if there is one. Its header is durable
/// before it has its name.
pub fn create_segment(
    directory: &Path,
    start: u64,
    salt: Salt,
    spare_path: Option<PathBuf>,
) -> Result<OpenSegment> {
    let final_path = get_segment_path(directory, start);
    let path = spare_path.unwrap_or_else(|| final_path.with_extension(SPARE_EXTENSION));
    let file =
        OpenOptions::new().write(true).create(true).truncate(false).open(&path).context("create", &path)?;
    let header = files::seal_value(&SegmentHeader { magic: MAGIC, start, salt });
    file.write_all_at(&header, 0).and_then(|()| file.sync_data()).context("write", &path)?;
    let file_bytes = file.metadata().context("inspect", &path)?.len();
    files::rename_durably(&path, &final_path)?;
    Ok(OpenSegment { file, start, file_bytes })
}

/// Durably creates a spare file of at least `size_bytes` zeros.
pub fn create_spare(path: &Path, size_bytes: u64) -> Result<()> {
    let file = File::create(path).context("create", path)?;
    let mut offsets = (0..size_bytes).step_by(ZEROS.len());
    offsets
        .try_for_each(|offset| file.write_all_at(&ZEROS, offset))
        .and_then(|()| file.sync_data())
        .context("write", path)
}

/// Returns whether the file system of `file` has a third or `AMPLE_BYTES` free, where spare files cause no disk pressure.
pub fn has_ample_space(file: &File) -> bool {
    rustix::fs::fstatvfs(file).is_ok_and(|space| {
        space.f_bavail >= space.f_blocks / 3 || space.f_bavail.saturating_mul(space.f_frsize) >= AMPLE_BYTES
    })
}

pub struct Writer {
    pub shared: Arc<Shared>,
    pub directory: PathBuf,
    pub profile: &'static Profile,
    pub salt: Salt,
    pub segment: OpenSegment,
    pub written_end: u64,
    pub mean_append_bytes: usize,
    pub on_durable: Box<dyn Fn() + Send + Sync>,
}

impl Writer {
    pub fn run(mut self) {
        system::request_short_time_slice();
        let shared = self.shared.clone();
        let mut state = shared.lock();
        loop {
            let is_sync_requested = state.requested_end > shared.get_durable_end();
            if is_sync_requested || !state.unwritten.is_empty() {
                let buffers: Vec<_> = state.unwritten.iter().cloned().collect();
                drop(state);
                self.write_buffers(&buffers).or_stop();
            } else if let Some(start) = state.released_starts.pop_front() {
                drop(state);
                self.retire_segment(start).or_stop();
            } else if state.is_closed {
                return;
            } else {
                state = shared.has_work.wait(state).expect(UNPOISONED);
                continue;
            }
            state = shared.lock();
        }
    }

    /// Writes `buffers`, and syncs them together if a sync is requested.
    fn write_buffers(&mut self, buffers: &[Arc<Buffer>]) -> Result<()> {
        for buffer in buffers {
            if self.profile.choose_segment_start(self.segment.start, buffer.start) != self.segment.start {
                self.start_segment()?;
            }
            self.write_bytes(&buffer.bytes)?;
        }
        let mut state = self.shared.lock();
        state.unwritten.drain(..buffers.len());
        let is_sync_requested = state.requested_end > self.shared.get_durable_end();
        // A saturated writer is never idle, so it must also retire segments here.
        let overdue_start =
            (!state.unwritten.is_empty()).then(|| state.released_starts.pop_front()).flatten();
        self.shared.signal_progress(state);
        if is_sync_requested {
            self.sync_segment()?;
        } else if buffers.iter().any(|buffer| buffer.bytes.len() >= WRITE_BEHIND_BYTES) {
            system::start_writeback(&self.segment.file);
        }
        overdue_start.map_or(Ok(()), |start| self.retire_segment(start))
    }

    /// Like [`Context::context`] for the open segment, but builds the path only on an error.
    fn check_result(&self, action: &'static str, result: std::io::Result<()>) -> Result<()> {
        result.or_else(|error| {
            Err(error).context(action, &get_segment_path(&self.directory, self.segment.start))
        })
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let offset = SEGMENT_HEADER_BYTES + self.written_end - self.segment.start;
        self.check_result("write", self.segment.file.write_all_at(bytes, offset))?;
        self.written_end += bytes.len() as u64;
        self.mean_append_bytes = (15 * self.mean_append_bytes + bytes.len()) / 16;
        let end_offset = offset + bytes.len() as u64;
        if end_offset > self.segment.file_bytes {
            self.segment.file_bytes = end_offset;
            if self.profile.prewrites_zeros && self.mean_append_bytes <= MAX_PREWRITING_APPEND_BYTES {
                self.check_result("write", self.segment.file.write_all_at(&ZEROS, end_offset))?;
                self.segment.file_bytes += ZEROS.len() as u64;
            }
        }
        Ok(())
    }

    fn sync_segment(&self) -> Result<()> {
        let started_at = Instant::now();
        self.check_result("sync", self.segment.file.sync_data())?;
        self.shared.sync_durations.record_sync(started_at.elapsed());
        self.shared.durable_end.store(self.written_end, Ordering::Release);
        (self.on_durable)();
        self.shared.signal_progress(self.shared.lock());
        Ok(())
    }

    fn start_segment(&mut self) -> Result<()> {
        if self.shared.get_durable_end() < self.written_end {
            self.sync_segment()?;
        }
        // A writer that has fallen behind must not create a file while a released one waits.
        let released_start = self.shared.lock().released_starts.pop_front();
        released_start.map_or(Ok(()), |start| self.retire_segment(start))?;
        let spare_path = self.shared.lock().spare_paths.pop();
        self.segment = create_segment(&self.directory, self.written_end, self.salt, spare_path)?;
        self.shared.lock().segment_starts.push_back(self.written_end);
        Ok(())
    }

    /// Durable one at a time, because a gap between segments means damage.
    fn retire_segment(&mut self, start: u64) -> Result<()> {
        let path = get_segment_path(&self.directory, start);
        if !(self.profile.has_room_for_spares)(&self.segment.file) {
            let spare_paths = std::mem::take(&mut self.shared.lock().spare_paths);
            spare_paths.iter().try_for_each(|path| files::remove_path(path))?;
        } else if self.shared.lock().spare_paths.len() < self.profile.max_spare_count {
            let spare_path = path.with_extension(SPARE_EXTENSION);
            files::rename_durably(&path, &spare_path)?;
            self.shared.lock().spare_paths.push(spare_path);
            return Ok(());
        }
        files::remove_path(&path)?;
        files::sync_directory(&self.directory)
    }
}
