//! The rules for accounts, tickets and sales that `docs/requests.md` and `docs/sales.md` define.
//!
//! Each step reads and writes the rows of one account through [`LedgerState`]. The rules know no shard, channel or
//! cache: the caller deduplicates requests, and carries receipts to their addressees.

#![deny(clippy::disallowed_methods, clippy::wildcard_enum_match_arm)]

mod availability;
mod carts;
mod controls;
mod draws;
mod events;
mod managed_sale;
mod operations;
mod order_limits;
mod orders;
mod payouts;
mod quotas;
mod receipts;
mod references;
mod refunds;
mod requests;
mod reserves;
mod rows;
mod sale_reads;
mod sale_setup;
mod seat_blocks;
mod seat_grants;
mod seat_search;
mod seats;
mod state;
mod step;
mod tickets;

pub use availability::read_availability;
pub use carts::{change_returning_leg_count, has_returning_seats, is_cart_undecided, list_leg_receipts};
pub use controls::read_controls;
pub use draws::{check_admission, load_opening_time_ms, load_scheduled_draw};
pub use managed_sale::load_buyer;
pub use operations::{RequestEffects, apply_request};
pub use order_limits::{
    AUTOMATIC_DURATION_MS, MIN_AUTOMATIC_ORDERS_PER_S, compute_order_rate, read_order_limits,
};
pub use payouts::get_returnable_slot;
pub use receipts::{ReceiptEffects, apply_receipt};
pub use references::read_reference_claim;
pub use refunds::check_open_recall;
pub use requests::{Sender, authenticate_sender};
pub use reserves::load_reserves;
pub use rows::{CancellationQuota, EventRow, RangeProgress, SaleKey, SeatPage, TicketRow};
pub use sale_reads::{read_event_summary, read_sale, read_seat_map};
pub use seat_blocks::SeatBlock;
pub use seat_grants::SeatGrants;
pub use seats::{list_unsold_seats, read_event};
pub use state::{EventReader, LedgerState};
pub use step::{AddressedReceipt, Environment};
