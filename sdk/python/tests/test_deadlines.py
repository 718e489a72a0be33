"""Every call ends, whatever happens to its thread, its process, its event loop or the SDK's background work."""

import asyncio
import contextlib
import gc
import itertools
import multiprocessing
import os
import resource
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from types import FrameType
from typing import Any
from urllib.parse import parse_qs, urlsplit

import pytest
from mock_gateway import build_account, build_error, build_subject
from test_submission import OTHER_REQUEST, SETTLED, TRANSFER
from test_transport import answer_read
from vectors import NETWORK, OTHER, SIGNER, VECTORS

import mojave_ledger as mojave
from mojave_ledger._batcher import Batcher

# Only a call that hangs reaches it.
HANG_TIMEOUT_S = 60


def start_call(call: Callable[..., Any], *arguments: Any) -> Future[Any]:
    """It uses a daemon thread, so a call that hangs fails its test and no more."""
    future: Future[Any] = Future()

    def run_call() -> None:
        try:
            future.set_result(call(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_call, daemon=True).start()
    return future


def run_forked(call: Callable[[], object]) -> int | None:
    worker = multiprocessing.get_context("fork").Process(target=call)
    worker.start()
    worker.join(HANG_TIMEOUT_S)
    exit_code = worker.exitcode
    worker.kill()
    return exit_code


def interrupt_call(call: Callable[[], object], event_index: int) -> bool:
    """Raises as a signal handler does, at one function entry or return from C. Returns whether `call` reached it."""
    events = itertools.count()

    def raise_interrupt(_frame: FrameType, event: str, _argument: Any) -> None:
        if event in ("call", "c_return") and next(events) == event_index:
            raise KeyboardInterrupt

    # A finalizer would swallow the interrupt.
    gc.disable()
    try:
        with contextlib.suppress(KeyboardInterrupt):
            sys.setprofile(raise_interrupt)
            call()
            sys.setprofile(None)
    finally:
        gc.enable()
    return next(events) > event_index


@pytest.fixture
def may_answer() -> Iterator[threading.Event]:
    """Holds back hundreds of responses, each of which takes a file descriptor on both sides."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    event = threading.Event()
    yield event
    event.set()


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("is_read", [False, True])
def test_interrupt_at_any_point_blocks_no_later_call(gateway: Any, is_read: bool) -> None:
    def interrupt_at_each_point() -> None:
        ledger = mojave.Ledger(gateway.url, NETWORK)
        call = (lambda: ledger.get_account(OTHER)) if is_read else (lambda: ledger.submit(TRANSFER))
        event_index = 0
        while interrupt_call(call, event_index):
            assert start_call(call).result(HANG_TIMEOUT_S)
            event_index += 1
        assert event_index > 10

    def settle_all(requests: list[str]) -> Iterator[dict[int, Any]]:
        yield dict.fromkeys(range(len(requests)), SETTLED)

    gateway.script = [answer_read if is_read else settle_all]
    assert run_forked(interrupt_at_each_point) == 0


def test_submission_times_out_if_the_batcher_loses_it(gateway: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Batcher, "add_submission", lambda *_: None)
    with mojave.Ledger(gateway.url, NETWORK, 5) as ledger:
        single, batch = start_call(ledger.submit, TRANSFER), start_call(ledger.submit_batch, [TRANSFER])
        for error in (single.exception(HANG_TIMEOUT_S), *batch.result(HANG_TIMEOUT_S)):
            assert (type(error), error.code, error.is_final) == (mojave.UnresolvedError, "timeout", False)


def test_close_ends_open_and_queued_calls(gateway: Any, may_answer: threading.Event) -> None:
    def answer_later(_: str) -> tuple[int, Any]:
        open_calls.append(None)
        may_answer.wait()
        return 503, {}

    async def close_during_calls() -> list[Any]:
        ledger = await mojave.AsyncLedger.connect(gateway.url, NETWORK, 600)
        calls = [asyncio.create_task(ledger.read_changes(wait_ms=30_000)) for _ in range(520)]
        while len(open_calls) < 512:
            await asyncio.sleep(0.01)
        calls.append(asyncio.create_task(ledger.submit(TRANSFER)))
        await asyncio.sleep(0.1)
        await ledger.close()
        return await asyncio.wait_for(asyncio.gather(*calls, return_exceptions=True), HANG_TIMEOUT_S)

    open_calls: list[None] = []
    gateway.script = [answer_later]
    errors = asyncio.run(close_during_calls())
    assert [error.code for error in errors] == ["closed"] * 521
    assert isinstance(errors[-1], mojave.UnresolvedError)


def test_reads_of_a_stopped_shard_block_no_other_call(
    gateway: Any, may_answer: threading.Event, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The stopped shard's reads with a long timeout end only after the other calls have."""

    def answer_by_shard(target: str) -> tuple[int, Any]:
        if target == "/v1/batches":
            return 200, {"results": [SETTLED], "certificates": [VECTORS["certificate"]]}
        if OTHER not in target:
            return 200, build_account(target)
        timeout_s = int(parse_qs(urlsplit(target).query)["timeout_ms"][0]) / 1000
        may_answer.wait(timeout_s if timeout_s <= 1 else None)
        return 504, {**build_subject(target), **build_error("timeout")}

    async def call_beside_stopped_shard() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK, 600) as ledger:
            stopped_reads = [asyncio.create_task(ledger.get_account(OTHER)) for _ in range(1000)]
            await asyncio.sleep(0)
            calls = asyncio.gather(ledger.get_account(SIGNER.account), ledger.submit(TRANSFER))
            account, outcome = await asyncio.wait_for(calls, HANG_TIMEOUT_S)
            assert (account.id, outcome.status) == (SIGNER.account, "settled")
            assert all(read.cancel() for read in stopped_reads)

    gateway.script = [answer_by_shard]
    # No attempt times out, which would release its connection.
    monkeypatch.setattr("mojave_ledger._retry.FIRST_ATTEMPT_TIMEOUT_S", 600)
    asyncio.run(call_beside_stopped_shard())


