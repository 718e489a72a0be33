//! Starts a replay from one snapshot of each shard's validators, instead of from genesis.
//!
//! The snapshots must be *quiescent*: every message that one shard has sent, the other has executed, and no bucket is on its
//! way. They are then a consistent cut without a receipt in transit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use mojave_crypto::Digest;
use mojave_state::keys::{BucketRowKind, RowKey, decode_row};
use mojave_state::{Bucket, BucketStatus, BucketSummary, Seals};
use mojave_types::storage::{Partition, SharedReader, StateReader, get_row_time_ms};
use mojave_types::volume::{SealedRange, VolumeKey};
use mojave_types::{BlockHeader, BucketId, CONTROL_SHARD, Certificate, EventId, Network, ShardId};

use super::ledger::ReplayedLedger;
use super::{Replay, ReplayError, ShardProgress, list_buckets};
use crate::shard_row::ShardRow;
use crate::system_row::{SystemRow, load_optional_row};

/// Rows by their keys.
pub type RowMap = BTreeMap<Vec<u8>, Vec<u8>>;

struct RowMapReader<'a>(&'a RowMap);

impl StateReader for RowMapReader<'_> {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).cloned()
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.range(start.to_vec()..).all(|(key, value)| key.as_slice() < end && visit(key, value));
    }
}

struct ImportedShard {
    row: ShardRow,
    system: SystemRow,
    buckets: Vec<Bucket>,
    cancellations: BTreeSet<EventId>,
}

impl ImportedShard {
    fn load(network: &Network, shard: ShardId, rows: &RowMap) -> Result<Self, ReplayError> {
        let store = &RowMapReader(rows);
        let system = SystemRow::load(network, shard, store);
        let version = system.config.protocol_version;
        if version.find_config().is_none() {
            return Err(ReplayError(format!("this release does not support protocol version {version}")));
        }
        let (row, buckets) = ShardRow::load(network, shard, store);
        if row.header.epoch < network.get_first_epoch() {
            return Err(ReplayError(format!("shard {shard} has no snapshot since the last restore")));
        }
        if !load_optional_row::<Range<u64>>(store, RowKey::for_restored_receipt_range()).is_empty() {
            return Err(ReplayError(format!("receipts of the last restore to shard {shard} are in transit")));
        }
        if !row.destination.list_ids().is_empty() || Seals::load(network, shard, store).has_unsealed_residue()
        {
            return Err(ReplayError(format!("a move of shard {shard} has not ended")));
        }
        let cancellations =
            rows.keys().filter_map(|key| RowKey::from_bytes(key).parse_cancelled_event()).collect();
        Ok(Self { row, system, buckets, cancellations })
    }
}

/// Converts the rows of quiescent snapshots and of their volumes to those of a replay.
pub struct StateImport {
    network: Arc<Network>,
    /// Indexed by shard.
    shards: Vec<ImportedShard>,
    /// Indexed by bucket: as its owner has it, with its current watermark.
    buckets: Vec<Bucket>,
    bucket_ids: BTreeMap<(ShardId, Partition), BucketId>,
    /// They replace all other records of their keys.
    late_records: RowMap,
    /// For each volume, the id times that each bucket has in it.
    sealed_ranges: BTreeMap<(ShardId, Digest), BTreeMap<BucketId, Range<u64>>>,
}

impl StateImport {
    /// `shard_rows` has the rows of `Partition::SHARD` of each snapshot. It fails unless those are quiescent.
    pub fn new(network: Arc<Network>, shard_rows: &[RowMap]) -> Result<Self, ReplayError> {
        let load_shard = |(shard, rows)| ImportedShard::load(&network, shard, rows);
        let shards: Vec<_> = network.shards().zip(shard_rows).map(load_shard).collect::<Result<_, _>>()?;
        let control = &shards[CONTROL_SHARD.index()];
        for (shard, imported) in network.shards().zip(&shards) {
            for (peer, channel) in network.shards().zip(&imported.row.channels) {
                let received_count =
                    shards[peer.index()].row.channels[shard.index()].get_progress().received_count;
                if channel.get_closed_count() != received_count {
                    return Err(ReplayError(format!(
                        "messages from shard {shard} to shard {peer} are in transit"
                    )));
                }
            }
            if (&imported.row.ownership, &imported.cancellations)
                != (&control.row.ownership, &control.cancellations)
            {
                return Err(ReplayError(format!(
                    "shard {shard} has another epoch or other cancellations than shard 0"
                )));
            }
        }
        let (mut buckets, mut bucket_ids) = (Vec::new(), BTreeMap::new());
        for id in list_buckets() {
            let owner = control.row.ownership.get_owner(id);
            let (mut bucket, header) =
                (shards[owner.index()].buckets[id.index()], &shards[owner.index()].row.header);
            if bucket.status != BucketStatus::Active {
                return Err(ReplayError(format!("bucket {} is not active on shard {owner}", id.0)));
            }
            let watermark_ms =
                header.ledger_time_ms.saturating_sub(network.settings.parameters.record_retention_ms);
            let watermark_ms = watermark_ms.max(bucket.summary.watermark_ms);
            // A restore counts the records again.
            bucket.summary =
                BucketSummary { watermark_ms, record_bytes: [0; 2], record_end_ms: 0, ..bucket.summary };
            bucket_ids.insert((owner, bucket.partition), id);
            buckets.push(bucket);
        }
        let (late_records, sealed_ranges) = Default::default();
        Ok(Self { network, shards, buckets, bucket_ids, late_records, sealed_ranges })
    }

