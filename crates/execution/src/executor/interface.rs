//! What a validator asks of the executor between commits. Nothing here changes the replicated state.

use std::ops::Range;

use mojave_state::StoreReads;
use mojave_types::volume::RecordWitness;
use mojave_types::{
    AccountId, Answer, BlockHeader, BucketId, ChannelState, Height, Item, MoveTask, ProtocolConfig,
    ProtocolVersion, Query, Record, Refusal, RequestKey, SegmentRun, ShardId, SignedRequest, SystemConfig,
    ValidatorIndex,
};

use super::Executor;
use crate::block::ExecutionError;
use crate::channels::{Channel, ChannelProgress};
use crate::hops::RecordKeeper;
use crate::prefetch::{PrefetchPlan, Prefetched};
use crate::query::ReadClock;
use crate::routing;
use crate::sealed_lookup::SealedLookup;

impl Executor {
    /// Tells the executor that the snapshot at `height` is in the store, so that its rows may leave memory.
    pub fn confirm_flush(&mut self, height: Height) {
        self.state.confirm_flush(height);
    }

    pub fn get_height(&self) -> Height {
        self.get_header().height
    }

    /// Returns the newest header. At height 0 it holds only the shard, the time and the totals of genesis.
    pub fn get_header(&self) -> &BlockHeader {
        self.block.get_finished_header()
    }

    /// Returns the configuration under which the next commit starts.
    pub fn get_system_config(&self) -> &SystemConfig {
        &self.system_config
    }

