//! What all steps have in common.

use mojave_types::{AccountId, Amount, ProtocolConfig, ReceiptBody, RejectCode, Settings};

/// What a step depends on besides the state.
#[derive(Clone, Copy)]
pub struct Environment<'a> {
    pub settings: &'a Settings,
    pub protocol: &'a ProtocolConfig,
    pub ledger_time_ms: u64,
}

/// A receipt that a step emits. It is created with its addressee, so value cannot leave an account without one.
#[derive(Debug, PartialEq, Eq)]
pub struct AddressedReceipt {
    pub account: AccountId,
    pub body: ReceiptBody,
}

#[inline]
pub fn require(condition: bool, code: RejectCode) -> Result<(), RejectCode> {
    if condition { Ok(()) } else { Err(code) }
}

/// Converts an amount that some account has held to a balance change.
#[inline]
pub fn to_change(amount: Amount) -> i64 {
    i64::try_from(amount).expect("the supply is at most i64::MAX")
}
