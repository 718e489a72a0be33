//! The request records of one bucket. Only those that a replay or a read asks for are kept.

use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashMap;
use mojave_types::{CartReceipt, Entry, Height, ReceiptBody, Record, Refusal, RequestKey, Step};

use crate::Context;
use crate::logs::BlockIndex;
use crate::ownership::Activity;

#[derive(Default)]
pub struct Records {
    records: HashMap<RequestKey, Option<Box<Record>>>,
    /// In the block that activates a bucket, a receipt that directly follows its request was either applied at once,
    /// or parked just before the activation. `records` assumes the former, and this has the records of the latter.
    records_if_parked: HashMap<RequestKey, Record>,
}

/// How the adjacent entries of its block, which may be in other buckets, affect the record that an entry writes.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Neighbors {
    Unrelated,
    /// The entry is a request, and the next one completes it.
    LastHop(Box<Entry>),
    /// The previous entry is the request of this one.
    Request,
}

fn is_one_way(step: &Step) -> bool {
    use ReceiptBody::*;
    let Step::Receipt(body) = step else { return false };
    match body {
        Open { .. }
        | OpenControlled { .. }
        | Control { .. }
        | Credit { .. }
        | Ticket { .. }
        | Scan { .. }
        | SeatHold { .. }
        | SeatRelease { .. } => true,
        Order { .. }
        | Delivery { .. }
        | RefundClaim { .. }
        | Refund { .. }
        | Return { .. }
        | ReturnTicket { .. }
        | Royalty { .. }
        | Fee { .. }
        | SeatGrant { .. }
        | Cart(_)
        | Cancellation { .. }
        | Debit { .. }
        | Debited { .. }
        | Capture { .. }
        | Captured { .. }
        | Recall { .. }
        | Recalled { .. }
        | RecallReturn { .. } => false,
    }
}

impl Neighbors {
    /// Describes the neighbors of `entries[index]`.
    pub fn new(entries: &[Entry], index: usize) -> Self {
        let entry = &entries[index];
        let find_neighbor = |index| entries.get(index).filter(|neighbor: &&Entry| neighbor.key == entry.key);
        let is_request = |entry: &Entry| matches!(entry.step, Step::Request { .. });
        if is_request(entry) {
            let last_hop =
                find_neighbor(index + 1).filter(|next| is_one_way(&next.step) && next.status.is_final());
            last_hop.map_or(Self::Unrelated, |next| Self::LastHop(Box::new(next.clone())))
        } else if index.checked_sub(1).and_then(find_neighbor).is_some_and(is_request) {
            Self::Request
        } else {
            Self::Unrelated
        }
    }
}

/// Returns whether `receipt`, which directly follows its request in `block`, may have been parked.
fn may_be_parked(context: &Context, block: BlockIndex, receipt: &Entry) -> bool {
    let bucket = receipt.account.bucket();
    bucket != receipt.key.account.bucket()
        && context.ownership.get_activity(context.logs, bucket, block) == Activity::Activating
}

fn build_record(height: Height, entry: &Entry, has_debited_amount: bool) -> Record {
    let next_hop = match &entry.step {
        _ if entry.status.is_final() => None,
        Step::Request { operation, .. } => operation.get_counterparty().or(Some(entry.key.account)),
        Step::Receipt(_) | Step::Replay => Some(entry.key.account),
    };
    let mut seats = entry.seats.clone();
    if let Step::Receipt(ReceiptBody::Cart(CartReceipt::Rejection { leg_index, .. })) = entry.step {
        seats = vec![leg_index.into()];
    } else if let Step::Receipt(ReceiptBody::Debited { amount }) = entry.step
        && has_debited_amount
    {
        seats = vec![u32::MAX, (amount % (1 << 32)) as u32, (amount / (1 << 32)) as u32];
    }
    Record { digest: entry.digest, status: entry.status, height, next_hop, seats }
}

impl Records {
    /// Keeps the record of `key` from now on.
    pub fn track_key(&mut self, key: RequestKey) {
        self.records.entry(key).or_default();
    }

    /// Writes the record that `entry` writes in this bucket, if any.
    pub fn write(&mut self, context: &Context, block: BlockIndex, entry: &Entry, neighbors: &Neighbors) {
        let Some(record) = self.records.get_mut(&entry.key) else { return };
        let (writer, is_written_if_parked) = match (&entry.step, neighbors) {
            (Step::Request { .. }, Neighbors::LastHop(next)) => {
                (Some(&**next), may_be_parked(context, block, next))
            }
            (step, Neighbors::Request) if is_one_way(step) => (None, may_be_parked(context, block, entry)),
            (Step::Request { .. }, _) => (Some(entry), false),
            (step @ Step::Receipt(_), _) if is_one_way(step) || entry.status.is_final() => {
                (Some(entry), false)
            }
            (Step::Receipt(_) | Step::Replay, _) => (None, false),
        };
        let header = context.logs.get_header(block);
        let (height, has_debited_amount) =
            (header.height, context.system.get_protocol(header.epoch).records_debited_amounts);
        if let Some(writer) = writer {
            *record = Some(Box::new(build_record(height, writer, has_debited_amount)));
        }
        if is_written_if_parked {
            self.records_if_parked.insert(entry.key, build_record(height, entry, has_debited_amount));
        }
    }

    /// Gives a saved record the outcome in `replay`, which the counterparty has returned from its block at `height`.
    pub fn complete_record(&mut self, height: Height, replay: &Entry) {
        if let Some(Some(record)) = self.records.get_mut(&replay.key)
            && record.digest == replay.digest
            && !record.status.is_final()
            && replay.status.is_final()
        {
            **record = build_record(height, replay, false);
        }
    }

    /// Returns every result that a look-up of `key` may have, given the bounds of the watermark.
    pub fn list_candidates(
        &self,
        key: RequestKey,
        watermarks: (u64, u64),
    ) -> Vec<Result<Option<Record>, Refusal>> {
        let mut candidates = Vec::new();
        if key.id.timestamp_ms() >= watermarks.0 {
            candidates.push(Ok(self.records.get(&key).and_then(|record| record.as_deref().cloned())));
            candidates.extend(self.records_if_parked.get(&key).map(|record| Ok(Some(record.clone()))));
        }
        if key.id.timestamp_ms() < watermarks.1 {
            candidates.push(Err(Refusal::OutcomeUnknown));
        }
        candidates
    }
}
