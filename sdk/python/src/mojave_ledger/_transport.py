"""HTTP calls to a gateway, and the check that each response belongs to its call."""

import itertools
import json
from collections.abc import Callable
from typing import Any
from urllib.parse import urlencode

from aiohttp import ClientResponse

from ._connections import ConnectionPool, ConnectionQuota, convert_proxy_response
from ._retry import MAX_ATTEMPT_TIMEOUT_S, TRANSIENT_CODES, RetryTimer, compute_response_timeout_s
from .errors import LedgerError
from .operations import Digest

# One JSON document per line.
_STREAM_TYPE = "application/x-ndjson"
_EVENT_STREAM_TYPE = "text/event-stream"
_POST_HEADERS = {"accept": f"{_STREAM_TYPE}, application/json"}

# Each kind of call has its own connections, so calls that wait for a stopped shard or a change block no other kind.
_MAX_SUBMISSION_CONNECTIONS = 512
_MAX_LONG_POLL_CONNECTIONS = 512
_MAX_READ_CONNECTIONS = 256
_MAX_SHORT_READ_CONNECTIONS = 256
# The gateway's timeout for a short read, which falls from the maximum to the minimum as their connections fill up.
_MAX_SHORT_READ_TIMEOUT_MS = 1000
_MIN_SHORT_READ_TIMEOUT_MS = 250


def convert_error(error: Any) -> LedgerError:
    try:
        return LedgerError(str(error["code"]), str(error["message"]), max(int(error.get("retry_after_ms", 0)), 0))
    except (KeyError, TypeError, ValueError, OverflowError):
        return LedgerError("invalid_response", "the error has no valid code, message or retry_after_ms")


def _has_subject(document: dict[str, Any]) -> bool:
    return isinstance(document.get("subject"), dict) and "network_id" in document["subject"]


def _require_subject(document: dict[str, Any]) -> dict[str, Any]:
    if not _has_subject(document):
        raise LedgerError("invalid_response", "the response has no subject; a gateway of 0.1.0 must be upgraded")
    return document


