//! Receipts, which carry value between accounts, and entries, which record each hop in a block.

use std::io;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey};
use serde::{Deserialize, Serialize};

use crate::reference::{read_reference_and_tag, read_reference_and_variant, write_reference};
use crate::{
    AccountId, Amount, CartReceipt, EventId, LegOffer, Operation, PayoutSlot, Reference, RequestId,
    RequestKey, SeatChoice, ShardId, TicketId, TicketTerms, Value,
};

/// Why a request was finally rejected. Every rejection is recorded and moves no value.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum RejectCode {
    #[error("the request expired before it was executed")]
    Expired,
    #[error("the account is frozen")]
    AccountFrozen,
    #[error("the signing key may not perform this operation")]
    NotAuthorized,
    #[error("an amount, key, seat range or term is invalid")]
    InvalidArgument,
    #[error("the balance is too low")]
    InsufficientFunds,
    #[error("the recipient or seller does not exist")]
    UnknownRecipient,
    #[error("the account already exists")]
    AccountExists,
    #[error("the event does not exist")]
    UnknownEvent,
    #[error("some of the seats were issued before")]
    SeatsAlreadyIssued,
    #[error("the event is cancelled")]
    EventCancelled,
    #[error("the event is not cancelled")]
    EventNotCancelled,
    #[error("the sale is not open yet")]
    SaleNotOpen,
    #[error("a seat is not for sale from this seller")]
    SeatUnavailable,
    #[error("the price exceeds max_total")]
    PriceTooHigh,
    #[error("the account does not hold the ticket")]
    TicketNotHeld,
    #[error("the ticket is listed for sale")]
    TicketListed,
    #[error("the ticket is not listed for sale")]
    TicketNotListed,
    #[error("the ticket is already redeemed")]
    TicketRedeemed,
    #[error("the price exceeds the resale cap")]
    AboveResaleCap,
    #[error("the issuer cannot pay the refund")]
    IssuerCannotPay,
    #[error("a shard that the purchase needs is not accepting messages")]
    RouteCongested,
    #[error(
        "an account is at its daily quota of new state, cancellations or received tickets, or at its limit of payouts or holds"
    )]
    QuotaExceeded,
    #[error("this index of the payout batch is already paid")]
    AlreadyPaid,
    #[error("the payout batch was continued with another list of payments")]
    BatchChanged,
    #[error("the token is not signed by the holder's key")]
    InvalidToken,
    #[error("the token has expired")]
    TokenExpired,
    #[error("the account is not admitted to the presale")]
    NotAdmitted,
    #[error("the account would exceed the event's max_tickets_per_account")]
    TicketLimitExceeded,
    #[error("the hold has expired, has ended or never existed")]
    HoldNotFound,
    #[error("the escrow is needed for refunds, or its escrow_until_ms has not come")]
    EscrowLocked,
    #[error("the event has more orders than its order rate; a new request may succeed")]
    Oversubscribed,
    #[error(
        "the account has been granted the event's max_holds_per_account, or too many failed carts have returned these seats"
    )]
    HoldLimitExceeded,
    #[error(
        "an earlier request with the same operation has claimed this unique reference; it has settled or is in transit"
    )]
    DuplicateReference,
    #[error("an earlier request with another operation has claimed this unique reference")]
    ReferenceConflict,
    #[error("a seller or a payee of the cart has not answered in time; a new request may succeed")]
    LegTimedOut,
    #[error("the event has a draw, and the account's admission time has not come")]
    BeforeAdmission,
    #[error("the account is closed")]
    AccountClosed,
    #[error("the account's controller has restricted this operation")]
    AccountRestricted,
    #[error(
        "the event would have more than 256 seat ranges; issue seats with equal terms as one range, or merge such ranges with SetRows"
    )]
    RangeLimitExceeded,
}

/// The state of a request after one hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// Committed and irreversible, with a receipt still travelling.
    Saved,
    Settled,
    Rejected(RejectCode),
}

impl Status {
    pub fn is_final(self) -> bool {
        self != Self::Saved
    }
}

/// Which limit a [`Refusal::Overloaded`] has met.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum OverloadCause {
    /// The validator sheds load, because its admitted requests are too many or too old.
    #[error("too many requests are pending")]
    PendingRequests,
    #[error("the validator is recovering, catching up or out of disk space, or its clock is unconfirmed")]
    NotReady,
    #[error("the connection has too many watches, proofs or invalid signatures")]
    ConnectionLimit,
    /// Requests that do not need the channel are not affected.
    #[error("the channel to a shard that the request needs is over its backlog limit")]
    ChannelBacklog,
}

