"""The blocking client of one gateway."""

from asyncio import AbstractEventLoop
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping, Sequence
from typing import Self

from ._background import Waiter, get_loop, run_coroutine
from ._base import BaseLedger
from ._items import BlockingItems
from ._retry import compute_call_timeout_s
from ._submission import Submission, SubmitResult, WaitFor
from .async_ledger import AsyncLedger
from .availability import Availability
from .draws import Admission, Draw
from .errors import LedgerError
from .network import Network
from .operations import AccountId, Amount, Digest, EventId, OrderLimits, RequestId, TicketId
from .signing import SignedRequest, Signer
from .views import (
    Account,
    AccountControls,
    BalanceRow,
    Buyer,
    ChangePage,
    Entry,
    Event,
    Holding,
    Listing,
    Outcome,
    RequestRecord,
    Reserves,
    Sale,
    SeatStatus,
    Ticket,
)


class Ledger(BaseLedger):
    """A thread-safe and fork-safe client. `AsyncLedger` documents each method, and its `connect` the arguments.

    The `submit` calls of concurrent threads share their HTTP calls.
    """

    def __init__(
        self,
        url: str,
        network: Network | Digest,
        timeout_s: float = 60.0,
        *,
        token: str | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> None:
        self._client = run_coroutine(AsyncLedger.connect(url, network, timeout_s, token=token, headers=headers))
        self._ready_waiters_by_loop: dict[AbstractEventLoop, deque[Waiter[SubmitResult]]] = defaultdict(deque)
        self.network = self._client.network
        self._id_clock = self._client._id_clock

    def close(self) -> None:
        run_coroutine(self._client.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def submit(self, request: SignedRequest, *, wait_for: WaitFor = "settled") -> Outcome:
        """Returns a verified outcome, or raises `RejectedError` or `UnresolvedError`."""
        # A task and two futures per call would cost as much as the signature does.
        loop, timeout_s = get_loop(), self._client._timeout_s
        batcher = self._client._get_session(loop).batcher
        waiter = Waiter(self._ready_waiters_by_loop[loop])
        submission = Submission(request, wait_for, timeout_s, waiter)
        result = waiter.wait_for_result(lambda: batcher.add_submission(submission), compute_call_timeout_s(timeout_s))
        if result is None:
            raise submission.create_timeout_error()
        if self._id_clock.claim_refresh([result]):
            run_coroutine(self._client._update_id_clock())
        if isinstance(result, LedgerError):
            raise result
        return result

    def submit_batch(self, requests: Sequence[SignedRequest], *, wait_for: WaitFor = "settled") -> list[SubmitResult]:
        return run_coroutine(self._client.submit_batch(requests, wait_for=wait_for))

    def scan_ticket(self, scanner: Signer, event: EventId, token: str, gate: int) -> Outcome:
        return run_coroutine(self._client.scan_ticket(scanner, event, token, gate))

    def verify_proof(self, proof: bytes) -> Outcome:
        return run_coroutine(self._client.verify_proof(proof))

    def get_account(self, account: AccountId) -> Account | None:
        return run_coroutine(self._client.get_account(account))

    def get_accounts(self, accounts: Sequence[AccountId]) -> list[Account | None]:
        return run_coroutine(self._client.get_accounts(accounts))

    def get_controls(self, account: AccountId) -> AccountControls | None:
        return run_coroutine(self._client.get_controls(account))

    def get_request(self, sender: AccountId, request_id: RequestId) -> RequestRecord | None:
        return run_coroutine(self._client.get_request(sender, request_id))

    def get_reference_claim(self, sender: AccountId, text: str, *, code: int = 0) -> RequestId | None:
        return run_coroutine(self._client.get_reference_claim(sender, text, code=code))

    def list_request_entries(self, sender: AccountId, request_id: RequestId) -> list[Entry]:
        return run_coroutine(self._client.list_request_entries(sender, request_id))

    def list_reference_entries(self, sender: AccountId, text: str, *, page_size: int = 100) -> Iterator[Entry]:
        return BlockingItems(self._client.list_reference_entries(sender, text, page_size=page_size))

    def get_ticket(self, holder: AccountId, ticket: TicketId) -> Ticket | None:
        return run_coroutine(self._client.get_ticket(holder, ticket))

    def get_event(self, event: EventId) -> Event | None:
        return run_coroutine(self._client.get_event(event))

    def get_sale(self, event: EventId) -> Sale | None:
        return run_coroutine(self._client.get_sale(event))

    def get_order_limits(self, event: EventId) -> OrderLimits | None:
        return run_coroutine(self._client.get_order_limits(event))

    def get_draw(self, event: EventId) -> Draw | None:
        return run_coroutine(self._client.get_draw(event))

    def get_admission(self, event: EventId, account: AccountId) -> Admission | None:
        return run_coroutine(self._client.get_admission(event, account))

    def get_buyer(self, event: EventId, account: AccountId) -> Buyer:
        return run_coroutine(self._client.get_buyer(event, account))

    def get_reserves(self, account: AccountId) -> Reserves:
        return run_coroutine(self._client.get_reserves(account))

    def get_availability(
        self, event: EventId, *, counts_only: bool = False, max_age_ms: int = 1000, page: int = 0
    ) -> Availability | None:
        return run_coroutine(
            self._client.get_availability(event, counts_only=counts_only, max_age_ms=max_age_ms, page=page)
        )

    def follow_availability(self, event: EventId, *, page: int = 0) -> Iterator[Availability]:
        return BlockingItems(self._client.follow_availability(event, page=page))

    def list_seats(self, event: EventId, *, page_size: int = 1000) -> Iterator[SeatStatus]:
        return BlockingItems(self._client.list_seats(event, page_size=page_size))

    def list_tickets(self, holder: AccountId, *, page_size: int = 1000) -> Iterator[Ticket]:
        return BlockingItems(self._client.list_tickets(holder, page_size=page_size))

    def list_unsold_seats(self, event: EventId, *, page_size: int = 1000) -> Iterator[int]:
        return BlockingItems(self._client.list_unsold_seats(event, page_size=page_size))

    def list_listings(self, event: EventId, *, page_size: int = 100) -> Iterator[Listing]:
        return BlockingItems(self._client.list_listings(event, page_size=page_size))

    def list_holdings(self, event: EventId, *, page_size: int = 1000) -> Iterator[Holding]:
        return BlockingItems(self._client.list_holdings(event, page_size=page_size))

    def list_statement(
        self, account: AccountId, *, page_size: int = 100, since_ms: int | None = None, until_ms: int | None = None
    ) -> Iterator[Entry]:
        return BlockingItems(
            self._client.list_statement(account, page_size=page_size, since_ms=since_ms, until_ms=until_ms)
        )

    def list_ticket_history(self, ticket: TicketId, *, page_size: int = 100) -> Iterator[Entry]:
        return BlockingItems(self._client.list_ticket_history(ticket, page_size=page_size))

    def get_past_balance(self, account: AccountId, time_ms: int) -> Amount:
        return run_coroutine(self._client.get_past_balance(account, time_ms))

    def list_balances(self, time_ms: int, *, page_size: int = 1000) -> Iterator[BalanceRow]:
        return BlockingItems(self._client.list_balances(time_ms, page_size=page_size))

    def get_end_cursor(self) -> str:
        return run_coroutine(self._client.get_end_cursor())

    def read_changes(
        self,
        cursor: str | None = None,
        *,
        limit: int = 1000,
        wait_ms: float = 0,
        about: AccountId | EventId | None = None,
    ) -> ChangePage:
        return run_coroutine(self._client.read_changes(cursor, limit=limit, wait_ms=wait_ms, about=about))
