"""Open connections to one gateway, and the deadline of each HTTP call."""

import asyncio
import base64
import contextlib
import urllib.request
from collections.abc import AsyncIterator, Mapping
from typing import Any

import aiohttp
from yarl import URL

from ._resolver import Resolver
from .errors import LedgerError


class _Connector(aiohttp.TCPConnector):
    def __del__(self, _warnings: Any = None) -> None:
        """Closing a `Ledger` is optional, and a forked process must not shut down the connections of its parent."""


def _find_proxy(url: URL) -> tuple[URL | None, dict[str, str]]:
    """Reads HTTPS_PROXY and its relatives. aiohttp would do so in another thread on every call.

    The user and password are returned as a header, because aiohttp's errors include the proxy's URL.
    """
    proxies = urllib.request.getproxies()
    text = proxies.get(url.scheme) or proxies.get("all")
    if not text or urllib.request.proxy_bypass(url.raw_authority):
        return None, {}
    try:
        proxy = URL(text if "://" in text else f"http://{text}")
        origin = proxy.origin()
    except ValueError:
        raise ValueError(f"{url.scheme}_proxy or all_proxy must be a URL, with a percent-encoded password") from None
    if proxy.user is None and proxy.password is None:
        return origin, {}
    credentials = base64.b64encode(f"{proxy.user or ''}:{proxy.password or ''}".encode()).decode()
    return origin, {"proxy-authorization": f"Basic {credentials}"}


def convert_proxy_response(status: int, headers: Mapping[str, str]) -> LedgerError:
    """Classifies a response that is not the gateway's by its status alone, whatever its body claims."""
    if status in (408, 429) or status >= 500:
        code = "unavailable"
    else:
        code = "unauthorized" if status in (401, 403, 407) else "invalid_response"
    retry_after = headers.get("retry-after", "")
    retry_after_ms = 1000 * int(retry_after) if retry_after.isdecimal() and len(retry_after) < 10 else 0
    return LedgerError(code, f"HTTP status {status} without a gateway's JSON", retry_after_ms)


class ConnectionQuota:
    """Limits the concurrent HTTP calls of one kind. Further calls wait, within their timeout."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._semaphore = asyncio.Semaphore(limit)
        self._call_count = 0

    def get_utilization(self) -> float:
        """Returns 1 or more if a new call would wait."""
        return self._call_count / self._limit

    @contextlib.asynccontextmanager
    async def acquire_slot(self) -> AsyncIterator[None]:
        self._call_count += 1
        try:
            async with self._semaphore:
                yield
        finally:
            self._call_count -= 1


class ConnectionPool:
    """It may be created on any thread, and is then used on one event loop."""

    def __init__(self, url: str, headers: Mapping[str, str], *, is_closed: bool) -> None:
        self._url = str(URL(url)).rstrip("/")
        self._proxy, self._proxy_headers = _find_proxy(URL(url))
        # `proxy_headers` go only into the CONNECT of a tunnel. Without TLS, the proxy reads the call's own headers.
        self._headers = {**self._proxy_headers, **headers} if URL(url).scheme == "http" else headers
        self._connector: _Connector | None = None
        self._is_closed = is_closed
        self._open_timeouts: set[asyncio.Timeout] = set()

    def _require_open(self) -> None:
        if self._is_closed:
            raise LedgerError("closed", "the ledger is closed") from None

    @contextlib.asynccontextmanager
    async def _limit_duration(self, timeout_s: float) -> AsyncIterator[None]:
        async with asyncio.timeout(timeout_s) as timeout:
            self._open_timeouts.add(timeout)
            try:
                yield
            finally:
                self._open_timeouts.discard(timeout)

    @contextlib.asynccontextmanager
    async def open_response(
        self, target: str, timeout_s: float, quota: ConnectionQuota, body: Any, headers: Mapping[str, str]
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Sends a POST if there is a `body`, and otherwise a GET. `timeout_s` includes reading the response."""
        self._require_open()
        self._connector = self._connector or _Connector(limit=0, resolver=Resolver())
        try:
            async with self._limit_duration(timeout_s), quota.acquire_slot():
                self._require_open()
                async with (
                    aiohttp.ClientSession(connector=self._connector, connector_owner=False) as session,
                    session.request(
                        "GET" if body is None else "POST",
                        URL(self._url + target, encoded=True),
                        json=body,
                        headers={**self._headers, **headers},
                        proxy=self._proxy,
                        proxy_headers={**self._proxy_headers} or None,
                        timeout=aiohttp.ClientTimeout(total=None),
                        # Following a redirect would send the headers to another server.
                        allow_redirects=False,
                    ) as response,
                ):
                    yield response
        except aiohttp.ClientHttpProxyError as error:
            raise convert_proxy_response(error.status, error.headers or {}) from None
        except (aiohttp.ClientError, OSError) as error:
            self._require_open()
            # The `repr` of some errors includes the headers of the call.
            raise LedgerError("unreachable", f"{self._url} did not answer: {type(error).__name__} {error}") from None

    async def close(self) -> None:
        """Ends every open call with the code `closed`."""
        self._is_closed = True
        for timeout in self._open_timeouts:
            if not timeout.expired():
                timeout.reschedule(0)
        if self._connector:
            await self._connector.close()