impl From<OverloadCause> for Refusal {
    fn from(cause: OverloadCause) -> Self {
        let retry_after_ms = if cause == OverloadCause::ChannelBacklog { 1000 } else { 250 };
        Self::Overloaded { cause, retry_after_ms }
    }
}

/// An answer that writes no record and proves nothing. The client may resend the same bytes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("shard {owner} owns the bucket")]
    WrongShard { owner: ShardId },
    #[error("the bucket is moving; retry in {retry_after_ms} ms")]
    Migrating { retry_after_ms: u32 },
    #[error("the shard is overloaded ({cause}); retry in {retry_after_ms} ms")]
    Overloaded { cause: OverloadCause, retry_after_ms: u32 },
    #[error("the account does not exist or the signing key does not control it")]
    UnknownKey,
    #[error("the signature is invalid")]
    BadSignature,
    #[error("the request is malformed")]
    Malformed,
    #[error("the time in the request id is too far ahead of ledger time")]
    IdInFuture,
    #[error("the request id is older than the retention period, so its outcome is no longer known")]
    OutcomeUnknown,
    /// It replaces `UnknownKey` and `IdInFuture`. The body has had no effect, and never will.
    #[error("the request expired before it was executed")]
    Expired,
    #[error("the record of this old request id cannot be read or written now; retry later")]
    RecordUnavailable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Seat {
    pub number: u32,
    pub terms: TicketTerms,
}

/// What a receipt carries. The hop that applies it is final unless it is marked otherwise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptBody {
    /// Creates the account.
    Open { key: PublicKey, recovery_key: Option<PublicKey> },
    /// Credits the recipient of a transfer. Not final if the recipient is unknown: it emits `Return`.
    Credit { amount: Amount },
    /// Delivers a transferred ticket. Not final if the recipient is unknown: it emits `ReturnTicket`.
    Ticket { event: EventId, seat: Seat },
    /// Carries the buyer's money to the seller. Never final: it emits `Delivery` or `Return`.
    Order { event: EventId, seats: SeatChoice, payment: Amount },
    /// Completes a purchase.
    Delivery { event: EventId, seats: Vec<Seat>, change: Amount },
    /// Carries a ticket to its issuer. Never final: it emits `Refund` or `ReturnTicket`.
    RefundClaim { event: EventId, seat: Seat },
    /// Completes a refund.
    Refund { amount: Amount },
    /// Returns money to the sender and rejects the request.
    Return { amount: Amount, code: RejectCode },
    /// Returns a ticket to the sender and rejects the request.
    ReturnTicket { event: EventId, seat: Seat, code: RejectCode },
    /// The issuer's share of a resale. It is outside the route: its entry is `Saved` and writes no record.
    Royalty { amount: Amount },
    /// The platform's share of a purchase. Like `Royalty`, it is outside the route.
    Fee { amount: Amount },
    /// Completes a cancellation. It reaches the issuer only once every shard knows of it.
    Cancellation { event: EventId },
    /// Redeems a ticket, if `public_key` is its holder's.
    Scan { ticket: TicketId, gate: u32, expires_at_ms: u64, public_key: PublicKey },
    /// Holds seats of the issuer for the sender.
    SeatHold { event: EventId, seats: SeatChoice, max_total: Amount },
    /// Ends the sender's hold of seats.
    SeatRelease { event: EventId, seats: Vec<u32> },
    /// Asks the payer for held funds. Never final: it emits `Captured` or `Return`.
    Capture { hold: RequestId, amount: Amount },
    /// Completes a capture.
    Captured { amount: Amount },
    /// Carries `refund + premium` to the holder, `escrowed` of it from the escrow. Never final: it emits `Recalled` or
    /// `RecallReturn`.
    Recall { ticket: TicketId, refund: Amount, premium: Amount, escrowed: Amount },
    /// Completes a recall.
    Recalled { event: EventId, seat: Seat },
    /// Returns the money of a recall to the issuer and rejects the request.
    RecallReturn { event: EventId, amount: Amount, escrowed: Amount, code: RejectCode },
    /// Tells the sender's bucket of a granted hold. Like `Royalty`, it is outside the route.
    SeatGrant { event: EventId, seats: Vec<Seat>, until_ms: u64 },
    /// A hop of a cart. Except for the decision, it is outside the route.
    Cart(CartReceipt),
    /// Creates the account, with a controller.
    OpenControlled {
        key: PublicKey,
        controller: AccountId,
        restrictions: crate::Restrictions,
        recovery_key: Option<Box<PublicKey>>,
    },
    /// Asks a controlled account for money. Never final: it emits `Debited` or `Return`.
    Debit { amount: Amount, allows_partial: bool },
    /// Completes a debit.
    Debited { amount: Amount },
    /// Applies a controller's action.
    Control { action: crate::AccountAction },
}

