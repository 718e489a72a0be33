//! Unique references. The sender's account remembers each for good, unless its request ends as rejected.

use mojave_types::{
    AccountId, Operation, Receipt, Reference, ReferenceClaim, ReferenceId, RejectCode, Request,
};

use crate::rows::SaleKey;
use crate::state::{EventReader, LedgerState};
use crate::step::require;

fn build_key(sender: AccountId, reference: Reference) -> SaleKey {
    SaleKey::ReferenceClaim(sender, reference.id, reference.code)
}

/// Returns whether every rejection of `operation` ends with a hop on its sender, which can then free the reference.
fn is_rejected_on_sender(operation: &Operation) -> bool {
    operation.get_counterparty().is_none()
        || operation.is_round_trip()
        || matches!(
            operation,
            Operation::Transfer { .. } | Operation::Payout { .. } | Operation::TransferTicket { .. }
        )
}

#[inline]
pub(crate) fn get_unique_reference(request: &Request) -> Option<Reference> {
    request.reference.filter(|reference| reference.is_unique)
}

/// Returns the claim of `sender` on the unique reference with `id` and `code`.
pub fn read_reference_claim(
    state: &mut impl EventReader,
    sender: AccountId,
    id: ReferenceId,
    code: u16,
) -> Option<ReferenceClaim> {
    state.load_sale_row(SaleKey::ReferenceClaim(sender, id, code))
}

#[inline]
pub(crate) fn check_reference(state: &mut impl LedgerState, request: &Request) -> Result<(), RejectCode> {
    let Some(reference) = get_unique_reference(request) else { return Ok(()) };
    require(is_rejected_on_sender(&request.operation), RejectCode::InvalidArgument)?;
    match state.load_sale_row::<Option<ReferenceClaim>>(build_key(request.key.account, reference)) {
        None => Ok(()),
        Some(claim) if claim.has_operation(&request.operation) => Err(RejectCode::DuplicateReference),
        Some(_) => Err(RejectCode::ReferenceConflict),
    }
}

/// `request` has passed [`check_reference`] and all other checks on its sender.
#[inline]
pub(crate) fn claim_reference(state: &mut impl LedgerState, request: &Request) {
    if let Some(reference) = get_unique_reference(request) {
        let claim = ReferenceClaim::new(request.key.id, &request.operation);
        state.write_sale_row(build_key(request.key.account, reference), &Some(claim));
    }
}

/// `receipt` has ended its request as rejected.
#[inline]
pub(crate) fn free_reference(state: &mut impl LedgerState, receipt: &Receipt) {
    let sender = receipt.key.account;
    if let Some(reference @ Reference { is_unique: true, id, code }) = receipt.reference
        && receipt.account == sender
        && read_reference_claim(state, sender, id, code)
            .is_some_and(|claim| claim.request_id == receipt.key.id)
    {
        state.write_sale_row(build_key(sender, reference), &None::<ReferenceClaim>);
    }
}
