//! The executor: turns each commit into blocks.

mod added_shards;
mod archive_gate;
mod checkpoints;
mod committees;
mod draws;
mod generation;
mod interface;
mod messages;
mod orders;
mod proposals;
mod reports;
mod retirement;
mod snapshots;
mod transit;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use mojave_control::ControlState;
use mojave_crypto::Digest;
use mojave_ledger::Environment;
use mojave_state::keys::RowKey;
use mojave_state::{BucketTable, CacheConfig, PREFETCH_BATCH_SIZE, Seals, State, prefetch_value};
use mojave_types::storage::SharedReader;
use mojave_types::{
    AccountId, Attestation, Certificate, Item, MoveId, Network, Ownership, ProtocolConfig, ProtocolVersion,
    Refusal, RequestKey, SeedShare, ShardId, SignedRequest, SystemConfig, ValidatorIndex, ValidatorSet,
    VerifiedItem,
};

pub(crate) use self::added_shards::Introduction;
use self::checkpoints::Checkpoints;
pub use self::committees::CommitteeRegistry;
pub(crate) use self::proposals::build_governance_view;
use crate::block::{BlockInput, ExecutedBlock, Execution, ExecutionError, RefusedItem};
use crate::block_builder::BlockBuilder;
use crate::cancellations::CancellationQueue;
use crate::cart_timeouts::CartTimeouts;
use crate::channels::Channels;
use crate::demand_reports::DemandReports;
use crate::draws::PendingDraws;
use crate::expiry_ticks::ExpiryTicks;
use crate::hops::{HopExecutor, OrderRates, RecordKeeper, ShardLedger};
use crate::load::LoadMeter;
use crate::moves::{LedgerLeads, MigrationDestination, MigrationSource, ParkedMessage, route_sealed_range};
use crate::prefetch::PreloadQueue;
use crate::query::{Version, VersionHistory};
use crate::shard_row::ShardRow;
use crate::shard_timer::ShardTimer;
use crate::slow_sales::SlowSales;
use crate::snapshot::SnapshotSchedule;
use crate::system_row::{SystemRow, load_optional_row};
use crate::version_reports::VersionReports;

/// The most parked receipts that one commit applies for its moves, and the most that it applies for a restore.
const MAX_PARKED_RECEIPTS_PER_COMMIT: usize = 20_000;

/// A commit allocates space for at most this many entries in advance.
const MAX_RESERVED_ENTRIES: usize = 1 << 17;

/// The deterministic state machine of one shard. It does no I/O but reads of the store.
///
/// Each component owns its state. The executor only decides in which order they run, and where blocks end.
pub struct Executor {
    network: Arc<Network>,
    shard: ShardId,
    system_config: SystemConfig,
    protocol: &'static ProtocolConfig,
    supported_version: ProtocolVersion,
    /// Once it is set, the state is that of an unfinished commit.
    error: Option<ExecutionError>,
    /// The consensus position of the newest commit.
    position: Option<Vec<u8>>,
    /// Shared with the readable versions and copied on write, like `control`.
    ownership: Arc<Ownership>,
    /// Present on the control shard.
    control: Option<Arc<ControlState>>,
    state: State,
    block: BlockBuilder,
    channels: Channels,
    source: MigrationSource,
    destination: MigrationDestination,
    ledger_leads: LedgerLeads,
    /// The indexes of the undelivered receipts that were in transit at the last restore, or `0..0`.
    restored_receipts: Range<u64>,
    load: LoadMeter,
    demand_reports: DemandReports,
    version_reports: VersionReports,
    cancellations: CancellationQueue,
    /// Those that have attested a restorable archive, while too few have.
    archive_attesters: Option<ValidatorSet>,
    order_rates: OrderRates,
    slow_sales: SlowSales,
    pending_draws: PendingDraws,
    cart_timeouts: CartTimeouts,
    timer: ShardTimer,
    /// Of the certificates of other shards that were ahead of this one, that with the highest ledger time. It proves the
    /// times that buckets have inherited, also while their previous owner is down.
    lead_certificate: Option<Arc<Certificate>>,
    snapshots: SnapshotSchedule,
    checkpoints: Checkpoints,
    committees: CommitteeRegistry,
    /// On an added shard, the earlier shards whose introductions have not ended.
    awaited_introductions: BTreeSet<ShardId>,
    /// On an added shard before its first epoch, the parts that each earlier shard has sent.
    partial_introductions: BTreeMap<ShardId, Vec<u8>>,
    drain_phase: retirement::DrainPhase,
    history: VersionHistory,
    preloads: PreloadQueue,

