//! Decides whether the gaps of an index may hide entries about the tickets of an event.
//!
//! It uses only the causal order of entries. Ledger times do not order the blocks of two shards, whose clocks may differ.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use mojave_types::{Epoch, EventId, Height, Operation, ReceiptBody, ShardId, Status, Step};

use crate::database::Connection;
use crate::entries::{IndexedEntry, read_entry_range};
use crate::holdings::find_new_state;
use crate::key_search::KeySearch;
use crate::postings::PostingKey;
use crate::progress::Progress;
use crate::sequencer::get_hop;
use crate::{Gap, IndexError};

const PAGE_SIZE: u64 = 1000;
/// The most entries before an issue that are searched for requests that it follows.
const MAX_SEARCHED_ENTRY_COUNT: u64 = 1_000_000;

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
            let (entries, end) = search.read_oldest(start, PAGE_SIZE as usize)?;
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

/// Returns whether a chain of requests and their receipts leads from the end of each of `gaps` to `issue`.
fn is_after_gaps(
    connection: &mut Connection,
    issue: &IndexedEntry,
    gaps: &[&Gap],
) -> Result<bool, IndexError> {
    // The highest block of each shard that is known to precede `issue`, and the requests of the receipts up to there.
    let (mut heights, mut keys) = (BTreeMap::from([(issue.shard, issue.height)]), HashSet::default());
    let (start, mut end) = (issue.sequence.saturating_sub(MAX_SEARCHED_ENTRY_COUNT), issue.sequence);
    while !gaps.iter().all(|gap| heights.get(&gap.shard).is_some_and(|height| *height > gap.last_height)) {
        if end == start {
            return Ok(false);
        }
        let page = end.saturating_sub(PAGE_SIZE).max(start)..end;
        end = page.start;
        for IndexedEntry { shard, height, entry, .. } in read_entry_range(connection, page)?.into_iter().rev()
        {
            match entry.step {
                Step::Receipt(_) if heights.contains_key(&shard) => _ = keys.insert(entry.key),
                Step::Request { .. } if keys.remove(&entry.key) => _ = heights.entry(shard).or_insert(height),
                _ => {}
            }
        }
    }
    Ok(true)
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
    let gaps: Vec<_> =
        progress.cut.gaps.iter().filter(|gap| !locations.is_first_arrival_after(gap, progress)).collect();
    for issue in locations.first_issues.values() {
        if !is_after_gaps(connection, issue, &gaps)? {
            return Ok(false);
        }
    }
    Ok(true)
}
