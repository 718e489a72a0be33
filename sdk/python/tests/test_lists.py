"""A list never reports its end because of an error."""

import asyncio
from typing import Any

import pytest
from mock_gateway import build_subject
from vectors import EVENT, NETWORK

import mojave_ledger as mojave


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