    // The remaining fields are empty between commits.
    finished_blocks: Vec<ExecutedBlock>,
    has_control_changed: bool,
    proven_records: BTreeSet<(RequestKey, AccountId)>,
}

impl Executor {
    /// Resumes from the snapshot in `store`, or from genesis if it has only the rows of `genesis::plan_rows`.
    pub fn open(network: Arc<Network>, shard: ShardId, store: SharedReader, config: CacheConfig) -> Self {
        let network = proposals::load_network(&network, shard, &*store);
        let (row, buckets) = ShardRow::load(&network, shard, &*store);
        let ShardRow { header, position, ownership, mut control, channels, mut source, destination, load } =
            row;
        source.first_expiring_id = load_optional_row(&*store, RowKey::for_first_expiring_backlog());
        let system = SystemRow::load(&network, shard, &*store);
        let timer = ShardTimer::load(&*store);
        if let Some((control, system)) = control.as_mut().zip(system.control) {
            Arc::make_mut(control).observe_standstill(0, timer.get_clock_time_ms());
            Arc::make_mut(control).system = system;
            Arc::make_mut(control).sales = Arc::new(load_optional_row(&*store, RowKey::for_sale_forecast()));
            Arc::make_mut(control).demands = load_optional_row(&*store, RowKey::for_shard_demands());
            Arc::make_mut(control).inflows = load_optional_row(&*store, RowKey::for_inflows());
        }
        let max_backlog_bytes = network.settings.parameters.max_channel_backlog_bytes;
        let mut channels = Channels::new(shard, ownership.epoch, max_backlog_bytes, channels);
        channels.closed_peers = network.governance.retired_shards.keys().copied().collect();
        channels.received_heads = load_optional_row(&*store, RowKey::for_received_heads());
        channels.parked_backlogs = load_optional_row(&*store, RowKey::for_parked_backlogs());
        let seals = Seals::load(&network, shard, &*store);
        let expiry_ticks = ExpiryTicks::load(&*store);
        let mut executor = Self {
            timer,
            lead_certificate: load_optional_row(&*store, RowKey::for_lead_certificate()),
            ledger_leads: load_optional_row(&*store, RowKey::for_ledger_leads()),
            restored_receipts: load_optional_row(&*store, RowKey::for_restored_receipt_range()),
            checkpoints: load_optional_row(&*store, RowKey::for_checkpoints()),
            committees: load_optional_row(&*store, RowKey::for_committees()),
            drain_phase: load_optional_row(&*store, RowKey::for_drain_phase()),
            awaited_introductions: load_optional_row(&*store, RowKey::for_awaited_introductions()),
            partial_introductions: load_optional_row(&*store, RowKey::for_partial_introductions()),
            system_config: system.config,
            protocol: ProtocolVersion::LATEST.get_config(),
            supported_version: ProtocolVersion::LATEST,
            error: None,
            demand_reports: load_optional_row(&*store, RowKey::for_demand_reports()),
            version_reports: system.version_reports,
            cancellations: system.cancellations,
            archive_attesters: load_optional_row(&*store, RowKey::for_archive_attesters()),
            order_rates: load_optional_row(&*store, RowKey::for_order_rates()),
            slow_sales: load_optional_row(&*store, RowKey::for_slow_sales()),
            pending_draws: load_optional_row(&*store, RowKey::for_pending_draws()),
            cart_timeouts: load_optional_row(&*store, RowKey::for_cart_timeouts()),
            proven_records: BTreeSet::new(),
            state: State::open(store, config, BucketTable::new(buckets), seals, header.height),
            channels,
            block: BlockBuilder::new(network.id, header, expiry_ticks),
            snapshots: SnapshotSchedule::default(),
            history: VersionHistory::default(),
            preloads: PreloadQueue::default(),
            finished_blocks: Vec::new(),
            has_control_changed: false,
            network,
            shard,
            position,
            ownership,
            control,
            source,
            destination,
            load,
        };
        executor.preloads.add_copies(executor.destination.list_live_copies());
        executor.adopt_first_records();
        executor.error = executor.select_protocol().err();
        executor.publish_version();
        executor
    }

    /// Makes the executor behave like a release that supports at most `version`. Call it before the first commit.
    pub fn set_supported_version(&mut self, version: ProtocolVersion) {
        self.supported_version = version.min(ProtocolVersion::LATEST);
        self.error = self.select_protocol().err();
    }

