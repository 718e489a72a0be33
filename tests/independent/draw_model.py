"""The admission of buyers under a draw, written from docs/draw.md. All schedules of one event are equal."""

import hashlib

import mojave_ledger as mojave

from history import ViolationError, require_equal
from sale_model import RejectionError

# The feed has ledger time. Account time is ahead of it for a moment after a move.
MAX_ACCOUNT_TIME_LEAD_MS = 1000


class Draws:
    """The feed does not show when a schedule or a seed reaches a shard, so that shard's verdicts are the evidence."""

    def __init__(self, final_draws: dict[mojave.EventId, mojave.Draw]) -> None:
        self._draws = final_draws
        self._opening_times_ms: dict[str, int] = {}
        self._scheduled_shards: set[tuple[mojave.EventId, int]] = set()
        self._seeded_shards: set[tuple[mojave.EventId, int]] = set()

    def open_account(self, entry: mojave.Entry) -> None:
        self._opening_times_ms[entry.account] = entry.ledger_time_ms

    def schedule_draw(self, event: mojave.EventId, schedule: mojave.DrawSchedule, shard: int) -> None:
        require_equal(event in self._draws and self._draws[event].schedule, schedule, ("the schedule of", event))
        self._scheduled_shards.add((event, shard))

    def _compute_admission_time_ms(self, draw: mojave.Draw, account: str) -> int:
        schedule = draw.schedule
        if draw.seed is None or self._opening_times_ms.get(account, 0) > schedule.closes_at_ms:
            return schedule.ends_at_ms
        digest = hashlib.sha256(b"mojave/rank:" + bytes.fromhex(draw.seed.value + account)).hexdigest()
        return schedule.starts_at_ms + int(digest[:8], 16) * (schedule.ends_at_ms - schedule.starts_at_ms) // 2**32

    def check_order(self, event: mojave.EventId, is_confirmation: bool, entry: mojave.Entry) -> None:
        """The order has passed the checks on its sender."""
        key, draw = (event, entry.shard), self._draws.get(event)
        is_rejected = entry.rejection == "before_admission"
        if draw is None or is_confirmation:
            require_equal(is_rejected, False, ("no draw applies to", entry))
            return
        admitted_at_ms = self._compute_admission_time_ms(draw, entry.account)
        if is_rejected:
            if entry.ledger_time_ms >= (admitted_at_ms if key in self._seeded_shards else draw.schedule.ends_at_ms):
                raise ViolationError(f"{entry} is rejected, although its account is admitted at {admitted_at_ms}")
            self._scheduled_shards.add(key)
            raise RejectionError("before_admission")
        max_time_ms = entry.ledger_time_ms + MAX_ACCOUNT_TIME_LEAD_MS
        if key in self._scheduled_shards and max_time_ms < admitted_at_ms:
            raise ViolationError(f"{entry} passes before its admission at {admitted_at_ms}")
        if key in self._scheduled_shards and max_time_ms < draw.schedule.ends_at_ms:
            self._seeded_shards.add(key)
