//! The requests that have a receipt in transit after the indexed entries.
//!
//! They decide which receipts may follow, and tell a later hop its event and counterparty. Table `open_requests` has a
//! snapshot, and a restart applies the entries after it.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use mojave_types::{AccountId, Entry, EventId, ReceiptBody, RequestKey, Status, Step, decode, encode};

use crate::IndexError;
use crate::database::{Connection, Parameter};
use crate::entry_facts::{DerivedFacts, find_event};
use crate::open_carts::{HopMask, OpenCart, find_started_legs, list_cart_events};

/// The index of the hop on the counterparty's account. The request itself is hop 0.
const COUNTERPARTY_HOP: u8 = 1;
/// The index of the hop that applies the counterparty's reply.
pub(crate) const REPLY_HOP: u8 = 2;

/// Follows the request key in the stored row of a cart.
const CART_KEY_SUFFIX: &[u8] = b"c";

/// Returns the number of hops before `step`, unless it is outside the request's route. It is 1 for all receipts of a cart.
pub(crate) fn get_hop_index(step: &Step) -> Option<u8> {
    use ReceiptBody::*;
    match step {
        Step::Request { .. } => Some(0),
        Step::Receipt(
            Open { .. }
            | Credit { .. }
            | Ticket { .. }
            | Order { .. }
            | RefundClaim { .. }
            | Cancellation { .. }
            | Scan { .. }
            | SeatHold { .. }
            | SeatRelease { .. }
            | OpenControlled { .. }
            | Debit { .. }
            | Control { .. }
            | Capture { .. }
            | Recall { .. }
            | Cart(_),
        ) => Some(COUNTERPARTY_HOP),
        Step::Receipt(
            Delivery { .. }
            | Refund { .. }
            | Return { .. }
            | ReturnTicket { .. }
            | Debited { .. }
            | Captured { .. }
            | Recalled { .. }
            | RecallReturn { .. },
        ) => Some(REPLY_HOP),
        Step::Receipt(Royalty { .. } | Fee { .. } | SeatGrant { .. }) | Step::Replay => None,
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct OpenRequest {
    next_hop_index: Option<u8>,
    /// The money in its receipts. After the last hop, it is that of the royalty and the fee that are not applied.
    amount_in_transit: i64,
    event: Option<EventId>,
    /// The sequence number and the account of the counterparty's hop.
    counterparty_hop: Option<(u64, AccountId)>,
    /// The sequence numbers of a royalty or fee that an older release has indexed before the request.
    early_sequences: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct OpenRequests {
    requests: HashMap<RequestKey, OpenRequest>,
    carts: HashMap<RequestKey, OpenCart>,
    /// The facts of the applied entries, by sequence number, until the writer takes them.
    pub derived_facts: Vec<(u64, DerivedFacts)>,
    /// Likewise, the events of a cart with several whose feeds have an entry, besides that entry's own event.
    pub further_events: Vec<(u64, EventId)>,
}

impl OpenRequests {
    pub fn load_snapshot(connection: &mut Connection) -> Result<Self, IndexError> {
        let mut loaded = Self::default();
        connection.query_rows("SELECT request, state FROM open_requests", &[], |row| {
            let (key, state) = (row.get_bytes(0)?, row.get_bytes(1)?);
            match key.strip_suffix(CART_KEY_SUFFIX).filter(|key| key.len() == size_of::<RequestKey>()) {
                Some(key) => _ = loaded.carts.insert(decode(key)?, OpenCart::decode_row(state)?),
                None => _ = loaded.requests.insert(decode(key)?, decode(state)?),
            }
            Ok(())
        })?;
        Ok(loaded)
    }

    pub fn save_snapshot(&self, connection: &mut Connection) -> Result<(), IndexError> {
        connection.execute_statement("DELETE FROM open_requests", &[])?;
        let carts = self
            .carts
            .iter()
            .map(|(key, cart)| [[&encode(key), CART_KEY_SUFFIX].concat(), cart.encode_row()]);
        let rows: Vec<_> =
            self.requests.iter().map(|(key, request)| [encode(key), encode(request)]).chain(carts).collect();
        connection.insert_rows(
            "open_requests",
            rows.iter().map(|row| row.each_ref().map(|bytes| Parameter::Bytes(bytes))),
        )
    }

    pub fn count_requests(&self) -> u64 {
        (self.requests.len() + self.carts.len()) as u64
    }

    pub fn remove_ids_before(&mut self, time_ms: u64) {
        self.requests.retain(|key, _| key.id.timestamp_ms() >= time_ms);
        self.carts.retain(|key, _| key.id.timestamp_ms() >= time_ms);
    }

    /// Returns the lowest sequence number of a hop whose reply is in transit, among the ids from `min_id_time_ms` on.
    pub fn find_oldest_unreplied_hop(&self, min_id_time_ms: u64) -> Option<u64> {
        let requests = self.requests.iter().filter(|(key, request)| {
            request.next_hop_index == Some(REPLY_HOP) && key.id.timestamp_ms() >= min_id_time_ms
        });
        requests.filter_map(|(_, request)| Some(request.counterparty_hop?.0)).min()
    }

    /// Returns whether an applied entry has emitted the receipt of `entry`, which in a cart means all of `cart_hops`.
    pub fn has_emitted(&self, entry: &Entry, cart_hops: HopMask) -> bool {
        if let Some(cart) = self.carts.get(&entry.key) {
            return cart.has_hops(cart_hops);
        }
        self.requests.get(&entry.key).is_some_and(|request| match get_hop_index(&entry.step) {
            None => request.event.is_some() && request.next_hop_index != Some(COUNTERPARTY_HOP),
            hop_index => request.next_hop_index == hop_index,
        })
    }

    pub fn apply_entry(&mut self, sequence: u64, entry: &Entry) {
        let cart_events = list_cart_events(entry);
        if find_started_legs(entry).is_some() {
            self.carts.insert(entry.key, OpenCart::new(cart_events));
        } else if cart_events.len() > 1 {
            self.further_events.extend(cart_events.into_iter().map(|event| (sequence, event)));
        }
        if let Some(cart) = self.carts.get_mut(&entry.key) {
            let (named_event, share_event) = (find_event(entry), cart.apply_entry(entry));
            let only_event = cart.events.first().copied().filter(|_| cart.events.len() == 1);
            let derived_event = share_event.or(only_event).filter(|_| named_event.is_none());
            self.derived_facts.extend(derived_event.map(|event| (sequence, DerivedFacts::Share { event })));
            let further_events =
                cart.events.iter().filter(|event| Some(**event) != named_event.or(derived_event));
            self.further_events.extend(further_events.map(|event| (sequence, *event)));
            if cart.is_finished() {
                self.carts.remove(&entry.key);
            }
            return;
        }
        let request = self.requests.entry(entry.key).or_default();
        request.amount_in_transit = request.amount_in_transit.wrapping_sub(entry.balance_change);
        request.event = request.event.or_else(|| find_event(entry));
        let hop_index = get_hop_index(&entry.step);
        match (hop_index, request.counterparty_hop) {
            (None, _) => request.early_sequences.push(sequence),
            (Some(COUNTERPARTY_HOP), _) => request.counterparty_hop = Some((sequence, entry.account)),
            (Some(REPLY_HOP), Some((_, counterparty))) => {
                self.derived_facts
                    .push((sequence, DerivedFacts::Reply { event: request.event, counterparty }));
            }
            _ => {}
        }
        if let Some(index) = hop_index {
            request.next_hop_index = (entry.status == Status::Saved).then_some(index + 1);
        }
        if let Some(event) = request.event {
            let facts = DerivedFacts::Share { event };
            self.derived_facts.extend(request.early_sequences.drain(..).map(|sequence| (sequence, facts)));
        }
        if request.next_hop_index.is_none() && request.amount_in_transit == 0 {
            self.requests.remove(&entry.key);
        }
    }
}
