//! Keeps items from meeting a hold that has ended during a long stop, by a wall clock that nobody has confirmed.
//!
//! Reads omit such a hold, but it still exists at the time that blocks get. So only payments that it cannot affect are ordered.
//! Likewise, no bundle is ordered with a scan whose token has expired by that clock.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mojave_execution::{ChannelMessage, Executor, parse_segment};
use mojave_types::storage::allow_blocking_reads;
use mojave_types::{
    Answer, BUCKET_COUNT, BucketId, Bundle, Height, Item, MoveId, Operation, Query, Receipt, ReceiptBody,
    Request, ShardId, VerifiedItems,
};

use crate::cost::{Cost, estimate_message};

/// The items that were undecided at a stop have times within this after that of the last block.
const STOP_TIME_MARGIN_MS: u64 = 10_000;

fn is_payment(operation: &Operation) -> bool {
    matches!(operation, Operation::Transfer { .. } | Operation::Payout { .. })
}

/// What the execution of some segments needs to know of the time.
#[derive(Default)]
struct TimeDependencies {
    /// Whether a message reads a hold or moves a bucket.
    uses_holds: bool,
    handoff_ids: BTreeSet<MoveId>,
    /// The buckets whose holds a receipt reads.
    hold_buckets: BTreeSet<BucketId>,
    token_expiries_ms: BTreeSet<u64>,
}

impl TimeDependencies {
    fn from_segments(segments: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let mut dependencies = Self::default();
        for segment in segments {
            parse_segment(segment.as_ref()).1.for_each(|message| dependencies.add_message(message));
        }
        dependencies
    }

    fn add_message(&mut self, message: ChannelMessage) {
        if let ChannelMessage::Handoff { id, .. } = message {
            self.handoff_ids.insert(id);
        }
        self.uses_holds |= match message {
            ChannelMessage::Receipt(Receipt { account, body, .. })
            | ChannelMessage::FirstReceipt { account, body, .. } => {
                if let ReceiptBody::Scan { expires_at_ms, .. } = body {
                    self.token_expiries_ms.insert(expires_at_ms);
                }
                let uses_holds = !matches!(
                    body,
                    ReceiptBody::Open { .. }
                        | ReceiptBody::Credit { .. }
                        | ReceiptBody::Ticket { .. }
                        | ReceiptBody::Delivery { .. }
                        | ReceiptBody::Refund { .. }
                        | ReceiptBody::Return { .. }
                        | ReceiptBody::ReturnTicket { .. }
                        | ReceiptBody::Royalty { .. }
                        | ReceiptBody::Fee { .. }
                        | ReceiptBody::Captured { .. }
                );
                self.hold_buckets.extend(uses_holds.then(|| account.bucket()));
                uses_holds
            }
            other => !matches!(
                other,
                ChannelMessage::Load(_)
                    | ChannelMessage::UpcomingSale(_)
                    | ChannelMessage::Demand(_)
                    | ChannelMessage::SupportedVersions(_)
                    | ChannelMessage::Outcome { .. }
            ),
        };
    }
}

/// What has expired by the unconfirmed wall clock, but not at the time that blocks get.
#[derive(Default)]
pub(crate) struct UnconfirmedExpiries {
    /// See `Consensus::get_remaining_downtime`.
    pub times_ms: Range<u64>,
    /// See `Validator::find_unconfirmed_hold_time_ms`.
    pub hold_time_ms: Option<u64>,
    /// The buckets that may arrive with a hold that has ended.
    pub awaited_buckets: BTreeSet<BucketId>,
    /// The moves whose handoff would release a parked receipt that may meet such a hold.
    pub blocked_handoff_ids: BTreeSet<MoveId>,
}

impl UnconfirmedExpiries {
    fn is_independent_of(&self, dependencies: &TimeDependencies) -> bool {
        let next_expiry_ms = dependencies.token_expiries_ms.range(self.times_ms.start..).next();
        !(self.hold_time_ms.is_some() && dependencies.uses_holds)
            && self.blocked_handoff_ids.is_disjoint(&dependencies.handoff_ids)
            && self.awaited_buckets.is_disjoint(&dependencies.hold_buckets)
            && next_expiry_ms.is_none_or(|time_ms| *time_ms >= self.times_ms.end)
    }
}

/// Returns whether `request` may be ordered while reads omit the holds that end by `hold_time_ms`. It may read the disk.
pub(crate) fn can_order_request(request: &Request, hold_time_ms: u64, executor: &mut Executor) -> bool {
    let read_reserves = || executor.read(executor.get_height(), &Query::Reserves(request.key.account));
    is_payment(&request.operation)
        && matches!(
            allow_blocking_reads(read_reserves),
            Some(Answer::Reserves(reserves)) if reserves.holds.iter().all(|hold| hold.until_ms > hold_time_ms)
        )
}

