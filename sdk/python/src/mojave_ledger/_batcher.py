"""Combines concurrent submissions into batch calls, and returns each result as it arrives.

A submission that is alone is sent at once. Calls are further apart the more of them are open, so their number grows
only with the square root of the ledger's latency (journal/sdk-batching.md).
"""

import asyncio
import collections
import functools
import time
from typing import Any

from ._retry import compute_response_timeout_s
from ._submission import Submission, SubmitResult
from ._transport import Transport
from .errors import LedgerError, UnresolvedError
from .network import Network

MAX_BATCH_SIZE = 1000
# A full batch of these fits the gateway's limit on a body. A longer request is invalid, and gets its own call.
_MAX_SHARED_REQUEST_DIGITS = 1024
_INTERVAL_PER_OPEN_CALL_S = 0.001
# The further interval in a process that uses a whole core, where fewer calls save more time than the wait costs.
_BUSY_INTERVAL_S = 0.025


class Batcher:
    """`add_submission` may be called on any thread. Everything else runs on the loop that created it."""

    def __init__(self, transport: Transport, network: Network) -> None:
        self._transport, self._network = transport, network
        self._loop = asyncio.get_running_loop()
        self._queue: collections.deque[Submission] = collections.deque()
        self._is_flush_scheduled = False
        self._flushed_at, self._cpu_time_at_flush = time.monotonic(), time.process_time()
        self._utilization = 0.0
        self._open_calls: set[asyncio.Task[None]] = set()
        self._unanswered_count = 0

    def add_submission(self, submission: Submission) -> None:
        self._queue.append(submission)
        # `_flush_queue` clears the flag before it drains the queue, so a race can only schedule a needless flush.
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon_threadsafe(self._schedule_flush)

    def _schedule_flush(self) -> None:
        interval_s = len(self._open_calls) * _INTERVAL_PER_OPEN_CALL_S + self._utilization * _BUSY_INTERVAL_S
        delay_s = self._flushed_at + interval_s - time.monotonic()
        if self._unanswered_count and delay_s > 0:
            self._loop.call_later(delay_s, self._flush_queue)
        else:
            self._flush_queue()

    def _flush_queue(self) -> None:
        self._is_flush_scheduled = False
        now, cpu_time = time.monotonic(), time.process_time()
        self._utilization = min((cpu_time - self._cpu_time_at_flush) / max(now - self._flushed_at, 1e-6), 1.0)
        self._flushed_at, self._cpu_time_at_flush = now, cpu_time
        groups: dict[object, list[Submission]] = collections.defaultdict(list)
        for _ in range(len(self._queue)):
            submission = self._queue.popleft()
            # A call has one timeout, so only timeouts within a factor of two share it.
            key = submission.wait_for, submission.timer.get_gateway_timeout_ms().bit_length()
            if not submission.receiver.cancelled():
                groups[key if len(submission.text) <= _MAX_SHARED_REQUEST_DIGITS else submission].append(submission)
        for group in groups.values():
            self._unanswered_count += len(group)
            for start in range(0, len(group), MAX_BATCH_SIZE):
                call = self._loop.create_task(self._send_batch(group[start : start + MAX_BATCH_SIZE]))
                self._open_calls.add(call)
                call.add_done_callback(self._open_calls.discard)

    def _finish_attempt(self, submission: Submission, result: SubmitResult) -> None:
        self._unanswered_count -= 1
        if (delay_s := submission.finish_attempt(result)) is not None:
            self._loop.call_later(delay_s, self.add_submission, submission)

    def _apply_results(self, unanswered: dict[int, Submission], document: dict[str, Any]) -> None:
        """A gateway that does not stream sends all results in order, without `indexes`."""
        certificates = [bytes.fromhex(text) for text in document["certificates"]]
        for index, result in list(zip(document.get("indexes", unanswered), document["results"], strict=True)):
            interpreted = unanswered[index].interpret_result(self._network, result, certificates)
            self._finish_attempt(unanswered.pop(index), interpreted)

    async def _send_batch(self, submissions: list[Submission]) -> None:
        unanswered = dict(enumerate(submissions))
        timeout_ms = min(submission.timer.get_gateway_timeout_ms() for submission in submissions)
        texts = [submission.text for submission in submissions]
        body = {"requests": texts, "wait_for": submissions[0].wait_for, "timeout_ms": timeout_ms}
        cause = LedgerError("unreachable", "the response ended before the request's result")
        try:
            apply_results = functools.partial(self._apply_results, unanswered)
            await self._transport.send_call("/v1/batches", compute_response_timeout_s(timeout_ms), apply_results, body)
        except LedgerError as error:
            cause = error
        except Exception as error:
            # Whatever the response was, no caller may be left waiting.
            cause = LedgerError("invalid_response", f"the response is not a batch result: {error!r}")
        for submission in unanswered.values():
            self._finish_attempt(submission, UnresolvedError(cause, submission.request))
