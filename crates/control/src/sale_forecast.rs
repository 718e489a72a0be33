//! The sales that open soon, so that the planner spreads their buckets beforehand.
//!
//! Anyone can issue seats, so they are kept apart from the measured load, and cannot hide a shard that is really hot.
//! Protocols 3 and 4 add a bounded forecast to that load instead.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{BucketId, BucketLoad, RECEIPT_COST};

/// A sale counts from this long before its opening.
const LEAD_TIME_MS: u64 = 120_000;
/// It is assumed to sell out in this time. An order costs its own hop and its delivery.
const SALE_DURATION_S: u64 = 60;
const COST_PER_SEAT: u64 = 2 * RECEIPT_COST as u64;
/// A bucket keeps the opening times with the most seats.
const MAX_OPENINGS_PER_BUCKET: usize = 4;
/// A bucket counts with at most this many seats, so that one fake sale does not outweigh a real one on many buckets.
const MAX_SEATS_PER_BUCKET: u64 = 50_000;
/// All forecasts together are at most this share of the measured load.
const MAX_TOTAL_PERCENT: u64 = 60;
/// That of one bucket is at most this fraction of a shard's mean load, so it displaces no other bucket.
const MIN_BUCKETS_PER_SHARD: u64 = 16;

/// A range of seats that is not open yet, from an issuer in `bucket`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpcomingSale {
    pub bucket: BucketId,
    pub opens_at_ms: u64,
    pub seat_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SaleForecast {
    /// By bucket and opening time.
    seat_counts: BTreeMap<(BucketId, u64), u32>,
}

/// Returns the cost per second that `seat_count` seats are expected to cause once they open.
pub fn estimate_sale_cost(seat_count: u64) -> u64 {
    seat_count * COST_PER_SEAT / SALE_DURATION_S
}

impl SaleForecast {
    pub fn add_sale(&mut self, sale: UpcomingSale, ledger_time_ms: u64) {
        let UpcomingSale { bucket, opens_at_ms, seat_count } = sale;
        let total = self.seat_counts.entry((bucket, opens_at_ms)).or_default();
        *total = total.saturating_add(seat_count);
        self.seat_counts.extract_if((bucket, 0)..=(bucket, ledger_time_ms), |_, _| true).for_each(drop);
        let openings = self.seat_counts.range((bucket, 0)..=(bucket, u64::MAX));
        if openings.clone().count() > MAX_OPENINGS_PER_BUCKET
            && let Some((&key, _)) = openings.rev().min_by_key(|(_, seat_count)| **seat_count)
        {
            self.seat_counts.remove(&key);
        }
    }

    fn count_upcoming_seats(&self, time_ms: u64) -> BTreeMap<BucketId, u64> {
        let mut seat_counts: BTreeMap<BucketId, u64> = BTreeMap::new();
        for (&(bucket, opens_at_ms), seat_count) in &self.seat_counts {
            if (1..=LEAD_TIME_MS).contains(&opens_at_ms.saturating_sub(time_ms)) {
                *seat_counts.entry(bucket).or_default() += u64::from(*seat_count);
            }
        }
        seat_counts
    }

    /// Returns the seats of each bucket that open soon after `time_ms`.
    pub fn list_upcoming_seats(&self, time_ms: u64) -> Vec<(BucketId, u32)> {
        let seat_counts = self.count_upcoming_seats(time_ms).into_iter();
        seat_counts.map(|(bucket, count)| (bucket, count.min(MAX_SEATS_PER_BUCKET) as u32)).collect()
    }

    /// Adds the sales that open soon after `ledger_time_ms` to the measured `loads`, which are indexed by bucket.
    /// The limits apply to a measured cost of at least `min_base_cost`.
    pub fn add_costs(
        &self,
        loads: &mut [BucketLoad],
        min_base_cost: u64,
        shard_count: usize,
        ledger_time_ms: u64,
    ) {
        let seat_counts = self.count_upcoming_seats(ledger_time_ms);
        let measured_cost =
            loads.iter().map(|load| u64::from(load.cost_per_s)).sum::<u64>().max(min_base_cost);
        let max_bucket_cost = measured_cost / shard_count as u64 / MIN_BUCKETS_PER_SHARD;
        let compute_cost = |seat_count: &u64| estimate_sale_cost(*seat_count).min(max_bucket_cost);
        let total_cost = seat_counts.values().map(compute_cost).sum::<u64>().max(1);
        let percent = (measured_cost * MAX_TOTAL_PERCENT / total_cost).min(100);
        for (bucket, seat_count) in &seat_counts {
            if let Some(load) = loads.get_mut(bucket.index()) {
                let cost = u32::try_from(compute_cost(seat_count) * percent / 100).unwrap_or(u32::MAX);
                load.cost_per_s = load.cost_per_s.saturating_add(cost);
            }
        }
    }
}
