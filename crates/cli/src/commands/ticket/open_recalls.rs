//! Follows the recalls of an event that have left the issuer and have not returned.
//!
//! Each carries its refund, so a second one for the same ticket would take the money of other refunds until it returns.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use mojave_indexer::{Cursor, FeedFilter, Gap, IndexReader, IndexedEntry};
use mojave_types::{EventId, MAX_PAGE_SIZE, Operation, ReceiptBody, RequestKey, Status, Step};

#[derive(Default)]
pub struct OpenRecalls {
    cursor: Option<Cursor>,
    seats: BTreeMap<RequestKey, u32>,
}

impl OpenRecalls {
    /// Reads the new entries of `event`, and returns the seats that have a recall in transit.
    pub fn read_seats(&mut self, index: &IndexReader, event: EventId) -> Result<BTreeSet<u32>> {
        let gaps = index.get_status()?.gaps;
        loop {
            let page =
                index.list_filtered_changes(FeedFilter::Event(event), self.cursor, MAX_PAGE_SIZE.into())?;
            self.cursor = page.next_cursor;
            if page.entries.is_empty() {
                return Ok(self.seats.values().copied().collect());
            }
            for IndexedEntry { shard, height, entry, .. } in page.entries {
                // Such a gap may have the recall's last hop.
                let is_later = |gap: &Gap| gap.shard == shard && gap.first_height > height;
                match entry.step {
                    Step::Request { operation: Operation::RecallTicket { ticket, .. }, .. }
                        if entry.status == Status::Saved && !gaps.iter().any(is_later) =>
                    {
                        self.seats.insert(entry.key, ticket.seat);
                    }
                    Step::Receipt(ReceiptBody::Recalled { .. } | ReceiptBody::RecallReturn { .. }) => {
                        self.seats.remove(&entry.key);
                    }
                    _ => {}
                }
            }
        }
    }
}
