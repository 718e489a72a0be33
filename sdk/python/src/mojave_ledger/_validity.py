"""Recognizes requests that no resend can resolve: before they are signed, and after the ledger refuses them."""

import time

from ._scan_tokens import verify_token
from ._wire import Parameters
from .carts import count_seats
from .errors import LedgerError, RejectedError, UnresolvedError
from .network import Network
from .operations import (
    MAX_ACCOUNTS_PER_ADMISSION,
    MAX_CART_LEGS,
    MAX_CART_SEATS,
    MAX_ROWS_PER_UPDATE,
    MAX_SEATS_PER_PURCHASE,
    AdjacentSeats,
    AdmitAccounts,
    AnySeats,
    Cart,
    CartLeg,
    Digest,
    HeldSeats,
    HoldSeats,
    NamedSeats,
    Operation,
    Purchase,
    PurchaseLeg,
    ReleaseSeats,
    RequestId,
    ScanTicket,
    SeatChoice,
    SetRows,
)
from .signing import SignedRequest

# An id of another format than UUIDv7 whose time is this far ahead counts as never executable.
_ID_HORIZON_MS = 10 * 365 * 24 * 3_600_000
_ID_REFUSAL_CODES = ("outcome_unknown", "id_in_future", "invalid_parameter")


def _describe_count(name: str, count: int, limit: int) -> str | None:
    return None if 1 <= count <= limit else f"{name} must be 1 to {limit}, got {count}"


def _describe_seat_numbers(numbers: list[int]) -> str | None:
    if 1 <= len(numbers) <= MAX_SEATS_PER_PURCHASE and list(numbers) == sorted(set(numbers)):
        return None
    return f"seats: numbers must be 1 to {MAX_SEATS_PER_PURCHASE} distinct seats in ascending order, got {numbers}"


def _describe_seat_choice(seats: SeatChoice) -> str | None:
    if isinstance(seats, AnySeats | AdjacentSeats):
        return _describe_count("seats: count", seats.count, MAX_SEATS_PER_PURCHASE)
    return _describe_seat_numbers(seats.numbers)


def _describe_legs(legs: list[CartLeg]) -> str | None:
    seat_count, named_tickets = 0, set()
    for index, leg in enumerate(legs):
        if not isinstance(leg, PurchaseLeg):
            continue
        if reason := _describe_seat_choice(leg.seats):
            return f"legs[{index}]: {reason}"
        seat_count += count_seats(leg.seats)
        for seat in leg.seats.numbers if isinstance(leg.seats, NamedSeats | HeldSeats) else []:
            if (ticket := (leg.event.issuer.lower(), leg.event.number, seat)) in named_tickets:
                return f"legs[{index}]: seat {seat} is in an earlier leg too"
            named_tickets.add(ticket)
    if seat_count > MAX_CART_SEATS:
        return f"legs must have at most {MAX_CART_SEATS} seats in total, got {seat_count}"
    return _describe_count("legs: length", len(legs), MAX_CART_LEGS)


def describe_malformed_operation(operation: Operation, network_id: Digest) -> str | None:
    """Returns why validators never order `operation`, or None if they do."""
    match operation:
        case HoldSeats(seats=HeldSeats()):
            return "seats: a hold takes named, any or adjacent seats"
        case Purchase(seats=seats) | HoldSeats(seats=seats):
            return _describe_seat_choice(seats)
        case Cart():
            return _describe_legs(operation.legs)
        case ReleaseSeats():
            return _describe_seat_numbers(operation.seats)
        case AdmitAccounts():
            return _describe_count("accounts: length", len(operation.accounts), MAX_ACCOUNTS_PER_ADMISSION)
        case SetRows():
            return _describe_count("row_lengths: length", len(operation.row_lengths), MAX_ROWS_PER_UPDATE)
        case ScanTicket() if not verify_token(network_id, operation.token):
            return "token is forged, damaged or for another network"
    return None


def _get_id_time_ms(request_id: RequestId) -> int:
    return int(request_id[:12], 16)


def _get_id_age_ms(request_id: RequestId) -> int:
    return time.time_ns() // 1_000_000 - _get_id_time_ms(request_id)


def describe_unusable_id(request_id: RequestId, parameters: Parameters) -> str | None:
    """The ledger reads only the first 48 bits, so an id of another format is usable if they are a current time."""
    is_uuid7 = request_id[12] == "7"
    if is_uuid7 or -parameters.max_id_lead_ms <= _get_id_age_ms(request_id) <= parameters.record_retention_ms:
        return None
    return f"request_id must be a UUIDv7, as create_request_id returns, got {request_id}"


def _is_outside_network_lifetime(request_id: RequestId, network: Network) -> bool:
    first_watermark_ms = network.created_at_ms - network.parameters.record_retention_ms
    return _get_id_time_ms(request_id) < first_watermark_ms or -_get_id_age_ms(request_id) > _ID_HORIZON_MS


def interpret_refusal(network: Network, request: SignedRequest, error: LedgerError) -> RejectedError | UnresolvedError:
    """A refusal has no proof, so it ends the request only if the request's own bytes confirm it."""
    if error.code in ("malformed", "bad_signature"):
        if not request.has_valid_signature(network.id):
            # These bytes never execute, but they may be a damaged copy of bytes that did.
            return UnresolvedError(error, request, is_final=True)
        if reason := describe_malformed_operation(request.decode_body().operation, network.id):
            return RejectedError("malformed", reason, request, None)
    elif error.code in _ID_REFUSAL_CODES and request.has_valid_signature(network.id):
        reason = describe_unusable_id(request.request_id, network.parameters)
        if reason and _is_outside_network_lifetime(request.request_id, network):
            return RejectedError("malformed", reason, request, None)
        is_final = abs(_get_id_age_ms(request.request_id)) > network.parameters.record_retention_ms
        return UnresolvedError(error, request, is_final=is_final)
    elif error.code == "expired" and request.has_valid_signature(network.id):
        expires_at_ms = request.decode_body().expires_at_ms
        is_final = expires_at_ms is not None and expires_at_ms < time.time_ns() // 1_000_000
        return UnresolvedError(error, request, is_final=is_final)
    return UnresolvedError(error, request)
