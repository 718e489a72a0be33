//! The state of the cart model, and the effect of each action. Leg 0 is the issuer's, 1 the reseller's and 2 the payee's.

use std::collections::BTreeSet;

use super::{CartAction, CartWeakening, Message};

pub const LEG_COUNT: usize = 3;
pub const PRICES: [i8; LEG_COUNT] = [1, 2, 4];
pub const FACE_PRICE: i8 = PRICES[0];
/// It includes change.
const RESERVED_AMOUNT: i8 = 8;
pub const SUPPLY: i8 = 2 * RESERVED_AMOUNT + FACE_PRICE;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Location {
    /// Unsold, or listed.
    #[default]
    Seller,
    Receipt,
    Cart,
    Buyer,
    Void,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub messages: BTreeSet<Message>,
    /// Those of legs 0 and 1.
    pub tickets: [Location; 2],
    pub was_delivered: [bool; 2],
    /// `None` while the cart is undecided.
    pub is_settled: Option<bool>,
    has_offer: [bool; LEG_COUNT],
    pub buyer_balance: i8,
    spent_amount: i8,
    /// The available balance of each leg's account.
    balances: [i8; LEG_COUNT],
    pub paid_amounts: [i8; LEG_COUNT],
    is_frozen: [bool; LEG_COUNT],
    pub has_escrow: bool,
    pub escrow: i8,
    pub advance: i8,
    has_escrowed_leg: bool,
    /// Whether the recall in transit counts as escrowed.
    pending_recall: Option<bool>,
    has_recalled: bool,
    is_cancelled: bool,
    is_cancellation_known: bool,
    pub has_sold_after_cancellation: bool,
}

impl State {
    pub fn after_request() -> Self {
        Self {
            messages: (0..LEG_COUNT).map(Message::Leg).chain([Message::Timeout]).collect(),
            buyer_balance: 2 * RESERVED_AMOUNT,
            balances: [FACE_PRICE, 0, 0],
            has_escrow: true,
            ..Self::default()
        }
    }

    pub fn sum_money(&self) -> i8 {
        let in_transit = self.messages.iter().map(|message| match *message {
            Message::Payment(leg) => PRICES[leg],
            Message::Recall | Message::RecallReturn | Message::Refund => FACE_PRICE,
            _ => 0,
        });
        in_transit.chain(self.balances).sum::<i8>() + self.buyer_balance + self.spent_amount + self.escrow
    }

    fn move_ticket(&mut self, leg: usize, location: Location) {
        if let Some(ticket) = self.tickets.get_mut(leg) {
            *ticket = location;
        }
    }

    fn return_seat(&mut self, leg: usize) {
        self.move_ticket(leg, Location::Receipt);
        self.messages.extend((leg < self.tickets.len()).then_some(Message::Return(leg)));
    }

    fn reject_cart(&mut self) {
        if self.is_settled.is_none() {
            self.is_settled = Some(false);
            for leg in (0..LEG_COUNT).filter({
                let has_offer = self.has_offer;
                move |leg| has_offer[*leg]
            }) {
                self.return_seat(leg);
            }
        }
    }

    fn add_offer(&mut self, leg: usize, weakening: Option<CartWeakening>) {
        if self.is_settled.is_some() {
            if weakening != Some(CartWeakening::NoLateReturn) {
                self.return_seat(leg);
            }
            return;
        }
        self.has_offer[leg] = true;
        self.move_ticket(leg, Location::Cart);
        if self.has_offer.contains(&false) {
            return;
        }
        if self.is_cancellation_known && weakening != Some(CartWeakening::NoCancellationCheck) {
            return self.reject_cart();
        }
        self.has_sold_after_cancellation = self.is_cancellation_known;
        (self.is_settled, self.tickets, self.was_delivered) = (Some(true), [Location::Buyer; 2], [true; 2]);
        self.buyer_balance -= PRICES.iter().sum::<i8>();
        self.messages.extend((0..LEG_COUNT).map(Message::Payment));
    }

    /// Takes the face price from the escrow, or else from the issuer's available balance. Returns false if both lack it.
    fn debit_refund(&mut self) -> bool {
        if self.escrow >= FACE_PRICE {
            self.escrow -= FACE_PRICE;
        } else if self.balances[0] >= FACE_PRICE {
            self.balances[0] -= FACE_PRICE;
            self.advance += if self.has_escrow { FACE_PRICE } else { 0 };
        } else {
            return false;
        }
        true
    }

