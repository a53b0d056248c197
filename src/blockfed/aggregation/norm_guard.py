"""The limits on a site's norms and example counts. journal/norm-guard.md has the measurements."""

import statistics
from collections.abc import Collection
from typing import NamedTuple, Self

MIN_SAMPLE_COUNT = 3
ORDINARY_STEP_RATIO = 2
ORDINARY_SIZE_RATIO = 5
# With momentum 0.9, 100 steps go up to 910 times as far as one. With the default ratio, this
# admits them without a step count, and stays below a 1,000-fold fault.
MAX_SIZE_ALLOWANCE = 9.5
MAX_TOTAL_RATIO = 9  # a site with up to 90% of a block's examples is never refused
MIN_MEDIAN_COUNT = 10  # a ratio to a smaller count means little


def compute_median(samples: Collection[float], min_sample_count: int) -> float | None:
    """Return the lower median, which outliers at half of the sites do not move."""
    return statistics.median_low(samples) if len(samples) >= min_sample_count else None


def compute_allowance(count_ratio: float, step_ratio: float | None, max_ratio: float) -> float:
    """Return the factor on a site's norm limit, from its counts divided by their medians.

    More optimizer steps give a larger honest delta. Without `step_ratio`, the example count only
    suggests them, so its allowance is capped. A `step_ratio` above `max_ratio` that the site's
    size does not explain is inflated, and earns nothing.
    """
    if step_ratio is None:
        return min(max(1, count_ratio / ORDINARY_SIZE_RATIO), MAX_SIZE_ALLOWANCE)
    if step_ratio > max(max_ratio, ORDINARY_STEP_RATIO * count_ratio):
        return 1
    return max(1, step_ratio / ORDINARY_STEP_RATIO)


class CountLimit(NamedTuple):
    """An example count is inflated if it dwarfs both the median and the other sites' total."""

    ordinary_limit: float
    clipped_total: float  # of the counts up to `ordinary_limit`, so two inflated ones do not add up

    @classmethod
    def from_counts(cls, counts: Collection[float], median: float, max_ratio: float) -> Self:
        ordinary_limit = max_ratio * max(median, MIN_MEDIAN_COUNT)
        return cls(ordinary_limit, sum(min(count, ordinary_limit) for count in counts))

    def compute_limit(self, count: float, unreported_site_count: int) -> float:
        """Return the limit for the site with `count`, which is one of the counts.

        Each site that has not reported yet is assumed to be as large as `ordinary_limit`.
        """
        other_total = self.clipped_total - min(count, self.ordinary_limit)
        if unreported_site_count:
            other_total += unreported_site_count * self.ordinary_limit
        return max(self.ordinary_limit, MAX_TOTAL_RATIO * other_total)
