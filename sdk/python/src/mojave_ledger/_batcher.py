"""Combines concurrent submissions into batch calls, and returns each result as it arrives.

A submission that is alone is sent at once. Calls are further apart the more of them are open, so their number grows
only with the square root of the ledger's latency (journal/decisions/sdk-batching.md).
"""

import asyncio
import collections
import contextlib
import functools
import time
from collections.abc import Iterator
from typing import Any

from ._retry import ResendBudget, compute_response_timeout_s
from ._submission import Submission, SubmitResult
from ._transport import Transport
from .errors import LedgerError, UnresolvedError
from .network import Network
from .operations import MAX_SIGNED_REQUEST_BYTES

MAX_BATCH_SIZE = 1000
# The requests of one call, as JSON. The body then stays below 1 MiB, which is a common limit of proxies.
_MAX_BATCH_BYTES = 1_040_000
_INTERVAL_PER_OPEN_CALL_S = 0.001
# The further interval in a process that uses a whole core, where fewer calls save more time than the wait costs.
_BUSY_INTERVAL_S = 0.025
HANDOVER_TIMEOUT_S = 10.0


def _split_group(group: list[Submission]) -> Iterator[list[Submission]]:
    batch: list[Submission] = []
    byte_count = 0
    for submission in group:
        json_byte_count = len(submission.text) + len('"", ')
        if batch and (len(batch) == MAX_BATCH_SIZE or byte_count + json_byte_count > _MAX_BATCH_BYTES):
            yield batch
            batch, byte_count = [], 0
        batch.append(submission)
        byte_count += json_byte_count
    yield batch