#[deny(clippy::wildcard_enum_match_arm)]
impl ReceiptBody {
    /// Returns the money in the receipt.
    pub fn get_amount(&self) -> Amount {
        match self {
            Self::Cart(receipt) => receipt.get_amount(),
            Self::Credit { amount }
            | Self::Order { payment: amount, .. }
            | Self::Delivery { change: amount, .. }
            | Self::Refund { amount }
            | Self::Return { amount, .. }
            | Self::Royalty { amount }
            | Self::Fee { amount }
            | Self::Debited { amount }
            | Self::Captured { amount }
            | Self::RecallReturn { amount, .. } => *amount,
            Self::Recall { refund, premium, .. } => refund.wrapping_add(*premium),
            Self::Open { .. }
            | Self::Ticket { .. }
            | Self::RefundClaim { .. }
            | Self::ReturnTicket { .. }
            | Self::Cancellation { .. }
            | Self::Scan { .. }
            | Self::SeatHold { .. }
            | Self::SeatRelease { .. }
            | Self::OpenControlled { .. }
            | Self::Debit { .. }
            | Self::Control { .. }
            | Self::Capture { .. }
            | Self::SeatGrant { .. }
            | Self::Recalled { .. } => 0,
        }
    }

    /// Returns whether the request can become final without this receipt.
    #[inline]
    pub fn is_outside_route(&self) -> bool {
        match self {
            Self::Cart(receipt) => !receipt.is_decision(),
            Self::Royalty { .. } | Self::Fee { .. } | Self::SeatGrant { .. } => true,
            Self::Open { .. }
            | Self::Credit { .. }
            | Self::Ticket { .. }
            | Self::Order { .. }
            | Self::Delivery { .. }
            | Self::RefundClaim { .. }
            | Self::Refund { .. }
            | Self::Return { .. }
            | Self::ReturnTicket { .. }
            | Self::Cancellation { .. }
            | Self::Scan { .. }
            | Self::SeatHold { .. }
            | Self::SeatRelease { .. }
            | Self::OpenControlled { .. }
            | Self::Debit { .. }
            | Self::Control { .. }
            | Self::Debited { .. }
            | Self::Capture { .. }
            | Self::Captured { .. }
            | Self::Recall { .. }
            | Self::Recalled { .. }
            | Self::RecallReturn { .. } => false,
        }
    }

    /// Returns why the receipt returns value to the request's sender, if it does.
    pub fn get_return_code(&self) -> Option<RejectCode> {
        match self {
            Self::Return { code, .. } | Self::ReturnTicket { code, .. } | Self::RecallReturn { code, .. } => {
                Some(*code)
            }
            Self::Open { .. }
            | Self::Credit { .. }
            | Self::Ticket { .. }
            | Self::Order { .. }
            | Self::Delivery { .. }
            | Self::RefundClaim { .. }
            | Self::Refund { .. }
            | Self::Royalty { .. }
            | Self::Fee { .. }
            | Self::Cancellation { .. }
            | Self::Scan { .. }
            | Self::SeatHold { .. }
            | Self::SeatRelease { .. }
            | Self::OpenControlled { .. }
            | Self::Debit { .. }
            | Self::Control { .. }
            | Self::Debited { .. }
            | Self::Capture { .. }
            | Self::Captured { .. }
            | Self::Recall { .. }
            | Self::SeatGrant { .. }
            | Self::Recalled { .. }
            | Self::Cart(_) => None,
        }
    }

    /// Returns the event and the seats of the tickets in the receipt, unless it belongs to a cart.
    #[inline]
    pub fn get_seats(&self) -> Option<(EventId, &[Seat])> {
        match self {
            Self::Ticket { event, seat }
            | Self::RefundClaim { event, seat }
            | Self::Recalled { event, seat }
            | Self::ReturnTicket { event, seat, .. } => Some((*event, std::slice::from_ref(seat))),
            Self::Delivery { event, seats, .. } => Some((*event, seats)),
            Self::Open { .. }
            | Self::Credit { .. }
            | Self::Order { .. }
            | Self::Refund { .. }
            | Self::Return { .. }
            | Self::Royalty { .. }
            | Self::Fee { .. }
            | Self::Cancellation { .. }
            | Self::Scan { .. }
            | Self::SeatHold { .. }
            | Self::SeatRelease { .. }
            | Self::OpenControlled { .. }
            | Self::Debit { .. }
            | Self::Control { .. }
            | Self::Debited { .. }
            | Self::Capture { .. }
            | Self::Captured { .. }
            | Self::Recall { .. }
            | Self::SeatGrant { .. }
            | Self::RecallReturn { .. }
            | Self::Cart(_) => None,
        }
    }

