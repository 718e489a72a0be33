//! The bytes that are read for each peer. A download passes over a snapshot once, so a further pass costs far more.

use std::collections::BTreeMap;

use mojave_flow::RateLimiters;
use mojave_types::{Height, Micros, ValidatorId};

use crate::output::SnapshotRead;

const BURST_MS: u64 = 50;
/// A correct peer repeats a read only after a timeout or a restart.
const REPEATED_READ_FACTOR: u64 = 64;
/// A pass can end only while the further charge for it is at most the budget of this time.
const MAX_PASS_CHARGE_S: u64 = 4;

/// The reads of one peer that have advanced through the snapshots.
#[derive(Default)]
struct Pass {
    /// The highest snapshot and key that were read.
    end: (Height, Vec<u8>),
    /// The cost of the first reads of that snapshot, and of the repeated reads since those began.
    first_bytes: u64,
    repeated_bytes: u64,
    read_at: Micros,
}

pub struct Budgets {
    pub limiters: RateLimiters<ValidatorId>,
    /// One for each peer's scans, and one for its chunks.
    passes: BTreeMap<(ValidatorId, bool), Pass>,
    max_ended_pass_bytes: u64,
}

impl Budgets {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            limiters: RateLimiters::new(bytes_per_s, bytes_per_s / 1000 * BURST_MS),
            passes: BTreeMap::new(),
            max_ended_pass_bytes: bytes_per_s / REPEATED_READ_FACTOR * MAX_PASS_CHARGE_S,
        }
    }

    /// Charges what `read` cost beyond `prepaid_bytes`.
    pub fn charge_read(&mut self, read: SnapshotRead, prepaid_bytes: usize, now: Micros) {
        let SnapshotRead { requester, is_scan, height, start_key, last_key, cost_bytes } = read;
        let (pass, cost_bytes) = (self.passes.entry((requester, is_scan)).or_default(), cost_bytes as u64);
        // A pause of this length makes the whole pass no faster than repeated reads.
        let paused_bytes = (now.saturating_sub(pass.read_at) / 1_000_000)
            .saturating_mul(self.max_ended_pass_bytes / MAX_PASS_CHARGE_S);
        if height > pass.end.0 || height == pass.end.0 && paused_bytes > pass.first_bytes {
            *pass = Pass::default();
        }
        let repeated_bytes = if (height, start_key) >= pass.end {
            pass.first_bytes += cost_bytes;
            0
        } else if height == pass.end.0
            && pass.first_bytes <= self.max_ended_pass_bytes.min(pass.repeated_bytes + cost_bytes)
        {
            // A short pass may have skipped most rows. It is charged as repeated instead, and this read starts another.
            std::mem::replace(pass, Pass { first_bytes: cost_bytes, ..Pass::default() }).first_bytes
        } else {
            pass.repeated_bytes += cost_bytes;
            cost_bytes
        };
        pass.read_at = now;
        pass.end = std::mem::take(&mut pass.end).max((height, last_key));
        self.limiters.spend(
            requester,
            (cost_bytes + (REPEATED_READ_FACTOR - 1) * repeated_bytes).saturating_sub(prepaid_bytes as u64),
            now,
        );
    }
}
