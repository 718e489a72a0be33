# Generated from the Rust types by `cargo run --release -p mojave-sdk-codegen`. Do not edit.
"""What a request can do. Field and union order define the signed bytes (docs/wire-format.md)."""

from dataclasses import dataclass, field
from typing import Annotated, Literal

from ._codec import build_hex_codec, build_integer_codec, build_tagged_option_codec

U8 = Annotated[int, build_integer_codec(1)]
U16 = Annotated[int, build_integer_codec(2)]
U32 = Annotated[int, build_integer_codec(4)]
U64 = Annotated[int, build_integer_codec(8)]
I64 = Annotated[int, build_integer_codec(8, signed=True)]

MAX_SEATS_PER_PURCHASE = 8
MAX_ACCOUNTS_PER_ADMISSION = 32
MAX_ROWS_PER_UPDATE = 256
MAX_CART_LEGS = 16
MAX_CART_SEATS = 64
MAX_SIGNED_REQUEST_BYTES = 1236
REFERENCE_TAG = 254


AccountId = Annotated[str, build_hex_codec(16)]


RequestId = Annotated[str, build_hex_codec(16)]
"""A UUIDv7. The ledger interprets only its first 48 bits, a time in milliseconds since the Unix epoch."""


ReferenceId = Annotated[str, build_hex_codec(16)]


@dataclass(frozen=True, slots=True)
class Reference:
    """The sender's own name for a request. It is signed, and every hop shows it."""
    id: ReferenceId
    code: U16
    """The sender's category, such as a top-up or a chargeback."""
    is_unique: bool
    """Whether at most one request of the sender ever succeeds with this `id` and `code`."""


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
class SeatSpan:
    """`seat_count` consecutive seat numbers from `first_seat`, issued or not."""
    first_seat: U32
    seat_count: U32


@dataclass(frozen=True, slots=True)
class NamedSeats:
    """Distinct seats in ascending order."""
    numbers: list[U32]


@dataclass(frozen=True, slots=True)
class AnySeats:
    """This many of the issuer's lowest unsold seats whose sale is open. Primary sale only."""
    count: U8


@dataclass(frozen=True, slots=True)
class AdjacentSeats:
    """The lowest `count` available neighbors in one row, optionally `within` a span. Primary sale only."""
    count: U8
    within: SeatSpan | None = None


@dataclass(frozen=True, slots=True)
class HeldSeats:
    """Seats that the buyer has on hold, distinct and in ascending order. It confirms their hold."""
    numbers: list[U32]


