//! Attributes the value that is in flight at a cut to requests.
//!
//! The blocks after the cut show each receipt as it arrives, which needs no clock and no old block. Only what a stalled
//! channel holds back is searched for in the blocks before the cut.

use std::time::{Duration, Instant};

use mojave_types::{Height, MoveId, RequestKey, ShardId, Value};

use super::AuditError;
use super::channels::{
    SegmentCountTable, SegmentRange, has_channel_backlog, list_unexecuted_ranges, wait_for_delivery,
};
use super::flows::UnmatchedValue;
use super::handoffs::{has_later_activation, sum_departures, sum_handoffs};
use super::report::AuditReport;
use super::source::AuditSource;
use super::window::BlockWindow;
use crate::ClientError;

/// The blocks per shard before the cut that are always read. Each further read takes twice as many.
const FIRST_BLOCK_COUNT: u64 = 64;
const MAX_REQUEST_COUNT: usize = 1_000_000;
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Unmatched value that was sent within this time of the window's start may have arrived before the window, since ledger
/// times differ between shards. It decides when to read more blocks and which requests to list, but causes no discrepancy.
const WINDOW_MARGIN_MS: u64 = 60_000;

fn subtract_value(total: Value, part: Value) -> Option<Value> {
    Some(Value {
        money: total.money.checked_sub(part.money)?,
        tickets: total.tickets.checked_sub(part.tickets)?,
    })
}

/// Returns the length of the shortest prefix of `unmatched` that adds up to `remainder`.
fn find_matching_prefix(unmatched: &[UnmatchedValue], mut remainder: Value) -> Option<usize> {
    let mut optional_ticket_count = 0;
    for (index, item) in unmatched.iter().enumerate() {
        remainder = subtract_value(remainder, item.value)?;
        optional_ticket_count += u64::from(item.may_include_ticket);
        if remainder.money == 0 && remainder.tickets <= optional_ticket_count {
            return Some(index + 1);
        }
    }
    None
}

/// Returns how many of `unmatched` were sent at least `WINDOW_MARGIN_MS` after `start_time_ms`.
fn count_recent_values(unmatched: &[UnmatchedValue], start_time_ms: u64) -> usize {
    unmatched.partition_point(|item| item.started_at_ms >= start_time_ms.saturating_add(WINDOW_MARGIN_MS))
}

/// Returns the value that the blocks of `window` show as sent inside `cut` and not received inside `end`.
fn sum_outstanding_value(
    window: &BlockWindow<'_, impl AuditSource>,
    cut: &[Height],
    end: &[Height],
) -> Value {
    let mut unmatched = window.flows.list_unmatched(cut, end);
    if let Some(start_time_ms) = window.find_start_time_ms() {
        unmatched.truncate(count_recent_values(&unmatched, start_time_ms));
    }
    unmatched.iter().map(|item| item.value).fold(Value::default(), Value::wrapping_add)
}

struct StalledValue {
    requests: Vec<(RequestKey, Value)>,
    /// The value of the handoffs that were asked for, if the blocks determine it.
    moving: Option<Value>,
}

/// Returns the requests and the handoffs of `move_ids` that hold `total`, as far as the blocks before `cut` show them.
fn find_stalled_value(
    window: &mut BlockWindow<'_, impl AuditSource>,
    (cut, end): (&[Height], &[Height]),
    move_ids: &[MoveId],
    total: Value,
) -> Result<StalledValue, AuditError> {
    let mut block_count = FIRST_BLOCK_COUNT;
    let (mut moving, mut remainder);
    let stalled = loop {
        moving = sum_departures(&window.handoffs, cut, window.find_start_epoch(), move_ids);
        remainder = total.wrapping_sub(moving.unwrap_or_default());
        if remainder == Value::default() {
            break Vec::new();
        }
        let mut unmatched = window.flows.list_unmatched(cut, end);
        let Some(start_time_ms) = window.find_start_time_ms() else { break unmatched };
        let recent_count = count_recent_values(&unmatched, start_time_ms);
        let prefix_length = find_matching_prefix(&unmatched[..recent_count], remainder);
        let is_last_read = !window.has_earlier_blocks() || window.flows.count_requests() > MAX_REQUEST_COUNT;
        if is_last_read || prefix_length.is_some() {
            unmatched.truncate(prefix_length.unwrap_or(recent_count));
            // With a clock skew above `WINDOW_MARGIN_MS`, the list can include requests that have settled.
            let rest = unmatched.iter().try_fold(remainder, |rest, item| subtract_value(rest, item.value));
            break if rest.is_some() { unmatched } else { Vec::new() };
        }
        block_count = block_count.saturating_mul(2);
        window.read_earlier_blocks(block_count)?;
    };
    let mut ticket_count =
        stalled.iter().map(|item| item.value.tickets).fold(remainder.tickets, u64::saturating_sub);
    let assign_ticket = |item: UnmatchedValue| {
        let tickets = ticket_count.min(item.may_include_ticket.into());
        ticket_count -= tickets;
        (item.key, item.value.wrapping_add(Value { money: 0, tickets }))
    };
    Ok(StalledValue { requests: stalled.into_iter().map(assign_ticket).collect(), moving })
}

