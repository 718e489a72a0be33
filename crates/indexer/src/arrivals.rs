//! Finds the entries in which a ticket arrives although its previous change is not the departure of the same request.
//! Only a gap causes that.

use std::collections::BTreeMap;

use foldhash::HashMap;
use mojave_types::{Entry, ReceiptBody, RequestKey, Step, TicketId};

use crate::IndexError;
use crate::database::Connection;
use crate::holdings::{HoldingState, find_new_state};
use crate::key_search::KeySearch;
use crate::postings::{PostingKey, list_entry_tickets};
use crate::progress::Progress;

#[derive(Default)]
pub(crate) struct ArrivalCheck {
    /// The request of each ticket that the examined entries leave in flight. Its arrival needs no query.
    departures: HashMap<TicketId, RequestKey>,
}

/// Returns whether the last change of `ticket` before `sequence` is the departure of `arrival`.
fn has_departure(
    connection: &mut Connection,
    progress: &Progress,
    ticket: TicketId,
    sequence: u64,
    arrival: &Entry,
) -> Result<bool, IndexError> {
    let mut search = KeySearch { connection, progress, key: PostingKey::for_ticket(ticket) };
    let changes = search.read_selected(0..sequence, 1, |indexed| find_new_state(&indexed.entry).is_some())?;
    let change = changes.first().filter(|change| change.entry.key == arrival.key);
    Ok(matches!(
        (change.and_then(|change| find_new_state(&change.entry)), &arrival.step),
        (Some(HoldingState::InFlight), _)
            | (Some(HoldingState::Returned), Step::Receipt(ReceiptBody::ReturnTicket { .. }))
    ))
}

impl ArrivalCheck {
    /// Inserts a posting for the first unmatched arrival of each event that has none. `entries` have their sequence
    /// numbers, continue those of the previous call, and are stored with their postings.
    pub fn record_unmatched_arrivals<'a>(
        &mut self,
        connection: &mut Connection,
        progress: &mut Progress,
        entries: impl Iterator<Item = (u64, &'a Entry)>,
    ) -> Result<(), IndexError> {
        if progress.cut.gaps.is_empty() {
            return Ok(());
        }
        let mut sequences = BTreeMap::new();
        for (sequence, entry) in entries {
            let Some(state) = find_new_state(entry) else { continue };
            let is_arrival = matches!(&entry.step, Step::Receipt(body) if body.get_seats().is_some());
            for ticket in list_entry_tickets(entry) {
                let departure = if state == HoldingState::InFlight {
                    self.departures.insert(ticket, entry.key)
                } else {
                    self.departures.remove(&ticket)
                };
                if is_arrival
                    && departure != Some(entry.key)
                    && !sequences.contains_key(&ticket.event)
                    && !has_departure(connection, progress, ticket, sequence, entry)?
                {
                    sequences.insert(ticket.event, sequence);
                }
            }
        }
        let mut postings = Vec::new();
        for (event, sequence) in sequences {
            let key = PostingKey::for_unmatched_arrival(event);
            if progress.postings.find_sequences(connection, key, progress.cut.entry_count, 1)?.is_empty() {
                postings.push(key.build_posting(sequence));
            }
        }
        progress.postings.insert_postings(connection, postings)
    }
}