    /// Credits the face price to the issuer.
    fn credit_issuer(&mut self, is_escrowed: bool, repays_advance: bool) {
        let repayment = if is_escrowed && repays_advance { self.advance.min(FACE_PRICE) } else { 0 };
        let escrowed = if is_escrowed { FACE_PRICE - repayment } else { 0 };
        self.advance -= repayment;
        self.escrow += escrowed;
        self.balances[0] += FACE_PRICE - escrowed;
    }

    fn deliver_message(&mut self, message: Message, weakening: Option<CartWeakening>) {
        self.messages.remove(&message);
        match message {
            Message::Leg(leg) if self.is_frozen[leg] || leg == 0 && self.is_cancelled => {
                self.messages.insert(Message::Refusal(leg));
            }
            Message::Leg(leg) => {
                self.has_escrowed_leg |= leg == 0 && self.has_escrow;
                self.move_ticket(leg, Location::Receipt);
                self.messages.insert(Message::Offer(leg));
            }
            Message::Offer(leg) => self.add_offer(leg, weakening),
            Message::Refusal(_) | Message::Timeout => self.reject_cart(),
            Message::Payment(leg)
                if self.is_frozen[leg] && weakening == Some(CartWeakening::ClosedAccountReturnsPayment) =>
            {
                self.buyer_balance += PRICES[leg];
            }
            Message::Payment(leg) => {
                self.paid_amounts[leg] += PRICES[leg];
                if leg == 0 {
                    let is_escrowed = std::mem::take(&mut self.has_escrowed_leg);
                    self.credit_issuer(is_escrowed, weakening != Some(CartWeakening::NoAdvanceRepayment));
                } else {
                    self.balances[leg] += PRICES[leg];
                }
            }
            Message::Return(leg) => {
                self.has_escrowed_leg &= leg != 0;
                self.move_ticket(leg, Location::Seller);
            }
            Message::Cancellation => self.is_cancellation_known = true,
            Message::Recall if self.tickets[0] == Location::Buyer => {
                (self.tickets[0], self.buyer_balance) = (Location::Receipt, self.buyer_balance + FACE_PRICE);
                self.messages.insert(Message::Recalled);
            }
            Message::Recall => _ = self.messages.insert(Message::RecallReturn),
            Message::Recalled => {
                self.pending_recall = None;
                self.tickets[0] = if self.is_cancelled { Location::Void } else { Location::Seller };
            }
            Message::RecallReturn => {
                let is_escrowed = self.pending_recall.take() == Some(true);
                self.credit_issuer(is_escrowed, true);
            }
            Message::RefundClaim if !self.is_frozen[0] && self.debit_refund() => {
                self.tickets[0] = Location::Void;
                self.messages.insert(Message::Refund);
            }
            // The return of the ticket is folded into this step.
            Message::RefundClaim => self.tickets[0] = Location::Buyer,
            Message::Refund => self.buyer_balance += FACE_PRICE,
        }
    }

    /// An action that the ledger would reject changes nothing.
    pub fn apply_action(&mut self, action: CartAction, weakening: Option<CartWeakening>) {
        match action {
            CartAction::Deliver(message) => self.deliver_message(message, weakening),
            CartAction::FreezeAccount(leg) => self.is_frozen[leg] = true,
            CartAction::SpendBalance => {
                let is_reserved = self.is_settled.is_none() && weakening != Some(CartWeakening::NoReserve);
                let amount = self.buyer_balance - if is_reserved { RESERVED_AMOUNT } else { 0 };
                (self.buyer_balance, self.spent_amount) =
                    (self.buyer_balance - amount, self.spent_amount + amount);
            }
            CartAction::ClaimRefund if self.is_cancelled && self.tickets[0] == Location::Buyer => {
                self.tickets[0] = Location::Receipt;
                self.messages.insert(Message::RefundClaim);
            }
            CartAction::ClaimRefund => {}
            _ if self.is_frozen[0] => {}
            CartAction::CancelEvent => {
                self.messages.extend((!self.is_cancelled).then_some(Message::Cancellation));
                self.is_cancelled = true;
            }
            CartAction::RecallTicket => {
                if !self.has_recalled && self.tickets[0] != Location::Void && self.debit_refund() {
                    (self.has_recalled, self.pending_recall) = (true, Some(self.has_escrow));
                    self.messages.insert(Message::Recall);
                }
            }
            CartAction::ReleaseEscrow => {
                let is_locked = self.pending_recall.is_some()
                    || self.has_escrowed_leg && weakening != Some(CartWeakening::NoEscrowLock)
                    || self.is_cancelled && ![Location::Seller, Location::Void].contains(&self.tickets[0]);
                if !is_locked {
                    self.balances[0] += std::mem::take(&mut self.escrow);
                    self.has_escrow = false;
                }
            }
        }
    }
}
