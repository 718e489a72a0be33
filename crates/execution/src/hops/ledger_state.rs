//! The shard's stores, as the rules of `mojave-ledger` see them.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_ledger::{
    CancellationQuota, Environment, EventReader, EventRow, LedgerState, RangeProgress, SaleKey, SeatPage,
    TicketRow,
};
use mojave_state::keys::RowKey;
use mojave_state::{AccountSlot, State};
use mojave_types::storage::Partition;
use mojave_types::{
    Account, AccountId, BucketId, Draw, EventId, Height, Ownership, Parameters, PayoutBatch, PayoutBatchId,
    PayoutPage, TicketId, Value,
};

use crate::block_builder::BlockBuilder;
use crate::channels::Channels;
use crate::{cancellations, draws, routing};

/// Returns the highest ledger time that any owner of `bucket` has had.
pub fn get_account_time_ms(
    state: &State,
    parameters: &Parameters,
    ledger_time_ms: u64,
    bucket: BucketId,
) -> u64 {
    // A handoff carries the previous owner's time as its watermark.
    let watermark_ms = state.buckets[bucket].summary.watermark_ms;
    let retention_ms = if watermark_ms == 0 { 0 } else { parameters.record_retention_ms };
    ledger_time_ms.max(watermark_ms.saturating_add(retention_ms))
}

/// The rows of the active buckets at one height. The open height gives the newest values.
pub struct RowReader<'a> {
    pub state: &'a mut State,
    pub height: Height,
}

impl RowReader<'_> {
    /// Returns a row in the bucket of `account`.
    #[inline]
    fn load_row<T: BorshDeserialize>(
        &mut self,
        account: AccountId,
        build_key: impl FnOnce(Partition) -> RowKey,
    ) -> Option<T> {
        let key = build_key(self.state.buckets[account.bucket()].partition);
        self.state.rows.get_at(&mut self.state.journal, self.height, key)
    }

    pub fn load_ticket(&mut self, holder: AccountId, ticket: TicketId) -> Option<TicketRow> {
        self.load_row(holder, |partition| RowKey::for_ticket(partition, holder, ticket))
    }

    pub fn load_payout_batch(&mut self, payer: AccountId, id: PayoutBatchId) -> PayoutBatch {
        self.load_row(payer, |partition| RowKey::for_payout_batch(partition, payer, id)).unwrap_or_default()
    }

    pub fn load_payout_page(&mut self, payer: AccountId, id: PayoutBatchId, page_index: u32) -> PayoutPage {
        self.load_row(payer, |partition| RowKey::for_payout_page(partition, payer, id, page_index))
            .unwrap_or_default()
    }
}

impl EventReader for RowReader<'_> {
    fn load_event_page(&mut self, event: EventId, page_index: u8) -> Option<EventRow> {
        self.load_row(event.issuer, |partition| RowKey::for_event_page(partition, event, page_index))
    }

    fn load_range_progress(&mut self, event: EventId, first_seat: u32) -> RangeProgress {
        self.load_row(event.issuer, |partition| RowKey::for_range_progress(partition, event, first_seat))
            .unwrap_or_default()
    }

    fn load_seat_page(&mut self, event: EventId, page_index: u32) -> SeatPage {
        self.load_row(event.issuer, |partition| RowKey::for_seat_page(partition, event, page_index))
            .unwrap_or_default()
    }

    fn load_sale_row<T: BorshDeserialize + Default>(&mut self, key: SaleKey) -> T {
        self.load_row(key.get_owner(), |partition| RowKey::for_sale_row(partition, &key)).unwrap_or_default()
    }
}

/// The newest state, with the open block.
pub struct ShardLedger<'a> {
    pub state: &'a mut State,
    pub block: &'a mut BlockBuilder,
    pub channels: &'a mut Channels,
    pub ownership: &'a Ownership,
}

impl ShardLedger<'_> {
    #[inline]
    fn get_reader(&mut self) -> RowReader<'_> {
        RowReader { height: self.state.journal.get_open_height(), state: self.state }
    }

    /// Writes, or with `None` deletes, a row in the bucket of `account`.
    fn write_row(
        &mut self,
        account: AccountId,
        build_key: impl FnOnce(Partition) -> RowKey,
        value: Option<&impl BorshSerialize>,
    ) {
        let State { buckets, journal, rows, .. } = self.state;
        let bucket = account.bucket();
        rows.write(buckets, journal, bucket, build_key(buckets[bucket].partition), value);
    }
}

impl EventReader for ShardLedger<'_> {
    fn load_event_page(&mut self, event: EventId, page_index: u8) -> Option<EventRow> {
        self.get_reader().load_event_page(event, page_index)
    }

    fn load_range_progress(&mut self, event: EventId, first_seat: u32) -> RangeProgress {
        self.get_reader().load_range_progress(event, first_seat)
    }

    fn load_seat_page(&mut self, event: EventId, page_index: u32) -> SeatPage {
        self.get_reader().load_seat_page(event, page_index)
    }

    fn load_sale_row<T: BorshDeserialize + Default>(&mut self, key: SaleKey) -> T {
        self.get_reader().load_sale_row(key)
    }
}

