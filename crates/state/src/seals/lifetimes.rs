//! How long a shard keeps the volumes that the new owners of its former buckets still read.
//!
//! Their ids expire by the owner's ledger time, which a jump of this shard's does not affect. So such a volume also stays
//! for as many snapshot intervals with blocks as the retention period has. A jump is one interval.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::StateReader;
use mojave_types::{Height, Parameters, encode};

use super::Seals;
use crate::bucket::BucketTable;
use crate::journal::Journal;
use crate::keys::{RowKey, decode_row};

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Lifetime {
    /// The snapshot intervals with blocks since the volume was sealed.
    interval_count: u64,
    /// Whether it may have records of a bucket that another shard owns.
    is_shared: bool,
    /// Whether it is shared, and younger than the retention period in intervals.
    is_retained: bool,
}

/// By the height of the volume. The row exists from the first snapshot under a protocol that keeps such volumes.
#[derive(Default)]
pub(super) struct Lifetimes(Option<BTreeMap<Height, Lifetime>>);

impl Lifetimes {
    pub fn load(store: &dyn StateReader) -> Self {
        Self(store.get(RowKey::for_volume_lifetimes().as_bytes()).map(|row| decode_row(&row)))
    }

    pub fn write_row(&self, journal: &mut Journal) {
        if let Some(lifetimes) = &self.0 {
            journal.write_log.append(&RowKey::for_volume_lifetimes(), Some(&encode(lifetimes)));
        }
    }

    pub fn insert_volume(&mut self, height: Height, is_shared: bool) {
        if let Some(lifetimes) = &mut self.0 {
            lifetimes.insert(height, Lifetime { is_shared, ..Lifetime::default() });
        }
    }

    pub fn is_retained(&self, height: Height) -> bool {
        self.0
            .as_ref()
            .and_then(|lifetimes| lifetimes.get(&height))
            .is_some_and(|lifetime| lifetime.is_retained)
    }
}

impl Seals {
    /// Runs at each snapshot, before `start_if_due`.
    pub fn update_volume_lifetimes(
        &mut self,
        buckets: &BucketTable,
        parameters: &Parameters,
        interval_index: u64,
    ) {
        let max_count = parameters.record_retention_ms.div_ceil(parameters.snapshot_interval_ms.max(1));
        let mut partitions: Vec<_> = buckets.list_active().map(|bucket| buckets[bucket].partition).collect();
        partitions.sort_unstable();
        // A partition keeps its bounds until the end of the first snapshot after its handoff.
        let has_departure = (self.bounds.iter()).any(|(partition, bounds)| {
            bounds.sealed_before_ms > 0 && partitions.binary_search(partition).is_err()
        });
        let mut previous = self.lifetimes.0.take().unwrap_or_default();
        let lifetimes = self.volumes.iter().map(|volume| {
            // Nothing is known of one from an earlier protocol.
            let known = previous.remove(&volume.height);
            let is_shared = has_departure || known.as_ref().is_none_or(|lifetime| lifetime.is_shared);
            let interval_count = known.map_or(0, |lifetime| lifetime.interval_count)
                + u64::from(interval_index != self.interval_index);
            (
                volume.height,
                Lifetime { interval_count, is_shared, is_retained: is_shared && interval_count <= max_count },
            )
        });
        self.lifetimes.0 = Some(lifetimes.collect());
    }
}
