//! Follows the recalls of an event that have left the issuer and have not returned.
//!
//! Each carries its refund, so a second one for the same ticket would take the money of other refunds until it returns.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::time::Duration;

use anyhow::{Result, bail};
use mojave_indexer::{Cursor, FeedFilter, IndexReader, IndexedEntry};
use mojave_types::{Amount, EventId, MAX_PAGE_SIZE, Operation, ReceiptBody, RequestKey, Status, Step};

use crate::commands::funds::Funds;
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

/// The money that has left the issuer for one ticket.
#[derive(Clone, Copy, Default)]
pub struct PaidAmounts {
    pub refund: Amount,
    pub premium: Amount,
}

impl PaidAmounts {
    /// Nothing more is owed for a ticket that has returned to the issuer.
    const RETURNED: Self = Self { refund: Amount::MAX, premium: Amount::MAX };
}

#[derive(Default)]
pub struct OpenRecalls {
    cursor: Option<Cursor>,
    seats: BTreeMap<RequestKey, (u32, PaidAmounts)>,
}

impl OpenRecalls {
    /// Reads the new entries of `event`, and returns the seats that have a recall in transit.
    pub fn read_seats(&mut self, index: &IndexReader, event: EventId) -> Result<BTreeSet<u32>> {
        self.read_entries(index, event, |_| true)?;
        Ok(self.seats.values().map(|(seat, _)| *seat).collect())
    }

    /// Returns the seats whose refunds `funds` has paid, apart from those that had returned at the last
    /// [`Self::read_seats`]. That call must precede the read of `funds`, and `index` must have its block.
    /// A recall in transit counts only with its own amounts, since it may fail and return no more.
    ///
    /// Returns `None` if the issuer has a new entry on another shard, which may be before or after that block.
    pub fn read_paid_seats(
        mut self,
        index: &IndexReader,
        event: EventId,
        funds: &Funds,
    ) -> Result<Option<BTreeMap<u32, PaidAmounts>>> {
        let mut has_moved = false;
        let is_included = |indexed: &IndexedEntry| {
            has_moved |= indexed.shard != funds.shard && indexed.entry.account == event.issuer;
            indexed.shard == funds.shard && indexed.height <= funds.height
        };
        let returned_seats = self.read_entries(index, event, is_included)?;
        let mut seats = BTreeMap::from_iter(self.seats.into_values());
        seats.extend(returned_seats.into_iter().map(|seat| (seat, PaidAmounts::RETURNED)));
        Ok((!has_moved).then_some(seats))
    }

    /// Applies the new entries for which `is_included` holds, and returns the seats that they return to the issuer.
    fn read_entries(
        &mut self,
        index: &IndexReader,
        event: EventId,
        mut is_included: impl FnMut(&IndexedEntry) -> bool,
    ) -> Result<BTreeSet<u32>> {
        let mut returned_seats = BTreeSet::new();
        loop {
            let page =
                index.list_filtered_changes(FeedFilter::Event(event), self.cursor, MAX_PAGE_SIZE.into())?;
            self.cursor = page.next_cursor;
            if page.entries.is_empty() {
                return Ok(returned_seats);
            }
            for IndexedEntry { entry, .. } in page.entries.into_iter().filter(&mut is_included) {
                match entry.step {
                    Step::Request {
                        operation: Operation::RecallTicket { ticket, refund, premium, .. },
                        ..
                    } if entry.status == Status::Saved => {
                        self.seats.insert(entry.key, (ticket.seat, PaidAmounts { refund, premium }));
                    }
                    Step::Receipt(ReceiptBody::Recalled { seat, .. }) => {
                        self.seats.remove(&entry.key);
                        returned_seats.insert(seat.number);
                    }
                    Step::Receipt(ReceiptBody::RecallReturn { .. }) => _ = self.seats.remove(&entry.key),
                    Step::Receipt(ReceiptBody::RefundClaim { seat, .. }) if entry.balance_change < 0 => {
                        returned_seats.insert(seat.number);
                    }
                    _ => {}
                }
            }
        }
    }
}
