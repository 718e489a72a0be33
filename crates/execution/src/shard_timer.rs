//! The replicated time by which a shard paces its own work: grace periods, snapshots, seals, load reports and cooldowns.
//!
//! It equals ledger time until clocks that were fast are corrected. Ledger time then stands still, and this goes on.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::State;
use mojave_state::keys::{RowKey, decode_row};
use mojave_types::encode;
use mojave_types::storage::StateReader;

/// Skewed clocks and faulty authors keep a commit's timestamp behind ledger time by less than this.
const MAX_LAG_MS: u64 = 10_000;
/// So the steps of a ledger time that stands still prolong that by at most 1%.
const MIN_STEP_INTERVAL_MS: u64 = 100;

#[derive(Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShardTimer {
    /// How long ledger time has stood still, in total.
    lead_ms: u64,
    /// The highest timestamp since it began to stand still.
    timestamp_ms: Option<u64>,
}

impl ShardTimer {
    pub fn load(store: &dyn StateReader) -> Self {
        store.get(RowKey::for_shard_timer().as_bytes()).map(|bytes| decode_row(&bytes)).unwrap_or_default()
    }

    /// Adds the row to the snapshot being taken. It exists only if ledger time has stood still.
    pub fn write_row(&self, state: &mut State) {
        let (key, value) = (RowKey::for_shard_timer(), (*self != Self::default()).then(|| encode(self)));
        if value != state.rows.get_uncached(key) {
            state.write_unversioned_row(key, value);
        }
    }

    /// Counts a commit. One of the first round has the timestamp 0. Returns how far the timer has advanced without
    /// ledger time.
    pub fn observe_commit(&mut self, timestamp_ms: u64, ledger_time_ms: u64) -> u64 {
        let is_far_behind = |time_ms: u64| timestamp_ms.saturating_add(MAX_LAG_MS) < time_ms;
        let is_standing_still = timestamp_ms > 0 && is_far_behind(ledger_time_ms);
        let previous_ms = self.timestamp_ms.filter(|time_ms| is_standing_still && !is_far_behind(*time_ms));
        let previous_ms = previous_ms.unwrap_or(timestamp_ms);
        let standstill_ms = timestamp_ms.saturating_sub(previous_ms);
        self.lead_ms = self.lead_ms.saturating_add(standstill_ms);
        self.timestamp_ms = is_standing_still.then_some(previous_ms.max(timestamp_ms));
        standstill_ms
    }

    /// Returns the part of `standstill_ms`, the result of [`Self::observe_commit`], by which ledger time must advance: 1 ms
    /// once per `interval_ms` of the timer. Clients date their ids by ledger time, and a seal ends before the newest ids.
    pub fn take_ledger_step_ms(&mut self, standstill_ms: u64, ledger_time_ms: u64, interval_ms: u64) -> u64 {
        let elapsed_ms = self.get_time_ms(ledger_time_ms) % interval_ms.max(MIN_STEP_INTERVAL_MS);
        let step_ms = u64::from(elapsed_ms < standstill_ms);
        self.lead_ms -= step_ms;
        step_ms
    }

    /// Returns the time of the validators' clocks, if ledger time stands still ahead of it.
    pub fn get_clock_time_ms(&self) -> Option<u64> {
        self.timestamp_ms
    }

    pub fn get_time_ms(&self, ledger_time_ms: u64) -> u64 {
        ledger_time_ms.saturating_add(self.lead_ms)
    }

    /// Returns the ledger time at which the timer shows `time_ms`, if ledger time advances.
    pub fn convert_to_ledger_time_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_sub(self.lead_ms)
    }
}
