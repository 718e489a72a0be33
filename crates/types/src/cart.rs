//! Carts: purchases and payments of one sender that all take effect, or none does. `docs/carts.md` defines them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, EventId, PrimaryOrder, RejectCode, Seat, SeatChoice, TicketId};

/// The most legs in one cart.
pub const MAX_CART_LEGS: usize = 16;
/// The most seats in all legs of one cart. Its record lists them.
pub const MAX_CART_SEATS: usize = 64;
/// A cart that is undecided for this much ledger time is rejected, so a stopped shard locks no seats on other shards.
pub const CART_TIMEOUT_MS: u64 = 20_000;

/// One part of a cart, with the fields of a `Purchase` or of a `Transfer`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CartLeg {
    Purchase { seller: AccountId, event: EventId, seats: SeatChoice, max_total: Amount },
    Payment { to: AccountId, amount: Amount },
}

impl CartLeg {
    /// Returns the seller or the payee.
    pub fn get_account(&self) -> AccountId {
        let (Self::Purchase { seller: account, .. } | Self::Payment { to: account, .. }) = self;
        *account
    }

    pub fn get_max_total(&self) -> Amount {
        let (Self::Purchase { max_total: amount, .. } | Self::Payment { amount, .. }) = self;
        *amount
    }

    pub fn get_event(&self) -> Option<EventId> {
        if let Self::Purchase { event, .. } = self { Some(*event) } else { None }
    }

    pub fn count_seats(&self) -> usize {
        if let Self::Purchase { seats, .. } = self { seats.count_seats() } else { 0 }
    }

    pub fn get_primary_order(&self) -> Option<PrimaryOrder<'_>> {
        let Self::Purchase { seller, event, ref seats, max_total } = *self else { return None };
        (seller == event.issuer).then_some(PrimaryOrder { event, seats, max_total })
    }
}

/// Returns the money that a cart reserves. A sum beyond 64 bits saturates, and so exceeds every balance.
pub fn sum_max_totals(legs: &[CartLeg]) -> Amount {
    legs.iter().map(CartLeg::get_max_total).fold(0, Amount::saturating_add)
}

/// Returns the tickets of a settled cart, given the `seats` of its final entry or of its record.
pub fn list_cart_tickets(legs: &[CartLeg], seats: &[u32]) -> Vec<TicketId> {
    let events = legs.iter().flat_map(|leg| std::iter::repeat_n(leg.get_event(), leg.count_seats()));
    events.flatten().zip(seats).map(|(event, &seat)| TicketId { event, seat }).collect()
}

/// Returns why a cart of `legs` is not well-formed.
pub(crate) fn check_cart_form(legs: &[CartLeg]) -> Result<(), &'static str> {
    if !(1..=MAX_CART_LEGS).contains(&legs.len()) {
        return Err("legs must have 1 to 16 items");
    }
    let mut named_tickets = Vec::new();
    for leg in legs {
        let CartLeg::Purchase { event, seats, .. } = leg else { continue };
        seats.check_form()?;
        if let SeatChoice::Named(numbers) | SeatChoice::Held(numbers) = seats {
            named_tickets.extend(numbers.iter().map(|&seat| TicketId { event: *event, seat }));
        }
    }
    named_tickets.sort_unstable();
    if legs.iter().map(CartLeg::count_seats).sum::<usize>() > MAX_CART_SEATS {
        Err("legs must have at most 64 seats in total")
    } else if !named_tickets.is_sorted_by(|a, b| a < b) {
        Err("legs must not name a seat twice")
    } else {
        Ok(())
    }
}

/// The state from which a leg took a seat, and to which a `LegReturn` restores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatOrigin {
    Unsold,
    /// The buyer had it on hold.
    Held {
        until_ms: u64,
    },
    /// With `is_reserved`, it was listed for the buyer alone.
    Listed {
        price: Amount,
        is_reserved: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct OfferedSeat {
    pub seat: Seat,
    pub origin: SeatOrigin,
}

/// The seats of an accepted purchase leg, and the terms of their sale.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LegSale {
    pub event: EventId,
    /// In ascending order.
    pub seats: Vec<OfferedSeat>,
    pub royalty: Amount,
    pub fee: Amount,
    /// Whether the payment goes to the event's escrow.
    pub is_escrowed: bool,
    /// Whether the seats count toward `max_tickets_per_account`.
    pub is_counted: bool,
}

