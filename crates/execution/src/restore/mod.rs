//! Rebuilds the state of all shards from their blocks, for `mojave restore`. `docs/restore-before-protocol-5.md` has the design.
//!
//! Blocks lack signatures and channel messages, so they cannot be executed again. Their entries do determine every row of
//! every bucket, and the receipts in transit. Channels, moves and seals start empty in the new generation.

mod dependencies;
mod import;
mod ledger;
mod progress;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_control::ControlState;
use mojave_ledger::Environment;
use mojave_types::storage::{Partition, SharedReader, StateChanges};
use mojave_types::{
    BUCKET_COUNT, BlockHeader, BucketId, BucketMove, CONTROL_SHARD, Certificate, CertifiedBlock, Epoch,
    EventId, Height, MoveId, Network, Receipt, Restore, ShardEvent, ShardId, SystemConfig,
};

pub use self::import::{RowMap, StateImport};
use self::ledger::ReplayedLedger;
pub use self::rows::RestoredShard;
pub(crate) use self::rows::{RestoreRow, get_receipt_key};
use crate::genesis::summarize_buckets;
use crate::shard_row::ShardRow;
use crate::system_row::SystemRow;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ReplayError(String);

#[derive(BorshSerialize, BorshDeserialize)]
struct ShardProgress {
    /// That of the last replayed block, or of genesis.
    header: BlockHeader,
    certificate: Option<Certificate>,
    config: SystemConfig,
}

/// A move that the control shard has switched, and whose destination has not activated the bucket.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Switch {
    id: MoveId,
    route: BucketMove,
    epoch: Epoch,
}

/// The state of the whole network at a consistent cut. It depends on that cut alone, and not on the order of the shards.
pub struct Replay {
    network: Arc<Network>,
    ledger: ReplayedLedger,
    /// Indexed by shard.
    shards: Vec<ShardProgress>,
    /// Where the current owner stores each bucket. The replay keeps every bucket in its partition of genesis.
    partitions: Vec<Partition>,
    control: ControlState,
    /// The moves of the epochs that some shard has not started.
    epochs: BTreeMap<Epoch, Vec<(MoveId, BucketMove)>>,
    switches: BTreeMap<BucketId, Switch>,
    /// The cancellations that every shard knows.
    cancellations: BTreeSet<EventId>,
    /// The others, each with the shards that know it.
    partial_cancellations: BTreeMap<EventId, BTreeSet<ShardId>>,
}

impl Replay {
    /// `store` has the rows of `genesis::plan_rows` for all shards, and must receive each result of `take_changes`.
    pub fn open(network: Arc<Network>, store: SharedReader) -> Self {
        let open_shard = |shard| ShardProgress {
            header: ShardRow::load(&network, shard, &*store).0.header,
            certificate: None,
            config: SystemRow::load(&network, shard, &*store).config,
        };
        Self {
            shards: network.shards().map(open_shard).collect(),
            partitions: list_buckets().map(Partition::for_genesis).collect(),
            control: ControlState::new(&network),
            epochs: BTreeMap::new(),
            switches: BTreeMap::new(),
            cancellations: BTreeSet::new(),
            partial_cancellations: BTreeMap::new(),
            ledger: ReplayedLedger::open(
                &network,
                store,
                network.shards().flat_map(|shard| summarize_buckets(&network, shard)),
            ),
            network,
        }
    }

    /// Returns the header of the last replayed block of `shard`. At height 0 it has the time of genesis.
    pub fn get_header(&self, shard: ShardId) -> &BlockHeader {
        &self.shards[shard.index()].header
    }

    /// Returns the restore that keeps exactly the replayed blocks.
    pub fn build_restore(&self) -> Restore {
        let headers = self.shards.iter().map(|progress| &progress.header);
        let shard_times_ms: Vec<_> = headers.clone().map(|header| header.ledger_time_ms).collect();
        let ledger_time_ms = shard_times_ms.iter().copied().min().unwrap_or_default();
        let heights = headers.map(|header| header.height).collect();
        Restore { heights, ledger_time_ms, shard_times_ms, ..Restore::default() }
    }

