//! What the ledger remembers of the checks that a batch has passed, so that no machine repeats them. They are the paid
//! indexes of an auxiliary batch, whose payouts move no money. Only networks that began before protocol 4 need them.

use anyhow::Result;
use mojave_client::Client;
use mojave_types::{AccountId, PayoutBatchId, PayoutSlot, ProtocolVersion};

use super::ledger_batch::{LedgerBatch, hash_batch_id};

/// The index that says that the batch is no unmarked import. Index `g` says that the restores up to generation `g` have
/// left no returned row of the batch paid.
pub const IMPORT_CHECK_INDEX: u32 = 0;

pub struct BatchChecks {
    id: PayoutBatchId,
    passed: LedgerBatch,
}

impl BatchChecks {
    /// Call it after reading the batch `batch_id`, because a run records its checks before it pays.
    pub fn read(client: &Client, payer: AccountId, batch_id: PayoutBatchId) -> Result<Self> {
        let id = hash_batch_id("mojave/payout-checks:", &batch_id);
        let is_upgraded = client.network().genesis.protocol_version < ProtocolVersion::V4;
        let passed = if is_upgraded { LedgerBatch::read(client, payer, id)? } else { LedgerBatch::default() };
        Ok(Self { id, passed })
    }

    pub fn has_passed_import_check(&self) -> bool {
        self.passed.is_paid(IMPORT_CHECK_INDEX)
    }

    pub fn get_checked_generation(&self) -> usize {
        self.passed.list_paid_indexes().last().unwrap_or(0) as usize
    }

    pub fn build_slot(&self, index: u32) -> PayoutSlot {
        PayoutSlot { batch: self.id, index, manifest_hash: 0, base_checksum: 0, payment_hash: 0 }
    }
}
