//! Reads of a shard's state at one height.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, Availability, BlockHeader, BucketId, Buyer, Certificate, ControlFlags, ControlView,
    DemandView, EventId, Height, Ownership, PayoutBatch, PayoutBatchId, PayoutPage, Refusal, RequestKey,
    Reserves, Sale, SeatRange, SeatStatus, ShardId, Status, TicketId, TicketTerms, Value,
};

/// The most rows in one page. A larger `limit` is lowered to it.
pub const MAX_PAGE_SIZE: u16 = 1000;
pub const MAX_SEGMENTS_PER_QUERY: u16 = 16;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Query {
    Account(AccountId),
    /// The record of `key` in the bucket of `account`.
    Record {
        key: RequestKey,
        account: AccountId,
    },
    Ticket {
        holder: AccountId,
        ticket: TicketId,
    },
    /// The tickets of `holder` after `after`, in ascending order. An issuer's unsold seats are not included.
    Tickets {
        holder: AccountId,
        after: Option<TicketId>,
        limit: u16,
    },
    Event(EventId),
    UnsoldSeats {
        event: EventId,
        first_seat: u32,
        limit: u16,
    },
    /// The accounts of `bucket` after `after`, in ascending order.
    Accounts {
        bucket: BucketId,
        after: Option<AccountId>,
        limit: u16,
    },
    /// The shard's newest header at the height of the read.
    Header,
    /// The shard's ownership map.
    Ownership,
    /// Only the control shard answers it.
    Control,
    /// A batch of `payer`, with up to [`MAX_PAGE_SIZE`] of its pages from `first_page` on.
    PayoutBatch {
        payer: AccountId,
        batch: PayoutBatchId,
        first_page: u32,
    },
    Sale(EventId),
    Buyer {
        event: EventId,
        account: AccountId,
    },
    /// The issued seats from `first_seat` on, in ascending order.
    SeatMap {
        event: EventId,
        first_seat: u32,
        limit: u16,
    },
    Reserves(AccountId),
    /// The value in `segment_count` segments for `peer`, at most [`MAX_SEGMENTS_PER_QUERY`]. An older release cannot
    /// decode it, so send it only to a shard that has answered [`Self::SEGMENT_COUNTS`].
    SegmentValue {
        peer: ShardId,
        first_sequence: u64,
        segment_count: u16,
    },
    /// The issuer's event with the lowest number from this one on. Send it only where [`Self::SegmentValue`] may be sent.
    NextEvent(EventId),
    /// Only the control shard answers it, with the sales that open soon after `sale_time_ms`. Send it only from protocol 5.
    Demand {
        sale_time_ms: u64,
    },
    /// The states of up to [`crate::AVAILABILITY_PAGE_SEATS`] seats. Send it only from [`crate::MIN_AVAILABILITY_PROTOCOL`].
    Availability {
        event: EventId,
        page: u32,
    },
    /// Send it only from protocol 5.
    OrderLimits(EventId),
    /// The request of `sender` that has claimed a unique reference. Send it only from protocol 5.
    ReferenceClaim {
        sender: AccountId,
        id: crate::ReferenceId,
        code: u16,
    },
    /// The draw of `event` as the shard of `account` enforces it. Send it only from protocol 5.
    Draw {
        event: EventId,
        account: AccountId,
    },
    /// Send it only from protocol 5.
    AccountControls(AccountId),
    /// Like [`Self::ReferenceClaim`], with the request's operation. Send it only from protocol 6.
    ClaimedOperation {
        sender: AccountId,
        id: crate::ReferenceId,
        code: u16,
    },
}

impl Query {
    /// Asks a shard for [`Answer::InheritedTimes`]. It is no variant, because an older release drops a message that it
    /// cannot decode. This one is refused as malformed before protocol 4.
    pub const INHERITED_TIMES: Self = Self::Accounts { bucket: BucketId(u16::MAX), after: None, limit: 0 };
    /// Asks a shard for [`Answer::SegmentCounts`], in the same way.
    pub const SEGMENT_COUNTS: Self = Self::Accounts { bucket: BucketId(u16::MAX - 1), after: None, limit: 0 };

    /// Asks a shard for [`Answer::Books`] under any protocol. A release before protocol 5 refuses it as malformed.
    pub const BOOKS: Self = Self::Accounts { bucket: BucketId(u16::MAX - 2), after: None, limit: 0 };
    /// Asks a shard for [`Answer::BucketTotals`], in the same way.
    pub const BUCKET_TOTALS: Self = Self::Accounts { bucket: BucketId(u16::MAX - 3), after: None, limit: 0 };