impl LedgerState for ShardLedger<'_> {
    type AccountHandle = AccountSlot;

    #[inline]
    fn get_account(&self, slot: AccountSlot) -> Account {
        self.state.accounts.get(slot)
    }

    #[inline]
    fn get_control_flags(&self, slot: AccountSlot) -> mojave_types::ControlFlags {
        self.state.accounts.get_control_flags(slot)
    }

    fn update_account(&mut self, slot: AccountSlot, account: &Account) {
        self.state.accounts.update(&mut self.state.buckets, &mut self.state.journal, slot, account);
    }

    fn create_account(&mut self, id: AccountId, account: &Account) {
        self.state.accounts.create(
            &mut self.state.buckets,
            &mut self.state.journal,
            id.bucket(),
            id,
            account,
        );
    }

    fn load_ticket(&mut self, holder: AccountId, ticket: TicketId) -> Option<TicketRow> {
        self.get_reader().load_ticket(holder, ticket)
    }

    fn write_ticket(&mut self, holder: AccountId, ticket: TicketId, row: TicketRow) {
        self.write_row(holder, |partition| RowKey::for_ticket(partition, holder, ticket), Some(&row));
    }

    fn delete_ticket(&mut self, holder: AccountId, ticket: TicketId) {
        self.write_row(holder, |partition| RowKey::for_ticket(partition, holder, ticket), None::<&TicketRow>);
    }

    fn change_ticket_count(&mut self, holder: AccountId, change: i64) {
        let change = Value { money: 0, tickets: change as u64 };
        self.state.buckets.change_held(&mut self.state.journal, holder.bucket(), change);
    }

    fn count_issued_tickets(&mut self, seat_count: u32) {
        let totals = &mut self.block.header.totals;
        totals.issued_tickets = totals.issued_tickets.wrapping_add(seat_count.into());
    }

    fn write_event_page(&mut self, event: EventId, page_index: u8, row: &EventRow) {
        self.write_row(
            event.issuer,
            |partition| RowKey::for_event_page(partition, event, page_index),
            Some(row),
        );
    }

    fn write_range_progress(&mut self, event: EventId, first_seat: u32, progress: RangeProgress) {
        let build_key = |partition| RowKey::for_range_progress(partition, event, first_seat);
        self.write_row(event.issuer, build_key, Some(&progress));
    }

    fn write_seat_page(&mut self, event: EventId, page_index: u32, page: &SeatPage) {
        let build_key = |partition| RowKey::for_seat_page(partition, event, page_index);
        self.write_row(event.issuer, build_key, Some(page));
    }

    fn write_sale_row<T: BorshSerialize + Default + PartialEq>(&mut self, key: SaleKey, value: &T) {
        let value = Some(value).filter(|value| **value != T::default());
        self.write_row(key.get_owner(), |partition| RowKey::for_sale_row(partition, &key), value);
    }

    fn load_cancellation_quota(&mut self, issuer: AccountId) -> CancellationQuota {
        let build_key = |partition| RowKey::for_cancellation_quota(partition, issuer);
        self.get_reader().load_row(issuer, build_key).unwrap_or_default()
    }

    fn write_cancellation_quota(&mut self, issuer: AccountId, quota: CancellationQuota) {
        self.write_row(issuer, |partition| RowKey::for_cancellation_quota(partition, issuer), Some(&quota));
    }

    fn load_payout_batch(&mut self, payer: AccountId, id: PayoutBatchId) -> PayoutBatch {
        self.get_reader().load_payout_batch(payer, id)
    }

    fn write_payout_batch(&mut self, payer: AccountId, id: PayoutBatchId, batch: &PayoutBatch) {
        let batch = Some(batch).filter(|batch| **batch != PayoutBatch::default());
        self.write_row(payer, |partition| RowKey::for_payout_batch(partition, payer, id), batch);
    }

    fn load_payout_page(&mut self, payer: AccountId, id: PayoutBatchId, page_index: u32) -> PayoutPage {
        self.get_reader().load_payout_page(payer, id, page_index)
    }

    fn write_payout_page(&mut self, payer: AccountId, id: PayoutBatchId, page_index: u32, page: &PayoutPage) {
        self.write_row(
            payer,
            |partition| RowKey::for_payout_page(partition, payer, id, page_index),
            Some(page).filter(|page| **page != PayoutPage::default()),
        );
    }

    fn load_payout_page_count(&mut self, payer: AccountId) -> u32 {
        let build_key = |partition| RowKey::for_payout_page_count(partition, payer);
        self.get_reader().load_row(payer, build_key).unwrap_or_default()
    }

    fn write_payout_page_count(&mut self, payer: AccountId, page_count: u32) {
        self.write_row(payer, |partition| RowKey::for_payout_page_count(partition, payer), Some(&page_count));
    }

    fn load_draw(&mut self, event: EventId) -> Option<Draw> {
        draws::load_draw(self.state, event)
    }

    fn is_cancellation_known(&mut self, event: EventId) -> bool {
        cancellations::is_cancellation_known(self.state, event)
    }

    fn get_account_time_ms(&self, environment: &Environment<'_>, account: AccountId) -> u64 {
        get_account_time_ms(
            self.state,
            &environment.settings.parameters,
            environment.ledger_time_ms,
            account.bucket(),
        )
    }

    fn request_block_at(&mut self, time_ms: u64) {
        self.block.expiry_ticks.insert_time(time_ms);
    }

    fn is_congested(&self, account: AccountId) -> bool {
        routing::is_congested(self.channels, self.ownership, account)
    }
}
