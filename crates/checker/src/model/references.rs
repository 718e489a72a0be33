//! Unique references, written from `docs/references.md`.

use std::collections::BTreeMap;

use mojave_types::{
    AccountId, Operation, Reference, ReferenceClaim, ReferenceId, RejectCode, RequestId, RequestKey,
};

use super::require;

/// The request and the operation that have claimed each sender's reference id and code.
#[derive(Default)]
pub struct Claims(BTreeMap<(AccountId, ReferenceId, u16), (RequestId, Operation)>);

impl Claims {
    pub fn find_claim(&self, sender: AccountId, id: ReferenceId, code: u16) -> Option<ReferenceClaim> {
        self.0
            .get(&(sender, id, code))
            .map(|(request_id, operation)| ReferenceClaim::new(*request_id, operation))
    }

    pub fn check_reference(
        &self,
        sender: AccountId,
        reference: Option<Reference>,
        operation: &Operation,
    ) -> Result<(), RejectCode> {
        let Some(Reference { id, code, is_unique: true }) = reference else { return Ok(()) };
        let is_unsupported = matches!(
            operation,
            Operation::OpenAccount { .. }
                | Operation::OpenControlledAccount { .. }
                | Operation::ControlAccount { .. }
                | Operation::HoldSeats { .. }
                | Operation::ReleaseSeats { .. }
                | Operation::ScanTicket { .. }
        );
        require(!is_unsupported, RejectCode::InvalidArgument)?;
        match self.0.get(&(sender, id, code)) {
            None => Ok(()),
            Some((_, claimed)) if claimed == operation => Err(RejectCode::DuplicateReference),
            Some(_) => Err(RejectCode::ReferenceConflict),
        }
    }

    pub fn insert_claim(&mut self, key: RequestKey, reference: Option<Reference>, operation: &Operation) {
        if let Some(Reference { id, code, is_unique: true }) = reference {
            self.0.insert((key.account, id, code), (key.id, operation.clone()));
        }
    }

    /// The request `key` has passed the checks on its sender, and has now been rejected there.
    pub fn remove_claim(&mut self, key: RequestKey, reference: Option<Reference>) {
        if let Some(Reference { id, code, is_unique: true }) = reference {
            self.0.remove(&(key.account, id, code));
        }
    }
}
