# Generated from the Rust types by `cargo run --release -p mojave-sdk-codegen`. Do not edit.
"""The layout of genesis, certificates and entries (docs/wire-format.md)."""

from dataclasses import dataclass, field
from typing import Annotated, Literal

from ._codec import build_hex_codec, build_tagged_option_codec
from .operations import *


@dataclass(frozen=True, slots=True)
class SignedRequest:
    request: Request
    public_key: PublicKey
    signature: Signature


ProtocolVersion = U16
"""Selects every rule that decides the contents or the order of blocks. It is replicated state."""


@dataclass(frozen=True, slots=True)
class Parameters:
    """Limits that execution depends on, and that all validators must therefore share."""
    record_retention_ms: U64
    """How long request records are kept after the time in their id."""
    max_id_lead_ms: U64
    """How far the time in a request id may be ahead of ledger time."""
    fee_bps: U16
    """The platform's share of each purchase, rounded down."""
    snapshot_interval_ms: U64
    """A shard flushes and pins a snapshot after this much ledger time with entries..."""
    snapshot_interval_entries: U64
    """...or after this many entries."""
    max_channel_backlog_bytes: U64
    """The unacknowledged bytes above which a channel takes no new requests."""
    load_report_interval_ms: U64
    max_concurrent_moves: U32
    max_moving_bytes: U64
    """The most bytes in concurrent moves. One bucket alone may be larger."""
    move_cooldown_ms: U64
    """How long the planner may not move a bucket again."""
    staging_grace_ms: U64
    """How long a destination waits for its remaining validators after 2f+1 have staged a bucket."""


@dataclass(frozen=True, slots=True)
class ValidatorInfo:
    public_key: PublicKey
    """Signs consensus messages and block headers, and authenticates connections."""
    coin_key: Annotated[str, build_hex_codec(32)]
    """The compressed Ristretto point that verifies this validator's coin shares."""


@dataclass(frozen=True, slots=True)
class Committee:
    validators: list[ValidatorInfo]


@dataclass(frozen=True, slots=True)
class GenesisAccount:
    id: AccountId
    key: PublicKey
    recovery_key: PublicKey | None
    balance: Amount


BucketId = U16
"""The unit of ownership. A decoded value may be out of range; check it against [`BUCKET_COUNT`]."""


@dataclass(frozen=True, slots=True)
class PromoterAccount:
    """One account of a promoter. It is the issuer of event 0."""
    bucket: BucketId
    ticket_count: U32
    """Seats `0..ticket_count` are issued and unsold."""
    extra_wallet_count: U32
    """Further funded wallets in `bucket`."""


@dataclass(frozen=True, slots=True)
class Population:
    seed: U64
    wallet_count: U32
    """Wallet i is in bucket i modulo 4,096."""
    initial_balance: Amount
    """The balance of every derived account."""
    promoter_accounts: list[PromoterAccount]
    """The accounts of all promoters."""


@dataclass(frozen=True, slots=True)
class Genesis:
    protocol_version: ProtocolVersion
    """The protocol version at height 0."""
    name: str
    is_test_network: bool
    """Only a test network allows derived keys, emulated links and injected faults."""
    created_at_ms: U64
    """The ledger time at height 0."""
    parameters: Parameters
    committees: list[Committee]
    """Indexed by shard."""
    planner_key: PublicKey
    operator_key: PublicKey
    registrar: AccountId
    """The account that may open accounts. It must be in `accounts`."""
    fee_account: AccountId
    """The account that receives platform fees. It must be in `accounts`."""
    accounts: list[GenesisAccount]
    population: Population | None = None
    """Further accounts and tickets, derived from a seed. Test networks only."""


ShardId = U16


Height = U64
"""A block number within one shard. Genesis is 0."""


Epoch = U64
"""A version of the ownership map and of the system configuration. Genesis is 0."""


ValidatorSet = U32
"""A subset of one committee, as a bit mask."""


@dataclass(frozen=True, slots=True)
class Value:
    """A quantity of money and tickets. Cumulative flows wrap around."""
    money: U64
    tickets: U64


