//! What an entry says about its event, counterparty and amounts.
//!
//! Table `entry_facts` has the facts that only earlier entries show. None depends on a later entry, so none changes.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use mojave_types::{
    AccountAction, AccountId, Amount, CartLeg, CartReceipt, Entry, EventId, Operation, ReceiptBody, Step,
    decode, encode,
};

use crate::database::{Connection, Parameter};
use crate::open_requests::{REPLY_HOP, get_hop_index};
use crate::progress::Progress;
use crate::sale_amounts::find_sold_event;
use crate::{IndexError, IndexedEntry, SaleAmounts};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum DerivedFacts {
    Sale(SaleAmounts),
    /// The last hop of a request that has come back to its sender.
    Reply {
        event: Option<EventId>,
        counterparty: AccountId,
    },
    /// A royalty, a fee, or a hop of a cart with one event that does not name it.
    Share {
        event: EventId,
    },
}

impl DerivedFacts {
    pub fn get_event(self) -> Option<EventId> {
        match self {
            Self::Sale(_) => None,
            Self::Reply { event, .. } => event,
            Self::Share { event } => Some(event),
        }
    }
}

impl IndexedEntry {
    /// Returns the event of the request, which is the same for all its hops.
    pub fn get_event(&self) -> Option<EventId> {
        find_event(&self.entry).or_else(|| self.facts?.get_event())
    }

    /// Returns the other account that the request names, or on any account but the sender's, the sender.
    pub fn get_counterparty(&self) -> Option<AccountId> {
        match (&self.entry.step, self.facts) {
            (Step::Request { operation: Operation::HoldFunds { to, .. }, .. }, _) => Some(*to),
            (Step::Request { operation: Operation::ListTicketForBuyer { buyer, .. }, .. }, _) => Some(*buyer),
            (Step::Request { operation: Operation::Cart { .. }, .. }, _) => None,
            (Step::Receipt(ReceiptBody::Cart(CartReceipt::LegOffer { offer })), _) => Some(offer.account),
            (Step::Request { operation, .. }, _) => operation.get_counterparty(),
            (_, Some(DerivedFacts::Reply { counterparty, .. })) => Some(counterparty),
            _ => Some(self.entry.key.account).filter(|sender| *sender != self.entry.account),
        }
    }

    pub fn get_cart_receipt(&self) -> Option<&CartReceipt> {
        if let Step::Receipt(ReceiptBody::Cart(receipt)) = &self.entry.step { Some(receipt) } else { None }
    }

    /// Returns the amounts of a successful order, or of a paid leg.
    pub fn get_sale_amounts(&self) -> Option<SaleAmounts> {
        if let Some(CartReceipt::LegPayment { offer }) = self.get_cart_receipt() {
            return offer.sale.as_ref().map(|sale| SaleAmounts {
                gross: offer.total,
                fee: sale.fee,
                royalty: sale.royalty,
            });
        }
        if let DerivedFacts::Sale(amounts) = self.facts? { Some(amounts) } else { None }
    }

    /// Returns the amount that a transfer, a payout, a hold of funds, a capture or a debit names, also if it was rejected. For a
    /// leg's offer or payment, it is what the buyer pays.
    pub fn get_requested_amount(&self) -> Option<Amount> {
        if let Some(CartReceipt::LegOffer { offer } | CartReceipt::LegPayment { offer }) =
            self.get_cart_receipt()
        {
            return Some(offer.total);
        }
        use Operation::*;
        match self.entry.step {
            Step::Request {
                operation:
                    Transfer { amount, .. }
                    | Payout { amount, .. }
                    | HoldFunds { amount, .. }
                    | DebitAccount { amount, .. }
                    | CaptureFunds { amount, .. },
                ..
            }
            | Step::Receipt(
                ReceiptBody::Credit { amount }
                | ReceiptBody::Debit { amount, .. }
                | ReceiptBody::Capture { amount, .. },
            ) => Some(amount),
            _ => None,
        }
    }

    /// Returns the asking price of a listing.
    pub fn get_listed_price(&self) -> Option<Amount> {
        use Operation::*;
        match self.entry.step {
            Step::Request {
                operation:
                    ListTicket { price, .. } | RepriceListing { price, .. } | ListTicketForBuyer { price, .. },
                ..
            } => Some(price),
            _ => None,
        }
    }
}

fn find_only_event(mut events: impl Iterator<Item = EventId>) -> Option<EventId> {
    events.next().filter(|first| events.all(|event| event == *first))
}

