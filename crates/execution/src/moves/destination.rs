//! The destination of a move: staging, deltas, parked receipts and activation.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_state::keys::{RowKey, decode_row};
use mojave_state::{BucketSummary, SealBounds, State};
use mojave_types::storage::Partition;
use mojave_types::{
    AccountId, BucketId, BucketMove, CONTROL_SHARD, CommitteeSize, ManifestId, MoveId, MoveTask, Network,
    Parameters, ProtocolConfig, Receipt, Record, RequestKey, ShardEvent, ShardId, ValidatorIndex,
    ValidatorSet, encode,
};

use crate::block_builder::BlockBuilder;
use crate::channels::{Channels, Message};

/// A copy that takes longer than this, plus its size at `MIN_COPY_BYTES_PER_MS`, has probably included an outage.
const MAX_COPY_OVERHEAD_MS: u64 = 10_000;
const MIN_COPY_BYTES_PER_MS: u64 = 1000;

/// What waits for the handoff of its bucket.
pub enum ParkedMessage {
    Receipt(Receipt),
    Outcome(RequestKey, Record),
    AppliedReturn { buyer: AccountId, seller: AccountId },
}

/// Its times are those of the `ShardTimer`.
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
    /// It precedes `Staging` until a quorum has staged the copy, under a protocol that scales the grace period.
    Downloading { started_at_ms: u64 },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct IncomingMove {
    route: BucketMove,
    manifest: ManifestId,
    exporters: ValidatorSet,
    phase: Phase,
    attesters: ValidatorSet,
    /// The parked messages have the indexes `applied_count..parked_count`.
    parked_count: u64,
    applied_count: u64,
}

impl IncomingMove {
    fn get_task(&self, id: MoveId, validator: ValidatorIndex, relays: ValidatorSet) -> Option<MoveTask> {
        let is_required = self.phase == Phase::Ready;
        matches!(self.phase, Phase::Downloading { .. } | Phase::Staging { .. } | Phase::Ready).then_some(
            MoveTask::Stage {
                id,
                source: self.route.source,
                manifest: self.manifest,
                exporters: self.exporters,
                relays,
                needs_attestation: !is_required && !self.attesters.contains(validator),
                is_required,
            },
        )
    }

    /// Returns the bucket and the partition of the copy from its first delta until its handoff.
    fn get_live_copy(&self, id: MoveId) -> Option<(BucketId, Partition)> {
        (self.phase == Phase::Live).then(|| (self.route.bucket, Partition::for_move(id)))
    }

    fn is_activated(&self) -> bool {
        self.phase == Phase::Activated
    }

    fn get_deadline_ms(&self) -> Option<u64> {
        match self.phase {
            Phase::Staging { deadline_ms } => deadline_ms,
            Phase::Downloading { .. } | Phase::Ready | Phase::Live | Phase::Activated => None,
        }
    }
}

/// The moves of buckets to this shard.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct MigrationDestination {
    moves: BTreeMap<MoveId, IncomingMove>,
    /// The copies that this commit made part of the state.
    #[borsh(skip)]
    new_copies: Vec<(BucketId, Partition)>,
}

impl MigrationDestination {
    pub fn list_ids(&self) -> Vec<MoveId> {
        self.moves.keys().copied().collect()
    }

    pub fn list_tasks(
        &self,
        validator: ValidatorIndex,
        relays: ValidatorSet,
    ) -> impl Iterator<Item = MoveTask> {
        self.moves.iter().filter_map(move |(id, incoming)| incoming.get_task(*id, validator, relays))
    }

    /// Returns the copies that are part of the state although their bucket is not active yet.
    pub fn list_live_copies(&self) -> impl Iterator<Item = (BucketId, Partition)> {
        self.moves.iter().filter_map(|(id, incoming)| incoming.get_live_copy(*id))
    }

    pub fn take_new_copies(&mut self) -> Vec<(BucketId, Partition)> {
        std::mem::take(&mut self.new_copies)
    }

    /// Returns whether a per-commit limit left parked receipts to apply.
    pub fn has_work(&self) -> bool {
        self.moves.values().any(IncomingMove::is_activated)
    }

    pub fn start_staging(
        &mut self,
        state: &mut State,
        id: MoveId,
        route: BucketMove,
        manifest: ManifestId,
        exporters: ValidatorSet,
        started_at_ms: Option<u64>,
    ) {
        if id < state.buckets[route.bucket].min_move_id {
            return;
        }
        self.discard_moves(state, route.bucket, id);
        let incoming = IncomingMove {
            route,
            manifest,
            exporters,
            phase: started_at_ms.map_or(Phase::Staging { deadline_ms: None }, |started_at_ms| {
                Phase::Downloading { started_at_ms }
            }),
            attesters: ValidatorSet::default(),
            parked_count: 0,
            applied_count: 0,
        };
        self.moves.insert(id, incoming);
    }

