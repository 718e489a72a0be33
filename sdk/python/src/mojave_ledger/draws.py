"""The draw of an event, and the ranks and admission times that follow from its seed."""

import functools
import hashlib
from dataclasses import dataclass

from ._codec import encode_value
from ._coin import compute_coin
from .operations import AccountId, Digest, DrawSchedule, EventId

_SEED_CACHE_SIZE = 1024


@dataclass(frozen=True, slots=True)
class SeedShare:
    index: int
    share: str


@dataclass(frozen=True, slots=True)
class DrawSeed:
    value: Digest
    closing_height: int
    shares: list[SeedShare]


@dataclass(frozen=True, slots=True)
class Draw:
    """`seed` is None until the draw has closed."""

    event: EventId
    revision: int
    schedule: DrawSchedule
    seed: DrawSeed | None

    def compute_rank(self, account: AccountId) -> int | None:
        """Returns a number below 2**32. A lower rank is admitted earlier."""
        if len(account_bytes := bytes.fromhex(account)) != 16:
            raise ValueError(f"account must be 32 hexadecimal digits, got {account!r}")
        if self.seed is None:
            return None
        return int.from_bytes(
            hashlib.sha256(b"mojave/rank:" + bytes.fromhex(self.seed.value) + account_bytes).digest()[:4]
        )

    def compute_admission_time_ms(self, account: AccountId, opened_at_ms: int = 0) -> int | None:
        """Returns the first ledger time at which `account` may order, once there is a seed."""
        rank, schedule = self.compute_rank(account), self.schedule
        if rank is None:
            return None
        if opened_at_ms > schedule.closes_at_ms:
            return schedule.ends_at_ms
        return schedule.starts_at_ms + (rank * (schedule.ends_at_ms - schedule.starts_at_ms) >> 32)


@dataclass(frozen=True, slots=True)
class Admission:
    """`rank` and `admitted_at_ms` are None until the draw has a seed."""

    draw: Draw
    opened_at_ms: int
    rank: int | None
    admitted_at_ms: int | None


@functools.lru_cache(_SEED_CACHE_SIZE)
def compute_seed(network_id: Digest, event: EventId, keys: tuple[str, ...], shares: tuple[SeedShare, ...]) -> Digest:
    """Raises ValueError unless `shares` are a quorum of valid ones under the coin keys `keys`."""
    quorum = 2 * ((len(keys) - 1) // 3) + 1
    shares_by_index = {share.index: bytes.fromhex(share.share) for share in shares}
    if not len(shares) == len(shares_by_index) == quorum:
        raise ValueError(f"a seed needs exactly {quorum} shares of distinct validators")
    name = hashlib.sha256(b"mojave/draw:" + bytes.fromhex(network_id) + encode_value(event)).digest()
    return compute_coin(name, list(map(bytes.fromhex, keys)), shares_by_index).hex()