@dataclass(frozen=True, slots=True)
class Totals:
    """A shard's books. On any consistent cut, the sum over shards of `held + parked + sent - received` is the genesis supply of money, and the sum of `issued_tickets` for tickets."""
    held: Value
    """In active buckets. Unsold, redeemed and void tickets count."""
    parked: Value
    """In receipts that wait for a bucket's handoff."""
    sent: Value
    """Put on channels since genesis, in receipts and handoffs."""
    received: Value
    """Taken from channels since genesis."""
    issued_tickets: U64
    """Issued on this shard, genesis included."""


@dataclass(frozen=True, slots=True)
class BlockHeader:
    shard: ShardId
    height: Height
    parent: Digest
    """The hash of the previous header. It is the network id at height 1."""
    epoch: Epoch
    ledger_time_ms: U64
    eligible: ValidatorSet
    """The validators that consensus currently finds reliable. Clients and relayers prefer them."""
    entries_root: Digest
    """The Merkle root of the encoded entries."""
    channels_root: Digest
    """The Merkle root of one encoded `ChannelState` per shard, in shard order."""
    events_hash: Digest
    """The result of [`hash_events`]."""
    write_set_hash: Digest
    totals: Totals


@dataclass(frozen=True, slots=True)
class Certificate:
    """2f+1 signatures that certify `header`, directly or through a descendant."""
    header: BlockHeader
    descendants: list[BlockHeader]
    """The consecutive headers after `header`, up to the signed one. It is empty if `header` itself is signed."""
    signers: ValidatorSet
    signatures: list[Signature]
    """One signature per signer, in ascending order of index."""


@dataclass(frozen=True, slots=True)
class Seat:
    number: U32
    terms: TicketTerms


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
    "quota_exceeded",
    "already_paid",
    "batch_changed",
    "invalid_token",
    "token_expired",
    "not_admitted",
    "ticket_limit_exceeded",
    "hold_not_found",
    "escrow_locked",
    "oversubscribed",
    "hold_limit_exceeded",
    "duplicate_reference",
    "reference_conflict",
    "leg_timed_out",
    "before_admission",
    "account_closed",
    "account_restricted",
    "range_limit_exceeded",
]
"""Why a request was finally rejected. Every rejection is recorded and moves no value."""


@dataclass(frozen=True, slots=True)
class UnsoldSeatOrigin:
    pass


@dataclass(frozen=True, slots=True)
class HeldSeatOrigin:
    """The buyer had it on hold."""
    until_ms: U64


@dataclass(frozen=True, slots=True)
class ListedSeatOrigin:
    """With `is_reserved`, it was listed for the buyer alone."""
    price: Amount
    is_reserved: bool


SeatOrigin = (
    UnsoldSeatOrigin
    | HeldSeatOrigin
    | ListedSeatOrigin
)
"""The state from which a leg took a seat, and to which a `LegReturn` restores it."""


@dataclass(frozen=True, slots=True)
class OfferedSeat:
    seat: Seat
    origin: SeatOrigin


@dataclass(frozen=True, slots=True)
class LegSale:
    """The seats of an accepted purchase leg, and the terms of their sale."""
    event: EventId
    seats: list[OfferedSeat]
    """In ascending order."""
    royalty: Amount
    fee: Amount
    is_escrowed: bool
    """Whether the payment goes to the event's escrow."""
    is_counted: bool
    """Whether the seats count toward `max_tickets_per_account`."""


@dataclass(frozen=True, slots=True)
class LegOffer:
    """A seller's or a payee's acceptance of a leg. It has all that the leg's last hop needs, so they store nothing."""
    leg_index: U8
    account: AccountId
    """The seller or the payee."""
    total: Amount
    """What the buyer pays for the leg."""
    sale: LegSale | None = None
    """Absent for a payment."""


@dataclass(frozen=True, slots=True)
class LegCartReceipt:
    """Asks a seller or a payee, which answers with `LegOffer` or `LegRefusal`. It carries no money."""
    leg_index: U8
    leg: CartLeg


