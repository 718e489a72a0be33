//! What each request has taken from and given to accounts, from the certified blocks around a cut.

use foldhash::HashMap;
use mojave_types::{AccountId, BlockHeader, Entry, Height, Operation, ReceiptBody, RequestKey, Step, Value};

use super::{AuditError, InFlightRequest};
use crate::{Client, ClientError};

/// The most by which the ledger times of two shards are assumed to differ. A larger difference only makes the
/// audit read more blocks.
const MAX_LEDGER_TIME_SKEW_MS: u64 = 1000;

#[derive(Default)]
struct Flow {
    /// The ledger time and the counterparty of the request's own entry, if that was read.
    origin: Option<(u64, Option<AccountId>)>,
    /// The money that the hops inside the cut took from accounts, net. It wraps around.
    money: u64,
    /// The last hop inside the cut, and the tickets that it sent on.
    last_hop: Option<(u8, u64)>,
    first_hop_after_cut: Option<u8>,
}

#[derive(Default)]
pub struct Flows {
    requests: HashMap<RequestKey, Flow>,
    /// Every block from this ledger time up to the cut was read.
    complete_from_ms: u64,
    pub block_count: u64,
    pub has_earlier_blocks: bool,
}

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
                | Operation::ReleaseEscrow { .. },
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
        Step::Receipt(ReceiptBody::RefundClaim { .. }) => (1, (entry.balance_change == 0).into()),
        // These branch off the route, so they leave the order's tickets in flight.
        Step::Receipt(ReceiptBody::Royalty { .. } | ReceiptBody::Fee { .. }) => (1, 0),
        Step::Receipt(ReceiptBody::Cancellation { .. }) => (1, 0),
        Step::Receipt(
            ReceiptBody::Delivery { .. }
            | ReceiptBody::Refund { .. }
            | ReceiptBody::Return { .. }
            | ReceiptBody::ReturnTicket { .. }
            | ReceiptBody::Captured { .. }
            | ReceiptBody::Recalled { .. }
            | ReceiptBody::RecallReturn { .. },
        ) => (2, 0),
    })
}

impl Flow {
    fn merge(&mut self, other: Self) {
        self.origin = self.origin.or(other.origin);
        self.money = self.money.wrapping_add(other.money);
        self.last_hop = self.last_hop.max(other.last_hop);
        self.first_hop_after_cut =
            self.first_hop_after_cut.into_iter().chain(other.first_hop_after_cut).min();
    }
}

impl Flows {
    /// Reads at most `block_count` blocks up to `cut`, and the blocks after it up to `last_height`.
    pub fn read(
        client: &Client,
        cut: &BlockHeader,
        block_count: u64,
        last_height: Height,
    ) -> Result<Self, AuditError> {
        let mut height = cut.height.saturating_sub(block_count) + 1;
        let mut flows = Self { has_earlier_blocks: height > Height(1), ..Self::default() };
        let mut parent = (height == Height(1)).then_some(client.network().id);
        while height <= last_height {
            let blocks = match client.get_blocks(cut.shard, height).wait() {
                Err(ClientError::BlocksUnavailable { next_height: Some(next_height), .. })
                    if flows.block_count == 0 && next_height <= cut.height =>
                {
                    (height, parent, flows.has_earlier_blocks) = (next_height, None, false);
                    continue;
                }
                blocks => blocks?,
            };
            for block in blocks.iter().take_while(|block| block.certificate.header.height <= last_height) {
                let header = &block.certificate.header;
                if parent.is_some_and(|parent| parent != header.parent)
                    || (height == cut.height && header != cut)
                {
                    return Err(AuditError::Conflict { shard: cut.shard, height });
                }
                if parent.replace(header.compute_hash()).is_none() {
                    flows.complete_from_ms = header.ledger_time_ms.saturating_add(MAX_LEDGER_TIME_SKEW_MS);
                }
                for entry in &block.entries {
                    flows.add_entry(entry, header.ledger_time_ms, height <= cut.height);
                }
                flows.block_count += 1;
                height += 1;
            }
        }
        Ok(flows)
    }

    fn add_entry(&mut self, entry: &Entry, ledger_time_ms: u64, is_inside_cut: bool) {
        let Some((hop, ticket_count)) = classify_hop(entry) else { return };
        let flow = if is_inside_cut {
            let origin = match &entry.step {
                Step::Request { operation, .. } => Some((ledger_time_ms, operation.get_counterparty())),
                _ => None,
            };
            let money = entry.balance_change.wrapping_neg().cast_unsigned();
            Flow { origin, money, last_hop: Some((hop, ticket_count)), first_hop_after_cut: None }
        } else {
            Flow { first_hop_after_cut: Some(hop), ..Flow::default() }
        };
        self.requests.entry(entry.key).or_default().merge(flow);
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (key, flow) in other.requests {
            self.requests.entry(key).or_default().merge(flow);
        }
        self.complete_from_ms = self.complete_from_ms.max(other.complete_from_ms);
        self.block_count += other.block_count;
        self.has_earlier_blocks |= other.has_earlier_blocks;
        self
    }

    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    /// Returns whether no hop inside the cut follows a hop outside it.
    pub fn is_consistent(&self) -> bool {
        let hops = self.requests.values().filter_map(|flow| flow.last_hop.zip(flow.first_hop_after_cut));
        hops.into_iter().all(|((inside, _), outside)| inside <= outside)
    }

    /// Returns the requests with value in flight, among those whose hops up to the cut were all read.
    pub fn list_in_flight(&self) -> Vec<InFlightRequest> {
        let to_request = |(key, flow): (&RequestKey, &Flow)| {
            let (started_at_ms, counterparty) =
                flow.origin.filter(|(time_ms, _)| *time_ms >= self.complete_from_ms)?;
            let value = Value { money: flow.money, tickets: flow.last_hop?.1 };
            (value != Value::default()).then_some(InFlightRequest {
                key: *key,
                counterparty,
                started_at_ms,
                value,
            })
        };
        let mut requests: Vec<_> = self.requests.iter().filter_map(to_request).collect();
        requests.sort_by_key(|request| (request.started_at_ms, request.key));
        requests
    }
}
