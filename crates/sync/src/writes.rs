//! The blocking writes to a store: flushes, downloaded chunks and the installation of a snapshot.

use std::sync::Arc;

use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, StateReader, Watermarks, WriteClass};

use crate::checkpoint::{Checkpoint, FlushRecord, Label, Snapshot, decode_metadata, encode_metadata};
use crate::chunk::{ChunkRows, get_key_prefix};
use crate::download::Work;
use crate::{CheckpointId, RowStore, StateStore, find_first_key};

/// Local rows are in the last partition, which is never live.
const FLUSH_RECORD_KEY: &[u8] = b"\xff\xff\xff\xff\x00flush";
const MARKER_KEY: &[u8] = b"\xff\xff\xff\xff\x00marker";
/// Partitions from here on are not buckets.
const FIRST_INTERNAL_PARTITION: Partition = Partition(1 << 31);

/// `rows`, followed by one local row.
struct WithLocalRow {
    rows: Box<dyn ChangeSet>,
    key: &'static [u8],
    value: Option<Vec<u8>>,
    class: WriteClass,
}

impl ChangeSet for WithLocalRow {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        self.rows.visit_sorted(visit);
        visit(self.key, self.value.as_deref());
    }

    fn get_write_class(&self) -> WriteClass {
        self.class
    }
}

pub fn read_flush_record(store: &dyn StateReader) -> Option<Arc<FlushRecord>> {
    store.get(FLUSH_RECORD_KEY).map(|bytes| decode_metadata(&bytes))
}

/// Writes `rows` and `record` atomically.
pub fn ingest_with_record(store: &dyn RowStore, rows: Box<dyn ChangeSet>, record: &FlushRecord) {
    let is_exported = record.pinned_heights.contains(&record.scope.height);
    store.ingest(vec![Box::new(WithLocalRow {
        rows,
        key: FLUSH_RECORD_KEY,
        value: Some(encode_metadata(record)),
        class: if is_exported { WriteClass::Prompt } else { WriteClass::Deferrable },
    })]);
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
    store.allow_expiry(
        &record.scope.live_partitions,
        &Watermarks { watermark_ms: record.scope.watermark_ms, ..Watermarks::default() },
    );
    Snapshot { record, checkpoint }
}

/// Takes the chunks of the small buckets in `works` as one run, which saves several syncs per bucket.
pub fn take_small_buckets(works: &mut [Work]) -> Option<Box<dyn ChangeSet>> {
    let small_works = works.iter_mut().filter(|work| work.has_small_bucket());
    let chunks: Vec<_> = small_works.filter_map(|work| Some((work.subject, work.chunks.pop()?))).collect();
    if chunks.is_empty() {
        return None;
    }
    // The marker makes the table overlap the flushes, so that it does not take the range in the last level that a
    // large bucket between two small ones needs.
    Some(Box::new(WithLocalRow {
        rows: Box::new(ChunkRows(chunks)),
        key: MARKER_KEY,
        value: None,
        class: WriteClass::Prompt,
    }))
}

/// Ingests the chunks of `works`, which are in ascending order of subject.
pub fn ingest_chunks(store: &dyn RowStore, works: &mut [Work]) {
    let small_buckets = take_small_buckets(works);
    let mut runs: Vec<Box<dyn ChangeSet>> = Vec::new();
    for work in works {
        for bytes in std::mem::take(&mut work.chunks) {
            runs.push(Box::new(ChunkRows(vec![(work.subject, bytes)])));
        }
    }
    store.ingest(runs);
    if let Some(rows) = small_buckets {
        store.ingest(vec![rows]);
    }
}

/// Returns the indexes of the chunks that `store` lacks. A chunk is ingested atomically, so its first row tells.
pub fn list_missing_chunks(store: &dyn StateReader, work: &Work) -> Vec<u32> {
    let prefix = get_key_prefix(work.subject);
    let chunks = (0..).zip(&work.manifest.chunks);
    chunks
        .filter(|(_, chunk)| store.get(&[&prefix[..], &chunk.first_key].concat()).is_none())
        .map(|(index, _)| index)
        .collect()
}

/// Returns the partitions of moves that have rows in `store`.
pub fn list_move_partitions(store: &dyn StateReader) -> Vec<Partition> {
    let find_partition = |start: [u8; 4]| {
        let key = find_first_key(store, &start, &FIRST_INTERNAL_PARTITION.prefix())?;
        Some(Partition(u32::from_be_bytes(*key.first_chunk()?)))
    };
    let first = find_partition(Partition::for_move(Default::default()).prefix());
    std::iter::successors(first, |previous| find_partition(previous.end())).collect()
}