/// Returns whether the first receipt of `request` may meet a hold in one of `buckets`.
pub(crate) fn can_meet_holds_in(request: &Request, buckets: &BTreeSet<BucketId>) -> bool {
    !is_payment(&request.operation)
        && !matches!(request.operation, Operation::OpenAccount { .. } | Operation::TransferTicket { .. })
        && request.operation.get_counterparty().is_some_and(|account| buckets.contains(&account.bucket()))
}

/// Returns whether a peer's `item` is independent of `expiries`. It may read the disk.
pub(crate) fn can_order_item(item: &Item, expiries: &UnconfirmedExpiries, executor: &mut Executor) -> bool {
    match item {
        Item::Request(signed) if can_meet_holds_in(&signed.request, &expiries.awaited_buckets) => false,
        Item::Request(signed) => expiries.hold_time_ms.is_none_or(|time_ms| {
            let can_order = can_order_request(&signed.request, time_ms, executor);
            // The next client's query would be charged for this read.
            executor.take_read_row_count();
            can_order
        }),
        Item::Bundle(bundle) if !expiries.times_ms.is_empty() => {
            expiries.is_independent_of(&TimeDependencies::from_segments(&bundle.run.segments))
        }
        _ => true,
    }
}

/// It ends when an item from after the stop executes that it would have refused. The shard then serves new holds at ledger time, as
/// it does if its clocks are fast and it had no hold at the start. Earlier holds and buckets that were moving here stay guarded,
/// because that item may have passed only while their holds had not ended or arrived.
#[derive(Default)]
pub(crate) struct HoldGuard {
    /// The latest time that both such an item and its block have reached.
    item_time_ms: u64,
    /// The buckets that are moving here, by a move from before its end.
    awaited_buckets: BTreeSet<BucketId>,
    /// The ends of the holds with which such buckets have arrived.
    arrived_hold_ends_ms: BTreeSet<u64>,
    /// The ends of the shard's holds from before its end.
    earlier_hold_ends_ms: BTreeSet<u64>,
    /// The executed height, until it has ended.
    guarded_height: Option<Height>,
    /// The wall clock when an item first executed although one of those holds had ended.
    first_pass_time_ms: Option<u64>,
    /// The sequence numbers in each channel's early window, and their dependencies. Bundles are not verified yet, so without
    /// it a peer could have those segments read at will.
    early_dependencies: BTreeMap<ShardId, (Vec<Range<u64>>, TimeDependencies)>,
    /// The pending moves when their parked receipts were last read, and the dependencies of those.
    parked_dependency: RefCell<(Vec<(MoveId, u64)>, TimeDependencies)>,
}

impl HoldGuard {
    /// Cuts `bundle` before its first segment that depends on `expiries`, and returns whether it may then be ordered. The
    /// segments that wait behind a gap would execute with it, and reading them is added to `read_cost`.
    pub fn filter_bundle(
        &mut self,
        bundle: &mut Bundle,
        expiries: &UnconfirmedExpiries,
        executor: &Executor,
        read_cost: &mut Cost,
    ) -> bool {
        let (source, run) = (bundle.source(), &mut bundle.run);
        let is_dependent = |segment| !expiries.is_independent_of(&TimeDependencies::from_segments([segment]));
        match run.segments.iter().position(is_dependent) {
            Some(0) => return false,
            Some(count) => {
                run.retain_segments(run.first_sequence..run.first_sequence.saturating_add(count as u64))
            }
            None => {}
        }
        let early_ranges = executor.list_early_ranges(source);
        if early_ranges.is_empty() {
            return true;
        }
        let (cached_ranges, dependencies) = self.early_dependencies.entry(source).or_default();
        if *cached_ranges != early_ranges {
            let segments = executor
                .iter_early_segments(source)
                .inspect(|segment| *read_cost += estimate_message(segment));
            *dependencies = allow_blocking_reads(|| TimeDependencies::from_segments(segments));
            *cached_ranges = early_ranges;
        }
        expiries.is_independent_of(dependencies)
    }

    fn has_ended(&self, downtime_ms: &Range<u64>) -> bool {
        self.item_time_ms > downtime_ms.start.saturating_add(STOP_TIME_MARGIN_MS)
    }

