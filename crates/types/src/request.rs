//! Signed client requests. `docs/requests.md` states what each operation does.

use borsh::{BorshDeserialize, BorshSerialize};
use mojave_crypto::{Digest, PublicKey, SecretKey, Signature};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, EventId, Network, PayoutSlot, ProtocolVersion, RequestKey, TicketId, hash_value,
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
    /// A transfer that is made at most once per slot. Check first that `to` exists: a return frees no slot.
    Payout {
        to: AccountId,
        amount: Amount,
        slot: PayoutSlot,
    },
}

#[deny(clippy::wildcard_enum_match_arm)]
impl Operation {
    /// Returns the first protocol version that has the operation.
    #[inline]
    pub fn get_min_version(&self) -> ProtocolVersion {
        match self {
            Self::Payout { .. } => ProtocolVersion::V3,
            Self::OpenAccount { .. }
            | Self::Transfer { .. }
            | Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::Purchase { .. }
            | Self::TransferTicket { .. }
            | Self::RedeemTicket { .. }
            | Self::CancelEvent { .. }
            | Self::RefundTicket { .. }
            | Self::RotateKey { .. }
            | Self::FreezeAccount
            | Self::UnfreezeAccount => ProtocolVersion::V1,
        }
    }

    /// Returns the account of the second hop, if the operation has one.
    pub fn get_counterparty(&self) -> Option<AccountId> {
        match self {
            Self::OpenAccount { account, .. } => Some(*account),
            Self::Transfer { to, .. } | Self::Payout { to, .. } | Self::TransferTicket { to, .. } => {
                Some(*to)
            }
            Self::Purchase { seller, .. } => Some(*seller),
            Self::RefundTicket { ticket } => Some(ticket.event.issuer),
            Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::RedeemTicket { .. }
            | Self::CancelEvent { .. }
            | Self::RotateKey { .. }
            | Self::FreezeAccount
            | Self::UnfreezeAccount => None,
        }
    }

    /// Returns whether the last hop is always on the sender's account, and may follow work on other shards.
    pub fn is_round_trip(&self) -> bool {
        match self {
            Self::Purchase { .. } | Self::RefundTicket { .. } | Self::CancelEvent { .. } => true,
            Self::OpenAccount { .. }
            | Self::Transfer { .. }
            | Self::Payout { .. }
            | Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::TransferTicket { .. }
            | Self::RedeemTicket { .. }
            | Self::RotateKey { .. }
            | Self::FreezeAccount
            | Self::UnfreezeAccount => false,
        }
    }

    /// Returns whether the variable-size fields are within their limits. Other requests are never ordered.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Purchase { seats: SeatChoice::Named(seats), .. } => {
                (1..=MAX_SEATS_PER_PURCHASE).contains(&seats.len()) && seats.is_sorted_by(|a, b| a < b)
            }
            Self::Purchase { seats: SeatChoice::Any(count), .. } => {
                (1..=MAX_SEATS_PER_PURCHASE).contains(&usize::from(*count))
            }
            Self::OpenAccount { .. }
            | Self::Transfer { .. }
            | Self::Payout { .. }
            | Self::IssueTickets { .. }
            | Self::ListTicket { .. }
            | Self::CancelListing { .. }
            | Self::TransferTicket { .. }
            | Self::RedeemTicket { .. }
            | Self::CancelEvent { .. }
            | Self::RefundTicket { .. }
            | Self::RotateKey { .. }
            | Self::FreezeAccount
            | Self::UnfreezeAccount => true,
        }
    }
}

/// The body of a request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Request {
    pub key: RequestKey,
    /// A request first executed at a later ledger time is rejected as `expired`.
    pub expires_at_ms: Option<u64>,
    pub operation: Operation,
}

impl Request {
    /// Returns the hash that is signed, and that identifies the body in records and entries.
    pub fn compute_digest(&self) -> Digest {
        hash_value("mojave/request:", self)
    }

    pub fn sign(self, network: &Network, secret_key: &SecretKey) -> SignedRequest {
        let signature = secret_key.sign(&network.request_domain, &self.compute_digest());
        SignedRequest { request: self, public_key: secret_key.public_key(), signature }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedRequest {
    pub request: Request,
    pub public_key: PublicKey,
    pub signature: Signature,
}

impl SignedRequest {
    /// Returns whether `public_key` signed the body. Execution decides whether that key controls the account.
    pub fn verify(&self, network: &Network) -> bool {
        self.public_key.verify(&network.request_domain, &self.request.compute_digest(), &self.signature)
    }
}
