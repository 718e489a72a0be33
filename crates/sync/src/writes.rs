//! The blocking writes of snapshots: a flush, and the preparation and installation of a replacement.

use std::sync::{Arc, OnceLock};

use mojave_crypto::hash_bulk;
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, StateReader, WriteClass};
use mojave_types::{Height, MoveId, encode};

use crate::checkpoint::{Checkpoint, Snapshot};
use crate::history::ChangeHistory;
use crate::metadata::{FlushRecord, Label, decode_flush_record, encode_metadata};
use crate::sections::{SectionSet, get_section};
use crate::store::{CheckpointId, RowStore, StateStore, find_first_key};

/// Local rows are in the last partition, which is never live.
pub const ROOT_PROOFS_KEY: &[u8] = b"\xff\xff\xff\xff\x00certified";
pub const FLUSH_RECORD_KEY: &[u8] = b"\xff\xff\xff\xff\x00flush";
pub const MARKER_KEY: &[u8] = b"\xff\xff\xff\xff\x00marker";
/// The height of the newest snapshot from which a replacement may have rows, big-endian.
const TARGET_HEIGHT_KEY: &[u8] = b"\xff\xff\xff\xff\x00target";
/// Partitions from here on are not buckets.
const FIRST_INTERNAL_PARTITION: Partition = Partition(1 << 31);

pub struct LocalRow(pub &'static [u8], pub Vec<u8>);

impl ChangeSet for LocalRow {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        visit(self.0, Some(&self.1));
    }
}

/// The rows of a flush, followed by its record, whose history they update.
struct FlushedRows {
    rows: Box<dyn ChangeSet>,
    proofs_row: Option<Vec<u8>>,
    record: FlushRecord,
    written_record: Arc<OnceLock<Arc<FlushRecord>>>,
}

impl ChangeSet for FlushedRows {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        let mut sections = Vec::new();
        self.rows.visit_sorted(&mut |key, value| {
            let section = get_section(key);
            if sections.last() != Some(&section) {
                sections.push(section);
            }
            visit(key, value);
        });
        let changed = SectionSet::find_covered(sections.into_iter().map(|section| section..section + 1), 1);
        let FlushRecord { scope, history, .. } = &mut self.record;
        history.record_changes(scope.height, &scope.live_partitions, &changed);
        self.proofs_row.iter().for_each(|row| visit(ROOT_PROOFS_KEY, Some(row)));
        visit(FLUSH_RECORD_KEY, Some(&encode_metadata(&self.record)));
        self.written_record.get_or_init(|| Arc::new(self.record.clone()));
    }

    fn get_write_class(&self) -> WriteClass {
        let is_exported = self.record.pinned_heights.contains(&self.record.scope.height);
        if is_exported { WriteClass::Prompt } else { WriteClass::Deferrable }
    }
}

pub fn read_flush_record(store: &dyn StateReader) -> Option<FlushRecord> {
    store.get(FLUSH_RECORD_KEY).map(|bytes| Arc::unwrap_or_clone(decode_flush_record(&bytes)))
}

/// Returns the history of `previous`, or that of genesis, which has those of `live_partitions` that no move created.
fn inherit_history(previous: Option<FlushRecord>, live_partitions: &[Partition]) -> ChangeHistory {
    let is_in_genesis =
        |partition: &Partition| *partition < Partition::for_move(MoveId(0)) || *partition == Partition::SHARD;
    match previous {
        Some(record) => record.history,
        None => ChangeHistory::new(live_partitions.iter().copied().filter(is_in_genesis), Height(0)),
    }
}

/// Writes `rows`, `proofs_row` and `record` atomically, and then the checkpoint. It fills in the history of `record`.
pub fn write_flush(
    store: &Arc<dyn StateStore>,
    rows: Box<dyn ChangeSet>,
    proofs_row: Option<Vec<u8>>,
    mut record: FlushRecord,
    id: CheckpointId,
) -> Snapshot {
    record.history = inherit_history(read_flush_record(&**store), &record.scope.live_partitions);
    let written_record = Arc::new(OnceLock::new());
    store.ingest(vec![Box::new(FlushedRows {
        rows,
        proofs_row,
        record,
        written_record: written_record.clone(),
    })]);
    finish_flush(store, written_record.get().expect("an ingestion visits its rows").clone(), None, id)
}

