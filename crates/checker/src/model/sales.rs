//! Sale rules, seat holds, escrow and recalls, written from `docs/sales.md`.

use std::collections::{BTreeMap, BTreeSet};

use mojave_types::{
    AccountId, Amount, Buyer, EventId, HeldSeat, MAX_HELD_SEATS, MAX_RESERVATION_MS, OrderLimits,
    ReceiptBody, RejectCode, RequestId, SaleRules, Seat, SeatChoice, TicketId, TicketState,
};

use super::events::EventState;
use super::receipts::compute_share;
use super::{Bucket, Conditions, Effect, require};

#[derive(Default)]
pub struct SaleState {
    pub rules: SaleRules,
    pub escrow: Amount,
    /// The part of refunds that the escrow lacked, less what failed recalls have repaid.
    pub advance: Amount,
    /// The recalls in transit, each with its seat if it excludes other recalls of that.
    pub pending_recalls: BTreeMap<RequestId, Option<u32>>,
    pub admitted_accounts: BTreeSet<AccountId>,
    /// The escrowed offers of carts that are neither paid nor returned.
    pub pending_leg_count: u64,
    pub bought_counts: BTreeMap<AccountId, u32>,
    pub limits: OrderLimits,
    hold_counts: BTreeMap<AccountId, u32>,
    /// The number of each account's returned legs that count for 30 s after the last, and the time of that.
    returned_holds: BTreeMap<AccountId, (u32, u64)>,
}

impl SaleState {
    pub fn check_hold_limit(&self, account: AccountId, time_ms: u64) -> Result<(), RejectCode> {
        let hold_count =
            self.hold_counts.get(&account).unwrap_or(&0) + self.count_returned_holds(account, time_ms);
        let is_allowed = self.limits.max_holds_per_account.is_none_or(|max_count| hold_count < max_count);
        require(is_allowed, RejectCode::HoldLimitExceeded)
    }

    fn count_returned_holds(&self, account: AccountId, time_ms: u64) -> u32 {
        let returns = self.returned_holds.get(&account);
        returns.filter(|(_, returned_at_ms)| time_ms < returned_at_ms + 30_000).map_or(0, |(count, _)| *count)
    }

    pub fn return_hold(&mut self, account: AccountId, time_ms: u64) {
        let returned_count = self.count_returned_holds(account, time_ms);
        if let Some(count @ 1..) = self.hold_counts.get_mut(&account)
            && self.limits.max_holds_per_account.is_some()
        {
            *count -= 1;
            self.returned_holds.insert(account, (returned_count + 1, time_ms));
        }
    }

    pub fn count_hold(&mut self, account: AccountId) {
        if self.limits.max_holds_per_account.is_some() {
            *self.hold_counts.entry(account).or_default() += 1;
        }
    }
}

