"""The blocking client of one gateway."""

import os
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple, Self, TypeVar

from ._background import Waiter, run_coroutine
from ._base import BaseLedger
from ._submission import Submission, SubmitResult, WaitFor
from .async_ledger import AsyncLedger, Items
from .errors import LedgerError
from .network import Network
from .operations import AccountId, Amount, Digest, EventId, RequestId, TicketId
from .signing import SignedRequest, Signer
from .views import (
    Account,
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

T = TypeVar("T")


class _Session(NamedTuple):
    """What a forked process must not inherit."""

    client: AsyncLedger
    ready_waiters: deque[Waiter[SubmitResult]]


def _iterate_items(items: Items[T]) -> Iterator[T]:
    while (page := run_coroutine(items.read_page())) is not None:
        yield from page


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
        self._first_client = run_coroutine(AsyncLedger.connect(url, network, timeout_s, token=token, headers=headers))
        self._sessions_by_process = {os.getpid(): _Session(self._first_client, deque())}
        self.network = self._first_client.network
        self._id_clock = self._first_client._id_clock

    def _get_session(self) -> _Session:
        process_id = os.getpid()
        return self._sessions_by_process.get(process_id) or self._sessions_by_process.setdefault(
            process_id, _Session(run_coroutine(self._first_client._copy_for_running_loop()), deque())
        )

    def _get_client(self) -> AsyncLedger:
        return self._get_session().client

    def close(self) -> None:
        run_coroutine(self._get_client().close())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def submit(self, request: SignedRequest, *, wait_for: WaitFor = "settled") -> Outcome:
        """Returns a verified outcome, or raises `RejectedError` or `UnresolvedError`."""
        # A task and two futures per call would cost as much as the signature does.
        client, ready_waiters = self._get_session()
        waiter = Waiter(ready_waiters)
        submission = Submission(request, wait_for, client._timeout_s, waiter)
        result = waiter.wait_for_result(lambda: client._batcher.add_submission(submission))
        if isinstance(result, LedgerError):
            if result.code == "outcome_unknown":
                run_coroutine(client._update_id_clock([result]))
            raise result
        return result

    def submit_batch(self, requests: Sequence[SignedRequest], *, wait_for: WaitFor = "settled") -> list[SubmitResult]:
        return run_coroutine(self._get_client().submit_batch(requests, wait_for=wait_for))

    def scan_ticket(self, scanner: Signer, event: EventId, token: str, gate: int) -> Outcome:
        return run_coroutine(self._get_client().scan_ticket(scanner, event, token, gate))

    def get_account(self, account: AccountId) -> Account | None:
        return run_coroutine(self._get_client().get_account(account))

    def get_request(self, sender: AccountId, request_id: RequestId) -> RequestRecord | None:
        return run_coroutine(self._get_client().get_request(sender, request_id))

    def get_ticket(self, holder: AccountId, ticket: TicketId) -> Ticket | None:
        return run_coroutine(self._get_client().get_ticket(holder, ticket))

    def get_event(self, event: EventId) -> Event | None:
        return run_coroutine(self._get_client().get_event(event))

    def get_sale(self, event: EventId) -> Sale | None:
        return run_coroutine(self._get_client().get_sale(event))

    def get_buyer(self, event: EventId, account: AccountId) -> Buyer:
        return run_coroutine(self._get_client().get_buyer(event, account))

    def get_reserves(self, account: AccountId) -> Reserves:
        return run_coroutine(self._get_client().get_reserves(account))

    def list_seats(self, event: EventId, *, page_size: int = 1000) -> Iterator[SeatStatus]:
        return _iterate_items(self._get_client().list_seats(event, page_size=page_size))

    def list_tickets(self, holder: AccountId, *, page_size: int = 1000) -> Iterator[Ticket]:
        return _iterate_items(self._get_client().list_tickets(holder, page_size=page_size))

    def list_unsold_seats(self, event: EventId, *, page_size: int = 1000) -> Iterator[int]:
        return _iterate_items(self._get_client().list_unsold_seats(event, page_size=page_size))

    def list_listings(self, event: EventId, *, page_size: int = 100) -> Iterator[Listing]:
        return _iterate_items(self._get_client().list_listings(event, page_size=page_size))

    def list_holdings(self, event: EventId, *, page_size: int = 1000) -> Iterator[Holding]:
        return _iterate_items(self._get_client().list_holdings(event, page_size=page_size))

    def list_statement(
        self, account: AccountId, *, page_size: int = 100, since_ms: int | None = None, until_ms: int | None = None
    ) -> Iterator[Entry]:
        return _iterate_items(
            self._get_client().list_statement(account, page_size=page_size, since_ms=since_ms, until_ms=until_ms)
        )

    def list_ticket_history(self, ticket: TicketId, *, page_size: int = 100) -> Iterator[Entry]:
        return _iterate_items(self._get_client().list_ticket_history(ticket, page_size=page_size))

    def get_past_balance(self, account: AccountId, time_ms: int) -> Amount:
        return run_coroutine(self._get_client().get_past_balance(account, time_ms))

    def get_end_cursor(self) -> str:
        return run_coroutine(self._get_client().get_end_cursor())

    def read_changes(
        self,
        cursor: str | None = None,
        *,
        limit: int = 1000,
        wait_ms: float = 0,
        about: AccountId | EventId | None = None,
    ) -> ChangePage:
        return run_coroutine(self._get_client().read_changes(cursor, limit=limit, wait_ms=wait_ms, about=about))
