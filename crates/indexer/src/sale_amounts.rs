//! The gross, the fee and the royalty of a sale.
//!
//! The seller's entry has only the payment and the proceeds. Table `sale_parts` finds the change of its delivery and
//! its royalty by request.

use foldhash::HashMap;
use mojave_types::{Amount, BASIS_POINTS, Entry, ReceiptBody, Step};

use crate::IndexError;
use crate::books::require_current_books;
use crate::database::{Connection, Parameter};
use crate::entries::IndexedEntry;
use crate::progress::Progress;
use crate::returns::encode_request_key;

const CHANGE_PART: u64 = 0;
const ROYALTY_PART: u64 = 1;

/// The seller's proceeds are `gross - fee - royalty`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SaleAmounts {
    pub gross: Amount,
    pub fee: Amount,
    pub royalty: Amount,
}

/// Each item has the entry's sequence number.
pub(crate) fn insert_sale_parts<'a>(
    connection: &mut Connection,
    entries: impl Iterator<Item = (u64, &'a Entry)>,
) -> Result<(), IndexError> {
    let parts = entries.filter_map(|(sequence, entry)| {
        let (part, amount) = match entry.step {
            Step::Receipt(ReceiptBody::Delivery { change, .. }) => (CHANGE_PART, change),
            Step::Receipt(ReceiptBody::Royalty { amount }) => (ROYALTY_PART, amount),
            _ => return None,
        };
        Some((encode_request_key(entry), [sequence, part, amount].map(Parameter::from_unsigned)))
    });
    let parts: Vec<_> = parts.collect();
    let rows = parts
        .iter()
        .map(|(request, [sequence, part, amount])| [Parameter::Bytes(request), *sequence, *part, *amount]);
    connection.insert_rows("sale_parts", rows)
}

/// Returns the payment of the sale that `entry` makes, and whether that is a resale.
fn find_sale(entry: &Entry) -> Option<(Amount, bool)> {
    let Step::Receipt(ReceiptBody::Order { event, payment, .. }) = entry.step else { return None };
    (!entry.seats.is_empty()).then_some((payment, entry.account != event.issuer))
}

fn compute_amounts(
    entry: &Entry,
    change: Amount,
    indexed_royalty: Option<Amount>,
    fee_bps: u16,
) -> Option<SaleAmounts> {
    let (payment, is_resale) = find_sale(entry)?;
    let (gross, proceeds) = (payment.checked_sub(change)?, Amount::try_from(entry.balance_change).ok()?);
    let deductions = gross.checked_sub(proceeds)?;
    let full_fee = (u128::from(gross) * u128::from(fee_bps) / u128::from(BASIS_POINTS)) as Amount;
    let royalty = match indexed_royalty {
        Some(royalty) => royalty,
        None if !is_resale => 0,
        // A royalty that leaves no proceeds may have reduced the fee, so only its own entry shows it.
        None if proceeds == 0 && deductions > full_fee => return None,
        None => deductions.checked_sub(full_fee)?,
    };
    Some(SaleAmounts { gross, fee: deductions.checked_sub(royalty)?, royalty })
}

pub(crate) fn attach_sale_amounts(
    connection: &mut Connection,
    progress: &Progress,
    entries: &mut [IndexedEntry],
    fee_bps: u16,
) -> Result<(), IndexError> {
    let sales: Vec<_> = entries.iter_mut().filter(|indexed| find_sale(&indexed.entry).is_some()).collect();
    if sales.is_empty() || !connection.has_table("sale_parts")? {
        return Ok(());
    }
    let requests: Vec<_> = sales.iter().map(|indexed| encode_request_key(&indexed.entry)).collect();
    let sql = connection.select_dialect(
        "SELECT request, part, amount FROM sale_parts WHERE request IN (SELECT unhex(value) FROM json_each($1))",
        "SELECT request, part, amount FROM sale_parts WHERE request = ANY($1)",
    );
    let rows = connection.query_rows(sql, &[Parameter::ByteStrings(&requests)], |row| {
        Ok(((row.get_bytes(0)?.to_vec(), row.get_unsigned(1)?), row.get_unsigned(2)?))
    })?;
    let amounts: HashMap<_, _> = rows.into_iter().collect();
    let mut is_complete = true;
    for (indexed, request) in sales.into_iter().zip(requests) {
        let [change, royalty] =
            [CHANGE_PART, ROYALTY_PART].map(|part| amounts.get(&(request.clone(), part)).copied());
        indexed.sale = change.and_then(|change| compute_amounts(&indexed.entry, change, royalty, fee_bps));
        is_complete &= indexed.sale.is_some();
    }
    // The missing parts must be those of receipts that are not indexed yet.
    if is_complete { Ok(()) } else { require_current_books(connection, progress) }
}
