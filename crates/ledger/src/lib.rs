//! The rules for accounts, tickets and sales that `docs/requests.md` defines.
//!
//! Each step reads and writes the rows of one account through [`LedgerState`]. The rules know no shard, channel or
//! cache: the caller deduplicates requests, and carries receipts to their addressees.

#![deny(clippy::disallowed_methods, clippy::wildcard_enum_match_arm)]

mod events;
mod operations;
mod orders;
mod payouts;
mod receipts;
mod requests;
mod rows;
mod seats;
mod state;
mod step;
mod tickets;

pub use operations::{RequestEffects, apply_request};
pub use receipts::{ReceiptEffects, apply_receipt};
pub use requests::{Sender, authenticate_sender};
pub use rows::{CancellationQuota, EventRow, RangeProgress, SeatPage, TicketRow};
pub use seats::{list_unsold_seats, read_event};
pub use state::{EventReader, LedgerState};
pub use step::{AddressedReceipt, Environment};