    /// Takes the state before and after each commit. `downtime_ms` is the result of `Consensus::find_downtime`.
    pub fn observe_state(
        &mut self,
        executor: &Executor,
        downtime_ms: Option<Range<u64>>,
        stall_duration_ms: u64,
    ) {
        let Some(downtime_ms) = downtime_ms else { return self.clear_hold_ends() };
        let awaited_buckets = self.list_awaited_buckets(&downtime_ms, executor);
        for bucket in self.awaited_buckets.difference(&awaited_buckets) {
            self.arrived_hold_ends_ms.extend(allow_blocking_reads(|| executor.list_hold_ends_ms(*bucket)));
        }
        self.awaited_buckets = awaited_buckets;

        let height_before_item = self.guarded_height.take().filter(|_| self.has_ended(&downtime_ms));
        if let Some(height) = height_before_item {
            self.earlier_hold_ends_ms = allow_blocking_reads(|| executor.iter_hold_ends_ms(height).collect());
        }
        if self.has_ended(&downtime_ms) && self.has_retained_end_within(&downtime_ms, executor) {
            let margin_ms = STOP_TIME_MARGIN_MS.max(stall_duration_ms.saturating_mul(3));
            match self.first_pass_time_ms {
                None => {
                    self.remove_released_holds(executor);
                    self.first_pass_time_ms = height_before_item.map(|_| downtime_ms.end);
                }
                // One item may have been in flight, or execute late. If they keep passing, the peers have other clocks.
                Some(time_ms) if time_ms.saturating_add(margin_ms) < downtime_ms.end => {
                    self.clear_hold_ends()
                }
                Some(_) => {}
            }
        }
        if self.has_retained_end_within(&downtime_ms, executor) {
            // Reads now omit later holds too, so those must not return when ledger time passes that end.
            self.item_time_ms = 0;
        } else {
            self.first_pass_time_ms = None;
        }
        if !self.has_ended(&downtime_ms) {
            self.guarded_height = Some(executor.get_height());
        }
    }

    fn clear_hold_ends(&mut self) {
        self.arrived_hold_ends_ms.clear();
        self.earlier_hold_ends_ms.clear();
    }

    fn remove_released_holds(&mut self, executor: &Executor) {
        let pending_ends_ms =
            (0..BUCKET_COUNT as u16).flat_map(|index| executor.list_hold_ends_ms(BucketId(index)));
        let pending_ends_ms: BTreeSet<u64> = allow_blocking_reads(|| pending_ends_ms.collect());
        for ends_ms in [&mut self.arrived_hold_ends_ms, &mut self.earlier_hold_ends_ms] {
            ends_ms.retain(|end_ms| pending_ends_ms.contains(end_ms));
        }
    }

    fn has_retained_end_within(&self, downtime_ms: &Range<u64>, executor: &Executor) -> bool {
        let min_time_ms = executor.get_header().ledger_time_ms.saturating_add(1);
        [&self.arrived_hold_ends_ms, &self.earlier_hold_ends_ms].iter().any(|ends_ms| {
            ends_ms.range(min_time_ms..).next().is_some_and(|end_ms| *end_ms <= downtime_ms.end)
        })
    }

    /// Takes the items of an executed commit.
    pub fn observe_commit(
        &mut self,
        batches: &[VerifiedItems],
        commit_time_ms: u64,
        downtime_ms: Option<Range<u64>>,
    ) {
        if downtime_ms.is_none_or(|downtime_ms| self.has_ended(&downtime_ms)) {
            return;
        }
        for item in batches.iter().flat_map(|items| items.iter()) {
            let time_ms = match item.item() {
                Item::Request(signed) if !is_payment(&signed.request.operation) => {
                    signed.request.key.id.timestamp_ms()
                }
                Item::Bundle(bundle) if TimeDependencies::from_segments(&bundle.run.segments).uses_holds => {
                    bundle.certificate.header.ledger_time_ms
                }
                _ => 0,
            };
            self.item_time_ms = self.item_time_ms.max(time_ms.min(commit_time_ms));
        }
    }

    /// Returns whether a guarded hold ends within `downtime_ms`.
    pub fn is_active(&self, downtime_ms: &Range<u64>, executor: &Executor) -> bool {
        // Only the first call after a start, or after the arrival of a bucket, reads the disk.
        self.has_retained_end_within(downtime_ms, executor)
            || !self.has_ended(downtime_ms)
                && allow_blocking_reads(|| executor.has_hold_end_by(downtime_ms.end))
    }

