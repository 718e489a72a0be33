//! The source of a move: export, changed rows, catch-up and handoff.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::Digest;
use mojave_state::keys::{BALANCE_TABLE, BacklogLayout, RowKey, get_backlog_partition, parse_partition};
use mojave_state::{BucketSummary, BucketTable, Seals, State};
use mojave_types::planted_bugs::{self, PlantedBug};
use mojave_types::storage::Partition;
use mojave_types::{
    BlockHeader, BucketId, BucketMove, CONTROL_SHARD, CommitteeSize, Height, ManifestId, MoveId, MoveTask,
    Parameters, ProtocolConfig, ShardId, ValidatorIndex, ValidatorSet, decode, encode,
};

use super::LedgerLeads;
use super::exporters::choose_exporters;
use crate::channels::{Channels, Message};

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
    /// the handoff does not queue behind the backlog, and until `LedgerLeads` allows the switch.
    Draining {
        segment_count: u64,
    },
    CaughtUp,
    /// The copy stays until the destination reports its activation.
    HandedOff,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct OutgoingMove {
    route: BucketMove,
    partition: Partition,
    phase: Phase,
    snapshot_height: Height,
    attesters: ValidatorSet,
    /// The attesters of each manifest. It is `None` once a manifest has been sent.
    exporters: Option<BTreeMap<ManifestId, ValidatorSet>>,
    /// The validators that have lost the snapshot.
    loss_reporters: ValidatorSet,
    /// The size of the rows added to the backlog since `advance_moves`. It is a credit for the next call, which sends as much more.
    #[borsh(skip)]
    new_backlog_bytes: usize,
}

impl OutgoingMove {
    fn get_task(&self, seals: &Seals, id: MoveId, validator: ValidatorIndex) -> Option<MoveTask> {
        (self.phase != Phase::Prepared).then_some(MoveTask::Export {
            id,
            destination: self.route.destination,
            partition: self.partition,
            height: self.snapshot_height,
            records_from_ms: seals.get_residue_end_ms(self.partition),
            needs_attestation: self.exporters.is_some() && !self.attesters.contains(validator),
            needs_loss_report: self.phase == Phase::Copying && !self.loss_reporters.contains(validator),
        })
    }

    /// It includes any residue, because a size that is too low would stop the execution of a slow destination validator.
    fn estimate_size_bytes(&self, state: &State) -> u64 {
        let BucketSummary { row_bytes, record_bytes, .. } = state.buckets[self.route.bucket].summary;
        (row_bytes + record_bytes.iter().sum::<u64>()).max(1)
    }

    fn has_backlog(&self) -> bool {
        matches!(self.phase, Phase::Copying | Phase::CatchingUp { .. })
    }

    fn list_partitions(&self, id: MoveId) -> impl Iterator<Item = Partition> {
        self.has_backlog().then(|| get_backlog_partition(id)).into_iter().chain([self.partition])
    }

    fn belongs_in_backlog(&self, suffix: &[u8]) -> bool {
        if let Phase::CatchingUp { cursor: Some(cursor) } = &self.phase {
            suffix > cursor.as_slice()
        } else {
            self.has_backlog()
        }
    }

    fn can_send_backlog(&self, channels: &Channels, parameters: &Parameters) -> bool {
        let limit_bytes = MAX_CHANNEL_BYTES_FOR_BACKLOG.min(parameters.max_channel_backlog_bytes / 4);
        matches!(self.phase, Phase::CatchingUp { .. })
            && channels[self.route.destination].get_backlog_bytes() <= limit_bytes
    }

    /// Returns whether the planted bug has kept the handed-off bucket active until the end of this commit.
    fn is_cut_late(&self, buckets: &BucketTable) -> bool {
        planted_bugs::is_selected(PlantedBug::CutOffByOneBlock)
            && buckets.is_active(self.route.bucket)
            && buckets[self.route.bucket].partition == self.partition
    }
}

