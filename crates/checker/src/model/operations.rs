//! The first hop of each operation, on the sender's account.

use mojave_crypto::PublicKey;
use mojave_types::{
    AccountId, BASIS_POINTS, EventId, FundsHold, MAX_CANCELLATIONS_PER_DAY, MAX_SEATS_PER_ISSUE, Operation,
    ReceiptBody, Reference, RejectCode, RequestKey, ScanPermit, Seat, SeatChoice, SeatRange, Ticket,
    TicketId, TicketState,
};

use super::{AccountState, Bucket, Conditions, Effect, require};

fn is_key_operation(operation: &Operation) -> bool {
    match operation {
        Operation::RotateKey { .. }
        | Operation::FreezeAccount
        | Operation::UnfreezeAccount
        | Operation::AcceptController => true,
        Operation::OpenControlledAccount { .. }
        | Operation::DebitAccount { .. }
        | Operation::ControlAccount { .. }
        | Operation::OpenAccount { .. }
        | Operation::Transfer { .. }
        | Operation::Payout { .. }
        | Operation::IssueTickets { .. }
        | Operation::ListTicket { .. }
        | Operation::CancelListing { .. }
        | Operation::Purchase { .. }
        | Operation::TransferTicket { .. }
        | Operation::RedeemTicket { .. }
        | Operation::CancelEvent { .. }
        | Operation::RefundTicket { .. }
        | Operation::ScanTicket { .. }
        | Operation::RepriceListing { .. }
        | Operation::ListTicketForBuyer { .. }
        | Operation::Cart { .. }
        | Operation::SetSaleRules { .. }
        | Operation::AdmitAccounts { .. }
        | Operation::UpdateSeats { .. }
        | Operation::SetResaleCap { .. }
        | Operation::SetRows { .. }
        | Operation::HoldSeats { .. }
        | Operation::ReleaseSeats { .. }
        | Operation::HoldFunds { .. }
        | Operation::CaptureFunds { .. }
        | Operation::RecallTicket { .. }
        | Operation::ReleaseEscrow { .. }
        | Operation::SetOrderLimits { .. }
        | Operation::ScheduleDraw { .. } => false,
    }
}

fn require_registrable(key: &PublicKey, recovery_key: &Option<PublicKey>) -> Result<(), RejectCode> {
    require(recovery_key.iter().chain([key]).all(PublicKey::is_registrable), RejectCode::InvalidArgument)
}