@dataclass(frozen=True, slots=True)
class LegOfferCartReceipt:
    """Carries the leg's tickets to the buyer's pending cart."""
    offer: LegOffer


@dataclass(frozen=True, slots=True)
class LegRefusalCartReceipt:
    leg_index: U8
    code: RejectCode


@dataclass(frozen=True, slots=True)
class TimeoutCartReceipt:
    """From the shard that executed the request. It is dropped without an entry if the cart is decided."""


@dataclass(frozen=True, slots=True)
class SettlementCartReceipt:
    """Delivers the tickets of `offers`, which are in the order of the legs, and debits their totals."""
    offers: list[LegOffer]
    reserved_amount: Amount


@dataclass(frozen=True, slots=True)
class RejectionCartReceipt:
    """Frees the buyer's money, and returns the seats."""
    leg_index: U8
    code: RejectCode


@dataclass(frozen=True, slots=True)
class LegPaymentCartReceipt:
    """Carries the proceeds to a seller or a payee."""
    offer: LegOffer


@dataclass(frozen=True, slots=True)
class LegReturnCartReceipt:
    """Carries the tickets back to a seller."""
    offer: LegOffer


CartReceipt = (
    LegCartReceipt
    | LegOfferCartReceipt
    | LegRefusalCartReceipt
    | TimeoutCartReceipt
    | SettlementCartReceipt
    | RejectionCartReceipt
    | LegPaymentCartReceipt
    | LegReturnCartReceipt
)
"""A hop of a cart. Only those of `Settlement` and `Rejection` are final."""


@dataclass(frozen=True, slots=True)
class OpenReceiptBody:
    """Creates the account."""
    key: PublicKey
    recovery_key: PublicKey | None = None


@dataclass(frozen=True, slots=True)
class CreditReceiptBody:
    """Credits the recipient of a transfer. Not final if the recipient is unknown: it emits `Return`."""
    amount: Amount


@dataclass(frozen=True, slots=True)
class TicketReceiptBody:
    """Delivers a transferred ticket. Not final if the recipient is unknown: it emits `ReturnTicket`."""
    event: EventId
    seat: Seat


@dataclass(frozen=True, slots=True)
class OrderReceiptBody:
    """Carries the buyer's money to the seller. Never final: it emits `Delivery` or `Return`."""
    event: EventId
    seats: SeatChoice
    payment: Amount


@dataclass(frozen=True, slots=True)
class DeliveryReceiptBody:
    """Completes a purchase."""
    event: EventId
    seats: list[Seat]
    change: Amount


@dataclass(frozen=True, slots=True)
class RefundClaimReceiptBody:
    """Carries a ticket to its issuer. Never final: it emits `Refund` or `ReturnTicket`."""
    event: EventId
    seat: Seat


@dataclass(frozen=True, slots=True)
class RefundReceiptBody:
    """Completes a refund."""
    amount: Amount


@dataclass(frozen=True, slots=True)
class ReturnReceiptBody:
    """Returns money to the sender and rejects the request."""
    amount: Amount
    code: RejectCode


@dataclass(frozen=True, slots=True)
class ReturnTicketReceiptBody:
    """Returns a ticket to the sender and rejects the request."""
    event: EventId
    seat: Seat
    code: RejectCode


@dataclass(frozen=True, slots=True)
class RoyaltyReceiptBody:
    """The issuer's share of a resale. It is outside the route: its entry is `Saved` and writes no record."""
    amount: Amount


@dataclass(frozen=True, slots=True)
class FeeReceiptBody:
    """The platform's share of a purchase. Like `Royalty`, it is outside the route."""
    amount: Amount


@dataclass(frozen=True, slots=True)
class CancellationReceiptBody:
    """Completes a cancellation. It reaches the issuer only once every shard knows of it."""
    event: EventId


@dataclass(frozen=True, slots=True)
class ScanReceiptBody:
    """Redeems a ticket, if `public_key` is its holder's."""
    ticket: TicketId
    gate: U32
    expires_at_ms: U64
    public_key: PublicKey