/// The steps after `record` became durable. A restart repeats them, and passes the checkpoint if it exists.
pub fn finish_flush(
    store: &Arc<dyn StateStore>,
    record: Arc<FlushRecord>,
    existing: Option<Arc<Checkpoint>>,
    id: CheckpointId,
) -> Snapshot {
    store.delete_partitions(&record.dropped_partitions);
    let checkpoint =
        existing.unwrap_or_else(|| Checkpoint::create(store, id, &Label::Snapshot(record.clone())));
    store.allow_expiry(&record.scope.live_partitions, &record.scope.watermarks);
    Snapshot { record, checkpoint }
}

/// Returns the copy of the store, which is at height `base` or later, that becomes the snapshot at `height`.
///
/// The copy of an earlier attempt is reused: what that attempt changed is among the sections that this one compares.
/// That does not hold for an attempt at a higher snapshot.
pub fn open_replacement(store: &dyn StateStore, base: Height, height: Height) -> Arc<dyn RowStore> {
    let (id, target) = (hash_bulk(&encode(&base)), height.0.to_be_bytes().to_vec());
    let previous_target = store.open_replacement(&id).get(TARGET_HEIGHT_KEY).unwrap_or_default();
    if previous_target > target {
        store.discard_replacement();
    }
    let replacement = store.open_replacement(&id);
    if previous_target != target {
        replacement.ingest(vec![Box::new(LocalRow(TARGET_HEIGHT_KEY, target))]);
    }
    replacement
}

/// Returns whether `store` has some rows of a snapshot that was never installed in it, and so is the state of no height.
pub fn is_unfinished_replacement(store: &dyn StateReader) -> bool {
    store.get(TARGET_HEIGHT_KEY).is_some_and(|target| {
        read_flush_record(store).is_none_or(|record| record.scope.height.0.to_be_bytes()[..] < target[..])
    })
}

/// Makes `replacement`, whose `changed` sections are complete, the store. It fills in the history and the dropped
/// partitions of `record`. Staged buckets stay, because their moves may still be in progress.
pub fn install_replacement(
    store: &Arc<dyn StateStore>,
    replacement: Arc<dyn RowStore>,
    changed: &SectionSet,
    mut record: FlushRecord,
    id: CheckpointId,
) -> Snapshot {
    let (previous, live_partitions) = (read_flush_record(&*replacement), &record.scope.live_partitions);
    let previously_live = previous.as_ref().map_or(&[][..], |record| &record.scope.live_partitions);
    let mut staged = list_move_partitions(&*replacement);
    staged.retain(|partition| previously_live.binary_search(partition).is_err());
    record.dropped_partitions =
        list_partitions(&*replacement, Partition(0), Partition::SHARD, live_partitions);
    record.dropped_partitions.retain(|partition| staged.binary_search(partition).is_err());
    record.history = inherit_history(previous, live_partitions);
    record.history.record_changes(record.scope.height, live_partitions, changed);
    replacement.ingest(vec![Box::new(LocalRow(FLUSH_RECORD_KEY, encode_metadata(&record)))]);
    drop(replacement);
    store.commit_replacement();
    finish_flush(store, Arc::new(record), None, id)
}

/// Returns the partitions in `start..end` that have rows in `store` and are not among `skipped`, which ascend.
fn list_partitions(
    store: &dyn StateReader,
    mut start: Partition,
    end: Partition,
    skipped: &[Partition],
) -> Vec<Partition> {
    let mut partitions = Vec::new();
    while let Some(key) = find_first_key(store, &start.prefix(), &end.prefix()) {
        let partition = Partition((get_section(&key) >> 8) as u32);
        partitions.extend(skipped.binary_search(&partition).is_err().then_some(partition));
        start = Partition(partition.0 + 1);
        while skipped.binary_search(&start).is_ok() {
            start.0 += 1;
        }
    }
    partitions
}

/// Returns the partitions of moves that have rows in `store`.
pub fn list_move_partitions(store: &dyn StateReader) -> Vec<Partition> {
    list_partitions(store, Partition::for_move(MoveId(0)), FIRST_INTERNAL_PARTITION, &[])
}