impl Bucket<'_> {
    /// Returns whether `signer` may perform `operation`, or `None` if it is no key of the account.
    pub fn authorize(
        &mut self,
        sender: AccountId,
        operation: &Operation,
        signer: &PublicKey,
    ) -> Option<bool> {
        let account = self.load_account(sender)?;
        let is_recovery_key = account.recovery_key == Some(*signer);
        if account.key != *signer {
            return is_recovery_key.then(|| is_key_operation(operation));
        }
        let is_restricted = account.recovery_key.is_some() && !is_recovery_key;
        Some(match operation {
            Operation::UnfreezeAccount | Operation::AcceptController => !is_restricted,
            Operation::RotateKey { recovery_key, .. } => {
                !is_restricted || (!account.is_frozen && recovery_key.is_none())
            }
            Operation::FreezeAccount
            | Operation::OpenControlledAccount { .. }
            | Operation::DebitAccount { .. }
            | Operation::ControlAccount { .. }
            | Operation::OpenAccount { .. }
            | Operation::Transfer { .. }
            | Operation::Payout { .. }
            | Operation::IssueTickets { .. }
            | Operation::ListTicket { .. }
            | Operation::CancelListing { .. }
            | Operation::Purchase { .. }
            | Operation::TransferTicket { .. }
            | Operation::RedeemTicket { .. }
            | Operation::CancelEvent { .. }
            | Operation::RefundTicket { .. }
            | Operation::ScanTicket { .. }
            | Operation::RepriceListing { .. }
            | Operation::ListTicketForBuyer { .. }
            | Operation::Cart { .. }
            | Operation::SetSaleRules { .. }
            | Operation::AdmitAccounts { .. }
            | Operation::UpdateSeats { .. }
            | Operation::SetResaleCap { .. }
            | Operation::SetRows { .. }
            | Operation::HoldSeats { .. }
            | Operation::ReleaseSeats { .. }
            | Operation::HoldFunds { .. }
            | Operation::CaptureFunds { .. }
            | Operation::RecallTicket { .. }
            | Operation::ReleaseEscrow { .. }
            | Operation::SetOrderLimits { .. }
            | Operation::ScheduleDraw { .. } => true,
        })
    }

    /// Like [`Self::authorize`], for the key that `sender`, a derived account, has in genesis.
    pub fn authorize_derived_key(&mut self, sender: AccountId, operation: &Operation) -> Option<bool> {
        let account = self.find_account(sender)?;
        // An account that never had another key allows its key everything, so that key need not be derived.
        if account.key.is_none() && account.recovery_key.is_none() {
            return Some(true);
        }
        self.authorize(sender, operation, &self.genesis.derive_key(sender))
    }

    /// `is_permitted` comes from [`Self::authorize`].
    pub fn execute_operation(
        &mut self,
        key: RequestKey,
        reference: Option<Reference>,
        operation: &Operation,
        is_permitted: bool,
        conditions: &Conditions,
    ) -> Effect {
        require(!self.is_closed(key.account), RejectCode::AccountClosed)
            .and(require(
                is_key_operation(operation) || !self.is_frozen(key.account),
                RejectCode::AccountFrozen,
            ))
            .and(require(is_permitted, RejectCode::NotAuthorized))
            .and_then(|()| {
                self.check_restrictions(key.account, operation)?;
                self.claims.check_reference(key.account, reference, operation)?;
                let is_unique = reference.is_some_and(|reference| reference.is_unique);
                let usage = self.check_quota(key.account, operation, is_unique, conditions)?;
                let effect = self.try_operation(key, operation, conditions)?;
                self.claims.insert_claim(key, reference, operation);
                self.usage.extend(usage.map(|usage| (key.account, usage)));
                Ok(effect)
            })
            .unwrap_or_else(Effect::reject)
    }

    fn try_operation(
        &mut self,
        RequestKey { account: sender, id }: RequestKey,
        operation: &Operation,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let get_own_event = |number| EventId { issuer: sender, number };
        match *operation {
            Operation::OpenAccount { account, key, recovery_key } => {
                require(sender == conditions.settings.registrar, RejectCode::NotAuthorized)?;
                require_registrable(&key, &recovery_key)?;
                Ok(Effect::emit(account, ReceiptBody::Open { key, recovery_key }))
            }
            Operation::OpenControlledAccount { account, key, controller, restrictions, ref recovery_key } => {
                require(sender == conditions.settings.registrar, RejectCode::NotAuthorized)?;
                require_registrable(&key, &recovery_key.as_deref().copied())?;
                require(controller != account, RejectCode::InvalidArgument)?;
                let recovery_key = recovery_key.clone();
                Ok(Effect::emit(
                    account,
                    ReceiptBody::OpenControlled { key, controller, restrictions, recovery_key },
                ))
            }
            Operation::AcceptController => self.accept_controller(sender, conditions),
            Operation::DebitAccount { amount: 0, .. } => Err(RejectCode::InvalidArgument),
            Operation::DebitAccount { account, amount, allows_partial } => {
                Ok(Effect::emit(account, ReceiptBody::Debit { amount, allows_partial }))
            }
            Operation::ControlAccount { account, action } => {
                Ok(Effect::emit(account, ReceiptBody::Control { action }))
            }
            Operation::Transfer { to, amount } => {
                self.debit(sender, amount, conditions)?;
                Ok(Effect::emit(to, ReceiptBody::Credit { amount }))
            }
            Operation::Payout { to, amount, slot } => {
                self.payouts.check_slot(sender, &slot)?;
                self.require_funds(sender, amount, conditions)?;
                self.payouts.insert_slot(sender, &slot)?;
                if conditions.protocol.frees_returned_payouts {
                    self.payouts.returnable_slots.insert(RequestKey { account: sender, id }, slot);
                }
                self.credit(sender, amount.wrapping_neg());
                Ok(Effect::emit(to, ReceiptBody::Credit { amount }))
            }
            Operation::Purchase { seller, event, ref seats, max_total } => {
                self.debit(sender, max_total, conditions)?;
                if let SeatChoice::Held(numbers) = seats
                    && seller == event.issuer
                {
                    self.use_grants(sender, event, numbers, max_total);
                }
                Ok(Effect::emit(
                    seller,
                    ReceiptBody::Order { event, seats: seats.clone(), payment: max_total },
                ))
            }
            Operation::IssueTickets { event_number, range } => {
                self.issue_tickets(get_own_event(event_number), range, conditions)
            }
            Operation::CancelEvent { event_number } => {
                self.cancel_event(get_own_event(event_number), conditions)
            }
            Operation::ListTicket { ticket, price } | Operation::RepriceListing { ticket, price } => {
                let held =
                    self.find_ticket(sender, ticket, matches!(operation, Operation::RepriceListing { .. }))?;
                conditions.require_not_cancelled(ticket.event)?;
                require(sender != ticket.event.issuer, RejectCode::NotAuthorized)?;
                require(price <= held.terms.resale_cap, RejectCode::AboveResaleCap)?;
                held.state = TicketState::Listed { price };
                Ok(Effect::settle())
            }
            Operation::ListTicketForBuyer { ticket, price, buyer } => {
                let is_listed = self.find_ticket(sender, ticket, true).is_ok();
                let operation = if is_listed {
                    Operation::RepriceListing { ticket, price }
                } else {
                    Operation::ListTicket { ticket, price }
                };
                let effect =
                    self.try_operation(RequestKey { account: sender, id }, &operation, conditions)?;
                self.reserved_buyers.insert((sender, ticket), buyer);
                Ok(effect)
            }
            Operation::Cart { ref legs } => {
                self.start_cart(RequestKey { account: sender, id }, legs, conditions)
            }
            Operation::CancelListing { ticket } => {
                self.find_ticket(sender, ticket, true)?.state = TicketState::Held;
                self.reserved_buyers.remove(&(sender, ticket));
                Ok(Effect::settle())
            }
            Operation::RedeemTicket { ticket } => {
                let held = self.find_ticket(sender, ticket, false)?;
                conditions.require_not_cancelled(ticket.event)?;
                held.state = TicketState::Redeemed;
                Ok(Effect::settle())
            }
            Operation::TransferTicket { ticket, to } => {
                let seat = self.take_held_ticket(sender, ticket)?;
                Ok(Effect::emit(to, ReceiptBody::Ticket { event: ticket.event, seat }))
            }
            Operation::RefundTicket { ticket } => {
                let seat = self.take_held_ticket(sender, ticket)?;
                Ok(Effect::emit(ticket.event.issuer, ReceiptBody::RefundClaim { event: ticket.event, seat }))
            }
            Operation::ScanTicket { ref token, gate } => {
                let ScanPermit { holder, ticket, scanner, expires_at_ms } = token.permit;
                require(scanner == sender, RejectCode::NotAuthorized)?;
                Ok(Effect::emit(
                    holder,
                    ReceiptBody::Scan { ticket, gate, expires_at_ms, public_key: token.public_key },
                ))
            }
            Operation::SetSaleRules { event_number, rules } => {
                self.set_sale_rules(get_own_event(event_number), rules, conditions).map(|()| Effect::settle())
            }
            Operation::ScheduleDraw { event_number, schedule } => {
                self.schedule_draw(get_own_event(event_number), schedule, conditions)
            }
            Operation::SetOrderLimits { event_number, limits } => {
                self.set_order_limits(get_own_event(event_number), limits, conditions)
            }
            Operation::AdmitAccounts { event_number, ref accounts, is_admitted } => {
                let (_, sale) = self.find_uncancelled_sale(get_own_event(event_number), conditions)?;
                sale.admitted_accounts.retain(|account| !accounts.contains(account));
                sale.admitted_accounts.extend(accounts.iter().filter(|_| is_admitted));
                Ok(Effect::settle())
            }
            Operation::UpdateSeats { event_number, seats, face_price, opens_at_ms, is_withdrawn } => {
                let (event, _) = self.find_uncancelled_sale(get_own_event(event_number), conditions)?;
                let update = |range: &mut SeatRange| {
                    range.terms.face_price = face_price.unwrap_or(range.terms.face_price);
                    range.opens_at_ms = opens_at_ms.unwrap_or(range.opens_at_ms);
                };
                event
                    .update_seats(seats, update, is_withdrawn, conditions.protocol)
                    .map(|()| Effect::settle())
            }
            Operation::SetResaleCap { event_number, seats, resale_cap } => {
                let (event, _) = self.find_uncancelled_sale(get_own_event(event_number), conditions)?;
                event.update_seats(
                    seats,
                    |range| range.terms.resale_cap = resale_cap,
                    None,
                    conditions.protocol,
                )?;
                Ok(Effect::settle())
            }
            Operation::SetRows { event_number, first_seat, ref row_lengths } => {
                let (event, _) = self.find_uncancelled_sale(get_own_event(event_number), conditions)?;
                event
                    .set_rows(first_seat, row_lengths, conditions.protocol.merges_seat_ranges)
                    .map(|()| Effect::settle())
            }
            Operation::HoldSeats { event, ref seats, max_total } => {
                self.require_funds(sender, max_total, conditions)?;
                Ok(Effect::emit(
                    event.issuer,
                    ReceiptBody::SeatHold { event, seats: seats.clone(), max_total },
                ))
            }
            Operation::ReleaseSeats { event, ref seats } => {
                self.use_grants(sender, event, seats, u64::MAX);
                Ok(Effect::emit(event.issuer, ReceiptBody::SeatRelease { event, seats: seats.clone() }))
            }
            Operation::HoldFunds { to, amount, until_ms } => {
                self.hold_funds(sender, FundsHold { id, to, amount, until_ms }, conditions)
            }
            Operation::CaptureFunds { payer, hold, amount } => {
                Ok(Effect::emit(payer, ReceiptBody::Capture { hold, amount }))
            }
            Operation::RecallTicket { ticket, holder, refund, premium } => {
                require(sender == ticket.event.issuer, RejectCode::NotAuthorized)?;
                require(self.events.contains_key(&ticket.event), RejectCode::UnknownEvent)?;
                if conditions.protocol.serializes_recalls {
                    let state = self.tickets.get(&(sender, ticket)).map(|ticket| ticket.state);
                    require(state != Some(TicketState::Void), RejectCode::TicketNotHeld)?;
                }
                let escrowed = self
                    .debit_refund(ticket.event, refund, premium, conditions)
                    .ok_or(RejectCode::InsufficientFunds)?;
                let exclusive_seat = conditions.protocol.serializes_recalls.then_some(ticket.seat);
                self.sales.entry(ticket.event).or_default().pending_recalls.insert(id, exclusive_seat);
                Ok(Effect::emit(holder, ReceiptBody::Recall { ticket, refund, premium, escrowed }))
            }
            Operation::ReleaseEscrow { event_number } => {
                self.release_escrow(get_own_event(event_number), conditions)
            }
            Operation::RotateKey { key, recovery_key } => {
                require_registrable(&key, &recovery_key)?;
                Ok(self.update_account(sender, |account| {
                    account.key = Some(key);
                    account.recovery_key = recovery_key.or(account.recovery_key);
                }))
            }
            Operation::FreezeAccount => {
                self.update_account(sender, |account| account.is_frozen = true);
                Ok(self.lock_disputed_freeze(sender, conditions))
            }
            Operation::UnfreezeAccount => {
                require(!self.is_freeze_locked(sender), RejectCode::NotAuthorized)?;
                Ok(self.update_account(sender, |account| account.is_frozen = false))
            }
        }
    }

    fn cancel_event(&mut self, id: EventId, conditions: &Conditions) -> Result<Effect, RejectCode> {
        let event = self.events.get_mut(&id).ok_or(RejectCode::UnknownEvent)?;
        if !conditions.protocol.has_global_cancellation {
            require(!std::mem::replace(&mut event.is_cancelled, true), RejectCode::EventCancelled)?;
            return Ok(Effect::settle());
        }
        require(!event.is_cancellation_announced, RejectCode::EventCancelled)?;
        let usage = self.daily_cancellations.entry(id.issuer).or_default();
        *usage = (conditions.time_ms / 86_400_000, 0).max(*usage);
        require(usage.1 < MAX_CANCELLATIONS_PER_DAY, RejectCode::QuotaExceeded)?;
        usage.1 += 1;
        (event.is_cancelled, event.is_cancellation_announced) = (true, true);
        Ok(Effect::emit(id.issuer, ReceiptBody::Cancellation { event: id }))
    }

    pub(super) fn update_account(&mut self, id: AccountId, update: impl FnOnce(&mut AccountState)) -> Effect {
        self.find_account(id).map(update);
        Effect::settle()
    }

    fn issue_tickets(
        &mut self,
        event: EventId,
        range: SeatRange,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let is_valid = (1..=MAX_SEATS_PER_ISSUE).contains(&range.seat_count)
            && range.first_seat.checked_add(range.seat_count).is_some()
            && range.terms.royalty_bps <= BASIS_POINTS;
        require(is_valid, RejectCode::InvalidArgument)?;
        // A new event accepts any valid range, so a rejection never leaves an empty event behind.
        let event = self.events.entry(event).or_default();
        event.check_new_range(&range, conditions.protocol)?;
        event.insert_range(range);
        self.total.tickets += u64::from(range.seat_count);
        Ok(Effect { issued_count: range.seat_count, ..Effect::settle() })
    }

    /// Returns the ticket if it is listed, or if it is held, according to `must_be_listed`.
    pub(super) fn find_ticket(
        &mut self,
        holder: AccountId,
        id: TicketId,
        must_be_listed: bool,
    ) -> Result<&mut Ticket, RejectCode> {
        let ticket = self.tickets.get_mut(&(holder, id)).ok_or(RejectCode::TicketNotHeld)?;
        match (ticket.state, must_be_listed) {
            (TicketState::Void, _) => Err(RejectCode::TicketNotHeld),
            (TicketState::Redeemed | TicketState::Scanned { .. }, _) => Err(RejectCode::TicketRedeemed),
            (TicketState::Listed { .. }, false) => Err(RejectCode::TicketListed),
            (TicketState::Held, true) => Err(RejectCode::TicketNotListed),
            (TicketState::Listed { .. }, true) | (TicketState::Held, false) => Ok(ticket),
        }
    }

    fn take_held_ticket(&mut self, holder: AccountId, id: TicketId) -> Result<Seat, RejectCode> {
        let terms = self.find_ticket(holder, id, false)?.terms;
        self.remove_ticket(holder, id);
        Ok(Seat { number: id.seat, terms })
    }
}
