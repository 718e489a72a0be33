"""What a request can do. Field and union order define the signed bytes (docs/wire-format.md)."""

from dataclasses import dataclass
from typing import Annotated

from ._codec import build_hex_codec, build_integer_codec

U8 = Annotated[int, build_integer_codec(1)]
U16 = Annotated[int, build_integer_codec(2)]
U32 = Annotated[int, build_integer_codec(4)]
U64 = Annotated[int, build_integer_codec(8)]
Amount = U64
"""Minor units of the currency."""
AccountId = Annotated[str, build_hex_codec(16)]
RequestId = Annotated[str, build_hex_codec(16)]
PublicKey = Annotated[str, build_hex_codec(32)]
Digest = Annotated[str, build_hex_codec(32)]


@dataclass(frozen=True, slots=True)
class EventId:
    issuer: AccountId
    number: U32


@dataclass(frozen=True, slots=True)
class TicketId:
    event: EventId
    seat: U32


@dataclass(frozen=True, slots=True)
class TicketTerms:
    """Fixed at issue. `royalty_bps` is the issuer's share of a resale, in basis points."""

    face_price: Amount
    royalty_bps: U16
    resale_cap: Amount


@dataclass(frozen=True, slots=True)
class SeatRange:
    first_seat: U32
    seat_count: U32
    terms: TicketTerms
    opens_at_ms: U64 = 0


@dataclass(frozen=True, slots=True)
class NamedSeats:
    """1 to 8 distinct seats in ascending order."""

    numbers: list[U32]


@dataclass(frozen=True, slots=True)
class AnySeats:
    """The 1 to 8 lowest unsold seats. Primary sale only."""

    count: U8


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
    """Debits `max_total`, and the change returns with the tickets. In a primary sale, `seller` is the issuer."""

    seller: AccountId
    event: EventId
    seats: NamedSeats | AnySeats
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
    """Returns a ticket of a cancelled event for its face price."""

    ticket: TicketId


@dataclass(frozen=True, slots=True)
class RotateKey:
    """Replaces the key, and the recovery key if one is given."""

    key: PublicKey
    recovery_key: PublicKey | None = None


@dataclass(frozen=True, slots=True)
class FreezeAccount:
    """A frozen account still receives."""


@dataclass(frozen=True, slots=True)
class UnfreezeAccount:
    """If the account has a recovery key, that key must sign it."""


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
)


@dataclass(frozen=True, slots=True)
class Request:
    """The signed body. The ledger executes at most one body per `sender` and `request_id`."""

    sender: AccountId
    request_id: RequestId
    expires_at_ms: U64 | None
    operation: Operation
