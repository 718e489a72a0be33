//! The write-ahead log in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use mojave_types::storage::{Job, Log, LogPosition};

use super::Shared;
use super::reads::read_record;

/// The bytes that a record occupies besides its contents. Even an empty record needs a position of its own.
const RECORD_OVERHEAD_BYTES: u64 = 8;

#[derive(Clone, Default)]
pub(super) struct LogState {
    pub is_lost: bool,
    records: BTreeMap<u64, Arc<[u8]>>,
    end: u64,
    requested_end: u64,
    durable_end: u64,
}

impl LogState {
    pub fn new(is_lost: bool) -> Self {
        Self { is_lost, ..Self::default() }
    }

    pub fn has_pending_sync(&self) -> bool {
        self.requested_end > self.durable_end
    }

    pub fn complete_sync(&mut self) -> bool {
        let was_pending = self.has_pending_sync();
        self.durable_end = self.requested_end;
        self.is_lost &= self.durable_end == 0;
        was_pending
    }

    pub fn lose_unsynced(&mut self, kept_record_count: usize) {
        if let Some((&first_lost, _)) = self.records.range(self.durable_end..).nth(kept_record_count) {
            self.records.split_off(&first_lost);
            self.end = first_lost;
        }
        self.requested_end = self.end;
        self.complete_sync();
    }
}

pub struct MemoryLog(pub(super) Shared<LogState>);

impl Log for MemoryLog {
    fn append(&mut self, parts: &[&[u8]]) -> LogPosition {
        let record = parts.concat();
        let mut state = self.0.lock();
        let position = state.end;
        state.end += RECORD_OVERHEAD_BYTES + record.len() as u64;
        state.records.insert(position, record.into());
        LogPosition(position)
    }

    fn get_end(&self) -> LogPosition {
        LogPosition(self.0.lock().end)
    }

    fn request_sync(&mut self) {
        let mut state = self.0.lock();
        state.requested_end = state.end;
    }

    fn get_durable_end(&self) -> LogPosition {
        LogPosition(self.0.lock().durable_end)
    }

    fn read(&self, position: LogPosition) -> Option<Vec<u8>> {
        self.0.lock().records.get(&position.0).map(|record| read_record(record))
    }

    fn prepare_read(&self, position: LogPosition) -> Job<Option<Vec<u8>>> {
        let log = Self(self.0.share());
        Box::new(move || log.read(position))
    }

    fn replay(&self, visit: &mut dyn FnMut(LogPosition, &[u8])) {
        let records = self.0.lock().records.clone();
        for (position, record) in records {
            visit(LogPosition(position), &record);
        }
    }

    /// Deletes as early and as much as the contract allows, so that tests find a premature release.
    fn release_before(&mut self, position: LogPosition) {
        let mut state = self.0.lock();
        let first_kept = position.0.min(state.durable_end);
        state.records = state.records.split_off(&first_kept);
    }

    fn get_size_bytes(&self) -> u64 {
        let state = self.0.lock();
        state.records.first_key_value().map_or(0, |(start, _)| state.end - start)
    }
}
