//! Lets a thread that must not wait for the disk use the ordinary read methods.
//!
//! During an *attempt*, a read of the store is answered from [`StoreReads`]. If that lacks the answer, the read is
//! recorded as a miss and finds nothing. The caller then discards its result, has a job perform the missed reads, and
//! repeats the attempt. An attempt that needs only cached rows allocates nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use mojave_types::Height;
use mojave_types::storage::{SharedReader, StateReader};

/// The visitor of a scan decides where it ends. So a scan reads this many rows, and `SCAN_GROWTH_FACTOR` times as many
/// after each attempt that has consumed them all.
const MIN_SCAN_ROW_COUNT: usize = 32;
const SCAN_GROWTH_FACTOR: usize = 8;
/// The memory of one read or one row, besides its keys and its value.
const ENTRY_OVERHEAD_BYTES: usize = 96;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Scan {
    start: Vec<u8>,
    end: Vec<u8>,
    max_skipped_count: u64,
}

struct ScanResult {
    rows: Vec<(Vec<u8>, Vec<u8>)>,
    /// The result of [`StateReader::try_scan`], or `None` if further rows may follow.
    is_complete: Option<bool>,
}

/// The reads of the store that one query has needed so far.
#[derive(Default)]
pub struct StoreReads(Option<Box<ReadLog>>);

struct ReadLog {
    store: SharedReader,
    /// The results equal the store in every uncached row until the evictable height changes.
    evictable_height: Height,
    values: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    scans: BTreeMap<Scan, Arc<ScanResult>>,
    missed_keys: Vec<Vec<u8>>,
    /// Each with the number of rows to read.
    missed_scans: BTreeMap<Scan, usize>,
    size_bytes: usize,
}

impl StoreReads {
    /// Returns how many point reads and scans the last attempt has missed, and the most rows that those scans return.
    pub fn count_misses(&self) -> (usize, usize) {
        self.0.as_ref().map_or((0, 0), |log| {
            (log.missed_keys.len() + log.missed_scans.len(), log.missed_scans.values().sum())
        })
    }

    pub fn has_misses(&self) -> bool {
        self.0.as_ref().is_some_and(|log| !log.missed_keys.is_empty() || !log.missed_scans.is_empty())
    }

    pub fn get_size_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |log| log.size_bytes)
    }

    /// Performs the missed reads. It blocks.
    pub fn read_misses(&mut self) {
        let Some(log) = self.0.as_deref_mut() else { return };
        for key in log.missed_keys.drain(..) {
            let value = log.store.get(&key);
            log.size_bytes += value.as_ref().map_or(0, Vec::len);
            log.values.insert(key, value);
        }
        for (scan, row_count) in std::mem::take(&mut log.missed_scans) {
            let mut rows = Vec::new();
            let is_complete =
                log.store.try_scan(&scan.start, &scan.end, scan.max_skipped_count, &mut |key, value| {
                    log.size_bytes += ENTRY_OVERHEAD_BYTES + key.len() + value.len();
                    rows.push((key.to_vec(), value.to_vec()));
                    rows.len() < row_count
                });
            let is_complete = (rows.len() < row_count).then_some(is_complete);
            log.scans.insert(scan, Arc::new(ScanResult { rows, is_complete }));
        }
    }
}

struct Attempt {
    evictable_height: Height,
    reads: StoreReads,
}

/// The store as the caches see it. Only the thread that owns the state may use it.
pub(crate) struct GatedStore {
    store: SharedReader,
    attempt: Mutex<Option<Attempt>>,
}

impl GatedStore {
    pub fn new(store: SharedReader) -> Self {
        Self { store, attempt: Mutex::new(None) }
    }

    fn lock_attempt(&self) -> MutexGuard<'_, Option<Attempt>> {
        self.attempt.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn start_attempt(&self, mut reads: StoreReads, evictable_height: Height) {
        reads.0.take_if(|log| log.evictable_height != evictable_height);
        let previous = self.lock_attempt().replace(Attempt { evictable_height, reads });
        assert!(previous.is_none(), "attempts do not nest");
    }

    pub fn finish_attempt(&self) -> StoreReads {
        self.lock_attempt().take().expect("an attempt was started").reads
    }

    /// Calls `read` with the log of the current attempt. Returns `None` outside an attempt.
    fn read_from_log<T>(&self, read: impl FnOnce(&mut ReadLog) -> T) -> Option<T> {
        let mut attempt = self.lock_attempt();
        let Attempt { evictable_height, reads } = attempt.as_mut()?;
        Some(read(reads.0.get_or_insert_with(|| {
            Box::new(ReadLog {
                store: self.store.clone(),
                evictable_height: *evictable_height,
                values: BTreeMap::new(),
                scans: BTreeMap::new(),
                missed_keys: Vec::new(),
                missed_scans: BTreeMap::new(),
                size_bytes: 0,
            })
        })))
    }
}

impl ReadLog {
    fn get_value(&mut self, key: &[u8]) -> Option<Vec<u8>> {
        self.values.get(key).cloned().unwrap_or_else(|| {
            self.size_bytes += ENTRY_OVERHEAD_BYTES + key.len();
            self.missed_keys.push(key.to_vec());
            None
        })
    }

    fn record_missed_scan(&mut self, scan: Scan, row_count: usize) {
        self.size_bytes += ENTRY_OVERHEAD_BYTES + scan.start.len() + scan.end.len();
        self.missed_scans.insert(scan, row_count);
    }
}

impl StateReader for GatedStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.read_from_log(|log| log.get_value(key)).unwrap_or_else(|| self.store.get(key))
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
        let create_scan = || Scan { start: start.to_vec(), end: end.to_vec(), max_skipped_count };
        // The lock is not held during a visit, which may read too.
        let row_count = match self.read_from_log(|log| log.scans.get(&create_scan()).cloned()) {
            None => return self.store.try_scan(start, end, max_skipped_count, visit),
            Some(None) => MIN_SCAN_ROW_COUNT,
            Some(Some(result)) if !result.rows.iter().all(|(key, value)| visit(key, value)) => return true,
            Some(Some(result)) => match result.is_complete {
                Some(is_complete) => return is_complete,
                None => SCAN_GROWTH_FACTOR * result.rows.len(),
            },
        };
        self.read_from_log(|log| log.record_missed_scan(create_scan(), row_count));
        true
    }

    fn has_missed(&self) -> bool {
        self.lock_attempt().as_ref().is_some_and(|attempt| attempt.reads.has_misses())
    }
}
