"""The layout of genesis, certificates and entries (docs/wire-format.md)."""

from dataclasses import dataclass
from typing import Annotated, Literal

from ._codec import build_hex_codec, build_integer_codec
from .operations import (
    U16,
    U32,
    U64,
    AccountId,
    Amount,
    AnySeats,
    Digest,
    EventId,
    NamedSeats,
    Operation,
    PublicKey,
    Request,
    RequestId,
    TicketTerms,
)

I64 = Annotated[int, build_integer_codec(8, signed=True)]
Signature = Annotated[str, build_hex_codec(64)]
RejectCode = Literal[
    "expired",
    "account_frozen",
    "not_authorized",
    "invalid_argument",
    "insufficient_funds",
    "unknown_recipient",
    "account_exists",
    "unknown_event",
    "seats_already_issued",
    "event_cancelled",
    "event_not_cancelled",
    "sale_not_open",
    "seat_unavailable",
    "price_too_high",
    "ticket_not_held",
    "ticket_listed",
    "ticket_not_listed",
    "ticket_redeemed",
    "above_resale_cap",
    "issuer_cannot_pay",
    "route_congested",
]


@dataclass(frozen=True, slots=True)
class Envelope:
    request: Request
    public_key: PublicKey
    signature: Signature


@dataclass(frozen=True, slots=True)
class Parameters:
    record_retention_ms: U64
    max_id_lead_ms: U64
    fee_bps: U16
    snapshot_interval_ms: U64
    snapshot_interval_entries: U64
    max_channel_backlog_bytes: U64
    load_report_interval_ms: U64
    max_concurrent_moves: U32
    max_moving_bytes: U64
    move_cooldown_ms: U64
    staging_grace_ms: U64


@dataclass(frozen=True, slots=True)
class Validator:
    public_key: PublicKey
    coin_key: PublicKey


@dataclass(frozen=True, slots=True)
class Committee:
    validators: list[Validator]


@dataclass(frozen=True, slots=True)
class GenesisAccount:
    id: AccountId
    key: PublicKey
    recovery_key: PublicKey | None
    balance: Amount


@dataclass(frozen=True, slots=True)
class PromoterAccount:
    bucket: U16
    ticket_count: U32
    extra_wallet_count: U32


@dataclass(frozen=True, slots=True)
class Population:
    seed: U64
    wallet_count: U32
    initial_balance: Amount
    promoter_accounts: list[PromoterAccount]


@dataclass(frozen=True, slots=True)
class Genesis:
    format_version: U16
    name: str
    is_test_network: bool
    created_at_ms: U64
    parameters: Parameters
    committees: list[Committee]
    planner_key: PublicKey
    operator_key: PublicKey
    registrar: AccountId
    fee_account: AccountId
    accounts: list[GenesisAccount]
    population: Population | None


@dataclass(frozen=True, slots=True)
class Value:
    money: U64
    tickets: U64


@dataclass(frozen=True, slots=True)
class Totals:
    held: Value
    parked: Value
    sent: Value
    received: Value
    issued_tickets: U64


@dataclass(frozen=True, slots=True)
class BlockHeader:
    shard: U16
    height: U64
    parent: Digest
    epoch: U64
    ledger_time_ms: U64
    eligible: U32
    entries_root: Digest
    channels_root: Digest
    events_hash: Digest
    write_set_hash: Digest
    totals: Totals


@dataclass(frozen=True, slots=True)
class Certificate:
    header: BlockHeader
    descendants: list[BlockHeader]
    signers: U32
    signatures: list[Signature]


@dataclass(frozen=True, slots=True)
class Seat:
    number: U32
    terms: TicketTerms


@dataclass(frozen=True, slots=True)
class Open:
    key: PublicKey
    recovery_key: PublicKey | None


@dataclass(frozen=True, slots=True)
class Credit:
    amount: Amount


@dataclass(frozen=True, slots=True)
class Ticket:
    event: EventId
    seat: Seat


@dataclass(frozen=True, slots=True)
class Order:
    event: EventId
    seats: NamedSeats | AnySeats
    payment: Amount


@dataclass(frozen=True, slots=True)
class Delivery:
    event: EventId
    seats: list[Seat]
    change: Amount


@dataclass(frozen=True, slots=True)
class RefundClaim:
    event: EventId
    seat: Seat


@dataclass(frozen=True, slots=True)
class Refund:
    amount: Amount


@dataclass(frozen=True, slots=True)
class Return:
    amount: Amount
    code: RejectCode


@dataclass(frozen=True, slots=True)
class ReturnTicket:
    event: EventId
    seat: Seat
    code: RejectCode


@dataclass(frozen=True, slots=True)
class Royalty:
    amount: Amount


@dataclass(frozen=True, slots=True)
class Fee:
    amount: Amount


@dataclass(frozen=True, slots=True)
class RequestStep:
    expires_at_ms: U64 | None
    operation: Operation


@dataclass(frozen=True, slots=True)
class ReceiptStep:
    body: Open | Credit | Ticket | Order | Delivery | RefundClaim | Refund | Return | ReturnTicket | Royalty | Fee


@dataclass(frozen=True, slots=True)
class ReplayStep:
    pass


@dataclass(frozen=True, slots=True)
class Saved:
    pass


@dataclass(frozen=True, slots=True)
class Settled:
    pass


@dataclass(frozen=True, slots=True)
class Rejected:
    code: RejectCode


@dataclass(frozen=True, slots=True)
class Entry:
    sender: AccountId
    request_id: RequestId
    digest: Digest
    account: AccountId
    step: RequestStep | ReceiptStep | ReplayStep
    status: Saved | Settled | Rejected
    balance_change: I64
    balance: Amount
    seats: list[U32]


@dataclass(frozen=True, slots=True)
class MerklePath:
    index: U32
    siblings: list[Digest]
