//! Turns the executor's memory into the rows of a snapshot.

use mojave_state::State;
use mojave_state::keys::RowKey;
use mojave_types::storage::{Partition, StateChanges};
use mojave_types::{BucketId, ValidatorIndex};

use super::Executor;
use crate::moves::create_residues;
use crate::shard_row::ShardRow;
use crate::snapshot::{SnapshotSchedule, get_interval_index};
use crate::system_row::{SystemRow, write_optional_row};

impl Executor {
    /// Runs after the last block of a commit.
    pub(super) fn take_snapshot_if_due(&mut self) -> Option<StateChanges> {
        if self.protocol.ends_backlog_credit_with_commit {
            self.source.replace_credits(Default::default());
        }
        let (exported, timer_ms) = (self.source.start_exports(self.get_height()), self.get_timer_ms());
        let is_due = !exported.is_empty()
            || self.needs_first_checkpoint()
            || self.snapshots.finish_commit(&self.network, self.shard, timer_ms, &self.state);
        is_due.then(|| self.take_snapshot(&exported))
    }

    /// Takes a snapshot that validators do not take, so no commit of their consensus may follow.
    pub(super) fn force_snapshot(&mut self) -> StateChanges {
        self.take_snapshot(&[])
    }

    /// `exported` has the buckets whose moves copy this snapshot.
    fn take_snapshot(&mut self, exported: &[BucketId]) -> StateChanges {
        self.state.splits_rows = self.protocol.splits_large_rows;
        self.start_checkpoint_if_due();
        self.write_governance_row();
        self.write_introduction_row();
        write_optional_row(&mut self.state, RowKey::for_drain_phase(), &self.drain_phase);
        let (header, timer_ms) = (self.block.get_finished_header(), self.get_timer_ms());
        let pending_height = self.get_checkpoint_status(ValidatorIndex(0)).pending_height;
        self.source.write_credits(&mut self.state, header, pending_height);
        if self.protocol.leaves_residues {
            let (parameters, ages) = (&self.network.settings.parameters, &self.snapshots.id_ages);
            create_residues(&mut self.state, parameters, header.ledger_time_ms, ages, exported);
        }
        self.snapshots = SnapshotSchedule::default();
        let system = SystemRow {
            config: self.system_config.clone(),
            version_reports: self.version_reports.clone(),
            control: self.control.as_ref().map(|control| control.system.clone()),
            cancellations: self.cancellations.clone(),
        };
        system.write_row(&self.network, self.shard, &mut self.state);
        if let Some(control) = &self.control {
            write_optional_row(&mut self.state, RowKey::for_sale_forecast(), &*control.sales);
            write_optional_row(&mut self.state, RowKey::for_shard_demands(), &control.demands);
            write_optional_row(&mut self.state, RowKey::for_inflows(), &control.inflows);
        }
        write_optional_row(&mut self.state, RowKey::for_demand_reports(), &self.demand_reports);
        write_optional_row(&mut self.state, RowKey::for_received_heads(), &self.channels.received_heads);
        write_optional_row(&mut self.state, RowKey::for_parked_backlogs(), &self.channels.parked_backlogs);
        write_optional_row(
            &mut self.state,
            RowKey::for_first_expiring_backlog(),
            &self.source.first_expiring_id,
        );
        write_optional_row(&mut self.state, RowKey::for_archive_attesters(), &self.archive_attesters);
        write_optional_row(&mut self.state, RowKey::for_order_rates(), &self.order_rates);
        write_optional_row(&mut self.state, RowKey::for_slow_sales(), &self.slow_sales);
        write_optional_row(&mut self.state, RowKey::for_pending_draws(), &self.pending_draws);
        write_optional_row(&mut self.state, RowKey::for_cart_timeouts(), &self.cart_timeouts);
        write_optional_row(&mut self.state, RowKey::for_ledger_leads(), &self.ledger_leads);
        write_optional_row(&mut self.state, RowKey::for_restored_receipt_range(), &self.restored_receipts);
        write_optional_row(&mut self.state, RowKey::for_lead_certificate(), &self.lead_certificate);
        write_optional_row(&mut self.state, RowKey::for_checkpoints(), &self.checkpoints);
        write_optional_row(&mut self.state, RowKey::for_committees(), &self.committees);
        self.block.expiry_ticks.write_row(&mut self.state);
        self.timer.write_row(&mut self.state);
        let row = ShardRow {
            header: header.clone(),
            position: self.position.clone(),
            ownership: self.ownership.clone(),
            control: self.control.clone(),
            channels: self.channels.as_slice().to_vec(),
            source: self.source.clone(),
            destination: self.destination.clone(),
            load: self.load,
        };
        let row = row.encode_row(&self.network, &self.state.buckets);
        self.state.write_split_row(RowKey::for_shard_state(), row);

        let State { buckets, journal, seals, .. } = &mut self.state;
        let retention_ms = self.network.settings.parameters.record_retention_ms;
        let interval_index = get_interval_index(&self.network, self.shard, timer_ms);
        seals.update_pins(&self.network.settings.parameters, interval_index);
        if self.protocol.abandons_stale_seals {
            seals.abandon_if_stale(journal, header.ledger_time_ms, retention_ms);
        }
        let mut live_partitions: Vec<Partition> =
            (buckets.list_active().map(|bucket| buckets[bucket].partition))
                .chain(self.source.list_partitions())
                .chain(self.destination.list_live_copies().map(|(_, partition)| partition))
                .chain(seals.retain_sources(journal))
                .chain([Partition::SHARD])
                .collect();
        live_partitions.sort_unstable();
        live_partitions.dedup();
        let mut record_watermarks_ms = Vec::new();
        if self.protocol.seals_records {
            if self.protocol.keeps_volumes_of_moved_buckets {
                seals.update_volume_lifetimes(buckets, &self.network.settings.parameters, interval_index);
            }
            seals.start_if_due(buckets, header, interval_index, retention_ms);
            record_watermarks_ms = seals.write_row(journal, &live_partitions);
        }
        let (rows, dropped_partitions) = journal.take_changes();
        let watermark_ms =
            header.ledger_time_ms.saturating_sub(retention_ms).min(seals.get_max_watermark_ms());
        StateChanges {
            height: header.height,
            rows,
            live_partitions,
            dropped_partitions,
            watermark_ms,
            record_watermarks_ms,
        }
    }
}