    /// Returns them oldest first.
    pub fn list_receipts_in_transit(&self) -> Vec<&Receipt> {
        self.ledger.list_receipts()
    }

    /// Applies an authentic `block` for which [`Self::can_apply`] holds. After an error the replay is unusable.
    pub fn apply_block(&mut self, block: &CertifiedBlock) -> Result<(), ReplayError> {
        let header = &block.certificate.header;
        let BlockHeader { shard, height, .. } = *header;
        self.try_block(block).map_err(|reason| {
            ReplayError(format!("cannot replay block {height} of shard {shard}: {reason}"))
        })?;
        let progress = &mut self.shards[shard.index()];
        (progress.header, progress.certificate) = (header.clone(), Some(block.certificate.clone()));
        let min_epoch = self.shards.iter().map(|progress| progress.header.epoch).min();
        self.epochs.retain(|epoch, _| Some(*epoch) > min_epoch);
        Ok(())
    }

    fn try_block(&mut self, block: &CertifiedBlock) -> Result<(), String> {
        let (header, network) = (&block.certificate.header, self.network.clone());
        let previous = self.get_header(header.shard);
        let parent = if previous.height == Height(0) { network.id } else { previous.compute_hash() };
        if (header.height, header.parent) != (previous.height + 1, parent) {
            return Err(format!("it does not continue block {}", previous.height));
        }
        let generation = header.epoch.get_generation();
        if self.shards.iter().all(|progress| progress.header.epoch.get_generation() < generation) {
            // The restore has handed off every switched bucket at this cut.
            for bucket in list_buckets() {
                self.ledger.state.buckets.get_summary_mut(bucket).watermark_ms =
                    self.get_watermark_ms(bucket);
            }
        }
        for (event, shards) in &self.partial_cancellations {
            self.ledger.set_cancellation_known(*event, shards.contains(&header.shard));
        }
        block.events.iter().for_each(|event| self.apply_event(header, event));
        let version = self.shards[header.shard.index()].config.protocol_version;
        let protocol = (version.find_config())
            .ok_or_else(|| format!("this release does not support protocol version {version}"))?;
        let environment =
            Environment { settings: &network.settings, protocol, ledger_time_ms: header.ledger_time_ms };
        let mut start = 0;
        for event in &block.events {
            if let ShardEvent::EventCancelled { event, entry_index } = *event {
                let end = (entry_index as usize).clamp(start, block.entries.len());
                self.ledger.apply_entries(&environment, block, start..end)?;
                self.learn_cancellation(header.shard, event);
                start = end;
            }
        }
        self.ledger.apply_entries(&environment, block, start..block.entries.len())?;
        self.ledger.finish_block();
        Ok(())
    }

    fn apply_event(&mut self, header: &BlockHeader, event: &ShardEvent) {
        if header.shard == CONTROL_SHARD {
            self.control.replay_event(event, header.epoch, header.ledger_time_ms);
        }
        match event {
            ShardEvent::EpochStarted { moves } => {
                for &(id, route) in moves {
                    if header.shard == CONTROL_SHARD {
                        self.epochs.entry(header.epoch).or_default().push((id, route));
                        self.switches.insert(route.bucket, Switch { id, route, epoch: header.epoch });
                        self.partitions[route.bucket.index()] = Partition::for_move(id);
                    }
                    if header.shard == route.source && !self.starts_generation(header) {
                        self.raise_watermark(route.bucket, header.ledger_time_ms);
                    }
                }
            }
            ShardEvent::BucketActivated { bucket, .. } => _ = self.switches.remove(bucket),
            ShardEvent::SystemConfigChanged(config) => {
                self.shards[header.shard.index()].config = config.clone();
            }
            ShardEvent::PlanDecided(_)
            | ShardEvent::MoveStarted { .. }
            | ShardEvent::MoveAborted { .. }
            | ShardEvent::CheckpointCertified(_)
            | ShardEvent::BucketStaged { .. }
            | ShardEvent::OrderRateReceived { .. }
            | ShardEvent::DrawReceived { .. }
            | ShardEvent::TimerLeadChanged { .. }
            | ShardEvent::ProposalApplied(_)
            | ShardEvent::ShardRetired(_)
            | ShardEvent::CommitteeEnded(_)
            | ShardEvent::EventCancelled { .. } => {}
        }
    }