/// The moves of buckets from this shard.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct MigrationSource {
    moves: BTreeMap<MoveId, OutgoingMove>,
    /// The first move with `BacklogLayout::Expiring`. It is stored separately, because the encoding of `moves` is released.
    #[borsh(skip)]
    pub first_expiring_id: Option<MoveId>,
    /// A pending checkpoint that this validator must not attest to; see `backlog_credits`.
    #[borsh(skip)]
    pub incomplete_checkpoint_height: Option<Height>,
}

impl MigrationSource {
    pub fn list_tasks(&self, seals: &Seals, validator: ValidatorIndex) -> impl Iterator<Item = MoveTask> {
        self.moves.iter().filter_map(move |(id, outgoing)| outgoing.get_task(seals, *id, validator))
    }

    /// Returns the partitions that the moves keep in the state, whether or not their bucket is active.
    pub fn list_partitions(&self) -> impl Iterator<Item = Partition> {
        self.moves.iter().flat_map(|(id, outgoing)| outgoing.list_partitions(*id))
    }

    /// Returns the destination of each move that has not reached its cut, and whether its `Ready` has arrived.
    pub fn list_destinations(&self) -> impl Iterator<Item = (MoveId, ShardId, bool)> {
        let pending = self.moves.iter().filter(|(_, outgoing)| outgoing.phase != Phase::HandedOff);
        pending.map(|(id, outgoing)| {
            (*id, outgoing.route.destination, !matches!(outgoing.phase, Phase::Prepared | Phase::Copying))
        })
    }

    /// Returns whether a per-commit limit left deltas to send.
    pub fn has_work(&self, channels: &Channels, parameters: &Parameters) -> bool {
        self.moves.values().any(|outgoing| outgoing.can_send_backlog(channels, parameters))
    }

    /// Returns each `new_backlog_bytes` above 0.
    pub fn list_credits(&self) -> BTreeMap<MoveId, usize> {
        let credits = self.moves.iter().map(|(id, outgoing)| (*id, outgoing.new_backlog_bytes));
        credits.filter(|(_, credit_bytes)| *credit_bytes > 0).collect()
    }

    /// Returns whether a move that is sending its backlog has a credit. That of any other is dropped unused, unless its
    /// `Ready` is in the very next commit.
    pub fn has_usable_credit(&self) -> bool {
        let is_sending = |outgoing: &&OutgoingMove| matches!(outgoing.phase, Phase::CatchingUp { .. });
        self.moves.values().filter(is_sending).any(|outgoing| outgoing.new_backlog_bytes > 0)
    }

    pub fn replace_credits(&mut self, credit_bytes: BTreeMap<MoveId, usize>) {
        for (id, outgoing) in &mut self.moves {
            outgoing.new_backlog_bytes = credit_bytes.get(id).copied().unwrap_or(0);
        }
    }

    fn get_backlog_layout(&self, id: MoveId) -> BacklogLayout {
        let is_expiring = self.first_expiring_id.is_some_and(|first_id| first_id <= id);
        if is_expiring { BacklogLayout::Expiring } else { BacklogLayout::Permanent }
    }

    pub fn prepare_move(&mut self, state: &State, protocol: &ProtocolConfig, id: MoveId, route: BucketMove) {
        // The control state starts a move only after the previous one's activation.
        if !state.buckets.is_active(route.bucket) {
            return;
        }
        let outgoing = OutgoingMove {
            route,
            partition: state.buckets[route.bucket].partition,
            phase: Phase::Prepared,
            snapshot_height: Height(0),
            attesters: ValidatorSet::default(),
            exporters: Some(BTreeMap::new()),
            loss_reporters: ValidatorSet::default(),
            new_backlog_bytes: 0,
        };
        self.moves.insert(id, outgoing);
        if protocol.expires_backlog_records {
            self.first_expiring_id.get_or_insert(id);
        }
    }

    /// Binds the moves that this commit prepared to its last block, at `height`. Returns their buckets.
    pub fn start_exports(&mut self, height: Height) -> Vec<BucketId> {
        let mut buckets = Vec::new();
        for outgoing in self.moves.values_mut().filter(|outgoing| outgoing.phase == Phase::Prepared) {
            (outgoing.phase, outgoing.snapshot_height) = (Phase::Copying, height);
            buckets.push(outgoing.route.bucket);
        }
        buckets
    }

