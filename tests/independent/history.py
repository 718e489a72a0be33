"""What clients sent and received during one run. Times are in seconds of the monotonic clock."""

import math
from dataclasses import dataclass, field
from typing import Literal

import mojave_ledger as mojave

# Under load, records are sealed 10 to 22 s after the time of their id.
SEALED_AGE_MS = 30_000
# In a block header, with which a proof starts (docs/wire-format.md).
HEADER_BYTES = 262

RequestKey = tuple[str, str]
"""The sender and the request id."""

SubmissionKind = Literal["valid", "backdated", "forged"]
"""A backdated id leaves the retention period during the run. A forged request has a bad signature or a foreign key."""


class ViolationError(Exception):
    """The history contradicts a promise."""


def require_equal(actual: object, expected: object, subject: object) -> None:
    if actual != expected:
        raise ViolationError(f"{subject}: expected {expected}, got {actual}")


@dataclass(frozen=True, slots=True)
class Submission:
    signed: mojave.SignedRequest
    body: mojave.Request
    public_key: str
    kind: SubmissionKind
    created_at: float
    id_age_ms: int

    @property
    def key(self) -> RequestKey:
        return self.body.sender, self.body.request_id


@dataclass(frozen=True, slots=True)
class Answer:
    """The result of sending the body with `digest` once. `outcome` is certified, and may be that of another body."""

    digest: str
    outcome: mojave.Outcome | None
    error_code: str | None
    finished_at: float


@dataclass(frozen=True, slots=True)
class SeatStates:
    event_number: int
    is_cancelled: bool
    by_seat: dict[int, str]


ReadValue = mojave.Account | list[mojave.Ticket] | SeatStates | None


@dataclass(frozen=True, slots=True)
class Read:
    """A read of an account, of all its tickets in one page, or of the availability of one of its events.

    `started_at` is earlier by the staleness that the read has allowed.
    """

    account: str
    value: ReadValue
    started_at: float
    finished_at: float


@dataclass(frozen=True, slots=True)
class Lookup:
    key: RequestKey
    record: mojave.RequestRecord | None
    started_at: float


@dataclass(frozen=True, slots=True)
class PayoutRow:
    """A row of a file that `mojave transfer --file` paid from the fee account. No two rows have the same amount."""

    recipient: str
    amount: int


@dataclass(frozen=True, slots=True)
class PeriodRead:
    """A statement for a period, oldest first, and the past balance at its end. Both claim to be final."""

    account: str
    since_ms: int
    until_ms: int
    entries: list[mojave.Entry]
    balance: int
    finished_at: float


@dataclass(frozen=True, slots=True)
class FeeChange:
    """The control shard has ordered the proposal between the two times."""

    fee_bps: int
    started_at: float
    finished_at: float


@dataclass(frozen=True, slots=True)
class ShardCut:
    """What a restore's plan has reported for one shard. `height` is the last kept block."""

    height: int
    known_height: int
    # Whether the next block, or a later checkpoint, depends on a block that another shard has lost.
    has_lost_dependency: bool
    may_have_later_blocks: bool
    fork_heights: range
    unlisted_heights: list[range]


@dataclass
class Restore:
    """No answer that was received before `durable_until` may be lost. Dictionaries are indexed by shard."""

    durable_until: float
    # As the archivers reported them before the failure.
    recovery_heights: dict[int, int] = field(default_factory=dict)
    # When committees started from old disks.
    forked_at: float = math.inf
    # Whether any validator's disk was left.
    has_disks: bool = True
    cuts: dict[int, ShardCut] = field(default_factory=dict)
    # The shard, the height and the request of each line in the list of discarded hops.
    discarded_hops: set[tuple[int, int, RequestKey]] = field(default_factory=set)
    keys_in_transit: set[RequestKey] = field(default_factory=set)
    # Those from blocks after the cut, or of a second chain.
    lost_answers: list[Answer] = field(default_factory=list)

    def keeps_height(self, shard: int, height: int) -> bool:
        return shard in self.cuts and height <= self.cuts[shard].height


