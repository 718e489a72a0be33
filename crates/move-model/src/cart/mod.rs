//! A `stateright` model of a cart, as `docs/carts.md` defines it.
//!
//! One buyer orders a seat from an issuer with an escrow, orders a listed ticket from a reseller, and pays a payee.
//! Receipts arrive exactly once and in any order. That covers every placement of the four accounts, every move (which
//! forwards and parks receipts) and every outage (which delays them). The timeout may fire at any time. Meanwhile the
//! issuer cancels, recalls and releases its escrow, accounts freeze and close, and the buyer spends and claims a refund.

mod rules;

use stateright::{Model, Property};

use self::rules::{FACE_PRICE, LEG_COUNT, Location, PRICES, SUPPLY, State};

/// A rule that a variant of the model leaves out, to show that the properties need it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CartWeakening {
    /// An undecided cart waits for every answer.
    NoTimeout,
    /// The buyer's bucket forgets a cart at its rejection.
    NoLateReturn,
    /// The buyer can spend the money of an undecided cart.
    NoReserve,
    /// `ReleaseEscrow` ignores pending legs.
    NoEscrowLock,
    /// A leg's payment joins the escrow even if the issuer has advanced a refund of its ticket.
    NoAdvanceRepayment,
    /// The decision ignores the cancellations that the buyer's shard knows.
    NoCancellationCheck,
    /// An account that has closed since its offer returns the payment.
    ClosedAccountReturnsPayment,
}

#[derive(Clone, Debug, Default)]
pub struct CartModel {
    /// The leg whose shard is stopped for good.
    pub stopped_leg: Option<usize>,
    pub weakening: Option<CartWeakening>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Message {
    Leg(usize),
    Offer(usize),
    Refusal(usize),
    Payment(usize),
    Return(usize),
    Timeout,
    /// It tells the buyer's shard that the issuer's event is cancelled.
    Cancellation,
    /// The issuer's recall of its ticket from the buyer, with the face price.
    Recall,
    Recalled,
    RecallReturn,
    RefundClaim,
    Refund,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CartAction {
    Deliver(Message),
    CancelEvent,
    RecallTicket,
    ClaimRefund,
    ReleaseEscrow,
    /// The buyer, or its controller, takes all that is available.
    SpendBalance,
    /// The account of a leg freezes, and closes if it is the payee's. Both make it refuse a leg.
    FreezeAccount(usize),
}

pub const CONSERVATION: &str = "all money is in balances and receipts, and no balance is negative";
pub const ATOMICITY: &str = "at quiescence every leg has taken effect, or none has";
pub const NO_LOCKED_SEAT: &str =
    "at quiescence the cart is decided, and no running seller waits for its seat";
pub const ESCROW_COVERS_TICKETS: &str =
    "the escrow, with what is in transit, has the price of a sold ticket and no more";
pub const NO_SALE_AFTER_CANCELLATION: &str = "no cart settles on a shard that knows of a cancellation";
pub const SETTLEMENT_IS_REACHABLE: &str = "a cart settles";

impl CartModel {
    fn list_deliverable_messages(&self, state: &State) -> impl Iterator<Item = Message> {
        let is_deliverable = |message: &Message| match *message {
            Message::Leg(leg) => self.stopped_leg != Some(leg),
            Message::Timeout => self.weakening != Some(CartWeakening::NoTimeout),
            _ => true,
        };
        state.messages.iter().copied().filter(is_deliverable)
    }

    fn is_quiescent(&self, state: &State) -> bool {
        self.list_deliverable_messages(state).next().is_none()
    }
}

impl Model for CartModel {
    type State = State;
    type Action = CartAction;

    fn init_states(&self) -> Vec<State> {
        vec![State::after_request()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<CartAction>) {
        use CartAction::*;
        actions.extend(self.list_deliverable_messages(state).map(Deliver));
        actions.extend((0..LEG_COUNT).map(FreezeAccount));
        actions.extend([CancelEvent, RecallTicket, ClaimRefund, ReleaseEscrow, SpendBalance]);
    }

    fn next_state(&self, state: &State, action: CartAction) -> Option<State> {
        let mut next = state.clone();
        next.apply_action(action, self.weakening);
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONSERVATION, |_, state: &State| {
                state.buyer_balance >= 0 && state.escrow >= 0 && state.sum_money() == SUPPLY
            }),
            Property::always(ATOMICITY, |model: &Self, state: &State| {
                let is_settled = state.is_settled == Some(true);
                !model.is_quiescent(state)
                    || state.paid_amounts == if is_settled { PRICES } else { [0; LEG_COUNT] }
                        && state.was_delivered == [is_settled; 2]
            }),
            Property::always(NO_LOCKED_SEAT, |model: &Self, state: &State| {
                !model.is_quiescent(state)
                    || state.is_settled.is_some()
                        && state
                            .tickets
                            .iter()
                            .all(|ticket| ![Location::Cart, Location::Receipt].contains(ticket))
            }),
            Property::always(ESCROW_COVERS_TICKETS, |model: &Self, state: &State| {
                let expected =
                    if state.has_escrow && state.tickets[0] == Location::Buyer { FACE_PRICE } else { 0 };
                !model.is_quiescent(state) || (state.escrow, state.advance) == (expected, 0)
            }),
            Property::always(NO_SALE_AFTER_CANCELLATION, |_, state: &State| {
                !state.has_sold_after_cancellation
            }),
            Property::sometimes(SETTLEMENT_IS_REACHABLE, |model: &Self, state: &State| {
                model.stopped_leg.is_some() || state.is_settled == Some(true)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use stateright::Checker;

    use super::*;

    #[test]
    fn cart_is_atomic_in_every_interleaving_and_with_any_stopped_shard() {
        for stopped_leg in [None, Some(0), Some(1), Some(2)] {
            let checker = CartModel { stopped_leg, weakening: None }.checker().spawn_bfs().join();
            checker.assert_properties();
            println!("stopped leg {stopped_leg:?}: {} states", checker.unique_state_count());
        }
    }

    #[test]
    fn each_rule_is_needed() {
        use CartWeakening::*;
        for (weakening, stopped_leg, property) in [
            (NoTimeout, Some(2), NO_LOCKED_SEAT),
            (NoLateReturn, None, NO_LOCKED_SEAT),
            (NoReserve, None, CONSERVATION),
            (NoEscrowLock, None, ESCROW_COVERS_TICKETS),
            (NoAdvanceRepayment, None, ESCROW_COVERS_TICKETS),
            (NoCancellationCheck, None, NO_SALE_AFTER_CANCELLATION),
            (ClosedAccountReturnsPayment, None, ATOMICITY),
        ] {
            let checker = CartModel { stopped_leg, weakening: Some(weakening) }.checker().spawn_bfs().join();
            assert!(checker.discovery(property).is_some(), "{weakening:?} keeps: {property}");
        }
    }
}