    /// Returns the moves of `awaited_buckets` with a parked receipt that uses holds. It reads the disk if the number of parked receipts has changed.
    pub fn list_blocked_handoffs(
        &self,
        awaited_buckets: &BTreeSet<BucketId>,
        executor: &Executor,
    ) -> BTreeSet<MoveId> {
        let (moves, dependencies) = &mut *self.parked_dependency.borrow_mut();
        if !awaited_buckets.is_empty() && !executor.iter_pending_moves().eq(moves.iter().copied()) {
            (*moves, *dependencies) = (executor.iter_pending_moves().collect(), TimeDependencies::default());
            let messages = executor.iter_parked_receipts().map(ChannelMessage::Receipt);
            allow_blocking_reads(|| messages.for_each(|message| dependencies.add_message(message)));
        }
        let is_blocked =
            |bucket| awaited_buckets.contains(&bucket) && dependencies.hold_buckets.contains(&bucket);
        let moves = executor.iter_pending_moves().zip(executor.iter_awaited_buckets());
        moves.filter_map(|((id, _), bucket)| is_blocked(bucket).then_some(id)).collect()
    }

    /// Returns the buckets that are moving to this shard, by a move from before its end.
    pub fn list_awaited_buckets(&self, downtime_ms: &Range<u64>, executor: &Executor) -> BTreeSet<BucketId> {
        let is_guarded =
            |bucket: &BucketId| !self.has_ended(downtime_ms) || self.awaited_buckets.contains(bucket);
        executor.iter_awaited_buckets().filter(is_guarded).collect()
    }
}

#[cfg(test)]
mod tests {
    use mojave_execution::{BlockInput, CacheConfig, genesis};
    use mojave_storage::memory::MemoryDisk;
    use mojave_types::testing::certify_header;
    use mojave_types::{
        BlockHeader, ChannelState, Epoch, SegmentRun, UnverifiedItems, VerifierQuorum, encode,
    };

    use super::*;
    use crate::test_support::{START, create_config, create_key, sign_transfer};

    const CREDIT: ReceiptBody = ReceiptBody::Credit { amount: 1 };

    fn create_capture() -> ReceiptBody {
        ReceiptBody::Capture { hold: create_key(0).id, amount: 1 }
    }

    /// Returns a bundle of shard 1 with one receipt.
    fn create_bundle(first_sequence: u64, body: ReceiptBody, ledger_time_ms: u64) -> Box<Bundle> {
        let key = create_key(first_sequence);
        let receipt =
            Receipt { key, digest: Default::default(), account: key.account, body, payout_slot: None };
        let segments = vec![encode(&(Epoch(0), encode(&ChannelMessage::Receipt(receipt))))];
        let header = BlockHeader { shard: ShardId(1), ledger_time_ms, ..BlockHeader::default() };
        Box::new(Bundle {
            certificate: certify_header(&create_config().network, header),
            state: ChannelState { sent_count: first_sequence + 1, ..ChannelState::default() },
            path: mojave_crypto::MerkleTree::new(vec![Default::default(); 2]).build_path(0),
            run: SegmentRun { first_sequence, segments, ..SegmentRun::default() },
        })
    }

    fn accept_item(item: Option<Item>) -> VerifiedItems {
        let size = create_config().network.committee_size;
        UnverifiedItems::new(item.into_iter().collect())
            .accept(VerifierQuorum::new(size.members(), size).unwrap())
    }

    #[test]
    fn only_a_refusable_bundle_from_after_the_stop_ends_the_guard() {
        let block_time_ms = START / 1000;
        let (earlier_ms, later_ms) = (block_time_ms - 30_000, block_time_ms + 30_000);
        for (body, stop_time_ms, commit_time_ms, has_ended) in [
            (create_capture(), earlier_ms, block_time_ms, true),
            (create_capture(), block_time_ms, later_ms, false),
            (create_capture(), earlier_ms, earlier_ms, false),
            (CREDIT, earlier_ms, block_time_ms, false),
        ] {
            let items = accept_item(Some(Item::Bundle(create_bundle(0, body.clone(), block_time_ms))));
            let (mut guard, downtime_ms) = (HoldGuard::default(), stop_time_ms..u64::MAX);
            guard.observe_commit(&[items], commit_time_ms, Some(downtime_ms.clone()));
            assert_eq!(guard.has_ended(&downtime_ms), has_ended, "{body:?} at {commit_time_ms}");
        }
    }