impl Bucket<'_> {
    /// Returns the event without its expired holds, and its sale.
    pub(super) fn find_sale(
        &mut self,
        id: EventId,
        account_time_ms: u64,
    ) -> Result<(&mut EventState, &mut SaleState), RejectCode> {
        let event = self.events.get_mut(&id).ok_or(RejectCode::UnknownEvent)?;
        event.expire_holds(account_time_ms);
        Ok((event, self.sales.entry(id).or_default()))
    }

    pub(super) fn find_uncancelled_sale(
        &mut self,
        id: EventId,
        conditions: &Conditions,
    ) -> Result<(&mut EventState, &mut SaleState), RejectCode> {
        let (event, sale) = self.find_sale(id, conditions.account_time_ms)?;
        require(!event.is_cancelled, RejectCode::EventCancelled)?;
        Ok((event, sale))
    }

    pub(super) fn describe_buyer(&mut self, id: EventId, account: AccountId, account_time_ms: u64) -> Buyer {
        let Ok((event, sale)) = self.find_sale(id, account_time_ms) else { return Buyer::default() };
        Buyer {
            is_admitted: sale.admitted_accounts.contains(&account),
            bought_count: sale.bought_counts.get(&account).copied().unwrap_or(0),
            holds: event.list_holds(account),
        }
    }

    pub(super) fn set_sale_rules(
        &mut self,
        id: EventId,
        rules: SaleRules,
        conditions: &Conditions,
    ) -> Result<(), RejectCode> {
        let (event, sale) = self.find_uncancelled_sale(id, conditions)?;
        let lead_ms = rules.escrow_until_ms.unwrap_or(0).saturating_sub(conditions.time_ms);
        require(rules.hold_ms != Some(0) && lead_ms <= MAX_RESERVATION_MS, RejectCode::InvalidArgument)?;
        match (sale.rules.escrow_until_ms, rules.escrow_until_ms) {
            (Some(old_ms), new_ms) => {
                require(new_ms.is_some_and(|new_ms| new_ms >= old_ms), RejectCode::EscrowLocked)?
            }
            (None, Some(_)) => require(event.count_sold_seats() == 0, RejectCode::InvalidArgument)?,
            (None, None) => {}
        }
        sale.rules = rules;
        Ok(())
    }

    /// Returns the seats that a primary order or a hold of `account` would take.
    pub(super) fn select_unsold_seats(
        &mut self,
        id: EventId,
        account: AccountId,
        choice: &SeatChoice,
        conditions: &Conditions,
    ) -> Result<Vec<Seat>, RejectCode> {
        let buyer = self.describe_buyer(id, account, conditions.account_time_ms);
        let (event, sale) = self.find_uncancelled_sale(id, conditions)?;
        if !matches!(choice, SeatChoice::Held(_)) {
            let is_presale = conditions.time_ms < sale.rules.presale_ends_at_ms.unwrap_or(0);
            require(!is_presale || buyer.is_admitted, RejectCode::NotAdmitted)?;
            let seat_count = buyer.bought_count as usize + buyer.holds.len() + choice.count_seats();
            let limit = sale.rules.max_tickets_per_account.map_or(usize::MAX, |limit| limit as usize);
            require(seat_count <= limit, RejectCode::TicketLimitExceeded)?;
        }
        event.select_seats(account, choice, conditions.time_ms)
    }

    /// Completes a primary sale of `seats` for `total`. Returns whether the money is in escrow.
    pub(super) fn record_sale(
        &mut self,
        id: EventId,
        buyer: AccountId,
        seats: &[Seat],
        total: Amount,
    ) -> bool {
        self.events.entry(id).or_default().mark_sold(seats);
        self.total.tickets = self.total.tickets.wrapping_sub(seats.len() as u64);
        let sale = self.sales.entry(id).or_default();
        if sale.rules.max_tickets_per_account.is_some() {
            *sale.bought_counts.entry(buyer).or_default() += seats.len() as u32;
        }
        self.add_escrow(id, total)
    }

    /// Returns whether the event has an escrow to add `amount` to.
    pub(super) fn add_escrow(&mut self, id: EventId, amount: Amount) -> bool {
        let sale = self.sales.get_mut(&id).filter(|sale| sale.rules.escrow_until_ms.is_some());
        sale.map(|sale| sale.escrow = sale.escrow.wrapping_add(amount)).is_some()
    }

    /// Repays the issuer's advance from `amount`, and adds the rest to the escrow.
    pub(super) fn refill_escrow(&mut self, id: EventId, amount: Amount) {
        let advance = &mut self.sales.entry(id).or_default().advance;
        let repayment = amount.min(*advance);
        *advance -= repayment;
        self.add_escrow(id, amount - repayment);
    }

    pub(super) fn hold_seats(
        &mut self,
        id: EventId,
        account: AccountId,
        choice: &SeatChoice,
        max_total: Amount,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        require(self.find_account(id.issuer).is_some(), RejectCode::UnknownRecipient)?;
        require(!self.is_frozen(id.issuer), RejectCode::SeatUnavailable)?;
        let hold_ms =
            self.find_uncancelled_sale(id, conditions)?.1.rules.hold_ms.ok_or(RejectCode::NotAuthorized)?;
        self.sales.entry(id).or_default().check_hold_limit(account, conditions.account_time_ms)?;
        let seats = self.select_unsold_seats(id, account, choice, conditions)?;
        let change = seats.iter().try_fold(max_total, |rest, seat| rest.checked_sub(seat.terms.face_price));
        require(change.is_some(), RejectCode::PriceTooHigh)?;
        let event = self.events.entry(id).or_default();
        require(event.list_holds(account).len() + seats.len() <= MAX_HELD_SEATS, RejectCode::QuotaExceeded)?;
        let until_ms = conditions.account_time_ms + u64::from(hold_ms);
        seats.iter().for_each(|&seat| event.insert_hold(account, HeldSeat { seat, until_ms }));
        self.sales.entry(id).or_default().count_hold(account);
        let numbers = seats.iter().map(|seat| seat.number).collect();
        let grant = (account, ReceiptBody::SeatGrant { event: id, seats, until_ms });
        let receipts = Vec::from_iter(conditions.protocol.has_order_rates.then_some(grant));
        Ok(Effect { seats: numbers, receipts, ..Effect::settle() })
    }

    pub(super) fn release_seats(
        &mut self,
        id: EventId,
        account: AccountId,
        numbers: &[u32],
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let (event, _) = self.find_sale(id, conditions.account_time_ms)?;
        event.select_held_seats(account, numbers)?;
        numbers.iter().for_each(|seat| event.remove_hold(*seat));
        Ok(Effect::settle())
    }

    /// Debits the issuer by `refund + premium`. Returns the part that counts as escrowed, or `None` if funds are lacking.
    pub(super) fn debit_refund(
        &mut self,
        id: EventId,
        refund: Amount,
        premium: Amount,
        conditions: &Conditions,
    ) -> Option<Amount> {
        let (total, escrowed) =
            (refund.checked_add(premium)?, refund.min(self.sales.entry(id).or_default().escrow));
        self.require_funds(id.issuer, total - escrowed, conditions).ok()?;
        self.credit(id.issuer, total.wrapping_neg());
        let sale = self.sales.entry(id).or_default();
        sale.escrow -= escrowed;
        if conditions.protocol.repays_escrow_advances && sale.rules.escrow_until_ms.is_some() {
            sale.advance = sale.advance.wrapping_add(refund - escrowed);
            return Some(refund);
        }
        Some(escrowed)
    }

    pub fn has_open_recall(&self, ticket: TicketId) -> bool {
        let sale = self.sales.get(&ticket.event);
        sale.is_some_and(|sale| sale.pending_recalls.values().any(|seat| *seat == Some(ticket.seat)))
    }

    /// Applies a `Recall` to `holder`.
    pub(super) fn recall_ticket(
        &mut self,
        holder: AccountId,
        id: TicketId,
        refund: Amount,
        premium: Amount,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let ticket = self.tickets.get(&(holder, id)).filter(|ticket| ticket.state != TicketState::Void);
        let terms = ticket.ok_or(RejectCode::TicketNotHeld)?.terms;
        let allows_less = conditions.require_not_cancelled(id.event).is_ok();
        require(
            refund == terms.face_price || allows_less && refund < terms.face_price,
            RejectCode::InvalidArgument,
        )?;
        self.remove_ticket(holder, id);
        self.credit(holder, refund.wrapping_add(premium));
        let body = ReceiptBody::Recalled { event: id.event, seat: Seat { number: id.seat, terms } };
        Ok(Effect { seats: vec![id.seat], ..Effect::emit(id.event.issuer, body) })
    }

    pub(super) fn accept_recalled_seat(&mut self, id: EventId, seat: Seat) {
        match self.events.get_mut(&id).filter(|event| !event.is_cancelled) {
            Some(event) => {
                event.mark_unsold(seat.number);
                self.total.tickets += 1;
            }
            None => self.insert_seat(id.issuer, id, seat, TicketState::Void),
        }
    }

    pub(super) fn release_escrow(
        &mut self,
        id: EventId,
        conditions: &Conditions,
    ) -> Result<Effect, RejectCode> {
        let [first, last] = [0, u32::MAX].map(|seat| (id.issuer, TicketId { event: id, seat }));
        let void_count =
            self.tickets.range(first..=last).filter(|(_, ticket)| ticket.state == TicketState::Void).count();
        let settings = conditions.settings;
        let (event, sale) = self.find_sale(id, conditions.account_time_ms)?;
        let until_ms = sale.rules.escrow_until_ms.ok_or(RejectCode::InvalidArgument)?;
        require(
            until_ms <= conditions.time_ms && sale.pending_recalls.is_empty() && sale.pending_leg_count == 0,
            RejectCode::EscrowLocked,
        )?;
        require(
            !event.is_cancelled || event.count_sold_seats() == void_count as u64,
            RejectCode::EscrowLocked,
        )?;
        sale.rules.escrow_until_ms = None;
        let amount = compute_share(std::mem::take(&mut sale.escrow), settings.parameters.fee_bps);
        self.credit(id.issuer, amount.wrapping_neg());
        let receipts =
            Vec::from_iter((amount > 0).then_some((settings.fee_account, ReceiptBody::Fee { amount })));
        Ok(Effect { receipts, ..Effect::settle() })
    }
}
