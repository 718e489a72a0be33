//! Keeps the store's watermark at that of a cut until the residue of that move is sealed.
//!
//! Its ids expire by the new owner's ledger time, which a jump of this shard's does not affect. A seal may never get a
//! quorum, so a pin ends after as many snapshot intervals with blocks as half of the retention period has.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::Parameters;
use mojave_types::storage::Partition;

use super::Seals;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Pin {
    watermark_ms: u64,
    /// The snapshot intervals with blocks since the cut.
    interval_count: u64,
}

impl Seals {
    /// Lowers `watermark_ms` to that of the oldest pin.
    pub(super) fn limit_watermark_ms(&self, watermark_ms: u64) -> u64 {
        self.pins.by_partition.values().map(|pin| pin.watermark_ms).fold(watermark_ms, u64::min)
    }

    /// Runs at the cut of `partition`. Without a residue, the next snapshot drops the pin.
    pub fn pin_watermark(&mut self, partition: Partition, watermark_ms: u64) {
        self.pins.by_partition.insert(partition, Pin { watermark_ms, interval_count: 0 });
    }

    /// Runs at each snapshot, before `abandon_if_stale` and `start_if_due`.
    pub fn update_pins(&mut self, parameters: &Parameters, interval_index: u64) {
        let max_count = (parameters.record_retention_ms / 2).div_ceil(parameters.snapshot_interval_ms.max(1));
        let unsealed: Vec<_> = self.list_unsealed_residues().map(|(partition, _)| partition).collect();
        self.pins.by_partition.retain(|partition, pin| {
            pin.interval_count += u64::from(interval_index != self.interval_index);
            pin.interval_count <= max_count && unsealed.binary_search(partition).is_ok()
        });
    }
}
