//! The layout of state keys: `partition (4) || table (1) || fields`, with integers in big-endian order.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_types::storage::{FIRST_EXPIRING_TABLE, Partition};
use mojave_types::{AccountId, EventId, MoveId, PayoutBatchId, RequestId, RequestKey, ShardId, TicketId};

const PARTITION_BYTES: usize = 4;
/// The longest key is that of a ticket in a move's backlog.
const MAX_KEY_BYTES: usize = 47;

// The tables of a bucket.
pub const ACCOUNT_TABLE: u8 = 1;
const EVENT_TABLE: u8 = 2;
/// It also has the rows of managed sales and of reserves, whose keys have other lengths.
const RANGE_PROGRESS_TABLE: u8 = 3;
/// It also has the rows of payout batches, whose keys have other lengths, so that they are cached like seats.
const SEAT_PAGE_TABLE: u8 = 4;
const TICKET_TABLE: u8 = 5;
/// A row here overrides the balance in the account's row, so that a transfer does not rewrite the keys.
pub const BALANCE_TABLE: u8 = 6;
pub const RECORD_TABLE: u8 = FIRST_EXPIRING_TABLE;
const LATE_RECORD_TABLE: u8 = FIRST_EXPIRING_TABLE + 1;
const LATE_COUNT_TABLE: u8 = FIRST_EXPIRING_TABLE + 2;
/// The last table, as `RowKey::list_backlog_ranges` assumes.
const SEALED_RANGE_TABLE: u8 = FIRST_EXPIRING_TABLE + 3;

// The tables of `Partition::SHARD`.
const SHARD_STATE_TABLE: u8 = 0x10;
const SEGMENT_TABLE: u8 = 0x11;
const EARLY_SEGMENT_TABLE: u8 = 0x12;
const PARKED_RECEIPT_TABLE: u8 = 0x13;
const SYSTEM_STATE_TABLE: u8 = 0x14;
const CANCELLED_EVENT_TABLE: u8 = 0x15;
const PENDING_CANCELLATION_TABLE: u8 = 0x16;
const SEALS_TABLE: u8 = 0x18;
/// The parts after the first of a large value in another table.
const ROW_PART_TABLE: u8 = 0x19;
const DRAW_TABLE: u8 = 0x1a;
const PENDING_DRAWS_TABLE: u8 = 0x1b;
const ORDER_RATES_TABLE: u8 = 0x1c;
const EXPIRY_TICKS_TABLE: u8 = 0x1e;
const RESTORE_TABLE: u8 = 0x1f;

/// The first table of a backlog partition. Under `BacklogLayout::Permanent` it is the only one.
const BACKLOG_TABLE: u8 = 0x20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BacklogLayout {
    Permanent,
    /// A row of an expiring table keeps that table, so the store prunes it.
    Expiring,
}

/// Returns the partition that holds the rows changed during the copy of move `id`.
pub fn get_backlog_partition(id: MoveId) -> Partition {
    Partition(Partition::SHARD.0 - 1 - id.0)
}

/// Returns the partition of an encoded key.
pub fn parse_partition(key: &[u8]) -> Partition {
    Partition(u32::from_be_bytes(read_array(key, 0)))
}

#[inline]
pub fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    bytes[offset..offset + N].try_into().expect("the slice has N bytes")
}

/// Decodes a value that execution itself encoded.
pub fn decode_row<T: BorshDeserialize>(value: &[u8]) -> T {
    mojave_types::decode(value).expect("a state row has the encoding of its table")
}

/// What a row of a bucket has to do with sealing.
pub enum BucketRowKind {
    /// Nothing, unless it is a record that will be sealed.
    Plain,
    LateRecord,
    LateCount,
    LateSizes,
    SealedRange,
}

/// A key with its encoded value.
pub type EncodedRow = (RowKey, Box<[u8]>);

/// A state key, stored inline.
#[derive(Clone, Copy)]
pub struct RowKey {
    length: u8,
    bytes: [u8; MAX_KEY_BYTES],
}

