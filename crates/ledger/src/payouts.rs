//! Payout batches. All their rows are under the payer's account.

use mojave_types::{
    AccountId, MAX_PAYOUT_COUNT, MAX_PAYOUT_PAGES_PER_PAYER, PAYOUTS_PER_PAGE, PayoutBatch, PayoutSlot,
    RejectCode,
};

use crate::state::LedgerState;
use crate::step::require;

/// Marks `slot` as paid. `funds_check` is the last of its checks, and an error changes nothing.
#[cold]
pub(crate) fn claim_slot(
    state: &mut impl LedgerState,
    payer: AccountId,
    slot: &PayoutSlot,
    funds_check: Result<(), RejectCode>,
) -> Result<(), RejectCode> {
    require(slot.index < MAX_PAYOUT_COUNT, RejectCode::InvalidArgument)?;
    let batch = state.load_payout_batch(payer, slot.batch);
    // An index means another payment in another manifest, so only a sender who knows every payment may replace it.
    require(
        batch.manifest_hash == slot.manifest_hash || batch.checksum == slot.base_checksum,
        RejectCode::BatchChanged,
    )?;
    let page_index = slot.index / PAYOUTS_PER_PAGE;
    let mut page = state.load_payout_page(payer, slot.batch, page_index);
    require(!page.is_paid(slot.index), RejectCode::AlreadyPaid)?;
    funds_check?;
    if page == Default::default() {
        let stored_page_count = state.load_payout_page_count(payer);
        require(stored_page_count < MAX_PAYOUT_PAGES_PER_PAYER, RejectCode::QuotaExceeded)?;
        state.write_payout_page_count(payer, stored_page_count + 1);
    }
    page.mark_paid(slot.index);
    state.write_payout_page(payer, slot.batch, page_index, &page);
    let batch = PayoutBatch {
        manifest_hash: slot.manifest_hash,
        checksum: batch.checksum.wrapping_add(slot.payment_hash),
        paid_count: batch.paid_count + 1,
        page_count: batch.page_count.max(page_index + 1),
    };
    state.write_payout_batch(payer, slot.batch, &batch);
    Ok(())
}
