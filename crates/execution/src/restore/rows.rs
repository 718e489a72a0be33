//! Divides a replayed state among the shards, as the rows from which their validators start the new generation.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_control::{SaleForecast, UpcomingSale};
use mojave_ledger::EventRow;
use mojave_state::keys::{RowKey, decode_row};
use mojave_state::{Bucket, BucketStatus, BucketTable, expand_record, visit_canonical_rows};
use mojave_types::storage::{ChangeSet, ChangeVisitor, Partition, SharedReader, Watermarks};
use mojave_types::{
    BucketId, CONTROL_SHARD, Certificate, Epoch, EventId, MoveId, Ownership, SeatRange, ShardEvent, ShardId,
    SystemConfig, Value, encode,
};

use super::{Replay, list_buckets};
use crate::shard_row::ShardRow;
use crate::system_row::SystemRow;

/// A piece takes no further bucket from this size on.
const TARGET_PIECE_BYTES: u64 = 64 << 20;

/// What the first commit of a generation still has to do, so that its blocks continue the old ones without a gap.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RestoreRow {
    /// Those of the first block: the epoch, the configuration and the aborted moves.
    pub epoch_events: Vec<ShardEvent>,
    /// They are in a later block, because readers order them after the first block of their source.
    pub activations: Vec<ShardEvent>,
    /// The cancellations that only other shards know.
    pub cancellations: Vec<EventId>,
    /// The receipts that were in transit to this shard's buckets. Each is a row.
    pub receipt_count: u64,
    pub receipt_value: Value,
}

pub(crate) fn get_receipt_key(index: u64) -> RowKey {
    RowKey::for_parked_receipt(MoveId(u32::MAX), index)
}

/// The state of one shard at its last kept block.
pub struct RestoredShard {
    /// `None` at height 0.
    pub certificate: Option<Certificate>,
    /// Non-overlapping pieces in ascending order. They read the store of the replay.
    pub rows: Vec<Box<dyn ChangeSet>>,
    pub live_partitions: Vec<Partition>,
    pub watermark_ms: u64,
}

/// Copies the unexpired rows of some buckets to the partitions of their owner, alike from any start of the replay.
struct BucketCopies {
    store: SharedReader,
    buckets: Vec<(BucketId, Bucket)>,
}

impl ChangeSet for BucketCopies {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        for (id, bucket) in &self.buckets {
            let source = Partition::for_genesis(*id);
            let watermarks =
                Watermarks { watermark_ms: bucket.summary.watermark_ms, ..Watermarks::default() };
            visit_canonical_rows(&*self.store, source, |key, value| {
                if !watermarks.is_expired(key.as_bytes()) {
                    visit(RowKey::from_suffix(bucket.partition, key.get_suffix()).as_bytes(), Some(value));
                }
            });
        }
    }
}

struct ShardRows(BTreeMap<RowKey, Vec<u8>>);

impl ChangeSet for ShardRows {
    fn visit_sorted(&mut self, visit: &mut ChangeVisitor<'_>) {
        self.0.iter().for_each(|(key, value)| visit(key.as_bytes(), Some(value)));
    }
}

impl Replay {
    /// Returns the state with which `shard` starts `epoch`, at the consensus `position`. The store must have all changes.
    pub fn build_shard(&self, shard: ShardId, epoch: Epoch, position: Vec<u8>) -> RestoredShard {
        let (store, progress) = (&self.ledger.state.store, &self.shards[shard.index()]);
        let mut control = self.control.clone();
        let (aborted_ids, config) = control.start_generation(&self.network, epoch);
        let ownership = Arc::new(control.get_ownership().clone());
        let restore_bucket = |id| match ownership.get_owner(id) == shard {
            true => self.build_bucket(id),
            false => Bucket::new(id, false),
        };
        let buckets = BucketTable::new(list_buckets().map(restore_bucket).collect());

        let mut rows = self.build_restore_rows(shard, &ownership, &buckets, (&aborted_ids, &config));
        let is_control = shard == CONTROL_SHARD;
        if is_control && config.protocol_version.find_config().is_some_and(|config| config.forecasts_sales) {
            let forecast =
                Some(self.build_forecast()).filter(|forecast| *forecast != SaleForecast::default());
            rows.extend(forecast.map(|forecast| (RowKey::for_sale_forecast(), encode(&forecast))));
        }
        let system = SystemRow {
            config,
            control: is_control.then(|| control.system.clone()),
            ..SystemRow::load(&self.network, shard, &**store)
        };
        let row = ShardRow {
            header: progress.header.clone(),
            position: Some(position),
            ownership,
            control: is_control.then(|| Arc::new(control)),
            ..ShardRow::load(&self.network, shard, &**store).0
        };
        rows.insert(RowKey::for_system_state(), encode(&system));
        rows.insert(RowKey::for_shard_state(), row.encode_row(&self.network, &buckets));

        let mut active: Vec<_> = buckets.list_active().map(|id| (id, buckets[id])).collect();
        active.sort_by_key(|(_, bucket)| bucket.partition);
        let partitions = active.iter().map(|(_, bucket)| bucket.partition);
        let retention_ms = self.network.settings.parameters.record_retention_ms;
        RestoredShard {
            certificate: progress.certificate.clone(),
            live_partitions: partitions.chain([Partition::SHARD]).collect(),
            rows: plan_copies(store, active).chain([Box::new(ShardRows(rows)) as _]).collect(),
            watermark_ms: progress.header.ledger_time_ms.saturating_sub(retention_ms),
        }
    }

