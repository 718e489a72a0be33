//! Scans and reads by key over a store that keeps its deleted rows, as RocksDB does until a compaction.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use mojave_types::storage::{Partition, StateReader};
use mojave_types::{AccountId, BUCKET_COUNT, BucketId, EventId, Height, TicketId};
use rand::{RngExt, SeedableRng};

use crate::keys::RowKey;
use crate::{Bucket, BucketTable, Journal, RangeRows, RowStore};

#[derive(Default)]
struct TombstoneStore {
    rows: Mutex<BTreeMap<Vec<u8>, Option<Vec<u8>>>>,
    passed_count: AtomicU64,
}

impl StateReader for TombstoneStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.lock().unwrap().get(key)?.clone()
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.try_scan(start, end, u64::MAX, visit);
    }

    fn try_scan(
        &self,
        start: &[u8],
        end: &[u8],
        max_skipped_count: u64,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> bool {
        let mut skipped_count = 0;
        for (key, value) in self.rows.lock().unwrap().range(start.to_vec()..end.to_vec()) {
            self.passed_count.fetch_add(1, Ordering::Relaxed);
            skipped_count = if value.is_some() { 0 } else { skipped_count + 1 };
            if skipped_count > max_skipped_count || value.as_ref().is_some_and(|value| !visit(key, value)) {
                break;
            }
        }
        skipped_count <= max_skipped_count
    }
}

fn build_key(seat: u32) -> RowKey {
    let (holder, event) = (AccountId::default(), EventId { issuer: AccountId::default(), number: 0 });
    RowKey::for_ticket(Partition(0), holder, TicketId { event, seat })
}

struct Fixture {
    store: Arc<TombstoneStore>,
    rows: RowStore,
    buckets: BucketTable,
    journal: Journal,
    /// The seats and their values, indexed by height.
    expected: Vec<BTreeMap<u32, u32>>,
    load_count: usize,
}

impl Fixture {
    fn new() -> Self {
        let store = Arc::new(TombstoneStore::default());
        Self {
            rows: RowStore::new(store.clone(), 0),
            store,
            buckets: BucketTable::new(vec![Bucket::new(BucketId(0), true); BUCKET_COUNT]),
            journal: Journal::new(Height(0)),
            expected: vec![BTreeMap::new()],
            load_count: 0,
        }
    }

    fn write_block(&mut self, seats: impl Iterator<Item = u32>, value: Option<u32>) -> Height {
        let mut expected = self.expected.last().unwrap().clone();
        for seat in seats {
            let old_value =
                if let Some(value) = value { expected.insert(seat, value) } else { expected.remove(&seat) };
            assert_eq!(self.rows.load(build_key(seat)), old_value);
            self.rows.write(
                &mut self.buckets,
                &mut self.journal,
                BucketId(0),
                build_key(seat),
                value.as_ref(),
            );
        }
        self.expected.push(expected);
        self.journal.finish_block();
        self.journal.get_open_height() - 1
    }

    fn flush_rows(&mut self) {
        let mut rows = self.store.rows.lock().unwrap();
        let mut changes = self.journal.take_changes().0;
        changes.visit_sorted(&mut |key, value| _ = rows.insert(key.to_vec(), value.map(<[u8]>::to_vec)));
    }

    /// Reads a page, with the loads that it needs, and checks the work of each attempt.
    fn check_page(&mut self, height: Height, first_seat: u32, limit: usize) {
        let rows = loop {
            self.store.passed_count.store(0, Ordering::Relaxed);
            let (range, previous_count) =
                (build_key(first_seat)..build_key(u32::MAX), self.rows.get_read_count());
            let rows = self.rows.list_at::<u32>(&mut self.journal, height, range, limit);
            let (passed_count, charged_count) = (
                self.store.passed_count.load(Ordering::Relaxed),
                self.rows.get_read_count() - previous_count,
            );
            assert!(
                passed_count <= 51_000.min(8 * charged_count + 2),
                "{passed_count} keys, {charged_count} charged"
            );
            if let Some(rows) = rows {
                break rows;
            }
            assert!(self.rows.start_range_load().is_some());
            while let Some(range) = self.rows.start_range_load() {
                assert!(self.rows.start_range_load().is_none());
                self.rows.finish_range_load(RangeRows::read(&*self.store, range), true);
                self.load_count += 1;
            }
        };
        let expected = self.expected[height.0 as usize].range(first_seat..).take(limit);
        let actual: Vec<_> = rows.iter().map(|(key, value)| (key.parse_ticket_id().seat, *value)).collect();
        assert_eq!(actual, Vec::from_iter(expected.map(|(seat, value)| (*seat, *value))));
    }
}

