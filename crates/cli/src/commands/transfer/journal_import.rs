//! What the ledger remembers of the import of an older release's journal, so that a machine without the journal pays none
//! of its rows again. Two auxiliary batches of the payer hold it, and their payouts move no money.

use anyhow::Result;
use mojave_client::Client;
use mojave_types::{AccountId, PayoutBatch, PayoutBatchId, PayoutSlot};

use super::ledger_batch::{LedgerBatch, hash_batch_id};

pub struct ImportState {
    /// Its even indexes start an import, and its odd ones finish it.
    markers: PayoutBatch,
    marker_batch_id: PayoutBatchId,
    /// Its paid indexes are those of the rows that the journal leaves without an outcome.
    pub unresolved: LedgerBatch,
    pub unresolved_batch_id: PayoutBatchId,
}

impl ImportState {
    /// Call it after reading the batch `batch_id`. In the other order, a concurrent import could look like none.
    pub fn read(client: &Client, payer: AccountId, batch_id: PayoutBatchId) -> Result<Self> {
        let marker_batch_id = hash_batch_id("mojave/payout-import-markers:", &batch_id);
        let unresolved_batch_id = hash_batch_id("mojave/payout-unresolved-rows:", &batch_id);
        let markers = LedgerBatch::read(client, payer, marker_batch_id)?.totals;
        let unresolved = LedgerBatch::read(client, payer, unresolved_batch_id)?;
        Ok(Self { markers, marker_batch_id, unresolved, unresolved_batch_id })
    }

    pub fn has_started(&self) -> bool {
        self.markers.paid_count > 0
    }

    pub fn is_unfinished(&self) -> bool {
        self.markers.paid_count % 2 == 1
    }

    /// Returns whether the last import has finished, and was that of the journal with `journal_hash`.
    pub fn has_imported(&self, journal_hash: u64) -> bool {
        !self.is_unfinished() && self.has_started() && self.markers.manifest_hash == journal_hash
    }

    /// Returns the slots that start and finish the import. There is no first if an earlier run has started it.
    pub fn build_marker_slots(&self, journal_hash: u64) -> (Option<PayoutSlot>, PayoutSlot) {
        // The checksum counts the markers, so the ledger accepts each only after the previous one.
        let build_slot = |index: u32, manifest_hash| PayoutSlot {
            batch: self.marker_batch_id,
            index,
            manifest_hash,
            base_checksum: index.into(),
            payment_hash: 1,
        };
        let index = self.markers.paid_count;
        (
            (!self.is_unfinished()).then(|| build_slot(index, !journal_hash)),
            build_slot(index | 1, journal_hash),
        )
    }
}
