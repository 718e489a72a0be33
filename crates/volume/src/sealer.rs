//! Writes the volume of a seal from the state store, in small steps that are spread over time.

use std::sync::Arc;

use mojave_types::storage::{FIRST_EXPIRING_TABLE, Partition, SharedReader, StateReader};
use mojave_types::volume::{SealTask, SharedVolumeStore, VolumeKey};
use mojave_types::{Height, Micros};

use crate::file::VolumeWriter;
use crate::inventory::StoredFile;
use crate::output::{JobResult, Outbox, Progress, SealCursor};

/// A step ends after this many records, about 1 MB, so that other jobs wait little for it.
const MAX_STEP_RECORDS: usize = 12_000;
/// Starting a scan costs about as much as reading this many records.
const SCAN_COST_RECORDS: usize = 500;
/// The time between the steps of an urgent seal, which then writes about 80 MB/s.
const URGENT_STEP_INTERVAL: Micros = 12_000;

/// Returns the key before all records of `partition` from `time_ms` on.
fn create_scan_key(partition: Partition, time_ms: u64) -> Vec<u8> {
    [&partition.prefix()[..], &[FIRST_EXPIRING_TABLE], &time_ms.to_be_bytes()[2..]].concat()
}

fn run_step(
    task: &SealTask,
    state: &dyn StateReader,
    store: &SharedVolumeStore,
    mut writer: Box<VolumeWriter>,
    mut cursor: SealCursor,
) -> Progress<SealCursor> {
    let mut record_count = 0;
    while let Some(source) = task.sources.get(cursor.source_index) {
        if record_count >= MAX_STEP_RECORDS {
            return Progress::Partial(writer, cursor);
        }
        let start =
            cursor.row_key.take().unwrap_or_else(|| create_scan_key(source.partition, source.start_ms));
        state.scan(&start, &create_scan_key(source.partition, task.end_ms), &mut |key, value| {
            if record_count >= MAX_STEP_RECORDS {
                cursor.row_key = Some(key.to_vec());
                return false;
            }
            record_count += 1;
            writer
                .append_row(VolumeKey::from_fields(source.bucket, &key[size_of::<Partition>() + 1..]), value);
            true
        });
        record_count += SCAN_COST_RECORDS;
        cursor.source_index += usize::from(cursor.row_key.is_none());
    }
    Progress::Committed(StoredFile::inspect(store, writer.commit()))
}

/// Writes the volume of `task` at once, from a `state` that has its records.
pub fn build_volume(task: &SealTask, state: &dyn StateReader, store: &SharedVolumeStore) {
    let mut progress = Progress::Partial(Box::new(VolumeWriter::new(&**store)), SealCursor::default());
    while let Progress::Partial(writer, cursor) = progress {
        progress = run_step(task, state, store, writer, cursor);
    }
}

struct Build {
    task: Arc<SealTask>,
    started_at: Micros,
    previous_step_at: Micros,
    /// The time and the input of the next step. It is `None` while a step runs.
    next_step: Option<(Micros, Option<Box<VolumeWriter>>, SealCursor)>,
}

pub(crate) struct Sealer {
    state: SharedReader,
    store: SharedVolumeStore,
    /// The time over which the steps of one volume are spread.
    duration: Micros,
    /// The newest seal, until its build starts.
    waiting: Option<Arc<SealTask>>,
    /// It continues after the seal has ended, since that is cheaper than a repair. Its records may then be deleted
    /// from the state store, in which case it ends with a root that no volume has.
    build: Option<Build>,
}

impl Sealer {
    pub fn new(state: SharedReader, store: SharedVolumeStore, duration: Micros) -> Self {
        Self { state, store, duration, waiting: None, build: None }
    }

    pub fn add_task(&mut self, task: Arc<SealTask>) {
        self.waiting = Some(task);
    }

    pub fn list_task_heights(&self) -> impl Iterator<Item = Height> {
        self.waiting.iter().chain(self.build.as_ref().map(|build| &build.task)).map(|task| task.height)
    }

    pub fn poll(&mut self, flushed_height: Height, is_urgent: bool, outbox: &mut Outbox, now: Micros) {
        if self.build.is_none()
            && let Some(task) = self.waiting.take_if(|task| task.height <= flushed_height)
        {
            let next_step = Some((now, None, SealCursor::default()));
            self.build = Some(Build { task, started_at: now, previous_step_at: now, next_step });
        }
        if is_urgent
            && let Some(Build { previous_step_at, next_step: Some((due_at, ..)), .. }) = &mut self.build
        {
            *due_at = previous_step_at.saturating_add(URGENT_STEP_INTERVAL).min(*due_at);
        }
        if let Some(build) = &mut self.build
            && let Some((_, writer, cursor)) = build.next_step.take_if(|(due_at, ..)| *due_at <= now)
        {
            build.previous_step_at = now;
            let (task, state, store) = (build.task.clone(), self.state.clone(), self.store.clone());
            outbox.run(move || {
                let writer = writer.unwrap_or_else(|| Box::new(VolumeWriter::new(&*store)));
                JobResult::Sealed(run_step(&task, &*state, &store, writer, cursor))
            });
        }
        outbox.schedule_poll(self.build.as_ref().and_then(|build| Some(build.next_step.as_ref()?.0)));
    }

    /// Returns the height of the seal and the file of its volume after the last step.
    pub fn handle_step(&mut self, progress: Progress<SealCursor>) -> Option<(Height, StoredFile)> {
        match progress {
            Progress::Committed(file) => Some((self.build.take()?.task.height, file)),
            Progress::Partial(writer, cursor) => {
                let build = self.build.as_mut()?;
                let elapsed = self.duration / build.task.sources.len() as u64 * cursor.source_index as u64;
                build.next_step = Some((build.started_at.saturating_add(elapsed), Some(writer), cursor));
                None
            }
        }
    }
}