def test_resends_for_a_stopped_shard_block_no_new_submission(
    gateway: Any, may_answer: threading.Event, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first attempt for the stopped shard times out, and its resend ends only after the other submission has."""
    is_resent = threading.Event()

    def hold_resend(_requests: list[str]) -> Iterator[dict[int, Any]]:
        is_resent.set()
        may_answer.wait()
        yield {0: build_error("timeout")}

    async def submit_beside_stopped_shard() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK, 600) as ledger:
            stopped_submission = asyncio.create_task(ledger.submit(OTHER_REQUEST))
            assert await asyncio.to_thread(is_resent.wait, HANG_TIMEOUT_S)
            assert (await asyncio.wait_for(ledger.submit(TRANSFER), HANG_TIMEOUT_S)).status == "settled"
            assert stopped_submission.cancel()

    gateway.script = [[build_error("timeout")], hold_resend, [SETTLED]]
    monkeypatch.setattr("mojave_ledger._transport._MAX_SUBMISSION_CONNECTIONS", 1)
    monkeypatch.setattr("mojave_ledger._retry.FIRST_ATTEMPT_TIMEOUT_S", 600)
    asyncio.run(submit_beside_stopped_shard())


def test_asyncio_client_works_on_later_event_loops_until_it_is_closed(gateway: Any) -> None:
    ledger = asyncio.run(mojave.AsyncLedger.connect(gateway.url, NETWORK))
    gateway.script = [[SETTLED], answer_read, [SETTLED]]
    assert asyncio.run(ledger.submit(TRANSFER)).status == "settled"
    assert asyncio.run(ledger.get_account(OTHER)).id == OTHER
    assert asyncio.run(ledger.submit(TRANSFER)).status == "settled"
    asyncio.run(ledger.close())
    with pytest.raises(mojave.UnresolvedError, match="closed"):
        asyncio.run(ledger.submit(TRANSFER))


def test_worker_thread_resolves_a_name_after_the_main_thread_has_returned(gateway: Any) -> None:
    program = """
import sys, threading
import mojave_ledger as mojave

def read_account():
    threading.main_thread().join()
    print(mojave.Ledger(*sys.argv[1:3]).get_account(sys.argv[3]).id)

threading.Thread(target=read_account).start()
"""
    gateway.script = [answer_read]
    command = [sys.executable, "-c", program, gateway.url.replace("127.0.0.1", "localhost"), NETWORK.id, OTHER]
    environment = {**os.environ, "PYTHONPATH": str(Path(mojave.__file__).parents[1])}
    assert subprocess.check_output(command, text=True, env=environment, timeout=HANG_TIMEOUT_S).strip() == OTHER


def test_fork_during_name_resolution_inherits_no_lock(gateway: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    def resolve_under_lock(*arguments: Any) -> Any:
        """`library_lock` stands for a lock of the C library."""
        with library_lock:
            has_started.set()
            time.sleep(0.5)
            return getaddrinfo(*arguments)

    library_lock, has_started, getaddrinfo = threading.Lock(), threading.Event(), socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", resolve_under_lock)
    url = gateway.url.replace("127.0.0.1", "localhost")
    connection = start_call(mojave.Ledger, url, NETWORK)
    assert has_started.wait(HANG_TIMEOUT_S)
    assert run_forked(lambda: mojave.Ledger(url, NETWORK, HANG_TIMEOUT_S / 2)) == 0
    connection.result(HANG_TIMEOUT_S).close()


def test_thread_of_a_lookup_does_not_exit(gateway, monkeypatch):
    """An exiting thread takes a lock of the C library's resolver, which a concurrent fork would inherit."""

    def record_thread(*arguments):
        thread_ids.append(threading.get_ident())
        return getaddrinfo(*arguments)

    thread_ids, getaddrinfo = [], socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", record_thread)
    for _ in range(20):
        mojave.Ledger(gateway.url.replace("127.0.0.1", "localhost"), NETWORK).close()
    assert len(thread_ids) == 20 and set(thread_ids) <= sys._current_frames().keys()
    assert len(set(thread_ids)) < 20


def test_greenlets_of_the_application_see_no_running_loop(gateway):
    """Django refuses database queries on a thread with a running loop."""
    program = """
from gevent import monkey; monkey.patch_all()
import asyncio, sys, gevent
import mojave_ledger as mojave

calls = [gevent.spawn(lambda: mojave.Ledger(*sys.argv[1:3]).get_account(sys.argv[3]).id) for _ in range(5)]
while not all(call.ready() for call in calls):
    gevent.sleep(0)
    assert asyncio._get_running_loop() is None
print(*{call.get() for call in calls})
"""
    gateway.script = [answer_read]
    command = [sys.executable, "-c", program, gateway.url.replace("127.0.0.1", "localhost"), NETWORK.id, OTHER]
    environment = {**os.environ, "PYTHONPATH": str(Path(mojave.__file__).parents[1])}
    assert subprocess.check_output(command, text=True, env=environment, timeout=HANG_TIMEOUT_S).strip() == OTHER


def test_child_with_the_process_id_of_an_ancestor_works(gateway: Any, ledger: mojave.Ledger) -> None:
    def submit_under_parent_id() -> None:
        os.getpid = lambda: parent_id
        assert ledger.submit(TRANSFER).status == "settled"
        assert mojave.Ledger(gateway.url, NETWORK).submit(TRANSFER).status == "settled"

    parent_id = os.getpid()
    gateway.script = [[SETTLED]]
    assert run_forked(submit_under_parent_id) == 0
