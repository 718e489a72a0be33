//! Payout batches, as sets of paid indexes.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    AccountId, Answer, MAX_PAGE_SIZE, MAX_PAYOUT_COUNT, MAX_PAYOUT_PAGES_PER_PAYER, PAYOUTS_PER_PAGE,
    PayoutBatch, PayoutBatchId, PayoutPage, PayoutSlot, RejectCode, RequestKey,
};

use super::require;

#[derive(Default)]
struct BatchState {
    manifest_hash: u64,
    checksum: u64,
    paid_indexes: BTreeSet<u32>,
    page_count: u32,
}

#[derive(Default)]
pub struct Payouts {
    batches: BTreeMap<(AccountId, PayoutBatchId), BatchState>,
    /// Per payer, the pages that have a paid index.
    pages: BTreeMap<AccountId, BTreeSet<(PayoutBatchId, u32)>>,
    /// Per payer, the batches whose payments have all returned. Each counts as a page.
    emptied_batches: BTreeMap<AccountId, BTreeSet<PayoutBatchId>>,
    /// The slot that each payout frees if its money returns.
    pub returnable_slots: BTreeMap<RequestKey, PayoutSlot>,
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
        let emptied_batches = self.emptied_batches.entry(payer).or_default();
        require(
            emptied_batches.remove(&slot.batch)
                || pages.contains(&page)
                || pages.len() + emptied_batches.len() < MAX_PAYOUT_PAGES_PER_PAYER as usize,
            RejectCode::QuotaExceeded,
        )?;
        pages.insert(page);
        let batch = self.batches.entry((payer, slot.batch)).or_default();
        batch.manifest_hash = slot.manifest_hash;
        batch.checksum = batch.checksum.wrapping_add(slot.payment_hash);
        batch.paid_indexes.insert(slot.index);
        batch.page_count = batch.page_count.max(page.1 + 1);
        Ok(())
    }

    pub fn has_page(&self, payer: AccountId, slot: &PayoutSlot) -> bool {
        self.pages
            .get(&payer)
            .is_some_and(|pages| pages.contains(&(slot.batch, slot.index / PAYOUTS_PER_PAGE)))
    }

    /// Applies the `Return` of the request `key`, which need not be a payout.
    pub fn free_slot(&mut self, key: RequestKey) {
        let Some(slot) = self.returnable_slots.remove(&key) else { return };
        let batch = self.batches.entry((key.account, slot.batch)).or_default();
        batch.paid_indexes.remove(&slot.index);
        batch.checksum = batch.checksum.wrapping_sub(slot.payment_hash).wrapping_add(1);
        if batch.manifest_hash != slot.manifest_hash {
            batch.manifest_hash = 0;
        }
        let page_index = slot.index / PAYOUTS_PER_PAGE;
        let first_index = page_index * PAYOUTS_PER_PAGE;
        if batch.paid_indexes.range(first_index..first_index + PAYOUTS_PER_PAGE).next().is_none() {
            self.pages.entry(key.account).or_default().remove(&(slot.batch, page_index));
        }
        if batch.paid_indexes.is_empty() {
            self.emptied_batches.entry(key.account).or_default().insert(slot.batch);
        }
    }

    pub fn answer_query(&mut self, payer: AccountId, id: PayoutBatchId, first_page: u32) -> Answer {
        let BatchState { manifest_hash, checksum, ref paid_indexes, page_count } =
            *self.batches.entry((payer, id)).or_default();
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
