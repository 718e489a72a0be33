//! The request records of one bucket. A record is a function of the entry that last wrote it, and the replay checks
//! that entry, so only its position is kept.

use hashbrown::HashMap;
use mojave_types::{Entry, ReceiptBody, Record, Refusal, RequestKey, Step};

use crate::Context;
use crate::logs::{Logs, Position};
use crate::ownership::Activity;

#[derive(Default)]
pub struct Records {
    writers: HashMap<RequestKey, Position>,
    /// In the block that activates a bucket, a receipt that directly follows its request was either applied at once,
    /// or parked just before the activation. `writers` assumes the former, and this has the records of the latter.
    writers_if_parked: HashMap<RequestKey, Position>,
}

fn is_one_way(step: &Step) -> bool {
    use ReceiptBody::*;
    let Step::Receipt(body) = step else { return false };
    match body {
        Open { .. } | Credit { .. } | Ticket { .. } => true,
        Order { .. }
        | Delivery { .. }
        | RefundClaim { .. }
        | Refund { .. }
        | Return { .. }
        | ReturnTicket { .. }
        | Royalty { .. }
        | Fee { .. }
        | Cancellation { .. } => false,
    }
}

/// Returns whether `receipt`, which directly follows its request in `position`'s block, may have been parked.
fn may_be_parked(context: &Context, position: Position, receipt: &Entry) -> bool {
    let bucket = receipt.account.bucket();
    bucket != receipt.key.account.bucket()
        && context.ownership.get_activity(context.logs, bucket, position.block) == Activity::Activating
}

fn build_record(logs: &Logs, position: Position) -> Record {
    let entry = logs.get_entry(position);
    let next_hop = match &entry.step {
        _ if entry.status.is_final() => None,
        Step::Request { operation, .. } => operation.get_counterparty().or(Some(entry.key.account)),
        Step::Receipt(_) | Step::Replay => Some(entry.key.account),
    };
    let height = logs.get_header(position.block).height;
    Record { digest: entry.digest, status: entry.status, height, next_hop, seats: entry.seats }
}

impl Records {
    /// Writes the record that `entry` writes in this bucket, if any.
    pub fn write(&mut self, context: &Context, position: Position, entry: &Entry) {
        let find_neighbor = |index: Option<u32>| {
            let position = Position { index: index?, ..position };
            Some((position, context.logs.find_entry(position).filter(|neighbor| neighbor.key == entry.key)?))
        };
        match &entry.step {
            Step::Request { .. } => {
                let last_hop = find_neighbor(position.index.checked_add(1))
                    .filter(|(_, next)| is_one_way(&next.step) && next.status.is_final());
                self.writers.insert(entry.key, last_hop.as_ref().map_or(position, |(position, _)| *position));
                if last_hop.is_some_and(|(_, next)| may_be_parked(context, position, &next)) {
                    self.writers_if_parked.insert(entry.key, position);
                }
            }
            step if is_one_way(step) => {
                let previous = find_neighbor(position.index.checked_sub(1));
                if !previous.is_some_and(|(_, previous)| matches!(previous.step, Step::Request { .. })) {
                    self.writers.insert(entry.key, position);
                } else if may_be_parked(context, position, entry) {
                    self.writers_if_parked.insert(entry.key, position);
                }
            }
            Step::Receipt(_) if entry.status.is_final() => {
                self.writers.insert(entry.key, position);
            }
            Step::Receipt(_) | Step::Replay => {}
        }
    }

    /// Returns every result that a look-up of `key` may have, given the bounds of the watermark.
    pub fn list_candidates(
        &self,
        logs: &Logs,
        key: RequestKey,
        watermarks: (u64, u64),
    ) -> Vec<Result<Option<Record>, Refusal>> {
        let mut candidates = Vec::new();
        if key.id.timestamp_ms() >= watermarks.0 {
            candidates.push(Ok(self.writers.get(&key).map(|position| build_record(logs, *position))));
            candidates.extend(
                self.writers_if_parked.get(&key).map(|position| Ok(Some(build_record(logs, *position)))),
            );
        }
        if key.id.timestamp_ms() < watermarks.1 {
            candidates.push(Err(Refusal::OutcomeUnknown));
        }
        candidates
    }
}
