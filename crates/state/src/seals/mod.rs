//! The replicated state of sealing: which records are frozen or sealed, the seal in progress, and the volumes.
//!
//! A seal starts at a snapshot and *freezes* the records below its end time: later writes under such ids go to another
//! table. Every later snapshot therefore has the same frozen rows, from which each validator builds the same volume.
//! The records are *sealed*, and leave the state, once 2f+1 validators have attested to that volume.

mod lifetimes;
mod partition_map;
mod pins;
mod residues;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_types::storage::{Partition, StateReader};
use mojave_types::volume::{SealSource, SealTask, SealedRange, Volume};
use mojave_types::{BlockHeader, BucketId, Height, Network, ShardId, ValidatorIndex, encode};

use self::lifetimes::Lifetimes;
use self::partition_map::PartitionMap;
use self::pins::Pin;
use self::residues::Residue;
use crate::bucket::BucketTable;
use crate::journal::Journal;
use crate::keys::{RowKey, decode_row};
use crate::rows::RowStore;

/// A seal starts after this many snapshot intervals with blocks, and ends at the ledger time of the previous start.
/// Idle time does not count, so the requests that clients queued during an outage are not frozen at once.
const INTERVALS_PER_SEAL: u8 = 5;
/// Records from before sealing was activated are sealed in spans of this length, while they exceed this size.
const CATCH_UP_SPAN_MS: u64 = 600_000;
const MAX_UNSEALED_BYTES: u64 = 256 << 20;

