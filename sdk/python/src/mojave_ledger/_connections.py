"""Open connections to one gateway."""

import contextlib
import urllib.request
from collections.abc import AsyncIterator, Mapping
from typing import Any

import aiohttp
from yarl import URL

from .errors import LedgerError

# Half of the usual limit on file descriptors. Further calls wait for a connection.
_MAX_CONNECTION_COUNT = 512


class _Connector(aiohttp.TCPConnector):
    def __del__(self, _warnings: Any = None) -> None:
        """Closing a `Ledger` is optional, and a forked process must not shut down the connections of its parent."""


def _find_proxy(url: URL) -> str | None:
    """Reads HTTPS_PROXY and its relatives. aiohttp would do so in another thread on every call."""
    proxies = urllib.request.getproxies()
    proxy = proxies.get(url.scheme) or proxies.get("all")
    if not proxy or urllib.request.proxy_bypass(url.raw_authority):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


class ConnectionPool:
    """It must be created on the event loop that uses it."""

    def __init__(self, url: str, headers: Mapping[str, str]) -> None:
        self._url = str(URL(url)).rstrip("/")
        self._headers = headers
        self._proxy = _find_proxy(URL(url))
        self._connector = _Connector(limit=_MAX_CONNECTION_COUNT)

    @contextlib.asynccontextmanager
    async def open_response(
        self, target: str, timeout_s: float, body: Any, headers: Mapping[str, str]
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """Sends a POST if there is a `body`, and otherwise a GET. `timeout_s` includes reading the response."""
        if self._connector.closed:
            raise LedgerError("closed", "the ledger is closed")
        try:
            async with (
                aiohttp.ClientSession(connector=self._connector, connector_owner=False) as session,
                session.request(
                    "GET" if body is None else "POST",
                    URL(self._url + target, encoded=True),
                    json=body,
                    headers={**self._headers, **headers},
                    proxy=self._proxy,
                    timeout=aiohttp.ClientTimeout(total=timeout_s),
                    # Following a redirect would send the headers to another server.
                    allow_redirects=False,
                ) as response,
            ):
                yield response
        except (aiohttp.ClientError, OSError) as error:
            # The `repr` of some errors includes the headers of the call.
            raise LedgerError("unreachable", f"{self._url} did not answer: {type(error).__name__} {error}") from None

    async def close(self) -> None:
        await self._connector.close()
