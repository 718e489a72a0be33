//! The times at which an idle shard needs a block, so that reads see that a hold has ended.
//!
//! They decide no result, and do not move with a bucket. Without one, the first read of the ended hold causes the block.

use std::collections::BTreeSet;

use mojave_state::State;
use mojave_state::keys::{RowKey, decode_row};
use mojave_types::encode;
use mojave_types::storage::StateReader;

/// Holds that end within this time share a block.
const RESOLUTION_MS: u64 = 100;
/// Beyond it, the latest times are dropped.
const MAX_TIME_COUNT: usize = 8192;

#[derive(Default)]
pub struct ExpiryTicks(BTreeSet<u64>);

impl ExpiryTicks {
    pub fn load(store: &dyn StateReader) -> Self {
        Self(
            store
                .get(RowKey::for_expiry_ticks().as_bytes())
                .map(|bytes| decode_row(&bytes))
                .unwrap_or_default(),
        )
    }

    /// Adds the row to the snapshot being taken. It exists only while there are times.
    pub fn write_row(&self, state: &mut State) {
        let (key, value) = (RowKey::for_expiry_ticks(), (!self.0.is_empty()).then(|| encode(&self.0)));
        if value != state.rows.get_uncached(key) {
            state.write_unversioned_row(key, value);
        }
    }

    pub fn insert_time(&mut self, time_ms: u64) {
        self.0.insert(time_ms.next_multiple_of(RESOLUTION_MS));
        if self.0.len() > MAX_TIME_COUNT {
            self.0.pop_last();
        }
    }

    pub fn remove_passed_times(&mut self, ledger_time_ms: u64) {
        self.0.extract_if(..=ledger_time_ms, |_| true).for_each(drop);
    }

    pub fn get_next_time_ms(&self) -> Option<u64> {
        self.0.first().copied()
    }
}
