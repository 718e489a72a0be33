"""What calls return. Only `Outcome` carries a proof; the gateway checks reads against a quorum."""

from dataclasses import dataclass, field
from typing import Literal

from ._wire import RejectCode
from .operations import (
    AccountId,
    Amount,
    Digest,
    EventId,
    PublicKey,
    Reference,
    RequestId,
    Restrictions,
    SaleRules,
    SeatRange,
    TicketId,
    TicketTerms,
)

Status = Literal["saved", "settled", "rejected"]


@dataclass(frozen=True, slots=True)
class Outcome:
    """A verified entry of a certified block. `proof.hex()` is what `mojave verify` reads.

    `leg_index` is the leg that has caused the rejection of a cart. `debited_amount` is what a settled debit has taken.
    """

    sender: AccountId
    request_id: RequestId
    digest: Digest
    status: Status
    rejection: RejectCode | None
    seats: list[int]
    shard: int
    height: int
    ledger_time_ms: int
    proof: bytes = field(repr=False)
    leg_index: int | None = None
    debited_amount: Amount | None = None


@dataclass(frozen=True, slots=True)
class Account:
    id: AccountId
    bucket: int
    balance: Amount
    key: PublicKey
    recovery_key: PublicKey | None
    is_frozen: bool


@dataclass(frozen=True, slots=True)
class AccountControls:
    """`is_freeze_locked` says that the account is frozen, and only the controller can unfreeze it."""

    controller: AccountId
    restrictions: Restrictions
    is_freeze_locked: bool
    is_closed: bool


@dataclass(frozen=True, slots=True)
class RequestRecord:
    digest: Digest
    status: Status
    rejection: RejectCode | None
    seats: list[int]
    leg_index: int | None = None
    debited_amount: Amount | None = None


@dataclass(frozen=True, slots=True)
class Scan:
    gate: int
    time_ms: int


@dataclass(frozen=True, slots=True)
class Ticket:
    """`price` is the asking price of a listed ticket, and `scan` is its redemption by a scanner."""

    id: TicketId
    terms: TicketTerms
    state: Literal["held", "listed", "redeemed", "void"]
    price: Amount | None
    scan: Scan | None = None


@dataclass(frozen=True, slots=True)
class Event:
    id: EventId
    ranges: list[SeatRange]
    unsold_count: int
    is_cancelled: bool


@dataclass(frozen=True, slots=True)
class Sale:
    rules: SaleRules
    escrow: Amount


@dataclass(frozen=True, slots=True)
class SeatStatus:
    seat: int
    state: Literal["available", "held", "sold", "withdrawn"]
    is_row_start: bool


@dataclass(frozen=True, slots=True)
class HeldSeat:
    seat: int
    terms: TicketTerms
    until_ms: int


@dataclass(frozen=True, slots=True)
class Buyer:
    is_admitted: bool
    bought_count: int
    holds: list[HeldSeat]


@dataclass(frozen=True, slots=True)
class FundsHold:
    id: RequestId
    to: AccountId
    amount: Amount
    until_ms: int


@dataclass(frozen=True, slots=True)
class Reserves:
    """`total` is the part of the balance that cannot be spent. `escrow` includes the money of undecided carts."""

    total: Amount
    escrow: Amount
    holds: list[FundsHold]


@dataclass(frozen=True, slots=True)
class Listing:
    seat: int
    seller: AccountId
    price: Amount


@dataclass(frozen=True, slots=True)
class BalanceRow:
    """The balance of `account`, or with a `request_id`, the money in flight of that request of it."""

    account: AccountId
    request_id: RequestId | None
    amount: Amount


@dataclass(frozen=True, slots=True)
class Holding:
    """`resale_price` is that of the ticket's last resale, or 0."""

    seat: int
    holder: AccountId
    state: Literal["held", "listed", "redeemed", "in_flight", "returned"]
    face_price: Amount
    resale_price: Amount


@dataclass(frozen=True, slots=True)
class SaleAmounts:
    gross: Amount
    fee: Amount
    royalty: Amount


@dataclass(frozen=True, slots=True)
class Entry:
    """One hop of one request, on one account. docs/indexer.md describes the fields."""

    sequence: int
    shard: int
    height: int
    ledger_time_ms: int
    account: AccountId
    sender: AccountId
    request_id: RequestId
    kind: str
    status: Status
    rejection: RejectCode | None
    counterparty: AccountId | None
    balance_change: int
    balance: Amount
    tickets: list[TicketId]
    price: Amount | None
    sale: SaleAmounts | None = None
    event: EventId | None = None
    amount: Amount | None = None
    leg_index: int | None = None
    reference: Reference | None = None


@dataclass(frozen=True, slots=True)
class ChangePage:
    """Store `next_cursor` in the transaction that processes `items`, and no entry is missed or repeated."""

    items: list[Entry]
    next_cursor: str