    /// Returns the rules of the next commit. After an unsupported version is activated, they are still supported ones.
    pub fn get_protocol(&self) -> &'static ProtocolConfig {
        self.protocol
    }

    /// Returns the last version that `validator` of this shard has reported, or else that of genesis.
    pub fn get_reported_version(&self, validator: ValidatorIndex) -> ProtocolVersion {
        self.version_reports.get_version(validator)
    }

    /// Returns why nothing more can be executed. It is set from the start if a newer release wrote the snapshot.
    pub fn get_error(&self) -> Option<ExecutionError> {
        self.error
    }

    /// Returns the consensus position of the newest commit, or `None` at genesis.
    pub fn get_position(&self) -> Option<&[u8]> {
        self.position.as_deref()
    }

    /// Returns the ledger time from which the shard's own work needs another block, even an empty one. While ledger time
    /// stands still, only its distance from the newest header's time has a meaning.
    pub fn get_tick_deadline_ms(&self) -> Option<u64> {
        if self.awaits_first_block()
            || self.has_ended_term()
            || self.is_handover_due()
            || !self.restored_receipts.is_empty()
            || self.channels.has_work()
            || self.source.has_work(&self.channels, &self.network.settings.parameters)
            || self.destination.has_work()
        {
            return Some(self.get_header().ledger_time_ms);
        }
        let deadlines = [
            self.destination.get_staging_deadline_ms(),
            self.snapshots.get_deadline_ms(),
            self.get_drain_deadline_ms(),
            self.cart_timeouts.get_next_deadline_ms(),
        ];
        let deadline_ms = deadlines
            .into_iter()
            .flatten()
            .min()
            .map(|time_ms| self.timer.convert_to_ledger_time_ms(time_ms));
        deadline_ms.into_iter().chain(self.pending_draws.get_deadline_ms()).min()
    }

    /// Returns the ledger time from which reads need another block in order to see that a hold has ended.
    pub fn get_hold_end_ms(&self) -> Option<u64> {
        self.block.expiry_ticks.get_next_time_ms()
    }

    /// Returns how many rows requests and queries have read. It wraps around.
    pub fn count_row_reads(&self) -> u64 {
        self.state.rows.get_read_count()
    }

    /// Returns the bulk work that the newest state asks of `validator`.
    pub fn list_move_tasks(&self, validator: ValidatorIndex) -> Vec<MoveTask> {
        let relays =
            Some(self.get_header().eligible).filter(|_| self.protocol.relays_chunks).unwrap_or_default();
        let exports = self.source.list_tasks(&self.state.seals, validator);
        let stagings =
            self.destination.list_tasks(validator, relays).filter(|_| !self.awaits_introductions());
        exports.chain(stagings).collect()
    }

    /// Returns the leaves of the newest header's `channels_root`.
    pub fn get_channel_states(&self) -> Vec<ChannelState> {
        self.channels.list_states()
    }

    /// Returns zeros if `peer` is not in genesis.
    pub fn get_channel_progress(&self, peer: ShardId) -> ChannelProgress {
        self.channels.as_slice().get(peer.index()).map(Channel::get_progress).unwrap_or_default()
    }

    /// Returns the ascending runs of segments from `peer` that wait in the early window, each after a gap.
    pub fn list_early_ranges(&self, peer: ShardId) -> Vec<Range<u64>> {
        self.channels.as_slice().get(peer.index()).map(Channel::list_early_ranges).unwrap_or_default()
    }

    /// Returns whether this shard has received a segment or an acknowledgement that `peer` has not sent, if `state` is the
    /// view that `peer` has of their channels.
    pub fn is_ahead_of(&self, peer: ShardId, state: &ChannelState) -> bool {
        let progress = self.get_channel_progress(peer);
        let received_end =
            self.list_early_ranges(peer).last().map_or(progress.next_missing, |range| range.end);
        received_end > state.sent_count || progress.acknowledged_count > state.received_count
    }

    /// Returns the unacknowledged segments from `first_sequence` that `state`, this shard's view at any height,
    /// proves: as many as fit in `max_bytes`, but at least one if there is one. Returns `None` if segments after
    /// `state` are acknowledged already, or if `state` is newer than the executed height.
    pub fn get_segments(
        &mut self,
        state: &ChannelState,
        first_sequence: u64,
        max_bytes: usize,
    ) -> Option<SegmentRun> {
        let channel = self.channels.as_slice().get(state.peer.index())?;
        channel.get_segments(&self.state.rows, state, first_sequence, max_bytes)
    }

    /// Returns an error unless `bucket` is active on this shard.
    #[inline]
    pub fn check_route(&self, bucket: BucketId) -> Result<(), Refusal> {
        routing::check_route(&self.state.buckets, &self.ownership, bucket)
    }

    /// Returns the refusal that execution would give for the route or a channel backlog. It reads no rows.
    pub fn check_admission(&self, signed: &SignedRequest) -> Result<(), Refusal> {
        let (key, bucket) = (signed.request.key, signed.request.key.account.bucket());
        self.check_route(bucket)?;
        // It would void the whole batch in which it is proposed, so execution cannot give it a final refusal.
        if signed.request.get_min_version() > self.protocol.version {
            let is_expired = self.protocol.has_final_expiry
                && signed
                    .request
                    .expires_at_ms
                    .is_some_and(|time_ms| time_ms < self.get_header().ledger_time_ms);
            return Err(if self.borrow_sealed().records.is_pruned(&self.state, bucket, key) {
                Refusal::OutcomeUnknown
            } else if is_expired {
                Refusal::Expired
            } else {
                Refusal::Malformed
            });
        }
        let (fee_account, request) = (self.network.settings.fee_account, &signed.request);
        // Only execution knows whether such an order needs its channel.
        let is_deferred = request.operation.has_primary_order(|order| {
            self.order_rates.has_rate(order.event)
                || self.protocol.has_order_rates && order.get_held_seats().is_some()
        });
        if is_deferred {
            return Ok(());
        }
        routing::check_backlog(&self.channels, &self.ownership, self.protocol, fee_account, request)
    }

    /// Returns the newest record of `key` in the bucket of `account`, or why this shard cannot tell.
    pub fn get_record(&mut self, key: RequestKey, account: AccountId) -> Result<Option<Record>, Refusal> {
        let bucket = account.bucket();
        self.check_route(bucket)?;
        let SealedLookup { state, records } = self.borrow_sealed();
        match records.find_sealed(state, bucket, key) {
            Some(sealed) => sealed.get(state, state.witnesses.find_fetched_record(bucket, key)),
            None => records.find_record(state, bucket, key),
        }
    }

    #[inline]
    pub fn borrow_sealed(&self) -> SealedLookup<'_> {
        let records = RecordKeeper::new(&self.network.settings.parameters, self.get_header().ledger_time_ms);
        SealedLookup { state: &self.state, records }
    }

    /// Keeps a fetched `witness` for reads and proposals, if it is valid.
    pub fn insert_witness(&mut self, witness: RecordWitness) {
        if let Some(record) = self.borrow_sealed().records.verify_witness(&self.state, &witness) {
            self.state.witnesses.insert_fetched(witness, record);
        }
    }

    /// Estimates the size of the active buckets in a snapshot.
    pub fn estimate_state_bytes(&self) -> u64 {
        let (buckets, retention_ms) =
            (&self.state.buckets, self.network.settings.parameters.record_retention_ms);
        let summaries = buckets.list_active().map(|bucket| buckets[bucket].summary);
        summaries
            .map(|summary| summary.estimate_size_bytes(self.get_header().ledger_time_ms, retention_ms))
            .sum()
    }

    /// Answers `query` at `height`, exactly as every honest validator does. Returns `None` if that height is not
    /// executed yet or no longer readable, or if the answer is behind so many deleted rows that a plan of `plan_preload`
    /// must run first.
    pub fn read(&mut self, height: Height, query: &Query) -> Option<Answer> {
        self.read_current(height, query, None)
    }

    /// Like `read`, but also returns `None` if the answer shows a hold that is overdue by `clock`.
    pub fn read_current(
        &mut self,
        height: Height,
        query: &Query,
        clock: Option<ReadClock>,
    ) -> Option<Answer> {
        if self.error.is_some() {
            return None;
        }
        self.state.evict_loaded_rows();
        self.history.answer_query(&mut self.state, &self.network.settings.parameters, height, query, clock)
    }

    /// Calls `read`, which may use the methods of this file, without waiting for the disk. Returns `None` if it has
    /// needed a row that neither the caches nor `reads` have. Repeat it after a job has run `StoreReads::read_misses`.
    #[inline]
    pub fn try_read<T>(&mut self, reads: &mut StoreReads, read: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.state.start_attempt(std::mem::take(reads));
        let result = read(self);
        *reads = self.state.finish_attempt();
        (!reads.has_misses()).then_some(result)
    }

    /// Returns the work of all calls of `read` since the previous call, in rows.
    pub fn take_read_row_count(&mut self) -> u64 {
        self.history.take_read_row_count()
    }

    pub fn plan_prefetch<'a>(&self, items: impl Iterator<Item = &'a Item>) -> PrefetchPlan {
        PrefetchPlan::for_items(&self.state, &self.channels, items)
    }

    pub fn plan_record_prefetch<'a>(&self, items: impl Iterator<Item = &'a Item>) -> PrefetchPlan {
        PrefetchPlan::for_records(&self.state, items)
    }

    /// Returns a plan that reads a bucket that is moving in, or a range on which `read` gave up. Call it until it returns
    /// `None` after each commit, each failed read and each `insert_prefetched`, which must get every result.
    pub fn plan_preload(&mut self) -> Option<PrefetchPlan> {
        self.preloads.take_plan(&mut self.state, self.block.header.ledger_time_ms)
    }

    /// Caches the rows that are certain to be up to date.
    pub fn insert_prefetched(&mut self, rows: Prefetched) {
        self.preloads.insert_prefetched(&mut self.state, &self.destination, rows);
    }
}