    /// Forgets that `validators` have exported or lost each snapshot.
    pub fn forget_attestations(&mut self, validators: ValidatorSet) {
        for outgoing in self.moves.values_mut() {
            outgoing.attesters.0 &= !validators.0;
            outgoing.loss_reporters.0 &= !validators.0;
            if let Some(exporters) = &mut outgoing.exporters {
                exporters.values_mut().for_each(|exporters| exporters.0 &= !validators.0);
                exporters.retain(|_, exporters| !exporters.is_empty());
            }
        }
    }

    pub fn count_export(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        protocol: &ProtocolConfig,
        committee_size: CommitteeSize,
        author: ValidatorIndex,
        (id, mut manifest): (MoveId, ManifestId),
    ) {
        let Some(outgoing) = self.moves.get_mut(&id) else { return };
        let Some(exporters) = &mut outgoing.exporters else { return };
        if !outgoing.attesters.insert(author) {
            return;
        }
        let exporters = exporters.entry(manifest).or_default();
        exporters.insert(author);
        if exporters.len() >= committee_size.weak_quorum() {
            let (route, exporters) = (outgoing.route, *exporters);
            outgoing.exporters = None;
            if protocol.bounds_staging_grace {
                // Exporters attest before they scan, so their `size_bytes` is 0, which means unknown.
                manifest.size_bytes = outgoing.estimate_size_bytes(state);
            }
            channels.send_message(
                state,
                route.destination,
                Message::Manifest { id, route, manifest, exporters },
            );
        }
    }

    /// Sends each `Manifest` that is still missing. An attestation would cost a saturated source two more commits, and show
    /// only that a flush has started: destinations confirm each entry themselves, and ask others if an exporter fails.
    pub fn send_manifests(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        committee_size: CommitteeSize,
        eligible: ValidatorSet,
    ) {
        let unsent =
            Vec::from_iter(self.moves.iter_mut().filter(|(_, outgoing)| outgoing.exporters.is_some()));
        if unsent.is_empty() {
            return;
        }
        let sizes_bytes =
            Vec::from_iter(unsent.iter().map(|(_, outgoing)| outgoing.estimate_size_bytes(state)));
        let exporter_sets = choose_exporters(committee_size, eligible, &sizes_bytes);
        for (((&id, outgoing), size_bytes), exporters) in
            unsent.into_iter().zip(sizes_bytes).zip(exporter_sets)
        {
            outgoing.exporters = None;
            let (route, manifest) = (outgoing.route, ManifestId { digest: Digest([0; 32]), size_bytes });
            channels.send_message(
                state,
                route.destination,
                Message::Manifest { id, route, manifest, exporters },
            );
        }
    }

    /// Asks for an abort once f+1 validators have lost the snapshot. With fewer, f+1 correct ones still have it.
    pub fn count_lost_export(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        committee_size: CommitteeSize,
        author: ValidatorIndex,
        id: MoveId,
    ) {
        if let Some(outgoing) = self.moves.get_mut(&id)
            && outgoing.phase == Phase::Copying
            && outgoing.loss_reporters.insert(author)
            && outgoing.loss_reporters.len() == committee_size.weak_quorum()
        {
            channels.send_message(state, CONTROL_SHARD, Message::ExportLost { id });
        }
    }

    pub fn start_catch_up(&mut self, id: MoveId) {
        if let Some(outgoing) = self.moves.get_mut(&id)
            && outgoing.phase == Phase::Copying
        {
            outgoing.phase = Phase::CatchingUp { cursor: None };
        }
    }

