"""The states of an event's seats, from a gateway's cache."""

import base64
import bisect
import dataclasses
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, Literal, get_args

from ._codec import convert_json
from .operations import TicketTerms

SeatState = Literal["available", "held", "sold", "withdrawn"]
# Indexed by a seat's two bits.
_STATES: tuple[SeatState, ...] = get_args(SeatState)


@dataclass(frozen=True, slots=True)
class SeatCounts:
    available: int
    held: int
    sold: int
    withdrawn: int


@dataclass(frozen=True, slots=True)
class RangeAvailability:
    first_seat: int
    seat_count: int
    terms: TicketTerms
    opens_at_ms: int
    counts: SeatCounts
    # Four seats per byte, from its lowest bits. It is None if only the counts were read.
    states: bytes | None = field(repr=False)

    def _get_states(self) -> bytes:
        if self.states is None:
            raise ValueError("the availability was read with counts_only=True, so it has no seat states")
        return self.states


def _get_bits(states: bytes | bytearray, offset: int) -> int:
    return states[offset >> 2] >> 2 * (offset & 3) & 3


@dataclass(frozen=True, slots=True)
class Availability:
    """Bounded-stale: the state at `height` of `shard`, which was current `age_ms` before the gateway sent it."""

    shard: int
    height: int
    age_ms: int
    is_cancelled: bool
    page_count: int
    counts: SeatCounts
    ranges: list[RangeAvailability]

    def _find_range_index(self, seat: int) -> int:
        index = bisect.bisect_right(self.ranges, seat, key=lambda part: part.first_seat) - 1
        if index < 0 or seat - self.ranges[index].first_seat >= self.ranges[index].seat_count:
            raise KeyError(f"seat {seat} is in no range of this page")
        return index

    def get_state(self, seat: int) -> SeatState:
        """Raises `KeyError` for a seat that is not issued, or is on another page."""
        part = self.ranges[self._find_range_index(seat)]
        return _STATES[_get_bits(part._get_states(), seat - part.first_seat)]

    def list_seats(self, state: SeatState = "available") -> Iterator[int]:
        """Yields the seats that have `state`, in ascending order."""
        if state not in _STATES:
            raise ValueError(f"state must be one of {_STATES}, got {state!r}")
        bits = _STATES.index(state)
        for part in self.ranges:
            states = part._get_states()
            yield from (part.first_seat + index for index in range(part.seat_count) if _get_bits(states, index) == bits)


def convert_availability(document: dict[str, Any]) -> Availability:
    ranges = [
        RangeAvailability(
            part["first_seat"],
            part["seat_count"],
            convert_json(TicketTerms, part["terms"]),
            part["opens_at_ms"],
            convert_json(SeatCounts, part["counts"]),
            base64.b64decode(part["states"]) if "states" in part else None,
        )
        for part in document["ranges"]
    ]
    scalars = {name: document[name] for name in ("shard", "height", "age_ms", "is_cancelled", "page_count")}
    return Availability(**scalars, counts=convert_json(SeatCounts, document["counts"]), ranges=ranges)


def apply_delta(previous: Availability, event: dict[str, Any]) -> Availability:
    """`event` is a stream's `delta` or `heartbeat`."""
    edits: dict[int, tuple[bytearray, list[int]]] = {}
    for bits, state in enumerate(_STATES):
        for seat in event.get("changes", {}).get(state, []):
            index = previous._find_range_index(seat)
            part = previous.ranges[index]
            if index not in edits:
                edits[index] = bytearray(part._get_states()), list(dataclasses.astuple(part.counts))
            (states, counts), offset = edits[index], seat - part.first_seat
            old_bits = _get_bits(states, offset)
            states[offset >> 2] ^= (old_bits ^ bits) << 2 * (offset & 3)
            counts[old_bits] -= 1
            counts[bits] += 1
    ranges = list(previous.ranges)
    for index, (states, counts) in edits.items():
        ranges[index] = dataclasses.replace(ranges[index], counts=SeatCounts(*counts), states=bytes(states))
    totals = convert_json(SeatCounts, event["counts"]) if "counts" in event else previous.counts
    position = {name: event[name] for name in ("shard", "height", "age_ms")}
    return dataclasses.replace(previous, **position, counts=totals, ranges=ranges)
