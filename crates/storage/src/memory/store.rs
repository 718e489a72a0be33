//! The state store in memory. Every write is durable at once, as on disk.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_sync::{CheckpointId, RowStore, StateStore};
use mojave_types::storage::{ChangeSet, Partition, SharedReader, StateReader, Watermarks, get_row_time_ms};

use super::Shared;
use super::reads::count_store_read;

/// Copied on write, so checkpoints and scans share it.
pub(super) type Rows = Arc<BTreeMap<Arc<[u8]>, Arc<[u8]>>>;

pub(super) fn apply_runs(rows: &mut Rows, runs: Vec<Box<dyn ChangeSet>>) {
    runs.into_iter().for_each(|mut run| apply_run(rows, run.as_mut()));
}

fn apply_run(rows: &mut Rows, run: &mut dyn ChangeSet) {
    let rows = Arc::make_mut(rows);
    let mut previous_key = Vec::new();
    run.visit_sorted(&mut |key, value| {
        assert!(key > &previous_key[..], "key {key:02x?} is not above the previous key {previous_key:02x?}");
        key.clone_into(&mut previous_key);
        match value {
            Some(value) => rows.insert(key.into(), value.into()),
            None => rows.remove(key),
        };
    });
}

#[derive(Clone)]
pub(super) struct StoreState {
    rows: Rows,
    checkpoints: BTreeMap<CheckpointId, (Vec<u8>, Rows)>,
    replacement: Option<(Digest, Rows)>,
}

impl StoreState {
    pub fn new(rows: Rows) -> Self {
        Self { rows, checkpoints: BTreeMap::new(), replacement: None }
    }
}

struct FrozenRows(Rows);

impl StateReader for FrozenRows {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        count_store_read(0);
        self.0.get(key).map(|value| value.to_vec())
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        let mut row_count = 0;
        for (key, value) in self.0.range::<[u8], _>((Bound::Included(start), Bound::Unbounded)) {
            row_count += 1;
            if &key[..] >= end || !visit(key, value) {
                break;
            }
        }
        count_store_read(row_count);
    }
}

pub struct MemoryStore(pub(super) Shared<StoreState>);

impl MemoryStore {
    fn freeze_rows(&self) -> FrozenRows {
        FrozenRows(self.0.lock().rows.clone())
    }

    fn insert_checkpoint(&self, id: CheckpointId, label: &[u8], rows: Rows) {
        let previous = self.0.lock().checkpoints.insert(id, (label.to_vec(), rows));
        assert!(previous.is_none(), "checkpoint {} already exists", id.0);
    }

    fn delete_rows(&self, is_deleted: impl Fn(&[u8]) -> bool) {
        let rows = &mut self.0.lock().rows;
        if rows.keys().any(|key| is_deleted(key)) {
            Arc::make_mut(rows).retain(|key, _| !is_deleted(key));
        }
    }
}

impl StateReader for MemoryStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.freeze_rows().get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.freeze_rows().scan(start, end, visit);
    }
}

impl RowStore for MemoryStore {
    fn ingest(&self, runs: Vec<Box<dyn ChangeSet>>) {
        let mut rows = self.freeze_rows().0;
        apply_runs(&mut rows, runs);
        self.0.lock().rows = rows;
    }
}

impl StateStore for MemoryStore {
    fn delete_partitions(&self, partitions: &[Partition]) {
        self.delete_rows(|key| partitions.iter().any(|partition| key.starts_with(&partition.prefix())));
    }

    /// Deletes about half of the expired rows, because compaction on disk deletes an arbitrary subset.
    fn allow_expiry(&self, live_partitions: &[Partition], watermarks: &Watermarks) {
        self.delete_rows(|key| {
            (get_row_time_ms(key).zip(watermarks.find_passed_watermark_ms(key)))
                .is_some_and(|(time_ms, watermark_ms)| (time_ms ^ watermark_ms) & 1 == 0)
                && crate::is_in_partitions(key, live_partitions)
        });
    }

    fn set_flush_urgency(&self, _is_urgent: bool) {}

    fn create_checkpoint(&self, id: CheckpointId, label: &[u8]) {
        self.insert_checkpoint(id, label, self.freeze_rows().0);
    }

    fn ingest_with_checkpoint(&self, mut rows: Box<dyn ChangeSet>, id: CheckpointId, label: &[u8]) {
        let mut saved_rows = Rows::default();
        apply_run(&mut saved_rows, rows.as_mut());
        self.ingest(vec![rows]);
        self.insert_checkpoint(id, label, saved_rows);
    }

    fn list_checkpoints(&self) -> Vec<(CheckpointId, Vec<u8>)> {
        self.0.lock().checkpoints.iter().map(|(id, (label, _))| (*id, label.clone())).collect()
    }

    fn open_checkpoint(&self, id: CheckpointId) -> Option<SharedReader> {
        Some(Arc::new(FrozenRows(self.0.lock().checkpoints.get(&id)?.1.clone())))
    }

    fn delete_checkpoint(&self, id: CheckpointId) {
        self.0.lock().checkpoints.remove(&id);
    }

    fn open_replacement(&self, id: &Digest) -> Arc<dyn RowStore> {
        let StoreState { rows, replacement, .. } = &mut *self.0.lock();
        replacement.take_if(|(previous_id, _)| previous_id != id);
        replacement.get_or_insert((*id, rows.clone()));
        Arc::new(Replacement(self.0.share()))
    }

    fn commit_replacement(&self) {
        let mut state = self.0.lock();
        state.rows = state.replacement.take().expect(NOT_OPEN).1;
    }

    fn discard_replacement(&self) {
        self.0.lock().replacement = None;
    }
}

const NOT_OPEN: &str = "the replacement must be open";

struct Replacement(Shared<StoreState>);

impl Replacement {
    fn freeze_rows(&self) -> FrozenRows {
        FrozenRows(self.0.lock().replacement.as_ref().expect(NOT_OPEN).1.clone())
    }
}

impl StateReader for Replacement {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.freeze_rows().get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.freeze_rows().scan(start, end, visit);
    }
}

impl RowStore for Replacement {
    fn ingest(&self, runs: Vec<Box<dyn ChangeSet>>) {
        let mut rows = self.freeze_rows().0;
        apply_runs(&mut rows, runs);
        self.0.lock().replacement.as_mut().expect(NOT_OPEN).1 = rows;
    }
}