    /// Announcements of sales are in no block, so it reads the ranges that have not opened.
    fn build_forecast(&self) -> SaleForecast {
        let mut forecast = SaleForecast::default();
        for bucket in list_buckets() {
            let time_ms = self.get_header(self.control.get_ownership().get_owner(bucket)).ledger_time_ms;
            let (start, end) = RowKey::get_event_range(Partition::for_genesis(bucket));
            self.ledger.state.store.scan(start.as_bytes(), end.as_bytes(), &mut |key, value| {
                let page = RowKey::from_bytes(key).is_event_page().then(|| decode_row::<EventRow>(value));
                for SeatRange { opens_at_ms, seat_count, .. } in page.unwrap_or_default().ranges {
                    if opens_at_ms > time_ms {
                        forecast.add_sale(UpcomingSale { bucket, opens_at_ms, seat_count }, time_ms);
                    }
                }
                true
            });
        }
        forecast
    }

    fn build_bucket(&self, id: BucketId) -> Bucket {
        let mut summary = self.ledger.state.buckets[id].summary;
        summary.watermark_ms = self.get_watermark_ms(id);
        let (start, end) = RowKey::get_record_range(Partition::for_genesis(id), summary.watermark_ms);
        self.ledger.state.store.scan(start.as_bytes(), end.as_bytes(), &mut |key, value| {
            let key = RowKey::from_bytes(key);
            summary.record_bytes[0] += (key.as_bytes().len() + expand_record(&key, value).len()) as u64;
            summary.record_end_ms = key.parse_request_key().id.timestamp_ms() + 1;
            true
        });
        let partition = self.partitions[id.index()];
        Bucket { status: BucketStatus::Active, partition, summary, ..Bucket::new(id, true) }
    }

    /// Returns the `RestoreRow` with its receipts, and the cancellations that `shard` knows.
    fn build_restore_rows(
        &self,
        shard: ShardId,
        ownership: &Ownership,
        buckets: &BucketTable,
        (aborted_ids, config): (&[MoveId], &SystemConfig),
    ) -> BTreeMap<RowKey, Vec<u8>> {
        let progress = &self.shards[shard.index()];
        let missed_epochs = self.epochs.range(progress.header.epoch + 1..);
        let moves = missed_epochs.flat_map(|(_, moves)| moves).copied().collect();
        let mut epoch_events = vec![ShardEvent::EpochStarted { moves }];
        epoch_events
            .extend((*config != progress.config).then(|| ShardEvent::SystemConfigChanged(config.clone())));
        if shard == CONTROL_SHARD {
            epoch_events.extend(aborted_ids.iter().map(|&id| ShardEvent::MoveAborted { id }));
        }
        let switches = self.switches.iter().filter(|(_, switch)| switch.route.destination == shard);
        let activations = switches.map(|(&bucket, switch)| {
            let summary = buckets[bucket].summary;
            ShardEvent::BucketActivated {
                id: switch.id,
                bucket,
                size_bytes: summary.row_bytes + summary.record_bytes[0],
            }
        });
        let list_partial = |is_known| {
            let cancellations = self.partial_cancellations.iter();
            cancellations
                .filter(move |(_, shards)| shards.contains(&shard) == is_known)
                .map(|(event, _)| *event)
        };
        let known_events = self.cancellations.iter().copied().chain(list_partial(true));
        let mut rows: BTreeMap<_, _> =
            known_events.map(|event| (RowKey::for_cancelled_event(event), encode(&true))).collect();
        let mut row = RestoreRow {
            epoch_events,
            activations: activations.collect(),
            cancellations: list_partial(false).collect(),
            receipt_count: 0,
            receipt_value: Value::default(),
        };
        for receipt in self.ledger.list_receipts() {
            if ownership.get_owner(receipt.account.bucket()) == shard {
                rows.insert(get_receipt_key(row.receipt_count), encode(receipt));
                row.receipt_count += 1;
                row.receipt_value = row.receipt_value.wrapping_add(receipt.body.get_value());
            }
        }
        rows.insert(RowKey::for_restore(), encode(&row));
        rows
    }
}

fn plan_copies(
    store: &SharedReader,
    buckets: Vec<(BucketId, Bucket)>,
) -> impl Iterator<Item = Box<dyn ChangeSet>> {
    let (mut pieces, mut total_bytes) = (BTreeMap::<u64, Vec<_>>::new(), 0);
    for (id, bucket) in buckets {
        pieces.entry(total_bytes / TARGET_PIECE_BYTES).or_default().push((id, bucket));
        total_bytes += bucket.summary.row_bytes + bucket.summary.record_bytes[0];
    }
    pieces.into_values().map(|buckets| Box::new(BucketCopies { store: store.clone(), buckets }) as _)
}
