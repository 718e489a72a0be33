//! The ends of all pending holds of a shard, which a validator needs after a long stop.
//!
//! Unlike the expiry ticks, they are complete after a move or a restore too, and are no part of the replicated state.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use mojave_ledger::{SaleKey, SeatBlock};
use mojave_state::State;
use mojave_state::keys::{RowKey, decode_row};
use mojave_types::{AccountId, BucketId, EventId, Height, Reserves};

/// It is empty until the first call of `iter_times_ms` reads the rows. A later end has the height after which it was added.
#[derive(Default)]
pub struct HoldEnds(OnceCell<BTreeMap<u64, Option<Height>>>);

impl HoldEnds {
    /// Returns the ascending ends after `ledger_time_ms`, except those that were added after `height` and the first call.
    /// A hold that was captured or released since that call still counts.
    pub fn iter_times_ms(
        &self,
        state: &State,
        ledger_time_ms: u64,
        height: Height,
    ) -> impl Iterator<Item = u64> {
        let scan_bucket = |bucket| scan_hold_ends(state, bucket, ledger_time_ms);
        let scan_shard =
            || state.buckets.list_active().flat_map(scan_bucket).map(|time_ms| (time_ms, None)).collect();
        let ends = self.0.get_or_init(scan_shard).iter();
        ends.filter(move |(_, added_after)| **added_after < Some(height)).map(|(time_ms, _)| *time_ms)
    }

    pub fn insert_time(&mut self, time_ms: u64, finished_height: Height) {
        if let Some(times_ms) = self.0.get_mut() {
            times_ms.entry(time_ms).or_insert(Some(finished_height));
        }
    }

    pub fn remove_passed_times(&mut self, ledger_time_ms: u64) {
        if let Some(times_ms) = self.0.get_mut() {
            times_ms.extract_if(..=ledger_time_ms, |_, _| true).for_each(drop);
        }
    }
}

/// Returns the ends after `ledger_time_ms` of the holds in `bucket`, which must be active.
pub fn scan_hold_ends(state: &State, bucket: BucketId, ledger_time_ms: u64) -> BTreeSet<u64> {
    let (mut times_ms, account) = (BTreeSet::new(), AccountId([0; 16]));
    let is_pending = |time_ms: &u64| *time_ms > ledger_time_ms;
    scan_sale_rows(state, bucket, SaleKey::Reserves(account), |reserves: Reserves| {
        times_ms.extend(reserves.holds.iter().map(|hold| hold.until_ms).filter(is_pending));
    });
    scan_sale_rows(
        state,
        bucket,
        SaleKey::SeatBlock(EventId { issuer: account, number: 0 }, 0),
        |block: SeatBlock| {
            times_ms.extend(block.list_hold_ends_ms().filter(is_pending));
        },
    );
    times_ms
}

/// Visits the rows of `bucket` whose key has the variant of `example`.
fn scan_sale_rows<T: BorshDeserialize>(
    state: &State,
    bucket: BucketId,
    example: SaleKey,
    mut visit: impl FnMut(T),
) {
    let partition = state.buckets[bucket].partition;
    let example = RowKey::for_sale_row(partition, &example);
    let prefix = RowKey::for_sale_row(partition, &example.get_fields()[0]);
    state.rows.scan(prefix, prefix.get_prefix_end(), |key, value| {
        // The progress of a range may have the same prefix, but has another length.
        if key.as_bytes().len() == example.as_bytes().len() {
            visit(decode_row(value));
        }
        true
    });
}