/// Returns the event that `entry` names or carries seats of. A cart with several events has none, but each of its legs does.
pub(crate) fn find_event(entry: &Entry) -> Option<EventId> {
    use {Operation::*, ReceiptBody::*};
    match &entry.step {
        Step::Request { operation, .. } => match operation {
            Purchase { event, .. } | HoldSeats { event, .. } | ReleaseSeats { event, .. } => Some(*event),
            ListTicket { ticket, .. }
            | ListTicketForBuyer { ticket, .. }
            | RepriceListing { ticket, .. }
            | CancelListing { ticket }
            | TransferTicket { ticket, .. }
            | RedeemTicket { ticket }
            | RefundTicket { ticket }
            | RecallTicket { ticket, .. } => Some(ticket.event),
            Operation::Cart { legs } => find_only_event(legs.iter().filter_map(CartLeg::get_event)),
            ScanTicket { token, .. } => Some(token.permit.ticket.event),
            IssueTickets { event_number, .. }
            | CancelEvent { event_number }
            | SetSaleRules { event_number, .. }
            | AdmitAccounts { event_number, .. }
            | UpdateSeats { event_number, .. }
            | SetResaleCap { event_number, .. }
            | SetRows { event_number, .. }
            | SetOrderLimits { event_number, .. }
            | ScheduleDraw { event_number, .. }
            | ReleaseEscrow { event_number } => {
                Some(EventId { issuer: entry.account, number: *event_number })
            }
            ControlAccount { account, action: AccountAction::ReleaseEscrow { event_number } } => {
                Some(EventId { issuer: *account, number: *event_number })
            }
            FreezeAccount
            | OpenControlledAccount { .. }
            | AcceptController
            | DebitAccount { .. }
            | ControlAccount { .. }
            | UnfreezeAccount
            | OpenAccount { .. }
            | Transfer { .. }
            | Payout { .. }
            | RotateKey { .. }
            | HoldFunds { .. }
            | CaptureFunds { .. } => None,
        },
        Step::Receipt(body) => match body {
            Ticket { event, .. }
            | Order { event, .. }
            | Delivery { event, .. }
            | RefundClaim { event, .. }
            | ReturnTicket { event, .. }
            | Cancellation { event }
            | SeatHold { event, .. }
            | SeatRelease { event, .. }
            | SeatGrant { event, .. }
            | Recalled { event, .. }
            | RecallReturn { event, .. } => Some(*event),
            ReceiptBody::Cart(CartReceipt::Leg { leg, .. }) => leg.get_event(),
            ReceiptBody::Cart(CartReceipt::LegPayment { offer }) => Some(offer.sale.as_ref()?.event),
            ReceiptBody::Cart(receipt) => find_only_event(
                receipt.get_carried_offers().iter().filter_map(|offer| Some(offer.sale.as_ref()?.event)),
            ),
            Scan { ticket, .. } | Recall { ticket, .. } => Some(ticket.event),
            Control { action: AccountAction::ReleaseEscrow { event_number } } => {
                Some(EventId { issuer: entry.account, number: *event_number })
            }
            Open { .. }
            | Credit { .. }
            | Refund { .. }
            | Return { .. }
            | Royalty { .. }
            | Fee { .. }
            | OpenControlled { .. }
            | Debit { .. }
            | Control { .. }
            | Debited { .. }
            | Capture { .. }
            | Captured { .. } => None,
        },
        Step::Replay => None,
    }
}

pub(crate) fn insert_facts(
    connection: &mut Connection,
    facts: &[(u64, DerivedFacts)],
) -> Result<(), IndexError> {
    let mut rows: Vec<_> = facts.iter().map(|(sequence, facts)| (*sequence, encode(facts))).collect();
    rows.sort();
    connection.insert_rows(
        "entry_facts",
        rows.iter().map(|(sequence, bytes)| [Parameter::from_unsigned(*sequence), Parameter::Bytes(bytes)]),
    )
}

/// Fails unless each of `entries` that needs derived facts has them.
pub(crate) fn attach_facts(
    connection: &mut Connection,
    progress: &Progress,
    entries: &mut [IndexedEntry],
) -> Result<(), IndexError> {
    let needs_facts = |entry: &Entry| {
        matches!(get_hop_index(&entry.step), None | Some(REPLY_HOP)) || find_sold_event(entry).is_some()
    };
    let may_have_facts = |indexed: &IndexedEntry| {
        needs_facts(&indexed.entry)
            || indexed.get_cart_receipt().is_some() && find_event(&indexed.entry).is_none()
    };
    let entries: Vec<_> = entries.iter_mut().filter(|indexed| may_have_facts(indexed)).collect();
    if entries.is_empty() {
        return Ok(());
    }
    progress.require_current_books()?;
    let sequences: Vec<_> = entries.iter().map(|indexed| indexed.sequence as i64).collect();
    let sql = connection.select_dialect(
        "SELECT sequence, facts FROM entry_facts WHERE sequence IN (SELECT value FROM json_each($1))",
        "SELECT sequence, facts FROM entry_facts WHERE sequence = ANY($1)",
    );
    let rows = connection.query_rows(sql, &[Parameter::Integers(&sequences)], |row| {
        Ok((row.get_unsigned(0)?, decode(row.get_bytes(1)?)?))
    })?;
    let facts = HashMap::from_iter(rows);
    for indexed in entries {
        let sequence = indexed.sequence;
        indexed.facts = facts.get(&sequence).copied();
        if indexed.facts.is_none() && needs_facts(&indexed.entry) {
            return Err(IndexError::MissingFacts { sequence });
        }
    }
    Ok(())
}
