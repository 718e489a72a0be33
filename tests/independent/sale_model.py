"""An event's ranges, rows, holds and order rate, written from docs/sales.md and docs/oversubscription.md.

No hold of the workload expires, and each event has one price and one rate.
"""

import math
from collections import Counter
from dataclasses import dataclass, field, replace
from itertools import accumulate, pairwise

import mojave_ledger as mojave

from history import ViolationError

RETURNED_HOLD_COOLDOWN_MS = 30_000
MAX_HELD_SEATS = 16


class RejectionError(Exception):
    """Its argument is the rejection code."""


def reject_if(condition: bool, code: str) -> None:
    if condition:
        raise RejectionError(code)


def list_seats(span: mojave.SeatRange | mojave.SeatSpan | mojave.RangeAvailability) -> range:
    return range(span.first_seat, span.first_seat + span.seat_count)


@dataclass
class SaleState:
    ranges: list[mojave.SeatRange] = field(default_factory=list)
    mergeable_boundaries: set[int] = field(default_factory=set)
    row_starts: set[int] = field(default_factory=set)
    merge_count: int = 0
    allows_holds: bool = False
    max_hold_count: int | None = None
    hold_counts: Counter[str] = field(default_factory=Counter)
    # By account, the returned legs that still count, and the time of the last one.
    returned_holds: dict[str, tuple[int, int]] = field(default_factory=dict)
    holders: dict[int, str] = field(default_factory=dict)
    seats_in_recall: set[int] = field(default_factory=set)

    def add_range(self, seat_range: mojave.SeatRange) -> None:
        self.ranges = sorted([*self.ranges, seat_range], key=lambda item: item.first_seat)

    def find_range(self, seat: int) -> mojave.SeatRange:
        return next(item for item in self.ranges if seat in list_seats(item))

    def update_seats(self, span: mojave.SeatSpan, opens_at_ms: int) -> None:
        updated, parts = list_seats(span), []
        reject_if(all(set(updated).isdisjoint(list_seats(item)) for item in self.ranges), "invalid_argument")
        for item in self.ranges:
            seats = list_seats(item)
            is_changed = item.opens_at_ms != opens_at_ms
            splits = [seat for seat in (updated.start, updated.stop) if is_changed and seat in seats[1:]]
            self.mergeable_boundaries.update(splits)
            for start, end in pairwise([seats.start, *splits, seats.stop]):
                time_ms = opens_at_ms if start in updated else item.opens_at_ms
                parts.append(replace(item, first_seat=start, seat_count=end - start, opens_at_ms=time_ms))
        self._merge_ranges(parts)

    def set_rows(self, first_seat: int, row_lengths: list[int]) -> None:
        starts = list(accumulate(row_lengths, initial=first_seat))
        inner_seats = range(first_seat + 1, starts[-1])
        self.row_starts = self.row_starts.difference(inner_seats).union(starts)
        self.mergeable_boundaries.update(item.first_seat for item in self.ranges if item.first_seat in inner_seats)
        self._merge_ranges(self.ranges)

    def _merge_ranges(self, parts: list[mojave.SeatRange]) -> None:
        self.ranges = parts[:1]
        for part in parts[1:]:
            last = self.ranges[-1]
            is_equal = (list_seats(last).stop, last.terms, last.opens_at_ms) == (
                part.first_seat,
                part.terms,
                part.opens_at_ms,
            )
            if is_equal and part.first_seat in self.mergeable_boundaries:
                self.mergeable_boundaries.remove(part.first_seat)
                self.ranges[-1] = replace(last, seat_count=last.seat_count + part.seat_count)
                self.merge_count += 1
            else:
                self.ranges.append(part)

    def find_adjacent_seats(self, available: set[int], count: int) -> list[int]:
        starts = self.row_starts.union(item.first_seat for item in self.ranges)
        for first_seat in sorted(available):
            seats = list(range(first_seat, first_seat + count))
            if available.issuperset(seats) and starts.isdisjoint(seats[1:]):
                return seats
        raise RejectionError("seat_unavailable")

    def require_holds(self, account: str, seats: list[int]) -> None:
        reject_if(any(self.holders.get(seat) != account for seat in seats), "hold_not_found")

    def _count_returned_holds(self, account: str, time_ms: int) -> int:
        count, returned_at_ms = self.returned_holds.get(account, (0, 0))
        return count if time_ms < returned_at_ms + RETURNED_HOLD_COOLDOWN_MS else 0

    def check_hold_limit(self, account: str, time_ms: int) -> None:
        limit, count = self.max_hold_count, self.hold_counts[account] + self._count_returned_holds(account, time_ms)
        reject_if(limit is not None and count >= limit, "hold_limit_exceeded")

    def return_hold(self, account: str, time_ms: int) -> None:
        if self.max_hold_count is not None and self.hold_counts[account] > 0:
            self.hold_counts[account] -= 1
            self.returned_holds[account] = self._count_returned_holds(account, time_ms) + 1, time_ms

    def add_hold(self, account: str, seats: list[int]) -> None:
        reject_if(list(self.holders.values()).count(account) + len(seats) > MAX_HELD_SEATS, "quota_exceeded")
        self.holders.update(dict.fromkeys(seats, account))
        self.hold_counts[account] += self.max_hold_count is not None

    def restore_holds(self, account: str, seats: tuple[int, ...]) -> None:
        self.holders.update(
            dict.fromkeys(seats[: MAX_HELD_SEATS - list(self.holders.values()).count(account)], account)
        )

    def remove_holds(self, seats: list[int]) -> None:
        for seat in seats:
            self.holders.pop(seat, None)


class OrderRates:
    """The feed does not show when a rate reaches a shard, so a shard's first rejection is the evidence for that."""

    def __init__(self, rates: dict[mojave.EventId, int], shard_count: int) -> None:
        self._shares = {event: math.ceil(rate / shard_count) for event, rate in rates.items()}
        # An upper bound of each shard's credit in thousandths of a slot, and its ledger time.
        self._credits: dict[tuple[mojave.EventId, int], tuple[int, int]] = {}

    def check_cart(self, events: set[mojave.EventId], entry: mojave.Entry) -> None:
        """A rejection does not show its event. A cart that passes has taken at least one slot of each."""
        reject_if(entry.rejection == "oversubscribed" and any(map(self._shares.get, events)), "oversubscribed")
        for event in events:
            self.check_order(event, False, entry)

    def check_order(self, event: mojave.EventId, is_confirmation: bool, entry: mojave.Entry) -> None:
        """The order has passed the checks on its sender. The load is far below any automatic rate."""
        key, share = (event, entry.shard), self._shares.get(event, 0)
        capacity = max(2000, 500 * share)
        if entry.rejection == "oversubscribed":
            if is_confirmation or not share:
                raise ViolationError(f"no rate applies to {entry}")
            self._credits.setdefault(key, (capacity, entry.ledger_time_ms))
            raise RejectionError("oversubscribed")
        if key in self._credits and not is_confirmation:
            credit, time_ms = self._credits[key]
            credit = min(capacity, credit + share * (entry.ledger_time_ms - time_ms)) - 1000
            if credit < 0:
                raise ViolationError(f"{entry} exceeds the rate of {share} orders per second and shard")
            self._credits[key] = credit, entry.ledger_time_ms
