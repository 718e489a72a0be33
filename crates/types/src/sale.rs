//! The rules of an event's primary sale, and the views of its seats and buyers. `docs/sales.md` defines them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, CartLeg, EventId, Operation, Seat, SeatChoice};

/// The most accounts in one `AdmitAccounts`.
pub const MAX_ACCOUNTS_PER_ADMISSION: usize = 32;
/// The most rows in one `SetRows`.
pub const MAX_ROWS_PER_UPDATE: usize = 256;
/// The most seats that one request withdraws, restores or arranges in rows. It then writes about as many rows as
/// the largest purchase.
pub const MAX_SEATS_PER_UPDATE: u32 = 2048;
/// The most seats of one event that one account has on hold.
pub const MAX_HELD_SEATS: usize = 16;
/// The highest `OrderLimits::orders_per_s`.
pub const MAX_ORDERS_PER_S: u32 = 1_000_000;

/// `seat_count` consecutive seat numbers from `first_seat`, issued or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SeatSpan {
    pub first_seat: u32,
    pub seat_count: u32,
}

/// What the issuer pays for a ticket of a cancelled event. The ledger enforces the face price as the minimum.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum RefundPolicy {
    #[default]
    FacePrice,
    /// The price of the ticket's last resale, if that is higher.
    ResalePrice,
}

/// The rules of a primary sale. An absent rule does not apply.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct SaleRules {
    /// The most seats that one account buys and has on hold. Only purchases under a limit count.
    pub max_tickets_per_account: Option<u32>,
    /// The duration of a seat hold. Without it, seats cannot be held.
    pub hold_ms: Option<u32>,
    /// Before this ledger time, only admitted accounts buy or hold seats.
    pub presale_ends_at_ms: Option<u64>,
    /// The proceeds stay reserved for refunds until `ReleaseEscrow`, which needs this ledger time.
    pub escrow_until_ms: Option<u64>,
    /// The default is the face price.
    pub refund_policy: Option<RefundPolicy>,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Sale {
    pub rules: SaleRules,
    /// The part of the issuer's balance that is reserved for refunds of this event.
    pub escrow: Amount,
}

/// A seat on hold, with its terms at the time of the hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HeldSeat {
    pub seat: Seat,
    /// The first ledger time at which the hold no longer exists.
    pub until_ms: u64,
}

/// One account in one primary sale.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Buyer {
    pub is_admitted: bool,
    /// The seats that it has bought under a limit.
    pub bought_count: u32,
    /// In ascending order of seats.
    pub holds: Vec<HeldSeat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    /// It can be bought once its range is open.
    Available,
    Held,
    Sold,
    Withdrawn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SeatStatus {
    pub seat: u32,
    pub state: SeatState,
    /// Whether the seat is the first of a row or of a range, and so not adjacent to the previous one.
    pub is_row_start: bool,
}

/// An issuer's limits for an oversubscribed event. `docs/oversubscription.md` defines them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct OrderLimits {
    /// The primary orders and holds per second that reach the issuer. Without it, the rate is automatic.
    pub orders_per_s: Option<u32>,
    /// The most holds that one account is ever granted. Only holds under a limit count.
    pub max_holds_per_account: Option<u32>,
}

/// What the issuer's shard tells every shard about an oversubscribed event.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OrderRate {
    pub event: EventId,
    /// The issuer's account time, which orders the announcements of successive owners of its bucket.
    pub issued_at_ms: u64,
    /// From its arrival. 0 ends the previous rate.
    pub duration_ms: u64,
    pub shard_orders_per_s: u32,
    /// The lowest face price of the event.
    pub min_price: Amount,
}

/// A purchase from the event's issuer, or a hold.
#[derive(Clone, Copy)]
pub struct PrimaryOrder<'a> {
    pub event: EventId,
    pub seats: &'a SeatChoice,
    pub max_total: Amount,
}

impl<'a> PrimaryOrder<'a> {
    /// Returns the seats whose hold it claims to confirm.
    #[inline]
    pub fn get_held_seats(&self) -> Option<&'a [u32]> {
        if let SeatChoice::Held(numbers) = self.seats { Some(numbers) } else { None }
    }
}

impl Operation {
    /// Returns whether the operation, or a leg of it, is an order for which `predicate` holds.
    #[inline]
    pub fn has_primary_order(&self, predicate: impl Fn(PrimaryOrder<'_>) -> bool) -> bool {
        self.get_primary_order().is_some_and(&predicate)
            || self.get_legs().iter().filter_map(CartLeg::get_primary_order).any(predicate)
    }

    #[inline]
    pub fn get_primary_order(&self) -> Option<PrimaryOrder<'_>> {
        match *self {
            Self::Purchase { seller, event, .. } if seller != event.issuer => None,
            Self::Purchase { event, ref seats, max_total, .. }
            | Self::HoldSeats { event, ref seats, max_total } => {
                Some(PrimaryOrder { event, seats, max_total })
            }
            _ => None,
        }
    }
}

/// How the order rates affect the admission of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderClass {
    Ordinary,
    /// Its event's rate or draw bounds what reaches the issuer. It most likely ends in one hop and uses no channel.
    RateLimited,
    /// It confirms granted seats, and is refused for no load.
    Confirmation,
}
