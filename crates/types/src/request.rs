//! Signed client requests. `docs/requests.md` states what each operation does.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::reference::{read_reference_and_variant, write_reference};
use crate::{
    AccountId, Amount, CartLeg, DrawSchedule, EventId, Network, OrderLimits, PayoutSlot, ProtocolVersion,
    Reference, RequestId, RequestKey, SaleRules, ScanToken, SeatSpan, TicketId, hash_value,
};

/// The most seats in one purchase.
pub const MAX_SEATS_PER_PURCHASE: usize = 8;
/// The most seats in one `IssueTickets`.
pub const MAX_SEATS_PER_ISSUE: u32 = 100_000;
/// The most seat ranges in one event.
pub const MAX_RANGES_PER_EVENT: usize = 256;
/// The most events that one issuer may cancel in one UTC day of ledger time. Every shard stores each of them.
pub const MAX_CANCELLATIONS_PER_DAY: u32 = 10_000;
/// The denominator of royalties and fees.
pub const BASIS_POINTS: u16 = 10_000;

/// Conditions fixed at issue. They travel with the ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct TicketTerms {
    /// The primary price, and the refund after a cancellation.
    pub face_price: Amount,
    /// The issuer's share of each resale, in basis points, rounded down.
    pub royalty_bps: u16,
    /// The highest listing price.
    pub resale_cap: Amount,
}

/// `seat_count` consecutive seats from `first_seat`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SeatRange {
    pub first_seat: u32,
    pub seat_count: u32,
    pub terms: TicketTerms,
    /// The ledger time from which the primary sale is open.
    pub opens_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatChoice {
    /// Distinct seats in ascending order.
    Named(Vec<u32>),
    /// This many of the issuer's lowest unsold seats whose sale is open. Primary sale only.
    Any(u8),
    /// The lowest `count` available neighbors in one row, optionally `within` a span. Primary sale only.
    Adjacent { count: u8, within: Option<SeatSpan> },
    /// Seats that the buyer has on hold, distinct and in ascending order. It confirms their hold.
    Held(Vec<u32>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Only the registrar may send it.
    OpenAccount {
        account: AccountId,
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    },
    Transfer {
        to: AccountId,
        amount: Amount,
    },
    /// The sender is the issuer.
    IssueTickets {
        event_number: u32,
        range: SeatRange,
    },
    ListTicket {
        ticket: TicketId,
        price: Amount,
    },
    CancelListing {
        ticket: TicketId,
    },
    /// Debits `max_total`; the change returns with the tickets.
    Purchase {
        seller: AccountId,
        event: EventId,
        seats: SeatChoice,
        max_total: Amount,
    },
    TransferTicket {
        ticket: TicketId,
        to: AccountId,
    },
    RedeemTicket {
        ticket: TicketId,
    },
    /// The sender is the issuer.
    CancelEvent {
        event_number: u32,
    },
    RefundTicket {
        ticket: TicketId,
    },
    /// Replaces the key. `recovery_key` replaces the recovery key if present.
    RotateKey {
        key: PublicKey,
        recovery_key: Option<PublicKey>,
    },
    FreezeAccount,
    UnfreezeAccount,
    /// A transfer that is made at most once per slot. A return frees the slot, but not under protocol 3.
    Payout {
        to: AccountId,
        amount: Amount,
        slot: PayoutSlot,
    },
    /// Redeems the ticket of `token`. The sender is the token's scanner.
    ScanTicket {
        token: Box<ScanToken>,
        gate: u32,
    },
    RepriceListing {
        ticket: TicketId,
        price: Amount,
    },
    /// Replaces all rules of the sender's event.
    SetSaleRules {
        event_number: u32,
        rules: SaleRules,
    },
    /// Admits accounts to the presale of the sender's event, or ends their admission.
    AdmitAccounts {
        event_number: u32,
        accounts: Vec<AccountId>,
        is_admitted: bool,
    },
    /// Changes the given properties for later sales of the sender's seats.
    UpdateSeats {
        event_number: u32,
        seats: SeatSpan,
        face_price: Option<Amount>,
        opens_at_ms: Option<u64>,
        is_withdrawn: Option<bool>,
    },
    /// Divides the sender's seats from `first_seat` on into consecutive rows.
    SetRows {
        event_number: u32,
        first_seat: u32,
        row_lengths: Vec<u16>,
    },
    /// Takes unsold seats off sale for the event's `hold_ms`. It checks the funds and debits nothing.
    HoldSeats {
        event: EventId,
        seats: SeatChoice,
        max_total: Amount,
    },
    /// Ends the hold of `seats`, which are distinct and in ascending order.
    ReleaseSeats {
        event: EventId,
        seats: Vec<u32>,
    },
    /// Reserves `amount` for `to` until the ledger time `until_ms`. The request's id identifies the hold.
    HoldFunds {
        to: AccountId,
        amount: Amount,
        until_ms: u64,
    },
    /// Takes `amount` from a hold for the sender, and frees the rest. An amount of 0 voids the hold.
    CaptureFunds {
        payer: AccountId,
        hold: RequestId,
        amount: Amount,
    },
    /// The issuer takes `ticket` from `holder` and pays `refund`, at most the face price, plus `premium`.
    RecallTicket {
        ticket: TicketId,
        holder: AccountId,
        refund: Amount,
        premium: Amount,
    },
    /// Ends the escrow of the sender's event, and pays the fee on it.
    ReleaseEscrow {
        event_number: u32,
    },
    /// Replaces the order rate and the limit on holds of the sender's event.
    SetOrderLimits {
        event_number: u32,
        limits: OrderLimits,
    },
    /// Purchases and payments that all take effect, or none does.
    Cart {
        legs: Vec<CartLeg>,
    },
    /// Lists a held or listed ticket that only `buyer` can purchase.
    ListTicketForBuyer {
        ticket: TicketId,
        price: Amount,
        buyer: AccountId,
    },
    /// Orders the buyers of the sender's event by a draw, or changes the times of that draw.
    ScheduleDraw {
        event_number: u32,
        schedule: DrawSchedule,
    },
    /// Like `OpenAccount`, for an account that `controller` may debit, restrict, freeze and close.
    OpenControlledAccount {
        account: AccountId,
        key: PublicKey,
        controller: AccountId,
        restrictions: crate::Restrictions,
        recovery_key: Option<Box<PublicKey>>,
    },
    /// Makes the registrar the sender's controller, for good.
    AcceptController,
    /// The controller of `account` takes `amount` from it, or with `allows_partial` as much of that as is available.
    DebitAccount {
        account: AccountId,
        amount: Amount,
        allows_partial: bool,
    },
    /// The sender is the controller of `account`.
    ControlAccount {
        account: AccountId,
        action: crate::AccountAction,
    },
    /// Replaces the `resale_cap` of `seats` in the sender's event. Sold and held seats keep theirs.
    SetResaleCap {
        event_number: u32,
        seats: SeatSpan,
        resale_cap: Amount,
    },
}

/// The body of a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub key: RequestKey,
    /// A request first executed at a later ledger time is rejected as `expired`.
    pub expires_at_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
    pub operation: Operation,
}