class Transport:
    def __init__(self, endpoint: tuple[str, dict[str, str]], network_id: Digest, *, is_closed: bool = False) -> None:
        self.endpoint = endpoint
        self._network_id = network_id
        self._connections = ConnectionPool(*endpoint, is_closed=is_closed)
        self.submission_quota = ConnectionQuota(_MAX_SUBMISSION_CONNECTIONS)
        self.resend_quota = ConnectionQuota(_MAX_SUBMISSION_CONNECTIONS)
        self._long_poll_quota = ConnectionQuota(_MAX_LONG_POLL_CONNECTIONS)
        self._read_quota = ConnectionQuota(_MAX_READ_CONNECTIONS)
        self._short_read_quota = ConnectionQuota(_MAX_SHORT_READ_CONNECTIONS)

    async def close(self) -> None:
        await self._connections.close()

    def _check_subject(self, subject: dict[str, Any], target: str) -> None:
        if subject["network_id"] != self._network_id:
            message = f"the gateway serves network {subject['network_id']}, expected {self._network_id}"
            raise LedgerError("wrong_network", message)
        if subject.get("target") != target:
            raise LedgerError("invalid_response", f"the response to {target} belongs to another call")

    def _parse_document(self, text: bytes, response: ClientResponse, target: str) -> dict[str, Any]:
        try:
            document = json.loads(text)
        except ValueError:
            document = None
        if not isinstance(document, dict):
            raise convert_proxy_response(response.status, response.headers)
        is_from_gateway = _has_subject(document)
        if is_from_gateway:
            self._check_subject(document["subject"], target)
        if not 200 <= response.status < 300:
            raise (
                convert_error(document.get("error"))
                if is_from_gateway
                else convert_proxy_response(response.status, response.headers)
            )
        return document

    async def send_call(
        self,
        target: str,
        timeout_s: float,
        quota: ConnectionQuota,
        on_document: Callable[[dict[str, Any]], object],
        body: Any = None,
    ) -> None:
        """Sends a POST if there is a `body`, and otherwise a GET. A document without `subject` needs another check."""
        headers = {} if body is None else _POST_HEADERS
        async with self._connections.open_response(target, timeout_s, quota, body, headers) as response:
            if response.content_type not in (_STREAM_TYPE, _EVENT_STREAM_TYPE):
                on_document(self._parse_document(await response.read(), response, target))
                return
            partial_line = b""
            async for chunk in response.content.iter_any():
                *lines, partial_line = (partial_line + chunk).split(b"\n")
                if response.content_type == _EVENT_STREAM_TYPE:
                    lines = [line.removeprefix(b"data:") for line in lines if line.startswith(b"data:")]
                for line in lines:
                    on_document(self._parse_document(line, response, target))

    async def follow_events(self, target: str, timeout_s: float, on_event: Callable[[dict[str, Any]], None]) -> None:
        await self.send_call(target, timeout_s, self._long_poll_quota, lambda event: on_event(_require_subject(event)))

    async def _get_document(self, target: str, timeout_s: float, quota: ConnectionQuota) -> dict[str, Any]:
        document: dict[str, Any] = {}
        await self.send_call(target, timeout_s, quota, document.update)
        return document

    async def fetch_network(self, timeout_s: float) -> tuple[bytes, dict[str, Any]]:
        """Returns genesis and the whole response."""
        timer = RetryTimer(timeout_s)
        while True:
            try:
                attempt_timeout_s = min(timer.get_remaining_s(), MAX_ATTEMPT_TIMEOUT_S)
                document = await self._get_document("/v1/network", attempt_timeout_s, self._short_read_quota)
                return bytes.fromhex(document["genesis"]), document
            except (KeyError, TypeError, ValueError):
                raise LedgerError("invalid_response", "the response to /v1/network has no genesis") from None
            except LedgerError as error:
                if error.code not in TRANSIENT_CODES or not await timer.wait_for_retry(error.retry_after_ms):
                    raise

    def _plan_read(self, timeout_ms: int, is_long_poll: bool, is_first_attempt: bool) -> tuple[ConnectionQuota, int]:
        """Returns the quota of an attempt, and the gateway's timeout for it.

        The SDK cannot tell which reads need a stopped shard. If slow reads have taken all their connections, a new read
        first gets a short attempt, which a healthy shard answers. Only its retries wait behind the slow ones.
        """
        if is_long_poll:
            return self._long_poll_quota, timeout_ms
        if not is_first_attempt or self._read_quota.get_utilization() < 1:
            return self._read_quota, timeout_ms
        short_timeout_ms = int(_MAX_SHORT_READ_TIMEOUT_MS * (1 - self._short_read_quota.get_utilization()))
        return self._short_read_quota, min(timeout_ms, max(short_timeout_ms, _MIN_SHORT_READ_TIMEOUT_MS))

    async def get_json(self, path: str, timeout_s: float, query: dict[str, Any] | None = None) -> dict[str, Any]:
        """Reads with retries. The result carries no proof, so it must name this network and this call."""
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        wait_s = max(parameters.get("wait_ms", 0), 0) / 1000
        timer = RetryTimer(timeout_s + wait_s)
        for attempt_index in itertools.count():
            timeout_ms = timer.get_gateway_timeout_ms()
            quota, gateway_timeout_ms = self._plan_read(timeout_ms, wait_s > 0, attempt_index == 0)
            target = f"{path}?{urlencode({**parameters, 'timeout_ms': gateway_timeout_ms})}"
            try:
                document = await self._get_document(target, compute_response_timeout_s(timeout_ms) + wait_s, quota)
                break
            except LedgerError as error:
                if error.code not in TRANSIENT_CODES or not await timer.wait_for_retry(error.retry_after_ms):
                    raise
        return _require_subject(document)