    /// Returns the tickets in the receipt.
    pub fn list_tickets(&self) -> Vec<TicketId> {
        if let Self::Cart(receipt) = self {
            return receipt.get_carried_offers().iter().flat_map(LegOffer::list_tickets).collect();
        }
        let Some((event, seats)) = self.get_seats() else { return Vec::new() };
        seats.iter().map(|seat| TicketId { event, seat: seat.number }).collect()
    }

    /// Returns the money and the number of tickets in the receipt.
    #[inline]
    pub fn get_value(&self) -> Value {
        let ticket_count = if let Self::Cart(receipt) = self {
            receipt.get_carried_offers().iter().map(LegOffer::count_seats).sum()
        } else {
            self.get_seats().map_or(0, |(_, seats)| seats.len())
        };
        Value { money: self.get_amount(), tickets: ticket_count as u64 }
    }
}

/// One hop of the request `key`, addressed to `account`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub key: RequestKey,
    pub digest: Digest,
    pub account: AccountId,
    /// That of the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    pub body: ReceiptBody,
    /// The slot that the `Return` of a payout frees. Its `Credit` carries it too, and no entry shows it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payout_slot: Option<Box<PayoutSlot>>,
}

/// Precedes `Receipt::payout_slot`, in place of the tag of the body. A receipt without a slot has its released encoding.
const PAYOUT_SLOT_TAG: u8 = u8::MAX;

impl BorshSerialize for Receipt {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.key, &self.digest, &self.account), writer)?;
        write_reference(&self.reference, writer)?;
        if let Some(slot) = &self.payout_slot {
            BorshSerialize::serialize(&(PAYOUT_SLOT_TAG, slot), writer)?;
        }
        BorshSerialize::serialize(&self.body, writer)
    }
}

impl BorshDeserialize for Receipt {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key, digest, account) = BorshDeserialize::deserialize_reader(reader)?;
        let (reference, tag) = read_reference_and_tag(reader)?;
        let (payout_slot, body) = if tag == PAYOUT_SLOT_TAG {
            let (slot, body) = BorshDeserialize::deserialize_reader(reader)?;
            (Some(slot), body)
        } else {
            (None, ReceiptBody::deserialize_variant(reader, tag)?)
        };
        Ok(Self { key, digest, account, reference, body, payout_slot })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// The first and only execution of the request.
    Request { expires_at_ms: Option<u64>, operation: Operation },
    /// The application of a receipt, whether it crossed a channel or stayed inside the shard.
    Receipt(ReceiptBody),
    /// A fresh proof of the record in the bucket of `Entry::account`. It changes nothing.
    Replay,
}

/// One step on one account. It is a leaf of the block's Merkle tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: RequestKey,
    /// The body executed under `key`. A client that sent another body has an id conflict.
    pub digest: Digest,
    pub account: AccountId,
    /// That of the request, on every hop. A replay has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    pub step: Step,
    pub status: Status,
    /// The change of the balance of `account`.
    pub balance_change: i64,
    /// The balance of `account` after the step. It is 0 for an unknown account and for a replay.
    pub balance: Amount,
    /// The seats sold, in the seller's and the buyer's entry of a successful purchase and in its replays. Also the
    /// seats of a successful `SeatHold` or `Recall`, and from protocol 4 that of a free ticket's failed `RefundClaim`.
    pub seats: Vec<u32>,
}

impl BorshSerialize for Entry {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { key, digest, account, reference, step, status, balance_change, balance, seats } = self;
        BorshSerialize::serialize(&(key, digest, account), writer)?;
        write_reference(reference, writer)?;
        BorshSerialize::serialize(&(step, status, balance_change, balance, seats), writer)
    }
}

impl BorshDeserialize for Entry {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key, digest, account) = BorshDeserialize::deserialize_reader(reader)?;
        let (reference, step) = read_reference_and_variant(reader)?;
        let (status, balance_change, balance, seats) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { key, digest, account, reference, step, status, balance_change, balance, seats })
    }
}
