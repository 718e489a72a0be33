//! The gross, the fee and the royalty of a sale.
//!
//! The seller's entry has only the payment and the proceeds. The prices come from earlier entries: table `seat_prices` has
//! each event's terms after its issues and price changes, and each seat's price at its last hold. Table `tickets` has the listings.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use mojave_types::{
    Amount, BASIS_POINTS, Entry, EventId, Network, Operation, ReceiptBody, SeatChoice, SeatRange, Status,
    Step, TicketId, decode, encode,
};

use crate::database::{Connection, Parameter, run_in_chunks};
use crate::entry_facts::find_event;
use crate::gaps::GapSpans;
use crate::holdings::ChangedHoldings;
use crate::{IndexError, IndexedEntry};

/// The seller's proceeds are `gross - fee - royalty`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SaleAmounts {
    pub gross: Amount,
    pub fee: Amount,
    pub royalty: Amount,
}

/// Returns the event of which `entry` sells seats.
pub(crate) fn find_sold_event(entry: &Entry) -> Option<EventId> {
    let Step::Receipt(ReceiptBody::Order { event, .. }) = entry.step else { return None };
    (!entry.seats.is_empty()).then_some(event)
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct SaleTerms {
    face_price: Amount,
    royalty_bps: u16,
    /// The sequence number of the seats' issue, or 0 for those of genesis.
    issue_sequence: u64,
}

/// The terms of an event's issued seats, in ascending and disjoint ranges of seats.
type EventTerms = Vec<(std::ops::Range<u64>, SaleTerms)>;

fn insert_range(ranges: &mut EventTerms, range: SeatRange, issue_sequence: u64) {
    let (start, face_price, royalty_bps) =
        (u64::from(range.first_seat), range.terms.face_price, range.terms.royalty_bps);
    ranges.insert(
        ranges.partition_point(|(seats, _)| seats.start < start),
        (start..start + u64::from(range.seat_count), SaleTerms { face_price, royalty_bps, issue_sequence }),
    );
}

fn find_terms(ranges: &EventTerms, seat: u32) -> Option<&SaleTerms> {
    let index = ranges.partition_point(|(seats, _)| seats.end <= seat.into());
    ranges.get(index).filter(|(seats, _)| seats.start <= seat.into()).map(|(_, terms)| terms)
}

/// Returns the event of which `entry` is an order for held seats.
fn find_confirmed_event(entry: &Entry) -> Option<EventId> {
    let Step::Receipt(ReceiptBody::Order { event, seats: SeatChoice::Held(_), .. }) = entry.step else {
        return None;
    };
    Some(event)
}

/// Reads the rows of `keys`, which are events or tickets.
fn read_price_rows<K: BorshSerialize + BorshDeserialize, V: BorshDeserialize>(
    connection: &mut Connection,
    keys: impl Iterator<Item = K>,
) -> Result<Vec<(K, V)>, IndexError> {
    let (keys, mut rows) = (Vec::from_iter(keys.map(|key| encode(&key))), Vec::new());
    let sql = connection.select_dialect(
        "SELECT event, terms FROM seat_prices WHERE event IN (SELECT unhex(value) FROM json_each($1))",
        "SELECT event, terms FROM seat_prices WHERE event = ANY($1)",
    );
    run_in_chunks(keys.len(), |range| {
        rows.extend(connection.query_rows(sql, &[Parameter::ByteStrings(&keys[range])], |row| {
            Ok((decode(row.get_bytes(0)?)?, decode(row.get_bytes(1)?)?))
        })?);
        Ok(())
    })?;
    Ok(rows)
}

fn set_face_price(ranges: &mut EventTerms, changed_seats: [u64; 2], face_price: Amount) {
    for (seats, terms) in std::mem::take(ranges) {
        let [start, end] = changed_seats.map(|seat| seat.clamp(seats.start, seats.end));
        let parts = [
            (seats.start..start, terms),
            (start..end, SaleTerms { face_price, ..terms }),
            (end..seats.end, terms),
        ];
        for (seats, terms) in parts.into_iter().filter(|(seats, _)| !seats.is_empty()) {
            match ranges.last_mut() {
                Some(last) if (last.0.end, last.1) == (seats.start, terms) => last.0.end = seats.end,
                _ => ranges.push((seats, terms)),
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct SeatPrices {
    events: HashMap<EventId, EventTerms>,
    changed_events: HashSet<EventId>,
    /// A hold keeps its price, and only the last hold of a seat can be confirmed.
    held_prices: HashMap<TicketId, Amount>,
}

impl SeatPrices {
    pub fn from_genesis(network: &Network) -> Self {
        let mut prices = Self::default();
        let Some(population) = &network.genesis.population else { return prices };
        let indexes = 0..population.promoter_accounts.len();
        for (event, range) in indexes.filter_map(|index| population.get_promoter_event(index)) {
            insert_range(prices.events.entry(event).or_default(), range, 0);
        }
        prices
    }

    /// Reads the events that `entries` name. One without a row has its terms in `genesis_prices`.
    pub fn load_rows(
        connection: &mut Connection,
        genesis_prices: &Self,
        entries: &[IndexedEntry],
    ) -> Result<Self, IndexError> {
        let mut events = HashMap::default();
        for event in entries.iter().filter_map(|indexed| find_event(&indexed.entry)) {
            events
                .entry(event)
                .or_insert_with(|| genesis_prices.events.get(&event).cloned().unwrap_or_default());
        }
        events.extend(read_price_rows(connection, events.keys().copied())?);
        let confirmed_tickets = entries.iter().flat_map(|IndexedEntry { entry, .. }| {
            let event = find_confirmed_event(entry);
            entry.seats.iter().filter_map(move |&seat| Some(TicketId { event: event?, seat }))
        });
        let held_prices = HashMap::from_iter(read_price_rows(connection, confirmed_tickets)?);
        Ok(Self { events, held_prices, ..Self::default() })
    }

    pub fn save_changed_rows(self, connection: &mut Connection) -> Result<(), IndexError> {
        let events = self.changed_events.iter().map(|event| (encode(event), encode(&self.events[event])));
        let holds = self.held_prices.iter().map(|(ticket, price)| (encode(ticket), encode(price)));
        let (keys, values): (Vec<_>, Vec<_>) = events.chain(holds).unzip();
        connection.delete_rows("seat_prices", "event", &keys)?;
        let rows =
            keys.iter().zip(&values).map(|(key, value)| [Parameter::Bytes(key), Parameter::Bytes(value)]);
        connection.insert_rows("seat_prices", rows)
    }

    /// `event` is the one that the entry names.
    pub fn apply_entry(&mut self, event: EventId, IndexedEntry { sequence, entry, .. }: &IndexedEntry) {
        let ranges = self.events.entry(event).or_default();
        if let Step::Receipt(ReceiptBody::SeatHold { seats, .. }) = &entry.step
            && !matches!(seats, SeatChoice::Held(_))
        {
            let find_price = |&seat| Some((TicketId { event, seat }, find_terms(ranges, seat)?.face_price));
            self.held_prices.extend(entry.seats.iter().filter_map(find_price));
        }
        let (Step::Request { operation, .. }, Status::Settled) = (&entry.step, entry.status) else { return };
        match *operation {
            Operation::IssueTickets { range, .. } => insert_range(ranges, range, *sequence),
            Operation::UpdateSeats { seats, face_price: Some(face_price), .. } => {
                let start = u64::from(seats.first_seat);
                set_face_price(ranges, [start, start + u64::from(seats.seat_count)], face_price);
            }
            _ => return,
        }
        self.changed_events.insert(event);
    }

    /// Returns `None` unless the entry is a sale, and the index has all entries since the issue of its seats.
    pub fn compute_sale_amounts(
        &self,
        IndexedEntry { sequence, entry, .. }: &IndexedEntry,
        holdings: &ChangedHoldings,
        gap_spans: &GapSpans,
    ) -> Option<SaleAmounts> {
        let event = find_sold_event(entry)?;
        let ranges = self.events.get(&event)?;
        let (mut gross, mut royalty): (Amount, Amount) = (0, 0);
        for &seat in &entry.seats {
            let terms = find_terms(ranges, seat)?;
            gap_spans.require_sequences(terms.issue_sequence..*sequence).ok()?;
            if find_confirmed_event(entry).is_some() {
                gross = gross.checked_add(*self.held_prices.get(&TicketId { event, seat })?)?;
            } else if entry.account == event.issuer {
                gross = gross.checked_add(terms.face_price)?;
            } else {
                let price = holdings.get_listed_price(TicketId { event, seat })?;
                gross = gross.checked_add(price)?;
                royalty +=
                    (u128::from(price) * u128::from(terms.royalty_bps) / u128::from(BASIS_POINTS)) as Amount;
            }
        }
        let fee = gross.checked_sub(royalty)?.checked_sub(entry.balance_change.try_into().ok()?)?;
        Some(SaleAmounts { gross, fee, royalty })
    }
}