    /// Sends the last value of each row of a moving bucket written since the previous call, or adds it to the backlog.
    pub fn capture_changed_rows(&mut self, state: &mut State, channels: &mut Channels) {
        let moves_by_partition: BTreeMap<Partition, MoveId> = (self.moves.iter())
            .filter(|(_, outgoing)| !matches!(outgoing.phase, Phase::Prepared | Phase::HandedOff))
            .map(|(id, outgoing)| (outgoing.partition, *id))
            .collect();
        if moves_by_partition.is_empty() {
            return;
        }
        let mut changed_rows = BTreeMap::new();
        let is_moving = |partition| moves_by_partition.contains_key(&partition);
        state.journal.write_log.visit_new_writes(is_moving, |key, value| {
            let id = moves_by_partition[&parse_partition(key)];
            changed_rows.insert(RowKey::from_bytes(key), (id, value.map(<[u8]>::to_vec)));
        });
        let balance_rows: Vec<_> =
            changed_rows.extract_if(.., |key, _| key.get_table() == BALANCE_TABLE).collect();
        for (balance_key, (id, _)) in balance_rows {
            let (key, value) = state.accounts.expand_balance_row(&balance_key);
            changed_rows.insert(key, (id, Some(value)));
        }
        for (key, (id, value)) in changed_rows {
            let layout = self.get_backlog_layout(id);
            let outgoing = self.moves.get_mut(&id).expect("the move was listed above");
            let suffix = key.get_suffix();
            if outgoing.belongs_in_backlog(suffix) {
                let row = encode(&value);
                outgoing.new_backlog_bytes += suffix.len() + row.len();
                state.write_unversioned_row(RowKey::for_backlog(id, layout, suffix), Some(row));
            } else {
                let destination = outgoing.route.destination;
                channels.send_message(
                    state,
                    destination,
                    Message::Delta { id, suffix: suffix.to_vec(), value },
                );
            }
        }
    }

    /// Runs once in each commit, after its items.
    pub fn advance_moves(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        parameters: &Parameters,
        ledger_leads: &LedgerLeads,
        ledger_time_ms: u64,
    ) {
        self.capture_changed_rows(state, channels);
        let watermark_ms = ledger_time_ms.saturating_sub(parameters.record_retention_ms);
        let mut budget_bytes = MAX_BACKLOG_BYTES_PER_COMMIT;
        for id in self.moves.keys().copied().collect::<Vec<_>>() {
            let mut outgoing = self.moves.remove(&id).expect("the move was listed above");
            let new_bytes = std::mem::take(&mut outgoing.new_backlog_bytes);
            if let Phase::CatchingUp { cursor } = &outgoing.phase {
                let share_bytes =
                    if outgoing.can_send_backlog(channels, parameters) { budget_bytes } else { 0 };
                let max_bytes = new_bytes + share_bytes.max(MIN_BACKLOG_BYTES_PER_COMMIT);
                let sent_bytes;
                (outgoing.phase, sent_bytes) = self.send_backlog(
                    state,
                    channels,
                    (id, outgoing.route),
                    cursor.as_deref(),
                    watermark_ms,
                    max_bytes,
                );
                budget_bytes = budget_bytes.saturating_sub(sent_bytes.saturating_sub(new_bytes));
            }
            let channel = &channels[outgoing.route.destination];
            if let Phase::Draining { segment_count } = outgoing.phase
                && channel.get_acknowledged_count() >= segment_count
                && ledger_leads.allows_switch(id)
            {
                outgoing.phase = Phase::CaughtUp;
                channels.send_message(state, CONTROL_SHARD, Message::CaughtUp { id });
            }
            if outgoing.phase == Phase::HandedOff && outgoing.is_cut_late(&state.buckets) {
                state.deactivate_bucket(outgoing.route.bucket);
            }
            self.moves.insert(id, outgoing);
        }
    }

    /// Makes all shards refuse requests from and to each bucket whose deltas go to a channel over the backlog limit.
    pub fn announce_congestion(&self, state: &mut State, channels: &mut Channels) {
        for (id, OutgoingMove { route, phase, .. }) in &self.moves {
            if matches!(phase, Phase::CatchingUp { .. } | Phase::Draining { .. } | Phase::CaughtUp) {
                let is_congested = channels.is_congested(route.destination);
                channels.announce_delta_congestion(state, *id, route.bucket, is_congested);
            }
        }
    }