/// A seller's or a payee's acceptance of a leg. It has all that the leg's last hop needs, so they store nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LegOffer {
    pub leg_index: u8,
    /// The seller or the payee.
    pub account: AccountId,
    /// What the buyer pays for the leg.
    pub total: Amount,
    /// Absent for a payment.
    pub sale: Option<LegSale>,
}

impl LegOffer {
    /// Returns what `account` receives.
    pub fn compute_proceeds(&self) -> Amount {
        self.total.wrapping_sub(self.sale.as_ref().map_or(0, |sale| sale.royalty.wrapping_add(sale.fee)))
    }

    pub fn count_seats(&self) -> usize {
        self.sale.as_ref().map_or(0, |sale| sale.seats.len())
    }

    pub fn list_tickets(&self) -> impl Iterator<Item = TicketId> {
        self.sale.iter().flat_map(|LegSale { event, seats, .. }| {
            seats.iter().map(|offered| TicketId { event: *event, seat: offered.seat.number })
        })
    }
}

/// A hop of a cart. Only those of `Settlement` and `Rejection` are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CartReceipt {
    /// Asks a seller or a payee, which answers with `LegOffer` or `LegRefusal`. It carries no money.
    Leg {
        leg_index: u8,
        leg: Box<CartLeg>,
    },
    /// Carries the leg's tickets to the buyer's pending cart.
    LegOffer {
        offer: Box<LegOffer>,
    },
    LegRefusal {
        leg_index: u8,
        code: RejectCode,
    },
    /// From the shard that executed the request. It is dropped without an entry if the cart is decided.
    #[serde(rename = "cart_timeout")]
    Timeout,
    /// Delivers the tickets of `offers`, which are in the order of the legs, and debits their totals.
    #[serde(rename = "cart_settlement")]
    Settlement {
        offers: Vec<LegOffer>,
        reserved_amount: Amount,
    },
    /// Frees the buyer's money, and returns the seats.
    #[serde(rename = "cart_rejection")]
    Rejection {
        leg_index: u8,
        code: RejectCode,
    },
    /// Carries the proceeds to a seller or a payee.
    LegPayment {
        offer: Box<LegOffer>,
    },
    /// Carries the tickets back to a seller.
    LegReturn {
        offer: Box<LegOffer>,
    },
}

#[deny(clippy::wildcard_enum_match_arm)]
impl CartReceipt {
    /// Returns whether its hop is the cart's final one.
    pub fn is_decision(&self) -> bool {
        matches!(self, Self::Settlement { .. } | Self::Rejection { .. })
    }

    /// Returns the money in the receipt.
    pub fn get_amount(&self) -> Amount {
        if let Self::LegPayment { offer } = self { offer.compute_proceeds() } else { 0 }
    }

    /// Returns the offers whose tickets the receipt carries.
    pub fn get_carried_offers(&self) -> &[LegOffer] {
        match self {
            Self::LegOffer { offer } | Self::LegReturn { offer } => std::slice::from_ref(offer),
            Self::Settlement { offers, .. } => offers,
            Self::Leg { .. }
            | Self::LegRefusal { .. }
            | Self::Timeout
            | Self::Rejection { .. }
            | Self::LegPayment { .. } => &[],
        }
    }

    /// Returns the leg that the receipt belongs to, or that has caused the rejection.
    pub fn get_leg_index(&self) -> Option<u8> {
        match self {
            Self::Leg { leg_index, .. }
            | Self::LegRefusal { leg_index, .. }
            | Self::Rejection { leg_index, .. } => Some(*leg_index),
            Self::LegOffer { offer } | Self::LegPayment { offer } | Self::LegReturn { offer } => {
                Some(offer.leg_index)
            }
            Self::Timeout | Self::Settlement { .. } => None,
        }
    }
}
