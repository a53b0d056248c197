"""The limits on a site's norms and example counts. journal/norm-guard.md has the measurements."""

import math
from collections.abc import Collection, Mapping

import numpy as np

MIN_SAMPLE_COUNT = 3
ACTIVE_ROUND_COUNT = 4  # a site is active if it has reported in that many rounds with reports
HOLD_FACTOR = 3  # on `max_norm_ratio`: by default 300, between honest sites and a 1,000-fold fault
ORDINARY_STEP_RATIO = 2
ORDINARY_SIZE_RATIO = 5
# With momentum 0.9, 100 steps go up to 910 times as far as one. With the default ratio, this
# admits them without a step count, and stays below a 1,000-fold fault.
MAX_SIZE_ALLOWANCE = 9.5
MAX_TOTAL_RATIO = 9  # a site with up to 90% of a block's examples is never limited
DEFAULT_COUNT_RATIO = 200  # a higher `max_count_ratio` raises the limit with step counts alike
IMPLAUSIBLE_COUNT_FACTOR = 5  # on `max_count_ratio`: by default, 1,000 times the largest other site
GROUP_COUNT_FACTOR = 20  # on that limit, if several sites exceed it: their agreement is evidence
MIN_MEDIAN_COUNT = 10  # a ratio to a smaller count means little


def compute_median(samples: Collection[float], min_sample_count: int) -> float | None:
    """Return the lower median, which outliers at half of the sites do not move."""
    if len(samples) < min_sample_count:
        return None
    index = (len(samples) - 1) // 2
    return float(np.partition(np.fromiter(samples, np.float64, len(samples)), index)[index])


def select_newest_sites(
    sites: Collection[str], ages: Mapping[str, int], min_round_count: int = 1
) -> set[str]:
    """Return the `sites` of the newest rounds that have `MIN_SAMPLE_COUNT` of them."""
    if not ages:
        return set(sites)
    newest_ages = sorted(ages.get(site, 0) for site in sites)[:MIN_SAMPLE_COUNT]
    max_age = max([min_round_count - 1, *newest_ages])
    return {site for site in sites if ages.get(site, 0) <= max_age}


def has_common_growth(norms: Mapping[str, float], ages: Mapping[str, int], limit: float) -> bool:
    """Return whether the newest sites, and half of the active ones, have all outgrown `limit`.

    A growth beyond `HOLD_FACTOR` times `limit` has the norms of a fault, and does not count.
    """
    if max(norms.values()) <= limit:
        return False
    sites = [site for site, norm in norms.items() if norm > 0]
    active_norms = sorted(norms[s] for s in select_newest_sites(sites, ages, ACTIVE_ROUND_COUNT))
    newest_norms = sorted(norms[s] for s in select_newest_sites(sites, ages))
    return (
        min(newest_norms[0], active_norms[len(active_norms) // 2]) > limit
        and newest_norms[len(newest_norms) // 2] <= HOLD_FACTOR * limit
    )


def compute_count_median(counts: Collection[float], max_ratio: float) -> float:
    """Return the mean of the two middle counts, unless the upper one is itself an outlier."""
    ordered = sorted(counts)
    lower_median, upper_median = ordered[(len(ordered) - 1) // 2], ordered[len(ordered) // 2]
    is_outlier = upper_median > max_ratio * max(lower_median, MIN_MEDIAN_COUNT)
    return lower_median if is_outlier else (lower_median + upper_median) / 2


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


def is_count_implausible(
    count: float, largest_other_count: float, step_ratio: float, max_ratio: float
) -> bool:
    """Return whether `count` exceeds every other site's so far that it must count something else.

    `step_ratio` is to the largest step count of another site, and explains a larger count.
    The reference is rounded up to a power of two, so that probing cannot find its exact value.
    """
    exponent = math.ceil(math.log2(max(largest_other_count, MIN_MEDIAN_COUNT)))
    factor = IMPLAUSIBLE_COUNT_FACTOR * max_ratio
    return count > math.ldexp(factor * min(max(1, step_ratio), factor), exponent)


def find_implausible_group(
    counts: Mapping[str, float], step_counts: Mapping[str, float], max_ratio: float
) -> list[str]:
    """Return the sites, at most half of all, whose counts are implausible beside all the rest."""
    sites = sorted(counts, key=counts.__getitem__, reverse=True)
    for index in range(len(sites) // 2, 1, -1):
        count, other_count = counts[sites[index - 1]] / GROUP_COUNT_FACTOR, counts[sites[index]]
        if count > other_count:
            step_count, other_step_count = (
                max(step_counts.get(site, 0) for site in group)
                for group in (sites[:index], sites[index:])
            )
            step_ratio = step_count / other_step_count if other_step_count else 1
            if is_count_implausible(count, other_count, step_ratio, max_ratio):
                return sites[:index]
    return []


class CountLimit:
    """An example count is clipped to the limit if it dwarfs both the median and the others' total.

    Without step counts, all sites have the same limit, so a larger count never gets less weight.
    """

    def __init__(self, counts: Collection[float], median: float, max_ratio: float) -> None:
        self.ordinary_limit = limit = max_ratio * max(median, MIN_MEDIAN_COUNT)
        # Clipped, so that two inflated counts do not raise each other's limit without bound.
        self._total = float(np.fromiter(counts, np.float64).clip(max=limit).sum())
        self._other_total = self._total
        if max(counts) > limit:  # a single large site does not raise its own limit
            self._other_total -= limit
        self._min_limit = max_ratio * MIN_MEDIAN_COUNT
        self._ratio = MAX_TOTAL_RATIO * max(1, max_ratio / DEFAULT_COUNT_RATIO)

    @property
    def lowest_limit(self) -> float:
        """A lower bound on `compute_limit`."""
        limit = min(self.ordinary_limit, self._ratio * (self._total - self.ordinary_limit))
        return max(limit, self._min_limit)

    def compute_limit(self, expected_count: float | None = None, own_sample: float = 0) -> float:
        """Return the largest count that keeps its full weight.

        `expected_count` is the site's step count times the sites' median examples per step.
        `own_sample` is the site's entry in `counts`.
        """
        limit = max(self.ordinary_limit, MAX_TOTAL_RATIO * self._other_total)
        if not expected_count:
            return limit
        other_total = self._total - min(own_sample, self.ordinary_limit)
        limit = min(limit, self._ratio * other_total)
        return max(limit, self._ratio * expected_count, self._min_limit)
