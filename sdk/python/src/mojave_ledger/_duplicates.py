"""Decides whether a duplicate's first request has settled, which callers take as their own success."""

from typing import Any

from . import _wire
from ._codec import Reader, read_value
from .errors import LedgerError, RejectedError, UnresolvedError
from .network import Network
from .signing import SignedRequest
from .views import Outcome

_SETTLED_MESSAGE = "an earlier request with the same operation and unique reference has settled"
_RELEASED_MESSAGE = (
    "this request was a duplicate, but the first request with its reference was then rejected, so neither has had any "
    "effect; sign a new request"
)


def interpret_duplicate(
    network: Network, request: SignedRequest, outcome: Outcome, result: Any, certificates: list[bytes]
) -> RejectedError | UnresolvedError:
    """`outcome` is the verified rejection of `request` as `duplicate_reference`."""
    settled = RejectedError("duplicate_reference", _SETTLED_MESSAGE, request, outcome)
    released = RejectedError("reference_released", _RELEASED_MESSAGE, request, outcome)
    reported = released if result.get("error", {}).get("code") == "reference_released" else settled
    reader = Reader(outcome.proof)
    read_value(_wire.Certificate, reader)
    seats = read_value(_wire.Entry, reader).seats
    # Before protocol 6, the entry names no claimant, so only the gateway can tell.
    if not seats:
        return reported
    _, is_expired, *words = seats
    claimant_id = "".join(f"{word:08x}" for word in words)
    if proof := result.get("claimant_outcome"):
        try:
            first = network.verify_entry(certificates[proof["certificate_index"]], bytes.fromhex(proof["proven_entry"]))
        except LedgerError as error:
            return UnresolvedError(error, request)
        if network.is_superseded(first):
            return UnresolvedError(LedgerError("unavailable", "the proof is from a committee that has ended"), request)
        if (first.sender, first.request_id) == (request.sender, claimant_id) and first.status != "saved":
            return settled if first.status == "settled" else released
        return UnresolvedError(LedgerError("invalid_proof", "the proof is not the first request's outcome"), request)
    # Validators prove no request whose record has expired. That can also happen before a resend of the duplicate.
    if is_expired or int(claimant_id[:12], 16) + network.parameters.record_retention_ms < outcome.ledger_time_ms:
        return reported
    return UnresolvedError(LedgerError("unavailable", "the first request's outcome has no proof"), request)
