"""The weight multipliers with which a site may have masked an update before they were lowered."""

from typing import Self

from blockfed.model.config import MAX_STALENESS_LIMIT
from blockfed.model.record import Record


class MultiplierHistory(Record):
    # By the latest version at the time: the largest multiplier that the operator lowered.
    replaced: dict[int, float] = {}

    def add_multiplier(self, multiplier: float, latest_number: int) -> Self:
        oldest_number = latest_number - MAX_STALENESS_LIMIT
        replaced = {n: value for n, value in self.replaced.items() if n >= oldest_number}
        replaced[latest_number] = max(multiplier, replaced.get(latest_number, 0))
        return self.replace(replaced=replaced)

    def get_max_multiplier(self, base_number: int) -> float:
        """Return the largest one that was in force since version `base_number`, or 0."""
        return max((value for n, value in self.replaced.items() if n >= base_number), default=0)
