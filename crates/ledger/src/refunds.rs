//! Refunds that a holder claims, recalls by the issuer, and the escrow that pays for both.

use mojave_types::{
    AccountId, Amount, EventId, Operation, OverloadCause, ReceiptBody, Refusal, RejectCode, RequestId, Seat,
    SignedRequest, TicketId, TicketState,
};

use crate::managed_sale::ManagedSale;
use crate::orders::compute_share;
use crate::requests::Sender;
use crate::reserves::load_available_funds;
use crate::rows::{SaleKey, SaleRow};
use crate::state::LedgerState;
use crate::step::{Environment, require, to_change};
use crate::tickets::{add_ticket, remove_ticket};

/// Takes `refund` from the escrow as far as that goes. Returns the part that counts as escrowed. `save` must follow.
///
/// An escrow has the face price of every sold ticket, so it lacks money only while recalls that will fail, or the payments
/// of carts, carry it. The issuer advances what is lacking, and those repay it.
fn debit_escrow<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    managed: &mut ManagedSale,
    issuer: S::AccountHandle,
    refund: Amount,
) -> Amount {
    let escrowed = managed.sale.escrow.min(refund);
    managed.change_escrow(state, issuer, -to_change(escrowed));
    let has_advances =
        environment.protocol.repays_escrow_advances && managed.sale.rules.escrow_until_ms.is_some();
    if !has_advances || escrowed == refund {
        return escrowed;
    }
    let key = SaleKey::EscrowAdvance(managed.event);
    let advance: Amount = state.load_sale_row(key);
    state.write_sale_row(key, &(advance + (refund - escrowed)));
    refund
}

/// Returns whether nobody but the holders can end the escrow of `event`: its issuer is closed, and so cannot cancel it, and
/// its controller cannot release it yet.
fn has_stranded_escrow<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    issuer: Option<S::AccountHandle>,
    event: EventId,
) -> bool {
    environment.protocol.refunds_closed_issuers
        && issuer.is_some_and(|issuer| state.get_control_flags(issuer).is_closed())
        && (state.load_sale_row::<SaleRow>(SaleKey::Sale(event)).rules.escrow_until_ms)
            .is_some_and(|until_ms| environment.ledger_time_ms < until_ms)
}

/// Keeps the ticket as void if the issuer, `handle`, owes and has its face price.
pub fn accept_refund_claim<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    handle: Option<S::AccountHandle>,
    event: EventId,
    seat: Seat,
) -> Result<(), RejectCode> {
    let page = state.load_event_page(event, 0).ok_or(RejectCode::EventNotCancelled)?;
    let has_sale_row = page.has_sale_row;
    require(
        page.is_cancelled || has_stranded_escrow(state, environment, handle, event),
        RejectCode::EventNotCancelled,
    )?;
    let handle = handle.ok_or(RejectCode::IssuerCannotPay)?;
    let managed = has_sale_row.then(|| ManagedSale::load(state, environment, event)).transpose()?;
    let (issuer, price) = (state.get_account(handle), seat.terms.face_price);
    let escrowed = managed.as_ref().map_or(0, |managed| managed.sale.escrow.min(price));
    let has_funds = price - escrowed <= load_available_funds(state, environment, event.issuer, &issuer);
    // A closure may be permanent, and the escrow belongs to the holders.
    let may_pay = !issuer.is_frozen || issuer.control_flags.is_closed() && escrowed == price;
    require(may_pay && has_funds, RejectCode::IssuerCannotPay)?;
    add_ticket(state, event.issuer, event, seat, TicketState::Void);
    if let Some(mut managed) = managed {
        debit_escrow(state, environment, &mut managed, handle, price);
        managed.sale.void_count += 1;
        managed.save(state);
    }
    Ok(())
}

/// Refuses a recall of a seat that has one in transit. A rejection would be final, although the first recall may fail.
#[inline]
pub fn check_open_recall<S: LedgerState>(
    state: &mut S,
    signed: &SignedRequest,
    sender: &Sender<S::AccountHandle>,
) -> Result<(), Refusal> {
    if let Operation::RecallTicket { ticket, .. } = signed.request.operation
        && sender.id == ticket.event.issuer
        && sender.check_permission(signed).is_ok()
        && state.load_sale_row(SaleKey::OpenRecall(ticket.event, ticket.seat))
    {
        return Err(OverloadCause::ChannelBacklog.into());
    }
    Ok(())
}

