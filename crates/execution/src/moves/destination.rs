//! The destination of a move: staging, deltas, parked receipts and activation.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::Partition;
use mojave_types::{
    BucketId, BucketMove, CONTROL_SHARD, ManifestId, MoveId, MoveTask, Receipt, ShardEvent, ValidatorIndex,
    ValidatorSet, encode,
};

use crate::Executor;
use crate::channels::Message;
use crate::ledger::get_receipt_value;
use crate::state::BucketSummary;
use crate::state::keys::{RowKey, decode_row};

/// The most parked receipts that one commit applies.
const MAX_PARKED_RECEIPTS_PER_COMMIT: u64 = 20_000;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Phase {
    /// `Ready` is sent at `deadline_ms`, which is set once a quorum has staged the copy.
    Staging { deadline_ms: Option<u64> },
    /// Every validator needs the copy before its next commit.
    Ready,
    /// The copy has received a delta, so it is part of the state and of its snapshots.
    Live,
    /// The bucket is active. The move ends when no receipt is parked.
    Activated,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct IncomingMove {
    route: BucketMove,
    manifest: ManifestId,
    exporters: ValidatorSet,
    phase: Phase,
    attesters: ValidatorSet,
    /// The parked receipts have the indexes `applied_count..parked_count`.
    parked_count: u64,
    applied_count: u64,
}

impl IncomingMove {
    pub(super) fn get_task(&self, id: MoveId, validator: ValidatorIndex) -> Option<MoveTask> {
        let is_required = self.phase == Phase::Ready;
        matches!(self.phase, Phase::Staging { .. } | Phase::Ready).then_some(MoveTask::Stage {
            id,
            source: self.route.source,
            manifest: self.manifest,
            exporters: self.exporters,
            needs_attestation: !is_required && !self.attesters.contains(validator),
            is_required,
        })
    }

    /// Returns the bucket and the partition of the copy from its first delta until its handoff.
    pub fn get_live_copy(&self, id: MoveId) -> Option<(BucketId, Partition)> {
        (self.phase == Phase::Live).then(|| (self.route.bucket, Partition::for_move(id)))
    }

    pub(super) fn is_activated(&self) -> bool {
        self.phase == Phase::Activated
    }

    fn get_deadline_ms(&self) -> Option<u64> {
        match self.phase {
            Phase::Staging { deadline_ms } => deadline_ms,
            _ => None,
        }
    }
}

impl Executor {
    pub(crate) fn start_staging(
        &mut self,
        id: MoveId,
        route: BucketMove,
        manifest: ManifestId,
        exporters: ValidatorSet,
    ) {
        if id < self.state.buckets[route.bucket.index()].min_move_id {
            return;
        }
        self.discard_incoming_moves(route.bucket, id);
        let state = IncomingMove {
            route,
            manifest,
            exporters,
            phase: Phase::Staging { deadline_ms: None },
            attesters: ValidatorSet::default(),
            parked_count: 0,
            applied_count: 0,
        };
        self.shard_state.incoming_moves.insert(id, state);
    }

    /// Discards the moves of `bucket` below `min_id`, which were aborted, and ignores their late messages.
    /// A bucket has one move at a time, so a newer move implies the abort even if that is still on its way.
    pub(super) fn discard_incoming_moves(&mut self, bucket: BucketId, min_id: MoveId) {
        let min_move_id = &mut self.state.buckets[bucket.index()].min_move_id;
        *min_move_id = min_id.max(*min_move_id);
        let moves =
            self.shard_state.incoming_moves.extract_if(..min_id, |_, state| state.route.bucket == bucket);
        for (id, _) in moves.collect::<Vec<_>>() {
            self.state.discard_cached_bucket(bucket);
            self.drop_partition(Partition::for_move(id));
        }
    }

    pub(super) fn count_staged_copy(&mut self, author: ValidatorIndex, id: MoveId) {
        let ledger_time_ms = self.get_ledger_time_ms();
        let grace_ms = self.get_parameters().staging_grace_ms;
        let Some(state) = self.shard_state.incoming_moves.get_mut(&id) else { return };
        let Phase::Staging { deadline_ms } = &mut state.phase else { return };
        state.attesters.insert(author);
        if state.attesters == self.network.committee_size.members() {
            *deadline_ms = Some(ledger_time_ms);
        } else if state.attesters.len() >= self.network.committee_size.quorum() {
            deadline_ms.get_or_insert(ledger_time_ms.saturating_add(grace_ms));
        }
    }

    pub(crate) fn get_staging_deadline_ms(&self) -> Option<u64> {
        self.shard_state.incoming_moves.values().filter_map(IncomingMove::get_deadline_ms).min()
    }

    /// Moves on to `phase` and returns the route, unless the move was aborted.
    fn enter_phase(&mut self, id: MoveId, phase: Phase) -> Option<BucketMove> {
        let state = self.shard_state.incoming_moves.get_mut(&id)?;
        let route = state.route;
        if std::mem::replace(&mut state.phase, phase) == Phase::Ready {
            // A validator that can no longer download the copy needs a snapshot that contains it.
            self.schedule_snapshot();
            self.unloaded_copies.insert(route.bucket, Partition::for_move(id));
        }
        Some(route)
    }

    pub(crate) fn apply_delta(&mut self, id: MoveId, suffix: &[u8], value: Option<Vec<u8>>) {
        if let Some(route) = self.enter_phase(id, Phase::Live) {
            self.state.apply_delta(route.bucket, RowKey::from_suffix(Partition::for_move(id), suffix), value);
        }
    }

    pub(crate) fn apply_handoff(&mut self, id: MoveId, summary: BucketSummary) {
        let bucket = self.enter_phase(id, Phase::Activated).expect("a switched move is never aborted").bucket;
        self.state.activate_bucket(bucket, Partition::for_move(id), summary);
        let totals = &mut self.shard_state.header.totals;
        totals.received = totals.received.wrapping_add(summary.held);
        let size_bytes = self.estimate_bucket_size(bucket);
        self.block.events.push(ShardEvent::BucketActivated { id, bucket, size_bytes });
    }

    /// Keeps `receipt` until the handoff of move `id`.
    pub(crate) fn park_receipt(&mut self, id: MoveId, receipt: &Receipt) {
        let state = self.shard_state.incoming_moves.get_mut(&id).expect("a switched move is never aborted");
        let key = RowKey::for_parked_receipt(id, state.parked_count);
        state.parked_count += 1;
        self.state.write_unversioned_row(key, Some(encode(receipt)));
        let totals = &mut self.shard_state.header.totals;
        totals.parked = totals.parked.wrapping_add(get_receipt_value(&receipt.body));
    }

    /// Runs after the items of each commit.
    pub(crate) fn advance_incoming_moves(&mut self) {
        let ledger_time_ms = self.get_ledger_time_ms();
        let mut remaining_count = MAX_PARKED_RECEIPTS_PER_COMMIT;
        for id in self.shard_state.incoming_moves.keys().copied().collect::<Vec<_>>() {
            let state = self.shard_state.incoming_moves.get_mut(&id).expect("the move was listed above");
            let source = state.route.source;
            if state.get_deadline_ms().is_some_and(|deadline_ms| ledger_time_ms >= deadline_ms) {
                state.phase = Phase::Ready;
                self.send_message(source, Message::Ready { id });
            } else if state.is_activated() {
                let indexes =
                    state.applied_count..state.parked_count.min(state.applied_count + remaining_count);
                remaining_count -= indexes.end - indexes.start;
                state.applied_count = indexes.end;
                let is_finished = state.applied_count == state.parked_count;
                for index in indexes {
                    self.apply_parked_receipt(RowKey::for_parked_receipt(id, index));
                }
                if is_finished {
                    self.shard_state.incoming_moves.remove(&id);
                    self.send_message(source, Message::Activated { id });
                    if source != CONTROL_SHARD {
                        self.send_message(CONTROL_SHARD, Message::Activated { id });
                    }
                }
            }
        }
    }

    fn apply_parked_receipt(&mut self, key: RowKey) {
        let row =
            self.state.get_unversioned_row(key).expect("a parked receipt is stored until it is applied");
        self.state.write_unversioned_row(key, None);
        let receipt: Receipt = decode_row(&row);
        let totals = &mut self.shard_state.header.totals;
        totals.parked = totals.parked.wrapping_sub(get_receipt_value(&receipt.body));
        self.route_receipt(receipt);
    }
}
