//! The start of a generation, from the rows that a restore has written.

use std::sync::Arc;

use mojave_state::keys::{RowKey, decode_row};
use mojave_types::storage::StateChanges;
use mojave_types::{Network, ShardEvent, Totals};

use super::{Executor, MAX_PARKED_RECEIPTS_PER_COMMIT};
use crate::cancellations::store_cancellation;
use crate::restore::{RestoreRow, get_receipt_key};

impl Executor {
    /// Returns whether the state is from before the network's last restore, as that of an empty disk is. The commits of
    /// the new generation do not apply to it, so it must be replaced by a snapshot.
    pub fn is_before_restore(&self) -> bool {
        self.ownership.epoch < self.network.get_first_epoch()
    }

    /// Returns whether the state is restored and has no block yet.
    pub fn awaits_first_block(&self) -> bool {
        self.ownership.epoch > self.block.header.epoch
    }

    /// Returns the number of undelivered receipts of the last restore, or 1 before the first block reads that number.
    pub(super) fn count_restored_receipts(&self) -> u64 {
        if self.awaits_first_block() { 1 } else { self.restored_receipts.end - self.restored_receipts.start }
    }

    /// Returns the snapshot with which the newest generation of `network` starts after the newest block, at the consensus `position`. No commit may
    /// follow on this executor. The store must have every staged bucket that the next commit needs.
    ///
    /// Channels, moves, seals and totals continue. So does the index of the epoch, since markers may be in transit. Pending
    /// attestations are forgotten: they promised copies that may be gone.
    pub fn begin_generation(&mut self, network: &Network, position: Vec<u8>) -> StateChanges {
        let epoch = self.ownership.epoch.move_to_generation(network.get_generation());
        Arc::make_mut(&mut self.ownership).epoch = epoch;
        if let Some(control) = &mut self.control {
            Arc::make_mut(control).set_epoch(epoch);
        }
        self.position = Some(position);
        // Only the next bundle of its shard replaces a dropped one, and that shard may stay down.
        self.lead_certificate.take_if(|certificate| {
            !self.protocol.keeps_lead_certificate || network.is_discarded(&certificate.header)
        });
        self.committees.begin_generation();
        self.forget_attestations(self.network.committee_size.members());
        self.destination.adopt_ready_copies(&mut self.state);
        self.pending_draws.forget_shares();
        self.force_snapshot()
    }

    /// Runs before the items of the first commit.
    #[cold]
    pub(super) fn start_generation(&mut self) {
        self.block.header.epoch = self.ownership.epoch;
        match self.state.take_optional_row(RowKey::for_restore()) {
            Some(row) => self.apply_restore_row(decode_row(&row)),
            None => {
                self.block.events.push(ShardEvent::EpochStarted { moves: Vec::new() });
                self.finish_block();
            }
        }
        self.snapshots.require_snapshot();
        self.checkpoints.restart();
    }

    /// Completes a restore that has replayed entries, and so has no channels.
    fn apply_restore_row(&mut self, row: RestoreRow) {
        self.close_archive_gate();
        let header = &mut self.block.header;
        let issued_tickets = header.totals.issued_tickets;
        header.totals = Totals { parked: row.receipt_value, issued_tickets, ..Totals::default() };
        self.block.events = row.epoch_events;
        self.restored_receipts = 0..row.receipt_count;
        self.finish_block();
        self.block.events = row.activations;
        for event in row.cancellations {
            store_cancellation(&mut self.state, &mut self.block, event);
        }
    }

    /// Runs before the items of a commit. As after a move, receipts that arrive meanwhile do not wait for these.
    #[cold]
    pub(super) fn deliver_restored_receipts(&mut self) {
        let limit =
            if self.protocol.paces_restored_receipts { MAX_PARKED_RECEIPTS_PER_COMMIT } else { usize::MAX };
        for index in self.restored_receipts.clone().take(limit) {
            let receipt = decode_row(&self.state.take_unversioned_row(get_receipt_key(index)));
            self.finish_full_block();
            self.create_hop_executor().accept_parked_receipt(receipt);
            self.restored_receipts.start = index + 1;
        }
        if self.restored_receipts.is_empty() {
            self.restored_receipts = 0..0;
        }
    }
}
