"""A list never reports its end because of an error."""

import asyncio
from typing import Any

import pytest
from mock_gateway import build_subject
from vectors import EVENT, NETWORK

import mojave_ledger as mojave
from mojave_ledger import _items


def answer_page(target: str) -> tuple[int, Any]:
    items, cursor = ([3], None) if "cursor=second" in target else ([1, 2], "second")
    return 200, {**build_subject(target), "items": items, "next_cursor": cursor}


@pytest.fixture(autouse=True)
def fail_second_page_once(gateway: Any) -> None:
    gateway.script = [answer_page, 401, answer_page]


def test_read_page_repeats_a_failed_page(gateway: Any) -> None:
    async def read_pages() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK) as ledger:
            seats = ledger.list_unsold_seats(EVENT)
            assert await seats.read_page() == [1, 2]
            with pytest.raises(mojave.LedgerError, match="unauthorized"):
                await seats.read_page()
            assert [await seats.read_page() for _ in range(3)] == [[3], None, None]

    asyncio.run(read_pages())


def test_asynchronous_iteration_resumes_after_an_error(gateway: Any) -> None:
    async def read_items() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK) as ledger:
            seats = ledger.list_unsold_seats(EVENT)
            assert [await anext(seats), await anext(seats)] == [1, 2]
            with pytest.raises(mojave.LedgerError, match="unauthorized"):
                await anext(seats)
            assert [seat async for seat in seats] == [3]

    asyncio.run(read_items())


def test_blocking_iteration_resumes_after_an_error(ledger: mojave.Ledger) -> None:
    seats = ledger.list_unsold_seats(EVENT)
    assert [next(seats), next(seats)] == [1, 2]
    with pytest.raises(mojave.LedgerError, match="unauthorized"):
        next(seats)
    assert list(seats) == [3]


def test_shared_blocking_iterator_continues_after_another_caller_drains_a_page(
    gateway: Any, ledger: mojave.Ledger, monkeypatch: pytest.MonkeyPatch
) -> None:
    gateway.script = [answer_page, answer_page]
    seats, other_results = ledger.list_unsold_seats(EVENT), []

    def run_and_drain_page(coroutine: Any) -> Any:
        """Does what another thread can do before the caller wakes."""
        monkeypatch.undo()
        result = _items.run_coroutine(coroutine)
        other_results.extend([next(seats), next(seats)])
        return result

    monkeypatch.setattr(_items, "run_coroutine", run_and_drain_page)
    assert (list(seats), other_results) == ([3], [1, 2])


def test_shared_asynchronous_iterator_ends_only_after_the_last_item(gateway: Any) -> None:
    gateway.script = [answer_page, answer_page]

    async def read_items() -> None:
        async with await mojave.AsyncLedger.connect(gateway.url, NETWORK) as ledger:
            seats = ledger.list_unsold_seats(EVENT)
            assert await asyncio.gather(*(anext(seats, None) for _ in range(4))) == [1, 2, 3, None]

    asyncio.run(read_items())
