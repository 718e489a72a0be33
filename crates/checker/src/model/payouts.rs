//! Payout batches, as sets of paid indexes.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    AccountId, Answer, MAX_PAGE_SIZE, MAX_PAYOUT_COUNT, MAX_PAYOUT_PAGES_PER_PAYER, PAYOUTS_PER_PAGE,
    PayoutBatch, PayoutBatchId, PayoutPage, PayoutSlot, RejectCode,
};

use super::require;

#[derive(Default)]
struct BatchState {
    manifest_hash: u64,
    checksum: u64,
    paid_indexes: BTreeSet<u32>,
}

#[derive(Default)]
pub struct Payouts {
    batches: BTreeMap<(AccountId, PayoutBatchId), BatchState>,
    /// Per payer, the pages that have a paid index.
    pages: BTreeMap<AccountId, BTreeSet<(PayoutBatchId, u32)>>,
}

impl Payouts {
    /// Makes the checks that precede the one of the balance.
    pub fn check_slot(&mut self, payer: AccountId, slot: &PayoutSlot) -> Result<(), RejectCode> {
        require(slot.index < MAX_PAYOUT_COUNT, RejectCode::InvalidArgument)?;
        let batch = self.batches.entry((payer, slot.batch)).or_default();
        if batch.manifest_hash != slot.manifest_hash {
            require(batch.checksum == slot.base_checksum, RejectCode::BatchChanged)?;
        }
        require(!batch.paid_indexes.contains(&slot.index), RejectCode::AlreadyPaid)
    }

    pub fn insert_slot(&mut self, payer: AccountId, slot: &PayoutSlot) -> Result<(), RejectCode> {
        let (pages, page) =
            (self.pages.entry(payer).or_default(), (slot.batch, slot.index / PAYOUTS_PER_PAGE));
        require(
            pages.contains(&page) || pages.len() < MAX_PAYOUT_PAGES_PER_PAYER as usize,
            RejectCode::QuotaExceeded,
        )?;
        pages.insert(page);
        let batch = self.batches.entry((payer, slot.batch)).or_default();
        batch.manifest_hash = slot.manifest_hash;
        batch.checksum = batch.checksum.wrapping_add(slot.payment_hash);
        batch.paid_indexes.insert(slot.index);
        Ok(())
    }

    pub fn answer_query(&mut self, payer: AccountId, id: PayoutBatchId, first_page: u32) -> Answer {
        let BatchState { manifest_hash, checksum, ref paid_indexes } =
            *self.batches.entry((payer, id)).or_default();
        let page_count = paid_indexes.last().map_or(0, |index| index / PAYOUTS_PER_PAGE + 1);
        let build_page = |page_index: u32| {
            let (mut page, first_index) = (PayoutPage::default(), page_index * PAYOUTS_PER_PAGE);
            for offset in paid_indexes
                .range(first_index..first_index + PAYOUTS_PER_PAGE)
                .map(|index| index - first_index)
            {
                page.0[offset as usize / 64] += 1 << (offset % 64);
            }
            page
        };
        Answer::PayoutBatch {
            batch: PayoutBatch { manifest_hash, checksum, paid_count: paid_indexes.len() as u32, page_count },
            pages: (first_page..page_count).take(MAX_PAGE_SIZE.into()).map(build_page).collect(),
        }
    }
}
