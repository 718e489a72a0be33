"""Follows an event's server-sent deltas in the background, so that a slow consumer gets the newest state."""

import asyncio
from collections.abc import Callable
from typing import Any

from ._retry import TRANSIENT_CODES, RetryTimer
from ._transport import Transport, convert_error
from .availability import Availability, apply_delta, convert_availability
from .errors import LedgerError

# A connection ends after this time, so neither a silent one nor one whose consumer has left lasts longer.
_CONNECTION_TIMEOUT_S = 15.0


class AvailabilityStream:
    def __init__(self, get_transport: Callable[[], Transport], target: str, timeout_s: float) -> None:
        self._get_transport = get_transport
        self._target = target
        self._timeout_s = timeout_s
        self._task: asyncio.Task[LedgerError] | None = None
        self._newest: Availability | None = None
        self._has_news = asyncio.Event()

    def _handle_event(self, event: dict[str, Any]) -> None:
        try:
            if event["type"] == "error":
                raise convert_error(event["error"])
            if event["type"] == "snapshot":
                self._newest = convert_availability(event)
            elif self._newest:
                self._newest = apply_delta(self._newest, event)
        except (KeyError, TypeError, ValueError, IndexError) as error:
            raise LedgerError("invalid_response", f"an event of {self._target} is invalid: {error!r}") from None
        self._has_news.set()

    async def _receive_events(self, timeout_s: float) -> LedgerError:
        """Returns why the connection has ended."""
        try:
            await self._get_transport().follow_events(self._target, timeout_s, self._handle_event)
        except LedgerError as error:
            return error
        finally:
            # Its age would be wrong by the time that a consumer asks for it.
            self._newest = None
            self._has_news.set()
        return LedgerError("unreachable", f"the gateway has ended {self._target}")

    async def read_newest(self) -> Availability:
        """Waits for a state that it has not returned yet."""
        timer = RetryTimer(self._timeout_s)
        while True:
            if self._task is None:
                timeout_s = min(_CONNECTION_TIMEOUT_S, timer.get_remaining_s())
                self._task = asyncio.create_task(self._receive_events(timeout_s))
            await self._has_news.wait()
            self._has_news.clear()
            if self._newest:
                return self._newest
            if self._task.done():
                task, self._task = self._task, None
                error = task.result()
                if error.code not in TRANSIENT_CODES or not await timer.wait_for_retry(error.retry_after_ms):
                    raise error