    /// Switches to the rules that `system_config` names.
    fn select_protocol(&mut self) -> Result<(), ExecutionError> {
        let (active, supported) = (self.system_config.protocol_version, self.supported_version);
        let protocol = active.find_config().filter(|_| active <= supported);
        self.protocol = protocol.ok_or(ExecutionError::UnsupportedVersion { active, supported })?;
        self.channels.segment_limit_bytes = self.protocol.segment_limit_bytes;
        Ok(())
    }

    pub fn execute(&mut self, input: BlockInput<'_>) -> Execution {
        self.error = self.error.or_else(|| self.execute_commit(input).err());
        self.state.set_prefetched_records(Default::default());
        let blocks = std::mem::take(&mut self.finished_blocks);
        if self.error.is_some() {
            return Execution { blocks: Vec::new(), snapshot: None, error: self.error };
        }
        let snapshot = self.take_snapshot_if_due();
        let ledger_time_ms = self.block.header.ledger_time_ms;
        self.preloads.add_copies(self.destination.take_new_copies());
        self.history.prune_versions(&mut self.state, ledger_time_ms);
        self.state.evict(ledger_time_ms);
        Execution { blocks, snapshot, error: None }
    }

    fn execute_commit(&mut self, input: BlockInput<'_>) -> Result<(), ExecutionError> {
        let previous_timer_ms = self.get_timer_ms();
        self.advance_ledger_time(input.timestamp_ms);
        self.block.header.eligible = input.eligible;
        self.position = Some(input.position.to_vec());
        self.block.position_digest = match self.protocol.has_checkpoints {
            true => Some(input.summary.digest),
            false => self.protocol.has_tentative_blocks.then(|| mojave_crypto::hash_bulk(input.position)),
        };
        self.block.entries.reserve(MAX_RESERVED_ENTRIES.min(2 * input.items.len()));

        self.channels.start_commit();
        if self.awaits_first_block() {
            self.start_generation();
        }
        self.advance_order_rates();
        self.pending_draws.close_due_draws(&mut self.state, self.block.header.ledger_time_ms);
        if !self.restored_receipts.is_empty() {
            self.deliver_restored_receipts();
        }
        self.resume_early_segments()?;
        let mut limited_orders = Vec::new();
        for items in input.items.chunks(PREFETCH_BATCH_SIZE) {
            self.finish_full_block();
            self.prefetch_rows(items);
            for &(author, item) in items {
                if self.archive_attesters.is_some() && self.defer_item(item.item()) {
                    continue;
                }
                if self.is_limited_order(item) {
                    limited_orders.push((author, item));
                } else {
                    self.execute_item(author, item)?;
                }
            }
        }
        self.execute_limited_orders(limited_orders)?;
        self.state.witnesses.ordered.clear();
        self.advance_moves();
        self.send_cart_timeouts();
        self.announce_order_rates();
        self.advance_drain();
        self.send_reports(self.get_timer_ms().saturating_sub(previous_timer_ms));
        self.deliver_local_messages()?;
        self.switch_epoch()?;
        if self.protocol.has_checkpoints {
            self.count_inputs(input.summary, input.items.len());
        }
        self.finish_block();
        self.end_term_if_due();
        self.proven_records.clear();
        Ok(())
    }

    fn advance_ledger_time(&mut self, timestamp_ms: u64) {
        let previous_ms = self.block.header.ledger_time_ms;
        let mut ledger_time_ms = previous_ms.max(timestamp_ms);
        if self.protocol.has_shard_timer {
            let previous_clock_ms = self.timer.get_clock_time_ms();
            let mut standstill_ms = self.timer.observe_commit(timestamp_ms, ledger_time_ms);
            if self.protocol.steps_standing_ledger_time {
                let interval_ms = self.network.settings.parameters.snapshot_interval_ms;
                let step_ms = self.timer.take_ledger_step_ms(standstill_ms, ledger_time_ms, interval_ms);
                (ledger_time_ms, standstill_ms) = (ledger_time_ms + step_ms, standstill_ms - step_ms);
            }
            self.load.observe_standstill(standstill_ms);
            let clock_time_ms = self.timer.get_clock_time_ms();
            if let Some(control) = self.control.as_mut().filter(|_| clock_time_ms != previous_clock_ms) {
                Arc::make_mut(control).observe_standstill(standstill_ms, clock_time_ms);
            }
        }
        self.block.header.ledger_time_ms = ledger_time_ms;
        let period_ms = self.network.settings.parameters.record_retention_ms.max(1);
        let period_count = ledger_time_ms / period_ms - previous_ms / period_ms;
        if period_count > 0 {
            self.state.buckets.advance_record_periods(period_count);
        }
        if self.protocol.counts_late_records {
            self.state.expire_late_sizes(previous_ms, ledger_time_ms, period_ms);
        }
    }

