//! Queues flushes, delays that of a backup exporter, and ends the store's pauses while something waits for a flush.

use std::sync::Arc;

use mojave_types::storage::{Job, LogPosition, StateChanges, Watermarks};
use mojave_types::{Certificate, Height, MAX_STAGGERED_EXPORT_COUNT, Micros};

use crate::config::Config;
use crate::export_order::compute_flush_delay;
use crate::message::SnapshotScope;
use crate::metadata::FlushRecord;
use crate::output::{JobQueue, JobResult, Outbox};
use crate::store::{CheckpointId, StateStore};
use crate::writes;

pub struct FlushRequest {
    pub changes: StateChanges,
    pub certificate: Certificate,
    /// The state of consensus after the block.
    pub position: Vec<u8>,
    pub replay_from: LogPosition,
    /// The heights of the Export tasks at the block.
    pub pinned_heights: Vec<Height>,
    /// It runs first, on the same thread.
    pub before_flush: Job<()>,
}

struct DelayedFlush {
    start_at: Micros,
    is_exported: bool,
    job: Job<JobResult>,
}

pub struct Flusher {
    config: Arc<Config>,
    store: Arc<dyn StateStore>,
    /// The height of the store once the queued jobs and the delayed one have run.
    submitted_height: Height,
    /// The height of the store once the queued jobs have run.
    queued_height: Height,
    /// Flushes do not pause until the store has this height.
    urgent_height: Option<Height>,
    pending_count: usize,
    /// The newest flush, while this validator waits for its turn to export.
    delayed: Option<DelayedFlush>,
}

impl Flusher {
    pub fn new(config: Arc<Config>, store: Arc<dyn StateStore>, height: Height) -> Self {
        let (submitted_height, queued_height) = (height, height);
        Self {
            config,
            store,
            submitted_height,
            queued_height,
            urgent_height: None,
            pending_count: 0,
            delayed: None,
        }
    }

    pub fn count_pending(&self) -> usize {
        self.pending_count
    }

    pub fn get_queued_height(&self) -> Height {
        self.queued_height
    }

    pub fn submit_flush(
        &mut self,
        request: FlushRequest,
        proofs_row: Option<Vec<u8>>,
        id: CheckpointId,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let FlushRequest { changes, certificate, position, replay_from, pinned_heights, before_flush } =
            request;
        let StateChanges {
            height,
            rows,
            live_partitions,
            dropped_partitions,
            watermark_ms,
            record_watermarks_ms,
        } = changes;
        if height <= self.submitted_height {
            return;
        }
        // Their pauses must not make flushes fall behind.
        self.expedite_flushes(outbox);
        self.submitted_height = height;
        self.pending_count += 1;
        let export_count = pinned_heights.iter().filter(|pinned_height| **pinned_height == height).count();
        let is_exported = export_count > 0;
        let backup_delay = if (1..=MAX_STAGGERED_EXPORT_COUNT).contains(&export_count) {
            self.config.get_backup_export_delay()
        } else {
            0
        };
        let (size, eligible) = (self.config.network.committee_size, certificate.header.eligible);
        let start_at =
            now.saturating_add(compute_flush_delay(size, self.config.id.index, eligible, backup_delay));
        let record = FlushRecord {
            scope: SnapshotScope {
                height,
                live_partitions,
                watermarks: Arc::new(Watermarks { watermark_ms, record_watermarks_ms }),
            },
            certificate,
            replay_from: replay_from.0,
            pinned_heights,
            dropped_partitions,
            position,
            history: Default::default(),
        };
        let store = self.store.clone();
        let job = Box::new(move || {
            before_flush();
            JobResult::Flushed(writes::write_flush(&store, rows, proofs_row, record, id))
        });
        self.delayed = Some(DelayedFlush { start_at, is_exported, job });
        self.poll(now, outbox);
    }

    /// Queues `job`, which replaces the store by the snapshot at `height`, after every flush. Later flushes of the old
    /// executor are ignored.
    pub fn submit_installation(&mut self, height: Height, job: Job<JobResult>, outbox: &mut Outbox) {
        self.expedite_flushes(outbox);
        (self.submitted_height, self.queued_height) = (height, height);
        outbox.run(JobQueue::Flush, job);
    }

    pub fn poll(&mut self, now: Micros, outbox: &mut Outbox) {
        if self.delayed.as_ref().is_some_and(|flush| outbox.poll_timer(flush.start_at, now)) {
            self.start_delayed_flush(outbox);
        }
    }

    pub fn start_delayed_flush(&mut self, outbox: &mut Outbox) {
        let Some(flush) = self.delayed.take() else { return };
        self.queued_height = self.submitted_height;
        outbox.run(JobQueue::Flush, flush.job);
        if flush.is_exported {
            self.expedite_flushes(outbox);
        }
    }

    /// Makes the submitted flushes finish without delay or pause.
    pub fn expedite_flushes(&mut self, outbox: &mut Outbox) {
        self.start_delayed_flush(outbox);
        if self.pending_count > 0 {
            self.urgent_height = Some(self.submitted_height);
            self.store.set_flush_urgency(true);
        }
    }

    pub fn handle_flushed(&mut self, height: Height) {
        self.pending_count -= 1;
        if self.urgent_height.take_if(|urgent_height| *urgent_height <= height).is_some() {
            self.store.set_flush_urgency(false);
        }
    }
}