impl BorshSerialize for Request {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.key, self.expires_at_ms), writer)?;
        write_reference(&self.reference, writer)?;
        BorshSerialize::serialize(&self.operation, writer)
    }
}

impl BorshDeserialize for Request {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key, expires_at_ms) = BorshDeserialize::deserialize_reader(reader)?;
        let (reference, operation) = read_reference_and_variant(reader)?;
        Ok(Self { key, expires_at_ms, reference, operation })
    }
}

impl Request {
    /// Returns the first protocol version that has the request's operation and fields.
    #[inline]
    pub fn get_min_version(&self) -> ProtocolVersion {
        let reference_version = self.reference.map_or(ProtocolVersion::V1, |_| ProtocolVersion::V5);
        self.operation.get_min_version().max(reference_version)
    }

    /// Returns the hash that is signed, and that identifies the body in records and entries.
    pub fn compute_digest(&self) -> Digest {
        hash_value("mojave/request:", self)
    }

    pub fn sign(self, network: &Network, secret_key: &SecretKey) -> SignedRequest {
        let signature = secret_key.sign(&network.request_domain, &self.compute_digest());
        SignedRequest { request: self, public_key: secret_key.public_key(), signature }
    }
}

/// The size of the largest well-formed `SignedRequest`, which is a full `Cart` with an expiry and a reference.
pub const MAX_SIGNED_REQUEST_BYTES: usize = 1236;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedRequest {
    pub request: Request,
    pub public_key: PublicKey,
    pub signature: Signature,
}

impl SignedRequest {
    /// Returns whether `public_key` signed the body, and a token in it has a valid signature too. Execution decides
    /// whether those keys control their accounts.
    pub fn verify(&self, network: &Network) -> bool {
        self.request.operation.get_scan_token().is_none_or(|token| token.verify(network))
            && self.public_key.verify(
                &network.request_domain,
                &self.request.compute_digest(),
                &self.signature,
            )
    }
}
