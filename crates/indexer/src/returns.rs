//! Why a seller or a recipient returned a receipt.
//!
//! The hop that fails is `Saved`, since it emits a return. Only the entry that applies the return, on the sender's
//! account, has the code. Table `returns` finds that code by request.

use foldhash::HashMap;
use mojave_types::{CartReceipt, Entry, Operation, ReceiptBody, RejectCode, Status, Step, decode, encode};

use crate::IndexError;
use crate::database::{Connection, Parameter};
use crate::entries::IndexedEntry;
use crate::progress::Progress;

/// The id comes first because it starts with a time, which keeps insertions near the end of the table.
fn encode_request_key(entry: &Entry) -> Vec<u8> {
    [entry.key.id.0, entry.key.account.0].concat()
}

/// Returns whether `entry` emitted a return, or `None` if it does not show that: a capture of 0, or a refund of 0
/// without `seats`, which a failure before protocol 4 lacks too.
pub(crate) fn has_emitted_return(entry: &Entry) -> Option<bool> {
    use ReceiptBody::*;
    let Step::Receipt(body) = &entry.step else { return Some(false) };
    match body {
        Credit { .. } | Ticket { .. } => Some(entry.status == Status::Saved),
        Order { .. } | Recall { .. } => Some(entry.seats.is_empty()),
        RefundClaim { .. } if !entry.seats.is_empty() => Some(true),
        RefundClaim { seat, .. } => (seat.terms.face_price > 0).then_some(entry.balance_change == 0),
        Debit { .. } => Some(entry.balance_change == 0),
        Capture { amount, .. } => (*amount > 0).then_some(entry.balance_change == 0),
        Open { .. }
        | Delivery { .. }
        | Refund { .. }
        | Return { .. }
        | ReturnTicket { .. }
        | Royalty { .. }
        | Fee { .. }
        | Cancellation { .. }
        | Scan { .. }
        | SeatHold { .. }
        | SeatRelease { .. }
        | SeatGrant { .. }
        | Cart(_)
        | OpenControlled { .. }
        | Control { .. }
        | Debited { .. }
        | Captured { .. }
        | Recalled { .. }
        | RecallReturn { .. } => Some(false),
    }
}

/// Returns the code of a refused leg, which its own entry has.
pub(crate) fn find_refusal_code(entry: &Entry) -> Option<RejectCode> {
    let Step::Receipt(ReceiptBody::Cart(CartReceipt::LegRefusal { code, .. })) = entry.step else {
        return None;
    };
    Some(code)
}

impl IndexedEntry {
    /// Returns whether this hop is known to have failed and returned its receipt to the sender.
    pub fn is_returned(&self) -> bool {
        self.return_code.is_some() || has_emitted_return(&self.entry) == Some(true)
    }
}

pub(crate) fn insert_returns(
    connection: &mut Connection,
    entries: &[IndexedEntry],
) -> Result<(), IndexError> {
    let returns = entries.iter().filter_map(|IndexedEntry { sequence, entry, .. }| match &entry.step {
        Step::Receipt(body) => Some((encode_request_key(entry), *sequence, encode(&body.get_return_code()?))),
        Step::Request { .. } | Step::Replay => None,
    });
    let returns: Vec<_> = returns.collect();
    let rows = returns.iter().map(|(request, sequence, code)| {
        [Parameter::Bytes(request), Parameter::from_unsigned(*sequence), Parameter::Bytes(code)]
    });
    connection.insert_rows("returns", rows)
}

/// Sets the `return_code` of each of `entries` whose request has one.
fn set_return_codes(
    connection: &mut Connection,
    progress: &Progress,
    entries: Vec<&mut IndexedEntry>,
) -> Result<(), IndexError> {
    if entries.is_empty() {
        return Ok(());
    }
    progress.require_current_books()?;
    let requests: Vec<_> = entries.iter().map(|indexed| encode_request_key(&indexed.entry)).collect();
    let sql = connection.select_dialect(
        "SELECT request, code FROM returns WHERE request IN (SELECT unhex(value) FROM json_each($1))",
        "SELECT request, code FROM returns WHERE request = ANY($1)",
    );
    let rows = connection.query_rows(sql, &[Parameter::ByteStrings(&requests)], |row| {
        Ok((row.get_bytes(0)?.to_vec(), decode(row.get_bytes(1)?)?))
    })?;
    let codes: HashMap<_, RejectCode> = rows.into_iter().collect();
    for (indexed, request) in entries.into_iter().zip(requests) {
        indexed.return_code = codes.get(&request).copied();
    }
    Ok(())
}

pub(crate) fn attach_return_codes(
    connection: &mut Connection,
    progress: &Progress,
    entries: &mut [IndexedEntry],
) -> Result<(), IndexError> {
    let candidates = entries.iter_mut().filter(|indexed| has_emitted_return(&indexed.entry) != Some(false));
    set_return_codes(connection, progress, candidates.collect())
}

/// Removes the first hop of each recall that has returned. It is `Saved`, and only the return shows the rejection.
/// No `return_code` of `entries` may be set.
pub(crate) fn remove_returned_recalls(
    connection: &mut Connection,
    progress: &Progress,
    entries: &mut Vec<IndexedEntry>,
) -> Result<(), IndexError> {
    let recalls = entries.iter_mut().filter(|indexed| {
        matches!(indexed.entry.step, Step::Request { operation: Operation::RecallTicket { .. }, .. })
    });
    set_return_codes(connection, progress, recalls.collect())?;
    entries.retain(|indexed| indexed.return_code.is_none());
    Ok(())
}
