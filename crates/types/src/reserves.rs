//! The part of a balance that its account cannot spend.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, RequestId};

/// The most unexpired holds on the funds of one account.
pub const MAX_FUNDS_HOLDS: usize = 64;
/// The furthest end of a hold or an escrow. Its owner cannot undo one, so a mistaken time must not lock money for good.
pub const MAX_RESERVATION_MS: u64 = 1000 * 24 * 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FundsHold {
    /// The id of the `HoldFunds` request.
    pub id: RequestId,
    /// The account that may capture it.
    pub to: AccountId,
    pub amount: Amount,
    /// The first ledger time at which the hold no longer exists.
    pub until_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Reserves {
    /// The sum over the account's events.
    /// It includes the money of undecided carts.
    pub escrow: Amount,
    /// Oldest first.
    pub holds: Vec<FundsHold>,
}

impl Reserves {
    pub fn compute_total(&self) -> Amount {
        self.holds.iter().fold(self.escrow, |total, hold| total.saturating_add(hold.amount))
    }
}
