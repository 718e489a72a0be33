//! What is derived from table `entries`: table `tickets`, table `sale_parts` and the postings of events, issues and cancellations.
//!
//! They have their own position in the feed, so a database that an older indexer has filled catches up by the same code.

use mojave_types::{Entry, EventId, Operation, ReceiptBody, Status, Step};

use crate::database::{Connection, Parameter};
use crate::postings::{Posting, PostingKey};
use crate::progress::Progress;
use crate::{IndexError, holdings, resale_prices, sale_amounts};

/// Returns the event that `entry` names or carries seats of.
fn find_event(entry: &Entry) -> Option<EventId> {
    use {Operation::*, ReceiptBody::*};
    match &entry.step {
        Step::Request { operation, .. } => match operation {
            Purchase { event, .. } | HoldSeats { event, .. } | ReleaseSeats { event, .. } => Some(*event),
            ListTicket { ticket, .. }
            | RepriceListing { ticket, .. }
            | CancelListing { ticket }
            | TransferTicket { ticket, .. }
            | RedeemTicket { ticket }
            | RefundTicket { ticket }
            | RecallTicket { ticket, .. } => Some(ticket.event),
            ScanTicket { token, .. } => Some(token.permit.ticket.event),
            IssueTickets { event_number, .. }
            | CancelEvent { event_number }
            | SetSaleRules { event_number, .. }
            | AdmitAccounts { event_number, .. }
            | UpdateSeats { event_number, .. }
            | SetRows { event_number, .. }
            | ReleaseEscrow { event_number } => {
                Some(EventId { issuer: entry.account, number: *event_number })
            }
            FreezeAccount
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
            | Recalled { event, .. }
            | RecallReturn { event, .. } => Some(*event),
            Scan { ticket, .. } | Recall { ticket, .. } => Some(ticket.event),
            Open { .. }
            | Credit { .. }
            | Refund { .. }
            | Return { .. }
            | Royalty { .. }
            | Fee { .. }
            | Capture { .. }
            | Captured { .. } => None,
        },
        Step::Replay => None,
    }
}

/// Returns the event that `entry` cancels. Both hops count, since a gap may hide either.
/// A first hop that is `Settled` is of protocol 1, whose cancellations stop no resale.
fn find_cancelled_event(entry: &Entry) -> Option<EventId> {
    let is_cancellation = matches!(
        (&entry.step, entry.status),
        (Step::Request { operation: Operation::CancelEvent { .. }, .. }, Status::Saved)
            | (Step::Receipt(ReceiptBody::Cancellation { .. }), _)
    );
    find_event(entry).filter(|_| is_cancellation)
}

/// Returns the event to which `entry` adds seats, and their number.
pub(crate) fn find_issue(entry: &Entry) -> Option<(EventId, u32)> {
    let Step::Request { operation: Operation::IssueTickets { range, .. }, .. } = &entry.step else {
        return None;
    };
    Some((find_event(entry).filter(|_| entry.status == Status::Settled)?, range.seat_count))
}

/// Returns the key of `entry` if it is an issue or a cancellation. The release with protocol 3 wrote no such posting.
pub(crate) fn find_lifecycle_key(entry: &Entry) -> Option<PostingKey> {
    let issue_key = find_issue(entry).map(|(event, _)| PostingKey::for_issue(event));
    issue_key.or_else(|| find_cancelled_event(entry).map(PostingKey::for_cancellation))
}

pub(crate) fn has_cancellation(
    connection: &mut Connection,
    progress: &Progress,
    event: EventId,
) -> Result<bool, IndexError> {
    let key = PostingKey::for_cancellation(event);
    Ok(!progress.postings.find_sequences(connection, key, progress.cut.entry_count, 1)?.is_empty())
}

/// Returns the number of entries that the books reflect.
pub(crate) fn load_applied_count(connection: &mut Connection) -> Result<u64, IndexError> {
    let sql = "SELECT entry_count FROM books_progress WHERE id = 0";
    Ok(connection.query_rows(sql, &[], |row| row.get_unsigned(0))?.first().copied().unwrap_or(0))
}

pub(crate) fn require_current_books(
    connection: &mut Connection,
    progress: &Progress,
) -> Result<(), IndexError> {
    let (applied_count, entry_count) = (load_applied_count(connection)?, progress.cut.entry_count);
    if applied_count < entry_count {
        Err(IndexError::BooksBehind { applied_count, entry_count })
    } else {
        Ok(())
    }
}

/// Applies `entries`, which start at `first_sequence`. Returns their postings, which the caller must insert.
pub(crate) fn apply_entries<'a>(
    connection: &mut Connection,
    first_sequence: u64,
    entries: impl Iterator<Item = &'a Entry> + Clone,
) -> Result<Vec<Posting>, IndexError> {
    holdings::apply_entries(connection, entries.clone())?;
    sale_amounts::insert_sale_parts(connection, (first_sequence..).zip(entries.clone()))?;
    let entry_count = first_sequence + entries.clone().count() as u64;
    let sql = "INSERT INTO books_progress VALUES (0, $1) ON CONFLICT (id) DO UPDATE SET entry_count = $1";
    connection.execute_statement(sql, &[Parameter::from_unsigned(entry_count)])?;
    resale_prices::mark_corrected(connection, first_sequence..entry_count)?;
    let build_postings = |(sequence, entry)| {
        let keys = [find_event(entry).map(PostingKey::for_event), find_lifecycle_key(entry)];
        keys.into_iter().flatten().map(move |key| key.build_posting(sequence))
    };
    Ok((first_sequence..).zip(entries).flat_map(build_postings).collect())
}
