"""The asyncio client of one gateway. The blocking `Ledger` is a wrapper of it."""

import asyncio
import contextlib
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, Self, TypeVar
from urllib.parse import quote

from ._availability_stream import AvailabilityStream
from ._background import ProcessKey, get_process_key
from ._base import BaseLedger
from ._batcher import HANDOVER_TIMEOUT_S, MAX_BATCH_SIZE, Batcher
from ._codec import convert_json
from ._committees import KeptHeader
from ._endpoint import parse_endpoint
from ._id_clock import IdClock
from ._items import Items
from ._retry import compute_call_timeout_s
from ._scan_tokens import decode_token
from ._submission import Submission, SubmitResult, WaitFor, require_wait_for
from ._transport import Transport
from .async_keys import AsyncSigner
from .availability import Availability, convert_availability
from .draws import Admission, Draw
from .errors import LedgerError, RejectedError, TicketRedeemedError
from .network import Network, compute_network_id, split_proof
from .operations import AccountId, Amount, Digest, EventId, OrderLimits, RequestId, ScanTicket, TicketId
from .references import create_reference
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

T = TypeVar("T")

_MAX_CONCURRENT_BATCHES = 8
_MAX_ACCOUNTS_PER_READ = 200
_ID_CLOCK_TIMEOUT_S = 2.0


def _build_path(*segments: str | int) -> str:
    return "/v1/" + "/".join(quote(str(segment), safe="") for segment in segments)


class _Session(NamedTuple):
    """What belongs to one event loop, and so to one process."""

    transport: Transport
    batcher: Batcher
    process_key: ProcessKey


