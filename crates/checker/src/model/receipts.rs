//! The later hops of each operation.

use mojave_types::{
    AccountId, Amount, BASIS_POINTS, EventId, ReceiptBody, RejectCode, Seat, SeatChoice, Status, Ticket,
    TicketId, TicketState,
};

use super::{Bucket, Conditions, Effect, require};

/// Returns `bps` basis points of `amount`, rounded down. The share is at most `amount`.
fn compute_share(amount: Amount, bps: u16) -> Amount {
    (u128::from(amount) * u128::from(bps.min(BASIS_POINTS)) / u128::from(BASIS_POINTS)) as Amount
}

struct Order<'a> {
    buyer: AccountId,
    seller: AccountId,
    event: EventId,
    choice: &'a SeatChoice,
    payment: Amount,
}

impl Order<'_> {
    fn is_primary(&self) -> bool {
        self.seller == self.event.issuer
    }
}

impl Bucket<'_> {
    /// Applies a receipt of a request by `sender` to `account`.
    pub fn apply_receipt(
        &mut self,
        sender: AccountId,
        account: AccountId,
        body: &ReceiptBody,
        conditions: &Conditions,
    ) -> Effect {
        let exists = self.find_account(account).is_some();
        let return_money = |amount, code| Effect::emit(sender, ReceiptBody::Return { amount, code });
        let return_ticket =
            |event, seat, code| Effect::emit(sender, ReceiptBody::ReturnTicket { event, seat, code });
        match *body {
            ReceiptBody::Open { .. } if exists => Effect::reject(RejectCode::AccountExists),
            ReceiptBody::Open { key, recovery_key } => {
                self.create_account(account, key, recovery_key, 0);
                Effect::settle()
            }
            ReceiptBody::Credit { amount } | ReceiptBody::Order { payment: amount, .. } if !exists => {
                return_money(amount, RejectCode::UnknownRecipient)
            }
            ReceiptBody::Ticket { event, seat } if !exists => {
                return_ticket(event, seat, RejectCode::UnknownRecipient)
            }
            ReceiptBody::Credit { amount } | ReceiptBody::Refund { amount } => {
                self.credit(account, amount);
                Effect::settle()
            }
            ReceiptBody::Ticket { event, seat } => {
                self.insert_seat(account, event, seat, TicketState::Held);
                Effect::settle()
            }
            ReceiptBody::Order { event, ref seats, payment } => {
                let order = Order { buyer: sender, seller: account, event, choice: seats, payment };
                self.sell_seats(&order, conditions).unwrap_or_else(|code| return_money(payment, code))
            }
            ReceiptBody::Delivery { event, ref seats, change } => {
                seats.iter().for_each(|seat| self.insert_seat(account, event, *seat, TicketState::Held));
                self.credit(account, change);
                Effect { seats: seats.iter().map(|seat| seat.number).collect(), ..Effect::settle() }
            }
            ReceiptBody::RefundClaim { event, seat } => match self.refund_seat(account, event, seat) {
                Ok(()) => Effect::emit(sender, ReceiptBody::Refund { amount: seat.terms.face_price }),
                Err(code) => return_ticket(event, seat, code),
            },
            ReceiptBody::Return { amount, code } => {
                self.credit(account, amount);
                Effect::reject(code)
            }
            ReceiptBody::ReturnTicket { event, seat, code } => {
                self.insert_seat(account, event, seat, TicketState::Held);
                Effect::reject(code)
            }
            ReceiptBody::Cancellation { .. } => Effect::settle(),
            ReceiptBody::Royalty { amount } | ReceiptBody::Fee { amount } => {
                self.credit(account, amount);
                Effect::new(Status::Saved)
            }
        }
    }

    fn insert_seat(&mut self, holder: AccountId, event: EventId, seat: Seat, state: TicketState) {
        self.insert_ticket(
            holder,
            Ticket { id: TicketId { event, seat: seat.number }, terms: seat.terms, state },
        );
    }

    fn refund_seat(&mut self, issuer: AccountId, event: EventId, seat: Seat) -> Result<(), RejectCode> {
        require(
            self.events.get(&event).is_some_and(|event| event.is_cancelled),
            RejectCode::EventNotCancelled,
        )?;
        require(!self.is_frozen(issuer), RejectCode::IssuerCannotPay)?;
        self.debit(issuer, seat.terms.face_price, RejectCode::IssuerCannotPay)?;
        self.insert_seat(issuer, event, seat, TicketState::Void);
        Ok(())
    }

    /// Returns each seat that `order` would take, with its price.
    fn quote_seats(&self, order: &Order, conditions: &Conditions) -> Result<Vec<(Seat, Amount)>, RejectCode> {
        if order.is_primary() {
            let event = self.events.get(&order.event).ok_or(RejectCode::UnknownEvent)?;
            let seats = event.select_seats(order.choice, conditions.time_ms)?;
            return Ok(seats.into_iter().map(|seat| (seat, seat.terms.face_price)).collect());
        }
        conditions.require_not_cancelled(order.event)?;
        let SeatChoice::Named(numbers) = order.choice else { return Err(RejectCode::SeatUnavailable) };
        let quote_listing = |&number| match self
            .tickets
            .get(&(order.seller, TicketId { event: order.event, seat: number }))
        {
            Some(&Ticket { terms, state: TicketState::Listed { price }, .. }) => {
                Ok((Seat { number, terms }, price))
            }
            _ => Err(RejectCode::SeatUnavailable),
        };
        numbers.iter().map(quote_listing).collect()
    }

    fn sell_seats(&mut self, order: &Order, conditions: &Conditions) -> Result<Effect, RejectCode> {
        require(!self.is_frozen(order.seller), RejectCode::SeatUnavailable)?;
        let quotes = self.quote_seats(order, conditions)?;
        let total = quotes.iter().try_fold(0, |total: Amount, (_, price)| total.checked_add(*price));
        let total = total.filter(|total| *total <= order.payment).ok_or(RejectCode::PriceTooHigh)?;
        let seats: Vec<_> = quotes.iter().map(|(seat, _)| *seat).collect();

        let mut royalty = 0;
        if let Some(event) = self.events.get_mut(&order.event).filter(|_| order.is_primary()) {
            event.mark_sold(&seats);
            self.total.tickets = self.total.tickets.wrapping_sub(seats.len() as u64);
        } else {
            for (seat, price) in quotes {
                self.remove_ticket(order.seller, TicketId { event: order.event, seat: seat.number });
                royalty += compute_share(price, seat.terms.royalty_bps);
            }
        }
        let genesis = self.genesis.document;
        let fee = compute_share(total, genesis.parameters.fee_bps).min(total - royalty);
        self.credit(order.seller, total - royalty - fee);

        let numbers = seats.iter().map(|seat| seat.number).collect();
        let delivery = ReceiptBody::Delivery { event: order.event, seats, change: order.payment - total };
        let mut effect = Effect { seats: numbers, ..Effect::emit(order.buyer, delivery) };
        if royalty > 0 {
            effect.receipts.push((order.event.issuer, ReceiptBody::Royalty { amount: royalty }));
        }
        if fee > 0 {
            effect.receipts.push((genesis.fee_account, ReceiptBody::Fee { amount: fee }));
        }
        Ok(effect)
    }
}