    #[test]
    fn bundles_cause_a_read_of_the_early_window_only_after_it_has_changed() {
        let (config, time_ms) = (create_config(), START / 1000);
        let store = MemoryDisk::new(genesis::plan_rows(&config.network, ShardId(0))).open().store;
        let mut executor = Executor::open(config.network.clone(), ShardId(0), store, CacheConfig::default());
        let (mut guard, expiries) = (
            HoldGuard::default(),
            UnconfirmedExpiries { times_ms: 0..1, hold_time_ms: Some(0), ..Default::default() },
        );
        for (sequence, body, is_allowed) in [(1, CREDIT, true), (2, create_capture(), false)] {
            let items = accept_item(Some(Item::Bundle(create_bundle(sequence, body, time_ms))));
            let items = Vec::from_iter(items.iter().map(|item| (config.id.index, item)));
            let eligible = config.network.committee_size.members();
            executor.execute(BlockInput { timestamp_ms: time_ms, eligible, position: &[], items: &items });
            let results = [0, 1].map(|_| {
                let (mut bundle, mut read_cost) = (create_bundle(0, CREDIT, time_ms), 0);
                (guard.filter_bundle(&mut bundle, &expiries, &executor, &mut read_cost), read_cost > 0)
            });
            assert_eq!(results, [(is_allowed, true), (is_allowed, false)], "after segment {sequence}");
        }
    }

    /// Each item is executed at one of `item_ages_ms` after the end of the shard's only hold.
    fn is_active_after_items(has_arrived: bool, item_ages_ms: &[u64], stall_duration_ms: u64) -> bool {
        let (config, stop_time_ms) = (create_config(), START / 1000);
        let store = MemoryDisk::new(genesis::plan_rows(&config.network, ShardId(1))).open().store;
        let mut executor = Executor::open(config.network.clone(), ShardId(1), store, CacheConfig::default());
        let (mut hold, until_ms) = (sign_transfer(&config, 1), stop_time_ms + 600_000);
        hold.request.operation =
            Operation::HoldFunds { to: mojave_types::AccountId([9; 16]), amount: 1, until_ms };
        let items = accept_item(Some(Item::Request(hold)));
        let items = Vec::from_iter(items.iter().map(|item| (config.id.index, item)));
        let eligible = config.network.committee_size.members();
        executor.execute(BlockInput { timestamp_ms: stop_time_ms, eligible, position: &[], items: &items });
        assert!(executor.has_hold_end_by(until_ms));
        let mut guard = HoldGuard {
            arrived_hold_ends_ms: has_arrived.then_some(until_ms).into_iter().collect(),
            ..Default::default()
        };
        guard.observe_state(&executor, Some(stop_time_ms..until_ms - 1), stall_duration_ms);
        for age_ms in item_ages_ms {
            guard.item_time_ms = stop_time_ms + 60_000;
            guard.observe_state(&executor, Some(stop_time_ms..until_ms + age_ms), stall_duration_ms);
        }
        guard.is_active(&(stop_time_ms..until_ms + 60_000), &executor)
    }

    #[test]
    fn items_that_execute_late_do_not_revive_an_ended_hold() {
        assert_eq!(
            [false, true].map(|has_arrived| is_active_after_items(has_arrived, &[20_000, 21_000], 3000)),
            [true; 2]
        );
    }

    #[test]
    fn items_in_flight_at_a_long_round_trip_do_not_revive_an_ended_hold() {
        assert!(is_active_after_items(false, &[20_000, 50_000], 40_000));
    }

    #[test]
    fn items_that_keep_passing_end_the_guard_of_every_hold() {
        assert_eq!(
            [false, true].map(|has_arrived| is_active_after_items(has_arrived, &[20_000, 31_000], 3000)),
            [false; 2]
        );
    }

    #[test]
    fn only_a_refusable_request_from_after_the_stop_ends_the_guard() {
        let (config, id_time_ms) = (create_config(), START / 1000);
        let payment = sign_transfer(&config, 1);
        let mut cancellation = payment.clone();
        cancellation.request.operation = Operation::CancelEvent { event_number: 1 };
        let (earlier_ms, later_ms) = (id_time_ms - 30_000, id_time_ms + 30_000);
        for (request, stop_time_ms, commit_time_ms, has_ended) in [
            (Some(&cancellation), earlier_ms, id_time_ms, true),
            (Some(&cancellation), id_time_ms, later_ms, false),
            (Some(&cancellation), earlier_ms, earlier_ms, false),
            (Some(&payment), earlier_ms, id_time_ms, false),
            // Restored receipts execute without an item.
            (None, earlier_ms, id_time_ms, false),
        ] {
            let items = accept_item(request.cloned().map(Item::Request));
            let (mut guard, downtime_ms) = (HoldGuard::default(), stop_time_ms..u64::MAX);
            guard.observe_commit(&[items], commit_time_ms, Some(downtime_ms.clone()));
            assert_eq!(guard.has_ended(&downtime_ms), has_ended, "{request:?} at {commit_time_ms}");
        }
    }
}