/// Returns the receipt for the holder.
pub fn start_recall<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    sender: &Sender<S::AccountHandle>,
    id: RequestId,
    ticket: TicketId,
    refund: Amount,
    premium: Amount,
) -> Result<ReceiptBody, RejectCode> {
    require(sender.id == ticket.event.issuer, RejectCode::NotAuthorized)?;
    let mut managed = ManagedSale::load(state, environment, ticket.event)?;
    let serializes_recalls = environment.protocol.serializes_recalls;
    let is_void = serializes_recalls
        && state.load_ticket(sender.id, ticket).is_some_and(|row| row.state == TicketState::Void);
    require(!is_void, RejectCode::TicketNotHeld)?;
    let shortfall = refund.saturating_sub(managed.sale.escrow);
    sender.check_funds(state, environment, shortfall.saturating_add(premium))?;
    let escrowed = debit_escrow(state, environment, &mut managed, sender.handle, refund);
    managed.sale.pending_recall_count += 1;
    managed.save(state);
    if serializes_recalls {
        state.write_sale_row(SaleKey::OpenRecall(ticket.event, ticket.seat), &true);
        state.write_sale_row(SaleKey::RecalledSeat(sender.id, id), &Some(ticket.seat));
    }
    Ok(ReceiptBody::Recall { ticket, refund, premium, escrowed })
}

/// Takes the ticket from `holder`, whether it is held, listed or redeemed.
pub fn take_recalled_ticket(
    state: &mut impl LedgerState,
    holder: AccountId,
    ticket: TicketId,
    refund: Amount,
) -> Result<Seat, RejectCode> {
    let row = state.load_ticket(holder, ticket).filter(|row| row.state != TicketState::Void);
    let terms = row.ok_or(RejectCode::TicketNotHeld)?.terms;
    let min_refund = if state.is_cancellation_known(ticket.event) { terms.face_price } else { 0 };
    require((min_refund..=terms.face_price).contains(&refund), RejectCode::InvalidArgument)?;
    remove_ticket(state, holder, ticket);
    Ok(Seat { number: ticket.seat, terms })
}

/// Returns the sale with one pending recall less. `save` must follow.
fn take_pending_recall(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    id: RequestId,
    event: EventId,
) -> ManagedSale {
    let key = SaleKey::RecalledSeat(event.issuer, id);
    // `LedgerState` requires a load of each row before its deletion.
    if let Some(seat) = state.load_sale_row(key)
        && state.load_sale_row(SaleKey::OpenRecall(event, seat))
    {
        state.write_sale_row(key, &None::<u32>);
        state.write_sale_row(SaleKey::OpenRecall(event, seat), &false);
    }
    let mut managed = ManagedSale::load(state, environment, event)
        .expect("a recall starts at its event, which is never deleted");
    managed.sale.pending_recall_count -= 1;
    managed
}

/// Makes the seat unsold again, or void if the event is cancelled.
pub fn finish_recall(
    state: &mut impl LedgerState,
    environment: &Environment<'_>,
    id: RequestId,
    event: EventId,
    seat: Seat,
) {
    let mut managed = take_pending_recall(state, environment, id, event);
    if managed.row.is_cancelled {
        add_ticket(state, event.issuer, event, seat, TicketState::Void);
        managed.sale.void_count += 1;
    } else {
        managed.set_seats_sold(state, &[seat.number], false);
        managed.invalidate_seats(state, &[seat.number]);
    }
    managed.save(state);
}

/// Repays the issuer's advance from the money of a failed recall, and reserves the rest again.
pub fn restore_escrow<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    issuer: S::AccountHandle,
    id: RequestId,
    event: EventId,
    escrowed: Amount,
) {
    let managed = take_pending_recall(state, environment, id, event);
    refill_escrow(state, managed, issuer, escrowed);
}

/// Repays the issuer's advance from `escrowed`, which was in transit, reserves the rest and saves the sale.
pub fn refill_escrow<S: LedgerState>(
    state: &mut S,
    mut managed: ManagedSale,
    issuer: S::AccountHandle,
    escrowed: Amount,
) {
    let event = managed.event;
    let advance: Amount = state.load_sale_row(SaleKey::EscrowAdvance(event));
    let repayment = advance.min(escrowed);
    if repayment > 0 {
        state.write_sale_row(SaleKey::EscrowAdvance(event), &(advance - repayment));
    }
    managed.change_escrow(state, issuer, to_change(escrowed - repayment));
    managed.save(state);
}

/// Returns the fee that is due.
pub fn release_escrow<S: LedgerState>(
    state: &mut S,
    environment: &Environment<'_>,
    issuer: S::AccountHandle,
    event: EventId,
) -> Result<Amount, RejectCode> {
    let mut managed = ManagedSale::load(state, environment, event)?;
    let ManagedSale { ref row, sale, .. } = managed;
    let until_ms = sale.rules.escrow_until_ms.ok_or(RejectCode::InvalidArgument)?;
    let owes_refunds = sale.pending_recall_count > 0
        || state.load_sale_row::<u64>(SaleKey::PendingLegCount(event)) > 0
        || row.is_cancelled && sale.unsold_count + sale.void_count < row.count_seats();
    require(environment.ledger_time_ms >= until_ms && !owes_refunds, RejectCode::EscrowLocked)?;
    managed.change_escrow(state, issuer, -to_change(sale.escrow));
    managed.sale.rules.escrow_until_ms = None;
    managed.save(state);
    Ok(compute_share(sale.escrow, environment.settings.parameters.fee_bps))
}
