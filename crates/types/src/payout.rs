//! Payout batches: numbered payments that the payer's account remembers beyond the retention of request records.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::impl_hex_text;
use serde::{Deserialize, Serialize};

/// The most payments in one batch.
pub const MAX_PAYOUT_COUNT: u32 = 10_000_000;
pub const PAYOUTS_PER_PAGE: u32 = 512;
/// The most pages that all batches of one payer may ever store.
pub const MAX_PAYOUT_PAGES_PER_PAYER: u32 = 1_000_000;

/// Identifies a batch among those of one payer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PayoutBatchId(pub [u8; 16]);

impl_hex_text!(PayoutBatchId);

/// The position of a payment in a batch. The ledger only compares and adds its hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PayoutSlot {
    pub batch: PayoutBatchId,
    /// Each index of a batch is paid at most once.
    pub index: u32,
    /// Identifies the list of payments to which the index refers.
    pub manifest_hash: u64,
    /// The checksum that the batch must have if its last payment had another manifest. A new batch has 0.
    pub base_checksum: u64,
    /// It is added to the checksum of the batch, modulo 2^64.
    pub payment_hash: u64,
}

/// The totals of a batch. The default is a batch without payments.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PayoutBatch {
    /// The manifest of the last payment, or 0 if a payment of another manifest has returned since.
    pub manifest_hash: u64,
    /// The sum of the hashes of the payments that have not returned, plus the number of returns.
    pub checksum: u64,
    pub paid_count: u32,
    /// The pages from this index on have no paid index.
    pub page_count: u32,
}

impl PayoutBatch {
    /// An index means another payment in another manifest, so only a sender who knows every payment may replace it.
    pub fn accepts_manifest(&self, slot: &PayoutSlot) -> bool {
        self.manifest_hash == slot.manifest_hash || self.checksum == slot.base_checksum
    }

    pub fn add_payment(&mut self, slot: &PayoutSlot) {
        self.manifest_hash = slot.manifest_hash;
        self.checksum = self.checksum.wrapping_add(slot.payment_hash);
        self.paid_count += 1;
        self.page_count = self.page_count.max(slot.index / PAYOUTS_PER_PAGE + 1);
    }

    /// Applies the return of the payment with `slot`.
    pub fn remove_payment(&mut self, slot: &PayoutSlot) {
        // The checksum counts returns. Otherwise an earlier value could recur with other paid indexes.
        self.checksum = self.checksum.wrapping_sub(slot.payment_hash).wrapping_add(1);
        self.paid_count -= 1;
        // The checksum ignores order, so another manifest may have a payment that is still paid at the freed index.
        if self.manifest_hash != slot.manifest_hash {
            self.manifest_hash = 0;
        }
    }
}

/// One bit per index, set if it is paid.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PayoutPage(pub [u64; PAYOUTS_PER_PAGE as usize / 64]);

impl PayoutPage {
    /// `index` is an index of the batch that falls in this page.
    pub fn is_paid(&self, index: u32) -> bool {
        self.0[(index % PAYOUTS_PER_PAGE / 64) as usize] >> (index % 64) & 1 == 1
    }

    pub fn mark_paid(&mut self, index: u32) {
        self.0[(index % PAYOUTS_PER_PAGE / 64) as usize] |= 1 << (index % 64);
    }

    pub fn mark_unpaid(&mut self, index: u32) {
        self.0[(index % PAYOUTS_PER_PAGE / 64) as usize] &= !(1 << (index % 64));
    }
}