class Batcher:
    """`add_submission` may be called on any thread. Everything else runs on `loop`."""

    def __init__(
        self, transport: Transport, network: Network, loop: asyncio.AbstractEventLoop, parent: "Batcher | None" = None
    ) -> None:
        self._budget: ResendBudget = parent._budget if parent else ResendBudget()
        self._transport, self._network, self._loop = transport, network, loop
        # Requests for a stopped shard have slow attempts. Their resends have their own connections and call interval.
        self._quota = transport.resend_quota if parent else transport.submission_quota
        self._resend_batcher = None if parent else Batcher(transport, network, loop, self)
        self._queue: collections.deque[Submission] = collections.deque()
        self._next_flush_index, self._scheduled_flush_index = 0, -1
        self._is_flush_pending = False
        self._flushed_at, self._cpu_time_at_flush = time.monotonic(), time.process_time()
        self._utilization = 0.0
        self._open_calls: set[asyncio.Task[None]] = set()
        self._unanswered_count = 0

    def add_submission(self, submission: Submission) -> None:
        self._queue.append(submission)
        # The flush is recorded only after it is scheduled, and `_flush_queue` advances the index before it drains the
        # queue. So a race or an interrupt can only cause a needless flush.
        flush_index = self._next_flush_index
        if self._scheduled_flush_index != flush_index:
            self._loop.call_soon_threadsafe(self._schedule_flush)
            self._scheduled_flush_index = flush_index

    def _schedule_flush(self) -> None:
        if self._is_flush_pending:
            return
        self._is_flush_pending = True
        interval_s = len(self._open_calls) * _INTERVAL_PER_OPEN_CALL_S + self._utilization * _BUSY_INTERVAL_S
        delay_s = self._flushed_at + interval_s - time.monotonic()
        if self._unanswered_count and delay_s > 0:
            self._loop.call_later(delay_s, self._flush_queue)
        else:
            self._flush_queue()

    def _flush_queue(self) -> None:
        self._next_flush_index += 1
        self._is_flush_pending = False
        now, cpu_time = time.monotonic(), time.process_time()
        self._utilization = min((cpu_time - self._cpu_time_at_flush) / max(now - self._flushed_at, 1e-6), 1.0)
        self._flushed_at, self._cpu_time_at_flush = now, cpu_time
        groups: dict[object, list[Submission]] = collections.defaultdict(list)
        for _ in range(len(self._queue)):
            submission = self._queue.popleft()
            # A call has one timeout, so only timeouts within a factor of two share it.
            key = submission.wait_for, submission.timer.get_gateway_timeout_ms().bit_length()
            if not submission.receiver.cancelled():
                # A longer request is invalid, and could make the gateway refuse its whole call.
                is_shared = len(submission.request.data) <= MAX_SIGNED_REQUEST_BYTES
                groups[key if is_shared else submission].append(submission)
        for group in groups.values():
            self._unanswered_count += len(group)
            for batch in _split_group(group):
                call = self._loop.create_task(self._send_batch(batch))
                self._open_calls.add(call)
                call.add_done_callback(self._open_calls.discard)

    def _finish_attempt(self, submission: Submission, result: SubmitResult) -> None:
        self._unanswered_count -= 1
        if not isinstance(result, UnresolvedError):
            self._budget.record_result()
        self._plan_resend(submission, result)

    def _plan_resend(self, submission: Submission, result: SubmitResult) -> None:
        if (delay_s := submission.finish_attempt(result)) is not None:
            self._loop.call_later(delay_s, self._resend_submission, submission, result)

    def _resend_submission(self, submission: Submission, result: SubmitResult) -> None:
        code = result.code if isinstance(result, UnresolvedError) else None
        if code == "overloaded" and not self._budget.try_spend():
            self._plan_resend(submission, result)
        elif self._resend_batcher and (code == "timeout" or submission.timer.has_extended_timeout()):
            self._resend_batcher.add_submission(submission)
        else:
            self.add_submission(submission)

    def _apply_results(self, unanswered: dict[int, Submission], document: dict[str, Any]) -> None:
        """A gateway that does not stream sends all results in order, without `indexes`."""
        certificates = [bytes.fromhex(text) for text in document["certificates"]]
        unverified: list[tuple[Submission, Any]] = []
        try:
            for index, result in list(zip(document.get("indexes", unanswered), document["results"], strict=True)):
                interpreted = unanswered[index].interpret_result(self._network, result, certificates)
                if isinstance(interpreted, UnresolvedError) and interpreted.code == "invalid_proof":
                    unverified.append((unanswered.pop(index), result))
                else:
                    self._finish_attempt(unanswered.pop(index), interpreted)
        finally:
            if unverified:
                call = self._loop.create_task(self._verify_after_handovers(unverified, certificates))
                self._open_calls.add(call)
                call.add_done_callback(self._open_calls.discard)

    async def _verify_after_handovers(self, results: list[tuple[Submission, Any]], certificates: list[bytes]) -> None:
        """A committee that the network does not know yet may have signed them."""
        try:
            with contextlib.suppress(LedgerError):
                self._network._add_handovers((await self._transport.fetch_network(HANDOVER_TIMEOUT_S))[1])
        finally:
            for submission, result in results:
                self._finish_attempt(submission, submission.interpret_result(self._network, result, certificates))

    async def _send_batch(self, submissions: list[Submission]) -> None:
        unanswered = dict(enumerate(submissions))
        timeout_ms = min(submission.timer.get_gateway_timeout_ms() for submission in submissions)
        texts = [submission.text for submission in submissions]
        body = {"requests": texts, "wait_for": submissions[0].wait_for, "timeout_ms": timeout_ms}
        cause = LedgerError("unreachable", "the response ended before the request's result")
        try:
            apply_results = functools.partial(self._apply_results, unanswered)
            timeout_s = compute_response_timeout_s(timeout_ms)
            await self._transport.send_call("/v1/batches", timeout_s, self._quota, apply_results, body)
        except LedgerError as error:
            cause = error
        except Exception as error:
            # Whatever the response was, no caller may be left waiting.
            cause = LedgerError("invalid_response", f"the response is not a batch result: {error!r}")
        finally:
            # This includes a cancellation of the task.
            for submission in unanswered.values():
                self._finish_attempt(submission, UnresolvedError(cause, submission.request))
