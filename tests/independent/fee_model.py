"""The fee of a sale while proposals change it, written from docs/reconfiguration.md."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

import mojave_ledger as mojave

from history import History, ViolationError, get_key

BASIS_POINTS = 10_000
# In a block header, with which a proof starts (docs/wire-format.md).
EPOCH_BYTES = slice(42, 50)


def get_epoch(outcome: mojave.Outcome) -> int:
    return int.from_bytes(outcome.proof[EPOCH_BYTES], "little")


@dataclass
class FeePeriod:
    """The bounds are those of the first epoch with this fee."""

    fee_bps: int
    min_first_epoch: float
    max_first_epoch: float


class Fees:
    """Every shard changes its fee in the same epoch. The feed does not show which, so each sale narrows the bounds."""

    def __init__(self, history: History) -> None:
        epochs: defaultdict[int, dict[int, int]] = defaultdict(dict)
        self._periods = [FeePeriod(history.fee_bps, 0, 0)]
        self._periods += [FeePeriod(change.fee_bps, 0, math.inf) for change in history.fee_changes]
        for answer in history.answers:
            if not (outcome := answer.outcome):
                continue
            epoch = epochs[outcome.shard][outcome.height] = get_epoch(outcome)
            for change, period in zip(history.fee_changes, self._periods[1:], strict=True):
                if answer.finished_at < change.started_at:
                    period.min_first_epoch = max(period.min_first_epoch, epoch + 1)
                elif outcome.shard == 0 and history.submissions[outcome.digest].created_at > change.finished_at:
                    period.max_first_epoch = min(period.max_first_epoch, epoch)
        self._periods.append(FeePeriod(0, math.inf, math.inf))
        self._epochs = epochs
        self._heights = defaultdict(list, {shard: sorted(by_height) for shard, by_height in epochs.items()})
        self._charged_fees = {(get_key(e), e.leg_index): e.sale.fee for e in history.feed if e.sale}

    def _find_epoch_bounds(self, entry: mojave.Entry) -> tuple[float, float]:
        """Returns the epochs of the nearest blocks whose headers a client has received."""
        heights, epochs = self._heights[entry.shard], self._epochs[entry.shard]
        earlier_count, later_index = bisect_right(heights, entry.height), bisect_left(heights, entry.height)
        min_epoch = epochs[heights[earlier_count - 1]] if earlier_count else 0
        return min_epoch, epochs[heights[later_index]] if later_index < len(heights) else math.inf

    def compute_fee(self, entry: mojave.Entry, total: int, royalty: int) -> int:
        """`entry` is the hop that takes the seats off sale. A leg that is never paid shows no fee, and needs none."""
        charged_fee = self._charged_fees.get((get_key(entry), entry.leg_index))
        if charged_fee is None:
            return 0
        min_epoch, max_epoch = self._find_epoch_bounds(entry)
        for period, following in pairwise(self._periods):
            may_apply = period.min_first_epoch <= max_epoch and min_epoch < following.max_first_epoch
            if may_apply and charged_fee == min(total * period.fee_bps // BASIS_POINTS, total - royalty):
                period.max_first_epoch = min(period.max_first_epoch, max_epoch)
                following.min_first_epoch = max(following.min_first_epoch, min_epoch + 1)
                return charged_fee
        raise ViolationError(
            f"{entry} has the fee {charged_fee} in epoch {min_epoch} to {max_epoch} of {self._periods}"
        )