    /// Sends about `max_bytes` of the backlog after `cursor`. Returns the next phase and the size sent. It skips the rows
    /// below `watermark_ms`, which each validator's store prunes at another time.
    fn send_backlog(
        &self,
        state: &mut State,
        channels: &mut Channels,
        (id, route): (MoveId, BucketMove),
        cursor: Option<&[u8]>,
        watermark_ms: u64,
        max_bytes: usize,
    ) -> (Phase, usize) {
        let next_key =
            cursor.map(|cursor| RowKey::for_backlog(id, self.get_backlog_layout(id), cursor).get_successor());
        let (mut rows, mut sent_bytes) = (Vec::new(), 0);
        for (start, end) in RowKey::list_backlog_ranges(id, watermark_ms) {
            if sent_bytes >= max_bytes {
                break;
            }
            state.rows.scan(next_key.map_or(start, |key| key.max(start)), end, |key, row| {
                let suffix = key.parse_backlog_suffix();
                sent_bytes += suffix.len() + row.len();
                rows.push((suffix.to_vec(), decode(row).expect("a backlog row is an optional value")));
                sent_bytes < max_bytes
            });
        }
        let phase = if sent_bytes >= max_bytes {
            Phase::CatchingUp { cursor: rows.last().map(|(suffix, _)| suffix.clone()) }
        } else {
            state.journal.drop_partition(get_backlog_partition(id));
            let channel = &channels[route.destination];
            let needs_drain = cursor.is_some() && channel.get_backlog_bytes() > MAX_UNDRAINED_CHANNEL_BYTES;
            Phase::Draining { segment_count: if needs_drain { channel.get_closed_count() } else { 0 } }
        };
        for (suffix, value) in rows {
            channels.send_message(state, route.destination, Message::Delta { id, suffix, value });
        }
        (phase, sent_bytes)
    }

    /// Stops executing the bucket. The block that ended at the cut has captured the last changed rows.
    pub fn hand_off_bucket(
        &mut self,
        state: &mut State,
        channels: &mut Channels,
        parameters: &Parameters,
        header: &mut BlockHeader,
        id: MoveId,
    ) {
        let outgoing = self.moves.get_mut(&id).expect("only an exported move is switched");
        let (route, partition) = (outgoing.route, outgoing.partition);
        channels.announce_delta_congestion(state, id, route.bucket, false);
        // A move that was switched on `Message::Staged` may still have a backlog.
        let remainder = match std::mem::replace(&mut outgoing.phase, Phase::HandedOff) {
            Phase::Copying => Some(None),
            Phase::CatchingUp { cursor } => Some(cursor),
            Phase::Prepared | Phase::Draining { .. } | Phase::CaughtUp | Phase::HandedOff => None,
        };
        if let Some(cursor) = remainder {
            let watermark_ms = header.ledger_time_ms.saturating_sub(parameters.record_retention_ms);
            self.send_backlog(state, channels, (id, route), cursor.as_deref(), watermark_ms, usize::MAX);
        }
        let mut summary = BucketSummary {
            watermark_ms: state.buckets.get_watermark_ms(
                route.bucket,
                header.ledger_time_ms,
                parameters.record_retention_ms,
            ),
            ..state.buckets[route.bucket].summary
        };
        let bounds = state.seals.hand_off_records(partition, &mut summary);
        if bounds.frozen_before_ms > 0 {
            channels.send_message(state, route.destination, Message::SealBounds { id, bounds });
        }
        if !planted_bugs::is_selected(PlantedBug::CutOffByOneBlock) {
            state.deactivate_bucket(route.bucket);
        }
        let totals = &mut header.totals;
        totals.sent = totals.sent.wrapping_add(summary.held);
        channels.send_message(state, route.destination, Message::Handoff { id, summary });
    }

    pub fn finish_move(&mut self, state: &mut State, id: MoveId) {
        if let Some(outgoing) = self.moves.remove(&id) {
            state.journal.drop_partition(outgoing.partition);
        }
    }

    pub fn abort_move(&mut self, state: &mut State, channels: &mut Channels, id: MoveId) {
        let Some(outgoing) = self.moves.remove(&id) else { return };
        channels.announce_delta_congestion(state, id, outgoing.route.bucket, false);
        state.seals.cancel_residue(outgoing.partition);
        if outgoing.has_backlog() {
            state.journal.drop_partition(get_backlog_partition(id));
        }
    }
}