@dataclass(frozen=True, slots=True)
class SeatHoldReceiptBody:
    """Holds seats of the issuer for the sender."""
    event: EventId
    seats: SeatChoice
    max_total: Amount


@dataclass(frozen=True, slots=True)
class SeatReleaseReceiptBody:
    """Ends the sender's hold of seats."""
    event: EventId
    seats: list[U32]


@dataclass(frozen=True, slots=True)
class CaptureReceiptBody:
    """Asks the payer for held funds. Never final: it emits `Captured` or `Return`."""
    hold: RequestId
    amount: Amount


@dataclass(frozen=True, slots=True)
class CapturedReceiptBody:
    """Completes a capture."""
    amount: Amount


@dataclass(frozen=True, slots=True)
class RecallReceiptBody:
    """Carries `refund + premium` to the holder, `escrowed` of it from the escrow. Never final: it emits `Recalled` or `RecallReturn`."""
    ticket: TicketId
    refund: Amount
    premium: Amount
    escrowed: Amount


@dataclass(frozen=True, slots=True)
class RecalledReceiptBody:
    """Completes a recall."""
    event: EventId
    seat: Seat


@dataclass(frozen=True, slots=True)
class RecallReturnReceiptBody:
    """Returns the money of a recall to the issuer and rejects the request."""
    event: EventId
    amount: Amount
    escrowed: Amount
    code: RejectCode


@dataclass(frozen=True, slots=True)
class SeatGrantReceiptBody:
    """Tells the sender's bucket of a granted hold. Like `Royalty`, it is outside the route."""
    event: EventId
    seats: list[Seat]
    until_ms: U64


@dataclass(frozen=True, slots=True)
class CartReceiptBody:
    """A hop of a cart. Except for the decision, it is outside the route."""
    value: CartReceipt


@dataclass(frozen=True, slots=True)
class OpenControlledReceiptBody:
    """Creates the account, with a controller."""
    key: PublicKey
    controller: AccountId
    restrictions: Restrictions
    recovery_key: PublicKey | None = None


@dataclass(frozen=True, slots=True)
class DebitReceiptBody:
    """Asks a controlled account for money. Never final: it emits `Debited` or `Return`."""
    amount: Amount
    allows_partial: bool = False


@dataclass(frozen=True, slots=True)
class DebitedReceiptBody:
    """Completes a debit."""
    amount: Amount


@dataclass(frozen=True, slots=True)
class ControlReceiptBody:
    """Applies a controller's action."""
    action: AccountAction


ReceiptBody = (
    OpenReceiptBody
    | CreditReceiptBody
    | TicketReceiptBody
    | OrderReceiptBody
    | DeliveryReceiptBody
    | RefundClaimReceiptBody
    | RefundReceiptBody
    | ReturnReceiptBody
    | ReturnTicketReceiptBody
    | RoyaltyReceiptBody
    | FeeReceiptBody
    | CancellationReceiptBody
    | ScanReceiptBody
    | SeatHoldReceiptBody
    | SeatReleaseReceiptBody
    | CaptureReceiptBody
    | CapturedReceiptBody
    | RecallReceiptBody
    | RecalledReceiptBody
    | RecallReturnReceiptBody
    | SeatGrantReceiptBody
    | CartReceiptBody
    | OpenControlledReceiptBody
    | DebitReceiptBody
    | DebitedReceiptBody
    | ControlReceiptBody
)
"""What a receipt carries. The hop that applies it is final unless it is marked otherwise."""


@dataclass(frozen=True, slots=True)
class RequestStep:
    """The first and only execution of the request."""
    expires_at_ms: U64 | None
    operation: Operation


@dataclass(frozen=True, slots=True)
class ReceiptStep:
    """The application of a receipt, whether it crossed a channel or stayed inside the shard."""
    value: ReceiptBody


@dataclass(frozen=True, slots=True)
class ReplayStep:
    """A fresh proof of the record in the bucket of `Entry::account`. It changes nothing."""


Step = (
    RequestStep
    | ReceiptStep
    | ReplayStep
)


@dataclass(frozen=True, slots=True)
class SavedStatus:
    """Committed and irreversible, with a receipt still travelling."""


