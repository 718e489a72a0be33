//! The later hops of each operation.

use mojave_crypto::PublicKey;
use mojave_types::{
    AccountId, Amount, BASIS_POINTS, EventId, ReceiptBody, RejectCode, RequestKey, Seat, SeatChoice, Status,
    Ticket, TicketId, TicketState,
};

use super::{Bucket, Conditions, Effect, require};

/// Returns `bps` basis points of `amount`, rounded down. The share is at most `amount`.
pub fn compute_share(amount: Amount, bps: u16) -> Amount {
    (u128::from(amount) * u128::from(bps.min(BASIS_POINTS)) / u128::from(BASIS_POINTS)) as Amount
}

pub(super) struct Order<'a> {
    pub buyer: AccountId,
    pub seller: AccountId,
    pub event: EventId,
    pub choice: &'a SeatChoice,
    pub payment: Amount,
}

impl Order<'_> {
    pub fn is_primary(&self) -> bool {
        self.seller == self.event.issuer
    }
}

impl Bucket<'_> {
    /// Applies a receipt of a request by `sender` to `account`.
    pub fn apply_receipt(
        &mut self,
        RequestKey { account: sender, id }: RequestKey,
        account: AccountId,
        body: &ReceiptBody,
        conditions: &Conditions,
    ) -> Effect {
        let exists = self.find_account(account).is_some();
        let return_money = |amount, code| Effect::emit(sender, ReceiptBody::Return { amount, code });
        let return_ticket =
            |event, seat, code| Effect::emit(sender, ReceiptBody::ReturnTicket { event, seat, code });
        match *body {
            ReceiptBody::Open { .. } | ReceiptBody::OpenControlled { .. } if exists => {
                Effect::reject(RejectCode::AccountExists)
            }
            ReceiptBody::Open { key, recovery_key } => {
                self.create_account(account, key, recovery_key, 0);
                if conditions.protocol.has_draws {
                    self.opening_times_ms.insert(account, conditions.account_time_ms);
                }
                Effect::settle()
            }
            ReceiptBody::Credit { amount } | ReceiptBody::Order { payment: amount, .. } if !exists => {
                return_money(amount, RejectCode::UnknownRecipient)
            }
            ReceiptBody::Ticket { event, seat } if !exists => {
                return_ticket(event, seat, RejectCode::UnknownRecipient)
            }
            ReceiptBody::Credit { amount } if self.is_closed(account) => {
                return_money(amount, RejectCode::AccountClosed)
            }
            ReceiptBody::Ticket { event, seat } if self.is_closed(account) => {
                return_ticket(event, seat, RejectCode::AccountClosed)
            }
            ReceiptBody::OpenControlled { key, controller, restrictions, ref recovery_key } => {
                self.create_account(account, key, recovery_key.as_deref().copied(), 0);
                self.opening_times_ms.insert(account, conditions.account_time_ms);
                self.insert_controls(account, controller, restrictions);
                Effect::settle()
            }
            ReceiptBody::Debit { amount, allows_partial } => self
                .debit_for_controller((account, sender), amount, allows_partial, conditions)
                .unwrap_or_else(|code| return_money(0, code)),
            ReceiptBody::Control { action } => self
                .apply_account_action((account, sender), action, conditions)
                .unwrap_or_else(Effect::reject),
            ReceiptBody::Credit { amount }
            | ReceiptBody::Debited { amount }
            | ReceiptBody::Refund { amount }
            | ReceiptBody::Captured { amount } => {
                self.credit(account, amount);
                Effect::settle()
            }
            ReceiptBody::Ticket { event, seat } => {
                if let Err(code) = self.count_received_ticket(account, sender, conditions) {
                    return return_ticket(event, seat, code);
                }
                self.insert_seat(account, event, seat, TicketState::Held);
                Effect::settle()
            }
            ReceiptBody::Order { event, ref seats, payment } => {
                let order = Order { buyer: sender, seller: account, event, choice: seats, payment };
                self.sell_seats(&order, conditions)
                    .unwrap_or_else(|code| self.return_order((sender, account), body, code, conditions))
            }
            ReceiptBody::Delivery { event, ref seats, change } => {
                seats.iter().for_each(|seat| self.insert_seat(account, event, *seat, TicketState::Held));
                self.credit(account, change);
                Effect { seats: seats.iter().map(|seat| seat.number).collect(), ..Effect::settle() }
            }
            ReceiptBody::RefundClaim { event, seat } => {
                match self.refund_seat(account, event, seat, conditions) {
                    Ok(()) => Effect::emit(sender, ReceiptBody::Refund { amount: seat.terms.face_price }),
                    Err(code)
                        if conditions.protocol.lists_seats_of_failed_free_claims
                            && seat.terms.face_price == 0 =>
                    {
                        Effect { seats: vec![seat.number], ..return_ticket(event, seat, code) }
                    }
                    Err(code) => return_ticket(event, seat, code),
                }
            }
            ReceiptBody::Return { amount, code } => {
                self.payouts.free_slot(RequestKey { account, id });
                self.credit(account, amount);
                Effect::reject(code)
            }
            ReceiptBody::ReturnTicket { event, seat, code } => {
                self.insert_seat(account, event, seat, TicketState::Held);
                Effect::reject(code)
            }
            ReceiptBody::Cart(ref receipt) => {
                self.apply_cart_receipt(RequestKey { account: sender, id }, receipt, conditions)
            }
            ReceiptBody::Cancellation { .. } => Effect::settle(),
            ReceiptBody::Royalty { amount } | ReceiptBody::Fee { amount } => {
                self.credit(account, amount);
                Effect::new(Status::Saved)
            }
            ReceiptBody::Scan { ticket, gate, expires_at_ms, public_key } => self
                .scan_ticket(account, ticket, gate, (public_key, expires_at_ms), conditions)
                .unwrap_or_else(Effect::reject),
            ReceiptBody::SeatHold { event, ref seats, max_total } => {
                self.hold_seats(event, sender, seats, max_total, conditions).unwrap_or_else(Effect::reject)
            }
            ReceiptBody::SeatGrant { event, ref seats, until_ms } => {
                self.insert_grant(account, event, seats, until_ms);
                Effect::new(Status::Saved)
            }
            ReceiptBody::SeatRelease { event, ref seats } => {
                self.release_seats(event, sender, seats, conditions).unwrap_or_else(Effect::reject)
            }
            ReceiptBody::Capture { hold, amount } => self
                .capture_funds(account, sender, hold, amount, conditions)
                .unwrap_or_else(|code| return_money(0, code)),
            ReceiptBody::Recall { ticket, refund, premium, escrowed } => {
                self.recall_ticket(account, ticket, refund, premium, conditions).unwrap_or_else(|code| {
                    let amount = refund.wrapping_add(premium);
                    Effect::emit(
                        sender,
                        ReceiptBody::RecallReturn { event: ticket.event, amount, escrowed, code },
                    )
                })
            }
            ReceiptBody::Recalled { event, seat } => {
                self.accept_recalled_seat(event, seat);
                self.sales.entry(event).or_default().pending_recalls.remove(&id);
                Effect::settle()
            }
            ReceiptBody::RecallReturn { event, amount, escrowed, code } => {
                self.credit(account, amount);
                self.refill_escrow(event, escrowed);
                self.sales.entry(event).or_default().pending_recalls.remove(&id);
                Effect::reject(code)
            }
        }
    }

    pub(super) fn insert_seat(&mut self, holder: AccountId, event: EventId, seat: Seat, state: TicketState) {
        self.insert_ticket(
            holder,
            Ticket { id: TicketId { event, seat: seat.number }, terms: seat.terms, state },
        );
    }

    fn scan_ticket(
        &mut self,
        holder: AccountId,
        id: TicketId,
        gate: u32,
        (token_key, expires_at_ms): (PublicKey, u64),
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        require(
            self.load_account(holder).is_some_and(|account| account.key == token_key),
            RejectCode::InvalidToken,
        )?;
        require(!self.is_frozen(holder), RejectCode::AccountFrozen)?;
        let ticket = self.find_ticket(holder, id, false)?;
        conditions.require_not_cancelled(id.event)?;
        require(conditions.account_time_ms <= expires_at_ms, RejectCode::TokenExpired)?;
        ticket.state = TicketState::Scanned { gate, time_ms: conditions.account_time_ms };
        Ok(Effect::settle())
    }

    fn refund_seat(
        &mut self,
        issuer: AccountId,
        event: EventId,
        seat: Seat,
        conditions: &Conditions,
    ) -> Result<(), RejectCode> {
        let is_stranded = conditions.protocol.refunds_closed_issuers
            && self.is_closed(issuer)
            && self.sales.get(&event).and_then(|sale| sale.rules.escrow_until_ms) > Some(conditions.time_ms);
        require(
            is_stranded || self.events.get(&event).is_some_and(|event| event.is_cancelled),
            RejectCode::EventNotCancelled,
        )?;
        let is_escrowed = self.sales.get(&event).map_or(0, |sale| sale.escrow) >= seat.terms.face_price;
        require(
            !self.is_frozen(issuer) || (self.is_closed(issuer) && is_escrowed),
            RejectCode::IssuerCannotPay,
        )?;
        self.debit_refund(event, seat.terms.face_price, 0, conditions).ok_or(RejectCode::IssuerCannotPay)?;
        self.insert_seat(issuer, event, seat, TicketState::Void);
        Ok(())
    }

    /// Returns each seat that `order` would take, with its price.
    pub(super) fn quote_seats(
        &mut self,
        order: &Order,
        conditions: &Conditions,
    ) -> Result<Vec<(Seat, Amount)>, RejectCode> {
        if order.is_primary() {
            let seats = self.select_unsold_seats(order.event, order.buyer, order.choice, conditions)?;
            return Ok(seats.into_iter().map(|seat| (seat, seat.terms.face_price)).collect());
        }
        conditions.require_not_cancelled(order.event)?;
        let SeatChoice::Named(numbers) = order.choice else { return Err(RejectCode::SeatUnavailable) };
        let quote_listing = |&number| match self
            .tickets
            .get(&(order.seller, TicketId { event: order.event, seat: number }))
        {
            Some(&Ticket { id, terms, state: TicketState::Listed { price } })
                if self
                    .reserved_buyers
                    .get(&(order.seller, id))
                    .is_none_or(|buyer| *buyer == order.buyer) =>
            {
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

        let (mut royalty, mut is_escrowed) = (0, false);
        if order.is_primary() {
            is_escrowed = self.record_sale(order.event, order.buyer, &seats, total);
        } else {
            for (seat, price) in quotes {
                self.remove_ticket(order.seller, TicketId { event: order.event, seat: seat.number });
                royalty += compute_share(price, seat.terms.royalty_bps);
            }
        }
        let settings = conditions.settings;
        let fee = compute_share(total, if is_escrowed { 0 } else { settings.parameters.fee_bps })
            .min(total - royalty);
        self.credit(order.seller, total - royalty - fee);

        let numbers = seats.iter().map(|seat| seat.number).collect();
        let delivery = ReceiptBody::Delivery { event: order.event, seats, change: order.payment - total };
        let mut effect = Effect { seats: numbers, ..Effect::emit(order.buyer, delivery) };
        if royalty > 0 {
            effect.receipts.push((order.event.issuer, ReceiptBody::Royalty { amount: royalty }));
        }
        if fee > 0 {
            effect.receipts.push((settings.fee_account, ReceiptBody::Fee { amount: fee }));
        }
        Ok(effect)
    }
}
