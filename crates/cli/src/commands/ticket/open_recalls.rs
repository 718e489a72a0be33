//! Follows the recalls of an event that have left the issuer and have not returned.
//!
//! Each carries its refund, so a second one for the same ticket would take the money of other refunds until it returns.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::time::Duration;

use anyhow::{Result, bail};
use mojave_indexer::{Cursor, FeedFilter, Gap, IndexReader, IndexedEntry};
use mojave_types::{EventId, MAX_PAGE_SIZE, Operation, ReceiptBody, RequestKey, Status, Step};

use crate::commands::index_wait::poll_until;
use crate::logging::print_notice;
use crate::session::Session;

/// Waits for any other run for `event` in the network directory, since the index lacks the recalls that it is about to
/// send. Dropping the file releases the lock. A directory that allows no lock must not prevent a refund.
pub fn lock_event(session: &Session, event: EventId, timeout: Duration) -> Result<Option<File>> {
    let path = session.options.get_directory().join(format!("refund-{}-{}.lock", event.issuer, event.number));
    let acquire_lock = || -> Result<_> {
        // The file of another user may be read-only.
        let file = File::open(&path).or_else(|_| File::create(&path))?;
        let is_locked = poll_until(timeout, || match file.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error.into()),
        })?;
        Ok(is_locked.then_some(file))
    };
    match acquire_lock() {
        Ok(None) => {
            bail!("another run is still refunding the event after {timeout:?}; it holds {}", path.display())
        }
        Err(error) => {
            print_notice(format_args!(
                "warning: cannot lock {} against a concurrent run: {error}",
                path.display()
            ));
            Ok(None)
        }
        file => file,
    }
}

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