@dataclass(frozen=True, slots=True)
class SettledStatus:
    pass


@dataclass(frozen=True, slots=True)
class RejectedStatus:
    value: RejectCode


Status = (
    SavedStatus
    | SettledStatus
    | RejectedStatus
)
"""The state of a request after one hop."""


@dataclass(frozen=True, slots=True)
class Entry:
    """One step on one account. It is a leaf of the block's Merkle tree."""
    sender: AccountId
    request_id: RequestId
    digest: Digest
    """The body executed under `key`. A client that sent another body has an id conflict."""
    account: AccountId
    reference: Annotated[Reference | None, build_tagged_option_codec(REFERENCE_TAG, Reference)] = field(default=None, kw_only=True)
    """That of the request, on every hop. A replay has none."""
    step: Step
    status: Status
    balance_change: I64
    """The change of the balance of `account`."""
    balance: Amount
    """The balance of `account` after the step. It is 0 for an unknown account and for a replay."""
    seats: list[U32]
    """The seats sold, in the seller's and the buyer's entry of a successful purchase and in its replays. Also the seats of a successful `SeatHold` or `Recall`, and from protocol 4 that of a free ticket's failed `RefundClaim`."""


@dataclass(frozen=True, slots=True)
class MerklePath:
    """The siblings of one leaf, lowest first."""
    index: U32
    siblings: list[Digest]


@dataclass(frozen=True, slots=True)
class CommitteeRecord:
    """The identity of a committee that does not follow from genesis alone."""
    shard: ShardId
    committee: Committee
    """The members' keys, and those of their coin shares."""
    first_height: Height
    previous: Digest
    """The hash of the previous committee's record, or the network id if it has none."""
    link: Digest
    """The tagged hash of that committee's last header, or of the manifest of a restore."""


@dataclass(frozen=True, slots=True)
class Member:
    """A [`ValidatorInfo`] whose encoding includes the address."""
    address: str
    public_key: PublicKey
    coin_key: Annotated[str, build_hex_codec(32)]


@dataclass(frozen=True, slots=True)
class Handover:
    """The last block of a committee. Its only event is `ShardEvent::CommitteeEnded(members)`."""
    certificate: Certificate
    members: list[Member]


@dataclass(frozen=True, slots=True)
class ShardStart:
    """What the validators of an added shard start from. It must equal that of the control shard when the proposal applies."""
    shard: ShardId
    generation: U32
    """The number of restores."""
    protocol_version: ProtocolVersion
    records: list[CommitteeRecord]
    """The current records of the shards that have had a handover. Retired keys could otherwise send the new shard money."""


@dataclass(frozen=True, slots=True)
class ShardAddition:
    members: list[Member]
    start: ShardStart


@dataclass(frozen=True, slots=True)
class Approval:
    key: PublicKey
    signature: Signature
    """Of [`Proposal::compute_digest`]."""


@dataclass(frozen=True, slots=True)
class HeaderPath:
    """The siblings of one header's leaf, lowest first."""
    height: Height
    header_hash: Digest
    siblings: list[Digest]


@dataclass(frozen=True, slots=True)
class HeaderTree:
    """The tree of a hash chain of headers. The path of the last one determines its root, and suffices to extend it."""
    first_height: Height
    """It is above 1 if the archive lacks the previous block."""
    last: HeaderPath


ValidatorIndex = U8
"""A validator's index within its committee."""


@dataclass(frozen=True, slots=True)
class RestoreNonce:
    """A random value that a validator has drawn for one restore. It takes restored state only under a manifest with that value."""
    index: ValidatorIndex
    value: Digest


@dataclass(frozen=True, slots=True)
class ShardManifest:
    """One shard's part of the manifest of a restore."""
    kept_headers: HeaderTree
    """They end with the last kept block."""
    is_executed: bool
    """Whether execution has reached the cut, so that channels continue. Otherwise entries were replayed, and they start again."""
    nonces: list[RestoreNonce]
    """Those of at least 2f+1 validators, in ascending order of index."""
