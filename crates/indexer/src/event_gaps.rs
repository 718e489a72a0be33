//! Decides whether the gaps of an index may hide entries about the tickets of an event.
//!
//! It uses only the causal order of entries. Ledger times do not order the blocks of two shards, whose clocks may differ.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use mojave_types::{Epoch, EventId, Height, Operation, ReceiptBody, ShardId, Status, Step};

use crate::books::find_issue;
use crate::database::Connection;
use crate::entries::IndexedEntry;
use crate::gap_order::is_after_gaps;
use crate::holdings::find_new_state;
use crate::key_search::KeySearch;
use crate::postings::PostingKey;
use crate::progress::Progress;
use crate::sequencer::get_hop;
use crate::{Gap, IndexError};

const PAGE_SIZE: usize = 1000;

/// Where the indexed entries show the seats of one event.
#[derive(Default)]
struct SeatLocations {
    issued_count: u64,
    /// The first issue on each shard.
    first_issues: BTreeMap<ShardId, IndexedEntry>,
    /// The first block of each shard in which seats were issued or arrived.
    first_heights: BTreeMap<ShardId, Height>,
    /// Whether a ticket has left for another holder, and its arrival is not indexed.
    lacks_arrival: bool,
    /// Whether a ticket's arrival precedes its departure, because the indexer took the departure for a skipped one.
    has_reordered_hops: bool,
}

impl SeatLocations {
    fn read(connection: &mut Connection, progress: &Progress, event: EventId) -> Result<Self, IndexError> {
        let mut search = KeySearch { connection, progress, key: PostingKey::for_event(event) };
        let (mut locations, mut start) = (Self::default(), 0);
        let (mut departures, mut arrivals) = (HashSet::default(), HashSet::default());
        let mut last_hop_indexes = HashMap::default();
        loop {
            let (entries, end) = search.read_oldest(start, PAGE_SIZE)?;
            if entries.is_empty() {
                return Ok(Self { lacks_arrival: !departures.is_subset(&arrivals), ..locations });
            }
            start = end;
            for indexed @ IndexedEntry { shard, height, entry, .. } in &entries {
                if let Some((key, index)) = find_new_state(entry).and(get_hop(entry)) {
                    locations.has_reordered_hops |= last_hop_indexes.insert(key, index) > Some(index);
                }
                match (&entry.step, entry.status) {
                    (
                        Step::Request { operation: Operation::IssueTickets { range, .. }, .. },
                        Status::Settled,
                    ) => {
                        locations.issued_count += u64::from(range.seat_count);
                        locations.first_issues.entry(*shard).or_insert_with(|| indexed.clone());
                        locations.first_heights.entry(*shard).or_insert(*height);
                    }
                    (Step::Receipt(body), _) if body.get_seats().is_some() => {
                        arrivals.insert(entry.key);
                        locations.first_heights.entry(*shard).or_insert(*height);
                    }
                    // Any other departure is for the issuer or for the previous holder.
                    (Step::Request { operation: Operation::TransferTicket { .. }, .. }, Status::Saved) => {
                        departures.insert(entry.key);
                    }
                    (Step::Receipt(ReceiptBody::Order { .. }), _) if !entry.seats.is_empty() => {
                        departures.insert(entry.key);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Returns whether the first seat reached the shard of `gap` after it. A move carries seats without an entry, so this
    /// is known only in epoch 0.
    fn is_first_arrival_after(&self, gap: &Gap, progress: &Progress) -> bool {
        !self.lacks_arrival
            && progress.cut.shards[gap.shard.index()].epoch == Epoch(0)
            && self.first_heights.get(&gap.shard).is_none_or(|height| *height > gap.last_height)
    }
}

/// `seat_count` is the number of seats that the ledger has for `event`. The events of genesis have no issue.
pub(crate) fn has_complete_history(
    connection: &mut Connection,
    progress: &Progress,
    event: EventId,
    seat_count: u64,
) -> Result<bool, IndexError> {
    if progress.cut.gaps.is_empty() {
        return Ok(true);
    }
    let locations = SeatLocations::read(connection, progress, event)?;
    if locations.issued_count != seat_count || locations.has_reordered_hops {
        return Ok(false);
    }
    let gaps: Vec<_> = progress
        .cut
        .gaps
        .iter()
        .filter(|gap| !locations.is_first_arrival_after(gap, progress))
        .copied()
        .collect();
    for issue in locations.first_issues.values() {
        if !is_after_gaps(connection, progress, issue, &gaps)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the number of seats in the indexed issues of `event`, or 0 if a gap may have changed one of their holdings.
/// Unlike [`has_complete_history`], it does not read all entries of the event, so it can run for each page.
pub(crate) fn count_tracked_seats(
    connection: &mut Connection,
    progress: &Progress,
    event: EventId,
) -> Result<u64, IndexError> {
    let (cut, key) = (&progress.cut, PostingKey::for_unmatched_arrival(event));
    if !progress.postings.find_sequences(connection, key, cut.entry_count, 1)?.is_empty() {
        return Ok(0);
    }
    let mut search = KeySearch { connection, progress, key: PostingKey::for_issue(event) };
    let issues = search.read_selected(0..cut.entry_count, usize::MAX, |_| true)?;
    let seat_count =
        issues.iter().filter_map(|issue| find_issue(&issue.entry)).map(|(_, count)| u64::from(count)).sum();
    // `issues` is newest first, so each shard keeps its first one.
    for issue in BTreeMap::from_iter(issues.iter().map(|issue| (issue.shard, issue))).into_values() {
        if !is_after_gaps(connection, progress, issue, &cut.gaps)? {
            return Ok(0);
        }
    }
    Ok(seat_count)
}
