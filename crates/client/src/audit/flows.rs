//! What each request has taken from and given to accounts, from the certified blocks around a cut.
//!
//! A cut is one height per shard. Hops are ordered by their position on the route, since ledger times differ between
//! shards.

use foldhash::HashMap;
use mojave_types::{
    AccountId, BlockHeader, Entry, Height, Operation, ReceiptBody, RequestKey, ShardId, Step, Value,
};

use super::InFlightRequest;

#[derive(Clone, Copy)]
struct Hop {
    shard: ShardId,
    height: Height,
    /// The position on the route. Every hop with a lower index is a cause of this one.
    index: u8,
    balance_change: i64,
    /// The value of the receipt that the hop applied.
    received: Value,
    sent_ticket_count: u64,
    /// The entry of a refund claim with a face price of 0 is the same whether it emits `Refund` or `ReturnTicket`.
    may_return_ticket: bool,
}

#[derive(Default)]
struct Flow {
    /// The ledger time and the counterparty of the request's own entry, if that was read.
    origin: Option<(u64, Option<AccountId>)>,
    hops: Vec<Hop>,
}

/// Value that a request sent inside the cut, and that no block that was read receives.
#[derive(Clone, Copy)]
pub struct UnmatchedValue {
    pub key: RequestKey,
    pub started_at_ms: u64,
    pub value: Value,
    pub may_include_ticket: bool,
}

#[derive(Default)]
pub struct Flows(HashMap<RequestKey, Flow>);

/// Returns the position of `entry` on its route and the number of tickets that it sends on.
fn classify_hop(entry: &Entry) -> Option<(u8, u64)> {
    let is_travelling = !entry.status.is_final();
    Some(match &entry.step {
        Step::Replay => return None,
        Step::Request {
            operation: Operation::TransferTicket { .. } | Operation::RefundTicket { .. },
            ..
        } => (0, is_travelling.into()),
        Step::Request {
            operation:
                Operation::OpenAccount { .. }
                | Operation::Transfer { .. }
                | Operation::Payout { .. }
                | Operation::IssueTickets { .. }
                | Operation::ListTicket { .. }
                | Operation::CancelListing { .. }
                | Operation::Purchase { .. }
                | Operation::RedeemTicket { .. }
                | Operation::CancelEvent { .. }
                | Operation::RotateKey { .. }
                | Operation::FreezeAccount
                | Operation::UnfreezeAccount
                | Operation::ScanTicket { .. }
                | Operation::RepriceListing { .. }
                | Operation::SetSaleRules { .. }
                | Operation::AdmitAccounts { .. }
                | Operation::UpdateSeats { .. }
                | Operation::SetRows { .. }
                | Operation::HoldSeats { .. }
                | Operation::ReleaseSeats { .. }
                | Operation::HoldFunds { .. }
                | Operation::CaptureFunds { .. }
                | Operation::RecallTicket { .. }
                | Operation::ReleaseEscrow { .. }
                | Operation::SetOrderLimits { .. },
            ..
        } => (0, 0),
        Step::Receipt(
            ReceiptBody::Open { .. }
            | ReceiptBody::Credit { .. }
            | ReceiptBody::Scan { .. }
            | ReceiptBody::SeatHold { .. }
            | ReceiptBody::SeatRelease { .. }
            | ReceiptBody::Capture { .. },
        ) => (1, 0),
        Step::Receipt(ReceiptBody::Ticket { .. }) => (1, is_travelling.into()),
        Step::Receipt(ReceiptBody::Order { .. } | ReceiptBody::Recall { .. }) => {
            (1, entry.seats.len() as u64)
        }
        Step::Receipt(ReceiptBody::RefundClaim { seat, .. }) => {
            (1, (entry.balance_change == 0 && seat.terms.face_price > 0).into())
        }
        // An order emits these together with its delivery, so the three arrive in any order.
        Step::Receipt(ReceiptBody::Royalty { .. } | ReceiptBody::Fee { .. }) => (2, 0),
        Step::Receipt(ReceiptBody::Cancellation { .. }) => (1, 0),
        Step::Receipt(
            ReceiptBody::Delivery { .. }
            | ReceiptBody::Refund { .. }
            | ReceiptBody::Return { .. }
            | ReceiptBody::ReturnTicket { .. }
            | ReceiptBody::Captured { .. }
            | ReceiptBody::SeatGrant { .. }
            | ReceiptBody::Recalled { .. }
            | ReceiptBody::RecallReturn { .. },
        ) => (2, 0),
    })
}

fn is_free_refund_claim(entry: &Entry) -> bool {
    matches!(&entry.step, Step::Receipt(ReceiptBody::RefundClaim { seat, .. }) if seat.terms.face_price == 0)
}

/// Returns what `entry` adds to the value that its shard holds, apart from issued tickets, if the entry shows that.
pub fn compute_held_change(entry: &Entry) -> Option<Value> {
    let sent_count = classify_hop(entry).map_or(0, |(_, ticket_count)| ticket_count);
    let received_count = if let Step::Receipt(body) = &entry.step { body.get_value().tickets } else { 0 };
    let (money, tickets) = (entry.balance_change.cast_unsigned(), received_count.wrapping_sub(sent_count));
    (!is_free_refund_claim(entry)).then_some(Value { money, tickets })
}

impl Hop {
    fn is_inside(&self, cut: &[Height]) -> bool {
        self.height <= cut[self.shard.index()]
    }
}

