"""Sends one batch until each request resolves. Only a verified proof resolves a request."""

from collections.abc import Sequence
from typing import Any, Literal

from ._transport import TRANSIENT_CODES, RetryTimer, Transport, convert_error
from .errors import LedgerError, RejectedError, UnresolvedError
from .network import Network, Outcome
from .signing import SignedRequest

WaitFor = Literal["saved", "settled"]
SubmitResult = Outcome | RejectedError | UnresolvedError

# How long the gateway waits in one attempt, and how much longer its response may take.
_ATTEMPT_TIMEOUT_S = 10.0
_RESPONSE_MARGIN_S = 2.0


def _interpret_result(
    network: Network, request: SignedRequest, wait_for: WaitFor, result: Any, certificates: list[bytes]
) -> SubmitResult:
    error = convert_error(result["error"]) if "error" in result else None
    if "outcome" not in result:
        return UnresolvedError(error or LedgerError("invalid_response", "the result is empty"), request)
    certificate = certificates[result["outcome"]["certificate_index"]]
    try:
        outcome = network.verify_entry(certificate, bytes.fromhex(result["outcome"]["proven_entry"]))
    except LedgerError as proof_error:
        return UnresolvedError(proof_error, request)
    if (outcome.sender, outcome.request_id) != (request.sender, request.request_id):
        return UnresolvedError(LedgerError("invalid_proof", "the proof is about another request"), request)
    if outcome.digest != request.digest:
        return RejectedError("id_conflict", "another body was executed under this id", request, outcome)
    if outcome.rejection:
        message = error.message if error and error.code == outcome.rejection else "the ledger rejected the request"
        return RejectedError(outcome.rejection, message, request, outcome)
    if outcome.status == "settled" or wait_for == "saved":
        return outcome
    return UnresolvedError(error or LedgerError("timeout", "the request is saved but not settled"), request, outcome)


def _send_attempt(
    transport: Transport, network: Network, requests: list[SignedRequest], wait_for: WaitFor, timeout_s: float
) -> list[SubmitResult]:
    body = {
        "requests": [request.data.hex() for request in requests],
        "wait_for": wait_for,
        "timeout_ms": max(int(timeout_s * 1000), 1),
    }
    try:
        response = transport.call_once("/v1/batches", timeout_s + _RESPONSE_MARGIN_S, body=body)
        certificates = [bytes.fromhex(text) for text in response["certificates"]]
        pairs = zip(requests, response["results"], strict=True)
        return [_interpret_result(network, request, wait_for, result, certificates) for request, result in pairs]
    except LedgerError as error:
        cause = error
    except (LookupError, TypeError, ValueError) as error:
        cause = LedgerError("invalid_response", f"the response is not a batch result: {error!r}")
    return [UnresolvedError(cause, request) for request in requests]


def resolve_batch(
    transport: Transport, network: Network, requests: Sequence[SignedRequest], wait_for: WaitFor, timeout_s: float
) -> list[SubmitResult]:
    timer = RetryTimer(timeout_s)
    results: dict[int, SubmitResult] = {}
    pending_indexes = list(range(len(requests)))
    while True:
        attempt_timeout_s = min(timer.get_remaining_s(), _ATTEMPT_TIMEOUT_S)
        attempt = _send_attempt(transport, network, [requests[i] for i in pending_indexes], wait_for, attempt_timeout_s)
        retry_delays_ms = {}
        for index, result in zip(pending_indexes, attempt, strict=True):
            previous, results[index] = results.get(index), result
            if isinstance(result, UnresolvedError):
                if isinstance(previous, UnresolvedError):
                    result.saved = result.saved or previous.saved
                if result.code in TRANSIENT_CODES:
                    retry_delays_ms[index] = result.retry_after_ms
        pending_indexes = list(retry_delays_ms)
        if not pending_indexes or not timer.wait_for_retry(max(retry_delays_ms.values())):
            return list(results.values())
