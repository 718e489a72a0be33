"""Iterators over a paged list. They are not generators, because a generator reports its end after an error."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import TypeVar

from ._background import run_coroutine

T = TypeVar("T")


class Items(AsyncIterator[T]):
    """The items of a list, which is read one page at a time. After an error, the next call reads that page again."""

    def __init__(self, fetch_page: Callable[[str | None], Awaitable[tuple[list[T], str | None]]]) -> None:
        self._fetch_page = fetch_page
        self._cursor: str | None = None
        self._has_next_page = True
        self._items: deque[T] = deque()
        self._lock = asyncio.Lock()

    async def _read_next_page(self) -> list[T]:
        page, self._cursor = await self._fetch_page(self._cursor)
        self._has_next_page = self._cursor is not None
        return page

    async def _fill_buffer(self) -> bool:
        """Returns False at the end of the list. Other threads can drain `_items` at any time."""
        async with self._lock:
            while self._has_next_page and not self._items:
                self._items.extend(await self._read_next_page())
            return self._has_next_page or bool(self._items)

    async def read_page(self) -> list[T] | None:
        """Returns the next page, or None after the last one. Use either this or iteration."""
        async with self._lock:
            return await self._read_next_page() if self._has_next_page else None

    async def __anext__(self) -> T:
        while not self._items:
            if not await self._fill_buffer():
                raise StopAsyncIteration
        return self._items.popleft()


class BlockingItems(Iterator[T]):
    def __init__(self, items: Items[T]) -> None:
        self._source = items

    def __next__(self) -> T:
        while True:
            with contextlib.suppress(IndexError):
                return self._source._items.popleft()
            # The page stays in the source's buffer, so an interrupt of the wait cannot lose it.
            if not run_coroutine(self._source._fill_buffer()):
                raise StopIteration