class AsyncLedger(BaseLedger):
    """Create it with `connect`. Concurrent submissions on one event loop share their HTTP calls."""

    def __init__(self, transport: Transport, network: Network, id_clock: IdClock, timeout_s: float) -> None:
        self._id_clock = id_clock
        self.network = network
        self._endpoint = transport.endpoint
        self._timeout_s = timeout_s
        self._closed_in_process: ProcessKey | None = None
        self._sessions: dict[asyncio.AbstractEventLoop, _Session] = {}
        self._add_session(asyncio.get_running_loop(), transport)

    def _add_session(self, loop: asyncio.AbstractEventLoop, transport: Transport) -> _Session:
        for other_loop in self._sessions.copy():
            if other_loop.is_closed():
                self._sessions.pop(other_loop, None)
        session = _Session(transport, Batcher(transport, self.network, loop), get_process_key())
        return self._sessions.setdefault(loop, session)

    def _get_session(self, loop: asyncio.AbstractEventLoop) -> _Session:
        """It may be called on any thread."""
        return self._sessions.get(loop) or self._add_session(
            loop, Transport(self._endpoint, self.network.id, is_closed=self._closed_in_process == get_process_key())
        )

    def _get_transport(self) -> Transport:
        return self._get_session(asyncio.get_running_loop()).transport

    @classmethod
    async def connect(
        cls,
        url: str,
        network: Network | Digest,
        timeout_s: float = 60.0,
        *,
        token: str | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> Self:
        """`network` is a pinned genesis, or a pinned network id, whose genesis is fetched and checked by its hash.

        Every call retries transient errors for up to `timeout_s`. `token` is the gateway's and defaults to
        $MOJAVE_GATEWAY_TOKEN. `headers` are added to every call, for a proxy.
        """
        if not timeout_s > 0:
            raise ValueError(f"timeout_s must be positive, got {timeout_s}")
        network_id = network.id if isinstance(network, Network) else network.lower()
        transport = Transport(parse_endpoint(url, token, headers or {}), network_id)
        try:
            genesis, document = await transport.fetch_network(timeout_s)
            actual_id = compute_network_id(genesis)
            if actual_id != network_id:
                raise LedgerError("wrong_network", f"the gateway serves network {actual_id}, expected {network_id}")
            network = (network if isinstance(network, Network) else Network(genesis))._with_reported_restores(document)
            id_clock = IdClock(network)
            id_clock.update_leads(document)
            return cls(transport, network, id_clock, timeout_s)
        except BaseException:
            await transport.close()
            raise

    async def _update_id_clock(self) -> None:
        # The caller's result matters more, and a later call tries again.
        with contextlib.suppress(LedgerError):
            _, document = await self._get_transport().fetch_network(_ID_CLOCK_TIMEOUT_S)
            self.network._add_handovers(document)
            self._id_clock.update_leads(document)

    async def close(self) -> None:
        """Open and later calls of this process end with the code `closed`."""
        self._closed_in_process = get_process_key()
        for loop, session in self._sessions.copy().items():
            if loop is asyncio.get_running_loop():
                await session.transport.close()
            elif session.process_key == self._closed_in_process and not loop.is_closed():
                asyncio.run_coroutine_threadsafe(session.transport.close(), loop)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _resolve_requests(self, requests: Sequence[SignedRequest], wait_for: WaitFor) -> list[SubmitResult]:
        """Its deadline does not depend on the batcher's tasks."""
        loop = asyncio.get_running_loop()
        batcher = self._get_session(loop).batcher
        submissions: dict[asyncio.Future[SubmitResult], Submission] = {}
        try:
            for request in requests:
                future = loop.create_future()
                submissions[future] = Submission(request, wait_for, self._timeout_s, future)
                batcher.add_submission(submissions[future])
            await asyncio.wait(submissions, timeout=compute_call_timeout_s(self._timeout_s))
            return [
                future.result() if future.done() else submission.create_timeout_error()
                for future, submission in submissions.items()
            ]
        finally:
            for future in submissions:
                future.cancel()

    async def submit(self, request: SignedRequest, *, wait_for: WaitFor = "settled") -> Outcome:
        """Returns a verified outcome, or raises `RejectedError` or `UnresolvedError`.

        With `wait_for="allocated"`, a purchase may return one hop early, as `saved` with the `seats` that it will get.
        Cancelling it stops the resends, but the request may still be executed.
        """
        [result] = await self._resolve_requests([request], wait_for)
        if self._id_clock.claim_refresh([result]):
            await self._update_id_clock()
        if isinstance(result, LedgerError):
            raise result
        return result

    async def submit_batch(
        self, requests: Sequence[SignedRequest], *, wait_for: WaitFor = "settled"
    ) -> list[SubmitResult]:
        """Returns each request's outcome or error. The requests are executed in no particular order.

        The timeout applies to each group of 1,000 from when it is first sent.
        """
        require_wait_for(wait_for)
        slots = asyncio.Semaphore(_MAX_CONCURRENT_BATCHES)

        async def resolve_group(start: int) -> list[SubmitResult]:
            async with slots:
                return await self._resolve_requests(requests[start : start + MAX_BATCH_SIZE], wait_for)

        groups = await asyncio.gather(*map(resolve_group, range(0, len(requests), MAX_BATCH_SIZE)))
        results = [result for group in groups for result in group]
        if self._id_clock.claim_refresh(results):
            await self._update_id_clock()
        return results

    async def scan_ticket(self, scanner: Signer | AsyncSigner, event: EventId, token: str, gate: int) -> Outcome:
        """Redeems the ticket of a holder's `token`, or raises as `submit` does.

        A second scan raises `TicketRedeemedError`. A token that is forged or not for `event` raises `ValueError`.
        """
        decoded = decode_token(token, event)
        scan = ScanTicket(decoded, gate)
        request = self.sign(scanner, scan) if isinstance(scanner, Signer) else await self.sign_async(scanner, scan)
        try:
            return await self.submit(request)
        except RejectedError as error:
            if error.code != "ticket_redeemed":
                raise
            ticket = None
            with contextlib.suppress(LedgerError):
                ticket = await self.get_ticket(decoded.permit.holder, decoded.permit.ticket)
            raise TicketRedeemedError(error, ticket.scan if ticket else None) from None

    async def _get_json(self, path: str, query: dict[str, Any] | None = None) -> dict[str, Any]:
        document = await self._get_transport().get_json(path, self._timeout_s, query)
        if self._id_clock.claim_periodic_refresh():
            await self._update_id_clock()
        return document

    async def _get_view(self, view: type[T], *segments: str | int) -> T:
        return convert_json(view, await self._get_json(_build_path(*segments)))

    async def _get_optional(self, view: type[T], *segments: str | int) -> T | None:
        try:
            return await self._get_view(view, *segments)
        except LedgerError as error:
            if error.code == "not_found":
                return None
            raise

    def _list_items(self, view: type[T], page_size: int, *segments: str | int, **filters: int | None) -> Items[T]:
        async def fetch_page(cursor: str | None) -> tuple[list[T], str | None]:
            page = await self._get_json(_build_path(*segments), {"limit": page_size, **filters, "cursor": cursor})
            if (until_ms := filters.get("until_ms")) is not None and not page.get("is_final"):
                message = f"until_ms {until_ms} is in the future; use an earlier one, or none for all entries so far"
                raise LedgerError("invalid_parameter", message)
            return [convert_json(view, item) for item in page["items"]], page["next_cursor"]

        return Items(fetch_page)

    async def _fetch_handovers(self) -> None:
        # The verification that follows reports what is wrong.
        with contextlib.suppress(LedgerError):
            self.network._add_handovers((await self._get_transport().fetch_network(HANDOVER_TIMEOUT_S))[1])

    async def verify_proof(self, proof: bytes) -> Outcome:
        """Like `Network.verify_proof`, but fetches new handovers, and the path of a block from before a restore.

        `Outcome.proof` then includes the path, and verifies offline until the next restore.
        """
        with contextlib.suppress(LedgerError):
            return self.network.verify_proof(proof)
        await self._fetch_handovers()
        try:
            return self.network.verify_proof(proof)
        except LedgerError as error:
            if error.code != "missing_path":
                raise
        header, proof = split_proof(proof)
        kept = await self._get_optional(KeptHeader, "shards", header.shard, "kept-headers", header.height)
        return self.network.verify_proof(proof + (bytes.fromhex(kept.path) if kept else b""))

    async def get_account(self, account: AccountId) -> Account | None:
        return await self._get_optional(Account, "accounts", account)

    async def get_accounts(self, accounts: Sequence[AccountId]) -> list[Account | None]:
        """Returns what `get_account` does for each of any number of ids. The result is not one snapshot."""
        results: list[Account | None] = [None] * len(accounts)
        starts = iter(range(0, len(accounts), _MAX_ACCOUNTS_PER_READ))

        async def read_groups() -> None:
            for start in starts:
                ids = accounts[start : start + _MAX_ACCOUNTS_PER_READ]
                document = await self._get_json("/v1/accounts", {"ids": ",".join(ids)})
                if len(document["accounts"]) != len(ids):
                    raise LedgerError("invalid_parameter", "an account id contains a comma")
                results[start : start + len(ids)] = convert_json(list[Account | None], document["accounts"])

        tasks = [asyncio.create_task(read_groups()) for _ in range(_MAX_CONCURRENT_BATCHES)]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return results

    async def get_controls(self, account: AccountId) -> AccountControls | None:
        """None means that the account has no controller, or does not exist."""
        return await self._get_optional(AccountControls, "accounts", account, "controls")

    async def get_request(self, sender: AccountId, request_id: RequestId) -> RequestRecord | None:
        """None does not mean that the request will never be executed."""
        return await self._get_optional(RequestRecord, "accounts", sender, "requests", request_id)

    async def get_reference_claim(self, sender: AccountId, text: str, *, code: int = 0) -> RequestId | None:
        """Returns the request that has claimed a unique reference. `text` is its id, or what that was made from."""
        path = _build_path("accounts", sender, "references", create_reference(text).id)
        try:
            return str((await self._get_json(path, {"code": code}))["request_id"])
        except LedgerError as error:
            if error.code == "not_found":
                return None
            raise

    async def list_request_entries(self, sender: AccountId, request_id: RequestId) -> list[Entry]:
        """Returns the request's indexed hops, oldest first."""
        page = await self._get_json(_build_path("accounts", sender, "requests", request_id, "entries"))
        return convert_json(list[Entry], page["items"])

    def list_reference_entries(self, sender: AccountId, text: str, *, page_size: int = 100) -> Items[Entry]:
        """Yields the indexed hops of the sender's requests with that reference and any code, newest first."""
        reference_id = create_reference(text).id
        return self._list_items(Entry, page_size, "accounts", sender, "references", reference_id, "entries")

    async def get_ticket(self, holder: AccountId, ticket: TicketId) -> Ticket | None:
        event = ticket.event
        return await self._get_optional(Ticket, "accounts", holder, "tickets", event.issuer, event.number, ticket.seat)

    async def get_event(self, event: EventId) -> Event | None:
        return await self._get_optional(Event, "events", event.issuer, event.number)

    async def get_sale(self, event: EventId) -> Sale | None:
        return await self._get_optional(Sale, "events", event.issuer, event.number, "sale")

    async def get_order_limits(self, event: EventId) -> OrderLimits | None:
        return await self._get_optional(OrderLimits, "events", event.issuer, event.number, "order-limits")

    async def _verify_draw(self, draw: Draw, event: EventId) -> None:
        if (draw.event.issuer, draw.event.number) != (event.issuer.lower(), event.number):
            raise LedgerError("invalid_response", f"the gateway returned the draw of {draw.event} for {event}")
        # The first verification of a seed would block the event loop for about 100 ms.
        try:
            await asyncio.to_thread(self.network.verify_draw, draw)
        except LedgerError:
            await self._fetch_handovers()
            await asyncio.to_thread(self.network.verify_draw, draw)

    async def get_draw(self, event: EventId) -> Draw | None:
        """Returns the draw with a verified seed, or None if the event has no draw."""
        if draw := await self._get_optional(Draw, "events", event.issuer, event.number, "draw"):
            await self._verify_draw(draw, event)
        return draw

    async def get_admission(self, event: EventId, account: AccountId) -> Admission | None:
        """Returns the rank and the time that follow from the verified seed, or None if the event has no draw."""
        reported = await self._get_optional(Admission, "events", event.issuer, event.number, "admissions", account)
        if reported is None:
            return None
        draw, opened_at_ms = reported.draw, reported.opened_at_ms
        await self._verify_draw(draw, event)
        return Admission(
            draw, opened_at_ms, draw.compute_rank(account), draw.compute_admission_time_ms(account, opened_at_ms)
        )

    async def get_buyer(self, event: EventId, account: AccountId) -> Buyer:
        return await self._get_view(Buyer, "events", event.issuer, event.number, "buyers", account)

    async def get_reserves(self, account: AccountId) -> Reserves:
        return await self._get_view(Reserves, "accounts", account, "reserves")

    async def get_availability(
        self, event: EventId, *, counts_only: bool = False, max_age_ms: int = 1000, page: int = 0
    ) -> Availability | None:
        """Returns the gateway's cached seats, which reflect what was certified `max_age_ms` before the call."""
        path = _build_path("events", event.issuer, event.number, "availability") + ("/counts" if counts_only else "")
        try:
            return convert_availability(await self._get_json(path, {"max_age_ms": max_age_ms, "page": page}))
        except LedgerError as error:
            if error.code == "not_found":
                return None
            raise

    def follow_availability(self, event: EventId, *, page: int = 0) -> Items[Availability]:
        """Yields the newest seats after each change, and about once a second without one. It never ends."""
        path = _build_path("events", event.issuer, event.number, "availability", "stream")
        stream = AvailabilityStream(self._get_transport, f"{path}?page={page:d}", self._timeout_s)

        async def fetch_page(_: str | None) -> tuple[list[Availability], str]:
            return [await stream.read_newest()], ""

        return Items(fetch_page)

    def list_seats(self, event: EventId, *, page_size: int = 1000) -> Items[SeatStatus]:
        return self._list_items(SeatStatus, page_size, "events", event.issuer, event.number, "seats")

    def list_tickets(self, holder: AccountId, *, page_size: int = 1000) -> Items[Ticket]:
        return self._list_items(Ticket, page_size, "accounts", holder, "tickets")

    def list_unsold_seats(self, event: EventId, *, page_size: int = 1000) -> Items[int]:
        return self._list_items(int, page_size, "events", event.issuer, event.number, "unsold-seats")

    def list_listings(self, event: EventId, *, page_size: int = 100) -> Items[Listing]:
        """Yields the event's indexed listings, cheapest first."""
        return self._list_items(Listing, page_size, "events", event.issuer, event.number, "listings")

    def list_holdings(self, event: EventId, *, page_size: int = 1000) -> Items[Holding]:
        """Yields the indexed holder of every seat that was ever sold."""
        return self._list_items(Holding, page_size, "events", event.issuer, event.number, "holdings")

    def list_statement(
        self, account: AccountId, *, page_size: int = 100, since_ms: int | None = None, until_ms: int | None = None
    ) -> Items[Entry]:
        """Yields the account's indexed entries, newest first. Both ledger times are included.

        With `until_ms` the result is final: the call waits until no shard can add an entry up to then, or fails.
        """
        return self._list_items(
            Entry, page_size, "accounts", account, "statement", since_ms=since_ms, until_ms=until_ms
        )

    def list_ticket_history(self, ticket: TicketId, *, page_size: int = 100) -> Items[Entry]:
        """Yields the ticket's indexed entries, newest first."""
        event = ticket.event
        return self._list_items(Entry, page_size, "events", event.issuer, event.number, "seats", ticket.seat, "history")

    async def get_past_balance(self, account: AccountId, time_ms: int) -> Amount:
        """Returns the balance after the account's entries up to that ledger time, once no shard can add one."""
        path = _build_path("accounts", account, "balance")
        return int((await self._get_json(path, {"time_ms": time_ms}))["balance"])

    def list_balances(self, time_ms: int, *, page_size: int = 1000) -> Items[BalanceRow]:
        """Yields every balance at that ledger time and the money in flight, which add up to the supply."""
        return self._list_items(BalanceRow, page_size, "balances", time_ms=time_ms)

    async def get_end_cursor(self) -> str:
        """Returns the cursor from which `read_changes` yields only entries that are not indexed yet."""
        return str((await self._get_json("/v1/index"))["end_cursor"])

    async def read_changes(
        self,
        cursor: str | None = None,
        *,
        limit: int = 1000,
        wait_ms: float = 0,
        about: AccountId | EventId | None = None,
    ) -> ChangePage:
        """Returns the entries after `cursor`, or from the start. If there are none, it waits up to `wait_ms`.

        `about` selects the entries of one account or event.
        """
        if isinstance(about, EventId):
            path = _build_path("events", about.issuer, about.number, "changes")
        else:
            path = _build_path("changes") if about is None else _build_path("accounts", about, "changes")
        query = {"cursor": cursor, "limit": limit, "wait_ms": math.ceil(wait_ms)}
        return convert_json(ChangePage, await self._get_json(path, query))
