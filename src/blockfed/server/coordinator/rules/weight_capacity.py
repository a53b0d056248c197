"""The weight capacity, which scales every masked update. See journal/constant-scale.md.

The roster's capacity is the total of the registered weight limits, or 16 times the largest if that
is more. The first masked update fixes the weight capacity at that, or at a reserve if it is larger:
400 times the largest limit, up to 2^21. Both are rounded up to a power of two.
"""

import math

from blockfed.model.record import Record
from blockfed.protocol.masks import MaskLimits

RESERVED_SITE_COUNT = 400  # each with the roster's largest weight limit
MAX_RESERVED_CAPACITY = 2.0**21


class WeightCapacity(Record):
    """As in etcd. The default is that of a federation from release 0.3.1, which stored none."""

    value: float | None = None  # None until the first masked update fixes it
    may_reserve: bool = False  # False if a site may have masked with the mask service's capacity

    @property
    def is_fixed(self) -> bool:
        return self.value is not None

    def select_value(self, limits: MaskLimits) -> float:
        """Return the fixed value, or else the one to fix for the roster of `limits`."""
        if self.value or not self.may_reserve:
            return self.value or limits.weight_capacity
        total = RESERVED_SITE_COUNT * max(limits.weight_limits.values(), default=1)
        reserved = min(2.0 ** math.ceil(math.log2(total)), MAX_RESERVED_CAPACITY)
        return max(reserved, limits.weight_capacity)


INITIAL_WEIGHT_CAPACITY = WeightCapacity(may_reserve=True)
