"""Sends one batch until each request resolves. Only a verified proof resolves a request."""

from collections.abc import Sequence
from typing import Any, Literal

from ._retry import TRANSIENT_CODES, RetryTimer
from ._transport import Transport, convert_error
from ._validity import interpret_refusal
from .errors import LedgerError, RejectedError, UnresolvedError
from .network import Network
from .signing import SignedRequest
from .views import Outcome

WaitFor = Literal["saved", "settled"]
SubmitResult = Outcome | RejectedError | UnresolvedError


def _interpret_result(
    network: Network, request: SignedRequest, wait_for: WaitFor, result: Any, certificates: list[bytes]
) -> SubmitResult:
    error = convert_error(result["error"]) if "error" in result else None
    if "outcome" not in result:
        return interpret_refusal(network, request, error or LedgerError("invalid_response", "the result is empty"))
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
    refusal = interpret_refusal(network, request, error or LedgerError("timeout", "the request is saved, not settled"))
    if isinstance(refusal, UnresolvedError):
        refusal.saved = outcome
    return refusal


def _send_attempt(
    transport: Transport, network: Network, requests: list[SignedRequest], wait_for: WaitFor, timer: RetryTimer
) -> list[SubmitResult]:
    body = {
        "requests": [request.data.hex() for request in requests],
        "wait_for": wait_for,
        "timeout_ms": timer.get_gateway_timeout_ms(),
    }
    try:
        response = transport.call_once("/v1/batches", timer.get_response_timeout_s(), body)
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
    if wait_for not in ("saved", "settled"):
        raise ValueError(f"wait_for must be 'saved' or 'settled', got {wait_for!r}")
    timer = RetryTimer(timeout_s)
    results: dict[int, SubmitResult] = {}
    pending_indexes = list(range(len(requests)))
    while True:
        attempt = _send_attempt(transport, network, [requests[i] for i in pending_indexes], wait_for, timer)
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