    /// Asks a shard for [`Answer::Governance`], in the same way. That of the control shard is the newest.
    pub const GOVERNANCE: Self = Self::Accounts { bucket: BucketId(u16::MAX - 4), after: None, limit: 0 };

    /// Returns its share of [`crate::MAX_READ_WEIGHT`]: 1, or more if the answer can be large.
    pub fn get_weight(&self) -> usize {
        const LARGE_QUERY_WEIGHT: usize = 32;
        match self {
            Self::Account(_)
            | Self::AccountControls(_)
            | Self::Record { .. }
            | Self::Ticket { .. }
            | Self::Header
            | Self::Sale(_)
            | Self::ReferenceClaim { .. }
            | Self::ClaimedOperation { .. }
            | Self::OrderLimits(_) => 1,
            Self::Tickets { .. }
            | Self::Event(_)
            | Self::UnsoldSeats { .. }
            | Self::Accounts { .. }
            | Self::PayoutBatch { .. }
            | Self::Buyer { .. }
            | Self::SeatMap { .. }
            | Self::Reserves(_)
            | Self::Draw { .. }
            | Self::SegmentValue { .. }
            | Self::NextEvent(_)
            | Self::Ownership
            | Self::Demand { .. }
            | Self::Control => LARGE_QUERY_WEIGHT,
            Self::Availability { .. } => crate::MAX_READ_WEIGHT,
        }
    }

    /// Returns the bucket that must be active on the shard that answers.
    pub fn get_bucket(&self) -> Option<BucketId> {
        match self {
            Self::Account(account)
            | Self::AccountControls(account)
            | Self::Reserves(account)
            | Self::Draw { account, .. }
            | Self::Record { account, .. }
            | Self::ReferenceClaim { sender: account, .. }
            | Self::ClaimedOperation { sender: account, .. }
            | Self::PayoutBatch { payer: account, .. }
            | Self::Ticket { holder: account, .. }
            | Self::Tickets { holder: account, .. } => Some(account.bucket()),
            Self::Event(event)
            | Self::UnsoldSeats { event, .. }
            | Self::Sale(event)
            | Self::OrderLimits(event)
            | Self::NextEvent(event)
            | Self::Availability { event, .. }
            | Self::Buyer { event, .. }
            | Self::SeatMap { event, .. } => Some(event.issuer.bucket()),
            &Self::INHERITED_TIMES
            | &Self::SEGMENT_COUNTS
            | &Self::BOOKS
            | &Self::BUCKET_TOTALS
            | &Self::GOVERNANCE => None,
            Self::Accounts { bucket, .. } => Some(*bucket),
            Self::Header
            | Self::Ownership
            | Self::Control
            | Self::Demand { .. }
            | Self::SegmentValue { .. } => None,
        }
    }
}

/// Its flags are encoded in one byte, and `control_flags` in another unless they are the default.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub balance: Amount,
    pub key: PublicKey,
    pub recovery_key: Option<PublicKey>,
    pub is_frozen: bool,
    /// Whether [`Reserves`] are stored, so that no other account's debit looks them up. It is false in every answer,
    /// which older clients can thus decode.
    #[serde(skip)]
    pub has_reserves: bool,
    /// They are the default in every answer too.
    #[serde(skip)]
    pub control_flags: ControlFlags,
}

const IS_FROZEN: u8 = 1;
const HAS_RESERVES: u8 = 2;
const HAS_CONTROL_FLAGS: u8 = 4;

impl Account {
    pub fn new(balance: Amount, key: PublicKey, recovery_key: Option<PublicKey>) -> Self {
        Self {
            balance,
            key,
            recovery_key,
            is_frozen: false,
            has_reserves: false,
            control_flags: ControlFlags::default(),
        }
    }
}

impl BorshSerialize for Account {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let is_controlled = self.control_flags.is_controlled();
        let flags = (u8::from(self.is_frozen) * IS_FROZEN)
            | (u8::from(self.has_reserves) * HAS_RESERVES)
            | (u8::from(is_controlled) * HAS_CONTROL_FLAGS);
        BorshSerialize::serialize(&(self.balance, &self.key, &self.recovery_key, flags), writer)?;
        if is_controlled { writer.write_all(&[self.control_flags.0]) } else { Ok(()) }
    }
}