    fn get_timer_ms(&self) -> u64 {
        self.timer.get_time_ms(self.block.header.ledger_time_ms)
    }

    /// Loads into the CPU cache what the hops of `items` on this shard and their routing will read.
    fn prefetch_rows(&mut self, items: &[(ValidatorIndex, &VerifiedItem)]) {
        let State { accounts, buckets, records, .. } = &mut self.state;
        for (_, item) in items {
            let Item::Request(SignedRequest { request, .. }) = item.item() else { continue };
            records.prefetch(request.key);
            accounts.start_prefetch(buckets, request.key.account.bucket(), request.key.account);
            if let Some(account) = request.operation.get_counterparty() {
                prefetch_value(&self.ownership.owners[account.bucket().index()]);
                accounts.start_prefetch(buckets, account.bucket(), account);
            }
        }
        accounts.finish_prefetch();
    }

    #[inline]
    fn create_hop_executor(&mut self) -> HopExecutor<'_> {
        let (settings, ledger_time_ms) = (&self.network.settings, self.block.header.ledger_time_ms);
        HopExecutor {
            environment: Environment { settings, protocol: self.protocol, ledger_time_ms },
            ledger: ShardLedger {
                state: &mut self.state,
                block: &mut self.block,
                channels: &mut self.channels,
                ownership: &self.ownership,
            },
            records: RecordKeeper::new(&settings.parameters, ledger_time_ms),
            destination: &mut self.destination,
            load: &mut self.load,
            cancellations: &mut self.cancellations,
            order_rates: &mut self.order_rates,
            pending_draws: &mut self.pending_draws,
            cart_timeouts: &mut self.cart_timeouts,
        }
    }

    fn execute_item(&mut self, author: ValidatorIndex, item: &VerifiedItem) -> Result<(), ExecutionError> {
        match item.item() {
            Item::Request(signed) => {
                if let Err(refusal) = self.create_hop_executor().execute_request(signed, item.digest()) {
                    let (key, signature) = (signed.request.key, Some(signed.signature));
                    self.block.refusals.push(RefusedItem { key, account: key.account, signature, refusal });
                }
            }
            &Item::Prove { key, account } => {
                let is_repeated =
                    self.protocol.deduplicates_proofs && !self.proven_records.insert((key, account));
                if !is_repeated
                    && let Err(refusal) =
                        self.create_hop_executor().replay_record(key, account, account.bucket())
                {
                    if refusal == Refusal::RecordUnavailable {
                        // A later copy may follow its witness.
                        self.proven_records.remove(&(key, account));
                    }
                    self.block.refusals.push(RefusedItem { key, account, signature: None, refusal });
                }
            }
            Item::Bundle(_) | Item::RecordedBundle(..) => {
                if let Some(bundle) = self.find_current_bundle(item.item()) {
                    self.execute_bundle(bundle)?;
                }
            }
            Item::Handover(ordered) => self.execute_handover(ordered),
            Item::Plan(plan) => self.execute_plan(plan)?,
            Item::Attestation(attestation) => self.execute_attestation(author, *attestation),
            Item::Witness(witness) => {
                if let Some(record) =
                    RecordKeeper::new(&self.network.settings.parameters, self.block.header.ledger_time_ms)
                        .verify_witness(&self.state, witness)
                {
                    self.state.witnesses.ordered.insert((witness.bucket, witness.key), record);
                }
            }
            Item::Proposal(signed) => self.execute_proposal(signed)?,
            &Item::DrawShare { event, share } => {
                self.execute_draw_share(event, SeedShare { index: author, share })
            }
            Item::Tick => {}
            Item::Demand(report) => self.demand_reports.apply_report(author, report, self.get_timer_ms()),
            Item::SupportedVersion(version) => self.version_reports.apply_report(author, *version),
        }
        Ok(())
    }

    fn execute_attestation(&mut self, author: ValidatorIndex, attestation: Attestation) {
        let Self { network, state, channels, .. } = self;
        match attestation {
            Attestation::Exported { id, manifest } => {
                let size = network.committee_size;
                self.source.count_export(state, channels, self.protocol, size, author, (id, manifest));
            }
            Attestation::Staged { id } => self.count_staged_copy(author, id, None),
            Attestation::StagedWithRoot { id, manifest_root } => {
                self.count_staged_copy(author, id, Some(manifest_root))
            }
            Attestation::Checkpoint(root) => {
                self.block.events.extend(self.checkpoints.count_attestation(
                    author,
                    root,
                    network.committee_size,
                ));
            }
            Attestation::ArchiveRestorable => self.count_archive_attestation(author),
            Attestation::CheckpointNeeded { above } => self.request_checkpoint(above),
            Attestation::Sealed { height, root } => {
                if state.seals.count_attestation(author, height, root) >= network.committee_size.quorum() {
                    let State { seals, buckets, rows, journal, .. } = state;
                    for range in seals.finish_seal(buckets, rows, journal, self.shard, root) {
                        route_sealed_range(state, channels, &mut self.destination, &self.ownership, range);
                    }
                }
            }
            Attestation::ExportLost { id } => {
                self.source.count_lost_export(state, channels, network.committee_size, author, id);
            }
        }
    }

    fn count_staged_copy(&mut self, author: ValidatorIndex, id: MoveId, root: Option<Digest>) {
        if self.checkpoints.count_staged_root(author, (id, root), self.network.committee_size) {
            let (eligible, timer_ms) = (self.block.header.eligible, self.get_timer_ms());
            self.destination.count_staged_copy(&self.network, self.protocol, eligible, timer_ms, author, id);
        }
    }

    fn advance_moves(&mut self) {
        let ledger_time_ms = self.block.header.ledger_time_ms;
        let mut remaining_count = MAX_PARKED_RECEIPTS_PER_COMMIT;
        for id in self.destination.list_ids() {
            while remaining_count > 0
                && let Some(message) = self.destination.take_parked_message(&mut self.state, id)
            {
                remaining_count -= 1;
                let last_index = self.block.entries.len().checked_sub(1);
                if self.protocol.separates_parked_receipts
                    && let ParkedMessage::Receipt(receipt) = &message
                    && last_index.is_some_and(|index| self.block.entries.get(index).key == receipt.key)
                {
                    self.finish_block();
                }
                self.finish_full_block();
                let mut hops = self.create_hop_executor();
                match message {
                    ParkedMessage::Receipt(receipt) => hops.accept_parked_receipt(receipt),
                    ParkedMessage::Outcome(key, record) => hops.route_outcome(key, record),
                    ParkedMessage::AppliedReturn { buyer, seller } => {
                        hops.route_applied_return(buyer, seller)
                    }
                }
            }
            let timer_ms = self.get_timer_ms();
            self.destination.advance_move(
                &mut self.state,
                &mut self.channels,
                self.protocol,
                |source| self.ledger_leads.may_lead_source(source, ledger_time_ms),
                timer_ms,
                id,
            );
        }
        let Self { state, channels, source, ledger_leads, .. } = self;
        if self.protocol.sends_manifest_with_snapshot {
            source.send_manifests(state, channels, self.network.committee_size, self.block.header.eligible);
        }
        if self.protocol.aborts_moves_to_leading_shards {
            ledger_leads.advance_checks(state, channels, source.list_destinations(), ledger_time_ms);
        }
        source.advance_moves(
            state,
            channels,
            &self.network.settings.parameters,
            ledger_leads,
            ledger_time_ms,
        );
        if self.protocol.bounds_move_deltas {
            self.source.announce_congestion(&mut self.state, &mut self.channels);
        }
    }

    /// Closes the current block if it has reached its size limit. It runs only between items and between segments, so
    /// that a block has all local hops of a request, and a header counts exactly the segments that it has applied.
    fn finish_full_block(&mut self) {
        if self.block.measure_bytes() >= self.protocol.block_limit_bytes {
            self.finish_block();
        }
    }

    /// Closes the current block. The next write belongs to a new one.
    fn finish_block(&mut self) {
        self.source.capture_changed_rows(&mut self.state, &mut self.channels);
        let block = self.block.finish_block(&mut self.state, &mut self.channels);
        self.snapshots.count_block(&self.network.settings.parameters, &block);
        self.finished_blocks.push(block);
        self.publish_version();
    }

    fn publish_version(&mut self) {
        self.history.push_version(
            &self.state,
            Version {
                header: self.block.get_finished_header().clone(),
                network: self.network.clone(),
                records: self.committees.list_records(),
                protocol: self.protocol,
                ownership: self.ownership.clone(),
                control: self.control.clone(),
                lead_certificate: self.lead_certificate.clone(),
                segment_counts: self.channels.list_segment_counts(),
                restored_receipt_count: self.count_restored_receipts(),
                acknowledged_counts: self.channels.list_acknowledged_counts(),
            },
        );
    }
}