#[test]
fn emptied_list_is_read_from_the_store_once_whether_or_not_the_deletions_are_flushed() {
    for is_flushed in [false, true] {
        let mut fixture = Fixture::new();
        let height = fixture.write_block(0..100_000, Some(1));
        fixture.flush_rows();
        fixture.rows.evict(height);
        let height = fixture.write_block(0..100_000, None);
        if is_flushed {
            fixture.flush_rows();
            fixture.rows.remove_transient_rows(height);
        }
        fixture.check_page(height, 0, 1000);
        assert!(fixture.load_count > 0);
        let previous_count = fixture.rows.get_read_count();
        fixture.check_page(height, 500, 1000);
        assert_eq!(
            (fixture.store.passed_count.load(Ordering::Relaxed), fixture.rows.get_read_count()),
            (0, previous_count)
        );
        let range = build_key(0)..build_key(u32::MAX);
        assert!(fixture.rows.list_at::<u32>(&mut fixture.journal, height - 1, range, 1).is_none());
    }
}

#[test]
fn ordinary_lists_need_no_load() {
    let mut fixture = Fixture::new();
    fixture.write_block(0..5000, Some(1));
    let height = fixture.write_block((0..4000).step_by(2).chain(4100..4990), None);
    fixture.flush_rows();
    fixture.rows.evict(height);
    [0, 3000].into_iter().for_each(|first_seat| fixture.check_page(height, first_seat, 1000));
    assert_eq!(fixture.load_count, 0);
}

#[test]
fn random_pages_at_random_heights_match_a_map() {
    let mut load_count = 0;
    for seed in 0..8 {
        let (mut fixture, mut rng) = (Fixture::new(), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let (mut flushed_height, mut evictable_height) = (Height(0), Height(0));
        for _ in 0..60 {
            let first_seat = rng.random_range(0..12_000);
            let seats = (first_seat..first_seat + rng.random_range(0..4000)).step_by(rng.random_range(1..3));
            let height = fixture.write_block(seats, rng.random_bool(0.4).then(|| rng.random()));
            if rng.random_bool(0.3) {
                evictable_height = std::mem::replace(&mut flushed_height, height);
                fixture.flush_rows();
                fixture.rows.remove_transient_rows(evictable_height);
            }
            if rng.random_bool(0.2) {
                fixture.rows.evict(evictable_height);
            }
            for limit in [0, 1, 40, 1000] {
                let height = height.saturating_sub(rng.random_range(0..4)).max(evictable_height);
                fixture.check_page(height, rng.random_range(0..16_000), limit);
            }
        }
        load_count += fixture.load_count;
    }
    assert!(load_count > 10, "{load_count} loads");
}

#[test]
fn reads_by_key_match_a_model_at_every_height_across_rewrites_and_evictions() {
    let (mut fixture, mut rng) = (Fixture::new(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let keys = Vec::from_iter((0..40).flat_map(|index| {
        let event = EventId { issuer: AccountId::default(), number: 0 };
        [
            build_key(index),
            RowKey::for_seat_page(Partition(0), event, index),
            RowKey::for_sale_row(Partition(0), &index),
        ]
    }));
    let (mut versions, mut flushed_height) = (vec![BTreeMap::<RowKey, Vec<u8>>::new()], Height(0));
    for _ in 0..200 {
        let Fixture { rows, buckets, journal, .. } = &mut fixture;
        let mut expected = versions.last().unwrap().clone();
        for _ in 0..100 {
            let key = keys[rng.random_range(0..keys.len())];
            let value = rng.random_bool(0.8).then(|| vec![rng.random(); rng.random_range(0..3)]);
            assert_eq!(rows.load(key), expected.remove(&key));
            rows.write(buckets, journal, BucketId(0), key, value.as_ref());
            expected.extend(value.map(|value| (key, value)));
        }
        let sizes =
            expected.iter().map(|(key, value)| key.as_bytes().len() + mojave_types::encode(value).len());
        assert_eq!(buckets[BucketId(0)].summary.row_bytes, sizes.sum::<usize>() as u64);
        versions.push(expected);
        journal.finish_block();
        for height in (flushed_height.0..versions.len() as u64).map(Height) {
            for key in &keys {
                assert_eq!(rows.get_at(journal, height, *key), versions[height.0 as usize].get(key).cloned());
            }
        }
        match rng.random_range(0..4) {
            0 => rows.evict(flushed_height),
            1 => rows.remove_transient_rows(flushed_height),
            2 => {
                flushed_height = journal.get_open_height() - 1;
                fixture.flush_rows();
            }
            _ => {}
        }
    }
}

#[test]
fn row_that_a_block_rewrites_leaves_one_old_value() {
    let mut fixture = Fixture::new();
    let height = fixture.write_block([7].into_iter(), Some(1));
    fixture.write_block([7; 100].into_iter(), Some(2));
    assert_eq!(fixture.journal.undo.list_rows(height, build_key(0)..build_key(8)).count(), 1);
    fixture.check_page(height, 0, 10);
}