impl RowKey {
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self { length: 0, bytes: [0; MAX_KEY_BYTES] }.append(bytes)
    }

    #[inline]
    pub fn for_table(partition: Partition, table: u8) -> Self {
        Self::from_bytes(&partition.prefix()).append(&[table])
    }

    /// Joins `partition` with the result of [`Self::get_suffix`].
    pub fn from_suffix(partition: Partition, suffix: &[u8]) -> Self {
        Self::from_bytes(&partition.prefix()).append(suffix)
    }

    #[inline]
    fn append(mut self, field: &[u8]) -> Self {
        let start = usize::from(self.length);
        self.bytes[start..start + field.len()].copy_from_slice(field);
        self.length += field.len() as u8;
        self
    }

    fn append_time(self, time_ms: u64) -> Self {
        self.append(&time_ms.min((1 << 48) - 1).to_be_bytes()[2..])
    }

    fn append_event(self, event: EventId) -> Self {
        self.append(&event.issuer.0).append(&event.number.to_be_bytes())
    }

    #[inline]
    pub fn for_account(partition: Partition, id: AccountId) -> Self {
        Self::for_table(partition, ACCOUNT_TABLE).append(&id.0)
    }

    #[inline]
    pub fn for_balance(partition: Partition, id: AccountId) -> Self {
        Self::for_table(partition, BALANCE_TABLE).append(&id.0)
    }

    /// Returns the start and the end of the records whose id time is at least `from_ms`.
    pub fn get_record_range(partition: Partition, from_ms: u64) -> (Self, Self) {
        let prefix = Self::for_table(partition, RECORD_TABLE);
        (prefix.append_time(from_ms), prefix.get_prefix_end())
    }

    /// Returns the start and the end of the events, seats and tickets.
    pub fn get_ticketing_range(partition: Partition) -> (Self, Self) {
        (Self::for_table(partition, EVENT_TABLE), Self::for_table(partition, TICKET_TABLE).get_prefix_end())
    }

    pub fn is_ticketing_row(&self) -> bool {
        (EVENT_TABLE..=TICKET_TABLE).contains(&self.get_table())
    }

    /// Returns whether the row is in a table that is only read by key, so that the cache need not order it.
    #[inline]
    pub(crate) fn is_unordered(&self) -> bool {
        matches!(self.get_table(), RANGE_PROGRESS_TABLE | SEAT_PAGE_TABLE)
    }

    /// Returns whether `range`, which is within one partition, can have a key for which [`Self::is_unordered`] holds.
    pub(crate) fn overlaps_unordered_table(range: &Range<Self>) -> bool {
        let [start, end] = [RANGE_PROGRESS_TABLE, SEAT_PAGE_TABLE + 1]
            .map(|table| Self::for_table(range.start.get_partition(), table));
        range.start.max(start) < range.end.min(end)
    }

    #[inline]
    pub fn for_record(partition: Partition, key: RequestKey) -> Self {
        Self::for_table(partition, RECORD_TABLE).append(&key.id.0).append(&key.account.0)
    }

    pub(crate) fn for_late_record(partition: Partition, key: RequestKey) -> Self {
        Self::for_table(partition, LATE_RECORD_TABLE).append(&key.id.0).append(&key.account.0)
    }

    /// The row counts late requests with id times up to `last_ms`.
    pub(crate) fn for_late_count(partition: Partition, last_ms: u64, sender: AccountId) -> Self {
        Self::for_table(partition, LATE_COUNT_TABLE).append_time(last_ms).append(&sender.0)
    }

    /// It is in the table of events, with no fields, so that it is cached with them.
    pub(crate) fn for_late_sizes(partition: Partition) -> Self {
        Self::for_table(partition, EVENT_TABLE)
    }

    /// `last_ms` is the highest id time in the range.
    pub(crate) fn for_sealed_range(partition: Partition, last_ms: u64) -> Self {
        Self::for_table(partition, SEALED_RANGE_TABLE).append_time(last_ms)
    }

    pub(crate) fn for_seals() -> Self {
        Self::for_table(Partition::SHARD, SEALS_TABLE)
    }

    pub(crate) fn for_residues() -> Self {
        Self::for_seals().get_successor()
    }

    pub(crate) fn for_volume_lifetimes() -> Self {
        Self::for_residues().get_successor()
    }

    pub(crate) fn for_watermark_pins() -> Self {
        Self::for_volume_lifetimes().get_successor()
    }

    pub fn for_event(partition: Partition, event: EventId) -> Self {
        Self::for_table(partition, EVENT_TABLE).append_event(event)
    }

    pub fn for_event_page(partition: Partition, event: EventId, page_index: u8) -> Self {
        let key = Self::for_event(partition, event);
        if page_index == 0 { key } else { key.append(&[page_index]) }
    }

    pub fn for_cancellation_quota(partition: Partition, issuer: AccountId) -> Self {
        Self::for_table(partition, EVENT_TABLE).append(&issuer.0)
    }

    pub fn for_range_progress(partition: Partition, event: EventId, first_seat: u32) -> Self {
        Self::for_table(partition, RANGE_PROGRESS_TABLE).append_event(event).append(&first_seat.to_be_bytes())
    }

    /// The encoding of `key` has at most 40 bytes, and not the 24 of a range's progress.
    pub fn for_sale_row(partition: Partition, key: &impl BorshSerialize) -> Self {
        let mut row_key = Self::for_table(partition, RANGE_PROGRESS_TABLE);
        let mut unused_bytes = &mut row_key.bytes[row_key.length.into()..];
        key.serialize(&mut unused_bytes).expect("the key has at most 40 bytes");
        row_key.length = (MAX_KEY_BYTES - unused_bytes.len()) as u8;
        row_key
    }

    pub fn for_seat_page(partition: Partition, event: EventId, page_index: u32) -> Self {
        Self::for_table(partition, SEAT_PAGE_TABLE).append_event(event).append(&page_index.to_be_bytes())
    }

    pub fn for_payout_page_count(partition: Partition, payer: AccountId) -> Self {
        Self::for_table(partition, SEAT_PAGE_TABLE).append(&payer.0)
    }

    pub fn for_payout_batch(partition: Partition, payer: AccountId, id: PayoutBatchId) -> Self {
        Self::for_payout_page_count(partition, payer).append(&id.0)
    }

    pub fn for_payout_page(
        partition: Partition,
        payer: AccountId,
        id: PayoutBatchId,
        page_index: u32,
    ) -> Self {
        Self::for_payout_batch(partition, payer, id).append(&page_index.to_be_bytes())
    }

    /// Returns the common prefix of the tickets of `holder`.
    pub fn for_holder(partition: Partition, holder: AccountId) -> Self {
        Self::for_table(partition, TICKET_TABLE).append(&holder.0)
    }

    pub fn for_ticket(partition: Partition, holder: AccountId, ticket: TicketId) -> Self {
        Self::for_holder(partition, holder).append_event(ticket.event).append(&ticket.seat.to_be_bytes())
    }

    /// Returns the key of a later part of the value at this key, which is in `Partition::SHARD`.
    pub fn get_part_key(self, part_index: u32) -> Self {
        Self::for_table(Partition::SHARD, ROW_PART_TABLE)
            .append(self.get_suffix())
            .append(&part_index.to_be_bytes())
    }

    pub fn for_shard_state() -> Self {
        Self::for_table(Partition::SHARD, SHARD_STATE_TABLE)
    }

    pub fn for_system_state() -> Self {
        Self::for_table(Partition::SHARD, SYSTEM_STATE_TABLE)
    }

    pub fn for_restore() -> Self {
        Self::for_table(Partition::SHARD, RESTORE_TABLE)
    }

    pub fn for_restored_receipt_range() -> Self {
        Self::for_restore().get_successor()
    }

    pub fn for_sale_forecast() -> Self {
        Self::for_system_state().get_successor()
    }

    pub fn for_parked_backlogs() -> Self {
        Self::for_sale_forecast().get_successor()
    }

    pub fn for_first_expiring_backlog() -> Self {
        Self::for_parked_backlogs().get_successor()
    }

    pub fn for_ledger_leads() -> Self {
        Self::for_first_expiring_backlog().get_successor()
    }

    pub fn for_demand_reports() -> Self {
        Self::for_ledger_leads().get_successor()
    }

    pub fn for_shard_demands() -> Self {
        Self::for_demand_reports().get_successor()
    }

    pub fn for_checkpoints() -> Self {
        Self::for_shard_state().get_successor()
    }

    pub fn for_committees() -> Self {
        Self::for_checkpoints().get_successor()
    }

    pub fn for_lead_certificate() -> Self {
        Self::for_shard_timer().get_successor()
    }

    pub fn for_shard_timer() -> Self {
        Self::for_expiry_ticks().get_successor()
    }

    pub fn for_expiry_ticks() -> Self {
        Self::for_table(Partition::SHARD, EXPIRY_TICKS_TABLE)
    }

    pub fn for_drain_phase() -> Self {
        Self::for_system_state().append(b"drain")
    }

    pub fn for_received_heads() -> Self {
        Self::for_system_state().append(b"heads")
    }

    pub fn for_awaited_introductions() -> Self {
        Self::for_system_state().append(b"introductions")
    }

    pub fn for_partial_introductions() -> Self {
        Self::for_system_state().append(b"parts")
    }

    pub fn get_cancelled_event_range() -> (Self, Self) {
        let prefix = Self::for_table(Partition::SHARD, CANCELLED_EVENT_TABLE);
        (prefix, prefix.get_prefix_end())
    }

    pub fn for_inflows() -> Self {
        Self::for_system_state().append(b"inflows")
    }

    pub fn for_governance() -> Self {
        Self::for_system_state().append(b"governance")
    }

    pub fn for_archive_attesters() -> Self {
        Self::for_system_state().append(b"archive")
    }

    pub fn for_order_rates() -> Self {
        Self::for_table(Partition::SHARD, ORDER_RATES_TABLE)
    }

    /// It is in the partition of local rows, which no snapshot includes, and sorts before those of a flush.
    pub fn for_backlog_credits() -> Self {
        Self::for_table(Partition(u32::MAX), 0).append(b"backlog")
    }

    pub fn for_cart_timeouts() -> Self {
        Self::for_order_rates().append(b"carts")
    }

    pub fn for_slow_sales() -> Self {
        Self::for_order_rates().append(b"slow")
    }

    pub fn for_draw(event: EventId) -> Self {
        Self::for_table(Partition::SHARD, DRAW_TABLE).append_event(event)
    }

    pub fn get_draw_range() -> (Self, Self) {
        let prefix = Self::for_table(Partition::SHARD, DRAW_TABLE);
        (prefix, prefix.get_prefix_end())
    }

    pub fn for_pending_draws() -> Self {
        Self::for_table(Partition::SHARD, PENDING_DRAWS_TABLE)
    }

    pub fn for_draw_close(due_at_ms: u64, sequence: u64) -> Self {
        Self::for_pending_draws().append(&due_at_ms.to_be_bytes()).append(&sequence.to_be_bytes())
    }

    pub fn for_cancelled_event(event: EventId) -> Self {
        Self::for_table(Partition::SHARD, CANCELLED_EVENT_TABLE).append_event(event)
    }

    pub fn for_pending_cancellation(index: u64) -> Self {
        Self::for_queue(PENDING_CANCELLATION_TABLE, 0, index)
    }

    pub fn for_segment(destination: ShardId, sequence: u64) -> Self {
        Self::for_queue(SEGMENT_TABLE, destination.0.into(), sequence)
    }

    pub fn for_early_segment(source: ShardId, sequence: u64) -> Self {
        Self::for_queue(EARLY_SEGMENT_TABLE, source.0.into(), sequence)
    }

    pub fn for_parked_receipt(id: MoveId, index: u64) -> Self {
        Self::for_queue(PARKED_RECEIPT_TABLE, id.0, index)
    }

    /// It shares its indexes with the parked receipts.
    pub fn for_parked_outcome(id: MoveId, index: u64) -> Self {
        Self::for_parked_receipt(id, index).get_successor()
    }

    /// Like [`Self::for_parked_outcome`].
    pub fn for_parked_return(id: MoveId, index: u64) -> Self {
        Self::for_parked_outcome(id, index).get_successor()
    }

    fn for_queue(table: u8, queue: u32, index: u64) -> Self {
        Self::for_table(Partition::SHARD, table).append(&queue.to_be_bytes()).append(&index.to_be_bytes())
    }

    /// `suffix` identifies the changed row of the bucket. The keys have the order of their suffixes.
    pub fn for_backlog(id: MoveId, layout: BacklogLayout, suffix: &[u8]) -> Self {
        let partition = get_backlog_partition(id);
        if layout == BacklogLayout::Expiring
            && suffix.first().is_some_and(|table| *table >= FIRST_EXPIRING_TABLE)
        {
            Self::from_suffix(partition, suffix)
        } else {
            Self::for_table(partition, BACKLOG_TABLE).append(suffix)
        }
    }

    /// Returns the ascending ranges with the rows of a backlog that have not expired at `watermark_ms`.
    pub fn list_backlog_ranges(id: MoveId, watermark_ms: u64) -> impl Iterator<Item = (Self, Self)> {
        [BACKLOG_TABLE].into_iter().chain(FIRST_EXPIRING_TABLE..=SEALED_RANGE_TABLE).map(move |table| {
            let prefix = Self::for_table(get_backlog_partition(id), table);
            (
                if table == BACKLOG_TABLE { prefix } else { prefix.append_time(watermark_ms) },
                prefix.get_prefix_end(),
            )
        })
    }

    /// Returns the `suffix` of a result of [`Self::for_backlog`].
    pub fn parse_backlog_suffix(&self) -> &[u8] {
        if self.get_table() == BACKLOG_TABLE { self.get_fields() } else { self.get_suffix() }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    pub fn get_partition(&self) -> Partition {
        parse_partition(&self.bytes)
    }

    pub fn get_table(&self) -> u8 {
        self.bytes[PARTITION_BYTES]
    }

    /// Returns the partition and the table as one number, which orders like the keys.
    #[inline]
    pub(crate) fn get_table_prefix(&self) -> u64 {
        u64::from_be_bytes(read_array(&self.bytes, 0)) >> (8 * (size_of::<u64>() - PARTITION_BYTES - 1))
    }

    /// Returns the table and the fields, which stay the same when the bucket moves.
    pub fn get_suffix(&self) -> &[u8] {
        &self.as_bytes()[PARTITION_BYTES..]
    }

    pub fn get_fields(&self) -> &[u8] {
        &self.get_suffix()[1..]
    }

    pub fn parse_account_id(&self) -> AccountId {
        AccountId(read_array(self.get_fields(), 0))
    }

    pub fn parse_request_key(&self) -> RequestKey {
        let fields = self.get_fields();
        RequestKey { id: RequestId(read_array(fields, 0)), account: AccountId(read_array(fields, 16)) }
    }

    /// Returns the event of a result of [`Self::for_cancelled_event`], and `None` for any other key.
    pub fn parse_cancelled_event(&self) -> Option<EventId> {
        let fields = self.get_fields();
        ((self.get_partition(), self.get_table()) == (Partition::SHARD, CANCELLED_EVENT_TABLE)).then(|| {
            EventId {
                issuer: AccountId(read_array(fields, 0)),
                number: u32::from_be_bytes(read_array(fields, 16)),
            }
        })
    }

    /// Returns the start and the end of the table with the results of [`Self::for_event_page`].
    pub fn get_event_range(partition: Partition) -> (Self, Self) {
        let prefix = Self::for_table(partition, EVENT_TABLE);
        (prefix, prefix.get_prefix_end())
    }

    pub fn is_event_page(&self) -> bool {
        self.get_table() == EVENT_TABLE && self.get_fields().len() > size_of::<AccountId>()
    }

    pub fn classify_bucket_row(&self) -> BucketRowKind {
        match self.get_table() {
            LATE_RECORD_TABLE => BucketRowKind::LateRecord,
            LATE_COUNT_TABLE => BucketRowKind::LateCount,
            SEALED_RANGE_TABLE => BucketRowKind::SealedRange,
            _ if *self == Self::for_late_sizes(self.get_partition()) => BucketRowKind::LateSizes,
            _ => BucketRowKind::Plain,
        }
    }

    pub fn parse_ticket_id(&self) -> TicketId {
        let fields = self.get_fields();
        let issuer = AccountId(read_array(fields, 16));
        let event = EventId { issuer, number: u32::from_be_bytes(read_array(fields, 32)) };
        TicketId { event, seat: u32::from_be_bytes(read_array(fields, 36)) }
    }

    /// The key is from [`Self::for_event_page`].
    pub fn parse_event_number(&self) -> u32 {
        u32::from_be_bytes(read_array(self.get_fields(), 16))
    }

    /// Returns the smallest key after this one.
    pub fn get_successor(self) -> Self {
        self.append(&[0])
    }

    /// Returns a key after every row that starts with this one, and before every later row.
    pub fn get_prefix_end(mut self) -> Self {
        self.bytes[self.length.into()..].fill(u8::MAX);
        self.length = MAX_KEY_BYTES as u8;
        self
    }
}

impl Ord for RowKey {
    /// Unused bytes are zero, so whole words order like the slices.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        for offset in [0, 16, MAX_KEY_BYTES - 16] {
            let [left, right] = [self, other].map(|key| u128::from_be_bytes(read_array(&key.bytes, offset)));
            if left != right {
                return left.cmp(&right);
            }
        }
        self.length.cmp(&other.length)
    }
}

impl PartialOrd for RowKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for RowKey {
    fn eq(&self, other: &Self) -> bool {
        self.length == other.length && self.bytes == other.bytes
    }
}

impl Eq for RowKey {}

impl Hash for RowKey {
    /// Unused bytes are zero, and a fixed size hashes faster.
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for offset in [0, 16, MAX_KEY_BYTES - 16] {
            hasher.write_u128(u128::from_le_bytes(read_array(&self.bytes, offset)));
        }
    }
}
