//! Orders a buyer's retry after the returns of its rejected carts.
//!
//! A retry that overtook a `LegReturn` would find the buyer's own seats sold. So each purchase leg of a rejected cart counts
//! until its seller has refused it or has confirmed its return. After a move, the retry takes another channel than the return.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{AccountId, CartLeg, Operation, SeatChoice};

use crate::rows::SaleKey;
use crate::state::{EventReader, LedgerState};

/// The index and the seller of each unanswered purchase leg. It ends a stored row, which has its released encoding
/// while it is empty.
#[derive(Clone, Default, PartialEq)]
pub(super) struct AwaitedSellers(Vec<(u8, AccountId)>);

impl BorshSerialize for AwaitedSellers {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.0.is_empty() { Ok(()) } else { self.0.serialize(writer) }
    }
}

impl BorshDeserialize for AwaitedSellers {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        let is_empty = reader.read_to_end(&mut bytes)? == 0;
        if is_empty { Ok(Self::default()) } else { borsh::from_slice(&bytes).map(Self) }
    }
}

fn find_seller(leg: &CartLeg) -> Option<AccountId> {
    matches!(leg, CartLeg::Purchase { .. }).then(|| leg.get_account())
}

impl AwaitedSellers {
    pub fn from_legs(legs: &[CartLeg]) -> Self {
        Self((0..).zip(legs).filter_map(|(leg_index, leg)| Some((leg_index, find_seller(leg)?))).collect())
    }

    pub fn remove_leg(&mut self, leg_index: u8) -> Option<AccountId> {
        let index = self.0.iter().position(|(other_index, _)| *other_index == leg_index)?;
        Some(self.0.remove(index).1)
    }

    /// The cart of `buyer` is rejected.
    pub fn count_returning_legs(&self, state: &mut impl LedgerState, buyer: AccountId) {
        self.0.iter().for_each(|&(_, seller)| change_returning_leg_count(state, buyer, seller, 1));
    }
}

/// A seller also confirms a return that has left before protocol 6, and was not counted.
pub fn change_returning_leg_count(
    state: &mut impl LedgerState,
    buyer: AccountId,
    seller: AccountId,
    change: i64,
) {
    let key = SaleKey::ReturningLegCount(buyer, seller);
    let leg_count: u64 = state.load_sale_row(key);
    state.write_sale_row(key, &leg_count.saturating_add_signed(change));
}

/// Returns whether `operation` is a cart or names held seats, and one of its sellers may not have its seats back from a
/// rejected cart of `buyer`.
#[inline]
pub fn has_returning_seats(state: &mut impl EventReader, buyer: AccountId, operation: &Operation) -> bool {
    let mut is_awaited = |seller| state.load_sale_row::<u64>(SaleKey::ReturningLegCount(buyer, seller)) > 0;
    if let Operation::Purchase { event, seats: SeatChoice::Held(_), .. }
    | Operation::ReleaseSeats { event, .. } = operation
    {
        return is_awaited(event.issuer);
    }
    operation.get_legs().iter().filter_map(find_seller).any(is_awaited)
}
