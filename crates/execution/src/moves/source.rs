//! The source of a move: export, changed rows, catch-up and handoff.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::Partition;
use mojave_types::{
    BucketMove, CONTROL_SHARD, Height, ManifestId, MoveId, MoveTask, ValidatorIndex, ValidatorSet, decode,
    encode,
};

use crate::Executor;
use crate::channels::Message;
use crate::planted_bugs::{self, PlantedBug};
use crate::state::BucketSummary;
use crate::state::keys::{BALANCE_TABLE, RowKey, get_backlog_partition, parse_partition};

/// The backlog rows that one commit sends for all moves together, besides making up for new ones.
const MAX_BACKLOG_BYTES_PER_COMMIT: usize = 512 << 10;
/// Backlog rows wait while their channel has more unacknowledged bytes, so that they delay receipts little.
const MAX_CHANNEL_BYTES_FOR_BACKLOG: u64 = 2 << 20;
/// A channel delivers this much during the two hops from `CaughtUp` to the cut, so waiting for it is not worth a round trip.
const MAX_UNDRAINED_CHANNEL_BYTES: u64 = 1 << 20;
/// What a move sends per commit even on a busy channel, so that it ends.
const MIN_BACKLOG_BYTES_PER_COMMIT: usize = 8 << 10;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Phase {
    /// The snapshot is taken at the end of this commit.
    Prepared,
    /// Changed rows go to the backlog.
    Copying,
    /// Changed rows up to the suffix `cursor` go to the channel, and later ones to the backlog.
    CatchingUp {
        cursor: Option<Vec<u8>>,
    },
    /// All changed rows go to the channel. `CaughtUp` waits until `segment_count` segments are acknowledged, so that
    /// the handoff does not queue behind the backlog.
    Draining {
        segment_count: u64,
    },
    CaughtUp,
    /// The copy stays until the destination reports its activation.
    HandedOff,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct OutgoingMove {
    route: BucketMove,
    partition: Partition,
    phase: Phase,
    snapshot_height: Height,
    attesters: ValidatorSet,
    /// The attesters of each manifest. It is `None` once a manifest has been sent.
    exporters: Option<BTreeMap<ManifestId, ValidatorSet>>,
    /// The validators that have lost the snapshot.
    loss_reporters: ValidatorSet,
    /// The size of the rows added to the backlog in this commit.
    #[borsh(skip)]
    new_backlog_bytes: usize,
}

impl OutgoingMove {
    pub(super) fn get_task(&self, id: MoveId, validator: ValidatorIndex) -> Option<MoveTask> {
        (self.phase != Phase::Prepared).then_some(MoveTask::Export {
            id,
            destination: self.route.destination,
            partition: self.partition,
            height: self.snapshot_height,
            needs_attestation: self.exporters.is_some() && !self.attesters.contains(validator),
            needs_loss_report: self.phase == Phase::Copying && !self.loss_reporters.contains(validator),
        })
    }

    fn has_backlog(&self) -> bool {
        matches!(self.phase, Phase::Copying | Phase::CatchingUp { .. })
    }

    pub(super) fn list_partitions(&self, id: MoveId) -> impl Iterator<Item = Partition> {
        self.has_backlog().then(|| get_backlog_partition(id)).into_iter().chain([self.partition])
    }

    fn belongs_in_backlog(&self, suffix: &[u8]) -> bool {
        match &self.phase {
            Phase::CatchingUp { cursor: Some(cursor) } => suffix > cursor.as_slice(),
            _ => self.has_backlog(),
        }
    }
}

impl Executor {
    pub(crate) fn prepare_move(&mut self, id: MoveId, route: BucketMove) {
        // The control state starts a move only after the previous one's activation.
        if !self.state.is_active(route.bucket) {
            return;
        }
        let state = OutgoingMove {
            route,
            partition: self.state.get_partition(route.bucket),
            phase: Phase::Prepared,
            snapshot_height: Height(0),
            attesters: ValidatorSet::default(),
            exporters: Some(BTreeMap::new()),
            loss_reporters: ValidatorSet::default(),
            new_backlog_bytes: 0,
        };
        self.shard_state.outgoing_moves.insert(id, state);
    }

    /// Binds the moves that this commit prepared to its last block. Returns whether there are any.
    pub(crate) fn start_exports(&mut self) -> bool {
        let height = self.get_height();
        let mut has_started = false;
        for state in
            self.shard_state.outgoing_moves.values_mut().filter(|state| state.phase == Phase::Prepared)
        {
            (state.phase, state.snapshot_height) = (Phase::Copying, height);
            has_started = true;
        }
        has_started
    }

    pub(super) fn count_export(&mut self, author: ValidatorIndex, id: MoveId, manifest: ManifestId) {
        let Some(state) = self.shard_state.outgoing_moves.get_mut(&id) else { return };
        let Some(exporters) = &mut state.exporters else { return };
        if !state.attesters.insert(author) {
            return;
        }
        let exporters = exporters.entry(manifest).or_default();
        exporters.insert(author);
        if exporters.len() >= self.network.committee_size.weak_quorum() {
            let (route, exporters) = (state.route, *exporters);
            state.exporters = None;
            self.send_message(route.destination, Message::Manifest { id, route, manifest, exporters });
        }
    }

    /// Asks for an abort once f+1 validators have lost the snapshot. With fewer, f+1 correct ones still have it.
    pub(super) fn count_lost_export(&mut self, author: ValidatorIndex, id: MoveId) {
        if let Some(state) = self.shard_state.outgoing_moves.get_mut(&id)
            && state.phase == Phase::Copying
            && state.loss_reporters.insert(author)
            && state.loss_reporters.len() == self.network.committee_size.weak_quorum()
        {
            self.send_message(CONTROL_SHARD, Message::ExportLost { id });
        }
    }

    pub(crate) fn start_catch_up(&mut self, id: MoveId) {
        if let Some(state) = self.shard_state.outgoing_moves.get_mut(&id)
            && state.phase == Phase::Copying
        {
            state.phase = Phase::CatchingUp { cursor: None };
        }
    }

    /// Sends the last value of each row of a moving bucket written since the previous call, or adds it to the backlog.
    pub(crate) fn capture_changed_rows(&mut self) {
        let moves_by_partition: BTreeMap<Partition, MoveId> = (self.shard_state.outgoing_moves.iter())
            .filter(|(_, state)| !matches!(state.phase, Phase::Prepared | Phase::HandedOff))
            .map(|(id, state)| (state.partition, *id))
            .collect();
        if moves_by_partition.is_empty() {
            return;
        }
        let mut changed_rows = BTreeMap::new();
        self.state.write_log.visit_new_writes(|key, value| {
            if let Some(id) = moves_by_partition.get(&parse_partition(key)) {
                changed_rows.insert(RowKey::from_bytes(key), (*id, value.map(<[u8]>::to_vec)));
            }
        });
        let balance_rows: Vec<_> =
            changed_rows.extract_if(.., |key, _| key.get_table() == BALANCE_TABLE).collect();
        for (balance_key, (id, _)) in balance_rows {
            let (key, value) = self.state.expand_balance_row(&balance_key);
            changed_rows.insert(key, (id, Some(value)));
        }
        for (key, (id, value)) in changed_rows {
            let state = self.shard_state.outgoing_moves.get_mut(&id).expect("the move was listed above");
            let suffix = key.get_suffix();
            if state.belongs_in_backlog(suffix) {
                let row = encode(&value);
                state.new_backlog_bytes += suffix.len() + row.len();
                self.state.write_unversioned_row(RowKey::for_backlog(id, suffix), Some(row));
            } else {
                let destination = state.route.destination;
                self.send_message(destination, Message::Delta { id, suffix: suffix.to_vec(), value });
            }
        }
    }

    pub(super) fn can_send_backlog(&self, state: &OutgoingMove) -> bool {
        let limit_bytes =
            MAX_CHANNEL_BYTES_FOR_BACKLOG.min(self.get_parameters().max_channel_backlog_bytes / 4);
        matches!(state.phase, Phase::CatchingUp { .. })
            && self.shard_state.channels[state.route.destination.index()].get_backlog_bytes() <= limit_bytes
    }

    /// Runs after the last write to a bucket in each commit.
    pub(crate) fn advance_outgoing_moves(&mut self) {
        self.capture_changed_rows();
        let mut budget_bytes = MAX_BACKLOG_BYTES_PER_COMMIT;
        for id in self.shard_state.outgoing_moves.keys().copied().collect::<Vec<_>>() {
            let mut state = self.shard_state.outgoing_moves.remove(&id).expect("the move was listed above");
            let new_bytes = std::mem::take(&mut state.new_backlog_bytes);
            if let Phase::CatchingUp { cursor } = &state.phase {
                let share_bytes = if self.can_send_backlog(&state) { budget_bytes } else { 0 };
                let max_bytes = new_bytes + share_bytes.max(MIN_BACKLOG_BYTES_PER_COMMIT);
                let sent_bytes;
                (state.phase, sent_bytes) = self.send_backlog(id, state.route, cursor.as_deref(), max_bytes);
                budget_bytes = budget_bytes.saturating_sub(sent_bytes.saturating_sub(new_bytes));
            }
            let channel = &self.shard_state.channels[state.route.destination.index()];
            if let Phase::Draining { segment_count } = state.phase
                && channel.get_acknowledged_count() >= segment_count
            {
                state.phase = Phase::CaughtUp;
                self.send_message(CONTROL_SHARD, Message::CaughtUp { id });
            }
            if state.phase == Phase::HandedOff && self.is_cut_late(&state) {
                self.state.deactivate_bucket(state.route.bucket);
            }
            self.shard_state.outgoing_moves.insert(id, state);
        }
    }

    /// Sends about `max_bytes` of the backlog after `cursor`. Returns the next phase and the size sent.
    fn send_backlog(
        &mut self,
        id: MoveId,
        route: BucketMove,
        cursor: Option<&[u8]>,
        max_bytes: usize,
    ) -> (Phase, usize) {
        let prefix = RowKey::for_backlog(id, &[]);
        let start = cursor.map_or(prefix, |cursor| RowKey::for_backlog(id, cursor).get_successor());
        let (mut rows, mut sent_bytes) = (Vec::new(), 0);
        self.state.scan_rows(start, prefix.get_prefix_end(), |key, row| {
            sent_bytes += key.get_fields().len() + row.len();
            rows.push((key.get_fields().to_vec(), decode(row).expect("a backlog row is an optional value")));
            sent_bytes < max_bytes
        });
        let phase = if sent_bytes >= max_bytes {
            Phase::CatchingUp { cursor: rows.last().map(|(suffix, _)| suffix.clone()) }
        } else {
            self.drop_partition(get_backlog_partition(id));
            let channel = &self.shard_state.channels[route.destination.index()];
            let needs_drain = cursor.is_some() && channel.get_backlog_bytes() > MAX_UNDRAINED_CHANNEL_BYTES;
            Phase::Draining { segment_count: if needs_drain { channel.get_closed_count() } else { 0 } }
        };
        for (suffix, value) in rows {
            self.send_message(route.destination, Message::Delta { id, suffix, value });
        }
        (phase, sent_bytes)
    }

    /// Stops executing the bucket. The block that ended at the cut has sent the last deltas.
    pub(super) fn hand_off_bucket(&mut self, id: MoveId) {
        let state = self.shard_state.outgoing_moves.get_mut(&id).expect("only a caught-up move is switched");
        state.phase = Phase::HandedOff;
        let route = state.route;
        let summary = BucketSummary {
            watermark_ms: self.get_watermark_ms(route.bucket, self.get_ledger_time_ms()),
            ..self.state.buckets[route.bucket.index()].summary
        };
        if !planted_bugs::is_selected(PlantedBug::CutOffByOneBlock) {
            self.state.deactivate_bucket(route.bucket);
        }
        let totals = &mut self.shard_state.header.totals;
        totals.sent = totals.sent.wrapping_add(summary.held);
        self.send_message(route.destination, Message::Handoff { id, summary });
    }

    /// Returns whether the planted bug has kept a handed-off bucket active until the end of this commit.
    fn is_cut_late(&self, state: &OutgoingMove) -> bool {
        planted_bugs::is_selected(PlantedBug::CutOffByOneBlock)
            && self.state.is_active(state.route.bucket)
            && self.state.get_partition(state.route.bucket) == state.partition
    }

    pub(crate) fn finish_outgoing_move(&mut self, id: MoveId) {
        if let Some(state) = self.shard_state.outgoing_moves.remove(&id) {
            self.drop_partition(state.partition);
        }
    }

    pub(super) fn abort_outgoing_move(&mut self, id: MoveId) {
        if self.shard_state.outgoing_moves.remove(&id).is_some_and(|state| state.has_backlog()) {
            self.drop_partition(get_backlog_partition(id));
        }
    }
}
