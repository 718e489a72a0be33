"""The client of one gateway."""

import math
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Self, TypeVar
from urllib.parse import quote

from ._codec import convert_json
from ._submission import SubmitResult, WaitFor, resolve_batch
from ._transport import Transport
from ._validity import describe_malformed_operation, describe_unusable_id
from .errors import LedgerError
from .network import Network, compute_network_id
from .operations import AccountId, Digest, EventId, Operation, Request, RequestId, TicketId
from .signing import SignedRequest, Signer, create_request_id
from .views import Account, ChangePage, Entry, Event, Outcome, RequestRecord, Ticket

T = TypeVar("T")

_MAX_BATCH_SIZE = 1000
_MAX_CONCURRENT_BATCHES = 8


def _build_path(*segments: str | int) -> str:
    return "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)


class Ledger:
    """A thread-safe and fork-safe client. `network` is a pinned genesis, or a pinned network id.

    With an id, the constructor fetches genesis from the gateway and checks its hash. Every call retries transient
    errors for up to `timeout_s`. `token` is the gateway's and defaults to $MOJAVE_GATEWAY_TOKEN. `headers` are added
    to every call, for a proxy.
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
        if not timeout_s > 0:
            raise ValueError(f"timeout_s must be positive, got {timeout_s}")
        network_id = network.id if isinstance(network, Network) else network.lower()
        self._transport = Transport(url, network_id, token, headers or {})
        self._timeout_s = timeout_s
        try:
            genesis = self._transport.fetch_genesis(timeout_s)
            actual_id = compute_network_id(genesis)
            if actual_id != network_id:
                raise LedgerError("wrong_network", f"the gateway serves network {actual_id}, expected {network_id}")
            self.network = network if isinstance(network, Network) else Network(genesis)
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def sign(
        self,
        signer: Signer,
        operation: Operation,
        *,
        expires_at_ms: int | None = None,
        request_id: RequestId | None = None,
    ) -> SignedRequest:
        """Signs under a new id, unless one is given. It makes no network call. Invalid input raises `ValueError`."""
        request_id = create_request_id() if request_id is None else request_id
        request = Request(signer.account, request_id, expires_at_ms, operation)
        # Encoding checks the types that the other checks rely on.
        signed = SignedRequest.sign(self.network.id, signer.key, request)
        reason = describe_malformed_operation(operation) or describe_unusable_id(request_id, self.network.parameters)
        if reason:
            raise ValueError(reason)
        return signed

    def submit(self, request: SignedRequest, *, wait_for: WaitFor = "settled") -> Outcome:
        """Returns a verified outcome, or raises `RejectedError` or `UnresolvedError`."""
        [result] = resolve_batch(self._transport, self.network, [request], wait_for, self._timeout_s)
        if isinstance(result, LedgerError):
            raise result
        return result

    def submit_batch(self, requests: Sequence[SignedRequest], *, wait_for: WaitFor = "settled") -> list[SubmitResult]:
        """Returns each request's outcome or error. The requests are executed in no particular order.

        The timeout applies to each group of 1,000 from when it is first sent.
        """

        def resolve_group(start: int) -> list[SubmitResult]:
            group = requests[start : start + _MAX_BATCH_SIZE]
            return resolve_batch(self._transport, self.network, group, wait_for, self._timeout_s)

        with ThreadPoolExecutor(_MAX_CONCURRENT_BATCHES) as executor:
            groups = executor.map(resolve_group, range(0, len(requests), _MAX_BATCH_SIZE))
            return [result for group in groups for result in group]

    def _get_optional(self, view: type[T], *segments: str | int) -> T | None:
        try:
            return convert_json(view, self._transport.get_json(_build_path(*segments), self._timeout_s))
        except LedgerError as error:
            if error.code == "not_found":
                return None
            raise

    def _list_items(self, view: type[T], page_size: int, *segments: str | int) -> Iterator[T]:
        query: dict[str, Any] = {"limit": page_size}
        while True:
            page = self._transport.get_json(_build_path(*segments), self._timeout_s, query)
            yield from (convert_json(view, item) for item in page["items"])
            query["cursor"] = page["next_cursor"]
            if query["cursor"] is None:
                return

    def get_account(self, account: AccountId) -> Account | None:
        return self._get_optional(Account, "accounts", account)

    def get_request(self, sender: AccountId, request_id: RequestId) -> RequestRecord | None:
        """None does not mean that the request will never be executed."""
        return self._get_optional(RequestRecord, "accounts", sender, "requests", request_id)

    def get_ticket(self, holder: AccountId, ticket: TicketId) -> Ticket | None:
        event = ticket.event
        return self._get_optional(Ticket, "accounts", holder, "tickets", event.issuer, event.number, ticket.seat)

    def get_event(self, event: EventId) -> Event | None:
        return self._get_optional(Event, "events", event.issuer, event.number)

    def list_tickets(self, holder: AccountId, *, page_size: int = 100) -> Iterator[Ticket]:
        return self._list_items(Ticket, page_size, "accounts", holder, "tickets")

    def list_unsold_seats(self, event: EventId, *, page_size: int = 1000) -> Iterator[int]:
        return self._list_items(int, page_size, "events", event.issuer, event.number, "unsold-seats")

    def list_statement(self, account: AccountId, *, page_size: int = 100) -> Iterator[Entry]:
        """Yields the account's indexed entries, newest first."""
        return self._list_items(Entry, page_size, "accounts", account, "statement")

    def list_ticket_history(self, ticket: TicketId, *, page_size: int = 100) -> Iterator[Entry]:
        """Yields the ticket's indexed entries, newest first."""
        event = ticket.event
        return self._list_items(Entry, page_size, "events", event.issuer, event.number, "seats", ticket.seat, "history")

    def get_end_cursor(self) -> str:
        """Returns the cursor from which `read_changes` yields only entries that are not indexed yet."""
        return str(self._transport.get_json("/v1/index", self._timeout_s)["end_cursor"])

    def read_changes(self, cursor: str | None = None, *, limit: int = 1000, wait_ms: float = 0) -> ChangePage:
        """Returns the entries after `cursor`, or from the start. If there are none, it waits up to `wait_ms`."""
        query = {"cursor": cursor, "limit": limit, "wait_ms": math.ceil(wait_ms)}
        return convert_json(ChangePage, self._transport.get_json("/v1/changes", self._timeout_s, query))
