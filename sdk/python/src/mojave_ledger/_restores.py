"""Which blocks the restores of a network have discarded. What a client learns can refuse a block, never admit one."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from . import _wire

_EPOCHS_PER_GENERATION = 1_000_000_000


class Cut(NamedTuple):
    """The last block that one restore has kept of each shard. `times_ms` may be empty."""

    heights: Sequence[int]
    times_ms: Sequence[int]


def parse_cuts(document: dict[str, Any], shard_count: int) -> list[Cut]:
    """Reads `restores` from a genesis.json or a response to /v1/network."""
    cuts = [Cut(restore["heights"], restore.get("shard_times_ms", [])) for restore in document.get("restores", [])]
    for heights, times_ms in cuts:
        has_all_shards = len(heights) >= shard_count and len(times_ms) in (0, len(heights))
        if not has_all_shards or not all(isinstance(value, int) for value in (*heights, *times_ms)):
            raise ValueError(f"each of restores must have one height per shard, at least {shard_count}")
    return cuts


def get_generation(header: _wire.BlockHeader) -> int:
    return header.epoch // _EPOCHS_PER_GENERATION


def _is_outside_cuts(header: _wire.BlockHeader, cuts: Sequence[Cut]) -> bool:
    shard, generation = header.shard, get_generation(header)
    # A restore lists no shard that was added after it.
    if 0 < generation <= len(cuts) and header.height <= sum(cuts[generation - 1].heights[shard : shard + 1]):
        return True
    return any(
        header.height > sum(heights[shard : shard + 1])
        or any(header.ledger_time_ms > time_ms for time_ms in times_ms[shard : shard + 1])
        for heights, times_ms in cuts[generation:]
    )


class Restores:
    def __init__(self, cuts: Sequence[Cut]) -> None:
        # Each source, such as genesis or a gateway, has a list of its own, so that none can take back a cut of another.
        self._cut_lists = [cuts] if cuts else []
        # The lowest certified height by shard and generation. It is replaced as a whole, because threads share it.
        self._first_heights: dict[tuple[int, int], int] = {}

    def add_cuts(self, cuts: Sequence[Cut]) -> None:
        if cuts and cuts not in self._cut_lists:
            self._cut_lists.append(cuts)

    def add_certified_header(self, header: _wire.BlockHeader) -> None:
        """A block of a later generation proves that those of earlier ones are discarded from its height on."""
        key = header.shard, get_generation(header)
        if key[1] > 0 and header.height < self._first_heights.get(key, header.height + 1):
            self._first_heights = {**self._first_heights, key: header.height}

    def is_discarded(self, header: _wire.BlockHeader) -> bool:
        return any(_is_outside_cuts(header, cuts) for cuts in self._cut_lists) or any(
            shard == header.shard and generation > get_generation(header) and header.height >= height
            for (shard, generation), height in self._first_heights.items()
        )