    /// Discards the moves of `bucket` below `min_id`, which were aborted, and ignores their late messages.
    /// A bucket has one move at a time, so a newer move implies the abort even if that is still on its way.
    pub fn discard_moves(&mut self, state: &mut State, bucket: BucketId, min_id: MoveId) {
        state.buckets.raise_min_move_id(bucket, min_id);
        let moves = self.moves.extract_if(..min_id, |_, incoming| incoming.route.bucket == bucket);
        for (id, _) in moves {
            state.discard_cached_bucket(bucket);
            state.journal.drop_partition(Partition::for_move(id));
        }
    }

    /// A validator without the copy stops executing at `Ready`. So once a quorum has it, an eligible one gets half of the
    /// time that they took, and any other the grace period.
    pub fn count_staged_copy(
        &mut self,
        network: &Network,
        protocol: &ProtocolConfig,
        eligible: ValidatorSet,
        now_ms: u64,
        author: ValidatorIndex,
        id: MoveId,
    ) {
        let size = network.committee_size;
        let Some(incoming) = self.moves.get_mut(&id) else { return };
        // A manifest that was sent before the activation of the rule has no size.
        let max_copy_ms = match protocol.bounds_staging_grace && incoming.manifest.size_bytes > 0 {
            true => MAX_COPY_OVERHEAD_MS + incoming.manifest.size_bytes / MIN_COPY_BYTES_PER_MS,
            false => u64::MAX,
        };
        let (copy_ms, previous_deadline_ms) = match incoming.phase {
            Phase::Downloading { started_at_ms } => (max_copy_ms.min(now_ms - started_at_ms), None),
            Phase::Staging { deadline_ms } => (0, deadline_ms),
            Phase::Ready | Phase::Live | Phase::Activated => return,
        };
        incoming.attesters.insert(author);
        if incoming.attesters.len() < size.quorum() {
            return;
        }
        let after_grace_ms = now_ms.saturating_add(network.settings.parameters.staging_grace_ms);
        let deadline_ms = if incoming.attesters == size.members() {
            now_ms
        } else if eligible.is_subset(incoming.attesters) {
            after_grace_ms.min(previous_deadline_ms.unwrap_or(u64::MAX))
        } else {
            previous_deadline_ms.unwrap_or(after_grace_ms.max(now_ms + copy_ms / 2))
        };
        incoming.phase = Phase::Staging { deadline_ms: Some(deadline_ms) };
    }

    /// Forgets that `validators` have staged each copy. `Ready` waits again for a copy that is left without a quorum.
    pub fn forget_attestations(&mut self, validators: ValidatorSet, size: CommitteeSize, now_ms: u64) {
        for incoming in self.moves.values_mut() {
            incoming.attesters.0 &= !validators.0;
            if matches!(incoming.phase, Phase::Downloading { .. } | Phase::Staging { .. })
                && incoming.attesters.len() < size.quorum()
            {
                incoming.phase = Phase::Downloading { started_at_ms: now_ms };
            }
        }
    }

    /// Makes each copy whose `Ready` is sent part of the state. It must be in the store.
    pub fn adopt_ready_copies(&mut self, state: &mut State) {
        for id in self.list_ids() {
            if self.moves[&id].phase == Phase::Ready {
                self.enter_phase(state, id, Phase::Live);
            }
        }
    }

    pub fn get_staging_deadline_ms(&self) -> Option<u64> {
        self.moves.values().filter_map(IncomingMove::get_deadline_ms).min()
    }

    /// Moves on to `phase` and returns the route, unless the move was aborted.
    fn enter_phase(&mut self, state: &mut State, id: MoveId, phase: Phase) -> Option<BucketMove> {
        let incoming = self.moves.get_mut(&id)?;
        let route = incoming.route;
        if std::mem::replace(&mut incoming.phase, phase) == Phase::Ready {
            // A validator that can no longer download the copy needs a snapshot that contains it.
            state.journal.request_snapshot();
            self.new_copies.push((route.bucket, Partition::for_move(id)));
        }
        Some(route)
    }

    pub fn apply_delta(&mut self, state: &mut State, id: MoveId, suffix: &[u8], value: Option<Vec<u8>>) {
        if let Some(route) = self.enter_phase(state, id, Phase::Live) {
            state.apply_delta(route.bucket, RowKey::from_suffix(Partition::for_move(id), suffix), value);
        }
    }