/// The channels after `ARRIVAL_TIMEOUT`, or once the arrivals add up. What was executed by then is in the blocks of the
/// next read.
struct ChannelStatus {
    has_timed_out: bool,
    has_backlog: bool,
    is_delivered: bool,
    counts: Option<SegmentCountTable>,
}

/// Omits the ranges that can never be executed, and adds their channels to `broken_channels`.
fn sum_segment_values(
    source: &impl AuditSource,
    ranges: &[SegmentRange],
    broken_channels: &mut Vec<(ShardId, ShardId)>,
) -> Result<Value, AuditError> {
    ranges.iter().try_fold(Value::default(), |sum, range| {
        if let Some(value) = source.read_segment_value(range)? {
            return Ok(sum.wrapping_add(value));
        }
        // Only a certified acknowledgement deletes a segment, so a later read must show its execution.
        let counts = source.read_segment_counts(None)?.ok_or(AuditError::NoConsistentCut)?;
        if counts[range.recipient.index()][range.sender.index()].executed_count > range.sequences.start {
            return Err(AuditError::NoConsistentCut);
        }
        broken_channels.push((range.sender, range.recipient));
        Ok(sum)
    })
}

/// Fills in the requests of `report`, whose headers are those at `cut`. `switched_ids` must include each move
/// whose handoff crosses `cut`.
pub fn itemize_in_flight<S: AuditSource>(
    source: &S,
    mut window: BlockWindow<'_, S>,
    cut: &[Height],
    switched_ids: &[MoveId],
    report: &mut AuditReport,
) -> Result<(), AuditError> {
    let cut_counts = match source.read_segment_counts(Some(cut)) {
        Err(AuditError::Client(ClientError::HeightUnavailable { .. })) => None,
        counts => counts?,
    };
    let list_ranges =
        |counts: Option<SegmentCountTable>| Some(list_unexecuted_ranges(cut_counts.as_ref()?, &counts?));
    window.read_earlier_blocks(FIRST_BLOCK_COUNT)?;
    let expected = report.parked.wrapping_add(report.in_flight);
    let mut remainder = expected;
    let mut values;
    let (mut progressed_at, mut channel_status) = (Instant::now(), None);
    let mut accepts_earlier_value = false;
    // Created value lowers `expected`, so a `remainder` of zero is final only if nothing else can arrive.
    loop {
        let is_matched = remainder == Value::default();
        let has_timed_out = progressed_at.elapsed() >= S::ARRIVAL_TIMEOUT;
        // `end` comes from the previous read, so only a timeout before that one counts.
        let previous_status = channel_status.take();
        if previous_status.is_none() && (has_timed_out || (is_matched && cut_counts.is_some())) {
            let has_backlog = !is_matched && has_channel_backlog(source);
            let is_delivered = wait_for_delivery(source)?;
            let counts = source.read_segment_counts(None)?;
            channel_status = Some(ChannelStatus { has_timed_out, has_backlog, is_delivered, counts });
        }
        let end = window.list_last_heights();
        window.read_later_blocks()?;
        values = window.flows.list_arrivals(cut, &end);
        let handoffs = sum_handoffs(&window.handoffs, cut, &end);
        report.moving = handoffs.value;
        let parts = values.iter().map(|(_, value)| *value).chain([report.moving]);
        let next_remainder = parts.fold(expected, Value::wrapping_sub);
        if std::mem::replace(&mut remainder, next_remainder) != next_remainder {
            (progressed_at, channel_status) = (Instant::now(), None);
        } else if let Some(ChannelStatus { has_timed_out, has_backlog, is_delivered, counts }) =
            previous_status
        {
            // Before protocol 4 there are no `counts`, so any backlog may be older than the cut.
            let has_counts = counts.is_some();
            let may_be_stalled = if has_counts { !is_delivered } else { has_backlog };
            // Equal ranges before and after the read of `end` are those at `end`.
            let ranges = list_ranges(counts);
            if ranges.is_some() && ranges != list_ranges(source.read_segment_counts(None)?) {
                continue;
            }
            let headers = [window.list_headers(cut)?, window.list_headers(&end)?];
            let parked = headers[1]
                .iter()
                .map(|header| header.totals.parked)
                .fold(Value::default(), Value::wrapping_add);
            if is_matched {
                if parked != Value::default() && !has_timed_out {
                    continue;
                } else if parked != Value::default()
                    && !has_later_activation(&window.handoffs, cut, switched_ids)
                {
                    // A parked receipt may be from inside the cut. The next cut counts it in `expected`.
                    return Err(AuditError::NoConsistentCut);
                } else if let Some(ranges) = ranges {
                    let stored = sum_segment_values(source, &ranges, &mut report.broken_channels)?;
                    report.missing = remainder.wrapping_sub(stored);
                } else if !is_delivered {
                    let outstanding = sum_outstanding_value(&window, cut, &end);
                    if outstanding != Value::default() && has_channel_backlog(source) {
                        report.unverified = outstanding;
                        report.unverified_reason =
                            Some("the totals at the cut do not count them as in flight");
                    }
                }
                break;
            }
            let stalled_ids: Vec<_> =
                switched_ids.iter().copied().filter(|id| !handoffs.resolved_ids.contains(id)).collect();
            let has_stalled_move = !stalled_ids.is_empty();
            if has_stalled_move && !has_backlog {
                return Err(AuditError::NoConsistentCut);
            }
            let has_activation = has_later_activation(&window.handoffs, cut, &stalled_ids);
            // Otherwise a receipt or a bucket can have left `ranges` without reducing `remainder`.
            let is_comparable = headers.iter().flatten().all(|header| header.epoch == report.epoch)
                && parked == report.parked
                && !has_activation;
            // Only receipts that still wait for their handoff are certain to be in `remainder`.
            let is_still_parked = stalled_ids.len() == switched_ids.len()
                && !has_activation
                && subtract_value(parked, report.parked).is_some();
            let stored = ranges
                .map(|ranges| sum_segment_values(source, &ranges, &mut report.broken_channels))
                .transpose()?;
            let difference = stored.map(|stored| remainder.wrapping_sub(report.parked).wrapping_sub(stored));
            // Value that has left `ranges` only increases the difference, so it cannot hide a loss.
            let is_exact = difference == Some(Value::default())
                && (is_still_parked || report.parked == Value::default());
            if let Some(difference) = difference.filter(|_| is_comparable || is_exact) {
                report.missing = difference;
            } else if is_delivered && parked == Value::default() && !has_stalled_move {
                // Any backlog is newer than the cut.
                report.missing = remainder;
            } else if is_delivered {
                return Err(AuditError::NoConsistentCut);
            } else {
                report.unverified = remainder;
                report.unverified_reason = Some(match (has_counts, stored) {
                    (false, _) => "validators report the value on a channel only from protocol 4",
                    (true, None) => "validators no longer have the segment counts at the cut",
                    (true, Some(_)) => {
                        "a channel is stalled, and a move may have forwarded or parked receipts"
                    }
                });
            }
            if report.missing != Value::default() {
                break;
            }
            // The sources' blocks then replace the destinations' for all handoffs, since one block can have both kinds.
            let move_ids = if has_stalled_move { switched_ids } else { &[] };
            if has_stalled_move {
                remainder = remainder.wrapping_add(std::mem::take(&mut report.moving));
            }
            let stalled = find_stalled_value(&mut window, (cut, &end), move_ids, remainder)?;
            values.extend(stalled.requests);
            report.moving = report.moving.wrapping_add(stalled.moving.unwrap_or_default());
            let has_unknown_handoff = stalled.moving.is_none();
            // A bucket that has arrived is on no stalled channel, and a later cut has it inside.
            if has_unknown_handoff && has_later_activation(&window.handoffs, cut, switched_ids) {
                return Err(AuditError::NoConsistentCut);
            }
            accepts_earlier_value =
                (may_be_stalled || parked != Value::default() || report.unverified == Value::default())
                    && (has_unknown_handoff || window.find_start_time_ms().is_some());
            break;
        } else {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    report.requests = window.flows.describe_requests(values.into_iter());
    // No block is left to show value that a channel has held since before the window.
    let earlier = subtract_value(expected, report.sum_requests().wrapping_add(report.moving))
        .filter(|earlier| accepts_earlier_value && subtract_value(report.supply, *earlier).is_some());
    report.sent_before_window = earlier.unwrap_or_default();
    report.verified_block_count = window.block_count;
    report.mismatched_blocks = window.mismatched_blocks;
    Ok(())
}
