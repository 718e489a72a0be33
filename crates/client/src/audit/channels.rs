//! Finds out whether channels are stalled, and what value they hold.

use std::ops::Range;
use std::time::Instant;

use mojave_types::{SegmentCounts, ShardId};

use super::AuditError;
use super::in_flight::POLL_INTERVAL;
use super::source::AuditSource;

/// Indexed by shard and peer.
pub type SegmentCountTable = Vec<Vec<SegmentCounts>>;

#[derive(PartialEq)]
pub struct SegmentRange {
    pub sender: ShardId,
    pub recipient: ShardId,
    pub sequences: Range<u64>,
}

/// Returns the segments that are queued in `initial_counts` and not executed in `counts`. It skips each shard's
/// own element, which counts restored receipts.
pub fn list_unexecuted_ranges(
    initial_counts: &SegmentCountTable,
    counts: &SegmentCountTable,
) -> Vec<SegmentRange> {
    let shards = (0..counts.len() as u16).map(ShardId);
    let channels = shards.clone().flat_map(|sender| shards.clone().map(move |recipient| (sender, recipient)));
    let ranges = channels.filter(|(sender, recipient)| sender != recipient).map(|(sender, recipient)| {
        let start = counts[recipient.index()][sender.index()].executed_count;
        let end = initial_counts[sender.index()][recipient.index()].queued_count;
        SegmentRange { sender, recipient, sequences: start..end }
    });
    ranges.filter(|range| !range.sequences.is_empty()).collect()
}

/// Waits until every receipt that is now on a channel has reached the shard that executes or parks it. Returns false at
/// the timeout, or if the shards report no counts.
pub fn wait_for_delivery<S: AuditSource>(source: &S) -> Result<bool, AuditError> {
    // The former owner of a bucket forwards a receipt without an entry, so the wait is repeated for each possible owner.
    for _ in source.get_network().shards() {
        let Some(initial_counts) = source.read_segment_counts(None)? else { return Ok(false) };
        let started_at = Instant::now();
        let is_delivered = |counts| list_unexecuted_ranges(&initial_counts, &counts).is_empty();
        while !source.read_segment_counts(None)?.is_some_and(is_delivered) {
            if started_at.elapsed() >= S::ARRIVAL_TIMEOUT {
                return Ok(false);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(true)
}

/// Returns whether f+1 validators of some shard report segments that their destination has not acknowledged.
pub fn has_channel_backlog(source: &impl AuditSource) -> bool {
    let (network, validators) = (source.get_network(), source.list_backlogged_validators());
    let count_validators = |shard| validators.iter().filter(|validator| validator.shard == shard).count();
    network.shards().any(|shard| count_validators(shard) >= network.committee_size.weak_quorum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_receipts_are_no_unexecuted_segments() {
        let counts = vec![vec![SegmentCounts { queued_count: 25_000, executed_count: 0 }]];
        assert!(list_unexecuted_ranges(&counts, &counts).is_empty());
    }
}
