"""Name resolution that is safe at a fork, and that still works after the main thread has returned.

asyncio resolves names in a `ThreadPoolExecutor`, which refuses all work once the main thread has returned.
"""

import asyncio
import concurrent.futures
import os
import socket
import threading
from typing import Any

from aiohttp.abc import AbstractResolver, ResolveResult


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


class Resolver(AbstractResolver):
    """Runs each lookup on a thread of its own. The connector caches the results."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        future: concurrent.futures.Future[Any] = concurrent.futures.Future()
        arguments = future, host, port, family
        threading.Thread(target=_lookups.run_lookup, args=arguments, name="mojave-resolver", daemon=True).start()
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
