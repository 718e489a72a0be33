//! The old records that a move leaves on its source, so that it copies only those of the last seconds.
//!
//! They are frozen at the move's snapshot. The handoff declares them sealed, so the new owner refuses their ids until the
//! source has really sealed them and has sent it the range. See `journal/decisions/move-size.md`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::Partition;
use mojave_types::volume::{SealSource, SealedRange};
use mojave_types::{BucketId, Height};

use super::{SealBounds, Seals};
use crate::bucket::{Bucket, BucketSummary};
use crate::journal::Journal;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum ResiduePhase {
    /// The bucket is still active on this shard.
    Exported,
    /// No other shard has the records, so this one must seal them.
    HandedOff,
    /// The move has ended, and only the residue keeps the partition.
    Released,
}

/// The unsealed records of one partition with id times below `end_ms`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Residue {
    bucket: BucketId,
    end_ms: u64,
    /// An estimate.
    size_bytes: u64,
    phase: ResiduePhase,
}

impl Seals {
    /// Freezes the records of the active `bucket` below `end_ms`, and excludes them from the export that starts now.
    pub fn create_residue(&mut self, id: BucketId, bucket: &Bucket, end_ms: u64, size_bytes: u64) {
        if end_ms <= self.get_bounds(bucket.partition).sealed_before_ms {
            return;
        }
        let bounds = self.bounds.entry(bucket.partition).or_default();
        bounds.frozen_before_ms = bounds.frozen_before_ms.max(end_ms);
        self.max_frozen_before_ms = self.max_frozen_before_ms.max(end_ms);
        let residue = Residue { bucket: id, end_ms, size_bytes, phase: ResiduePhase::Exported };
        self.residues.by_partition.insert(bucket.partition, residue);
    }

    /// Returns the id time from which the export of `partition` has records. It is constant until the move ends.
    pub fn get_residue_end_ms(&self, partition: Partition) -> u64 {
        self.residues.by_partition.get(&partition).map_or(0, |residue| residue.end_ms)
    }

    /// Runs when the move is aborted. The records stay frozen, and a periodic seal includes them.
    pub fn cancel_residue(&mut self, partition: Partition) {
        self.residues.by_partition.remove(&partition);
    }

    /// Returns the bounds for the new owner of `partition`, and subtracts the residue from `summary`.
    pub fn hand_off_records(&mut self, partition: Partition, summary: &mut BucketSummary) -> SealBounds {
        let bounds = self.get_bounds(partition);
        let Some(residue) = self.residues.by_partition.get_mut(&partition) else { return bounds };
        residue.phase = ResiduePhase::HandedOff;
        if residue.end_ms <= bounds.sealed_before_ms {
            return bounds;
        }
        summary.record_bytes =
            [summary.record_bytes.iter().sum::<u64>().saturating_sub(residue.size_bytes), 0];
        SealBounds { sealed_before_ms: residue.end_ms, next_seal_bytes: 0, ..bounds }
    }

    /// Lists the residues whose ids a new owner refuses until this shard has sealed them.
    pub(super) fn list_unsealed_residues(&self) -> impl Iterator<Item = (Partition, Residue)> {
        let residues = self.residues.by_partition.iter().map(|(partition, residue)| (*partition, *residue));
        residues.filter(|(partition, residue)| {
            residue.phase != ResiduePhase::Exported
                && self.get_bounds(*partition).sealed_before_ms < residue.end_ms
        })
    }

    pub fn has_unsealed_residue(&self) -> bool {
        self.list_unsealed_residues().next().is_some()
    }

    /// Returns whether the next snapshot would start a seal for a residue.
    pub fn is_residue_seal_due(&self) -> bool {
        self.pending.is_none() && self.has_unsealed_residue()
    }

    /// Starts a seal of the unsealed residues. A volume has one range per bucket, so a second residue of one waits.
    pub(super) fn start_residue_seal(&mut self, height: Height, watermark_ms: u64) {
        let (mut sources, mut end_ms) = (BTreeMap::new(), 0);
        for (partition, residue) in self.list_unsealed_residues().collect::<Vec<_>>() {
            let bounds = self.bounds.entry(partition).or_default();
            if residue.end_ms <= watermark_ms {
                bounds.sealed_before_ms = residue.end_ms;
                continue;
            }
            let (bucket, start_ms) = (residue.bucket, bounds.sealed_before_ms.max(watermark_ms));
            sources.entry(bucket).or_insert((SealSource { bucket, partition, start_ms }, 0));
            // No row changes after a handoff, so the volume may have records above the end of a residue.
            end_ms = end_ms.max(residue.end_ms);
        }
        self.start_seal(height, end_ms, watermark_ms, sources.into_values().collect());
    }

    /// Returns the part of `range`, just sealed from the handed-off `partition`, that its new owner lacks.
    pub(super) fn finish_residue(&mut self, partition: Partition, range: SealedRange) -> Option<SealedRange> {
        let end_ms = self.get_residue_end_ms(partition).min(range.end_ms);
        let bounds = self.bounds.get_mut(&partition)?;
        bounds.sealed_before_ms = bounds.sealed_before_ms.max(end_ms);
        (range.start_ms < end_ms).then_some(SealedRange { end_ms, ..range })
    }

    /// Takes over the partitions with a residue that `journal` would drop, and drops them once they are sealed. Returns
    /// those that it keeps.
    pub(super) fn retain_residues(&mut self, journal: &mut Journal) -> Vec<Partition> {
        for (partition, residue) in &mut self.residues.by_partition {
            if journal.cancel_drop(*partition) {
                residue.phase = ResiduePhase::Released;
            }
        }
        let kept: Vec<_> = self.list_unsealed_residues().map(|(partition, _)| partition).collect();
        let is_unused = |partition: &Partition, residue: &mut Residue| {
            residue.phase == ResiduePhase::Released && kept.binary_search(partition).is_err()
        };
        for (partition, _) in self.residues.by_partition.extract_if(.., is_unused) {
            journal.drop_partition(partition);
        }
        kept
    }
}
