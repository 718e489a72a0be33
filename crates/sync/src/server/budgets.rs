//! The bytes that are read for each peer. A download passes over a snapshot once, so a further pass costs far more.

use std::collections::BTreeMap;

use mojave_types::{Height, Micros, RateLimiters, ValidatorId};

use crate::output::SnapshotRead;

const BURST_MS: u64 = 50;
/// A correct peer repeats a read only after a timeout or a restart.
const REPEATED_READ_FACTOR: u64 = 64;

pub struct Budgets {
    pub limiters: RateLimiters<ValidatorId>,
    /// For each peer's scans and for its chunks, the highest snapshot and key that were read.
    read_ends: BTreeMap<(ValidatorId, bool), (Height, Vec<u8>)>,
}

impl Budgets {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            limiters: RateLimiters::new(bytes_per_s, bytes_per_s / 1000 * BURST_MS),
            read_ends: BTreeMap::new(),
        }
    }

    /// Charges what `read` cost beyond `prepaid_bytes`.
    pub fn charge_read(&mut self, read: SnapshotRead, prepaid_bytes: usize, now: Micros) {
        let SnapshotRead { requester, is_scan, height, start_key, last_key, cost_bytes } = read;
        let read_end = self.read_ends.entry((requester, is_scan)).or_default();
        let factor = if (height, start_key) < *read_end { REPEATED_READ_FACTOR } else { 1 };
        *read_end = std::mem::take(read_end).max((height, last_key));
        self.limiters.spend(
            requester,
            (factor * cost_bytes as u64).saturating_sub(prepaid_bytes as u64),
            now,
        );
    }
}
