"""Name resolution that is safe at a fork, and that still works after the main thread has returned.

asyncio resolves names in a `ThreadPoolExecutor`, which refuses all work once the main thread has returned.
"""

import _thread
import asyncio
import concurrent.futures
import os
import queue
import socket
import threading
from typing import Any

from aiohttp.abc import AbstractResolver, ResolveResult

from ._background import ProcessKey, get_process_key

_Lookup = tuple[concurrent.futures.Future[Any], str, int, int]


class _Lookups:
    """Delays a fork until no lookup runs. A child would inherit the C library's locks that `getaddrinfo` holds."""

    def __init__(self) -> None:
        self.reset_state()

    def reset_state(self) -> None:
        self._start_lock = threading.RLock()
        self._running: set[threading.Event] = set()

    def pause_lookups(self) -> None:
        self._start_lock.acquire()
        for has_ended in self._running.copy():
            has_ended.wait()

    def resume_lookups(self) -> None:
        self._start_lock.release()

    def run_lookup(self, future: concurrent.futures.Future[Any], host: str, port: int, family: int) -> None:
        if not future.set_running_or_notify_cancel():
            return
        has_ended = threading.Event()
        with self._start_lock:
            self._running.add(has_ended)
        try:
            future.set_result(socket.getaddrinfo(host, port, family, socket.SOCK_STREAM))
        except Exception as error:
            future.set_exception(error)
        finally:
            self._running.discard(has_ended)
            has_ended.set()


_lookups = _Lookups()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_lookups.pause_lookups, after_in_parent=_lookups.resume_lookups, after_in_child=_lookups.reset_state
    )

_idle_workers_by_process: dict[ProcessKey, list[queue.SimpleQueue[_Lookup]]] = {}


def _run_worker(lookups: queue.SimpleQueue[_Lookup], idle_workers: list[queue.SimpleQueue[_Lookup]]) -> None:
    """It never returns: an exiting thread takes the C resolver's lock, and a fork cannot wait for that."""
    while True:
        _lookups.run_lookup(*lookups.get())
        idle_workers.append(lookups)


def _start_lookup(lookup: _Lookup) -> None:
    idle_workers = _idle_workers_by_process.setdefault(get_process_key(), [])
    try:
        lookups = idle_workers.pop()
    except IndexError:
        lookups = queue.SimpleQueue()
        # `Thread.start` blocks, which under gevent would run other greenlets inside the event loop.
        _thread.start_new_thread(_run_worker, (lookups, idle_workers))
    lookups.put(lookup)


class Resolver(AbstractResolver):
    """Runs each lookup on an idle or a new thread. The connector caches the results."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        future: concurrent.futures.Future[Any] = concurrent.futures.Future()
        _start_lookup((future, host, port, family))
        return [
            ResolveResult(
                hostname=host,
                # A link-local IPv6 address needs its scope id.
                host=f"{address}%{ipv6_fields[1]}" if ipv6_fields and ipv6_fields[1] else address,
                port=port,
                family=address_family,
                proto=protocol,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for address_family, _, protocol, _, (address, _, *ipv6_fields) in await asyncio.wrap_future(future)
        ]

    async def close(self) -> None:
        """It has no resources to release."""