    pub fn get_header(&self, shard: ShardId) -> &BlockHeader {
        &self.shards[shard.index()].row.header
    }

    /// Takes a row of the snapshot of `shard`, and returns the key under which the replay's store needs it now, if any.
    pub fn convert_row(&mut self, shard: ShardId, key: &[u8], value: &[u8]) -> Option<Vec<u8>> {
        let key = RowKey::from_bytes(key);
        let id = *self.bucket_ids.get(&(shard, key.get_partition()))?;
        let summary = &mut self.buckets[id.index()].summary;
        if get_row_time_ms(key.as_bytes()).is_some_and(|time_ms| time_ms < summary.watermark_ms) {
            return None;
        }
        let partition = Partition::for_genesis(id);
        match key.classify_bucket_row() {
            BucketRowKind::Plain => {
                return Some(RowKey::from_suffix(partition, key.get_suffix()).as_bytes().to_vec());
            }
            BucketRowKind::LateRecord => {
                let key = RowKey::for_record(partition, key.parse_request_key());
                self.late_records.insert(key.as_bytes().to_vec(), value.to_vec());
            }
            BucketRowKind::LateCount => {}
            BucketRowKind::LateSizes => {
                let record_bytes: u64 = decode_row::<BTreeMap<u64, u64>>(value).values().sum();
                let size_bytes = record_bytes + (key.as_bytes().len() + value.len()) as u64;
                summary.row_bytes = summary.row_bytes.saturating_sub(size_bytes);
            }
            BucketRowKind::SealedRange => {
                let SealedRange { start_ms, end_ms, shard, root } = decode_row(value);
                let times_ms = start_ms.max(summary.watermark_ms)..end_ms;
                self.sealed_ranges.entry((shard, root)).or_default().insert(id, times_ms);
            }
        }
        None
    }

    /// Returns the volumes that the converted rows name, each with the shard that keeps it.
    pub fn list_volumes(&self) -> Vec<(ShardId, Digest)> {
        self.sealed_ranges.keys().copied().collect()
    }

    /// Returns the key under which the replay's store needs the record `key` of `volume`, if any.
    pub fn convert_sealed_key(&self, volume: (ShardId, Digest), key: VolumeKey) -> Option<Vec<u8>> {
        let (bucket, key) = key.split_fields();
        let is_live = self.sealed_ranges.get(&volume)?.get(&bucket)?.contains(&key.id.timestamp_ms());
        is_live.then(|| RowKey::for_record(Partition::for_genesis(bucket), key).as_bytes().to_vec())
    }

    /// Returns the rows that the store must receive after all others.
    pub fn take_late_records(&mut self) -> RowMap {
        std::mem::take(&mut self.late_records)
    }

    /// `store` has all converted rows, and `certificates` those of the shards' headers.
    pub fn start_replay(
        self,
        store: SharedReader,
        certificates: Vec<Certificate>,
    ) -> Result<Replay, ReplayError> {
        let Self { network, shards, buckets, .. } = self;
        let ImportedShard { row, system, cancellations, .. } = &shards[CONTROL_SHARD.index()];
        let Some((control, system_control)) = row.control.as_deref().zip(system.control.clone()) else {
            return Err(ReplayError("the snapshot of shard 0 lacks the control state".to_owned()));
        };
        let (mut control, cancellations) = (control.clone(), cancellations.clone());
        control.system = system_control;
        let summaries = list_buckets().zip(buckets.iter().map(|bucket| bucket.summary));
        let mut ledger = ReplayedLedger::open(&network, store, summaries);
        cancellations.iter().for_each(|event| ledger.set_cancellation_known(*event, true));
        let build_progress = |(shard, certificate): (ImportedShard, Certificate)| {
            let BlockHeader { shard: id, height, .. } = shard.row.header;
            match certificate.header == shard.row.header {
                true => Ok(ShardProgress {
                    header: shard.row.header,
                    certificate: Some(certificate),
                    config: shard.system.config,
                }),
                false => Err(ReplayError(format!(
                    "the archive has another block {height} of shard {id} than its validators"
                ))),
            }
        };
        Ok(Replay {
            shards: shards.into_iter().zip(certificates).map(build_progress).collect::<Result<_, _>>()?,
            partitions: buckets.iter().map(|bucket| bucket.partition).collect(),
            epochs: BTreeMap::new(),
            switches: BTreeMap::new(),
            partial_cancellations: BTreeMap::new(),
            network,
            ledger,
            control,
            cancellations,
        })
    }
}
