//! Payout batches. All their rows are under the payer's account.

use mojave_types::{
    AccountId, MAX_PAYOUT_COUNT, MAX_PAYOUT_PAGES_PER_PAYER, Operation, PAYOUTS_PER_PAGE, PayoutBatch,
    PayoutSlot, RejectCode,
};

use crate::state::LedgerState;
use crate::step::{Environment, require};

/// Returns the `Receipt::payout_slot` of all receipts of a request with `operation`.
#[inline]
pub fn get_returnable_slot(environment: &Environment<'_>, operation: &Operation) -> Option<Box<PayoutSlot>> {
    let Operation::Payout { slot, .. } = operation else { return None };
    environment.protocol.frees_returned_payouts.then(|| Box::new(*slot))
}

/// Returns whether the page of `slot` has a paid index.
pub(crate) fn is_page_stored(state: &mut impl LedgerState, payer: AccountId, slot: &PayoutSlot) -> bool {
    state.load_payout_page(payer, slot.batch, slot.index / PAYOUTS_PER_PAGE) != Default::default()
}

/// Such a batch keeps its row, so it counts as one page against the payer's limit.
fn has_only_returns(batch: &PayoutBatch) -> bool {
    batch.paid_count == 0 && batch.page_count > 0
}

/// Marks `slot` as paid. `funds_check` is the last of its checks, and an error changes nothing.
#[cold]
pub(crate) fn claim_slot(
    state: &mut impl LedgerState,
    payer: AccountId,
    slot: &PayoutSlot,
    funds_check: Result<(), RejectCode>,
) -> Result<(), RejectCode> {
    require(slot.index < MAX_PAYOUT_COUNT, RejectCode::InvalidArgument)?;
    let mut batch = state.load_payout_batch(payer, slot.batch);
    require(batch.accepts_manifest(slot), RejectCode::BatchChanged)?;
    let page_index = slot.index / PAYOUTS_PER_PAGE;
    let mut page = state.load_payout_page(payer, slot.batch, page_index);
    require(!page.is_paid(slot.index), RejectCode::AlreadyPaid)?;
    funds_check?;
    if page == Default::default() && !has_only_returns(&batch) {
        let stored_page_count = state.load_payout_page_count(payer);
        require(stored_page_count < MAX_PAYOUT_PAGES_PER_PAYER, RejectCode::QuotaExceeded)?;
        state.write_payout_page_count(payer, stored_page_count + 1);
    }
    page.mark_paid(slot.index);
    state.write_payout_page(payer, slot.batch, page_index, &page);
    batch.add_payment(slot);
    state.write_payout_batch(payer, slot.batch, &batch);
    Ok(())
}

/// Marks `slot` as unpaid. It is paid, because only the one return of the request that claimed it frees it.
#[cold]
pub(crate) fn free_slot(state: &mut impl LedgerState, payer: AccountId, slot: &PayoutSlot) {
    let page_index = slot.index / PAYOUTS_PER_PAGE;
    let mut page = state.load_payout_page(payer, slot.batch, page_index);
    page.mark_unpaid(slot.index);
    state.write_payout_page(payer, slot.batch, page_index, &page);
    let mut batch = state.load_payout_batch(payer, slot.batch);
    batch.remove_payment(slot);
    state.write_payout_batch(payer, slot.batch, &batch);
    if page == Default::default() && !has_only_returns(&batch) {
        let stored_page_count = state.load_payout_page_count(payer);
        state.write_payout_page_count(payer, stored_page_count - 1);
    }
}