/// The progress of sealing in one copy of a bucket. It travels with the handoff.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealBounds {
    pub frozen_before_ms: u64,
    pub sealed_before_ms: u64,
    /// The size of the records written before `Seals::next_end_ms`.
    next_seal_bytes: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PendingSeal {
    task: Arc<SealTask>,
    /// The size of the records of each source.
    source_bytes: Vec<u64>,
    /// The store's watermark stays here, so that no frozen row expires.
    watermark_ms: u64,
    attested_roots: BTreeMap<ValidatorIndex, Digest>,
    /// Sources that have moved away. They are dropped when the seal ends.
    retained_partitions: BTreeSet<Partition>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Seals {
    bounds: BTreeMap<Partition, SealBounds>,
    /// The highest `frozen_before_ms` of any bucket.
    max_frozen_before_ms: u64,
    pending: Option<PendingSeal>,
    /// The unexpired volumes that this shard has sealed, oldest first.
    volumes: Arc<Vec<Volume>>,
    next_end_ms: u64,
    interval_index: u64,
    interval_count: u8,
    /// While older records than usual are unsealed: the end of the previous seal.
    catch_up_ms: Option<u64>,
    #[borsh(skip)]
    residues: PartitionMap<Residue>,
    #[borsh(skip)]
    lifetimes: Lifetimes,
    #[borsh(skip)]
    pins: PartitionMap<Pin>,
}

/// Returns the row of `partition` through which a witness of an id in `range` is verified.
pub fn encode_range_row(partition: Partition, range: &SealedRange) -> (RowKey, Vec<u8>) {
    (RowKey::for_sealed_range(partition, range.end_ms.saturating_sub(1)), encode(range))
}

impl Seals {
    pub fn load(network: &Network, shard: ShardId, store: &dyn StateReader) -> Self {
        let genesis = &network.genesis;
        let initial = Self {
            // Shards seal in different intervals, so that validators on one machine do not all write at once.
            interval_count: (shard.0 % u16::from(INTERVALS_PER_SEAL)) as u8,
            // A restore puts all unexpired records in the state.
            catch_up_ms: (!genesis.protocol_version.get_config().seals_records
                || network.get_generation() > 0)
                .then_some(genesis.created_at_ms),
            ..Self::default()
        };
        let seals = store.get(RowKey::for_seals().as_bytes()).map_or(initial, |row| decode_row(&row));
        Self {
            residues: PartitionMap::load(store, RowKey::for_residues()),
            lifetimes: Lifetimes::load(store),
            pins: PartitionMap::load(store, RowKey::for_watermark_pins()),
            ..seals
        }
    }

    /// Returns false only if no bucket has frozen the ids of `time_ms`.
    #[inline]
    pub fn may_be_frozen(&self, time_ms: u64) -> bool {
        time_ms < self.max_frozen_before_ms
    }

    /// Returns the lowest id time for which [`Self::may_be_frozen`] is false.
    pub fn get_frozen_before_ms(&self) -> u64 {
        self.max_frozen_before_ms
    }

    pub fn get_bounds(&self, partition: Partition) -> SealBounds {
        self.bounds.get(&partition).copied().unwrap_or_default()
    }

    pub fn inherit_bounds(&mut self, partition: Partition, bounds: SealBounds) {
        self.max_frozen_before_ms = self.max_frozen_before_ms.max(bounds.frozen_before_ms);
        self.bounds.insert(partition, bounds);
    }

    pub fn get_task(&self) -> Option<&Arc<SealTask>> {
        self.pending.as_ref().map(|pending| &pending.task)
    }

    pub fn get_volumes(&self) -> &Arc<Vec<Volume>> {
        &self.volumes
    }

    pub(crate) fn get_newest_volume_height(&self) -> Height {
        self.volumes.last().map_or(Height(0), |volume| volume.height)
    }

    /// Runs at each snapshot. `interval_index` is that of the snapshot interval of `header`.
    pub fn start_if_due(
        &mut self,
        buckets: &BucketTable,
        header: &BlockHeader,
        interval_index: u64,
        retention_ms: u64,
    ) {
        let (ledger_time_ms, watermark_ms) =
            (header.ledger_time_ms, header.ledger_time_ms.saturating_sub(retention_ms));
        let is_new_interval = std::mem::replace(&mut self.interval_index, interval_index) != interval_index;
        self.interval_count = self.interval_count.saturating_add(is_new_interval.into());
        if self.volumes.first().is_some_and(|volume| volume.end_ms <= watermark_ms) {
            let is_needed =
                |volume: &Volume| volume.end_ms > watermark_ms || self.lifetimes.is_retained(volume.height);
            Arc::make_mut(&mut self.volumes).retain(is_needed);
        }
        let get_unsealed_bytes = |bucket| buckets[bucket].summary.record_bytes.iter().sum::<u64>();
        self.catch_up_ms = self.catch_up_ms.map(|start_ms| start_ms.max(watermark_ms)).filter(|start_ms| {
            start_ms.saturating_add(2 * CATCH_UP_SPAN_MS) < ledger_time_ms
                && buckets.list_active().map(get_unsealed_bytes).sum::<u64>() > MAX_UNSEALED_BYTES
        });
        // A residue goes first, unless continuous moves have already cost a periodic seal.
        let is_periodic_seal_due = match self.has_unsealed_residue() {
            true => self.interval_count >= 2 * INTERVALS_PER_SEAL,
            false => self.interval_count >= INTERVALS_PER_SEAL || self.catch_up_ms.is_some(),
        };
        if self.pending.is_none() && is_periodic_seal_due {
            self.start_periodic_seal(buckets, header, retention_ms);
        }
        if self.pending.is_none() {
            self.start_residue_seal(header.height, self.limit_watermark_ms(watermark_ms));
        }
    }

    fn start_periodic_seal(&mut self, buckets: &BucketTable, header: &BlockHeader, retention_ms: u64) {
        let ledger_time_ms = header.ledger_time_ms;
        self.interval_count = 0;
        let remaining_span_count =
            self.catch_up_ms.map(|start_ms| (ledger_time_ms - start_ms) / CATCH_UP_SPAN_MS);
        self.catch_up_ms = self.catch_up_ms.map(|start_ms| start_ms + CATCH_UP_SPAN_MS);
        let end_ms = self.catch_up_ms.unwrap_or(std::mem::replace(&mut self.next_end_ms, ledger_time_ms));

        let mut sources = Vec::new();
        for bucket in buckets.list_active() {
            let (partition, record_end_ms) =
                (buckets[bucket].partition, buckets[bucket].summary.record_end_ms);
            let start_ms = (self.get_bounds(partition).sealed_before_ms).max(buckets.get_watermark_ms(
                bucket,
                ledger_time_ms,
                retention_ms,
            ));
            if record_end_ms <= start_ms {
                continue;
            }
            let bounds = self.bounds.entry(partition).or_default();
            let unsealed_bytes = buckets[bucket].summary.record_bytes.iter().sum();
            let size_bytes = std::mem::replace(&mut bounds.next_seal_bytes, unsealed_bytes);
            if start_ms < end_ms {
                bounds.frozen_before_ms = bounds.frozen_before_ms.max(end_ms);
                self.max_frozen_before_ms = self.max_frozen_before_ms.max(end_ms);
                let size_bytes = remaining_span_count.map_or(size_bytes, |count| unsealed_bytes / count);
                sources.push((SealSource { bucket, partition, start_ms }, size_bytes));
            }
        }
        self.start_seal(header.height, end_ms, ledger_time_ms.saturating_sub(retention_ms), sources);
    }

    /// Starts a seal unless `sources`, each with the size of its records, is empty.
    fn start_seal(
        &mut self,
        height: Height,
        end_ms: u64,
        watermark_ms: u64,
        sources: Vec<(SealSource, u64)>,
    ) {
        if !sources.is_empty() {
            let (sources, source_bytes) = sources.into_iter().unzip();
            self.pending = Some(PendingSeal {
                task: Arc::new(SealTask { height, end_ms, sources }),
                source_bytes,
                watermark_ms,
                attested_roots: BTreeMap::new(),
                retained_partitions: BTreeSet::new(),
            });
        }
    }

    /// Counts the first attestation of `author` to the seal at `height`, and returns how many name `root`.
    pub fn count_attestation(&mut self, author: ValidatorIndex, height: Height, root: Digest) -> usize {
        let Some(pending) = self.pending.as_mut().filter(|pending| pending.task.height == height) else {
            return 0;
        };
        pending.attested_roots.entry(author).or_insert(root);
        pending.attested_roots.values().filter(|attested| **attested == root).count()
    }

    /// Forgets that `validators` have written the volume of the pending seal.
    pub fn forget_attestations(&mut self, validators: mojave_types::ValidatorSet) {
        if let Some(pending) = &mut self.pending {
            pending.attested_roots.retain(|author, _| !validators.contains(*author));
        }
    }

    /// Ends the pending seal of `shard` with the volume `root`. Returns the ranges of residues, for the buckets' owners.
    /// The records that a bucket has taken along are sealed again by its new owner.
    pub fn finish_seal(
        &mut self,
        buckets: &mut BucketTable,
        rows: &mut RowStore,
        journal: &mut Journal,
        shard: ShardId,
        root: Digest,
    ) -> Vec<(BucketId, SealedRange)> {
        let mut residue_ranges = Vec::new();
        let Some(PendingSeal { task, source_bytes, retained_partitions, .. }) = self.pending.take() else {
            return residue_ranges;
        };
        let (height, end_ms, mut is_shared) = (task.height, task.end_ms, false);
        for (&SealSource { bucket, partition, start_ms }, size_bytes) in task.sources.iter().zip(source_bytes)
        {
            let range = SealedRange { start_ms, end_ms, shard, root };
            if !buckets.is_active(bucket) || buckets[bucket].partition != partition {
                is_shared = true;
                residue_ranges.extend(self.finish_residue(partition, range).map(|range| (bucket, range)));
                continue;
            }
            let (key, value) = encode_range_row(partition, &range);
            rows.write_unversioned(journal, key, Some(value));
            let (bounds, summary) =
                (self.bounds.entry(partition).or_default(), buckets.get_summary_mut(bucket));
            let size_bytes = if summary.record_end_ms <= end_ms { u64::MAX } else { size_bytes };
            bounds.sealed_before_ms = end_ms;
            bounds.next_seal_bytes = bounds.next_seal_bytes.saturating_sub(size_bytes);
            summary.record_bytes = [summary.record_bytes.iter().sum::<u64>().saturating_sub(size_bytes), 0];
        }
        retained_partitions.into_iter().for_each(|partition| journal.drop_partition(partition));
        Arc::make_mut(&mut self.volumes).push(Volume { height, end_ms, root });
        self.lifetimes.insert_volume(height, is_shared);
        if !residue_ranges.is_empty() {
            // It drops their partitions.
            journal.request_snapshot();
        }
        residue_ranges
    }

    /// Gives up a pending seal that has held the store's watermark for half of `retention_ms`, since it may never get a
    /// quorum. Its records stay frozen, and the next seal includes those that have not expired.
    pub fn abandon_if_stale(&mut self, journal: &mut Journal, ledger_time_ms: u64, retention_ms: u64) {
        let watermark_ms = self.limit_watermark_ms(ledger_time_ms.saturating_sub(retention_ms));
        let max_watermark_ms = watermark_ms.saturating_sub(retention_ms / 2);
        if let Some(pending) = self.pending.take_if(|pending| pending.watermark_ms < max_watermark_ms) {
            pending.retained_partitions.into_iter().for_each(|partition| journal.drop_partition(partition));
        }
    }

    /// Keeps the unsealed residues and the sources of the pending seal that `journal` would drop, and returns them.
    pub fn retain_sources(&mut self, journal: &mut Journal) -> Vec<Partition> {
        let mut kept = self.retain_residues(journal);
        if let Some(pending) = &mut self.pending {
            let partitions = pending.task.sources.iter().map(|source| source.partition);
            pending
                .retained_partitions
                .extend(partitions.filter(|partition| journal.cancel_drop(*partition)));
            kept.extend(&pending.retained_partitions);
        }
        kept
    }

    /// Returns the highest watermark that the store may apply.
    pub fn get_max_watermark_ms(&self) -> u64 {
        self.limit_watermark_ms(self.pending.as_ref().map_or(u64::MAX, |pending| pending.watermark_ms))
    }

    /// Adds this state to a snapshot of `live_partitions`, which ascend. Returns `StateChanges::record_watermarks_ms`.
    pub fn write_row(
        &mut self,
        journal: &mut Journal,
        live_partitions: &[Partition],
    ) -> Vec<(Partition, u64)> {
        self.bounds.retain(|partition, _| live_partitions.binary_search(partition).is_ok());
        journal.write_log.append(&RowKey::for_seals(), Some(&encode(self)));
        self.residues.write_row(journal, RowKey::for_residues());
        self.lifetimes.write_row(journal);
        self.pins.write_row(journal, RowKey::for_watermark_pins());
        self.bounds.iter().map(|(partition, bounds)| (*partition, bounds.sealed_before_ms)).collect()
    }
}