SeatChoice = (
    NamedSeats
    | AnySeats
    | AdjacentSeats
    | HeldSeats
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
class ScanPermit:
    """The permission of `holder` for the account `scanner` to redeem `ticket`."""
    holder: AccountId
    ticket: TicketId
    scanner: AccountId
    expires_at_ms: U64
    """The last ledger time at which it is valid."""


Signature = Annotated[str, build_hex_codec(64)]


@dataclass(frozen=True, slots=True)
class ScanToken:
    """A permit with the signature of the holder's key."""
    permit: ScanPermit
    public_key: PublicKey
    signature: Signature


RefundPolicy = Literal[
    "face_price",
    "resale_price",
]
"""What the issuer pays for a ticket of a cancelled event. The ledger enforces the face price as the minimum."""


@dataclass(frozen=True, slots=True)
class SaleRules:
    """The rules of a primary sale. An absent rule does not apply."""
    max_tickets_per_account: U32 | None = None
    """The most seats that one account buys and has on hold. Only purchases under a limit count."""
    hold_ms: U32 | None = None
    """The duration of a seat hold. Without it, seats cannot be held."""
    presale_ends_at_ms: U64 | None = None
    """Before this ledger time, only admitted accounts buy or hold seats."""
    escrow_until_ms: U64 | None = None
    """The proceeds stay reserved for refunds until `ReleaseEscrow`, which needs this ledger time."""
    refund_policy: RefundPolicy | None = None
    """The default is the face price."""


@dataclass(frozen=True, slots=True)
class OrderLimits:
    """An issuer's limits for an oversubscribed event. `docs/oversubscription.md` defines them."""
    orders_per_s: U32 | None = None
    """The primary orders and holds per second that reach the issuer. Without it, the rate is automatic."""
    max_holds_per_account: U32 | None = None
    """The most holds that one account is ever granted. Only holds under a limit count."""


@dataclass(frozen=True, slots=True)
class PurchaseLeg:
    seller: AccountId
    event: EventId
    seats: SeatChoice
    max_total: Amount


@dataclass(frozen=True, slots=True)
class PaymentLeg:
    to: AccountId
    amount: Amount


CartLeg = (
    PurchaseLeg
    | PaymentLeg
)
"""One part of a cart, with the fields of a `Purchase` or of a `Transfer`."""


@dataclass(frozen=True, slots=True)
class DrawSchedule:
    """The ledger times of a draw, in ascending order."""
    closes_at_ms: U64
    """The seed is drawn at this time. An account that is opened later comes last."""
    starts_at_ms: U64
    """The admission time of the lowest rank."""
    ends_at_ms: U64
    """From this time on, every account is admitted."""


@dataclass(frozen=True, slots=True)
class Restrictions:
    """What a controlled account may not do."""
    blocks_transfers: bool = False
    """Transfers of money and tickets, payouts and holds of money."""
    blocks_purchases: bool = False
    """Purchases and holds of seats."""
    blocks_listings: bool = False
    """New and repriced listings."""
    blocks_issuing: bool = False


@dataclass(frozen=True, slots=True)
class VoidHoldsAction:
    """Ends one hold of money, or without `hold` all of them."""
    hold: RequestId | None = None


@dataclass(frozen=True, slots=True)
class RestrictAction:
    """Replaces all restrictions."""
    restrictions: Restrictions


@dataclass(frozen=True, slots=True)
class FreezeAction:
    """Only the controller can undo it."""


@dataclass(frozen=True, slots=True)
class UnfreezeAction:
    pass


@dataclass(frozen=True, slots=True)
class CloseAction:
    """Freezes the account, voids its holds and makes transfers to it return. Its balance and its escrows stay."""


@dataclass(frozen=True, slots=True)
class ReopenAction:
    """Undoes a closure, but not its freeze."""


@dataclass(frozen=True, slots=True)
class SetControllerAction:
    """Passes all rights of the controller to another account."""
    controller: AccountId


@dataclass(frozen=True, slots=True)
class ReleaseEscrowAction:
    """Sends `ReleaseEscrow` on behalf of the account, with the same checks and the same fee."""
    event_number: U32


AccountAction = (
    VoidHoldsAction
    | RestrictAction
    | FreezeAction
    | UnfreezeAction
    | CloseAction
    | ReopenAction
    | SetControllerAction
    | ReleaseEscrowAction
)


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
    """A transfer that is made at most once per slot. A return frees the slot, but not under protocol 3."""
    to: AccountId
    amount: Amount
    slot: PayoutSlot


@dataclass(frozen=True, slots=True)
class ScanTicket:
    """Redeems the ticket of `token`. The sender is the token's scanner."""
    token: ScanToken
    gate: U32


@dataclass(frozen=True, slots=True)
class RepriceListing:
    ticket: TicketId
    price: Amount


@dataclass(frozen=True, slots=True)
class SetSaleRules:
    """Replaces all rules of the sender's event."""
    event_number: U32
    rules: SaleRules


@dataclass(frozen=True, slots=True)
class AdmitAccounts:
    """Admits accounts to the presale of the sender's event, or ends their admission."""
    event_number: U32
    accounts: list[AccountId]
    is_admitted: bool


@dataclass(frozen=True, slots=True)
class UpdateSeats:
    """Changes the given properties for later sales of the sender's seats."""
    event_number: U32
    seats: SeatSpan
    face_price: Amount | None = None
    opens_at_ms: U64 | None = None
    is_withdrawn: bool | None = None


@dataclass(frozen=True, slots=True)
class SetRows:
    """Divides the sender's seats from `first_seat` on into consecutive rows."""
    event_number: U32
    first_seat: U32
    row_lengths: list[U16]


@dataclass(frozen=True, slots=True)
class HoldSeats:
    """Takes unsold seats off sale for the event's `hold_ms`. It checks the funds and debits nothing."""
    event: EventId
    seats: SeatChoice
    max_total: Amount


@dataclass(frozen=True, slots=True)
class ReleaseSeats:
    """Ends the hold of `seats`, which are distinct and in ascending order."""
    event: EventId
    seats: list[U32]


@dataclass(frozen=True, slots=True)
class HoldFunds:
    """Reserves `amount` for `to` until the ledger time `until_ms`. The request's id identifies the hold."""
    to: AccountId
    amount: Amount
    until_ms: U64


@dataclass(frozen=True, slots=True)
class CaptureFunds:
    """Takes `amount` from a hold for the sender, and frees the rest. An amount of 0 voids the hold."""
    payer: AccountId
    hold: RequestId
    amount: Amount


@dataclass(frozen=True, slots=True)
class RecallTicket:
    """The issuer takes `ticket` from `holder` and pays `refund`, at most the face price, plus `premium`."""
    ticket: TicketId
    holder: AccountId
    refund: Amount
    premium: Amount = 0


@dataclass(frozen=True, slots=True)
class ReleaseEscrow:
    """Ends the escrow of the sender's event, and pays the fee on it."""
    event_number: U32


@dataclass(frozen=True, slots=True)
class SetOrderLimits:
    """Replaces the order rate and the limit on holds of the sender's event."""
    event_number: U32
    limits: OrderLimits


@dataclass(frozen=True, slots=True)
class Cart:
    """Purchases and payments that all take effect, or none does."""
    legs: list[CartLeg]


@dataclass(frozen=True, slots=True)
class ListTicketForBuyer:
    """Lists a held or listed ticket that only `buyer` can purchase."""
    ticket: TicketId
    price: Amount
    buyer: AccountId


@dataclass(frozen=True, slots=True)
class ScheduleDraw:
    """Orders the buyers of the sender's event by a draw, or changes the times of that draw."""
    event_number: U32
    schedule: DrawSchedule


@dataclass(frozen=True, slots=True)
class OpenControlledAccount:
    """Like `OpenAccount`, for an account that `controller` may debit, restrict, freeze and close."""
    account: AccountId
    key: PublicKey
    controller: AccountId
    restrictions: Restrictions
    recovery_key: PublicKey | None = None


@dataclass(frozen=True, slots=True)
class AcceptController:
    """Makes the registrar the sender's controller, for good."""


@dataclass(frozen=True, slots=True)
class DebitAccount:
    """The controller of `account` takes `amount` from it, or with `allows_partial` as much of that as is available."""
    account: AccountId
    amount: Amount
    allows_partial: bool = False


@dataclass(frozen=True, slots=True)
class ControlAccount:
    """The sender is the controller of `account`."""
    account: AccountId
    action: AccountAction


@dataclass(frozen=True, slots=True)
class SetResaleCap:
    """Replaces the `resale_cap` of `seats` in the sender's event. Sold and held seats keep theirs."""
    event_number: U32
    seats: SeatSpan
    resale_cap: Amount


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
    | ScanTicket
    | RepriceListing
    | SetSaleRules
    | AdmitAccounts
    | UpdateSeats
    | SetRows
    | HoldSeats
    | ReleaseSeats
    | HoldFunds
    | CaptureFunds
    | RecallTicket
    | ReleaseEscrow
    | SetOrderLimits
    | Cart
    | ListTicketForBuyer
    | ScheduleDraw
    | OpenControlledAccount
    | AcceptController
    | DebitAccount
    | ControlAccount
    | SetResaleCap
)


@dataclass(frozen=True, slots=True)
class Request:
    """The body of a request."""
    sender: AccountId
    request_id: RequestId
    expires_at_ms: U64 | None
    """A request first executed at a later ledger time is rejected as `expired`."""
    reference: Annotated[Reference | None, build_tagged_option_codec(REFERENCE_TAG, Reference)] = field(default=None, kw_only=True)
    operation: Operation


Digest = Annotated[str, build_hex_codec(32)]
"""A 256-bit hash."""