    pub fn apply_seal_bounds(&mut self, state: &mut State, id: MoveId, bounds: SealBounds) {
        self.enter_phase(state, id, Phase::Live);
        state.seals.inherit_bounds(Partition::for_move(id), bounds);
    }

    pub fn apply_handoff(
        &mut self,
        state: &mut State,
        block: &mut BlockBuilder,
        parameters: &Parameters,
        id: MoveId,
        summary: BucketSummary,
    ) {
        let bucket =
            self.enter_phase(state, id, Phase::Activated).expect("a switched move is never aborted").bucket;
        state.activate_bucket(bucket, Partition::for_move(id), summary);
        let totals = &mut block.header.totals;
        totals.received = totals.received.wrapping_add(summary.held);
        let size_bytes =
            summary.estimate_size_bytes(block.header.ledger_time_ms, parameters.record_retention_ms);
        block.events.push(ShardEvent::BucketActivated { id, bucket, size_bytes });
    }

    /// Keeps `message` until the handoff of move `id`. Returns its size.
    pub fn park_message(&mut self, state: &mut State, id: MoveId, message: &ParkedMessage) -> usize {
        let incoming = self.moves.get_mut(&id).expect("a switched move is never aborted");
        let index = incoming.parked_count;
        incoming.parked_count += 1;
        let (key, value) = match message {
            ParkedMessage::Receipt(receipt) => (RowKey::for_parked_receipt(id, index), encode(receipt)),
            ParkedMessage::Outcome(key, record) => {
                (RowKey::for_parked_outcome(id, index), encode(&(key, record)))
            }
            ParkedMessage::AppliedReturn { buyer, seller } => {
                (RowKey::for_parked_return(id, index), encode(&(buyer, seller)))
            }
        };
        let size_bytes = value.len();
        state.write_unversioned_row(key, Some(value));
        size_bytes
    }

    pub fn list_parked_receipts(&self, state: &State) -> Vec<Receipt> {
        let keys = self.moves.iter().flat_map(|(id, incoming)| {
            (incoming.applied_count..incoming.parked_count)
                .map(|index| RowKey::for_parked_receipt(*id, index))
        });
        keys.filter_map(|key| state.rows.get_uncached(key)).map(|row| decode_row(&row)).collect()
    }

    /// Returns the next message that waited for the handoff of move `id`, once that is executed.
    pub fn take_parked_message(&mut self, state: &mut State, id: MoveId) -> Option<ParkedMessage> {
        let incoming = self.moves.get_mut(&id)?;
        (incoming.is_activated() && incoming.applied_count < incoming.parked_count).then(|| {
            let index = incoming.applied_count;
            incoming.applied_count += 1;
            if let Some(row) = state.take_optional_row(RowKey::for_parked_receipt(id, index)) {
                ParkedMessage::Receipt(decode_row(&row))
            } else if let Some(row) = state.take_optional_row(RowKey::for_parked_outcome(id, index)) {
                let (key, record) = decode_row(&row);
                ParkedMessage::Outcome(key, record)
            } else {
                let (buyer, seller) =
                    decode_row(&state.take_unversioned_row(RowKey::for_parked_return(id, index)));
                ParkedMessage::AppliedReturn { buyer, seller }
            }
        })
    }

    /// Runs for each move after the items and its parked receipts of each commit.
    /// `may_lead_source` compares this shard's ledger time with that of the move's source.
    pub fn advance_move(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        protocol: &ProtocolConfig,
        may_lead_source: impl FnOnce(ShardId) -> bool,
        timer_ms: u64,
        id: MoveId,
    ) {
        let Some(incoming) = self.moves.get_mut(&id) else { return };
        let source = incoming.route.source;
        if incoming.get_deadline_ms().is_some_and(|deadline_ms| timer_ms >= deadline_ms) {
            incoming.phase = Phase::Ready;
            let may_lead = protocol.aborts_moves_to_leading_shards.then(|| may_lead_source(source));
            if let Some(may_lead) = may_lead {
                channels.send_message(
                    state,
                    source,
                    Message::TimeSample { id, may_lead, probed_time_ms: None },
                );
            }
            channels.send_message(state, source, Message::Ready { id });
            // An early switch does not wait for the source, which decides whether this shard is ahead.
            if protocol.switches_on_staging && may_lead != Some(true) {
                channels.send_message(state, CONTROL_SHARD, Message::Staged { id });
            }
        } else if incoming.is_activated() && incoming.applied_count == incoming.parked_count {
            self.moves.remove(&id);
            channels.send_message(state, source, Message::Activated { id });
            if source != CONTROL_SHARD {
                channels.send_message(state, CONTROL_SHARD, Message::Activated { id });
            }
        }
    }
}
