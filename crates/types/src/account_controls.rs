//! What a controller may do to an account. `docs/controls.md` defines it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, RequestId};

/// What a controlled account may not do.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Restrictions {
    /// Transfers of money and tickets, payouts and holds of money.
    pub blocks_transfers: bool,
    /// Purchases and holds of seats.
    pub blocks_purchases: bool,
    /// New and repriced listings.
    pub blocks_listings: bool,
    pub blocks_issuing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountAction {
    /// Ends one hold of money, or without `hold` all of them.
    VoidHolds {
        hold: Option<RequestId>,
    },
    /// Replaces all restrictions.
    Restrict {
        restrictions: Restrictions,
    },
    /// Only the controller can undo it.
    Freeze,
    Unfreeze,
    /// Freezes the account, voids its holds and makes transfers to it return. Its balance and its escrows stay.
    Close,
    /// Undoes a closure, but not its freeze.
    Reopen,
    /// Passes all rights of the controller to another account.
    SetController {
        controller: AccountId,
    },
    /// Sends `ReleaseEscrow` on behalf of the account, with the same checks and the same fee.
    ReleaseEscrow {
        event_number: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountControls {
    pub controller: AccountId,
    pub restrictions: Restrictions,
    /// Whether the account is frozen, and only the controller can unfreeze it.
    pub is_freeze_locked: bool,
    pub is_closed: bool,
}

/// All of [`AccountControls`] but the controller's id, in one byte of the account's row. The account's own requests thus
/// read no other row. The default means no controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ControlFlags(pub u8);

impl ControlFlags {
    const IS_CONTROLLED: u8 = 1;
    const IS_CLOSED: u8 = 1 << 2;

    pub fn new(&AccountControls { restrictions, is_freeze_locked, is_closed, .. }: &AccountControls) -> Self {
        let Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing } =
            restrictions;
        let bits = [
            true,
            is_freeze_locked,
            is_closed,
            blocks_transfers,
            blocks_purchases,
            blocks_listings,
            blocks_issuing,
        ];
        Self(bits.into_iter().rev().fold(0, |flags, bit| flags << 1 | u8::from(bit)))
    }

    pub fn to_controls(self, controller: AccountId) -> AccountControls {
        let (is_freeze_locked, restrictions) = (self.is_freeze_locked(), self.get_restrictions());
        AccountControls { controller, restrictions, is_freeze_locked, is_closed: self.is_closed() }
    }

    #[inline]
    pub fn is_controlled(self) -> bool {
        self.0 & Self::IS_CONTROLLED != 0
    }

    #[inline]
    pub fn is_closed(self) -> bool {
        self.0 & Self::IS_CLOSED != 0
    }

    pub fn is_freeze_locked(self) -> bool {
        self.0 >> 1 & 1 != 0
    }

    #[inline]
    pub fn get_restrictions(self) -> Restrictions {
        let [blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing] =
            [3, 4, 5, 6].map(|index| self.0 >> index & 1 != 0);
        Restrictions { blocks_transfers, blocks_purchases, blocks_listings, blocks_issuing }
    }
}