    fn starts_generation(&self, header: &BlockHeader) -> bool {
        header.epoch.get_generation() > self.get_header(header.shard).epoch.get_generation()
    }

    fn learn_cancellation(&mut self, shard: ShardId, event: EventId) {
        // Before `rejects_repeated_cancellations`, an event may be announced more than once.
        if self.cancellations.contains(&event) {
            return;
        }
        self.ledger.set_cancellation_known(event, true);
        let shards = self.partial_cancellations.entry(event).or_default();
        shards.insert(shard);
        if shards.len() == self.shards.len() {
            self.partial_cancellations.remove(&event);
            self.cancellations.insert(event);
        }
    }

    /// The watermark is in the replayed state, because the rules take the account time from it.
    fn raise_watermark(&mut self, bucket: BucketId, ledger_time_ms: u64) {
        let retention_ms = self.network.settings.parameters.record_retention_ms;
        let watermark_ms = &mut self.ledger.state.buckets.get_summary_mut(bucket).watermark_ms;
        *watermark_ms = ledger_time_ms.saturating_sub(retention_ms).max(*watermark_ms);
    }

    /// Returns the id time below which `bucket` has no records.
    fn get_watermark_ms(&self, bucket: BucketId) -> u64 {
        let executing_shard = match self.switches.get(&bucket) {
            None => Some(self.control.get_ownership().get_owner(bucket)),
            Some(switch) => {
                Some(switch.route.source).filter(|source| self.get_header(*source).epoch < switch.epoch)
            }
        };
        let ledger_time_ms = executing_shard.map_or(0, |shard| self.get_header(shard).ledger_time_ms);
        let retention_ms = self.network.settings.parameters.record_retention_ms;
        ledger_time_ms
            .saturating_sub(retention_ms)
            .max(self.ledger.state.buckets[bucket].summary.watermark_ms)
    }

    /// Returns the size of the rows that wait in memory for `take_changes`.
    pub fn count_unflushed_bytes(&self) -> u64 {
        self.ledger.state.journal.write_log.get_finished_bytes()
    }

    /// Returns the rows changed since the previous call. They must be in the store before any other call.
    pub fn take_changes(&mut self) -> StateChanges {
        let record_watermarks_ms: Vec<_> = list_buckets()
            .map(|bucket| (Partition::for_genesis(bucket), self.get_watermark_ms(bucket)))
            .collect();
        let (height, rows) = self.ledger.take_changes();
        StateChanges {
            height,
            rows,
            live_partitions: record_watermarks_ms.iter().map(|(partition, _)| *partition).collect(),
            dropped_partitions: Vec::new(),
            watermark_ms: 0,
            record_watermarks_ms,
        }
    }

    /// Checks the replayed money and tickets against genesis and the certified headers.
    pub fn verify_totals(&self) -> Result<(), ReplayError> {
        let values = self.ledger.list_receipts().into_iter().map(|receipt| receipt.body.get_value());
        let total = values.fold(self.ledger.state.buckets.get_held(), |sum, value| sum.wrapping_add(value));
        let issued_counts = self.shards.iter().map(|progress| progress.header.totals.issued_tickets);
        let expected = (self.network.genesis.compute_supply(), issued_counts.fold(0, u64::wrapping_add));
        let actual = (u128::from(total.money), total.tickets);
        (actual == expected).then_some(()).ok_or_else(|| {
            ReplayError(format!("the replayed money and tickets must be {expected:?}, got {actual:?}"))
        })
    }
}

fn list_buckets() -> impl Iterator<Item = BucketId> {
    (0..BUCKET_COUNT as u16).map(BucketId)
}
