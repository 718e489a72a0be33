"""HTTP calls to a gateway, and the policy for retrying them."""

import random
import time
from typing import Any

import httpx

from .errors import LedgerError

# Other errors need the caller's attention, even those that are not final.
TRANSIENT_CODES = frozenset({"timeout", "overloaded", "unavailable", "internal", "unreachable"})
_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0


def convert_error(error: Any) -> LedgerError:
    return LedgerError(str(error["code"]), str(error["message"]), int(error.get("retry_after_ms", 0)))


class RetryTimer:
    """Exponential backoff with jitter, up to a deadline."""

    def __init__(self, timeout_s: float) -> None:
        self._deadline = time.monotonic() + timeout_s
        self._backoff_s = _FIRST_BACKOFF_S

    def get_remaining_s(self) -> float:
        return max(self._deadline - time.monotonic(), 0.0)

    def wait_for_retry(self, retry_after_ms: int) -> bool:
        """Sleeps, or returns False if the deadline would pass first."""
        delay_s = retry_after_ms / 1000 + self._backoff_s * random.random()
        self._backoff_s = min(2 * self._backoff_s, _MAX_BACKOFF_S)
        if delay_s >= self.get_remaining_s():
            return False
        time.sleep(delay_s)
        return True


class Transport:
    def __init__(self, url: str) -> None:
        self._client = httpx.Client(base_url=url)

    def close(self) -> None:
        self._client.close()

    def call_once(self, path: str, timeout_s: float, query: dict[str, Any] | None = None, body: Any = None) -> Any:
        """Sends a POST if there is a `body`, and otherwise a GET."""
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        method = "GET" if body is None else "POST"
        try:
            response = self._client.request(method, path, params=parameters, json=body, timeout=timeout_s)
        except httpx.RequestError as error:
            raise LedgerError("unreachable", f"{self._client.base_url} did not answer: {error!r}") from error
        try:
            document = response.json()
            if response.is_success:
                return document
            raise convert_error(document["error"])
        except (ValueError, KeyError, TypeError):
            # A proxy answers like this while the gateway restarts.
            code = "unavailable" if response.is_server_error or response.status_code == 429 else "invalid_response"
            raise LedgerError(code, f"HTTP status {response.status_code} without a gateway's JSON") from None

    def get_json(self, path: str, timeout_s: float, query: dict[str, Any] | None = None) -> Any:
        timer = RetryTimer(timeout_s)
        while True:
            try:
                return self.call_once(path, max(timer.get_remaining_s(), 0.001), query)
            except LedgerError as error:
                if error.code not in TRANSIENT_CODES or not timer.wait_for_retry(error.retry_after_ms):
                    raise
