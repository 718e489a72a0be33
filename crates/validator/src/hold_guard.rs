//! Keeps items from meeting a hold that has ended during a long stop, by a wall clock that nobody has confirmed.
//!
//! Reads omit such a hold, but it still exists at the time that blocks get. So only payments that it cannot affect are ordered.

use std::ops::Range;

use mojave_execution::{ChannelMessage, Executor, parse_segment};
use mojave_types::storage::allow_blocking_reads;
use mojave_types::{Answer, Bundle, Item, Operation, Query, Receipt, ReceiptBody, Request, VerifiedItems};

use crate::cost::{Cost, estimate_message};

/// The items that were undecided at a stop have times within this after that of the last block.
const STOP_TIME_MARGIN_MS: u64 = 10_000;

fn is_payment(operation: &Operation) -> bool {
    matches!(operation, Operation::Transfer { .. } | Operation::Payout { .. })
}

/// Returns whether no message of `segment` reads a hold or moves a bucket.
fn is_independent_of_holds(segment: impl AsRef<[u8]>) -> bool {
    parse_segment(segment.as_ref()).1.all(|message| match message {
        ChannelMessage::Receipt(Receipt { body, .. }) | ChannelMessage::FirstReceipt { body, .. } => {
            matches!(
                body,
                ReceiptBody::Open { .. }
                    | ReceiptBody::Credit { .. }
                    | ReceiptBody::Ticket { .. }
                    | ReceiptBody::Delivery { .. }
                    | ReceiptBody::Refund { .. }
                    | ReceiptBody::Return { .. }
                    | ReceiptBody::ReturnTicket { .. }
                    | ReceiptBody::Royalty { .. }
                    | ReceiptBody::Fee { .. }
                    | ReceiptBody::Captured { .. }
            )
        }
        other => matches!(
            other,
            ChannelMessage::Load(_)
                | ChannelMessage::UpcomingSale(_)
                | ChannelMessage::SupportedVersions(_)
                | ChannelMessage::Outcome { .. }
        ),
    })
}

/// Cuts `bundle` before its first segment that depends on a hold, unless none would remain.
pub(crate) fn retain_independent_prefix(bundle: &mut Bundle) {
    let run = &mut bundle.run;
    let count = run.segments.iter().take_while(|segment| is_independent_of_holds(segment)).count();
    if count > 0 {
        run.retain_segments(run.first_sequence..run.first_sequence.saturating_add(count as u64));
    }
}

/// Returns whether `bundle` may be ordered while the guard is active. The segments that wait behind a gap would execute
/// with it, and reading them is added to `read_cost`.
pub(crate) fn can_order_bundle(bundle: &Bundle, executor: &Executor, read_cost: &mut Cost) -> bool {
    let mut early_segments = (executor.iter_early_segments(bundle.source()))
        .inspect(|segment| *read_cost += estimate_message(segment));
    bundle.run.segments.iter().all(is_independent_of_holds)
        && allow_blocking_reads(|| early_segments.all(is_independent_of_holds))
}

/// Returns whether `request` may be ordered while reads omit the holds that end by `hold_time_ms`. It may read the disk.
pub(crate) fn can_order_request(request: &Request, hold_time_ms: u64, executor: &mut Executor) -> bool {
    let read_reserves = || executor.read(executor.get_height(), &Query::Reserves(request.key.account));
    is_payment(&request.operation)
        && matches!(
            allow_blocking_reads(read_reserves),
            Some(Answer::Reserves(reserves)) if reserves.holds.iter().all(|hold| hold.until_ms > hold_time_ms)
        )
}

/// It ends when an item from after the stop executes that it would have refused. The shard then serves holds at ledger time, as
/// it does if its clocks are fast and it had no hold at the start.
#[derive(Default)]
pub(crate) struct HoldGuard {
    /// The latest time that both such an item and its block have reached.
    item_time_ms: u64,
}

impl HoldGuard {
    fn has_ended(&self, downtime_ms: &Range<u64>) -> bool {
        self.item_time_ms > downtime_ms.start.saturating_add(STOP_TIME_MARGIN_MS)
    }

    /// Takes the items of an executed commit. `downtime_ms` is the result of `Consensus::find_downtime`.
    pub fn observe_commit(
        &mut self,
        batches: &[VerifiedItems],
        commit_time_ms: u64,
        downtime_ms: Option<Range<u64>>,
    ) {
        if downtime_ms.is_none_or(|downtime_ms| self.has_ended(&downtime_ms)) {
            return;
        }
        for item in batches.iter().flat_map(|items| items.iter()) {
            let time_ms = match item.item() {
                Item::Request(signed) if !is_payment(&signed.request.operation) => {
                    signed.request.key.id.timestamp_ms()
                }
                Item::Bundle(bundle) if !bundle.run.segments.iter().all(is_independent_of_holds) => {
                    bundle.certificate.header.ledger_time_ms
                }
                _ => 0,
            };
            self.item_time_ms = self.item_time_ms.max(time_ms.min(commit_time_ms));
        }
    }

    /// Returns whether it has not ended, and a hold ends within `downtime_ms`.
    pub fn is_active(&self, downtime_ms: &Range<u64>, executor: &Executor) -> bool {
        // Only the first call after a start or after the arrival of a bucket reads the disk.
        !self.has_ended(downtime_ms) && allow_blocking_reads(|| executor.has_hold_end_by(downtime_ms.end))
    }
}

#[cfg(test)]
mod tests {
    use mojave_types::{UnverifiedItems, VerifierQuorum};

    use super::*;
    use crate::test_support::{START, create_config, sign_transfer};

    #[test]
    fn only_a_refusable_request_from_after_the_stop_ends_the_guard() {
        let (config, id_time_ms) = (create_config(), START / 1000);
        let size = config.network.committee_size;
        let payment = sign_transfer(&config, 1);
        let mut cancellation = payment.clone();
        cancellation.request.operation = Operation::CancelEvent { event_number: 1 };
        let (earlier_ms, later_ms) = (id_time_ms - 30_000, id_time_ms + 30_000);
        for (request, stop_time_ms, commit_time_ms, has_ended) in [
            (Some(&cancellation), earlier_ms, id_time_ms, true),
            (Some(&cancellation), id_time_ms, later_ms, false),
            (Some(&cancellation), earlier_ms, earlier_ms, false),
            (Some(&payment), earlier_ms, id_time_ms, false),
            // Restored receipts execute without an item.
            (None, earlier_ms, id_time_ms, false),
        ] {
            let items = UnverifiedItems::new(request.cloned().map(Item::Request).into_iter().collect())
                .accept(VerifierQuorum::new(size.members(), size).unwrap());
            let (mut guard, downtime_ms) = (HoldGuard::default(), stop_time_ms..u64::MAX);
            guard.observe_commit(&[items], commit_time_ms, Some(downtime_ms.clone()));
            assert_eq!(guard.has_ended(&downtime_ms), has_ended, "{request:?} at {commit_time_ms}");
        }
    }
}
