"""Concurrent calls share their HTTP calls, and nothing else."""

import asyncio
import json
import multiprocessing
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from mock_gateway import build_account, build_error
from test_submission import FREEZE, OTHER_REQUEST, SAVED, SETTLED, TRANSFER
from vectors import NETWORK, OTHER, SIGNER

import mojave_ledger as mojave

Lines = Iterator[dict[int, Any]]


def echo_requests(requests: list[str]) -> Lines:
    """Refuses each request, last first, with its own id as the message."""
    for index, text in reversed(list(enumerate(requests))):
        yield {index: {"error": {"code": "unknown_key", "message": text[32:64]}}}


def get_refusal_message(ledger: mojave.Ledger, request: mojave.SignedRequest) -> str:
    with pytest.raises(mojave.UnresolvedError) as raised:
        ledger.submit(request)
    return raised.value.message


def test_concurrent_tasks_share_a_call_unless_they_differ(gateway: Any) -> None:
    async def submit_concurrently() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK) as ledger:
            requests = [ledger.sign(SIGNER, FREEZE) for _ in range(1004)] + [mojave.SignedRequest(bytes(20_000))]
            calls = [ledger.submit(request, wait_for="saved") for request in requests[:3]]
            calls += map(ledger.submit, requests[3:])
            errors = await asyncio.gather(*calls, return_exceptions=True)
            assert [error.message for error in errors] == [request.request_id for request in requests]

    gateway.script = [echo_requests]
    asyncio.run(submit_concurrently())
    assert sorted(map(len, gateway.received)) == [1, 1, 3, 1000]


def test_largest_requests_share_calls_below_one_mebibyte(gateway: Any, ledger: mojave.Ledger) -> None:
    gateway.script = [echo_requests]
    rows = mojave.SetRows(1, 1, [1] * 256)
    requests = [ledger.sign(SIGNER, rows, expires_at_ms=2**50) for _ in range(1000)]
    assert [error.message for error in ledger.submit_batch(requests)] == [request.request_id for request in requests]
    assert len(gateway.received) == 2
    assert all(len(json.dumps(texts)) < 2**20 - 100 for texts in gateway.received)


def test_each_thread_of_each_forked_worker_gets_its_own_result(gateway: Any, ledger: mojave.Ledger) -> None:
    def submit_from_threads() -> None:
        requests = [ledger.sign(SIGNER, FREEZE) for _ in range(500)]
        with ThreadPoolExecutor(100) as executor:
            messages = list(executor.map(lambda request: get_refusal_message(ledger, request), requests))
        assert messages == [request.request_id for request in requests]

    gateway.script = [echo_requests]
    submit_from_threads()
    workers = [multiprocessing.get_context("fork").Process(target=submit_from_threads) for _ in range(2)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0, 0]
    assert len({text[44:64] for requests in gateway.received for text in requests}) == 1500
    assert len(gateway.received) < 1500


def test_slow_request_delays_no_other_and_is_resent_after_a_cut_stream(gateway: Any) -> None:
    may_end = threading.Event()

    def answer_second_only(_: list[str]) -> Lines:
        yield {1: SETTLED}
        may_end.wait()

    async def submit_both() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK) as ledger:
            slow, fast = (asyncio.create_task(ledger.submit(request)) for request in (OTHER_REQUEST, TRANSFER))
            assert (await fast).status == "settled" and not slow.done()
            may_end.set()
            with pytest.raises(mojave.UnresolvedError, match="unknown_key"):
                await slow

    gateway.script = [answer_second_only, echo_requests]
    asyncio.run(submit_both())
    assert gateway.received[1:] == [[OTHER_REQUEST.data.hex()]]


@pytest.mark.parametrize("line", [{5: SETTLED}, {"0": SETTLED}, {0: None}, {0: {"outcome": {}}}])
def test_invalid_line_leaves_no_caller_waiting(gateway: Any, ledger: mojave.Ledger, line: dict[Any, Any]) -> None:
    def send_line(_: list[str]) -> Lines:
        yield line

    gateway.script = [send_line]
    assert [result.code for result in ledger.submit_batch([TRANSFER] * 2)] == ["invalid_response"] * 2


def test_cancelled_call_is_not_resent(gateway: Any) -> None:
    async def cancel_first() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK) as ledger:
            cancelled, kept = (asyncio.create_task(ledger.submit(request)) for request in (OTHER_REQUEST, TRANSFER))
            while not gateway.received:
                await asyncio.sleep(0.001)
            cancelled.cancel()
            may_answer.set()
            assert (await kept).status == "settled"

    def answer_later(_: list[str]) -> Lines:
        may_answer.wait()
        yield {0: build_error("timeout"), 1: SAVED}

    may_answer = threading.Event()
    gateway.script = [answer_later, [SAVED], [SAVED], [SETTLED]]
    asyncio.run(cancel_first())
    assert gateway.received[1:] == [[TRANSFER.data.hex()]] * 3


def test_interrupted_thread_blocks_no_later_call(gateway: Any, ledger: mojave.Ledger) -> None:
    def interrupt_caller(_: list[str]) -> Lines:
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        was_interrupted.wait()
        yield {0: SETTLED}

    # A shell starts background jobs with SIGINT ignored.
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    was_interrupted = threading.Event()
    gateway.script = [interrupt_caller, [SETTLED]]
    with pytest.raises(KeyboardInterrupt):
        ledger.submit(TRANSFER)
    was_interrupted.set()
    assert ledger.submit(TRANSFER).status == "settled"


def test_asyncio_client_reads_until_it_is_closed(gateway: Any) -> None:
    def answer_page(items: list[int], cursor: str | None) -> Any:
        return lambda target: (200, {**build_account(target), "items": items, "next_cursor": cursor})

    async def read_and_close() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK.id) as ledger:
            assert [seat async for seat in ledger.list_unsold_seats(mojave.EventId(OTHER, 1))] == [1, 2, 3]
            assert (await ledger.get_account(OTHER)).id == OTHER
        with pytest.raises(mojave.UnresolvedError, match="closed"):
            await ledger.submit(TRANSFER)

    gateway.script = [answer_page([1, 2], "a"), answer_page([], "b"), answer_page([3], None)]
    asyncio.run(read_and_close())


def test_overloaded_requests_share_a_budget_of_resends(gateway: Any) -> None:
    def refuse_requests(requests: list[str]) -> Lines:
        yield {index: build_error("overloaded") for index in range(len(requests))}

    gateway.script = [refuse_requests]
    with mojave.Ledger(gateway.url, NETWORK, timeout_s=3) as ledger:
        started_at = time.monotonic()
        ledger.submit_batch([TRANSFER] * 1000)
    assert 1000 <= sum(map(len, gateway.received)) <= 1100 + 100 * (time.monotonic() - started_at)


def test_results_pay_for_the_resends_of_overloaded_requests(gateway: Any) -> None:
    def refuse_first_attempts(requests: list[str]) -> Lines:
        result = build_error("overloaded") if sum(map(len, gateway.received)) <= 10_000 else SETTLED
        yield dict.fromkeys(range(len(requests)), result)

    async def submit_concurrently() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK, timeout_s=90) as ledger:
            outcomes = await asyncio.gather(*map(ledger.submit, [TRANSFER] * 10_000))
            assert {outcome.status for outcome in outcomes} == {"settled"}

    gateway.script = [refuse_first_attempts]
    asyncio.run(submit_concurrently())
