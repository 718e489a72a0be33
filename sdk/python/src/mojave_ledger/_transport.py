"""HTTP calls to a gateway, and the check that each response belongs to its call."""

import json
from collections.abc import Callable
from typing import Any
from urllib.parse import urlencode

from aiohttp import ClientResponse

from ._connections import ConnectionPool
from ._retry import MAX_ATTEMPT_TIMEOUT_S, TRANSIENT_CODES, RetryTimer, compute_response_timeout_s
from .errors import LedgerError
from .operations import Digest

# One JSON document per line.
_STREAM_TYPE = "application/x-ndjson"
_POST_HEADERS = {"accept": f"{_STREAM_TYPE}, application/json"}


def convert_error(error: Any) -> LedgerError:
    try:
        return LedgerError(str(error["code"]), str(error["message"]), max(int(error.get("retry_after_ms", 0)), 0))
    except (KeyError, TypeError, ValueError, OverflowError):
        return LedgerError("invalid_response", "the error has no valid code, message or retry_after_ms")


def _convert_proxy_response(response: ClientResponse) -> LedgerError:
    """Classifies a response that is not the gateway's by its status alone, whatever its body claims."""
    status = response.status
    if status in (408, 429) or status >= 500:
        code = "unavailable"
    else:
        code = "unauthorized" if status in (401, 403, 407) else "invalid_response"
    retry_after = response.headers.get("retry-after", "")
    retry_after_ms = 1000 * int(retry_after) if retry_after.isdecimal() and len(retry_after) < 10 else 0
    return LedgerError(code, f"HTTP status {status} without a gateway's JSON", retry_after_ms)


def _has_subject(document: dict[str, Any]) -> bool:
    return isinstance(document.get("subject"), dict) and "network_id" in document["subject"]


class Transport:
    def __init__(self, endpoint: tuple[str, dict[str, str]], network_id: Digest) -> None:
        self.endpoint = endpoint
        self._network_id = network_id
        self._connections = ConnectionPool(*endpoint)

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
            raise _convert_proxy_response(response)
        is_from_gateway = _has_subject(document)
        if is_from_gateway:
            self._check_subject(document["subject"], target)
        if not 200 <= response.status < 300:
            raise convert_error(document.get("error")) if is_from_gateway else _convert_proxy_response(response)
        return document

    async def send_call(
        self, target: str, timeout_s: float, on_document: Callable[[dict[str, Any]], object], body: Any = None
    ) -> None:
        """Sends a POST if there is a `body`, and otherwise a GET. A document without `subject` needs another check."""
        headers = {} if body is None else _POST_HEADERS
        async with self._connections.open_response(target, timeout_s, body, headers) as response:
            if response.content_type != _STREAM_TYPE:
                on_document(self._parse_document(await response.read(), response, target))
                return
            partial_line = b""
            async for chunk in response.content.iter_any():
                *lines, partial_line = (partial_line + chunk).split(b"\n")
                for line in lines:
                    on_document(self._parse_document(line, response, target))

    async def _get_document(self, target: str, timeout_s: float) -> dict[str, Any]:
        document: dict[str, Any] = {}
        await self.send_call(target, timeout_s, document.update)
        return document

    async def fetch_network(self, timeout_s: float) -> tuple[bytes, dict[str, Any]]:
        """Returns genesis and the whole response.

        It retries only while a proxy reports the gateway as unavailable, so a wrong URL fails at once.
        """
        timer = RetryTimer(timeout_s)
        while True:
            try:
                document = await self._get_document("/v1/network", min(timeout_s, MAX_ATTEMPT_TIMEOUT_S))
                return bytes.fromhex(document["genesis"]), document
            except (KeyError, TypeError, ValueError):
                raise LedgerError("invalid_response", "the response to /v1/network has no genesis") from None
            except LedgerError as error:
                if error.code != "unavailable" or not await timer.wait_for_retry(error.retry_after_ms):
                    raise

    async def get_json(self, path: str, timeout_s: float, query: dict[str, Any] | None = None) -> dict[str, Any]:
        """Reads with retries. The result carries no proof, so it must name this network and this call."""
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        wait_s = max(parameters.get("wait_ms", 0), 0) / 1000
        timer = RetryTimer(timeout_s + wait_s)
        while True:
            timeout_ms = timer.get_gateway_timeout_ms()
            target = f"{path}?{urlencode({**parameters, 'timeout_ms': timeout_ms})}"
            try:
                document = await self._get_document(target, compute_response_timeout_s(timeout_ms) + wait_s)
                break
            except LedgerError as error:
                if error.code not in TRANSIENT_CODES or not await timer.wait_for_retry(error.retry_after_ms):
                    raise
        if not _has_subject(document):
            raise LedgerError("invalid_response", "the response has no subject; a gateway of 0.1.0 must be upgraded")
        return document
