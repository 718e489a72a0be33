"""The event loop on which the blocking `Ledger`s of a process run their calls.

A signal handler can raise between any two statements of the main thread. So a caller holds no lock that the loop or
another caller needs, and no call relies on another thread to end.
"""

import asyncio
import contextlib
import math
import os
import selectors
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar, cast

T = TypeVar("T")
ProcessKey = tuple[int, int]

# How long a waiter can be delayed if the thread that should wake it is interrupted.
_POLL_INTERVAL_S = 2.0

# A forked process must not use inherited connections, whose responses go to whichever process reads first.
_loops_by_process: dict[ProcessKey, asyncio.AbstractEventLoop] = {}
_fork_depth = 0


def _count_fork() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def get_process_key() -> ProcessKey:
    """A process can have the id of an exited ancestor, and a fork in C code may skip Python's hooks."""
    return os.getpid(), _fork_depth


def _create_selector() -> selectors.BaseSelector:
    # Unlike epoll, poll has no state in the kernel, which a forked process would share and could change.
    selector: Any = getattr(selectors, "PollSelector", selectors.SelectSelector)()
    select = selector.select

    def select_outside_loop(timeout: float | None = None) -> Any:
        """Under gevent, the application's greenlets run on this thread meanwhile, and must not see a running loop."""
        loop = asyncio._get_running_loop()
        asyncio._set_running_loop(None)
        try:
            return select(timeout)
        finally:
            asyncio._set_running_loop(loop)

    selector.select = select_outside_loop
    return cast(selectors.BaseSelector, selector)


def get_loop() -> asyncio.AbstractEventLoop:
    """It takes no lock, since another thread could hold that at a fork."""
    process_key = get_process_key()
    if process_key not in _loops_by_process:
        loop = asyncio.SelectorEventLoop(_create_selector())
        # The thread starts first, so that an interrupt cannot publish a loop that never runs.
        threading.Thread(target=_run_loop, args=[loop], name="mojave-ledger", daemon=True).start()
        if _loops_by_process.setdefault(process_key, loop) is not loop:
            loop.call_soon_threadsafe(loop.stop)
    return _loops_by_process[process_key]


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    with contextlib.closing(loop):
        loop.run_forever()


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Blocks until `coroutine` ends. An interrupt cancels it.

    With `run_coroutine_threadsafe`, an interrupt can leave the future's lock held, which blocks the loop.
    """
    loop = get_loop()
    waiter: Waiter[asyncio.Task[T]] = Waiter(deque())
    tasks: list[asyncio.Task[T]] = []

    def start_task() -> None:
        tasks.append(loop.create_task(coroutine))
        tasks[0].add_done_callback(waiter.set_result)

    try:
        task = waiter.wait_for_result(lambda: loop.call_soon_threadsafe(start_task))
    except BaseException:
        loop.call_soon_threadsafe(lambda: tasks[0].cancel() if tasks else coroutine.close())
        raise
    assert task is not None
    return task.result()


class Waiter(Generic[T]):
    """Passes one result from the loop to a thread.

    Threads that are woken together spend more time on passing the GIL around than on their work. So the loop wakes
    the first of `ready_waiters`, and each thread wakes the next (journal/decisions/sdk-batching.md).
    """

    __slots__ = ("_is_abandoned", "_lock", "_ready_waiters", "_result")

    def __init__(self, ready_waiters: "deque[Waiter[T]]") -> None:
        self._ready_waiters = ready_waiters
        self._is_abandoned = False
        self._result: T | None = None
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

    def wait_for_result(self, start_work: Callable[[], object], timeout_s: float = math.inf) -> T | None:
        """Returns None if there is no result after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        try:
            start_work()
            while self._result is None and (remaining_s := deadline - time.monotonic()) > 0:
                self._lock.acquire(timeout=min(remaining_s, _POLL_INTERVAL_S))
            return self._result
        finally:
            # After an interrupt, this waiter is skipped, or it was already chosen and passes its turn on here.
            self._is_abandoned = True
            self._wake_next()
