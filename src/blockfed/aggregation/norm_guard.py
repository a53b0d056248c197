"""The guard against deltas that are far larger than the other sites'."""

import statistics
from collections.abc import Collection

MIN_NORM_COUNT = 3
ORDINARY_SIZE_RATIO = 5
# With the default ratio, the limit stays below a 1,000-fold fault at a site of any size.
MAX_SIZE_ALLOWANCE = 5


def compute_norm_limit(latest_norms: Collection[float], max_ratio: float) -> float:
    """Return the largest acceptable norm of a block's delta, given each site's latest norm."""
    median = statistics.median(latest_norms) if len(latest_norms) >= MIN_NORM_COUNT else 0
    return median * max_ratio if median > 0 else float("inf")


def compute_size_allowance(example_count: int, site_example_counts: Collection[int]) -> float:
    """Return the factor on the norm limit of a site with `example_count` examples.

    A site with far more data than the median takes far more optimizer steps in an epoch, so its
    honest delta can exceed the common limit. See journal/norm-guard.md.
    """
    size_ratio = example_count / max(1, statistics.median(site_example_counts))
    return min(max(1, size_ratio / ORDINARY_SIZE_RATIO), MAX_SIZE_ALLOWANCE)
