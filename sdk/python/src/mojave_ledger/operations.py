# Generated from the Rust types by `cargo run --release -p mojave-sdk-codegen`. Do not edit.
"""What a request can do. Field and union order define the signed bytes (docs/wire-format.md)."""

from dataclasses import dataclass
from typing import Annotated

from ._codec import build_hex_codec, build_integer_codec

U8 = Annotated[int, build_integer_codec(1)]
U16 = Annotated[int, build_integer_codec(2)]
U32 = Annotated[int, build_integer_codec(4)]
U64 = Annotated[int, build_integer_codec(8)]
I64 = Annotated[int, build_integer_codec(8, signed=True)]

MAX_SEATS_PER_PURCHASE = 8


AccountId = Annotated[str, build_hex_codec(16)]


RequestId = Annotated[str, build_hex_codec(16)]
"""A UUIDv7. The ledger interprets only its first 48 bits, a time in milliseconds since the Unix epoch."""


PublicKey = Annotated[str, build_hex_codec(32)]


Amount = U64
"""Minor units of the currency. The supply is at most `i64::MAX`."""


@dataclass(frozen=True, slots=True)
class TicketTerms:
    """Conditions fixed at issue. They travel with the ticket."""
    face_price: Amount
    """The primary price, and the refund after a cancellation."""
    royalty_bps: U16
    """The issuer's share of each resale, in basis points, rounded down."""
    resale_cap: Amount
    """The highest listing price."""


@dataclass(frozen=True, slots=True)
class SeatRange:
    """`seat_count` consecutive seats from `first_seat`."""
    first_seat: U32
    seat_count: U32
    terms: TicketTerms
    opens_at_ms: U64 = 0
    """The ledger time from which the primary sale is open."""


@dataclass(frozen=True, slots=True)
class EventId:
    issuer: AccountId
    number: U32


@dataclass(frozen=True, slots=True)
class TicketId:
    event: EventId
    seat: U32


@dataclass(frozen=True, slots=True)
class NamedSeats:
    """Distinct seats in ascending order."""
    numbers: list[U32]


@dataclass(frozen=True, slots=True)
class AnySeats:
    """This many of the issuer's lowest unsold seats whose sale is open. Primary sale only."""
    count: U8


SeatChoice = (
    NamedSeats
    | AnySeats
)


PayoutBatchId = Annotated[str, build_hex_codec(16)]
"""Identifies a batch among those of one payer."""


@dataclass(frozen=True, slots=True)
class PayoutSlot:
    """The position of a payment in a batch. The ledger only compares and adds its hashes."""
    batch: PayoutBatchId
    index: U32
    """Each index of a batch is paid at most once."""
    manifest_hash: U64
    """Identifies the list of payments to which the index refers."""
    base_checksum: U64
    """The checksum that the batch must have if its last payment had another manifest. A new batch has 0."""
    payment_hash: U64
    """It is added to the checksum of the batch, modulo 2^64."""


@dataclass(frozen=True, slots=True)
class OpenAccount:
    """Only the registrar may send it."""
    account: AccountId
    key: PublicKey
    recovery_key: PublicKey | None = None


@dataclass(frozen=True, slots=True)
class Transfer:
    to: AccountId
    amount: Amount


@dataclass(frozen=True, slots=True)
class IssueTickets:
    """The sender is the issuer."""
    event_number: U32
    range: SeatRange


@dataclass(frozen=True, slots=True)
class ListTicket:
    ticket: TicketId
    price: Amount


@dataclass(frozen=True, slots=True)
class CancelListing:
    ticket: TicketId


@dataclass(frozen=True, slots=True)
class Purchase:
    """Debits `max_total`; the change returns with the tickets."""
    seller: AccountId
    event: EventId
    seats: SeatChoice
    max_total: Amount


@dataclass(frozen=True, slots=True)
class TransferTicket:
    ticket: TicketId
    to: AccountId


@dataclass(frozen=True, slots=True)
class RedeemTicket:
    ticket: TicketId


@dataclass(frozen=True, slots=True)
class CancelEvent:
    """The sender is the issuer."""
    event_number: U32


@dataclass(frozen=True, slots=True)
class RefundTicket:
    ticket: TicketId


@dataclass(frozen=True, slots=True)
class RotateKey:
    """Replaces the key. `recovery_key` replaces the recovery key if present."""
    key: PublicKey
    recovery_key: PublicKey | None = None


@dataclass(frozen=True, slots=True)
class FreezeAccount:
    pass


@dataclass(frozen=True, slots=True)
class UnfreezeAccount:
    pass


@dataclass(frozen=True, slots=True)
class Payout:
    """A transfer that is made at most once per slot. Check first that `to` exists: a return frees no slot."""
    to: AccountId
    amount: Amount
    slot: PayoutSlot


Operation = (
    OpenAccount
    | Transfer
    | IssueTickets
    | ListTicket
    | CancelListing
    | Purchase
    | TransferTicket
    | RedeemTicket
    | CancelEvent
    | RefundTicket
    | RotateKey
    | FreezeAccount
    | UnfreezeAccount
    | Payout
)


@dataclass(frozen=True, slots=True)
class Request:
    """The body of a request."""
    sender: AccountId
    request_id: RequestId
    expires_at_ms: U64 | None
    """A request first executed at a later ledger time is rejected as `expired`."""
    operation: Operation


Digest = Annotated[str, build_hex_codec(32)]
"""A 256-bit hash."""
