//! Corrects `tickets.resale_price` where an older indexer stored the price of a purchase from oneself, and adds the
//! postings of issues, cancellations and unmatched arrivals.
//!
//! Row 1 of table `books_progress` has the number of entries that need neither correction.

use std::collections::BTreeSet;
use std::ops::Range;

use mojave_types::{ReceiptBody, Step};

use crate::IndexError;
use crate::arrivals::ArrivalCheck;
use crate::books::find_lifecycle_key;
use crate::database::{Connection, Parameter};
use crate::entries::{IndexedEntry, read_entry_range};
use crate::holdings::recompute_resale_price;
use crate::key_search::KeySearch;
use crate::postings::{PostingKey, list_entry_tickets};
use crate::progress::Progress;

pub(crate) fn load_corrected_count(connection: &mut Connection) -> Result<u64, IndexError> {
    let sql = "SELECT entry_count FROM books_progress WHERE id = 1";
    Ok(connection.query_rows(sql, &[], |row| row.get_unsigned(0))?.pop().unwrap_or(0))
}

/// Counts the entries of `sequences` as correct, if all earlier ones are.
pub(crate) fn mark_corrected(connection: &mut Connection, sequences: Range<u64>) -> Result<(), IndexError> {
    let sql = if sequences.start == 0 {
        "INSERT INTO books_progress VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET entry_count = $1 \
         WHERE books_progress.entry_count = $2"
    } else {
        "UPDATE books_progress SET entry_count = $1 WHERE id = 1 AND entry_count = $2"
    };
    connection
        .execute_statement(sql, &[sequences.end, sequences.start].map(Parameter::from_unsigned))
        .map(drop)
}

pub(crate) fn require_correct_prices(
    connection: &mut Connection,
    progress: &Progress,
) -> Result<(), IndexError> {
    match (load_corrected_count(connection)?, progress.cut.entry_count) {
        (applied_count, entry_count) if applied_count < entry_count => {
            Err(IndexError::BooksBehind { applied_count, entry_count })
        }
        _ => Ok(()),
    }
}

/// Recomputes the price of each ticket that its holder has bought in `sequences`, and adds the missing postings of
/// issues, cancellations and unmatched arrivals. The books must be current.
pub(crate) fn correct_prices(
    connection: &mut Connection,
    progress: &mut Progress,
    sequences: Range<u64>,
) -> Result<(), IndexError> {
    let page = read_entry_range(connection, sequences.clone())?;
    let (mut tickets, mut keys, mut postings) = (BTreeSet::new(), Vec::new(), Vec::new());
    let entries = page.iter().map(|indexed| (indexed.sequence, &indexed.entry));
    ArrivalCheck::default().record_unmatched_arrivals(connection, progress, entries)?;
    for IndexedEntry { sequence, entry, .. } in page {
        keys.extend(find_lifecycle_key(&entry).map(|key| (key, sequence)));
        if matches!(entry.step, Step::Receipt(ReceiptBody::Order { .. }))
            && entry.account == entry.key.account
        {
            tickets.extend(list_entry_tickets(&entry));
        }
    }
    for ticket in tickets {
        let mut search = KeySearch { connection, progress, key: PostingKey::for_ticket(ticket) };
        let history = search.read_selected(0..progress.cut.entry_count, usize::MAX, |_| true)?;
        recompute_resale_price(connection, ticket, history.iter().rev().map(|indexed| &indexed.entry))?;
    }
    for (key, sequence) in keys {
        // The entries after an older indexer's last one have their postings.
        if progress.postings.find_sequences(connection, key, sequence + 1, 1)? != [sequence] {
            postings.push(key.build_posting(sequence));
        }
    }
    progress.postings.insert_postings(connection, postings)?;
    mark_corrected(connection, sequences)
}
