//! The hops of a cart. `coordinator` has those on the buyer's account, and `legs` those on a seller's or a payee's.

mod coordinator;
mod legs;
mod returned_offers;
mod returning_legs;

use mojave_types::{AccountId, CartLeg, CartReceipt, ReceiptBody, RequestKey};

pub use self::coordinator::is_cart_undecided;
pub(crate) use self::coordinator::start_cart;
use self::coordinator::{PendingCart, settle_cart};
pub use self::returning_legs::{change_returning_leg_count, has_returning_seats};
use crate::receipts::ReceiptEffects;
use crate::state::LedgerState;
use crate::step::{AddressedReceipt, Environment};

fn address_receipt(account: AccountId, receipt: CartReceipt) -> AddressedReceipt {
    AddressedReceipt { account, body: ReceiptBody::Cart(receipt) }
}

/// Returns the receipts that a saved cart request emits, in order.
pub fn list_leg_receipts(legs: &[CartLeg]) -> impl Iterator<Item = AddressedReceipt> {
    legs.iter().zip(0..).map(|(leg, leg_index)| {
        address_receipt(leg.get_account(), CartReceipt::Leg { leg_index, leg: Box::new(leg.clone()) })
    })
}

/// Applies `receipt` of the cart `key`. `handle` is the addressee's account, which only a `Leg` may lack.
#[inline(never)]
pub(crate) fn apply_cart_receipt<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    key: RequestKey,
    receipt: &CartReceipt,
    handle: Option<S::AccountHandle>,
) -> ReceiptEffects {
    let get_handle = || handle.expect("the addressee has sent the request or an offer");
    match *receipt {
        CartReceipt::Leg { leg_index, ref leg } => {
            legs::answer_leg(state, environment, key.account, leg_index, leg, handle)
        }
        CartReceipt::LegOffer { ref offer } => PendingCart::load(state, key).add_offer(state, key, offer),
        CartReceipt::LegRefusal { leg_index, code } => {
            PendingCart::load(state, key).add_refusal(state, key, leg_index, code)
        }
        CartReceipt::Timeout => PendingCart::load(state, key).time_out(key),
        CartReceipt::Settlement { ref offers, reserved_amount } => {
            settle_cart(state, environment, (key.account, get_handle()), offers, reserved_amount)
        }
        CartReceipt::Rejection { code, .. } => {
            PendingCart::load(state, key).reject(state, environment, key, get_handle(), code)
        }
        CartReceipt::LegPayment { ref offer } => {
            legs::accept_payment(state, environment, get_handle(), offer)
        }
        CartReceipt::LegReturn { ref offer } => legs::restore_seats(state, environment, key.account, offer),
    }
}
