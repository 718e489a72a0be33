"""HTTP calls to a gateway, and the check that each response belongs to its call."""

import os
from collections.abc import Mapping
from typing import Any
from urllib.parse import urlencode

import httpx

from ._endpoint import parse_endpoint
from ._retry import MAX_ATTEMPT_TIMEOUT_S, TRANSIENT_CODES, RetryTimer
from .errors import LedgerError
from .operations import Digest


def convert_error(error: Any) -> LedgerError:
    try:
        return LedgerError(str(error["code"]), str(error["message"]), max(int(error.get("retry_after_ms", 0)), 0))
    except (KeyError, TypeError, ValueError, OverflowError):
        return LedgerError("invalid_response", "the error has no valid code, message or retry_after_ms")


def _convert_proxy_response(response: httpx.Response) -> LedgerError:
    """Classifies a response that is not the gateway's by its status alone, whatever its body claims."""
    status = response.status_code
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
    def __init__(self, url: str, network_id: Digest, token: str | None, headers: Mapping[str, str]) -> None:
        self._url, self._headers = parse_endpoint(url, token, headers)
        self._network_id = network_id
        self._clients_by_process: dict[int, httpx.Client] = {}

    def _get_client(self) -> httpx.Client:
        """A forked process must not use inherited connections, whose responses go to whichever process reads first."""
        process_id = os.getpid()
        client = self._clients_by_process.get(process_id)
        if client is None:
            # The inherited client is dropped without `close`, since another thread may have held its lock at the fork.
            client = httpx.Client(headers=self._headers)
            self._clients_by_process = {process_id: client}
        return client

    def close(self) -> None:
        if client := self._clients_by_process.get(os.getpid()):
            client.close()

    def _check_subject(self, subject: dict[str, Any], target: str) -> None:
        if subject["network_id"] != self._network_id:
            message = f"the gateway serves network {subject['network_id']}, expected {self._network_id}"
            raise LedgerError("wrong_network", message)
        if subject.get("target") != target:
            raise LedgerError("invalid_response", f"the response to {target} belongs to another call")

    def call_once(self, target: str, timeout_s: float, body: Any = None) -> dict[str, Any]:
        """Sends a POST if there is a `body`, and otherwise a GET. A result without `subject` needs another check."""
        method = "GET" if body is None else "POST"
        try:
            response = self._get_client().request(method, self._url + target, json=body, timeout=timeout_s)
        except httpx.RequestError as error:
            raise LedgerError("unreachable", f"{self._url} did not answer: {error!r}") from error
        try:
            document = response.json()
        except ValueError:
            document = None
        if not isinstance(document, dict):
            raise _convert_proxy_response(response)
        is_from_gateway = _has_subject(document)
        if is_from_gateway:
            self._check_subject(document["subject"], target)
        if not response.is_success:
            raise convert_error(document.get("error")) if is_from_gateway else _convert_proxy_response(response)
        return document

    def fetch_genesis(self, timeout_s: float) -> bytes:
        """Retries only while a proxy reports the gateway as unavailable, so a wrong URL fails at once."""
        timer = RetryTimer(timeout_s)
        while True:
            try:
                return bytes.fromhex(self.call_once("/v1/network", min(timeout_s, MAX_ATTEMPT_TIMEOUT_S))["genesis"])
            except (KeyError, TypeError, ValueError):
                raise LedgerError("invalid_response", "the response to /v1/network has no genesis") from None
            except LedgerError as error:
                if error.code != "unavailable" or not timer.wait_for_retry(error.retry_after_ms):
                    raise

    def get_json(self, path: str, timeout_s: float, query: dict[str, Any] | None = None) -> dict[str, Any]:
        """Reads with retries. The result carries no proof, so it must name this network and this call."""
        parameters = {name: value for name, value in (query or {}).items() if value is not None}
        wait_s = max(parameters.get("wait_ms", 0), 0) / 1000
        timer = RetryTimer(timeout_s + wait_s)
        while True:
            target = f"{path}?{urlencode({**parameters, 'timeout_ms': timer.get_gateway_timeout_ms()})}"
            try:
                document = self.call_once(target, timer.get_response_timeout_s() + wait_s)
                break
            except LedgerError as error:
                if error.code not in TRANSIENT_CODES or not timer.wait_for_retry(error.retry_after_ms):
                    raise
        if not _has_subject(document):
            raise LedgerError("invalid_response", "the response has no subject; a gateway of 0.1.0 must be upgraded")
        return document
