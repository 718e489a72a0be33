"""The time for new request ids: the wall clock, or a certified ledger time of the sender's shard if that is later.

The wall clock is the median of this device's clock, the gateway's and the newest certified time. A gateway can
withhold new certificates, so it can move that time back by itself, and `_MAX_BACKDATING_DIVISOR` bounds how far.
"""

import contextlib
import math
import time
from collections.abc import Iterable
from typing import Any

from ._submission import SubmitResult
from .errors import LedgerError, RejectedError, UnresolvedError
from .network import Network
from .operations import AccountId

_BUCKET_COUNT = 4096
_U64_MASK = 2**64 - 1
# It limits the refreshes if the gateway does not confirm the lead of an outcome, as when the local clock is slow.
_MIN_OUTCOME_REFRESH_INTERVAL_S = 5.0
# Reads carry no ledger time, so they refresh leads that are older than this.
_MAX_LEAD_AGE_S = 30.0
# A smaller offset may be the delay of a response.
_MIN_CLOCK_OFFSET_MS = 10_000
# An id is at most the record retention divided by this behind the device's clock. Its record ends that much earlier.
_MAX_BACKDATING_DIVISOR = 12


def _get_device_time_ms() -> int:
    return time.time_ns() // 1_000_000


def _get_device_origin_ms() -> float:
    """It changes when the device's clock is set, and rises by the duration of a suspension."""
    return _get_device_time_ms() - 1000 * time.monotonic()


def _mix_bits(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & _U64_MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & _U64_MASK
    return value ^ value >> 31


def _compute_bucket(account: AccountId) -> int:
    high, low = int(account[:16], 16), int(account[16:], 16)
    return (_mix_bits(high ^ _mix_bits(low >> 12)) ^ low) % _BUCKET_COUNT


class IdClock:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._times_by_bucket_ms: dict[int, int] = {}
        self._refreshed_at, self._outcome_refreshed_at = time.monotonic(), -math.inf
        # Both are relative to this device's clock, which also runs while it is suspended.
        self._gateway_offset_ms, self._certified_offset_ms = 0, -math.inf
        self._device_origin_ms = _get_device_origin_ms()

    def _compute_correction_ms(self) -> int:
        """Returns what to add to the device's clock, less any step by which that may have been corrected since."""
        step_ms = _get_device_origin_ms() - self._device_origin_ms
        if step_ms <= -_MIN_CLOCK_OFFSET_MS / 2:
            return 0
        offset_ms = int(sorted([0, self._gateway_offset_ms, self._certified_offset_ms])[1])
        # A suspension looks like the correction of a slow clock. Ignoring either would prolong tokens.
        return max(min(0, offset_ms), offset_ms - max(0, int(step_ms)))

    def _observe_certified_time(self, time_ms: int) -> None:
        self._certified_offset_ms = max(self._certified_offset_ms, time_ms - _get_device_time_ms())

    def claim_periodic_refresh(self) -> bool:
        """Returns whether the caller must refresh the leads because of their age or a step of the device's clock."""
        has_stepped = abs(_get_device_origin_ms() - self._device_origin_ms) >= _MIN_CLOCK_OFFSET_MS / 2
        if not has_stepped and time.monotonic() - self._refreshed_at < _MAX_LEAD_AGE_S:
            return False
        self._refreshed_at = time.monotonic()
        return True

    def claim_refresh(self, results: Iterable[SubmitResult]) -> bool:
        """Returns whether the caller must refresh the leads because `results` contradict them."""
        for result in results:
            if isinstance(result, UnresolvedError):
                # The sender has a lower lead after a move, or an id that is current here is too old for the ledger.
                may_be_misdated = not result.is_final or self._gateway_offset_ms != 0
                if result.code == "id_in_future" or (result.code == "outcome_unknown" and may_be_misdated):
                    return True
                continue
            outcome = result.outcome if isinstance(result, RejectedError) else result
            if outcome and self._gateway_offset_ms:
                self._observe_certified_time(outcome.ledger_time_ms)
            is_ahead = outcome and outcome.ledger_time_ms > self._get_max_expected_time_ms(outcome.sender)
            if is_ahead and time.monotonic() - self._outcome_refreshed_at >= _MIN_OUTCOME_REFRESH_INTERVAL_S:
                self._outcome_refreshed_at = time.monotonic()
                return True
        return False

    def _get_max_expected_time_ms(self, sender: AccountId) -> int:
        """A gateway reports no lead below `max_id_lead_ms`. A known one gains milliseconds, which ids must follow."""
        time_ms = self.get_time_ms(sender)
        has_lead = bool(self._times_by_bucket_ms) and self._times_by_bucket_ms.get(_compute_bucket(sender)) == time_ms
        return time_ms if has_lead else time_ms + self._network.parameters.max_id_lead_ms

    def update_leads(self, document: dict[str, Any]) -> None:
        """Takes a response to /v1/network. Only a certificate can date an id ahead, since that extends its lifetime."""
        times_by_bucket_ms: dict[int, int] = {}
        try:
            for lead in document.get("ledger_leads", []):
                time_ms = self._network.verify_ledger_time_ms(bytes.fromhex(lead["certificate"]))
                # A bucket that has left a shard keeps the time of its move.
                time_ms = min(time_ms, int(lead.get("time_ms", time_ms)))
                times_by_bucket_ms.update(dict.fromkeys(lead["buckets"], time_ms))
        except (KeyError, OverflowError, TypeError, ValueError):
            raise LedgerError("invalid_response", "the response to /v1/network has malformed ledger_leads") from None
        self._times_by_bucket_ms = times_by_bucket_ms
        self._update_offsets(document)

    def _update_offsets(self, document: dict[str, Any]) -> None:
        gateway_time_ms, certificate = document.get("time_ms"), document.get("newest_certificate")
        offset_ms = gateway_time_ms - _get_device_time_ms() if isinstance(gateway_time_ms, int) else 0
        offset_ms = max(offset_ms, -(self._network.parameters.record_retention_ms // _MAX_BACKDATING_DIVISOR))
        self._gateway_offset_ms = offset_ms if abs(offset_ms) >= _MIN_CLOCK_OFFSET_MS else 0
        self._certified_offset_ms, self._device_origin_ms = -math.inf, _get_device_origin_ms()
        if self._gateway_offset_ms and isinstance(certificate, str):
            # One that this object cannot verify only corrects nothing.
            with contextlib.suppress(LedgerError, ValueError):
                self._observe_certified_time(self._network.verify_ledger_time_ms(bytes.fromhex(certificate)))

    def get_time_ms(self, sender: AccountId) -> int:
        wall_time_ms = _get_device_time_ms()
        if self._gateway_offset_ms:
            wall_time_ms += self._compute_correction_ms()
        if not self._times_by_bucket_ms:
            return wall_time_ms
        return max(wall_time_ms, self._times_by_bucket_ms.get(_compute_bucket(sender), 0))

    def get_token_time_ms(self, holder: AccountId) -> int:
        """An earlier id does no harm, but an earlier token expires, so this time is never behind the device's clock."""
        return max(_get_device_time_ms(), self.get_time_ms(holder))
