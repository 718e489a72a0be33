//! Unique references. The sender's account remembers each for good, unless its request ends as rejected.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{
    AccountId, Operation, Receipt, Reference, ReferenceId, RejectCode, Request, RequestId, hash_value,
};

use crate::rows::SaleKey;
use crate::state::{EventReader, LedgerState};
use crate::step::require;

/// The request that has claimed a unique reference.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Claim {
    request_id: RequestId,
    /// It only selects the rejection of a later request, so a collision moves no value.
    operation_hash: [u8; 8],
}

fn hash_operation(operation: &Operation) -> [u8; 8] {
    let digest = hash_value("mojave/operation:", operation);
    std::array::from_fn(|index| digest.0[index])
}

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

/// Returns the id of the request of `sender` that has claimed the unique reference with `id` and `code`.
pub fn read_reference_claim(
    state: &mut impl EventReader,
    sender: AccountId,
    id: ReferenceId,
    code: u16,
) -> Option<RequestId> {
    state
        .load_sale_row::<Option<Claim>>(SaleKey::ReferenceClaim(sender, id, code))
        .map(|claim| claim.request_id)
}

#[inline]
pub(crate) fn check_reference(state: &mut impl LedgerState, request: &Request) -> Result<(), RejectCode> {
    let Some(reference) = get_unique_reference(request) else { return Ok(()) };
    require(is_rejected_on_sender(&request.operation), RejectCode::InvalidArgument)?;
    match state.load_sale_row::<Option<Claim>>(build_key(request.key.account, reference)) {
        None => Ok(()),
        Some(claim) if claim.operation_hash == hash_operation(&request.operation) => {
            Err(RejectCode::DuplicateReference)
        }
        Some(_) => Err(RejectCode::ReferenceConflict),
    }
}

/// `request` has passed [`check_reference`] and all other checks on its sender.
#[inline]
pub(crate) fn claim_reference(state: &mut impl LedgerState, request: &Request) {
    if let Some(reference) = get_unique_reference(request) {
        let claim = Claim { request_id: request.key.id, operation_hash: hash_operation(&request.operation) };
        state.write_sale_row(build_key(request.key.account, reference), &Some(claim));
    }
}

/// `receipt` has ended its request as rejected.
#[inline]
pub(crate) fn free_reference(state: &mut impl LedgerState, receipt: &Receipt) {
    let sender = receipt.key.account;
    if let Some(reference @ Reference { is_unique: true, id, code }) = receipt.reference
        && receipt.account == sender
        && read_reference_claim(state, sender, id, code) == Some(receipt.key.id)
    {
        state.write_sale_row(build_key(sender, reference), &None::<Claim>);
    }
}
