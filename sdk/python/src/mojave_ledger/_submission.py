"""One request, from its first attempt to its result. Only a verified proof resolves a request."""

from typing import Any, Literal, Protocol

from . import _wire
from ._codec import Reader, read_value
from ._duplicates import interpret_duplicate
from ._retry import TRANSIENT_CODES, RetryTimer
from ._transport import convert_error
from ._validity import interpret_refusal
from .errors import LedgerError, RejectedError, UnresolvedError
from .network import Network
from .signing import SignedRequest
from .views import Outcome

WaitFor = Literal["saved", "allocated", "settled"]
SubmitResult = Outcome | RejectedError | UnresolvedError


def require_wait_for(wait_for: WaitFor) -> None:
    if wait_for not in ("saved", "allocated", "settled"):
        raise ValueError(f"wait_for must be 'saved', 'allocated' or 'settled', got {wait_for!r}")


def _is_order(proven_entry: bytes) -> bool:
    """The seats in the seller's entry of an order are sold. Those of a cart's leg can still return."""
    step = read_value(_wire.Entry, Reader(proven_entry)).step
    return isinstance(step, _wire.ReceiptStep) and isinstance(step.value, _wire.OrderReceiptBody)


class Receiver(Protocol):
    """The part of `asyncio.Future` that a submission uses."""

    def cancelled(self) -> bool: ...

    def set_result(self, result: SubmitResult, /) -> None: ...


class Submission:
    __slots__ = ("_saved", "receiver", "request", "text", "timer", "wait_for")

    def __init__(self, request: SignedRequest, wait_for: WaitFor, timeout_s: float, receiver: Receiver) -> None:
        require_wait_for(wait_for)
        self.request = request
        self.text = request.data.hex()
        self.wait_for = wait_for
        self.timer = RetryTimer(timeout_s)
        self.receiver = receiver
        self._saved: Outcome | None = None

    def interpret_result(self, network: Network, result: Any, certificates: list[bytes]) -> SubmitResult:
        request = self.request
        error = convert_error(result["error"]) if "error" in result else None
        proof = result.get("outcome", result.get("duplicate_outcome"))
        if proof is None:
            return interpret_refusal(network, request, error or LedgerError("invalid_response", "the result is empty"))
        certificate = certificates[proof["certificate_index"]]
        proven_entry = bytes.fromhex(proof["proven_entry"])
        try:
            outcome = network.verify_entry(certificate, proven_entry)
        except LedgerError as proof_error:
            return UnresolvedError(proof_error, request)
        # Retired keys can sign an old height, and a resend gets a proof from the current committee.
        if network.is_superseded(outcome):
            return UnresolvedError(LedgerError("unavailable", "the proof is from a committee that has ended"), request)
        if (outcome.sender, outcome.request_id) != (request.sender, request.request_id):
            return UnresolvedError(LedgerError("invalid_proof", "the proof is about another request"), request)
        if outcome.digest != request.digest:
            return RejectedError("id_conflict", "another body was executed under this id", request, outcome)
        if outcome.rejection == "duplicate_reference":
            return interpret_duplicate(network, request, outcome, result, certificates)
        if outcome.rejection:
            message = error.message if error and error.code == outcome.rejection else "the ledger rejected the request"
            return RejectedError(outcome.rejection, message, request, outcome)
        if outcome.status == "settled" or self.wait_for == "saved":
            return outcome
        if self.wait_for == "allocated" and outcome.seats and _is_order(proven_entry):
            return outcome
        self._saved = outcome
        return interpret_refusal(network, request, error or LedgerError("timeout", "the request is saved, not settled"))

    def create_timeout_error(self) -> UnresolvedError:
        """Returns the result of a submission whose caller has reached its deadline without one."""
        return UnresolvedError(
            LedgerError("timeout", "no result arrived before the deadline"), self.request, self._saved
        )

    def finish_attempt(self, result: SubmitResult) -> float | None:
        """Returns the delay before the next attempt, or reports `result` and returns None."""
        if self.receiver.cancelled():
            return None
        if isinstance(result, UnresolvedError):
            result.saved = self._saved
            if result.code in TRANSIENT_CODES and (delay_s := self.timer.plan_retry(result.retry_after_ms)) is not None:
                return delay_s
        self.receiver.set_result(result)
        return None
