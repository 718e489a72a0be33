"""The policy for repeating a call."""

import asyncio
import random
import time

# Other errors need the caller's attention, even those that are not final.
TRANSIENT_CODES = frozenset({"timeout", "overloaded", "unavailable", "internal", "unreachable"})
# The gateway's default and largest `timeout_ms`.
FIRST_ATTEMPT_TIMEOUT_S = 10.0
MAX_ATTEMPT_TIMEOUT_S = 600.0
_MIN_RESPONSE_MARGIN_S = 2.0
_CALL_MARGIN_S = 1.0
_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0
# With one, a backlog would not speed up after the overload.
_RESENDS_PER_RESULT = 2
_MIN_RESENDS_PER_S = 100
_MAX_RESEND_BURST = 16_384


def compute_response_timeout_s(gateway_timeout_ms: int) -> float:
    return gateway_timeout_ms / 1000 + max(_MIN_RESPONSE_MARGIN_S, gateway_timeout_ms / 5000)


def compute_call_timeout_s(timeout_s: float) -> float:
    """Returns when a call gives up on its background work, which is after its last attempt must have ended."""
    return timeout_s + max(_MIN_RESPONSE_MARGIN_S, min(timeout_s, MAX_ATTEMPT_TIMEOUT_S) / 5) + _CALL_MARGIN_S


class ResendBudget:
    """Allows two resends after `overloaded` per request that got its result, so they cannot sustain an overload."""

    def __init__(self) -> None:
        self._balance = float(_MIN_RESENDS_PER_S)
        self._refilled_at = time.monotonic()

    def record_result(self) -> None:
        self._balance = min(self._balance + _RESENDS_PER_RESULT, _MAX_RESEND_BURST)

    def try_spend(self) -> bool:
        now = time.monotonic()
        refill = (now - self._refilled_at) * _MIN_RESENDS_PER_S
        self._balance, self._refilled_at = max(self._balance, min(self._balance + refill, _MIN_RESENDS_PER_S)), now
        if self._balance < 1:
            return False
        self._balance -= 1
        return True


class RetryTimer:
    """Exponential backoff with jitter, up to a deadline. An attempt may take twice as long as the slowest before it."""

    def __init__(self, timeout_s: float) -> None:
        self._attempt_started_at = time.monotonic()
        self._deadline = self._attempt_started_at + timeout_s
        self._attempt_timeout_s = FIRST_ATTEMPT_TIMEOUT_S
        self._backoff_s = _FIRST_BACKOFF_S

    def get_remaining_s(self) -> float:
        """Returns the time from the start of this attempt to the deadline."""
        return self._deadline - self._attempt_started_at

    def get_gateway_timeout_ms(self) -> int:
        """Returns how long the gateway may wait in this attempt."""
        return max(int(1000 * min(self._attempt_timeout_s, self.get_remaining_s())), 1)

    def has_extended_timeout(self) -> bool:
        """Returns whether a slow attempt has made the timeout of this one longer than that of the first."""
        return self._attempt_timeout_s > FIRST_ATTEMPT_TIMEOUT_S

    def plan_retry(self, retry_after_ms: int) -> float | None:
        """Returns the delay before the next attempt in seconds, or None if the deadline would pass first."""
        now = time.monotonic()
        doubled_duration_s = 2 * (now - self._attempt_started_at)
        self._attempt_timeout_s = min(max(self._attempt_timeout_s, doubled_duration_s), MAX_ATTEMPT_TIMEOUT_S)
        delay_s = retry_after_ms / 1000 + self._backoff_s * random.random()
        self._backoff_s = min(2 * self._backoff_s, _MAX_BACKOFF_S)
        if now + delay_s >= self._deadline:
            return None
        self._attempt_started_at = now + delay_s
        return delay_s

    async def wait_for_retry(self, retry_after_ms: int) -> bool:
        """Sleeps, or returns False if the deadline would pass first."""
        delay_s = self.plan_retry(retry_after_ms)
        await asyncio.sleep(delay_s or 0)
        return delay_s is not None
