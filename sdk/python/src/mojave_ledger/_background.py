"""The event loop on which the blocking `Ledger`s of a process run their calls."""

import asyncio
import contextlib
import os
import selectors
import threading
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

T = TypeVar("T")

# A forked process must not use inherited connections, whose responses go to whichever process reads first.
_loops_by_process: dict[int, asyncio.AbstractEventLoop] = {}


def _get_loop() -> asyncio.AbstractEventLoop:
    """It takes no lock, since another thread could hold that at a fork."""
    process_id = os.getpid()
    if process_id not in _loops_by_process:
        # Unlike epoll, poll has no state in the kernel, which a forked process would share and could change.
        loop = asyncio.SelectorEventLoop(getattr(selectors, "PollSelector", selectors.SelectSelector)())
        if _loops_by_process.setdefault(process_id, loop) is loop:
            threading.Thread(target=loop.run_forever, name="mojave-ledger", daemon=True).start()
        else:
            loop.close()
    return _loops_by_process[process_id]


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Blocks until `coroutine` ends. An interrupt cancels it."""
    future = asyncio.run_coroutine_threadsafe(coroutine, _get_loop())
    try:
        return future.result()
    finally:
        future.cancel()


class Waiter(Generic[T]):
    """Passes one result from the loop to a thread.

    Threads that are woken together spend more time on passing the GIL around than on their work. So the loop wakes
    the first of `ready_waiters`, and each thread wakes the next (journal/sdk-batching.md).
    """

    __slots__ = ("_is_abandoned", "_lock", "_ready_waiters", "_result")

    def __init__(self, ready_waiters: "deque[Waiter[T]]") -> None:
        self._ready_waiters = ready_waiters
        self._is_abandoned = False
        self._lock = threading.Lock()
        self._lock.acquire()

    def cancelled(self) -> bool:
        return self._is_abandoned

    def set_result(self, result: T) -> None:
        self._result = result
        self._ready_waiters.append(self)
        if len(self._ready_waiters) == 1:
            asyncio.get_running_loop().call_soon(self._wake_next)

    def _wake_next(self) -> None:
        with contextlib.suppress(IndexError):
            while (waiter := self._ready_waiters.popleft())._is_abandoned:
                pass
            waiter._lock.release()

    def wait_for_result(self, start_work: Callable[[], None]) -> T:
        try:
            start_work()
            self._lock.acquire()
            return self._result
        finally:
            # After an interrupt, this waiter is skipped, or it was already chosen and passes its turn on here.
            self._is_abandoned = True
            self._wake_next()
