//! Counts late records in a bucket's `row_bytes` until they expire. Seals reset `record_bytes`, which therefore cannot.
//!
//! One row of the bucket has their sizes by step of id time, so it moves with the records that it describes.

use std::collections::BTreeMap;

use mojave_types::BucketId;

use crate::keys::RowKey;
use crate::state::State;

/// An expired record counts for at most this fraction of the retention period.
const STEPS_PER_PERIOD: u64 = 16;

/// The size of the late records by the end of their step.
type LateSizes = BTreeMap<u64, u64>;

impl State {
    /// Starts a commit at `ledger_time_ms` under a protocol that counts late records. `previous_ms` is that of the last.
    pub fn expire_late_sizes(&mut self, previous_ms: u64, ledger_time_ms: u64, retention_ms: u64) {
        let step_ms = *self.late_step_ms.insert((retention_ms / STEPS_PER_PERIOD).max(1));
        let [previous_watermark_ms, watermark_ms] =
            [previous_ms, ledger_time_ms].map(|time_ms| time_ms.saturating_sub(retention_ms));
        if previous_watermark_ms / step_ms == watermark_ms / step_ms {
            return;
        }
        for bucket in self.buckets.list_active().collect::<Vec<_>>() {
            let Some(mut sizes) = self.load_late_sizes(bucket) else { continue };
            let expired_bytes: u64 =
                sizes.extract_if(..=watermark_ms, |_, _| true).map(|(_, bytes)| bytes).sum();
            if expired_bytes > 0 {
                self.buckets.change_row_bytes(bucket, expired_bytes as usize, 0);
                self.write_late_sizes(bucket, &sizes);
            }
        }
    }

    /// Counts a new row of `size_bytes` that expires with the ids of `time_ms`.
    pub(crate) fn add_late_size(&mut self, bucket: BucketId, time_ms: u64, size_bytes: usize) {
        let Some(step_ms) = self.late_step_ms else { return };
        let mut sizes = self.load_late_sizes(bucket).unwrap_or_default();
        *sizes.entry((time_ms - time_ms % step_ms).saturating_add(step_ms)).or_default() += size_bytes as u64;
        self.buckets.change_row_bytes(bucket, 0, size_bytes);
        self.write_late_sizes(bucket, &sizes);
    }

    /// A bucket that has frozen no id has no such row.
    fn load_late_sizes(&mut self, bucket: BucketId) -> Option<LateSizes> {
        let partition = self.buckets[bucket].partition;
        let has_frozen = self.seals.get_bounds(partition).frozen_before_ms > 0;
        has_frozen.then(|| self.rows.load(RowKey::for_late_sizes(partition)))?
    }

    fn write_late_sizes(&mut self, bucket: BucketId, sizes: &LateSizes) {
        let key = RowKey::for_late_sizes(self.buckets[bucket].partition);
        let value = Some(sizes).filter(|sizes| !sizes.is_empty());
        self.rows.write(&mut self.buckets, &mut self.journal, bucket, key, value);
    }
}