impl Flow {
    /// Returns the value of the receipts that were emitted inside `cut`, and applied after it and inside `end`.
    fn sum_arrivals(&self, cut: &[Height], end: &[Height]) -> Value {
        let later_hops = || self.hops.iter().filter(|hop| !hop.is_inside(cut));
        let first_index = later_hops().map(|hop| hop.index).min();
        let arrivals = later_hops().filter(|hop| Some(hop.index) == first_index && hop.is_inside(end));
        arrivals.map(|hop| hop.received).fold(Value::default(), Value::wrapping_add)
    }

    fn find_unmatched(&self, key: RequestKey, cut: &[Height], end: &[Height]) -> Option<UnmatchedValue> {
        let (started_at_ms, _) = self.origin?;
        let (mut sent, mut may_include_ticket) = (Value::default(), false);
        for hop in self.hops.iter().filter(|hop| hop.is_inside(cut)) {
            let tickets = hop.sent_ticket_count.wrapping_sub(hop.received.tickets);
            sent = sent
                .wrapping_add(Value { money: hop.balance_change.wrapping_neg().cast_unsigned(), tickets });
            may_include_ticket |= hop.may_return_ticket;
        }
        may_include_ticket &= !self.hops.iter().any(|hop| hop.index == 2 && hop.is_inside(end));
        let mut value = sent.wrapping_sub(self.sum_arrivals(cut, end));
        // A `ReturnTicket` after a claim with a face price of 0 receives a ticket that `sent` does not count.
        value.tickets = value.tickets.cast_signed().max(0).cast_unsigned();
        // A negative amount means that a hop which debits an account precedes the blocks that were read.
        let is_open = value.money.cast_signed() >= 0 && (value != Value::default() || may_include_ticket);
        is_open.then_some(UnmatchedValue { key, started_at_ms, value, may_include_ticket })
    }
}

impl Flows {
    pub fn add_entry(&mut self, header: &BlockHeader, entry: &Entry) {
        let Some((index, sent_ticket_count)) = classify_hop(entry) else { return };
        let flow = self.0.entry(entry.key).or_default();
        let mut received = Value::default();
        match &entry.step {
            Step::Request { operation, .. } => {
                flow.origin = Some((header.ledger_time_ms, operation.get_counterparty()))
            }
            Step::Receipt(body) => received = body.get_value(),
            Step::Replay => {}
        }
        flow.hops.push(Hop {
            shard: header.shard,
            height: header.height,
            index,
            balance_change: entry.balance_change,
            received,
            sent_ticket_count,
            may_return_ticket: is_free_refund_claim(entry),
        });
    }

    pub fn merge(&mut self, other: Self) {
        for (key, other) in other.0 {
            let flow = self.0.entry(key).or_default();
            flow.origin = flow.origin.or(other.origin);
            flow.hops.extend(other.hops);
        }
    }

    pub fn count_requests(&self) -> usize {
        self.0.len()
    }

    /// Raises `cut` until it holds the causes of all its hops. The blocks with those causes must have been added.
    pub fn close_cut(&self, cut: &mut [Height]) {
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for Flow { hops, .. } in self.0.values() {
                let last_index = hops.iter().filter(|hop| hop.is_inside(cut)).map(|hop| hop.index).max();
                for cause in hops.iter().filter(|hop| Some(hop.index) < last_index) {
                    if !cause.is_inside(cut) {
                        (cut[cause.shard.index()], has_changed) = (cause.height, true);
                    }
                }
            }
        }
    }

    /// Returns the value per request that is in flight at `cut` and arrives inside `end`. The blocks with the causes of
    /// all hops inside `end` must have been added.
    pub fn list_arrivals(&self, cut: &[Height], end: &[Height]) -> Vec<(RequestKey, Value)> {
        let arrivals = self.0.iter().map(|(key, flow)| (*key, flow.sum_arrivals(cut, end)));
        arrivals.filter(|(_, value)| *value != Value::default()).collect()
    }

    /// Returns the value that has not arrived inside `end`, newest first. It includes value that had arrived before the
    /// first block that was read from its destination.
    pub fn list_unmatched(&self, cut: &[Height], end: &[Height]) -> Vec<UnmatchedValue> {
        let mut unmatched: Vec<_> =
            self.0.iter().filter_map(|(key, flow)| flow.find_unmatched(*key, cut, end)).collect();
        unmatched.sort_by_key(|item| std::cmp::Reverse((item.started_at_ms, item.key)));
        unmatched
    }

    /// Adds up `values` per request, oldest first.
    pub fn describe_requests(
        &self,
        values: impl Iterator<Item = (RequestKey, Value)>,
    ) -> Vec<InFlightRequest> {
        let mut sums = HashMap::<RequestKey, Value>::default();
        for (key, value) in values.filter(|(_, value)| *value != Value::default()) {
            let sum = sums.entry(key).or_default();
            *sum = sum.wrapping_add(value);
        }
        let describe_request = |(key, value): (RequestKey, Value)| {
            let origin = self.0.get(&key).and_then(|flow| flow.origin);
            let (started_at_ms, counterparty) = origin.unwrap_or((key.id.timestamp_ms(), None));
            InFlightRequest { key, counterparty, started_at_ms, value }
        };
        let mut requests: Vec<_> = sums.into_iter().map(describe_request).collect();
        requests.sort_by_key(|request| (request.started_at_ms, request.key));
        requests
    }
}
