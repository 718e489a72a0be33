//! What the rules read and write. All rows of an event are under its issuer's account.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::{Account, AccountId, Draw, EventId, PayoutBatch, PayoutBatchId, PayoutPage, TicketId};

use crate::rows::{CancellationQuota, EventRow, RangeProgress, SaleKey, SeatPage, TicketRow};
use crate::step::Environment;

/// The rows of events, at the newest or at an earlier height.
pub trait EventReader {
    fn load_event_page(&mut self, event: EventId, page_index: u8) -> Option<EventRow>;
    /// Returns the progress of the range that starts at `first_seat`, or the default.
    fn load_range_progress(&mut self, event: EventId, first_seat: u32) -> RangeProgress;
    /// Returns the page, or the default.
    fn load_seat_page(&mut self, event: EventId, page_index: u32) -> SeatPage;
    /// Returns the row, or the default.
    fn load_sale_row<T: BorshDeserialize + Default>(&mut self, key: SaleKey) -> T;
}

/// The newest state. The rules load a row that exists before they overwrite or delete it.
pub trait LedgerState: EventReader {
    /// Refers to an existing account for the rest of a step, so that the step looks it up once.
    type AccountHandle: Copy;

    fn get_account(&self, handle: Self::AccountHandle) -> Account;
    fn get_control_flags(&self, handle: Self::AccountHandle) -> mojave_types::ControlFlags;
    /// Replaces the keys and the flags. The balance in `account` is the current one.
    fn update_account(&mut self, handle: Self::AccountHandle, account: &Account);
    /// Creates the absent account `id`. The balance in `account` is 0.
    fn create_account(&mut self, id: AccountId, account: &Account);

    /// Returns the highest ledger time that any owner of `account` has had. Unlike ledger time, it never decreases
    /// when the account moves.
    fn get_account_time_ms(&self, environment: &Environment<'_>, account: AccountId) -> u64;

    fn load_ticket(&mut self, holder: AccountId, ticket: TicketId) -> Option<TicketRow>;
    fn write_ticket(&mut self, holder: AccountId, ticket: TicketId, row: TicketRow);
    fn delete_ticket(&mut self, holder: AccountId, ticket: TicketId);
    /// Changes the number of tickets and unsold seats that `holder` has.
    fn change_ticket_count(&mut self, holder: AccountId, change: i64);
    /// Adds to the supply of tickets.
    fn count_issued_tickets(&mut self, seat_count: u32);

    fn write_event_page(&mut self, event: EventId, page_index: u8, row: &EventRow);
    fn write_range_progress(&mut self, event: EventId, first_seat: u32, progress: RangeProgress);
    fn write_seat_page(&mut self, event: EventId, page_index: u32, page: &SeatPage);
    /// The default value deletes the row.
    fn write_sale_row<T: BorshSerialize + Default + PartialEq>(&mut self, key: SaleKey, value: &T);

    fn load_cancellation_quota(&mut self, issuer: AccountId) -> CancellationQuota;
    fn write_cancellation_quota(&mut self, issuer: AccountId, quota: CancellationQuota);
    /// Returns whether a `Cancellation` of `event` is known here. The caller of the rules must make it known
    /// everywhere before it applies that receipt.
    fn is_cancellation_known(&mut self, event: EventId) -> bool;
    /// Returns what this shard has been told of the draw of `event`, wherever its issuer is.
    fn load_draw(&mut self, event: EventId) -> Option<Draw>;

    /// An absent batch, page or count has its default value. Writing that value deletes a batch or a page.
    fn load_payout_batch(&mut self, payer: AccountId, id: PayoutBatchId) -> PayoutBatch;
    fn write_payout_batch(&mut self, payer: AccountId, id: PayoutBatchId, batch: &PayoutBatch);
    fn load_payout_page(&mut self, payer: AccountId, id: PayoutBatchId, page_index: u32) -> PayoutPage;
    fn write_payout_page(&mut self, payer: AccountId, id: PayoutBatchId, page_index: u32, page: &PayoutPage);
    /// Returns the number of pages that all batches of `payer` have stored.
    fn load_payout_page_count(&mut self, payer: AccountId) -> u32;
    fn write_payout_page_count(&mut self, payer: AccountId, page_count: u32);

    /// Asks for a block at the end of a hold, so that reads see it. No result depends on that block.
    fn request_block_at(&mut self, time_ms: u64);

    /// Returns whether a receipt for `account` would join a backlog that is over its limit.
    fn is_congested(&self, account: AccountId) -> bool;
}