@dataclass(eq=False)
class History:
    """`submissions` is indexed by digest. The fields from `accounts` on are read after the load has drained."""

    genesis_accounts: dict[str, tuple[str, int]]
    registrar: str
    fee_account: str
    fee_bps: int
    record_retention_ms: int
    submissions: dict[str, Submission] = field(default_factory=dict)
    answers: list[Answer] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)
    period_reads: list[PeriodRead] = field(default_factory=list)
    fee_changes: list[FeeChange] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    # The error code of each verification of a lost block's proof, or None if it passed.
    lost_proof_codes: list[str | None] = field(default_factory=list)
    # Whether the channels' limit was ever so low that an order may be returned as `route_congested`.
    may_have_congestion: bool = False
    # The name and the start of each fault.
    faults: list[tuple[str, float]] = field(default_factory=list)
    # The transfers that were resent without a delay until they were final.
    timed_digests: set[str] = field(default_factory=set)
    payout_rows: list[PayoutRow] = field(default_factory=list)
    # The protocol that was active before the first payout was sent.
    payout_protocol_version: int = 0
    feed: list[mojave.Entry] = field(default_factory=list)
    # The feed as it is read again after the load, when every hop is indexed.
    final_feed: list[mojave.Entry] = field(default_factory=list)
    accounts: dict[str, mojave.Account] = field(default_factory=dict)
    tickets: dict[str, list[mojave.Ticket]] = field(default_factory=dict)
    unsold_seats: dict[mojave.EventId, list[int]] = field(default_factory=dict)
    seat_ranges: dict[mojave.EventId, list[mojave.SeatRange]] = field(default_factory=dict)
    draws: dict[mojave.EventId, mojave.Draw] = field(default_factory=dict)
    holdings: dict[mojave.EventId, list[mojave.Holding]] = field(default_factory=dict)
    listings: dict[mojave.EventId, list[mojave.Listing]] = field(default_factory=dict)
    reserves: dict[str, mojave.Reserves] = field(default_factory=dict)
    # By ledger time, without the idle accounts of genesis that still have their initial balance.
    balance_lists: dict[int, list[mojave.BalanceRow]] = field(default_factory=dict)
    idle_account_counts: dict[int, int] = field(default_factory=dict)
    statements: dict[str, list[mojave.Entry]] = field(default_factory=dict)
    rebuilt_statements: dict[str, list[mojave.Entry]] = field(default_factory=dict)
    controls: dict[str, mojave.AccountControls] = field(default_factory=dict)
    request_entries: dict[RequestKey, list[mojave.Entry]] = field(default_factory=dict)
    # By sender and reference id.
    reference_entries: dict[tuple[str, str], list[mojave.Entry]] = field(default_factory=dict)
    # The claiming request's id, by sender, reference id and code.
    reference_claims: dict[tuple[str, str, int], str | None] = field(default_factory=dict)
    # A sample, with proofs that the SDK has completed for an offline verification.
    verified_outcomes: list[mojave.Outcome] = field(default_factory=list)
    # The SHA-256 hashes of all contents that each object of the archive was seen with.
    object_hashes: dict[str, set[str]] = field(default_factory=dict)

    def list_outcomes(self) -> list[mojave.Outcome]:
        return [answer.outcome for answer in self.answers if answer.outcome]

    def find_covered_time(self, heights: dict[int, int]) -> float:
        """Returns a time before which no shard had certified a block above `heights`.

        A block is certified after its requests were signed. So no earlier block depends on one above `heights`.
        """
        times = dict.fromkeys(heights, 0.0)
        for outcome in self.list_outcomes():
            if outcome.shard in heights and outcome.height <= heights[outcome.shard] + 1:
                times[outcome.shard] = max(times[outcome.shard], self.submissions[outcome.digest].created_at)
        return min(times.values())

    def group_feed_by_request(self) -> dict[RequestKey, list[mojave.Entry]]:
        """Leaves out royalties, fees and the hops of legs, which a final outcome does not wait for."""
        hops: dict[RequestKey, list[mojave.Entry]] = {}
        for entry in self.feed:
            if entry.kind not in ("royalty", "fee", "cart_timeout") and not entry.kind.startswith("leg"):
                hops.setdefault(get_key(entry), []).append(entry)
        return hops

    def frees_returned_payouts(self) -> bool:
        return self.payout_protocol_version >= 4

    def list_returned_payouts(self) -> list[mojave.Entry]:
        """Returns the request's entry of each payout whose money has returned."""
        returned_keys = {get_key(entry) for entry in self.feed if entry.kind == "return"}
        return [entry for entry in self.feed if entry.kind == "payout" and get_key(entry) in returned_keys]

    def find_payout_file_keys(self) -> set[RequestKey]:
        """Returns the requests that `mojave transfer --file` signed, which have no submission."""
        return {get_key(entry) for entry in self.feed if (entry.kind, entry.sender) == ("payout", self.fee_account)}

    def find_executed_submissions(self) -> dict[RequestKey, Submission]:
        """Returns the body that a certificate names for each key, or else the key's only backdated body."""
        executed = {item.key: item for item in self.submissions.values() if item.kind == "backdated"}
        for outcome in self.list_outcomes():
            if outcome.digest not in self.submissions:
                raise ViolationError(f"no client sent the body of {outcome}")
            executed[get_key(outcome)] = self.submissions[outcome.digest]
        return executed


def is_failed_hop(entry: mojave.Entry) -> bool:
    """Returns whether the entry says that its receipt goes back to the sender."""
    return entry.status == "rejected" and entry.kind in (
        "credit",
        "ticket",
        "order",
        "refund_claim",
        "recall",
        "debit",
        "capture",
    )


def get_key(item: mojave.Entry | mojave.Outcome) -> RequestKey:
    return item.sender, item.request_id