impl BorshDeserialize for Account {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (balance, key, recovery_key, flags): (_, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        let create_error = |name, value| {
            io::Error::new(io::ErrorKind::InvalidData, format!("an account has the invalid {name} {value}"))
        };
        if flags > IS_FROZEN | HAS_RESERVES | HAS_CONTROL_FLAGS {
            return Err(create_error("flags", flags));
        }
        let [is_frozen, has_reserves, is_controlled] =
            [IS_FROZEN, HAS_RESERVES, HAS_CONTROL_FLAGS].map(|mask| flags & mask != 0);
        let control_flags = ControlFlags(if is_controlled { u8::deserialize_reader(reader)? } else { 0 });
        if control_flags.is_controlled() != is_controlled {
            return Err(create_error("control_flags", control_flags.0));
        }
        Ok(Self { balance, key, recovery_key, is_frozen, has_reserves, control_flags })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Record {
    pub digest: Digest,
    pub status: Status,
    /// The height of the entry that last wrote the record, on the shard that owned the bucket then.
    pub height: Height,
    /// The counterparty of the operation, so that a status look-up can follow the route. It is `None` once final.
    pub next_hop: Option<AccountId>,
    /// The seats of a settled purchase, the index of the leg that has rejected a cart, or a debited amount. See [`Self::get_seats`].
    pub seats: Vec<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TicketState {
    Held,
    Listed {
        price: Amount,
    },
    Redeemed,
    /// Refunded. It stays under the issuer's account.
    Void,
    /// Redeemed by a scanner.
    Scanned {
        gate: u32,
        time_ms: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Ticket {
    pub id: TicketId,
    pub terms: TicketTerms,
    pub state: TicketState,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Event {
    /// In ascending order of seats.
    pub ranges: Vec<SeatRange>,
    pub unsold_count: u64,
    pub is_cancelled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EventSummary {
    pub number: u32,
    /// The recalls that have left the issuer and have not returned.
    pub pending_recall_count: u64,
}

/// The answer to the [`Query`] variant of the same name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    Account(Option<Account>),
    Record(Option<Record>),
    Ticket(Option<Ticket>),
    Tickets(Vec<Ticket>),
    Event(Option<Event>),
    UnsoldSeats(Vec<u32>),
    Accounts {
        accounts: Vec<(AccountId, Account)>,
        /// Everything that the whole bucket holds.
        bucket_total: Value,
    },
    Header(Box<BlockHeader>),
    Ownership(Ownership),
    Control(Box<ControlView>),
    /// The bucket is not active on this shard at this height, or the query is invalid.
    Refused(Refusal),
    PayoutBatch {
        batch: PayoutBatch,
        pages: Vec<PayoutPage>,
    },
    Sale(Option<Sale>),
    Buyer(Buyer),
    SeatMap(Vec<SeatStatus>),
    Reserves(Reserves),
    InheritedTimes {
        /// The active buckets of which a previous owner had a later ledger time than this shard has, each with that time.
        times_ms: Vec<(BucketId, u64)>,
        /// The certificate of another shard that was furthest ahead of this one. It is `None` if `times_ms` is empty.
        certificate: Option<Box<Certificate>>,
    },
    /// Indexed by the peer shard. The shard's own `queued_count` is above 0 while receipts of a restore may be undelivered.
    SegmentCounts(Vec<SegmentCounts>),
    SegmentValue {
        /// In receipts and handoffs. It is `None` if one of the segments is acknowledged or not yet queued.
        value: Option<Value>,
        message_count: u32,
    },
    NextEvent(Option<EventSummary>),
    Demand(DemandView),
    Availability(Option<Availability>),
    OrderLimits(Option<crate::OrderLimits>),
    Books(Box<crate::ShardBooks>),
    BucketTotals {
        /// That of the header.
        held: Value,
        /// The active buckets.
        buckets: Vec<(BucketId, Value)>,
    },
    ReferenceClaim(Option<crate::RequestId>),
    Governance(Box<crate::GovernanceView>),
    Draw {
        draw: Option<Box<crate::Draw>>,
        /// 0 for an account that does not exist, or is from genesis or from before protocol 5.
        opened_at_ms: u64,
    },
    AccountControls(Option<crate::AccountControls>),
    ClaimedOperation(Option<crate::ReferenceClaim>),
}

/// The progress of a shard's two channels with one peer.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct SegmentCounts {
    /// All segments for the peer so far, including those that wait outside the hash chain.
    pub queued_count: u64,
    /// The segments from the peer that were executed.
    pub executed_count: u64,
}
